"""A refined timestep takes one tree, and then its leaves as any blocks."""

import itertools
import re
from pathlib import Path

import numpy as np
import pytest

import dlvr
from leaves import Leaves, towards_the_corner
from uploads import MARGIN, in_parallel


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(gateways=2)


def refusal(answer):
    return answer.status, answer.json()["reason"]


def ready(cluster, name):
    return cluster.call("GET", f"/v1/datasets/{name}", gateway=1).json()["ready"]


def test_each_timestep_has_its_own_leaves_and_is_ready_with_the_last(cluster):
    rules = towards_the_corner(3), lambda tier, at: tier < 2 and at[0] >= 2 << tier, towards_the_corner(0)
    steps = [Leaves(cluster, rule, "run", timestep) for timestep, rule in enumerate(rules)]
    steps[0].create(timesteps=2)
    assert cluster.call("GET", "/v1/datasets/run").json()["refined"] is True
    assert cluster.call("POST", "/v1/datasets/run/timesteps", {"first_timestep": 2}).status == 200
    for timestep, step in enumerate(steps):
        step.put_all(count=len(step.ids) - 1)
        assert ready(cluster, "run") == list(range(timestep))
        assert step.put(step.ids[-1], gateway=1).status == 200
        assert step.saved() == list(step.ids)
        step.assert_reads_back(gateway=1)
        assert refusal(cluster.call("GET", f"{step.step}/blocks/{len(step.ids)}")) == (404, "no_such_block")
    assert ready(cluster, "run") == [0, 1, 2]


@pytest.mark.parametrize("shape", [(32, 32, 32), (2, 1, 2)])
def test_leaves_lie_at_the_far_end_of_the_deepest_tier(cluster, shape):
    deepest = 31 - shape[0].bit_length()

    def is_last(tier, at):
        return tier < deepest and all(
            (place + 1) * 16 >= side << tier or side == 1 for place, side in zip(at, shape, strict=True)
        )

    Leaves(cluster, is_last, f"deep{shape[0]}", shape=shape).create().put_all().assert_reads_back()
    assert ready(cluster, f"deep{shape[0]}") == [0]


def test_bad_trees_and_early_blocks_are_refused_and_lose_nothing(cluster):
    mesh = Leaves(cluster, towards_the_corner(2), "picky").create()
    assert refusal(mesh.put(0)) == (409, "no_tree")
    assert refusal(mesh.get_tree()) == (404, "no_tree")
    assert refusal(cluster.call("GET", f"{mesh.step}/blocks/0")) == (404, "no_tree")
    assert refusal(cluster.call("POST", "/v1/frames", {"dataset": "picky"})) == (409, "not_ready")
    assert mesh.saved() == []
    bad = {
        mesh.split[:-1]: "cut short",
        "": "cut short",
        mesh.split + "0": "too long",
        "1" * 40: "too deep",
        "02": "only 0",
    }
    for split, cause in bad.items():
        answer = cluster.call("PUT", f"{mesh.step}/leaves", {"split": split})
        assert answer.status == 400 and cause in answer.json()["message"]
    assert cluster.call("PUT", f"{mesh.step}/leaves", {"split": 0}).status == 400
    assert Leaves(cluster, towards_the_corner(2), "picky", timestep=1).put_tree().status == 404

    mesh.put_all(count=3)
    assert mesh.put_tree(gateway=1).status == 200
    for tiers in 0, 3:
        assert refusal(Leaves(cluster, towards_the_corner(tiers), "picky").put_tree()) == (409, "other_tree")
    assert refusal(Leaves(cluster, towards_the_corner(2), "picky", seed=2).put(1)) == (409, "other_content")
    assert cluster.call("PUT", f"{mesh.step}/blocks/4/to/3", mesh.cut(4, MARGIN)).status == 400
    assert cluster.call("PUT", f"{mesh.step}/blocks/3/to/4", mesh.cut(4, MARGIN)).status == 400
    uniform = {"shape": mesh.shape, "block": 16, "timesteps": 1}
    assert "refined" in cluster.call("PUT", "/v1/datasets/picky", uniform).json()["message"]
    assert mesh.saved() == [0, 1, 2]
    mesh.assert_reads_back(range(3))


