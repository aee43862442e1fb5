"""The units of a yt dataset's lengths, times and values. A unit of the code whose size nobody has stated is kept."""

from __future__ import annotations

import copy
import math
import re
from typing import Any

import numpy as np

from ..errors import BadVolume
from .yt_frontends import SCALES, frontend_of

# yt's units that grow with the box: the code's own, the expansion factor, and a length with "cm" after its name.
_EXPANDING = re.compile(r"code_\w+|unitary|a|\w*(m|pc|AU|au)cm")
_DERIVED_SCALES = "velocity", "density", "pressure", "specific_energy", "magnetic"
_EXAMPLE = "such as --code-units pc,Msun,Myr or --code-units cm,g,s (code_units=)"


def _powers(units: Any) -> dict[str, Any]:
    """By the names of its dimensions."""
    return {str(base).strip("()"): power for base, power in units.dimensions.as_powers_dict().items() if base != 1}


def _symbols(units: Any) -> list[str]:
    return list(map(str, units.expr.free_symbols))


def is_comoving(units: Any) -> bool:
    return any(map(_EXPANDING.fullmatch, _symbols(units)))


def _known_scales(dataset: Any) -> set[str]:
    overridden = (name.removesuffix("_unit") for name in dataset.units_override)
    stated = set(frontend_of(dataset).scales(dataset) or ())
    stated |= {"temperature"} if stated >= set(SCALES) else set()  # A run in physical units has kelvins.
    return {*stated, *overridden, *getattr(dataset, "facts_given", ())}


def rescale(dataset: Any, code_units: Any) -> set[str]:
    """Gives a dataset that is being opened the user's units. Returns which of the SCALES they are."""
    from unyt.exceptions import UnitParseError

    ratios: dict[str, float] = {}
    for given in code_units.split(",") if isinstance(code_units, str) else code_units:
        try:
            size = dataset.quan(given) if hasattr(given, "units") else dataset.quan(1, str(given).strip())
        except UnitParseError as error:
            raise BadVolume(f"{given!r} is no unit. Name the code's length, mass and time, {_EXAMPLE}.") from error
        scale = next(
            (it for it in (*SCALES, "temperature") if _powers(size.units) == {it: 1} and it not in ratios), None
        )
        if not (scale and 0 < size.d * size.units.base_value < math.inf) or "code_" in str(size.units):
            raise BadVolume(
                f"the code's units are a length, a mass, a time and a temperature, {_EXAMPLE}, and not {given}"
            )
        if scale == "length" and getattr(dataset, "cosmological_simulation", False) and not is_comoving(size.units):
            raise BadVolume(f"the lengths of a cosmological run are comoving, as kpccm/h is, and {given} is not")
        own = vars(dataset).setdefault(f"{scale}_unit", dataset.quan(1, "K"))  # yt has set all the others.
        is_default = frontend_of(dataset).is_cgs_by_default(dataset)  # yt's own length may then be the box's.
        ratios[scale] = float(size.in_cgs().d / (1 if is_default else own.in_cgs().d))
        if scale in _known_scales(dataset) and not is_default and not math.isclose(ratios[scale], 1, rel_tol=1e-3):
            raise BadVolume(f"it states that its unit of {scale} is {own}, so leave {given} out of --code-units")
    for name in (*SCALES, "temperature", *_DERIVED_SCALES):
        if (own := getattr(dataset, f"{name}_unit", None)) is not None:
            by = math.prod(ratios.get(scale, 1) ** float(power) for scale, power in _powers(own.units).items())
            setattr(dataset, f"{name}_unit", own * by)
    return set(ratios)


class Units:
    """One system for lengths, times and values: the dataset's, but cgs in place of code units of a known size."""

    def __init__(self, dataset: Any) -> None:
        self._dataset = dataset
        self.unknown = [scale for scale in SCALES if scale not in _known_scales(dataset)]
        self._system = "cgs" if str(dataset.unit_system["length"]) == "code_length" else dataset.unit_system
        self._own_length = frontend_of(dataset).lengths * (not self.unknown)
        self.length = self._own_length or str(self._in_system(self._unit("cm")))
        is_dated_in_code = "code_" in str(dataset.current_time.units)  # A cosmology gives it in seconds.
        self.time = str(self._in_system(self._unit("s"), self.unknown if is_dated_in_code else []))
        has_time = frontend_of(dataset).has_time(dataset)
        self.now = float(dataset.current_time.to(self.time).d.item()) if has_time else None

    def with_code_temperature(self) -> Units:
        """For a field that comes from the code's unit of temperature, which its other units do not fix."""
        units = copy.copy(self)
        units.unknown = self.unknown + ["temperature"] * ("temperature" not in _known_scales(self._dataset))
        return units

    def of_values(self, own: Any, is_physical: bool = False) -> Any:
        """A field keeps its own units, unless they are the code's or imply another unit of length."""
        if self._rests_on_unknown(own):
            return own if is_physical else self._in_system(own)
        converted = self._dataset.quan(1, own).in_base(self._system)
        has_other_length = "length" in _powers(own) and not np.isclose(converted.d, 1, rtol=1e-12, atol=0)
        return converted.units if (has_other_length and not self._own_length) or "code_" in str(own) else own

    def require_reachable(self, named: Any) -> None:
        """For the units that the user has asked for."""
        units = self._unit(named)
        is_of_code = all(symbol.startswith("code_") or symbol == "unitary" for symbol in _symbols(units))
        if self._rests_on_unknown(units) and not is_of_code and units.expr != self._in_system(units).expr:
            raise self.refusal(f"nothing leads to {named}")

    def refusal(self, consequence: str) -> BadVolume:
        return BadVolume(
            f"the file does not state the code's units of {', '.join(self.unknown)}, so {consequence}. "
            f"Give them, {_EXAMPLE}."
        )

    def _unit(self, name: Any) -> Any:
        return self._dataset.quan(1, name).units

    def _rests_on_unknown(self, units: Any) -> bool:
        return not _powers(units).keys().isdisjoint(self.unknown)

    def _in_system(self, units: Any, unknown: list[str] | None = None) -> Any:
        from yt.units.unit_systems import create_code_unit_system

        unknown, quantity = self.unknown if unknown is None else unknown, self._dataset.quan(1, units)
        if set(unknown) >= set(SCALES):
            return quantity.in_base(create_code_unit_system(self._dataset.unit_registry)).units
        if _powers(units).keys().isdisjoint(unknown):
            return quantity.in_base(self._system).units
        kept = self._unit("*".join(f"code_{it}**({power})" for it, power in _powers(units).items() if it in unknown))
        return kept * self._dataset.quan(1, units / kept).in_base(self._system).units
