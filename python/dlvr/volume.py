"""An array, and what is needed to read it as float32 voxels."""

from __future__ import annotations

import contextlib
import copy
import math
import operator
import os
import warnings
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
import numpy.typing as npt

from . import grid
from .encoding import Encoding, ValueRange
from .errors import BadVolume
from .metadata import Described, Sliceable, described
from .pieces import Box, boxes
from .quantities import in_units, units_of
from .units import converted, factor

__all__ = ["Sliceable", "Volume", "as_numpy"]

_PIECE_SHAPE = (64, 128, 512)

_INCOMPLETE = (
    "it is incomplete: part of its array was never written, or not copied. {} If it is meant to be so, give --sparse, "
    "or sparse=True to dlvr.open_volume or dlvr.Volume."
)
_WRONG_CHECKSUM = (
    "it does not match its checksum, DATASUM. Copy it again. If its values were changed on purpose and saved with the "
    "old header, as astropy does by default, give --ignore-checksum, or ignore_checksum=True."
)

# Each kind of unit, with what is measured in it. The first of those can name it.
_MEASURES = {"length_units": ("spacing", "origin"), "time_units": ("time",)}
_STATED_LATER = "spacing", "origin", "length_units", "time", "time_units", "units"


class _Unstated(float):
    """A scale of 1 that the user has given says more than the default does."""


_NO_SCALE = _Unstated(1)
_ZERO_CELSIUS = 273  # The one offset that converts units by itself.


def as_numpy(stored: Any) -> Any:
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


def require_order(axes: str | None) -> None:
    if axes not in (None, *grid.ORDERS):
        raise BadVolume(f'axes must be x, y and z in the order of the array, such as "zyx", not {axes!r}')


def _lengths(spacing: Sequence[float] | None) -> list[float]:
    return [] if spacing is None else [abs(step) for step in spacing]


def _numbers(value: Any) -> Any:
    return in_units(value, units_of(value), "the spacing", BadVolume)


def _given(options: Mapping[str, Any]) -> dict[str, Any]:
    values = ((key, options.get(key)) for key in _STATED_LATER)
    return {key: value for key, value in values if (value if isinstance(value, str) else value is not None)}


def _measured_in(units: str, name: str, value: Any, own_units: str, bare_axes: Sequence[int]) -> Any:
    if (by := factor(own_units, units)) is None:
        option, cure = ("time", "--times") if name == "time" else ("length", "both --origin and --spacing")
        raise BadVolume(
            f"its {name} is in {own_units}, which cannot be brought to {units}. Leave out --{option}-units, or "
            f"{option}_units=, or give {cure} in {units}."
        )
    if name == "time":
        return converted(value, by)
    return [number if axis in bare_axes else converted(number, by) for axis, number in enumerate(value)]


