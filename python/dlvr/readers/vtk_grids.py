"""VTK's images and rectilinear grids: legacy, XML and VTKHDF."""

from __future__ import annotations

import contextlib
import itertools
import locale
import re
import tempfile
from collections.abc import Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import unquote

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..grid import TURNED, Axis, Extent, axes_along
from ..metadata.described import Described
from ..metadata.holes import hole_between
from .vtk_xml import require_plain_numbers

TIME_NAMES = "TimeValue", "Time", "TIME"
_GHOSTS, _VALID_POINTS = "vtkGhostType", "vtkValidPointMask"
_DUPLICATE, _HIDDEN_POINT, _HIDDEN_CELL = 1, 2, 32  # Bits of vtkGhostType.
_COMPARED_BYTES = 1 << 16
_NUMBER = re.compile(rb"[-+]?\d")
_HEADING = re.compile(rb"(?:SCALARS|VECTORS|NORMALS|TENSORS|FIELD) +([!-~]+) +\w")
# A title is free text. Only Athena's, in all its versions, is known to give the simulation's time.
_ATHENAS_TITLE = re.compile(
    r"(?:(?:# )?Athena\S* data|(?:CONSERVED|PRIMITIVE) vars|Really cool Athena data)"
    r" at time= *([-+]?[\d.]+(?:[eE][-+]?\d+)?)"
)
_TIME_IN_TITLE = re.compile(r"time\s*=\s*[-+.]?\d", re.IGNORECASE)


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


def _holes_by_name(path: Path) -> dict[str, str]:
    """VTK does not say where a legacy file's arrays lie, so each is taken to reach from its heading to the next."""
    with path.open("rb") as file:
        if not hole_between(file.fileno(), 0, size := path.stat().st_size):
            return {}
        headings = list(_HEADING.finditer(file.read()))
        ends = [*(heading.start() for heading in headings), size][1:]
        return {
            unquote(heading[1].decode()): hole
            for heading, end in zip(headings, ends, strict=True)
            if (hole := hole_between(file.fileno(), heading.end(), end))
        }


def read_legacy_vtk(path: Path) -> dict[str, Described]:
    from vtkmodules.vtkIOLegacy import vtkDataSetReader

    reader = vtkDataSetReader()
    reader.ReadAllScalarsOn()
    reader.ReadAllVectorsOn()
    reader.ReadAllFieldsOn()
    with _checked_text(path) as checked:
        grid = read_grid(reader, checked)
    athenas = _ATHENAS_TITLE.match(title := (reader.GetHeader() or "").strip())
    arrays = arrays_of(grid, float(athenas[1]) if athenas else None)
    holes = _holes_by_name(path)
    for array in arrays.values():
        if hole := holes.get(array.field.rpartition("/")[0] if array.group else array.field):
            array.find_gap = partial(lambda gap, _: gap, hole)
        if array.time is None and _TIME_IN_TITLE.search(title):
            array.doubt_of_time = (
                f"its title, {title!r}, may give the simulation's time, or the time of day. Give its time with "
                "--times, or times=."
            )
    return arrays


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


def arrays_of(grid: Any, time: float | None = None) -> dict[str, Described]:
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
    return found
