"""The arrays of netCDF4 and xarray, which decode some of what they read by themselves."""

from __future__ import annotations

from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from ..encoding import Encoding, marks_of_no_data, netcdf_default_fill
from ..errors import BadVolume
from .classic_netcdf import hole_in_variable, require_whole
from .described import LazyArray, as_slices
from .hdf5 import hdf5_gap
from .source_files import bounds_of, has_lost_bounds
from .surroundings import Group
from .variable import Variable

_PACKING = "scale_factor", "add_offset", "_Unsigned"
_LIMITS = "valid_range", "valid_min", "valid_max"

_MARKS_OR_VALUES = (
    "the array may have been computed or joined, and has values that would mean no data in its first file: outside its "
    "valid_range, valid_min or valid_max, or never written. Give each file by itself to dlvr.open_volume, or drop such "
    "values with where(). If they are true values, give dlvr.Volume(array, fill_values=[math.nan])."
)
_READ_AS_SIGNED = "its valid range marks it as unsigned, which xarray has overlooked. Use dlvr.open_volume(FILE)."


def netcdf_gap(array: Any, key: Any) -> str:
    """netCDF4 does not tell what has storage, so the file is asked."""
    group = array.group()
    if not (path := Path(group.filepath())).is_file():
        return ""
    if group.disk_format != "HDF5":
        return hole_in_variable(path, list(group.variables).index(array.name), array, as_slices(key))
    import h5py

    group.sync()  # Its writer may be this very handle.
    # A stream shares none of HDF5's state with that handle, which a second one by path can crash.
    with path.open("rb") as stream, h5py.File(stream, "r") as file:
        members = file[group.path]
        return hdf5_gap(members.get(f"_nc4_non_coord_{array.name}") or members[array.name], key, stream.fileno())


def netcdf_variable(array: Any) -> Variable:
    def contents(group: Any) -> Group:
        return Group(group.variables | {name: contents(it) for name, it in group.groups.items()}, group.__dict__)

    require_whole(Path(array.group().filepath()))
    variable, root = _netcdf_variable(array), array.group()
    while root.parent is not None:
        root = root.parent
    return replace(variable, root=contents(root), find_gap=partial(netcdf_gap, array))


def _netcdf_variable(array: Any) -> Variable:
    groups = [array.group()]
    while groups[-1].parent is not None:
        groups.append(groups[-1].parent)

    def read_stored(key: Any) -> Any:
        masks, scales = array.mask, array.scale
        array.set_auto_maskandscale(False)
        try:
            return array[key]
        finally:
            array.set_auto_mask(masks)
            array.set_auto_scale(scales)

    def find(name: str, skipped: int) -> Variable | None:
        others = (group.variables[name] for group in groups[skipped:] if name in group.variables)
        return next(map(_netcdf_variable, others), None)

    def encoding() -> Encoding:
        return Encoding.of(attributes, dtype, netcdf_default_fill(attributes, dtype))

    attributes, dtype = array.__dict__, np.dtype(array.dtype)
    stored, above = LazyArray(array.shape, dtype, read_stored), [group.__dict__ for group in groups]
    variable = Variable(stored, array.name, array.dimensions, attributes, encoding, find, above, groups[0].filepath())
    return replace(variable, group=groups[0].path)


def xarray_variable(array: Any) -> Variable:
    """It is its values, with what its own attributes, encoding and coordinates say."""
    require_whole(Path(array.encoding.get("source", "")))
    coordinates = getattr(array, "coords", {})

    def find(name: str, skipped: int) -> Variable | None:
        for other in (it for it in coordinates.values() if (it.attrs | it.encoding).get("bounds") == name):
            if other.dtype.kind in "fiu" and (pairs := bounds_of(array, other)) is not None:
                return Variable(pairs, name, ("", ""), {}, Encoding, find)
        if skipped or name not in coordinates:
            return None
        other = coordinates[name].variable
        found = _xarray_variable(_as_numbers(other) if other.dtype.kind in "MmO" else other, name)
        return replace(found, attributes={"bounds": other.encoding.get("bounds", ""), **found.attributes})

    variable = _xarray_variable(array, str(getattr(array, "name", None) or ""))
    auxiliary = " ".join(str(name) for name in coordinates if name not in array.dims)
    attributes = {**array.attrs, "coordinates": auxiliary}
    root = Group({str(name): other.variable for name, other in coordinates.items()}, {})
    variable.lost_bounds = [str(name) for name in array.dims if name in coordinates and has_lost_bounds(array, name)]
    return replace(variable, attributes=attributes, find=find, root=root)


