"""Joins the arrays that the ranks of a parallel code have written for one moment."""

from __future__ import annotations

import math
import re
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np

from ..errors import BadVolume
from ..grid import Axis
from ..metadata.described import Described, no_gap
from ..series import require_numbered_in_order
from ..volume import Volume
from .mosaic import GHOSTS, Table, joined

_TOLERANCE = 0.05  # Of a cell. A small part's step is known less well than its place.
_OF_THE_WHOLE = re.compile(r"dims|(global|domain|total)_?(dims|dimensions|shape|size|cells|grid)", re.IGNORECASE)
_HOW_TO_PLACE = (
    "Give --ranks NX,NY,NZ if they are listed with x fastest, or --offsets NAME for the attribute that has each one's "
    "first cell. In Python, those are ranks= and offsets=."
)


@dataclass(frozen=True)
class Layout:
    """What the user says of the parts. With neither ranks nor offsets, their own coordinates place them."""

    ranks: Sequence[int] | None = None
    offsets: str | Sequence[Sequence[int]] | None = None
    ghost_cells: int = 0
    part_count: int | None = None  # Of each moment.

    def __post_init__(self) -> None:
        if self.ranks is not None and (self.offsets is not None or len(self.ranks) != 3 or min(self.ranks) < 1):
            raise BadVolume("the ranks are three positive numbers, along x, y and z, and cannot go with offsets")
        if self.ghost_cells < 0:
            raise BadVolume("the number of ghost cells cannot be negative")
        if self.part_count is not None and (
            self.part_count < 1 or self.part_count != math.prod(self.ranks or [self.part_count])
        ):
            raise BadVolume("the number of parts must be positive, and the product of any ranks")

    @property
    def count(self) -> int | None:
        """Of the parts of each moment, if the user has said it in any way."""
        if self.ranks is not None:
            return math.prod(self.ranks)
        return self.part_count or (None if self.offsets is None or isinstance(self.offsets, str) else len(self.offsets))


def _require_alike(parts: Sequence[Volume]) -> None:
    def facts(part: Volume) -> dict[str, Any]:
        source = part.source
        return {
            "array": source.field,
            "units": source.units,
            "type": np.dtype(source.array.dtype),
            "packing or fill values": repr(source.encoding),  # NaN is not equal to itself.
            "axes": part.orientation,
            "units of length": [axis.extent and axis.extent.units for axis in source.axes],
            "further axes": [size for axis, size in enumerate(source.shape) if axis not in part.kept_axes],
        }

    first = facts(parts[0])
    for part in parts:
        for what, own in facts(part).items():
            if own != first[what]:
                raise BadVolume(f"{parts[0].name} and {part.name} differ in their {what}: {first[what]} and {own}")


def _by_coordinates(parts: Sequence[Volume], axis: int) -> tuple[Table | None, Axis]:
    """Along one axis, each part's first cell if their coordinates are even, and the whole's axis."""
    own = parts[0].source.axes[axis]
    extents = [extent for part in parts if (extent := part.source.axes[axis].extent) and extent.is_even]
    if len(extents) < len(parts) or any(part.source.irregularity for part in parts):
        return None, replace(own, extent=own.extent and replace(own.extent, is_even=False))
    sizes, starts = np.array([part.source.shape[axis] for part in parts]), np.array([it.start for it in extents])
    steps = np.array([extent.step or 0 for extent in extents])  # A part that is one cell thick may not say.
    if not (step := steps[sizes.argmax()] or min(np.diff(np.unique(starts)), default=0)):
        return np.zeros(len(parts), np.int64), own
    starts -= np.where(steps, 0, step / 2)
    ends, start = starts + sizes * np.where(steps, steps, step), starts[np.argmin(starts / step)]
    lows = np.rint((starts - start) / step).astype(np.int64)
    step = (ends[np.argmax(lows + sizes)] - start) / np.max(lows + sizes)
    errors = np.maximum(abs((starts - start) / step - lows), abs((ends - start) / step - lows - sizes))
    if errors.max() > _TOLERANCE:
        raise BadVolume(
            f"the cells of {parts[errors.argmax()].name} do not line up with the other parts'. Join only parts of one "
            "level of refinement, or load them through yt."
        )
    return lows, replace(own, extent=replace(extents[0], start=float(start), step=float(step)))


def _by_ranks(parts: Sequence[Volume], ranks: Sequence[int], sizes: Table) -> Table:
    """This and the next have columns for z, y and x."""
    require_numbered_in_order([part.path for part in parts], "their ranks")
    stacked = sizes.reshape(*ranks[::-1], 3)
    return np.stack([stacked[..., n].cumsum(n).ravel() - sizes[:, n] for n in range(3)], axis=1)


def _by_offsets(parts: Sequence[Volume], offsets: str | Sequence[Sequence[int]]) -> Table:
    if isinstance(offsets, str) and (lacking := [part for part in parts if offsets not in part.source.triples]):
        others = ", ".join(lacking[0].source.triples) or "none"
        raise BadVolume(f"{lacking[0].name} has no three numbers named {offsets!r}. It has: {others}.")
    rows = np.array([part.source.triples[offsets] for part in parts] if isinstance(offsets, str) else offsets)
    if rows.shape != (len(parts), 3) or np.any(rows % 1):
        raise BadVolume("the offsets count cells, so each part of a moment needs three whole numbers: x, y, z")
    return np.asarray(rows - rows.min(axis=0), np.int64)[:, ::-1]


def _require_other_places(parts: Sequence[Volume], lows: Table) -> None:
    firsts: dict[bytes, int] = {}
    for n, low in enumerate(lows):
        if (first := firsts.setdefault(low.tobytes(), n)) != n:
            raise BadVolume(
                f"{parts[first].name} and {parts[n].name} lie in the same place. If they are of two moments that state "
                f"no times, load each by itself with --append. If not: {_HOW_TO_PLACE}"
            )


