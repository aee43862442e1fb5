"""Finds NetCDF's unwritten cells in an array of xarray that has lost its encoding, as by astype() or where().

Such an array cannot show that a number is no true value, so none is masked: the user is asked.
"""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any

import numpy as np

from ..encoding import Encoding, ValueRange, netcdf_default_fill
from ..errors import BadVolume
from .described import as_slices, computed
from .source_files import variables_in
from .unwritten import breaks_off, pieces_in

# The fill of floats is 1e37, so even in other units it is huge, and far ahead of every true value.
_LEAST_FLOAT_FILL, _LEAST_LEAD = 1e20, 1e15
_FILL_OF_SHORTS, _LEAST_LEAD_OF_SHORTS = 32767, 2


def _fills_of(attributes: Any, dtype: np.dtype[Any]) -> list[float]:
    """What a variable's unwritten integers read as: stored, and unpacked in either precision."""
    if dtype.kind not in "iu" or not (fills := netcdf_default_fill(attributes, dtype)):
        return []
    packing = Encoding.of(attributes, dtype)
    unpacked = [real(fills[0]) * real(packing.scale) + real(packing.offset) for real in (np.float32, np.float64)]
    return [*fills, *map(float, unpacked)]


@functools.lru_cache
def _fills_in_file(path: Path, name: Any, modified_ns: int) -> tuple[list[float] | None, bool]:
    """Those of the field of that name, or else of all, and whether any occurs. None if that field cannot have any."""
    with variables_in(path) as variables:
        fields = [(its, stored, _fills_of(marks, stored.dtype)) for its, stored, marks in variables if stored.ndim > 1]
        own = [field for field in fields if field[0] == name]
        may_have = any(netcdf_default_fill(marks, stored.dtype) for its, stored, marks in variables if its == name)
        chosen = [(stored, fills) for _, stored, fills in own or fields if fills]
        occurs = any(
            fills[0] in piece for it, fills in chosen for piece in pieces_in(it, [slice(0, n) for n in it.shape])
        )
    return None if own and not may_have else [fill for _, fills in chosen for fill in fills], occurs


def _fills_by_coordinates(array: Any) -> tuple[list[float] | None, bool]:
    """The same, since its coordinates may still name its files."""
    found = []
    for path in {Path(other.encoding.get("source", "")) for other in getattr(array, "coords", {}).values()}:
        with contextlib.suppress(ImportError, OSError, BadVolume):  # Then its values alone must tell.
            found += [_fills_in_file(path, array.name, path.stat().st_mtime_ns)] if path.is_file() else []
    if any(fills is None for fills, _ in found):
        return None, False
    return [fill for fills, _ in found for fill in fills or ()], any(occurs for _, occurs in found)


def _cast(fills: list[float], dtype: np.dtype[Any]) -> set[float]:
    """They may have passed through float32, which rounds them."""
    both = np.array([*fills, *np.array(fills, "f4")])
    with np.errstate(over="ignore"):
        return set((both.astype(dtype) if dtype.kind == "f" else np.trunc(both)).tolist())


def _fills_at_ends(found: ValueRange, dtype: np.dtype[Any]) -> set[float]:
    """A default fill ends its type's range, and a field that holds one by chance goes beyond it.

    The largest number of the array's own type is what a saturated camera gives.
    """
    fills = set()
    for stored in (np.dtype(code) for code in ("i2", "i4", "i8", "u2", "u4", "u8")):
        end = found.low if stored.kind == "i" else found.high
        if end in _cast(netcdf_default_fill({}, stored), dtype) and (stored.kind == "i" or stored != dtype):
            fills.add(end)
    return fills


def _largest_sizes(piece: Any) -> set[float]:
    """The two largest that are neither zero nor infinite."""
    sizes = np.abs(piece[np.isfinite(piece)], dtype="f8")
    largest = sizes.max(initial=0)
    return {float(largest), float(sizes.max(initial=0, where=sizes < largest))} - {0}


def _is_rescaled_fill(pieces: Iterable[Any], sizes: list[float]) -> bool:
    """Whether the largest size stands alone, and all values are whole multiples of what makes it the fill of shorts."""
    if len(sizes) < 2 or sizes[-1] < _LEAST_LEAD_OF_SHORTS * sizes[-2] or sizes[-1] > _FILL_OF_SHORTS * sizes[-2]:
        return False
    counts = (piece[np.isfinite(piece)].astype("f8") / sizes[-1] * _FILL_OF_SHORTS for piece in pieces)
    return all(np.allclose(some, np.rint(some), rtol=1e-6, atol=0) for some in counts)


def refuse_default_fill(array: Any, key: Any, is_data: Callable[[Any], bool]) -> bool:
    """A FinderOfUnwritten that raises BadVolume itself, so as to name the number."""
    fills, occurs = _fills_by_coordinates(array)
    if fills is None:
        return False
    values, box = computed(array), as_slices(key)
    suspects, held, found = _cast(fills, array.dtype), set(), ValueRange()
    sizes: set[float] = set()
    for piece in pieces_in(values, box):
        held |= {fill for fill in suspects if fill in piece}
        occurs &= bool(np.isfinite(piece).all())  # Or the user has dropped them.
        found.add(piece)
        sizes |= _largest_sizes(piece)
    held |= _fills_at_ends(found, array.dtype)
    is_huge = len(sizes) > 1 and max(sizes) > max(_LEAST_FLOAT_FILL, _LEAST_LEAD * sorted(sizes)[-2])
    if is_huge or (-found.low > found.high and _is_rescaled_fill(pieces_in(values, box), sorted(sizes))):
        held.add(max(found.low, found.high, key=abs))
    # Unpacking or arithmetic may have made any number of it.
    if (last := float(values[tuple(cut.stop - 1 for cut in box)])) and breaks_off(values, box, last):
        held.add(last)
    if doubtful := sorted(filter(is_data, filter(np.isfinite, held))):
        raise BadVolume(
            f"it holds {doubtful}, which may stand for cells that were never written to a NetCDF file. xarray's "
            f"astype(), where() and arithmetic drop the record of that. Give dlvr.Volume(array, fill_values={doubtful})"
            " if it means no data, or sparse=True if it is a true value."
        )
    if occurs and not held and is_data(found.low) and is_data(found.high):
        raise BadVolume(
            "its NetCDF file has integers that were never written, and xarray's arithmetic makes values of those. It "
            f"runs from {found.low} to {found.high}. Give dlvr.Volume(array, fill_values=[...]) with the one for "
            "no data, drop them with where() before computing, or give sparse=True if it has none."
        )
    return False
