"""The public API's refusals, rights, limits and streams, on a real cluster."""

from __future__ import annotations

import contextlib
import http.client
import json
import socket
import time
from collections.abc import Iterator
from urllib.parse import urlsplit

import pytest
import websocket

from harness import Answer, Cluster, Json, StartCluster, afresh, manifest_of, wait_for

SMALL = {"dataset": "nova", "width": 64, "limit_ms": 30_000}
BLOCK = "/v1/datasets/partial/timesteps/0/blocks/0"


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster(gateways=2)
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 16, "--timesteps", 2)
    assert (
        cluster.call("PUT", "/v1/datasets/partial", {"shape": [32, 16, 16], "block": 16, "timesteps": 1}).status == 200
    )
    return cluster


def new_token(cluster: Cluster, name: str, rights: str = "read") -> str:
    return str(cluster.call("POST", "/v1/tokens", {"name": name, "rights": rights}).json()["token"])


def refusal(answer: Answer) -> tuple[int, str]:
    assert answer.json()["status"] == "refused"
    assert answer.json()["reason"]
    return answer.status, answer.json()["message"]


def connect(cluster: Cluster) -> socket.socket:
    url = urlsplit(cluster.gateways[0].url)
    return socket.create_connection((url.hostname, url.port or 80), timeout=60)


def head(cluster: Cluster, line: str, *headers: str) -> bytes:
    return "\r\n".join([f"{line} HTTP/1.1", f"Authorization: Bearer {cluster.token}", *headers, "", ""]).encode()


def read_response(connection: socket.socket) -> http.client.HTTPResponse:
    response = http.client.HTTPResponse(connection)
    response.begin()
    return response


def raw_call(cluster: Cluster, sent: bytes) -> Answer:
    with connect(cluster) as connection:
        connection.sendall(sent)
        response = read_response(connection)
        return Answer(response.status, response.read())


class Stream:
    def __init__(self, cluster: Cluster, token: str, **options: object) -> None:
        url = cluster.gateways[0].url.replace("http", "ws") + "/v1/stream"
        self.socket = websocket.create_connection(url, timeout=60, subprotocols=["dlvr", token], **options)

    def send(self, seq: int, **changes: object) -> None:
        self.socket.send(json.dumps({**SMALL, "seq": seq, **changes}))

    def receive(self) -> Json:
        """A notice, or a manifest with the status "final" or "preview"."""
        message = self.socket.recv()
        if isinstance(message, str):
            return dict(json.loads(message))
        manifest = manifest_of(message)
        return {**manifest, "status": "final" if manifest["final"] else "preview"}

    def until_ended(self, count: int) -> list[Json]:
        messages: list[Json] = []
        while sum(message["status"] != "preview" for message in messages) < count:
            messages.append(self.receive())
        return messages

    def close(self) -> None:
        self.socket.shutdown()


@pytest.fixture
def stream(cluster: Cluster) -> Iterator[Stream]:
    with contextlib.closing(Stream(cluster, cluster.token)) as opened:
        yield opened


def test_a_name_alone_gives_a_frame_whose_request_draws_it_again(cluster: Cluster) -> None:
    first = manifest_of(cluster.call("POST", "/v1/frames", SMALL).body)
    assert first["blocks"]["id"]
    assert {"position", "target", "up", "fov_deg"} == set(first["request"]["camera"])
    again = manifest_of(cluster.call("POST", "/v1/frames", first["request"], gateway=1).body)
    assert (again["request"], again["blocks"]["id"]) == (first["request"], first["blocks"]["id"])
    assert cluster.call("POST", "/v1/resolve", SMALL).json()["request"] == first["request"]


def test_the_histogram_counts_every_voxel(cluster: Cluster) -> None:
    path = "/v1/datasets/nova/timesteps/1/histogram"
    whole = cluster.call("GET", path).json()
    binned = cluster.call("GET", f"{path}?scale=linear&bins=4&range={whole['min']},{whole['max']}").json()
    assert len(binned["edges"]) == 5
    assert sum(binned["counts"]) == pytest.approx(64**3)
    assert refusal(cluster.call("GET", f"{path}?bins=0"))[0] == 400


