"""Resamples a spherical grid on a box of cubes. A voxel has the value of the cell that holds its centre."""

from __future__ import annotations

import math
from collections.abc import Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..grid import ORDERS, Axis, Extent
from ..metadata import Described
from ..metadata.described import LazyArray
from ..quantities import in_units
from ..volume import as_numpy

Floats = npt.NDArray[np.float64]

_NAMES = "r", "theta", "phi"
_TURN = 2 * math.pi
_ROUNDING = 1e-5  # Of an angle in float32, or in print.
_MOST_VALUES_READ = 1 << 23
_MOST_VOXELS_A_SIDE = 1 << 16


class Cubes:
    """The voxels. By default they cover the whole sphere, with two for each of its shells, but 64 to 1024 a side."""

    def __init__(self, radius: float, shells: int, units: str, side: int | None, low: Any, high: Any) -> None:
        start, end = (
            np.full(3, sign * radius) if corner is None else np.array(in_units(corner, units, name, BadVolume), float)
            for corner, sign, name in ((low, -1, "low"), (high, 1, "high"))
        )
        if start.shape != (3,) or end.shape != (3,) or not np.all(np.isfinite(end - start) & (start < end)):
            raise BadVolume("the box's corners are x, y, z, and the high one must lie above the low one")
        side = min(max(2 * shells, 64), 1024) if side is None else side
        if not 1 <= side <= _MOST_VOXELS_A_SIDE:
            raise BadVolume(f"the side is 1 to {_MOST_VOXELS_A_SIDE} voxels, not {side}")
        self.units, self._start, self._step = units, start, float(np.max(end - start)) / side
        self.shape = tuple(max(math.ceil(length / self._step - 1e-6), 1) for length in (end - start)[::-1])
        self.axes = [Axis("xyz"[n], Extent(float(start[n]), self._step, units)) for n in (2, 1, 0)]

    def centres(self, box: Sequence[slice]) -> tuple[Floats, Floats, Floats]:
        """Their r, theta and phi. The last lacks the axis of z."""
        cuts = zip(box, self._start[::-1], strict=True)
        z, y, x = np.ix_(*(start + (np.arange(cut.start, cut.stop) + 0.5) * self._step for cut, start in cuts))
        across = np.hypot(x, y)
        return np.sqrt(across**2 + z**2), np.arctan2(across, z), np.arctan2(y, x)[0]


def wrapped(phi: Floats, first: float) -> Floats:
    return first + (phi - first) % _TURN


def _cells_of(places: Floats, edges: Floats) -> npt.NDArray[np.intp]:
    """-1 for those that no cell holds."""
    cells = np.arange(len(edges) - 1)
    if edges[0] > edges[-1]:
        edges, cells = edges[::-1], cells[::-1]
    closed = np.append(edges[:-1], np.nextafter(edges[-1], np.inf))
    return np.asarray(np.concatenate([[-1], cells, [-1]])[np.searchsorted(closed, places, "right")])


def _points_of(name: str, coordinate: Described) -> Floats:
    points = np.ravel(coordinate.encoding.decode(coordinate.array[tuple(map(slice, coordinate.shape))])).astype(float)
    points = np.radians(points) if name != "r" and coordinate.units.lower().startswith("deg") else points
    if not (np.isfinite(points).all() and (np.all(np.diff(points) > 0) or np.all(np.diff(points) < 0))):
        raise BadVolume(f"{name} must rise or fall throughout")
    if name == "r" and (points.min() < 0 or len(points) == 1):
        raise BadVolume("r must be two or more radii, and none negative. Leave out any ghost cells.")
    is_latitude = coordinate.field.lower().startswith("lat") or "north" in coordinate.units
    if name == "theta" and (is_latitude or points.min() < -_ROUNDING or points.max() > math.pi + _ROUNDING):
        raise BadVolume(
            f"theta runs from {points.min():g} to {points.max():g}, but it must be the angle from +z, from 0 to pi. "
            "If it is a latitude, is in degrees without saying so, or has ghost cells, give from_spherical another."
        )
    if name == "phi" and np.ptp(points) > _TURN + _ROUNDING:
        raise BadVolume(
            f"phi spans {np.ptp(points):g}, which is over a turn. If it is in degrees without saying so, or has ghost "
            "cells, give from_spherical another."
        )
    return points


