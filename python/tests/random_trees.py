"""Random refined timesteps, and their tiers' fields worked out plainly on the finest grid."""

from __future__ import annotations

import numpy as np

from dlvr import Tree


def random_tree(seed, shape=(40, 24, 18), block=16, tiers=2, share=0.35):
    random = np.random.default_rng(seed)
    return Tree(shape, block, lambda tier, places: (random.random(len(places)) < share) & (tier < tiers))


def random_leaves(tree, seed, without_data=0.0):
    """Their values are multiples of 1/1024, so that sums are the same in any order."""
    random = np.random.default_rng(seed)
    shapes = ([cut.stop - cut.start for cut in tree.voxels(leaf)] for leaf in range(len(tree)))
    leaves = [np.float32(random.integers(1, 1025, shape) / 1024) for shape in shapes]
    return [np.where(random.random(leaf.shape) < without_data, np.float32("nan"), leaf) for leaf in leaves]


def tier_field(tree, leaves, tier):
    """Indexed [z][y][x]."""
    finest = tree.shape_at(max(tree.finest_tier, tier))[::-1]
    spread = np.zeros(finest)
    for leaf, values in enumerate(leaves):
        factors = finest // tree.shape_at(tree.tiers[leaf])[::-1]
        box = (slice(cut.start * by, cut.stop * by) for cut, by in zip(tree.voxels(leaf), factors, strict=True))
        spread[tuple(box)] = np.kron(values, np.ones(factors))
    shape = tree.shape_at(tier)[::-1]
    cubes = np.ma.masked_invalid(spread.reshape(np.column_stack([shape, finest // shape]).ravel()))
    return np.float32((cubes.sum((1, 3, 5)) / cubes.count((1, 3, 5))).filled(np.nan))
