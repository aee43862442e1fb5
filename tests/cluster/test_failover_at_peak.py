"""A gateway fails while the holders are saturated. Its users spread over the others, and nobody's frame is late."""

from __future__ import annotations

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import dlvr
from browser import Browser
from dlvr.gateways import Gateways
from dlvr.race import Race
from harness import StartCluster, manifest_of, wait_for
from promises import check_time
from recording import Record

LIMIT_MS = 4000


@pytest.mark.timed
@pytest.mark.no_sharing
@pytest.mark.filterwarnings("error::dlvr.MissingBlocksWarning")
@pytest.mark.parametrize("fault", ["kill", "pause"])
@pytest.mark.parametrize(("slowdown", "side"), [(10, 1536), (60, 384)])
def test_every_client_has_a_picture_in_time(
    start_cluster: StartCluster, browser: Browser, fault: str, slowdown: int, side: int, tmp_path: Path
) -> None:
    view = {"dataset": "nova", "limit_ms": LIMIT_MS, "width": side, "height": side, "transfer": {"layers": 6}}
    cluster = start_cluster(gateways=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 256, "--block", 32)
    record, doomed, file = Record(cluster), cluster.gateways[0], tmp_path / "frame.png"
    browser.sign_in(f"{doomed.url}/#dataset=nova&limit_ms={LIMIT_MS}", cluster.token)
    before = browser.wait_for_frame()
    for holder in cluster.holders:
        cluster.fault("slow", holder, slowdown)

    def in_python(streamed: bool) -> dlvr.Frame:
        with dlvr.Client.local(cluster.dir) as client:
            # A link that this busy process has just begun to time can seem too narrow for so large a PNG.
            asked = view | {"allow_smaller": True}
            return list(client.progressive(asked))[-1] if streamed else client.render(asked)

    with ThreadPoolExecutor(16) as pool:
        others = [pool.submit(record.post, view, 1 + n % 2) for n in range(4)]
        command = pool.submit(cluster.run, "render", "--dataset", "nova", "--limit-ms", LIMIT_MS, "-o", file)
        scripts = [pool.submit(in_python, streamed) for streamed in (False, True)]
        browser["from-z"].click()
        wait_for(lambda: doomed.metrics()["dlvr_frames_under_way"] == 4, "its four users' frames", 20, pause_s=0.005)
        with record.outage(fault, doomed):
            others += [pool.submit(record.post, view, 1 + n % 2) for n in range(2)]
            after = browser.wait_for_frame(before["seq"])
            command.result()
            moved = [manifest_of(file.read_bytes()), *(one.result().manifest for one in scripts)]
    assert all(request["limit_ms"] < LIMIT_MS for request in (after, *(manifest["request"] for manifest in moved)))
    assert "late" not in browser.states
    assert {other.result().ending.status for other in others} == {"final"}
    assert list(check_time(record)) == []
    for manifest in *moved, *(frame.fields for other in others for frame in other.result().frames):
        assert -1 not in manifest["blocks"]["level"]


def test_pythons_users_of_one_gateway_spread_over_all_the_others() -> None:
    urls = [f"http://127.0.0.1:{port}" for port in range(1, 5)]

    def after_failure() -> str:
        gateways = Gateways(urls, "token", None)
        gateways.demote(urls[0])
        return gateways.urls[0]

    assert {after_failure() for _ in range(200)} == set(urls[1:])


def test_python_leaves_a_gateway_that_freezes_near_the_end_while_there_is_time() -> None:
    class Freezing(Gateways):
        def is_silent(self, url: str, timeout_s: float) -> bool:
            if is_frozen := url.endswith(":1") and time.monotonic() > frozen_from:
                time.sleep(timeout_s)
            return is_frozen

    frozen_from, asked = time.monotonic() + 5, []
    gateways = Freezing(["http://127.0.0.1:1", "http://127.0.0.1:2"], "token", None)
    with pytest.raises(dlvr.Late):
        list(Race(gateways, {"limit_ms": 6000}, lambda race, url, request: asked.append(request)).start().frames())
    assert asked[1]["limit_ms"] > 200
