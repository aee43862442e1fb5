"""What is loaded into a restored or emptied catalog before `dlvr recover` is right, or is refused."""

from __future__ import annotations

from pathlib import Path

import numpy as np
import pytest

from catalog_records import lose_catalog
from harness import Answer, Cluster, Node, StartCluster, wait_for
from read_back import noise, read_back
from uploads import Noise, is_saved

SERIES = {"shape": [16, 16, 16], "block": 16, "timesteps": 1, "times": [0]}


def only_these_run(cluster: Cluster, holders: list[Node]) -> None:
    for holder in cluster.holders:
        if holder not in holders:
            holder.kill()
    for holder in holders:
        if not holder.running:
            holder.restart()
    cluster.wait_until_serving()


def restore(cluster: Cluster, holders: list[Node]) -> None:
    """Follows the manual, up to the recovery. Only these holders are started."""
    for node in cluster.gateways + cluster.holders:
        node.kill()
    cluster.restore(cluster.dir / "old.db")
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    only_these_run(cluster, holders)


def append(cluster: Cluster, time: float) -> Answer:
    return cluster.call("POST", "/v1/datasets/run/timesteps", {"times": [time]})


def append_and_save(cluster: Cluster, time: float) -> None:
    """Its voxels all have the value of its time."""
    timestep = wait_for(lambda: (answer := append(cluster, time)).status != 503 and answer, "holders").json()
    path = f"/v1/datasets/run/timesteps/{timestep['first_timestep']}/blocks/0"
    assert is_saved(cluster.call("PUT", path, np.full(16**3, time, np.float32).tobytes()).status)


def ready_times(cluster: Cluster) -> list[float]:
    """Also checks that each has its own voxels."""
    dataset = cluster.call("GET", "/v1/datasets/run").json()
    for timestep in dataset["ready"]:
        assert (read_back(cluster, "run", timestep) == dataset["times"][timestep]).all()
    return [dataset["times"][timestep] for timestep in dataset["ready"]]


def test_an_append_never_takes_the_number_of_a_forgotten_timestep(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    cluster.back_up(cluster.dir / "old.db")
    append_and_save(cluster, 10)
    restore(cluster, holders=[])
    assert append(cluster, 20).json().get("reason") == "too_few_holders"
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: append(cluster, 20).json()["reason"] == "not_recovered", "the holders' word")
    cluster.run("recover")
    append_and_save(cluster, 20)
    assert ready_times(cluster) == [10, 20]


def test_blocks_never_come_back_under_another_time(start_cluster: StartCluster) -> None:
    """The holders that know of the forgotten timestep are all down while its number is given out again."""
    cluster = start_cluster("--set", "repair_grace_s=600")
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    append_and_save(cluster, 10)
    restore(cluster, cluster.holders[3:])
    wait_for(lambda: append(cluster, 20).status == 200, "the append")
    append_and_save(cluster, 30)
    only_these_run(cluster, cluster.holders)
    done = cluster.run("recover", check=False)
    assert ready_times(cluster) == [30]
    assert done.returncode == 3 and "timestep 1 has the time 20, but 3 holders know it as 10" in done.stdout


def test_nothing_is_saved_in_a_dataset_that_a_recovery_would_delete(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(holders=3)
    values = noise(16, 16, 16)
    np.save(tmp_path / "values.npy", values)
    load = "ingest", "--dataset", "run", "--block", 16, "--wait", 0, tmp_path / "values.npy"
    cluster.run(*load)
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("dataset delete", "run")
    wait_for(lambda: all(b"run" not in note.read_bytes() for note in cluster.dir.glob("data/*/*.dataset")), "the notes")
    restore(cluster, cluster.holders)

    refused = cluster.run(*load, check=False)
    assert refused.returncode != 0 and "dlvr recover" in refused.stderr
    put = cluster.call("PUT", "/v1/datasets/run/timesteps/0/blocks/0", values.tobytes())
    assert (put.status, put.json()["reason"]) == (409, "not_recovered")
    assert "deleted again: run" in cluster.run("recover").stdout
    cluster.run(*load)
    cluster.run("recover")
    assert (read_back(cluster, "run", 0) == values).all()


def test_what_holders_saved_without_knowing_of_the_deletion_is_kept(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    volume = Noise(cluster, side=2)
    cluster.back_up(cluster.dir / "old.db")
    aware = cluster.holders[:3]
    only_these_run(cluster, aware)
    cluster.run("dataset delete", "noise", check=False)  # It cannot tell a majority of the holders.
    notes = [note for holder in aware for note in holder.dir.glob("*.dataset")]
    wait_for(lambda: all(b"noise" not in note.read_bytes() for note in notes), "the notes")
    restore(cluster, cluster.holders[3:])
    volume.put_all()
    only_these_run(cluster, cluster.holders)
    done = cluster.run("recover", check=False)
    volume.assert_reads_back()
    assert done.returncode == 3 and "so it is kept" in done.stdout

    only_these_run(cluster, aware)
    volume.put_all().assert_reads_back()


@pytest.mark.xfail(strict=True, reason="until a recovery, a block that the catalog has forgotten counts as unsaved")
def test_other_bytes_are_refused_for_a_block_that_a_restore_has_forgotten(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    saved = Noise(cluster, side=1, seed=1)
    cluster.back_up(cluster.dir / "old.db")
    saved.put_all()
    restore(cluster, cluster.holders)
    assert Noise(cluster, side=1, seed=2).put(0) == 409


def test_a_recovery_needs_no_third_group(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=3)
    volume = Noise(cluster, side=2).put_all()
    only_these_run(cluster, cluster.holders[1:])
    lose_catalog(cluster)
    assert f"no answer from: {cluster.holders[0].id}" in cluster.run("recover").stdout
    volume.assert_reads_back()
    only_these_run(cluster, cluster.holders)
    volume.wait_until_whole()


def test_a_recovery_waits_for_holders_that_may_have_all_copies(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", "--set", "set_aside_s=0")
    early, late = cluster.holders[:3], cluster.holders[3:]
    refused, saved = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    only_these_run(cluster, early)
    # The same as an upload that reaches its holders, and is refused for want of a catalog.
    cluster.back_up(cluster.dir / "old.db")
    refused.put_all()
    restore(cluster, late)
    saved.put_all()
    for holder in late:
        holder.kill()
    cluster.gateways[0].kill()
    for holder in early:
        holder.restart()
    lose_catalog(cluster)

    done = cluster.run("recover", check=False)
    assert saved.get(0).status == 404
    assert done.returncode == 1 and all(holder.id in done.stderr for holder in late)

    cluster.run("drain", late[0].id)  # The operator gives them up, wrongly.
    cluster.run("recover")
    refused.assert_reads_back()
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: all((holder.dir / "set-aside").exists() for holder in late), "the marks")
    assert all(holder.metrics()['dlvr_stored_bytes{kind="set_aside"}'] > 0 for holder in late)


def test_a_name_that_a_recovery_gave_outlasts_the_next_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    old = Noise(cluster, side=1, seed=1).put_all()
    lose_catalog(cluster)
    new = Noise(cluster, side=1, seed=2).put_all()
    assert cluster.run("recover", check=False).returncode == 3
    (old.name,) = {entry["name"] for entry in cluster.call("GET", "/v1/datasets").json()} - {"noise"}
    notes = [note for note in cluster.dir.glob("data/*/*.dataset") if note.stem in old.name]
    wait_for(lambda: all(old.name.encode() in note.read_bytes() for note in notes), "the notes")
    lose_catalog(cluster)
    cluster.run("recover")
    old.assert_reads_back()
    new.assert_reads_back()
