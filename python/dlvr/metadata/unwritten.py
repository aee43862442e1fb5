"""Judges whether an array was wholly written, by its values and by the holes in its file.

`dlvr ingest` draws the same lines for .npy and raw files, in src/tools/source/unwritten.cpp.
"""

from __future__ import annotations

import errno
import itertools
import math
import os
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from ..pieces import Box, boxes, chunks_meeting
from .absent_writers import lacks_shares
from .box_reader import BoxReader, Run
from .described import Sliceable, as_slices

_TILES_A_SIDE, _LEAST_TILE = 8, 4
_WINDOW = 256
_MOST_BYTES_HELD = 512 << 20

# File systems with larger blocks, such as ZFS and those on a network, may store written zeros as holes too.
_BLOCK = 4096
_MOST_BLOCKS_READ = 16384
_LEAST_SHARE_OF_BACKGROUND = 0.1


def is_fill(values: Any, fill: Any) -> Any:
    return np.isnan(values) if fill != fill else values == fill


def pieces_in(array: Sliceable, box: Sequence[slice]) -> Iterator[Any]:
    """Reads a little at a time."""
    for part in boxes([cut.stop - cut.start for cut in box], ([1] * len(box) + [64, 256, 256])[-len(box) :]):
        yield array[tuple(slice(cut.start + p.start, cut.start + p.stop) for cut, p in zip(box, part, strict=True))]


