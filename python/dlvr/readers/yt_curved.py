"""The grids of a spherical or cylindrical yt dataset, which may be refined or stretched, as cubes or as leaves."""

from __future__ import annotations

import math
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np

from ..errors import BadVolume
from ..metadata.described import Described, LazyArray
from .cell_sums import OwnCells
from .curved_leaves import CurvedLeaves
from .pasting import Floats
from .shells import TURN, Cubes, CurvedGrid, Resampled

if TYPE_CHECKING:
    from .yt_field import Field
    from .yt_levels import Mesh

# Neighbours' edges may differ by rounding, and a pole or a seam may lie just beyond an edge in float32.
_LENGTH_SLACK, _ANGULAR_SLACK = 1e-12, 1e-6


def require_intensive(field: Field, extensive: bool | None) -> None:
    if field.keeps_its_sum(extensive):
        raise BadVolume(f"{field.name} grows with a cell's volume. On this grid, load its density instead.")


def _axes_of(mesh: Mesh) -> list[int]:
    """yt's, in the order of a CurvedGrid."""
    names = ("r", "theta", "phi") if mesh.geometry == "spherical" else ("r", "z", "theta")
    return [mesh.dataset.coordinates.axis_id[name] for name in names]


def _is_flat(mesh: Mesh) -> bool:
    """Whether it is a cylindrical run without z."""
    return mesh.geometry == "cylindrical" and not mesh.is_resolved[_axes_of(mesh)[1]]


def _grid(fields: Sequence[Field], number: int, cubes: Cubes, own: OwnCells) -> CurvedGrid:
    mesh = fields[0].mesh
    axes, is_cylindrical = _axes_of(mesh), mesh.geometry == "cylindrical"
    r, polar, phi = (mesh.edges_of(number, axis) for axis in axes)
    # A run without a coordinate is the same all along it, whatever width yt gives it.
    if _is_flat(mesh):
        polar = cubes.start[2] + cubes.step * np.array([0.0, cubes.shape[0]])
    elif is_cylindrical:
        polar = mesh.in_length_units(polar, cubes.units)
    elif not mesh.is_resolved[axes[1]]:
        polar = np.array([0, math.pi])
    phi = phi if mesh.is_resolved[axes[2]] else np.array([0, TURN])

    return CurvedGrid(
        (mesh.in_length_units(r, cubes.units), polar, phi),
        lambda box: np.stack([field.in_grid(number).transpose(axes)[box] for field in fields], axis=-1),
        lambda box: mesh.is_leaf(number).transpose(axes)[box],
        is_cylindrical,
        lambda box: own.are_in(number).transpose(axes)[box],
    )


def _grids(fields: Sequence[Field], cubes: Cubes, allow_gaps: bool) -> tuple[list[CurvedGrid], Sequence[float]]:
    """With their slack."""
    mesh = fields[0].mesh
    if not allow_gaps and mesh.filled_share() <= 1 - 1e-5:
        raise BadVolume("yt's cells do not fill the domain. If that is meant, give allow_gaps=True (--allow-gaps).")
    slack = _LENGTH_SLACK * float(mesh.in_length_units(mesh.right[_axes_of(mesh)[0]], cubes.units))
    slacks = slack, slack if mesh.geometry == "cylindrical" else _ANGULAR_SLACK, _ANGULAR_SLACK
    own = OwnCells(mesh)
    return [_grid(fields, number, cubes, own) for number in range(len(mesh.grids))], slacks


def cubes_around(
    mesh: Mesh, domain: Floats, units: str, side: int | None, corners: Sequence[Floats | None], is_root: bool = False
) -> Cubes:
    """`domain` has the low and the high ends of yt's axes. It and the box's corners are in the code's units."""
    radial, polar, _ = _axes_of(mesh)
    ends = mesh.in_length_units(domain, units)
    low, high = (None if corner is None else mesh.in_length_units(corner, units) for corner in corners)
    shells = None if is_root else int(mesh.sizes_at(mesh.levels[-1])[radial])
    heights = None if mesh.geometry == "spherical" else [0, 0] if _is_flat(mesh) else ends[:, polar]
    return Cubes(ends[1, radial], shells, units, side, low, high, heights)


def curved_voxels(
    field: Field,
    length_units: str,
    side: int | None,
    corners: Sequence[Floats | None],
    allow_gaps: bool,
    edges: str | None,
) -> Described:
    mesh = field.mesh
    cubes = cubes_around(mesh, np.array([mesh.left, mesh.right]), length_units, side, corners)
    grids, slack = _grids([field], cubes, allow_gaps)
    voxels = Resampled(grids, cubes, edges, slack)
    voxels.warn_of_small_shells()
    return Described(LazyArray(cubes.shape, np.dtype(np.float64), voxels.__getitem__), axes=cubes.axes)


def curved_leaves(fields: Sequence[Field], cubes: Cubes, allow_gaps: bool, edges: str | None) -> CurvedLeaves:
    grids, slack = _grids(fields, cubes, allow_gaps)
    return CurvedLeaves(grids, cubes, edges, fields, slack)