@pytest.mark.parametrize(
    ("method", "path", "body", "status", "named"),
    [
        ("POST", "/v1/frames", b"{", 400, "JSON"),
        ("POST", "/v1/frames", b"[]", 400, "object"),
        ("POST", "/v1/frames", b'{"dataset": "\xff"}', 400, "UTF-8"),
        ("POST", "/v1/frames", {**SMALL, "widht": 5}, 400, "widht"),
        ("POST", "/v1/frames", {**SMALL, "limit_ms": 99}, 400, "limit_ms"),
        ("POST", "/v1/frames", {**SMALL, "dataset": "absent"}, 404, "absent"),
        ("POST", "/v1/frames", {**SMALL, "timestep": 2}, 404, "timestep"),
        ("POST", "/v1/frames", {**SMALL, "dataset": "partial"}, 409, "saved"),
        pytest.param("POST", "/v1/frames", b" " * 8_000_000, 413, "bytes", id="too large"),
        (
            "PUT",
            "/v1/datasets/nova",
            {"shape": [1, 1, 1], "block": 16, "timesteps": 1},
            409,
            "shape: the dataset has [64,64,64]",
        ),
        ("PUT", "/v1/datasets/new", {"shape": [1, 1, 1], "block": 17, "timesteps": 1}, 400, "block"),
        ("PUT", "/v1/datasets/..%2Fnew", {"shape": [1, 1, 1], "block": 16, "timesteps": 1}, 400, "name"),
        ("PUT", BLOCK, b"1234", 400, str(24 * 16 * 16 * 4)),
        ("GET", "/v1/datasets/nova/timesteps/0/blocks/-1", None, 400, "block id"),
        ("GET", "/v1/datasets/%zz", None, 400, "%"),
        ("GET", "/v1/stream", None, 400, "WebSocket"),
        ("GET", "/v1/nothing", None, 404, "call"),
        ("GET", "/..%2Fcluster.json", None, 404, "file"),
    ],
)
def test_a_refusal_names_its_cause(
    cluster: Cluster, method: str, path: str, body: bytes | Json | None, status: int, named: str
) -> None:
    got, message = refusal(cluster.call(method, path, body))
    assert got == status
    assert named in message


@pytest.mark.parametrize(("dataset", "status"), [("absent", 404), ("partial", 409)])
def test_a_frame_with_the_default_limit_is_denied_unless_the_catalog_is_slow(
    cluster: Cluster, dataset: str, status: int
) -> None:
    began = time.monotonic()
    answer = cluster.call("POST", "/v1/frames", {"dataset": dataset})
    if answer.status != status:
        assert (answer.status, answer.json()["reason"]) == (503, "no_time")
        assert time.monotonic() - began > 0.1, "it did not wait for the catalog"


@pytest.mark.no_sharing
@pytest.mark.timed
def test_a_frame_is_refused_while_its_summaries_would_take_too_long(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=1)
    cluster.run("synth", "--dataset", "nova", "--shape", 256, "--block", 16, "--timesteps", 2)
    gateway = cluster.gateways[0]
    gateway.kill()
    config = gateway.config_file
    settings = "[gateway]\nsummaries_mb = 1\nsummaries_disk_mb = 0\nlink_mbit = 8"
    config.write_text(config.read_text().replace("[gateway]", settings))
    gateway.restart()
    cluster.wait_until_serving()
    # Only one timestep's summaries fit.
    wait_for(lambda: gateway.metrics()["dlvr_timesteps_in_memory"] == 1, "reading ahead")
    request = SMALL | {"timestep": 1, "limit_ms": 2000}
    refused = cluster.call("POST", "/v1/frames", request)
    assert (refused.status, refused.json()["reason"]) == (503, "no_time")
    patient = request | {"limit_ms": refused.json()["retry_limit_ms"]}
    assert cluster.call("POST", "/v1/frames", patient).status == 200
    assert cluster.call("POST", "/v1/frames", request).status == 200


def test_the_first_ready_timestep_is_refused_likewise(start_cluster: StartCluster) -> None:
    room = "--set", "gateway.summaries_mb=1", "--set", "gateway.summaries_disk_mb=0"
    cluster = start_cluster(*room, "--set", "gateway.link_mbit=8")
    shape = ("--shape", 256, "--block", 16, "--wait", 0)
    cluster.run("synth", "--dataset", "other", *shape)
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_timesteps_in_memory"] == 1, "the only room to be taken")
    cluster.run("synth", "--dataset", "nova", *shape, "--first-timestep", 1)
    refused = cluster.call("POST", "/v1/frames", {"dataset": "nova", "width": 32, "limit_ms": 2000})
    assert (refused.status, refused.json()["reason"]) == (503, "no_time")


def test_malformed_or_oversized_http_is_refused(cluster: Cluster) -> None:
    assert refusal(raw_call(cluster, b"\x16\x03\x01 hello\r\n\r\n"))[0] == 400
    assert refusal(raw_call(cluster, head(cluster, "GET /v1/user", "Padding: " + "x" * 20_000)))[0] == 413
    chunked = head(cluster, "POST /v1/frames", "Transfer-Encoding: chunked") + b"50000\r\n" + b" " * 0x50000
    assert refusal(raw_call(cluster, chunked))[0] == 413


