"""Resamples the grids of a spherical mesh on a box of cubes.

A voxel has the value of the cell that holds its centre. Where cells are less than half a voxel wide, that would skip
most of them, so there it has the mean by volume of the cells in it. Its value does not depend on the box that is read.
"""

from __future__ import annotations

import itertools
import math
import warnings
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..grid import Axis, Extent
from ..quantities import in_units

Floats = npt.NDArray[np.float64]
Box = tuple[slice, ...]

TURN = 2 * math.pi
_MOST_VOXELS_A_SIDE = 1 << 16
_MOST_SIDE_AT_ONCE = 48
_MOST_VALUES_READ = 1 << 23
_SMALL = 0.5  # Of a voxel. Where a cell is narrower, all cells are cut into parts, and those are averaged.
_WIDEST_PART = 0.75  # Of a voxel,
_WIDEST_ANGLE = 1 / 6  # and of its own radius: near the centre a few voxels may hold most of the mass.


@dataclass
class SphericalGrid:
    edges: Sequence[Floats]  # Of r, theta and phi, rising.
    read: Callable[[Box], Floats]  # Indexed so too. NaN where there is no data, or finer cells cover these.


class Cubes:
    """The voxels. By default they cover the whole sphere, with two for each of its shells, but 64 to 1024 a side."""

    def __init__(self, radius: float, shells: int, units: str, side: int | None, low: Any, high: Any) -> None:
        start, end = (
            np.full(3, sign * radius) if corner is None else np.array(in_units(corner, units, name, BadVolume), float)
            for corner, sign, name in ((low, -1, "low"), (high, 1, "high"))
        )
        if start.shape != (3,) or end.shape != (3,) or not np.all(np.isfinite(end - start) & (start < end)):
            raise BadVolume("the box's corners are x, y, z, and the high one must lie above the low one")
        self.is_chosen = not (side is None and low is None and high is None)
        side = min(max(2 * shells, 64), 1024) if side is None else side
        if not 1 <= side <= _MOST_VOXELS_A_SIDE:
            raise BadVolume(f"the side is 1 to {_MOST_VOXELS_A_SIDE} voxels, not {side}")
        self.units, self.start, self.step = units, start, float(np.max(end - start)) / side
        self.shape = tuple(max(math.ceil(length / self.step - 1e-6), 1) for length in (end - start)[::-1])
        self.axes = [Axis("xyz"[n], Extent(float(start[n]), self.step, units)) for n in (2, 1, 0)]

    def centres(self, box: Box) -> tuple[Floats, Floats, Floats]:
        """Their r, theta and phi. The last lacks the axis of z."""
        cuts = zip(box, self.start[::-1], strict=True)
        z, y, x = np.ix_(*(start + (np.arange(cut.start, cut.stop) + 0.5) * self.step for cut, start in cuts))
        across = np.hypot(x, y)
        return np.sqrt(across**2 + z**2), np.arctan2(across, z), np.arctan2(y, x)[0]

    def bounds(self, box: Box) -> _Bounds:
        """With a margin, for the parts of cells that reach into it."""
        low, high = (
            self.start + self.step * np.array([getattr(cut, end) for cut in box[::-1]]) for end in ("start", "stop")
        )
        middle, half = (low + high) / 2, (high - low) / 2 + self.step / 2
        nearest, farthest = math.hypot(*np.maximum(abs(middle) - half, 0)), math.hypot(*abs(middle) + half)

        def angle_seen(axes: slice) -> float:
            distance, radius = math.hypot(*middle[axes]), math.hypot(*half[axes])
            return math.asin(radius / distance) if radius < distance else math.inf

        theta, phi = math.atan2(math.hypot(*middle[:2]), middle[2]), math.atan2(middle[1], middle[0])
        return _Bounds(
            ((nearest + farthest) / 2, theta, phi),
            ((farthest - nearest) / 2, angle_seen(slice(3)), angle_seen(slice(2))),
        )


@dataclass
class _Bounds:
    """Ranges of r, theta and phi that hold a box."""

    middles: Sequence[float]
    reaches: Sequence[float]

    def meet(self, axis: int, lows: Floats, highs: Floats) -> npt.NDArray[np.bool_]:
        apart = (lows + highs) / 2 - self.middles[axis]
        apart = (apart + math.pi) % TURN - math.pi if axis == 2 else apart
        return np.asarray(abs(apart) <= self.reaches[axis] + (highs - lows) / 2)

    def cells_of(self, grid: SphericalGrid) -> Box:
        """A box that has all those which meet them. The grid must."""
        met = (np.flatnonzero(self.meet(axis, edges[:-1], edges[1:])) for axis, edges in enumerate(grid.edges))
        return tuple(slice(cells[0], cells[-1] + 1) if len(cells) else slice(0, 0) for cells in met)


