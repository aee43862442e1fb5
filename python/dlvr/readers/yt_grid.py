"""The route from yt: chooses the voxels for a field of a mesh, and fills them a piece at a time."""

from __future__ import annotations

import math
import numbers
from collections.abc import Mapping, Sequence
from functools import partial
from typing import TYPE_CHECKING, Any

import numpy as np

from ..errors import BadVolume
from ..metadata import Described
from ..volume import Volume
from .cell_sums import of_box
from .edges import cartesian_rule, require_cartesian_kept, require_edges
from .finished import watch
from .pasting import Canvas, Floats
from .proof import Totals
from .yt_comoving import cure_of_expansion, require_one_frame
from .yt_curved import curved_voxels, require_intensive
from .yt_levels import Mesh
from .yt_opening import Facts, one_dataset
from .yt_particles import ParticleGrid, list_of_particles

if TYPE_CHECKING:
    from .yt_field import Field

# The finest level is taken unasked if it has no more voxels than this, or than so many for each of the mesh's cells.
_USUAL_MOST_VOXELS = 1024**3
_USUAL_MOST_VOXELS_PER_CELL = 8
_DEEPEST_LEVEL = 30


class _EvenGrid:
    """The voxels of one level that meet a box."""

    dims = "x", "y", "z"  # As yt's arrays are indexed.
    dtype = np.dtype(np.float64)

    def __init__(
        self,
        field: Field,
        level: int,
        box: tuple[Floats, Floats],
        is_extensive: bool,
        allow_gaps: bool,
        edges: str | None,
    ) -> None:
        self._edges = edges
        self._field, self._mesh, self._is_extensive, self._allow_gaps = field, field.mesh, is_extensive, allow_gaps
        self._sizes = self._mesh.sizes_at(level)
        self._first, self._stop = self._mesh.cells_meeting(self._sizes, *box)
        self.shape = tuple((self._stop - self._first).tolist())
        self._particles = None if field.is_on_mesh else ParticleGrid(field, self._sizes, self._first, self._stop)
        wraps = self._mesh.is_periodic & (self.shape == self._sizes)
        self.periodic = "".join("xyz"[axis] for axis in np.flatnonzero(wraps))

    def place_in(self, units: str) -> dict[str, Any]:
        return self._mesh.place_of(self._sizes, self._first, units)

    def __getitem__(self, key: tuple[slice, ...]) -> Floats:
        field, mesh, sizes = self._field, self._mesh, self._sizes
        low, high = self._first + [cut.start for cut in key], self._first + [cut.stop for cut in key]
        if self._particles:
            return self._particles.read(low, high)
        canvas = Canvas(sizes, low, high, self._is_extensive, self._edges == "dilute")
        if mesh.grids:
            for number in mesh.grids_meeting(sizes, low, high):
                own = mesh.sizes_at(mesh.levels[number])
                canvas.add_grid(own, mesh.firsts[number], mesh.is_leaf(number), partial(field.in_grid, number))
        else:
            for cells in field.in_cells(mesh.corner(sizes, low), mesh.corner(sizes, high)):
                canvas.add_cells(*cells)
        if not self._allow_gaps and len(gaps := canvas.gaps()):
            raise mesh.gap_at(sizes, gaps[0])
        return canvas.values()

    def prove(self, total: float, count: int) -> None:
        field, mesh, voxel = self._field, self._mesh, 1 / math.prod(self._sizes.tolist())
        if self._particles:
            return self._particles.prove(total)
        cells = of_box(
            field, mesh.corner(self._sizes, self._first), mesh.corner(self._sizes, self._stop), self._is_extensive
        )
        voxels = Totals(total * (1 if self._is_extensive else voxel), count * voxel)
        rule = cartesian_rule(self._edges, self._is_extensive, field.reach)
        require_cartesian_kept(field.name[1], cells, voxels, voxel * math.prod(self.shape), rule)


def _finest_level(mesh: Mesh, box: tuple[Floats, Floats], cell_counts: Mapping[int, int]) -> int:
    if not mesh.has_cells:
        raise BadVolume("particles have no mesh, so choose the voxels: level=8 gives 2**8 of them along each side")

    def shape_at(level: int) -> list[int]:
        first, stop = mesh.cells_meeting(mesh.sizes_at(level), *box)
        return list((stop - first).tolist())

    finest, cells = max(cell_counts, default=0), sum(cell_counts.values())
    most = max(_USUAL_MOST_VOXELS, _USUAL_MOST_VOXELS_PER_CELL * cells)
    if math.prod(shape_at(finest)) <= most:
        return finest
    fitting = max((level for level in range(finest) if math.prod(shape_at(level)) <= most), default=0)
    voxels = " x ".join(map(str, shape_at(finest)))
    raise BadVolume(
        f"the finest level, {finest}, would spread {cells:,} cells over {voxels} voxels. client.ingest loads the mesh "
        f"as it is. Or give from_yt a smaller box with low= and high=, or a level: level={fitting} averages the finer "
        f"cells, and level={finest} keeps them."
    )


def _even_grid(
    field: Field,
    level: int | None,
    box: tuple[Floats, Floats],
    extensive: bool | None,
    allow_gaps: bool,
    edges: str | None,
) -> _EvenGrid:
    mesh = field.mesh
    cell_counts = mesh.cell_counts(*box) if mesh.has_cells else {}
    level = _finest_level(mesh, box, cell_counts) if level is None else level
    is_resampled = field.is_on_mesh and set(cell_counts) != {level}
    grid = _EvenGrid(field, level, box, is_resampled and field.keeps_its_sum(extensive), allow_gaps, edges)
    if field.is_of_particles and field.is_amount and extensive is not False:
        raise BadVolume(
            f"smoothing {field.name} gives the mean of the particles' values, and does not keep their sum. Load the "
            "density or a deposit of it, or give from_yt extensive=False for that mean."
        )
    return grid


