"""The stored arrays behind one of xarray's, for as long as it has not been loaded into memory.

xarray has no public way to them. It wraps each in layers that hold the next as `array`, and Dask's graph holds those.
"""

from __future__ import annotations

import copy
import functools
from collections.abc import Callable
from typing import Any

from xarray.backends import BackendArray

from .dask_graphs import opened_in_graph
from .zarr_store import checker_of_reads

_PLAIN_STEPS = "open_dataset-", "getitem-", "transpose-", "rechunk-"


def _backend_of(layer: Any) -> Any:
    while not isinstance(layer, BackendArray) and type(layer).__module__.startswith("xarray."):
        layer = getattr(layer, "array", None)
    return layer if isinstance(layer, BackendArray) else None


def _data_of(array: Any) -> Any:
    return getattr(array, "variable", array)._data


def is_unread(array: Any) -> bool:
    """Then nothing but a choice of indices lies between it and one stored array."""
    return _backend_of(_data_of(array)) is not None


def is_cut_from_one_source(array: Any) -> bool:
    """By Dask, with no step that could change a value."""
    data = _data_of(array)
    opened = [key for key, stored in opened_in_graph(data).items() if _backend_of(stored) is not None]
    return len(opened) == 1 and all(key in opened or key.startswith(_PLAIN_STEPS) for key in data.dask.layers)


class _CheckedZarr(BackendArray):  # type: ignore[misc]
    """Stands in for xarray's backend, and checks the chunks that each read meets."""

    def __init__(self, backend: Any, is_sparse: bool) -> None:
        self._backend, self._is_sparse = backend, is_sparse
        self.shape, self.dtype = backend.shape, backend.dtype

    def __reduce__(self) -> tuple[Any, ...]:
        return _CheckedZarr, (self._backend, self._is_sparse)

    def __getitem__(self, key: Any) -> Any:
        self._check(key.tuple)
        return self._backend[key]

    @functools.cached_property
    def _check(self) -> Callable[[Any], None]:
        return checker_of_reads(self._backend.get_array(), self._is_sparse, is_decoded=True)


def _checked(layer: Any, is_sparse: bool) -> Any:
    if layer is _backend_of(layer):
        return _CheckedZarr(layer, is_sparse)
    layer = copy.copy(layer)
    layer.array = _checked(layer.array, is_sparse)
    return layer


def checked_if_zarr(layer: Any, is_sparse: bool) -> Any:
    return _checked(layer, is_sparse) if type(_backend_of(layer)).__name__ == "ZarrArrayWrapper" else layer


def with_data(array: Any, change: Callable[[Any], Any]) -> Any:
    """The array, or a copy of its variable if `change` replaces what holds its values."""
    if (data := change(_data_of(array))) is _data_of(array):
        return array
    changed = copy.copy(getattr(array, "variable", array))
    changed._data = data
    return changed
