"""NRRD, with the values attached or in another file."""

from __future__ import annotations

import gzip
import io
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np

from ..encoding import Encoding
from ..errors import BadVolume
from ..grid import TURNED, Axis, Extent, axes_along, role_of
from ..metadata.described import Described
from .raw_array import RawArray
from .vtk_grids import is_last_number_whole

_SPACED_NAMES = (
    *(b"space " + word for word in (b"dimension", b"directions", b"origin", b"units")),
    *(b"axis mins", b"axis maxs", b"old min", b"old max", b"data file", b"line skip", b"byte skip"),
    *(b"sample units", b"block size", b"measurement frame"),
)
_USUAL_NAMES = {name.replace(b" ", b""): name for name in _SPACED_NAMES} | {b"centers": b"centerings"}
_FIELDS_OF_WORDS = b"centerings", b"kinds", b"encoding", b"endian", b"type", b"space"


def _axis(header: dict[str, Any], number: int, *, has_no_steps: bool = False) -> Axis:
    """By the fields that have one entry for each axis. NRRD's default is that values lie in cells."""

    def entry(name: str, absent: Any = np.nan) -> Any:
        return header[name][number] if name in header else absent

    def in_space(name: str, absent: Any) -> Any:
        kinds = enumerate(header.get("kinds", [""] * len(header["sizes"])))
        spatial = [axis for axis, kind in kinds if kind not in ("time", "stub", "scalar", "list")]
        return dict(zip(spatial, header.get(name, []), strict=False)).get(number, absent)

    name = entry("labels", absent="")
    is_series = entry("kinds") == "list" and len(header["sizes"]) == 4 and header["kinds"].count("list") == 1
    role = "t" if entry("kinds") == "time" else role_of(name) or "t" * is_series
    low, high, step = entry("axis mins"), entry("axis maxs"), entry("spacings")
    at_nodes = entry("centerings") == "node"
    if not np.isfinite(step):
        step = (high - low) / max(header["sizes"][number] - at_nodes, 1)
    size = header["sizes"][number]
    if not np.isfinite(step) and role == "t":
        times = np.array([low]) if size == 1 and np.isfinite(low) else None
        return Axis(role, None, times, entry("units", absent=""), name, has_own_start=low == 0)
    if not np.isfinite(step):
        if not has_no_steps or np.isnan([low, high, in_space("space origin", np.nan)]).all():
            return Axis(role, name=name)
        step = 1.0
    start = low - at_nodes * step / 2 if np.isfinite(low) else high + at_nodes * step / 2 - size * step
    start = next(filter(np.isfinite, (start, in_space("space origin", np.nan) - step / 2)), -step / 2)
    units, centres = entry("units", absent="") or in_space("space units", ""), start + step * (np.arange(size) + 0.5)
    is_made_up = has_no_steps and role != "t"
    return Axis(role, Extent(float(start), float(step), units), None if is_made_up else centres, units, name)


def _find_time(found: Described, header: dict[str, Any]) -> None:
    """It may be the fourth dimension of its space, or a list such as 3D Slicer writes."""
    is_timed_space = header.get("space", "").lower().endswith(("-time", "rast", "last", "lpst"))
    start, units = [*header.get("space origin", [])[3:], np.nan][0], [*header.get("space units", [])[3:], ""][0]
    if is_timed_space and np.isfinite(start) and start:
        found.time, found.time_units = float(start), units
    for number, size in enumerate(header["sizes"]):
        axis, direction = found.axes[-1 - number], [*header.get("space directions", [])[number:], None][0]
        step = np.nan_to_num(direction[3]) if direction is not None and len(direction) == 4 else 0
        if step and (is_timed_space or axis.role == "t"):
            if np.nan_to_num(direction[:3]).any():
                found.irregularity = TURNED
                continue
            axis.role, axis.times, axis.time_units = "t", np.nan_to_num(start) + step * np.arange(size), units
            axis.has_own_start = not np.nan_to_num(start)
        elif axis.role == "t" and header.get(f"axis {number} index type") == "numeric":
            listed = np.array(header.get(f"axis {number} index values", "").split(), float)
            if len(listed) == size:
                axis.times, axis.has_own_start = listed, True


def _encoding(header: dict[str, Any], dtype: np.dtype[Any]) -> Encoding:
    """Quantizing gives each integer an equal share of the old range, and it stands for the middle of that."""
    low, high = (header.get(f"old {end}", np.nan) for end in ("min", "max"))
    if dtype.kind not in "iu" or not np.isfinite([low, high]).any():
        return Encoding()
    if not np.isfinite(high - low):
        raise BadVolume("it has only one of `old min` and `old max`. Add the other, or remove it.")
    scale = (high - low) / 2 ** (8 * dtype.itemsize)
    return Encoding(scale=scale, offset=low + (0.5 - np.iinfo(dtype).min) * scale)


