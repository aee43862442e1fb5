"""Joins the arrays that the ranks of a parallel code have written for one moment."""

from __future__ import annotations

import glob
import math
import os
import re
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np

from ..errors import BadVolume
from ..grid import Axis
from ..metadata import Described
from ..series import require_numbered_in_order
from ..volume import Volume
from .mosaic import GHOSTS, Table, joined

_TOLERANCE = 0.05  # Of a cell. A small part's step is known less well than its place.
_OF_THE_WHOLE = re.compile(r"dims|(global|domain|total)_?(dims|dimensions|shape|size|cells|grid)", re.IGNORECASE)
_RANK = re.compile(r"(?<![a-z])(?:cpu|rank|proc|processor|id|h5(?=\.))[-_.=]?(\d+)", re.IGNORECASE)
_PIECE = re.compile(r"(?<![a-z])(?:part|piece|tile|patch|block)[-_.=]?(\d+)", re.IGNORECASE)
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

    def __post_init__(self) -> None:
        if self.ranks is not None and (self.offsets is not None or len(self.ranks) != 3 or min(self.ranks) < 1):
            raise BadVolume("the ranks are three positive numbers, along x, y and z, and cannot go with offsets")
        if self.ghost_cells < 0:
            raise BadVolume("the number of ghost cells cannot be negative")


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


def _files_of_all_ranks(paths: Sequence[str]) -> set[str]:
    """Those that exist, and differ from one of these only in the rank's number. Other numbers may count moments."""
    for word in _RANK, _PIECE:
        numbers = {path: found[-1] for path in paths if (found := word.findall(path))}
        if len(set(numbers.values())) == len(paths):
            return set().union(*(_files_matching(word, it) for it in {_around(word, *it) for it in numbers.items()}))
    return set()


def _around(word: re.Pattern[str], path: str, number: str) -> tuple[str, ...]:
    """The number may stand in its folder's name too."""
    return tuple(word.sub(lambda it: it[0].removesuffix(number) + "\0" if it[1] == number else it[0], path).split("\0"))


def _files_matching(word: re.Pattern[str], around_numbers: Sequence[str]) -> set[str]:
    """Where its folder names the rank, a file may or may not: Athena has id0/a.vtk and id1/a-id1.vtk."""
    folders, _, name = "\0".join(around_numbers).rpartition(os.sep)
    if "\0" in folders:
        rank = re.compile(f"[-_.]?{word.pattern}", word.flags)
        name = rank.sub("", name.replace("\0", "0"))
        files = (file for folder in _paths_matching(folders.split("\0")) for file in Path(folder).glob("*"))
        return {str(file) for file in files if rank.sub("", file.name) == name}
    return _paths_matching(around_numbers)


def _paths_matching(around_numbers: Sequence[str]) -> set[str]:
    pattern = re.compile(r"\d+".join(map(re.escape, around_numbers)))
    return set(filter(pattern.fullmatch, glob.glob("[0-9]*".join(map(glob.escape, around_numbers)))))


def _is_a_part_short(whole: Described, lows: Table) -> bool:
    """Whether one more part, with or without a spare cell, would make it begin at zero, or centre it there."""
    for axis, size, own in zip(whole.axes, whole.shape, lows.T, strict=True):
        if len(faces := np.unique(own)) > 1 and axis.extent and axis.extent.step:
            added = faces[1] - faces[0] + np.arange(2)
            cells = axis.extent.start / axis.extent.step - added
            if np.abs([cells, cells + 0.5, cells + (size + added) / 2]).min() <= _TOLERANCE:
                return True
    return False


def _require_every_rank(parts: Sequence[Volume], whole: Described, lows: Table, all_paths: set[str]) -> None:
    """An absent outer layer leaves no gap in space, but mostly one in the files' numbers, or its files lie beside."""
    cure = "Give them all, or to load just these, --sparse or sparse=True."
    ranks = sorted({int(found[-1]) for part in parts if (found := _RANK.findall(part.path))})
    step = min(np.diff(ranks), default=1)  # It may be that only every fourth rank writes.
    least = 0 if ranks[:1] == [step] and _is_a_part_short(whole, lows) else step  # Some count from 1.
    if len(ranks) == len(parts) and (absent := {*range(ranks[0] % step or least, ranks[-1], step)}.difference(ranks)):
        raise BadVolume(
            f"the parts beside {parts[0].name} are numbered up to {ranks[-1]}, but lack {min(absent)}. {cure}"
        )
    if others := _files_of_all_ranks([os.path.abspath(part.path) for part in parts if part.path]) - all_paths:
        raise BadVolume(f"{min(others)} is named like the parts beside {parts[0].name}, but is not among them. {cure}")


def _require_first_cell(parts: Sequence[Volume], offsets: str, ghost_cells: int) -> None:
    """Cells may be counted from 1, and after the ghost cells."""
    least = np.min([part.source.triples[offsets] for part in parts], axis=0)
    if least.max() > 1 + ghost_cells:
        raise BadVolume(
            f"the parts beside {parts[0].name} begin only at the offset {least.tolist()}. Give them all, or to load "
            "just these, their low corner with --origin, or origin=."
        )


def _joined(parts: Sequence[Volume], layout: Layout, all_paths: set[str]) -> Described:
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
    is_told = first.whole_shape or math.prod(_stated_sides(parts) or [0]) >= math.prod(whole.shape[n] for n in kept)
    if layout.ranks is None and not parts[0].sparse and not is_told:
        _require_every_rank(parts, whole, lows, all_paths)
    return whole


def _require_no_neighbours(volumes: Sequence[Volume]) -> None:
    """A run that dies while it overwrites its parts leaves two moments that each fill only their share of the whole."""
    for axis in range(3):
        extents = ((it, it.source.axes[it.kept_axes[axis]].extent) for it in volumes)
        spans = {(own.start, own.step, it.shape[axis]): it for it, own in extents if own and own.step and own.is_even}
        starts = np.array([start for start, _, _ in spans])
        for (start, step, size), volume in spans.items():
            gaps = (starts - start) / step - size
            if np.any((abs(gaps) <= _TOLERANCE) | ((abs(gaps + 1) <= _TOLERANCE) & (size > 2))):
                raise BadVolume(
                    f"the parts beside {volume.name} end where those of another time begin. Give every part of each "
                    "moment, or if the grid moves so, --sparse or sparse=True."
                )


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
    volumes, all_paths = [], {os.path.abspath(part.path) for part in parts}
    for moment in moments.values():
        if layout.ranks is not None and len(moment) != math.prod(layout.ranks):
            raise BadVolume(
                f"there are {math.prod(layout.ranks)} ranks, but the moment of {moment[0].name} has {len(moment)} "
                "parts. If several moments state no times, load each by itself with --append."
            )
        options = {**options, "at": moment[0].at}
        whole = _joined(moment, layout, all_paths)
        dated = next((part for part in moment if part.time is not None), moment[0])
        whole.time, whole.time_units = dated.source.time_at(dated.at)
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
    if volumes and not volumes[0].sparse:
        _require_no_neighbours(volumes)
    return volumes
