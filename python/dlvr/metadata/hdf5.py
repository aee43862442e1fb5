"""h5py's arrays, those of NetCDF-4 files too."""

from __future__ import annotations

import math
import os
from collections import ChainMap
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from ..encoding import Encoding, netcdf_default_fill
from ..errors import BadVolume
from ..pieces import chunks_meeting
from .described import as_slices
from .holes import hole_between, hole_in_array
from .surroundings import Group, is_bare_dimension
from .variable import Variable

# Objects or attributes at a file's root that show it to be FLASH's, Athena++'s, Parthenon's, GAMER's, Chombo's or GDF.
_MESH_BLOCK_MARKS = "refine level", "NumMeshBlocks", "LogicalLocations", "GridData", "Chombo_global", "grid_left_index"


def require_no_mesh_blocks(file: Any) -> None:
    if any(mark in file or mark in file.attrs for mark in _MESH_BLOCK_MARKS):
        raise BadVolume(
            "it holds a list of mesh blocks, not a volume. yt puts them together: "
            "client.upload(NAME, dlvr.from_yt(yt.load(FILE), FIELD))"
        )


@dataclass
class LinkedArray:
    """One that a link leads to. What lies around the link speaks of it too, where its own file is silent."""

    array: Any
    groups: list[Any]  # Along the path by which it was found, innermost first.

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self.array.shape)


def linked_variable(linked: LinkedArray) -> Variable:
    variable, roots = hdf5_variable(linked.array, linked.groups), (linked.array.file, linked.groups[-1])
    if roots[0] == roots[1].file:
        return variable
    members = {name: root.get(name) for root in roots[::-1] for name in root}
    return replace(variable, root=Group(members, ChainMap(roots[0].attrs, roots[1].attrs)))


@dataclass
class ConstantRecord:
    """openPMD stores a uniform component as a group, whose attributes are its value and its shape."""

    group: Any

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(np.ravel(self.group.attrs["shape"]).tolist())


def constant_variable(record: ConstantRecord) -> Variable:
    group, groups = record.group, _groups_around(record.group)
    values = np.broadcast_to(np.ravel(group.attrs["value"])[0], record.shape)
    attributes = {name: value for name, value in group.attrs.items() if name not in ("value", "shape")}
    above, names = [it.attrs for it in groups], [""] * values.ndim
    variable = Variable(values, _last_part(group), names, attributes, Encoding, lambda *_: None, above)
    return replace(variable, path=group.file.filename, group=groups[0].name)


def hdf5_variable(array: Any, around_link: Sequence[Any] = ()) -> Variable:
    require_no_mesh_blocks(array.file)
    if "VTKHDF" in array.file:
        raise BadVolume("it is part of a VTKHDF file. Open that with dlvr.open_volume(FILE).")
    _require_filters(array)
    files = sorted(set(_whole_files(array)))
    variable = replace(_variable(array, around_link), root=array.file, other_files=files, raw_offset=_raw_offset(array))
    return replace(variable, find_gap=partial(hdf5_gap, array))


def _require_filters(array: Any) -> None:
    from h5py import h5z

    properties = array.id.get_create_plist()
    for code, *_, name in map(properties.get_filter, range(properties.get_nfilters())):
        if not h5z.filter_avail(code):
            raise BadVolume(f"it needs the filter {code} ({os.fsdecode(name)}). Point HDF5_PLUGIN_PATH at its plug-in.")


def _raw_offset(array: Any) -> int | None:
    from h5py import h5t

    is_plain = not array.chunks and array.id.get_storage_size() and array.id.get_type() == h5t.py_create(array.dtype)
    return array.id.get_offset() if is_plain else None


def h5netcdf_variable(array: Any) -> Variable:
    """It wraps one of h5py's, and pads it if other variables have more records."""
    stored = array._h5ds
    if not type(stored).__module__.startswith("h5py.") or stored.shape != array.shape:
        raise BadVolume("h5netcdf hides what its file says of this array. Pass dlvr.open_volume(FILE) instead.")
    return hdf5_variable(stored)


