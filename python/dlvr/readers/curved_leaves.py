"""Spherical and cylindrical grids as the leaves of a tree, whose voxels are no larger than the cells there."""

from __future__ import annotations

import math
import warnings
from collections.abc import Sequence

import numpy as np

from ..encoding import ValueRange
from ..processes import in_processes
from ..tiers import Tiers
from ..tree import Splitter, Tree
from ..volume import Volume
from .edges import balance_of, imbalance, require_balanced
from .pasting import Floats, Indices, Mask
from .shells import TURN, Cubes, CurvedGrid, Resampled

ROOT_SIDE = 64  # Voxels of tier 0 along the box's longest side.

_ROUNDING = 1e-6
_JOBS_A_PROCESS = 16


def _least_in(widths: Floats, firsts: Indices, stops: Indices) -> Floats:
    """Of each of these runs, none of which is empty."""
    runs, rows = np.unique(firsts * (len(widths) + 1) + stops, return_inverse=True)
    ends = np.column_stack(np.divmod(runs, len(widths) + 1)).ravel()
    return np.asarray(np.minimum.reduceat(np.append(widths, 0), ends)[::2][rows])


def _extents(lows: Floats, highs: Floats, is_cylindrical: bool) -> Floats:
    """For boxes with these corners: the least and the greatest of each of the three coordinates, by box."""
    nearest, farthest = np.clip(0, lows, highs), np.maximum(-lows, highs)
    across = np.hypot(*nearest[:, :2].T), np.hypot(*farthest[:, :2].T)
    middle = np.arctan2(*(lows + highs)[:, 1::-1].T)
    angles = [np.arctan2(y[:, 1], x[:, 0]) - middle for x in (lows, highs) for y in (lows, highs)]
    turns = (np.array(angles) + math.pi) % TURN - math.pi
    phi = np.where(across[0] > 0, middle + np.array([turns.min(axis=0), turns.max(axis=0)]), np.c_[[0, TURN]])
    if is_cylindrical:
        return np.array([across, (lows[:, 2], highs[:, 2]), phi])
    theta = [np.arctan2(radius, corner[:, 2]) for radius in across for corner in (lows, highs)]
    radii = np.linalg.norm(nearest, axis=1), np.linalg.norm(farthest, axis=1)
    return np.array([radii, (np.min(theta, axis=0), np.max(theta, axis=0)), phi])


def _has_smaller_cells(grid: CurvedGrid, extents: Floats, size: float) -> Indices:
    """Which of these boxes meet a cell that is smaller. An angle counts as the arc at the cell's outer radius."""
    r, polar, phi = grid.edges
    apart = (extents[2].mean(axis=0) - (phi[0] + phi[-1]) / 2 + math.pi) % TURN - math.pi
    is_met = abs(apart) <= (extents[2, 1] - extents[2, 0] + phi[-1] - phi[0]) / 2
    for (low, high), edges in zip(extents, (r, polar), strict=False):
        is_met &= (low < edges[-1]) & (high > edges[0])
    if not len(rows := np.flatnonzero(is_met)):
        return rows
    shells, cones = (
        (np.searchsorted(edges[1:-1], low[rows], "right"), np.searchsorted(edges[1:-1], high[rows]) + 1)
        for (low, high), edges in zip(extents, (r, polar), strict=False)
    )
    radius = r[shells[0] + 1]
    heights = _least_in(np.diff(polar), *cones) * (1 if grid.is_cylindrical else radius)
    return rows[np.minimum(_least_in(np.diff(r), *shells), np.minimum(heights, radius * np.diff(phi).min())) < size]


