"""What a yt dataset's domain is: its geometry, edges, units, time and periodic axes. It reads no field."""

from __future__ import annotations

from typing import Any

import numpy as np

from ..errors import BadVolume
from ..quantities import in_units, units_of
from .pasting import Floats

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
    raise no_equal_cells(problem)


def no_equal_cells(problem: str) -> BadVolume:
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
        self.is_periodic = self.is_resolved & [axis in named and self.geometry == "cartesian" for axis in "xyz"]
        self.units = Units(dataset)
        self.time = float(dataset.current_time.to(self.units.time))

    def point(self, given: Any, bare_units: str) -> Floats:
        if np.shape(given) != (3,):
            raise BadVolume("low and high are three lengths each: x, y, z")
        lengths = (
            self.dataset.quan(float(in_units(x, units_of(x), "a corner")), units_of(x) or bare_units) for x in given
        )
        return np.array([length.to_value("code_length") for length in lengths])

    def in_length_units(self, lengths: Any, units: str) -> Floats:
        by = float(self.dataset.quan(1, "code_length").to(units))
        if self.is_cosmological:  # Or the rounding of each output's redshift would give it its own grid.
            by = float(f"{by:.10g}")
        return np.asarray(lengths * by)
