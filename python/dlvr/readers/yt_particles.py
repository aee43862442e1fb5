"""Fields that yt deposits or smooths from particles, made on an even grid a tile at a time.

yt rounds a voxel by the corner of the grid that it is made in. Blocks must agree exactly on the voxels that they share,
so each voxel always comes from the same tile, whichever piece it is read for.
"""

from __future__ import annotations

import itertools
from typing import TYPE_CHECKING, Any
from weakref import WeakKeyDictionary

import numpy as np

from ..errors import BadVolume
from .pasting import Floats, Indices

if TYPE_CHECKING:
    from .yt_field import Field

# Along x, y and z. Tiles end where an upload's pieces do with their margins, so each piece needs only one new tile.
_TILE_SHAPE, _TILE_SHIFT = np.array([256, 64, 64]), 8
_MOST_TILES_KEPT = 32  # Of 8 MB each, and only of the field that was read last.
_recent_tiles: WeakKeyDictionary[Field, dict[tuple[int, ...], Floats]] = WeakKeyDictionary()

# A tile is built this many voxels larger, so that particles just outside it deposit into it.
_PADDING = 2
_OFF_A_FACE = 1e-9  # Of a cell. It is more than rounding, and less than float32 shows.


def list_of_particles(field: Field) -> BadVolume:
    return BadVolume(
        f"{field.name} is a list of particles, not a field in space. Choose one that yt deposits or smooths, "
        'such as ("deposit", "all_cic").'
    )


def deposited(field: Field, sizes: Indices, low: Indices, high: Indices) -> Floats:
    """The voxels from `low` to `high`, of which `sizes` span the domain."""
    values = np.empty(high - low)
    lowest, highest = (np.maximum(voxel - _TILE_SHIFT, 0) // _TILE_SHAPE for voxel in (low, high - 1))
    for index in map(np.array, itertools.product(*map(range, lowest, highest + 1))):
        first = np.where(index > 0, index * _TILE_SHAPE + _TILE_SHIFT, 0)
        stop = np.minimum((index + 1) * _TILE_SHAPE + _TILE_SHIFT, sizes)
        start, end = np.maximum(first, low), np.minimum(stop, high)
        part = _tile(field, sizes, first, stop)[tuple(map(slice, start - first, end - first))]
        values[tuple(map(slice, start - low, end - low))] = part
    return values


def _tile(field: Field, sizes: Indices, low: Indices, high: Indices) -> Floats:
    if field not in _recent_tiles:
        _recent_tiles.clear()
    tiles, key = _recent_tiles.setdefault(field, {}), (*sizes, *low)
    tiles[key] = tiles.pop(key) if key in tiles else _made_by_yt(field, sizes, low, high)
    if len(tiles) > _MOST_TILES_KEPT:
        del tiles[next(iter(tiles))]
    return tiles[key]


def _made_by_yt(field: Field, sizes: Indices, low: Indices, high: Indices) -> Floats:
    mesh, dataset = field.mesh, field.mesh.dataset
    first, stop = np.maximum(low - _PADDING, 0), np.minimum(high + _PADDING, sizes)
    grid = dataset.arbitrary_grid(mesh.corner(sizes, first), mesh.corner(sizes, stop), stop - first)
    if getattr(dataset, "_sph_ptypes", ()) and any(dataset.periodicity):
        # yt's own choice of particles misses some whose kernels reach the tile across a periodic face.
        grid._data_source = dataset.all_data()
    for name, value in field.parameters.items():
        grid.set_field_parameter(name, value)  # Only this way do they reach the particles.
    deposit = grid.deposit

    def deposit_off_faces(places: Any, *others: Any, **options: Any) -> Any:
        return deposit(_off_faces(np.asarray(places), mesh.left, mesh.right, sizes), *others, **options)

    grid.deposit = deposit_off_faces
    values = grid[field.name]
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
