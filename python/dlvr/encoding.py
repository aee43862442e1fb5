"""What an array's stored numbers mean, by its CF attributes, and whether float32 can hold them."""

from __future__ import annotations

import math
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import numpy.typing as npt

from .errors import BadVolume

_TINY, _HUGE, _EPSILON = (float(getattr(np.finfo(np.float32), name)) for name in ("tiny", "max", "eps"))
_RANGE_TO_KEEP = 1e12

# A field that varies by less than this share of its size is a constant with float64's rounding errors.
_ROUNDING_NOISE = 1e-13

_UNSIGNED_OR_MARKS = (
    "it holds negative integers, and a valid range that only unsigned ones reach. If they stand for large values, give "
    "--fill nan, and --fill=-32767 too if NetCDF has masked any. If they mean no data, name them, as in --fill=-9999. "
    "In Python, that is fill_values=."
)
_FILLING_OR_DATA = (
    "it holds its fill value, {0!r}, which also stands wherever nothing was written. If that means no data, give "
    "--fill={0!r}, and if it is a true value, --fill nan (or fill_values=)."
)


def text_of(value: object) -> str:
    if type(value).__name__ == "Empty":  # An attribute of h5py's that has no value.
        return ""
    if isinstance(value, np.ndarray) and value.size == 1:
        value = value.item()
    return (value.decode(errors="replace") if isinstance(value, bytes) else str(value)).rstrip(" ")


def _numbers(attributes: Mapping[str, Any], name: str, count: int | None = None) -> npt.NDArray[Any]:
    values = np.ravel(attributes.get(name, []))
    if values.dtype.kind not in "fiu" or (count and len(values) not in (0, count)):
        raise BadVolume(f"its attribute {name} is not {'two numbers' if count == 2 else 'a number'}. Correct it.")
    return values


def marks_of_no_data(attributes: Mapping[str, Any]) -> list[float]:
    """A float32 attribute may have been meant as it is typed: 1e20f is not the 1e20 in a float64 array."""
    marks = *_numbers(attributes, "_FillValue"), *_numbers(attributes, "missing_value")
    return [*map(float, marks), *(float(str(mark)) for mark in marks if isinstance(mark, np.float32))]


def _range_that_needs_unsigned(attributes: Mapping[str, Any], dtype: np.dtype[Any]) -> list[Any]:
    """Empty if it has none such, or says outright whether it is unsigned."""
    if dtype.kind != "i" or "_Unsigned" in attributes:
        return []
    limits = [limit for name in ("valid_range", "valid_min", "valid_max") for limit in _numbers(attributes, name)][:2]
    if len(limits) < 2 or (_packing(attributes) != (1, 0) and any(limit.dtype.kind == "f" for limit in limits)):
        return []
    return limits if limits[0] >= 0 and np.iinfo(dtype).max < limits[1] < 2 ** (8 * dtype.itemsize) else []


def _packing(attributes: Mapping[str, Any]) -> tuple[float, float]:
    scales, offsets = (_numbers(attributes, name, 1) for name in ("scale_factor", "add_offset"))
    return float([*scales, 1][0]), float([*offsets, 0][0])


def _is_unsigned(attributes: Mapping[str, Any], dtype: np.dtype[Any]) -> bool:
    """NetCDF's classic model has only signed integers. It marks unsigned ones, or gives bytes a range that needs it."""
    if limits := _range_that_needs_unsigned(attributes, dtype):
        return dtype.itemsize == 1 and all(limit.dtype.kind != "f" for limit in limits)
    return dtype.kind == "i" and text_of(attributes.get("_Unsigned")).lower() == "true"


def netcdf_default_fill(attributes: Mapping[str, Any], dtype: np.dtype[Any]) -> list[float]:
    """What NetCDF leaves where nothing was written. For bytes and _Unsigned, that number may well be data."""
    if "_FillValue" in attributes or _is_unsigned(attributes, dtype):
        return []
    if dtype.kind == "f":
        return [9.9692099683868690e36]
    if dtype.kind not in "iu" or dtype.itemsize == 1:
        return []
    return [float(np.iinfo(dtype).min + 1 if dtype.kind == "i" else np.iinfo(dtype).max)]


