"""A field of a yt dataset: its units, what it depends on, and its values in the mesh's own cells. This needs yt."""

from __future__ import annotations

import contextlib
import re
import threading
from collections import OrderedDict
from collections.abc import Iterator, Mapping, Sequence
from typing import Any

import numpy as np
from unyt.dimensions import length, mass, time
from yt.data_objects.construction_data_containers import YTSmoothedCoveringGrid
from yt.fields.field_exceptions import NeedsParameter
from yt.utilities.exceptions import YTFieldNotFound

from ..errors import BadVolume
from .pasting import Floats, Indices
from .yt_inputs import inputs_of, units_for
from .yt_levels import Mesh
from .yt_offsets import View, wrap_offsets

_MOST_KEPT_BYTES = 1 << 30

# Volume, mass, moment of inertia, momentum, force, angular momentum, energy and power.
_AMOUNTS = {length**3} | {
    mass * length**a / time**b for a, b in ((0, 0), (2, 0), (1, 1), (1, 2), (2, 1), (2, 2), (2, 3))
}
_VOLUMES = {("index", "cell_volume"), ("index", "volume")}
_WIDTHS = {("index", "dx"), ("index", "dy"), ("index", "dz")}
# A stored field without units may be an amount in a cell if it is named like one, or has only whole numbers.
_NAME_OF_AMOUNT = re.compile(r"(?i)(.*[\W_])?(counts?|n_?part\w*|per_cell|mass|vol|volume)\s*|(num|count)(_|ber_of).*")
_BY_HAND = "Upload the fields that it comes from, work it out from their client.voxels(), and upload that array."


class _KeptGrids:
    """The values that were read last, of all fields. A coarse grid serves many pieces, and each piece is read twice."""

    def __init__(self) -> None:
        self._values: OrderedDict[Any, Floats] = OrderedDict()
        self._bytes = 0
        self._lock = threading.Lock()

    def get(self, key: Any) -> Floats | None:
        with self._lock:
            if key in self._values:
                self._values.move_to_end(key)
            return self._values.get(key)

    def keep(self, key: Any, values: Floats) -> None:
        with self._lock:
            if key not in self._values:
                self._values[key], self._bytes = values, self._bytes + values.nbytes
            while self._bytes > _MOST_KEPT_BYTES and len(self._values) > 1:
                self._bytes -= self._values.popitem(last=False)[1].nbytes


_kept = _KeptGrids()