@dataclass
class Volume:
    """One timestep. Masked values, NaN, ±Inf and `fill_values` mean no data, and the rest `value * scale + offset`.

    What the array says of itself applies first: its CF attributes, axis names, coordinates and time. What is left out
    here comes from there. Raises BadVolume if the array is no scalar field on an even grid.
    """

    array: Sliceable | Described
    axes: str | None = None  # Such as "xyz" or "yxz". By default as they are named, or with no names "zyx".
    at: int | None = None  # Takes this index along the axis of time: the one so named, or else the first.
    fill_values: Sequence[float] = ()
    scale: float = _NO_SCALE  # Any scale, 1 too, leads to the stated units. With none, the values are converted.
    offset: float | None = None  # Any offset, 0 too, accepts that float32 may lose the field's variation.
    origin: Sequence[float] | None = None  # This and the spacing are x, y, z.
    spacing: Sequence[float] | None = None  # Negative along an axis that is stored from its high end.
    field: str = ""
    units: str = ""
    time: float | None = None
    length_units: str = ""
    time_units: str = ""
    sparse: bool = False  # Absent chunks and holes are meant, and read as the format's library reads them.
    ignore_checksum: bool = False

    def __post_init__(self) -> None:
        if isinstance(self.array, Volume):
            raise BadVolume("it is a Volume already. Set its scale or offset instead, as in volume.scale = 1e3.")
        require_order(self.axes)
        self.source = source = described(self.array, self.axes)
        if np.dtype(source.array.dtype).kind not in "fiub":
            raise BadVolume(
                f"the array holds {source.array.dtype}, but a dataset is one real field. Upload one part of it."
            )
        if source.has_wrong_checksum and not self.ignore_checksum:
            raise BadVolume(_WRONG_CHECKSUM)
        self.path = source.path  # Of its file, if that is known.
        self.name = source.name
        self.kept_axes = self._find_axes()
        self.group = "" if self.field else source.group
        self.field = self.field or source.field
        self.stored_units = source.units
        stated = _given(vars(self))
        self._find_place()
        self._own_time, self.time_units = source.time_at(self.at)
        self.time, self.units = self._own_time, ""
        self.doubt_of_time, self.has_unrecorded_clock = source.doubt_of_time, source.has_unrecorded_clock
        self.may_count_from_own_start = any(axis.has_own_start for axis in source.axes)
        # The units that the user has named, and those that the present numbers are known to be in.
        self._named: Mapping[str, str] = {}
        self._carried: Mapping[str, str] = {name: vars(self)[key] for key, some in _MEASURES.items() for name in some}
        self.total_scale: float  # With the factor that leads to its units.
        self._encoding: Encoding
        self._is_known_whole: bool
        self._state(stated)

    def __setattr__(self, name: str, value: Any) -> None:
        """Keeps how it is read in step with what the dataset will record."""
        is_made = "_encoding" in vars(self)
        if is_made and name in ("array", "axes", "at", "sparse") and value is not getattr(self, name):
            raise BadVolume(f"{name} cannot be set later. Give it to Volume or open_volume.")
        if is_made and name == "fill_values" and self.source.holds_means:
            raise BadVolume("the fill values of a resampled grid cannot be set later. Give them to from_spherical.")
        if is_made and name in ("fill_values", "scale", "offset", *_STATED_LATER):
            is_edit = name == "time" or (name == "spacing" and _lengths(_numbers(value)) == _lengths(self.spacing))
            self._state({name: value}, is_edit=is_edit)
        else:
            super().__setattr__(name, value)

    def restated(self, description: Mapping[str, Any]) -> Volume:
        """A copy, with the place and in the units that its dataset's description states."""
        stated = _given(description)
        if "times" in description:  # Their units are not those of its own time.
            stated.pop("time_units", None)
        is_only_converted = self.stored_units and isinstance(self.scale, _Unstated) and not self.offset
        is_of_the_user = "units" in self._named and not is_only_converted
        if is_of_the_user and (by := factor(self.units, stated.get("units", self.units))) != 1:
            if by is None:
                raise BadVolume(f"{self.name} is in {self.units}, and no known factor leads to {stated['units']}")
            stated |= {"scale": self.total_scale * float(by), "offset": self.offset and self.offset * float(by)}
        volume = copy.copy(self) if stated else self
        volume._state(stated)
        return volume

    def dated(self, time: float | None, units: str) -> Volume:
        """A copy, with its time counted otherwise."""
        volume = copy.copy(self)
        own = time if self.has_arrays_time else self._own_time
        vars(volume).update(time=time, _own_time=own, time_units=units, _carried={**self._carried, "time": units})
        return volume

    def _state(self, stated: Mapping[str, Any], *, is_edit: bool = False) -> None:
        """All that the user says of values, lengths and times passes through here, and nothing is just relabelled.

        Bare numbers are in the units that the user names. With none, they are in the file's only if they edit its own.
        """
        own, named, carried = dict(vars(self)), dict(self._named), dict(self._carried)
        bare = own["_bare_axes"] = dict(self._bare_axes)
        named |= {key: stated[key] for key in ("units", *_MEASURES) if key in stated}
        for key, (first, *others) in _MEASURES.items():
            named[key] = named.get(key) or units_of(stated.get(first))
            units = own[key] = named[key] or ("" if key in stated or (first in stated and not is_edit) else own[key])
            for name in first, *others:
                if name in stated:
                    own[name] = in_units(stated[name], units, f"the {name}", BadVolume)
                    carried[name] = units if named[key] or is_edit or units_of(stated[name]) else ""
                elif units and carried[name] not in ("", units) and own[name] is not None:
                    own[name] = _measured_in(units, name, own[name], carried[name], bare.get(name, ()))
                    carried[name] = units
                if named[key] or (name in stated and not is_edit):
                    bare.pop(name, None)
        if self.has_arrays_time and "time" not in stated:
            own["_own_time"] = own["time"]
        if "time" in stated:
            own.update(doubt_of_time="", may_count_from_own_start=False, has_unrecorded_clock=False)
        own |= {key: stated[key] for key in ("fill_values", "scale", "offset") if key in stated}
        own["total_scale"] = self._scale_to(named.get("units", ""), own["scale"], own["offset"])
        own["_encoding"] = self._encoding_with(own["fill_values"], own["total_scale"], own["offset"] or 0)
        own["units"] = named.get("units") or (self.stored_units if own["scale"] == 1 else "")
        own["fill_values"] = tuple(own["fill_values"])  # A list could change unseen.
        vars(self).update(own, _named=named, _carried=carried, _is_known_whole=self.sparse)

    def _scale_to(self, units: str, scale: float, offset: float | None) -> float:
        if not units or not isinstance(scale, _Unstated):
            return float(scale)
        if (by := factor(self.stored_units, units)) is None and int(abs(offset or 0)) != _ZERO_CELSIUS:
            raise BadVolume(
                f"its values are in {self.stored_units}, and no known factor leads to {units}. Leave out --units, or "
                "units=, or give the factor with --scale, or scale=. A scale of 1 only renames them."
            )
        return float(by or 1)

    def _encoding_with(self, fill_values: Sequence[float], scale: float, offset: float) -> Encoding:
        if not (math.isfinite(scale) and scale and math.isfinite(offset)):
            raise BadVolume("the scale must be a finite number other than zero, and the offset finite")
        own = self.source.encoding.with_fills(fill_values, self.sparse)
        return replace(own, scale=own.scale * scale, offset=own.offset * scale + offset)

    @property
    def has_arrays_time(self) -> bool:
        return self.time == self._own_time

    @property
    def is_only_moment(self) -> bool:
        """Of its array."""
        return self.at is None or self.source.shape[self.source.time_axis()] == 1

    @property
    def flipped(self) -> str:
        """The axes that are turned beyond what its file says in so many words, as a dataset records them."""
        return "".join(name for name in "xyz" if (name in self._turned) != (name in self._said_to_descend))

    @property
    def orientation(self) -> str:
        """How its axes are taken, for people to read."""
        is_default = self.axes is None and not any(self.source.axes[axis].role for axis in self.kept_axes)
        return self.order + " (default)" * is_default + f", flipped along {self._turned}" * bool(self._turned)

    @property
    def order(self) -> str:
        return "".join("zyx"[self.kept_axes.index(axis)] for axis in sorted(self.kept_axes))

    @property
    def _turned(self) -> str:
        steps = zip("xyz", [1.0] * 3 if self.spacing is None else self.spacing, strict=True)
        return "".join(name for name, step in steps if step < 0 or name in self._descending)

    @property
    def shape(self) -> tuple[int, ...]:
        """(nz, ny, nx)"""
        return tuple(int(self.source.array.shape[axis]) for axis in self.kept_axes)

    def read(self, box: Box) -> npt.NDArray[np.float32]:
        with np.errstate(over="ignore"):
            return _as_float32(self._encoding.decode(self._stored(box)))

    def as_raw(self) -> dict[str, Any] | None:
        """How to read the same values from the bare bytes of its file, if that is possible."""
        source, encoding, dtype = self.source, self._encoding, np.dtype(self.source.array.dtype)
        is_plain = encoding == encoding.without_range() and not encoding.is_unsigned and dtype.itemsize <= 8
        is_in_one_piece = self.at is None or source.time_axis() == 0
        if source.raw_offset is None or not (is_plain and is_in_one_piece):
            return None
        return {
            "path": list(os.fsencode(source.other_files[0])),  # Its bytes need not be text.
            "start": source.raw_offset + (self.at or 0) * math.prod(self.shape) * dtype.itemsize,
            "type": dtype.str,
            "axes": self.order,
            "flipped": self._turned,
            "fills": [repr(float(fill)) for fill in encoding.fill_values],
            "scale": encoding.scale,
            "offset": encoding.offset,
        }

    def survey(self, pieces: Iterable[Box] | None = None, take: Callable[..., None] = lambda *read: None) -> None:
        """Reads boxes that cover it, and hands on each one's float32 values and stored numbers.

        With no boxes, it reads what its checks need. Raises BadVolume if float32 would lose the field, and warns if
        it has no data at all.
        """
        found = ValueRange()
        for box in pieces or boxes(self.shape, _PIECE_SHAPE):
            values = self._decoded(stored := self._stored(box), found)
            if pieces:
                take(_as_float32(values), stored)
            elif self._is_exact and not found.is_empty and not (self._encoding.doubt or self.source.has_overlaps):
                break
        self.require_kept_by_float32(found)

    def converted(self, stored: Any, found: ValueRange) -> npt.NDArray[np.float32]:
        """The voxels for some of its stored numbers, whose range is added to `found`."""
        return _as_float32(self._decoded(stored, found))

    def require_kept_by_float32(self, found: ValueRange) -> None:
        with self._named_in_refusals():
            if found.is_empty:
                self._report_no_data()
            elif not self._is_exact:
                found.require_size_fits_float32(self.total_scale)
                if self.offset is None:
                    found.require_variation_fits_float32()

    @property
    def _is_exact(self) -> bool:
        return np.can_cast(self.source.array.dtype, np.float32) and not self._encoding.is_scaled

    def _decoded(self, stored: Any, found: ValueRange) -> npt.NDArray[Any]:
        with self._named_in_refusals():
            self._encoding.require_no_doubt(stored)
        values = self._encoding.decode(stored)
        if found.is_empty or not self._is_exact:
            found.add(values)
        return values

    @contextlib.contextmanager
    def _named_in_refusals(self) -> Iterator[None]:
        try:
            yield
        except BadVolume as error:
            raise BadVolume(f"{self.name}: {error}") from None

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
        shape = self.source.array.shape
        roles = [axis.role for axis in self.source.axes]
        axes = list(range(len(shape)))
        if self.at is not None:
            axes.remove(self.source.time_axis())
        singles = [axis for axis in axes if shape[axis] == 1]
        if self.axes is None:
            singles.sort(key=lambda axis: roles[axis] in ("x", "y", "z"))
            if any(roles[axis] == "t" and shape[axis] > 1 for axis in axes):  # It must not stand in for a thin one.
                singles = [axis for axis in singles if roles[axis] not in ("x", "y", "z")]
        axes = [axis for axis in axes if axis not in singles[: max(len(axes) - 3, 0)]]
        if len(axes) != 3 or 0 in shape:
            which = "one axis" if "t" in roles[1:] else "its first axis"
            hint = f" If {which} is time, give Volume(array, at=t) or --first-axis-is-time." * (len(axes) == 4)
            raise BadVolume(
                f"an array of shape {tuple(shape)} is no volume, which has the shape (nz, ny, nx). Cut or reshape it "
                f"in Python, and upload that.{hint}"
            )
        own = [self.source.axes[axis] for axis in axes]
        order = self.axes or grid.order_of(own, [shape[axis] for axis in axes])
        self._require_settled(own, order is not None)
        return [axes[str(order).index(role)] for role in "zyx"]

    def _require_settled(self, axes: Sequence[grid.Axis], has_order: bool) -> None:
        """Asks at once for all that only the user can say."""
        source, causes, cures = self.source, [], []
        self._irregularity = grid.CURVED if any(axis.role == "angle" for axis in axes) else source.irregularity
        if any(axis.extent and not axis.extent.is_even for axis in axes):
            self._irregularity = self._irregularity or grid.STRETCHED
        if self._irregularity and self.spacing is None:
            causes.append(
                f"{self._irregularity}: unless its cells are to be drawn as equal boxes, resample it evenly, as "
                "ParaView's Resample To Image or xarray's interp does"
                + ", or --spherical and dlvr.from_spherical for a spherical one"
                * (self._irregularity == grid.CURVED)
            )
        if not has_order:
            names = ", ".join(axis.name or axis.role or "unnamed" for axis in axes)
            causes.append(f"its axes ({names}) are not clearly one each of x, y and z")
        elif source.doubt_of_order and self.axes is None:
            causes.append(source.doubt_of_order)
        if source.unread:
            causes.append(f"its file may place it in a way that dlvr does not read ({'; '.join(source.unread[:8])})")
        is_default_unsafe = source.unread and not any(axis.role for axis in axes)
        if self.axes is None and (not has_order or source.doubt_of_order or is_default_unsafe):
            cures.append("its axes in the array's order, such as zyx or xyz, with --axes, or axes=")
        if self.spacing is None and (self._irregularity or source.unread):
            cures.append("a cell's size, negative along an axis that descends, with --spacing X,Y,Z, or spacing=")
        if cures:
            cure = f"Give {', and '.join(cures)} (to open_volume or Volume)."
            cure += " --origin gives its low corner. A spherical grid needs --spherical instead." * bool(source.unread)
            raise BadVolume(f"{'. Also, '.join(causes)}. Its shape is {source.shape}. {cure}")

    def _find_place(self) -> None:
        """Takes the file's own origin, spacing and unit of length."""
        axes = [self.source.axes[axis] for axis in reversed(self.kept_axes)]
        axes = [grid.Axis() if axis.role == "t" else axis for axis in axes]
        stated = [1.0] * 3 if self.spacing is None else _numbers(self.spacing)
        if len(stated) != 3:
            raise BadVolume("the spacing is three numbers: x, y, z")
        is_reordered = self.axes is None and self.kept_axes != sorted(self.kept_axes)
        self.turned_by_file = is_reordered or any(axis.descends for axis in axes) or self.source.has_new_factor
        if self._irregularity and self.source.grid_may_be_fields:
            grid.require_stated_directions(axes, stated)
            axes = [grid.Axis(axis.role) for axis in axes]

        self._descending = {name for name, axis in zip("xyz", axes, strict=True) if axis.descends}
        extents = zip("xyz", (axis.extent for axis in axes), strict=True)
        self._said_to_descend = self._descending ^ {name for name, it in extents if it and it.is_implied_depth}
        roles = self.source.own_roles or [axis.role for axis in self.source.axes]
        named = "".join(roles[axis] for axis in sorted(self.kept_axes))
        self.transposed = self.axes not in (None, named if named in grid.ORDERS else "zyx")
        if former := self.source.former_descents:  # So that it cannot join timesteps that were turned otherwise.
            self._said_to_descend = {name for name, axis in zip("zyx", self.kept_axes, strict=True) if former[axis]}
            self.transposed = self.order != "zyx"

        found = None if self._irregularity else grid.place(axes, self.shape[::-1])
        if not found and self.spacing is None and any(axis.extent for axis in axes):
            grid.warn_of_no_scale()
        if found and self.origin is None and not set(self.kept_axes).isdisjoint(self.source.lost_bounds):
            raise BadVolume(
                "its coordinates had bounds, which xarray has left behind. Leave it unloaded and its coordinates "
                "unchanged, or give its low corner: "
                f"if they are the cells' centres, that is dlvr.Volume(array, origin={[float(x) for x in found[0]]})."
            )
        self.origin, self.spacing = found or (None, None)
        self.length_units = grid.length_units(axes) if found else ""
        # Their numbers are in whichever units the dataset has, though the other axes name some.
        bare = [
            number for number, axis in enumerate(axes) if axis.extent and axis.extent.step and not axis.extent.units
        ]
        self._bare_axes = {"origin": bare, "spacing": bare}

    @property
    def moment_key(self) -> tuple[Any, ...]:
        """Takes all of it from the array."""
        shape = self.source.shape
        key: list[int | slice] = [slice(0, n) if axis in self.kept_axes else 0 for axis, n in enumerate(shape)]
        if self.at is not None:
            time_axis = self.source.time_axis()
            is_from_end = -shape[time_axis] <= self.at < 0
            key[time_axis] = self.at + is_from_end * shape[time_axis]
        return tuple(key)

    def require_whole(self) -> None:
        if self._is_known_whole:
            return
        source = self.source
        if any(map(operator.lt, source.shape, source.whole_shape)):
            raise BadVolume(
                f"it is incomplete: it has the shape {source.shape}, and is stated to be part of an array of "
                f"{tuple(source.whole_shape)}. Give all the parts with --join, or to load just this much, --sparse."
            )
        if gap := source.find_gap(self.moment_key):
            raise BadVolume(_INCOMPLETE.format(gap))
        self._is_known_whole = True

    def _stored(self, box: Box) -> Any:
        array = self.source.array
        flips = [name in self._turned for name in "zyx"]
        key = list(self.moment_key)
        for axis, cut, size, is_flipped in zip(self.kept_axes, box, self.shape, flips, strict=True):
            start, stop, _ = cut.indices(size)
            key[axis] = slice(size - stop, size - start) if is_flipped else slice(start, stop)
        try:
            self.require_whole()
            stored = as_numpy(array[tuple(key)])
        except Exception as error:  # Each library has errors of its own for a damaged file.
            raise BadVolume(f"{self.name} cannot be read: {error}") from error
        stored = stored.transpose([sorted(self.kept_axes).index(axis) for axis in self.kept_axes])
        return stored[tuple(slice(None, None, -1 if is_flipped else 1) for is_flipped in flips)]
