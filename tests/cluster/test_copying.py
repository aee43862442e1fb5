"""`dlvr dataset copy` makes an ordinary dataset of every saved block."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import dlvr
from catalog_records import lose_catalog
from harness import pause_together, wait_for
from test_cuts_and_surfaces import violations
from test_forgetful_catalog import only_these_run
from test_recovery import write_off
from uploads import Noise, block_bytes_on, is_saved

NO_REPAIR = "--set", "repair_grace_s=100000", "--set", "region_copies=0,0,0"


def awkward(seed):
    values = np.random.default_rng(seed).random((20, 33, 40), "f4")
    values.view("u4")[15:17, 15, 14:18] = 0x7F800000, 0xFF800000, 0xFFC12345, 0x80000000
    return values


def block_of(cluster, name, timestep, block):
    answer = cluster.call("GET", f"/v1/datasets/{name}/timesteps/{timestep}/blocks/{block}")
    return answer.status, answer.body if answer.status == 200 else b""


def saved(cluster, name):
    return cluster.call("GET", f"/v1/datasets/{name}/timesteps/0").json()["saved"]


def test_a_copy_has_the_same_bits_and_description_and_outlives_its_source(start_cluster):
    cluster = start_cluster(holders=4)
    client = dlvr.Client.local(cluster.dir)
    labels = {"field": "densité", "units": "g/cm3", "length_units": "km", "time_units": "s", "times": [0.5, 2]}
    described = {"shape": [40, 33, 20], "block": 16, "timesteps": 2, "origin": [1, 2, 3], "spacing": [2, 1, 0.5]}
    assert cluster.call("PUT", "/v1/datasets/run", described | labels).status == 200
    for step in 0, 1:
        body = awkward(step).tobytes()
        assert cluster.call("PUT", f"/v1/datasets/run/timesteps/{step}/blocks/0/to/17", body).status == 200

    assert "2 of 2 timesteps are ready" in cluster.run("dataset copy", "run", "twin").stdout
    source, twin = client.dataset("run"), client.dataset("twin")
    assert {key for key in source | twin if source.get(key) != twin.get(key)} == {"name", "id"}
    before = {(step, block): block_of(cluster, "run", step, block) for step in (0, 1) for block in range(18)}
    assert before[1, 0][1] == awkward(1)[:16, :16, :16].tobytes()

    both = sum(map(block_bytes_on, cluster.holders))
    cluster.run("dataset delete", "run")
    wait_for(lambda: sum(map(block_bytes_on, cluster.holders)) < 0.6 * both, "the source's blocks to go")
    assert {at: block_of(cluster, "twin", *at) for at in before} == before
    frame = cluster.call("POST", "/v1/frames", {"dataset": "twin", "width": 32, "limit_ms": 50_000})
    assert frame.status == 200 and violations(cluster, frame.body) == []


@pytest.mark.parametrize("then", ["nothing", "the loss of the catalog", "the loss of a holder too"])
def test_an_unfinished_load_goes_on_under_the_new_name(start_cluster, tmp_path, then):
    cluster = start_cluster()
    noise = Noise(cluster)
    assert all(is_saved(noise.put(block)) for block in (0, 5, 13))
    if then != "nothing":
        gone = noise.holders(0)[:1] if "holder" in then else []
        for holder in gone:
            holder.kill()
        lose_catalog(cluster)
        if gone:
            write_off(cluster, gone)
            cluster.run("keys revoke", gone[0].id)
        cluster.run("recover", check=False)
        assert noise.put(1) == 409
    cluster.run("dataset copy", "noise", "onward")
    assert saved(cluster, "onward") == [0, 5, 13]
    assert Noise(cluster, name="onward", seed=2).put(13) == 409

    values = np.random.default_rng(1).random((48,) * 3, "f4")
    np.save(tmp_path / "noise.npy", values)
    cluster.run("ingest", "--dataset", "onward", "--block", 16, tmp_path / "noise.npy")
    client = dlvr.Client.local(cluster.dir)
    client.append("onward", dlvr.Volume(2 * values, fill_values=[np.nan]), first_timestep=1)
    assert client.copy("noise", "onward")["ready"] == [0, 1]
    assert saved(cluster, "noise") == [0, 5, 13]
    np.testing.assert_array_equal(client.voxels("onward", timestep=0), values)
    wait_for(
        lambda: cluster.call("POST", "/v1/frames", noise.request() | {"dataset": "onward"}).status == 200, "a frame"
    )


def test_a_copy_that_a_loss_has_sealed_points_back_to_its_source(start_cluster):
    cluster = start_cluster(holders=3)
    noise = Noise(cluster, side=2)
    assert is_saved(noise.put(0))
    cluster.run("dataset copy", "noise", "twin")
    assert is_saved(noise.put(1))
    lose_catalog(cluster)
    cluster.run("recover", check=False)
    refusal = cluster.call("POST", "/v1/datasets/twin/copy", {"source": "noise"}).json()
    assert refusal["reason"] == "sealed" and "`dlvr dataset copy noise NEW`" in refusal["message"]
    cluster.run("dataset copy", "noise", "other")
    assert (saved(cluster, "twin"), saved(cluster, "other")) == ([0], [0, 1])


def test_a_loader_whose_plan_is_from_before_a_loss_is_told_to_copy(start_cluster):
    """The holders' numbers in its commit mean nothing any more, so this one has none."""
    cluster = start_cluster(holders=3)
    Noise(cluster)
    dataset_id = int(cluster.call("GET", "/v1/datasets/noise").json()["id"], 16)
    commit = b"\x0a\x05noise\x11" + dataset_id.to_bytes(8, "little") + b"\x22\x00"
    assert cluster.call("POST", "/v1/ingest/commit", commit).status == 400
    lose_catalog(cluster)
    cluster.run("recover")
    assert cluster.call("POST", "/v1/ingest/commit", commit).json()["reason"] == "sealed"


