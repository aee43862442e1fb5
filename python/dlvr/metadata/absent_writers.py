"""Finds the shares of ranks that wrote nothing: boxes of zeros whose faces lie on an even division of the array.

`dlvr ingest` draws the same lines for .npy and raw files, in src/tools/source/absent_writers.cpp.
"""

from __future__ import annotations

import itertools
from collections.abc import Iterator, Sequence
from typing import Any

import numpy as np

from .box_reader import BoxReader, Run

_LEAST_RUN = 2  # A single zero is chance.
_FEW_WRITERS, _MOST_WRITERS = 16, 64  # Along an axis.
_LEAST_SHARE, _USUAL_SHARE = 4, 8
_FACES_BEYOND_CHANCE = 3
_MOST_TRACED = 32
_LEAST_SHARE_VARYING = 0.9


def _runs_of_zeros(line: Any) -> list[Run]:
    """A thin one at an end is a wall, or ghost cells."""
    ends = np.flatnonzero(np.diff(np.ravel(line) == 0, prepend=False, append=False)).tolist()
    return [
        (start, stop)
        for start, stop in zip(ends[::2], ends[1::2], strict=True)
        if stop - start >= (_LEAST_SHARE if (start == 0) != (stop == line.size) else _LEAST_RUN)
    ]


def _with(box: Sequence[Run], axis: int, run: Run) -> list[Run]:
    return [*box[:axis], run, *box[axis + 1 :]]


def _is_empty(read: BoxReader, box: Sequence[Run]) -> bool:
    corner = read([(start, start + 1) for start, _ in box])
    return not (corner.any() or any(part.any() for part in read.in_parts(box)))


def _probed(size: int) -> set[int]:
    count = min(max(size // _USUAL_SHARE, _FEW_WRITERS), _MOST_WRITERS)
    return {size * (2 * n + 1) // (2 * count) for n in range(count)}


def _divisions(size: int, writers: int) -> Iterator[list[int]]:
    """The edges of the shares, for each usual way to deal out the spare cells."""
    least, spare = divmod(size, writers)
    n = np.arange(writers)
    for shifts in 0, n * bool(spare), n * spare // writers, np.minimum(n, spare), np.maximum(n + spare - writers, 0):
        yield [*np.minimum(n * least + shifts, size).tolist(), size]


def _shares_in_longest(runs: set[Run], size: int, may_be_uneven: bool) -> int | None:
    """By the division that fits them best. None if none does. Some uneven one fits almost any single face."""
    if not (runs := runs - {(0, size)}):
        return 1
    counts = []
    for writers in range(2, min(size // _LEAST_SHARE, _MOST_WRITERS) + 1):
        are_few = writers <= _FEW_WRITERS
        may_be_several = size // writers >= _USUAL_SHARE and (size % writers == 0 or (are_few and may_be_uneven))
        for edges in _divisions(size, writers):
            if all(start in edges and stop in edges for start, stop in runs):
                count = max(edges.index(stop) - edges.index(start) for start, stop in runs)
                counts += [count] * (may_be_several or (are_few and count == 1))
    return min(counts, default=None)


def _are_shares(runs: Sequence[set[Run]], shape: Sequence[int]) -> bool:
    faces = [{end for run in some for end in run} - {0, size} for some, size in zip(runs, shape, strict=True)]
    if not faces[1] and not faces[2] and any(start > 0 and stop < shape[0] for start, stop in runs[0]):
        return True  # Whole planes are missing from its midst, and slabs may be of any thickness.
    may_be_uneven = sum(map(len, faces)) >= _FACES_BEYOND_CHANCE
    counts = [_shares_in_longest(some, size, may_be_uneven) for some, size in zip(runs, shape, strict=True)]
    is_centred = any(0 < start == size - stop for some, size in zip(runs, shape, strict=True) for start, stop in some)
    is_obstacle = is_centred and all(len(some) == 1 for some in runs) and counts.count(1) < 2
    return all(counts) and not is_obstacle


def _is_cut_out(read: BoxReader, shape: Sequence[int], box: Sequence[Run]) -> bool:
    """Whether it is empty, and at least half of its faces that meet the field are sharp."""
    are_sharp = []
    for axis, (start, stop) in enumerate(box):
        for edge, inside in (start - 1, max(start - 3, 0)), (stop, min(stop + 2, shape[axis] - 1)):
            if 0 <= edge < shape[axis]:
                faces = read.each([_with(box, axis, (at, at + 1)) for at in (edge, inside)])
                near, far = (np.nansum(np.abs(face.astype(float))) for face in faces)
                are_sharp += [bool(2 * near >= far)] if near else []
    return 0 < len(are_sharp) <= 2 * sum(are_sharp) and _is_empty(read, box)


def _probe_rows(read: BoxReader, shape: Sequence[int]) -> tuple[set[Run], list[tuple[int, int, int]]]:
    """Their runs of zeros, and a cell in each. None in a field that does not vary from cell to cell."""
    middle = read(_with([(n // 2, n // 2 + 1) for n in shape], 0, (0, shape[0])))
    planes = _probed(shape[0]) | {start for start, _ in _runs_of_zeros(middle)[:_FEW_WRITERS]}
    runs: set[Run] = set()
    zeros: list[tuple[int, int, int]] = []
    above, others, varying = None, 0, 0
    places = list(itertools.product(sorted(planes), sorted(_probed(shape[1]))))
    rows = read.each([[(z, z + 1), (y, y + 1), (0, shape[2])] for z, y in places])
    for (z, y), row in zip(places, map(np.ravel, rows), strict=True):
        for start, stop in [] if row.all() else _runs_of_zeros(row):
            runs.add((start, stop))
            zeros.append((z, y, start + len(zeros) % (stop - start)))
        if len(runs) > _MOST_WRITERS**2:
            return set(), []
        if above is not None:
            others += np.count_nonzero(own := row[1:])
            varying += np.count_nonzero((own != 0) & (own != above[1:]) & (own != row[:-1]))
        above = row
    return (runs, zeros) if varying > _LEAST_SHARE_VARYING * others else (set(), [])


def lacks_shares(read: BoxReader, shape: Sequence[int]) -> bool:
    """Padding at both ends of an axis is no share, nor is a margin into which the field fades."""
    in_rows, zeros = _probe_rows(read, shape)
    if not zeros or not _shares_in_longest(in_rows, shape[2], may_be_uneven=True):
        return False
    whole = [(0, size) for size in shape]
    for axis, size in enumerate(shape):
        width = min(size, _LEAST_SHARE)
        if all(_is_empty(read, _with(whole, axis, end)) for end in ((0, width), (size - width, size))):
            return False
    runs, traced = [set(), set(), in_rows], []
    cells = zeros[:: len(zeros) // _MOST_TRACED | 1]
    through = read.each([_with([(at, at + 1) for at in cell], axis, whole[axis]) for cell in cells for axis in (0, 1)])
    for cell in cells:
        lines = [_runs_of_zeros(line) for line in itertools.islice(through, 2)]
        if all(any(start <= at < stop for start, stop in line) for line, at in zip(lines, cell, strict=False)):
            traced.append(cell)
            runs[0].update(lines[0])
            runs[1].update(lines[1])

    def between_faces(at: int, some: set[Run]) -> Run:
        ends = [end for run in some for end in run]
        return max(end for end in ends if end <= at), min(end for end in ends if end > at)

    boxes = {tuple(map(between_faces, cell, runs)) for cell in traced}
    return _are_shares(runs, shape) and any(_is_cut_out(read, shape, box) for box in boxes)
