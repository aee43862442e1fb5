"""Datasets that were put beside one another keep each block on the same holders."""

import json
from concurrent.futures import ThreadPoolExecutor

import numpy as np

import dlvr
from harness import wait_for
from uploads import copies_on, in_parallel, status_of

FIELDS = dict(zip(("density", "heat", "speed"), np.random.default_rng(3).random((3, 50, 60, 70), "f4"), strict=True))
GRID = {"block": 16, "origin": [-3, 0.1, 20], "spacing": [0.1, 0.25, 0.7], "length_units": "km"}
BLOCKS = range(4 * 4 * 5)


def homes_of(cluster, name, timestep=0):
    def ask(block):
        answer = cluster.call("GET", f"/v1/datasets/{name}/timesteps/{timestep}/blocks/{block}/holders")
        return {home["holder"] for home in answer.json()}

    return in_parallel(ask, BLOCKS)


def wait_until_together(cluster, *names):
    def are_together():
        first, *others = (homes_of(cluster, name) for name in names)
        return all(len(homes) == 3 for homes in first) and all(homes == first for homes in others)

    wait_for(are_together, f"{names} to lie together")


def test_every_loader_takes_the_neighbours_grid_times_and_holders(start_cluster, tmp_path):
    cluster = start_cluster(holders=9, gateways=2)
    client = dlvr.Client.local(cluster.dir)
    shared = GRID | {"times": [0.5], "time_units": "s"}
    client.upload("density", FIELDS["density"], progress=False, **shared)
    np.save(tmp_path / "speed.npy", FIELDS["speed"])
    heat = client.upload("heat", FIELDS["heat"], progress=False, beside="density")
    assert homes_of(cluster, "heat") == homes_of(cluster, "density")
    ingested = json.loads(
        cluster.run("ingest", "--dataset", "speed", "--beside", "heat", "--json", tmp_path / "speed.npy").stdout
    )
    assert ingested["coarse_copies_built"] == ingested["coarse_copies_wanted"] > 0
    assert heat.items() >= (shared | {"beside": "density"}).items()
    assert ingested["dataset"].items() >= (shared | {"beside": "heat"}).items()
    assert homes_of(cluster, "speed") == homes_of(cluster, "density")

    # Whichever comes first settles a timestep's places, also without the one that they were put beside.
    cluster.call("DELETE", "/v1/datasets/density")
    with ThreadPoolExecutor() as pool:
        list(pool.map(lambda name: client.append(name, FIELDS[name], time=2, progress=False), ["heat", "speed"]))
    assert homes_of(cluster, "speed", 1) == homes_of(cluster, "heat", 1)
    assert sum(gateway.metrics()["dlvr_repair_bytes_total"] for gateway in cluster.gateways) == 0

    for description, status, words in [
        ({"beside": "density"}, 404, "density"),
        ({"beside": "heat", "shape": [70, 60, 51]}, 400, "shape 70,60,51 and 70,60,50"),
        ({"beside": "heat", "block": 32}, 400, "block 32 and 16"),
        ({"beside": "heat", "spacing": [1, 1, 1]}, 400, "spacing 1,1,1 and 0.1,0.25,0.7"),
        ({"beside": "heat", "times": [0.75]}, 400, "heat has 0.5 for timestep 0"),
        ({"beside": 7}, 400, "beside"),
    ]:
        answer = cluster.call("PUT", "/v1/datasets/other", description | {"timesteps": 1})
        assert (answer.status, words in answer.json()["message"]) == (status, True), answer


def test_they_stay_together_through_a_loss_a_wipe_and_a_drain(start_cluster):
    cluster = start_cluster("--set", "repair_grace_s=1", holders=9)
    client = dlvr.Client.local(cluster.dir)
    client.upload("density", FIELDS["density"], progress=False, **GRID)
    client.upload("heat", FIELDS["heat"], progress=False, beside="density")
    lost, wiped, drained = cluster.holders[:3]
    lost.kill()
    wiped.wipe()
    wiped.restart()
    cluster.run("drain", "--no-wait", drained.id)
    client.upload("speed", FIELDS["speed"], progress=False, beside="density")
    wait_for(lambda: copies_on(cluster, lost) == copies_on(cluster, drained) == 0, "the copies to move")
    wait_until_together(cluster, *FIELDS)
    wait_for(lambda: status_of(cluster)["repair"]["copies_to_make"] == 0, "repair to end")
    for name, values in FIELDS.items():
        np.testing.assert_array_equal(client.voxels(name), values)


def test_a_saved_dataset_moves_beside_another_and_takes_its_own_along(start_cluster):
    cluster = start_cluster(holders=9)
    client = dlvr.Client.local(cluster.dir)
    for name in "density", "heat":
        client.upload(name, FIELDS[name], progress=False, **GRID)
    client.upload("speed", FIELDS["speed"], progress=False, beside="heat")
    before = homes_of(cluster, "density")
    assert homes_of(cluster, "heat") != before
    assert client.move("heat", beside="density")["beside"] == "density"
    cluster.run("dataset move", "density", "--beside", "speed")  # It is, by now.
    wait_until_together(cluster, *FIELDS)
    assert homes_of(cluster, "density") == before
