"""Opens an output with yt, with the corrections that its file calls for and the facts that the user has given."""

from __future__ import annotations

import inspect
import math
import os
import uuid
from dataclasses import dataclass
from importlib.metadata import entry_points
from typing import Any

from ..errors import BadVolume, Unreadable
from .yt_corrections import geometry_like, geometry_name, has_default_units
from .yt_frontends import frontend_of
from .yt_units import rescale

GEOMETRIES = "cartesian", "cylindrical", "polar", "spherical"
# The options of yt.load, and the attributes in which a dataset keeps them.
_KEPT_OPTIONS = {
    "parameters": "specified_parameters",
    "units_override": "units_override",
    "unit_system": "_unit_system_name",
    "default_species_fields": "default_species_fields",
    "cparam_filename": "cparam_filename",
    "particle_filename": "particle_filename",
    "geometry_override": "_geometry_override",
    "parfiles": "_parfiles",
    "kernel_name": "kernel_name",
}


@dataclass(kw_only=True)
class Facts:
    """What the user says of a run whose files do not."""

    code_units: Any = None  # Some of its units of length, mass and time, as a list or with commas between them.
    gamma: float | None = None
    mu: float | None = None
    geometry: str | None = None

    def __post_init__(self) -> None:
        if self.geometry not in (None, *GEOMETRIES):
            raise BadVolume(f"the geometry is one of {', '.join(GEOMETRIES)}, and not {self.geometry!r}")
        for name, value, least in ("gamma", self.gamma, 1), ("mu", self.mu, 0):
            if value is not None and not (value > 0 and least <= value < math.inf):
                raise BadVolume(
                    f"{name} is a number of at least 1, not {value}" if least else "mu is a positive number"
                )


def one_dataset(output: Any, facts: Facts | None = None) -> Any:
    """From a path, or a dataset of yt's. Its `facts_given` name what the user has stated."""
    from yt.data_objects.static_output import Dataset

    facts = facts or Facts()
    if isinstance(output, str | os.PathLike):
        dataset = _opened(kind_of(path := os.path.expanduser(output)), path, {}, facts)
    elif isinstance(output, Dataset):
        is_reopened = facts.code_units or facts.geometry not in (None, geometry_name(output))
        dataset = _opened_again(output, facts) if is_reopened or _is_misread(output) else output
    elif hasattr(output, "ds"):
        raise BadVolume("give the whole dataset, and a region's corners as low= and high=")
    else:
        raise _no_dataset(type(output).__name__)
    given = {name: value for name in ("gamma", "mu") if (value := getattr(facts, name)) is not None}
    if dataset is not output:
        stated = ((name, getattr(frontend_of(dataset), name)(dataset)) for name in ("gamma", "mu"))
        vars(dataset).update({name: value for name, value in stated if value and not hasattr(dataset, name)})
    if given or facts.geometry:
        vars(dataset).update(given)
        dataset.parameters.update(given)  # Where the fields of a plotfile look for them.
        dataset.facts_given = {*getattr(dataset, "facts_given", ()), *given, *["geometry"] * bool(facts.geometry)}
    return dataset


def _no_dataset(kind: str) -> BadVolume:
    return BadVolume(
        f"from_yt takes one dataset of yt's, and not a {kind}. To keep a series' refinement, "
        "write client.ingest(NAME, series, FIELD). For equal voxels, write "
        "client.upload(NAME, *(dlvr.from_yt(output, FIELD) for output in series))."
    )


