"""A Cartesian mesh of yt's as the leaves of a tree. Each cell is read once, for all fields, and none is resampled."""

from __future__ import annotations

import math
from collections.abc import Sequence
from functools import cached_property

import numpy as np

from ..encoding import ValueRange
from ..errors import BadVolume
from ..pieces import BLOCKS
from ..processes import in_processes
from ..tiers import Tiers
from ..tree import Splitter, Tree, row_keys
from ..volume import Volume
from .boxes import blocks_met
from .cell_sums import OwnCells, of_chunk
from .edges import cartesian_rule, require_cartesian_kept, rules_for
from .leaf_pasting import LeafCanvas
from .pasting import Indices
from .proof import Totals, by_field
from .yt_field import Field, in_whole_grids

_CELLS_AT_ONCE = 1 << 19
_LEAST_BLOCK = BLOCKS[0]

_Read = tuple[list[ValueRange], list[Totals]]  # Of the cells, by field.


def _unique(places: Indices) -> Indices:
    places = places[np.any(np.diff(places, axis=0, prepend=-1), axis=1)]  # Neighbours in the list are mostly alike.
    return np.asarray(places[np.unique(row_keys(places), return_index=True)[1]])


class CartesianLeaves:
    """A LeafMesh."""

    blocks: Sequence[int] = BLOCKS

    def __init__(
        self, fields: Sequence[Field], length_units: str, extensive: bool | None, allow_gaps: bool, edges: str | None
    ) -> None:
        self._rules = rules_for(edges, [field.is_per_volume for field in fields])
        self._fields, self._extensive, self._allow_gaps = fields, extensive, allow_gaps
        self._mesh = mesh = fields[0].mesh
        self.shape: Sequence[int] = mesh.root_sizes.tolist()
        self.place = mesh.place_of(mesh.root_sizes, np.zeros(3, np.int64), length_units)

    def splitter(self, block: int) -> Splitter:
        """A block is split if it holds any finer cell."""
        split, places = {}, np.zeros((0, 3), np.int64)
        for tier in range(max(self._blocks_with_cells), 0, -1):
            own = self._blocks_with_cells.get(tier, places[:0]) // (block // _LEAST_BLOCK)
            split[tier - 1] = places = _unique(np.concatenate([places, own]) // 2)
        return lambda tier, blocks: np.isin(row_keys(blocks), row_keys(split.get(tier, blocks[:0])))

    def read(self, tree: Tree, volumes: Sequence[Volume], processes: int) -> list[Tiers]:
        is_resampled = tree.finest_tier > 0 or max(self._blocks_with_cells) > 0
        are_extensive = [is_resampled and field.keeps_its_sum(self._extensive) for field in self._fields]
        canvas = LeafCanvas(tree, are_extensive, self._rules)
        if self._mesh.grids:
            ranges, cells = self._read_grids(canvas, volumes, are_extensive, processes)
        else:
            ranges, cells = self._read_octree(canvas, volumes, are_extensive)
        gap = canvas.finish(ranges)
        for volume, found in zip(volumes, ranges, strict=True):
            volume.require_kept_by_float32(found)
        if gap is not None and not self._allow_gaps:
            raise self._mesh.gap_at(tree.shape_at(gap[0]), gap[1:])
        shares = tree.voxel_volume(tree.tiers) / math.prod(tree.shape)
        for number, (sums, counts) in enumerate(in_processes(Tiers.sums, canvas.fields, processes)):
            voxels = Totals(np.sum(sums * (1 if are_extensive[number] else shares)), np.sum(counts * shares))
            rule = cartesian_rule(self._rules[number], are_extensive[number], self._fields[number].reach)
            require_cartesian_kept(volumes[number].field, cells[number], voxels, 1, rule)
        return canvas.fields

    def _tier_of(self, sizes: Indices) -> int:
        if (tier := self._mesh.tier_of(sizes)) is None:
            raise BadVolume("its octree does not halve all sides of its cells. dlvr.from_yt resamples it on one level.")
        return tier

    @cached_property
    def _grid_tiers(self) -> Indices:
        levels, rows = np.unique(self._mesh.levels, return_inverse=True)
        return np.array([self._tier_of(self._mesh.sizes_at(level)) for level in levels])[rows]

    @cached_property
    def _blocks_with_cells(self) -> dict[int, Indices]:
        """By tier, the places of the smallest blocks that have cells of that tier."""
        mesh, found = self._mesh, {}
        if mesh.grids:
            grids, places = blocks_met(mesh.firsts // _LEAST_BLOCK, (mesh.stops - 1) // _LEAST_BLOCK)
            found = {tier: [places[self._grid_tiers[grids] == tier]] for tier in set(self._grid_tiers.tolist())}
        else:
            for _, batches in mesh.octree_chunks(mesh.left, mesh.right):
                for sizes, cells, _ in batches:
                    found.setdefault(self._tier_of(sizes), []).append(_unique(cells.T // _LEAST_BLOCK))
        return {tier: _unique(np.concatenate(some)) for tier, some in found.items()}

    def _read_grids(
        self, canvas: LeafCanvas, volumes: Sequence[Volume], are_extensive: Sequence[bool], processes: int
    ) -> _Read:
        mesh, tiers, own = self._mesh, self._grid_tiers, OwnCells(self._mesh)
        numbers, is_covered = (
            np.argsort([grid.id for grid in mesh.grids]),
            mesh.is_partly_covered,
        )  # In the files' order.

        def in_batches(some: Indices) -> list[Indices]:
            cells = np.cumsum(np.prod(mesh.stops[some] - mesh.firsts[some], axis=1))
            return [
                batch for batch in np.split(some, np.flatnonzero(np.diff(cells // _CELLS_AT_ONCE)) + 1) if batch.size
            ]

        def paste(batch: Indices) -> _Read:
            ranges = [ValueRange() for _ in volumes]
            batch, stored = in_whole_grids(self._fields, batch)
            fields = list(map(Volume.converted, volumes, stored, ranges))
            if is_covered[batch].any():  # Covered cells are not saved, so they may hold anything.
                is_leaf = np.concatenate(list(map(mesh.is_leaf, batch)), axis=None)
                ranges = [ValueRange() for _ in volumes]
                for volume, values, found in zip(volumes, stored, ranges, strict=True) if is_leaf.any() else ():
                    volume.converted(values[is_leaf], found)
            shapes = mesh.stops[batch] - mesh.firsts[batch]
            ends = np.cumsum(counts := shapes.prod(axis=1))
            places = zip((ends - counts).tolist(), ends.tolist(), shapes.tolist(), strict=True)
            grids = [[values[start:end].reshape(shape) for values in fields] for start, end, shape in places]
            if tiers[batch[0]] <= canvas.tree.finest_tier:
                canvas.add_grids(tiers[batch], mesh.firsts[batch], mesh.stops[batch], grids)
            else:
                for number, cells in zip(batch, grids, strict=True):
                    canvas.add_finer_grid(tiers[number], mesh.firsts[number], mesh.is_leaf(number), cells)
            return ranges, own.of_grids(batch, fields, are_extensive)

        is_finer = tiers[numbers] > canvas.tree.finest_tier
        found = in_processes(paste, in_batches(numbers[~is_finer]), processes)
        found += map(paste, in_batches(numbers[is_finer]))
        ranges = [ValueRange.around(some[field] for some, _ in found) for field in range(len(volumes))]
        return ranges, by_field([cells for _, cells in found])

    def _read_octree(self, canvas: LeafCanvas, volumes: Sequence[Volume], are_extensive: Sequence[bool]) -> _Read:
        mesh, ranges, found = self._mesh, [ValueRange() for _ in volumes], []
        for chunk, batches in mesh.octree_chunks(mesh.left, mesh.right, self._fields[0].parameters):
            for sizes, cells, rows in batches:
                stored = (field.in_chunk(chunk, sizes, cells, rows) for field in self._fields)
                canvas.add_cells(
                    self._tier_of(sizes), cells, fields := list(map(Volume.converted, volumes, stored, ranges))
                )
                found.append(of_chunk(mesh, chunk, rows, fields, are_extensive))
        return ranges, by_field(found)
