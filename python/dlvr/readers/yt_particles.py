"""Fields that are deposited or smoothed from particles, made on an even grid a tile at a time.

yt rounds a voxel by the corner of the grid that it is made in. Blocks must agree exactly on the voxels that they share,
so each voxel always comes from the same tile, whichever piece it is read for.
"""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator
from functools import cached_property
from typing import TYPE_CHECKING, Any
from weakref import WeakKeyDictionary

import numpy as np

from ..errors import BadVolume
from .pasting import Floats, Indices
from .proof import RESAMPLING, Totals, unproven
from .smoothing import Kernels

if TYPE_CHECKING:
    from .yt_field import Field

# Along x, y and z. Tiles end where an upload's pieces do with their margins, so each piece needs only one new tile.
_TILE_SHAPE, _TILE_SHIFT = np.array([256, 64, 64]), 8
_MOST_TILES_KEPT = 32  # Of 8 MB each, and only of the field that was read last.
_recent_tiles: WeakKeyDictionary[ParticleGrid, dict[tuple[int, ...], Floats]] = WeakKeyDictionary()

# A tile is built this many voxels larger, so that particles just outside it deposit into it.
_PADDING = 2
_SUMMED = "count", "mass", "density", "cic"  # The ends of the names of yt's deposits. Its others are means.
_OFF_A_FACE = 1e-9  # Of a cell. It is more than rounding, and less than float32 shows.


def list_of_particles(field: Field) -> BadVolume:
    return BadVolume(
        f"{field.name} is a list of particles, not a field in space. Choose one that yt deposits or smooths, "
        'such as ("deposit", "all_cic").'
    )


def _kind_of(field: Field) -> str:
    """That of the particles which a smoothed field comes from."""
    return str(field.mesh.dataset._sph_ptypes[0] if field.name[0] == "gas" else field.name[0])


def _chunks(field: Field, kind: str) -> Iterator[tuple[Any, Floats]]:
    """yt's chunks of all particles of this kind, each with their places as shares of the domain."""
    mesh, whole = field.mesh, field.mesh.dataset.all_data()
    for name, value in field.parameters.items():
        whole.set_field_parameter(name, value)
    for chunk in whole.chunks([], "io"):
        places = np.column_stack([chunk[kind, f"particle_position_{axis}"].to_value("code_length") for axis in "xyz"])
        if len(places):
            yield chunk, (places - mesh.left) / (mesh.right - mesh.left)


def _reaches_and_volumes(field: Field, chunk: Any) -> tuple[Floats, Floats]:
    """Of SPH particles, as shares of the domain."""
    kind, widths = _kind_of(field), field.mesh.right - field.mesh.left
    with np.errstate(divide="ignore", invalid="ignore"):
        volumes = chunk[kind, "particle_mass"].astype(float) / chunk[kind, "density"].astype(float)
    reaches = chunk[kind, "smoothing_length"].to_value("code_length")[:, None] / widths
    if not (np.isfinite(volumes).all() and np.isfinite(reaches).all()):
        raise BadVolume(f'some particles lack a density or a smoothing length. Load ("deposit", "{kind}_cic") instead.')
    return reaches, volumes.to_value("code_length**3") / widths.prod()


