"""Resamples the grids of a spherical or cylindrical mesh on a box of cubes.

A voxel has the mean by volume of the cells in it, which does not depend on the box that is read. Cells are first shared
among thin rings around the z axis, and those among the voxels. So all geometry is worked out in two dimensions.
"""

from __future__ import annotations

import copy
import itertools
import math
import warnings
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..grid import Axis, Extent
from ..quantities import in_units
from .curved_sums import totals_within
from .edges import Coverage, require_curved_kept, require_edges
from .pasting import Floats, overlaps
from .polar import Shares
from .proof import Totals, by_field

Box = tuple[slice, ...]

TURN = 2 * math.pi
_MOST_VOXELS_A_SIDE = 1 << 16
ROOT_SIDE = 64  # Voxels of tier 0 along the box's longest side, unless it is thin.
MOST_OFF_A_FACE = 0.003  # The share of a grid's thickness by which the voxels may miss one of its faces.
_FEW_VOXELS = 8  # Along a side. The last must then end where the box does.
_LEAST_ACROSS_A_TUBE = 48
_MOST_USUAL_SIDE = 4096
_MOST_SIDE_AT_ONCE = 48
_MOST_VALUES_READ = 1 << 23
_THIN = 0.5  # Of a voxel. The default box tells of shells that are thinner.
_RING = 0.5  # A ring's width, in voxels. It is one voxel tall.


@dataclass
class CurvedGrid:
    edges: Sequence[Floats]  # Of r, theta and phi, rising. For a cylinder, z takes the place of theta.
    read: Callable[[Box], Floats]  # Indexed so too, and then by field. NaN where there is no data.
    is_leaf: Callable[[Box], Any] = lambda box: True  # False where finer cells cover these.
    is_cylindrical: bool = False
    is_own: Callable[[Box], Any] = lambda box: True  # The same, as the load's proof finds it.


def _surroundings(ends: Floats, width: float, is_cylindrical: bool) -> Iterator[CurvedGrid]:
    """Grids with no data, around a domain that has these ends of its edges."""
    polar = ends[1] + np.r_[-width, width] if is_cylindrical else [0, math.pi]
    around = np.array([[max(ends[0, 0] - width, 0), ends[0, 1] + width], polar, ends[2, 0] + np.r_[0, TURN]])
    for axis, side in itertools.product(range(3), range(2)):
        gap = np.sort([ends[axis, side], around[axis, side]])
        if gap[1] - gap[0] > 1e-12 * abs(gap).max():
            edges = [*ends[:axis], gap, *around[axis + 1 :]]
            yield CurvedGrid(edges, lambda box: np.full((1, 1, 1, 1), np.nan), is_cylindrical=is_cylindrical)


def _fitted(step: float, lengths: Floats, faces: Floats | None, is_root: bool) -> float:
    """A step no longer than this one, with which voxels end on the faces of a thin box, or on a cylinder's flat ones.

    Those `faces` are counted from the box's low one.
    """
    least, length = 0 if is_root else lengths.max() / _MOST_USUAL_SIDE, lengths.min()
    is_whole_height = faces is not None and np.allclose(faces, [0, lengths[2]], 0, 1e-6 * lengths[2])
    if is_root and faces is not None and not is_whole_height and 0 <= faces[0] < faces[1] <= lengths[2]:
        slack, steps = MOST_OFF_A_FACE * np.ptp(faces), (faces[1] / count for count in itertools.count(1))
        length = next(it for it in steps if abs(math.remainder(faces[0], it)) <= slack)
        length *= 2 ** max(math.floor(math.log2(step / length)), 0)  # A deeper tier may end there too.
    elif is_whole_height:
        length = lengths[2]
    elif length >= _FEW_VOXELS * step:
        length = step
    if length > least:
        step = float(length / math.ceil(length / step - 1e-6))
    # A tree never halves an axis of one voxel.
    while is_root and lengths.min() < step * (1 + 1e-6):
        step /= 2
    while not is_root and is_whole_height and lengths[0] < _LEAST_ACROSS_A_TUBE * step and step > 2 * least:
        step /= 2
    return step