class CurvedLeaves:
    """A LeafMesh, whose grids give all its fields. `cubes` are the voxels of tier 0.

    `are_densities` tells which fields have an integral to keep. If that is not known, all must keep it or be refused.
    """

    blocks: Sequence[int] = 16, 32

    def __init__(
        self,
        grids: Sequence[CurvedGrid],
        cubes: Cubes,
        edges: str | None,
        are_densities: Sequence[bool] | None = None,
        slack: Sequence[float] = (0, 0, 0),
    ) -> None:
        self._grids, self._cubes, self._edges, self._are_densities, self._slack = (
            grids,
            cubes,
            edges,
            are_densities,
            slack,
        )
        self.shape: Sequence[int] = cubes.shape[::-1]
        self.place = {"origin": cubes.start.tolist(), "spacing": [cubes.step] * 3, "length_units": cubes.units}

    def splitter(self, block: int) -> Splitter:
        def split(tier: int, places: Indices) -> Mask:
            cubes = self._cubes.refined(tier)
            corners = places * block, np.minimum(places * block + block, cubes.shape[::-1])
            lows, highs = (cubes.start + cubes.step * it for it in corners)
            extents = _extents(lows, highs, self._grids[0].is_cylindrical)
            is_split = np.zeros(len(places), bool)
            for grid in self._grids:
                is_split[_has_smaller_cells(grid, extents, cubes.step * (1 - _ROUNDING))] = True
            return is_split

        return split

    def read(self, tree: Tree, volumes: Sequence[Volume], leaves: range, processes: int) -> list[Tiers]:
        """It makes all leaves, since only all of them show whether the mass is kept."""
        fields = [Tiers(tree) for _ in volumes]
        rules = self._rules(self._edges, len(volumes))
        ranges, balances = self._fill(fields, volumes, rules, processes)
        if self._are_densities is None:
            require_balanced(balances[0], self._edges, "")
        elif not self._edges:
            densities = zip(volumes, balances, self._are_densities, strict=True)
            errors = [(volume, imbalance(balance[:2])) for volume, balance, is_one in densities if is_one]
            if spoilt := next((f"{it.field} of {it.name} {error}" for it, error in errors if error), ""):
                warnings.warn(
                    f"whole voxels at the grid's edge would make the integral of {spoilt}. So the densities there "
                    "count the outside as empty, which keeps their integrals and lowers their least values.",
                    stacklevel=1,
                )
                ranges = self._fill(fields, volumes, self._rules("dilute", len(volumes)), processes)[0]
        for volume, found in zip(volumes, ranges, strict=True):
            volume.require_kept_by_float32(found)
        return fields

    def _rules(self, edges: str | None, count: int) -> list[str | None]:
        if edges == "dilute" and self._are_densities and any(self._are_densities):
            return ["dilute" if is_density else "fill" for is_density in self._are_densities]
        return [edges] * count

    def _fill(
        self, fields: Sequence[Tiers], volumes: Sequence[Volume], rules: Sequence[str | None], processes: int
    ) -> tuple[list[ValueRange], Floats]:
        tree, edges = fields[0].tree, "dilute" if "dilute" in rules else None
        tiers = [self._cubes.refined(tier) for tier in range(tree.finest_tier + 1)]
        voxels = [Resampled(self._grids, cubes, edges, self._slack) for cubes in tiers]

        def fill(leaves: Indices) -> tuple[list[ValueRange], Floats]:
            ranges, balances = [ValueRange() for _ in fields], np.zeros((len(fields), 4))
            for leaf in leaves.tolist():
                box, tier = tree.voxels(leaf), tree.tiers[leaf]
                for field in fields:
                    field.values[leaf] = np.nan
                for part, coverages in voxels[tier].coverages(box):
                    within = tuple(
                        slice(cut.start - own.start, cut.stop - own.start) for cut, own in zip(part, box, strict=True)
                    )
                    for number, coverage in enumerate(coverages):
                        values = coverage.values(rules[number])
                        balances[number] += balance_of(coverage, values, 1 / math.prod(map(float, tiers[tier].shape)))
                        fields[number].values[leaf][within] = volumes[number].converted(values, ranges[number])
            return ranges, balances

        found = in_processes(fill, np.array_split(np.arange(len(tree)), _JOBS_A_PROCESS * processes), processes)
        ranges = [ValueRange.around(some[number] for some, _ in found) for number in range(len(fields))]
        return ranges, np.sum([balances for _, balances in found], axis=0)
