"""Zarr's arrays, with the marks that xarray adds in versions 2 and 3 of the format."""

from __future__ import annotations

import base64
import contextlib
import itertools
import struct
from pathlib import PurePosixPath
from typing import Any

from ..encoding import Encoding
from ..errors import BadVolume
from .conventions import Variable


def _groups_above(array: Any) -> list[Any]:
    import zarr

    groups = []
    for parent in PurePosixPath(array.path).parents:
        with contextlib.suppress(ValueError, FileNotFoundError):  # An array need not be in a group.
            groups.append(zarr.open_group(array.store, path="/".join(parent.parts), mode="r"))
    return groups


def _lacks_chunks(array: Any) -> bool:
    if not hasattr(array, "chunk_store"):
        return bool(array.nchunks_initialized < array.nchunks)

    # Version 2 of the library miscounts chunks in nested folders.
    def is_stored(index: tuple[int, ...]) -> bool:
        keys = (PurePosixPath(array.path, separator.join(map(str, index))) for separator in "./")
        return any(str(key) in array.chunk_store for key in keys)

    return not all(map(is_stored, itertools.product(*map(range, array.cdata_shape))))


def zarr_variable(array: Any) -> Variable:
    if array.fill_value is None and _lacks_chunks(array):
        raise BadVolume("it is incomplete: some of its chunks are absent, and it has no fill value. Copy it again.")
    return _variable(array)


def _variable(array: Any) -> Variable:
    import zarr

    groups, attributes = _groups_above(array), dict(array.attrs)
    names = getattr(getattr(array, "metadata", None), "dimension_names", None) or attributes.get("_ARRAY_DIMENSIONS")
    dimensions = [name or "" for name in names or [""] * len(array.shape)]

    def find(name: str) -> Variable | None:
        others = (group[name] for group in groups if name in group)
        return next((_variable(other) for other in others if isinstance(other, zarr.Array)), None)

    def encoding() -> Encoding:
        marks = dict(attributes)
        if isinstance(marks.get("_FillValue"), str):  # JSON has no NaN, so xarray writes a float's bytes.
            marks["_FillValue"] = struct.unpack("<d", base64.b64decode(marks["_FillValue"]))
        # Zarr's fill value is an ordinary one, but in version 2 xarray keeps its mark for missing data there.
        marks_missing = "_ARRAY_DIMENSIONS" in attributes and array.fill_value is not None
        return Encoding.of(marks, array.dtype, [array.fill_value] if marks_missing else [])

    above = [dict(group.attrs) for group in groups]
    return Variable(array, array.path.rpartition("/")[2], dimensions, attributes, encoding, find, above)