def test_expect_continue_saves_a_vain_upload(cluster: Cluster) -> None:
    assert (
        raw_call(cluster, head(cluster, f"PUT {BLOCK}", f"Content-Length: {1 << 40}", "Expect: 100-continue")).status
        == 413
    )
    voxels = bytes(24 * 16 * 16 * 4)
    with connect(cluster) as connection:
        connection.sendall(head(cluster, f"PUT {BLOCK}", f"Content-Length: {len(voxels)}", "Expect: 100-continue"))
        assert connection.recv(100) == b"HTTP/1.1 100 Continue\r\n\r\n"
        connection.sendall(voxels)
        assert read_response(connection).status == 200


def test_each_token_has_just_its_rights(cluster: Cluster) -> None:
    tokens = ["", "wrong", *(new_token(cluster, rights, rights) for rights in ("read", "write", "admin"))]
    description = {"shape": [1, 1, 1], "block": 16, "timesteps": 1}
    calls: list[tuple[str, str, bytes | Json | None, list[int]]] = [
        ("GET", "/", None, [200, 200, 200, 200, 200]),
        ("GET", "/healthz", None, [200, 200, 200, 200, 200]),
        ("GET", "/v1/datasets", None, [401, 401, 200, 200, 200]),
        ("POST", "/v1/frames", SMALL, [401, 401, 200, 200, 200]),
        ("PUT", "/v1/datasets/rights", description, [401, 401, 403, 200, 200]),
        ("PUT", "/v1/datasets/rights/timesteps/0/blocks/0", bytes(4), [401, 401, 403, 200, 200]),
        ("POST", "/v1/ingest/commit", b"\xff", [401, 401, 403, 400, 400]),
        ("DELETE", "/v1/datasets/rights", None, [401, 401, 403, 403, 200]),
        ("GET", "/v1/tokens", None, [401, 401, 403, 403, 200]),
        ("POST", "/v1/tokens", {"name": "made", "rights": "admin"}, [401, 401, 403, 403, 200]),
        ("DELETE", "/v1/tokens/made", None, [401, 401, 403, 403, 200]),
        ("DELETE", "/v1/holders/h0/drain", None, [401, 401, 403, 403, 200]),
    ]

    def status_of(method: str, path: str, body: bytes | Json | None, token: str) -> int:
        def ask() -> int | None:
            """A frame with an unknown token does not wait for a catalog that a busy machine keeps silent."""
            answer = cluster.call(method, path, body, gateway=1, token=token)
            is_unsure = (path, token, answer.status) == ("/v1/frames", "wrong", 503)
            return None if is_unsure and answer.json()["reason"] == "catalog_down" else answer.status

        return wait_for(ask, "the catalog")

    for method, path, body, statuses in calls:
        assert [status_of(method, path, body, token) for token in tokens] == statuses, path


def test_revoking_a_token_stops_its_open_stream(cluster: Cluster) -> None:
    token = new_token(cluster, "leaver")
    with contextlib.closing(Stream(cluster, token)) as stream:
        stream.send(1)
        assert stream.until_ended(1)[-1]["status"] == "final"
        cluster.call("DELETE", "/v1/tokens/leaver", gateway=1)
        wait_for(lambda: cluster.call("GET", "/v1/user", token=token).status == 401, "the revocation")
        stream.send(2)
        assert stream.receive()["reason"] == "bad_token"


def test_only_the_gateways_pages_may_call(cluster: Cluster) -> None:
    for origin, status in (cluster.gateways[1].url, 204), ("http://127.0.0.1:1", 403), ("null", 403):
        with connect(cluster) as connection:
            connection.sendall(f"OPTIONS /v1/frames HTTP/1.1\r\nOrigin: {origin}\r\n\r\n".encode())
            response = read_response(connection)
            assert response.status == status
            assert response.getheader("Access-Control-Allow-Origin") == (origin if status == 204 else None)
    with pytest.raises(websocket.WebSocketBadStatusException, match="403"):
        Stream(cluster, cluster.token, origin="http://127.0.0.1:1")


