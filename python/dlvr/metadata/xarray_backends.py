"""The stored arrays behind one of xarray's, for as long as it has not been loaded into memory.

xarray has no public way to them. It wraps each in layers that hold the next as `array`, and Dask's graph holds those.
"""

from __future__ import annotations

import copy
import functools
from collections.abc import Callable
from typing import Any

import numpy as np
from xarray.backends import BackendArray

from .zarr_store import checker_of_boxes

_PLAIN_STEPS = "open_dataset-", "getitem-", "transpose-", "rechunk-"


def _backend_of(layer: Any) -> Any:
    while not isinstance(layer, BackendArray) and type(layer).__module__.startswith("xarray."):
        layer = getattr(layer, "array", None)
    return layer if isinstance(layer, BackendArray) else None


def _data_of(array: Any) -> Any:
    return getattr(array, "variable", array)._data


def _opened_in_graph(data: Any) -> dict[str, Any]:
    """By their keys. Each is a layer of the graph by itself."""
    layers = getattr(getattr(data, "dask", None), "layers", {})
    opened = {key: layers[key].get(key) for key in layers if key.startswith("original-")}
    return {key: layer for key, layer in opened.items() if _backend_of(layer) is not None}


def is_unread(array: Any) -> bool:
    """Then nothing but a choice of indices lies between it and one stored array."""
    return _backend_of(_data_of(array)) is not None


def is_cut_from_one_source(array: Any) -> bool:
    """By Dask, with no step that could change a value."""
    data = _data_of(array)
    return len(opened := _opened_in_graph(data)) == 1 and all(
        key in opened or key.startswith(_PLAIN_STEPS) for key in data.dask.layers
    )


class _CheckedZarr(BackendArray):  # type: ignore[misc]
    """Stands in for xarray's backend, and checks the chunks that each read meets."""

    def __init__(self, backend: Any, is_sparse: bool) -> None:
        self._backend, self._is_sparse = backend, is_sparse
        self.shape, self.dtype = backend.shape, backend.dtype

    def __reduce__(self) -> tuple[Any, ...]:
        return _CheckedZarr, (self._backend, self._is_sparse)

    def __getitem__(self, key: Any) -> Any:
        box: list[int | slice] = []
        for axis, (cut, size) in enumerate(zip(key.tuple, self.shape, strict=True)):
            indices = np.arange(size)[cut]
            if not indices.size:
                return self._backend[key]
            first, last = int(indices.min()), int(indices.max())
            is_timestep = first == last and axis < len(self.shape) - 3
            box.append(first if is_timestep else slice(first, last + 1))
        self._check(tuple(box))
        return self._backend[key]

    @functools.cached_property
    def _check(self) -> Callable[[Any], None]:
        stored = self._backend.get_array()
        return checker_of_boxes(stored, self._is_sparse) if stored.dtype.kind in "fiub" else lambda key: None


def _checked(layer: Any, is_sparse: bool) -> Any:
    if layer is _backend_of(layer):
        return _CheckedZarr(layer, is_sparse)
    layer = copy.copy(layer)
    layer.array = _checked(layer.array, is_sparse)
    return layer


def _is_zarr(layer: Any) -> bool:
    return type(_backend_of(layer)).__name__ == "ZarrArrayWrapper"


def with_zarr_checked(array: Any, is_sparse: bool) -> Any:
    """The same values. Reading them raises BadVolume at a chunk of Zarr that is lost or cut short."""
    data = _data_of(array)
    stores = {key: opened for key, opened in _opened_in_graph(data).items() if _is_zarr(opened)}
    if stores:
        layers = data.dask.layers | {key: {key: _checked(opened, is_sparse)} for key, opened in stores.items()}
        data = type(data)(type(data.dask)(layers, data.dask.dependencies), data.name, data.chunks, meta=data)
    elif _is_zarr(data):
        data = _checked(data, is_sparse)
    else:
        return array
    checked = copy.copy(getattr(array, "variable", array))
    checked._data = data
    return checked
