"""The part of a Client that has the holders work out numbers where the data is."""

from __future__ import annotations

import functools
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any, TypeVar

import numpy as np

from .frame import Json
from .gateways import Gateways, dataset_path
from .projections import Projection
from .quantities import in_units, units_of
from .reduced import Histogram, Profile, Reduced, Statistics, from_answers
from .reduction_call import ShareDone, call_reduction
from .voxels import Triple

_Result = TypeVar("_Result", bound=Reduced)
_Range = Sequence[float | None]
_FARTHEST = 1e300


def _first_dataset(expression: str) -> str:
    """Only to look up the unit of length. The gateway does the parsing."""
    found = re.search(r"^\w[\w.-]*$|`[^`]+`|(?<![\w.])(?!(?:[xyz]|pi)(?![\w.])|\w+\s*\()[A-Za-z][\w.]*", expression)
    return found[0].strip("`") if found else expression


class _Units:
    """Brings quantities to a dataset's units. Bare numbers need no description."""

    def __init__(self, gateways: Gateways, name: str) -> None:
        self._name = name
        self._describe: Callable[[str], Json] = functools.cache(lambda each: gateways.call("GET", dataset_path(each)))

    def convert(self, value: Any, what: str, dataset: str | None = None) -> Any:
        """A length, or else a value of `dataset`."""
        if not units_of(value):
            return value
        name = _first_dataset(dataset or self._name)
        if dataset and dataset != name:
            raise ValueError(f"{what} must be a bare number, since an expression has no units")
        return in_units(value, self._describe(name).get("units" if dataset else "length_units", ""), what)

    def bound(self, value: Any, what: str, dataset: str | None = None) -> Any:
        """The same for an end that may be open: JSON has no infinity."""
        return (
            None if value is None else np.clip(self.convert(value, what, dataset), -_FARTHEST, _FARTHEST, dtype=float)
        )


def _axis(by: str, dataset: str | None, bins: Any, edges: Any, range: Any, scale: str | None) -> Json:
    if bins is not None and np.ndim(bins):  # As in NumPy.
        if edges is not None:
            raise ValueError("give the edges once: as edges or as bins")
        bins, edges = None, bins
    return {"by": by, "dataset": dataset, "count": bins, "edges": edges, "range": range, "scale": scale}


def _for_each_axis(value: Any, what: str) -> Sequence[Any]:
    if value is None or isinstance(value, str | int | np.integer):
        return value, value
    if len(value) != 2:
        raise ValueError(f"{what} must be a pair: one for each dataset")
    return list(value)


