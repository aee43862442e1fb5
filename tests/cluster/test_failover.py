"""A gateway is cut off or paused while it draws. Each client times its own requests, and shows no late frame."""

from __future__ import annotations

import json
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar

import pytest

import dlvr
from browser import Browser
from harness import Cluster, StartCluster, manifest_of, wait_for

T = TypeVar("T")

LIMIT_MS = 4000
pytestmark = [
    pytest.mark.timed,
    pytest.mark.parametrize("fault", ["cut", "pause"]),
    pytest.mark.filterwarnings("error::dlvr.MissingBlocksWarning"),
]


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    cluster = start_cluster(gateways=2)
    cluster.run("synth", "--dataset", "nova", "--shape", 256, "--block", 32)
    return cluster


def slow_holders(cluster: Cluster, factor: int) -> None:
    for holder in cluster.holders:
        cluster.fault("slow", holder, factor)


def strike(cluster: Cluster, fault: str) -> None:
    if fault == "cut":
        cluster.fault("cut", cluster.gateways[0])
    else:
        cluster.gateways[0].pause()


def struck_midway(cluster: Cluster, fault: str, ask: Callable[[], T], returns_at_once: bool = False) -> T:
    """Until the fault, the holders are too slow to finish a frame."""

    def ordered() -> float:
        return cluster.gateways[0].metrics()["dlvr_effort_ordered"]

    slow_holders(cluster, 60)
    before = ordered()
    with ThreadPoolExecutor() as pool:
        answer = pool.submit(ask)
        if returns_at_once:  # A viewer also orders work by itself, to improve the view that it still shows.
            answer.result()
        wait_for(lambda: ordered() > before, "the frame's work", pause_s=0.005)
        strike(cluster, fault)
        slow_holders(cluster, 1)
        return answer.result()


def test_the_command_line(cluster: Cluster, fault: str, tmp_path: Path) -> None:
    frame = tmp_path / "frame.png"
    struck_midway(
        cluster, fault, lambda: cluster.run("render", "--dataset", "nova", "--limit-ms", LIMIT_MS, "-o", frame)
    )
    manifest = manifest_of(frame.read_bytes())
    assert manifest["request"]["limit_ms"] < LIMIT_MS
    assert -1 not in manifest["blocks"]["level"]


@pytest.mark.parametrize("streamed", [False, True], ids=["posted", "streamed"])
def test_python(cluster: Cluster, fault: str, streamed: bool) -> None:
    with dlvr.Client.local(cluster.dir) as client:

        def render() -> dlvr.Frame:
            if streamed:
                return list(client.progressive("nova", limit_ms=LIMIT_MS))[-1]
            return client.render("nova", limit_ms=LIMIT_MS)

        frame = struck_midway(cluster, fault, render)
    assert frame.final
    assert frame.request["limit_ms"] < LIMIT_MS


def test_python_leaves_during_a_drag(cluster: Cluster, fault: str) -> None:
    """No request of the drag lives long enough to give up on the gateway by itself."""
    with dlvr.Client.local(cluster.dir) as client, client.stream() as stream:
        strike(cluster, fault)
        for _ in range(30):
            stream.render("nova", width=64, limit_ms=LIMIT_MS)
            time.sleep(0.1)
        assert cluster.gateways[1].metrics()["dlvr_effort_ordered"] > 0


def test_the_viewer(cluster: Cluster, fault: str, tmp_path: Path) -> None:
    browser = Browser(tmp_path)
    try:
        browser.sign_in(f"{cluster.gateways[0].url}/#dataset=nova&limit_ms={LIMIT_MS}", cluster.token)
        before = browser.wait_for_frame()
        struck_midway(cluster, fault, browser["from-z"].click, returns_at_once=True)
        after = browser.wait_for_frame(before["seq"])
    finally:
        errors = browser.close()
    assert errors == []
    assert cluster.gateways[1].url.removeprefix("http") in after["url"]
    assert after["limit_ms"] < LIMIT_MS


def test_the_benchmarks_users_lose_no_settled_request(cluster: Cluster, fault: str, tmp_path: Path) -> None:
    traffic = ("--dataset", "nova", "--users", 4, "--rate", 0.5, "--seconds", 12, "--size", 256, "--limit-ms", LIMIT_MS)
    log = tmp_path / "log.jsonl"
    options = ("--synth", "nova", "--gateways-may-fail", cluster.gateways[0].url, "--log", log)
    struck_midway(cluster, fault, lambda: cluster.run("bench", *traffic, *options))
    requests = [json.loads(line) for line in log.read_text().splitlines()]
    settled = [request for request in requests if request["settled"]]
    assert {(request["outcome"], request["blocks"][-1]) for request in settled} == {("final", 0)}


def test_the_benchmark_does_not_blame_a_gateway_that_comes_back(cluster: Cluster, fault: str) -> None:
    """Its answers come late, on streams that their users have left but not yet closed."""
    traffic = ("--dataset", "nova", "--users", 4, "--rate", 0.4, "--seconds", 15, "--size", 256, "--limit-ms", LIMIT_MS)
    slow_holders(cluster, 60)
    with ThreadPoolExecutor() as pool:
        run = pool.submit(
            cluster.run,
            "bench",
            *traffic,
            "--synth",
            "nova",
            "--gateways-may-fail",
            cluster.gateways[0].url,
            check=False,
        )
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_effort_ordered"] > 0, "a frame's work", pause_s=0.005)
        strike(cluster, fault)
        slow_holders(cluster, 1)
        time.sleep(LIMIT_MS / 1000 + 0.3)
        cluster.fault("heal", cluster.gateways[0]) if fault == "cut" else cluster.gateways[0].resume()
    assert run.result().returncode == 0, run.result().stdout
