"""A holder that a recovery has missed may have the only copy of a block that the catalog has forgotten."""

from __future__ import annotations

import numpy as np
import pytest

from catalog_records import lose_catalog
from harness import Answer, Cluster, Node, StartCluster, etcdctl, wait_for
from test_forgetful_catalog import (
    SERIES,
    UNSURE,
    append_and_save,
    only_these_run,
    ready_times,
    restore,
    restore_unnoticed,
)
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


def leave_copies_without_receipts(cluster: Cluster, volume: Noise) -> None:
    """On the first three holders, as a refused upload would, or release 0.2.0. The next three then run."""
    only_these_run(cluster, cluster.holders[:3])
    cluster.back_up(cluster.dir / "old.db")
    volume.put_all()
    for holder in cluster.holders[:3]:
        holder.kill()
        for receipts in holder.dir.glob("*.receipts"):
            receipts.unlink()
    restore_unnoticed(cluster, cluster.holders[3:6])


def test_a_recovery_takes_no_refused_upload_while_the_saved_block_may_be_away(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    refused, saved = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    leave_copies_without_receipts(cluster, refused)
    saved.put_all()
    cluster.holders[3].wipe()
    restore(cluster, cluster.holders[:4])
    done = cluster.run("recover", check=False)
    assert (saved.get(0).status, refused.put(0)) == (404, 503)
    assert done.returncode == 3 and "started or drained: h4, h5" in done.stdout
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: saved.get(0).status == 200, "the block")
    saved.assert_reads_back()


