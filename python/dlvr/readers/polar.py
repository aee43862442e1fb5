"""Shares the cells of a polar grid among rectangular bins in the same plane. Lengths are in voxels."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import numpy as np
import numpy.typing as npt

from .pasting import Floats

Bins = tuple[float, float, range]  # Along one axis: where bin 0 begins, their width, and those that are wanted.
Choice = Callable[[Floats, Floats], npt.NDArray[np.bool_]]  # Of intervals, by their two ends.

_WIDEST_PART = 0.501  # About the narrowest bin, so that a part meets no more than two along an axis.
_WIDEST_ANGLE = 1 / 8  # Near the centre a few voxels may hold most of the mass.
_CUTS_NEAR_CENTRE = np.array([0.5, 1, 2])  # Or a shell that reaches far out would have large parts there.


def _cut(edges: Floats, longest: Any, is_wanted: Choice) -> tuple[npt.NDArray[np.intp], Floats, Floats]:
    """Cuts each cell into equal parts. Gives each wanted part's cell, and its ends."""
    widths = np.diff(edges)
    counts = np.maximum(np.ceil(widths / longest), 1).astype(np.intp)
    cells = np.repeat(np.arange(len(widths)), counts)
    steps, nth = (widths / counts)[cells], np.arange(len(cells)) - (np.cumsum(counts) - counts)[cells]
    lows, highs = edges[cells] + nth * steps, edges[cells] + (nth + 1) * steps
    wanted = is_wanted(lows, highs)
    return cells[wanted], lows[wanted], highs[wanted]


class Shares:
    """Cells are cut into small parts, each of which counts as the upright rectangle that has the same spread.

    The angle runs from the first axis to the second. A part weighs as much as its area, or if the plane `is_revolved`
    about the first axis, as the volume that it sweeps in a radian.
    """

    def __init__(
        self, radii: Floats, angles: Floats, wants_radii: Choice, wants_angles: Choice, *, is_revolved: bool
    ) -> None:
        finer = np.union1d(radii, _CUTS_NEAR_CENTRE[(radii[0] < _CUTS_NEAR_CENTRE) & (radii[-1] > _CUTS_NEAR_CENTRE)])
        shells, inners, outers = _cut(finer, np.minimum(_WIDEST_PART, _WIDEST_ANGLE * finer[1:]), wants_radii)
        shells = np.searchsorted(radii, finer[shells], "right") - 1
        octaves = np.ceil(np.log2(np.maximum(outers, _WIDEST_PART / _WIDEST_ANGLE)))
        found = [np.zeros((6, 0))]
        for octave in np.unique(octaves):
            shell, inner, outer = (each[octaves == octave, None] for each in (shells, inners, outers))
            wedge, start, end = _cut(angles, _WIDEST_PART / 2**octave, wants_angles)
            radius, cosine, sine = (inner + outer) / 2, np.cos((start + end) / 2), np.sin((start + end) / 2)
            deep, broad = outer - inner, radius * (end - start)
            weight = (outer**3 - inner**3) / 3 * (np.cos(start) - np.cos(end)) if is_revolved else deep * broad
            widths = np.hypot(deep * cosine, broad * sine), np.hypot(deep * sine, broad * cosine)
            cell = shell * (len(angles) - 1) + wedge
            found.append(np.reshape([cell, weight, radius * cosine, radius * sine, *widths], (6, -1)))
        parts = np.concatenate(found, axis=1)
        self._cells, self._weights = parts[0].astype(np.intp), parts[1]
        self._centres, self._widths = parts[2:4], parts[4:]

    def summed(self, values: Floats, first: Bins, second: Bins) -> Floats:
        """Each bin's sum of values times weights. The array's first two axes are the cells' and become the bins'."""
        numbers, weights = np.zeros((1, len(self._cells)), np.intp), self._weights[None]
        for centres, widths, (start, step, wanted) in zip(self._centres, self._widths, (first, second), strict=True):
            low = (centres - widths / 2 - start) / step
            lower = np.floor(low).astype(np.intp)
            share = np.minimum((lower + 1 - low) * step / widths, 1)
            bins = lower - wanted.start + np.array([[0], [1]])
            shares = np.stack([share, 1 - share]) * ((bins >= 0) & (bins < len(wanted)))
            numbers = np.concatenate([numbers * len(wanted) + each for each in bins])
            weights = np.concatenate([weights * each for each in shares])

        rows, counts = values.reshape(-1, values[0, 0].size), weights > 0
        pairs, which = np.unique((numbers * len(rows) + self._cells)[counts], return_inverse=True)
        bins, cells = np.divmod(pairs, len(rows))
        terms = rows[cells] * np.bincount(which, weights[counts])[:, None]
        starts = np.flatnonzero(np.diff(bins, prepend=-1))
        sums = np.zeros((len(first[2]) * len(second[2]), rows.shape[1]))
        sums[bins[starts]] = np.add.reduceat(terms, starts)
        return sums.reshape(len(first[2]), len(second[2]), *values.shape[2:])
