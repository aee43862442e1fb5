"""An array of HDF5, NetCDF, Zarr or xarray, and what CF's attributes make of one that is a coordinate."""

from __future__ import annotations

import re
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import numpy.typing as npt

from ..encoding import Encoding, text_of
from ..grid import Extent, agreed, role_of
from .described import GapFinder, Sliceable, no_gap

_PRESSURE = r"[hk]?pa|(hecto)?pascals?|[md]b|(m|d|milli|deci)?bars?|atm"
_SIGNS = (
    *((role, "axis", role) for role in "xyzt"),
    ("x", "units", r"degrees?_?e(ast)?"),
    ("y", "units", r"degrees?_?n(orth)?"),
    ("z", "units", _PRESSURE),
    ("angle", "units", r"rad(ians?)?"),
    ("t", "units", r".* since .*"),
    ("z", "positive", r"up|down"),
    ("x", "standard_name", r"projection_x_coordinate|(grid_)?longitude"),
    ("y", "standard_name", r"projection_y_coordinate|(grid_)?latitude"),
    ("z", "standard_name", r"altitude|height|depth|air_pressure|model_level_number"),
)
_CALENDARS = {"standard": "", "gregorian": "", "proleptic_gregorian": "", "365_day": "noleap", "366_day": "all_leap"}


@dataclass
class Variable:
    """With the ways to what lies around it."""

    array: Sliceable  # Gives the stored numbers.
    name: str
    dimensions: Sequence[str]  # "" for one with no name.
    attributes: Mapping[str, Any]
    encoding: Callable[[], Encoding]
    find: Callable[[str, int], Variable | None]  # Another array, in its group or above, but for so many inner groups.
    group_attributes: Sequence[Mapping[str, Any]] = ()  # Innermost first.
    path: str = ""
    group: str = ""
    root: Any = None  # Its file's outermost group: arrays and groups by name, with `attrs`.
    find_gap: GapFinder = no_gap  # This and the next two are those of Described.
    other_files: Sequence[str] = ()
    raw_offset: int | None = None
    lost_bounds: Sequence[str] = ()  # The dimensions whose cells' bounds are out of reach.

    def text(self, *names: str) -> str:
        """The first of these attributes that it has."""
        return next((text_of(self.attributes[name]) for name in names if name in self.attributes), "")

    @property
    def units(self) -> str:
        return self.text("units", "unit", "Units", "Unit", "UNITS")

    @property
    def time_units(self) -> str:
        """The same count of days is another date in another calendar."""
        calendar = self.text("calendar").lower() if " since " in self.units else ""
        calendar = _CALENDARS.get(calendar, calendar)
        return f"{self.units} ({calendar})" if calendar else self.units

    @property
    def role(self) -> str:
        said = ((role, self.units if name == "units" else self.text(name), pattern) for role, name, pattern in _SIGNS)
        signs = (role for role, text, pattern in said if re.fullmatch(pattern, text.lower()))
        return agreed(role_of(self.name, is_axis=False), *signs)

    def values(self, key: Any = ...) -> npt.NDArray[Any]:
        """As times or coordinates, where a chosen fill value is never a true one."""
        encoding = self.encoding()
        fillings = encoding.doubt[0].fill_values if encoding.doubt and encoding.is_doubt_of_gaps else ()
        return encoding.with_fills(fillings).decode(self.array[key])

    def extent(self, coordinates: npt.NDArray[Any], *, are_edges: bool = False) -> Extent:
        units, positive = self.units, self.text("positive").lower()
        is_depth = not positive and "depth" in (self.name.lower(), self.text("standard_name")) and coordinates.sum() > 0
        is_implied = positive != "down" and bool(is_depth or re.fullmatch(_PRESSURE, units.lower()))
        heights = coordinates * -1.0 if is_implied or positive == "down" else coordinates
        return replace(Extent.of(heights, units, are_edges=are_edges), is_implied_depth=is_implied)

    def numbers_named(self, name: str, skipped_groups: int = 0) -> Variable | None:
        found = self.find(name, skipped_groups) if name else None
        return found if found and np.dtype(found.array.dtype).kind in "fiu" and 0 not in found.array.shape else None

    def inherited(self, name: str) -> Any:
        return next((found[name] for found in (self.attributes, *self.group_attributes) if name in found), None)
