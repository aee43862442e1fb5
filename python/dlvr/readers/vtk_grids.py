"""VTK's images and rectilinear grids: legacy, XML and VTKHDF."""

from __future__ import annotations

import contextlib
import itertools
import locale
import re
import tempfile
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..grid import TURNED, Axis, Extent, axes_along
from ..metadata.described import Described
from ..metadata.unwritten import has_unwritten_hole, has_unwritten_zeros
from ..units import is_of_time
from .vtk_xml import require_plain_numbers

TIME_NAMES = "TimeValue", "Time", "TIME"
_GHOSTS, _VALID_POINTS = "vtkGhostType", "vtkValidPointMask"
_DUPLICATE, _HIDDEN_POINT, _HIDDEN_CELL = 1, 2, 32  # Bits of vtkGhostType.
_COMPARED_BYTES = 1 << 16
_NUMBER = re.compile(rb"[-+]?\d")
# More digits after one other character show a date, a time of day or a decimal comma.
_TIME_IN_TITLE = re.compile(
    r"\b(?P<machine>(?:wall|(?:wall)?clock|cpu|gpu|user|system|local|utc|gmt|creation)(?:\s+|-))?"
    r"time\s*=\s*(?P<number>[-+]?(?:\d+\.?\d*|\.\d+)(?:[de][-+]?\d+)?)(?P<more>\S?\d|\s*(?:utc|gmt)\b|z\b)?"
    r"(?=\s*[\[(]?(?P<word>[a-z]+)\b(?!-|\s*[=:]))?",
    re.IGNORECASE,
)
# As in "2020-01-31 time=1405", or "date=20200131, time=14.05".
_DATE_AND_CLOCK = re.compile(
    r"(?:\d+([-/.])\d\d?\1\d+|date\s*[=:]\s*\d{6,8})[\s,;]*time\s*=\s*(?:[01]\d|2[0-3])\.?[0-5]\d(?:[0-5]\d)?$",
    re.IGNORECASE,
)
_DAY_OR_HOUR = re.compile(
    r"\d\d?(?:st|nd|rd|th)?(?: of)?[\s./-]*(?:jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?"
    r"|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?|[ap]\.?m(?!\d))(?![a-z]|\s*=)",
    re.IGNORECASE,
)
_LIKE_A_CLOCK = re.compile(r"time\s*=\s*((?:[01]\d|2[0-3])[0-5]\d(?:[0-5]\d)?)(?![\w:]|\.\d)", re.IGNORECASE)
_OF_WRITING = re.compile(r"\b(?:date|written|created|saved|generated|exported)\b|\d+([-/])\d\d?\1\d+", re.IGNORECASE)


def _doubt_of_time(title: str, time: float | None) -> str:
    """Where a title tells of a date or of the file's writing, "time=1405" may be five past two."""
    if not (_OF_WRITING.search(title) and time in [float(it) for it in _LIKE_A_CLOCK.findall(title)]):
        return ""
    return f"its title, {title!r}, may give a time of day. Give its time with --times, or times=."


def _time_in_title(title: str) -> tuple[float | None, str]:
    """With any units. Athena puts it there. How long a run took, or when it ran, is not its field's time."""
    for stated in _TIME_IN_TITLE.finditer(title):
        is_clock = _DAY_OR_HOUR.match(title, stated.start("number")) or _DATE_AND_CLOCK.search(title[: stated.end()])
        if not (stated["machine"] or stated["more"] or is_clock):
            word = stated["word"] or ""
            return float(stated["number"].lower().replace("d", "e")), word * (is_of_time(word) and not word.isupper())
    return None, ""


def is_last_number_whole(text: bytes) -> bool:
    """Only a layout that it shares with all those before it shows that: as many digits after the point, or in all."""
    numbers = list(itertools.takewhile(_NUMBER.match, reversed(text.split()[1:])))
    return len({(b"." in number, len(number.lstrip(b"-+").split(b".")[-1])) for number in numbers}) == 1


@contextlib.contextmanager
def _checked_text(path: Path) -> Iterator[Path]:
    """A legacy file as VTK should be given it. Some versions miss that a text is cut short, if it ends in a number."""
    with path.open("rb") as file:
        head = [file.readline() for _ in range(3)]
        text = file.read() if head[2].strip().upper() == b"ASCII" else b"\n"
    require_plain_numbers(text.decode("latin-1"))
    if text[-1:].isspace():
        yield path
        return
    with tempfile.TemporaryDirectory() as folder:
        with (ended := Path(folder, path.name)).open("wb") as file:
            file.writelines([*head, text, b"\n"])
        yield ended
    if not is_last_number_whole(text[-_COMPARED_BYTES:]):
        raise BadVolume(
            "it may be cut short: no newline follows its last number. Copy it again, or if it is whole, add the "
            "newline."
        )


def read_legacy_vtk(path: Path) -> dict[str, Described]:
    from vtkmodules.vtkIOLegacy import vtkDataSetReader

    reader = vtkDataSetReader()
    reader.ReadAllScalarsOn()
    reader.ReadAllVectorsOn()
    reader.ReadAllFieldsOn()
    with path.open("rb") as file:
        is_raw = [file.readline() for _ in range(3)][2].strip().upper() == b"BINARY"
    with _checked_text(path) as checked:
        grid = read_grid(reader, checked)
    time, units = _time_in_title(title := reader.GetHeader() or "")
    arrays = arrays_of(grid, time, path if is_raw else None)
    facts: dict[str, Any] = {"time_units": units, "doubt_of_time": "" if units else _doubt_of_time(title, time)}
    return {name: replace(array, **facts) if array.time == time else array for name, array in arrays.items()}


