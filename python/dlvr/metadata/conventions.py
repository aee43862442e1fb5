"""How arrays in HDF5, NetCDF and Zarr name their axes, coordinates and times: CF, and the ways of simulation codes."""

from __future__ import annotations

import itertools
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import numpy.typing as npt

from .. import grid
from ..encoding import Encoding, text_of
from ..grid import Axis, Extent, role_of
from .described import Described, Sliceable, nothing_is_unwritten

_TIME_NAMES = "time", "Time", "TIME"
_MERELY_ALIKE = 3  # As walltime and timestep are.
_ROLES_BY_STANDARD_NAME = {
    **dict.fromkeys(("projection_x_coordinate", "longitude", "grid_longitude"), "x"),
    **dict.fromkeys(("projection_y_coordinate", "latitude", "grid_latitude"), "y"),
}


@dataclass
class Variable:
    """An array as one of these libraries holds it, with the ways to what lies around it."""

    array: Sliceable  # Gives the stored numbers.
    name: str
    dimensions: Sequence[str]  # "" for one with no name.
    attributes: Mapping[str, Any]
    encoding: Callable[[], Encoding]
    find: Callable[[str], Variable | None]  # Another array, in its group or in one above.
    group_attributes: Sequence[Mapping[str, Any]] = ()  # Innermost first.
    path: str = ""
    group: str = ""
    is_unwritten: Callable[[Any], bool] = nothing_is_unwritten  # This and the next are those of Described.
    filling: Any = 0
    find_above: Callable[[str], Variable | None] = lambda name: None  # As `find`, but not in its own group.
    # With its units, for an array that its library has cut off from what lies around it.
    time_in_its_file: Callable[[], tuple[float | None, str]] = lambda: (None, "")

    @property
    def units(self) -> str:
        return text_of(self.attributes.get("units", ""))

    @property
    def role(self) -> str:
        stated = text_of(self.attributes.get("axis", "")).lower()
        is_time = " since " in self.units
        named = role_of(self.name, is_axis=False)
        return named or (stated if stated in ("x", "y", "z", "t") else "t" if is_time else "")

    def values(self, key: Any = ...) -> npt.NDArray[Any]:
        return self.encoding().decode(self.array[key])

    def extent(self, coordinates: npt.NDArray[Any], *, are_edges: bool = False) -> Extent:
        is_depth = text_of(self.attributes.get("positive", "")).lower() == "down"
        return Extent.of(coordinates * -1.0 if is_depth else coordinates, self.units, are_edges=are_edges)

    def numbers_named(self, name: str) -> Variable | None:
        found = self.find(name) if name else None
        return found if found and np.dtype(found.array.dtype).kind in "fiu" and 0 not in found.array.shape else None

    def inherited(self, name: str) -> Any:
        return next((found[name] for found in (self.attributes, *self.group_attributes) if name in found), None)


def interpret(variable: Variable, order: str | None) -> Described:
    axes = [_dimension(variable, number) for number in range(len(variable.dimensions))]
    found = Described(
        variable.array, variable.encoding(), axes, field=variable.name, units=variable.units, path=variable.path
    )
    found.is_unwritten, found.filling, found.group = variable.is_unwritten, variable.filling, variable.group.strip("/")
    found.time, found.time_units = next(times_of(variable), None) or variable.time_in_its_file()
    if len(axes) >= 3:
        for convention in _auxiliary_coordinates, _array_of_times, _open_pmd, _carpet, _ome:
            convention(variable, found)
        found.axes = grid.with_joint_roles(found.axes, variable.dimensions)
        if not any(axis.extent for axis in found.axes[-3:]):
            found.own_roles = [axis.role for axis in found.axes]
            _coordinate_arrays(variable, found, order)
    return found


def _dimension(variable: Variable, number: int) -> Axis:
    name = variable.dimensions[number]
    coordinate = variable.numbers_named(name)
    if not coordinate or tuple(coordinate.array.shape) != (variable.array.shape[number],):
        return Axis(role_of(name))
    values = coordinate.values()
    standard_name = text_of(coordinate.attributes.get("standard_name", ""))
    role = role_of(name) or coordinate.role or _ROLES_BY_STANDARD_NAME.get(standard_name, "")
    return Axis(role, coordinate.extent(values), values.astype("f8"), coordinate.units)


