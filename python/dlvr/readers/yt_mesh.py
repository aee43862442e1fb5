"""What a yt dataset's domain is: its geometry, edges, units, time and periodic axes. It reads no field."""

from __future__ import annotations

import warnings
from typing import Any

import numpy as np

from ..errors import BadVolume
from ..quantities import in_units, units_of
from .pasting import Floats
from .yt_corrections import geometry_name
from .yt_frontends import axes_named, frontend_of, has_gadgets_usual_units
from .yt_units import Units

_PERIODIC = "", "x", "y", "z", "xy", "xz", "yz", "xyz"
ASK_FOR_PERIODIC = 'Name the axes that are periodic, as in --periodic xyz or --periodic none (periodic="xyz" or "").'


def _geometry_of(dataset: Any) -> str:
    """Raises BadVolume unless its cells are boxes, or lie in spherical or cylindrical grids."""
    if not (frontend_of(dataset).has_geometry(dataset) or "geometry" in getattr(dataset, "facts_given", ())):
        raise BadVolume(
            "it is not known to state its geometry. Give --geometry (geometry=): cartesian, cylindrical (r, z, phi), "
            "polar (r, phi, z) or spherical."
        )
    geometry = geometry_name(dataset)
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
    raise no_equal_cells(problem)


def no_equal_cells(problem: str) -> BadVolume:
    return BadVolume(
        f"{problem}, and a dataset is a box of equal cells. Resample the field on one, and upload that array."
    )


def _periodic_axes(dataset: Any, is_cosmological: bool) -> str | None:
    """None if nobody has stated them."""
    if dataset._force_periodicity or "periodicity" in getattr(dataset, "specified_parameters", {}):
        return axes_named(dataset.periodicity)
    if getattr(dataset, "_domain_override", False):  # The user has chosen a box of particles.
        return ""
    stated = frontend_of(dataset).periodic(dataset)
    return "xyz" if stated is None and is_cosmological else stated


class Domain:
    """Places are in the code's unit of length."""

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
        may_wrap = self.is_resolved & (self.geometry == "cartesian")
        self.is_periodic = may_wrap & [axis in (named or "") for axis in "xyz"]
        self.has_unknown_faces = may_wrap & (named is None)  # They may be periodic, and are loaded as open.
        self.has_ends = self.is_resolved & ~self.is_periodic  # Beyond which there are no cells.
        if self.geometry != "cartesian":
            azimuth = dataset.coordinates.axis_id["phi" if self.geometry == "spherical" else "theta"]
            self.has_ends[azimuth] &= not np.isclose(self.right[azimuth] - self.left[azimuth], 2 * np.pi)
        self.units = Units(dataset)
        self.time = self.units.now

    def warn_of_presumptions(self) -> None:
        if has_gadgets_usual_units(self.dataset):
            warnings.warn(
                "the snapshot does not state its units, so yt.load has taken kpc, 1e10 Msun and km/s. Give it a "
                "unit_base, or give from_yt code_units=.",
                stacklevel=1,
            )
        if self.has_unknown_faces.any():
            warnings.warn(
                f"the file does not state its boundaries, so spheres will stop at the box's faces. {ASK_FOR_PERIODIC}",
                stacklevel=1,
            )

    def point(self, given: Any, bare_units: str) -> Floats:
        if np.shape(given) != (3,):
            raise BadVolume("low and high are three lengths each: x, y, z")
        for length in given:
            self.units.require_reachable(units_of(length) or bare_units)
        lengths = (
            self.dataset.quan(float(in_units(x, units_of(x), "a corner")), units_of(x) or bare_units) for x in given
        )
        return np.array([length.to_value("code_length") for length in lengths])

    def in_length_units(self, lengths: Any, units: str) -> Floats:
        by = float(self.dataset.quan(1, "code_length").to(units))
        if self.is_cosmological:  # Or the rounding of each output's redshift would give it its own grid.
            by = float(f"{by:.10g}")
        return np.asarray(lengths * by)