def test_a_user_past_a_limit_is_refused_and_others_are_not(cluster: Cluster) -> None:
    token = new_token(cluster, "greedy")
    with contextlib.ExitStack() as stack:
        streams = [stack.enter_context(contextlib.closing(Stream(cluster, token))) for _ in range(16)]
        assert cluster.call("POST", "/v1/frames", SMALL, token=token).json()["reason"] == "too_many_streams"
        for _ in range(20):
            stack.enter_context(contextlib.closing(Stream(cluster, cluster.token)))

        for seq in range(600):
            streams[0].send(seq, width=0)
        assert {notice["reason"] for notice in streams[0].until_ended(600)} == {"bad_request", "too_many_frames"}

        statuses = []
        for _ in range(128 - 16 + 1):
            connection = stack.enter_context(connect(cluster))
            connection.sendall(f"GET /v1/user HTTP/1.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode())
            statuses.append(read_response(connection).status)
        assert statuses == [200] * (128 - 16) + [429]
        assert cluster.call("POST", "/v1/frames", SMALL, token=new_token(cluster, "modest")).status == 200
    wait_for(lambda: cluster.call("POST", "/v1/frames", SMALL, token=token).status == 200, "room again")


def test_a_stream_outlives_bad_requests(stream: Stream) -> None:
    stream.socket.send("not JSON")
    stream.send(5, height=5000)
    stream.send(5)
    stream.send(6)
    endings = [(end["seq"], end.get("reason")) for end in stream.until_ended(4) if end["status"] != "preview"]
    assert sorted(endings, key=str) == [(5, "bad_request"), (5, "bad_seq"), (6, None), (None, "bad_request")]


def check_order(messages: list[Json], count: int) -> None:
    frames = [message["seq"] for message in messages if "blocks" in message]
    assert frames == sorted(frames)
    for seq in range(count):
        statuses = [message["status"] for message in messages if message["seq"] == seq]
        assert set(statuses[:-1]) <= {"preview"}
        assert statuses[-1] in (("final",) if seq == count - 1 else ("final", "superseded"))


def test_frames_keep_their_order_when_some_requests_wait_for_the_catalog(cluster: Cluster, stream: Stream) -> None:
    cluster.run("synth", "--dataset", "cold", "--shape", 32, "--block", 16, "--timesteps", 10)
    for seq in range(20):
        stream.send(seq, **({"dataset": "nova"} if seq % 2 else {"dataset": "cold", "timestep": seq // 2}))
    check_order(stream.until_ended(20), 20)


@pytest.mark.no_sharing
def test_a_client_that_does_not_read_gets_only_the_newest_frames_and_holds_nobody_up(cluster: Cluster) -> None:
    small_buffer = [(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)]
    with contextlib.closing(Stream(cluster, cluster.token, sockopt=small_buffer)) as idle:
        for seq in range(12):
            idle.send(seq, width=700, camera={"zoom": 3 + seq / 10})
            assert cluster.call("POST", "/v1/frames", {**SMALL, "width": 900, "camera": {"zoom": 3}}).status == 200
        messages = idle.until_ended(12)
    check_order(messages, 12)
    assert sum("blocks" in message for message in messages) <= 6


def test_hanging_up_ends_a_posted_frame(cluster: Cluster) -> None:
    def connections() -> float:
        return cluster.gateways[0].metrics()["dlvr_client_connections"]

    wait_for(lambda: connections() == 0, "other tests' connections to close")
    body = json.dumps({**SMALL, "width": 2048, "limit_ms": 600_000, "full_detail": True}).encode()
    for holder in cluster.holders:
        cluster.fault("slow", holder, 1000)
    try:
        with connect(cluster) as connection:
            connection.sendall(head(cluster, "POST /v1/frames", f"Content-Length: {len(body)}") + body)
            wait_for(lambda: connections() == 1, "the call to arrive")
        wait_for(lambda: connections() == 0, "the call to end", timeout_s=20)
    finally:
        for holder in cluster.holders:
            cluster.fault("slow", holder, 1)


def test_streams_that_vanish_in_mid_frame_or_during_a_cut_leave_nothing_behind(cluster: Cluster) -> None:
    gateway = cluster.gateways[0]
    streams = [Stream(cluster, cluster.token) for _ in range(30)]
    for number, stream in enumerate(streams):
        for seq in range(number):
            stream.send(seq, **afresh({"width": 300, "timestep": seq % 3}))
        if number % 2:
            stream.close()
    cluster.fault("cut", gateway)
    try:
        for stream in streams[2::2]:
            stream.close()
        streams[0].send(1)
        streams[0].socket.settimeout(0.5)
        with pytest.raises(websocket.WebSocketTimeoutException):
            streams[0].receive()
        streams[0].socket.settimeout(60)
    finally:
        cluster.fault("heal", gateway)
    assert streams[0].until_ended(1)[-1]["seq"] == 1
    streams[0].close()
    wait_for(lambda: gateway.metrics()["dlvr_client_connections"] == 0, "every connection to be let go")


def test_what_a_revoked_token_has_open_does_not_count_against_the_next(cluster: Cluster) -> None:
    lost = new_token(cluster, "robbed")
    with contextlib.ExitStack() as stack:
        for _ in range(16):
            stack.enter_context(contextlib.closing(Stream(cluster, lost)))
        for _ in range(128 - 16):
            connection = stack.enter_context(connect(cluster))
            connection.sendall(f"GET /v1/user HTTP/1.1\r\nAuthorization: Bearer {lost}\r\n\r\n".encode())
            assert read_response(connection).status == 200
        assert cluster.call("DELETE", "/v1/tokens/robbed").status == 200
        assert cluster.call("POST", "/v1/frames", SMALL, token=new_token(cluster, "robbed")).status == 200
