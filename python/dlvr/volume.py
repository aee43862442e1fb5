"""An array, and what is needed to read it as float32 voxels."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from dataclasses import field as dataclass_field
from typing import Any, Literal, Protocol

import numpy as np
import numpy.typing as npt

from .errors import BadVolume

# Along z, y and x.
Box = tuple[slice, ...]

_FLOAT32 = np.finfo(np.float32)
_RANGE_TO_KEEP = 1e12
_PIECE_SHAPE = (64, 128, 512)


class Sliceable(Protocol):
    """An array of NumPy, h5py, Zarr, xarray, netCDF4, Dask or the like."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    @property
    def dtype(self) -> Any: ...

    def __getitem__(self, key: Any, /) -> Any: ...


def boxes(shape: Sequence[int], sides: Sequence[int]) -> Iterator[Box]:
    """Tiles an array, the last axis fastest."""
    cuts = [[slice(at, min(at + side, n)) for at in range(0, n, side)] for n, side in zip(shape, sides, strict=True)]
    return itertools.product(*cuts)


def _numbers(attributes: Any, name: str) -> list[float]:
    values = np.ravel(attributes.get(name, []))
    if values.dtype.kind not in "fiu":
        raise BadVolume(f"the attribute {name} is not a number. Open the file with xarray, and upload its array.")
    return [float(value) for value in values]


def _text(value: object) -> str:
    return value.decode(errors="replace") if isinstance(value, bytes) else str(value)


@dataclass
class Volume:
    """One timestep. Masked values, NaN, ±Inf and `fill_values` mean no data, and the rest `value * scale + offset`.

    The array's own CF attributes (_FillValue, missing_value, valid_range, scale_factor, add_offset, units) apply first.
    """

    array: Sliceable
    axes: Literal["zyx", "xyz"] | None = None  # By default "zyx", unless the array names its axes x, y and z.
    at: int | None = None  # Takes this index along a first axis, of time.
    fill_values: Sequence[float] = ()
    scale: float = 1.0
    offset: float = 0.0
    origin: Sequence[float] | None = None  # This and the spacing are x, y, z.
    spacing: Sequence[float] | None = None
    field: str = ""
    units: str = ""
    time: float | None = None
    _kept_axes: list[int] = dataclass_field(init=False, repr=False)

    def __post_init__(self) -> None:
        if np.dtype(self.array.dtype).kind not in "fiub":
            raise BadVolume(f"the array holds {self.array.dtype}, but a dataset is one real field")
        self._kept_axes = self._find_axes()
        self._attributes = dict(getattr(self.array, "attrs", {}))
        self._packing = (
            [*_numbers(self._attributes, "scale_factor"), 1.0][0],
            sum(_numbers(self._attributes, "add_offset")),
        )
        if self.scale == 1:
            self.units = self.units or _text(self._attributes.get("units", getattr(self.array, "units", "")))
        self.field = self.field or _text(getattr(self.array, "name", None) or "").rpartition("/")[2]

    @property
    def shape(self) -> tuple[int, ...]:
        """(nz, ny, nx)"""
        return tuple(int(self.array.shape[axis]) for axis in self._kept_axes)

    def read(self, box: Box) -> npt.NDArray[np.float32]:
        with np.errstate(over="ignore"):
            return np.asarray(self._values(box), dtype="<f4")

    def require_fits_float32(self) -> None:
        """Reads everything, unless the type rules a loss out. Values twelve decades below the largest may vanish."""
        dtype = np.dtype(self.array.dtype)
        if (dtype.kind != "f" or dtype.itemsize <= 4) and not self._scalings():
            return
        largest, underflows = 0.0, False
        for box in boxes(self.shape, _PIECE_SHAPE):
            sizes = np.abs(self._values(box))
            largest = max(largest, float(sizes.max(where=np.isfinite(sizes), initial=0)))
            underflows = underflows or bool(np.any((sizes > 0) & (sizes < float(_FLOAT32.tiny))))
        overflows = largest > float(_FLOAT32.max)
        if overflows or (underflows and largest < float(_FLOAT32.tiny) * _RANGE_TO_KEEP):
            factor = f"1e{-math.floor(math.log10(largest / abs(self.scale)))}"
            raise BadVolume(
                f"the largest value is {largest:.3g}, and float32 holds only 1.2e-38 to 3.4e38, so values would become "
                f"{'infinite' if overflows else 'zero'}. Change the units with Volume(array, scale={factor}), or "
                f"--scale {factor}."
            )

    def _find_axes(self) -> list[int]:
        """The array's axes for z, y and x. Further axes of length 1 are dropped."""
        shape = self.array.shape
        axes = list(range(0 if self.at is None else 1, len(shape)))
        while len(axes) > 3 and (single := [axis for axis in axes if shape[axis] == 1]):
            axes.remove(single[0])
        if len(axes) != 3 or 0 in shape:
            hint = ". If its first axis is time, give Volume(array, at=t) or --first-axis-is-time" * (len(axes) == 4)
            raise BadVolume(f"an array of shape {tuple(shape)} is no volume, which has the shape (nz, ny, nx){hint}")
        names = getattr(self.array, "dims", None) or getattr(self.array, "dimensions", None)
        if self.axes is None and isinstance(names, tuple):
            by_name = {str(names[axis]).lower(): axis for axis in axes}
            if by_name.keys() == set("xyz"):
                return [by_name[name] for name in "zyx"]
        return axes[::-1] if self.axes == "xyz" else axes

    def _scalings(self) -> list[tuple[float, float]]:
        return [scaling for scaling in (self._packing, (self.scale, self.offset)) if scaling != (1, 0)]

    def _stored(self, box: Box) -> Any:
        key: list[int | slice] = [self.at or 0, *[0] * (len(self.array.shape) - 1)]
        for axis, cut in zip(self._kept_axes, box, strict=True):
            key[axis] = cut
        stored = self.array[tuple(key)]
        stored = stored if isinstance(stored, np.ma.MaskedArray) else np.asarray(stored)
        return stored.transpose([sorted(self._kept_axes).index(axis) for axis in self._kept_axes])

    def _gaps(self, stored: npt.NDArray[Any]) -> Iterator[Any]:
        def markers(*names: str, more: Sequence[float] = ()) -> npt.NDArray[Any]:
            # In the array's own precision, since 1e20 typed as a double is not the 1e20 in a float32 file.
            numbers = [number for name in names for number in _numbers(self._attributes, name)]
            return np.array([*numbers, *more], stored.dtype if stored.dtype.kind == "f" else np.float64)

        yield from (stored == fill for fill in markers("_FillValue", "missing_value", more=self.fill_values))
        yield from (stored < low for low in markers("valid_range", "valid_min")[:1])
        yield from (stored > high for high in markers("valid_max", "valid_range")[-1:])

    def _values(self, box: Box) -> npt.NDArray[Any]:
        stored = self._stored(box)
        values = np.asarray(stored)
        gaps = [*self._gaps(values), *([stored.mask] if hasattr(stored, "mask") else [])]
        if _text(self._attributes.get("_Unsigned", "")).lower() == "true" and values.dtype.kind == "i":
            values = values.view(values.dtype.str.replace("i", "u"))
        for scale, offset in self._scalings():
            values = values.astype(np.float64) * scale + offset
        for gap in gaps:
            values = np.where(gap, np.nan, values)
        return values