def _stated_sides(parts: Sequence[Volume]) -> list[int]:
    """The whole's cells along x, y and z, if every part has them in an attribute, as Cholla's have in `dims`."""
    for path, sides in parts[0].source.triples.items():
        is_shared = all(part.source.triples.get(path) == sides for part in parts)
        if _OF_THE_WHOLE.fullmatch(path.rpartition("/")[2]) and is_shared and isinstance(sides[0], int):
            return list(sides)
    return []


def _require_first_cell(parts: Sequence[Volume], offsets: str, ghost_cells: int) -> None:
    """Cells may be counted from 1, and after the ghost cells."""
    least = np.min([part.source.triples[offsets] for part in parts], axis=0)
    if least.max() > 1 + ghost_cells:
        raise BadVolume(
            f"the parts beside {parts[0].name} begin only at the offset {least.tolist()}. Give them all, or to load "
            "just these, their low corner with --origin, or origin=."
        )


def _joined(parts: Sequence[Volume], layout: Layout) -> Described:
    _require_alike(parts)
    first, kept = parts[0].source, parts[0].kept_axes
    sizes = np.array([part.source.shape for part in parts])
    ghosts, lows, axes = np.zeros_like(sizes[0]), np.zeros_like(sizes), list(first.axes)
    ghosts[kept] = layout.ghost_cells * (sizes[:, kept].max(axis=0) > 1)
    if (sizes := sizes - 2 * ghosts).min() < 1:
        raise BadVolume(f"{layout.ghost_cells} ghost cells on each side leave nothing of a part")
    is_stated = layout.ranks is not None or layout.offsets is not None
    if layout.ranks is not None:
        lows[:, kept] = _by_ranks(parts, layout.ranks, sizes[:, kept])
    elif layout.offsets is not None:
        lows[:, kept] = _by_offsets(parts, layout.offsets)
    for name, axis in zip("zyx", kept, strict=True):
        own, axes[axis] = _by_coordinates(parts, axis)
        if own is None and not is_stated and sizes[:, axis].max() > 1:
            raise BadVolume(f"the parts have no even coordinates that place them along {name}. {_HOW_TO_PLACE}")
        if own is not None and own.any():
            if is_stated and np.any(own != lows[:, axis]):
                raise BadVolume(f"the parts' own coordinates place them otherwise along {name}. {GHOSTS}")
            lows[:, axis] = own
        if (extent := axes[axis].extent) and extent.step:
            axes[axis].extent = replace(extent, start=extent.start + int(ghosts[axis]) * extent.step)
    _require_other_places(parts, lows)
    whole = replace(joined([part.source for part in parts], lows, kept, ghosts), axes=axes)
    if first.whole_shape:
        whole.whole_shape = (first.whole_shape - 2 * ghosts).tolist()
    elif (sides := _stated_sides(parts)) and math.prod(sides) > math.prod(whole.shape[axis] for axis in kept):
        whole.whole_shape = [sides[2 - kept.index(n)] if n in kept else size for n, size in enumerate(whole.shape)]
    # A part that states only its own size says nothing of the others.
    stated = math.prod(first.whole_shape or _stated_sides(parts) or [0])
    cells = [math.prod(it.shape[axis] for axis in kept) for it in (first, whole)]
    is_told = stated > cells[0] and stated >= cells[1]
    is_in_memory = all(not part.path and part.source.find_gap is no_gap for part in parts)
    if layout.count is None and not is_told and not is_in_memory:
        raise BadVolume(
            f"{parts[0].name} is one of {len(parts)} parts that do not say how large the whole is, so the first or "
            "last ranks' files could be missing. Say how many the run writes for each moment with --part-count N, or "
            "part_count=."
        )
    return whole


def joined_moments(parts: Sequence[Volume], layout: Layout, options: dict[str, Any]) -> list[Volume]:
    """Parts are of one moment if they state one time. `options` are those that they were opened with."""
    timed = [part for part in parts if part.time is not None]
    is_one_moment = len({part.time for part in timed}) == 1  # Often only the first rank says when.
    moments: dict[Any, list[Volume]] = {}
    for part in parts:
        if part.time is None and not is_one_moment and any(other.at == part.at for other in timed):
            raise BadVolume(
                f"{part.name} states no time, and others state several, so it is unclear which parts belong together. "
                "Load each moment by itself with --append."
            )
        moments.setdefault((None if is_one_moment else part.time, part.at), []).append(part)
    volumes = []
    for moment in moments.values():
        if layout.count not in (None, len(moment)):
            raise BadVolume(
                f"there are {layout.count} ranks, but the moment of {moment[0].name} has {len(moment)} parts. Give "
                "every part of each moment. If several moments state no times, load each by itself with --append."
            )
        options = {**options, "at": moment[0].at}
        whole = _joined(moment, layout)
        dated = next((part for part in moment if part.time is not None), moment[0])
        whole.time, whole.time_units = dated.source.time_at(dated.at)
        whole.doubt_of_time = dated.source.doubt_of_time
        volumes.append(Volume(whole, **options))
    if isinstance(name := layout.offsets, str):
        corners = {min(tuple(part.source.triples[name]) for part in moment): moment[0] for moment in moments.values()}
        if len(firsts := [part.name for part in corners.values()]) > 1:
            raise BadVolume(
                f"{firsts[0]} and {firsts[1]} state other times, and their moments lie at other offsets. Give every "
                "part of each moment, or if they are of one, give join_parts its time=."
            )
        if not parts[0].sparse and options.get("origin") is None:
            _require_first_cell(parts, name, layout.ghost_cells)
    return volumes
