"""The octree of a refined timestep. Shapes and places are x, y, z."""

from __future__ import annotations

import math
import numbers
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import Any

import numpy as np
import numpy.typing as npt

from .errors import BadVolume
from .pieces import BLOCKS, MOST_BLOCKS, Box

Indices = npt.NDArray[np.int64]
# Given a tier and the places of some of its blocks, one in a row, it says which of them are split.
Splitter = Callable[[int, Indices], npt.NDArray[np.bool_]]

OCTANTS = np.array([(n & 1, n >> 1 & 1, n >> 2) for n in range(8)])
_LONGEST_SIDE = 1 << 30


def row_keys(rows: Indices) -> npt.NDArray[np.void]:
    """One item for each row, to sort or look up. A deep tier's three indices do not fit into one number."""
    return np.ascontiguousarray(rows).view(f"V{rows.shape[1] * rows.itemsize}").ravel()


class TooLarge(BadVolume):
    """A tree is too deep, or has too many leaves."""

    def __init__(self, message: str, fitting_tier: int = -1) -> None:
        super().__init__(message)
        self.fitting_tier = fitting_tier  # The deepest at which it could have stopped.


class Tree:
    """Which blocks of a refined timestep are split. The others are its leaves, and their numbers are the block ids.

    Tier k has 2**k times the `shape`, except along an axis of 1, and is cut into blocks with an edge of `block` voxels.
    `split` has a digit for each block, depth first, as the API takes it. Or it is a function of a tier and its blocks'
    places, one in a row, that says which of them are split. With neither, no block is.

    A node is a leaf or a branch. The branches are numbered after the leaves.
    """

    def __init__(self, shape: Sequence[int], block: int, split: str | Splitter | None = None) -> None:
        if block not in BLOCKS:
            raise BadVolume(f"block must be one of {BLOCKS}")
        if len(shape) != 3 or not all(isinstance(n, numbers.Integral) and 1 <= n <= _LONGEST_SIDE for n in shape):
            raise BadVolume(f"a shape is three numbers of voxels, along x, y and z, and not {shape}")
        self.shape, self.block = tuple(map(int, shape)), int(block)
        self.is_refined = np.array(self.shape) > 1  # By axis.
        self._root_grid = self._grid(0)
        _require_few(math.prod(self._root_grid.tolist()), 0)
        roots = np.indices(self._root_grid[::-1].tolist()).reshape(3, -1).T[:, ::-1]
        if isinstance(split, str):
            split = self._parsed(split, roots)
        self._grow(roots, split or (lambda tier, places: np.zeros(len(places), bool)))

    def __len__(self) -> int:
        """The number of its leaves."""
        return len(self.tiers)

    def __repr__(self) -> str:
        return (
            f"<Tree of {len(self)} leaves down to tier {self.finest_tier}, on {self.shape} in blocks of {self.block}>"
        )

    @cached_property
    def split(self) -> str:
        """Its digits."""
        order = np.lexsort((self.node_tiers, self.first_leaves))
        return np.where(order < len(self), b"0", b"1").tobytes().decode()

    @property
    def finest_tier(self) -> int:
        return int(self.tiers.max())

    def shape_at(self, tier: int | Indices) -> Indices:
        return np.asarray(np.array(self.shape) << np.multiply.outer(tier, self.is_refined))

    def voxel_volume(self, tier: int | Indices) -> Any:
        """In voxels of tier 0."""
        return 0.5 ** (tier * np.count_nonzero(self.is_refined))

    def voxels(self, leaf: int) -> Box:
        """Those of a leaf, as slices along z, y and x of its tier's array."""
        low = self.places[leaf] * self.block
        high = np.minimum(low + self.block, self.shape_at(self.tiers[leaf]))
        return tuple(map(slice, low[::-1].tolist(), high[::-1].tolist()))

    def centres(self, leaf: int) -> tuple[npt.NDArray[np.float64], ...]:
        """The x, y and z of a leaf's voxels in voxels of tier 0, as arrays that broadcast to the leaf's shape."""
        steps = np.divide(self.shape, self.shape_at(self.tiers[leaf]))
        cuts = zip(self.voxels(leaf), steps[::-1], strict=True)
        return np.ix_(*((np.arange(cut.start, cut.stop) + 0.5) * step for cut, step in cuts))[::-1]

    def find(self, tiers: int | Indices, places: Indices) -> Indices:
        """For each of these blocks, which lie in the volume: its node, or else the coarser leaf that holds it."""
        depths = np.broadcast_to(tiers, len(places))
        x, y, z = (places >> depths[:, None]).T
        nodes = self._roots[x + self._root_grid[0] * (y + self._root_grid[1] * z)]
        for tier in range(1, int(depths.max(initial=0)) + 1):
            rows = np.flatnonzero((nodes >= len(self)) & (depths >= tier))
            x, y, z = (places[rows] >> (depths[rows, None] - tier) & 1).T
            nodes[rows] = self.children[nodes[rows] - len(self), x + 2 * y + 4 * z]
        return np.asarray(nodes)

    def _grid(self, tier: int) -> Indices:
        return -(-self.shape_at(tier) // self.block)

    def _require_shallow(self, tier: int) -> None:
        if max(self.shape) == 1 or max(self.shape) << tier > _LONGEST_SIDE:
            raise TooLarge(f"a volume of {self.shape} voxels cannot be refined down to tier {tier}", tier - 1)

    def _parsed(self, split: str, roots: Indices) -> Splitter:
        if set(split) - {"0", "1"}:
            raise BadVolume("a tree's digits are 0 and 1")
        digits: list[list[bool]] = [[]]
        grids, waiting = [self._root_grid.tolist()], [(0, *place) for place in roots[::-1].tolist()]
        for number, digit in enumerate(split):
            if not waiting:
                raise BadVolume(f"the tree ends after {number} of its {len(split)} digits")
            tier, x, y, z = waiting.pop()
            digits[tier].append(digit == "1")
            if digit == "1":
                if tier + 1 == len(grids):
                    self._require_shallow(tier + 1)
                    grids.append(self._grid(tier + 1).tolist())
                    digits.append([])
                nx, ny, nz = grids[tier + 1]
                children = ((2 * x + i, 2 * y + j, 2 * z + k) for k in (1, 0) for j in (1, 0) for i in (1, 0))
                waiting += [(tier + 1, i, j, k) for i, j, k in children if i < nx and j < ny and k < nz]
        if waiting:
            raise BadVolume(f"the tree is cut short: after its {len(split)} digits, {len(waiting)} blocks have none")
        return lambda tier, places: np.array(digits[tier])

    def _grow(self, places: Indices, split: Splitter) -> None:
        """Lists the nodes tier by tier, and then numbers them."""
        splits: list[npt.NDArray[np.bool_]] = []
        all_places, insides, leaves = [], [], 0
        while len(places):
            tier = len(splits)
            all_places.append(places)
            splits.append(np.broadcast_to(np.asarray(split(tier, places), bool), len(places)))
            if splits[-1].any():
                self._require_shallow(tier + 1)
            children = 2 * places[splits[-1], None] + OCTANTS
            insides.append(np.all(children < self._grid(tier + 1), axis=2))
            leaves += np.count_nonzero(~splits[-1])
            places = children[insides[-1]]
            _require_few(leaves + len(places), tier + 1)

        is_branch, is_inside = np.concatenate(splits), np.concatenate(insides)
        tiers = np.repeat(np.arange(len(splits)), [len(each) for each in splits])
        branches, root_count = np.flatnonzero(is_branch), len(splits[0])
        children = np.where(is_inside, root_count + np.cumsum(is_inside).reshape(-1, 8) - 1, -1)
        counts = np.append(~is_branch, False).astype(np.int64)  # Of leaves. The last is for a child that is outside.
        for tier in reversed(range(len(splits))):
            rows = tiers[branches] == tier
            counts[branches[rows]] = counts[children[rows]].sum(axis=1)
        firsts = np.cumsum(counts) - counts
        for tier in range(len(splits)):
            some = children[rows := tiers[branches] == tier]
            firsts[some] = firsts[branches[rows], None] + np.cumsum(counts[some], axis=1) - counts[some]

        nodes = np.append(np.where(is_branch, leaves + np.cumsum(is_branch) - 1, firsts[:-1]), -1)
        order = np.argsort(nodes[:-1])
        self.node_tiers, self.node_places = tiers[order], np.concatenate(all_places)[order]
        self.first_leaves, self.leaf_counts = firsts[order], counts[order]  # Each node's leaves are a run of ids.
        self.children = nodes[children]  # For each branch, by octant. Those outside the volume are -1.
        self._roots = nodes[:root_count]
        self.tiers, self.places = self.node_tiers[:leaves], self.node_places[:leaves]  # Of the leaves, by id.


def _require_few(leaves: int, tier: int) -> None:
    if leaves > MOST_BLOCKS:
        raise TooLarge(
            f"down to tier {tier} it has {leaves:,} leaves, and a timestep may have {MOST_BLOCKS:,}", tier - 1
        )
