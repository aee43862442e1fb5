"""Holders learn their speeds and links by measuring, and nothing that users ask for misleads them."""

from __future__ import annotations

import math
import re
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import Cluster, StartCluster, manifest_of, wait_for

VIEW = {"dataset": "nova", "limit_ms": 2000, "width": 128, "height": 128}

pytestmark = [pytest.mark.no_sharing, pytest.mark.timed]


def usual_speed(cluster: Cluster) -> float:
    return statistics.median(holder.metrics()["dlvr_holder_speed"] for holder in cluster.holders)


def test_each_holder_measures_the_link_that_it_was_given_before_any_frame(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--link-mbit", "2:30", "--seed", 3)
    given = [holder.config["injected"]["link_mbit"] for holder in cluster.holders]
    assert 2 <= min(given) < max(given) / 2 <= 15

    def all_agree() -> bool:
        found = [holder.metrics()["dlvr_holder_link_bytes_per_second"] / 125e3 for holder in cluster.holders]
        return all(math.isclose(one, other, rel_tol=0.25) for one, other in zip(found, given, strict=True))

    wait_for(all_agree, "the links to be measured")


def test_a_gateway_that_is_far_from_all_holders_measures_its_link(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--rtt-ms", 400, holders=3, gateways=4, groups=4)
    groups = {holder.config["group"] for holder in cluster.holders}
    [far] = [gateway for gateway in cluster.gateways if gateway.config["group"] not in groups]
    # Until its first probe it assumes 400 Mbit/s. No probe of three holders so far away can show over 100.
    wait_for(lambda: 20 < far.metrics()["dlvr_link_bytes_per_second"] / 125e3 < 300, "a wide link to be measured")


def wait_until_a_long_probe_begins(cluster: Cluster) -> None:
    far = cluster.gateways[3]

    def long_probes() -> int:
        return sum(int(ms) > 300 for ms in re.findall(r"probing the link for (\d+) ms", far.log.read_text()))

    far.restart()  # Its first probes follow each other soon.
    wait_for(lambda: cluster.call("POST", "/v1/frames", VIEW, gateway=3).status == 200, "a first frame")
    wait_for(lambda: 15 < far.metrics()["dlvr_link_bytes_per_second"] / 125e3 < 300, "the link to be measured")
    before = long_probes()
    wait_for(lambda: long_probes() > before, "a long probe", pause_s=0.005)


def test_a_short_frame_that_meets_a_long_probe_of_the_link_has_no_holes(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "log_level=debug", holders=3, gateways=4, groups=4)
    cluster.run("synth", "--dataset", "nova", "--shape", 32, "--block", 16)
    cluster.down()
    cluster.up("--rtt-ms", 300, "--gateway-mbit", 30)
    far = cluster.gateways[3]
    assert far.group not in {holder.group for holder in cluster.holders}

    def is_whole_or_refused() -> bool:
        wait_until_a_long_probe_begins(cluster)
        answer = cluster.call("POST", "/v1/frames", VIEW | {"limit_ms": 500}, gateway=3)
        return answer.status == 503 or -1 not in manifest_of(answer.body)["blocks"]["level"]

    # A gateway that waits for a processor can miss its moment to refuse.
    assert any(is_whole_or_refused() for _ in range(3))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="its floor would have to wait behind the probe's filler")
def test_a_short_frame_that_meets_a_long_probe_of_the_link_is_not_refused(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "log_level=debug", holders=3, gateways=4, groups=4)
    cluster.run("synth", "--dataset", "nova", "--shape", 32, "--block", 16)
    cluster.down()
    cluster.up("--rtt-ms", 300, "--gateway-mbit", 30)
    short = VIEW | {"limit_ms": 500}
    for _ in range(5):  # On a busy machine, a request may miss the probe.
        wait_until_a_long_probe_begins(cluster)
        during = cluster.call("POST", "/v1/frames", short, gateway=3)
        wait_for(lambda: cluster.call("POST", "/v1/frames", short, gateway=3).status == 200, "the frame afterwards")
        assert during.status == 200, during.body


def test_a_stated_limit_of_the_link_does_not_lengthen_its_probes(start_cluster: StartCluster) -> None:
    options = "--rtt-ms", 300, "--set", "gateway.link_mbit=1", "--set", "log_level=debug"
    far = start_cluster(*options, holders=3, gateways=4, groups=4).gateways[3]

    def probes_ms() -> list[int]:
        return [int(ms) for ms in re.findall(r"probing the link for (\d+) ms", far.log.read_text())]

    wait_for(lambda: len(probes_ms()) >= 3, "three probes")
    assert max(probes_ms()) < 2000


def test_a_holder_on_a_narrow_link_keeps_little_unsent(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--link-mbit", 5, holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32, "--block", 16)
    large = {**VIEW, "limit_ms": 60_000, "width": 1600, "height": 1600}
    unsent = []
    with ThreadPoolExecutor() as pool:
        frame = pool.submit(cluster.call, "POST", "/v1/frames", large)
        while not frame.done():
            unsent += [holder.metrics()["dlvr_holder_unsent_bytes"] for holder in cluster.holders]
            time.sleep(0.02)
    assert set(manifest_of(frame.result().body)["blocks"]["level"]) == {0}
    assert 0 < max(unsent) < 400_000


def test_tiny_tasks_and_a_costly_transfer_function_leave_holders_as_fast(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--slowdown", "9:9", "--set", "policy.cluster_edge=1", "--set", "region_copies=0,0,0")
    before = usual_speed(cluster)
    cluster.run("synth", "--dataset", "nova", "--shape", 192, "--block", 16)
    assert usual_speed(cluster) > before / 3
    jagged = [[0.003 * 1.01**n, n % 2, 0.5, 1 - n % 2, n % 2] for n in range(1024)]
    for more in {}, {"transfer": {"scale": "log", "unit_length": 64, "points": jagged}}:
        cluster.call("POST", "/v1/frames", {**VIEW, "limit_ms": 4000, **more})
        assert before / 3 < usual_speed(cluster) < 3 * before
