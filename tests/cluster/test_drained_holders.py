"""A holder that has been drained may be destroyed at any later time, also after a restore or a recovery."""

from __future__ import annotations

import shutil

import pytest

from catalog_records import lose_catalog
from harness import StartCluster, wait_for
from test_drain import start_from
from test_forgetful_catalog import only_these_run, put_images_back, restore, take_images
from test_unheard_holders import NO_REPAIR
from uploads import Noise, block_bytes_on, copies_on, drain_as_far_as_it_goes, move_copies_off, status_of

SMALL_CUBES = "--set", "region_copies=0,0,0", "--set", "cluster_edge=1"


def test_a_recovery_records_the_heirs_and_not_the_drained_holders(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*SMALL_CUBES, holders=3)
    leavers = cluster.holders
    cluster.back_up(cluster.dir / "old.db")
    noise = Noise(cluster, side=6).put_all()
    start_from(cluster, cluster.dir / "old.db")
    cluster.up("--holders", 6)
    for holder in leavers:
        cluster.run("drain", holder.id)
    cluster.run("recover")
    assert [copies_on(cluster, holder) for holder in leavers] == [0, 0, 0]
    for holder in leavers:
        holder.wipe()
    noise.wait_until_whole()


def test_a_recovery_records_no_holder_that_was_emptied_since_its_listing(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*SMALL_CUBES, holders=3)
    leaver, slow, _ = cluster.holders
    cluster.back_up(cluster.dir / "old.db")
    noise = Noise(cluster, side=6).put_all()
    cluster.up("--holders", 5)
    cluster.gateways[0].kill()
    cluster.restore(cluster.dir / "old.db")
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    cluster.wait_until_serving()
    cluster.fault("slow", slow, 1000)  # No sooner, or it could not even join.
    cluster.list_holders()
    wait_for(lambda: cluster.call("GET", "/v1/datasets/noise").status == 200, "the recovery to begin reading")
    cluster.run("drain", "--no-wait", slow.id)  # Or the other drain would wait to read its copies back.
    drain_as_far_as_it_goes(cluster, leaver)
    assert status_of(cluster)["blocks"] == 0
    cluster.fault("slow", slow, 1)
    recorded = wait_for(lambda: (status := status_of(cluster))["blocks"] and status, "the blocks", pause_s=0.005)
    assert [holder["copies"] for holder in recorded["holders"] if holder["name"] == leaver.id] == [0]
    cluster.run("drain", leaver.id)
    leaver.kill()
    leaver.wipe()
    noise.wait_until_whole()