def test_a_repeat_adds_what_has_come_since_and_mixes_no_datasets(start_cluster):
    cluster = start_cluster(holders=3)
    client = dlvr.Client.local(cluster.dir)
    volumes = [dlvr.Volume(awkward(step), time=step) for step in range(4)]
    for name in "run", "other":
        client.upload(name, volumes[0], block=16)
    client.append("run", volumes[1])
    client.copy("run", "twin")
    client.upload("twin", volumes[0], block=16)  # The first load's description still holds, as for the source.
    client.append("run", volumes[2])
    shares = []
    assert client.copy("run", "twin", progress=shares.append)["times"] == [0, 1, 2]
    assert shares == sorted(shares) and shares[-1] == 1
    assert block_of(cluster, "twin", 2, 17) == block_of(cluster, "run", 2, 17)

    for source, name in ("run", "other"), ("other", "twin"):
        with pytest.raises(dlvr.Refused, match="is no copy of"):
            client.copy(source, name)
    client.append("run", volumes[3])
    client.append("twin", dlvr.Volume(awkward(3), time=7))
    with pytest.raises(dlvr.Refused, match="times"):
        client.copy("run", "twin")
    for body, status in ({"source": "absent"}, 404), ({"source": "new"}, 400), ({}, 400):
        assert cluster.call("POST", "/v1/datasets/new/copy", body).status == status
    reader = cluster.run("token create", "ada", "--rights", "read").stdout.strip()
    assert cluster.call("POST", "/v1/datasets/new/copy", {"source": "run"}, token=reader).status == 403
    assert cluster.call("GET", "/v1/datasets/new").status == 404

    client.derive("twice", "2 * other")
    plain = client.copy("twice", "plain", beside="other")
    assert "expression" not in plain and plain["beside"] == "other"


