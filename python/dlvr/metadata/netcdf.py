"""The arrays of netCDF4 and xarray, which decode some of what they read by themselves."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Iterable, Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from ..encoding import Encoding, Packing, epsilon_of, marks_of_no_data, netcdf_default_fill
from ..pieces import boxes
from .classic_netcdf import require_whole
from .conventions import Variable, times_of
from .described import LazyArray
from .xarray_files import SourceFile

_PACKING = "scale_factor", "add_offset", "_Unsigned"
_LIMITS = "valid_range", "valid_min", "valid_max"
_PIECE_SHAPE = 64, 128, 512


def netcdf_variable(array: Any) -> Variable:
    require_whole(Path(array.group().filepath()))
    return _netcdf_variable(array)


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

    def find(name: str, skipped: int = 0) -> Variable | None:
        others = (group.variables[name] for group in groups[skipped:] if name in group.variables)
        return next(map(_netcdf_variable, others), None)

    def encoding() -> Encoding:
        return Encoding.of(attributes, dtype, netcdf_default_fill(attributes, dtype))

    attributes, dtype = array.__dict__, np.dtype(array.dtype)
    stored, above = LazyArray(array.shape, dtype, read_stored), [group.__dict__ for group in groups]
    variable = Variable(stored, array.name, array.dimensions, attributes, encoding, find, above, groups[0].filepath())
    return replace(variable, find_above=lambda name: find(name, 1), group=groups[0].path)


def xarray_variable(array: Any) -> Variable:
    require_whole(Path(array.encoding.get("source", "")))
    coordinates = getattr(array, "coords", {})

    def find(name: str) -> Variable | None:
        if name not in coordinates:
            return None
        other = coordinates[name].variable
        return _xarray_variable(_as_numbers(other) if other.dtype.kind in "MmO" else other, name)

    variable = _xarray_variable(array, str(getattr(array, "name", None) or ""))
    auxiliary = " ".join(str(name) for name in coordinates if name not in array.dims)
    attributes = {**array.attrs, "coordinates": auxiliary}
    variable = replace(variable, attributes=attributes, find=find, encoding=lambda: _held_to_its_file(array))
    return replace(variable, time_in_its_file=lambda: _time_in_its_file(array))


def _held_to_its_file(array: Any) -> Encoding:
    """xarray keeps the first file's valid range when it joins several, and after a change in place."""
    from .xarray_backends import is_cut_from_one_source, is_unread

    encoding = _what_is_left(array)
    if "dtype" not in array.encoding:
        return replace(encoding, packing=encoding.packing or _packing_before_computing(array))
    if is_unread(array) or not (limits := _limits_of(array)):
        return encoding
    if not (file := SourceFile.of(array)):
        return replace(encoding, is_range_inherited=not is_cut_from_one_source(array))
    is_decoded = not any(name in array.attrs for name in (*_PACKING, "_FillValue", "missing_value"))
    source = file, str(getattr(array, "name", None)), limits, is_decoded, encoding
    return replace(encoding, are_foreign=functools.partial(_are_foreign, source))


def _limits_of(array: Any) -> str:
    return "; ".join(f"{name} {np.ravel(array.attrs[name]).tolist()}" for name in _LIMITS if name in array.attrs)


def _pieces_of(whole: Any) -> Iterator[Any]:
    sides = ((1,) * whole.ndim + _PIECE_SHAPE)[len(_PIECE_SHAPE) :]
    return (whole[box].values for box in boxes(whole.shape, sides))


def _are_foreign(source: tuple[Any, ...], values: Any) -> bool:
    values = np.unique(values)
    sets = (own for own in _outside_range(*source) if own.size)
    return not any(np.array_equal(own.take(own.searchsorted(values), mode="clip"), values) for own in sets)


@functools.lru_cache(4)
def _outside_range(file: SourceFile, name: str, limits: str, is_decoded: bool, encoding: Encoding) -> list[Any]:
    """The distinct values that the range takes, of each variable that the array may have been read from."""

    def distinct(variables: Iterable[Any]) -> list[Any]:
        return [
            np.unique(np.concatenate([np.unique(encoding.outside_range(piece)) for piece in _pieces_of(whole)]))
            for whole in variables
            if whole.size and whole.dtype.kind in "fiu"
        ]

    with file.groups(name, is_decoded) as groups:
        if groups:
            return distinct(group.variables[name] for group in groups)
    with file.groups(None, is_decoded) as groups:
        return distinct(whole for group in groups for whole in group.variables.values() if _limits_of(whole) == limits)


def _packing_before_computing(array: Any) -> Packing | None:
    """where() and astype() keep what was never written, but only the coordinates still name the file."""
    files = filter(None, map(SourceFile.of, getattr(array, "coords", {}).values()))
    packing = next(filter(None, (_packing_in(file, str(array.name)) for file in dict.fromkeys(files))), None)
    is_packed = any(name in array.attrs for name in _PACKING)
    return replace(packing, scale=1, offset=0, epsilon=0) if packing and is_packed else packing


