"""A holder is not to blame for colours that lie on others."""

from __future__ import annotations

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