def test_a_uniform_dataset_has_a_tree_with_no_splits(cluster):
    flat = Leaves(cluster, towards_the_corner(0), "flat").create(refined=False)
    assert flat.get_tree().json() == {"split": "0" * 12} and flat.put_tree().status == 200
    assert refusal(Leaves(cluster, towards_the_corner(1), "flat").put_tree()) == (409, "other_tree")


def test_one_of_several_racing_trees_wins_on_every_gateway(cluster):
    rivals = [Leaves(cluster, towards_the_corner(tiers), "raced") for tiers in range(8)]
    rivals[0].create()
    statuses = in_parallel(lambda n: rivals[n].put_tree(gateway=n % 2).status, range(8))
    assert sorted(statuses) == [200] + [409] * 7
    rivals[statuses.index(200)].put_all().assert_reads_back(gateway=1)


def test_a_tree_may_have_262144_leaves(cluster):
    mesh = Leaves(cluster, lambda tier, at: tier < 6, "largest", shape=(16, 16, 16)).create(timesteps=2)
    assert len(mesh.ids) == 262_144 and mesh.put_tree().status == 200
    assert mesh.put(262_143).status == 200
    mesh.assert_reads_back([262_143], gateway=1)
    more = cluster.call("PUT", "/v1/datasets/largest/timesteps/1/leaves", {"split": mesh.split[:-1] + "100000000"})
    assert more.status == 400 and "262144 leaves" in more.json()["message"]


def test_neighbours_and_fields_with_the_same_tree_share_holders(cluster):
    def homes(mesh):
        return [frozenset(holder.id for holder in holders) for holders in in_parallel(mesh.holders, mesh.ids)]

    density = Leaves(cluster, lambda tier, at: tier < 2, "density", shape=(32, 32, 32)).create().put_all()
    heat = Leaves(cluster, lambda tier, at: tier < 2, "heat", shape=(32, 32, 32), seed=2).create(beside="density")
    placed = homes(density)
    assert homes(heat.put_all()) == placed
    assert all(len(set(placed[first : first + 8])) == 1 for first in density.ids[::8])
    assert len(frozenset.union(*placed)) == len(cluster.holders)

    finer = Leaves(cluster, lambda tier, at: tier < 2 + (not any(at)), "finer", shape=(32, 32, 32))
    finer.create(beside="density").put_all().assert_reads_back()


def test_no_gateway_keeps_every_tree_unpacked(start_cluster):
    """Each would take 5 MB. Half of the timesteps have a leaf, and so a table of blocks."""
    cluster, timesteps = start_cluster(holders=3, gateways=2), 120
    description = {"shape": [16] * 3, "block": 16, "timesteps": timesteps, "refined": True}
    assert cluster.call("PUT", "/v1/datasets/run", description).status == 200
    full = "0"
    for _ in range(6):
        full = "1" + 8 * full

    def memory_mb(node):
        return int(re.findall(r"RssAnon:\s*(\d+)", Path(f"/proc/{node.pid}/status").read_text())[0]) / 1024

    before = memory_mb(cluster.gateways[1])
    for timestep, twig in zip(
        range(timesteps), itertools.islice(re.finditer("100000000", full), 1, None), strict=False
    ):
        step = f"/v1/datasets/run/timesteps/{timestep}"
        split = full[: twig.start()] + "0" + full[twig.end() :]
        assert cluster.call("PUT", f"{step}/leaves", {"split": split}).status == 200
        if timestep % 2:
            assert cluster.call("PUT", f"{step}/blocks/0", bytes(4 * 24**3)).status == 200
    assert cluster.call("GET", f"{step}/leaves", gateway=1).json()["split"] == split
    assert memory_mb(cluster.gateways[1]) < before + 300


def test_an_array_beside_a_mesh_is_uniform(start_cluster, tmp_path):
    cluster = start_cluster(holders=3)
    Leaves(cluster, towards_the_corner(1)).create().put_all()
    np.save(tmp_path / "array.npy", array := np.random.default_rng(1).random((20, 32, 40), "f4"))
    client = dlvr.Client.local(cluster.dir)
    client.upload("uploaded", array, beside="mesh")
    client.append("appended", array, first_timestep=0, beside="mesh")
    cluster.run("ingest", "--dataset", "ingested", "--beside", "mesh", tmp_path / "array.npy")
    for name in "uploaded", "appended", "ingested":
        np.testing.assert_array_equal(client.voxels(name), array)