def read_hdf5_vtk(path: Path) -> dict[str, Described]:
    from vtkmodules.vtkIOHDF import vtkHDFReader

    return arrays_of(read_grid(vtkHDFReader(), path))


def read_grid(reader: Any, path: Path, extent: Sequence[int] = ()) -> Any:
    from vtkmodules import vtkCommonCore

    reader.SetFileName(str(path))
    # VTK reports a damaged file only by printing, and then hands over whatever it has.
    window, complaints = vtkCommonCore.vtkOutputWindow.GetInstance(), vtkCommonCore.vtkStringOutputWindow()
    vtkCommonCore.vtkOutputWindow.SetInstance(complaints)
    users_locale = locale.setlocale(locale.LC_ALL)  # The legacy reader leaves the whole process in "C".
    try:
        reader.UpdateExtent(extent) if extent else reader.Update()
    finally:
        locale.setlocale(locale.LC_ALL, users_locale)
        vtkCommonCore.vtkOutputWindow.SetInstance(window)
    if complaints.GetOutput():
        raise BadVolume("VTK cannot read it: " + " ".join(complaints.GetOutput().split()))
    grid = reader.GetOutputDataObject(0)
    if not grid.IsA("vtkImageData") and not grid.IsA("vtkRectilinearGrid"):
        raise BadVolume(
            f"it holds a {grid.GetClassName()}, not an image or a rectilinear grid. Resample it first, as ParaView's "
            "Resample To Image does."
        )
    return grid


def _numpy(array: Any) -> Any:
    from vtkmodules.util.numpy_support import vtk_to_numpy

    return vtk_to_numpy(array)


def axes_of(grid: Any, in_cells: bool) -> list[Axis] | None:
    """In the order x, y, z. None for an image that is turned."""
    if grid.IsA("vtkImageData"):
        steps = (np.reshape(grid.GetDirectionMatrix().GetData(), (3, 3)) * grid.GetSpacing()).T
        return axes_along(grid.GetPoint(0) - (not in_cells) * steps.sum(axis=0) / 2, steps)
    lines = grid.GetXCoordinates(), grid.GetYCoordinates(), grid.GetZCoordinates()
    return [Axis(role, Extent.of(_numpy(line), are_edges=in_cells)) for role, line in zip("xyz", lines, strict=True)]


def time_of(grid: Any, default: float | None = None) -> float | None:
    for stated in filter(None, map(grid.GetFieldData().GetArray, TIME_NAMES)):
        if stated.GetNumberOfValues() == 1:
            return float(stated.GetTuple1(0))
    return default


def _marked(data: Any, shape: Sequence[int], bit: int) -> Any:
    if not data.HasArray(_GHOSTS):
        return np.zeros(shape, bool)
    return _numpy(data.GetArray(_GHOSTS)).reshape(shape).astype("u1") & bit != 0


def _blanked(data: Any, shape: list[int], hidden_bit: int) -> npt.NDArray[np.bool_]:
    blanked: npt.NDArray[np.bool_] = _marked(data, shape, hidden_bit)
    if data.HasArray(_VALID_POINTS):
        blanked |= _numpy(data.GetArray(_VALID_POINTS)).reshape(shape) == 0
    return blanked


def _is_unwritten(path: Path, values: Any, key: Any, is_data: Callable[[Any], bool]) -> bool:
    """VTK does not say where an array lies, so a hole anywhere in the file counts against one that has zeros."""
    words = path.stat().st_size // values.itemsize
    with path.open("rb") as file:
        has_hole = has_unwritten_hole(file.fileno(), 0, [words], values.itemsize, [slice(0, words)])
    return (has_hole and not values.all()) or has_unwritten_zeros(values, key, is_data)


def arrays_of(grid: Any, time: float | None = None, raw_file: Path | None = None) -> dict[str, Described]:
    """Each component of a vector is an array of its own, such as `velocity/0`."""
    time = time_of(grid, time)
    sizes = list(reversed(grid.GetDimensions()))
    points = _blanked(grid.GetPointData(), sizes, _HIDDEN_POINT)
    corners = np.lib.stride_tricks.sliding_window_view(points, tuple(min(n, 2) for n in sizes))
    cells = _blanked(grid.GetCellData(), list(corners.shape[:3]), _HIDDEN_CELL)
    if points.any():  # VTK hides a cell with any of its corners.
        cells |= corners.any(axis=(3, 4, 5))

    found = {}
    for kind, data, blanked in ("points", grid.GetPointData(), points), ("cells", grid.GetCellData(), cells):
        axes = axes_of(grid, in_cells=kind == "cells")
        ghosts = _marked(data, blanked.shape, _DUPLICATE)
        for stored in filter(None, map(data.GetArray, range(data.GetNumberOfArrays()))):
            if stored.GetName() in (_GHOSTS, _VALID_POINTS):
                continue
            values = _numpy(stored).reshape(*blanked.shape, -1)
            for component in range(values.shape[-1]):
                name = (stored.GetName() or "") + (f"/{component}" if values.shape[-1] > 1 else "")
                array = values[..., component]
                if blanked.any():
                    array = array.view(np.ma.MaskedArray)
                    array.mask = blanked
                own = found[f"{kind}/{name}"] = Described(
                    array, axes=(axes or [])[::-1], irregularity="" if axes else TURNED, field=name, time=time
                )
                own.group = f"component{component}" * (values.shape[-1] > 1)  # Its number counts no timesteps.
                own.ghosts = ghosts if ghosts.any() else None
                if raw_file and own.ghosts is None:
                    own.is_unwritten = partial(_is_unwritten, raw_file, values[..., component])
    return found
