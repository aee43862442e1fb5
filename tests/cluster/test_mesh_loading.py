"""Loads refined timesteps and the outputs of simulation codes into a cluster. python/tests has the readers' tests."""

from __future__ import annotations

import json
import subprocess

import h5py
import numpy as np
import pytest
from code_outputs import chombo
from plotfiles import Blocks, around, athdf, plotfile
from random_trees import random_leaves, random_tree

import dlvr
from harness import DLVR, wait_for
from import_routes import Routes


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture
def client(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with dlvr.Client.local(cluster.dir) as client:
        yield client


def saved(cluster, name, timestep):
    """Its tree and its leaves."""
    dataset, path = cluster.call("GET", f"/v1/datasets/{name}").json(), f"/v1/datasets/{name}/timesteps/{timestep}"
    tree = dlvr.Tree(dataset["shape"], dataset["block"], cluster.call("GET", f"{path}/leaves").json()["split"])
    return tree, [np.frombuffer(cluster.call("GET", f"{path}/blocks/{leaf}").body, "<f4") for leaf in range(len(tree))]


def mean(cluster, name, timestep):
    tree, leaves = saved(cluster, name, timestep)
    return sum(
        np.nansum(leaf, dtype=float) / tree.shape_at(tier).prod() for leaf, tier in zip(leaves, tree.tiers, strict=True)
    )


def output(folder, time, base=(24, 16, 8), slope=1):
    """Its mesh moves with the time. Its density's mean is time + 2, if it has the usual base."""
    blocks = Blocks(base, [2, 4], around(np.array([0.6 * time - 0.9, 0.55, -0.2])))
    fields = {"density": lambda x, y, z: time + 2 + slope * y, "Temp": lambda x, y, z: 7.0}
    return plotfile(folder / f"plt{10 * time:05}", blocks, fields, time / 4)


@pytest.mark.parametrize("shape", [(40, 24, 18), (36, 20, 1)])
def test_leaves_come_back_bit_for_bit(cluster, client, shape):
    name, trees = f"random-{shape[2]}", [random_tree(seed, shape, share=0.5) for seed in (3, 4)]
    timesteps = [random_leaves(tree, 1, 0.1) for tree in trees]
    client.upload(name, dlvr.from_leaves(trees[0], timesteps[0], time=1))
    dataset = client.append(name, dlvr.from_leaves(trees[1], timesteps[1], time=2))
    assert (dataset["refined"], dataset["ready"], dataset["times"]) == (True, [0, 1], [1, 2])
    for number, leaves in enumerate(timesteps):
        tree, found = saved(cluster, name, number)
        assert tree.split == trees[number].split
        np.testing.assert_array_equal(np.concatenate(found), np.concatenate(leaves, axis=None))

    with pytest.raises(dlvr.Refused) as refusal:
        client.append(name, dlvr.from_leaves(trees[0], timesteps[0], time=2))
    assert refusal.value.status == 409
    with pytest.raises(dlvr.BadVolume, match="dataset is refined"):
        client.append(name, np.ones(shape[::-1]), time=3)


def test_leaves_of_a_large_tree_go_straight_to_the_holders(cluster):
    star = "--kind", "star", "--block", 16, "--tiers", 12, "--leaves", 100000
    done = cluster.run("synth", "--dataset", "large", *star, "--part", "1000/2000", "--wait", 0, "--json")
    assert json.loads(done.stdout)["blocks_saved"] > 20


@pytest.mark.parametrize("route", ["native", "python"])
def test_one_command_loads_several_fields_of_a_run(cluster, client, tmp_path, route):
    files = [output(tmp_path, time) for time in (2, 0, 1)]
    status, said = getattr(Routes(cluster), f"run_{route}")(
        route, "--array", "density", "--array", "temperature", "--code-units", "cm,g,s", *files
    )
    assert status == 0 and "3.0 of 3 outputs" in said, said
    density, heat = client.dataset(f"{route}_density"), client.dataset(f"{route}_temperature")
    expected = {"shape": [24, 16, 8], "origin": [-1] * 3, "spacing": [0.125] * 3, "refined": True, "ready": [0, 1, 2]}
    expected |= {"times": [0, 0.25, 0.5], "time_units": "s", "length_units": "cm"}
    assert density.items() >= (expected | {"units": "g/cm**3", "field": "density"}).items()
    assert heat.items() >= (expected | {"units": "K", "beside": density["name"]}).items()
    assert [mean(cluster, density["name"], time) for time in range(3)] == pytest.approx([2, 3, 4])
    assert mean(cluster, heat["name"], 2) == pytest.approx(7)
    assert len({saved(cluster, heat["name"], time)[0].split for time in range(3)}) == 3


@pytest.mark.parametrize("route", ["native", "python"])
def test_the_command_takes_the_facts_that_a_file_lacks(cluster, client, tmp_path, route):
    stored = {"dens": 2, "Etot": 3, "mom1": 0, "mom2": 0, "mom3": 0}
    fields = {name: lambda x, y, z, it=value: np.where(x < 0, it, -9) for name, value in stored.items()}
    path = athdf(tmp_path / "a.athdf", Blocks((16, 8, 8), [], None), fields)
    run, name = getattr(Routes(cluster), f"run_{route}"), f"facts-{route}"
    options = [name, "--array", "temperature", "--fill", "-9", path]
    for option, value in ("--gamma", 4 / 3), ("--mu", 2), ("--code-units", "km,g,s"):
        status, said = run(*options)
        assert status == 2 and option in said and name not in [it["name"] for it in client.datasets()]
        options += [option, value]
    status, said = run(*options, "--geometry", "cartesian", "--periodic", "none")
    assert status == 0 and "periodic" not in said and "periodic" not in client.dataset(name), said
    found = client.statistics(name)
    assert [found.min, found.max] == pytest.approx([121.2] * 2, rel=1e-3)
    np.save(plain := tmp_path / "plain.npy", np.ones((8, 8, 8)))
    assert run(f"open-{route}", "--periodic", "none", plain)[0] == 0 and "periodic" not in client.dataset(
        f"open-{route}"
    )


def test_outputs_without_times_take_the_users(client, tmp_path):
    with h5py.File(path := chombo(tmp_path / "a.hdf5", (16, 16), 1), "r+") as file:
        del file.attrs["time"]
    with pytest.raises(dlvr.BadVolume, match="does not state its time"):
        client.ingest("undated", path, "rho", periodic="")
    assert client.ingest("undated", path, "rho", periodic="", times=[5])[0]["times"] == [5]


def test_the_program_recognises_a_mesh_by_itself(cluster, client, tmp_path):
    path = athdf(tmp_path / "a.athdf", Blocks((16, 16, 8), [2], around(np.zeros(3))), {"rho": lambda x, y, z: 3.0})
    refused = cluster.run("ingest", "--dataset", "athena", path, check=False)
    assert refused.returncode == 2 and "--array NAME. It stores rho" in refused.stderr
    assert json.loads(cluster.run("ingest", "--dataset", "athena", "--array", "rho", "--json", path).stdout)["refined"]
    assert mean(cluster, "athena", 0) == pytest.approx(3)
    cluster.run("ingest", "--dataset", "amrex", "--array", "density", output(tmp_path, 0))
    assert mean(cluster, "amrex", 0) == pytest.approx(2)


def test_the_same_call_adds_later_outputs_but_never_another_runs(cluster, client, tmp_path):
    files = [output(tmp_path, time) for time in range(4)]
    client.ingest("run", files[:1], "density")
    with pytest.raises(dlvr.Refused) as refusal:
        client.ingest("run", [output(tmp_path / "other", 0, slope=2), files[1]], "density")
    assert refusal.value.status == 409 and client.dataset("run")["timesteps"] == 1
    with pytest.raises(dlvr.Refused, match="another --max-tier"):
        client.ingest("run", files[0], "density", max_tier=1)
    with pytest.raises(dlvr.BadVolume, match="--append"):
        client.ingest("run", files[1], "density")
    assert client.ingest("run", "plt000[012]0", "density", compare_all=False)[0]["ready"] == [0, 1, 2]
    assert client.ingest("run", files[3], "density", append=True)[0]["ready"] == [0, 1, 2, 3]
    assert [mean(cluster, "run", time) for time in range(4)] == pytest.approx([2, 3, 4, 5])


def test_parts_fill_a_run_between_them_and_the_whole_command_resumes_it(cluster, client, tmp_path):
    files = [output(tmp_path, time) for time in range(2)]
    assert client.ingest("parts", files, "density", part=(2, 3))[0]["ready"] == []
    assert client.ingest("parts", files, "density", part=(1, 3))[0]["ready"] == [1]
    assert client.ingest("parts", files, "density")[0]["ready"] == [0, 1]
    assert [mean(cluster, "parts", time) for time in range(2)] == pytest.approx([2, 3])


@pytest.mark.parametrize(
    ("second", "options", "words"),
    [
        ({"time": 1, "base": (16, 16, 8)}, {}, "differ in their domain"),
        ({"time": 0}, {}, "both state the time 0"),
        ({"time": 1, "slope": 1e60}, {}, "float32"),
        ({"time": 1}, {"axes": "xyz"}, "without axes"),
        ({"time": 1}, {"part": (2, 2)}, "0 to N - 1"),
    ],
)
def test_a_refused_run_leaves_no_dataset(cluster, client, tmp_path, second, options, words):
    with pytest.raises(dlvr.BadVolume, match=words):
        client.ingest("refused", [output(tmp_path, 0), output(tmp_path / "next", **second)], "density", **options)
    assert cluster.call("GET", "/v1/datasets/refused").status == 404


def test_a_running_simulation_is_followed(cluster, client, tmp_path):
    command = [DLVR, "ingest", "--dir", cluster.dir, "--dataset", "live", "--array", "density", "--follow"]

    def await_ready(timesteps):
        wait_for(lambda: cluster.call("GET", "/v1/datasets/live").json().get("ready") == timesteps, "the outputs")

    with open("said", "w") as said, subprocess.Popen([*command, output(tmp_path, 0)], stderr=said) as loader:
        try:
            await_ready([0])
            cells = output(tmp_path, 1) / "Level_2" / "Cell_D_1"
            cells.write_bytes((whole := cells.read_bytes())[:100])
            wait_for(lambda: "waiting for the newest" in (tmp_path / "said").read_text(), "the warning")
            assert client.dataset("live")["timesteps"] == 1
            cells.write_bytes(whole)
            await_ready([0, 1])
        finally:
            loader.terminate()
    assert mean(cluster, "live", 1) == pytest.approx(3)


def test_following_ends_on_a_mistake_or_when_nothing_more_comes(client, tmp_path, monkeypatch):
    monkeypatch.setattr("dlvr.following._QUIET_S", 0)
    output(tmp_path, 0), output(tmp_path, 1)
    with pytest.raises(dlvr.BadVolume, match="no field"):
        client.ingest("ended", "plt00010", "nonsense", follow=True)
    assert client.ingest("ended", "plt*", "density", follow=0.1)[0]["ready"] == [0, 1]


def test_a_spherical_array_is_handed_over_to_be_refined(cluster, client):
    r, theta = np.geomspace(0.01, 1, 9), np.linspace(0, np.pi, 5)
    with h5py.File("star.h5", "w") as file:
        file.update(r=r, theta=theta, phi=[0.0], rho=np.broadcast_to(1 / np.diff(r**3), (1, 4, 8)))
    cluster.run("ingest", "--dataset", "star", "--spherical", "r,theta,phi", "--refined", "star.h5")
    found = client.statistics("star")
    assert (found.integral, found.max) == pytest.approx((8 * 4 / 3 * np.pi, 1 / np.diff(r**3)[0]), rel=0.01)


def test_a_curved_grid_may_grow_within_its_box(cluster, client, tmp_path):
    def cylinder(time):
        blocks = Blocks((8, 8), [], None, low=0.0, step=(1 + time) / 8)
        return plotfile(tmp_path / f"plt{time}", blocks, {"density": lambda r, z, _: 1.0}, time, coordinates=1)

    client.ingest("growing", [cylinder(0), cylinder(2)], "density", block=32)
    assert client.dataset("growing")["origin"] == [-3, -3, 0]
    assert mean(cluster, "growing", 0) == pytest.approx(np.pi / 108, rel=0.01)
    with pytest.raises(dlvr.BadVolume, match="grown out of the box"):
        client.ingest("growing", cylinder(3), "density", append=True)
