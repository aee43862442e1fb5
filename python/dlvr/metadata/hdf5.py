"""h5py's arrays, those of NetCDF-4 files too."""

from __future__ import annotations

import functools
import itertools
import math
import os
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from ..encoding import Encoding, netcdf_default_fill, text_of
from ..errors import BadVolume
from .conventions import Variable
from .described import as_slices

# Objects or attributes at a file's root that show it to be FLASH's, Athena++'s, Parthenon's, GAMER's, Chombo's or GDF.
_MESH_BLOCK_MARKS = "refine level", "NumMeshBlocks", "LogicalLocations", "GridData", "Chombo_global", "grid_left_index"

# File systems with larger blocks, such as ZFS and those on a network, may store written zeros as holes too.
_LARGEST_PLAIN_BLOCK = 4096


def require_no_mesh_blocks(file: Any) -> None:
    if any(mark in file or mark in file.attrs for mark in _MESH_BLOCK_MARKS):
        raise BadVolume(
            "it holds a list of mesh blocks, not a volume. yt puts them together: "
            "client.upload(NAME, dlvr.from_yt(yt.load(FILE), FIELD, level))"
        )


def hdf5_variable(array: Any) -> Variable:
    require_no_mesh_blocks(array.file)
    if "VTKHDF" in array.file:
        raise BadVolume("it is part of a VTKHDF file. Open that with dlvr.open_volume(FILE).")
    _require_whole(array)
    return replace(_variable(array), is_unwritten=_finder_of_unwritten(array), filling=_filling(array))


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


def _finder_of_unwritten(array: Any) -> Callable[[Any], bool]:
    """HDF5 gives an array, or a chunk of it, storage when it is first written."""
    if array.is_virtual:
        return _finder_of_unmapped(array)
    if array.chunks is None:
        return lambda key: not array.external and (array.id.get_storage_size() == 0 or _has_hole(array, key))
    if array.id.get_num_chunks() == math.prod(-(-n // side) for n, side in zip(array.shape, array.chunks, strict=True)):
        return lambda key: False

    @functools.cache
    def is_absent(corner: tuple[int, ...]) -> bool:
        try:
            array.id.read_direct_chunk(corner)  # Asking for its address searches all the others.
        except (OSError, RuntimeError, ValueError):
            return True
        return False

    def is_unwritten(key: Any) -> bool:
        cuts = zip(as_slices(key), array.chunks, strict=True)
        return any(map(is_absent, itertools.product(*(range(c.start // n * n, c.stop, n) for c, n in cuts))))

    return is_unwritten


def _has_hole(array: Any, key: Any) -> bool:
    """What a writer never reached of a contiguous array is a hole in the file."""
    start = array.id.get_offset()
    if start is None or array.file.driver != "sec2" or not hasattr(os, "SEEK_HOLE"):
        return False
    file = array.file.id.get_vfd_handle()
    if os.fstat(file).st_blksize > _LARGEST_PLAIN_BLOCK:
        return False
    if array.file.mode != "r":
        array.file.flush()
    corners = [(cut.start, cut.stop - 1) for cut in as_slices(key)]
    first, last = start + np.ravel_multi_index(corners, array.shape) * array.id.get_type().get_size()
    position = os.lseek(file, 0, os.SEEK_CUR)  # HDF5 may count on it.
    try:
        return bool(os.lseek(file, first, os.SEEK_HOLE) <= last)
    finally:
        os.lseek(file, position, os.SEEK_SET)


def _finder_of_unmapped(array: Any) -> Callable[[Any], bool]:
    """Judges a virtual array as a whole."""
    import h5py

    @functools.cache
    def has_gaps() -> bool:
        if sum(part.vspace.get_select_npoints() for part in array.virtual_sources()) < array.size:
            return True
        for part in array.virtual_sources():
            with h5py.File(_file_of(array, part), "r") as file:
                source = file[part.dset_name]
                if _finder_of_unwritten(source)([slice(0, n) for n in source.shape]):
                    return True
        return False

    return lambda key: has_gaps()


def _file_of(array: Any, part: Any) -> Path:
    own = Path(array.file.filename)
    places = [own] if part.file_name == "." else [own.parent / part.file_name, Path(part.file_name)]
    if found := next((place for place in places if place.exists()), None):
        return found
    raise BadVolume(f"it is incomplete: a part of it is in {part.file_name}, which is not there")


def _last_part(array: Any) -> str:
    return str(array.name or "").rpartition("/")[2]


def _with_records(scale: Variable, count: int) -> Variable:
    """NetCDF stores only the records that a variable has so far, so the times may be ahead of a field, or behind."""
    if scale.role == "t" and 0 < scale.array.shape[0] < count and np.dtype(scale.array.dtype).kind in "fiu":
        times = np.append(scale.values(), np.full(count - scale.array.shape[0], np.nan))
        return replace(scale, array=times, encoding=Encoding)
    return replace(scale, array=scale.array[:count])


def _variable(array: Any) -> Variable:
    import h5py

    groups = [array.parent] if array.name else []
    while groups and groups[-1].name != "/":
        groups.append(groups[-1].parent)
    scales: list[Any] = [axis[0] if len(axis) else None for axis in array.dims]
    names = [axis.label or (_last_part(scale) if scale else "") for axis, scale in zip(array.dims, scales, strict=True)]

    def find(name: str, skipped: int = 0) -> Variable | None:
        attached = [scale for scale, its_name in zip(scales, names, strict=True) if its_name == name]
        for other in (*attached, *(group.get(name) for group in groups[skipped:])):
            if isinstance(other, h5py.Dataset) and other.shape is not None:
                is_bare = text_of(other.attrs.get("NAME", "")).startswith("This is a netCDF dimension but not")
                if not is_bare and len(scales) > 3 and other is scales[0] and other.maxshape == (None,):
                    return _with_records(_variable(other), len(array))
                return None if is_bare else _variable(other)
        return None

    def encoding() -> Encoding:
        # HDF5's own fill value is only what unwritten chunks read as, often a true zero, unless it is NetCDF's default.
        unwritten = [fill for fill in netcdf_default_fill(array.attrs, array.dtype) if fill == float(array.fillvalue)]
        return Encoding.of(array.attrs, array.dtype, unwritten)

    above = [group.attrs for group in groups]
    variable = Variable(array, _last_part(array), names, array.attrs, encoding, find, above, array.file.filename)
    return replace(variable, find_above=lambda name: find(name, 1), group=groups[0].name if groups else "")


def _require_whole(array: Any) -> None:
    """HDF5 silently fills in whatever is missing from the other files that hold an array's values."""
    import h5py

    left = math.prod(array.shape) * array.dtype.itemsize
    for name, offset, size in array.external or []:
        path = Path(os.fsdecode(array.id.get_access_plist().get_efile_prefix()), name)
        needed, left = min(size, left), left - min(size, left)
        if needed and not path.exists():
            raise BadVolume(f"its values are in {path}, which is not there. Run from the folder that has that file.")
        if needed and path.stat().st_size < offset + needed:
            raise BadVolume(f"it is incomplete: {path} needs {offset + needed} bytes. Copy that file again.")

    for part in array.virtual_sources() if array.is_virtual else []:
        with h5py.File(found := _file_of(array, part), "r") as file:
            if part.dset_name not in file or file[part.dset_name].size < part.vspace.get_select_npoints():
                raise BadVolume(f"it is incomplete: {found} lacks all or some of {part.dset_name}")
            _require_whole(file[part.dset_name])
