"""An array, and what is needed to read it as float32 voxels."""

from __future__ import annotations

import math
import warnings
import zlib
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, replace
from typing import Any, Literal

import numpy as np
import numpy.typing as npt

from . import grid
from .encoding import ValueRange
from .errors import BadVolume
from .metadata import INCOMPLETE, Described, Sliceable, described
from .pieces import Box, boxes

__all__ = ["Sliceable", "Volume"]

_PIECE_SHAPE = (64, 128, 512)


def _as_numpy(stored: Any) -> Any:
    """Keeps the mask of NumPy's masked arrays, of Dask's that give those, and of astropy's."""
    mask = getattr(stored, "mask", None)
    values = np.asanyarray(stored)
    if isinstance(mask, np.ndarray | np.bool_ | bool):
        values = np.asarray(values).view(np.ma.MaskedArray)
        values.mask = np.broadcast_to(np.asarray(mask, bool), values.shape)
    return values if isinstance(values, np.ma.MaskedArray) else np.asarray(values)


def _as_float32(values: npt.NDArray[Any]) -> npt.NDArray[np.float32]:
    with np.errstate(over="ignore"):
        return np.ascontiguousarray(values, dtype="<f4")


def _lengths(spacing: Sequence[float] | None) -> list[float]:
    return [] if spacing is None else [abs(step) for step in spacing]


