"""Which facts the files of each of yt's frontends state. yt has a default for all the others, which is no fact.

The table comes from the source of yt 4.1 and 4.4. A frontend that it lacks states nothing.
"""

from __future__ import annotations

import re
from collections.abc import Callable, Collection, Iterable, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import numpy as np

from . import yt_corrections as corrections

SCALES = "length", "mass", "time"
_MONATOMIC = 5 / 3


def _nothing(dataset: Any) -> None:
    return None


def _always(dataset: Any) -> bool:
    return True


def _all_scales(dataset: Any) -> Collection[str]:
    return SCALES


def _scales_if(has_them: Callable[[Any], Any]) -> Callable[[Any], Collection[str]]:
    return lambda dataset: SCALES if has_them(dataset) else ()


def _scales_named(key: str) -> Callable[[Any], Collection[str]]:
    return lambda dataset: [scale for scale in SCALES if key.format(scale) in dataset.parameters]


def _parameter(*keys: str) -> Callable[[Any], float | None]:
    return lambda dataset: next((float(dataset.parameters[key]) for key in keys if key in dataset.parameters), None)


def _gamma_by_yt(dataset: Any) -> float | None:
    return getattr(dataset, "gamma", None)


def axes_named(wraps: Iterable[Any]) -> str:
    return "".join(axis for axis, does in zip("xyz", wraps, strict=False) if does)


def _axes_by_yt(dataset: Any) -> str:
    return axes_named(dataset.periodicity)


def _axes_if(has_them: Callable[[Any], Any]) -> Callable[[Any], str | None]:
    return lambda dataset: _axes_by_yt(dataset) if has_them(dataset) else None


@dataclass(frozen=True)
class Frontend:
    """Each function takes the open dataset, and gives what its file states or its code fixes. None is no statement."""

    scales: Callable[[Any], Collection[str] | None] = _nothing  # The code's units whose size yt has right.
    periodic: Callable[[Any], str | None] = _nothing
    gamma: Callable[[Any], float | None] = _nothing
    mu: Callable[[Any], float | None] = _nothing
    has_geometry: Callable[[Any], bool] = _always
    has_time: Callable[[Any], bool] = _always
    is_cgs_by_default: Callable[[Any], bool | None] = _nothing  # It states 1 cm, g and s, which the user may overrule.
    corrections: Callable[[Any], Mapping[str, Any] | None] = _nothing  # The attributes that yt has wrong.
    misplaces: Callable[[Any, Any], bool] = lambda dataset, stored: False  # A field, which dlvr's own reader places.
    built_in: Mapping[str, float] = field(default_factory=dict)  # What yt's temperature takes, whatever the run has.
    lengths: str = ""  # The units that suit its fields, unless they are those of the dataset's system.


def _plotfile_axes(dataset: Any) -> str | None:
    """yt has these right only for Castro, and takes MAESTRO's open axes for the periodic ones."""
    paths = sorted(Path(dataset.output_dir).glob("*job_info")) or filter(None, [dataset.cparam_filename])
    text = re.sub("#.*", "", "".join(Path(path).read_text(errors="replace") for path in paths))
    for key, mark in (r"geometry\.is_periodic", "1"), (r"boundary\.field_lo", "periodic"):
        if found := re.findall(rf"{key}(?:\(nvals.*::|\s*=)(.*)", text):
            return axes_named(word in (mark, "true") for word in re.findall(r"\w+", found[-1].lower()))
    for key, mark in (r"^\s*-([xyz]):\s*(\S+)", "interior"), (r"\bbc([xyz])_lo\s*=\s*(-?\d+)", "-1"):
        if faces := dict(re.findall(key, text, re.MULTILINE)):
            return axes_named(faces.get(axis, "").lower() in (mark, "periodic") for axis in "xyz")
    return None


def _chombo_axes(dataset: Any) -> str | None:
    level = dataset._handle["level_0"].attrs
    if "is_periodic_0" in level:
        return axes_named(level.get(f"is_periodic_{axis}") for axis in range(3))
    inputs = corrections.pluto_inputs(dataset)
    return axes_named(inputs.get(f"X{n}-beg") == ["periodic"] for n in (1, 2, 3)) if "X1-beg" in inputs else None


def _has_enzo_units(dataset: Any) -> bool:
    """Enzo writes 1 for each if the run has set none."""
    units = (dataset.parameters.get(f"{name}Units", 1) for name in ("Length", "Density", "Time"))
    return bool(dataset.cosmological_simulation or "SimulationControl" in dataset.parameters or set(units) != {1})


