"""What the cells of spherical or cylindrical grids add up to within a box, for a load to prove itself against.

A cell that lies in the box counts with its exact volume. One that a face cuts is halved again and again, and the
pieces that are left at the faces are sampled at random. None of that is shared with the resampling.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from ..pieces import boxes
from .pasting import Floats, Mask
from .proof import Totals, by_field

if TYPE_CHECKING:
    from .shells import CurvedGrid

_CELLS_AT_ONCE = 64, 64, 128
_ROUNDING = 1e-6  # Of a voxel.
_PIECES, _MOST_HALVINGS, _SAMPLES = 1 << 15, 200, 32
_DEVIATIONS = 3  # Of the samples' error, which a load is allowed besides.

Ranges = Sequence[Any]  # For each of the three coordinates, the low and the high ends of some cells or pieces.


def _times_cosine(lengths: Any, angles: Any, shift: float = 0) -> tuple[Floats, Floats]:
    """The least and the greatest product, from the ranges of both."""
    start, end = angles[0] - shift, angles[1] - shift

    def passes(angle: float) -> Any:
        return np.floor((end - angle) / math.tau) >= (start - angle) / math.tau

    least = np.where(passes(math.pi), -1, np.minimum(np.cos(start), np.cos(end)))
    most = np.where(passes(0), 1, np.maximum(np.cos(start), np.cos(end)))
    return np.minimum(lengths[0] * least, lengths[1] * least), np.maximum(lengths[0] * most, lengths[1] * most)


class _Box:
    def __init__(self, low: Floats, high: Floats, is_cylindrical: bool) -> None:
        self._low, self._high, self._is_cylindrical = low, high, is_cylindrical

    def holds_and_meets(self, ranges: Ranges) -> tuple[Mask, Mask]:
        """It may meet fewer than it says."""
        r, polar, phi = ranges
        across, z = ranges[:2] if self._is_cylindrical else (_times_cosine(r, polar, it) for it in (math.pi / 2, 0))
        holds = meets = np.array(True)
        along = _times_cosine(across, phi), _times_cosine(across, phi, math.pi / 2), z
        for (least, most), low, high in zip(along, self._low, self._high, strict=True):
            holds = holds & (least > low - _ROUNDING) & (most < high + _ROUNDING)
            meets = meets & (most > low + _ROUNDING) & (least < high - _ROUNDING)
        return holds, meets

    def volumes(self, ranges: Ranges) -> Floats:
        r, polar, phi = self._by_volume(ranges)
        return np.asarray((r[1] - r[0]) * (polar[1] - polar[0]) * (phi[1] - phi[0]))

    def _by_volume(self, ranges: Ranges) -> Ranges:
        """In the coordinates whose product is a volume."""
        r, polar, phi = ranges
        return (r**2 / 2, polar, phi) if self._is_cylindrical else (r**3 / 3, -np.cos(polar), phi)

    def halves(self, pieces: Floats) -> Floats:
        """Across their longest sides. All the low halves come first."""
        r, polar, phi = pieces
        ones = np.ones_like(r[1])
        scales = (ones, ones, r[1]) if self._is_cylindrical else (ones, r[1], _times_cosine(r, polar, math.pi / 2)[1])
        axes, rows = np.argmax((pieces[:, 1] - pieces[:, 0]) * scales, axis=0), np.arange(len(phi[0]))
        lower, upper = pieces.copy(), pieces.copy()
        lower[axes, 1, rows] = upper[axes, 0, rows] = pieces[axes, :, rows].mean(axis=1)
        return np.concatenate([lower, upper], axis=2)

    def sampled_shares(self, pieces: Floats) -> Floats:
        random, hits, ends = (
            np.random.default_rng(0),
            np.zeros(pieces.shape[2]),
            np.array(self._by_volume(list(pieces))),
        )
        for _ in range(_SAMPLES):
            r, polar, phi = ends[:, 0] + (ends[:, 1] - ends[:, 0]) * random.random((3, len(hits)))
            r = np.sqrt(2 * r) if self._is_cylindrical else np.cbrt(3 * r)
            across, z = (r, polar) if self._is_cylindrical else (r * np.sqrt(1 - polar**2), -r * polar)
            places = np.column_stack([across * np.cos(phi), across * np.sin(phi), z])
            hits += np.all((places > self._low) & (places < self._high), axis=1)
        return hits / _SAMPLES


def _totals(values: Floats, volumes: Floats) -> list[Totals]:
    return [Totals.of(own, volumes) for own in np.moveaxis(values, -1, 0)]


def _of_cut_cells(box: _Box, pieces: Floats, values: Floats) -> list[Totals]:
    """`pieces` are by coordinate, end and cell, and `values` by cell and field."""
    found = []
    for _ in range(_MOST_HALVINGS):
        weights = np.c_[np.where(np.isfinite(values), abs(values), 0), np.ones(len(values))]
        weights *= box.volumes(list(pieces))[:, None]
        if not (is_heavy := np.any(weights * _PIECES > weights.sum(axis=0), axis=1)).any():
            break
        halves, doubled = box.halves(pieces[..., is_heavy]), np.tile(values[is_heavy], (2, 1))
        holds, meets = box.holds_and_meets(list(halves))
        found.append(_totals(doubled[holds], box.volumes(list(halves[..., holds]))))
        pieces = np.concatenate([pieces[..., ~is_heavy], halves[..., meets & ~holds]], axis=2)
        values = np.concatenate([values[~is_heavy], doubled[meets & ~holds]])
    shares, volumes = box.sampled_shares(pieces), box.volumes(list(pieces))
    errors = _DEVIATIONS * volumes * np.sqrt(shares * (1 - shares) / (_SAMPLES - 1))
    doubts = [
        Totals(
            0, 0, 0, float(np.linalg.norm(own[has_data] * errors[has_data])), float(np.linalg.norm(errors[has_data]))
        )
        for own, has_data in zip(values.T, np.isfinite(values.T), strict=True)
    ]
    return by_field([*found, _totals(values, volumes * shares), doubts])


def totals_within(grids: Sequence[CurvedGrid], low: Floats, high: Floats, voxel: float, fields: int) -> list[Totals]:
    """For each field. A volume is counted in cubes whose side is `voxel`."""
    box = _Box(low / voxel, high / voxel, is_cylindrical := grids[0].is_cylindrical)
    found, pieces, cut_values = [[Totals()] * fields], [], []
    for grid in grids:
        r, polar, phi = grid.edges
        scaled = np.maximum(r, 0) / voxel, polar / (voxel if is_cylindrical else 1), phi
        for cells in boxes([len(each) - 1 for each in scaled], _CELLS_AT_ONCE):
            edges = [each[cut.start : cut.stop + 1] for each, cut in zip(scaled, cells, strict=True)]
            holds, meets = box.holds_and_meets([each[[0, -1]] for each in edges])
            if not (holds or meets):
                continue
            ends = np.ix_(*(each[:-1] for each in edges)), np.ix_(*(each[1:] for each in edges))
            ranges = list(map(np.stack, zip(*ends, strict=True)))
            values = np.where(np.expand_dims(grid.is_own(cells), -1), grid.read(cells), np.nan)
            if not holds:
                holds, meets = box.holds_and_meets(ranges)
                is_cut = meets & ~holds & np.isfinite(values).any(axis=-1)
                pieces.append([np.broadcast_to(it, (2, *is_cut.shape))[:, is_cut] for it in ranges])
                cut_values.append(values[is_cut])
            found.append(_totals(values, box.volumes(ranges) * holds))
    if pieces:
        found.append(_of_cut_cells(box, np.concatenate(pieces, axis=2), np.concatenate(cut_values)))
    return by_field(found)
