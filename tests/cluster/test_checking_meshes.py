"""Frames of refined datasets equal the reference: on random trees, at any depth, and while holders fail."""

from __future__ import annotations

import itertools
import json

import numpy as np
import pytest

import dlvr as python
from harness import Cluster, StartCluster, manifest_of, with_manifest

POINTS = [[0.5, 0, 0.2, 1, 0], [1.5, 0, 1, 0.2, 1], [2.2, 1, 1, 0, 0.1], [3.5, 1, 0, 0, 4]]


class RandomMesh:
    """Python's loader works out the margins, by other code than the reference's."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.name, self.random = f"mesh{seed}", np.random.default_rng(seed)
        block, shape = 32 if seed % 3 == 0 else 16, self.random.integers(9, 50, 3)
        if seed % 4 == 1:
            shape[seed % 3] = 1
        self.origin, spacing = self.random.uniform(-50, 50, 3), self.random.uniform(0.7, 1.5, 3)
        self.size = shape * spacing

        def is_split(tier, places):
            chosen = self.random.random(len(places)) < 0.5 / (1 + tier)
            chosen[self.random.integers(len(places))] = True
            return chosen & (tier < 2 + seed % 4)

        tree = python.Tree(shape, block, is_split)
        leaves = [self._values(tree, leaf) for leaf in range(len(tree))]
        mesh = python.from_leaves(tree, leaves, origin=self.origin, spacing=spacing)
        python.Client.local(cluster.dir).upload(self.name, mesh, progress=False)

    def _values(self, tree, leaf):
        z, y, x = ((index + 0.5) / 2.0 ** tree.tiers[leaf] for index in np.mgrid[tree.voxels(leaf)])
        values = 2 + np.sin(x / 3) * np.cos(y / 4 + z / 5) + self.random.uniform(-0.4, 0.4, x.shape)
        return np.float32(np.where(self.random.random(x.shape) < 0.002, np.nan, values))

    def random_view(self) -> dict:
        random, size = self.random, self.size

        def point(beyond=0.0):
            return (self.origin + size * random.uniform(-beyond, 1 + beyond, 3)).tolist()

        camera = {"position": point(1.5), "target": point(), "up": [0.1, 0.2, 1]}
        camera |= {"fov_deg": random.uniform(20, 70)} if random.random() < 0.6 else {"ortho_height": size.max()}
        transfer = {"scale": random.choice(["linear", "log"]), "unit_length": size.mean() / 2, "points": POINTS}
        box = dict(zip(("min", "max"), np.sort([point(0.2), point(0.2)], axis=0).tolist(), strict=True))
        plane = {"point": point(), "normal": [1, 2, 3]}
        extras = [
            {},
            {"clip": box},
            {"cut": {"box": box}},
            {"surfaces": [{"value": 2.5, "fill": "above"}], "cut": {"planes": [plane]}},
            {"colour_by": {"dataset": self.name, "range": [1, 3]}},
        ]
        view = {"dataset": self.name, "width": 96, "height": 72, "limit_ms": 30_000}
        return view | {"camera": camera, "transfer": transfer} | extras[random.integers(len(extras))]


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return start_module_cluster(holders=5)


def draw(cluster, request):
    answer = cluster.call("POST", "/v1/frames", request)
    assert answer.status == 200, answer
    return answer.body


def violations(cluster, png, *truth, pixels=1500):
    (file := cluster.dir / "frame.png").write_bytes(png)
    done = cluster.run("verify", file, "--json", "--pixels", pixels, *truth, check=False)
    assert done.stdout, done.stderr
    return json.loads(done.stdout)["violations"]


@pytest.mark.parametrize("seed", range(8))
def test_random_frames_of_random_trees(cluster, seed):
    mesh = RandomMesh(cluster, seed)
    for _ in range(5):
        png = draw(cluster, view := mesh.random_view())
        assert -1 not in manifest_of(png)["blocks"]["level"]
        assert violations(cluster, png) == [], view


@pytest.mark.parametrize(("level", "seed"), [(1, 9), (3, 10)])
def test_coarse_and_rounded_frames_while_one_holder_is_dead_and_one_paused(start_cluster, level, seed):
    cluster = start_cluster("--set", f"policy.schedule=level:{level}+bits:5", holders=6)
    mesh = RandomMesh(cluster, seed)
    cluster.holders[0].kill()
    cluster.holders[1].pause()
    frames = [draw(cluster, mesh.random_view()) for _ in range(5)]
    cluster.holders[1].resume()
    assert {drawn for png in frames for drawn in manifest_of(png)["blocks"]["level"]} == {level}
    assert 5 in {manifest_of(png).get("bits") for png in frames}
    assert [violations(cluster, png) for png in frames] == [[]] * len(frames)


def test_a_star_from_its_whole_to_voxels_a_billionth_of_its_size(cluster):
    cluster.run(
        "synth", "--dataset", "deep", "--kind", "star", "--shape", 32, "--block", 16, "--tiers", 26, "--leaves", 400
    )
    core = [16 * (1 + place) for place in (0.031, -0.017, 0.011)]
    for zoom, lens in zip((1, 3e2, 1e5, 3e7), itertools.cycle(["perspective", "orthographic"]), strict=False):
        transfer = {"scale": "log", "range": [0.1 * zoom, 100 * zoom], "unit_length": 3 / zoom}
        camera = {"focus": core, "zoom": zoom, "lens": lens}
        png = draw(
            cluster, {"dataset": "deep", "width": 96, "limit_ms": 30_000, "camera": camera, "transfer": transfer}
        )
        assert violations(cluster, png, "--synth", "star") == [], zoom
        assert violations(cluster, png) == [], zoom
        assert violations(cluster, png, "--synth", "star", "--synth-seed", 2)[0]["kind"] == "picture.pixels", zoom

    manifest = manifest_of(png)
    without_first = {key: column[1:] for key, column in manifest["blocks"].items()}
    found = violations(cluster, with_manifest(png, manifest | {"blocks": without_first}))
    assert "picture.unlisted" in {violation["kind"] for violation in found}
    assert "is refined" in cluster.run("verify", cluster.dir / "frame.png", "--synth", "nova", check=False).stderr


@pytest.mark.timed
def test_the_benchmark_zooms_into_a_mesh_that_changes(start_cluster):
    cluster = start_cluster(holders=4)
    star = "--kind", "star", "--shape", 32, "--block", 16, "--tiers", 8, "--leaves", 300, "--timesteps", 2
    cluster.run("synth", "--dataset", "star", *star)
    traffic = "--users", 8, "--rate", 2, "--seconds", 6, "--size", 96, "--close-views", 0.2, "--pixels", 256
    done = cluster.run(
        "bench", "--dataset", "star", "--synth", "star", *traffic, "--check-pixels", 64, "--json", check=False
    )
    assert done.stdout, done.stderr
    figures = json.loads(done.stdout)
    assert (figures["violations"], figures["settled"], figures["refused_share"]) == ([], 12, 0)
