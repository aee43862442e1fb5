"""A holder that has been drained may be destroyed at any later time, also after a restore or a recovery."""

from __future__ import annotations

import pytest

from catalog_records import lose_catalog
from harness import Cluster, StartCluster, etcdctl, wait_for
from test_drain import start_from
from test_forgetful_catalog import only_these_run, restore
from test_record_copies import draining
from test_unheard_holders import NO_REPAIR, notes_as_drained
from uploads import Noise, block_bytes_on, copies_on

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

    def have_left() -> bool:
        assert [block_bytes_on(holder) for holder in heirs] == stored
        status = cluster.call("GET", "/v1/status")
        return status.status == 200 and [holder["copies"] for holder in status.json()["holders"]] == [0] * 3 + [216] * 3

    wait_for(have_left, "the record to name the heirs again")
    for holder in leavers:
        holder.wipe()
    noise.wait_until_whole()


@pytest.mark.parametrize("loss", ["restored", "founded again"])
def test_drained_holders_get_no_blocks_though_all_others_forget_their_drains(
    start_cluster: StartCluster, loss: str
) -> None:
    cluster = start_cluster(*NO_REPAIR)
    old, leavers = Noise(cluster, side=2).put_all(), cluster.holders[:3]
    cluster.back_up(cluster.dir / "old.db")
    for holder in leavers:
        cluster.run("drain", holder.id)
        wait_for(lambda holder=holder: notes_as_drained(holder, holder), "its own note")
    cluster.gateways[0].wipe()
    if loss == "restored":
        restore(cluster, cluster.holders)
    else:
        lose_catalog(cluster)
    cluster.run("recover")
    wait_for(lambda: draining(cluster) == ["h0", "h1", "h2"], "the drains")
    new = Noise(cluster, side=2, name="new").put_all()
    for holder in leavers:
        holder.wipe()
    for volume in old, new:
        volume.wait_until_whole()


def test_a_holders_word_brings_no_drain_back_beside_a_gateway_of_0_2_0(start_cluster: StartCluster) -> None:
    """The catalog is then just as that gateway's cancel would leave it."""
    cluster = start_cluster(*NO_REPAIR, holders=4)
    holder = cluster.holders[0]
    Noise(cluster, side=1).put_all()
    old_gateway = "put", "dlvr/1/live/directory/gateway/old", "http://127.0.0.1:1"
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("drain", holder.id)
    wait_for(lambda: notes_as_drained(holder, holder), "its own note")
    cluster.gateways[0].wipe()
    restore(cluster, cluster.holders[1:])
    cluster.gateways[0].kill()
    wait_for(lambda: etcdctl(cluster.catalog[0], *old_gateway).returncode == 0, "that gateway's record")
    cluster.gateways[0].restart()
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: not notes_as_drained(holder, holder), "its new list")
    cluster.run("recover", check=False)
    assert draining(cluster) == []


def restore_after_a_drain(cluster: Cluster, case: str) -> None:
    holder = cluster.holders[0]
    Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("drain", holder.id)
    wait_for(lambda: notes_as_drained(holder, holder), "its own note")
    if case == "cancelled":
        holder.kill()
        cluster.run("drain", "--cancel", holder.id)
    else:
        holder.wipe()
    cluster.gateways[0].wipe()
    restore(cluster, cluster.holders)
    cluster.run("recover")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only a holder's word about itself is taken")
def test_a_drain_is_remembered_though_its_holder_has_lost_its_disk(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    restore_after_a_drain(cluster, "wiped")
    if draining(cluster) != ["h0"]:
        pytest.fail("the drain is forgotten")


@pytest.mark.xfail(strict=False, raises=pytest.fail.Exception, reason="its holder tells of the drain")
def test_a_cancel_that_its_holder_missed_outlasts_a_restore(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    restore_after_a_drain(cluster, "cancelled")
    if draining(cluster):
        pytest.fail("the drain is back")