@dataclass(frozen=True)
class Encoding:
    """A stored number means `stored * scale + offset`, unless it is a fill value or outside `low` to `high`."""

    fill_values: tuple[float, ...] = ()
    low: float = -math.inf
    high: float = math.inf
    scale: float = 1.0
    offset: float = 0.0
    is_unsigned: bool = False  # Signed integers stand for unsigned ones.
    # What may mean no data or be a true value, and the refusal of an array that holds any such.
    doubt: tuple[Encoding, str] | None = None
    is_doubt_final: bool = False  # Such numbers were misread, so the user cannot declare them true.
    is_doubt_of_gaps: bool = False  # It is only whether all was written, which does not matter in a sparse array.
    presumed_fills: tuple[float, ...] = ()  # NetCDF's own, for as long as that doubt stands.

    @classmethod
    def of(cls, attributes: Mapping[str, Any], dtype: np.dtype[Any], more_fills: Sequence[float] = ()) -> Encoding:
        scale, offset = _packing(attributes)
        is_unsigned = _is_unsigned(attributes, dtype) or bool(_range_that_needs_unsigned(attributes, dtype))
        doubt = (cls(low=0), _UNSIGNED_OR_MARKS) if is_unsigned and not _is_unsigned(attributes, dtype) else None

        def stored(marker: Any) -> float:
            return float(marker) + (2.0 ** (8 * dtype.itemsize) if is_unsigned and marker < 0 else 0)

        limits = [-math.inf, math.inf]
        both = _numbers(attributes, "valid_range", 2)
        for side, name in enumerate(("valid_min", "valid_max")):
            for limit in both[side : side + 1] if len(both) else _numbers(attributes, name, 1):
                # A limit in floating point on packed integers is in the unpacked units, as NetCDF's guide has it.
                if limit.dtype.kind == "f" and dtype.kind in "iu" and (scale, offset) != (1, 0):
                    limits[side if scale > 0 else 1 - side] = float(np.rint((np.float64(limit) - offset) / scale))
                elif limit.dtype == np.float32:  # As for marks: 0.1f is not the 0.1 in a float64 array.
                    limits[side] = (min, max)[side](stored(limit), stored(float(str(limit))))
                else:
                    limits[side] = stored(limit)
        presumed = [fill for fill in more_fills if doubt and fill in netcdf_default_fill(attributes, dtype)]
        fills = *marks_of_no_data(attributes), *(fill for fill in more_fills if fill not in presumed)
        found = cls(tuple(map(stored, fills)), limits[0], limits[1], scale, offset, is_unsigned, doubt)
        return replace(found, presumed_fills=tuple(presumed))

    @property
    def is_scaled(self) -> bool:
        return (self.scale, self.offset) != (1, 0)

    def with_filling(self, filling: float) -> Encoding:
        """HDF5 and Zarr put it wherever nothing was written. Unless it is 0, its writer has chosen it."""
        if self.doubt or filling == 0 or not math.isfinite(filling) or filling in self.fill_values:
            return self
        return replace(self, doubt=(Encoding((filling,)), _FILLING_OR_DATA.format(filling)), is_doubt_of_gaps=True)

    def with_fills(self, fills: Sequence[float], sparse: bool = False) -> Encoding:
        """The user's. NaN among them says that what was in doubt is true data."""
        is_settled = (any(map(math.isnan, fills)) and not self.is_doubt_final) or (sparse and self.is_doubt_of_gaps)
        doubt = None if is_settled else self.doubt
        return replace(self, fill_values=(*self.fill_values, *fills), doubt=doubt)

    def without_range(self) -> Encoding:
        return replace(self, low=-math.inf, high=math.inf)

    def require_no_doubt(self, stored: Any) -> None:
        if self.doubt and np.any(np.isnan(self.doubt[0].decode(stored)) & np.isfinite(self.decode(stored))):
            raise BadVolume(self.doubt[1])

    def decode(self, stored: Any) -> npt.NDArray[Any]:
        """The values, with NaN for no data. A masked array's mask counts too."""
        values, fills = np.asarray(stored), self.fill_values + self.presumed_fills * bool(self.doubt)
        if self.is_unsigned:
            fills = tuple(fill + 2.0 ** (8 * values.itemsize) if fill < 0 else fill for fill in fills)
            values = values.view(values.dtype.str.replace("i", "u"))
        # In the array's own precision, since 1e20 typed as a double is not the 1e20 in a float32 file.
        with np.errstate(over="ignore"):
            markers = np.array([self.low, self.high, *fills], values.dtype if values.dtype.kind == "f" else "f8")
        gaps = [values == fill for fill in markers[2:]]
        if np.isfinite(markers[:2]).any():
            gaps.append((values < markers[0]) | (values > markers[1]))
        if isinstance(stored, np.ma.MaskedArray):
            gaps.append(stored.mask)
        if self.is_scaled:
            values = values.astype(np.float64) * self.scale + self.offset
        for gap in gaps:
            values = np.where(gap, np.nan, values)
        return values


@dataclass
class ValueRange:
    """A field's finite values, before they are rounded to float32."""

    low: float = math.inf
    high: float = -math.inf
    underflows: bool = False

    @classmethod
    def around(cls, ranges: Iterable[ValueRange]) -> ValueRange:
        whole = cls()
        for each in ranges:
            whole = cls(min(whole.low, each.low), max(whole.high, each.high), whole.underflows or each.underflows)
        return whole

    @property
    def is_empty(self) -> bool:
        return self.low > self.high

    def add(self, values: npt.NDArray[Any]) -> None:
        low, high = float(values.min()), float(values.max())
        if not math.isfinite(high - low):
            values = values[np.isfinite(values)]
            low, high = float(values.min(initial=math.inf)), float(values.max(initial=-math.inf))
        self.low, self.high = min(self.low, low), max(self.high, high)
        if max(-self.low, self.high) < _TINY * _RANGE_TO_KEEP:
            self.underflows |= bool(np.any((np.abs(values) < _TINY) & (values != 0)))

    def require_size_fits_float32(self, scale: float) -> None:
        """Values twelve decades below the largest may vanish. `scale` is what the user has already multiplied by."""
        largest = max(-self.low, self.high)
        if largest > _HUGE or (self.underflows and largest < _TINY * _RANGE_TO_KEEP):
            factor = f"1e{-math.floor(math.log10(largest / abs(scale)))}"
            raise BadVolume(
                f"the largest value is {largest:.3g}, and float32 holds only 1.2e-38 to 3.4e38, so values would become "
                f"{'infinite' if largest > _HUGE else 'zero'}. Change the units with Volume(array, scale={factor}), or "
                f"--scale {factor}."
            )

    def require_variation_fits_float32(self) -> None:
        largest, width = max(-self.low, self.high), self.high - self.low
        if _ROUNDING_NOISE * largest < width < 4 * _EPSILON * largest:
            offset = f"{-(self.low + width / 2):.{math.ceil(math.log10(largest / width)) + 1}g}"
            raise BadVolume(
                f"its values differ by only {width:.3g} in {largest:.3g}, which float32 would lose. Take the "
                f"background away with Volume(array, offset={offset}), or --offset {offset}. An offset of 0 accepts "
                "the loss."
            )
