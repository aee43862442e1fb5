"""What the holders reduce a dataset to. In a series over time, each number and array has a first axis for time."""

from __future__ import annotations

import dataclasses
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Any, TypeVar

import numpy as np

from . import labels
from .frame import Json
from .style import new_figure, ours_unless_given_axes

if TYPE_CHECKING:
    from matplotlib.figure import Figure

_Result = TypeVar("_Result", bound="Reduced")


@dataclass(frozen=True, eq=False)
class Reduced:
    dataset: str
    level: int
    timestep: Any
    time: Any = field(repr=False)  # NaN if the dataset has no times.
    count: Any  # Of the voxels that count.
    # The sum of their weights, or their count. A finer tier's weights are scaled by their share of a voxel of tier 0.
    weight: Any = field(repr=False)
    weight_integral: Any = field(repr=False)  # Over their volume, so a mass if the weights are densities.
    voxel_volume: float = field(repr=False)  # NaN for a refined dataset, whose voxels differ.
    volume: Any = field(repr=False)  # Of the voxels that count.
    missing_blocks: list[Any] = field(repr=False)  # Empty, unless allow_missing=True.
    answer: Json = field(repr=False)  # The gateway's, for the first timestep.


@dataclass(frozen=True, eq=False)
class _Moments(Reduced):
    """Where no voxel counts, the integral is 0 and the others are NaN."""

    min: Any
    max: Any
    mean: Any
    std: Any
    integral: Any  # Of the value, times any weight, over the volume.
    integral_units: str  # Empty if a part of them is not known.


@dataclass(frozen=True, eq=False)
class Statistics(_Moments):
    min_at: Any  # The voxel's centre: x, y, z. Of several, the first that NumPy would find.
    max_at: Any


class _Binned(Reduced):
    @property
    def edges(self) -> Any:
        """One more than there are bins. A pair of arrays, if there are two axes."""
        return _one_or_all([np.array(axis["edges"]) for axis in self.answer["bins"]])

    @property
    def centres(self) -> Any:
        """Halfway between the edges."""
        return _one_or_all([np.add(axis["edges"][1:], axis["edges"][:-1]) / 2 for axis in self.answer["bins"]])

    @ours_unless_given_axes
    def _figure(self, values: Any, label: str, *, ax: Any, scale: str | None) -> Figure:
        from matplotlib.colors import LogNorm

        ax = ax or new_figure(figsize=(6.4, 4.8), dpi=150, layout="constrained").add_subplot()
        shown = values[np.isfinite(values)]
        scale = scale or ("log" if shown.size and 0 < shown.min() < shown.max() / 100 else "linear")
        axes = [(_as_drawn(np.array(axis["edges"])), self._label_of(axis)) for axis in self.answer["bins"]]
        if np.ndim(self.timestep):
            if len(axes) == 2:
                raise ValueError("a figure has room for two axes of bins, or for one and time")
            timesteps, rows = np.unique(self.timestep, return_index=True)
            steps = np.diff(self.time[rows])
            has_times = np.isfinite(self.time).all() and (np.all(steps > 0) or np.all(steps < 0))
            when = labels.with_units("time", self.answer["time_units"]) if has_times else "timestep"
            axes.append((_edges_around(self.time[rows] if has_times else timesteps), when))
            values = values[rows].T
        for (edges, name), axis in zip(axes, "xy", strict=False):
            getattr(ax, f"set_{axis}label")(name, **labels.PLAIN_TEXT)
            getattr(ax, f"set_{axis}scale")("log" if _is_geometric(edges) else "linear")
        if len(axes) == 1:
            ax.stairs(values, axes[0][0], baseline=None)
            ax.set_yscale(scale)
            ax.set_ylabel(label, **labels.PLAIN_TEXT)
        else:
            norm = LogNorm() if scale == "log" else None
            mesh = ax.pcolormesh(axes[0][0], axes[1][0], values.T, norm=norm, shading="flat")
            ax.figure.colorbar(mesh, cax=labels.colour_bar_beside(ax)).ax.set_ylabel(label, **labels.PLAIN_TEXT)
        if missing := np.concatenate([np.ravel(blocks) for blocks in [[], *self.missing_blocks]]).size:
            ax.set_title(f"{missing} blocks are missing", color="firebrick")
        return ax.figure.figure

    def _label_of(self, axis: Json) -> str:
        if name := axis.get("dataset"):
            return labels.with_units(name, self.answer["units"][name])
        return labels.with_units(axis["by"], self.answer["length_units"])


@dataclass(frozen=True, eq=False)
class Profile(_Moments, _Binned):
    """Statistics for each bin."""

    def figure(self, *, ax: Any = None, scale: str | None = None) -> Figure:
        """Draws the means. `scale` is linear or log. Needs Matplotlib."""
        return self._figure(self.mean, "mean " + self._label_of({"dataset": self.dataset}), ax=ax, scale=scale)


@dataclass(frozen=True, eq=False)
class Histogram(_Binned):
    """Of two datasets, its arrays are indexed [first, second], as those of numpy.histogram2d are."""

    def figure(self, *, ax: Any = None, scale: str | None = None) -> Figure:
        """Draws the weights, or else counts. Of a refined dataset it draws the weights' integrals, or else volumes.

        `scale` is linear or log. Needs Matplotlib.
        """
        label, shown = "sum of weights" if "weight" in self.answer else "voxels", self.weight
        if "volume" in self.answer:
            label, shown = "integral of weights" if "weight" in self.answer else "volume", self.weight_integral
        return self._figure(np.where(self.count > 0, shown, np.nan), label, ax=ax, scale=scale)


def _one_or_all(arrays: list[Any]) -> Any:
    return arrays[0] if len(arrays) == 1 else tuple(arrays)


def _is_geometric(edges: Any) -> bool:
    return len(edges) > 2 and 0 < edges[0] < edges[-1] / 10 and bool(np.allclose(np.diff(np.log(edges), 2), 0))


def _as_drawn(edges: Any) -> Any:
    """On a logarithmic axis, a first bin that reaches to 0 is as wide as the others."""
    return np.append(edges[1] ** 2 / edges[2], edges[1:]) if edges[0] == 0 and _is_geometric(edges[1:]) else edges


def _edges_around(centres: Any) -> Any:
    halves = np.diff(centres) / 2 if len(centres) > 1 else np.array([0.5])
    return np.concatenate([[centres[0] - halves[0]], centres + np.append(halves, halves[-1])[-len(centres) :]])


def from_answers(kind: type[_Result], answers: list[Json], is_series: bool) -> _Result:
    def read(key: str) -> Any:
        if key in ("dataset", "level", "voxel_volume", "integral_units"):
            return np.nan if answers[0][key] is None else answers[0][key]
        if key == "volume" and key not in answers[0]:
            return read("count") * read("voxel_volume")
        if key == "weight_integral" and key not in answers[0]:
            return read("weight") * read("voxel_volume") if "weight" in answers[0] else read("volume")
        found = [answer.get(key, answer["count"]) if key == "weight" else answer[key] for answer in answers]
        if key == "missing_blocks":
            return found if is_series else found[0]
        if key.endswith("_at"):
            found = [place or [None] * 3 for place in found]
        values = np.array(found, np.int64 if key in ("timestep", "count") else np.float64)
        return values if is_series else values[0].item() if values.ndim == 1 else values[0]

    keys = [each.name for each in dataclasses.fields(kind) if each.name != "answer"]
    return kind(answer=answers[0], **{key: read(key) for key in keys})
