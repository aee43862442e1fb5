"""The grids of a spherical yt dataset, which may be refined or stretched, resampled on a box of cubes."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import numpy as np

from ..errors import BadVolume
from ..metadata.described import Described, LazyArray
from .pasting import Floats
from .shells import TURN, Box, Cubes, Resampled, SphericalGrid

if TYPE_CHECKING:
    from .yt_field import Field
    from .yt_mesh import Mesh

# Neighbours' edges may differ by rounding, and a pole or a seam may lie just beyond an edge in float32.
_RADIAL_SLACK, _ANGULAR_SLACK = 1e-12, 1e-6


def _edges_of(grid: Any, axis: int) -> Floats:
    low, high = float(grid.LeftEdge.d[axis]), float(grid.RightEdge.d[axis])
    if not hasattr(grid, "cell_widths"):
        return np.linspace(low, high, int(grid.ActiveDimensions[axis]) + 1)
    return np.concatenate([[low], low + np.cumsum(np.asarray(grid.cell_widths[axis], float))[:-1], [high]])


def _grid(field: Field, number: int, axes: Sequence[int], length_units: str) -> SphericalGrid:
    mesh, grid = field.mesh, field.mesh.grids[number]
    r, theta, phi = (_edges_of(grid, axis) for axis in axes)
    # A run without an angle is the same all round, whatever width yt gives it.
    theta = theta if mesh.is_resolved[axes[1]] else np.array([0, math.pi])
    phi = phi if mesh.is_resolved[axes[2]] else np.array([0, TURN])

    def read(box: Box) -> Floats:
        values = field.in_grid(number).transpose(axes)[box].copy()
        # For neighbours beyond the ends of r and theta, yt takes the other end's.
        for n, axis in enumerate(axes[:2] if field.reach else ()):
            cells, count = np.arange(box[n].start, box[n].stop), grid.ActiveDimensions[axis]
            gaps = grid.LeftEdge.d[axis] - mesh.left[axis], mesh.right[axis] - grid.RightEdge.d[axis]
            for gap, is_unknown in zip(gaps, (cells < field.reach, cells >= count - field.reach), strict=True):
                if mesh.is_resolved[axis] and gap < 1e-9 * (mesh.right - mesh.left)[axis]:
                    values.swapaxes(0, n)[is_unknown] = np.nan
        return values

    return SphericalGrid(
        (mesh.in_length_units(r, length_units), theta, phi), read, lambda box: grid.child_mask.transpose(axes)[box]
    )


def _fills_its_domain(mesh: Mesh) -> bool:
    shares = ((grid.RightEdge.d - grid.LeftEdge.d) / (mesh.right - mesh.left) for grid in mesh.grids if not grid.Parent)
    return bool(sum(np.prod(share[mesh.is_resolved]) for share in shares) > 1 - 1e-5)


def spherical_voxels(
    field: Field,
    length_units: str,
    side: int | None,
    corners: Sequence[Floats | None],
    allow_gaps: bool,
    edges: str | None,
) -> Described:
    """The box's corners are in the code's unit of length."""
    mesh = field.mesh
    if not (allow_gaps or _fills_its_domain(mesh)):
        raise BadVolume("yt's cells do not fill the domain. If that is meant, give allow_gaps=True to from_yt.")
    axes = [mesh.dataset.coordinates.axis_id[name] for name in ("r", "theta", "phi")]
    radius = float(mesh.in_length_units(mesh.right[axes[0]], length_units))
    low, high = (None if corner is None else mesh.in_length_units(corner, length_units) for corner in corners)
    cubes = Cubes(radius, int(mesh.sizes_at(mesh.levels[-1])[axes[0]]), length_units, side, low, high)
    grids = [_grid(field, number, axes, length_units) for number in range(len(mesh.grids))]
    voxels = Resampled(grids, cubes, edges, (_RADIAL_SLACK * radius, _ANGULAR_SLACK, _ANGULAR_SLACK))
    voxels.warn_of_small_shells()
    return Described(LazyArray(cubes.shape, np.dtype(np.float64), voxels.__getitem__), axes=cubes.axes)
