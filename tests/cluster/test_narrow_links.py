"""Frames arrive in time over a narrow link at either end, however badly they compress."""

from __future__ import annotations

import contextlib
import http.client
import json
import re
import socket
import threading
import time
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
import websocket

import dlvr
from harness import Cluster, Json, StartCluster, manifest_of, pause_together, wait_for
from harness import dlvr as run_dlvr
from promises import REFUSAL_S
from recording import Exchange, User
from uploads import Noise

SIDE = 1280
SLOWEST_BYTES_PER_S = 5e6 / 8
# One voxel of noise to a pixel: level 0 needs over 5 s on the slowest link.
NOISE: Json = {
    "dataset": "noise",
    "limit_ms": 4000,
    "width": SIDE,
    "height": SIDE,
    "transfer": {
        "unit_length": 1,
        "scale": "linear",
        "points": [[0, 0, 0.1, 1, 9], [0.5, 0.2, 1, 0, 9], [1, 1, 0, 0.3, 9]],
    },
    "camera": {
        "position": [SIDE / 2, SIDE / 2, 50],
        "target": [SIDE / 2, SIDE / 2, 0],
        "up": [0, 1, 0],
        "ortho_height": SIDE,
    },
}
# Two voxels fill the picture, so it compresses well.
SMOOTH: Json = NOISE | {"camera": NOISE["camera"] | {"ortho_height": 2}}

pytestmark = [pytest.mark.no_sharing, pytest.mark.timed]


def with_noise(cluster: Cluster) -> Cluster:
    np.save(cluster.dir / "noise.npy", np.random.default_rng(1).random((1, SIDE, SIDE), np.float32))
    cluster.run("ingest", "--dataset", "noise", "--block", 128, cluster.dir / "noise.npy")
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return with_noise(start_module_cluster(holders=3))


def relay(source: socket.socket, sink: socket.socket) -> None:
    """It makes up for the time that it waited for a processor, as a real link would not have waited."""
    free_at = 0.0
    with contextlib.suppress(OSError):
        while True:
            asked = time.monotonic()
            if not (data := source.recv(16384)):
                break
            was_idle = time.monotonic() - asked > 0.002
            free_at = (time.monotonic() if was_idle or not free_at else free_at) + len(data) / SLOWEST_BYTES_PER_S
            time.sleep(max(0, free_at - time.monotonic()))
            sink.sendall(data)
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


