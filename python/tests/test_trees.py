"""Trees, and the margins of their leaves."""

from __future__ import annotations

import numpy as np
import pytest
from random_trees import random_leaves, random_tree, tier_field

from dlvr import BadVolume, Tree, from_leaves
from dlvr.leaves import tiers_of
from dlvr.series import describe
from dlvr.snapshot import snapshot_of

SHAPES = [(40, 24, 18), (5, 3, 2), (36, 20, 1), (1, 33, 17), (50, 1, 1)]


def test_leaves_are_numbered_depth_first_without_those_outside():
    tree = Tree((24, 16, 8), 16, "1" + "0" + "1" + "0" * 8 + "00" + "1" + "00")
    assert tree.tiers.tolist() == [1, *[2] * 8, 1, 1, 1, 1]
    assert tree.places[[0, 1, 8, 9, 10, 11, 12]].tolist() == [
        *([0, 0, 0], [2, 0, 0], [3, 1, 1], [0, 1, 0], [1, 1, 0], [2, 0, 0], [2, 1, 0])
    ]
    assert tree.voxels(12) == np.s_[0:16, 16:32, 32:48]
    assert [each.ravel()[0] for each in tree.centres(12)] == [16.25, 8.25, 0.25]


@pytest.mark.parametrize("shape", SHAPES)
def test_the_digits_give_the_same_tree_again(shape):
    tree = random_tree(3, shape, tiers=4, share=0.7)
    again = Tree(shape, 16, tree.split)
    assert again.split == tree.split and tree.split.count("0") == len(tree) > 2
    np.testing.assert_array_equal(again.places, tree.places)
    np.testing.assert_array_equal(tree.find(tree.tiers, tree.places), range(len(tree)))


@pytest.mark.parametrize(
    ("shape", "split", "words"),
    [
        ((32, 16, 16), "0", "cut short"),
        ((32, 16, 16), "000", "ends after 2"),
        ((32, 16, 16), "02", "0 and 1"),
        ((16, 1, 1), "1" * 27 + "0" * 28, "tier 27"),
        ((1, 1, 1), "10", "tier 1"),
        ((16, 16, 16), lambda tier, places: True, "tier 7 it has 2,097,152 leaves"),
        ((16, 16), None, "three numbers"),
    ],
)
def test_a_bad_tree_is_refused(shape, split, words):
    with pytest.raises(BadVolume, match=words):
        Tree(shape, 16, split)


@pytest.mark.parametrize("without_data", [0, 0.8])
@pytest.mark.parametrize(("shape", "block", "depth"), [*((shape, 16, 2) for shape in SHAPES), ((70, 40, 1), 32, 3)])
def test_a_margin_is_its_tiers_field(shape, block, depth, without_data):
    tree = random_tree(3, shape, block, depth, share=0.5)
    check_uploads(tree, random_leaves(tree, 1, without_data))


def test_so_it_is_beside_a_leaf_that_is_many_tiers_coarser():
    tree = Tree((32, 16, 1), 16, lambda tier, places: np.all(places == [2**tier, 0, 0], axis=1) & (tier < 6))
    check_uploads(tree, random_leaves(tree, 2, 0.1))


def check_uploads(tree, leaves):
    fields = [tier_field(tree, leaves, tier) for tier in range(tree.finest_tier + 1)]
    expected = [
        fields[tier][tuple(slice(max(cut.start - 8, 0), cut.stop + 8) for cut in tree.voxels(leaf))]
        for leaf, tier in enumerate(tree.tiers)
    ]
    wanted = set(range(len(tree))) - {2}
    calls = list(snapshot_of(from_leaves(tree, leaves), tree.block).bodies(wanted))
    assert [leaf for ids, _ in calls for leaf in ids] == sorted(wanted)
    for ids, body in calls:
        np.testing.assert_array_equal(np.frombuffer(body, "<f4"), np.concatenate(expected[ids[0] : ids[-1] + 1], None))


def test_leaves_are_converted_and_described_as_any_volume():
    tree = Tree((20, 2, 2), 16)
    volume = from_leaves(tree, lambda leaf: np.full((2, 2, 16 - 12 * leaf), 7 + leaf), scale=2, fill_values=[8], time=3)
    tiers = tiers_of(volume, 16)
    assert np.all(tiers.own(0) == 14) and np.isnan(tiers.own(1)).all()
    expected = {"shape": [20, 2, 2], "block": 16, "refined": True, "times": [3]}
    assert describe("a", [volume], 0, {}).items() >= expected.items()


@pytest.mark.parametrize(
    ("leaves", "options", "block", "words"),
    [
        ([], {}, 16, "0 arrays for the tree's 1 leaves"),
        ([np.ones((4, 3, 2))], {}, 16, r"needs \(2, 3, 4\)"),
        ([np.ones((2, 3, 4), complex)], {}, 16, "complex"),
        ([np.full((2, 3, 4), 1e50)], {}, 16, "float32"),
        ([np.ones((2, 3, 4))], {"spacing": (1, -1, 1)}, 16, "cannot be turned"),
        ([np.ones((2, 3, 4))], {}, 32, "dataset's are 32"),
    ],
)
def test_leaves_that_do_not_fit_are_refused(leaves, options, block, words):
    with pytest.raises(BadVolume, match=words):
        snapshot_of(from_leaves(Tree((4, 3, 2), 16), leaves, **options), block)
