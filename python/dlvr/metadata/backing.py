"""An array of xarray or Dask that has yet to be read gets the checks of the files and stores behind it."""

from __future__ import annotations

import io
import pickle
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from ..encoding import netcdf_default_fill
from ..pieces import boxes
from .described import GapFinder, LazyArray, as_slices, no_gap
from .hdf5 import hdf5_gap
from .netcdf import netcdf_gap
from .source_files import is_plumbing, library_of, sources_behind, stored_array_of
from .zarr_store import may_lack_chunks, require_no_unset_memory, zarr_gap

_PIECE_SHAPE = 64, 256, 256
_COMPUTED_FILL = (
    "Its NetCDF file holds the default fill there, which xarray does not mask, and may have computed with. Drop such "
    "cells with where() first, or use dlvr.open_volume."
)


class _Gap(Exception):
    """Ends a computation at the first read that meets one."""


def _gap_in(stored: Any, box: list[slice]) -> str:
    finders = {"zarr": zarr_gap, "netCDF4": netcdf_gap, "h5py": hdf5_gap}
    return finders[library_of(stored)](stored, box)


def _may_have_gap(stored: Any) -> bool:
    if library_of(stored) == "zarr":
        return may_lack_chunks(stored)
    return 0 not in stored.shape and bool(_gap_in(stored, [slice(0, n) for n in stored.shape]))


def _default_fills(source: Any) -> list[float]:
    """Those that xarray reads as numbers."""
    if library_of(source) != "xarray" or library_of(stored := stored_array_of(source)) == "zarr":
        return []
    return netcdf_default_fill(stored.attrs if library_of(stored) == "h5py" else stored.__dict__, stored.dtype)


def _guarded(source: Any, fills: list[float]) -> Any:
    """Reads as the source does, but raises _Gap."""

    def read(key: Any) -> Any:
        cuts = [*np.index_exp[getattr(key, "tuple", key)], *[slice(None)] * len(source.shape)]
        along = [np.arange(n)[cut] for n, cut in zip(source.shape, cuts, strict=False)]
        if along and all(indices.size for indices in along):
            box = [slice(int(indices.min()), int(indices.max()) + 1) for indices in along]
            if gap := _gap_in(stored_array_of(source), box):
                raise _Gap(gap)
        values = source[key]
        if fills and np.isin(values, np.array(fills, source.dtype)).any():
            raise _Gap(_COMPUTED_FILL)
        return values

    if library_of(source) != "xarray":
        return LazyArray(source.shape, source.dtype, read)
    from xarray.backends import BackendArray

    return type("Guarded", (LazyArray, BackendArray), {})(source.shape, source.dtype, read)


def _with_others(array: Any, others: dict[int, Any]) -> Any:
    """A copy that refers to other objects in place of those with these ids. Only its plumbing is copied."""
    shared: list[Any] = []

    class Packer(pickle.Pickler):
        def persistent_id(self, item: Any) -> int | None:
            if is_plumbing(item):
                return None
            shared.append(others.get(id(item), item))
            return len(shared) - 1

    class Unpacker(pickle.Unpickler):
        def persistent_load(self, number: int) -> Any:
            return shared[number]

    Packer(packed := io.BytesIO()).dump(array)
    return Unpacker(io.BytesIO(packed.getvalue())).load()


def _gap_behind(array: Any, fills_of: Callable[[Any], list[float]], key: Any) -> str:
    """Only computing it shows which parts of its sources it reads, so that is done if any of them has a gap."""
    sources = sources_behind(array)
    guards = {
        id(it): _guarded(it, fills_of(it)) for it in sources if fills_of(it) or _may_have_gap(stored_array_of(it))
    }
    if not guards:
        return ""
    part = _with_others(array, guards)[tuple(as_slices(key))]
    # h5py and netCDF4 take HDF5's lock and Python's in opposite orders, and dask's threads run on after a gap.
    is_all_zarr = all(library_of(stored_array_of(it)) == "zarr" for it in sources)
    try:
        for box in boxes(part.shape, (*[1] * part.ndim, *_PIECE_SHAPE)[-part.ndim :]):
            part[box].compute(scheduler="threads" if is_all_zarr else "synchronous")
    except _Gap as gap:
        return str(gap)
    return ""


def gap_finder_of(array: Any) -> GapFinder:
    """What it has in memory is its values, wherever those came from."""
    array = getattr(array, "variable", array)
    if not (sources := sources_behind(array)):
        return no_gap
    for stored in map(stored_array_of, sources):
        if library_of(stored) == "zarr":
            require_no_unset_memory(stored)
    is_as_stored = "dtype" in getattr(array, "encoding", {})  # Its default fill is then known, and masked.
    return partial(_gap_behind, array, (lambda _: []) if is_as_stored else _default_fills)