def _auxiliaries(variable: Variable) -> Iterator[Variable]:
    return filter(None, map(variable.numbers_named, text_of(variable.attributes.get("coordinates", "")).split()))


def _doubt_as_time(array: Variable) -> int:
    """Of several that are named like time, the one with the least is the field's. T is mostly a temperature."""
    signs = (
        text_of(array.attributes.get("standard_name", "")) == "time",
        array.name.lower() == "time" or array.name == "t",
        " since " in array.units or text_of(array.attributes.get("axis", "")).lower() == "t",
    )
    return signs.index(True) if any(signs) else _MERELY_ALIKE + (array.name == "T")


def _times_in(attributes_of_each: Sequence[Mapping[str, Any]]) -> Iterator[float]:
    for attributes in attributes_of_each:
        for value in (np.ravel(attributes[name]) for name in _TIME_NAMES if name in attributes):
            if value.size == 1 and value.dtype.kind in "fiu" and np.isfinite(value[0]):
                yield float(value[0])


def times_of(variable: Variable) -> Iterator[tuple[float, str]]:
    """What a nearer group says comes before an array that may be the whole file's."""
    arrays = [other for other in _auxiliaries(variable) if other.role == "t"]
    stated = list(_times_in([variable.attributes, *variable.group_attributes]))
    for array in sorted((*arrays, *filter(None, map(variable.numbers_named, _TIME_NAMES))), key=_doubt_as_time):
        if stated and _doubt_as_time(array) >= _MERELY_ALIKE:
            break
        time = float(array.values().item()) if math.prod(array.array.shape) == 1 else math.nan
        nearer = variable.group_attributes[: -max(len(array.group_attributes), 1)]
        if math.isfinite(time) and next(_times_in(nearer), time) == time:
            yield time, array.units
    yield from ((time, "") for time in stated)