def _edges_of(name: str, points: Floats, cells: int) -> Floats:
    """Between centres they lie halfway, by ratio if that is constant. A small gap at a pole or a seam closes."""
    if points[0] > points[-1]:
        return _edges_of(name, points[::-1], cells)[::-1]
    if len(points) == 1:
        return np.array([0, math.pi if name == "theta" else _TURN])
    edges, slack = points.copy(), np.full(2, _ROUNDING)
    if len(points) == cells:
        is_log = name == "r" and cells > 2 and points[0] > 0 and Extent.of(np.log(points)).is_even
        padded = np.pad(np.log(points) if is_log else points, 1, "reflect", reflect_type="odd")
        edges = (padded[:-1] + padded[1:]) / 2
        edges = np.exp(edges) if is_log else edges
        slack = 0.99 * np.diff(edges)[[0, -1]]
    if name == "theta":
        edges[0] = 0 if edges[0] < slack[0] else edges[0]
        edges[-1] = math.pi if edges[-1] > math.pi - slack[1] else edges[-1]
    elif name == "phi" and np.ptp(edges) > _TURN - slack[1]:
        edges[-1] = max(edges[-1], edges[0] + _TURN)
    return edges


def _order_of(source: Described, coordinates: Sequence[Described], stated: str | None) -> str:
    """That of its last three axes, with x, y and z for r, theta and phi."""
    sizes, lengths = source.shape[-3:], [math.prod(each.shape) for each in coordinates]
    if len(sizes) < 3 or any(max(each.shape, default=1) != math.prod(each.shape) for each in coordinates):
        raise BadVolume("a spherical grid has three axes, and r, theta and phi have one each. Reshape them in Python.")
    names = [each.field or name for each, name in zip(coordinates, _NAMES, strict=True)]

    def fits(order: str) -> bool:
        along = zip(map("xyz".index, order), sizes, source.axes[-3:], strict=True)
        return all(
            lengths[n] - size in (0, 1) and (stated or axis.name not in names or axis.name == names[n])
            for n, size, axis in along
        )

    orders = list(filter(fits, [stated] if stated else ORDERS))
    if len(orders) == 1:
        return orders[0]
    facts = f"r, theta and phi have {lengths} numbers, which fit its shape {sizes}"
    if not orders:
        raise BadVolume(f"{facts} neither as centres nor as edges{f' in the order {stated}' * bool(stated)}")
    raise BadVolume(
        f"{facts} in several orders, {orders}. Give --axes, or axes=, with x, y and z for r, theta and phi."
    )


def _gathered(source: Described, before: Sequence[int], cells: Sequence[npt.NDArray[np.intp]]) -> Any:
    """The values at these indices along its last three axes, masked where one is -1. It reads a slab at a time."""
    cells = np.broadcast_arrays(*cells)
    values = np.ma.zeros(cells[0].shape, source.array.dtype)
    values.mask = True
    slabs = cells[0] // max(_MOST_VALUES_READ // math.prod(source.shape[-2:]), 1)
    slabs[(cells[1] < 0) | (cells[2] < 0)] = -1
    for slab in range(slabs.max() + 1):
        if (is_in_it := slabs == slab).any():
            indices = [each[is_in_it] for each in cells]
            box = [slice(int(each.min()), int(each.max()) + 1) for each in indices]
            stored = as_numpy(source.array[(*before, *box)])
            values[is_in_it] = stored[tuple(each - cut.start for each, cut in zip(indices, box, strict=True))]
    return values


def resampled(
    source: Described, coordinates: Sequence[Described], axes: str | None, side: int | None, low: Any, high: Any
) -> Described:
    """`coordinates` are r, theta and phi. Axes before the last three stay as they are."""
    order, leading = _order_of(source, coordinates, axes), len(source.shape) - 3
    edges = [
        _edges_of(name, _points_of(name, coordinate), source.shape[leading + order.index(letter)])
        for name, coordinate, letter in zip(_NAMES, coordinates, "xyz", strict=True)
    ]
    if math.prod(coordinates[1].shape) == 1 and len(edges[2]) > 2:
        raise BadVolume("it is a disc at one theta, and does not say how thick. Give from_spherical theta's two edges.")
    cubes = Cubes(edges[0].max(), len(edges[0]) - 1, coordinates[0].units, side, low, high)

    def read(key: Any) -> Any:
        r, theta, phi = cubes.centres(key[leading:])
        cells = list(map(_cells_of, (r, theta, wrapped(phi, edges[2].min())), edges))
        return _gathered(source, key[:leading], [cells["xyz".index(letter)] for letter in order])

    whole = [slice(0, size) for size in source.shape[leading:]]
    return replace(
        source,
        former_descents=(),
        array=LazyArray((*source.shape[:leading], *cubes.shape), source.array.dtype, read),
        axes=[*source.axes[:leading], *cubes.axes],
        find_gap=lambda key: source.find_gap((*key[:leading], *whole)),
        irregularity="",
        doubt_of_order="",
        unread=(),
        own_roles=(),
        raw_offset=None,
    )
