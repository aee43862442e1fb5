"""A plane of voxels across one axis, and its figure."""

from __future__ import annotations

import hashlib
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import TYPE_CHECKING, Any

import numpy as np
import numpy.typing as npt

from . import labels, provenance
from .colormaps import matplotlib_colormap
from .frame import Json
from .gateways import Gateways
from .quantities import in_units
from .style import new_figure, ours_unless_given_axes
from .voxels import LEVELS, Triple, Voxels, as_lengths, at_tier, bounds_of, finest_tier_in, read_voxels, voxels_meeting

if TYPE_CHECKING:
    from matplotlib.figure import Figure

AXES = ("x", "y", "z")
_USUAL_MOST_VOXELS = 2048**2
_LOG_FROM_RATIO = 100
_SIGNED_FROM_SHARE = 0.1  # Values count as signed once the weaker sign reaches this share of the stronger.


@dataclass(frozen=True, eq=False)
class Slice:
    """It shows inline in a notebook, and NumPy takes it as an array."""

    voxels: Voxels
    axis: str
    at: float

    @property
    def values(self) -> npt.NDArray[np.float32]:
        """Of shape (ny, nx) across z, (nz, nx) across y, and (nz, ny) across x."""
        return self.voxels.values.squeeze(2 - AXES.index(self.axis))

    @property
    def centres(self) -> list[npt.NDArray[np.float64]]:
        """The coordinates of the columns, and of the rows."""
        return [self.voxels.centres[axis] for axis in _in_plane(self.axis)]

    @property
    def extent(self) -> tuple[float, ...]:
        """Left, right, bottom and top, for Matplotlib's imshow with origin="lower"."""
        low = self.voxels.origin
        high = low + self.voxels.spacing * self.voxels.values.shape[::-1]
        return tuple(float(corner[axis]) for axis in _in_plane(self.axis) for corner in (low, high))

    @property
    def manifest(self) -> Json:
        """`slice` has the arguments of Client.slice that read it again, and `sha256` is of its values."""
        voxels = self.voxels
        high = voxels.origin + voxels.spacing * voxels.values.shape[::-1]
        where = {"axis": self.axis, "at": self.at, "low": voxels.origin.tolist(), "high": high.tolist()}
        what = {"name": voxels.dataset["name"], "timestep": voxels.timestep, "level": voxels.level}
        what |= {"tier": voxels.tier} if voxels.dataset.get("refined") else {}
        return {"slice": what | where, "sha256": hashlib.sha256(voxels.values.data).hexdigest()}

    def figure(
        self,
        *,
        ax: Any = None,
        colormap: Any = None,
        scale: str | None = None,
        range: Sequence[float] | None = None,
        linear_width: float | None = None,
        colour_bar: bool = True,
        time: bool = True,
        scale_bar: bool = False,
    ) -> Figure:
        """Draws it with its coordinates, into `ax` or a new figure. Voxels with no data are left clear.

        `colormap` is any of Matplotlib's. `scale` is linear, log or symlog. What is left out suits the slice's values.
        """
        dataset = self.voxels.dataset
        digits = labels.digits_for(self.at, at_tier(dataset, self.voxels.tier)["spacing"][AXES.index(self.axis)])
        title = f"{self.axis} = {labels.quantity(self.at, dataset.get('length_units'), digits)}"
        title += f", tier {self.voxels.tier}" if dataset.get("refined") else ""
        when = self.voxels.timestep, self.voxels.level
        panel = Panel(self.values, dataset, *when, plane_axes(self.axis), self.extent, title, self.manifest)
        colours: Json = {"colormap": colormap, "scale": scale, "range": range, "linear_width": linear_width}
        return draw_panel(panel, ax=ax, colour_bar=colour_bar, time=time, scale_bar=scale_bar, **colours)

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> npt.NDArray[Any]:
        return self.voxels.__array__(dtype, copy).reshape(self.values.shape)

    def _repr_png_(self) -> bytes:
        return bytes(self.figure()._repr_png_())


@dataclass(frozen=True)
class Panel:
    """Values on a plane, and what to write beside them."""

    values: npt.NDArray[Any]
    dataset: Json
    timestep: int
    level: int
    sides: Sequence[str]  # What runs to the right, and up.
    extent: tuple[float, ...]
    title: str
    manifest: Json


