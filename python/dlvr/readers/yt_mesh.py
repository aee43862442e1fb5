"""What a yt dataset's mesh is: its domain, levels, grids, units, time and periodic axes. It reads no field."""

from __future__ import annotations

from collections.abc import Iterator
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..quantities import in_units, units_of
from .pasting import Floats, Indices, cells_meeting

_ROUNDING = 1e-6  # Of a cell. A corner this near to a face lies on it.
_MOST_MISALIGNMENT = 0.25  # Of a cell. Some codes store the edges of their grids in float32.
_PERIODIC = "", "x", "y", "z", "xy", "xz", "yz", "xyz"
# yt reads no boundary conditions from these codes' files, and calls every run periodic.
_PRESUMED_PERIODIC = {"AthenaDataset", "AthenaPPDataset", "EnzoEDataset", "GadgetDataset"}
# These codes' files have no scales. yt notes that, but forgets it again if the grid is spherical.
_WITHOUT_SCALES = {"athena", "athena_pp"}


def _geometry_of(dataset: Any) -> str:
    """Raises BadVolume unless its cells are boxes, or lie in spherical or cylindrical grids."""
    geometry = str(getattr(dataset.geometry, "value", dataset.geometry))
    grids = getattr(dataset.index, "grids", [])[:1]
    if (order := "".join(dataset.coordinates.axis_order)) != "xyz" and sorted(order) == list("xyz"):
        raise BadVolume(f"its axes are in the order {order}. Upload a covering grid's array, with axes={order!r}.")
    geometry = "cylindrical" if geometry == "polar" else geometry  # Only the order of its axes differs.
    if geometry in ("spherical", "cylindrical") and len(grids):
        return geometry
    if geometry == "spherical":
        problem = "its spherical mesh is not made of grids (dlvr.from_spherical takes its array)"
    elif geometry not in ("cartesian", "spectral_cube"):
        problem = f"its grid is {geometry}"
    elif hasattr(dataset.index, "meshes"):
        problem = "its mesh is stretched or unstructured"
    else:
        return "cartesian"
    raise _no_equal_cells(problem)


def _no_equal_cells(problem: str) -> BadVolume:
    return BadVolume(
        f"{problem}, and a dataset is a box of equal cells. Resample the field on one, and upload that array."
    )


def _periodic_axes(dataset: Any, is_cosmological: bool) -> str:
    if dataset.dataset_type == "ramses" and not dataset._force_periodicity:
        # yt presumes these periodic too. But RAMSES adds a coarse cell beyond each face that is not.
        coarse_cells = dataset.index.domains[0].amr_header["nx"]
        return "".join(axis for axis, count in zip("xyz", coarse_cells, strict=True) if count == 1)
    is_presumed = not _PRESUMED_PERIODIC.isdisjoint(kind.__name__ for kind in type(dataset).__mro__)
    is_stated = dataset._force_periodicity or "periodicity" in getattr(dataset, "specified_parameters", {})
    if is_presumed and not (is_stated or is_cosmological):
        return ""
    return "".join(axis for axis, wraps in zip("xyz", dataset.periodicity, strict=False) if wraps)


class Units:
    """One system for lengths, times and values: the dataset's, but cgs in place of code units of a known size."""

    def __init__(self, dataset: Any) -> None:
        self._dataset = dataset
        self._system = dataset.unit_system
        has_no_scales = dataset.dataset_type in _WITHOUT_SCALES or getattr(dataset, "no_cgs_equiv_length", False)
        if has_no_scales and not dataset.units_override:
            self._system = "code"
        elif str(self._system["length"]) == "code_length":
            self._system = "cgs"
        self.length, self.time = (str(dataset.quan(1, it).in_base(self._system).units) for it in ("cm", "s"))

    def of_values(self, own: Any) -> Any:
        """A field keeps its own units, unless they are the code's or imply another unit of length."""
        from unyt.dimensions import length

        converted = self._dataset.quan(1, own).in_base(self._system)
        has_other_length = own.dimensions.has(length) and not np.isclose(converted.d, 1, rtol=1e-12, atol=0)
        return converted.units if has_other_length or "code_" in str(own) else own


