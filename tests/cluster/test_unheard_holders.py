"""A holder that a recovery has missed may have the only copy of a block that the catalog has forgotten."""

from __future__ import annotations

import numpy as np
import pytest

from harness import Answer, Cluster, Node, StartCluster, wait_for
from test_forgetful_catalog import SERIES, append_and_save, only_these_run, ready_times, restore, restore_unnoticed
from uploads import Noise, is_saved

NO_REPAIR = "--set", "repair_grace_s=600"


def put(cluster: Cluster, timestep: int, value: float) -> Answer:
    path = f"/v1/datasets/run/timesteps/{timestep}/blocks/0"
    return cluster.call("PUT", path, np.full(16**3, value, np.float32).tobytes())


def leave_the_last_copy_on_one_holder(cluster: Cluster) -> Node:
    """Of timestep 0. Its newest receipt is of timestep 1, which others have too. Timestep 2 is unsaved."""
    late, *emptied = cluster.holders[:3]
    assert cluster.call("PUT", "/v1/datasets/run", {**SERIES, "timesteps": 3, "times": [10, 20, 30]}).status < 300
    cluster.back_up(cluster.dir / "old.db")
    for timestep, holders in enumerate([[late, *emptied], [late, *cluster.holders[4:]]]):
        only_these_run(cluster, holders)
        wait_for(lambda timestep=timestep: is_saved(put(cluster, timestep, 10 + 10 * timestep).status), "the upload")
    for holder in emptied:
        holder.wipe()
    return late


@pytest.mark.parametrize("case", ["restored", "no receipts", "no sign", "drained"])
def test_a_timestep_of_which_a_recovery_found_nothing_comes_back_with_its_holder(
    start_cluster: StartCluster, case: str
) -> None:
    cluster = start_cluster(*NO_REPAIR)
    late = leave_the_last_copy_on_one_holder(cluster)
    (restore_unnoticed if case == "no sign" else restore)(cluster, cluster.holders[1:])
    if case == "no receipts":  # As for a copy that repair has made.
        next(late.dir.glob("*.receipts")).unlink()
    if case == "drained":
        cluster.run("drain", "--no-wait", late.id)
    cluster.run("recover")
    only_these_run(cluster, cluster.holders)
    assert put(cluster, 0, 99).status == 409
    assert ready_times(cluster) == [10, 20]


def test_the_director_looks_again_when_the_holder_is_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    leave_the_last_copy_on_one_holder(cluster)
    restore(cluster, cluster.holders[1:])
    cluster.run("recover")
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: ready_times(cluster) == [10, 20], "the block to come back")
    wait_for(lambda: cluster.gateways[0].log.read_text().count("recovery has recorded") >= 2, "the end of that run")
    only_these_run(cluster, cluster.holders[2:])
    assert is_saved(put(cluster, 2, 30).status)


def test_only_new_blocks_of_older_datasets_wait_for_the_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    late = leave_the_last_copy_on_one_holder(cluster)
    restore(cluster, cluster.holders[1:])
    assert put(cluster, 0, 99).status == 503
    assert f"until these are started or drained: {late.id}\n" in cluster.run("recover").stdout
    cluster.gateways[0].wipe()
    cluster.gateways[0].restart()
    only_these_run(cluster, cluster.holders[2:])  # The recovery has heard the second one.
    refused = put(cluster, 0, 99)
    assert refused.status == 503 and f"({late.id})" in refused.json()["message"]
    assert put(cluster, 1, 99).status == 409 and is_saved(put(cluster, 1, 20).status)
    Noise(cluster, side=1).put_all()
    cluster.run("drain", "--no-wait", late.id)
    assert is_saved(put(cluster, 2, 30).status)


def test_a_series_that_is_newer_than_the_loss_grows_without_the_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, cluster.holders[1:])
    cluster.run("recover")
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    append_and_save(cluster, 10)
    assert ready_times(cluster) == [10]


def test_a_catalog_that_has_lost_nothing_waits_for_no_holder(start_cluster: StartCluster) -> None:
    """It starts without two members, so the director runs a recovery too."""
    cluster = start_cluster(*NO_REPAIR)
    volume = Noise(cluster, side=2)
    assert is_saved(volume.put(0))
    for node in cluster.nodes:
        node.kill()
    for node in cluster.catalog[2:] + cluster.gateways:
        node.restart()
    only_these_run(cluster, cluster.holders[2:])
    assert is_saved(volume.put(1))
    assert "drained" not in cluster.run("recover", check=False).stdout
    volume.put_all().assert_reads_back()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="all that runs is as if nothing had been saved")
def test_other_bytes_are_refused_if_no_running_node_has_a_trace_of_the_block(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    restore_unnoticed(cluster, cluster.holders[3:])
    if is_saved(other.put(0)):
        pytest.fail("other bytes were saved")
