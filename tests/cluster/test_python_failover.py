"""Python's calls besides render() move on from a stalled gateway too."""

from __future__ import annotations

import contextlib
import ctypes
import select
import socket
import struct
import threading
import time
from urllib.parse import urlsplit

import pytest

import dlvr
from distance import far_from
from dlvr.gateways import USUAL_TIMEOUT_S, Gateways
from harness import StartCluster, wait_for
from loopback_server import serving
from read_back import noise


def test_figures_and_movies_do_not_wait_out_a_paused_gateway(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    cluster.gateways[0].pause()
    options = {"width": 64, "limit_ms": 10_000}
    calls = {
        "figure": lambda client: client.figure("nova", **options),
        "orbit": lambda client: next(dlvr.orbit(client, "nova", 2, **options)),
        "time_sweep": lambda client: next(dlvr.time_sweep(client, "nova", **options)),
    }
    for name, call in calls.items():
        with dlvr.Client([gateway.url for gateway in cluster.gateways], cluster.token) as client:
            began = time.monotonic()
            assert call(client) is not None
            assert time.monotonic() - began < USUAL_TIMEOUT_S, name


def test_one_url_is_enough_after_any_call(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    with dlvr.Client(cluster.gateways[0].url, cluster.token) as client:
        wait_for(lambda: client.datasets() == [] and len(client._gateways.urls) == 2, "the list of gateways")
        cluster.gateways[0].kill()
        assert client.upload("d", noise(8, 8, 8), progress=False)["ready"] == [0]


@pytest.mark.parametrize("is_dragged", [False, True])
def test_a_stream_outlives_a_connection_that_dies_in_silence(start_cluster: StartCluster, is_dragged: bool) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    gateway = urlsplit(cluster.gateways[0].url)
    streams, forgotten = [], set()

    def relay(near: socket.socket) -> None:
        with socket.create_connection((gateway.hostname, gateway.port)) as far:
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if data.startswith(b"GET /v1/stream"):
                    streams.append(near)
                if near not in forgotten:
                    # The gateway's own address is spoilt, so that the client knows no way round the relay.
                    (far if end is near else near).sendall(data.replace(b'["http://', b'["none://'))

    with serving(relay) as address, dlvr.Client(f"http://{address}", cluster.token) as client:
        stream = client.stream()
        assert list(stream.render("nova", width=32, limit_ms=60_000))[-1].final
        forgotten.update(streams)
        if is_dragged:
            wait_for(lambda: stream.render("nova", width=32, limit_ms=2000) and len(streams) > 1, "a new connection")
        assert list(stream.render("nova", width=32, limit_ms=60_000))[-1].final
        assert len(streams) > 1
        stream.close()


def test_a_read_leaves_a_connection_whose_packets_are_dropped(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    gateway, opened = urlsplit(cluster.gateways[0].url), []

    def relay(near: socket.socket) -> None:
        opened.append(near)
        with socket.create_connection((gateway.hostname, gateway.port)) as far:
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                (far if end is near else near).sendall(data.replace(b'["http://', b'["none://'))

    so_attach_filter, drop_all = 26, ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    with serving(relay) as address, dlvr.Client(f"http://{address}", cluster.token) as client:
        assert client.datasets() == []
        for near in list(opened):
            with contextlib.suppress(OSError):  # It may have been closed.
                near.setsockopt(socket.SOL_SOCKET, so_attach_filter, struct.pack("HP", 1, ctypes.addressof(drop_all)))
        assert client.datasets() == []


def test_a_read_leaves_a_connection_that_a_relay_has_forgotten(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    gateway, opened, forgotten = urlsplit(cluster.gateways[0].url), [], set()

    def relay(near: socket.socket) -> None:
        opened.append(near)
        with socket.create_connection((gateway.hostname, gateway.port)) as far:
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if near not in forgotten:
                    (far if end is near else near).sendall(data.replace(b'["http://', b'["none://'))

    with serving(relay) as address, dlvr.Client(f"http://{address}", cluster.token) as client:
        client._gateways.exchange(f"http://{address}", "GET", "/v1/datasets")
        forgotten.update(opened)
        client._gateways.is_silent = lambda url, timeout_s: False  # No check may take that connection first.
        assert client._gateways.call_for_bytes("GET", "/v1/datasets", timeout_s=5) == b"[]"


@pytest.mark.parametrize(
    ("limit_ms", "round_trip_s"),
    [
        (60_000, 0),
        (2000, 0),
        (2000, 0.3),
        pytest.param(700, 0.3, marks=pytest.mark.xfail(strict=True, raises=dlvr.Late, reason="it has no time to dial")),
    ],
)
@pytest.mark.timed
def test_a_frame_leaves_an_idle_connection_that_a_relay_has_forgotten(
    start_cluster: StartCluster, limit_ms: int, round_trip_s: float
) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    gateway, opened, forgotten = urlsplit(cluster.gateways[0].url), [], set()

    def relay(near: socket.socket) -> None:
        opened.append(near)
        with socket.create_connection((gateway.hostname, gateway.port)) as far:
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if near not in forgotten:
                    (far if end is near else near).sendall(data.replace(b'["http://', b'["none://'))

    with (
        serving(relay) as firewall,
        far_from(firewall, round_trip_s) as address,
        dlvr.Client(f"http://{address}", cluster.token) as client,
    ):
        assert client.render("nova", width=32, limit_ms=60_000).final
        client._gateways.is_silent = lambda url, timeout_s: False  # No check may take those connections first.
        client.datasets()
        forgotten.update(opened)
        time.sleep(1.1)
        assert client.render("nova", width=32, limit_ms=limit_ms).final


@pytest.mark.timed
def test_a_frame_on_a_sound_idle_connection_is_asked_for_once(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    gateway, calls = urlsplit(cluster.gateways[0].url), []

    def relay(near: socket.socket) -> None:
        with socket.create_connection((gateway.hostname, gateway.port)) as far:
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if data.startswith(b"POST /v1/frames"):
                    calls.append(data)
                if b"image/png" in data and end is far:  # As if it took that long to draw.
                    receipt, status, rest = data.partition(b"HTTP/1.1 200")
                    near.sendall(receipt)
                    time.sleep(0.8)
                    data = status + rest
                (far if end is near else near).sendall(data.replace(b'["http://', b'["none://'))

    with (
        serving(relay) as slow,
        far_from(slow, 0.5) as address,
        dlvr.Client(f"http://{address}", cluster.token) as client,
    ):
        assert client.render("nova", width=32, limit_ms=60_000).final
        client._gateways.is_silent = lambda url, timeout_s: False
        time.sleep(2)
        assert client.render("nova", width=32, limit_ms=3900).final
    assert [b"100-continue" in call for call in calls] == [False, True]


@pytest.mark.parametrize("status", [None, 429])
def test_a_slow_read_is_repeated_once_and_keeps_its_own_answer(status: int | None) -> None:
    calls, repeated = [], threading.Event()

    def serve(connection: socket.socket) -> None:
        def answer(status: int, body: bytes) -> None:
            connection.sendall(b"HTTP/1.1 %d -\r\nContent-Length: %d\r\n\r\n%s" % (status, len(body), body))

        while call := connection.recv(1 << 16):
            if b"/slow" not in call:
                answer(200, b"[]")
                continue
            calls.append(connection)
            if len(calls) == 1:
                repeated.wait(60)
                time.sleep(1)
                answer(200, b"first")
            else:
                if status:
                    answer(status, b'{"reason": "too_many_calls"}')
                repeated.set()

    with serving(serve) as address, dlvr.Client(f"http://{address}", "token") as client:
        client._gateways.exchange(f"http://{address}", "GET", "/v1/datasets")
        assert client._gateways.call_for_bytes("GET", "/slow") == b"first"
    assert len(calls) == 2


@pytest.mark.parametrize("is_under_way", [False, True])
def test_an_upload_goes_on_beside_two_silent_gateways(start_cluster: StartCluster, is_under_way: bool) -> None:
    cluster = start_cluster(holders=3, gateways=3)
    well, *others = cluster.gateways
    puts = []

    def pause_others() -> None:
        for gateway in others:
            gateway.pause()

    def exchange(url: str, method: str, path: str, *more: object, **options: object) -> bytes:
        if "/blocks/" in path:
            puts.append(url)
            if is_under_way and url != well.url:
                pause_others()
        return Gateways.exchange(client._gateways, url, method, path, *more, **options)

    with dlvr.Client([gateway.url for gateway in cluster.gateways], cluster.token) as client:
        client._gateways.exchange = exchange
        if not is_under_way:
            pause_others()
        assert client.upload("d", *[noise(8, 8, 8)] * 12, progress=False)["ready"] == list(range(12))
    assert sum(url != well.url for url in puts) <= is_under_way


def test_addresses_that_never_answer_do_not_keep_the_one_that_does_behind_them(start_cluster: StartCluster) -> None:
    """As behind a tunnel, after one stall."""
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    url = cluster.gateways[0].url
    with contextlib.ExitStack() as opened, dlvr.Client(url, cluster.token) as client:
        silent = [opened.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(12)]
        client.datasets()
        client._gateways._urls += [f"http://127.0.0.1:{server.getsockname()[1]}" for server in silent]
        client._gateways.demote(url)
        assert client.render("nova", width=32, limit_ms=20_000).final
        assert client._gateways.urls[0] == url


def test_a_body_that_keeps_moving_does_not_time_out() -> None:
    body, timeout_s = bytes(64 << 20), 5

    def serve(connection: socket.socket) -> None:
        stream, slow_until = connection.makefile("rb"), time.monotonic() + timeout_s + 1
        assert f"Content-Length: {len(body)}\r\n".encode() in list(iter(stream.readline, b"\r\n"))
        for _ in range(len(body) >> 18):
            stream.read(1 << 18)
            time.sleep(0.05 * (time.monotonic() < slow_until))
        connection.sendall(b"HTTP/1.1 200 -\r\nContent-Length: 5\r\n\r\nsaved")

    with serving(serve) as address, dlvr.Client(url := f"http://{address}", "token") as client:
        assert client._gateways.exchange(url, "PUT", "/block", memoryview(body), timeout_s=timeout_s) == b"saved"
