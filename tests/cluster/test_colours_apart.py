"""A holder is not to blame for colours that lie on others."""

from __future__ import annotations

import resource
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pytest

import dlvr
from harness import Cluster, Json, Node, StartCluster, afresh, manifest_of
from test_cuts_and_surfaces import violations
from test_derived import loaded
from test_dialling_out import close_ports
from test_part_time import declare
from test_two_fields import VIEW, homes_of
from test_unheard_holders import NO_REPAIR

FOG = {"scale": "linear", "unit_length": 32, "points": [[0, 1, 1, 1, 0.5]]}
IN_FULL = {"dataset": "density", "colour_by": "speed", "transfer": FOG, "limit_ms": 60_000, "full_detail": True}


def draw(cluster: Cluster) -> dlvr.Frame:
    request = afresh({"dataset": "density", "colour_by": "speed"} | VIEW)
    return dlvr.Frame(cluster.call("POST", "/v1/frames", request).body)


def blamed_for(block: int, frame: dlvr.Frame, cluster: Cluster) -> set[Node]:
    failures = [event for event in frame.manifest["events"] if event["kind"] == "failure"]
    return {cluster.node(event["holder"]) for event in failures if block in event["blocks"]}


def test_they_come_from_holders_with_no_port_and_only_those_are_blamed_once_down(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", *NO_REPAIR, holders=12)
    loaded(cluster, timesteps=2)
    visible = draw(cluster).manifest["blocks"]["id"]
    block = min(visible, key=lambda each: len(homes_of(cluster, "density", each) & homes_of(cluster, "speed", each)))
    lenders = homes_of(cluster, "speed", block)
    assert homes_of(cluster, "density", block) - lenders

    close_ports(cluster, list(lenders))
    frame = draw(cluster)
    assert set(frame.manifest["blocks"]["level"]) == {0} and violations(cluster, frame.png) == []

    for holder in lenders:
        holder.kill()
    cluster.wait_until_serving()
    frame = draw(cluster)
    assert blamed_for(block, frame, cluster) == lenders
    assert all(blamed_for(each, frame, cluster) <= lenders for each in visible)


def load_on(cluster: Cluster, name: str, homes: list[Node], side: int = 32) -> None:
    """One block of noise."""
    others = [holder for holder in cluster.holders if holder not in homes]
    for holder in others:
        holder.kill()
    cluster.wait_until_serving()
    values = np.random.default_rng(len(name)).uniform(0.5, 2, (side,) * 3).astype("f4")
    dlvr.Client.local(cluster.dir).upload(name, values, block=side, progress=False)
    for holder in others:
        holder.restart()
    cluster.wait_until_serving()


def packs_of(holder: Node) -> set[Path]:
    return set(holder.dir.rglob("*.blocks"))


def lose(cluster: Cluster, packs: dict[Node, set[Path]]) -> None:
    """All at once, or repair would copy them back."""
    for holder in packs:
        holder.kill()
    for holder, own in packs.items():
        assert own
        for pack in own:
            pack.unlink()
        holder.restart()
    cluster.wait_until_serving()


def manifest_in_full(cluster: Cluster, width: int = 64) -> Json:
    answer = cluster.call("POST", "/v1/frames", IN_FULL | {"width": width})
    assert answer.status == 200, answer
    return manifest_of(answer.body)


def test_they_come_in_full_over_links_that_need_many_seconds(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0")
    load_on(cluster, "density", cluster.holders[:3], 128)
    load_on(cluster, "speed", cluster.holders[3:], 128)
    cluster.down()
    cluster.up("--link-mbit", 4)
    request = {"dataset": "density", "colour_by": "speed", "width": 128, "limit_ms": 120_000, "full_detail": True}
    manifest = dlvr.Client.local(cluster.dir).render(request).manifest
    assert manifest["blocks"]["level"] == [0]


@pytest.mark.parametrize("lost", ["density", "speed"])
def test_a_field_that_live_holders_have_lost_is_their_failure_and_no_timeout(
    start_cluster: StartCluster, lost: str
) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", *NO_REPAIR)
    homes = {"density": cluster.holders[:3], "speed": cluster.holders[3:]}
    for name, holders in homes.items():
        load_on(cluster, name, holders)
    lose(cluster, {holder: packs_of(holder) for holder in homes[lost]})
    manifest = manifest_in_full(cluster)
    assert manifest["blocks"]["level"] == [-1]
    events = {(event["kind"], event["holder"]) for event in manifest["events"]}
    assert events == {("failure", holder.id) for holder in homes[lost]}


def test_holders_that_cannot_reach_them_have_failures_and_no_timeouts(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", *NO_REPAIR)
    load_on(cluster, "density", cluster.holders[:3])
    load_on(cluster, "speed", cluster.holders[3:])
    for holder in cluster.holders[1:5]:
        holder.kill()
    cluster.wait_until_serving()
    # The last lender keeps its connection to the gateway, and can neither take nor make another.
    resource.prlimit(cluster.holders[5].pid, resource.RLIMIT_NOFILE, (0, 0))
    manifest = manifest_in_full(cluster)
    assert manifest["blocks"]["level"] == [-1]
    events = {(event["kind"], event["holder"]) for event in manifest["events"]}
    assert events == {("failure", holder.id) for holder in cluster.holders[:3]}


def test_a_holder_that_has_lost_its_own_borrows_them(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", *NO_REPAIR)
    both = cluster.holders[2]
    load_on(cluster, "speed", cluster.holders[2:5])
    colours = packs_of(both)
    load_on(cluster, "density", cluster.holders[:3])
    for holder in cluster.holders[:2]:
        holder.kill()
    lose(cluster, {both: colours})
    assert manifest_in_full(cluster)["blocks"]["level"] == [0]


def test_no_work_is_handed_back_because_its_lender_is_busy(start_cluster: StartCluster) -> None:
    """It takes eight calls of one borrower at a time."""
    cluster = start_cluster("--set", "region_copies=0,0,0", "--set", "log_level=debug", *NO_REPAIR)
    load_on(cluster, "density", cluster.holders[:3])
    load_on(cluster, "speed", cluster.holders[3:])
    for holder in cluster.holders[1:5]:
        holder.kill()
    cluster.wait_until_serving()
    cluster.fault("slow", cluster.holders[5], 20)
    with ThreadPoolExecutor(24) as pool:
        manifests = list(pool.map(partial(manifest_in_full, cluster), range(32, 56)))
    assert [manifest["blocks"]["level"] for manifest in manifests] == [[0]] * 24
    assert cluster.holders[0].log.read_text().count("debug: declined") == 0


def test_both_fields_are_whole_at_night_though_their_steady_copies_lie_apart(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", *NO_REPAIR)
    steady = [cluster.holders[0], cluster.holders[5]]
    sleepers = cluster.holders[1:5]
    load_on(cluster, "density", cluster.holders[:3])
    load_on(cluster, "speed", cluster.holders[3:])
    declare(cluster, sleepers)
    close_ports(cluster, steady)
    for holder in sleepers:
        holder.kill()
    cluster.wait_until_serving()
    assert manifest_in_full(cluster)["blocks"]["level"] == [0]
    assert dlvr.Client.local(cluster.dir).statistics("density * speed", timestep=0).count == 32**3