class Field:
    """One that needs neighbours, such as a gradient, is NaN where those lie beyond a face that is not periodic."""

    def __init__(
        self, mesh: Mesh, name: Any, units: str | None, parameters: Mapping[str, Any], fill_values: Sequence[float] = ()
    ) -> None:
        self.mesh, dataset = mesh, mesh.dataset
        whole = mesh.region(mesh.left, mesh.right, dict(parameters))
        self.parameters = {**parameters, "center": whole.center}  # Left to itself, yt gives each piece its own centre.
        try:
            (self.name,) = whole._determine_fields(name)
        except YTFieldNotFound as error:
            raise BadVolume(f"{error} The dataset's derived_field_list has all its fields.") from error
        info = dataset.field_info[self.name]
        self.is_of_particles = info.sampling_type == "particle"
        self.is_on_mesh = mesh.has_cells and self.name[0] != "deposit"
        self._inputs = inputs_of(mesh, self.name)
        self._stored_inputs = [name for name in self._inputs if name in dataset.field_list]
        needs = [need for used in self._inputs.values() for need in used.validators]
        self.reach = max((getattr(need, "ghost_zones", 0) for need in needs), default=0)  # In neighbours on each side.
        if mesh.misplaces_cells and (self.reach or any(fluid == "index" for fluid, _ in self._inputs)):
            cure = _BY_HAND if dataset.dataset_type == "chombo_hdf5" else "Use yt 4.4, or a newer."
            raise BadVolume(f"{self.name} depends on where the cells lie, which yt gets wrong. {cure}")
        stored = dataset.field_info.field_aliases.get(self.name, self.name)
        self.is_stored = stored in dataset.field_list
        self._choose_units(stored, units)
        with np.errstate(over="ignore"):  # The file may have rounded them.
            self._fill_values = [*fill_values, *np.array(fill_values, np.float32).tolist()]
        if self._fill_values and (self.reach or not self.is_on_mesh):
            raise BadVolume(f"{self.name} mixes several cells or particles, so it takes no --fill. {_BY_HAND}")
        self._key = object()

        self.parameters |= wrap_offsets(mesh, self.name, self._inputs, whole.center)
        is_padded_by_yt = not mesh.grids or (dataset.dimensionality < 3 and all(dataset.periodicity))
        self._is_padded_here = bool(self.reach) and not is_padded_by_yt
        if self.reach and self.is_on_mesh:
            self._require_neighbours()

    def _choose_units(self, stored: Any, named: str | None) -> None:
        """yt calls a stored field dimensionless if it does not know it. That one is in any units that are named."""
        dataset, system = self.mesh.dataset, units_for(self.mesh, self._inputs)
        stored_units = str(self._inputs[stored].units) if self.is_stored and self.is_on_mesh else None
        is_known = stored[1] in dict(dataset.field_info.known_other_fields) or stored[0] == "stream"
        self._is_bare = stored_units == "" and not is_known
        own = dataset.quan(1, named if self._is_bare and named else self._inputs[self.name].output_units)
        is_physical = stored_units is not None and "code_" not in stored_units
        self._own_units = own.units
        self.units = own.to(named).units if named else system.of_values(own.units, is_physical)
        self.units_name = "" if self._is_bare and not named else str(self.units)
        if named and not is_physical:
            system.require_reachable(named)

    @property
    def is_extensive(self) -> bool | None:
        """Whether it grows with a cell's volume, as mass does. None if its units and its inputs leave that open."""
        if not _VOLUMES.isdisjoint(self._inputs) or (self._inputs.keys() >= _WIDTHS and not self.reach):
            return True if self.is_amount else None
        # A stored mass may be a cell's, or a molecule's.
        return None if any(map(self._may_be_amount, self._stored_inputs)) else False

    def _may_be_amount(self, stored: Any) -> bool:
        units = self.units if self._is_bare else self.mesh.dataset.quan(1, self._inputs[stored].units).units
        if not (units.is_dimensionless and self.is_on_mesh):
            return units.dimensions in _AMOUNTS
        if _NAME_OF_AMOUNT.fullmatch(stored[1]):
            return True
        if not (self.is_stored and self.mesh.grids):
            return False
        values = np.unique(np.concatenate([self.in_grid(number) for number in (0, len(self.mesh.grids) - 1)], None))
        values = values[np.isfinite(values)]
        return bool(len(values) > 2 and values[0] >= 0 and values[-1] < 2**24 and np.all(values == np.rint(values)))

    @property
    def is_amount(self) -> bool:
        return self._own_units.dimensions in _AMOUNTS

    @property
    def is_per_volume(self) -> bool:
        """As the densities of mass, number, momentum and energy are."""
        return bool(self.units.dimensions.as_powers_dict().get(length, 0) < 0)

    def keeps_its_sum(self, extensive: bool | None) -> bool:
        """For cells that are not the voxels' size. `extensive` is what the user has said."""
        if (is_extensive := self.is_extensive if extensive is None else extensive) is None:
            raise BadVolume(
                f"{self.name}, in {self.units_name or 'unknown units'}, may grow with a cell's volume as mass does, "
                "and not all cells are the voxels' size. Give extensive=True (--extensive) to keep its sum over the "
                "cells, or extensive=False (--no-extensive) to keep their values."
            )
        return is_extensive

    def _require_neighbours(self) -> None:
        mesh, problem = self.mesh, ""
        ratios = (
            (mesh.sizes_at(n + 1) // mesh.sizes_at(n))[mesh.is_resolved] for n in range(mesh.levels.max(initial=0))
        )
        if mesh.is_stretched:
            problem = "yt takes the stretched cells for equal ones"
        elif len({grid.Level for grid in mesh.grids if not grid.Parent}) > 1:
            problem = "yt has none where the level changes in a mesh that stores only its finest blocks"
        elif any(np.any(ratio != 2) for ratio in ratios):
            problem = "yt gets them wrong unless every level refines by 2"
        elif mesh.dataset.domain_offset.any():
            problem = "yt gets them wrong unless the domain's cells are numbered from 0"
        elif not np.array_equal(mesh.root_sizes, mesh.dataset.domain_dimensions):
            problem = "yt has miscounted this domain's cells"
        if problem:
            raise BadVolume(f"{self.name} needs each cell's neighbours, and {problem}. {_BY_HAND}")

    def in_grid(self, number: int) -> Floats:
        """The values in all cells of one of the mesh's grids, indexed as yt does."""
        if (values := _kept.get((self._key, number))) is None:
            _kept.keep((self._key, number), values := self._read_grid(number))
        return values

    def _read_grid(self, number: int) -> Floats:
        mesh, reach, grid = self.mesh, self.reach, self.mesh.grids[number]
        if self._is_padded_here:
            padded = _PaddedGrid(mesh, grid, reach, self.parameters)
            values = self._of(padded)[(slice(reach, -reach),) * 3]
        else:
            with _borrowed(grid, self.parameters):
                values = self._of(grid)
        if values.shape != tuple(grid.ActiveDimensions):
            raise self._no_scalar()
        if reach:
            cells = np.ix_(*map(np.arange, mesh.firsts[number], mesh.stops[number]))
            return self._known(values, cells, mesh.sizes_at(grid.Level))
        return values

    def in_cells(self, low: Floats, high: Floats) -> Iterator[tuple[Indices, Indices, Floats]]:
        """For an octree: batches of the leaves of one level that meet a box.

        Each has that level's sizes, the leaves' indices with a row for each axis, and their values.
        """
        for chunk, batches in self.mesh.octree_chunks(low, high, self.parameters):
            for sizes, cells, is_chosen in batches:
                yield sizes, cells, self.in_chunk(chunk, sizes, cells, is_chosen)

    def in_chunk(self, chunk: Any, sizes: Indices, cells: Indices, is_chosen: Any) -> Floats:
        """The values of one of the batches of Mesh.octree_chunks()."""
        return self._known(self.in_rows(chunk)[is_chosen], cells, sizes)

    def in_rows(self, chunk: Any) -> Floats:
        """The values of a chunk's leaves or particles."""
        if (values := self._of(chunk)).ndim != 1:
            raise self._no_scalar()
        return values

    @property
    def particle_inputs(self) -> list[Any]:
        return [name for name, info in self._inputs.items() if info.sampling_type == "particle"]

    def _of(self, cells: Any) -> Floats:
        try:
            values = np.asarray(cells[self.name].astype(np.float64).to_value("" if self._is_bare else self.units))
        except NeedsParameter as error:
            raise BadVolume(f"it needs {error.missing_parameters} among from_yt's field_parameters") from error
        for stored in self._stored_inputs if self._fill_values else ():
            values = np.where(np.isin(cells[stored].d, self._fill_values), np.nan, values)
        return values

    def _known(self, values: Floats, cells: Any, sizes: Indices) -> Floats:
        for axis in np.flatnonzero(self.mesh.has_ends) if self.reach else ():
            values = np.where((cells[axis] < self.reach) | (cells[axis] >= sizes[axis] - self.reach), np.nan, values)
        return values

    def _no_scalar(self) -> BadVolume:
        return BadVolume(f"{self.name} has not one value for each cell. Choose a scalar at the cells' centres.")


def in_whole_grids(fields: Sequence[Field], numbers: Indices) -> tuple[Indices, list[Floats]]:
    """Reads some of a mesh's grids at once, which takes yt far less time than one by one.

    Gives their numbers in some order, and for each field all their cells in that order, flattened.
    """
    mesh = fields[0].mesh
    by_id = {mesh.grids[number].id: number for number in numbers}
    cells = mesh.dataset.data_collection(
        [mesh.grids[number] for number in numbers], field_parameters=fields[0].parameters
    )
    cells.get_data([field.name for field in fields if field.is_stored])
    mesh.dataset.index._identify_base_chunk(cells)
    numbers = np.array([by_id[grid.id] for grid in cells._chunk_info])
    found = []
    for field in fields:
        values = np.concatenate(list(map(field._read_grid, numbers)), axis=None) if field.reach else field._of(cells)
        if values.shape != (np.prod(mesh.stops[numbers] - mesh.firsts[numbers], axis=1).sum(),):
            raise field._no_scalar()
        found.append(values)
    cells.clear_data()  # It is part of a cycle, and would keep them until the next collection.
    return numbers, found


@contextlib.contextmanager
def _borrowed(grid: Any, parameters: Mapping[str, Any]) -> Iterator[None]:
    """Leaves the user's grid as it was, with no field kept in it."""
    before = grid.field_parameters, grid.field_data
    grid.field_parameters, grid.field_data = before[0] | dict(parameters), type(before[1])()
    try:
        yield
    finally:
        grid.field_parameters, grid.field_data = before
        grid._locked = False  # After an error yt leaves it locked, and no field could be read from it again.


class _PaddedGrid(YTSmoothedCoveringGrid):  # type: ignore[misc]
    """A grid with its ghost zones, which yt refuses to make at a face that is not periodic.

    yt's own cure, force_periodicity(), changes the user's dataset, and with it every field that depends on a centre.
    """

    _skip_add = True  # Or it would take its base's place in all datasets.

    def __init__(self, mesh: Mesh, grid: Any, reach: int, parameters: Mapping[str, Any]) -> None:
        self._mesh = mesh
        place = grid.Level, grid.LeftEdge - reach * grid.dds, grid.ActiveDimensions + 2 * reach
        super().__init__(*place, ds=mesh.dataset, num_ghost_zones=reach, field_parameters=dict(parameters))

    def _setup_data_source(self, level_state: Any = None) -> None:
        super()._setup_data_source(level_state)
        (level_state.data_source if level_state else self._data_source).ds = View(self.ds, periodicity=(True,) * 3)

    def _minimal_box(self, dds: Any) -> Any:
        """At level 0 yt rounds the corner down, which can shift the grid by a cell, and so across a face."""
        if self.level > 0:
            return super()._minimal_box(dds)
        return self.global_startindex, self.global_startindex + self.ActiveDimensions, self.ActiveDimensions

    def _update_level_state(self, level_state: Any) -> None:
        """Keeps the far side of the domain out of the ghost zones that are interpolated from a coarser level."""
        sizes = self._mesh.sizes_at(level_state.current_level)
        for values in level_state.fields:
            for axis in np.flatnonzero(self._mesh.has_ends):
                cells = level_state.global_startindex[axis] + np.arange(values.shape[axis])
                values.swapaxes(0, axis)[(cells < 0) | (cells >= sizes[axis])] = np.nan
        super()._update_level_state(level_state)