def hdf5_gap(array: Any, key: Any, file: int | None = None) -> str:
    """HDF5 gives an array, or a chunk of it, storage when that is first written. What a writer has not reached of
    storage that it has is a hole. `file` is the descriptor of one that is open as a stream.
    """
    box = as_slices(key)
    if array.is_virtual:
        return _gap_in_sources(array)
    if array.external:
        return next(filter(None, (_hole_in_file(*place) for place in _external_places(array))), "")
    if any(cut.stop > size for cut, size in zip(box, array.shape, strict=True)):
        return "It has fewer records than the other variables of its file."
    if array.chunks and (corner := _absent_chunk(array, box)):
        return f"Its chunk at {corner} is absent."
    if not array.id.get_storage_size():
        return "It has no storage."
    if file is None and array.file.driver == "sec2":
        if array.file.mode != "r":
            array.file.flush()
        file = array.file.id.get_vfd_handle()
    return "" if file is None else _hole_in_storage(array, box, file)


def _gap_in_sources(array: Any) -> str:
    """A virtual array is checked as a whole."""
    import h5py

    for part in array.virtual_sources():
        with h5py.File(path := _file_of(array, part), "r") as file:
            if gap := hdf5_gap(source := file[part.dset_name], [slice(0, n) for n in source.shape]):
                return f"That part is in {path}. {gap}"
    return "It is virtual, and its sources do not cover it." * bool(_mapped_count(array) < array.size)


def _corners(array: Any, box: list[slice]) -> Iterator[tuple[int, ...]]:
    return (tuple(np.multiply(index, array.chunks).tolist()) for index, _ in chunks_meeting(box, array.chunks))


