"""Reads an array on a spherical grid as a box of cubes, or as leaves."""

from __future__ import annotations

import math
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import cache, partial
from typing import Any

import numpy as np

from ..encoding import Encoding
from ..errors import BadVolume
from ..grid import ORDERS, Extent
from ..metadata import Described
from ..metadata.described import LazyArray, Refinement
from ..processes import usable_cores
from ..tiers import Tiers
from ..volume import Volume, as_numpy
from .curved_leaves import CurvedLeaves
from .leaf_mesh import require_tier, tree_of
from .pasting import Floats
from .shells import TURN, Box, Cubes, CurvedGrid, Resampled

_NAMES = "r", "theta", "phi"
_ROUNDING = 1e-5  # Of an angle in float32, or in print.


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
    if name == "phi" and np.ptp(points) > TURN + _ROUNDING:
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
        return np.array([0, math.pi if name == "theta" else TURN])
    edges, slack = points.copy(), np.full(2, _ROUNDING)
    if len(points) == cells:
        is_log = name == "r" and cells > 2 and points[0] > 0 and Extent.of(np.log(points)).is_even
        padded = np.pad(np.log(points) if is_log else points, 1, "reflect", reflect_type="odd")
        edges = (padded[:-1] + padded[1:]) / 2
        edges = np.exp(edges) if is_log else edges
        slack = 0.99 * np.diff(edges)[[0, -1]]
    if name == "r":
        edges[0] = max(edges[0], 0)
    elif name == "phi" and np.ptp(edges) > TURN + _ROUNDING:  # As with points at both 0 and 2 pi.
        edges[[0, -1]] = points[[0, -1]].mean() + np.array([-math.pi, math.pi])
    elif name == "theta":
        edges[0] = 0 if edges[0] < slack[0] else edges[0]
        edges[-1] = math.pi if edges[-1] > math.pi - slack[1] else edges[-1]
    elif name == "phi" and np.ptp(edges) > TURN - slack[1]:
        edges[-1] = max(edges[-1], edges[0] + TURN)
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


def resampled(
    source: Described,
    coordinates: Sequence[Described],
    fill_values: Sequence[float],
    axes: str | None,
    side: int | None,
    low: Any,
    high: Any,
    edge_rule: str | None,
    refined: bool | None,
    max_tier: int | None,
) -> Described:
    """`coordinates` are r, theta and phi. Axes before the last three stay as they are, and so does the packing."""
    order, leading = _order_of(source, coordinates, axes), len(source.shape) - 3
    edges = [
        _edges_of(name, _points_of(name, coordinate), source.shape[leading + order.index(letter)])
        for name, coordinate, letter in zip(_NAMES, coordinates, "xyz", strict=True)
    ]
    if math.prod(coordinates[1].shape) == 1 and len(edges[2]) > 2:
        raise BadVolume("it is a disc at one theta, and does not say how thick. Give from_spherical theta's two edges.")
    if side is not None if refined else max_tier is not None:
        raise BadVolume("a grid that is loaded with --refined takes --max-tier (max_tier=), and any other --side")
    require_tier(max_tier)
    cubes = Cubes(edges[0].max(), None if refined else len(edges[0]) - 1, coordinates[0].units, side, low, high)
    marks = replace(source.encoding.with_fills(fill_values), scale=1, offset=0)
    dtype = np.result_type(source.array.dtype, np.float32)
    falling = [axis for axis in range(3) if edges[axis][0] > edges[axis][-1]]

    def cells(before: Sequence[int], box: Box) -> Floats:
        cuts = list(box)
        for axis in falling:
            cuts[axis] = slice(len(edges[axis]) - 1 - box[axis].stop, len(edges[axis]) - 1 - box[axis].start)
        stored = as_numpy(source.array[(*before, *(cuts["xyz".index(letter)] for letter in order))])
        marks.require_no_doubt(stored)
        return np.flip(marks.decode(stored).astype(float).transpose([order.index(it) for it in "xyz"]), falling)[
            ..., None
        ]

    @cache
    def voxels(before: tuple[int, ...]) -> Resampled:
        return Resampled([CurvedGrid(list(map(np.sort, edges)), partial(cells, before))], cubes, edge_rule)

    def read(key: Any) -> Any:
        return voxels(key[:leading])[key[leading:]].astype(dtype)

    def leaves(read: Callable[[Box], Floats]) -> CurvedLeaves:
        return CurvedLeaves([CurvedGrid(list(map(np.sort, edges)), read)], cubes, edge_rule)

    def read_leaves(volume: Volume, block: int) -> Tiers:
        volume.require_whole()
        # Forked processes must not share a file.
        all_cells = cells(volume.moment_key[:leading], tuple(slice(0, len(each) - 1) for each in edges))
        mesh = leaves(all_cells.__getitem__)
        tree = tree_of(mesh.shape, mesh.splitter, [block], max_tier)
        return mesh.read(tree, [volume], usable_cores())[0]

    refinement = None
    if refined:
        mesh = leaves(partial(cells, ()))
        refinement = Refinement(tree_of(mesh.shape, mesh.splitter, mesh.blocks, max_tier).block, read_leaves)
    else:
        voxels(()).warn_of_small_shells()
    whole = [slice(0, size) for size in source.shape[leading:]]
    return replace(
        source,
        former_descents=(),
        array=LazyArray((*source.shape[:leading], *cubes.shape), dtype, read),
        encoding=Encoding(scale=source.encoding.scale, offset=source.encoding.offset),
        holds_means=True,
        axes=[*source.axes[:leading], *cubes.axes],
        find_gap=lambda key: source.find_gap((*key[:leading], *whole)),
        irregularity="",
        doubt_of_order="",
        unread=(),
        own_roles=(),
        raw_offset=None,
        refinement=refinement,
    )
