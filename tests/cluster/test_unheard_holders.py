"""A holder that a recovery has missed may have the only copy of a block that the catalog has forgotten."""

from __future__ import annotations

import numpy as np
import pytest

from catalog_records import LOST, lose_catalog, records
from harness import Answer, Cluster, Node, StartCluster, wait_for
from test_forgetful_catalog import (
    SERIES,
    append,
    append_and_save,
    is_refused_as_sealed,
    only_these_run,
    pass_images_off_as_a_power_cut,
    put_images_back,
    ready_times,
    restore,
    take_images,
)
from test_recovery import write_off
from uploads import Noise, is_saved, status_of

NO_REPAIR = "--set", "repair_grace_s=600"


def put(cluster: Cluster, timestep: int, value: float) -> Answer:
    path = f"/v1/datasets/run/timesteps/{timestep}/blocks/0"
    return cluster.call("PUT", path, np.full(16**3, value, np.float32).tobytes())


def leave_the_last_copy_on_one_holder(cluster: Cluster) -> Node:
    """Of timestep 0. Its newest receipt is of timestep 1, which others have too. Timestep 2 is unsaved."""
    late, *emptied = cluster.holders[:3]
    assert cluster.call("PUT", "/v1/datasets/run", {**SERIES, "timesteps": 3, "times": [10, 20, 30]}).status < 300
    cluster.back_up(cluster.dir / "old.db")
    take_images(cluster)
    for timestep, holders in enumerate([[late, *emptied], [late, *cluster.holders[4:]]]):
        only_these_run(cluster, holders)
        wait_for(lambda timestep=timestep: is_saved(put(cluster, timestep, 10 + 10 * timestep).status), "the upload")
    for holder in emptied:
        holder.wipe()
    return late


@pytest.mark.parametrize("case", ["restored", "no receipts", "no sign", "written off", "written off, no receipts"])
def test_a_timestep_of_which_a_recovery_found_nothing_comes_back_with_its_holder(
    start_cluster: StartCluster, case: str
) -> None:
    cluster = start_cluster(*NO_REPAIR)
    late = leave_the_last_copy_on_one_holder(cluster)
    (put_images_back if case == "no sign" else restore)(cluster, cluster.holders[1:])
    if "no receipts" in case:  # As for a copy that repair has made.
        next(late.dir.glob("*.receipts")).unlink()
    if "written off" in case:
        write_off(cluster, [late])
    assert cluster.run("recover", check=False).returncode == (0 if "written off" in case else 3)
    only_these_run(cluster, cluster.holders)
    assert put(cluster, 0, 99).status == 409
    assert ready_times(cluster) == [10, 20]


def test_the_director_looks_again_when_the_holder_is_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    leave_the_last_copy_on_one_holder(cluster)
    restore(cluster, cluster.holders[1:])
    assert cluster.run("recover", check=False).returncode == 3
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: not status_of(cluster)["recovering"], "the recovery to end by itself")
    assert ready_times(cluster) == [10, 20]


def test_the_catalog_is_recovering_until_the_holder_is_written_off(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    only_these_run(cluster, cluster.holders[3:])
    known = Noise(cluster, side=1, name="known").put_all()
    late = leave_the_last_copy_on_one_holder(cluster)
    restore(cluster, cluster.holders[1:])
    assert known.frame().json()["reason"] == "not_recovered"
    assert put(cluster, 0, 99).status == 503
    for command in "recover", "status":
        said = cluster.run(command, check=False).stdout
        assert "recovering" in said and f"`dlvr recover --write-off {late.id}`" in said
    cluster.gateways[0].wipe()
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    refused = put(cluster, 0, 99)
    assert (refused.status, refused.json()["reason"]) == (503, "recovering")
    assert f"--write-off {late.id}`" in refused.json()["message"]
    assert append(cluster, 40).json()["reason"] == "recovering"
    status = status_of(cluster)
    assert (status["recovering"], status["awaited_holders"], status["repair"]["current"]) == (True, [late.id], False)
    unknown = "nameless", "run/timesteps/3", "run/timesteps/0/blocks/0", "run/timesteps/0/blocks/0/holders"
    answers = [cluster.call("GET", f"/v1/datasets/{path}") for path in (*unknown, "run/timesteps/0/voxels")]
    answers += [cluster.call("POST", "/v1/frames", known.request() | {"dataset": name}) for name in ("run", "nameless")]
    assert {(answer.status, answer.json()["reason"]) for answer in answers} == {(409, "not_recovered")}
    assert cluster.call("PUT", "/v1/datasets/newer", SERIES).json()["reason"] == "recovering"

    assert "no holder is named h9" in cluster.run("recover", "--write-off", "h0,h9", check=False).stderr
    assert status_of(cluster)["recovering"]
    cluster.run("recover", "--write-off", late.id)
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    assert put(cluster, 1, 99).status == 409 and is_saved(put(cluster, 1, 20).status)
    assert is_refused_as_sealed(put(cluster, 2, 30)) and known.draws_whole()
    assert cluster.call("GET", "/v1/datasets/nameless").status == 404


def test_a_series_that_is_newer_than_the_loss_grows_without_the_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, cluster.holders[1:])
    write_off(cluster, cluster.holders[:1])
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    append_and_save(cluster, 10)
    assert ready_times(cluster) == [10]


def test_a_catalog_that_has_lost_nothing_waits_for_no_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    volume = Noise(cluster, side=2)
    assert is_saved(volume.put(0))
    for node in cluster.nodes:
        node.kill()
    for node in cluster.catalog[2:] + cluster.gateways:
        node.restart()
    only_these_run(cluster, cluster.holders[2:])
    assert is_saved(volume.put(1))
    assert "recovering" not in cluster.run("recover", check=False).stdout
    volume.put_all().assert_reads_back()


