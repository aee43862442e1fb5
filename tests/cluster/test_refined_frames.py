"""Frames of refined datasets, from overviews to the finest leaves, and of large blocks in parts."""

from __future__ import annotations

import json

import numpy as np
import pytest

import dlvr
from harness import Cluster, Json, StartCluster, manifest_of

BLOCK, TIERS = 16, 20
SHAPE, ORIGIN = (40, 32, 20), np.array([-20.0, -16.0, -10.0])
CORE = np.array([1.3, -0.7, 0.4])


def mesh_around(point: np.ndarray) -> dlvr.Tree:
    def is_split(tier: int, places: np.ndarray) -> np.ndarray:
        away = np.abs(places + 0.5 - (point - ORIGIN) * 2**tier / BLOCK).max(axis=1)
        return (away < 0.8) & (tier < TIERS)

    return dlvr.Tree(SHAPE, BLOCK, is_split)


def upload(cluster: Cluster, name: str, tree: dlvr.Tree, waves: float) -> None:
    """The value counts the halvings of the distance from the core, with ripples."""

    def values(leaf: int) -> np.ndarray:
        size = 0.5 ** int(tree.tiers[leaf])
        z, y, x = np.meshgrid(
            *((np.arange(cut.start, cut.stop) + 0.5) * size for cut in tree.voxels(leaf)), indexing="ij"
        )
        away = np.stack([x, y, z], axis=-1) + ORIGIN - CORE
        radius = np.linalg.norm(away, axis=-1)
        return (0.3 * np.sin(waves * away[..., 0] / radius) - np.log2(radius)).astype(np.float32)

    with dlvr.Client.local(cluster.dir) as client:
        client.upload(name, dlvr.from_leaves(tree, values, origin=tuple(ORIGIN)), progress=False)


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster()
    upload(cluster, "star", mesh_around(CORE), 7)
    upload(cluster, "heat", mesh_around(CORE), 3)
    upload(cluster, "elsewhere", dlvr.Tree(SHAPE, BLOCK, lambda tier, places: np.full(len(places), tier < 1)), 3)
    return cluster


def zoomed(tier: int, **more: object) -> Json:
    """Of the shell that this tier's leaves hold."""
    radius = 12 * 0.5**tier
    shell = -np.log2(radius)
    return {
        "dataset": "star",
        "limit_ms": 60_000,
        "width": 48,
        "height": 40,
        "camera": {
            "position": list(CORE + radius * np.array([4, 2.5, 2])),
            "target": list(CORE),
            "up": [0, 0, 1],
            "fov_deg": 30,
        },
        "transfer": {
            "scale": "linear",
            "unit_length": radius,
            "points": [[shell - 0.5, 0, 0, 1, 0], [shell, 0, 1, 0, 0.6], [shell + 3, 1, 0, 0, 3]],
        },
    } | more


def draw_and_verify(cluster: Cluster, request: Json) -> Json:
    answer = cluster.call("POST", "/v1/frames", request)
    assert answer.status == 200, answer
    (file := cluster.dir / "checked.png").write_bytes(answer.body)
    assert json.loads(cluster.run("verify", file, "--json", "--pixels", 400, check=False).stdout)["violations"] == []
    manifest = manifest_of(answer.body)
    assert min(manifest["blocks"]["level"]) >= 0
    return manifest


@pytest.mark.parametrize("tier", [0, 7, TIERS])
def test_a_frame_at_any_zoom_equals_the_reference(cluster, tier):
    manifest = draw_and_verify(cluster, zoomed(tier, full_detail=True))
    tiers = set(mesh_around(CORE).tiers[manifest["blocks"]["id"]])
    assert tier in tiers and len(tiers) > 1
    assert max(tiers) <= tier + 10, "leaves between the rays are left out"


