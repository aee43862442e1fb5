"""Where an array's voxels lie: which axis is which, which way each runs, and the origin and spacing."""

from __future__ import annotations

import re
import warnings
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

from .errors import BadVolume
from .units import metres

# How far a coordinate may lie from an even grid, in steps.
TOLERANCE = 0.01

ORDERS = "zyx", "xyz", "yxz", "yzx", "xzy", "zxy"
DISPUTED = "disputed"  # The role of an axis whose signs disagree.

STRETCHED = "its grid is stretched"
CURVED = "its grid is curved"
TURNED = "its grid is turned against x, y and z"

_NAMES_BY_ROLE = {
    "t": r"t|.*time.*",
    "x": r"n?x([cfth]|_.*)?|lon|longitude",
    "y": r"n?y([cfth]|_.*)?|lat|latitude",
    "z": r"n?z([cfth]|_.*)?|depth|height|alt|altitude|lev|level",
    "angle": r"theta|th|phi|ph|azimuth|colatitude",
}
# An array of such a name beside a field may be of another grid, or a survey's place on a map.
_NAMES_OF_AXES_ONLY = {"x": r"n?x[uvw]|easting", "y": r"n?y[uvw]|northing", "z": r"n?z[uvw]|upward"}


def role_of(name: str, *, is_axis: bool = True) -> str:
    """What an axis of this name is: "x", "y", "z", "t", "angle", or "" if the name does not say."""
    known = [*_NAMES_BY_ROLE.items(), *(_NAMES_OF_AXES_ONLY.items() if is_axis else ())]
    return next((role for role, names in known if re.fullmatch(names, name.lower())), "")


def agreed(*roles: str) -> str:
    """The role that these signs of one axis give it."""
    said = set(roles) - {""}
    return DISPUTED if len(said) > 1 else "".join(said)


def _joint_roles(names: Sequence[str]) -> list[str]:
    """Of three names that differ only in x, y and z, as xdim, ydim and zdim do, or that are x1, x2 and x3."""
    numbered = (re.fullmatch(r"n?x([123])[cfv]?", name.lower()) for name in names)
    plain = ["xyz"[int(found[1]) - 1] if found else "" for found in numbered]
    for spelt in [name.lower() for name in names], plain:
        for name in spelt:
            for at in (found.start() for found in re.finditer("x", name)):
                roles = {name[:at] + role + name[at + 1 :]: role for role in "xyz"}
                if roles.keys() <= set(spelt):
                    return [roles.get(other, "") for other in spelt]
    return [""] * len(names)


@dataclass(frozen=True)
class Extent:
    """How the voxels along one axis are placed."""

    start: float  # The outer face of the first voxel, or its centre if the step is unknown.
    step: float | None  # Negative if the coordinates descend. Unknown for a single point.
    units: str = ""
    is_even: bool = True
    is_implied_depth: bool = False  # It counts downwards, as pressure does, though its file does not say so.

    @property
    def is_counter(self) -> bool:
        """Whether it may only number the cells, as a model's levels do."""
        return self.step in (1, -1) and not self.units

    @classmethod
    def of(cls, coordinates: npt.ArrayLike, units: str = "", *, are_edges: bool = False) -> Extent:
        stored = np.asarray(coordinates)
        points = stored.astype(np.float64)
        if len(points) == 1:
            return cls(float(points[0]), None, units)
        step = float(points[-1] - points[0]) / (len(points) - 1)
        rounding = float(np.spacing(np.abs(stored).max())) if stored.dtype.kind == "f" else 0
        error = np.abs(points - (points[0] + step * np.arange(len(points)))).max()
        is_even = step != 0 and bool(error <= TOLERANCE * abs(step) + rounding)
        if not is_even and not np.all(np.diff(points) < 0):  # Such as longitudes that wrap. They do not descend.
            step = abs(step)
        return cls(float(points[0]) - (0 if are_edges else step / 2), step, units, is_even)


@dataclass
class Axis:
    """What a file says about one axis of an array."""

    role: str = ""
    extent: Extent | None = None
    times: npt.NDArray[np.float64] | None = None  # The coordinates, for an axis that may be taken as time.
    time_units: str = ""
    name: str = ""
    has_own_start: bool = False  # Its times may count from the start of their file, and not of the run.

    @property
    def descends(self) -> bool:
        return self.extent is not None and (self.extent.step or 0) < 0


