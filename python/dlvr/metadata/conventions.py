"""How arrays in HDF5, NetCDF and Zarr name their axes, coordinates and times: CF, and the ways of simulation codes."""

from __future__ import annotations

import math
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import numpy.typing as npt

from .. import grid
from ..encoding import Encoding, text_of
from ..grid import Axis, Extent, role_of
from .described import Described
from .surroundings import note_what_is_unread, time_in_header, time_units_around
from .variable import Variable

_TIME_NAMES = "time", "Time", "TIME", "t", "times", "current_time", "sim_time", "simulation_time"
_SI_UNITS = "m", "kg", "s", "A", "K", "mol", "cd"
_MERELY_ALIKE = 3  # As walltime and timestep are.


def interpret(variable: Variable, order: str | None) -> Described:
    axes = [_dimension(variable, number) for number in range(len(variable.dimensions))]
    found = Described(variable.array, _encoding_of(variable), axes, units=variable.units, path=variable.path)
    found.find_gap, found.other_files = variable.find_gap, variable.other_files
    found.group, found.field, found.raw_offset = variable.group.strip("/"), variable.name, variable.raw_offset
    found.lost_bounds = [variable.dimensions.index(name) for name in variable.lost_bounds]
    outer, _, vector = found.group.rpartition("/")
    if variable.name in ("x", "y", "z") and vector and not vector[-1].isdigit():
        found.group, found.field = outer, f"{vector}/{variable.name}"
    found.time, found.time_units = next(_times_of(variable), None) or (time_in_header(variable, _TIME_NAMES), "")
    if found.time is not None:
        found.time_units = found.time_units or time_units_around(variable)
    grid.name_axes(axes, variable.dimensions)
    if len(axes) >= 3:
        for convention in _auxiliary_coordinates, _array_of_times, _open_pmd, _ome:
            convention(variable, found)
        fields = []
        if not any(axis.extent for axis in found.axes[-3:]) and not _is_carpets(variable):
            found.own_roles = [axis.role for axis in found.axes]
            fields = _coordinate_arrays(variable, found, order)
        _carpet(variable, found, order)
        note_what_is_unread(variable, found, fields)
        for axis in found.axes if len(axes) > 3 else ():
            if axis.times is not None and axis.role in ("t", ""):
                axis.time_units = axis.time_units or time_units_around(variable)
                axis.times = _without_unwritten(axis.times)
    return found


def _without_unwritten(times: npt.NDArray[Any]) -> npt.NDArray[Any]:
    """A zero that follows a later time, among times that otherwise rise, has not been written."""
    others = times[np.isfinite(times) & (times != 0)]
    if len(others) < 2 or np.any(np.diff(others) <= 0):
        return times
    return np.where((times == 0) & (np.fmax.accumulate(times) > 0), np.nan, times)


def _encoding_of(variable: Variable) -> Encoding:
    """A `scale_factor` that its redshift explains is the universe's, and packs nothing."""
    encoding = variable.encoding()
    if "scale_factor" not in variable.attributes or encoding.offset:
        return encoding
    stated = (np.ravel(variable.inherited(name)) for name in ("redshift", "Redshift", "current_redshift"))
    redshifts = (float(it[0]) for it in stated if it.size == 1 and it.dtype.kind in "fiu")
    is_cosmic = any(np.isclose(encoding.scale * (1 + redshift), 1, rtol=1e-3) for redshift in redshifts)
    return replace(encoding, scale=1.0) if is_cosmic else encoding


def _dimension(variable: Variable, number: int) -> Axis:
    coordinate = variable.numbers_named(variable.dimensions[number])
    if not coordinate or tuple(coordinate.array.shape) != (variable.array.shape[number],):
        return Axis()
    values = coordinate.values()
    extent = _within_bounds(coordinate, values, variable.numbers_named(coordinate.text("bounds")))
    return Axis(coordinate.role, extent, values.astype("f8"), coordinate.time_units)


def _within_bounds(coordinate: Variable, values: npt.NDArray[Any], bounds: Variable | None) -> Extent:
    """CF's coordinates need not lie in the middle of their cells. The outermost may be halves, as at the poles."""
    own = coordinate.extent(values)
    if not bounds or tuple(bounds.array.shape) != (len(values), 2) or not np.isfinite(pairs := bounds.values()).all():
        return own
    pairs = np.sort(pairs)[:, :: 1 if values[0] <= values[-1] else -1]
    edges = coordinate.extent(np.append(pairs[:, 0], pairs[-1, 1]), are_edges=True)
    is_centred = np.abs(pairs.mean(axis=1) - values) <= grid.TOLERANCE * abs(edges.step or 0)
    if own.step and (is_centred.all() or (not edges.is_even and is_centred[1:-1].all())):
        return own
    has_gaps = np.any(np.abs(pairs[1:, 0] - pairs[:-1, 1]) > grid.TOLERANCE * abs(edges.step or 0))
    return edges if edges.step and not has_gaps else own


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


