"""A second look into the file or store that an array of xarray or Dask came from."""

from __future__ import annotations

import contextlib
import gc
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

_NETCDF_WRAPPERS = "NetCDF4ArrayWrapper", "H5NetCDFArrayWrapper"


@contextlib.contextmanager
def variables_in(path: Path) -> Iterator[list[tuple[str, Any, Any]]]:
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


def _objects_behind(array: Any) -> Iterator[tuple[str, str, Any]]:
    """What it still refers to, with each one's library and class. This needs no knowledge of how they are arranged."""
    waiting, seen = [array], set()
    while waiting:
        if id(item := waiting.pop()) in seen:
            continue
        seen.add(id(item))
        library, kind = type(item).__module__.partition(".")[0], type(item).__name__
        yield library, kind, item
        is_inner = library in ("dask", "xarray") and kind not in ("ZarrArrayWrapper", *_NETCDF_WRAPPERS)
        if is_inner or isinstance(item, dict | list | tuple):
            waiting += gc.get_referents(item)


def has_operand_in_memory(array: Any) -> bool:
    """One of two axes or more, which may have been computed from any part of its sources."""
    items = (item for *_, item in _objects_behind(getattr(array, "variable", array)))
    return any(isinstance(item, np.ndarray) and item.ndim > 1 and item.size > 1 for item in items)


def readers_of_stores(array: Any) -> Iterator[tuple[Any, Any]]:
    """The arrays of Zarr that it still refers to, each after the object that it reads it by."""
    for library, kind, item in _objects_behind(array):
        if (library, kind) in (("zarr", "Array"), ("xarray", "ZarrArrayWrapper")):
            yield item, item if library == "zarr" else item.get_array()


def stores_behind(array: Any) -> Iterator[Any]:
    return (store for _, store in readers_of_stores(array))


def variables_behind(array: Any) -> dict[tuple[Path, str], list[Any]]:
    """The files and names of the NetCDF variables that it may come from, with any objects that still read them."""
    found: dict[tuple[Any, Any], list[Any]] = {}
    if hasattr(array, "coords"):
        found = {(each.encoding.get("source", ""), array.name): [] for each in (array, *array.coords.values())}
    for item in (item for _, kind, item in _objects_behind(array) if kind in _NETCDF_WRAPPERS):
        found.setdefault((getattr(item.datastore, "_filename", ""), item.variable_name), []).append(item)
    files = (place for place in found if isinstance(place[0], str) and os.path.isfile(place[0]))
    return {(Path(path), str(name)): found[path, name] for path, name in files}


def has_lost_bounds(array: Any, dimension: Any) -> bool:
    """Whether that coordinate names some, and nothing leads back to its file or store."""
    coordinate = array.coords[dimension]
    if "bounds" not in coordinate.attrs | coordinate.encoding or os.path.isfile(coordinate.encoding.get("source", "")):
        return False
    return next(stores_behind(array), None) is None


def bounds_of(array: Any, coordinate: Any, name: str) -> Any:
    """They have an axis that the field lacks, so xarray leaves them behind. None if they cannot be found."""

    def chosen(stored: Any) -> Any:
        by_value = dict(zip(stored[coordinate.name][:].tolist(), stored[name][:], strict=True))
        return np.array([by_value[value] for value in coordinate.values.tolist()])

    with contextlib.suppress(ImportError, OSError, KeyError, TypeError, ValueError):
        for store in stores_behind(array):
            import zarr

            return chosen(
                zarr.open_group(store.store, mode="r", path=store.path.rpartition("/")[0], **_chunks_of(store))
            )
        if (path := Path(coordinate.encoding.get("source", ""))).is_file():
            with variables_in(path) as variables:
                return chosen({its_name: stored for its_name, stored, _ in variables})
    return None


def _chunks_of(store: Any) -> dict[str, Any]:
    """zarr 2 keeps them apart from consolidated metadata."""
    return {"chunk_store": store.chunk_store} if hasattr(store, "chunk_store") else {}
