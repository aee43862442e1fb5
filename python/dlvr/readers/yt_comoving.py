"""Keeps the integrals of a cosmological run right: a density and its lengths are both proper, or both comoving."""

from __future__ import annotations

from typing import TYPE_CHECKING, Any

from ..errors import BadVolume
from .yt_units import is_comoving

if TYPE_CHECKING:
    from .yt_field import Field

_AS_OPTIONS = " The command calls those --units and --length-units."


def _unit(field: Field, name: Any) -> Any:
    return field.mesh.dataset.quan(1, name).units


def _is_comoving(field: Field, units: Any) -> bool:
    return is_comoving(_unit(field, units))


def _comoving_options(field: Field) -> str:
    """Those nearest to the default units. Others, such as g/Mpccm**3, can take the values out of float32's range."""
    proper, units = field.mesh.units.length, field.mesh.units.of_values(field.units)
    comoving = proper if _is_comoving(field, proper) else f"{proper}cm"
    if not field.is_per_volume:
        return f'length_units="{comoving}"'
    if not _is_comoving(field, units):
        units = units * (_unit(field, proper) / _unit(field, comoving)) ** 3
    return f'units="{units}" and length_units="{comoving}"'


def cure_of_expansion(field: Field) -> str:
    return (
        "The box of a cosmological run expands, so its outputs share a grid only in comoving lengths. Give "
        f"{_comoving_options(field)} from the first output on, or load each output as a dataset of its own."
        + _AS_OPTIONS
    )


def require_one_frame(field: Field, units: str | None, length_units: str | None) -> None:
    """Only a user who names both units gets a proper density on comoving lengths, or the reverse."""
    lengths = length_units or field.mesh.units.length
    is_mixed = _is_comoving(field, lengths) != _is_comoving(field, field.units)
    if is_mixed and field.is_per_volume and not (units and length_units):
        raise BadVolume(
            f"{field.name} would be in {field.units} and its lengths in {lengths}. Only one of those is comoving, so "
            "its integrals would be off by the cube of the expansion factor. Give both in comoving units, "
            f"such as {_comoving_options(field)}." + _AS_OPTIONS
        )
