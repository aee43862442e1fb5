"""The voxels of a refined timestep in every tier, from which its leaves' margins come."""

from __future__ import annotations

import itertools
import math
import mmap
import os
import tempfile
from collections.abc import Iterator
from functools import cached_property
from typing import Any

import numpy as np
import numpy.typing as npt

from .pieces import MARGIN
from .tree import OCTANTS, Indices, Tree, row_keys

MOST_BYTES_IN_MEMORY = 256 << 20  # Of one array. A larger one is in a file, which the system can write out.
_VOXELS_AT_ONCE = 1 << 17  # So that they stay in a core's cache.
_AROUND = np.array(list(itertools.product((-1, 0, 1), repeat=3)))[:, ::-1]


def shared_zeros(shape: tuple[int, ...], dtype: Any) -> npt.NDArray[Any]:
    """An array that forked processes can fill."""
    size = max(math.prod(shape) * np.dtype(dtype).itemsize, 1)
    if size <= MOST_BYTES_IN_MEMORY:
        return np.ndarray(shape, dtype, mmap.mmap(-1, size))
    with tempfile.TemporaryFile() as file:
        if hasattr(os, "posix_fallocate"):  # Or a full disk would kill the process without a word.
            os.posix_fallocate(file.fileno(), 0, size)
        file.truncate(size)
        return np.ndarray(shape, dtype, mmap.mmap(file.fileno(), size))


def block_shape(tree: Tree) -> tuple[int, ...]:
    """Along z, y and x."""
    return tuple(np.where(tree.is_refined, tree.block, 1)[::-1].tolist())


def families(tree: Tree, branches: Indices) -> Iterator[tuple[Indices, Indices, tuple[slice, ...]]]:
    """In batches: some of these branches, a child of each, and which of the branches' voxels those children fill."""
    half, at_once = tree.block // 2, max(_VOXELS_AT_ONCE // math.prod(block_shape(tree)), 1)
    for number, octant in enumerate(OCTANTS[:, ::-1].tolist()):
        children = tree.children[branches - len(tree), number]
        parents, children = branches[children >= 0], children[children >= 0]
        cuts = tuple(slice(side * half, side * half + half) for side in octant)
        for start in range(0, len(parents), at_once):
            yield parents[start : start + at_once], children[start : start + at_once], cuts


def _halved(blocks: npt.NDArray[Any]) -> npt.NDArray[np.float64]:
    for axis in 1, 2, 3:
        if blocks.shape[axis] > 1:
            even, odd = (blocks[(slice(None),) * axis + (slice(start, None, 2),)] for start in (0, 1))
            blocks = np.add(even, odd, dtype=np.float64)
    return blocks