@dataclass
class Volume:
    """One timestep. Masked values, NaN, ±Inf and `fill_values` mean no data, and the rest `value * scale + offset`.

    What the array says of itself applies first: its CF attributes, axis names, coordinates and time. What is left out
    here comes from there. Raises BadVolume if the array is no scalar field on an even grid.
    """

    array: Sliceable | Described
    axes: Literal["zyx", "xyz"] | None = None  # By default as they are named, or else "zyx".
    at: int | None = None  # Takes this index along the axis of time: the one so named, or else the first.
    fill_values: Sequence[float] = ()
    scale: float = 1.0
    offset: float | None = None  # Any offset, 0 too, accepts that float32 may lose the field's variation.
    origin: Sequence[float] | None = None  # This and the spacing are x, y, z.
    spacing: Sequence[float] | None = None  # Negative along an axis that is stored from its high end.
    field: str = ""
    units: str = ""
    time: float | None = None
    length_units: str = ""
    time_units: str = ""
    sparse: bool = False  # What an HDF5 or Zarr array lacks is its fill value, and no sign of an unfinished file.

    def __post_init__(self) -> None:
        if isinstance(self.array, Volume):
            raise BadVolume("it is a Volume already. Set its scale or offset instead, as in volume.scale = 1e3.")
        if self.axes not in (None, "zyx", "xyz"):
            raise BadVolume(f'axes must be "zyx" or "xyz", not {self.axes!r}. For another order, transpose the array.')
        self._source = source = described(self.array, self.axes, is_sparse=self.sparse)
        if np.dtype(source.array.dtype).kind not in "fiub":
            raise BadVolume(f"the array holds {source.array.dtype}, but a dataset is one real field")
        self.path = source.path  # Of its file, if that is known.
        self.name = source.path or source.field or "the array"
        self._kept_axes = self._find_axes()
        self._find_place()
        self._own_time, own_units = source.time_at(self.at, self._kept_axes)
        if self.time is None:
            self.time, self.time_units = self._own_time, self.time_units or own_units
        self.stored_units = source.units
        self.units = self.units or (source.units if self.scale == 1 else "")
        self.group = "" if self.field else source.group
        self.field = self.field or source.field
        self._convert(self.fill_values, self.scale, self.offset)

    def __setattr__(self, name: str, value: Any) -> None:
        """Keeps how it is read in step with what the dataset will record."""
        is_made = "_encoding" in vars(self)
        if is_made and name in ("array", "axes", "at", "sparse") and value is not getattr(self, name):
            raise BadVolume(f"{name} cannot be set later. Give it to Volume or open_volume.")
        if is_made and name in (conversion := {key: getattr(self, key) for key in ("fill_values", "scale", "offset")}):
            self._convert(**conversion | {name: value})
            if self.scale != conversion["scale"] and self.units == self.stored_units:
                self.units = ""
        elif is_made and name in ("spacing", "length_units") and self.has_files_length_units:
            # The file's unit of length is that of its own spacing.
            if name == "length_units" or _lengths(value) != _lengths(self.spacing):
                vars(self).update(has_files_length_units=False, length_units="")
            super().__setattr__(name, value)
        else:
            super().__setattr__(name, value)

    def _convert(self, fill_values: Sequence[float], scale: float, offset: float | None) -> None:
        if not (math.isfinite(scale) and scale and math.isfinite(offset or 0)):
            raise BadVolume("the scale must be a finite number other than zero, and the offset finite")
        own = self._source.encoding
        self._encoding = replace(
            own,
            fill_values=(*own.fill_values, *fill_values),
            scale=own.scale * scale,
            offset=own.offset * scale + (offset or 0),
        )
        filling = self._encoding.decode(np.full(1, self._source.filling, self._source.array.dtype))
        self._must_be_written = not self.sparse and bool(np.isfinite(filling[0]))
        vars(self).update(fill_values=tuple(fill_values), scale=scale, offset=offset)  # A list could change unseen.

    @property
    def has_arrays_time(self) -> bool:
        return self.time == self._own_time

    @property
    def flipped(self) -> str:
        """The axes that the user has turned, beyond what it says of itself."""
        steps = zip("xyz", [1.0] * 3 if self.spacing is None else self.spacing, strict=True)
        return "".join(name for name, step in steps if step < 0 and name not in self._descending)

    @property
    def shape(self) -> tuple[int, ...]:
        """(nz, ny, nx)"""
        return tuple(int(self._source.array.shape[axis]) for axis in self._kept_axes)

    def read(self, box: Box) -> npt.NDArray[np.float32]:
        with np.errstate(over="ignore"):
            return _as_float32(self._encoding.decode(self._stored(box)))

    def survey(self, pieces: Iterable[Box]) -> list[int]:
        """Reads boxes that cover it, and gives the CRC-32 of each.

        Raises BadVolume if float32 would lose the field, and warns if it has no data at all.
        """
        is_exact = np.can_cast(self._source.array.dtype, np.float32) and not self._encoding.is_scaled
        found, checksums, pieces = ValueRange(), [], list(pieces)
        for box in pieces:
            stored = self._stored(box)
            if not self._encoding.fits_packing(stored):
                self._encoding = self._encoding.without_packing()
                return self.survey(pieces)
            self._encoding.require_marks_meant(stored)
            values = self._encoding.decode(stored)
            checksums.append(zlib.crc32(_as_float32(values).data))
            if found.is_empty or not is_exact:
                found.add(values)
        try:
            if found.is_empty:
                self._report_no_data()
            elif not is_exact:
                found.require_size_fits_float32(self.scale)
                if self.offset is None:
                    found.require_variation_fits_float32()
        except BadVolume as error:
            raise BadVolume(f"{self.name}: {error}") from None
        return checksums

    def holds_any(self, fill_values: Sequence[float]) -> bool:
        """Whether these further fill values would change it."""
        marked = replace(self._encoding, fill_values=(*self._encoding.fill_values, *fill_values))
        pieces = (self._stored(box) for box in boxes(self.shape, _PIECE_SHAPE))
        return any(np.any(np.isnan(marked.decode(piece)) != np.isnan(self._encoding.decode(piece))) for piece in pieces)

    def _report_no_data(self) -> None:
        unlimited = self._encoding.without_range()
        pieces = (unlimited.decode(self._stored(box)) for box in boxes(self.shape, _PIECE_SHAPE))
        if unlimited != self._encoding and any(np.isfinite(values).any() for values in pieces):
            raise BadVolume("every value is outside its valid_range, valid_min or valid_max. Correct or remove those.")
        warnings.warn(f"{self.name}{'' if self.at is None else f' at {self.at}'} has no data at all", stacklevel=1)

    def _find_axes(self) -> list[int]:
        """The array's axes for z, y and x. Further axes of length 1 are dropped."""
        shape = self._source.array.shape
        roles = [axis.role for axis in self._source.axes]
        axes = list(range(len(shape)))
        if self.at is not None:
            axes.remove(self._source.time_axis())
        singles = [axis for axis in axes if shape[axis] == 1]
        if self.axes is None:
            singles.sort(key=lambda axis: roles[axis] in ("x", "y", "z"))
            if any(roles[axis] == "t" and shape[axis] > 1 for axis in axes):  # It must not stand in for a thin one.
                singles = [axis for axis in singles if roles[axis] not in ("x", "y", "z")]
        axes = [axis for axis in axes if axis not in singles[: max(len(axes) - 3, 0)]]
        if len(axes) != 3 or 0 in shape:
            which = "one axis" if "t" in roles[1:] else "its first axis"
            hint = f". If {which} is time, give Volume(array, at=t) or --first-axis-is-time" * (len(axes) == 4)
            raise BadVolume(f"an array of shape {tuple(shape)} is no volume, which has the shape (nz, ny, nx){hint}")
        if self.axes is None:
            return [axes[position] for position in grid.order_by_roles([roles[axis] for axis in axes])]
        return axes[::-1] if self.axes == "xyz" else axes

    def _find_place(self) -> None:
        axes = [self._source.axes[axis] for axis in reversed(self._kept_axes)]
        stated = [1.0] * 3 if self.spacing is None else self.spacing
        if len(stated) != 3:
            raise BadVolume("the spacing is three numbers: x, y, z")
        irregularity = self._source.irregularity
        if self.axes is None and any(axis.role == "angle" for axis in axes):
            irregularity = grid.CURVED
        if any(axis.extent and not axis.extent.is_even for axis in axes):
            irregularity = irregularity or grid.STRETCHED
        if irregularity and self.spacing is None:
            raise BadVolume(
                f"{irregularity}. Resample it evenly first, as ParaView's Resample To Image or xarray's interp does. "
                "To draw its cells as equal boxes instead, give --spacing, or spacing= (to open_volume or Volume, if "
                "you call one)."
            )
        is_reordered = self.axes is None and self._kept_axes != sorted(self._kept_axes)
        self.turned_by_file = is_reordered or any(axis.descends for axis in axes) or self._source.has_new_factor
        if irregularity and self._source.grid_may_be_fields:
            grid.require_stated_directions(axes, stated)
            axes = [grid.Axis(axis.role) for axis in axes]

        self._descending = "".join(name for name, axis in zip("xyz", axes, strict=True) if axis.descends)
        roles = self._source.own_roles or [axis.role for axis in self._source.axes]
        is_named_xyz = [roles[axis] for axis in sorted(self._kept_axes)] == list("xyz")
        self.transposed = self.axes is not None and (self.axes == "xyz") != is_named_xyz

        self.has_files_length_units = False
        found = None if irregularity else grid.place(axes, self.shape[::-1])
        if found:
            if self.spacing is None:
                self.has_files_length_units = not self.length_units
                self.length_units = self.length_units or grid.length_units(axes)
            self.origin = found[0] if self.origin is None else self.origin
            self.spacing = found[1] if self.spacing is None else self.spacing
        elif self.spacing is None and any(axis.extent for axis in axes):
            grid.warn_of_no_scale()

    def _stored(self, box: Box) -> Any:
        array = self._source.array
        flips = [name in self._descending + self.flipped for name in "zyx"]
        key: list[int | slice] = [0] * len(array.shape)
        if self.at is not None:
            time_axis = self._source.time_axis()
            is_from_end = -array.shape[time_axis] <= self.at < 0
            key[time_axis] = self.at + is_from_end * array.shape[time_axis]
        for axis, cut, size, is_flipped in zip(self._kept_axes, box, self.shape, flips, strict=True):
            start, stop, _ = cut.indices(size)
            key[axis] = slice(size - stop, size - start) if is_flipped else slice(start, stop)
        try:
            if self._must_be_written and self._source.is_unwritten(tuple(key)):
                raise BadVolume(INCOMPLETE)
            stored = _as_numpy(array[tuple(key)])
        except Exception as error:  # Each library has errors of its own for a damaged file.
            raise BadVolume(f"{self.name} cannot be read: {error}") from error
        stored = stored.transpose([sorted(self._kept_axes).index(axis) for axis in self._kept_axes])
        return stored[tuple(slice(None, None, -1 if is_flipped else 1) for is_flipped in flips)]