def _require_one_field(field: Any) -> None:
    is_pair = isinstance(field, tuple) and len(field) == 2 and all(isinstance(word, str) for word in field)
    if not (is_pair or isinstance(field, str) or hasattr(field, "sampling_type")):
        raise BadVolume(
            f'a dataset is one field, such as ("gas", "density"), and not {field!r}. Upload each under a name of its '
            "own, with beside= the first."
        )


def field_of(
    mesh: Mesh,
    name: Any,
    units: str | None,
    length_units: str | None,
    parameters: Mapping[str, Any],
    fill_values: Sequence[float] = (),
) -> Field:
    from unyt.exceptions import UnitConversionError, UnitParseError

    from .yt_field import Field

    try:
        field = Field(mesh, name, units, parameters, fill_values)
        mesh.in_length_units(1, length_units or mesh.units.length)
    except (UnitConversionError, UnitParseError) as error:
        raise BadVolume(f"{name} cannot be given those units: {error}") from error
    mesh.units.require_reachable(length_units or mesh.units.length)
    if mesh.is_cosmological:
        require_one_frame(field, units, length_units)
    if field.is_of_particles and mesh.has_cells:
        raise list_of_particles(field)
    mesh.warn_of_presumptions()
    return field


def label(found: Described, field: Field) -> None:
    """Gives it the field's name, units and time."""
    mesh = field.mesh
    found.units, found.time, found.time_units = field.units_name, mesh.time, mesh.units.time
    fluid, found.field = field.name[0], field.name[1].strip()
    found.group = "gas" if mesh.dataset.field_info.field_aliases.get(("gas", found.field)) == field.name else fluid


def from_yt(
    dataset: Any,
    field: Any,
    level: int | None = None,
    *,
    low: Any = None,
    high: Any = None,
    side: int | None = None,
    edges: str | None = None,
    units: str | None = None,
    length_units: str | None = None,
    periodic: str | None = None,
    extensive: bool | None = None,
    field_parameters: Mapping[str, Any] | None = None,
    allow_gaps: bool = False,
    sparse: bool = False,
    fill_values: Sequence[float] = (),
    code_units: Any = None,
    gamma: float | None = None,
    mu: float | None = None,
    geometry: str | None = None,
) -> Volume:
    """A field of a yt dataset, or of a file that yt opens, with its place, time and periodic axes, in physical units.

    The voxels are the cells of one `level`, by default the finest. Coarser cells are repeated and finer ones averaged,
    but a field that is `extensive`, as mass is, keeps its sum. For particles, `level` gives 2**level voxels a side.
    `low` and `high` keep the voxels that meet that box. Bare numbers are in `length_units`, or else in code_length.
    `field_parameters` are yt's, such as center (by default the domain's), normal and bulk_velocity. A cell that stores
    one of the `fill_values` has no data.

    `periodic`, `code_units` (such as "pc,Msun,Myr"), `gamma`, `mu` and `geometry` say what the file does not. A dataset
    of yt's keeps the gamma and mu that it is given.

    A spherical or cylindrical one is resampled as by from_spherical(), so it takes a `side` for a `level`.
    Where cells with data cover a voxel only in part, `edges` may keep the integral ("dilute") or the values ("fill").
    Raises BadVolume for other curved or uneven grids, and unless `allow_gaps`, where the mesh does not fill its domain.
    Unless it is `sparse`, an output with absent chunks or holes in its files is refused as unfinished.
    """
    _require_one_field(field)
    require_edges(edges)
    if level is not None and not (isinstance(level, numbers.Integral) and 0 <= level <= _DEEPEST_LEVEL):
        raise BadVolume(f"the level is a whole number from 0 to {_DEEPEST_LEVEL}, not {level!r}")
    mesh = Mesh(one_dataset(dataset, Facts(code_units=code_units, gamma=gamma, mu=mu, geometry=geometry)), periodic)
    if mesh.geometry == "cartesian" and mesh.is_stretched:
        raise BadVolume("its grid is stretched, and from_yt takes only equal cells. Load it with client.ingest.")
    if level if mesh.geometry != "cartesian" else side is not None:
        raise BadVolume("a spherical or cylindrical dataset takes a side, and any other a level")
    source = field_of(mesh, field, units, length_units, field_parameters or {}, fill_values)
    corners = [None if it is None else mesh.point(it, length_units or "code_length") for it in (low, high)]

    if mesh.geometry != "cartesian":
        require_intensive(source, extensive)
        place: dict[str, Any] = {"length_units": length_units or mesh.units.length}
        found = curved_voxels(source, place["length_units"], side, corners, allow_gaps, edges)
    else:
        box = mesh.left if corners[0] is None else corners[0], mesh.right if corners[1] is None else corners[1]
        grid = _even_grid(source, level, box, extensive, allow_gaps, edges)
        found, place = (
            Described(grid, prove=grid.prove),
            grid.place_in(length_units or mesh.units.length) | {"axes": "xyz"},
        )
        found.periodic = grid.periodic
    label(found, source)
    watch(found, mesh.dataset)
    found.cure_of_other_grid = "Give from_yt the same level= or side=, and the same length_units=, for every output."
    if mesh.is_cosmological:
        found.cure_of_other_grid += f" {cure_of_expansion(source)}"
    return Volume(found, sparse=sparse, **place)
