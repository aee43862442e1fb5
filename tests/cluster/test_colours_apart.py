"""A holder is not to blame for colours that lie on others."""

from __future__ import annotations

import numpy as np

import dlvr
from harness import Cluster, Node, StartCluster, afresh
from test_cuts_and_surfaces import violations
from test_derived import loaded
from test_dialling_out import close_ports
from test_two_fields import VIEW, homes_of


def draw(cluster: Cluster) -> dlvr.Frame:
    request = afresh({"dataset": "density", "colour_by": "speed"} | VIEW)
    return dlvr.Frame(cluster.call("POST", "/v1/frames", request).body)


def blamed_for(block: int, frame: dlvr.Frame, cluster: Cluster) -> set[Node]:
    failures = [event for event in frame.manifest["events"] if event["kind"] == "failure"]
    return {cluster.node(event["holder"]) for event in failures if block in event["blocks"]}


def test_they_come_from_holders_with_no_port_and_only_those_are_blamed_once_down(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=12)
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


def test_they_come_in_full_over_links_that_need_many_seconds(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0")
    client, random = dlvr.Client.local(cluster.dir), np.random.default_rng(0)
    for name, absent in ("density", cluster.holders[:3]), ("speed", cluster.holders[3:]):
        for holder in absent:
            holder.kill()
        cluster.wait_until_serving()
        client.upload(name, random.uniform(0.5, 2, (128,) * 3).astype("f4"), block=128, progress=False)
        for holder in absent:
            holder.restart()
        cluster.wait_until_serving()
    cluster.down()
    cluster.up("--link-mbit", 4)
    request = {"dataset": "density", "colour_by": "speed", "width": 128, "limit_ms": 120_000, "full_detail": True}
    manifest = dlvr.Client.local(cluster.dir).render(request).manifest
    assert manifest["blocks"]["level"] == [0]
