"""Spherical and cylindrical grids as the leaves of a tree, whose voxels are no larger than the cells there."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np

from ..encoding import ValueRange
from ..processes import in_processes
from ..tiers import Tiers
from ..tree import Splitter, Tree
from ..volume import Volume
from .curved_faces import Faces
from .edges import require_curved_kept, rules_for
from .pasting import Floats, Indices, Mask
from .proof import Totals, by_field
from .shells import TURN, Cubes, CurvedGrid, Resampled

if TYPE_CHECKING:
    from .yt_field import Field

_ROUNDING = 1e-6
_JOBS_A_PROCESS = 16
_CURE = "If you gave --max-tier (max_tier=), raise it. If the box only grazes the grid, choose another."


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
    """A LeafMesh, whose grids give all its fields. `cubes` are the voxels of tier 0. A plain array has no `fields`."""

    blocks: Sequence[int] = 16, 32

    def __init__(
        self,
        grids: Sequence[CurvedGrid],
        cubes: Cubes,
        edges: str | None,
        fields: Sequence[Field] = (),
        slack: Sequence[float] = (0, 0, 0),
    ) -> None:
        self._grids, self._cubes, self._slack = grids, cubes, slack
        self._rules = rules_for(edges, [field.is_per_volume for field in fields] or [False])
        # The cells that lack a gradient's neighbours are no edge of the grid's, and only its resampling is proven.
        self._have_rims = [bool(field.reach) for field in fields] or [False]
        self.shape: Sequence[int] = cubes.shape[::-1]
        self.place = {"origin": cubes.start.tolist(), "spacing": [cubes.step] * 3, "length_units": cubes.units}

    def splitter(self, block: int) -> Splitter:
        faces = Faces(self._grids)

        def split(tier: int, places: Indices) -> Mask:
            cubes = self._cubes.refined(tier)
            corners = places * block, np.minimum(places * block + block, cubes.shape[::-1])
            lows, highs = (cubes.start + cubes.step * it for it in corners)
            extents = _extents(lows, highs, self._grids[0].is_cylindrical)
            is_split = faces.need_smaller_voxels(extents, cubes)
            for grid in self._grids:
                is_split[_has_smaller_cells(grid, extents, cubes.step * (1 - _ROUNDING))] = True
            return is_split

        return split

    def read(self, tree: Tree, volumes: Sequence[Volume], processes: int) -> list[Tiers]:
        fields, edges = [Tiers(tree) for _ in volumes], "dilute" if "dilute" in self._rules else None
        tiers = [self._cubes.refined(tier) for tier in range(tree.finest_tier + 1)]
        voxels = [Resampled(self._grids, cubes, edges, self._slack) for cubes in tiers]

        def fill(leaves: Indices) -> tuple[list[ValueRange], list[list[Totals]]]:
            ranges, totals = [ValueRange() for _ in fields], [[Totals(), Totals()] for _ in fields]
            for leaf in leaves.tolist():
                box, tier = tree.voxels(leaf), tree.tiers[leaf]
                for field in fields:
                    field.values[leaf] = np.nan
                for part, coverages in voxels[tier].coverages(box):
                    within = tuple(
                        slice(cut.start - own.start, cut.stop - own.start) for cut, own in zip(part, box, strict=True)
                    )
                    for number, coverage in enumerate(coverages):
                        values = coverage.values(self._rules[number])
                        totals[number] = by_field([totals[number], coverage.totals(values, tree.voxel_volume(tier))])
                        fields[number].values[leaf][within] = volumes[number].converted(values, ranges[number])
            return ranges, totals

        found = in_processes(fill, np.array_split(np.arange(len(tree)), _JOBS_A_PROCESS * processes), processes)
        cells = self._cubes.totals_of(self._grids, len(fields))
        for number, volume in enumerate(volumes):
            rule = "fill" if self._have_rims[number] else self._rules[number]
            saved = by_field([totals[number] for _, totals in found])
            require_curved_kept(volume.field or "the field", cells[number], saved, rule, _CURE)
            volume.require_kept_by_float32(ValueRange.around(ranges[number] for ranges, _ in found))
        return fields
