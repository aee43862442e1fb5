"""Tells a background whose chunks were left out from chunks that are lost, by how the field meets their faces."""

from __future__ import annotations

import itertools
from collections.abc import Iterator, Mapping, Sequence, Set
from typing import Any, NamedTuple

import numpy as np

from ..pieces import Box
from .described import LazyArray

Index = tuple[int, ...]

# A field is cut off if it has this many values at a face, and this share of those that it has two layers within.
_LEAST_CUT_VALUES, _LEAST_CUT_SHARE = 12, 0.8
_LEAST_SHARE_OF_EDGE = 0.5  # The rest of a mask's edge lies within the chunks.
# Any flat end, such as a basin's floor, lies on the face of a thin chunk. Only a field of full width is cut off there.
_LEAST_THICK_SIDE, _LEAST_SHARE_OF_WIDTH, _SAMPLED_LAYERS = 8, 0.9, 8


class _Face(NamedTuple):
    """Of a stored chunk, towards an absent one."""

    chunk: Index
    axis: int
    side: int


def _faces_of_gaps(chunks: Mapping[Index, Box], absent: Set[Index]) -> Iterator[list[_Face]]:
    """A gap is a set of absent chunks that adjoin one another."""
    unseen = set(absent)
    while unseen:
        waiting, faces = [unseen.pop()], []
        while waiting:
            index = waiting.pop()
            for axis, side in itertools.product(range(len(index)), (-1, 1)):
                other = (*index[:axis], index[axis] - side, *index[axis + 1 :])
                if other in unseen:
                    unseen.remove(other)
                    waiting.append(other)
                elif other in chunks and other not in absent:
                    faces.append(_Face(other, axis, side))
        yield faces


def _counts_behind(is_field: LazyArray, box: Box, face: _Face, is_masked: bool) -> tuple[int, int, float]:
    """The values at the face, two layers within, and those that a masked field has at the face if it is cut off."""
    axis, cut = face.axis, box[face.axis]
    depth = max(cut.stop - cut.start, 3)
    low, high = (cut.start, cut.start + depth) if face.side < 0 else (cut.stop - depth, cut.stop)
    cells = is_field[(*box[:axis], slice(max(low, 0), min(high, is_field.shape[axis])), *box[axis + 1 :])]
    counts = np.moveaxis(cells, axis, 0).sum(axis=tuple(range(1, cells.ndim)))[:: -face.side]
    if depth >= _LEAST_THICK_SIDE or not is_masked or not counts.any():
        return counts[0], counts[:3][-1], _LEAST_SHARE_OF_EDGE * counts.max()
    places = np.unique(np.linspace(0, is_field.shape[axis] - 1, _SAMPLED_LAYERS).astype(int)).tolist()
    layers = (is_field[(*box[:axis], slice(at, at + 1), *box[axis + 1 :])].sum() for at in places)
    return counts[0], counts[:3][-1], _LEAST_SHARE_OF_WIDTH * max(counts.max(), *layers)


def _does_not_thin_out(counts: Sequence[Any]) -> bool:
    return bool(counts[0] >= max(_LEAST_CUT_VALUES, _LEAST_CUT_SHARE * counts[1]))


def is_cut_off(is_field: LazyArray, chunks: Mapping[Index, Box], absent: Set[Index], *, is_masked: bool) -> bool:
    """A field thins out before a background. At a mask, such as a coast or the ground, it may end on some faces.

    But it does not end on most of those around a gap, or of those that follow its last chunks, where a writer stopped.
    """
    gaps = list(_faces_of_gaps(chunks, absent))
    counts = {face: _counts_behind(is_field, chunks[face.chunk], face, is_masked) for faces in gaps for face in faces}
    if not is_masked or not counts:
        return any(map(_does_not_thin_out, counts.values()))
    slowest = min(face.axis for face in counts)
    end = max(index[slowest] for index in chunks if index not in absent)
    last = [face for face in counts if (face.axis, face.side, face.chunk[slowest]) == (slowest, 1, end)]
    totals = (np.sum([counts[face] for face in faces], axis=0) for faces in (*gaps, last) if faces)
    return any(_does_not_thin_out(total) and total[0] > total[2] for total in totals)
