"""Zarr's arrays, with the marks that xarray adds in versions 2 and 3 of the format."""

from __future__ import annotations

import base64
import contextlib
import functools
import itertools
import struct
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import PurePosixPath
from typing import Any

import numpy as np

from ..encoding import Encoding
from ..errors import BadVolume
from ..pieces import Box
from .conventions import Variable
from .described import as_slices


def _groups_above(array: Any) -> list[Any]:
    import zarr

    groups = []
    for parent in PurePosixPath(array.path).parents:
        with contextlib.suppress(ValueError, FileNotFoundError):  # An array need not be in a group.
            groups.append(zarr.open_group(array.store, path="/".join(parent.parts), mode="r"))
    return groups


def _is_stored(array: Any, index: tuple[int, ...]) -> bool:
    """Of a chunk, or of a shard if the array has them."""
    if hasattr(array, "chunk_store"):  # Version 2 of the library.
        keys = (PurePosixPath(array.path, separator.join(map(str, index))) for separator in "./")
        return any(str(key) in array.chunk_store for key in keys)
    from zarr.core.sync import sync

    return bool(sync((array.store_path / array.metadata.encode_chunk_key(index)).exists()))


def _chunks_meeting(array: Any, box: Sequence[slice]) -> Iterator[tuple[tuple[int, ...], Box]]:
    """Each one's index, and the part of the box that it holds."""
    along = [
        [
            (n, slice(max(n * side, cut.start), min(n * side + side, cut.stop)))
            for n in range(cut.start // side, -(-cut.stop // side))
        ]
        for cut, side in zip(box, getattr(array, "shards", None) or array.chunks, strict=True)
    ]
    for chunk in itertools.product(*along):
        yield tuple(n for n, _ in chunk), tuple(cut for _, cut in chunk)


def _finder_of_lost_chunks(array: Any) -> Callable[[Any], bool]:
    """Writers may leave out chunks that hold only the fill value. Such a background shows in others too."""
    is_stored = functools.cache(functools.partial(_is_stored, array))

    @functools.cache
    def is_dense(timestep: tuple[int | None, ...]) -> bool:
        box = as_slices([slice(0, n) if at is None else at for at, n in zip(timestep, array.shape, strict=True)])
        stored = [part for index, part in _chunks_meeting(array, box) if is_stored(index)]
        return bool(stored) and not any(0 < np.mean(array[part] == array.fill_value) < 1 for part in stored)

    def is_lost(key: Any) -> bool:
        is_whole = all(is_stored(index) for index, _ in _chunks_meeting(array, as_slices(key)))
        return not is_whole and is_dense(tuple(None if isinstance(cut, slice) else cut for cut in key))

    return is_lost


def zarr_variable(array: Any) -> Variable:
    if array.fill_value is not None:
        return replace(_variable(array), is_unwritten=_finder_of_lost_chunks(array), filling=array.fill_value)
    if not all(_is_stored(array, index) for index, _ in _chunks_meeting(array, [slice(0, n) for n in array.shape])):
        raise BadVolume("it is incomplete: some of its chunks are absent, and it has no fill value. Copy it again.")
    return _variable(array)


def _variable(array: Any) -> Variable:
    import zarr

    groups, attributes = _groups_above(array), dict(array.attrs)
    names = getattr(getattr(array, "metadata", None), "dimension_names", None) or attributes.get("_ARRAY_DIMENSIONS")
    dimensions = [name or "" for name in names or [""] * len(array.shape)]

    def find(name: str, skipped: int = 0) -> Variable | None:
        others = (group[name] for group in groups[skipped:] if name in group)
        return next((_variable(other) for other in others if isinstance(other, zarr.Array)), None)

    def encoding() -> Encoding:
        marks = dict(attributes)
        if isinstance(marks.get("_FillValue"), str):  # JSON has no NaN, so xarray writes a float's bytes.
            marks["_FillValue"] = struct.unpack("<d", base64.b64decode(marks["_FillValue"]))
        # Zarr's fill value is an ordinary one, but in version 2 xarray keeps its mark for missing data there.
        marks_missing = "_ARRAY_DIMENSIONS" in attributes and array.fill_value is not None
        return Encoding.of(marks, array.dtype, [array.fill_value] if marks_missing else [])

    above = [dict(group.attrs) for group in groups]
    variable = Variable(array, array.path.rpartition("/")[2], dimensions, attributes, encoding, find, above)
    return replace(variable, find_above=lambda name: find(name, 1), group=array.path.rpartition("/")[0])
