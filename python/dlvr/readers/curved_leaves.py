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
from .edges import require_curved_kept, rules_for
from .pasting import Floats, Indices, Mask
from .proof import Totals, by_field
from .shells import MOST_OFF_A_FLAT_FACE, TURN, Cubes, CurvedGrid, Resampled, domain_of

if TYPE_CHECKING:
    from .yt_field import Field

_ROUNDING = 1e-6
_JOBS_A_PROCESS = 16
_CURE = "A deeper --max-tier, or a smaller box with --min and --max, gives smaller voxels (max_tier=, low= and high=)."

# A voxel at the grid's edge counts whole or not at all. To keep the volume to 1%, there are at least so many there.
_ACROSS_THE_GRID, _ALONG_THE_OUTER_RADIUS, _ALONG_THE_INNER_RADIUS = 12, 24, 10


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


def _is_coarse_at_edge(grids: Sequence[CurvedGrid], domain: Floats, extents: Floats, cubes: Cubes) -> Mask:
    """Which of these boxes meet a face of the domain that needs smaller voxels, however large its cells are."""
    (inner, outer), (south, north), (first, last) = domain
    is_cylindrical, step = grids[0].is_cylindrical, cubes.step * (1 - _ROUNDING)
    first_shell = min(grid.edges[0][1] for grid in grids)
    arcs = np.maximum(extents[0, 0], first_shell) / _ACROSS_THE_GRID
    faces = [(0, outer, min((outer - inner) / _ACROSS_THE_GRID, outer / _ALONG_THE_OUTER_RADIUS))]
    if inner * _ALONG_THE_INNER_RADIUS > first_shell:
        faces.append((0, inner, min((outer - inner) / _ACROSS_THE_GRID, inner / _ALONG_THE_INNER_RADIUS)))
    for end in south, north:
        if not is_cylindrical and abs(math.sin(end)) > _ROUNDING:
            faces.append((1, end, arcs * (north - south)))
        elif is_cylindrical and cubes.shape[0] > 1:
            off = abs(math.remainder(end - cubes.start[2], cubes.step))
            faces.append((1, end, 0 if off > MOST_OFF_A_FLAT_FACE * (north - south) else math.inf))
    if last - first < TURN * (1 - _ROUNDING):
        faces += [(2, end, arcs * (last - first)) for end in (first, last)]

    def meets(axis: int, low: float, high: float) -> Mask:
        apart = extents[axis].mean(axis=0) - (low + high) / 2
        apart = (apart + math.pi) % TURN - math.pi if axis == 2 else apart
        return np.asarray(abs(apart) <= (np.ptp(extents[axis], axis=0) + high - low) / 2)

    is_coarse = np.any([meets(axis, end, end) & (step > longest) for axis, end, longest in faces], axis=0)
    return np.asarray(is_coarse & np.all([meets(axis, *ends) for axis, ends in enumerate(domain)], axis=0))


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
        domain = domain_of(self._grids)

        def split(tier: int, places: Indices) -> Mask:
            cubes = self._cubes.refined(tier)
            corners = places * block, np.minimum(places * block + block, cubes.shape[::-1])
            lows, highs = (cubes.start + cubes.step * it for it in corners)
            extents = _extents(lows, highs, self._grids[0].is_cylindrical)
            is_split = _is_coarse_at_edge(self._grids, domain, extents, cubes)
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