class Cubes:
    """The voxels. By default they cover the whole grid, with two for each of its shells, but 64 to 1024 a side.

    The grid reaches out to `radius`. A cylinder has its own `heights`, the least and the greatest z. Those are the same
    in a run without z. Tier 0 of a tree has no count of `shells`.
    """

    def __init__(
        self, radius: float, shells: int | None, units: str, side: int | None, low: Any, high: Any, heights: Any = None
    ) -> None:
        is_flat = heights is not None and heights[0] == heights[1]
        heights = [0, 1e-9 * radius] if is_flat else heights
        usual = np.column_stack([[-radius, radius]] * 2 + [[-radius, radius] if heights is None else heights])
        start, end = (
            own if corner is None else np.array(in_units(corner, units, name, BadVolume), float)
            for corner, own, name in zip((low, high), usual, ("low", "high"), strict=True)
        )
        if start.shape != (3,) or end.shape != (3,) or not np.all(np.isfinite(end - start) & (start < end)):
            raise BadVolume("the box's corners are x, y, z, and the high one must lie above the low one")
        self.is_chosen = not (side is None and low is None and high is None)
        if side is not None and not 1 <= side <= _MOST_VOXELS_A_SIDE:
            raise BadVolume(f"the side is 1 to {_MOST_VOXELS_A_SIDE} voxels, not {side}")
        lengths = (end - start)[: 2 if is_flat else 3]
        step = float(np.max(end - start)) / (side or (min(max(2 * shells, 64), 1024) if shells else ROOT_SIDE))
        if not side:
            faces = None if heights is None or is_flat else np.subtract(heights, start[2])
            step = _fitted(step, lengths, faces, is_root=not shells)
        self.units, self.start, self.end, self.step = units, start, end, step
        self.shape = tuple(max(math.ceil(length / self.step - 1e-6), 1) for length in (end - start)[::-1])

    @property
    def axes(self) -> list[Axis]:
        return [Axis("xyz"[n], Extent(float(self.start[n]), self.step, self.units)) for n in (2, 1, 0)]

    def refined(self, tier: int) -> Cubes:
        return self.moved_to(self.start, self.step / 2**tier, [n << tier if n > 1 else 1 for n in self.shape[::-1]])

    def moved_to(self, start: Any, step: float, counts: Sequence[int]) -> Cubes:
        cubes = copy.copy(self)
        cubes.start, cubes.step, cubes.shape = np.array(start, float), step, tuple(counts)[::-1]
        return cubes

    @property
    def box(self) -> Floats:
        """Their low and their high corner."""
        return np.array([self.start, self.start + self.step * np.array(self.shape[::-1])])

    def contains(self, other: Cubes) -> bool:
        """The box that those were asked to cover."""
        (low, high), slack = self.box, 1e-6 * self.step
        return bool(np.all((low <= other.start + slack) & (high >= other.end - slack)))

    def totals_of(self, grids: Sequence[CurvedGrid], fields: int) -> list[Totals]:
        """Of the grids' own cells in their box. A volume is counted in these voxels."""
        low, high = self.box
        return totals_within(grids, low, high, self.step, fields)

    def centres(self, box: Box, is_cylindrical: bool) -> tuple[Floats, Floats, Floats]:
        """Their three coordinates, which broadcast to the box."""
        cuts = zip(box, self.start[::-1], strict=True)
        z, y, x = np.ix_(*(start + (np.arange(cut.start, cut.stop) + 0.5) * self.step for cut, start in cuts))
        across = np.hypot(x, y)
        upright = (across, z) if is_cylindrical else (np.sqrt(across**2 + z**2), np.arctan2(across, z))
        return *upright, np.arctan2(y, x)

    def rings(self, box: Box) -> range:
        """The numbers of those that meet it, counted from the z axis."""
        low, high = (
            self.start[:2] / self.step + [getattr(cut, end) for cut in box[:0:-1]] for end in ("start", "stop")
        )
        nearest, farthest = math.hypot(*np.clip(0, low, high)), math.hypot(*np.maximum(-low, high))
        return range(max(int(nearest / _RING) - 1, 0), int(farthest / _RING) + 2)

    def bounds(self, box: Box, is_cylindrical: bool) -> _Bounds:
        """With a margin, for the cells that share a ring with it."""
        low, high = (
            self.start + self.step * np.array([getattr(cut, end) for cut in box[::-1]]) for end in ("start", "stop")
        )
        middle, half = (low + high) / 2, (high - low) / 2 + self.step
        radial = slice(2 if is_cylindrical else 3)
        nearest, farthest = (math.hypot(*it[radial]) for it in (np.maximum(abs(middle) - half, 0), abs(middle) + half))

        def angle_seen(axes: slice) -> float:
            distance, radius = math.hypot(*middle[axes]), math.hypot(*half[axes])
            return math.asin(radius / distance) if radius < distance else math.inf

        theta, phi = math.atan2(math.hypot(*middle[:2]), middle[2]), math.atan2(middle[1], middle[0])
        return _Bounds(
            ((nearest + farthest) / 2, middle[2] if is_cylindrical else theta, phi),
            ((farthest - nearest) / 2, half[2] if is_cylindrical else angle_seen(slice(3)), angle_seen(slice(2))),
        )