def _enzo_e_axes(dataset: Any) -> str | None:
    if not (boundary := dataset.parameters.get("Boundary")):
        return None
    faces = [boundary[name] for name in boundary["list"]] if "list" in boundary else [boundary]
    periodic = {face.get("axis", "all") for face in faces if face.get("type") == "periodic"}
    return axes_named(periodic & {axis, "all"} for axis in "xyz")


def _enzo_e_scales(dataset: Any) -> Collection[str]:
    units = dataset.parameters.get("Units", {})
    has_mass = "mass" in units or ("density" in units and "length" in units)
    own = [scale for scale in ("length", "time") if scale in units] + ["mass"] * has_mass
    return SCALES if dataset.cosmological_simulation else own


def _ramses_axes(dataset: Any) -> str:
    """RAMSES adds a coarse cell beyond each face that is not periodic."""
    return axes_named(count == 1 for count in dataset.index.domains[0].amr_header["nx"])


def _is_no_cylinder(dataset: Any) -> bool:
    """Athena writes a cylinder as it does a box. Its r is above 0, and its phi at most a turn."""
    left, right = np.asarray(dataset.domain_left_edge), np.asarray(dataset.domain_right_edge)
    return "geometry" in dataset.specified_parameters or left[0] <= 0 or right[1] - left[1] > 2.001 * np.pi


def _gdf_scales(dataset: Any) -> Collection[str]:
    import h5py

    with h5py.File(dataset.parameter_filename) as file:
        return [scale for scale in SCALES if f"dataset_units/{scale}_unit" in file]


def _openpmd_misplaces(dataset: Any, stored: tuple[str, str]) -> bool:
    """yt takes each record to lie at the cells' centres of a box, in the order x, y, z."""
    if stored[0] != "openPMD":
        return False
    meshes, path = (
        dataset._handle[dataset.base_path + dataset.meshes_path],
        stored[1].replace("_", "/").replace("-", "_"),
    )
    facts = {**meshes[path.partition("/")[0]].attrs, **meshes[path].attrs}
    order, geometry = ("".join(np.array(facts.get(key, ""), str, ndmin=1)) for key in ("axisLabels", "geometry"))
    is_box = "xyz".startswith(order) and geometry in ("", "cartesian")
    return not (is_box and np.all(np.equal(facts.get("position", 0.5), 0.5)))


def _flash_gamma(dataset: Any) -> float | None:
    """A run with the Helmholtz equation of state has the parameter too, and does not use it."""
    return None if "eos_coulombmult" in dataset.parameters else _parameter("gamma")(dataset)


def has_gadgets_usual_units(dataset: Any) -> bool:
    """Whether the user has opened a snapshot without units, to which yt.load has given those of Gadget's manual."""
    is_the_users = frontend_of(dataset) is _GADGET and getattr(dataset, "has_units_of_load", True)
    return is_the_users and corrections.has_default_units(dataset)


def _gadget_scales(dataset: Any) -> Collection[str]:
    if corrections.has_default_units(dataset):
        return SCALES if has_gadgets_usual_units(dataset) else ()
    named = {key.removeprefix("Unit").partition("_")[0].lower() for key in dataset._unit_base}
    return [*named.intersection(SCALES), *["time"] * ("velocity" in named)]


def _gadget_axes(dataset: Any) -> str | None:
    wraps = dataset.parameters.get("PeriodicBoundariesOn") if dataset.parameters["BoxSize"] else False
    return None if wraps is None else "xyz" * bool(wraps)


def _tipsy_scales(dataset: Any) -> Collection[str]:
    keys = {*dataset.parameters, *dataset._unit_base}
    return SCALES if keys & {"dKpcUnit", "length"} and keys & {"dMsolUnit", "mass"} else ()


def _parthenon_mu(dataset: Any) -> float | None:
    return dataset.mu if dataset.parameters.keys() & {"Hydro/mu", "Hydro/He_mass_fraction"} else None


_STATED = Frontend(_all_scales, _axes_by_yt)
_PLOTFILE = Frontend(
    scales=corrections.quokka_scales,
    periodic=_plotfile_axes,
    gamma=_parameter("materials.gamma"),
    mu=_parameter("mu"),
    corrections=corrections.of_other_plotfile,
)
_PHYSICAL_PLOTFILE = Frontend(_all_scales, _plotfile_axes, corrections=corrections.of_plotfile)
_CHOMBO = Frontend(
    periodic=_chombo_axes,
    gamma=_gamma_by_yt,
    has_geometry=lambda it: "geometry" in it._handle["level_0"].attrs or not corrections.pluto_inputs(it),
    has_time=lambda it: "time" in it._handle.attrs or "time" in it._handle["level_0"].attrs,
    corrections=corrections.of_pluto,
)
_GADGET = Frontend(_gadget_scales, _gadget_axes, corrections=corrections.of_gadget, built_in={"gamma": _MONATOMIC})

