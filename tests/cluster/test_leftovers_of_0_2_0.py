"""An upgraded cluster with what 0.2.0 has left: a back-up, and holders that are long gone."""

from __future__ import annotations

import time

from catalog_records import HOMES, LOST, records
from harness import Cluster, StartCluster, wait_for
from test_forgetful_catalog import only_these_run
from test_recovery import write_off
from test_revocations_at_upgrades import ask_etcd, make_catalog_as_of_0_2_0, start
from test_sessions import revoke, status_for, token_known_everywhere
from uploads import Noise, status_of


def restore_members(cluster: Cluster) -> None:
    cluster.restore(cluster.dir / "old.db")
    for member in cluster.catalog:
        member.restart()
    wait_for(lambda: LOST in records(cluster.catalog[0], LOST), "the members' mark")


def test_other_bytes_are_refused_after_a_restore_that_no_gateway_can_notice(start_cluster: StartCluster) -> None:
    """The block has no receipts, as if 0.2.0 had saved it, and one of its holders is late."""
    cluster = start_cluster(holders=4, groups=4)
    saved, gateway = Noise(cluster, side=1, seed=1), cluster.gateways[0]
    make_catalog_as_of_0_2_0(cluster)
    cluster.back_up(cluster.dir / "old.db")
    start(cluster, gateway)
    cluster.wait_until_serving()
    late = saved.put_all().holders(0)[0]
    gateway.wipe()
    for holder in cluster.holders:
        holder.kill()
        for receipts in holder.dir.glob("*.receipts"):
            receipts.unlink()
    restore_members(cluster)
    gateway.restart()
    only_these_run(cluster, [holder for holder in cluster.holders if holder != late])
    cluster.list_holders()
    assert saved.put(0) == 503
    only_these_run(cluster, cluster.holders)
    assert Noise(cluster, side=1, seed=2).put(0) == 409
    saved.assert_reads_back()


def test_a_gateway_with_an_empty_disk_takes_no_revoked_token_after_such_a_restore(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=3)
    gateway = cluster.gateways[0]
    lost = token_known_everywhere(cluster, "ada")
    make_catalog_as_of_0_2_0(cluster)
    cluster.back_up(cluster.dir / "old.db")
    start(cluster, gateway)
    cluster.wait_until_serving()
    assert revoke(cluster, "ada") == 200
    gateway.wipe()
    for holder in cluster.holders:
        holder.kill()
    restore_members(cluster)
    start(cluster, gateway)
    assert status_for(lost, gateway) == 401
    for holder in cluster.holders:
        holder.restart()
    assert wait_for(lambda: status_for(lost, gateway), "an answer") == 401


def test_the_directors_recovery_goes_on_without_holders_that_are_long_gone(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=6)
    gateway, gone = cluster.gateways[0], cluster.holders[:3]
    only_these_run(cluster, cluster.holders[3:])
    wait_for(lambda: gateway.metrics()['dlvr_holders{state="failed"}'] == 3, "three holders to be down")
    noise = Noise(cluster, side=2).put_all()
    make_catalog_as_of_0_2_0(cluster)
    ask_etcd(cluster, "del", "--prefix", HOMES)
    start(cluster, gateway)
    wait_for(lambda: cluster.call("GET", "/v1/datasets/noise").json().get("ready"), "the blocks to come back")
    noise.assert_reads_back()

    def has_rested() -> bool:
        passes = gateway.metrics()["dlvr_recovery_passes_total"]
        time.sleep(7)  # A pass that has failed is repeated after 5 s.
        return gateway.metrics()["dlvr_recovery_passes_total"] == passes

    wait_for(has_rested, "the gateway to stop trying")
    assert status_of(cluster)["awaited_holders"] == ["h0", "h1", "h2"], "they may have more"
    write_off(cluster, gone)
    assert not status_of(cluster)["recovering"]
