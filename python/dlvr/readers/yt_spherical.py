"""The grids of a spherical yt dataset, which may be refined or stretched, resampled on a box of cubes."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np

from ..errors import BadVolume
from .spherical import Cubes, Floats, wrapped


class SphericalGrids:
    """A voxel has the value of the finest cell that holds its centre."""

    dtype = np.dtype(np.float64)

    def __init__(
        self, dataset: Any, field: Any, cubes: Cubes, units: str | None, parameters: Mapping[str, Any], allow_gaps: bool
    ) -> None:
        from .yt_cells import reach_of

        self._dataset, self._cubes, self._parameters, self._allow_gaps = dataset, cubes, parameters, allow_gaps
        self._axes = [dataset.coordinates.axis_id[name] for name in ("r", "theta", "phi")]
        self._grids = sorted(dataset.index.grids, key=lambda grid: grid.Level)
        self._edges = np.array([[grid.LeftEdge.d, grid.RightEdge.d] for grid in self._grids])[..., self._axes]
        self.shape = cubes.shape
        (self.field,) = dataset.all_data()._determine_fields(field)
        self._reach = reach_of(dataset, self.field)
        if (first := self._values_in(self._grids[0])).shape != tuple(self._grids[0].ActiveDimensions):
            raise BadVolume(f"{self.field} has not one value for each cell. Choose a scalar at the cells' centres.")
        self.units = first.to(units).units if units else first.units

    def __getitem__(self, key: tuple[slice, ...]) -> Floats:
        r, theta, phi = self._cubes.centres(key)
        start, end = self._dataset.domain_left_edge.d[self._axes], self._dataset.domain_right_edge.d[self._axes]
        r *= self._dataset.quan(1, self._cubes.units).to_value("code_length")
        places = np.array(np.broadcast_arrays(r, theta, wrapped(phi, start[2]))).reshape(3, -1)
        for angle in (n for n in (1, 2) if self._axes[n] >= self._dataset.dimensionality):
            places[angle] = (
                start[angle] + end[angle]
            ) / 2  # The run is the same all round, whatever width yt gives it.
        # A pole or a seam may lie just beyond the domain's rounded edges.
        slack = np.array([0, 1e-6, 1e-6])[:, None]
        inside = np.flatnonzero(np.all((places >= start[:, None] - slack) & (places < end[:, None] + slack), axis=0))
        values, is_filled = self._at(np.clip(places.take(inside, 1), start[:, None] + slack, end[:, None] - slack))
        if not (self._allow_gaps or is_filled.all()):
            raise BadVolume("yt's cells do not fill the domain. If that is meant, give allow_gaps=True to from_yt.")
        voxels = np.full(r.shape, np.nan)
        voxels.flat[inside] = values
        return voxels

    def _at(self, places: Floats) -> tuple[Floats, Any]:
        """`places` has a row for each of r, theta and phi."""
        values, is_filled = np.full(places.shape[1], np.nan), np.zeros(places.shape[1], bool)
        for grid, held in self._holding(places, np.arange(places.shape[1]), np.arange(len(self._grids))):
            cells = (self._cells_of(grid, axis, places[self._axes.index(axis)][held]) for axis in range(3))
            values[held], is_filled[held] = self._values_in(grid).to_value(self.units)[tuple(cells)], True
        return values, is_filled

    def _holding(self, places: Floats, chosen: Any, grids: Any) -> Iterator[tuple[Any, Any]]:
        """Which of the chosen places each of these grids holds, a coarser one first. It halves both while it can."""
        lows, highs = self._edges[grids].transpose(1, 2, 0)
        for axis in range(3) if len(chosen) else ():
            cut = np.sort(lows[axis])[len(grids) // 2]
            below, above = lows[axis] < cut, highs[axis] > cut
            if not (below.all() or above.all()):
                is_below = places[axis][chosen] < cut
                yield from self._holding(places, chosen[is_below], grids[below])
                yield from self._holding(places, chosen[~is_below], grids[above])
                return
        own = places.take(chosen, 1)
        for number in grids if len(chosen) else ():
            low, high = self._edges[number, :, :, None]
            # Neighbours' edges may differ by rounding.
            if len(held := chosen[np.all((own >= low) & (own < high + 1e-12 * abs(high)), axis=0)]):
                yield self._grids[number], held

    @staticmethod
    def _cells_of(grid: Any, axis: int, places: Floats) -> Any:
        is_stretched = hasattr(grid, "cell_widths")
        widths = grid.cell_widths[axis] if is_stretched else np.full(grid.ActiveDimensions[axis], grid.dds.d[axis])
        return np.searchsorted(grid.LeftEdge.d[axis] + np.cumsum(np.asarray(widths))[:-1], places, "right")

    def _values_in(self, grid: Any) -> Any:
        """It leaves the grid as it was. For neighbours beyond the ends of r and theta, yt takes the other end's."""
        before = grid.field_parameters, grid.field_data
        grid.field_parameters, grid.field_data = before[0] | dict(self._parameters), type(before[1])()
        try:
            values = grid[self.field]
        finally:
            grid.field_parameters, grid.field_data = before
        for axis in self._axes[:2] if self._reach and values.ndim == 3 else ():
            gaps = grid.LeftEdge - self._dataset.domain_left_edge, self._dataset.domain_right_edge - grid.RightEdge
            for gap, cells in zip(gaps, (slice(self._reach), slice(-self._reach, None)), strict=True):
                if axis < self._dataset.dimensionality and gap.d[axis] < 1e-9 * self._dataset.domain_width.d[axis]:
                    values.swapaxes(0, axis)[cells] = np.nan
        return values