class ParticleGrid:
    """The voxels from `first` to `stop`, of which `sizes` span the domain.

    A smoothed field per volume keeps its integral. Another is the mean by volume of the particles that reach a voxel.
    """

    def __init__(self, field: Field, sizes: Indices, first: Indices, stop: Indices) -> None:
        self._field, self._sizes, self._first, self._stop = field, sizes, first, stop
        self._voxel = 1 / math.prod(sizes.tolist())
        self._weighed: dict[tuple[int, ...], Totals] = {}  # By tile, for a mean.
        if not field.is_of_particles:
            _made_by_yt(field, sizes, first, first + 1)  # Only making a voxel shows whether yt can.
        elif not field.mesh.dataset.field_info[field.name].is_sph_field:
            raise list_of_particles(field)

    def read(self, low: Indices, high: Indices) -> Floats:
        values = np.empty(high - low)
        lowest, highest = (np.maximum(voxel - _TILE_SHIFT, 0) // _TILE_SHAPE for voxel in (low, high - 1))
        for index in map(np.array, itertools.product(*map(range, lowest, highest + 1))):
            first = np.maximum(np.where(index > 0, index * _TILE_SHAPE + _TILE_SHIFT, 0), self._first)
            stop = np.minimum((index + 1) * _TILE_SHAPE + _TILE_SHIFT, self._stop)
            start, end = np.maximum(first, low), np.minimum(stop, high)
            part = self._tile(first, stop)[tuple(map(slice, start - first, end - first))]
            values[tuple(map(slice, start - low, end - low))] = part
        return values

    def prove(self, total: float) -> None:
        """`total` is the sum of all voxels. A mean has no sum to keep, so there the weights are proven."""
        field, (kind, _, method) = self._field, self._field.name[1].rpartition("_")
        is_summed = method in _SUMMED and kind in field.mesh.dataset.particle_types
        if not (field.is_of_particles or is_summed):
            return
        own = self._own_totals(_kind_of(field)) if field.is_of_particles else self._own_totals(kind, method)
        dataset = field.mesh.dataset
        is_of_all = field.mesh.grids and (kind == "all" or (kind,) == tuple(dataset.particle_types_raw))
        if is_of_all and not total and not any(_chunks(field, kind)) and sum(dataset.particle_type_counts.values()):
            raise BadVolume(
                "its file has particles, but yt reads none of them. Give their arrays to yt.load_particles."
            )
        if self._weighed:
            miss = own.missed_by(sum(self._weighed.values(), Totals()), RESAMPLING)
        else:
            miss = own.missed_by(Totals(total * (self._voxel if field.is_per_volume else 1)), RESAMPLING, ["integral"])
        if miss:
            raise unproven(field.name[1], miss, "If particles lie beyond the domain, give yt.load a bounding_box.")

    def _own_totals(self, kind: str, deposit: str = "") -> Totals:
        """A particle that may reach across a face of the box counts half, and leaves as much in doubt."""
        field, mesh, found = self._field, self._field.mesh, Totals()
        low, high = self._first / self._sizes, self._stop / self._sizes
        domain = mesh.dataset.quan(np.prod(mesh.right - mesh.left), "code_length**3")
        for chunk, places in _chunks(field, kind):
            reaches, volumes = (0 * places, np.zeros(1)) if deposit else _reaches_and_volumes(field, chunk)
            if deposit in ("", "count"):
                values = np.ones(len(places)) if deposit else field.in_rows(chunk)
            else:
                masses = chunk[kind, "particle_mass"].astype(float)
                values = (masses if deposit == "mass" else masses / domain).to_value(field.units)
            apart, reaches = places - (low + high) / 2, reaches + 1 / self._sizes
            apart = np.where(mesh.is_periodic, apart - np.rint(apart), apart)
            is_cut = np.where(mesh.is_periodic, high - low < 1, np.where(apart < 0, low > 0, high < 1))
            is_cut |= (reaches > (high - low) / 2) & (high - low < 1)
            depths = np.where(is_cut, (high - low) / 2 - abs(apart), math.inf)
            shares = (np.all(depths > reaches, axis=1) * 1.0 + np.all(depths > -reaches, axis=1)) / 2
            whole, halved = (
                Totals.of(values, volumes * it, it if deposit else None) for it in (shares, (shares == 0.5) / 2)
            )
            found += whole + halved.as_doubt(1)
        return found

    def _tile(self, low: Indices, high: Indices) -> Floats:
        if self not in _recent_tiles:
            _recent_tiles.clear()
        tiles, key, field = _recent_tiles.setdefault(self, {}), tuple(low), self._field
        if key in tiles:
            tiles[key] = tiles.pop(key)
        elif field.is_of_particles:
            tiles[key] = self._smoothed(low, high)
        else:
            tiles[key] = _made_by_yt(field, self._sizes, low, high)
        if len(tiles) > _MOST_TILES_KEPT:
            del tiles[next(iter(tiles))]
        return tiles[key]

    def _smoothed(self, low: Indices, high: Indices) -> Floats:
        kernels, amounts = self._particles
        if self._field.is_per_volume:
            return np.array(kernels.spread(amounts[:1], low, high)[0])
        sums, shares = kernels.spread(amounts, low, high)
        self._weighed[tuple(low)] = Totals(sums.sum() * self._voxel, shares.sum() * self._voxel)
        return np.asarray(sums / np.where(shares > 0, shares, np.nan))

    @cached_property
    def _particles(self) -> tuple[Kernels, Floats]:
        """With a row of their values times their volumes, and one of those."""
        field, is_periodic, rows = self._field, self._field.mesh.is_periodic, [np.zeros((0, 8))]
        for chunk, places in _chunks(field, _kind_of(field)):
            places = np.where(is_periodic, places % 1, places)
            reaches, volumes = _reaches_and_volumes(field, chunk)
            own = np.column_stack([places, reaches, field.in_rows(chunk) * volumes, volumes])
            rows.append(own[np.isfinite(own).all(axis=1) & np.all((places >= 0) & (places <= 1), axis=1)])
        places, reaches, amounts = np.split(np.concatenate(rows), [3, 6], axis=1)
        kernels = Kernels(
            places * self._sizes, reaches * self._sizes, self._sizes, is_periodic, self._first, self._stop
        )
        return kernels, amounts[kernels.particles].T / self._voxel


def _made_by_yt(field: Field, sizes: Indices, low: Indices, high: Indices) -> Floats:
    from yt.utilities.exceptions import YTBoundsDefinitionError

    mesh, dataset = field.mesh, field.mesh.dataset
    first, stop = np.maximum(low - _PADDING, 0), np.minimum(high + _PADDING, sizes)
    grid = dataset.arbitrary_grid(mesh.corner(sizes, first), mesh.corner(sizes, stop), stop - first)
    for name, value in field.parameters.items():
        grid.set_field_parameter(name, value)  # Only this way do they reach the particles.
    for name in field.particle_inputs:  # Or yt would smooth those of SPH before it deposits them.
        grid.field_data[name] = grid._data_source[name]
    deposit = grid.deposit

    def deposit_off_faces(places: Any, *others: Any, **options: Any) -> Any:
        return deposit(_off_faces(np.asarray(places), mesh.left, mesh.right, sizes), *others, **options)

    grid.deposit = deposit_off_faces
    try:
        values = dataset.field_info[field.name](grid)
    except YTBoundsDefinitionError as error:
        raise BadVolume(f"{field.name} needs two voxels along each axis. Choose a plain deposit.") from error
    del grid.deposit  # Or the cycle keeps its particles in memory.
    if values.ndim != 3:
        raise list_of_particles(field)
    return np.asarray(values[tuple(map(slice, low - first, high - first))].to(field.units))


def _off_faces(places: Floats, left: Floats, right: Floats, sizes: Indices) -> Floats:
    """A particle on a face belongs to the cell above. yt would go by the rounding of each tile's own corner."""
    step = (right - left) / sizes
    slack = np.maximum(_OFF_A_FACE * step, 16 * np.spacing(np.maximum(abs(left), abs(right))))
    faces = np.rint((places - left) / step)
    on_faces = left + faces * step
    moved = on_faces + np.where(faces < sizes, slack, -slack)
    return np.where(abs(places - on_faces) < slack, moved, places)
