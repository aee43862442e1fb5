"""Revocations and drains after an upgrade or a restore."""

from __future__ import annotations

import time

from harness import Cluster, Node, StartCluster, etcdctl, wait_for
from test_sessions import (
    restart_after_restore,
    status_for,
    token_known_everywhere,
    wait_until_started,
)
from uploads import Noise, status_of

DIRECTORY = "dlvr/1/live/directory/"


def ask_etcd(cluster: Cluster, *arguments: str) -> str:
    def attempt():
        result = etcdctl(cluster.catalog[-1], *arguments)
        return result.returncode == 0 and result

    return wait_for(attempt, "etcd").stdout


def sessions_in(cluster: Cluster) -> list[str]:
    return ask_etcd(cluster, "get", "--prefix", "--keys-only", DIRECTORY + "session/").split()


def make_catalog_as_of_0_2_0(cluster: Cluster) -> None:
    """Kills the gateways, and removes the records that 0.2.0 lacks."""
    for gateway in cluster.gateways:
        gateway.kill()
    for table in "session/", "admin", "identity", "origin":
        ask_etcd(cluster, "del", "--prefix", DIRECTORY + table)


def start(cluster: Cluster, gateway: Node) -> None:
    gateway.restart()
    wait_until_started(cluster, gateway)


def wait_until_holders_know_each_other(cluster: Cluster) -> None:
    wait_for(lambda: all(any(holder.dir.rglob("holders")) for holder in cluster.holders), "the lists of holders")


def test_the_admin_token_recovers_a_lost_catalog_from_the_last_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    gateway, noise = cluster.gateways[0], Noise(cluster, side=1).put_all()
    voxels = noise.get(0).body
    wait_until_holders_know_each_other(cluster)
    for node in gateway, *cluster.holders:
        node.kill()
    for member in cluster.catalog:
        member.wipe()
    for node in *cluster.catalog, gateway, cluster.holders[0]:
        node.restart()
    cluster.wait_until_serving()
    cluster.list_holders()
    assert cluster.call("POST", "/v1/recovery").status < 300
    assert noise.get(0).status != 200, "the other two may know of its deletion"
    assert cluster.call("POST", "/v1/recovery/write-offs", {"holders": ["h1", "h2"]}).status == 200
    wait_for(lambda: noise.get(0).body == voxels, "the block")


def test_a_new_cluster_of_one_holder_takes_its_admin_token(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=1)
    assert Noise(cluster, side=1).put(0) == 503
    cluster.holders[0].kill()
    cluster.gateways[0].wipe()
    cluster.gateways[0].restart()
    assert wait_for(lambda: status_for(cluster.token, cluster.gateways[0]), "an answer") == 200


def test_the_operator_can_repair_a_restored_cluster_that_has_lost_most_holders(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=7)
    cluster.back_up(cluster.dir / "old.db")
    for holder in cluster.holders:
        holder.kill()
    restart_after_restore(cluster, cluster.catalog)
    assert cluster.call("GET", "/v1/status").status == 200
    for holder in cluster.holders[:3]:
        holder.restart()
    wait_for(lambda: status_for(cluster.token, cluster.gateways[0]) == 200, "the three holders")
    cluster.wait_until_serving()
    cluster.run("recover", "--write-off", "h3,h4,h5,h6", "--power-cut")


def test_a_gateway_without_the_catalog_serves_on_when_a_holder_returns(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=4, gateways=2)
    cut_off, drain = cluster.gateways[1], f"/v1/holders/{cluster.holders[3].id}/drain"
    assert cluster.call("PUT", drain).status == 200
    cut_off.keep_first("endpoints")
    cut_off.restart()
    token = token_known_everywhere(cluster, "ada")
    cluster.catalog[0].kill()
    wait_for(lambda: cluster.call("DELETE", drain).status == 200, "the holder's return")
    watch_until = time.monotonic() + 60  # The roll call comes after 10 s.
    while time.monotonic() < watch_until:
        assert status_for(token, cut_off) == 200
        time.sleep(0.5)
    cut_off.kill()
    wait_for(lambda: len(sessions_in(cluster)) == 1, "its end")


def test_a_gateway_without_the_catalog_hangs_up_when_holders_that_it_lacks_are_filled(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(holders=6, gateways=2)
    cut_off, drains = cluster.gateways[1], [f"/v1/holders/{holder.id}/drain" for holder in cluster.holders[3:]]
    for drain in drains:
        assert cluster.call("PUT", drain).status == 200
    Noise(cluster).put_all()
    cut_off.keep_first("endpoints")
    cut_off.restart()
    token = token_known_everywhere(cluster, "ada")
    cluster.catalog[0].kill()
    for drain in drains:
        wait_for(lambda drain=drain: cluster.call("DELETE", drain).status == 200, "the holder's return")
    wait_for(lambda: len(sessions_in(cluster)) == 1, "the end of its session")
    wait_for(lambda: status_for(token, cut_off) is None, "it to hang up")
    assert status_for(token, cluster.gateways[0]) == 200
    cluster.catalog[0].restart()
    wait_for(lambda: status_for(token, cut_off) == 200, "it to serve again")


def test_a_cancelled_drain_stays_out_of_a_catalog_that_was_founded_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4, gateways=2)
    (first, absent), drain = cluster.gateways, f"/v1/holders/{cluster.holders[0].id}/drain"
    assert cluster.call("PUT", drain, gateway=1).status == 200
    absent.kill()
    assert cluster.call("DELETE", drain).status == 200
    for node in first, *cluster.holders:
        node.kill()
    for member in cluster.catalog:
        member.wipe()
    for member in cluster.catalog:
        member.restart()
    start(cluster, first)
    for holder in cluster.holders:
        holder.restart()
    wait_for(lambda: len(status_of(cluster)["holders"]) == 4, "the holders")
    start(cluster, absent)
    assert [entry["name"] for entry in status_of(cluster)["holders"] if entry["draining"]] == []


def test_a_forgotten_drain_does_not_come_back_to_empty_a_group(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4, gateways=2)
    first, absent = cluster.gateways
    cluster.back_up(cluster.dir / "old.db")
    first.kill()
    assert cluster.call("PUT", "/v1/holders/h0/drain", gateway=1).status == 200
    absent.kill()
    restart_after_restore(cluster, cluster.catalog)
    cluster.wait_until_serving()
    wait_for(lambda: cluster.call("PUT", "/v1/holders/h3/drain").status == 200, "the drain of the group's other holder")
    start(cluster, absent)
    assert [entry["name"] for entry in status_of(cluster, gateway=1)["holders"] if entry["draining"]] == ["h3"]