@functools.lru_cache(64)
def _packing_in(file: SourceFile, name: str) -> Packing | None:
    with file.groups(name) as groups:
        for number, whole in enumerate(group.variables[name] for group in groups):
            if packing := _packing_of(whole):
                has_unwritten = functools.partial(_has_unwritten, file, name, number, packing)
                return replace(packing, epsilon=epsilon_of(np.dtype("f4")), has_unwritten=has_unwritten)
    return None


def _packing_of(whole: Any) -> Packing | None:
    """If it is stored as integers, with NetCDF's default fill."""
    stored_type, marks = np.dtype(whole.encoding.get("dtype", whole.dtype)), {**whole.attrs, **whole.encoding}
    if stored_type.kind not in "iu" or not (unwritten := netcdf_default_fill(marks, stored_type)):
        return None
    integers, packed = np.iinfo(stored_type), Encoding.of(marks, stored_type)
    return Packing(packed.scale, packed.offset, integers.min, integers.max, unwritten[0]) if packed.scale else None


@functools.lru_cache(64)
def _has_unwritten(file: SourceFile, name: str, number: int, packing: Packing) -> bool:
    with file.groups(name) as groups:
        pieces = (piece for group in groups[number : number + 1] for piece in _pieces_of(group.variables[name]))
        return any(packing.is_unwritten(piece).any() for piece in pieces)


def _time_in_its_file(array: Any) -> tuple[float | None, str]:
    """xarray keeps the first file's name when it joins several, so only the same values show that it is its own."""
    file, name = SourceFile.of(array), str(getattr(array, "name", None))
    if not file or sum(n > 1 for n in array.shape) > 3:
        return None, ""
    with file.groups(name, is_root_only=True) as groups, contextlib.suppress(OSError, ValueError):

        def find(name: str) -> Variable | None:
            return _xarray_variable(groups[0].variables[name], name) if name in groups[0].variables else None

        if groups and (variable := find(name)):
            time = next(times_of(replace(variable, find=find, group_attributes=[groups[0].attrs])), None)
            if time and _is_cut_from(array, groups[0][name]):
                return time
    return None, ""


def _is_cut_from(array: Any, whole: Any) -> bool:
    """A part is found by its coordinates."""
    ours = array.squeeze(drop=True)
    cuts = {name: ours[name].values for name in ours.dims if name in ours.indexes}
    try:
        theirs = whole.sel(cuts).squeeze(drop=True).transpose(*ours.dims).variable
    except (KeyError, IndexError):
        return False
    pieces = boxes(ours.shape, _PIECE_SHAPE[: ours.ndim])
    return ours.shape == theirs.shape and all(ours.variable[box].equals(theirs[box]) for box in pieces)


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
    return Variable(array, name, dimensions, array.attrs, lambda: _what_is_left(array), lambda _: None, path=path)


def _what_is_left(array: Any) -> Encoding:
    """xarray unpacks values, but leaves the valid range and NetCDF's default fill in the packed units."""
    stored_type = np.dtype(array.encoding.get("dtype", array.dtype))
    is_zarr = "preferred_chunks" in array.encoding and "zlib" not in array.encoding
    is_computed = array.dtype.kind == "f" and "dtype" not in array.encoding
    is_netcdf = "source" in array.encoding and not is_zarr
    unwritten = netcdf_default_fill({**array.attrs, **array.encoding}, stored_type)
    unwritten = unwritten if is_netcdf or is_computed else []  # where() and astype() keep it, but not the source.
    undone = {name: array.encoding[name] for name in _PACKING if name in array.encoding}
    if not undone:
        # Arithmetic drops the record of the packing, and may keep limits that only packed values can be held against.
        packed = [name for name in _LIMITS if is_computed and np.asarray(array.attrs.get(name)).itemsize <= 2]
        applied = {key: mark for key, mark in array.encoding.items() if isinstance(mark, np.float32)}
        marks = set(marks_of_no_data(applied)).difference(map(float, applied.values())) if stored_type == "f8" else ()
        attributes = {key: array.attrs[key] for key in array.attrs if key not in packed}
        is_inherited = is_computed and any(name in attributes for name in _LIMITS)
        return replace(Encoding.of(attributes, array.dtype, [*unwritten, *marks]), is_range_inherited=is_inherited)

    packing = Encoding.of({**array.attrs, **undone}, stored_type, unwritten)
    slack = 0.5 if stored_type.kind in "iu" else 0
    low, high = packing.low - slack, packing.high + slack
    if unwritten and not slack and packing.is_scaled:  # Unpacking has rounded it.
        high = min(high, 0.999 * unwritten[0])
    low, high = sorted(limit * packing.scale + packing.offset for limit in (low, high))
    if not (slack and packing.scale):
        return Encoding(() if packing.is_scaled else packing.fill_values, low, high)
    integers = np.iinfo(f"u{stored_type.itemsize}" if packing.is_unsigned else stored_type)
    claimed = Packing(packing.scale, packing.offset, integers.min, integers.max, next(iter(unwritten), None))
    return Encoding(() if packing.is_scaled else packing.fill_values, low, high, packing=claimed)
