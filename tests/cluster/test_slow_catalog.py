"""A catalog whose answers are slow in coming is waited for, and a frame does not wait for one that is silent."""

from __future__ import annotations

import base64
import contextlib
import http.client
import json
import statistics
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path

import numpy as np
import pytest

from harness import Answer, StartCluster, pause_together, wait_for
from member_proxy import Relay, proxies_for
from uploads import Noise

WAKES = 5  # A busy machine can spoil one, by keeping a node from its processor.
KEEP_NO_SUMMARIES = "--set", "gateway.summaries_mb=0", "--set", "gateway.summaries_disk_mb=0"

pytestmark = pytest.mark.no_sharing


def test_summaries_that_take_seconds_to_cross_the_link_arrive(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(holders=3)
    np.save(tmp_path / "a.npy", np.random.default_rng(1).random((1, 1024, 1024), np.float32))
    cluster.run("ingest", "--dataset", "d", "--block", 16, "--wait", 0, tmp_path / "a.npy")
    cluster.down()
    cluster.up("--gateway-mbit", 2)
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_timesteps_in_memory"], "a megabyte of summaries", 120)


@pytest.mark.timed
def test_a_frame_is_refused_at_once_if_summaries_have_been_slower_than_its_limit(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(*KEEP_NO_SUMMARIES, holders=3)
    for name, side, timesteps in ("large", 320, 2), ("small", 176, 6):
        np.save(file := tmp_path / f"{name}.npy", np.random.default_rng(1).random((1, side, side), np.float32))
        cluster.run("ingest", "--dataset", name, "--block", 16, "--wait", 0, *[file] * timesteps)
    answer = Relay.answer

    def answer_narrowly(self: Relay, status: int, body: bytes) -> None:
        if len(body) < 35_000:
            return answer(self, status, body)
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        for n in range(31):  # The last piece comes 3 s after the first, at the earliest.
            time.sleep(0.1 * (n > 0))
            self.wfile.write(body[n * len(body) // 31 : (n + 1) * len(body) // 31])

    def frame(timestep: int, limit_ms: int, dataset: str = "large") -> Answer:
        request = {"dataset": dataset, "timestep": timestep, "width": 32, "limit_ms": limit_ms}
        return cluster.call("POST", "/v1/frames", request)

    monkeypatch.setattr(Relay, "answer", answer_narrowly)
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog):
        wait_for(lambda: frame(0, 60_000).status == 200, "a first frame")
        began = time.monotonic()
        refusal = frame(1, 2500).json()
        assert time.monotonic() - began < 2 and refusal["reason"] == "no_time"
        assert refusal["retry_limit_ms"] > 6000
        wait_for(lambda: frame(1, refusal["retry_limit_ms"]).status == 200, "the frame")
        # A busy machine can make the catalog seem silent, and that refusal suggests 10 s.
        firsts = (frame(timestep, 1500, "small") for timestep in range(6))
        assert any(first.status == 200 or first.json()["retry_limit_ms"] > 10_000 for first in firsts)


def test_a_change_that_takes_seconds_to_arrive_is_not_begun_again(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def dripping(lines: Iterable[bytes]) -> Iterator[bytes]:
        for line in lines:
            pieces = 100 if base64.b64encode(b"dlvr/1/live/directory/dataset/") in line else 1
            for n in range(pieces):
                yield line[n * len(line) // pieces : (n + 1) * len(line) // pieces]
                time.sleep(0.05 * (pieces > 1))

    stream = Relay.stream
    monkeypatch.setattr(Relay, "stream", lambda relay, lines: stream(relay, dripping(lines)))
    cluster = start_cluster(holders=3, gateways=2)
    with proxies_for(cluster, cluster.gateways[1], cluster.catalog):
        Noise(cluster, name="new")
        assert cluster.call("GET", "/v1/datasets/new", gateway=1).status == 200


def test_a_frame_is_refused_rather_than_wait_for_a_stalled_catalog(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*KEEP_NO_SUMMARIES, holders=3)
    noise = Noise(cluster, side=1).put_all()
    with contextlib.ExitStack() as stalls:
        for member in cluster.catalog:
            member.pause()
            stalls.callback(member.resume)
        # The first may still meet an answer that the catalog had sent before it stalled.
        for _ in range(2):
            began = time.monotonic()
            refusal = cluster.call("POST", "/v1/frames", noise.request() | {"limit_ms": 4000}).json()
            assert refusal["reason"] == "no_time"
        assert time.monotonic() - began < 2
        wait_for(lambda: not cluster.gateways[0].metrics()["dlvr_catalog_up"], "the catalog to count as down")
        began = time.monotonic()
        assert cluster.call("POST", "/v1/frames", noise.request() | {"limit_ms": 60_000}).status == 503
        assert time.monotonic() - began < 2
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_catalog_up"], "the catalog to return")
    again = noise.request() | {"limit_ms": refusal["retry_limit_ms"]}
    assert cluster.call("POST", "/v1/frames", again).status == 200


@pytest.mark.timed
def test_a_long_frame_is_refused_at_once_when_the_catalog_stalls(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*KEEP_NO_SUMMARIES, holders=3)
    noise = Noise(cluster, side=1).put_all()
    for member in cluster.catalog:
        member.pause()
    began = time.monotonic()
    assert cluster.call("POST", "/v1/frames", noise.request() | {"limit_ms": 5500}).status == 503
    assert time.monotonic() - began < 0.2


def test_a_frame_is_refused_at_once_though_a_minority_of_the_catalog_answers(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(*KEEP_NO_SUMMARIES, holders=3)
    noise = Noise(cluster, side=1).put_all()

    def refuse_slowly(self: Relay, _body: bytes, _is_read: bool = False) -> None:
        self.send_response_only(503)
        self.send_header("Content-Length", "18")
        self.end_headers()
        for half in b"etcdserve", b"no leader":
            self.wfile.write(half)
            time.sleep(0.01)

    with proxies_for(cluster, cluster.gateways[0], cluster.catalog[:2]):
        monkeypatch.setattr(Relay, "relay", refuse_slowly)
        for _ in range(2):  # The first may still meet an earlier answer.
            began = time.monotonic()
            refusal = cluster.call("POST", "/v1/frames", noise.request() | {"limit_ms": 4000}).json()
        assert refusal["reason"] == "no_time" and time.monotonic() - began < 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="when a refusal is due, summaries are still coming")
def test_a_frame_is_refused_at_once_if_the_catalog_stalls_amid_its_summaries(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    ended = threading.Event()

    def begin_and_stall(self: Relay, status: int, body: bytes) -> None:
        blanks = b" " * 16384
        self.send_response_only(status)
        self.send_header("Content-Length", str(30 * len(blanks) + len(body)))
        self.end_headers()
        for _ in range(30):
            self.wfile.write(blanks)
            time.sleep(0.01)
        ended.wait(60)

    for _ in range(10):  # On a busy machine the catalog can seem silent, and that refusal is in time.
        cluster = start_cluster(*KEEP_NO_SUMMARIES, holders=3)
        noise = Noise(cluster, side=1).put_all()
        with proxies_for(cluster, cluster.gateways[0], cluster.catalog), contextlib.ExitStack() as stack:
            ended.clear()
            stack.callback(ended.set)
            stack.enter_context(monkeypatch.context()).setattr(Relay, "answer", begin_and_stall)
            began = time.monotonic()
            assert cluster.call("POST", "/v1/frames", noise.request() | {"limit_ms": 2000}).status == 503
            assert time.monotonic() - began < 0.2


@pytest.mark.timed
def test_a_gateway_that_lags_behind_a_working_catalog_denies_no_timestep(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def lagging(lines: Iterable[bytes]) -> Iterator[bytes]:
        for line in lines:
            time.sleep(0.4 * (b'"events"' in line and b"dlvr/1/live/directory/dataset/" in keys_in(line)))
            yield line

    def keys_in(line: bytes) -> bytes:
        return b"".join(base64.b64decode(event["kv"]["key"]) for event in json.loads(line)["result"]["events"])

    stream = Relay.stream
    monkeypatch.setattr(Relay, "stream", lambda relay, lines: stream(relay, lagging(lines)))
    cluster = start_cluster(holders=3, gateways=2)
    with proxies_for(cluster, cluster.gateways[1], cluster.catalog):
        # On a busy machine the proxies can miss several roll calls in a row, and the gateway then says so.
        answers = (Noise(cluster, side=1, name=f"new{n}").frame(gateway=1) for n in range(30))
        heard = next(answer for answer in answers if answer.json()["reason"] not in ("from_memory", "no_time"))
        assert (heard.status, heard.json()["reason"]) == (409, "not_ready"), "the dataset is there, but not its block"


def test_a_revoked_token_is_refused_without_asking_a_slow_catalog(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    token = cluster.run("token create", "ada").stdout.strip()
    cluster.run("token revoke", "ada")
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog) as proxies:
        for proxy in proxies:
            proxy.delay_s = 1

        def is_refused_sooner() -> bool:
            began = time.monotonic()
            status = cluster.call("POST", "/v1/frames", {"dataset": "any"}, token=token).status
            return status == 401 and time.monotonic() - began < 0.5

        wait_for(is_refused_sooner, "a refusal that is quicker than the catalog", timeout_s=30)


@pytest.mark.timed
def test_a_frame_with_an_unknown_token_is_refused_at_once_while_the_catalog_stalls(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)

    def ask() -> Answer:
        return cluster.call("POST", "/v1/frames", {"dataset": "any"}, token="unknown")

    def seconds_to_refuse() -> float:
        pause_together(cluster.catalog)
        began = time.monotonic()
        refusal, seconds = ask(), time.monotonic() - began
        assert (refusal.status, refusal.json()["reason"]) == (503, "catalog_down")
        for member in cluster.catalog:
            member.resume()
        wait_for(lambda: ask().status == 401, "the catalog's word")
        return seconds

    assert any(seconds_to_refuse() < 0.2 for _ in range(WAKES))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it waits to learn whether the token is new")
def test_an_unknown_token_is_denied_at_once_while_the_catalog_is_slow(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog) as proxies:
        for proxy in proxies:
            proxy.delay_s = 0.4
        began = time.monotonic()
        assert cluster.call("POST", "/v1/frames", {"dataset": "any"}, token="unknown").status == 401
        assert time.monotonic() - began < 0.2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it waits to learn whether the dataset is new")
def test_an_absent_dataset_is_denied_at_once_while_the_catalog_is_slow(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog) as proxies:
        for proxy in proxies:
            proxy.delay_s = 0.4
        began = time.monotonic()
        assert cluster.call("POST", "/v1/frames", {"dataset": "absent", "limit_ms": 10_000}).status == 404
        assert time.monotonic() - began < 0.2


def test_a_revocation_is_answered_in_twenty_seconds_while_the_catalog_is_slow(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("token create", "ada")
    address = cluster.gateways[0].url.removeprefix("http://")
    with (
        proxies_for(cluster, cluster.gateways[0], cluster.catalog) as proxies,
        contextlib.closing(http.client.HTTPConnection(address, timeout=20)) as connection,
    ):
        for proxy in proxies:
            proxy.delay_s = 6  # A change's lease lasts 5 s, and up to 0.5 s more until etcd looks. It takes 55 s.
        connection.request("DELETE", "/v1/tokens/ada", headers={"Authorization": f"Bearer {cluster.token}"})
        assert connection.getresponse().status in (200, 503)


@pytest.mark.timed
def test_a_short_frame_does_not_wait_for_a_slow_catalog_to_deny_its_dataset(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog) as proxies:
        for proxy in proxies:
            proxy.delay_s = 3

        def seconds_to_refuse() -> float:
            began = time.monotonic()
            assert cluster.call("POST", "/v1/frames", {"dataset": "absent", "limit_ms": 5000}).status in (404, 503)
            return time.monotonic() - began

        assert seconds_to_refuse() < 1
        assert any(seconds_to_refuse() < 0.2 for _ in range(10))  # A busy machine can delay some.


def refuses_every_hopeless_frame_at_once(noise: Noise) -> bool:
    hopeless = noise.request() | {"limit_ms": 2000, "width": 4096, "height": 4096}

    def ask() -> tuple[Answer, float]:
        began = time.monotonic()
        return noise.cluster.call("POST", "/v1/frames", hopeless), time.monotonic() - began

    answers = [wait_for(ask, "an answer") for _ in range(5)]
    assert all(answer.status == 200 or answer.json()["reason"] == "no_time" for answer, _ in answers)
    are_refused = all(answer.status == 503 for answer, _ in answers)
    return are_refused and statistics.median(seconds for _, seconds in answers) < 0.2


@pytest.mark.timed
def test_a_gateway_that_wakes_beside_a_slow_catalog_still_refuses_in_time(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    def wakes_and_refuses() -> bool:
        cluster = start_cluster("--set", "gateway.link_mbit=8", holders=3)
        noise = Noise(cluster, side=1).put_all()
        answering = threading.Event()

        def answer_slowly(self: Relay, status: int, body: bytes) -> None:
            blanks, count = b" " * 1024, 600
            self.send_response_only(status)
            self.send_header("Content-Length", str(count * len(blanks) + len(body)))
            self.end_headers()
            for _ in range(count):
                self.wfile.write(blanks)
                answering.set()
                time.sleep(0.01)
            self.wfile.write(body)

        with proxies_for(cluster, cluster.gateways[0], cluster.catalog), monkeypatch.context() as patch:
            wait_for(noise.draws_whole, "a first frame")
            cluster.gateways[0].pause()
            time.sleep(4)  # Its lease lapses.
            patch.setattr(Relay, "answer", answer_slowly)
            cluster.gateways[0].resume()
            assert answering.wait(30)
            return refuses_every_hopeless_frame_at_once(noise)

    assert any(wakes_and_refuses() for _ in range(WAKES))


@pytest.mark.timed
def test_a_gateway_that_wakes_without_the_catalog_still_refuses_in_time(start_cluster: StartCluster) -> None:
    def wakes_and_refuses() -> bool:
        cluster = start_cluster("--set", "gateway.link_mbit=8", holders=3)
        noise = Noise(cluster, side=1).put_all()
        wait_for(noise.draws_whole, "a first frame")
        cluster.gateways[0].pause()
        time.sleep(4)  # Its lease lapses.
        pause_together(cluster.catalog)
        cluster.gateways[0].resume()
        return refuses_every_hopeless_frame_at_once(noise)

    assert any(wakes_and_refuses() for _ in range(WAKES))


def test_a_new_gateways_frame_waits_for_no_other_dataset(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    cluster = start_cluster(holders=3)
    datasets = [Noise(cluster, side=1, name=name).put_all() for name in "ab"]
    ids = {noise: cluster.call("GET", f"/v1/datasets/{noise.name}").json()["id"] for noise in datasets}
    stuck, wanted = sorted(datasets, key=ids.get)  # In the order in which they are loaded.
    relay = Relay.relay

    def fail_one_dataset(self: Relay, body: bytes, is_read: bool) -> None:
        time.sleep(0.04)  # Too far for a roll call, which proxies on a busy machine could miss.
        keys = [step["request_range"]["key"] for step in json.loads(body)["success"]] if is_read else []
        if any(ids[stuck].encode() in base64.b64decode(key) for key in keys):
            return self.answer(503, b"")
        relay(self, body, is_read)

    monkeypatch.setattr(Relay, "relay", fail_one_dataset)
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog):
        request = {"dataset": wanted.name, "width": 32, "limit_ms": 20_000}
        assert cluster.call("POST", "/v1/frames", request).status == 200
