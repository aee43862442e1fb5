"""An upload is answered in a bounded time, and its refusal says whether it may have been saved."""

from __future__ import annotations

import base64
import threading
import time

import pytest

from harness import Answer, StartCluster, wait_for
from member_proxy import Relay, proxies_for
from uploads import MARGIN, Noise, is_saved

HOMES = base64.b64encode(b"dlvr/1/live/homes/")


def upload(noise: Noise, block: int) -> Answer:
    return noise.cluster.call("PUT", noise.path(block), noise.cut(block, MARGIN))


def saved_blocks(noise: Noise) -> list[int]:
    return noise.cluster.call("GET", "/v1/datasets/noise/timesteps/0").json().get("saved")


def test_an_upload_that_the_catalog_drags_out_is_refused_and_never_saved(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(holders=3)
    noise, is_quick, answer = Noise(cluster), threading.Event(), Relay.answer

    def trickle_pages(self: Relay, status: int, body: bytes) -> None:
        if HOMES not in body:
            return answer(self, status, body)
        blanks = 1000
        self.send_response_only(status)
        self.send_header("Content-Length", str(blanks + len(body)))
        self.end_headers()
        while blanks > 0 and not is_quick.wait(0.1):
            blanks -= self.wfile.write(b" ")
        self.wfile.write(b" " * blanks + body)

    with proxies_for(cluster, cluster.gateways[0], cluster.catalog):
        wait_for(lambda: is_saved(noise.put(0)), "a first upload")
        monkeypatch.setattr(Relay, "answer", trickle_pages)
        began = time.monotonic()
        refusal = upload(noise, 1)
        is_quick.set()
        assert time.monotonic() - began < 70
        assert refusal.status == 503 and refusal.json()["reason"] != "outcome_unknown"
        wait_for(lambda: is_saved(noise.put(2)), "an upload that queues behind it")
        assert saved_blocks(noise) == [0, 2]
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_block_bytes_held"] == 0, "its room to be given back")


def test_an_upload_whose_commit_is_not_confirmed_says_so(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(holders=3)
    noise, relay = Noise(cluster), Relay.relay

    def lose_confirmations(self: Relay, body: bytes, is_read: bool) -> None:
        if HOMES in body and not is_read:
            self.answer = lambda *_: Relay.answer(self, 503, b"")
        relay(self, body, is_read)

    with proxies_for(cluster, cluster.gateways[0], cluster.catalog):
        wait_for(lambda: is_saved(noise.put(0)), "a first upload")
        monkeypatch.setattr(Relay, "relay", lose_confirmations)
        refusal = upload(noise, 1)
        assert (refusal.status, refusal.json()["reason"]) == (503, "outcome_unknown")
        wait_for(lambda: saved_blocks(noise) == [0, 1], "the gateway to hear of it")
