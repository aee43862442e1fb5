"""Has yt measure offsets from the nearest image of the centre, along the axes that are really periodic.

By itself it wraps some as if every domain began at 0, and the spins and most of the particles' not at all.
"""

from __future__ import annotations

import functools
from collections.abc import Mapping
from typing import Any

import numpy as np

from ..errors import BadVolume
from .yt_mesh import ASK_FOR_PERIODIC, Domain

# All that yt works out from an offset from the centre comes from these.
_OFFSETS = {
    *("radius", "particle_radius", "relative_particle_position", "particle_specific_angular_momentum"),
    *(f"spherical_{name}" for name in ("radius", "theta", "phi")),
    *(f"cylindrical_{name}" for name in ("radius", "theta", "z")),
    *(f"specific_angular_momentum_{axis}" for axis in "xyz"),
}
_AXES = {prefix + axis: number for number, axis in enumerate("xyz") for prefix in ("", "particle_position_")}
_PARAMETER = "dlvr_periodic"


class View:
    """One of yt's objects with some attributes replaced. The user's own is never changed."""

    def __init__(self, seen: Any, **replaced: Any) -> None:
        vars(self).update(replaced, _seen=seen)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._seen, name)

    def __getitem__(self, field: Any) -> Any:
        return self._seen[field]


class _NearestImages(View):
    """Cells or particles that seem to lie at their nearest to the centre."""

    def __getitem__(self, field: Any) -> Any:
        values, axis = self._seen[field], _AXES.get(field[-1])
        if axis is None or not self.field_parameters[_PARAMETER][axis]:
            return values
        period = self.ds.domain_width[axis]
        turns = ((values - self.get_field_parameter("center")[axis]) / period).to_value("")
        return values - np.rint(turns) * period


def _wrapped(function: Any) -> Any:
    """It differs only for data that has the parameter, so the user's own results stay yt's."""

    @functools.wraps(function)
    def wrapped(field: Any, data: Any) -> Any:
        if _PARAMETER in data.field_parameters:
            data = _NearestImages(data, ds=View(data.ds, periodicity=(False,) * 3))
        return function(field, data)

    vars(wrapped)[_PARAMETER] = True
    return wrapped


def wrap_offsets(domain: Domain, name: Any, inputs: Mapping[Any, Any], centre: Any) -> dict[str, Any]:
    """For a field with these inputs. Gives the field parameters that it then needs, if it has any offsets."""
    offsets = [info for used, info in inputs.items() if used[1] in _OFFSETS and used not in domain.dataset.field_list]
    if not offsets or domain.geometry != "cartesian":
        return {}
    # Only from the middle of an axis are they the same whether or not it is periodic.
    shares = (centre.to_value("code_length") - domain.left) / (domain.right - domain.left)
    if np.any(domain.has_unknown_faces & (abs(shares - 0.5) > 1e-6)):
        raise BadVolume(
            f"{name} depends on offsets from the centre, and the file does not state whether those wrap. "
            + ASK_FOR_PERIODIC
        )
    for info in offsets:
        if not hasattr(info._function, _PARAMETER):
            info._function = _wrapped(info._function)
    return {_PARAMETER: tuple(domain.is_periodic)}