def test_heirs_keep_their_copies_while_a_restored_catalog_names_the_drained_holders(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(*SMALL_CUBES, holders=3)
    leavers = cluster.holders
    noise = Noise(cluster, side=6).put_all()
    cluster.up("--holders", 6)
    heirs = cluster.holders[3:]
    cluster.back_up(cluster.dir / "old.db")
    for holder in leavers:
        holder.snapshot()  # So that they have not dropped their copies, however long the drains take.
    for holder in leavers:
        cluster.run("drain", holder.id)
    stored = [block_bytes_on(holder) for holder in heirs]

    for node in cluster.catalog + cluster.gateways:
        node.kill()
    cluster.restore(cluster.dir / "old.db")
    for holder in leavers:
        holder.roll_back()
    for node in leavers + cluster.catalog + cluster.gateways:
        node.restart()
    cluster.list_holders()

    def have_left() -> bool:
        assert [block_bytes_on(holder) for holder in heirs] == stored
        status = cluster.call("GET", "/v1/status")
        return status.status == 200 and [holder["copies"] for holder in status.json()["holders"]] == [0] * 3 + [216] * 3

    wait_for(have_left, "the record to name the heirs again")
    for holder in leavers:
        holder.wipe()
    noise.wait_until_whole()


@pytest.mark.parametrize("loss", ["restored", "founded again", "old images"])
def test_drained_holders_get_no_blocks_though_all_others_forget_their_drains(
    start_cluster: StartCluster, loss: str
) -> None:
    cluster = start_cluster(*NO_REPAIR)
    old, leavers = Noise(cluster, side=2).put_all(), cluster.holders[:3]
    cluster.back_up(cluster.dir / "old.db")
    take_images(cluster)
    for holder in leavers:
        cluster.run("drain", holder.id)
    cluster.gateways[0].wipe()
    if loss == "restored":
        restore(cluster, cluster.holders)
    elif loss == "old images":
        put_images_back(cluster, cluster.holders)
    else:
        lose_catalog(cluster)
    cluster.run("recover")
    new = Noise(cluster, side=2, name="new").put_all()
    assert not any(leaver in new.holders(block) for leaver in leavers for block in new.blocks)
    wait_for(lambda: cluster.revoked() == ["h0", "h1", "h2"], "their copies to go off the record")
    for holder in leavers:
        holder.wipe()
    for volume in old, new:
        volume.wait_until_whole()


@pytest.mark.parametrize("case", ["wiped", "down", "cancelled once"])
def test_a_drain_outlasts_a_restore_though_its_holder_cannot_tell_of_it(start_cluster: StartCluster, case: str) -> None:
    cluster = start_cluster(*NO_REPAIR, *SMALL_CUBES, holders=4)
    leaver = cluster.holders[0]
    Noise(cluster, side=1).put_all()
    if case == "cancelled once":
        cluster.run("drain", "--no-wait", leaver.id)
        cluster.run("drain", "--cancel", leaver.id)
    cluster.back_up(cluster.dir / "old.db")
    if case == "down":
        leaver.kill()
    cluster.run("drain", leaver.id)
    if case == "wiped":
        leaver.wipe()
    cluster.gateways[0].wipe()
    restore(cluster, cluster.holders)
    cluster.run("recover")
    new = Noise(cluster, name="new").put_all()
    assert not any(leaver in new.holders(block) for block in new.blocks)
    wait_for(lambda: cluster.revoked() == [leaver.id], "its copies to go off the record")


def test_a_cancel_that_its_holder_missed_outlasts_a_restore(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    holder = cluster.holders[0]
    Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    note = holder.dir / "holders"
    before = wait_for(note.read_bytes, "its list of holders")
    move_copies_off(cluster, holder)
    wait_for(lambda: note.read_bytes() != before, "it to hear of its drain")
    holder.kill()
    cluster.run("drain", "--cancel", holder.id)
    cluster.gateways[0].wipe()
    restore(cluster, cluster.holders)
    cluster.run("recover")
    assert not any(entry["draining"] for entry in status_of(cluster)["holders"])


def test_a_drained_machine_returns_only_under_a_new_name(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*SMALL_CUBES, holders=5)
    drained, renamed = cluster.holders[3:]
    renamed.wipe()
    old = Noise(cluster).put_all()
    cluster.run("drain", drained.id)
    refused = cluster.run("drain", "--cancel", drained.id, check=False)
    assert refused.returncode == 1 and "new name" in refused.stderr
    assert cluster.run("drain", drained.id).stderr == "", "there is nothing left to check"
    shutil.copytree(drained.dir, renamed.dir, dirs_exist_ok=True)
    assert "4 of 5 holders" not in cluster.run("up").stderr
    new = Noise(cluster, name="new").put_all()
    assert copies_on(cluster, drained) == 0 < copies_on(cluster, renamed)
    for volume in old, new:
        volume.wait_until_whole()


def test_a_drain_is_done_only_once_most_holders_keep_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    only_these_run(cluster, cluster.holders[:4])
    cluster.run("drain", "--no-wait", "h0")
    progress = cluster.call("POST", "/v1/holders/h0/drain/check").json()
    assert not progress["done"] and "most holders" in progress["remark"]
    cluster.node("h4").restart()
    assert "can be switched off" in cluster.run("drain", "h0").stdout
