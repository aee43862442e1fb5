"""h5py's arrays, those of NetCDF-4 files too."""

from __future__ import annotations

import math
import os
from collections import ChainMap
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from ..encoding import Encoding, netcdf_default_fill
from ..errors import BadVolume
from ..pieces import chunks_meeting
from .described import as_slices
from .surroundings import Group, is_bare_dimension
from .unwritten import breaks_off, has_empty_part, has_unwritten_hole, has_unwritten_zeros
from .variable import Variable

# Objects or attributes at a file's root that show it to be FLASH's, Athena++'s, Parthenon's, GAMER's, Chombo's or GDF.
_MESH_BLOCK_MARKS = "refine level", "NumMeshBlocks", "LogicalLocations", "GridData", "Chombo_global", "grid_left_index"


def require_no_mesh_blocks(file: Any) -> None:
    if any(mark in file or mark in file.attrs for mark in _MESH_BLOCK_MARKS):
        raise BadVolume(
            "it holds a list of mesh blocks, not a volume. yt puts them together: "
            "client.upload(NAME, dlvr.from_yt(yt.load(FILE), FIELD, level))"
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


def hdf5_variable(array: Any, around_link: Sequence[Any] = ()) -> Variable:
    require_no_mesh_blocks(array.file)
    if "VTKHDF" in array.file:
        raise BadVolume("it is part of a VTKHDF file. Open that with dlvr.open_volume(FILE).")
    _require_filters(array)
    files = sorted(set(_whole_files(array)))
    variable = replace(_variable(array, around_link), root=array.file, other_files=files, raw_offset=_raw_offset(array))
    return replace(variable, is_unwritten=partial(_is_unwritten, array))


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


def _filling(array: Any) -> Any:
    import h5py

    properties = array.id.get_create_plist()
    is_filled = properties.get_fill_time() != h5py.h5d.FILL_TIME_NEVER
    return array.fillvalue if is_filled and properties.fill_value_defined() == h5py.h5d.FILL_VALUE_USER_DEFINED else 0


def _is_unwritten(array: Any, key: Any, is_data: Callable[[Any], bool]) -> bool:
    """HDF5 gives an array, or a chunk of it, storage when it is first written, unless it was asked to do so early."""
    import h5py

    box, fill = as_slices(key), _filling(array)
    if array.is_virtual:  # It is judged as a whole.
        for part in array.virtual_sources():
            with h5py.File(_file_of(array, part), "r") as file:
                if _is_unwritten(source := file[part.dset_name], [slice(0, n) for n in source.shape], is_data):
                    return True
        return bool(_mapped_count(array) < array.size)
    if _lacks_chunk(array, box) if array.chunks else not array.external and _has_hole(array, box):
        return True
    if has_unwritten_zeros(array, key, is_data, array.chunks):  # Writers may fill it themselves.
        return True
    if not is_data(fill):  # NetCDF's fill is also what its writers mask values with.
        return bool(np.isnan(fill)) and "_FillValue" not in array.attrs and breaks_off(array, box, fill)
    properties = array.id.get_create_plist()
    is_early = properties.get_alloc_time() == h5py.h5d.ALLOC_TIME_EARLY and properties.get_layout() != h5py.h5d.COMPACT
    return bool(is_early or fill != 0) and has_empty_part(array, box, fill, array.chunks)


def lacks_storage(path: Path, array: Any, box: list[slice]) -> bool:
    """Whether some of the box has none, and no fill value. The file may be open as a stream."""
    if _filling(array) != 0 or array.is_virtual or array.external:
        return False
    if array.chunks:
        return _lacks_chunk(array, box)
    if (start := array.id.get_offset()) is None:
        return not array.id.get_storage_size()
    with path.open("rb") as file:
        return has_unwritten_hole(file.fileno(), start, array.shape, array.dtype.itemsize, box)


def _lacks_chunk(array: Any, box: list[slice]) -> bool:
    if array.id.get_num_chunks() == math.prod(-(-n // side) for n, side in zip(array.shape, array.chunks, strict=True)):
        return False
    try:
        for corner in (tuple(np.multiply(index, array.chunks)) for index, _ in chunks_meeting(box, array.chunks)):
            array.id.read_direct_chunk(corner)  # Asking for its address searches all the others.
    except (OSError, RuntimeError, ValueError):
        return True
    return False


def _has_hole(array: Any, box: list[slice]) -> bool:
    """What a writer never reached of a contiguous array is a hole in the file."""
    if array.id.get_storage_size() == 0:
        return True
    start = array.id.get_offset()
    if start is None or array.file.driver != "sec2":
        return False
    file = array.file.id.get_vfd_handle()
    if array.file.mode != "r":
        array.file.flush()
    position = os.lseek(file, 0, os.SEEK_CUR)  # HDF5 may count on it.
    try:
        return has_unwritten_hole(file, start, array.shape, array.id.get_type().get_size(), box)
    finally:
        os.lseek(file, position, os.SEEK_SET)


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


def _variable(array: Any, around_link: Sequence[Any] = ()) -> Variable:
    import h5py

    groups = [array.parent] if array.name else []
    while groups and groups[-1].name != "/":
        groups.append(groups[-1].parent)
    place, groups = groups[0].name if groups else "", [*(it for it in groups if it not in around_link), *around_link]
    scales: list[Any] = [axis[0] if len(axis) else None for axis in array.dims]
    names = [axis.label or (_last_part(scale) if scale else "") for axis, scale in zip(array.dims, scales, strict=True)]

    def find(name: str, skipped: int) -> Variable | None:
        attached = [scale for scale, its_name in zip(scales, names, strict=True) if its_name == name]
        for other in (*attached, *(group.get(name) for group in groups[skipped:])):
            if isinstance(other, h5py.Dataset) and other.shape is not None:
                is_bare = is_bare_dimension(other)
                if not is_bare and len(scales) > 3 and other is scales[0] and other.maxshape == (None,):
                    return _with_records(_variable(other), len(array))
                return None if is_bare else _variable(other)
        return None

    def encoding() -> Encoding:
        # HDF5's own fill value is only what unwritten chunks read as, often a true zero, unless it is NetCDF's default.
        unwritten = [fill for fill in netcdf_default_fill(array.attrs, array.dtype) if fill == float(array.fillvalue)]
        return Encoding.of(array.attrs, array.dtype, unwritten)

    above = [group.attrs for group in groups]
    return Variable(array, _last_part(array), names, array.attrs, encoding, find, above, array.file.filename, place)


def _whole_files(array: Any) -> Iterator[str]:
    """Those that hold its values. Raises BadVolume if any lacks its part, which HDF5 would silently fill in."""
    import h5py

    yield os.path.abspath(array.file.filename)
    left = math.prod(array.shape) * array.dtype.itemsize
    for name, offset, size in array.external or []:
        path = Path(os.fsdecode(array.id.get_access_plist().get_efile_prefix()), name)
        needed, left = min(size, left), left - min(size, left)
        if needed and not path.exists():
            raise BadVolume(f"its values are in {path}, which is not there. Run from the folder that has that file.")
        if needed and path.stat().st_size < offset + needed:
            raise BadVolume(f"it is incomplete: {path} needs {offset + needed} bytes. Copy that file again.")
        yield from [os.path.abspath(path)] * bool(needed)

    for part in array.virtual_sources() if array.is_virtual else []:
        with h5py.File(found := _file_of(array, part), "r") as file:
            if part.dset_name not in file or file[part.dset_name].size < part.vspace.get_select_npoints():
                raise BadVolume(f"it is incomplete: {found} lacks all or some of {part.dset_name}. Copy it again.")
            yield from _whole_files(file[part.dset_name])
