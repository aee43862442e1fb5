"""Volumes that are no single array: the parts of a moment, and spherical grids. Both commands open files here."""

from __future__ import annotations

import os
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np

from ..errors import BadVolume
from ..metadata import Described, described
from ..volume import Volume, require_order
from . import open_timesteps, open_volume, opened
from .parts import Layout, joined_moments
from .spherical import resampled


def _volumes_in(source: Any, array: str | None, first_axis_is_time: bool, options: dict[str, Any]) -> list[Volume]:
    if isinstance(source, str | os.PathLike):
        return (
            open_timesteps(source, array, **options) if first_axis_is_time else [open_volume(source, array, **options)]
        )
    if not first_axis_is_time:
        return [Volume(source, **options)]
    found = described(source, options.get("axes"))
    return [Volume(found, at=at, **options) for at in range(found.shape[found.time_axis()])]


def join_parts(
    parts: Iterable[Any],
    array: str | None = None,
    *,
    part_count: int | None = None,
    ranks: Sequence[int] | None = None,
    offsets: str | Sequence[Sequence[int]] | None = None,
    ghost_cells: int = 0,
    first_axis_is_time: bool = False,
    **options: Any,
) -> list[Volume]:
    """A volume for each moment of these files or arrays, which the ranks of a parallel code have written.

    Their own coordinates place them. If they have none, `ranks` counts them along x, y and z, as they are listed with x
    fastest. Or `offsets` gives each one's first cell (x, y, z): as a list, or by the name of an attribute.
    `part_count` is the number of parts of each moment, which is needed unless those options or the files tell it.
    `ghost_cells` are cut off each side of each. `options` are those of Volume, and hold for the whole.
    """
    layout = Layout(ranks, offsets, ghost_cells, part_count)
    volumes = [volume for part in parts for volume in _volumes_in(part, array, first_axis_is_time, options)]
    return joined_moments(volumes, layout, options)


def _coordinate(given: Any, beside: Described) -> Described:
    if not isinstance(given, str):
        return described(given if hasattr(given, "shape") else np.atleast_1d(given))
    if not beside.path:
        raise BadVolume(f"the array is of no file, so give the numbers in place of {given!r}")
    try:
        with opened(beside.path, given, None) as found:
            return found
    except BadVolume as error:  # Its message lists the volumes, which is no help here.
        raise BadVolume(f"{beside.path}: no array of coordinates can be read at the path {given!r}") from error


def _resampled(source: Any, array: str | None, coordinates: Sequence[Any], options: dict[str, Any]) -> Described:
    """Takes its own out of the `options`."""
    if options.get("origin") is not None or options.get("spacing") is not None:
        raise BadVolume(
            "a resampled grid takes --min, --max and --side (low=, high=, side=), not an origin or a spacing"
        )
    own = [options.pop(key, None) for key in ("axes", "side", "low", "high", "edges", "refined", "max_tier")]
    require_order(own[0])
    if isinstance(source, str | os.PathLike):
        with opened(source, array, None) as found:
            source = found
    source = described(source)
    return resampled(
        source, [_coordinate(given, source) for given in coordinates], options.get("fill_values", ()), *own
    )


def from_spherical(source: Any, array: str | None = None, *, r: Any, theta: Any, phi: Any, **options: Any) -> Volume:
    """A file's array, or any other, on a spherical grid. Cells that are smaller than a voxel are averaged by volume.

    `r`, `theta` (from +z) and `phi` (from +x towards +y) are the cells' centres or edges: numbers, or their paths in
    the file. The voxels fill the box from `low` to `high`, by default around the whole sphere, with `side` along its
    longest side. In `axes`, x, y and z stand for r, theta and phi. The other `options` are those of Volume.

    Reading it raises BadVolume if the voxels at the grid's edge would put its integral or volume off by over 1%. With
    edges="dilute" those count the outside as 0, as suits a density, and with edges="fill" they keep the cells' mean.

    With refined=True it is a refined volume, whose voxels are no larger than the cells there, down to `max_tier`.
    """
    found = _resampled(source, array, (r, theta, phi), options)
    return Volume(found, **options)


def open_files(paths: Sequence[Any], array: str | None = None, **options: Any) -> list[Volume]:
    """By a command's options, in which None stands for one that was not given."""
    options = {key: value for key, value in options.items() if value is not None}
    is_series, joins, names = (options.pop(key, None) for key in ("first_axis_is_time", "join", "spherical"))
    layout = {key: options.pop(key) for key in ("ranks", "offsets", "ghost_cells", "part_count") if key in options}
    if not names and options.keys() & {"side", "low", "high", "edges", "max_tier"}:
        raise BadVolume("--side, --min, --max, --edges and --max-tier are for --spherical")
    if names and (joins or layout or len(names) != 3):
        raise BadVolume("--spherical names three arrays, as in r,theta,phi, of files that each hold a whole moment")
    if joins or layout:
        return join_parts(paths, array, first_axis_is_time=is_series, **layout, **options)
    volumes = []
    for path in paths:
        rest = dict(options)
        volumes += _volumes_in(_resampled(path, array, names, rest) if names else path, array, is_series, rest)
    return volumes