class Mesh:
    """Places are in the code's unit of length. A level's cells are counted from the domain's low corner."""

    def __init__(self, dataset: Any, periodic: str | None = None) -> None:
        from yt.geometry.particle_geometry_handler import ParticleIndex

        if periodic not in (None, *_PERIODIC):
            raise BadVolume(f'periodic names axes in order, such as "xz", or none with "", and not {periodic!r}')
        self.dataset, self.geometry = dataset, _geometry_of(dataset)
        self.has_cells = not isinstance(dataset.index, ParticleIndex)
        self.left, self.right = (
            it.to_value("code_length") for it in (dataset.domain_left_edge, dataset.domain_right_edge)
        )
        self.is_resolved = np.arange(3) < dataset.dimensionality  # Along the others the run has no cells of its own.
        self.is_cosmological = bool(getattr(dataset, "cosmological_simulation", False))
        named = _periodic_axes(dataset, self.is_cosmological) if periodic is None else periodic
        self.is_periodic = self.is_resolved & [axis in named and self.geometry == "cartesian" for axis in "xyz"]
        self.units = Units(dataset)
        self.time = float(dataset.current_time.to(self.units.time))

        # An octree has no grids, and openPMD has some that hold only particles. The arrays have a row for each.
        grids = (grid for grid in getattr(dataset.index, "grids", []) if all(grid.ActiveDimensions))
        self.grids = sorted(grids, key=lambda grid: grid.Level)
        self.levels = np.array([grid.Level for grid in self.grids], np.int64)
        self.root_sizes = np.array(dataset.domain_dimensions, np.int64)
        self.firsts = self.stops = np.zeros((0, 3), np.int64)
        self.is_stretched = any(hasattr(grid, "cell_widths") for grid in self.grids[:1])
        # yt 4.1 takes a spherical plotfile's cells to reach from pole to pole.
        spans_poles = hasattr(dataset.index, "level_dds") and dataset.index.level_dds[0, 1] == np.pi
        is_misread = self.geometry == "spherical" and self.is_resolved[1] and spans_poles
        self.misplaces_cells = is_misread or hasattr(dataset, "misplaces_cells")  # In the fields that it derives.
        if self.grids and self.geometry == "cartesian" and not self.is_stretched:
            self._place_grids()

    def sizes_at(self, level: int) -> Indices:
        """How many of a level's cells span the domain, along each axis. Levels may refine by different ratios."""
        dataset = self.dataset
        known = min(level, getattr(dataset.index, "max_level", level))  # A plotfile has ratios only for its own levels.
        ratio = dataset.relative_refinement(0, known) * np.power(dataset.refine_by, level - known)
        return np.asarray(self.root_sizes * np.where(self.is_resolved, ratio, 1), np.int64)

    def tier_of(self, sizes: Indices) -> int | None:
        """How often the coarsest level's cells must be halved to give this level's, if that gives them."""
        ratios = (sizes // self.root_sizes).tolist()
        tier = int(max(ratios)).bit_length() - 1
        return tier if ratios == [1 << tier if side > 1 else 1 for side in self.root_sizes] else None

    def edges_of(self, grid: Any, axis: int) -> Floats:
        """Those of a grid's cells."""
        low, high, count = float(grid.LeftEdge.d[axis]), float(grid.RightEdge.d[axis]), int(grid.ActiveDimensions[axis])
        if self.is_stretched:
            return np.concatenate([[low], low + np.cumsum(np.asarray(grid.cell_widths[axis], float))[:-1], [high]])
        if self.misplaces_cells and self.is_resolved[axis]:
            shares = (grid.start_index[axis] + np.array([0, count])) / self.sizes_at(grid.Level)[axis]
            low, high = self.left[axis] + shares * (self.right - self.left)[axis]
        return np.linspace(low, high, count + 1)

    def gap_at(self, sizes: Indices, voxel: Indices) -> BadVolume:
        return BadVolume(
            f"yt's cells do not fill the voxel at {self.corner(sizes, voxel)} in code_length. If the mesh is meant to "
            "have gaps, give allow_gaps=True (--allow-gaps), and they will have no data."
        )

    def _place_grids(self) -> None:
        rows = [grid.id - grid._id_offset for grid in self.grids]
        index = self.dataset.index
        counts = np.asarray(index.grid_dimensions, np.int64)[rows]
        lows, highs = (
            (it.d[rows] - self.left) / (self.right - self.left) for it in (index.grid_left_edge, index.grid_right_edge)
        )
        lows[:, ~self.is_resolved], highs[:, ~self.is_resolved] = 0, 1

        # The grids know best: yt 4.1 miscounts the cells of a FLASH run that several ranks wrote as one block.
        share = counts[0] / (highs[0] - lows[0]) / self.sizes_at(self.levels[0])
        self.root_sizes = np.where(abs(share - 1) < 0.01, self.root_sizes, np.rint(share * self.root_sizes)).astype(
            np.int64
        )
        sizes = np.array([self.sizes_at(level) for level in range(self.levels[-1] + 1)])[self.levels]
        self.firsts = np.rint(lows * sizes).astype(np.int64)
        self.stops = self.firsts + counts
        if max(abs(lows * sizes - self.firsts).max(), abs(highs * sizes - self.stops).max()) > _MOST_MISALIGNMENT:
            raise _no_equal_cells("its grids do not lie on the cells of their levels")

    def grids_meeting(self, sizes: Indices, first: Indices, stop: Indices) -> Indices:
        """Their numbers, the coarsest first. The box is of cells of which `sizes` span the domain."""
        found = []
        for level in np.unique(self.levels):
            own, rows = self.sizes_at(level), slice(*np.searchsorted(self.levels, [level, level + 1]))
            low, high = cells_meeting(sizes, first, stop, own)
            found.append(rows.start + np.flatnonzero(np.all((self.firsts[rows] < high) & (self.stops[rows] > low), 1)))
        return np.concatenate(found)

    def cell_counts(self, low: Floats, high: Floats) -> dict[int, int]:
        """By level, for those that meet this box. A grid counts whole, with the cells that finer ones cover."""
        counts: dict[int, int] = {}
        if self.grids:
            sizes = self.sizes_at(self.levels[-1])
            for number in self.grids_meeting(sizes, *self.cells_meeting(sizes, low, high)):
                level = int(self.levels[number])
                counts[level] = counts.get(level, 0) + int(np.prod(self.stops[number] - self.firsts[number]))
            return counts
        for chunk in self.region(low, high).chunks([], "io"):
            for level, count in zip(*np.unique(chunk.ires, return_counts=True), strict=True):
                counts[int(level)] = counts.get(int(level), 0) + int(count)
        return counts

    def octree_chunks(
        self, low: Floats, high: Floats, parameters: dict[str, Any] | None = None
    ) -> Iterator[tuple[Any, Iterator[tuple[Indices, Indices, npt.NDArray[np.bool_]]]]]:
        """yt's chunks of the leaves that meet a box, each with a batch for each of its levels.

        A batch has that level's sizes, its leaves' indices with a row for each axis, and which of the chunk's they are.
        """

        def batches(chunk: Any) -> Iterator[tuple[Indices, Indices, npt.NDArray[np.bool_]]]:
            levels, places = chunk.ires, ((chunk.fcoords.d - self.left) / (self.right - self.left)).T
            for level in np.unique(levels):
                sizes, is_chosen = self.sizes_at(level), levels == level
                cells = (places.compress(is_chosen, axis=1) * sizes[:, None]).astype(np.int64)
                yield sizes, np.minimum(cells, sizes[:, None] - 1), is_chosen

        chunks = self.region(low, high, parameters).chunks([], "io")
        return ((chunk, batches(chunk)) for chunk in chunks if chunk.ires.size)

    def region(self, low: Floats, high: Floats, parameters: dict[str, Any] | None = None) -> Any:
        """yt's selection of the cells that meet a box, wherever their centres lie."""
        centre = (parameters or {}).get("center", self.dataset.domain_center)
        region = self.dataset.region(
            centre, np.maximum(low, self.left), np.minimum(high, self.right), field_parameters=parameters
        )
        region.loose_selection = True
        return region

    def point(self, given: Any, bare_units: str) -> Floats:
        if np.shape(given) != (3,):
            raise BadVolume("low and high are three lengths each: x, y, z")
        lengths = (
            self.dataset.quan(float(in_units(x, units_of(x), "a corner")), units_of(x) or bare_units) for x in given
        )
        return np.array([length.to_value("code_length") for length in lengths])

    def cells_meeting(self, sizes: Indices, low: Floats, high: Floats) -> tuple[Indices, Indices]:
        """The first of those that meet a box, and the one after the last."""
        start, end = ((corner - self.left) / (self.right - self.left) * sizes for corner in (low, high))
        first, stop = np.floor(start + _ROUNDING), np.ceil(end - _ROUNDING)
        domain = f"from {self.left} to {self.right} in code_length"
        if np.any(((first < 0) | (stop > sizes)) & self.is_periodic):
            raise BadVolume(
                f"the box crosses a periodic face, and is not wrapped. Keep it within the domain, {domain}."
            )
        first, stop = np.maximum(first, 0), np.minimum(stop, sizes)
        if not np.all(first < stop):
            raise BadVolume(f"the box from {low} to {high} has none of the domain, {domain}")
        return first.astype(np.int64), stop.astype(np.int64)

    def corner(self, sizes: Indices, cell: Indices) -> Floats:
        return np.where(cell == sizes, self.right, self.left + (self.right - self.left) * (cell / sizes))

    def place_of(self, sizes: Indices, first: Indices, units: str) -> dict[str, Any]:
        """That of a volume which begins at this cell of a level."""
        origin, spacing = self.corner(sizes, first), (self.right - self.left) / sizes
        is_made_up = ~self.is_resolved & (self.left == 0) & (self.right == 1)  # By yt, for a run without that axis.
        spacing[is_made_up] = spacing[self.is_resolved].min()
        origin, spacing = (self.in_length_units(lengths, units) for lengths in (origin, spacing))
        return {"origin": origin.tolist(), "spacing": spacing.tolist(), "length_units": units}

    def in_length_units(self, lengths: Any, units: str) -> Floats:
        by = float(self.dataset.quan(1, "code_length").to(units))
        if self.is_cosmological:  # Or the rounding of each output's redshift would give it its own grid.
            by = float(f"{by:.10g}")
        return np.asarray(lengths * by)
