"""A refined timestep as a volume to upload."""

from __future__ import annotations

import math
from collections.abc import Callable, Iterable, Iterator, Sequence, Set
from typing import Any

import numpy as np

from .encoding import ValueRange
from .errors import BadVolume
from .metadata.described import Described, LazyArray, Refinement
from .pieces import MARGIN
from .tiers import Tiers, block_shape
from .tree import Tree
from .volume import Volume, as_numpy

_MOST_LEAVES_A_CALL = 512
_USUAL_VOXELS_A_CALL = 1 << 22


def refined_source(shape: Sequence[int], refinement: Refinement, **facts: Any) -> Described:
    """`shape` is that of tier 0: x, y, z."""

    def read(key: Any) -> Any:
        raise BadVolume("it is refined, and so is no single array. Upload it, and read the dataset's voxels.")

    return Described(LazyArray(tuple(shape)[::-1], np.dtype(np.float64), read), refinement=refinement, **facts)


def from_leaves(tree: Tree, leaves: Sequence[Any] | Callable[[int], Any], **options: Any) -> Volume:
    """A refined timestep, to upload or append. Its `options` are those of Volume, such as spacing, units and time.

    `leaves` has an array (nz, ny, nx) of each leaf's own voxels, by id, or is a function that gives it. The origin and
    spacing are those of tier 0.
    """
    if not callable(leaves) and len(leaves) != len(tree):
        raise BadVolume(f"there are {len(leaves)} arrays for the tree's {len(tree)} leaves")

    def read(volume: Volume, block: int) -> Tiers:
        if block != tree.block:
            raise BadVolume(f"the tree of {volume.name} has blocks of {tree.block}, but the dataset's are {block}")
        tiers, found = Tiers(tree), ValueRange()
        for leaf in range(len(tree)):
            stored, own = as_numpy(leaves(leaf) if callable(leaves) else leaves[leaf]), tiers.own(leaf)
            if stored.shape != own.shape or stored.dtype.kind not in "fiub":
                raise BadVolume(f"leaf {leaf} needs {own.shape} real numbers, and has {stored.shape} of {stored.dtype}")
            own[...] = volume.converted(stored, found)
        volume.require_kept_by_float32(found)
        return tiers

    return Volume(refined_source(tree.shape, Refinement(tree.block, read)), **options)


def tiers_of(volume: Volume, block: int) -> Tiers:
    """Reads a refined volume. Raises BadVolume if float32 would lose it."""
    assert volume.source.refinement and volume.source.refinement.read
    if volume.flipped or volume.order != "zyx":
        raise BadVolume("a refined volume cannot be turned. Its leaves are (nz, ny, nx), and its spacing is positive.")
    tiers = volume.source.refinement.read(volume, block)
    tiers.average()
    return tiers


class LeafSnapshot:
    """What an upload needs of a refined timestep, as Snapshot has it of a uniform one."""

    def __init__(self, volume: Volume, tiers: Tiers) -> None:
        self.volume, self._tiers, self.tree, self.block = volume, tiers, tiers.tree, tiers.tree.block
        self.blocks = range(len(self.tree))
        voxels = math.prod(side + 2 * MARGIN * (side > 1) for side in block_shape(self.tree))
        self._most_leaves = min(2 ** int(math.log2(max(_USUAL_VOXELS_A_CALL // voxels, 1))), _MOST_LEAVES_A_CALL)
        self.most_call_bytes = 4 * voxels * self._most_leaves

    @property
    def shares(self) -> str:
        return f"{len(self.tree):,} leaves, down to tier {self.tree.finest_tier}"

    def groups(self) -> Iterable[Sequence[int]]:
        return (self.blocks[at : at + self._most_leaves] for at in range(0, len(self.blocks), self._most_leaves))

    def bodies(self, blocks: Set[int]) -> Iterator[tuple[Sequence[int], memoryview]]:
        ids = np.array(sorted(blocks), np.int64)
        # The catalog rewrites a page of blocks for each call that meets it, so calls end where pages do.
        ends = (np.diff(ids) > 1) | (ids[1:] % self._most_leaves == 0)
        for run in np.split(ids, np.flatnonzero(ends) + 1) if blocks else ():
            yield (some := range(run[0], run[-1] + 1)), self._tiers.uploads(some).data.cast("B")

    def require_kept_parts_unchanged(self) -> None:
        """It has read everything once, and kept it."""