_TABLE = {
    "AMRVAC": Frontend(
        _scales_if(lambda it: len(it.units_override) == len(SCALES)),  # It takes other triples too.
        _axes_if(lambda it: "periodic" in it.parameters),
        _parameter("gamma"),
        has_geometry=lambda it: "geometry" in it.parameters or bool(it._geometry_override),
        corrections=corrections.of_amrvac,
    ),
    "Athena": Frontend(has_geometry=_is_no_cylinder),
    "AthenaPP": Frontend(corrections=corrections.of_athena_pp),
    "AMReX Boxlib Orion Quokka": _PLOTFILE,
    "Castro Maestro WarpX": _PHYSICAL_PLOTFILE,
    "Nyx": Frontend(
        _scales_if(corrections.is_expanding), _plotfile_axes, corrections=corrections.of_nyx, lengths="Mpccm"
    ),
    "Cholla": Frontend(
        _scales_named("{}_unit"),
        _axes_if(lambda it: "periodicity" in it.parameters),
        _parameter("gamma"),
        _parameter("mu"),
        corrections=corrections.of_cholla,
    ),
    "Chombo ChomboPIC Orion2 Pluto": _CHOMBO,
    "Enzo EnzoDatasetInMemory": Frontend(
        _scales_if(_has_enzo_units),
        _axes_by_yt,
        _gamma_by_yt,
        _parameter("Mu"),
        has_geometry=lambda it: not it.parameters.get("Coordinate"),  # yt takes every run for a Cartesian one.
    ),
    "EnzoE": Frontend(_enzo_e_scales, _enzo_e_axes, _gamma_by_yt),
    "FLASH FLASHParticle": replace(_STATED, gamma=_flash_gamma, corrections=corrections.of_flash),
    # yt takes the comoving units of a cosmological run for proper ones.
    "GAMER": Frontend(
        _scales_if(lambda it: it.parameters.get("Opt__Unit") and not it.cosmological_simulation),
        _axes_by_yt,
        _gamma_by_yt,
        _parameter("MolecularWeight"),
    ),
    "Parthenon": Frontend(
        _scales_named("Hydro/code_{}_cgs"), _axes_by_yt, _parameter("Hydro/AdiabaticIndex"), _parthenon_mu
    ),
    "RAMSES": Frontend(
        _all_scales,
        _ramses_axes,
        _gamma_by_yt,
        is_cgs_by_default=lambda it: all(it.parameters[f"unit_{name}"] == 1 for name in "ldt"),
        built_in={"mu": 1},
    ),
    "ART ARTIO DarkMatterART": replace(_STATED, gamma=_gamma_by_yt),
    "ArepoHDF5 Gadget GadgetHDF5 Gizmo": _GADGET,
    "Tipsy": Frontend(_tipsy_scales, _axes_if(lambda it: "bPeriodic" in it.parameters)),
    "FITS EventsFITS SkyDataFITS SpectralCubeFITS YTFITS": replace(
        _STATED,
        scales=lambda it: SCALES[bool(it.no_cgs_equiv_length) :],
        has_time=lambda it: "time" in it.primary_header or bool(it.current_time),
    ),
    "OpenPMD": Frontend(
        _all_scales, corrections=lambda it: {"parameters": {}}, misplaces=_openpmd_misplaces
    ),  # yt has 0.
    "GDF": replace(_STATED, scales=_gdf_scales),
    "CFRadial CM1": Frontend(corrections=corrections.of_netcdf),
    "Chimera Eagle EagleNetwork OWLS SDF Swift": _STATED,
    # Catalogues of haloes, which come from cosmological runs.
    "AHFHalos AdaptaHOP OWLSSubfind Rockstar YTHaloCatalog": _STATED,
    "GadgetFOF": Frontend(periodic=_axes_by_yt),
    # The user has made these, or yt has saved them from another dataset.
    "Stream StreamOctree StreamParticles YT YTDataContainer YTGrid YTSpatialPlot": _STATED,
}
_BY_NAME = {name: frontend for names, frontend in _TABLE.items() for name in names.split()}
_UNKNOWN = Frontend(has_geometry=lambda dataset: False)


def frontend_of(dataset: Any) -> Frontend:
    kind = type(dataset)
    is_of_yt = kind.__module__.startswith("yt.")  # An extension may take one of its names.
    return _BY_NAME.get(kind.__name__.removesuffix("Dataset"), _UNKNOWN) if is_of_yt else _UNKNOWN