@pytest.fixture
def tunnel(cluster: Cluster) -> Iterator[str]:
    """The gateway's URL through a tunnel of 5 Mbit/s. To the gateway's kernel it looks like loopback."""
    port = int(cluster.gateways[0].url.rpartition(":")[2])
    sockets = [listener := socket.create_server(("127.0.0.1", 0))]

    def accept() -> None:
        with contextlib.suppress(OSError):
            while True:
                sockets.extend([outer := listener.accept()[0], inner := socket.socket()])
                inner.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
                inner.connect(("127.0.0.1", port))
                for pair in (outer, inner), (inner, outer):
                    pair[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    threading.Thread(target=relay, args=pair, daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    yield f"http://127.0.0.1:{listener.getsockname()[1]}"
    for one in sockets:
        with contextlib.suppress(OSError):
            one.shutdown(socket.SHUT_RDWR)
        one.close()


@pytest.fixture
def slow_user(cluster: Cluster, tunnel: str, monkeypatch: pytest.MonkeyPatch) -> User:
    monkeypatch.setattr(cluster.gateways[0], "url", tunnel)
    user = User(cluster.gateways[0], cluster.token)
    monkeypatch.undo()
    return user


def levels_in_time(exchange: Exchange) -> set[int]:
    ending = exchange.ending
    assert ending
    assert ending.status == "final", ending.fields
    assert ending.at < exchange.due
    return set(ending.fields["blocks"]["level"])


def is_whole_but_coarse(manifest: Json) -> bool:
    levels, request = set(manifest["blocks"]["level"]), manifest["request"]
    has_fewer_rays = manifest["rays"] != [request["width"], request["height"]]
    return -1 not in levels and (levels != {0} or has_fewer_rays or "bits" in manifest)


def test_a_slow_streams_first_frame_is_on_time_and_as_fine_as_its_link_allows(slow_user: User) -> None:
    noise = slow_user.send(NOISE)
    slow_user.wait_for_endings()
    assert levels_in_time(noise) and is_whole_but_coarse(noise.frames[-1].fields)

    def smooth_levels() -> set[int]:
        smooth = slow_user.send(SMOOTH)
        slow_user.wait_for_endings()
        levels = levels_in_time(smooth)
        assert -1 not in levels
        return levels

    # On a busy machine the holders can be the limit, and not the link.
    assert any(smooth_levels() == {0} for _ in range(8))
    slow_user.close()


def test_two_tabs_on_one_narrow_link_get_no_other_user_refused(
    cluster: Cluster, tunnel: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Each gets slower than it was, which says nothing of the link that other users' frames are planned for."""
    with monkeypatch.context() as patch:
        patch.setattr(cluster.gateways[0], "url", tunnel)
        tabs = [User(cluster.gateways[0], cluster.token) for _ in range(2)]
    for bytes_per_s in 8 * SLOWEST_BYTES_PER_S, SLOWEST_BYTES_PER_S:
        monkeypatch.setitem(globals(), "SLOWEST_BYTES_PER_S", bytes_per_s)
        for tab in tabs:
            tab.send(NOISE | {"limit_ms": 20_000, "width": 480, "height": 480})
            tab.wait_for_endings()
    for tab in tabs:
        assert [exchange.ending and exchange.ending.status for exchange in tab.exchanges] == ["final"] * 2
        tab.close()
    # It is quick to draw, but is taken to need 27 s on the tabs' link.
    distant = {"camera": NOISE["camera"] | {"ortho_height": 20 * SIDE}, "background": [0, 1, 0]}
    other = cluster.call("POST", "/v1/frames", NOISE | distant | {"limit_ms": 15_000, "width": 4096, "height": 4096})
    assert other.status == 200, other.body
    assert cluster.gateways[0].metrics()["dlvr_client_link_narrowed"] == 0


def test_a_new_look_that_compresses_well_is_drawn_on_a_slow_stream(slow_user: User) -> None:
    """At the byte a pixel that is guessed, its sketch would need 0.8 s."""
    slow_user.send(SMOOTH | {"limit_ms": 20_000})
    slow_user.wait_for_endings()

    def is_drawn(shade: int) -> bool:
        look = {"limit_ms": 500, "width": 720, "height": 720, "background": [shade / 64, 0, 1]}
        exchange = slow_user.send(SMOOTH | look)
        slow_user.wait_for_endings()
        assert exchange.ending
        return exchange.ending.status != "refused" and -1 not in levels_in_time(exchange)

    # On a busy machine a sketch can come too late to be judged.
    assert any(is_drawn(shade) for shade in range(64))
    slow_user.close()


def test_a_slow_stream_is_refused_what_its_link_cannot_carry_and_the_suggested_limit_works(slow_user: User) -> None:
    refused = slow_user.send(NOISE | {"limit_ms": 500})
    slow_user.wait_for_endings()
    assert refused.ending
    assert refused.ending.status == "refused"
    retried = slow_user.send(NOISE | {"limit_ms": refused.ending.fields["retry_limit_ms"] + 500})
    slow_user.close()
    assert -1 not in levels_in_time(retried)


@pytest.mark.parametrize(
    "pongs",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is misdated"))],
)
def test_a_request_that_waited_unread_for_too_long_is_not_refused(cluster: Cluster, pongs: bool) -> None:
    """The kernel tells only when its last bytes came. This client answers no ping, so it counts as 5 Mbit/s."""
    gateway = cluster.gateways[0]
    request = SMOOTH | {"width": 1800, "height": 1800 + pongs, "limit_ms": 3000}  # Of a size that it has not seen.
    url = gateway.url.replace("http", "ws") + "/v1/stream"

    def ending_of(stream: websocket.WebSocket) -> str:
        while True:
            frame = stream.recv_frame()
            if frame.opcode == websocket.ABNF.OPCODE_TEXT:
                return str(json.loads(frame.data)["status"])
            if frame.opcode == websocket.ABNF.OPCODE_BINARY and manifest_of(frame.data)["final"]:
                return "final"

    for _ in range(5 if pongs else 1):  # A busy gateway may miss its moment to refuse.
        with contextlib.closing(websocket.create_connection(url, 8, subprotocols=["dlvr", cluster.token])) as stream:
            pause_together([gateway, *cluster.holders])
            try:
                stream.send(json.dumps(request | {"seq": 0}))
                time.sleep(0.5)
                if pongs:
                    stream.pong()
                gateway.resume()
                time.sleep(0.2)  # No sketch shows its real size while a refusal seems to be allowed.
            finally:
                for node in gateway, *cluster.holders:
                    node.resume()
            assert ending_of(stream) == "final"
        request["height"] += 1


def test_a_drag_on_a_slow_stream_ends_every_request_in_time(slow_user: User) -> None:
    for _ in range(12):
        slow_user.send(NOISE | {"limit_ms": 7000})
        time.sleep(0.1)
    slow_user.close()
    assert -1 not in levels_in_time(slow_user.exchanges[-1])
    assert all(exchange.ending and exchange.ending.at < exchange.due for exchange in slow_user.exchanges)


def test_few_pings_stand_before_the_answers_of_a_client_that_is_slow_at_them(cluster: Cluster) -> None:
    url = cluster.gateways[0].url.replace("http", "ws") + "/v1/stream"
    with contextlib.closing(websocket.create_connection(url, 60, subprotocols=["dlvr", cluster.token])) as stream:
        pings = 0
        for seq in range(3):
            stream.send(json.dumps(NOISE | {"seq": seq, "limit_ms": 100}))
            while (message := stream.recv_data(control_frame=True))[0] == websocket.ABNF.OPCODE_PING:
                pings += 1
                time.sleep(0.005)
            assert json.loads(message[1])["status"] == "refused"
            assert pings <= 20 * (seq + 1)


def test_the_command_states_its_link(
    cluster: Cluster, tunnel: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("DLVR_TOKEN", cluster.token)
    (tmp_path / "request.json").write_text(json.dumps(NOISE))
    run_dlvr("render", "--url", tunnel, tmp_path / "request.json", "-o", tmp_path / "frame.png")
    assert is_whole_but_coarse(manifest_of((tmp_path / "frame.png").read_bytes()))


def test_python_states_its_link(cluster: Cluster, tunnel: str) -> None:
    with dlvr.Client(tunnel, cluster.token) as client:
        assert is_whole_but_coarse(client.render(NOISE).manifest)


def test_noise_leaves_a_narrow_gateway_in_time_for_several_users(start_cluster: StartCluster) -> None:
    cluster = with_noise(start_cluster("--gateway-mbit", 60, holders=3))
    users = [User(cluster.gateways[0], cluster.token) for _ in range(3)]
    exchanges = [user.send(NOISE | {"limit_ms": 6000}) for user in users]
    for user in users:
        user.close()
    assert all(-1 not in levels_in_time(exchange) for exchange in exchanges)


def frame_beside_an_export(start_cluster: StartCluster, limit_ms: int) -> Exchange:
    cluster = with_noise(start_cluster(holders=3))
    cluster.down()
    cluster.up("--gateway-mbit", 10)
    gateway = cluster.gateways[0]
    user = User(gateway, cluster.token)
    export = NOISE | {"limit_ms": 600_000, "full_detail": True, "width": 4096, "height": 4096}
    with contextlib.closing(http.client.HTTPConnection(gateway.url.removeprefix("http://"))) as exporter:
        exporter.request("POST", "/v1/frames", json.dumps(export), {"Authorization": f"Bearer {cluster.token}"})
        wait_for(lambda: gateway.metrics()["dlvr_result_bytes_total"] > 8e6, "the export's detail")
        frame = user.send(NOISE | {"limit_ms": limit_ms, "width": 64, "height": 64})
        user.close()
    return frame


def test_an_export_that_fills_the_gateways_link_lets_other_users_floors_pass(start_cluster: StartCluster) -> None:
    assert -1 not in levels_in_time(frame_beside_an_export(start_cluster, 5000))


def test_a_short_frame_beside_such_an_export_is_whole_or_refused_in_time(start_cluster: StartCluster) -> None:
    """That the refusal should not be needed is an expected failure in the scheduler's known_issues_test.cpp."""
    frame = frame_beside_an_export(start_cluster, 200)
    assert frame.ending
    if frame.ending.status == "refused":
        assert frame.ending.fields["reason"] == "no_time" and frame.ending.fields["retry_limit_ms"] > 200
        assert frame.ending.at < frame.sent_at + REFUSAL_S
    else:
        assert -1 not in levels_in_time(frame)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no notice can pass a PNG that has begun")
def test_a_refusal_is_in_time_behind_a_picture(cluster: Cluster, tunnel: str) -> None:
    address, header = tunnel.replace("http", "ws") + "/v1/stream", [f"Authorization: Bearer {cluster.token}"]
    with contextlib.closing(websocket.create_connection(address, header=header, timeout=60)) as stream:
        stream.send(json.dumps(NOISE | {"seq": 0, "limit_ms": 10_000}))
        while stream.sock.recv(1, socket.MSG_PEEK)[0] & 0xF == websocket.ABNF.OPCODE_PING:
            stream.recv_data_frame(control_frame=True)
        asked = time.monotonic()
        stream.send(json.dumps(NOISE | {"seq": 1, "dataset": "absent"}))
        while not (isinstance(message := stream.recv(), str) and "no_such_dataset" in message):
            pass
        assert time.monotonic() - asked < 0.25


def test_a_block_that_is_slow_in_coming_is_read_from_one_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    noise = Noise(cluster, side=1, block=128).put_all()
    cluster.down()
    cluster.up("--gateway-mbit", 20)

    def read_bytes() -> list[float]:
        return [holder.metrics()["dlvr_holder_read_bytes"] for holder in cluster.holders]

    def is_read_once() -> bool:
        before = read_bytes()
        answer = noise.get(0)
        assert answer.status == 200, answer.json()
        return sum(now - then > len(noise.cut(0)) / 2 for now, then in zip(read_bytes(), before, strict=True)) == 1

    # A holder that has just started may be reading for itself, or be slow to begin.
    assert any(is_read_once() for _ in range(4))


def test_a_read_passes_over_a_holder_whose_own_link_is_narrow(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--link-mbit", 1000, holders=3)
    noise = Noise(cluster, side=1, block=128).put_all()
    first = noise.holders(0)[0]
    config, changes = re.subn(r"link_mbit = .*", "link_mbit = 2.0", first.config_file.read_text())
    assert changes == 1
    first.config_file.write_text(config)
    first.restart()
    cluster.wait_until_serving()
    for _ in range(3):  # At first it may not count as live.
        time.sleep(1)
        began = time.monotonic()
        assert noise.get(0).status == 200
        assert time.monotonic() - began < 20  # That holder would need 30 s.


def test_the_time_that_a_request_takes_to_come_counts_against_its_limit(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    request = Noise(cluster, side=1).put_all().request() | {"seq": 1, "limit_ms": 6000}
    frame = websocket.ABNF.create_frame(json.dumps(request), websocket.ABNF.OPCODE_TEXT).format()
    url = cluster.gateways[0].url.replace("http", "ws") + "/v1/stream"
    with contextlib.closing(websocket.create_connection(url, 60, subprotocols=["dlvr", cluster.token])) as stream:
        stream.sock.sendall(frame[:100])
        time.sleep(2)
        for holder in cluster.holders:
            holder.pause()  # So the frame's events show its clock.
        stream.sock.sendall(frame[100:])
        while not (manifest := manifest_of(stream.recv()))["final"]:
            pass
    assert 1500 < min(event["sent_ms"] for event in manifest["events"] if event["sent_ms"] is not None) < 6000


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the last requests come only after their limits")
def test_a_drag_of_requests_that_overfill_the_gateways_link_is_answered_in_time(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--gateway-mbit", 10, holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    transfer = {"scale": "log", "unit_length": 16, "points": [[1.01**n, n / 1031, 0.5, 0.5, 0.1] for n in range(1024)]}
    user = User(cluster.gateways[0], cluster.token)
    for _ in range(40):
        user.send({"dataset": "nova", "width": 32, "limit_ms": 100, "transfer": transfer})
    user.close()
    assert all(exchange.ending and exchange.ending.at < exchange.due for exchange in user.exchanges)
