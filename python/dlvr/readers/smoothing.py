"""Spreads SPH particles over voxels, so that each one's weights add up to its volume. Lengths are in voxels.

A kernel that is sampled at the voxels' centres keeps no sum: one that is smaller than a voxel counts many times over,
or not at all. So each is scaled by what its own samples add up to.
"""

from __future__ import annotations

import math
from collections.abc import Iterator
from typing import Any

import numpy as np

from .boxes import blocks_met
from .pasting import Floats, Indices, Mask

_LEAST_REACH = 0.87  # Over half a voxel's diagonal, so that every kernel meets a centre.
_SMALL = 8  # Kernels that are no more voxels wide are worked out in batches. A wider one's samples keep its integral.
_MOST_SAMPLES = 24  # Along an axis, for the sum of a wide kernel that a face cuts.
_SAMPLES_AT_ONCE = 1 << 19


def _kernel(x: Floats, y: Floats, z: Floats) -> Any:
    """The cubic spline, by the last axes of these offsets, which are in reaches. Its integral is pi / 8."""
    x, y, z = (np.square(along, dtype=np.float32) for along in (x, y, z))
    outer = np.maximum(1 - np.sqrt(x[..., :, None, None] + y[..., None, :, None] + z[..., None, None, :]), 0)
    inner = np.maximum(outer - 0.5, 0)
    return 2 * outer * outer * outer - 8 * inner * inner * inner


class Kernels:
    """Those of some particles, in a box from `low` to `high` of a domain of `sizes`.

    What would reach beyond an open face stays within it.
    """

    def __init__(
        self, places: Floats, reaches: Floats, sizes: Indices, is_periodic: Mask, low: Indices, high: Indices
    ) -> None:
        places = np.where(reaches < 0.5, np.minimum(np.floor(places), sizes - 1) + 0.5, places)
        reaches = np.maximum(reaches, _LEAST_REACH)
        first, last = np.ceil((low - places - reaches) / sizes), np.floor((high - places + reaches) / sizes)
        first, last = np.where(is_periodic, first, first.clip(0, None)), np.where(is_periodic, last, last.clip(None, 0))
        met = np.flatnonzero(np.all(first <= last, axis=1))
        images, turns = blocks_met(first[met].astype(np.int64), last[met].astype(np.int64))
        self.particles = met[images]  # One for each of its periodic images that meets the box.
        self._places, self._reaches = places[self.particles] + turns * sizes, reaches[self.particles]
        self._firsts = np.ceil(self._places - self._reaches - 0.5).astype(np.int64)
        self._stops = np.floor(self._places + self._reaches + 0.5).astype(np.int64)
        self._widths = (self._stops - self._firsts).max(axis=1)
        self._sums = self._sums_within(np.where(is_periodic, -math.inf, 0), np.where(is_periodic, math.inf, sizes))

    def spread(self, amounts: Floats, low: Indices, high: Indices) -> Floats:
        """The sums in a part of the box, for each row of `amounts`, which has a number for each of `particles`."""
        rows = np.flatnonzero(np.all((self._firsts < high) & (self._stops > low), axis=1))
        shape, corner = high - low + 2 * _SMALL, low - _SMALL
        totals = np.zeros((len(amounts), *shape))
        for some, voxels in self._small(rows):
            weights, (x, y, z) = self._weights(some, voxels + 0.5), voxels - corner[:, None, None]
            flat = (x[:, :, None, None] * shape[1] + y[:, None, :, None]) * shape[2] + z[:, None, None, :]
            for total, own in zip(totals, amounts[:, some] / self._sums[some], strict=True):
                total += np.bincount(flat.ravel(), (own[:, None, None, None] * weights).ravel(), total.size).reshape(
                    shape
                )
        for row in rows[self._widths[rows] > _SMALL].tolist():
            first, stop = np.maximum(self._firsts[row], low), np.minimum(self._stops[row], high)
            weights = self._weights(row, list(map(np.arange, first + 0.5, stop)))
            cuts = tuple(map(slice, first - corner, stop - corner))
            for total, own in zip(totals, amounts[:, row] / self._sums[row], strict=True):
                total[cuts] += np.multiply(own, weights, dtype=float)
        return totals[(slice(None), *[slice(_SMALL, -_SMALL)] * 3)]

    def _weights(self, rows: Any, centres: Any) -> Any:
        offsets = ((centres[n] - self._places[rows, n, None]) / self._reaches[rows, n, None] for n in range(3))
        return _kernel(*offsets)

    def _small(self, rows: Indices) -> Iterator[tuple[Indices, Indices]]:
        """Batches of the small kernels among these, with their voxels by axis and kernel."""
        for width in range(1, _SMALL + 1):
            alike, at_once = rows[self._widths[rows] == width], _SAMPLES_AT_ONCE // width**3
            for start in range(0, len(alike), at_once):
                yield (some := alike[start : start + at_once]), self._firsts[some].T[..., None] + np.arange(width)

    def _sums_within(self, low: Floats, high: Floats) -> Floats:
        sums = math.pi / 8 * self._reaches.prod(axis=1)
        for some, voxels in self._small(np.arange(len(sums))):
            centres = np.where((voxels >= low[:, None, None]) & (voxels < high[:, None, None]), voxels + 0.5, math.inf)
            sums[some] = self._weights(some, centres).sum(axis=(1, 2, 3), dtype=float)
        firsts, stops = np.maximum(self._firsts, low), np.minimum(self._stops, high)
        is_uneven = (firsts > self._firsts) | (stops < self._stops) | (self._reaches < _SMALL / 2)
        for row in np.flatnonzero((self._widths > _SMALL) & is_uneven.any(axis=1)).tolist():
            strides = np.maximum((stops[row] - firsts[row]) / _MOST_SAMPLES, 1)
            samples = list(map(np.arange, firsts[row] + strides / 2, stops[row], strides))
            sums[row] = self._weights(row, samples).sum(dtype=float) * strides.prod()
        return np.asarray(sums)
