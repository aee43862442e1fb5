"""A status is no older than what its gateway has seen, since scripts go on to the next disk or member at its word."""

from __future__ import annotations

import math

from harness import Cluster, Node, StartCluster, wait_for
from test_disks import flip_bits
from test_failing_disks import NO_REGIONS, packs
from uploads import Noise, director_of, status_of


def says_none_is_short(cluster: Cluster, gateway: int) -> bool:
    repair = status_of(cluster, gateway)["repair"]
    return repair["current"] and repair["blocks_short"] == 0


def start_two_gateways(start_cluster: StartCluster) -> tuple[Cluster, Noise, Node, int]:
    """Gives the director, and the other's number. Each holder has every block."""
    cluster = start_cluster(*NO_REGIONS, holders=3, gateways=2)
    noise, director = Noise(cluster, side=2).put_all(), director_of(cluster)
    other = 1 - cluster.gateways.index(director)
    wait_for(lambda: says_none_is_short(cluster, other), "the audits")
    return cluster, noise, director, other


def test_a_dead_directors_report_does_not_vouch_for_a_new_disk(start_cluster: StartCluster) -> None:
    cluster, noise, director, other = start_two_gateways(start_cluster)
    director.kill()
    for holder in cluster.holders:
        holder.wipe()
        holder.restart()
        cluster.wait_until_serving()
        alert = cluster.gateways[other].metrics()["dlvr_blocks_short"]
        assert alert > 0 or math.isnan(alert) or len(packs(holder)) > 0
        wait_for(lambda: says_none_is_short(cluster, other), "the repair")
        assert len(packs(holder)) > 0
    noise.assert_reads_back(gateway=other)


def test_a_dead_directors_report_does_not_vouch_for_copies_that_a_holder_has_since_lost(
    start_cluster: StartCluster,
) -> None:
    cluster, noise, director, other = start_two_gateways(start_cluster)
    for holder in cluster.holders:
        flip_bits(packs(holder), start=4000, step=1 << 30)
    director.kill()
    assert noise.get(0, other).status == 503
    assert not says_none_is_short(cluster, other)


def test_an_alert_is_not_0_once_its_gateway_has_seen_a_holder_die(start_cluster: StartCluster) -> None:
    cluster, _, director, other = start_two_gateways(start_cluster)
    director.kill()
    cluster.holders[0].kill()
    gateway = cluster.gateways[other]
    seen = wait_for(lambda: (now := gateway.metrics())['dlvr_holders{state="failed"}'] and now, "it", pause_s=0.001)
    assert seen["dlvr_blocks_short"] != 0


def test_a_member_votes_only_if_it_has_answered_since_the_call(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    for member in cluster.catalog[:3]:
        wait_for(lambda: "5 of 5 members vote" in cluster.run("status").stdout, "all to vote")
        member.kill()
        assert status_of(cluster)["catalog_members"][member.config["listen"]] == "down"
        member.restart()
