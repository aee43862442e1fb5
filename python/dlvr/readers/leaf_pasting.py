"""Pastes the cells of a Cartesian mesh into the leaves of a tree, for several fields at once.

A cell goes into the node of its own tier, in any order and from any forked process. Then the cells that landed in a
branch are repeated in those of its leaves' voxels that no finer cell has filled.
"""

from __future__ import annotations

from collections.abc import Sequence
from typing import Any

import numpy as np

from ..encoding import ValueRange
from ..tiers import Tiers, families, shared_zeros
from ..tree import Tree
from .boxes import blocks_met
from .pasting import Canvas, Indices, Mask


class LeafCanvas:
    """Values are indexed [x][y][z], as yt's are. Cells that are finer than their leaf must come from one process."""

    def __init__(self, tree: Tree, are_extensive: Sequence[bool], rules: Sequence[str | None]) -> None:
        self.tree, self._are_extensive, self._rules = tree, are_extensive, rules
        self.fields = [Tiers(tree) for _ in are_extensive]
        self._is_set = shared_zeros(self.fields[0].values.shape, bool)
        self._means: dict[int, list[Canvas]] = {}  # By leaf.

    def nodes_met(self, tiers: Indices, firsts: Indices, stops: Indices) -> tuple[Indices, Indices]:
        """Pairs of one of these grids and a node that its cells go into, in the order of the grids."""
        tree = self.tree
        ups = np.maximum(tiers - tree.finest_tier, 0)
        grids, places = blocks_met(*((cell >> ups[:, None]) // tree.block for cell in (firsts, stops - 1)))
        return grids, tree.find((tiers - ups)[grids], places)

    def add_grids(self, tiers: Indices, firsts: Indices, stops: Indices, grids: Sequence[Sequence[Any]]) -> None:
        """`grids` has each one's values for each field. Their cells are no finer than the tree."""
        rows, nodes = self.nodes_met(tiers, firsts, stops)
        corners = self.tree.node_places[nodes] * self.tree.block
        lows, highs = np.maximum(firsts[rows], corners), np.minimum(stops[rows], corners + self.tree.block)
        ends = np.stack([lows - firsts[rows], highs - firsts[rows], lows - corners, highs - corners], axis=1).tolist()
        targets, is_set = (
            [field.values.transpose(0, 3, 2, 1) for field in self.fields],
            self._is_set.transpose(0, 3, 2, 1),
        )
        for row, node, (start, stop, low, high) in zip(rows.tolist(), nodes.tolist(), ends, strict=True):
            cells, voxels = tuple(map(slice, start, stop)), (node, *map(slice, low, high))
            is_set[voxels] = True
            for target, values in zip(targets, grids[row], strict=True):
                target[voxels] = values[cells]

    def add_finer_grid(self, tier: int, first: Indices, is_leaf: Mask, values: Sequence[Any]) -> None:
        """One whose cells are averaged."""
        for leaf in self.nodes_met(np.array([tier]), first[None], (first + is_leaf.shape)[None])[1].tolist():
            for canvas, own in zip(self._canvases(leaf), values, strict=True):
                canvas.add_grid(self.tree.shape_at(tier), first, is_leaf, own.astype(float).view)

    def add_cells(self, tier: int, cells: Indices, values: Sequence[Any]) -> None:
        """Single cells of an octree, with a row of indices for each axis."""
        tree, up = self.tree, max(tier - self.tree.finest_tier, 0)
        nodes = tree.find(tier - up, (cells.T >> up) // tree.block)
        if up:
            order = np.argsort(nodes, kind="stable")
            for some in np.split(order, np.flatnonzero(np.diff(nodes[order])) + 1):
                for canvas, own in zip(self._canvases(int(nodes[some[0]])), values, strict=True):
                    canvas.add_cells(tree.shape_at(tier), cells[:, some], own[some].astype(float))
            return
        voxels = (nodes, *cells[::-1] % tree.block)
        self._is_set[voxels] = True
        for field, own in zip(self.fields, values, strict=True):
            field.values[voxels] = own

    def finish(self, ranges: Sequence[ValueRange]) -> Indices | None:
        """Adds the sums of cells to the `ranges`. If the cells do not fill some voxel, it gives its tier, x, y, z."""
        tree, count, gap = self.tree, len(self.tree), None
        for leaf, canvases in self._means.items():
            is_set = self._is_set[leaf][tuple(map(slice, self.fields[0].own(leaf).shape))].T
            is_filled = np.ones(is_set.shape, bool)
            is_filled[tuple((canvases[0].gaps() % tree.block).T)] = False
            means = [canvas.values() for canvas in canvases]
            is_partly_filled = ~(is_filled | is_set) & np.isfinite(means).any(axis=0)
            if is_partly_filled.any():
                gap = np.append(tree.tiers[leaf], tree.places[leaf] * tree.block + np.argwhere(is_partly_filled)[0])
            is_set |= (is_filled := is_filled | is_partly_filled)
            for field, own, found, is_extensive in zip(self.fields, means, ranges, self._are_extensive, strict=True):
                if is_extensive:
                    found.add(own)
                with np.errstate(over="ignore"):
                    np.copyto(field.own(leaf).T, own, where=is_filled, casting="same_kind")
        for tier in range(tree.finest_tier):
            self._repeat(count + np.flatnonzero(tree.node_tiers[count:] == tier))
        for leaf in np.flatnonzero(~self._is_set[:count].all(axis=(1, 2, 3))).tolist():
            is_gap = ~self._is_set[leaf][tuple(map(slice, self.fields[0].own(leaf).shape))]
            if gap is None and is_gap.any():
                gap = np.append(tree.tiers[leaf], tree.places[leaf] * tree.block + np.argwhere(is_gap)[0, ::-1])
            for field in self.fields:
                field.own(leaf)[is_gap] = np.nan
        return gap

    def _canvases(self, leaf: int) -> list[Canvas]:
        if leaf not in self._means:
            low, high = np.array([(cut.start, cut.stop) for cut in self.tree.voxels(leaf)[::-1]]).T
            sizes = self.tree.shape_at(self.tree.tiers[leaf])
            self._means[leaf] = [
                Canvas(sizes, low, high, sums, rule == "dilute")
                for sums, rule in zip(self._are_extensive, self._rules, strict=True)
            ]
        return self._means[leaf]

    def _repeat(self, branches: Indices) -> None:
        axes = 3 - np.flatnonzero(self.tree.is_refined)

        def doubled(blocks: Any) -> Any:
            for axis in axes:
                blocks = blocks.repeat(2, axis)
            return blocks

        for parents, children, cuts in families(self.tree, branches):
            octants: Any = (parents, *cuts)
            has_cells = self._is_set[octants].any(axis=(1, 2, 3))
            rows = has_cells & ~self._is_set[children].all(axis=(1, 2, 3))
            if not rows.any():
                continue
            octants, children = (parents[rows], *cuts), children[rows]
            was_set = self._is_set[children]
            self._is_set[children] = was_set | doubled(self._is_set[octants])
            for field, is_extensive in zip(self.fields, self._are_extensive, strict=True):
                coarse = field.values[octants] / np.float32(2 ** len(axes) if is_extensive else 1)
                field.values[children] = np.where(was_set, field.values[children], doubled(coarse))