def _cut(edges: Floats, longest: Any) -> tuple[npt.NDArray[np.intp], Floats, Floats]:
    """Cuts each cell into equal parts. Gives each part's cell, and its ends."""
    widths = np.diff(edges)
    counts = np.maximum(np.ceil(widths / longest), 1).astype(np.intp)
    cells = np.repeat(np.arange(len(widths)), counts)
    steps, nth = (widths / counts)[cells], np.arange(len(cells)) - (np.cumsum(counts) - counts)[cells]
    return cells, edges[cells] + nth * steps, edges[cells] + (nth + 1) * steps


class Resampled:
    """Indexed [z][y][x]. Of grids that overlap, the later holds. Their outer edges may be off by `slack`, by axis."""

    def __init__(self, grids: Sequence[SphericalGrid], cubes: Cubes, slack: Sequence[float] = (0, 0, 0)) -> None:
        self._grids, self._cubes, self._slack = grids, cubes, slack
        self._ends = np.array([[edges[[0, -1]] for edges in grid.edges] for grid in grids])

    def warn_of_small_shells(self) -> None:
        """Unless the user has chosen the voxels."""
        step, units = self._cubes.step, f" {self._cubes.units}".rstrip()
        shells = np.concatenate([[r[:-1], r[1:]] for r in (grid.edges[0] for grid in self._grids)], axis=1)
        widths = shells[1] - shells[0]
        if not self._cubes.is_chosen and (small := shells[:, widths < _SMALL * step]).size:
            warnings.warn(
                f"the shells from r = {small.min():.3g} to {small.max():.3g}{units} are up to "
                f"{step / widths.min():.0f} times thinner than a voxel, and are averaged. To see their detail, load a "
                "smaller box with --min and --max, or more voxels with --side (low=, high= and side=).",
                stacklevel=1,
            )

    def __getitem__(self, box: Box) -> Floats:
        return self._read(tuple(box), np.arange(len(self._grids)))

    def _read(self, box: Box, numbers: npt.NDArray[np.intp]) -> Floats:
        bounds, sides = self._cubes.bounds(box), [cut.stop - cut.start for cut in box]
        for axis in range(3):
            numbers = numbers[bounds.meet(axis, *self._ends[numbers, axis].T)]
        if not len(numbers):
            return np.full(sides, np.nan)
        if max(sides) <= _MOST_SIDE_AT_ONCE:
            cells = [bounds.cells_of(self._grids[number]) for number in numbers]
            counts = [math.prod(cut.stop - cut.start for cut in some) for some in cells]
            if sum(counts) <= _MOST_VALUES_READ or max(sides) == 1:
                met = zip((self._grids[number] for number in numbers), cells, counts, strict=True)
                return self._from_cells(box, bounds, [_Cells(grid, some) for grid, some, count in met if count])
        axis = sides.index(max(sides))
        faces = box[axis].start, box[axis].start + sides[axis] // 2, box[axis].stop
        halves = ((*box[:axis], slice(*ends), *box[axis + 1 :]) for ends in itertools.pairwise(faces))
        return np.concatenate([self._read(half, numbers) for half in halves], axis)

    def _from_cells(self, box: Box, bounds: _Bounds, met: Sequence[_Cells]) -> Floats:
        centres = self._cubes.centres(box)
        values = np.full(centres[0].shape, np.nan)
        for cells in met:
            cells.sample(centres, self._slack, values)
        step = self._cubes.step
        if not (radii := [radius for cells in met for radius in cells.radii_of_small(step)]):
            return values
        # All parts that share a voxel with a small cell lie within this range of radii.
        near = _Bounds([(min(radii) + max(radii)) / 2], [(max(radii) - min(radii)) / 2 + 3 * step])
        means = _Means(self._cubes, box)
        for cells in met:
            for parts in cells.parts(bounds, near, step):
                means.add(parts)
        return means.in_place_of(values)


@dataclass
class _Parts:
    """A thin shell of parts of cells. The arrays broadcast to a row for each theta, and a column for each phi."""

    centres: Sequence[Floats]  # z, y and x.
    widths: Sequence[Floats]  # Of the upright box that has the same spread along z, y and x.
    volumes: Floats
    values: Floats
    is_of_small_cell: npt.NDArray[np.bool_]


