"""Numbers that carry their units, as those of unyt, astropy and pint do, and NumPy's times."""

from __future__ import annotations

from typing import Any

import numpy as np

from .units import converted, epoch_of, factor

_UNITS_OF_KINDS = {"m": "seconds", "M": "seconds since 1970-01-01"}  # NumPy's durations and dates.


def _kind_of(value: Any) -> str:
    return str(getattr(getattr(value, "dtype", None), "kind", ""))


def _counted_in(units: str, times: Any) -> Any:
    if _kind_of(times) == "M" and (epoch := epoch_of(units)):
        times = times.astype("M8[us]") - np.datetime64(epoch)  # Nanoseconds reach only 292 years.
    if (by := factor(units_of(times), units)) is None:
        raise ValueError(units)
    return np.vectorize(converted, [float])(times / np.timedelta64(1, "s"), by)


def units_of(value: Any) -> str:
    """Those of a number, an array or the first of a list that has any. Empty for bare numbers."""
    if isinstance(value, list | tuple):
        return next(filter(None, map(units_of, value)), "")
    units = _UNITS_OF_KINDS.get(_kind_of(value)) or getattr(value, "units", getattr(value, "unit", None))
    return "" if units is None or str(units) == "dimensionless" else str(units)


def in_units(value: Any, units: str, what: str, error: type[Exception] = ValueError) -> Any:
    """As bare numbers in these units. Bare numbers are in them already, and are given back as they are."""
    if not (own := units_of(value)):
        return value
    if isinstance(value, list | tuple):
        return [in_units(item, units, what, error) for item in value]
    try:
        if _kind_of(value) in _UNITS_OF_KINDS:
            value = _counted_in(units, np.asarray(value))
        elif own != units:
            value = value.to(units)
    except Exception as failure:  # Each library has errors of its own.
        raise error(
            f"{what} is in {own}, which cannot be brought to the dataset's units ({units or 'it names none'}). "
            "Give bare numbers in the dataset's units."
        ) from failure
    return np.asarray(getattr(value, "magnitude", value), float).tolist()
