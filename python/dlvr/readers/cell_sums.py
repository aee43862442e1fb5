"""What a yt mesh's own cells add up to, for a load to prove itself against.

It goes by the places that the file states, and uses none of the load's levels, boxes or masks. Volumes are shares of
the domain. For an extensive field, the integral is the sum of its values.
"""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from .boxes import covering, outside
from .pasting import Floats, Indices, Mask, overlaps
from .proof import Totals

if TYPE_CHECKING:
    from .yt_field import Field
    from .yt_levels import Mesh

_ROUNDING = 1e-6  # Of a cell.
_MIDDLE = 0.49  # Of a cell. No finer grid ends there, so one that is cut in halves is in just one of them.


class OwnCells:
    """Those of a mesh of grids whose centres lie in no finer grid."""

    def __init__(self, mesh: Mesh) -> None:
        self._mesh = mesh
        grids, finer = covering(mesh.levels, mesh.lows - mesh.left, mesh.highs - mesh.left, mesh.counts)
        steps = (mesh.highs - mesh.lows) / mesh.counts
        ends = [np.ceil((it[finer] - mesh.lows[grids]) / steps[grids] - _MIDDLE) for it in (mesh.lows, mesh.highs)]
        self._covered = np.maximum(np.stack(ends, axis=1), 0).astype(np.int64)
        for row, axis in np.ndindex(len(grids) * mesh.is_stretched, 3):
            edges, span = mesh.edges_of(grids[row], axis), [it[finer[row], axis] for it in (mesh.lows, mesh.highs)]
            self._covered[row, :, axis] = np.ceil(np.interp(span, edges, np.arange(len(edges))) - _MIDDLE)
        self._starts = np.searchsorted(grids, np.arange(len(steps) + 1))
        self._volumes = np.prod(steps / (mesh.right - mesh.left), axis=1)

    def are_in(self, number: int) -> Mask:
        return outside(self._mesh.counts[number], self._covered[self._starts[number] : self._starts[number + 1]])

    def of_grids(self, numbers: Indices, fields: Sequence[Any], are_extensive: Sequence[bool]) -> list[Totals]:
        """For whole grids of equal boxes. Each field has all their cells, flattened."""
        mesh, volumes, found = self._mesh, self._volumes[numbers], []
        counts = mesh.counts[numbers].prod(axis=1)
        starts, doubts = np.cumsum(counts) - counts, mesh.misfits[numbers] * (2 / mesh.counts[numbers]).sum(axis=1)
        are_all_own = np.array_equal(self._starts[numbers], self._starts[numbers + 1])
        is_own = True if are_all_own else np.concatenate(list(map(self.are_in, numbers)), axis=None)
        for values, is_extensive in zip(fields, are_extensive, strict=True):
            has_data, own_counts = np.isfinite(values) if are_all_own else is_own & np.isfinite(values), counts
            if not has_data.all():
                values, own_counts = np.where(has_data, values, 0), np.add.reduceat(has_data, starts, dtype=np.int64)
            sums = np.add.reduceat(values, starts, dtype=float) * (weights := 1 if is_extensive else volumes)
            sizes = sums if values.min() >= 0 else np.add.reduceat(abs(values), starts, dtype=float) * weights
            filled = own_counts * volumes
            found.append(Totals(*(it.sum() for it in (sums, filled, sizes, sizes * doubts, filled * doubts))))
        return found

    def meeting(self, low: Floats, high: Floats) -> Indices:
        mesh = self._mesh
        rims = (mesh.misfits[:, None] + _ROUNDING / 1000) * (mesh.highs - mesh.lows) / mesh.counts
        return np.flatnonzero(np.all((mesh.lows + rims < high) & (mesh.highs - rims > low), axis=1))

    def of_grid(self, number: int, field: Field, low: Floats, high: Floats, is_extensive: bool) -> Totals:
        """For the part of one in a box."""
        mesh, cuts, shares, widths = self._mesh, [], [], []
        for axis, width in enumerate(mesh.right - mesh.left):
            edges = mesh.edges_of(number, axis)
            (lengths,) = overlaps(np.array([low[axis], high[axis]]), edges)
            cuts.append(cut := slice(*np.flatnonzero(lengths)[[0, -1]] + [0, 1]))
            shares.append((lengths / np.diff(edges))[cut])
            widths.append(np.diff(edges)[cut] / width)
        if not (is_own := self.are_in(number)[tuple(cuts)]).any():
            return Totals()
        values = np.where(is_own, field.in_grid(number)[tuple(cuts)], np.nan)
        inside, volumes = (math.prod(np.ix_(*it)) for it in (shares, widths))
        return _of_cut_cells(values, volumes, inside, is_extensive, 6 * mesh.misfits[number] + _ROUNDING)


def _of_cut_cells(values: Any, volumes: Any, inside: Any, is_extensive: bool, doubt: float) -> Totals:
    within = Totals.of(values, volumes * inside, inside if is_extensive else None)
    whole = within if np.all(inside == 1) else Totals.of(values, volumes, 1 if is_extensive else None)
    return within + whole.as_doubt(doubt)


def of_chunk(
    mesh: Mesh, chunk: Any, rows: Mask, fields: Sequence[Any], are_extensive: Sequence[bool], box: Any = None
) -> list[Totals]:
    """For some leaves of an octree, or their parts in a box."""
    widths, inside = chunk.fwidth.d[rows], np.ones(1)
    if box is not None:
        above, below = ((corner - chunk.fcoords.d[rows]) / widths for corner in box[::-1])
        inside = np.prod(np.maximum(np.minimum(above, 0.5) - np.maximum(below, -0.5), 0), 1, where=mesh.is_resolved)
    volumes = np.prod(widths / (mesh.right - mesh.left), axis=1, where=mesh.is_resolved)
    pairs = zip(fields, are_extensive, strict=True)
    return [_of_cut_cells(values, volumes, inside, is_extensive, _ROUNDING) for values, is_extensive in pairs]


def of_box(field: Field, low: Floats, high: Floats, is_extensive: bool) -> Totals:
    """For a Cartesian mesh of either kind."""
    mesh, found = field.mesh, Totals()
    if mesh.grids:
        own = OwnCells(mesh)
        return sum((own.of_grid(number, field, low, high, is_extensive) for number in own.meeting(low, high)), found)
    for chunk, batches in mesh.octree_chunks(low, high, field.parameters):
        for sizes, cells, rows in batches:
            values = field.in_chunk(chunk, sizes, cells, rows)
            found += of_chunk(mesh, chunk, rows, [values], [is_extensive], (low, high))[0]
    return found
