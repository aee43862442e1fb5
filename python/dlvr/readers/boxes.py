"""Finds which of many boxes meet. A box is a row of `lows` and one of `highs`."""

from __future__ import annotations

import numpy as np

from ..tree import row_keys
from .pasting import Floats, Indices, Mask

_RIM = 0.3  # Of a cell. Grids that share no more only touch.


def blocks_met(lows: Indices, highs: Indices) -> tuple[Indices, Indices]:
    """For boxes of blocks, with their last blocks in `highs`: which box each of their blocks is of, and its place."""
    sides = highs - lows + 1
    boxes, nth = _spread(sides.prod(axis=1))
    nx, ny, _ = sides[boxes].T
    return boxes, lows[boxes] + np.column_stack([nth % nx, nth // nx % ny, nth // (nx * ny)])


def outside(shape: Indices, boxes: Indices) -> Mask:
    """Which cells lie in none of these boxes, each of which has its first cell and its stop."""
    mask = np.ones(shape, bool) if len(boxes) else np.broadcast_to(True, shape.tolist())
    for low, high in boxes.tolist():
        mask[low[0] : high[0], low[1] : high[1], low[2] : high[2]] = False
    return mask


def _spread(counts: Indices) -> tuple[Indices, Indices]:
    """For runs of these lengths: which run each item is of, and its place in that."""
    runs = np.repeat(np.arange(len(counts)), counts)
    return runs, np.arange(len(runs)) - (np.cumsum(counts) - counts)[runs]


def _candidates(ours: Floats, theirs: Floats) -> tuple[Indices, Indices]:
    """The pairs that meet the same bin, each once. Both have their lows and then their highs."""
    side = (ours[1] - ours[0]).mean(axis=0)
    (rows, bins), (others, other_bins) = (blocks_met(*(it // side).astype(np.int64)) for it in (ours, theirs))
    keys = np.unique(row_keys(np.concatenate([bins, other_bins])), return_inverse=True)[1]
    order = np.argsort(keys[: len(rows)])
    firsts, stops = (np.searchsorted(keys[order], keys[len(rows) :] + past) for past in (0, 1))
    runs, nth = _spread(stops - firsts)
    return np.divmod(np.unique(rows[order[firsts[runs] + nth]] * theirs.shape[1] + others[runs]), theirs.shape[1])


def covering(levels: Indices, lows: Floats, highs: Floats, counts: Indices) -> tuple[Indices, Indices]:
    """Pairs of a grid and a finer one that covers some of it, in the order of the former. `counts` are their cells'.

    A grid that lies within those of one level is paired with none that are coarser still.
    """
    rims = _RIM * (highs - lows) / counts
    boxes, cores, finer = np.stack([lows, highs]), np.stack([lows + rims, highs - rims]), np.zeros(0, np.int64)
    found = [np.zeros((2, 0), np.int64)]
    for level in np.unique(levels)[::-1]:
        own = np.flatnonzero(levels == level)
        if len(finer):
            rows, others = _candidates(boxes[:, own], cores[:, finer])
            pairs = np.stack([own[rows], finer[others]])
            ours, theirs = boxes[:, pairs[0]], cores[:, pairs[1]]
            shared = np.maximum(np.minimum(ours[1], theirs[1]) - np.maximum(ours[0], theirs[0]), 0) / np.ptp(theirs, 0)
            found.append(pairs[:, shared.all(axis=1)])
            finer = finer[np.bincount(others, shared.prod(axis=1), len(finer)) < 1 - 1e-9]
        finer = np.concatenate([finer, own])
    covered, covers = np.concatenate(found, axis=1)
    order = np.argsort(covered, kind="stable")
    return covered[order], covers[order]
