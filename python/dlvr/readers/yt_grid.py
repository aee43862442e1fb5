"""The route from yt: its Cartesian datasets, resampled on an even grid a piece at a time."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..metadata import Described
from ..volume import Volume

Indices = npt.NDArray[np.int64]

# A piece is built this many cells larger, so that particles just outside it deposit into it. yt also takes a grid that
# is one cell thick for one that spans the whole domain.
_PADDING = 2


@contextlib.contextmanager
def _periodic(dataset: Any) -> Iterator[None]:
    """Otherwise yt refuses a region that passes the domain's edge, even by a rounding error of its own."""
    periodicity = tuple(dataset.periodicity)
    dataset.force_periodicity(True)
    try:
        yield
    finally:
        dataset.force_periodicity(False)
        dataset.force_periodicity(tuple(dataset.periodicity) != periodicity)


class _EvenGrid:
    dims = "x", "y", "z"  # As yt's arrays are indexed.
    dtype = np.dtype(np.float64)

    def __init__(self, dataset: Any, field: Any, level: int, units: str | None) -> None:
        from yt.geometry.particle_geometry_handler import ParticleIndex

        self._dataset, self._field, self._level, self._units = dataset, field, level, units
        self._has_mesh = not isinstance(dataset.index, ParticleIndex)
        self._sizes = self._sizes_at(level)
        self.shape = tuple(self._sizes.tolist())

    def __getitem__(self, key: tuple[slice, ...]) -> npt.NDArray[np.float64]:
        return np.asarray(self.piece(key))

    def piece(self, key: tuple[slice, ...]) -> Any:
        low = np.maximum([cut.start - _PADDING for cut in key], 0)
        high = np.minimum([cut.stop + _PADDING for cut in key], self._sizes)
        values = self._from_mesh(low, high) if self._has_mesh else self._from_particles(low, high)
        if values.ndim != 3:
            raise BadVolume(
                f"{self._field} is a list of particles, not a field in space. Choose one that yt deposits or smooths, "
                'such as ("deposit", "all_cic").'
            )
        values = values[tuple(slice(cut.start - at, cut.stop - at) for cut, at in zip(key, low, strict=True))]
        return values.to(self._units) if self._units else values

    def _sizes_at(self, level: int) -> Indices:
        refinement = np.where(
            np.arange(3) < self._dataset.dimensionality, self._dataset.relative_refinement(0, level), 1
        )
        return np.asarray(self._dataset.domain_dimensions * refinement, np.int64)

    def _corner(self, index: Indices) -> Any:
        corner = self._dataset.domain_left_edge + self._dataset.domain_width * (index / self._sizes)
        corner[index == self._sizes] = self._dataset.domain_right_edge[index == self._sizes]
        return corner

    def _from_particles(self, low: Indices, high: Indices) -> Any:
        grid = self._dataset.arbitrary_grid(self._corner(low), self._corner(high), high - low)
        if getattr(self._dataset, "_sph_ptypes", ()) and any(self._dataset.periodicity):
            # yt's own choice of particles misses some whose kernels reach the piece across a periodic face.
            grid._data_source = self._dataset.all_data()
        return grid[self._field]

    def _from_mesh(self, low: Indices, high: Indices) -> Any:
        is_open = np.logical_not(self._dataset.periodicity) & (np.arange(3) < self._dataset.dimensionality)
        with _periodic(self._dataset):
            try:
                return self._dataset.covering_grid(self._level, self._corner(low), high - low)[self._field]
            except RuntimeError as error:
                ghost_zones = getattr(error.__cause__, "ghost_zones", None)
                if ghost_zones is None:
                    raise
            return self._from_cells(low, high, ghost_zones * is_open)

    def _from_cells(self, low: Indices, high: Indices, unknown: Indices) -> Any:
        """For a field that needs neighbours, such as a gradient: each of the mesh's own cells gives its value.

        The `unknown` outermost cells along each axis have no neighbours to go by, and so no data.
        """
        region = self._dataset.box(self._corner(low), self._corner(high))
        region.max_level, region.loose_selection = self._level, True
        values, levels, cells = region[self._field], region.ires, region.icoords
        piece = np.full(high - low, np.nan)
        for level in np.unique(levels):
            sizes = self._sizes_at(level)
            factor = self._sizes // sizes
            first, last = np.maximum(low // factor, unknown), np.minimum((high - 1) // factor, sizes - 1 - unknown)
            chosen = (levels == level) & np.all((cells >= first) & (cells <= last), axis=1)
            coarse = np.full((high - 1) // factor - low // factor + 1, np.nan)
            coarse[tuple((cells[chosen] - low // factor).T)] = values[chosen]
            fine = coarse[np.ix_(*(np.arange(a, b) // f - a // f for a, b, f in zip(low, high, factor, strict=True)))]
            piece = np.where(np.isnan(fine), piece, fine)
        return self._dataset.arr(piece, values.units)


def _require_even_boxes(dataset: Any) -> None:
    geometry = str(getattr(dataset.geometry, "value", dataset.geometry))
    if geometry not in ("cartesian", "spectral_cube"):
        problem = f"its grid is {geometry}"
    elif any(hasattr(grid, "cell_widths") for grid in getattr(dataset.index, "grids", [])[:1]):
        problem = "its grid is stretched"
    elif hasattr(dataset.index, "meshes"):
        problem = "its mesh is stretched or unstructured"
    else:
        return
    raise BadVolume(
        f"{problem}, and a dataset is a box of equal cells. Resample the field on one, and upload that array."
    )


def from_yt(
    dataset: Any, field: Any, level: int = 0, *, units: str | None = None, length_units: str = "code_length"
) -> Volume:
    """A field of a yt dataset over its whole domain, at one level of refinement, with its place, units and time.

    Particles have no mesh, so there `level` gives 2**level cells a side. Raises BadVolume for a curved or uneven grid.
    """
    _require_even_boxes(dataset)
    grid = _EvenGrid(dataset, field, level, units)
    return Volume(
        Described(
            grid,
            units=str(grid.piece((slice(0, 1),) * 3).units),
            time=float(dataset.current_time),
            time_units=str(dataset.current_time.units),
        ),
        axes="xyz",
        origin=dataset.domain_left_edge.to_value(length_units).tolist(),
        spacing=(dataset.domain_width.to_value(length_units) / grid.shape).tolist(),
        field=field if isinstance(field, str) else field[1],
        length_units=length_units,
    )
