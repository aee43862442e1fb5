"""Boxes of voxels: which voxels a box in space meets, and reading them in parts that a gateway accepts."""

from __future__ import annotations

import json
import math
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlencode

import numpy as np
import numpy.typing as npt

from .errors import Refused
from .frame import Json
from .gateways import Gateways, dataset_path
from .quantities import in_units
from .tree import Tree

# Three numbers: x, y, z.
Triple = Sequence[float]
Indices = npt.NDArray[np.int64]

LEVELS = range(4)
READ_TIMEOUT_S = 120.0  # A gateway is silent while it waits for room, and for the holders' disks.

_ROUNDING = 1e-6  # Of a voxel. A point this near a voxel's face lies on it.

# Of one call, unless it is of a single block. These are well within a gateway's limits.
_PART_VOXELS = 1 << 21
_PART_BLOCKS = 4096
_PART_BLOCK_VOXELS = 1 << 26
_CALLS_AT_ONCE = 6
_USUAL_MOST_VOXELS = 1024**3


@dataclass(frozen=True, eq=False)
class Voxels:
    """A box of one level's voxels. NumPy takes it as an array."""

    values: npt.NDArray[np.float32] = field(repr=False)  # Of shape (nz, ny, nx). NaN and ±Inf mean no data.
    dataset: Json = field(repr=False)  # Its description.
    timestep: int
    level: int
    first_voxel: tuple[int, ...]  # x, y, z, counted in this level's voxels.
    tier: int = 0  # Of a refined dataset.

    @property
    def spacing(self) -> npt.NDArray[np.float64]:
        """A voxel's size along x, y and z."""
        return np.array([step * 2**self.level for step in at_tier(self.dataset, self.tier)["spacing"]], float)

    @property
    def origin(self) -> npt.NDArray[np.float64]:
        """The box's low corner."""
        return np.array(self.dataset["origin"] + self.spacing * self.first_voxel, float)

    @property
    def centres(self) -> list[npt.NDArray[np.float64]]:
        """The voxels' coordinates along x, along y and along z."""
        along = zip(self.origin, self.spacing, self.values.shape[::-1], strict=True)
        return [start + step * (np.arange(count) + 0.5) for start, step, count in along]

    def __array__(self, dtype: Any = None, copy: bool | None = None) -> npt.NDArray[Any]:
        return np.array(self.values, dtype) if copy else np.asarray(self.values, dtype)


def bounds_of(dataset: Json) -> tuple[npt.NDArray[np.float64], npt.NDArray[np.float64]]:
    origin = np.array(dataset["origin"], float)
    return origin, origin + np.multiply(dataset["shape"], dataset["spacing"])


def at_tier(dataset: Json, tier: int) -> Json:
    """The description of one tier's grid."""
    if tier == 0:
        return dataset
    if not dataset.get("refined"):
        raise ValueError(f"{dataset['name']} is not refined, so its only tier is 0")
    if tier not in range(30) or max(dataset["shape"]) << tier > 1 << 30:
        raise ValueError(f"tier must be a whole number from 0 that gives sides of at most 2**30 voxels, not {tier!r}")
    factors = [1 if side == 1 else 1 << tier for side in dataset["shape"]]
    shape, spacing = np.multiply(dataset["shape"], factors), np.divide(dataset["spacing"], factors)
    return dataset | {"shape": shape.tolist(), "spacing": spacing.tolist()}


def as_lengths(dataset: Json, lengths: Any, name: str) -> Any:
    """Bare numbers in the dataset's units, also for quantities that carry their own."""
    return in_units(lengths, dataset.get("length_units", ""), name)


def voxels_meeting(dataset: Json, level: int, low: Triple | None, high: Triple | None) -> tuple[Indices, Indices]:
    """The first voxel that a box in space meets, and one past the last. A flat box gets the voxels that hold it."""
    if level not in LEVELS:
        raise ValueError(f"level must be 0, 1, 2 or 3, not {level!r}")
    start, end = bounds_of(dataset)
    low, high = as_lengths(dataset, low, "low"), as_lengths(dataset, high, "high")
    corners = [np.asarray(whole if given is None else given, float) for given, whole in ((low, start), (high, end))]
    if any(corner.shape != (3,) or np.isnan(corner).any() for corner in corners):
        raise ValueError("low and high are three numbers each: x, y, z")
    shape = np.array(dataset["shape"])
    lowest, highest = ((corner - start) / dataset["spacing"] for corner in corners)
    for axis in np.flatnonzero((lowest > highest) | (lowest > shape + _ROUNDING) | (highest < -_ROUNDING)):
        raise ValueError(
            f"{'xyz'[axis]} from {corners[0][axis]:g} to {corners[1][axis]:g} meets no voxel: "
            f"the volume runs from {start[axis]:g} to {end[axis]:g}"
        )
    first = np.clip(np.floor(lowest + _ROUNDING), 0, shape - 1).astype(np.int64)
    last = np.clip(np.ceil(highest - _ROUNDING) - 1, first, shape - 1).astype(np.int64)
    return first >> level, (last >> level) + 1