class Reductions:
    """Every one of these calls takes the same further keywords:

    low, high      only the voxels whose centres lie in this box (x, y, z), which owns its low faces
    sphere         (centre, radius): only those whose centres lie in it or on it
    where          {dataset: (lowest, highest)}: only those with such values. None is an open end.
    weight         a dataset on the same grid, to weigh each voxel by
    level          0 is as saved, and level L has means of 2**L voxels a side
    timestep       by default, the first that is ready
    timesteps      a list, or "all". Each number and array of the result then has a first axis for time.
    allow_missing  True leaves out blocks that have no live copy, with a warning. Otherwise they raise Refused.
    progress       a bar on standard error for a long call, or a function of the share that is done

    In place of a dataset's name, each takes an expression such as "density * (vx**2 + vy**2) / 2".
    A voxel with no data in any of the datasets is left out. An interrupt, or an exception in `progress`, cancels.
    """

    _gateways: Gateways

    def statistics(self, name: str, **options: Any) -> Statistics:
        """The extremes and where they lie, the mean, the standard deviation and the integral. See Reductions."""
        return self._reduce(Statistics, name, [], **options)

    def profile(
        self,
        name: str,
        centre: Triple | None = None,
        edges: Sequence[float] | None = None,
        *,
        bins: int | Sequence[float] | None = None,
        range: Sequence[float] | None = None,
        scale: str | None = None,
        by: str | None = None,
        against: str | None = None,
        **options: Any,
    ) -> Profile:
        """Statistics for each shell around `centre`, by default the sphere's or the volume's. See Reductions.

        by="x", "y" or "z" takes slabs instead, and `against` ranges of another dataset's values. In place of `edges`,
        `bins` (64) cut a `range` (all that counts) evenly on a `scale` (linear or log).
        """
        axis = _axis(by or ("value" if against else "radius"), against, bins, edges, range, scale)
        return self._reduce(Profile, name, [axis | {"centre": centre}], **options)

    def histogram(
        self,
        name: str,
        bins: int | Sequence[float] | None = None,
        range: Sequence[float] | None = None,
        *,
        edges: Sequence[float] | None = None,
        scale: str | None = None,
        **options: Any,
    ) -> Histogram:
        """How many voxels have each range of values, and their weights. Bins are as in profile(). See Reductions."""
        return self._reduce(Histogram, name, [_axis("value", name, bins, edges, range, scale)], **options)

    def phase(
        self,
        first: str,
        second: str,
        bins: Any = None,
        range: Any = None,
        *,
        edges: Any = None,
        scale: Any = None,
        mean_of: str | None = None,
        **options: Any,
    ) -> Histogram | Profile:
        """A histogram by two datasets' values, or with `mean_of` a third one's statistics in those bins.

        `edges` and `range` are pairs, and `bins` and `scale` may be. See histogram() and Reductions.
        """
        given = {"bins": bins, "edges": edges, "range": range, "scale": scale}
        pairs = [_for_each_axis(value, what) for what, value in given.items()]
        axes = [_axis("value", *axis) for axis in zip((first, second), *pairs, strict=True)]
        if mean_of:
            return self._reduce(Profile, mean_of, axes, **options)
        return self._reduce(Histogram, first, axes, **options)

    def project(self, name: str, axis: str | Triple = "z", kind: str = "integral", **options: Any) -> Projection:
        """The "integral", "mean", "max" or "min" of each column of voxels along x, y or z. See Reductions.

        With any other `axis`, which points at the viewer, or with any of these, a ray goes through each pixel's centre:

        up      the direction that points up in the picture: z, or y along z
        centre  the picture's: the sphere's, or the box's
        width   one length, or two: enough for all that counts
        pixels  along the longer side, or (across, up): one a voxel
        depth   only a slab this thick, around the centre

        For a refined dataset, `tier` sets the pixels' size: by default, the finest that gives at most 1024² of them.
        """
        return self._picture({"kind": "projection", "axis": axis, "of": kind}, name, **options)

    def _picture(self, what: Json, name: str, /, **options: Any) -> Projection:
        units = _Units(self._gateways, name)
        what |= {
            key: options.pop(key) for key in ("up", "centre", "width", "pixels", "depth", "tier") if key in options
        }
        for key in what.keys() & {"centre", "width", "depth"}:
            what[key] = units.convert(what[key], key)
        for key in what.keys() & {"axis", "up"}:
            what[key] = in_units(what[key], units_of(what[key]), key)
        request, answers = self._ask(what, name, [], **options)
        return Projection.from_answers(request, answers)

    def _reduce(self, kind: type[_Result], name: str, axes: list[Json], /, **options: Any) -> _Result:
        request, answers = self._ask({"kind": kind.__name__.lower()}, name, axes, **options)
        return from_answers(kind, answers, request["timesteps"] is not None)

    def _ask(
        self,
        what: Json,
        name: str,
        axes: list[Json],
        /,
        *,
        low: Triple | None = None,
        high: Triple | None = None,
        sphere: tuple[Triple, float] | None = None,
        where: Mapping[str, _Range] | None = None,
        weight: str | None = None,
        level: int = 0,
        timestep: int | None = None,
        timesteps: Iterable[int] | str | None = None,
        allow_missing: bool = False,
        progress: bool | ShareDone = True,
    ) -> tuple[Json, list[Json]]:
        units = _Units(self._gateways, name)
        for axis in axes:
            for key in {"centre", "edges", "range"}.intersection(axis):
                axis[key] = units.convert(axis[key], key, axis["dataset"])
        request = what | {
            "dataset": name,
            "bins": axes or None,
            "box": {"min": units.bound(low, "low"), "max": units.bound(high, "high")},
            "where": [
                {"dataset": each, "min": units.bound(least, "where", each), "max": units.bound(most, "where", each)}
                for each, (least, most) in (where or {}).items()
            ],
            "weight": weight,
            "level": level,
            "timestep": timestep,
            "timesteps": timesteps if timesteps is None or isinstance(timesteps, str) else list(timesteps),
            "allow_missing": allow_missing,
        }
        if sphere is not None:
            centre, radius = sphere
            request["sphere"] = {"centre": units.convert(centre, "sphere"), "radius": units.convert(radius, "sphere")}
        return request, call_reduction(self._gateways, request, progress)
