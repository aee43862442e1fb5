"""A second look into the file or store that an array of xarray or Dask came from."""

from __future__ import annotations

import contextlib
import gc
import itertools
import os
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from ..encoding import text_of
from ..grid import TOLERANCE

_NETCDF_WRAPPERS = "NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper"
_SOURCES = {
    "xarray": ("ZarrArrayWrapper", *_NETCDF_WRAPPERS),
    "zarr": ("Array",),
    "h5py": ("Dataset",),
    "netCDF4": ("Variable",),
}


@contextlib.contextmanager
def _variables_in(path: Path) -> Iterator[list[tuple[str, Any, Any]]]:
    """Each one's name, stored numbers and attributes."""
    import h5py

    if h5py.is_hdf5(path):
        # A stream shares none of HDF5's state with xarray's handle, which a second one by path can crash.
        with path.open("rb") as stream, h5py.File(stream, "r") as file:
            names: list[str] = []
            file.visit(names.append)
            arrays = (it for it in map(file.get, names) if isinstance(it, h5py.Dataset))
            yield [(it.name.rpartition("/")[2], it, it.attrs) for it in arrays]
        return
    import netCDF4

    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        yield [(name, it, it.__dict__) for name, it in file.variables.items()]


def library_of(item: Any) -> str:
    return str(type(item).__module__).partition(".")[0]


def _is_source(item: Any) -> bool:
    return type(item).__name__ in _SOURCES.get(library_of(item), ())


def is_plumbing(item: Any) -> bool:
    """Whether it is a part of an array of xarray or Dask that may lead to a source."""
    return isinstance(item, dict | list | tuple) or (library_of(item) in ("dask", "xarray") and not _is_source(item))


def sources_behind(array: Any) -> list[Any]:
    """The stored arrays that it has yet to read, or xarray's wrappers of them. They may be arranged in any way."""
    waiting, seen = [array], {}
    while waiting:
        if id(item := waiting.pop()) not in seen:
            seen[id(item)] = item
            waiting += gc.get_referents(item) if is_plumbing(item) else ()
    return list(filter(_is_source, seen.values()))


def stored_array_of(source: Any) -> Any:
    """One of Zarr, h5py or netCDF4."""
    stored = source.get_array() if library_of(source) == "xarray" else source
    return stored._h5ds if library_of(stored) == "h5netcdf" else stored


def _stores_behind(array: Any) -> Iterator[Any]:
    return (stored for stored in map(stored_array_of, sources_behind(array)) if library_of(stored) == "zarr")


def _files_behind(array: Any) -> list[Path]:
    """The NetCDF files that it, or any of its coordinates, may come from."""
    names = [each.encoding.get("source", "") for each in (array, *array.coords.values())]
    wrappers = (source for source in sources_behind(array) if type(source).__name__ in _NETCDF_WRAPPERS)
    names += [getattr(wrapper.datastore, "_filename", "") for wrapper in wrappers]
    return [Path(name) for name in names if isinstance(name, str) and os.path.isfile(name)]


def has_lost_bounds(array: Any, dimension: Any) -> bool:
    """Whether that coordinate names some that are out of reach, or was off their centres and has been changed."""
    coordinate = array.coords[dimension]
    has_source = os.path.isfile(coordinate.encoding.get("source", "")) or next(_stores_behind(array), None) is not None
    if not _name_of_bounds(coordinate):
        if "dtype" in coordinate.encoding:  # It is as it was stored.
            return False
    elif not (has_source or _stored_bounds(array, coordinate)):
        return True
    if coordinate.dtype.kind not in "fiu" or bounds_of(array, coordinate) is not None:
        return False
    if not (stored := _stored_bounds(array, coordinate)):
        return False
    values, pairs = stored
    centres, widths = pairs.mean(axis=1), np.ptp(pairs, axis=1)
    slack = TOLERANCE * widths.min()
    was_off_centre = np.ptp(widths) <= slack and np.all(np.abs(values - centres) > slack)
    return bool(was_off_centre) and not all(np.abs(centres - it).min() <= slack for it in coordinate.values)


def bounds_of(array: Any, coordinate: Any) -> Any:
    """They have an axis that the field lacks, so xarray leaves them behind. None if they cannot be found."""
    if _name_of_bounds(coordinate) and (stored := _stored_bounds(array, coordinate)):
        by_value = dict(zip(stored[0].tolist(), stored[1], strict=True))
        with contextlib.suppress(KeyError, TypeError):
            return np.array([by_value[value] for value in coordinate.values.tolist()])
    return None


def _name_of_bounds(coordinate: Any) -> str:
    return text_of((coordinate.attrs | coordinate.encoding).get("bounds", ""))


def _stored_bounds(array: Any, coordinate: Any) -> tuple[Any, Any] | None:
    """The coordinate's values and their bounds in the file or store. It may have been renamed or changed since."""

    def among(variables: Iterable[tuple[str, Any, Any]]) -> tuple[Any, Any]:
        named = {name: (stored, text_of(attributes.get("bounds", ""))) for name, stored, attributes in variables}
        name = _name_of_bounds(coordinate) or named[coordinate.name][1]
        owners = {own: stored for own, (stored, its_bounds) in named.items() if name and its_bounds == name}
        values, pairs = owners[coordinate.name if coordinate.name in owners else min(owners)][:], named[name][0][:]
        if not len(values) or pairs.shape != (*values.shape, 2):
            raise ValueError("they are not its bounds")
        return values, pairs

    errors = ImportError, OSError, KeyError, TypeError, ValueError
    for store in itertools.islice(_stores_behind(array), 1):
        with contextlib.suppress(*errors):
            import zarr

            group = zarr.open_group(store.store, mode="r", path=store.path.rpartition("/")[0], **_chunks_of(store))
            if coordinate.name not in group:
                return among((name, it, it.attrs) for name, it in group.arrays())
            names = coordinate.name, str(group[coordinate.name].attrs["bounds"])  # Not every store can be listed.
            return among((name, group[name], group[name].attrs) for name in names)
    own = Path(coordinate.encoding.get("source", ""))
    for path in [own] if own.is_file() else _files_behind(array)[:1]:
        with contextlib.suppress(*errors), _variables_in(path) as variables:
            return among(variables)
    return None


def _chunks_of(store: Any) -> dict[str, Any]:
    """zarr 2 keeps them apart from consolidated metadata."""
    return {"chunk_store": store.chunk_store} if hasattr(store, "chunk_store") else {}
