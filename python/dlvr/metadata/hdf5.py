"""h5py's arrays, those of NetCDF-4 files too."""

from __future__ import annotations

import math
import os
from pathlib import Path
from typing import Any

from ..encoding import Encoding, netcdf_default_fill, text_of
from ..errors import BadVolume
from .conventions import Variable

# Objects or attributes at a file's root that show it to be FLASH's, Athena++'s, Parthenon's, GAMER's, Chombo's or GDF.
_MESH_BLOCK_MARKS = "refine level", "NumMeshBlocks", "LogicalLocations", "GridData", "Chombo_global", "grid_left_index"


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
    return _variable(array)


def _last_part(array: Any) -> str:
    return str(array.name or "").rpartition("/")[2]


def _variable(array: Any) -> Variable:
    import h5py

    groups = [array.parent] if array.name else []
    while groups and groups[-1].name != "/":
        groups.append(groups[-1].parent)
    scales = [axis[0] if len(axis) else None for axis in array.dims]
    names = [axis.label or (_last_part(scale) if scale else "") for axis, scale in zip(array.dims, scales, strict=True)]

    def find(name: str) -> Variable | None:
        attached = [scale for scale, its_name in zip(scales, names, strict=True) if its_name == name]
        for other in (*attached, *(group.get(name) for group in groups)):
            if isinstance(other, h5py.Dataset) and other.shape is not None:
                is_bare = text_of(other.attrs.get("NAME", "")).startswith("This is a netCDF dimension but not")
                return None if is_bare else _variable(other)
        return None

    def encoding() -> Encoding:
        # HDF5's own fill value is only what unwritten chunks read as, often a true zero, unless it is NetCDF's default.
        unwritten = [fill for fill in netcdf_default_fill(array.attrs, array.dtype) if fill == float(array.fillvalue)]
        return Encoding.of(array.attrs, array.dtype, unwritten)

    above = [group.attrs for group in groups]
    return Variable(array, _last_part(array), names, array.attrs, encoding, find, above, array.file.filename)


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
        own = Path(array.file.filename)
        places = [own] if part.file_name == "." else [own.parent / part.file_name, Path(part.file_name)]
        found = next((place for place in places if place.exists()), None)
        if found is None:
            raise BadVolume(f"it is incomplete: a part of it is in {part.file_name}, which is not there")
        with h5py.File(found, "r") as file:
            if part.dset_name not in file or file[part.dset_name].size < part.vspace.get_select_npoints():
                raise BadVolume(f"it is incomplete: {found} lacks all or some of {part.dset_name}")
            _require_whole(file[part.dset_name])