def _lines(coordinate: Variable, axis: int) -> npt.NDArray[Any]:
    """Its values along one axis: through the first corner, the middle and the last corner."""
    shape = coordinate.array.shape
    points = [0] * len(shape), [n // 2 for n in shape], [n - 1 for n in shape]
    return np.array([coordinate.values((*point[:axis], slice(None), *point[axis + 1 :])) for point in points])


def _straight_extent(coordinate: Variable, axis: int, *, are_edges: bool = False) -> Extent | None:
    """None if the coordinate changes along its other axes too."""
    lines = _lines(coordinate, axis)
    extent = coordinate.extent(lines[0], are_edges=are_edges)
    drift = np.ptp(lines.astype(np.float64), axis=0).max()
    return extent if drift <= grid.TOLERANCE * abs(extent.step or 0) else None


def _completes(other: Variable, times: npt.NDArray[Any] | None) -> bool:
    """Whether some of the times are unwritten, and the other array has the rest of them too."""
    if times is None or tuple(other.array.shape) != times.shape or not np.isnan(times).any():
        return False
    return bool(np.all(np.isnan(times) | np.isclose(other.values(), times, rtol=1e-7, atol=0)))


def _auxiliary_coordinates(variable: Variable, found: Described) -> None:
    """CF's `coordinates` attribute, as in lon(j, i). An axis's own coordinate yields only to CF's standard time, or
    to an array that completes its unwritten times.
    """
    for other in sorted(_auxiliaries(variable), key=_doubt_as_time):
        if not other.dimensions or not set(other.dimensions) <= set(variable.dimensions) - {""}:
            continue
        numbers = [variable.dimensions.index(name) for name in other.dimensions]
        # Along an axis in space, what is named like time is a profile, such as a temperature.
        own = found.axes[numbers[0]]
        is_free = own.role == "" or (own.role == "t" and own.times is None)
        rival = variable.numbers_named(other.dimensions[0]) if own.role == "t" else None
        outranks = rival is not None and _doubt_as_time(other) == 0 < _doubt_as_time(rival)
        outranks |= own.role == "t" and _completes(other, own.times)
        if other.role == "t" and len(found.axes) > 3 and len(numbers) == 1 and (is_free or outranks):
            times = other.values().astype("f8")
            if (is_free and _doubt_as_time(other) < _MERELY_ALIKE) or np.all(np.diff(times) > 0):
                found.axes[numbers[0]] = Axis("t", times=times, time_units=other.units)
        is_placed = any(axis.role == other.role and axis.extent for axis in found.axes)
        if other.role not in ("x", "y", "z") or is_placed or math.prod(other.array.shape) == 1:
            continue
        along = max(range(len(numbers)), key=lambda axis: float(np.ptp(_lines(other, axis), axis=1).max()))
        if extent := _straight_extent(other, along):
            found.axes[numbers[along]] = Axis(other.role, extent)
        else:
            found.irregularity = grid.CURVED


def _array_of_times(variable: Variable, found: Described) -> None:
    """One that is named time beside the field, and rises, with a number for each index along the first of four axes."""
    first, *others = found.axes
    if len(others) < 3 or first.times is not None or any(axis.role == "t" for axis in others):
        return
    for array in filter(None, map(variable.numbers_named, _TIME_NAMES)):
        if tuple(array.array.shape) == found.shape[:1]:
            times = array.values().astype("f8")
            if np.all(np.isfinite(times)) and np.all(np.diff(times) > 0):
                found.axes[0] = replace(first, times=times, time_units=array.units)
                return


def _fill_no_volume(arrays: Sequence[Variable]) -> bool:
    """Whether, as coordinates, they would put a row of cells at one point, or all in a plane, as mass fractions do."""
    shape = tuple(arrays[0].array.shape)
    if len(shape) != 3 or math.prod(shape) == 1 or any(tuple(array.array.shape) != shape for array in arrays):
        return False
    along = [np.array([_lines(array, axis) for array in arrays], "f8") for axis in range(3) if shape[axis] > 1]
    if any(np.all(lines == lines[..., :1]) for lines in along):
        return True
    points = np.concatenate([lines.reshape(3, -1) for lines in along], axis=1)
    points = points[:, np.isfinite(points).all(axis=0)]
    return points.size > 0 and bool(np.ptp(points.sum(axis=0)) <= grid.TOLERANCE * np.ptp(points, axis=1).max())


def _axes_by_arrays(arrays: Sequence[Variable], roles: str, sizes: Sequence[int], least_surplus: int) -> list[Axis]:
    """Empty if the arrays do not fit. An axis has no extent if it is curved."""
    shapes = [array.array.shape for array in arrays]
    if len(arrays) < 3 or any(len(shape) not in (1, 3) for shape in shapes):
        return []
    surplus = [shape[axis % len(shape)] - sizes[axis] for axis, shape in enumerate(shapes)]
    if not least_surplus <= min(surplus) <= max(surplus) <= 1:
        return []
    axes = []
    for axis, array in enumerate(arrays):
        extent = _straight_extent(array, axis % len(shapes[axis]), are_edges=surplus[axis] == 1)
        if extent and extent.step and surplus[axis] < 0:  # A staggered field lies on the cells' faces.
            extent = replace(extent, start=extent.start - extent.step / 2)
        axes.append(Axis(roles[axis], extent))
    return axes


def _coordinate_arrays(variable: Variable, found: Described, order: str | None) -> None:
    """Arrays named x, y and z beside the field, or PLUTO's, of the cells' centres or of their edges."""
    sizes, named = found.shape[-3:], "".join(axis.role for axis in found.axes[-3:])
    stated = order or (named if sorted(named) == list("xyz") else None)
    spellings = ("node_coords/", str.upper), ("cell_coords/", str.upper), ("", str.lower), ("", str.upper)
    for least_surplus, (prefix, spell) in itertools.product((0, -1), spellings):
        names = {role: prefix + spell(role) for role in "xyz"}
        # If the field is one of the three, they are a vector's components.
        around = replace(variable, find=variable.find_above) if variable.name in names.values() else variable
        by_role = {role: array for role, name in names.items() if (array := around.numbers_named(name))}
        orders = [stated] if stated else ["zyx", "xyz"]
        is_mesh = all(len(array.array.shape) == 3 for array in by_role.values())
        if is_mesh and not stated:  # Such arrays show by themselves which way they run.
            orders += ["yxz", "yzx", "xzy", "zxy"]
        tries = ([by_role[role] for role in roles if role in by_role] for roles in orders)
        fits = [
            axes
            for arrays, roles in zip(tries, orders, strict=True)
            if (axes := _axes_by_arrays(arrays, roles, sizes, least_surplus))
        ]
        if fits and not _fill_no_volume(list(by_role.values())):
            straight = next((axes for axes in fits if all(axis.extent for axis in axes)), None)
            found.axes[-3:] = straight or fits[0]
            found.irregularity = found.irregularity if straight else grid.CURVED
            found.grid_may_be_fields = is_mesh and not prefix
            return


def _open_pmd(variable: Variable, found: Described) -> None:
    facts = [variable.inherited(name) for name in ("axisLabels", "gridGlobalOffset", "gridSpacing")]
    if any(np.size(fact) != len(found.axes) for fact in facts):
        return
    positions = variable.attributes.get("position", [0.5] * len(found.axes))
    metres, seconds = variable.inherited("gridUnitSI"), variable.inherited("timeUnitSI")
    offsets, steps = (np.asarray(fact, "f8") * (1 if metres is None else metres) for fact in facts[1:])
    starts, units = offsets + (np.asarray(positions) - 0.5) * steps, "" if metres is None else "m"
    axes = [
        Axis(role_of(text_of(label)), Extent(float(start), float(step), units))
        for label, start, step in zip(facts[0], starts, steps, strict=True)
    ]
    if found.time is not None and seconds is not None:
        found.time, found.time_units = found.time * float(seconds), "s"
    factor = float(variable.attributes.get("unitSI", 1))
    found.has_new_factor = factor != 1
    found.encoding = replace(found.encoding, scale=found.encoding.scale * factor, offset=found.encoding.offset * factor)
    found.axes[:] = axes[::-1] if text_of(variable.inherited("dataOrder")) == "F" else axes
    if text_of(variable.inherited("geometry") or "cartesian") != "cartesian":
        found.irregularity = grid.CURVED


def _carpet(variable: Variable, found: Described) -> None:
    """The Einstein Toolkit's `origin`, which is the first point, and `delta`. Both are x, y, z."""
    origin, delta = (np.ravel(variable.attributes.get(name, [])) for name in ("origin", "delta"))
    if len(origin) == len(delta) == 3:
        for axis, (first, step) in enumerate(zip(origin.tolist(), delta.tolist(), strict=True)):
            found.axes[-1 - axis] = Axis("xyz"[axis], Extent(first - step / 2, step))


def _ome(variable: Variable, found: Described) -> None:
    """OME-Zarr's axes, with the scale and translation of this array and then those of its whole image."""
    for image in (variable.inherited("ome") or {}).get("multiscales") or variable.inherited("multiscales") or []:
        own = f"/{variable.group}/{variable.name}"
        levels = [level for level in image.get("datasets", []) if own.endswith(f"/{level.get('path')}")]
        if not levels or len(image.get("axes", [])) != len(found.axes):
            continue
        first, step = np.zeros(len(found.axes)), np.ones(len(found.axes))
        for change in (*levels[0].get("coordinateTransformations", []), *image.get("coordinateTransformations", [])):
            first, step = first * change.get("scale", 1) + change.get("translation", 0), step * change.get("scale", 1)
        for number, stated in enumerate(image["axes"]):
            name, units = (stated, "") if isinstance(stated, str) else (stated["name"], stated.get("unit", ""))
            extent = Extent(float(first[number] - step[number] / 2), float(step[number]), units)
            found.axes[number] = replace(found.axes[number], role=role_of(name), extent=extent)
