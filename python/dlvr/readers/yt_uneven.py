"""A Cartesian mesh whose cells are no tier's voxels, because it is stretched or refines by 3, as leaves.

The voxels are no larger than the cells there, and have the exact means of the cells that they meet.
"""

from __future__ import annotations

import math
from collections.abc import Sequence

import numpy as np

from ..encoding import ValueRange
from ..pieces import BLOCKS
from ..processes import in_processes
from ..tiers import Tiers
from ..tree import Splitter, Tree
from ..volume import Volume
from .cell_sums import OwnCells
from .edges import cartesian_rule, require_cartesian_kept, rules_for
from .pasting import Floats, Indices, Mask, overlaps
from .proof import Totals, by_field
from .yt_field import Field

_ROUNDING = 0.01  # Of a voxel. Some codes store their cells' edges in float32.
_SLIVER = 1e-9
_LEAVES_A_JOB = 64


class UnevenLeaves:
    """A LeafMesh. Its lengths are in voxels of tier 0."""

    blocks: Sequence[int] = BLOCKS

    def __init__(self, fields: Sequence[Field], length_units: str, allow_gaps: bool, edges: str | None) -> None:
        self._rules = rules_for(edges, [field.is_per_volume for field in fields])
        self._fields, self._allow_gaps = fields, allow_gaps
        self._mesh = mesh = fields[0].mesh
        self.shape: Sequence[int] = mesh.root_sizes.tolist()
        self.place = mesh.place_of(mesh.root_sizes, np.zeros(3, np.int64), length_units)
        steps = (mesh.right - mesh.left) / mesh.root_sizes
        self._edges = [
            [
                (mesh.edges_of(number, axis) - mesh.left[axis]) / steps[axis] if is_resolved else np.arange(2.0)
                for axis, is_resolved in enumerate(mesh.is_resolved)
            ]
            for number in range(len(mesh.grids))
        ]
        self._lows, self._highs = (np.array([[it[end] for it in edges] for edges in self._edges]) for end in (0, -1))

    def splitter(self, block: int) -> Splitter:
        def split(tier: int, places: Indices) -> Mask:
            steps = np.where(self._mesh.root_sizes > 1, 0.5**tier, 1)
            lows, highs = (places * block + _ROUNDING) * steps, (places * block + block - _ROUNDING) * steps
            is_split = np.zeros(len(places), bool)
            for number, edges in enumerate(self._edges):
                narrow = [np.diff(edges[axis]) < (1 - _ROUNDING) * steps[axis] for axis in range(3)]
                for axis in (axis for axis in range(3) if self.shape[axis] > 1 and narrow[axis].any()):
                    firsts = np.searchsorted(edges[axis][1:][narrow[axis]], lows[:, axis])
                    has_some = firsts < np.searchsorted(edges[axis][:-1][narrow[axis]], highs[:, axis])
                    is_split |= has_some & np.all((lows < self._highs[number]) & (highs > self._lows[number]), axis=1)
            return is_split

        return split

    def read(self, tree: Tree, volumes: Sequence[Volume], processes: int) -> list[Tiers]:
        fields = [Tiers(tree) for _ in volumes]

        def fill(some: Indices) -> tuple[list[ValueRange], list[Totals]]:
            ranges, totals = [ValueRange() for _ in fields], [Totals() for _ in fields]
            for leaf in some.tolist():
                for number, means in enumerate(self._means(tree, leaf)):
                    fields[number].own(leaf)[...] = volumes[number].converted(means, ranges[number])
                    totals[number] += Totals.of(means, tree.voxel_volume(tree.tiers[leaf]) / math.prod(tree.shape))
            return ranges, totals

        def add_up(numbers: Indices) -> list[Totals]:
            box = self._mesh.lows.min(axis=0), self._mesh.highs.max(axis=0)
            return by_field([[own.of_grid(number, it, *box, False) for it in self._fields] for number in numbers])

        own, grids = OwnCells(self._mesh), np.arange(len(self._edges))
        jobs = np.split(np.arange(len(tree)), range(_LEAVES_A_JOB, len(tree), _LEAVES_A_JOB))
        found = in_processes(fill, jobs, processes)
        cells = by_field(in_processes(add_up, np.array_split(grids, min(processes, len(grids))), processes))
        for number, voxels in enumerate(by_field([totals for _, totals in found])):
            volumes[number].require_kept_by_float32(ValueRange.around(ranges[number] for ranges, _ in found))
            rule = cartesian_rule(self._rules[number], False, self._fields[number].reach)
            require_cartesian_kept(volumes[number].field, cells[number], voxels, 1, rule)
        return fields

    def _means(self, tree: Tree, leaf: int) -> Floats:
        """By field, z, y and x."""
        sizes, cuts, count = tree.shape_at(tree.tiers[leaf]), tree.voxels(leaf)[::-1], len(self._fields)
        scales, faces = sizes / self.shape, [np.arange(cut.start, cut.stop + 1) for cut in cuts]
        low, high = (np.array([each[end] for each in faces]) / scales for end in (0, -1))
        totals = np.zeros((2 * count + 1, *(len(each) - 1 for each in faces[::-1])))
        for number in np.flatnonzero(np.all((self._lows < high) & (self._highs > low), axis=1)).tolist():
            edges = [each * scale for each, scale in zip(self._edges[number], scales, strict=True)]
            firsts = [np.searchsorted(edges[n][1:-1], faces[n][0], "right") for n in range(3)]
            cells = tuple(slice(firsts[n], np.searchsorted(edges[n][1:-1], faces[n][-1]) + 1) for n in range(3))
            is_leaf = self._mesh.is_leaf(number)[cells]
            values = np.array([field.in_grid(number)[cells] for field in self._fields])
            has_data = is_leaf & np.isfinite(values)
            terms = np.concatenate([np.where(has_data, values, 0), has_data, [is_leaf]])
            for n in 2, 1, 0:  # Each turn moves its axis to the end.
                shares = overlaps(faces[n], edges[n][cells[n].start : cells[n].stop + 1])
                terms = np.tensordot(terms, shares, (1 + n, 1))
            totals += terms
        sums, with_data, filled = totals[:count], totals[count:-1], totals[-1]
        if not self._allow_gaps and len(gaps := np.argwhere(filled < 1 - _ROUNDING)):
            raise self._mesh.gap_at(sizes, tree.places[leaf] * tree.block + gaps[0, ::-1])
        # Rounded edges leave slivers, which are neither data nor voids.
        has_data = with_data > np.reshape([_SLIVER if rule else 0.5 for rule in self._rules], (-1, 1, 1, 1))
        is_diluted = np.reshape([rule == "dilute" for rule in self._rules], (-1, 1, 1, 1))
        shares = np.where(is_diluted & (with_data < 1 - _SLIVER), 1, with_data)
        return np.asarray(np.divide(sums, shares, out=np.full_like(sums, np.nan), where=has_data))
