"""Pastes the cells of a refined Cartesian mesh into a box of equal voxels. Arrays are indexed [x][y][z].

A level's `sizes` are how many of its cells span the domain. They divide those of every finer level.
"""

from __future__ import annotations

from collections.abc import Callable

import numpy as np
import numpy.typing as npt

Indices = npt.NDArray[np.int64]
Floats = npt.NDArray[np.float64]
Mask = npt.NDArray[np.bool_]


def _cuts(low: Indices, high: Indices) -> tuple[slice, ...]:
    return tuple(map(slice, low, high))


class Canvas:
    """The voxels from `low` to `high`, of which `sizes` span the domain.

    A voxel has the value of the cell that it lies in, or the mean by volume of the cells in it that have data. Of an
    extensive field it has its share of that cell, or the sum of those cells. If it `is_diluted`, cells without data
    count as 0.
    """

    def __init__(self, sizes: Indices, low: Indices, high: Indices, is_extensive: bool, is_diluted: bool) -> None:
        self._is_summed = is_extensive or is_diluted
        self._sizes, self._low, self._high, self._is_extensive = sizes, low, high, is_extensive
        self._values, self._is_in_a_cell = np.full(high - low, np.nan), np.zeros(high - low, bool)
        # Of cells that are smaller than a voxel: their sum, and the shares of it that have data and that are filled.
        self._totals: Floats | None = None

    def add_grid(self, sizes: Indices, first: Indices, is_leaf: Mask, read: Callable[[], Floats]) -> None:
        """A box of cells from `first` on. It is read only if it has leaves here, which no finer cells cover."""
        cells_per_voxel, voxels_per_cell = self._ratios(sizes)
        low, high = self._cells_meeting(sizes)
        low, high = np.maximum(low, first), np.minimum(high, first + is_leaf.shape)
        if np.any(low >= high) or not (is_leaf := is_leaf[cuts := _cuts(low - first, high - first)]).any():
            return
        values = read()[cuts]
        if cells_per_voxel.max() == 1:
            return self._repeat(low, values, is_leaf, voxels_per_cell)
        has_data = is_leaf & np.isfinite(values)
        totals = np.stack([np.where(has_data, values, 0), has_data, is_leaf])
        for axis in range(3):
            voxels = np.arange(low[axis], high[axis]) // cells_per_voxel[axis]
            totals = np.add.reduceat(totals, np.flatnonzero(np.diff(voxels, prepend=-1)), axis + 1)
        self._sum(low // cells_per_voxel, totals, cells_per_voxel)

    def add_cells(self, sizes: Indices, cells: Indices, values: Floats) -> None:
        """Single leaves, with a row of indices for each axis."""
        cells_per_voxel, voxels_per_cell = self._ratios(sizes)
        low, high = self._cells_meeting(sizes)
        if not (is_inside := np.all((cells >= low[:, None]) & (cells < high[:, None]), axis=0)).any():
            return
        bins = cells.compress(is_inside, axis=1) // cells_per_voxel[:, None]  # Voxels or cells, whichever are larger.
        values, first = values[is_inside], bins.min(axis=1)
        shape = bins.max(axis=1) + 1 - first
        numbers = np.ravel_multi_index(tuple(bins - first[:, None]), shape)

        def binned(terms: npt.NDArray[np.generic] | None) -> Floats:
            return np.bincount(numbers, terms, np.prod(shape)).reshape(shape).astype(float)

        if cells_per_voxel.max() == 1:
            return self._repeat(first, binned(values), binned(None) > 0, voxels_per_cell)
        has_data = np.isfinite(values)
        totals = np.stack([binned(np.where(has_data, values, 0)), binned(has_data), binned(None)])
        self._sum(first, totals, cells_per_voxel)

    def values(self) -> Floats:
        if self._totals is None:
            return self._values
        sums, with_data, _ = self._totals
        means = sums if self._is_summed else sums / np.where(with_data > 0, with_data, 1)
        return np.where(with_data > 0, means, self._values)

    def gaps(self) -> Indices:
        """The voxels that the cells have not filled, one in a row."""
        is_filled = self._is_in_a_cell | (self._totals is not None and self._totals[2] > 1 - 1e-9)
        return np.zeros((0, 3), np.int64) if is_filled.all() else self._low + np.argwhere(~is_filled)

    def _ratios(self, sizes: Indices) -> tuple[Indices, Indices]:
        """Cells to a voxel, and voxels to a cell. One of the two is all ones."""
        return -(-sizes // self._sizes), -(-self._sizes // sizes)

    def _cells_meeting(self, sizes: Indices) -> tuple[Indices, Indices]:
        return cells_meeting(self._sizes, self._low, self._high, sizes)

    def _repeat(self, first: Indices, values: Floats, is_leaf: Mask, voxels_per_cell: Indices) -> None:
        low = np.maximum(first * voxels_per_cell, self._low)
        high = np.minimum((first + values.shape) * voxels_per_cell, self._high)
        if self._is_extensive:
            values = values / np.prod(voxels_per_cell, dtype=float)
        for axis in np.flatnonzero(voxels_per_cell > 1)[::-1]:
            cells = np.arange(low[axis], high[axis]) // voxels_per_cell[axis] - first[axis]
            values, is_leaf = values.take(cells, axis), is_leaf.take(cells, axis)
        voxels = _cuts(low - self._low, high - self._low)
        np.copyto(self._values[voxels], values, where=is_leaf)
        self._is_in_a_cell[voxels] |= is_leaf

    def _sum(self, first: Indices, totals: Floats, cells_per_voxel: Indices) -> None:
        if self._totals is None:
            self._totals = np.zeros((3, *self._values.shape))
        totals[int(self._is_extensive) :] /= np.prod(cells_per_voxel, dtype=float)
        self._totals[(slice(None), *_cuts(first - self._low, first - self._low + totals.shape[1:]))] += totals


def cells_meeting(sizes: Indices, low: Indices, high: Indices, other_sizes: Indices) -> tuple[Indices, Indices]:
    """The box of another level's cells that meet this box of one level's."""
    finer, coarser = -(-other_sizes // sizes), -(-sizes // other_sizes)
    return low * finer // coarser, -(-high * finer // coarser)


def overlaps(bins: Floats | Indices, cells: Floats) -> Floats:
    """The length that each bin shares with each cell. Both are given by their edges."""
    return np.asarray(np.maximum(np.minimum.outer(bins[1:], cells[1:]) - np.maximum.outer(bins[:-1], cells[:-1]), 0))