class _Means:
    """By volume, in a box of voxels. A part is shared among the up to eight that its box meets."""

    def __init__(self, cubes: Cubes, box: Box) -> None:
        self._cubes, self._box = cubes, box
        self._shape = tuple(cut.stop - cut.start + 2 for cut in box)  # With a rim, for the shares that fall outside.
        self._sums, self._volumes, self._small = np.zeros((3, math.prod(self._shape)))

    def add(self, parts: _Parts) -> None:
        step, counts = self._cubes.step, np.isfinite(parts.values)
        lowest, lower_shares = np.zeros(counts.shape, np.intp), []
        for centre, width, start, cut, size in zip(
            parts.centres, parts.widths, self._cubes.start[::-1], self._box, self._shape, strict=True
        ):
            low = (centre - width / 2 - start) / step
            voxel = np.floor(low).astype(np.intp)
            lower_shares.append(np.minimum((voxel + 1 - low) * step / width, 1))
            counts &= (voxel >= cut.start - 1) & (voxel < cut.stop)
            lowest = lowest * size + (voxel - cut.start + 1)
        if not counts.any():
            return
        voxels, volumes = lowest[counts][None], parts.volumes[counts][None]
        for axis, lower in enumerate(np.broadcast_to(shares, counts.shape)[counts] for shares in lower_shares):
            voxels = np.concatenate([voxels, voxels + math.prod(self._shape[axis + 1 :])])
            volumes = np.concatenate([volumes * lower, volumes * (1 - lower)])
        first = voxels.min()
        for total, factor in (
            (self._sums, parts.values[counts]),
            (self._volumes, 1),
            (self._small, parts.is_of_small_cell[counts]),
        ):
            binned = np.bincount((voxels - first).ravel(), (volumes * factor).ravel())
            total[first : first + len(binned)] += binned

    def in_place_of(self, at_centres: Floats) -> Floats:
        """Where there are small cells. A voxel has data if its centre or most of it has, as around a small hole."""
        totals = self._sums, self._volumes, self._small
        sums, volumes, small = (total.reshape(self._shape)[1:-1, 1:-1, 1:-1] for total in totals)
        is_averaged = (small > 0) & (np.isfinite(at_centres) | (volumes > self._cubes.step**3 / 2))
        return np.divide(sums, volumes, out=at_centres, where=is_averaged)


class _Cells:
    """A box of one grid's cells."""

    def __init__(self, grid: SphericalGrid, box: Box) -> None:
        self._grid_edges, self._box = grid.edges, box
        self._edges = [edges[cut.start : cut.stop + 1] for edges, cut in zip(grid.edges, box, strict=True)]
        self._values = grid.read(box)

    def sample(self, centres: Sequence[Floats], slack: Sequence[float], values: Floats) -> None:
        """Sets the values at those of these places that its cells hold."""
        r, theta, phi = centres
        start = self._grid_edges[2][0] - slack[2]
        is_held, cells = np.ones(values.shape, bool), []
        for places, edges, off in zip((r, theta, start + (phi - start) % TURN), self._edges, slack, strict=True):
            is_held &= (places >= edges[0] - off) & (places <= edges[-1] + off)
            cells.append(np.searchsorted(edges[1:-1], places, "right"))
        np.copyto(values, self._values[tuple(cells)], where=is_held)

    def radii_of_small(self, voxel: float) -> list[float]:
        """The least and the greatest of the shells that have cells which are small beside such a voxel, if any has."""
        r, angle = self._edges[0], min(np.diff(edges).min() for edges in self._edges[1:])
        shells = np.flatnonzero(np.minimum(np.diff(r), r[1:] * angle) < _SMALL * voxel)
        return [r[shells[0]], r[shells[-1] + 1]] if len(shells) else []

    def parts(self, bounds: _Bounds, near: _Bounds, voxel: float) -> Iterator[_Parts]:
        """Those that meet the bounds, and the radii that are `near`."""
        r, theta, phi = self._edges
        shells, inner, outer = _cut(r, np.minimum(_WIDEST_PART * voxel, _WIDEST_ANGLE * r[1:]))
        for part in np.flatnonzero(bounds.meet(0, inner, outer) & near.meet(0, inner, outer)):
            shell, radius = shells[part], (inner[part] + outer[part]) / 2
            widest = min(_WIDEST_PART * voxel / outer[part], _WIDEST_ANGLE)
            cuts = enumerate((_cut(theta, widest), _cut(phi, widest)), 1)
            (rings, north, south), (wedges, west, east) = (
                [each[bounds.meet(axis, *cut[1:])] for each in cut] for axis, cut in cuts
            )
            polar, azimuth = (north + south)[:, None] / 2, (west + east) / 2
            up, out, sines, cosines = np.cos(polar), np.sin(polar), np.sin(azimuth), np.cos(azimuth)
            deep, tall, broad = (
                outer[part] - inner[part],
                radius * (south - north)[:, None],
                radius * out * (east - west),
            )
            outward = np.hypot(deep * out, tall * up)
            angles = np.minimum.outer(np.diff(theta)[rings], np.diff(phi)[wedges])
            yield _Parts(
                (radius * up, radius * out * sines, radius * out * cosines),
                (
                    np.hypot(deep * up, tall * out),
                    np.hypot(outward * sines, broad * cosines),
                    np.hypot(outward * cosines, broad * sines),
                ),
                (outer[part] ** 3 - inner[part] ** 3) / 3 * np.outer(np.cos(north) - np.cos(south), east - west),
                self._values[shell][np.ix_(rings, wedges)],
                np.minimum(r[shell + 1] - r[shell], r[shell + 1] * angles) < _SMALL * voxel,
            )