@dataclass
class _Bounds:
    """Ranges of the three coordinates that hold a box."""

    middles: Sequence[float]
    reaches: Sequence[float]

    def meet(self, axis: int, lows: Floats, highs: Floats) -> npt.NDArray[np.bool_]:
        apart = (lows + highs) / 2 - self.middles[axis]
        apart = (apart + math.pi) % TURN - math.pi if axis == 2 else apart
        return np.asarray(abs(apart) <= self.reaches[axis] + (highs - lows) / 2)

    def cells_of(self, grid: CurvedGrid) -> Box:
        """A box that has all those which meet them. The grid must."""
        met = (np.flatnonzero(self.meet(axis, edges[:-1], edges[1:])) for axis, edges in enumerate(grid.edges))
        return tuple(slice(cells[0], cells[-1] + 1) if len(cells) else slice(0, 0) for cells in met)


def _ends_of(grids: Sequence[CurvedGrid]) -> Floats:
    return np.array([[edges[[0, -1]] for edges in grid.edges] for grid in grids])


def domain_of(grids: Sequence[CurvedGrid]) -> Floats:
    """By coordinate, the low and the high end."""
    ends = _ends_of(grids)
    return np.stack([ends[..., 0].min(axis=0), ends[..., 1].max(axis=0)], axis=1)


class Resampled:
    """Indexed [z][y][x]. The grids' outer edges may be off by `slack`, by axis."""

    def __init__(
        self, grids: Sequence[CurvedGrid], cubes: Cubes, edges: str | None, slack: Sequence[float] = (0, 0, 0)
    ) -> None:
        require_edges(edges)
        self._grids, self._cubes, self._edges, self._slack = grids, cubes, edges, slack
        self._is_cylindrical = grids[0].is_cylindrical
        self._unproven = grids
        self._shells = np.concatenate([[r[:-1], r[1:]] for r in (grid.edges[0] for grid in grids)], axis=1)
        if edges == "dilute":
            self._grids = [*grids, *_surroundings(domain_of(grids), 3 * cubes.step, self._is_cylindrical)]
        self._ends = _ends_of(self._grids)

    def warn_of_small_shells(self) -> None:
        """Unless the user has chosen the voxels."""
        step, units = self._cubes.step, f" {self._cubes.units}".rstrip()
        widths = self._shells[1] - self._shells[0]
        if not self._cubes.is_chosen and (small := self._shells[:, widths < _THIN * step]).size:
            warnings.warn(
                f"the shells from r = {small.min():.3g} to {small.max():.3g}{units} are up to "
                f"{step / widths.min():.0f} times thinner than a voxel, and are averaged. To see their detail, load a "
                "smaller box with --min and --max, or more voxels with --side (low=, high= and side=). --refined, or "
                "client.ingest for a mesh of yt's, keeps them all.",
                stacklevel=1,
            )

    def __getitem__(self, box: Box) -> Floats:
        """The first call reads all voxels, and raises BadVolume unless they add up to what the cells do."""
        if self._unproven:
            parts = self.coverages(tuple(slice(0, size) for size in self._cubes.shape))
            voxels = by_field([(Totals(), Totals()), *(it.totals(it.values(self._edges), 1) for _, (it,) in parts)])
            cure = "Choose smaller voxels with --side, or --min and --max (side=, low= and high=)."
            require_curved_kept("the field", self._cubes.totals_of(self._unproven, 1)[0], voxels, self._edges, cure)
            self._unproven = ()
        values = np.full([cut.stop - cut.start for cut in box], np.nan)
        for part, (coverage,) in self.coverages(tuple(box)):
            cuts = (
                slice(cut.start - whole.start, cut.stop - whole.start) for cut, whole in zip(part, box, strict=True)
            )
            values[tuple(cuts)] = coverage.values(self._edges)
        return values

    def coverages(self, box: Box, numbers: npt.NDArray[np.intp] | None = None) -> Iterator[tuple[Box, list[Coverage]]]:
        """For the parts of a box that meet these grids, by default any. Each has one for each field."""
        bounds, sides = self._cubes.bounds(box, self._is_cylindrical), [cut.stop - cut.start for cut in box]
        numbers = np.arange(len(self._grids)) if numbers is None else numbers
        for axis in range(3):
            numbers = numbers[bounds.meet(axis, *self._ends[numbers, axis].T)]
        if not len(numbers):
            return
        if max(sides) <= _MOST_SIDE_AT_ONCE:
            cells = [bounds.cells_of(self._grids[number]) for number in numbers]
            counts = [math.prod(cut.stop - cut.start for cut in some) for some in cells]
            in_rings = len(self._cubes.rings(box)) * sides[0] * max(phi.stop - phi.start for _, _, phi in cells)
            if max(sum(counts), in_rings) <= _MOST_VALUES_READ or max(sides) == 1:
                grids = zip((self._grids[number] for number in numbers), cells, counts, strict=True)
                if met := [_Cells(grid, some) for grid, some, count in grids if count]:
                    yield box, self._coverage(box, bounds, met)
                return
        axis = sides.index(max(sides))
        faces = box[axis].start, box[axis].start + sides[axis] // 2, box[axis].stop
        for ends in itertools.pairwise(faces):
            yield from self.coverages((*box[:axis], slice(*ends), *box[axis + 1 :]), numbers)

    def _coverage(self, box: Box, bounds: _Bounds, met: Sequence[_Cells]) -> list[Coverage]:
        centres, with_voids = self._cubes.centres(box, self._is_cylindrical), self._edges == "dilute"
        shape = max(cells.field_count for cells in met), *(cut.stop - cut.start for cut in box)
        holds_centre, totals = np.zeros(shape, bool), np.zeros((2 + with_voids, *shape))
        for cells in met:
            holds_centre |= cells.have_data_at(centres, self._slack)
            totals += cells.totals(self._cubes, box, bounds, with_voids)
        return list(map(Coverage, totals[0], totals[1], totals[2] if with_voids else [0] * shape[0], holds_centre))