def _require_ended_text(path: Path) -> None:
    """NRRD's writers end it with a newline, and otherwise only a fixed layout shows that its last number is whole."""
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - 4096, 0))
        end = file.read()
        if not (end[-1:].isspace() or (b"." in end.split()[-1] and is_last_number_whole(end))):
            raise BadVolume(
                "it seems cut short: no newline follows its last number. Copy it again, or if it is whole, add the "
                "newline."
            )


def _usual_lines(file: BinaryIO) -> list[bytes]:
    """Of its header. Names and words ignore case, and names spaces too, but pynrrd knows one spelling of each."""
    lines = []
    while (line := file.readline()).strip():
        name, colon, value = line.partition(b": ")
        if colon and b":=" not in name and not name.startswith(b"#"):
            bare = name.lower().replace(b" ", b"")
            name = _USUAL_NAMES.get(bare, bare)
            line = name + colon + (value.lower() if name in _FIELDS_OF_WORDS else value)
        lines.append(line)
    return lines


def _read(path: Path) -> tuple[Any, dict[str, Any], Path]:
    """The values, the header and the values' file. pynrrd would skip bytes both before and after it decompresses."""
    import bz2  # Some builds of Python lack it.

    import nrrd

    with path.open("rb") as file:
        header = nrrd.read_header(_usual_lines(file))
        values_path = path.parent / header.get("data file", path.name)
        skip = header.get("byte skip", 0)
        if header.get("encoding") not in ("gzip", "gz", "bzip2", "bz2") or skip == 0 or skip < -1:
            return nrrd.read_data(header, file, str(path), index_order="C"), header, values_path
        start = file.tell() if values_path == path else 0
    with values_path.open("rb") as file:
        file.seek(start)
        for _ in range(header.get("line skip", 0)):
            file.readline()
        plain = io.BytesIO((gzip if header["encoding"].startswith("gz") else bz2).decompress(file.read()))
    layout = {key: header[key] for key in ("type", "endian", "dimension", "sizes") if key in header}
    array = nrrd.read_data(layout | {"encoding": "raw", "byte skip": skip}, plain, index_order="C")
    if plain.read(1):
        raise BadVolume("it has more values than its header says. Check its `sizes`, `type` and `byte skip`.")
    return array, header, values_path


def read_nrrd(path: Path) -> dict[str, Described]:
    array, header, values_path = _read(path)
    if header["encoding"] in ("ascii", "text", "txt"):
        _require_ended_text(values_path)
    others = set(header.get("kinds", [])) - {"domain", "space", "time", "stub", "scalar", "list", "???", "none"}
    if others:
        raise BadVolume(f"it has an axis of kind {others.pop()}, but a dataset is one scalar field. Slice it first.")
    axes, irregularity = [_axis(header, number) for number in range(array.ndim)], ""
    if "space directions" not in header and not any(
        axis.extent for axis in axes if axis.role != "t"
    ):  # It may still say where it begins.
        axes = [_axis(header, number, has_no_steps=True) for number in range(array.ndim)]
    directions = enumerate(header.get("space directions", []))
    steps = {number: step[:3] for number, step in directions if step is not None and np.nan_to_num(step[:3]).any()}
    if steps:
        if np.shape(list(steps.values())) != (3, 3):
            raise BadVolume("it does not have three axes in space. Read it with pynrrd, and upload the array.")
        start = np.asarray(header.get("space origin", [0, 0, 0]))[:3] - sum(steps.values()) / 2
        own_units = [header.get("units", [""] * array.ndim)[number] for number in steps]
        placed = axes_along(start, list(steps.values()), header.get("space units", own_units))
        irregularity = "" if placed else TURNED
        for number, axis in zip(steps, placed or [], strict=False):
            axes[number] = axis
    field, units = header.get("content", ""), header.get("sample units", "").strip('"')
    found = Described(array, _encoding(header, array.dtype), axes[::-1], irregularity, field=field, units=units)
    _find_time(found, header)
    found.other_files = [str(values_path)]
    if header["encoding"] == "raw":
        offset = values_path.stat().st_size - array.nbytes
        found.find_gap = RawArray(values_path, offset, array.shape, array.dtype).find_gap
    return {"": found}
