"""A writer that sizes its file first leaves holes where it has not been yet."""

from __future__ import annotations

import os
from collections.abc import Sequence
from typing import Any

import numpy as np

from .described import as_slices

_HOLE = "Its file has a hole there. A sparse copy, or a file system that compresses, also makes holes of true zeros."


def hole_between(file: int, start: int, end: int) -> str:
    """As a GapFinder says it."""
    if not hasattr(os, "SEEK_HOLE") or start >= end:
        return ""
    position = os.lseek(file, 0, os.SEEK_CUR)  # The file's library may count on it.
    try:
        return _HOLE * (start >= os.fstat(file).st_size or os.lseek(file, start, os.SEEK_HOLE) < end)
    finally:
        os.lseek(file, position, os.SEEK_SET)


def hole_in_array(file: int, offset: int, shape: Sequence[int], value_bytes: int, key: Any) -> str:
    """From the first cell of array[key] to its last, for an array in C's order."""
    first, last = np.ravel_multi_index([(cut.start, cut.stop - 1) for cut in as_slices(key)], shape).tolist()
    return hole_between(file, offset + first * value_bytes, offset + (last + 1) * value_bytes)


def map_behind(array: Any) -> Any:
    """The memmap of a file that an array is a view of, or None. A private copy may have been filled in memory."""
    while isinstance(array, np.ndarray) and isinstance(array.base, np.ndarray):
        array = array.base
    is_of_file = isinstance(array, np.memmap) and array.filename and os.path.exists(array.filename)
    return array if is_of_file and array.mode != "c" else None


def hole_in_map(array: Any, key: Any) -> str:
    mapped, part = map_behind(array), array[tuple(as_slices(key))]
    corner = mapped.offset + part.ctypes.data - mapped.ctypes.data
    reaches = np.subtract(part.shape, 1) * part.strides
    first, last = corner + int(reaches[reaches < 0].sum()), corner + int(reaches[reaches > 0].sum())
    with open(mapped.filename, "rb") as file:
        return hole_between(file.fileno(), first, last + part.itemsize)