@pytest.mark.parametrize(
    "figure",
    [
        {"cut": {"planes": [{"point": list(CORE), "normal": [1, 0.2, 0]}]}},
        {
            "surfaces": [{"value": 14.5, "opacity": 0.5}, {"value": 16, "fill": "above"}],
            "cut": {"octant": True, "centre": list(CORE)},
        },
        {"colour_by": {"dataset": "heat"}},
    ],
    ids=["cut", "surfaces", "colours"],
)
def test_a_deep_figure_equals_the_reference(cluster, figure):
    assert len(draw_and_verify(cluster, zoomed(18, **figure))["blocks"]["id"]) > 8


def test_colours_from_another_tree_are_refused(cluster):
    answer = cluster.call("POST", "/v1/frames", zoomed(0, colour_by={"dataset": "elsewhere"}))
    assert (answer.status, answer.json()["reason"]) == (409, "other_tree")


def test_a_close_view_of_large_blocks_is_drawn_in_parts(cluster):
    cluster.run("synth", "--dataset", "large", "--shape", "200,128,100", "--block", 128)
    request = {"dataset": "large", "width": 400, "height": 400, "limit_ms": 60_000}
    blocks = draw_and_verify(cluster, request)["blocks"]
    assert {part for block, part in zip(blocks["id"], blocks["part"], strict=True) if block == 0} == set(range(8))


def test_a_refined_frame_is_whole_with_two_holders_down(start_cluster):
    cluster = start_cluster()
    upload(cluster, "star", mesh_around(CORE), 7)
    for holder in cluster.holders[:2]:
        holder.kill()
    assert set(draw_and_verify(cluster, zoomed(9, full_detail=True))["blocks"]["level"]) == {0}


@pytest.mark.parametrize(("block", "tiers", "side"), [(16, 1, 1), (16, 5, -1), (32, 2, 1)])
def test_a_surface_has_no_cracks_between_tiers(cluster, block, tiers, side):
    """The refined corner of one block lies in the middle of seven coarse ones."""
    tree = dlvr.Tree(
        (2 * block,) * 3, block, lambda tier, places: (tier < tiers) & np.all(places == 2**tier - 1, axis=1)
    )
    name, middle, normal = f"plane-{tiers}", np.full(3, 0.99 * block), np.array([1, 0.5, 0.3])

    def values(leaf: int) -> np.ndarray:
        return sum(slope * (along - at) for slope, along, at in zip(normal, tree.centres(leaf), middle, strict=True))

    camera = {
        "position": list(middle + side * block * np.array([3, 2.2, 1.7])),
        "target": list(middle),
        "up": [0, 0, 1],
    }
    request = {"dataset": name, "width": 200, "limit_ms": 60_000, "full_detail": True, "transparent": True}
    request |= {"camera": camera | {"fov_deg": 8}, "surfaces": 0, "transfer": {"range": [-1, 1]}}
    with dlvr.Client.local(cluster.dir) as client:
        client.upload(name, dlvr.from_leaves(tree, values), progress=False)
        assert np.asarray(client.render(request).image)[..., 3].min() == 255
    draw_and_verify(cluster, request)


@pytest.mark.parametrize("kind", ["planes", "box"])
def test_a_cut_on_a_face_between_tiers_adds_no_surface(cluster, kind):
    tree = dlvr.Tree((32, 32, 32), 16, lambda tier, places: (tier < 1) & (places[:, 1] == 1))

    def values(leaf: int) -> np.ndarray:
        return sum(slope * along for slope, along in zip((0.1, 1, 0.05), tree.centres(leaf), strict=True))

    with dlvr.Client.local(cluster.dir) as client:
        client.upload(kind, dlvr.from_leaves(tree, values, spacing=(0.1,) * 3, origin=(0.3,) * 3), progress=False)
    low = [0, 0.3 + 16 * 0.1, 0]
    cut = {"planes": [{"point": low, "normal": [0, 1, 0]}], "box": {"min": low, "max": [3, 9, 9]}}[kind]
    camera = {"position": [2.1, -9, 2.3], "target": [1.9] * 3, "up": [0, 0, 1], "fov_deg": 20}
    request = {"dataset": kind, "width": 120, "limit_ms": 60_000, "full_detail": True, "camera": camera}
    draw_and_verify(cluster, request | {"surfaces": 18.2, "transfer": {"range": [0, 40]}, "cut": {kind: cut}})
