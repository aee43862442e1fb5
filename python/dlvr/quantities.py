"""Numbers that carry their units, as those of unyt, astropy and pint do."""

from __future__ import annotations

from typing import Any

import numpy as np


def units_of(value: Any) -> str:
    """Those of a number, an array or the first of a list that has any. Empty for bare numbers."""
    if isinstance(value, list | tuple):
        return next(filter(None, map(units_of, value)), "")
    units = getattr(value, "units", getattr(value, "unit", None))
    return "" if units is None or str(units) == "dimensionless" else str(units)


def in_units(value: Any, units: str, what: str, error: type[Exception] = ValueError) -> Any:
    """As bare numbers in these units. Bare numbers are in them already, and are given back as they are."""
    if not (own := units_of(value)):
        return value
    if isinstance(value, list | tuple):
        return [in_units(item, units, what, error) for item in value]
    try:
        converted = value if own == units else value.to(units)
    except Exception as failure:  # Each library has errors of its own.
        raise error(
            f"{what} is in {own}, which cannot be brought to the dataset's units ({units or 'it names none'}). "
            "Give bare numbers in the dataset's units."
        ) from failure
    return np.asarray(getattr(converted, "magnitude", converted), float).tolist()
