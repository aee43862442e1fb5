"""Reads many thin boxes of an array, without decoding a chunk once for each of them."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from typing import Any

import numpy as np

from ..pieces import chunks_meeting

Run = tuple[int, int]  # Its start and its stop.

_TILE_VALUES = 1 << 24
_MOST_TILE_VALUES = 1 << 26  # One chunk of Dask may be a whole file.


def _within(part: Sequence[Run], box: Sequence[Run]) -> tuple[slice, ...]:
    return tuple(slice(start - first, stop - first) for (start, stop), (first, _) in zip(part, box, strict=True))


class BoxReader:
    """A box has a run for each axis, the slowest first. A chunked array is read by tiles of whole chunks."""

    def __init__(self, read: Callable[[Sequence[Run]], Any], shape: Sequence[int], chunks: Sequence[int]) -> None:
        self._read, self._tile = read, list(chunks)
        for axis in reversed(range(len(chunks))):
            count = max(_TILE_VALUES // math.prod(self._tile), 1)
            most = _MOST_TILE_VALUES // math.prod(self._tile[axis + 1 :])
            self._tile[axis] = min(count * chunks[axis], shape[axis], most)

    def __call__(self, box: Sequence[Run]) -> Any:
        return self._read(box)

    def in_parts(self, box: Sequence[Run]) -> Iterator[Any]:
        """For one that may be too large to hold."""
        if not self._tile:
            return (self._read([(at, at + 1), *box[1:]]) for at in range(*box[0]))
        return (self._read(part) for _, part in self._by_tile(box))

    def each(self, boxes: Sequence[Sequence[Run]]) -> Iterator[Any]:
        if not self._tile:
            return map(self._read, boxes)
        wanted, found = defaultdict(list), dict[int, Any]()
        for number, box in enumerate(boxes):
            for tile, part in self._by_tile(box):
                wanted[tile].append((number, part))
        for parts in wanted.values():
            along = zip(*(part for _, part in parts), strict=True)
            around = [(min(start for start, _ in runs), max(stop for _, stop in runs)) for runs in along]
            values = self._read(around)
            for number, part in parts:
                if number not in found:
                    found[number] = np.empty([stop - start for start, stop in boxes[number]], values.dtype)
                found[number][_within(part, boxes[number])] = values[_within(part, around)]
        return map(found.pop, range(len(boxes)))

    def _by_tile(self, box: Sequence[Run]) -> Iterator[tuple[tuple[int, ...], list[Run]]]:
        for tile, part in chunks_meeting([slice(*run) for run in box], self._tile):
            yield tile, [(cut.start, cut.stop) for cut in part]