def _times_of(variable: Variable) -> Iterator[tuple[float, str]]:
    """What a nearer group says comes before an array that may be the whole file's."""
    arrays = [other for other in _auxiliaries(variable) if other.role == "t"]
    stated = list(_times_in([variable.attributes, *variable.group_attributes]))
    for array in sorted((*arrays, *filter(None, map(variable.numbers_named, _TIME_NAMES))), key=_doubt_as_time):
        if stated and _doubt_as_time(array) >= _MERELY_ALIKE:
            break
        time = float(array.values().item()) if math.prod(array.array.shape) == 1 else math.nan
        nearer = variable.group_attributes[: -max(len(array.group_attributes), 1)]
        if math.isfinite(time) and next(_times_in(nearer), time) == time:
            yield time, array.time_units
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
                found.axes[numbers[0]] = Axis("t", times=times, time_units=other.time_units)
        is_placed = any(axis.role == other.role and axis.extent for axis in found.axes)
        if other.role not in ("x", "y", "z") or is_placed or math.prod(other.array.shape) == 1:
            continue
        along = max(range(len(numbers)), key=lambda axis: float(np.ptp(_lines(other, axis), axis=1).max()))
        if extent := _straight_extent(other, along):
            own = found.axes[numbers[along]]
            found.axes[numbers[along]] = Axis(grid.agreed(own.role, other.role), extent, name=own.name)
        else:
            found.irregularity = grid.CURVED


def _array_of_times(variable: Variable, found: Described) -> None:
    """One that is named time beside the field, with a number for each index along the first of four axes."""
    first, *others = found.axes
    if len(others) < 3 or first.times is not None or any(axis.role == "t" for axis in others):
        return
    for array in filter(None, map(variable.numbers_named, _TIME_NAMES)):
        if tuple(array.array.shape) == found.shape[:1]:
            times = array.values().astype("f8")
            if np.all(np.isfinite(times)):
                if len(written := np.trim_zeros(times, "b")) and written[-1] > 0 and np.all(np.diff(written) > 0):
                    times[len(written) :] = np.nan  # Zeros after rising times have not been written yet.
                found.axes[0] = replace(first, times=times, time_units=array.time_units)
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


def _axes_by_arrays(by_role: Mapping[str, Variable], order: str, found: Described) -> list[Axis]:
    """The last three, in that order. Empty if the arrays do not fit it. An axis has no extent if it is curved."""
    axes, names = [], {axis.name for axis in found.axes} - {""}
    for number, (role, own, size) in enumerate(zip(order, found.axes[-3:], found.shape[-3:], strict=True)):
        array, shape = by_role[role], by_role[role].array.shape
        along = number if len(shape) == 3 else int(np.argmax(shape))  # MATLAB's vectors have two axes.
        is_of_another = array.dimensions[along] in names - {own.name} or own.role not in ("", role)
        if shape[along] - size not in (0, 1) or (len(shape) != 3 and math.prod(shape) > shape[along]) or is_of_another:
            return []
        axes.append(Axis(role, _straight_extent(array, along, are_edges=shape[along] > size), name=own.name))
    return axes


def _coordinate_arrays(variable: Variable, found: Described, order: str | None) -> list[str]:
    """Arrays named x, y and z beside the field, or PLUTO's, of the cells' centres or of their edges.

    Gives the names of those that have turned out to be other fields.
    """
    fields: list[str] = []
    for prefix, spell in ("node_coords/", str.upper), ("cell_coords/", str.upper), ("", str.lower), ("", str.upper):
        names = {role: prefix + spell(role) for role in "xyz"}
        # If the field is one of the three, they are a vector's components.
        skipped = int(variable.name in names.values())
        arrays = {role: variable.numbers_named(name, skipped) for role, name in names.items()}
        by_role = {role: array for role, array in arrays.items() if array and array.array.shape}
        if len(by_role) < 3 or _fill_no_volume(list(by_role.values())):
            fields += names.values() if len(by_role) == 3 or skipped else ()
            continue
        tries = {tried: _axes_by_arrays(by_role, tried, found) for tried in ([order] if order else grid.ORDERS)}
        if not (fits := [axes for axes in tries.values() if axes]):
            continue
        straight = [axes for axes in fits if all(axis.extent for axis in axes)]
        # Equal arrays say no more of the order than none would.
        places = {tuple(axis.extent for axis in axes) for axes in straight}
        if len(straight) > 1 and (len(places) > 1 or straight[0] is not tries["zyx"]):
            found.doubt_of_order = "the arrays x, y and z beside it fit its axes in several orders"
        found.axes[-3:] = (straight or fits)[0]
        found.irregularity = found.irregularity if straight else grid.CURVED
        found.grid_may_be_fields = not prefix and all(len(array.array.shape) == 3 for array in by_role.values())
        break
    return fields


