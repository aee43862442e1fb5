"""Revocations while some gateways run 0.2.0, and just after a restore."""

from __future__ import annotations

import contextlib
import time

import pytest

from harness import Cluster, Node, StartCluster, etcdctl, http_call, wait_for
from test_sessions import (
    restart_after_restore,
    restart_with_new_admin_token,
    revoke,
    sessions_on_record,
    status_for,
    token_known_everywhere,
)
from uploads import Noise, status_of

DIRECTORY = "dlvr/1/live/directory/"


def ask_etcd(cluster: Cluster, *arguments: str) -> str:
    def attempt():
        result = etcdctl(cluster.catalog[-1], *arguments)
        return result.returncode == 0 and result

    return wait_for(attempt, "etcd").stdout


def make_catalog_as_of_0_2_0(cluster: Cluster) -> None:
    """Kills the gateways, and removes the records that 0.2.0 lacks."""
    for gateway in cluster.gateways:
        gateway.kill()
    for table in "session/", "admin/", "identity":
        ask_etcd(cluster, "del", "--prefix", DIRECTORY + table)


def start(cluster: Cluster, gateway: Node) -> None:
    gateway.restart()
    wait_for(lambda: status_for(cluster.token, gateway) == 200, "the gateway")


def stand_in_for(cluster: Cluster, gateway: Node) -> list[str]:
    lines = ask_etcd(cluster, "get", "--write-out=fields", f"{DIRECTORY}session/{gateway.id}").splitlines()
    return [line for line in lines if line.startswith('"Value"')]


def test_revocations_wait_for_a_gateway_of_0_2_0_after_a_drain_too(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=5, gateways=3)
    upgraded, old, dead = cluster.gateways
    token_known_everywhere(cluster, "ada")
    make_catalog_as_of_0_2_0(cluster)
    start(cluster, upgraded)
    start(cluster, dead)
    dead.kill()  # The end of its session shows when the roll call is over.
    before, sessions = stand_in_for(cluster, old), set(wait_for(lambda: sessions_on_record(cluster), "the sessions"))
    assert cluster.call("PUT", f"/v1/holders/{cluster.holders[4].id}/drain").status == 200
    wait_for(lambda: set() < set(sessions_on_record(cluster)) < sessions, "the roll call")
    assert stand_in_for(cluster, old) == before
    for holder in cluster.holders[:3]:
        holder.kill()
    assert cluster.call("DELETE", "/v1/tokens/ada").json().get("reason") == "unsettled"


def test_no_revocation_waits_for_a_gateway_that_was_retired_through_0_2_0(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=4, gateways=3)
    first, last, retired = cluster.gateways
    token_known_everywhere(cluster, "ada")
    make_catalog_as_of_0_2_0(cluster)
    start(cluster, first)
    wait_for(lambda: stand_in_for(cluster, retired), "the stand-in")
    assert ask_etcd(cluster, "del", f"{DIRECTORY}gateway/{retired.id}").strip() == "1"
    start(cluster, last)
    wait_for(lambda: not stand_in_for(cluster, retired), "the stand-in to go")
    for holder in cluster.holders[:2]:
        holder.kill()
    assert revoke(cluster, "ada") == 200


@pytest.mark.xfail(strict=True, reason="a gateway replaces only the admin token that is on record under its own name")
def test_an_admin_token_that_is_replaced_at_an_upgrade_is_refused_by_all(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    first, second = cluster.gateways
    make_catalog_as_of_0_2_0(cluster)
    start(cluster, first)
    restart_with_new_admin_token(cluster, second)
    first.restart()
    assert wait_for(lambda: status_for(cluster.token, first), "the gateway with the old file") == 401


def test_a_back_up_of_0_2_0_lets_no_revoked_token_in_before_the_holders(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=3, gateways=2)
    absent, witness = cluster.gateways
    Noise(cluster, side=1).put_all()
    lost, kept = token_known_everywhere(cluster, "ada"), token_known_everywhere(cluster, "bob")
    make_catalog_as_of_0_2_0(cluster)
    cluster.back_up(cluster.dir / "old.db")
    start(cluster, witness)
    assert cluster.call("DELETE", "/v1/tokens/ada", gateway=1).status == 200
    for node in witness, *cluster.holders:
        node.kill()
    restart_after_restore(cluster, cluster.catalog)
    assert status_for(lost, absent) is None
    for holder in cluster.holders:
        holder.restart()
    assert wait_for(lambda: status_for(lost, absent), "an answer") == 401
    assert status_for(kept, absent) == 200


def restore_and_start_a_gateway_with_a_replaced_admin_token(start_cluster: StartCluster) -> Cluster:
    """The holders are left down."""
    cluster = start_cluster("--set", "repair_grace_s=600", holders=3, gateways=2)
    absent, witness = cluster.gateways
    token_known_everywhere(cluster, "ada")
    cluster.back_up(cluster.dir / "old.db")
    absent.kill()
    restart_with_new_admin_token(cluster, witness)
    # It returns once the holders have all lost tokens.
    assert cluster.call("DELETE", "/v1/tokens/ada", token="a-new-secret", gateway=1).status == 200
    for node in witness, *cluster.holders:
        node.kill()
    cluster.restore(cluster.dir / "old.db")
    for node in *cluster.catalog, absent:
        node.restart()
    wait_for(lambda: http_call(absent.url, "GET", "/v1/status", token=cluster.token).status in (200, 401), "its start")
    return cluster


def test_a_replaced_admin_token_makes_no_token_after_a_restore(start_cluster: StartCluster) -> None:
    cluster = restore_and_start_a_gateway_with_a_replaced_admin_token(start_cluster)
    with contextlib.suppress(ConnectionError):
        assert cluster.call("POST", "/v1/tokens", {"name": "thief", "rights": "admin"}).status == 401
    for holder in cluster.holders:
        holder.restart()
    wait_for(lambda: status_for(cluster.token, cluster.gateways[0]) == 401, "the holders' word")


@pytest.mark.xfail(strict=True, reason="the admin token does not wait for the holders' list of lost tokens")
def test_a_replaced_admin_token_is_refused_after_a_restore_before_the_holders(start_cluster: StartCluster) -> None:
    cluster = restore_and_start_a_gateway_with_a_replaced_admin_token(start_cluster)
    assert status_for(cluster.token, cluster.gateways[0]) in (401, None)


@pytest.mark.xfail(strict=True, reason="the roll call ends a session whose list lacks one holder that is up")
def test_a_gateway_without_the_catalog_serves_on_when_a_holder_returns(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4, gateways=2)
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


@pytest.mark.xfail(strict=True, reason="a gateway compares its count of a holder's drains with another catalog's")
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