@ours_unless_given_axes
def draw_panel(
    panel: Panel,
    *,
    ax: Any = None,
    colormap: Any = None,
    scale: Any = None,
    range: Any = None,
    linear_width: Any = None,
    colour_bar: bool = True,
    time: bool = True,
    scale_bar: bool = False,
) -> Figure:
    from .ticks import number_symlog_axis

    dataset, level = panel.dataset, panel.level
    range, linear_width = in_units((range, linear_width), dataset.get("units", ""), "range or linear_width")
    is_finite = np.isfinite(panel.values)
    limits = _usual_range(panel.values[is_finite], scale) if range is None else range
    scale = scale or _usual_scale(*limits)
    norm = _norm_for(scale, limits, linear_width)
    colours = matplotlib_colormap(colormap or ("coolwarm" if norm.vmin == -norm.vmax else "inferno"))
    # On a log scale, Matplotlib would show zero as no data.
    shown = np.where(is_finite & (panel.values <= 0), norm.vmin, panel.values) if scale == "log" else panel.values
    ax = ax or new_figure(figsize=(6.4, 5.12), dpi=150, layout="constrained").add_subplot()
    # At its usual stage, Matplotlib rescales the values before the norm, which loses all but eight decades.
    style = {"cmap": colours, "norm": norm, "interpolation": "none", "interpolation_stage": "rgba"}
    image = ax.imshow(shown.astype(np.float64), origin="lower", aspect="equal", extent=panel.extent, **style)
    provenance.attach(image, panel.manifest)

    # A coarse level's last voxels may reach past the volume.
    (across, up), (left, right, bottom, top) = panel.sides, panel.extent
    ends = dict(zip(AXES, bounds_of(dataset)[1], strict=True))
    right, top = min(right, ends.get(across, right)), min(top, ends.get(up, top))
    ax.set(xlim=(left, right), ylim=(bottom, top))
    units = dataset.get("length_units")
    ax.set_xlabel(labels.with_units(across, units), **labels.PLAIN_TEXT)
    ax.set_ylabel(labels.with_units(up, units), **labels.PLAIN_TEXT)
    means = f", means of {1 << level}³ voxels" if level else ""
    ax.set_title(panel.title + means, **labels.PLAIN_TEXT)
    if time:
        labels.stamp_time(ax, dataset, panel.timestep)
    if scale_bar:
        labels.add_scale_bar(ax, dataset, 1)
    if colour_bar:
        bar = ax.figure.colorbar(image, cax=labels.colour_bar_beside(ax)).ax
        labels.label_colour_bar(bar, dataset)
        if scale == "symlog":
            number_symlog_axis(bar.yaxis)
    return ax.figure.figure


def plane_axes(axis: str) -> list[str]:
    return [name for name in AXES if name != axis]


def level_for_plane(dataset: Json, low: Triple | None, high: Triple | None, width: Any) -> int:
    """The finest at which a plane through the box, no wider than `width`, meets about 2048² voxels at most."""
    first, stop = voxels_meeting(dataset, 0, low, high)
    widest = np.inf if width is None else np.max(as_lengths(dataset, width, "width"))
    sides = np.sort(np.minimum(stop - first, widest / np.array(dataset["spacing"])))
    return next((level for level in LEVELS if sides[1:].prod() <= _USUAL_MOST_VOXELS * 4**level), LEVELS[-1])


def _in_plane(axis: str) -> list[int]:
    return [number for number, name in enumerate(AXES) if name != axis]


def _usual_scale(low: float, high: float) -> str:
    return "log" if 0 < low < high / _LOG_FROM_RATIO else "linear"


def _usual_range(finite: npt.NDArray[np.float32], scale: str | None) -> tuple[float, float]:
    shown = finite[finite > 0] if scale == "log" else finite
    low, high = (float(shown.min()), float(shown.max())) if shown.size else (1.0, 1.0)
    if low == high:
        return (min(low / 2, low * 2), max(low / 2, low * 2)) if low else (-1, 1)
    largest = max(-low, high)
    return (-largest, largest) if min(-low, high) >= _SIGNED_FROM_SHARE * largest else (low, high)


def _norm_for(scale: str, limits: Sequence[float], linear_width: float | None) -> Any:
    from matplotlib.colors import AsinhNorm, LogNorm, Normalize

    low, high = limits
    if scale not in ("linear", "log", "symlog"):
        raise ValueError(f"scale must be linear, log or symlog, not {scale!r}")
    if not (0 if scale == "log" else -np.inf) < low < high:
        raise ValueError("range must be a low and a higher value, and positive on a log scale")
    if scale == "symlog":
        return AsinhNorm(linear_width or max(-low, high) / _LOG_FROM_RATIO, low, high)
    return (LogNorm if scale == "log" else Normalize)(low, high)


def read_slice(
    gateways: Gateways,
    dataset: Json,
    timestep: int,
    level: int | None,
    plane: tuple[str, float | None],
    window: tuple[Triple | None, Triple | None],
    tier: int | None = None,
) -> Slice:
    """`plane` is an axis and a coordinate along it. `window` is a box in space, whose extent along that is ignored."""
    axis, at = plane[0], as_lengths(dataset, plane[1], "at")
    if axis not in AXES:
        raise ValueError(f"axis must be x, y or z, not {axis!r}")
    if np.ndim(at):
        raise ValueError(f"across {axis}, `at` is one coordinate. A point goes with a direction, such as (0, 0, 1).")
    across, bounds = AXES.index(axis), bounds_of(dataset)
    at = float(np.mean(bounds, axis=0)[across] if at is None else at)
    low, high = (
        [at if n == across else x for n, x in enumerate(whole if given is None else given)]
        for given, whole in zip(window, bounds, strict=True)
    )
    tiers = [*range(finest_tier_in(gateways, dataset, timestep, low, high), -1, -1)] if tier is None else [tier]
    levels = LEVELS if level is None else [level]
    for chosen, of_tier in [(levels[0], each) for each in tiers] + [(each, tiers[-1]) for each in levels[1:]]:
        first, stop = voxels_meeting(at_tier(dataset, of_tier), chosen, low, high)
        if math.prod((stop - first).tolist()) <= _USUAL_MOST_VOXELS:
            break
    return Slice(read_voxels(gateways, dataset, timestep, chosen, first, stop, of_tier), axis, at)
