"""The stored arrays that an array of Dask reads. Dask has no public way to them."""

from __future__ import annotations

import copy
from collections.abc import Callable
from typing import Any


def _layers_of(data: Any) -> dict[str, Any]:
    return dict(getattr(getattr(data, "dask", None), "layers", {}))


def opened_in_graph(data: Any) -> dict[str, Any]:
    """By their keys. Each is a layer of the graph by itself, unless it was opened with `inline_array`."""
    return {key: layer.get(key) for key, layer in _layers_of(data).items() if key.startswith("original-")}


def _cuts_an_array(layer: Any) -> bool:
    """Then its first argument is that array, or its key."""
    return any(type(cuts).__name__ == "ArraySliceDep" for cuts in getattr(layer, "io_deps", {}).values())


def with_stand_ins(data: Any, stand_in: Callable[[Any], Any]) -> Any:
    """The same array, which reads stand_in(stored) in place of each stored one. Anything else is given back."""
    layers, opened = _layers_of(data), opened_in_graph(data)
    changed = {key: {key: other} for key, stored in opened.items() if (other := stand_in(stored)) is not stored}
    for key, layer in layers.items():
        if _cuts_an_array(layer):
            (stored, axes), *others = layer.indices
            if (other := stand_in(stored)) is not stored:
                changed[key] = inlined = copy.copy(layer)
                inlined.indices = (other, axes), *others
                vars(inlined).pop("_cached_dict", None)  # Its tasks, if they have been listed.
    if not changed:
        return data
    return type(data)(type(data.dask)(layers | changed, data.dask.dependencies), data.name, data.chunks, meta=data)
