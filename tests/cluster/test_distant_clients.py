"""A long or narrow link is no failure of the gateway behind it."""

from __future__ import annotations

import contextlib
import select
import socket
import ssl
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest

import dlvr
import harness
from distance import far_from
from dlvr.gateways import Hangup
from harness import Cluster, StartCluster
from loopback_server import serving


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    return cluster


def hide_gateways(data: bytes) -> bytes:
    """So that the client knows no way round its relays."""
    return data.replace(b'["http://', b'["none://')


@contextlib.contextmanager
def relayed(cluster: Cluster, pass_on) -> Iterator[str]:
    gateway = urlsplit(cluster.gateways[0].url)

    def relay(near: socket.socket) -> None:
        with socket.create_connection((gateway.hostname, gateway.port)) as far:
            while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                far.sendall(data) if end is near else pass_on(near, hide_gateways(data))

    with serving(relay) as address:
        yield address


@contextlib.contextmanager
def distant_client(cluster: Cluster, round_trip_s: float, gateways: int = 1) -> Iterator[dlvr.Client]:
    with contextlib.ExitStack() as stack:
        near = stack.enter_context(relayed(cluster, socket.socket.sendall))
        urls = [f"http://{stack.enter_context(far_from(near, round_trip_s))}" for _ in range(gateways)]
        yield stack.enter_context(dlvr.Client(urls, cluster.token))


@pytest.mark.timed
def test_python_allows_for_the_round_trip_before_it_leaves_a_gateway(cluster: Cluster) -> None:
    with distant_client(cluster, 0.65, gateways=6) as client:
        client.datasets()
        first = client._gateways.urls[0]
        assert client.render("nova", width=32, limit_ms=3000).final
        assert client._gateways.urls[0] == first


@pytest.mark.timed
def test_python_asks_no_other_gateway_while_an_answers_bytes_come(cluster: Cluster) -> None:
    downloads = []

    def fill_the_link(near: socket.socket, data: bytes) -> None:
        if b"application/octet-stream" in data:
            downloads.append(near)
        if near not in downloads:
            time.sleep(2 * bool(downloads))
            return near.sendall(data)
        for at in range(0, len(data), 512):
            near.sendall(data[at : at + 512])
            time.sleep(0.01)

    with (
        relayed(cluster, fill_the_link) as first,
        relayed(cluster, fill_the_link) as second,
        dlvr.Client([f"http://{first}", f"http://{second}"], cluster.token) as client,
    ):
        assert client.voxels("nova").values.shape == (32, 32, 32)
    assert len(downloads) == 1


def test_a_command_waits_for_as_long_as_an_answers_bytes_come(cluster: Cluster, monkeypatch) -> None:
    def outlast_the_usual_timeout(near: socket.socket, data: bytes) -> None:
        slow = 32 * (b'"nova"' in data)
        near.sendall(data[: len(data) - slow])
        for byte in data[len(data) - slow :]:
            time.sleep(1)
            near.sendall(bytes([byte]))

    monkeypatch.setenv("DLVR_TOKEN", cluster.token)
    with relayed(cluster, outlast_the_usual_timeout) as address:
        assert "nova" in harness.dlvr("dataset", "list", "--url", f"http://{address}").stdout


def test_hanging_up_never_leaves_a_socket_without_its_tls() -> None:
    """Another thread may be about to send the token."""
    near, far = socket.socketpair()
    with (
        far,
        ssl.create_default_context().wrap_socket(near, server_hostname="a", do_handshake_on_connect=False) as sock,
    ):
        hangup = Hangup()
        with hangup.covering(sock):
            hangup()
        assert far.recv(1) == b"" and sock._sslobj is not None


def test_a_distant_clients_first_frame_keeps_its_limit(cluster: Cluster) -> None:
    with distant_client(cluster, 0.4) as client:
        assert client.datasets()
        began = time.monotonic()
        frame = client.render("nova", width=32, limit_ms=60_000)
        spent_ms = 1000 * (time.monotonic() - began)
    assert frame.request["limit_ms"] < 60_000 or spent_ms < 3 * 400


def test_a_distant_drag_shows_pictures(cluster: Cluster) -> None:
    with distant_client(cluster, 3) as client, ThreadPoolExecutor(4) as pool, client.stream() as stream:
        views = []
        for azimuth in range(150):
            views.append(
                pool.submit(list, stream.render("nova", width=32, limit_ms=10_000, camera={"azimuth_deg": azimuth}))
            )
            time.sleep(0.1)
    assert any(frame.is_outdated for view in views for frame in view.result())
    assert all(frame.manifest["seq"] == seq for seq, view in enumerate(views, 1) for frame in view.result())