class Tiers:
    """A block of `values` for each of a tree's nodes. Fill the leaves', and then call average()."""

    def __init__(self, tree: Tree) -> None:
        self.tree = tree
        self.values = shared_zeros((len(tree.node_tiers), *block_shape(tree)), "<f4")

    def own(self, leaf: int) -> npt.NDArray[np.float32]:
        """A leaf's voxels, without those beyond the volume's faces."""
        return np.asarray(self.values[leaf][tuple(slice(cut.stop - cut.start) for cut in self.tree.voxels(leaf))])

    def sums(self) -> tuple[npt.NDArray[np.float64], Indices]:
        """For each leaf, the sum of its finite voxels and their number."""
        tree, voxels = self.tree, math.prod(block_shape(self.tree))
        with np.errstate(invalid="ignore"):
            sums = self.values[: len(tree)].reshape(len(tree), -1).sum(axis=1, dtype=float)
        counts = np.full(len(tree), voxels)
        is_cut = np.any((tree.places * tree.block + block_shape(tree)[::-1]) > tree.shape_at(tree.tiers), axis=1)
        for leaf in np.flatnonzero(is_cut | ~np.isfinite(sums)).tolist():
            is_finite = np.isfinite(own := self.own(leaf))
            sums[leaf], counts[leaf] = own.sum(dtype=float, where=is_finite), np.count_nonzero(is_finite)
        return sums, counts

    def average(self) -> None:
        """Gives each voxel of the branches the mean by volume of the finite leaf voxels in it."""
        tree, count = self.tree, len(self.tree)
        volume = tree.voxel_volume(1)
        # Only two tiers' totals are kept: the sums of values times volumes, and the volumes.
        totals = finer_totals = np.zeros(0)
        rows = np.zeros(len(tree.node_tiers), np.int64)
        for tier in reversed(range(tree.finest_tier)):
            branches = count + np.flatnonzero(tree.node_tiers[count:] == tier)
            rows[branches] = np.arange(len(branches))
            finer_totals, totals = totals, shared_zeros((2, len(branches), *block_shape(tree)), np.float64)
            for parents, children, cuts in families(tree, branches):
                if (is_leaf := children < count).any():
                    values = self.values[children[is_leaf]]
                    is_finite, place = np.isfinite(values), (rows[parents[is_leaf]], *cuts)
                    is_full = is_finite.all()
                    totals[0][place] = volume * _halved(values if is_full else np.where(is_finite, values, 0))
                    totals[1][place] = 1 if is_full else volume * _halved(is_finite)
                for ours, theirs in zip(totals, finer_totals, strict=True) if not is_leaf.all() else ():
                    ours[(rows[parents[~is_leaf]], *cuts)] = volume * _halved(theirs[rows[children[~is_leaf]]])
            with np.errstate(invalid="ignore"):
                for branch, sums, volumes in zip(branches, *totals, strict=True):
                    np.divide(sums, volumes, out=self.values[branch], casting="same_kind")

    def uploads(self, leaves: range) -> npt.NDArray[np.float32]:
        """Each leaf with the margin that its tier's field gives it, one after another."""
        tree, ids = self.tree, np.arange(leaves.start, leaves.stop)
        pool, neighbours = self._neighbourhoods(ids)
        # Voxels are moved eight at a time, which is both the margin and a divisor of every block.
        units = pool.view(f"V{4 * min(MARGIN, pool.shape[-1])}")
        directions, offsets = self._layout
        padded = units.ravel().take((neighbours * units[0].size).take(directions, axis=1) + offsets).view("<f4")

        margins, firsts = MARGIN * tree.is_refined, tree.places[ids] * tree.block
        lows = np.maximum(margins - firsts, 0)[:, ::-1]
        highs = np.minimum((tree.shape_at(tree.tiers[ids]) - firsts + margins)[:, ::-1], padded.shape[1:])
        if not lows.any() and np.all(highs == padded.shape[1:]):
            return np.ravel(padded)
        boxes = (tuple(map(slice, low, high)) for low, high in zip(lows.tolist(), highs.tolist(), strict=True))
        return np.concatenate([each[box] for each, box in zip(padded, boxes, strict=True)], axis=None)

    @cached_property
    def _layout(self) -> tuple[Indices, Indices]:
        """For each unit of a leaf with its margin: which block around the leaf has it, and where."""
        directions = offsets = np.zeros((), np.int64)
        for side, unit in zip(block_shape(self.tree), (1, 1, MARGIN), strict=True):
            along = np.arange(-MARGIN, side + MARGIN, unit) if side > 1 else np.zeros(1, np.int64)
            directions = np.add.outer(3 * directions, along // side + 1)
            offsets = np.add.outer(-(-side // unit) * offsets, along % side // unit)
        return directions, offsets

    def _neighbourhoods(self, ids: Indices) -> tuple[npt.NDArray[np.float32], Indices]:
        """The blocks of their own tiers around these leaves, and for each leaf its 27 rows among them."""
        tree = self.tree
        tiers, places = _surroundings(tree, ids)
        nodes = tree.find(tiers, places)
        ups = tiers - tree.node_tiers[nodes]
        keys = np.column_stack([nodes, ups, places * (ups > 0)[:, None]])
        _, firsts, rows = np.unique(row_keys(keys), return_index=True, return_inverse=True)
        pool = self.values[nodes[firsts]]
        for row in np.flatnonzero(ups[firsts]).tolist():
            repeated, up = pool[row], int(ups[firsts[row]])
            for axis, place in enumerate(places[firsts[row]].tolist()):
                if tree.is_refined[axis]:
                    low = (place * tree.block >> up) % tree.block
                    repeated = repeated[(slice(None),) * (2 - axis) + (slice(low, low + max(tree.block >> up, 1)),)]
            for axis in 2, 1, 0:
                repeated = repeated.repeat(pool.shape[1 + axis] // repeated.shape[axis], axis)
            pool[row] = repeated
        return pool, rows.reshape(len(ids), len(_AROUND))


def _surroundings(tree: Tree, leaves: Indices) -> tuple[Indices, Indices]:
    """The tiers and places of the 27 blocks around each leaf. Beyond a face, the nearest block stands in."""
    tiers = tree.tiers[leaves]
    last = (tree.shape_at(tiers) - 1) // tree.block
    return tiers.repeat(len(_AROUND)), np.clip(tree.places[leaves, None] + _AROUND, 0, last[:, None]).reshape(-1, 3)