def _open_pmd(variable: Variable, found: Described) -> None:
    facts = [variable.inherited(name) for name in ("axisLabels", "gridGlobalOffset", "gridSpacing")]
    if any(np.size(fact) != len(found.axes) for fact in facts):
        return
    positions = variable.attributes.get("position", [0.5] * len(found.axes))
    metres, seconds = variable.inherited("gridUnitSI"), variable.inherited("timeUnitSI")
    offsets, steps = (np.asarray(fact, "f8") * (1 if metres is None else metres) for fact in facts[1:])
    starts, units = offsets + (np.asarray(positions) - 0.5) * steps, "" if metres is None else "m"
    axes = [
        Axis(role_of(text_of(label)), Extent(float(start), float(step), units), name=text_of(label))
        for label, start, step in zip(facts[0], starts, steps, strict=True)
    ]
    if found.time is not None and (delay := variable.inherited("timeOffset")) is not None:
        found.time += float(np.ravel(delay)[0])
    if found.time is not None and seconds is not None:
        found.time, found.time_units = found.time * float(seconds), "s"
    factor = float(variable.attributes.get("unitSI", 1))
    if "unitSI" in variable.attributes and np.size(powers := variable.inherited("unitDimension")) == len(_SI_UNITS):
        factors = (
            f"{unit}^{power:g}".removesuffix("^1") for unit, power in zip(_SI_UNITS, powers, strict=True) if power
        )
        found.units = found.units or " ".join(factors)
    found.has_new_factor = factor != 1
    found.encoding = replace(found.encoding, scale=found.encoding.scale * factor, offset=found.encoding.offset * factor)
    found.axes[:] = axes[::-1] if text_of(variable.inherited("dataOrder")) == "F" else axes
    if text_of(variable.inherited("geometry") or "cartesian") != "cartesian":
        found.irregularity = grid.CURVED


def _is_carpets(variable: Variable) -> bool:
    return all(np.size(variable.attributes.get(name, [])) == 3 for name in ("origin", "delta", "iorigin"))


def _carpet(variable: Variable, found: Described, order: str | None) -> None:
    """The Einstein Toolkit's `origin`, which is the first point, and `delta`. Both are x, y, z.

    Other writers use those names too, so coordinates outrank them, and they say nothing of the axes' order.
    """
    origin, delta = (np.ravel(variable.attributes.get(name, [])) for name in ("origin", "delta"))
    numbers = [number for number, axis in enumerate(found.axes) if axis.role != "t"][-3:]
    axes = [found.axes[number] for number in numbers]
    if not len(origin) == len(delta) == len(axes) == 3:
        return
    found.former_descents = [False] * (len(found.axes) - 3) + [bool(step < 0) for step in delta[::-1]]
    sizes = [found.shape[number] for number in numbers]
    for axis, size, role in zip(axes, sizes, order or grid.order_of(axes, sizes) or "", strict=False):
        first, step = (float(each["xyz".index(role)]) for each in (origin, delta))
        axis.role = axis.role or role * _is_carpets(variable)
        if not (own := axis.extent):
            axis.extent = Extent(first - step / 2, step)
        elif own.is_counter and own.step:
            begins = own.start + own.step / 2
            least = min(begins, begins + own.step * (size - 1))
            if step != 1 or (first and least in (0, 1)):  # The coordinates only number its cells.
                axis.extent = Extent(first + step * (own.start - (least == 1)), step * own.step)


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
            role = "t" if not isinstance(stated, str) and stated.get("type") == "time" else role_of(name)
            extent = Extent(float(first[number] - step[number] / 2), float(step[number]), units)
            axis = found.axes[number] = replace(found.axes[number], role=role, extent=extent, name=name)
            is_counter = not first[number] and (
                extent.is_counter or (found.shape[number] == 1 and found.time is not None)
            )
            if role == "t" and axis.times is None and not is_counter:
                axis.times = first[number] + step[number] * np.arange(found.shape[number])
                axis.time_units, axis.has_own_start = units, not first[number]
