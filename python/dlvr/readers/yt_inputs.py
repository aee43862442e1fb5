"""What one of yt's fields is worked out from, and whether somebody has stated all of that. This needs yt."""

from __future__ import annotations

import inspect
import math
from typing import Any

from unyt import unyt_array, unyt_quantity
from yt.fields.field_detector import FieldDetector
from yt.utilities.chemical_formulas import compute_mu

from ..errors import BadVolume
from .yt_frontends import frontend_of
from .yt_mesh import Domain
from .yt_units import Units

_MEANINGS = {"gamma": "the adiabatic index, gamma", "mu": "the mean molecular weight, mu"}
_DEFAULTS = {"gamma": (5 / 3, 1.6667), "mu": (compute_mu(None), 0.6, 1)}  # All that yt's frontends have.


class _Watched:
    """Notes the attributes and the parameters of a dataset that are read."""

    def __init__(self, seen: Any, read: set[str]) -> None:
        self._seen, self._read = seen, read

    def __getattr__(self, name: str) -> Any:
        self._read.add(name)
        return _Watched(self._seen.parameters, self._read) if name == "parameters" else getattr(self._seen, name)

    def __getitem__(self, name: str) -> Any:
        self._read.add(name)
        return self._seen[name]

    def __contains__(self, name: str) -> bool:
        return name in self._seen


def inputs_of(domain: Domain, name: Any) -> dict[Any, Any]:
    """yt's description of a field, and of all that it comes from, by their names.

    Raises BadVolume if it rests on one of yt's defaults.
    """
    dataset, read = domain.dataset, set[str]()
    detector = FieldDetector(ds=_Watched(dataset, read))
    detector._num_ghost_zones = detector.nd  # Or a gradient's inputs would go to another detector, unseen.
    detector[name]
    inputs = {used: dataset.field_info[used] for used in (name, *detector) if used in dataset.field_info}

    for stored in inputs.keys() & set(dataset.field_list):
        if frontend_of(dataset).misplaces(dataset, stored):
            raise BadVolume(
                f"yt ignores where in its cells {stored[1]} lies, and the order of its axes. Load it as a plain array: "
                "leave out --refined, or call dlvr.open_volume."
            )
    built_in = frontend_of(dataset).built_in if _works_out_temperature(inputs) else {}
    for fact in (fact for fact in _MEANINGS if fact in read or fact in built_in):
        if (value := _stated(dataset, fact)) is None:
            raise BadVolume(
                f"{name} depends on {_MEANINGS[fact]}, which the file does not state. Give --{fact} ({fact}=)."
            )
        if not math.isclose(value, built_in.get(fact, value), rel_tol=1e-3):
            raise BadVolume(
                f"yt works out {name} with a {fact} of {built_in[fact]:.4g}, and not {value:.4g}. Load the fields that "
                "it comes from, and combine those."
            )
    if (units := units_for(domain, inputs)).unknown and any(map(_uses_constants, inputs.values())):
        raise units.refusal(f"{name} cannot be worked out with physical constants")
    return inputs


def units_for(domain: Domain, inputs: dict[Any, Any]) -> Units:
    stored = (info.units for name, info in inputs.items() if name in domain.dataset.field_list)
    factors = (it.units for info in inputs.values() for it in _referred_to(info).values() if isinstance(it, unyt_array))
    is_of_code = any("code_temperature" in str(units) for units in (*stored, *factors))
    return domain.units.with_code_temperature() if is_of_code else domain.units


def _works_out_temperature(inputs: dict[Any, Any]) -> bool:
    """From the energy alone."""
    functions = {getattr(info._function, "__name__", "") for info in inputs.values()}
    return "_temperature" in functions and ("gas", "mu") not in inputs


def _referred_to(info: Any) -> dict[str, Any]:
    """What the function of a field takes from around it, by name."""
    if not inspect.isfunction(function := info._function):
        return {}
    used = inspect.getclosurevars(function)
    return {**dict.fromkeys(function.__code__.co_names), **used.nonlocals, **used.globals}


def _uses_constants(info: Any) -> bool:
    values = _referred_to(info)
    units = (it.units for it in values.values() if isinstance(it, unyt_quantity))
    has_own = any(not (it.is_dimensionless or "code_" in str(it)) for it in units)
    return has_own or not values.keys().isdisjoint(("pc", "physical_constants"))


def _stated(dataset: Any, fact: str) -> float | None:
    """The value that yt has, if that is the file's or the user's."""
    value = getattr(dataset, fact, dataset.parameters.get(fact))
    if fact == "mu" and value is None and dataset.default_species_fields:
        return float(compute_mu(dataset.default_species_fields))
    given = {*getattr(dataset, "facts_given", ()), *getattr(dataset, "specified_parameters", ())}
    given |= {"mu"} if dataset.default_species_fields else set()
    is_default = value in _DEFAULTS[fact] and value != getattr(frontend_of(dataset), fact)(dataset)
    return None if value is None or (is_default and fact not in given) else float(value)
