"""Finds NetCDF's unwritten integers in an array of xarray that has lost its encoding, as by astype() or where().

Such an array cannot show that a number is no true value, so none is masked: the user is asked.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from ..encoding import Encoding, ValueRange, netcdf_default_fill
from ..errors import BadVolume
from .described import LazyArray, as_slices
from .unwritten import breaks_off, pieces_in


def _fills_of(attributes: Any, dtype: np.dtype[Any]) -> list[float]:
    """What a variable's unwritten integers read as: stored, and unpacked in either precision."""
    if dtype.kind not in "iu" or not (fills := netcdf_default_fill(attributes, dtype)):
        return []
    packing = Encoding.of(attributes, dtype)
    unpacked = [real(fills[0]) * real(packing.scale) + real(packing.offset) for real in (np.float32, np.float64)]
    return [*fills, *map(float, unpacked)]


def _fills_in_file(path: Path) -> list[tuple[str, list[float]]]:
    """Those of each field, with its name."""
    import h5py

    if h5py.is_hdf5(path):
        # A stream shares none of HDF5's state with xarray's handle, which a second one by path can crash.
        with path.open("rb") as stream, h5py.File(stream, "r") as file:
            names: list[str] = []
            file.visit(names.append)
            fields = (it for it in map(file.get, names) if getattr(it, "ndim", 0) > 1)
            return [(it.name.rpartition("/")[2], _fills_of(it.attrs, it.dtype)) for it in fields]
    import netCDF4

    with netCDF4.Dataset(path) as file:
        return [(name, _fills_of(it.__dict__, it.dtype)) for name, it in file.variables.items() if it.ndim > 1]


def _fills_by_coordinates(array: Any) -> list[float] | None:
    """Its coordinates may still name its file. None if its own variable there cannot have any."""
    fields = []
    for path in {Path(other.encoding.get("source", "")) for other in getattr(array, "coords", {}).values()}:
        with contextlib.suppress(ImportError, OSError, BadVolume):  # Then its values alone must tell.
            fields += _fills_in_file(path) if path.is_file() else []
    own = [field for field in fields if field[0] == array.name]
    fills = [fill for _, some in own or fields for fill in some]
    return None if own and not fills else fills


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


def refuse_default_fill(array: Any, key: Any, is_data: Callable[[Any], bool]) -> bool:
    """A FinderOfUnwritten that raises BadVolume itself, so as to name the number."""
    if (fills := _fills_by_coordinates(array)) is None:
        return False
    values, box = LazyArray(array.shape, array.dtype, lambda key: np.asarray(array[key])), as_slices(key)
    suspects, held, found = _cast(fills, array.dtype), set(), ValueRange()
    for piece in pieces_in(values, box):
        held |= {fill for fill in suspects if fill in piece}
        found.add(piece)
    held |= _fills_at_ends(found, array.dtype)
    # Unpacking or arithmetic may have made any number of it.
    if (last := float(values[tuple(cut.stop - 1 for cut in box)])) and breaks_off(values, box, last):
        held.add(last)
    if doubtful := sorted(filter(is_data, filter(np.isfinite, held))):
        raise BadVolume(
            f"it holds {doubtful}, which may stand for integers that were never written to a NetCDF file. xarray's "
            f"astype(), where() and arithmetic drop the record of that. Give dlvr.Volume(array, fill_values={doubtful})"
            " if it means no data, or sparse=True if it is a true value."
        )
    return False
