"""Joins the arrays that the ranks of a parallel code have written for one moment."""

from __future__ import annotations

import math
import weakref
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..grid import Axis
from ..metadata import Described
from ..series import require_numbered_in_order
from ..volume import Volume, as_numpy
from .reopening import FileArray

# A row for each part, and a column for each of the arrays' axes.
Table = npt.NDArray[np.int64]

_TOLERANCE = 0.05  # Of a cell. A small part's step is known less well than its place.
_SMALL_PART_BYTES, _SMALL_PARTS_KEPT = 2 << 20, 128
_HOW_TO_PLACE = (
    "Give --ranks NX,NY,NZ if they are listed with x fastest, or --offsets NAME for the attribute that has each one's "
    "first cell. In Python, those are ranks= and offsets=."
)
_GHOSTS = "If each has ghost cells, give their number with --ghost-cells, or ghost_cells=."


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


_kept: weakref.WeakKeyDictionary[FileArray, Any] = weakref.WeakKeyDictionary()  # The oldest first.


def _read(array: Any, key: Any) -> Any:
    """Many boxes meet each part, and a small file takes longer to open than to read."""
    is_small = math.prod(array.shape) * np.dtype(array.dtype).itemsize <= _SMALL_PART_BYTES
    if not (is_small and isinstance(array, FileArray)):
        return as_numpy(array[key])
    if (whole := _kept.get(array)) is None:
        whole = _kept[array] = as_numpy(array[tuple(slice(0, size) for size in array.shape)]).copy()
        for old in filter(None, (each() for each in _kept.keyrefs()[:-_SMALL_PARTS_KEPT])):
            _kept.pop(old, None)
    return whole[key]


class _Mosaic:
    """Parts may overlap where they agree, as those that share their outer points do."""

    def __init__(self, parts: Sequence[Volume], lows: Table, highs: Table, ghosts: Table) -> None:
        self._parts, self._lows, self._highs, self._ghosts = parts, lows, highs, ghosts
        self.shape, self.dtype = tuple(highs.max(axis=0).tolist()), parts[0].source.array.dtype

    def __getitem__(self, key: Any) -> Any:
        values = np.ma.zeros([cut.stop - cut.start for cut in key if isinstance(cut, slice)], self.dtype)
        is_filled, decode = np.zeros(values.shape, bool), self._parts[0].source.encoding.decode
        for part, own, place in self._meeting(key):
            stored = _read(part.source.array, own)
            if (again := is_filled[place]).any() and not np.array_equal(
                decode(stored[again]), decode(values[place][again]), equal_nan=True
            ):
                raise BadVolume(f"{part.name} overlaps another part, and has other values there. {_GHOSTS}")
            values[place], is_filled[place] = stored, True
        return values if values.mask.any() else values.data

    def is_unwritten(self, key: Any, is_data: Callable[[Any], bool]) -> bool:
        return any(part.source.is_unwritten(own, is_data) for part, own, _ in self._meeting(key))

    def _meeting(self, key: Any) -> Iterator[tuple[Volume, Any, Any]]:
        """Each part that has some of self[key], with the key of that in the part and in the result."""
        is_kept = np.array([isinstance(cut, slice) for cut in key])
        start, stop = np.transpose([(cut.start, cut.stop) if isinstance(cut, slice) else (cut, cut + 1) for cut in key])
        lows, highs = np.maximum(self._lows, start), np.minimum(self._highs, stop)
        for n in np.flatnonzero(np.all(lows < highs, axis=1)):
            cuts = map(slice, *(np.array([lows[n], highs[n]]) - self._lows[n] + self._ghosts).tolist())
            own = tuple(cut if kept else cut.start for cut, kept in zip(cuts, is_kept, strict=True))
            yield self._parts[n], own, tuple(map(slice, (lows[n] - start)[is_kept], (highs[n] - start)[is_kept]))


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


def _require_no_gap(parts: Sequence[Volume], lows: Table, highs: Table) -> None:
    firsts: dict[bytes, int] = {}
    for n, low in enumerate(lows):
        if (first := firsts.setdefault(low.tobytes(), n)) != n:
            raise BadVolume(
                f"{parts[first].name} and {parts[n].name} lie in the same place. If they are of two moments that state "
                f"no times, load each by itself with --append. If not: {_HOW_TO_PLACE}"
            )
    faces = [np.union1d(lows[:, n], highs[:, n]) for n in range(3)]
    is_filled = np.zeros([len(each) - 1 for each in faces], bool)
    for low, high in zip(lows, highs, strict=True):
        is_filled[tuple(slice(*np.searchsorted(faces[n], [low[n], high[n]])) for n in range(3))] = True
    if len(gaps := np.argwhere(~is_filled)):
        z, y, x = (faces[n][gaps[0, n]] for n in range(3))
        raise BadVolume(
            f"none of the {len(parts)} parts beside {parts[0].name} has the cell {x}, {y}, {z}. A file is missing, or "
            "the axes, ranks, offsets or ghost cells are not as given."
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
                raise BadVolume(f"the parts' own coordinates place them otherwise along {name}. {_GHOSTS}")
            lows[:, axis] = own
        if (extent := axes[axis].extent) and extent.step:
            axes[axis].extent = replace(extent, start=extent.start + int(ghosts[axis]) * extent.step)
    _require_no_gap(parts, lows[:, kept], (lows + sizes)[:, kept])
    mosaic = _Mosaic(parts, lows, lows + sizes, ghosts)
    return replace(first, array=mosaic, axes=axes, is_unwritten=mosaic.is_unwritten, raw_offset=None)


def joined_moments(parts: Sequence[Volume], layout: Layout, options: dict[str, Any]) -> list[Volume]:
    """Parts are of one moment if they state one time. `options` are those that they were opened with."""
    moments: dict[Any, list[Volume]] = {}
    for part in parts:
        moments.setdefault((part.time, part.at), []).append(part)
    volumes = []
    for moment in moments.values():
        if layout.ranks is not None and len(moment) != math.prod(layout.ranks):
            raise BadVolume(
                f"there are {math.prod(layout.ranks)} ranks, but the moment of {moment[0].name} has {len(moment)} "
                "parts. If several moments state no times, load each by itself with --append."
            )
        options = {**options, "at": moment[0].at}
        volumes.append(Volume(_joined(moment, layout), **options))
    return volumes