@pytest.mark.parametrize(("holders", "left"), [(7, "with the power"), (6, "long before")])
def test_after_a_power_cut_holders_of_three_groups_are_given_up_only_on_the_operators_word(
    start_cluster: StartCluster, holders: int, left: str
) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", holders=holders)
    volume, whole = Noise(cluster, side=2), Noise(cluster, name="whole").put_all()
    for holder in cluster.holders[:3] if left == "long before" else []:
        holder.kill()
        whole.wait_until_whole()
    for node in cluster.nodes:
        node.kill()
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    only_these_run(cluster, cluster.holders[3:])
    wait_for(lambda: whole.frame().status == 200, "a frame")
    newer = Noise(cluster, side=1, name="newer")
    assert (volume.put(0), newer.put(0)) == (503, 503)
    write_off(cluster, cluster.holders[:3], "--power-cut")
    newer.put_all()
    assert is_saved(volume.put(0)) and not status_of(cluster)["recovering"]


def leave_copies_without_receipts(cluster: Cluster, volume: Noise) -> None:
    """On the first three holders, as a refused upload would, or release 0.2.0. The next three then run."""
    only_these_run(cluster, cluster.holders[:3])
    cluster.back_up(cluster.dir / "old.db")
    take_images(cluster)
    volume.put_all()
    for holder in cluster.holders[:3]:
        holder.kill()
        for receipts in holder.dir.glob("*.receipts"):
            receipts.unlink()
    pass_images_off_as_a_power_cut(cluster, cluster.holders[3:6])


def test_a_recovery_takes_no_refused_upload_while_the_saved_block_may_be_away(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    refused, saved = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    leave_copies_without_receipts(cluster, refused)
    saved.put_all()
    cluster.holders[3].wipe()
    restore(cluster, cluster.holders[:4])
    done = cluster.run("recover", check=False)
    assert (saved.get(0).status, refused.put(0)) == (409, 503)
    assert done.returncode == 3 and "--write-off h4,h5`" in done.stdout
    assert "started or revoked: h4, h5" in write_off(cluster, cluster.holders[4:])
    assert (saved.get(0).status, refused.put(0)) == (404, 409)
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: saved.get(0).status == 200, "the block")
    saved.assert_reads_back()


def test_a_block_without_a_receipt_needs_the_admins_choice_while_a_holder_is_written_off(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    leave_copies_without_receipts(cluster, saved)
    restore(cluster, cluster.holders[1:])
    cluster.run("recover", check=False)
    assert not is_saved(other.put(0))
    write_off(cluster, cluster.holders[:1])
    assert (other.put(0), saved.get(0).status) == (409, 404)
    cluster.run("recover", "--prefer", "h1")
    saved.assert_reads_back()


def test_a_block_without_a_receipt_comes_back_though_one_of_three_groups_is_gone(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved = Noise(cluster, side=1)
    leave_copies_without_receipts(cluster, saved)
    restore(cluster, [holder for holder in cluster.holders if holder.group != "g2"])
    assert "started or revoked: h2, h5" in write_off(cluster, cluster.holders[2::3])
    for name in "h2", "h5":
        cluster.run("keys revoke", name)
    cluster.run("recover")
    saved.assert_reads_back()


def test_a_refused_upload_stays_out_though_the_saved_blocks_third_holder_has_an_old_disk(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(*NO_REPAIR)
    refused, saved = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    old, *away = cluster.holders[3:]
    leave_copies_without_receipts(cluster, refused)
    old.snapshot()
    saved.put_all()
    old.roll_back()
    restore(cluster, cluster.holders[:4])
    for _ in range(2):
        write_off(cluster, away)
        assert saved.get(0).status == 404
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: saved.get(0).status == 200, "the block")
    saved.assert_reads_back()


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
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    assert put(cluster, 0, 99).status == 503
    assert LOST in records(cluster.catalog[0], LOST)


@pytest.mark.parametrize("witness", ["block", "timestep", "dataset"])
def test_the_first_upload_heeds_the_receipt_of_another_dataset(start_cluster: StartCluster, witness: str) -> None:
    """The catalog has forgotten a block of that dataset, a whole timestep, or the dataset itself."""
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    if witness != "dataset":
        assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    only_these_run(cluster, cluster.holders[3:])
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    if witness == "timestep":
        append_and_save(cluster, 10)
    else:
        assert is_saved(put(cluster, 0, 10).status)
    put_images_back(cluster, [])
    only_these_run(cluster, cluster.holders[3:])
    assert other.put(0) == 503
    assert LOST in records(cluster.catalog[0], LOST)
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
    assert f"--write-off {leaving.id}`" in cluster.run("recover", check=False).stdout
    assert other.put(0) == 503
    write_off(cluster, [leaving])
    assert other.put(0) == 409


def test_a_drain_writes_off_no_absent_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    absent, *others = cluster.holders
    Noise(cluster, side=1).put_all()
    only_these_run(cluster, others)
    cluster.run("drain", "--no-wait", absent.id)
    Noise(cluster, side=1, name="has-the-notes-sent")
    lose_catalog(cluster)
    assert f"--write-off {absent.id}" in cluster.run("recover", check=False).stdout


@pytest.mark.parametrize("holders", [6, 9])
def test_other_bytes_are_refused_if_no_running_node_has_a_trace_of_the_block(
    start_cluster: StartCluster, holders: int
) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=holders)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    put_images_back(cluster, cluster.holders[3:])
    assert other.put(0) == 503
    assert "--power-cut" in write_off(cluster, cluster.holders[:3])
    assert other.put(0) == 503
    only_these_run(cluster, cluster.holders)
    assert other.put(0) == 409
    saved.assert_reads_back()