def _absent_chunk(array: Any, box: list[slice]) -> tuple[int, ...] | None:
    stored = array.id.get_num_chunks()
    if stored == math.prod(-(-n // side) for n, side in zip(array.shape, array.chunks, strict=True)):
        return None
    if not stored:  # HDF5 1.14 then gives any number as a chunk's size.
        return next(_corners(array, box), None)
    for corner in _corners(array, box):
        try:
            array.id.read_direct_chunk(corner)  # Asking for its address searches all the others.
        except (OSError, RuntimeError, ValueError):
            return corner
    return None


def _hole_in_storage(array: Any, box: list[slice], file: int) -> str:
    """Chunks have storage before they are written only if that was asked for, as parallel HDF5 does."""
    from h5py import h5d

    width, properties = array.id.get_type().get_size(), array.id.get_create_plist()
    if not array.chunks:
        start = array.id.get_offset()  # A compact array has none.
        return "" if start is None else hole_in_array(file, start, array.shape, width, box)
    is_sized_first = properties.get_alloc_time() == h5d.ALLOC_TIME_EARLY and not properties.get_nfilters()
    if not is_sized_first or not hole_between(file, 0, os.fstat(file).st_size):
        return ""
    for corner, (_, part) in zip(_corners(array, box), chunks_meeting(box, array.chunks), strict=True):
        within = [slice(cut.start - at, cut.stop - at) for cut, at in zip(part, corner, strict=True)]
        start = array.id.get_chunk_info_by_coord(corner).byte_offset
        if hole := hole_in_array(file, start, array.chunks, width, within):
            return hole
    return ""


def _hole_in_file(path: Path, start: int, end: int) -> str:
    with path.open("rb") as file:
        return hole_between(file.fileno(), start, end)


def _external_places(array: Any) -> Iterator[tuple[Path, int, int]]:
    """The files that hold an external array's values, with their first byte and their end in each."""
    left = math.prod(array.shape) * array.dtype.itemsize
    for name, offset, size in array.external or []:
        needed, left = min(size, left), left - min(size, left)
        if needed:
            yield Path(os.fsdecode(array.id.get_access_plist().get_efile_prefix()), name), offset, offset + needed


def _mapped_count(array: Any) -> int:
    """How many of a virtual array's values have a source. Sources may overlap."""
    from h5py import h5s

    union = h5s.create_simple(array.shape)
    union.select_none()
    for space in (part.vspace for part in array.virtual_sources()):
        if space.get_select_type() == h5s.SEL_ALL:
            return int(array.size)
        for first, last in space.get_select_hyper_blocklist():
            union.select_hyperslab(tuple(first), tuple(last - first + 1), op=h5s.SELECT_OR)
    return int(union.get_select_npoints())


def _file_of(array: Any, part: Any) -> Path:
    own = Path(array.file.filename)
    places = [own] if part.file_name == "." else [own.parent / part.file_name, Path(part.file_name)]
    if found := next((place for place in places if place.exists()), None):
        return found
    raise BadVolume(f"it is incomplete: a part of it is in {part.file_name}, which is not there. Copy that too.")


def _last_part(array: Any) -> str:
    return str(array.name or "").rpartition("/")[2]


def _with_records(scale: Variable, count: int) -> Variable:
    """NetCDF stores only the records that a variable has so far, so the times may be ahead of a field, or behind."""
    if scale.role == "t" and 0 < scale.array.shape[0] < count and np.dtype(scale.array.dtype).kind in "fiu":
        times = np.append(scale.values(), np.full(count - scale.array.shape[0], np.nan))
        return replace(scale, array=times, encoding=Encoding)
    return replace(scale, array=scale.array[:count])


def _as_far_as_written(array: Any) -> Variable:
    """A time or a coordinate that has no storage is NaN, and not 0."""
    variable = _variable(array)
    if array.ndim > 1 or array.dtype.kind not in "fiu" or array.is_virtual or array.external or not array.size:
        return variable
    is_absent = np.full(array.shape, not array.id.get_storage_size())
    if array.chunks and _absent_chunk(array, [slice(0, len(array))]):
        for first in range(0, len(array), side := array.chunks[0]):
            is_absent[first : first + side] = bool(_absent_chunk(array, [slice(first, first + 1)]))
    if not is_absent.any():
        return variable
    return replace(variable, array=np.where(is_absent, np.nan, variable.values()), encoding=Encoding)


def _groups_around(array: Any) -> list[Any]:
    """Innermost first."""
    groups = [array.parent] if array.name else []
    while groups and groups[-1].name != "/":
        groups.append(groups[-1].parent)
    return groups


def _variable(array: Any, around_link: Sequence[Any] = ()) -> Variable:
    import h5py

    groups = _groups_around(array)
    place, groups = groups[0].name if groups else "", [*(it for it in groups if it not in around_link), *around_link]
    scales: list[Any] = [axis[0] if len(axis) else None for axis in array.dims]
    names = [axis.label or (_last_part(scale) if scale else "") for axis, scale in zip(array.dims, scales, strict=True)]

    def find(name: str, skipped: int) -> Variable | None:
        attached = [scale for scale, its_name in zip(scales, names, strict=True) if its_name == name]
        for other in (*attached, *(group.get(name) for group in groups[skipped:])):
            if isinstance(other, h5py.Dataset) and other.shape is not None:
                is_bare = is_bare_dimension(other)
                if not is_bare and len(scales) > 3 and other is scales[0] and other.maxshape == (None,):
                    return _with_records(_as_far_as_written(other), len(array))
                return None if is_bare else _as_far_as_written(other)
        return None

    def encoding() -> Encoding:
        # HDF5's own fill value is only what unwritten chunks read as, often a true zero, unless it is NetCDF's default.
        unwritten = [fill for fill in netcdf_default_fill(array.attrs, array.dtype) if fill == float(array.fillvalue)]
        found = Encoding.of(array.attrs, array.dtype, unwritten)
        return found if "_NCProperties" in array.file.attrs else found.with_filling(float(array.fillvalue))

    above = [group.attrs for group in groups]
    return Variable(array, _last_part(array), names, array.attrs, encoding, find, above, array.file.filename, place)


def _whole_files(array: Any) -> Iterator[str]:
    """Those that hold its values. Raises BadVolume if any lacks its part, which HDF5 would silently fill in."""
    import h5py

    yield os.path.abspath(array.file.filename)
    for path, _, end in _external_places(array):
        if not path.exists():
            raise BadVolume(f"its values are in {path}, which is not there. Run from the folder that has that file.")
        if path.stat().st_size < end:
            raise BadVolume(f"it is incomplete: {path} needs {end} bytes. Copy that file again.")
        yield os.path.abspath(path)

    for part in array.virtual_sources() if array.is_virtual else []:
        with h5py.File(found := _file_of(array, part), "r") as file:
            if part.dset_name not in file or file[part.dset_name].size < part.vspace.get_select_npoints():
                raise BadVolume(f"it is incomplete: {found} lacks all or some of {part.dset_name}. Copy it again.")
            yield from _whole_files(file[part.dset_name])