def test_blocks_out_of_reach_keep_no_others_back_and_come_with_a_repeat(start_cluster):
    cluster = start_cluster(*NO_REPAIR, "--set", "cluster_edge=1", holders=9)
    noise = Noise(cluster).put_all()
    away = noise.holders(0)
    gone = [block for block in noise.blocks if set(noise.holders(block)) == set(away)]
    for holder in away:
        holder.kill()
    done = cluster.run("dataset copy", "noise", "twin", check=False)
    assert done.returncode != 0 and f"{len(gone)} blocks" in done.stderr
    assert saved(cluster, "twin") == [block for block in noise.blocks if block not in gone]
    away[0].restart()
    wait_for(lambda: noise.holders(0), "its return")
    cluster.run("dataset copy", "noise", "twin")
    Noise(cluster, name="twin").wait_until_whole()


def test_another_gateway_finishes_a_copy_though_a_holder_dies_too(start_cluster):
    cluster = start_cluster(*NO_REPAIR, "--set", "cluster_edge=1", gateways=2)
    noise = Noise(cluster, side=4).put_all()
    stuck = noise.holders(0)[0]
    pause_together([stuck])

    def kill_both(_):
        if stuck.running and cluster.call("GET", "/v1/datasets/twin", gateway=1).status == 200:
            stuck.kill()
            cluster.gateways[0].kill()

    client = dlvr.Client(cluster.gateways[0].url, token=cluster.token)
    assert client.copy("noise", "twin", progress=kill_both)["ready"] == [0]
    assert not cluster.gateways[0].running
    noise.name = "twin"
    noise.wait_until_whole(gateway=1)


def test_a_holder_with_damaged_copies_takes_them_from_its_peers(start_cluster):
    cluster = start_cluster(*NO_REPAIR, holders=3)
    Noise(cluster, side=2).put_all()
    for pack in cluster.holders[0].dir.rglob("*.blocks"):
        data = np.memmap(pack, np.uint8, "r+")
        data[len(data) // 8 : -len(data) // 8 : 1000] ^= 1
        data.flush()
    cluster.run("dataset copy", "noise", "twin")
    twin = Noise(cluster, side=2, name="twin")
    for holder in cluster.holders[1:]:
        holder.kill()
    twin.assert_reads_back()


def test_a_copy_fails_while_holders_that_were_written_off_may_have_more(start_cluster):
    cluster = start_cluster(*NO_REPAIR, holders=7)
    away, rest = cluster.holders[:3], cluster.holders[3:]
    only_these_run(cluster, rest)
    noise = Noise(cluster, side=2)
    assert is_saved(noise.put(0))
    only_these_run(cluster, away)
    assert is_saved(noise.put(7))
    cluster.gateways[0].kill()
    only_these_run(cluster, rest)
    lose_catalog(cluster)
    write_off(cluster, away)
    done = cluster.run("dataset copy", "noise", "twin", check=False)
    assert done.returncode == 1 and "h0, h1, h2" in done.stderr
    assert saved(cluster, "twin") == [0]

    cluster.run("keys revoke", "h0")
    away[1].wipe()
    only_these_run(cluster, [away[1], *rest])
    cluster.run("recover", check=False)
    assert "h2" in cluster.run("dataset copy", "noise", "twin", check=False).stderr

    only_these_run(cluster, cluster.holders[1:])
    wait_for(lambda: cluster.run("dataset copy", "noise", "twin", check=False).returncode == 0, "the whole copy")
    assert saved(cluster, "twin") == [0, 7]


@pytest.mark.parametrize(("how", "body"), [("copy", {"source": "noise"}), ("derive", {"expression": "2 * noise"})])
def test_a_source_that_is_deleted_meanwhile_is_said_to_be(start_cluster, how, body):
    cluster = start_cluster(*NO_REPAIR, "--slowdown", "100:100", holders=3)
    Noise(cluster, side=4, block=32).put_all()
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(cluster.call, "POST", f"/v1/datasets/made/{how}", body)
        wait_for(lambda: cluster.call("GET", "/v1/datasets/made").status == 200, "it to begin", pause_s=0.001)
        cluster.run("dataset delete", "noise")
    assert answer.result().json().get("reason") in ("no_such_dataset", None), answer.result()
