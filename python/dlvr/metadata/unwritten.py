"""Judges by its values whether an array was wholly written, where its storage cannot show that."""

from __future__ import annotations

import itertools
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from ..pieces import Box, boxes
from .described import Sliceable

_TILES_A_SIDE, _LEAST_TILE = 8, 4
_WINDOW = 256


def pieces_in(array: Sliceable, box: Sequence[slice]) -> Iterator[Any]:
    """Reads a little at a time."""
    for part in boxes([cut.stop - cut.start for cut in box], ([1] * len(box) + [64, 256, 256])[-len(box) :]):
        yield array[tuple(slice(cut.start + p.start, cut.start + p.stop) for cut, p in zip(box, part, strict=True))]


def holds_only(array: Sliceable, box: Sequence[slice], fill: Any) -> bool:
    """Reads no further than the first other value."""
    if array[tuple((cut.start + cut.stop) // 2 for cut in box)] != fill:
        return False
    return not any(np.any(piece != fill) for piece in pieces_in(array, box))


def _plane(box: Sequence[slice], axis: int, at: int) -> Box:
    return (*box[:axis], slice(at, at + 1), *box[axis + 1 :])


def _middle_line(array: Sliceable, box: Sequence[slice], axis: int) -> Any:
    return array[tuple(cut if n == axis else (cut.start + cut.stop) // 2 for n, cut in enumerate(box))]


def _long_axes(box: Sequence[slice]) -> list[int]:
    return [axis for axis, cut in enumerate(box) if cut.stop - cut.start > 1]


def chunks_meeting(box: Sequence[slice], sides: Sequence[int]) -> Iterator[tuple[tuple[int, ...], Box]]:
    """Each one's index, and the part of the box that it holds."""
    along = list(zip(box, sides, strict=True))
    for index in itertools.product(*(range(cut.start // side, -(-cut.stop // side)) for cut, side in along)):
        cuts = zip(index, along, strict=True)
        yield index, tuple(slice(max(n * side, cut.start), min(n * side + side, cut.stop)) for n, (cut, side) in cuts)


def _tiles(cut: slice) -> list[slice]:
    size = cut.stop - cut.start
    count = max(min(size // _LEAST_TILE, _TILES_A_SIDE), 1)
    return [slice(cut.start + size * n // count, cut.start + size * (n + 1) // count) for n in range(count)]


def has_empty_part(array: Sliceable, box: Sequence[slice], fill: Any, chunks: Sequence[int] | None) -> bool:
    """A whole plane or chunk of the fill value. With no chunks, tiles stand in for the shares of its writers."""
    planes = (
        _plane(box, axis, box[axis].start + int(at))
        for axis in _long_axes(box)
        for at in np.flatnonzero(_middle_line(array, box, axis) == fill)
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
    written = np.flatnonzero(_middle_line(array, box, slowest) != fill)
    if not written.size or written[0] > 0:
        return False
    window = [slice(cut.start, min(cut.stop, cut.start + _WINDOW)) for cut in box]
    # The writer may have stopped anywhere after the middle of that plane.
    window[rows] = slice(box[rows].start, min(window[rows].stop, (box[rows].start + box[rows].stop) // 2))
    last = array[_plane(window, slowest, box[slowest].start + int(written[-1]))]
    return bool(np.all(last != fill) and last.min() < last.max())
