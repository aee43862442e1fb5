"""A node that is told to stop first finishes the frames that it has, and a gateway remembers the regions."""

from __future__ import annotations

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, Node, StartCluster, afresh, http_call, manifest_of, wait_for
from recording import User
from uploads import status_of

VIEW = {"dataset": "nova", "limit_ms": 1500, "width": 512, "height": 512}


def busy_cluster(start_cluster: StartCluster) -> Cluster:
    """A frame takes most of its limit there."""
    cluster = start_cluster()
    cluster.run("synth", "--dataset", "nova", "--shape", 256, "--block", 32)
    for holder in cluster.holders:
        cluster.fault("slow", holder, 40)
    cluster.call("POST", "/v1/frames", VIEW | {"limit_ms": 4000})  # The gateway learns how slow they are.
    return cluster


def stop(node: Node) -> None:
    os.kill(node.pid, signal.SIGTERM)
    wait_for(lambda: not node.running, f"{node} to stop")


@pytest.mark.timed
def test_a_holder_draws_what_it_has_accepted(start_cluster: StartCluster) -> None:
    cluster = busy_cluster(start_cluster)
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(cluster.call, "POST", "/v1/frames", afresh(VIEW))

        def busy_holders() -> list[Node]:
            assert not answer.done()
            return [holder for holder in cluster.holders if holder.metrics()["dlvr_holder_backlog_seconds"] > 0.1]

        leaver = wait_for(busy_holders, "a holder with work", pause_s=0)[0]
        stop(leaver)
    events = manifest_of(answer.result().body)["events"]
    assert [event for event in events if (event["kind"], event["holder"]) == ("failure", leaver.id)] == []


@pytest.mark.timed
def test_a_gateway_answers_the_requests_that_it_has_and_hangs_up_on_new_ones(start_cluster: StartCluster) -> None:
    cluster = busy_cluster(start_cluster)
    gateway = cluster.gateways[0]
    user = User(gateway, cluster.token)  # The gateway closes it.
    with ThreadPoolExecutor() as pool:
        streamed = user.send(afresh(VIEW))
        posted = pool.submit(cluster.call, "POST", "/v1/frames", afresh(VIEW))
        wait_for(lambda: gateway.metrics()["dlvr_frames_under_way"] == 2, "both frames", pause_s=0)
        os.kill(gateway.pid, signal.SIGTERM)
        wait_for(lambda: not gateway.running or http_call(gateway.status_url, "GET", "/healthz").status == 503, "503")
        with pytest.raises(ConnectionError):
            cluster.call("POST", "/v1/frames", afresh(VIEW))
        assert posted.result().status == 200
    user.wait_for_endings()
    assert streamed.ending
    assert streamed.ending.status == "final"
    wait_for(lambda: not gateway.running, "it to stop")


def test_a_gateway_does_not_go_by_remembered_regions_that_are_gone(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    cluster.run("synth", "--dataset", "nova", "--shape", 128, "--block", 16)
    gateway = cluster.gateways[0]

    def region_bytes(holder: Node) -> float:
        return holder.metrics()['dlvr_stored_bytes{kind="regions"}']

    def has_all_regions() -> bool:
        regions = status_of(cluster)["regions"]
        return bool(regions["copies"] == regions["wanted"] > 0)

    wait_for(has_all_regions, "the regions")
    before = sum(map(region_bytes, cluster.holders))
    stop(gateway)
    assert (gateway.dir / "regions-1").stat().st_size > 0
    emptied = max(cluster.holders, key=region_bytes)
    emptied.wipe()
    emptied.restart()
    gateway.restart()
    cluster.wait_until_serving()
    wait_for(lambda: sum(map(region_bytes, cluster.holders)) >= before, "the lost regions to be made again")
    wait_for(has_all_regions, "the gateway to hear of them")