def _parts(first: Indices, stop: Indices, edge: int) -> Iterator[tuple[Indices, Indices]]:
    """Halves the box between blocks, so that no block is read twice. `edge` is a block's, at the box's level."""
    blocks = -(-stop // edge) - first // edge
    count = math.prod(blocks.tolist())
    if count == 1 or (
        count <= _PART_BLOCKS and count * edge**3 <= _PART_BLOCK_VOXELS and np.prod(stop - first) <= _PART_VOXELS
    ):
        yield first, stop
        return
    is_cut = np.arange(3) == np.flatnonzero(blocks > 1)[-1]
    middle = (first // edge + blocks // 2) * edge
    yield from _parts(first, np.where(is_cut, middle, stop), edge)
    yield from _parts(np.where(is_cut, middle, first), stop, edge)


def all_ready(dataset: Json) -> list[int]:
    """Refuses rather than give only some of the ready timesteps."""
    if dataset.get("recovering"):
        message = f"the catalog is recovering, and may not know all timesteps of {dataset['name']}: name them"
        raise Refused({"reason": "not_recovered", "message": message}, 409)
    return list(dataset["ready"])


def timestep_path(name: str, timestep: int, call: str, **query: Any) -> str:
    listed = {key: ",".join(map(str, np.ravel(value).tolist())) for key, value in query.items()}
    return f"{dataset_path(name)}/timesteps/{timestep}/{call}?{urlencode(listed, safe=',')}"


def finest_tier_in(gateways: Gateways, dataset: Json, timestep: int, low: Triple | None, high: Triple | None) -> int:
    """Of the leaves that a box in space meets."""
    if not dataset.get("refined"):
        return 0
    path = timestep_path(dataset["name"], timestep, "leaves", dataset_id=dataset["id"])
    tree = Tree(dataset["shape"], dataset["block"], json.loads(gateways.call_for_bytes("GET", path))["split"])
    first, stop = voxels_meeting(at_tier(dataset, tree.finest_tier), 0, low, high)
    edges = (tree.block << (tree.finest_tier - tree.tiers))[:, None]
    return int(tree.tiers[np.all((tree.places * edges < stop) & ((tree.places + 1) * edges > first), axis=1)].max())


def read_box(
    gateways: Gateways,
    dataset: Json,
    timestep: int,
    level: int,
    tier: int | None,
    box: tuple[Triple | None, Triple | None],
) -> Voxels:
    """By default, from the finest tier that the box meets."""
    chosen = finest_tier_in(gateways, dataset, timestep, *box) if tier is None else tier
    first, stop = voxels_meeting(at_tier(dataset, chosen), level, *box)
    if tier is None and chosen > 0 and math.prod((stop - first).tolist()) > _USUAL_MOST_VOXELS:
        size = " x ".join(map(str, stop - first))
        raise ValueError(
            f"the box meets tier {chosen}, where it has {size} voxels: give a smaller box, or a lower tier"
        )
    return read_voxels(gateways, dataset, timestep, level, first, stop, chosen)


def read_voxels(
    gateways: Gateways, dataset: Json, timestep: int, level: int, first: Indices, stop: Indices, tier: int = 0
) -> Voxels:
    values = np.empty((stop - first)[::-1], np.float32)

    def read(part: tuple[Indices, Indices]) -> None:
        low, high = part
        query = {"min": low, "max": high, "level": level, "tier": tier, "dataset_id": dataset["id"]}
        path = timestep_path(dataset["name"], timestep, "voxels", **query)
        answer = gateways.call_for_bytes("GET", path, timeout_s=READ_TIMEOUT_S)
        place = tuple(map(slice, low - first, high - first))[::-1]
        values[place] = np.frombuffer(answer, "<f4").reshape((high - low)[::-1])

    with ThreadPoolExecutor(_CALLS_AT_ONCE) as pool:
        list(pool.map(read, _parts(first, stop, dataset["block"] >> level)))
    return Voxels(values, dataset, timestep, level, tuple(first.tolist()), tier)
