"""The route from yt: its Cartesian datasets, resampled on an even grid a piece at a time."""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..metadata import Described
from ..quantities import in_units, units_of
from ..volume import Volume
from .spherical import Cubes
from .yt_spherical import SphericalGrids

Indices = npt.NDArray[np.int64]
Floats = npt.NDArray[np.float64]

# A piece is built this many voxels larger, so that particles just outside it deposit into it.
_PADDING = 2
_ROUNDING = 1e-6  # Of a cell. A corner this near to a face lies on it.
_OFF_A_FACE = 1e-9  # Of a cell. It is more than rounding, and less than float32 shows.


class _Means:
    """The means, by volume, of the cells in a box of voxels."""

    def __init__(self, low: Indices, high: Indices) -> None:
        self._low, self._high = low, high
        self._sums, self._with_data, self.filled = np.zeros((3, *(high - low)))  # The last two are shares of a voxel.

    def add(self, cells: Indices, values: Floats, cells_per_voxel: Indices, voxels_per_cell: Indices) -> None:
        """Cells of one size, with a row of indices for each axis. Those outside the box are ignored."""
        bins = cells // cells_per_voxel[:, None]  # A bin is a voxel or a cell, whichever is larger.
        lowest, highest = self._low // voxels_per_cell, (self._high - 1) // voxels_per_cell
        is_inside = np.all((bins >= lowest[:, None]) & (bins <= highest[:, None]), axis=0)
        if not is_inside.any():
            return
        bins, values = bins.compress(is_inside, axis=1), values[is_inside]
        first, stop = bins.min(axis=1), bins.max(axis=1) + 1
        numbers = np.ravel_multi_index(tuple(bins - first[:, None]), stop - first)
        low, high = np.maximum(first * voxels_per_cell, self._low), np.minimum(stop * voxels_per_cell, self._high)
        voxels = tuple(map(slice, low - self._low, high - self._low))
        their_bins = np.ix_(*(np.arange(low[n], high[n]) // voxels_per_cell[n] - first[n] for n in range(3)))
        has_data = np.isfinite(values)
        for total, terms in (
            (self._sums, np.where(has_data, values, 0)),
            (self._with_data, has_data),
            (self.filled, None),
        ):
            binned = np.bincount(numbers, terms, np.prod(stop - first)).reshape(stop - first)
            total[voxels] += binned[their_bins] / np.prod(cells_per_voxel, dtype=float)

    def values(self) -> Floats:
        with np.errstate(invalid="ignore"):
            return np.asarray(self._sums / self._with_data)


class _EvenGrid:
    dims = "x", "y", "z"  # As yt's arrays are indexed.
    dtype = np.dtype(np.float64)

    def __init__(
        self,
        dataset: Any,
        field: Any,
        level: int,
        corners: tuple[Any, Any],
        units: str | None,
        parameters: Mapping[str, Any],
        allow_gaps: bool,
    ) -> None:
        from yt.geometry.particle_geometry_handler import ParticleIndex

        from .yt_cells import sizes_at

        self._dataset, self._allow_gaps = dataset, allow_gaps
        self._sizes = sizes_at(dataset, level)
        self._first, self._stop = self._cells_meeting(*corners)
        self.shape = tuple((self._stop - self._first).tolist())
        self.origin, self.spacing = self._corner(self._first), dataset.domain_width / self._sizes
        for axis in range(dataset.dimensionality, 3):
            if (dataset.domain_left_edge.d[axis], dataset.domain_right_edge.d[axis]) == (0, 1):  # yt has made it up.
                self.spacing[axis] = self.spacing[: dataset.dimensionality].min()
        has_mesh = not isinstance(dataset.index, ParticleIndex)
        # Left to itself, yt gives each piece its own centre.
        centre = parameters.get("center", dataset.domain_center)
        whole = dataset.region(centre, dataset.domain_left_edge, dataset.domain_right_edge)
        self._parameters = {**parameters, "center": whole.center}
        (self.field,) = whole._determine_fields(field)
        self._is_on_mesh = has_mesh and self.field[0] != "deposit"
        own_units = self._own_units()
        self.units = dataset.quan(1, own_units).to(units).units if units else own_units

    def __getitem__(self, key: tuple[slice, ...]) -> Floats:
        low, high = self._first + [cut.start for cut in key], self._first + [cut.stop for cut in key]
        if self._is_on_mesh:
            return self._from_mesh(low, high)
        return np.asarray(self._from_particles(low, high).to(self.units))

    def _cells_meeting(self, low: Any, high: Any) -> tuple[Indices, Indices]:
        left, right = self._dataset.domain_left_edge, self._dataset.domain_right_edge
        corners = left if low is None else low, right if high is None else high
        start, end = (((corner - left) / (right - left)).to_value("") * self._sizes for corner in corners)
        first, stop = np.floor(start + _ROUNDING), np.ceil(end - _ROUNDING)
        if np.any(((first < 0) | (stop > self._sizes)) & self._dataset.periodicity):
            raise BadVolume(f"the box crosses a periodic face, and is not wrapped. Keep it between {left} and {right}.")
        first, stop = np.maximum(first, 0), np.minimum(stop, self._sizes)
        if not np.all(first < stop):
            raise BadVolume(f"the box from {corners[0]} to {corners[1]} has none of the domain, from {left} to {right}")
        return first.astype(np.int64), stop.astype(np.int64)

    def _own_units(self) -> Any:
        """By reading a little, which also shows any fault of the field now."""
        from .yt_cells import cells_in

        low, high = self._first, self._first + 1
        if not self._is_on_mesh:
            if (values := self._from_particles(low, high)).ndim == 3:
                return values.units
        elif self._dataset.field_info[self.field].sampling_type != "particle":
            for box in (low, high), (0 * low, self._sizes):  # The first voxel may lie in a gap.
                for _, _, values in cells_in(self._region(*box), self.field):
                    return values.units
        raise BadVolume(
            f"{self.field} is a list of particles, not a field in space. Choose one that yt deposits or smooths, "
            'such as ("deposit", "all_cic").'
        )

    def _corner(self, index: Indices) -> Any:
        corner = self._dataset.domain_left_edge + self._dataset.domain_width * (index / self._sizes)
        corner[index == self._sizes] = self._dataset.domain_right_edge[index == self._sizes]
        return corner

    def _from_particles(self, low: Indices, high: Indices) -> Any:
        first, stop = np.maximum(low - _PADDING, 0), np.minimum(high + _PADDING, self._sizes)
        grid = self._dataset.arbitrary_grid(self._corner(first), self._corner(stop), stop - first)
        if getattr(self._dataset, "_sph_ptypes", ()) and any(self._dataset.periodicity):
            # yt's own choice of particles misses some whose kernels reach the piece across a periodic face.
            grid._data_source = self._dataset.all_data()
        for name, value in self._parameters.items():
            grid.set_field_parameter(name, value)  # Only this way do they reach the particles.
        deposit = grid.deposit
        grid.deposit = lambda places, *others, **options: deposit(self._off_faces(places), *others, **options)
        values = grid[self.field]
        del grid.deposit  # Or the cycle keeps its particles in memory.
        return values[tuple(map(slice, low - first, high - first))] if values.ndim == 3 else values

    def _off_faces(self, places: Any) -> Any:
        """A particle on a face belongs to the cell above. yt would go by the rounding of each piece's own corner."""
        left, right = self._dataset.domain_left_edge.d, self._dataset.domain_right_edge.d
        step = (right - left) / self._sizes
        slack = np.maximum(_OFF_A_FACE * step, 16 * np.spacing(np.maximum(abs(left), abs(right))))
        faces = np.rint((np.asarray(places) - left) / step)
        on_faces = left + faces * step
        moved = on_faces + np.where(faces < self._sizes, slack, -slack)
        return np.where(abs(np.asarray(places) - on_faces) < slack, moved, np.asarray(places))

    def _region(self, low: Indices, high: Indices) -> Any:
        corners = self._corner(low), self._corner(high)
        region = self._dataset.region(self._parameters["center"], *corners, field_parameters=self._parameters)
        region.loose_selection = True  # Takes the cells that meet it, wherever their centres lie.
        return region

    def _from_mesh(self, low: Indices, high: Indices) -> Floats:
        from .yt_cells import cells_in

        means = _Means(low, high)
        for sizes, cells, values in cells_in(self._region(low, high), self.field):
            means.add(cells, values.to_value(self.units), -(-sizes // self._sizes), -(-self._sizes // sizes))
        if not self._allow_gaps and len(gaps := np.argwhere(means.filled < 1 - 1e-9)):
            raise BadVolume(
                f"yt's cells do not fill the voxel at {self._corner(low + gaps[0])}. If the mesh is meant to have "
                "gaps, give allow_gaps=True to from_yt, and they will have no data."
            )
        return means.values()


def _require_known_cells(dataset: Any, geometry: str) -> None:
    grids = getattr(dataset.index, "grids", [])[:1]
    if geometry == "spherical" and len(grids):
        return
    if geometry == "spherical":
        problem = "its spherical mesh is not made of grids (dlvr.from_spherical takes its array)"
    elif geometry not in ("cartesian", "spectral_cube"):
        problem = f"its grid is {geometry}"
    elif any(hasattr(grid, "cell_widths") for grid in grids):
        problem = "its grid is stretched"
    elif hasattr(dataset.index, "meshes"):
        problem = "its mesh is stretched or unstructured"
    else:
        return
    raise BadVolume(
        f"{problem}, and a dataset is a box of equal cells. Resample the field on one, and upload that array."
    )


def _point(dataset: Any, given: Any, length_units: str) -> Any:
    if given is None:
        return None
    if np.shape(given) != (3,):
        raise BadVolume("low and high are three lengths each: x, y, z")
    lengths = [dataset.quan(float(in_units(x, units_of(x), "a corner")), units_of(x) or length_units) for x in given]
    return dataset.arr([length.to_value(length_units) for length in lengths], length_units)


def from_yt(
    dataset: Any,
    field: Any,
    level: int = 0,
    *,
    low: Any = None,
    high: Any = None,
    side: int | None = None,
    units: str | None = None,
    length_units: str = "code_length",
    field_parameters: Mapping[str, Any] | None = None,
    allow_gaps: bool = False,
) -> Volume:
    """A field of a yt dataset at one level of refinement, with its place, units and time.

    A voxel has the value of the cell of dataset.all_data() that it lies in, or the mean by volume of the cells in it.
    `field_parameters` are yt's, such as center (by default the domain's), normal and bulk_velocity. Particles have no
    mesh, so there `level` gives 2**level cells a side.
    `low` and `high` keep the voxels that meet that box, in `length_units`.

    A spherical dataset is resampled as by from_spherical(), so it takes a `side` in place of a `level`.
    Raises BadVolume for other curved or uneven grids, and unless `allow_gaps`, where the mesh does not fill its domain.
    """
    if hasattr(dataset, "ds"):
        raise BadVolume("give the whole dataset, and a region's corners as low= and high=")
    geometry = str(getattr(dataset.geometry, "value", dataset.geometry))
    _require_known_cells(dataset, geometry)
    if (order := "".join(dataset.coordinates.axis_order)) != "xyz" and sorted(order) == list("xyz"):
        raise BadVolume(f"its axes are in the order {order}. Upload a covering grid's array, with axes={order!r}.")
    if level if geometry == "spherical" else side is not None:
        raise BadVolume("a spherical dataset takes a side, and any other a level")
    corners = _point(dataset, low, length_units), _point(dataset, high, length_units)
    grid: _EvenGrid | SphericalGrids
    place: dict[str, Any] = {}
    if geometry == "spherical":
        radial = dataset.coordinates.axis_id["r"]
        radius = float(dataset.quan(dataset.domain_right_edge.d[radial], "code_length").to(length_units))
        cubes = Cubes(radius, dataset.domain_dimensions[radial], length_units, side, *corners)
        grid = SphericalGrids(dataset, field, cubes, units, field_parameters or {}, allow_gaps)
        found = Described(grid, axes=cubes.axes)
    else:
        grid = _EvenGrid(dataset, field, level, corners, units, field_parameters or {}, allow_gaps)
        found, place = Described(grid), {"axes": "xyz"}
        place |= {key: getattr(grid, key).to_value(length_units).tolist() for key in ("origin", "spacing")}
    found.units, found.time = str(grid.units), float(dataset.current_time)
    found.time_units = str(dataset.current_time.units)
    fluid, found.field = grid.field
    found.group = "gas" if dataset.field_info.field_aliases.get(("gas", found.field)) == grid.field else fluid
    return Volume(found, length_units=length_units, **place)