class _Cells:
    """A box of one grid's cells."""

    def __init__(self, grid: CurvedGrid, box: Box) -> None:
        self._first_phi = grid.edges[2][0]
        self._edges = [edges[cut.start : cut.stop + 1] for edges, cut in zip(grid.edges, box, strict=True)]
        self._is_leaf, self._is_cylindrical = np.expand_dims(grid.is_leaf(box), -1), grid.is_cylindrical
        self._values = np.where(self._is_leaf, grid.read(box), np.nan)
        self.field_count = self._values.shape[-1]

    def have_data_at(self, places: Sequence[Floats], slack: Sequence[float]) -> npt.NDArray[np.bool_]:
        r, theta, phi = places
        start = self._first_phi - slack[2]
        is_held, cells = np.ones(np.broadcast(*places).shape, bool), []
        for along, edges, off in zip((r, theta, start + (phi - start) % TURN), self._edges, slack, strict=True):
            is_held &= (along >= edges[0] - off) & (along <= edges[-1] + off)
            cells.append(np.searchsorted(edges[1:-1], along, "right"))
        return np.asarray(is_held & np.moveaxis(np.isfinite(self._values)[tuple(cells)], -1, 0))

    def totals(self, cubes: Cubes, box: Box, bounds: _Bounds, with_voids: bool) -> Floats:
        """The sums, shares and voids of each field's Coverage."""
        (r, theta, phi), step, rings = self._edges, cubes.step, cubes.rings(box)
        z, y, x = (range(cut.start, cut.stop) for cut in box)
        has_data = np.isfinite(self._values)
        voids = [self._is_leaf & ~has_data] if with_voids else []
        terms = np.stack([np.where(has_data, self._values, 0), has_data, *voids], axis=-1)

        def meet_radii(inner: Floats, outer: Floats) -> npt.NDArray[np.bool_]:
            return bounds.meet(0, inner * step, outer * step)

        radii = _RING * np.arange(rings.start, rings.stop + 1)
        if self._is_cylindrical:
            layers = overlaps(np.arange(z.start, z.stop + 1), (theta - cubes.start[2]) / step)
            in_rings = np.tensordot(layers, np.tensordot(overlaps(radii**2, (r / step) ** 2) / 2, terms, 1), (1, 1))
        else:
            upright = Shares(r / step, theta, meet_radii, partial(bounds.meet, 1), is_revolved=True)
            in_rings = upright.summed(terms, (cubes.start[2] / step, 1, z), (0, _RING, rings))  # By z, ring and phi.
        flat = Shares(radii, phi, np.less, partial(bounds.meet, 2), is_revolved=False)
        per_area = np.moveaxis(in_rings, 0, 2) / (np.diff(radii**2) / 2)[:, None, None, None, None]
        return flat.summed(per_area, (cubes.start[0] / step, 1, x), (cubes.start[1] / step, 1, y)).T