def holds_only(array: Sliceable, box: Sequence[slice], fill: Any) -> bool:
    """Reads no further than the first other value."""
    if not is_fill(array[tuple((cut.start + cut.stop) // 2 for cut in box)], fill):
        return False
    return all(np.all(is_fill(piece, fill)) for piece in pieces_in(array, box))


def _plane(box: Sequence[slice], axis: int, at: int) -> Box:
    return (*box[:axis], slice(at, at + 1), *box[axis + 1 :])


def _middle_line(array: Sliceable, box: Sequence[slice], axis: int) -> Any:
    return array[tuple(cut if n == axis else (cut.start + cut.stop) // 2 for n, cut in enumerate(box))]


def _long_axes(box: Sequence[slice]) -> list[int]:
    return [axis for axis, cut in enumerate(box) if cut.stop - cut.start > 1]


def _tiles(cut: slice) -> list[slice]:
    size = cut.stop - cut.start
    count = max(min(size // _LEAST_TILE, _TILES_A_SIDE), 1)
    return [slice(cut.start + size * n // count, cut.start + size * (n + 1) // count) for n in range(count)]


def has_empty_part(array: Sliceable, box: Sequence[slice], fill: Any, chunks: Sequence[int] | None) -> bool:
    """A whole plane or chunk of the fill value. With no chunks, tiles stand in for the shares of its writers."""
    planes = (
        _plane(box, axis, box[axis].start + int(at))
        for axis in _long_axes(box)
        for at in np.flatnonzero(is_fill(_middle_line(array, box, axis), fill))
    )
    tiles = (part for _, part in chunks_meeting(box, chunks)) if chunks else itertools.product(*map(_tiles, box))
    return any(holds_only(array, part, fill) for part in itertools.chain(planes, tiles))


def breaks_off(array: Sliceable, box: Sequence[slice], fill: Any) -> bool:
    """Whether a field that has no background gives way to planes of the fill value, up to the array's end."""
    if len(axes := _long_axes(box)) < 3:
        return False
    slowest, rows = axes[:2]
    if not all(holds_only(array, _plane(box, slowest, box[slowest].stop - n), fill) for n in (1, 2)):
        return False
    written = np.flatnonzero(~is_fill(_middle_line(array, box, slowest), fill))
    if not written.size or written[0] > 0:
        return False
    window = [slice(cut.start, min(cut.stop, cut.start + _WINDOW)) for cut in box]
    # The writer may have stopped anywhere after the middle of that plane.
    window[rows] = slice(box[rows].start, min(window[rows].stop, (box[rows].start + box[rows].stop) // 2))
    last = array[_plane(window, slowest, box[slowest].start + int(written[-1]))]
    return bool(np.all(last != fill) and last.min() < last.max())


def _lacks_shares(array: Sliceable, box: Sequence[slice], chunks: Sequence[int] | None) -> bool:
    def read(runs: Sequence[Run]) -> Any:
        part = list(box)
        for axis, (start, stop) in zip(axes, runs, strict=True):
            part[axis] = slice(box[axis].start + start, box[axis].start + stop)
        return np.asarray(array[tuple(part)])

    axes = _long_axes(box)
    shape = [box[axis].stop - box[axis].start for axis in axes]
    sides = [min(chunks[axis], size) for axis, size in zip(axes, shape, strict=True)] if chunks else []
    return len(axes) == 3 and lacks_shares(BoxReader(read, shape, sides), shape)


def has_unwritten_zeros(
    array: Sliceable, key: Any, is_data: Callable[[Any], bool], chunks: Sequence[int] | None = None
) -> bool:
    """With its array, a FinderOfUnwritten for a format whose writers may size the file first.

    Probing a chunked array may decode it several times over, so a small one is held in memory meanwhile.
    """
    box = as_slices(key)
    if not is_data(0):
        return False
    if breaks_off(array, box, 0):
        return True
    shape = [cut.stop - cut.start for cut in box]
    if chunks and math.prod(shape) * np.dtype(array.dtype).itemsize <= _MOST_BYTES_HELD:
        return _lacks_shares(np.asarray(array[tuple(box)]), [slice(0, n) for n in shape], None)
    return _lacks_shares(array, box, chunks)


def is_unwritten_at(path: Any, offset: int, array: Sliceable, key: Any, is_data: Callable[[Any], bool]) -> bool:
    """By its values and its holes, for an array that lies there in C's order."""
    if has_unwritten_zeros(array, key, is_data):
        return True
    with open(path, "rb") as file:
        return has_unwritten_hole(file.fileno(), offset, array.shape, array.dtype.itemsize, as_slices(key))


def is_unwritten_in_map(array: Any, key: Any, is_data: Callable[[Any], bool]) -> bool:
    """Of NumPy's memmap. A view of one, or a private copy, does not say where in the file it lies."""
    is_the_files = not isinstance(array.base, np.ndarray) and array.mode != "c" and os.path.exists(array.filename)
    turned, key = (array.T, key[::-1]) if np.isfortran(array) else (array, key)
    if is_the_files:
        return is_unwritten_at(array.filename, array.offset, turned, key, is_data)
    return has_unwritten_zeros(turned, key, is_data)


def _stored_blocks(file: int, start: int, end: int) -> Iterator[bytes]:
    try:
        while (start := os.lseek(file, start, os.SEEK_DATA)) < end:
            stop = min(start // _BLOCK * _BLOCK + _BLOCK, end)
            yield os.pread(file, stop - start, start)
            start = stop
    except OSError as error:
        if error.errno != errno.ENXIO:  # Only a hole is left.
            raise


def has_unwritten_hole(file: int, offset: int, shape: Sequence[int], value_bytes: int, box: Sequence[slice]) -> bool:
    """Whether a box of an array in C's order has a hole that is no background. It moves the file's position.

    A writer that skips its background stores no whole block of zeros, but many zeros around its field.
    """
    first, last = np.ravel_multi_index([(cut.start, cut.stop - 1) for cut in box], shape).tolist()
    start, end = offset + first * value_bytes, offset + (last + 1) * value_bytes
    if not hasattr(os, "SEEK_HOLE") or os.fstat(file).st_blksize > _BLOCK or os.lseek(file, start, os.SEEK_HOLE) >= end:
        return False
    stored = zeros = 0
    for block in itertools.islice(_stored_blocks(file, start, end), _MOST_BLOCKS_READ):
        values = np.frombuffer(block, "u1", len(block) // value_bytes * value_bytes).reshape(-1, value_bytes)
        if len(block) == _BLOCK and not values.any():
            return True
        stored, zeros = stored + len(values), zeros + int(np.sum(~values.any(axis=1)))
    return zeros == stored or zeros <= _LEAST_SHARE_OF_BACKGROUND * stored
