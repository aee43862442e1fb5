"""Fields that yt deposits or smooths from particles, made on an even grid a piece at a time."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

import numpy as np

from ..errors import BadVolume
from .pasting import Floats, Indices

if TYPE_CHECKING:
    from .yt_field import Field

# A piece is built this many voxels larger, so that particles just outside it deposit into it.
_PADDING = 2
_OFF_A_FACE = 1e-9  # Of a cell. It is more than rounding, and less than float32 shows.


def list_of_particles(field: Field) -> BadVolume:
    return BadVolume(
        f"{field.name} is a list of particles, not a field in space. Choose one that yt deposits or smooths, "
        'such as ("deposit", "all_cic").'
    )


def deposited(field: Field, sizes: Indices, low: Indices, high: Indices) -> Floats:
    """The voxels from `low` to `high`, of which `sizes` span the domain."""
    mesh, dataset = field.mesh, field.mesh.dataset
    first, stop = np.maximum(low - _PADDING, 0), np.minimum(high + _PADDING, sizes)
    grid = dataset.arbitrary_grid(mesh.corner(sizes, first), mesh.corner(sizes, stop), stop - first)
    if getattr(dataset, "_sph_ptypes", ()) and any(dataset.periodicity):
        # yt's own choice of particles misses some whose kernels reach the piece across a periodic face.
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
    """A particle on a face belongs to the cell above. yt would go by the rounding of each piece's own corner."""
    step = (right - left) / sizes
    slack = np.maximum(_OFF_A_FACE * step, 16 * np.spacing(np.maximum(abs(left), abs(right))))
    faces = np.rint((places - left) / step)
    on_faces = left + faces * step
    moved = on_faces + np.where(faces < sizes, slack, -slack)
    return np.where(abs(places - on_faces) < slack, moved, places)
