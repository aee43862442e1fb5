"""An array with all that its file says about it, in terms that no longer depend on the format."""

from __future__ import annotations

import dataclasses
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any, Protocol

from ..encoding import Encoding
from ..errors import BadVolume
from ..grid import Axis

if TYPE_CHECKING:
    from ..tiers import Tiers
    from ..volume import Volume

# Says what in a file's structure shows that some of array[key] was never written. "" if nothing does.
GapFinder = Callable[[Any], str]


class Sliceable(Protocol):
    """An array of NumPy, h5py, Zarr, xarray, netCDF4, Dask or the like."""

    @property
    def shape(self) -> tuple[int, ...]: ...

    @property
    def dtype(self) -> Any: ...

    def __getitem__(self, key: Any, /) -> Any: ...


@dataclass
class LazyArray:
    shape: tuple[int, ...]
    dtype: Any
    read: Callable[[Any], Any]

    def __getitem__(self, key: Any, /) -> Any:
        return self.read(key)


@dataclass
class Refinement:
    block: int  # The edge that suits it.
    # Gives the volume's leaves, if possible with the dataset's edge. None if it only stands for them in a description.
    read: Callable[[Volume, int], Tiers] | None = None


def as_slices(key: Any) -> list[slice]:
    return [cut if isinstance(cut, slice) else slice(cut, cut + 1) for cut in key]


def no_gap(key: Any) -> str:
    return ""


def _time_on(axis: Axis, index: int) -> tuple[float | None, str]:
    """One that has not been written yet reads as NaN."""
    time = math.nan if axis.times is None else float(axis.times[index])
    return time if math.isfinite(time) else None, "" if axis.times is None else axis.time_units


@dataclass
class Described:
    array: Sliceable  # Gives the stored numbers.
    encoding: Encoding = dataclasses.field(default_factory=Encoding)
    axes: list[Axis] = dataclasses.field(default_factory=list)  # In the array's order.
    irregularity: str = ""  # Why the grid is no box of equal cells, where the axes alone do not show it.
    grid_may_be_fields: bool = False  # It is from arrays with three axes, which only their names make coordinates.
    doubt_of_order: str = ""  # Why only the user can say which axis is which, though the axes alone would tell.
    doubt_of_time: str = ""  # The refusal if it needs a time, and the user gives none.
    lost_bounds: Sequence[int] = ()  # The axes whose cells' bounds are out of reach.
    unread: Sequence[str] = ()  # What lies beside it and may place it, but was not understood.
    triples: dict[str, Any] = dataclasses.field(default_factory=dict)  # All threes of numbers beside it, by path.
    field: str = ""
    group: str = ""  # The path to the field in its file.
    units: str = ""
    time: float | None = None
    time_units: str = ""
    path: str = ""
    has_new_factor: bool = False  # Its encoding has one that release 0.2.0 did not apply.
    own_roles: Sequence[str] = ()  # If some of the axes' roles may have come from an order that the user stated.
    # Which axes descended for release 0.4.0, if it took them for z, y and x, whatever else the file says of them.
    former_descents: Sequence[bool] = ()
    date: str = ""  # From which its times may count.
    has_unrecorded_clock: bool = False  # Its times rest on a date or an offset that a dataset does not record.
    find_gap: GapFinder = no_gap
    has_changed: Callable[[], bool] = bool  # Whether its files have, if reading it would not say so.
    has_wrong_checksum: bool = False
    other_files: Sequence[str] = ()  # That hold some of its values.
    raw_offset: int | None = None  # Where it starts, if it lies in its one file in one piece, in C's order.
    ghosts: Any = None  # Sliced as the array is, it gives True for copies of what another piece owns.
    has_overlaps: bool = False  # Only reading them shows whether its pieces agree there.
    whole_shape: Sequence[int] = ()  # Of the array that its file says it is a piece of.
    holds_means: bool = False  # Of stored numbers, from which the fill values had to be left out beforehand.
    periodic: str = ""  # The axes along which it repeats, such as "xz".
    cure_of_other_grid: str = ""  # If its reader chose its grid, how to have it choose that of the other timesteps.
    # Takes the sum of its finite numbers and their count. Raises BadVolume unless those prove a resampling right.
    prove: Callable[[float, int], None] | None = None
    refinement: Refinement | None = None  # Then the array gives only the shape of tier 0.

    def __post_init__(self) -> None:
        self.axes = self.axes or [Axis() for _ in self.array.shape]

    @property
    def shape(self) -> tuple[int, ...]:
        return tuple(self.array.shape)

    @property
    def name(self) -> str:
        return self.path or self.field or "the array"

    def time_axis(self) -> int:
        """For an array that the user says holds several timesteps."""
        roles = [axis.role for axis in self.axes]
        if len(roles) < 4:
            raise BadVolume(
                f"the array has the shape {self.shape}, not (timesteps, nz, ny, nx). Leave out --first-axis-is-time, "
                "or at=."
            )
        if "t" not in roles and roles[0]:
            raise BadVolume(f"its first axis is {roles[0]}, not time. Upload one slice of its fourth axis from Python.")
        return roles.index("t") if "t" in roles else 0

    def time_at(self, at: int | None) -> tuple[float | None, str]:
        """The time of one volume in the array, and its units."""
        if at is not None:
            return _time_on(self.axes[self.time_axis()], at)
        for number, axis in enumerate(self.axes):
            if axis.role == "t" and axis.times is not None and self.shape[number] == 1:
                return _time_on(axis, 0)
        return self.time, self.time_units