def name_axes(axes: Sequence[Axis], names: Sequence[str]) -> None:
    """Adds what the names tell, each alone and all together. Those that libraries make up count as none."""
    for axis, name, joint in zip(axes, names, _joint_roles(names), strict=True):
        axis.name = "" if re.fullmatch(r"(phony_|fake)?dim_?\d+", name.lower()) else name
        axis.role = agreed(axis.role, joint or role_of(name))


def axes_along(start: npt.ArrayLike, steps: npt.ArrayLike, units: Sequence[str] = ("", "", "")) -> list[Axis] | None:
    """The axes of a grid with its outer corner at `start`. Each row of `steps` leads to the next voxel along one axis.

    None if the grid is turned or sheared against x, y and z.
    """
    axes = []
    for step in np.asarray(steps, dtype=float):
        along = int(np.abs(step).argmax())
        if np.count_nonzero(np.abs(step) > 1e-6 * abs(step[along])) != 1:
            return None
        axes.append(Axis("xyz"[along], Extent(float(np.asarray(start)[along]), float(step[along]), units[along])))
    return axes


def order_of(axes: Sequence[Axis], sizes: Sequence[int]) -> str | None:
    """That of three axes, if nothing is said of any, or if all are identified. One of length 1 need not be."""
    if not any(axis.role or axis.name for axis in axes):
        return "zyx"
    for order in ORDERS:
        along = zip(axes, sizes, order, strict=True)
        if all(axis.role == role or (size == 1 and axis.role not in tuple("xyz")) for axis, size, role in along):
            return order
    return None


def require_stated_directions(axes: Sequence[Axis], spacing: Sequence[float]) -> None:
    """Any three fields are the coordinates of some uneven grid, so only the user can say that such a grid descends."""
    if unstated := [name for name, axis, step in zip("xyz", axes, spacing, strict=True) if axis.descends and step > 0]:
        raise BadVolume(
            f"the arrays named x, y and z beside it may be an uneven grid that descends along {', '.join(unstated)}, "
            "or other fields. If they are its grid, make --spacing, or spacing=, negative there. If not, rename them, "
            "or upload the bare array from Python."
        )


def _unit_factors(units: Sequence[str]) -> list[float] | None:
    """What brings each unit to the first. None if they have no common measure."""
    plain = ["degrees" if unit.startswith("deg") else unit for unit in units]
    if len(set(plain) - {""}) <= 1:
        return [1.0] * len(units)
    sizes = list(filter(None, map(metres, units)))
    return [size / sizes[0] for size in sizes] if len(sizes) == len(units) else None


def place(axes: Sequence[Axis], sizes: Sequence[int]) -> tuple[list[float], list[float]] | None:
    """The origin and spacing that even axes give, in their order. None if they do not say."""
    if not any(axis.extent for axis in axes):
        return None
    extents = [axis.extent or (Extent(0, None) if n == 1 else None) for axis, n in zip(axes, sizes, strict=True)]
    known = [extent for extent in extents if extent is not None]
    factors = _unit_factors([extent.units for extent in known])
    has_counter = any(extent.is_counter for extent in known)
    if len(known) < len(axes) or factors is None or (has_counter and any(extent.units for extent in known)):
        return None
    steps = [abs(extent.step) * factor for extent, factor in zip(known, factors, strict=True) if extent.step]
    origin, spacing = [], []
    for extent, factor, size in zip(known, factors, sizes, strict=True):
        step = extent.step * factor if extent.step else min(steps, default=1.0)
        start = extent.start * factor - (0 if extent.step else step / 2)
        origin.append(start if step > 0 else start + size * step)
        spacing.append(abs(step))
    return origin, spacing


def length_units(axes: Sequence[Axis]) -> str:
    """Those of what place() gives, if the axes agree on any."""
    units = [axis.extent.units for axis in axes if axis.extent and axis.extent.units]
    return units[0] if len(set(units)) == 1 or (units and all(map(metres, units))) else ""


def warn_of_no_scale() -> None:
    warnings.warn(
        "the array's axes have no common unit of length, so each voxel is a cube of side 1. "
        "--spacing, or spacing=, gives other proportions.",
        stacklevel=1,
    )