def kind_of(path: str) -> Any:
    """The class that yt.load would choose. That call allows no correction, and may give a replaced file's dataset."""
    import yt.frontends
    from yt.utilities.hierarchy_inspection import find_lowest_subclasses
    from yt.utilities.object_registries import output_type_registry

    if not os.path.exists(path):
        raise Unreadable(f"yt cannot open {path}: there is no such file")
    getattr(yt.frontends, "_all", None)  # This imports them.
    for extension in entry_points(group="yt.frontends"):
        extension.load()
    kinds = find_lowest_subclasses([kind for kind in output_type_registry.values() if kind._is_valid(path)])
    # yt 4.1 takes a recent Castro's plotfile both for Castro's and for any AMReX code's.
    kinds = [kind for kind in kinds if kind.__name__ != "AMReXDataset"] or kinds
    if len(kinds) != 1:
        names = " or ".join(sorted(kind.__name__ for kind in kinds))
        problem = f"it may be a {names}. Open it with a hint to yt.load" if kinds else "it is in none of its formats"
        raise Unreadable(f"yt cannot open {path}: {problem}")
    if kinds[0].__name__ == "OpenPMDGroupBasedDataset":
        raise _no_dataset("file of several outputs")
    return kinds[0]


def _is_misread(dataset: Any) -> bool:
    return not hasattr(dataset, "is_corrected") and bool(frontend_of(dataset).corrections(dataset))


def _opened(kind: Any, path: str, options: dict[str, Any], facts: Facts) -> Any:
    from yt.utilities.exceptions import YTException

    if kind.__name__ == "PlutoDataset":  # It reads less than the correction does, and fails on a blank line.
        kind = kind.__base__
    dataset = object.__new__(kind)
    dataset.is_corrected, dataset.facts_given = True, set()
    dataset.has_units_of_load = False
    if kind.__name__ == "RAMSESDataset":  # yt remembers under this name which of an output's files exist.
        vars(dataset)["unique_identifier"] = uuid.uuid4().hex
    dataset.domain_offset = 0 * kind.domain_offset  # Or a plotfile would write its own into all the user's datasets.

    def read_header() -> None:
        kind._parse_parameter_file(dataset)
        for name, value in (frontend_of(dataset).corrections(dataset) or {}).items():
            setattr(dataset, name, value)
        if facts.geometry not in (None, geometry_name(dataset)):
            if frontend_of(dataset).has_geometry(dataset):
                raise BadVolume(f"it states that its geometry is {geometry_name(dataset)}, so leave out --geometry")
            dataset.geometry = geometry_like(dataset, str(facts.geometry))

    def set_units() -> None:
        kind._set_code_unit_attributes(dataset)
        if facts.code_units:
            dataset.facts_given |= rescale(dataset, facts.code_units)

    dataset._parse_parameter_file, dataset._set_code_unit_attributes = read_header, set_units
    try:
        dataset.__init__(path, **options)
    except (OSError, YTException) as error:
        raise Unreadable(f"yt cannot open {path}: {error}") from error
    del dataset._parse_parameter_file, dataset._set_code_unit_attributes
    return dataset


def _opened_again(own: Any, facts: Facts) -> Any:
    """With the user's options and fields."""
    if hasattr(own, "stream_handler"):
        raise BadVolume("a dataset that was made in memory takes its units and geometry from the call that made it")
    takes = inspect.signature(type(own).__init__).parameters
    options = {name: value for name, kept in _KEPT_OPTIONS.items() if name in takes and (value := vars(own).get(kept))}
    if "unit_base" in takes and not has_default_units(own):
        options["unit_base"] = dict(own._unit_base)
    if getattr(own, "_domain_override", False):
        options["bounding_box"] = list(zip(own.domain_left_edge.d, own.domain_right_edge.d, strict=True))
    again = _opened(type(own), own.parameter_filename, options, facts)
    vars(again).update({name: vars(own)[name] for name in ("gamma", "mu", "_force_periodicity") if name in vars(own)})
    again.has_units_of_load = not facts.code_units
    again.facts_given |= getattr(own, "facts_given", set())
    if own._instantiated_index is not None:
        known = again.index and again.field_info
        for name in own.derived_field_list:
            is_the_users = not getattr(own.field_info[name]._function, "__module__", "").startswith("yt.")
            if name not in known or is_the_users:
                known[name] = own.field_info[name]
                known.check_derived_fields([name])
    return again
