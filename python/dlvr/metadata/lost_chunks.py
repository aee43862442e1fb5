"""Finds a lost chunk in an array of xarray or Dask, which does not say what it reads of its store.

Arithmetic may have made any number of the fill value, and slicing may have moved the chunk. But it is still a box of
one number, in a field that varies and has that number next to nowhere else.
"""

from __future__ import annotations

import functools
import itertools
import math
import os
from collections import Counter
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from ..errors import BadVolume
from ..pieces import chunks_meeting
from .described import LazyArray, as_slices, computed
from .source_files import stores_behind
from .unwritten import holds_only, is_fill, pieces_in
from .zarr_store import require_no_unset_memory

_MOST_SUSPECTS = 4
_LEAST_JUMP = 1e-3  # Of the other cells' usual distance from that number.
_LEAST_SHARE_VARYING = 0.5  # Of the other cells.
_MOST_STRAYS = 0.1  # For each cell in a box.
_FEW_FACES, _MOST_SHARE_OF_FACES = 2, 0.25  # Along an axis. A round background begins or ends in nearly every plane.


def _cubes(shape: Sequence[int]) -> list[tuple[slice, ...]]:
    """A key for each cell of all the cubes of three a side. A symmetric field has equal pairs at its centre."""
    along = ([slice(at, n - min(n, 3) + at + 1) for at in range(min(n, 3))] for n in shape)
    return list(itertools.product(*along))


def in_flat_cubes(values: Any) -> Any:
    cells, found = _cubes(values.shape), np.zeros(values.shape, bool)
    is_flat = functools.reduce(np.logical_and, (values[cells[0]] == values[other] for other in cells))
    for cell in cells if is_flat.any() else ():
        found[cell] |= is_flat
    return found


def _levels_off(values: Any, cells: Any, number: Any) -> bool:
    """Whether the field comes to that number smoothly, as one that saturates or underflows does."""
    padded = np.pad(cells, [(int(n > 1),) * 2 for n in cells.shape])
    border = functools.reduce(np.logical_or, (padded[key] for key in _cubes(padded.shape))) & ~cells
    gaps = np.nan_to_num(np.abs(values - float(number)), posinf=0)
    return bool(border.any() and np.median(gaps[border]) < _LEAST_JUMP * np.median(gaps[~cells]))


def _is_of_boxes(cells: Any) -> bool:
    for planes in (np.moveaxis(cells, axis, 0).reshape(n, -1) for axis, n in enumerate(cells.shape)):
        faces, mixed = (planes[1:] != planes[:-1]).any(axis=1), planes.any(axis=1) & ~planes.all(axis=1)
        if faces.sum() > max(_FEW_FACES, _MOST_SHARE_OF_FACES * mixed.sum()):
            return False
    return True


def _numbers_in_boxes(values: LazyArray, box: list[slice]) -> list[float]:
    boxed: Counter[float] = Counter()
    backgrounds, varying = set(), 0
    for piece in pieces_in(values, box):
        is_flat = in_flat_cubes(piece)
        varying += np.count_nonzero(~is_flat & np.isfinite(piece))
        numbers, counts = np.unique(piece[is_flat], return_counts=True)
        for number in numbers[np.argsort(counts)[-_MOST_SUSPECTS:]]:
            cells = is_flat & (piece == number)
            has_few_strays = np.count_nonzero(piece == number) <= (1 + _MOST_STRAYS) * cells.sum()
            if has_few_strays and _is_of_boxes(cells) and not _levels_off(piece, cells, number):
                boxed[float(number)] += int(cells.sum())
            else:
                backgrounds.add(float(number))
    size = _size(box)
    suspects = (it for it in boxed if it not in backgrounds)
    return [it for it in suspects if varying > _LEAST_SHARE_VARYING * (size - boxed[it])]


def _numbers_in_chunks(values: LazyArray, box: list[slice], sides: Sequence[int]) -> list[float]:
    """Where the chunks are known, one may also be a thin rest at the edge. But chunks that are planes may be walls."""
    if len(sides) != len(box) or any(side == 1 < cut.stop - cut.start for side, cut in zip(sides, box, strict=True)):
        return []
    parts = [part for _, part in chunks_meeting(box, sides)]
    firsts = ((float(values[tuple(cut.start for cut in part)]), part) for part in parts)
    flat = [(number, part) for number, part in firsts if holds_only(values, part, number)]
    if len(flat) == len(parts) or len(np.unique([number for number, _ in flat])) != 1:
        return []
    count = sum(np.count_nonzero(is_fill(piece, flat[0][0])) for piece in pieces_in(values, box))
    return [flat[0][0]] if count == sum(_size(part) for _, part in flat) else []


def _size(box: Sequence[slice]) -> int:
    return math.prod(cut.stop - cut.start for cut in box)


def may_be_from_zarr(array: Any) -> bool:
    """Dask does not say what it reads. xarray keeps a store's marks until arithmetic, and its coordinates' longer."""
    marks = [getattr(each, "encoding", {}) for each in (array, *getattr(array, "coords", {}).values())]
    is_of_dask = getattr(array, "__dask_graph__", lambda: None)() is not None
    is_of_netcdf = os.path.isfile(marks[0].get("source", ""))
    return (is_of_dask and not is_of_netcdf) or any("preferred_chunks" in each and "zlib" not in each for each in marks)


def refuse_lost_chunk(array: Any, key: Any, is_data: Callable[[Any], bool]) -> bool:
    """A FinderOfUnwritten that may raise BadVolume itself, so as to name the number."""
    for store in stores_behind(array):
        require_no_unset_memory(store)
    values, box = computed(array), as_slices(key)
    by_name = getattr(array, "encoding", {}).get("preferred_chunks")
    stored_sides = [by_name.get(name, 1) for name in array.dims] if by_name else []
    has_thin_chunks = hasattr(array, "chunksize") and any(sides[-1] == 1 < sides[0] for sides in array.chunks)
    in_chunks = _numbers_in_chunks(values, box, array.chunksize if has_thin_chunks else stored_sides)
    if not (numbers := {*in_chunks, *_numbers_in_boxes(values, box)}):
        return False
    corners = itertools.product(*({cut.start, cut.stop - 1} for cut in box))
    if len(all_around := {float(values[corner]) for corner in corners}) == 1:
        numbers -= all_around
    if doubtful := sorted(filter(is_data, numbers)):
        raise BadVolume(
            f"it may be incomplete: whole boxes of it hold {doubtful}, as a lost chunk would, and xarray and Dask hide "
            f"its store. Give dlvr.Volume(array, fill_values={doubtful}) if that means no data, or sparse=True if it "
            "is a true value."
        )
    return bool(stored_sides and np.isnan(in_chunks).any())  # Without that record, where() may have made them.