def _as_numbers(times: Any) -> Any:
    """Dates and durations, counted as their file counts them."""
    import xarray

    times = times.to_base_variable().copy()
    times.encoding = {key: times.encoding[key] for key in ("units", "calendar") if key in times.encoding}
    times.encoding.setdefault("units", "seconds" if times.dtype.kind == "m" else "seconds since 1970-01-01")
    times.encoding["dtype"] = np.dtype("f8")
    for coder in xarray.coding.times.CFDatetimeCoder(), xarray.coding.times.CFTimedeltaCoder():
        times = coder.encode(times)
    return times


def _xarray_variable(array: Any, name: str) -> Variable:
    dimensions, path = [str(dimension) for dimension in array.dims], str(array.encoding.get("source", ""))
    return Variable(array, name, dimensions, array.attrs, lambda: _what_is_left(array), lambda *_: None, path=path)


def _what_is_left(array: Any) -> Encoding:
    """xarray unpacks values, but leaves the valid range and NetCDF's default fill in the packed units."""
    stored_type = np.dtype(array.encoding.get("dtype", array.dtype))
    is_zarr = "preferred_chunks" in array.encoding and "zlib" not in array.encoding
    is_computed = array.dtype.kind == "f" and "dtype" not in array.encoding
    is_netcdf = "source" in array.encoding and not is_zarr
    unwritten = netcdf_default_fill({**array.attrs, **array.encoding}, stored_type)
    unwritten = unwritten if is_netcdf or is_computed else []  # where() and astype() keep it, but not the source.
    undone = {name: array.encoding[name] for name in _PACKING if name in array.encoding}
    was_decoded_as_signed = array.dtype != stored_type and "_Unsigned" not in undone
    overlooked = Encoding.of({**array.attrs, **undone}, stored_type) if was_decoded_as_signed else Encoding()
    if overlooked.is_unsigned and not overlooked.doubt:
        raise BadVolume(_READ_AS_SIGNED)
    if undone:
        certain, inherited = Encoding(), _unpacked_marks({**array.attrs, **undone}, stored_type, unwritten)
    else:
        # Arithmetic drops the record of the packing, and may keep limits that only packed values can be held against.
        packed = [name for name in _LIMITS if is_computed and np.asarray(array.attrs.get(name)).itemsize <= 2]
        applied = {key: mark for key, mark in array.encoding.items() if isinstance(mark, np.float32)}
        marks = set(marks_of_no_data(applied)).difference(map(float, applied.values())) if stored_type == "f8" else ()
        attributes = {key: array.attrs[key] for key in array.attrs if key not in packed}
        inherited = Encoding.of(attributes, array.dtype, [*unwritten, *marks])
        certain = inherited.without_range()
    if overlooked.doubt:
        return replace(certain, doubt=(inherited, _READ_AS_SIGNED), is_doubt_final=True)
    is_its_files = not array._in_memory and array.chunks is None  # It has not been read, so nothing has changed it.
    if is_its_files or inherited == certain or inherited.doubt:
        return inherited
    return replace(certain, doubt=(inherited, _MARKS_OR_VALUES))


def _unpacked_marks(attributes: dict[str, Any], stored_type: np.dtype[Any], unwritten: list[float]) -> Encoding:
    import xarray

    packed, slack = Encoding.of(attributes, stored_type), 0.5 if stored_type.kind in "iu" else 0
    low, high = sorted(limit * packed.scale + packed.offset for limit in (packed.low - slack, packed.high + slack))
    packing = {name: attributes[name] for name in _PACKING if name in attributes}
    fills = xarray.decode_cf(xarray.Dataset({"fills": ("n", np.array(unwritten).astype(stored_type), packing)}))
    return Encoding(tuple(fills["fills"].values.tolist()), low, high)