def test_a_block_without_a_receipt_comes_back_once_the_absent_holder_is_drained(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    leave_copies_without_receipts(cluster, saved)
    restore(cluster, cluster.holders[1:])
    cluster.run("recover", check=False)
    assert not is_saved(other.put(0))
    cluster.run("drain", "--no-wait", "h0")
    assert other.put(0) == 409
    saved.assert_reads_back()


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="the last holder of a third group cannot be drained"
)
def test_a_block_without_a_receipt_comes_back_though_one_of_three_groups_is_gone(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved = Noise(cluster, side=1)
    leave_copies_without_receipts(cluster, saved)
    restore(cluster, [holder for holder in cluster.holders if holder.group != "g2"])
    for name in "h2", "h5":
        cluster.run("drain", "--no-wait", name, check=False)
    cluster.run("recover", check=False)
    if saved.get(0).status != 200:
        pytest.fail("the block is kept back")


def test_a_block_that_repair_has_moved_beats_a_refused_upload(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=10)  # Most of those that stay are up, so drains can end.
    refused, saved = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    leave_copies_without_receipts(cluster, refused)
    saved.put_all()
    only_these_run(cluster, cluster.holders[3:])
    for holder in cluster.holders[3:6]:
        cluster.run("drain", holder.id)
    restore(cluster, cluster.holders[:3] + cluster.holders[6:])
    cluster.run("recover", check=False)
    saved.assert_reads_back()


@pytest.mark.parametrize("witness", ["run", "other"])
def test_the_first_upload_heeds_the_receipt_of_another_timestep(start_cluster: StartCluster, witness: str) -> None:
    """The members and the gateway go back to copies of their folders, and the block's holders are merely down."""
    cluster = start_cluster(*NO_REPAIR)
    assert cluster.call("PUT", "/v1/datasets/run", {**SERIES, "timesteps": 2, "times": [10, 20]}).status < 300
    other = Noise(cluster, side=1, name="other")
    for node in cluster.catalog + cluster.gateways:
        node.snapshot()
    only_these_run(cluster, cluster.holders[:3])
    assert is_saved(put(cluster, 0, 10).status)
    only_these_run(cluster, cluster.holders[3:])
    assert is_saved(put(cluster, 1, 20).status if witness == "run" else other.put(0))
    for node in cluster.gateways + cluster.catalog:
        node.roll_back()
    for member in cluster.catalog:
        member.restart()
    wait_for(lambda: etcdctl(cluster.catalog[0], "get", "--keys-only", UNSURE).stdout, "the members' mark")
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    assert put(cluster, 0, 99).status == 503


def put_off_audits(cluster: Cluster) -> None:
    """For the 10 s that the gateway takes to depose another director."""
    director = "put", "dlvr/1/live/directory/director", "absent"
    wait_for(lambda: etcdctl(cluster.catalog[0], *director).returncode == 0, "another director")


@pytest.mark.parametrize("witness", ["block", "timestep", "dataset"])
def test_the_first_upload_heeds_the_receipt_of_another_dataset(start_cluster: StartCluster, witness: str) -> None:
    """The catalog has forgotten a block of that dataset, a whole timestep, or the dataset itself."""
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    if witness != "dataset":
        assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    only_these_run(cluster, cluster.holders[3:])
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    if witness == "timestep":
        append_and_save(cluster, 10)
    else:
        assert is_saved(put(cluster, 0, 10).status)
    restore_unnoticed(cluster, [])
    put_off_audits(cluster)
    only_these_run(cluster, cluster.holders[3:])
    assert other.put(0) == 503
    only_these_run(cluster, cluster.holders)
    assert other.put(0) == 409
    saved.assert_reads_back()


def test_an_upload_finds_a_block_on_a_disk_that_has_just_come_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    late = leave_the_last_copy_on_one_holder(cluster)
    late.snapshot()
    late.wipe()
    restore(cluster, cluster.holders)
    cluster.run("recover")
    put_off_audits(cluster)
    late.roll_back()
    only_these_run(cluster, cluster.holders)
    assert put(cluster, 0, 99).status == 409
    assert ready_times(cluster) == [10, 20]


def test_an_upload_reads_the_receipts_of_a_holder_that_stalled_at_the_first_try(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    late, *emptied = cluster.holders[:3]
    saved, other = Noise(cluster, side=2, seed=1), Noise(cluster, side=2, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    for block, holders in enumerate([[late, *emptied], [late, *cluster.holders[4:]]]):
        only_these_run(cluster, holders)
        wait_for(lambda block=block: is_saved(saved.put(block)), "the upload")
    late.snapshot()
    for holder in late, *emptied:
        holder.wipe()
    restore(cluster, cluster.holders)
    cluster.run("recover", check=False)
    put_off_audits(cluster)
    late.roll_back()
    only_these_run(cluster, cluster.holders)
    late.pause()
    saved.put(2)
    late.resume()
    cluster.wait_until_serving()
    assert wait_for(lambda: (status := other.put(0)) != 503 and status, "a verdict") == 409
    saved.assert_reads_back([0, 1])


def test_a_block_comes_back_with_a_disk_that_the_recovery_has_not_seen(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    late = leave_the_last_copy_on_one_holder(cluster)
    late.snapshot()
    late.wipe()
    restore(cluster, cluster.holders)
    cluster.run("recover")
    late.roll_back()
    late.restart()
    wait_for(lambda: ready_times(cluster) == [10, 20], "the block to come back")


def notes_as_drained(holder: Node, drained: Node) -> bool:
    """With a drain that has ended."""
    note, draining = (holder.dir / "holders").read_bytes(), drained.config["listen"].encode() + b"\x20\x01"
    return draining in note and draining + b"\x28\x01" not in note


@pytest.mark.parametrize("loss", ["restored", "founded again"])
def test_a_recovery_waits_for_a_holder_whose_drain_had_not_ended(start_cluster: StartCluster, loss: str) -> None:
    cluster = start_cluster(*NO_REPAIR)
    emptied, leaving, others = cluster.holders[0], cluster.holders[1], cluster.holders[2:]
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    only_these_run(cluster, cluster.holders)
    cluster.run("drain", "--no-wait", leaving.id)
    cluster.run("drain", emptied.id)
    wait_for(lambda: all(notes_as_drained(holder, emptied) for holder in others), "the notes")
    if loss == "restored":
        restore(cluster, others)
    else:
        only_these_run(cluster, others)
        lose_catalog(cluster)
    assert f"started or drained: {leaving.id}\n" in cluster.run("recover", check=False).stdout
    assert other.put(0) == 409
    cluster.run("drain", "--no-wait", leaving.id)
    assert "started or drained" not in cluster.run("recover", check=False).stdout


def test_a_stale_note_of_a_drain_hides_no_absent_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    absent, stale, aware = cluster.holders[0], cluster.holders[3], cluster.holders[4]
    Noise(cluster, side=1).put_all()
    only_these_run(cluster, cluster.holders[1:])
    cluster.run("drain", "--no-wait", absent.id)
    wait_for(lambda: notes_as_drained(stale, absent) and notes_as_drained(aware, absent), "the notes of the drain")
    stale.kill()
    cluster.run("drain", "--cancel", absent.id)
    wait_for(lambda: not notes_as_drained(aware, absent), "the note of its end")
    for node in absent, *cluster.gateways:
        node.kill()
    stale.restart()
    lose_catalog(cluster)
    assert f"started or drained: {absent.id}" in cluster.run("recover", check=False).stdout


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
