"""What the readers of refined volumes share, such as the choice of a tree."""

from __future__ import annotations

import math
import numbers
from collections.abc import Callable, Sequence
from typing import Any, Protocol

import numpy as np

from ..errors import BadVolume
from ..pieces import MOST_BLOCKS
from ..tiers import Tiers, block_shape
from ..tree import Splitter, TooLarge, Tree
from ..volume import Volume

_VOXELS_LIKE_A_LEAF = 4096  # A leaf costs about as much as these, whatever its size.
_MOST_USUAL_VOXELS = 32**3  # Larger leaves make frames coarser than they need be.
_MOST_USUAL_LEAVES = MOST_BLOCKS // 4  # Later outputs may have more.


class LeafMesh(Protocol):
    """One output's mesh."""

    shape: Sequence[int]  # Of tier 0.
    place: dict[str, Any]  # Its origin, spacing and length_units.
    blocks: Sequence[int]  # The edges that it may take unasked.

    def splitter(self, block: int) -> Splitter: ...

    def read(self, tree: Tree, volumes: Sequence[Volume], processes: int) -> list[Tiers]:
        """Each field's leaves, once they have proven to add up to what the cells do. The volumes convert the values."""


def require_tier(max_tier: int | None) -> None:
    if max_tier is not None and not (isinstance(max_tier, numbers.Integral) and max_tier >= 0):
        raise BadVolume(f"the deepest tier is a whole number from 0, not {max_tier!r}")


def tree_of(
    shape: Sequence[int], splitter: Callable[[int], Splitter], blocks: Sequence[int], max_tier: int | None
) -> Tree:
    """With the edge that suits it. A small one repeats fewer coarse cells, and a large one has fewer margins."""

    def grown(block: int) -> Tree:
        split = splitter(block)
        return Tree(shape, block, lambda tier, places: split(tier, places) if tier != max_tier else np.zeros(1, bool))

    def cost(tree: Tree) -> int:
        return len(tree) * (math.prod(block_shape(tree)) + _VOXELS_LIKE_A_LEAF)

    best = None
    for block in blocks:
        try:
            tree = grown(block)
        except TooLarge as error:
            if best is None and block == blocks[-1]:
                tier = error.fitting_tier
                cure = f"Limit its depth with --max-tier {tier} (max_tier={tier}), which averages the finer cells."
                raise BadVolume(
                    f"the mesh is too large: {error}. {cure if tier >= 0 else 'Give a larger --block.'}"
                ) from None
            continue
        is_usual = math.prod(block_shape(tree)) <= _MOST_USUAL_VOXELS
        if best and len(best) <= _MOST_USUAL_LEAVES and not (is_usual and cost(tree) < cost(best)):
            break
        best = tree
    assert best
    return best
