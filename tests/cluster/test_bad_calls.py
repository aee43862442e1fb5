"""A bad call ends its own connection at most, on any port."""

from __future__ import annotations

import contextlib
import http.client
import json
import resource
import socket
import subprocess
from urllib.parse import urlsplit

import pytest

from harness import Cluster, StartCluster, http_call, wait_for
from node_protocol import CallFault, call

CHUNKED = b"GET /healthz HTTP/1.1\r\nHost: a\r\nTransfer-Encoding: chunked\r\n\r\n"


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return start_module_cluster(holders=3)


def outcome(url: str, sent: bytes) -> tuple[int, str] | None:
    """The status and the refusal's reason, or None for a hang-up."""
    address = urlsplit(url)
    with socket.create_connection((address.hostname, address.port or 80), timeout=60) as connection:
        with contextlib.suppress(ConnectionError):
            connection.sendall(sent)
            response = http.client.HTTPResponse(connection)
            response.begin()
            return response.status, json.loads(response.read())["reason"]
        return None


@pytest.mark.parametrize("trailer", [b"A: " + b"x" * 66_000 + b"\r\n", b"A: b\r\n" * 5000], ids=["long", "many"])
def test_trailers_past_the_limit_stop_no_node(cluster: Cluster, trailer: bytes) -> None:
    sent = CHUNKED + b"0\r\n" + trailer + b"\r\n"
    assert outcome(cluster.gateways[0].url, sent) == (413, "too_large")
    for node in cluster.gateways[0], cluster.holders[0]:
        assert outcome(node.status_url, sent) is None
        assert http_call(node.status_url, "GET", "/metrics").status == 200


@pytest.mark.parametrize("fields", ["Sec-WebSocket-Version: 13", "Sec-WebSocket-Version: 8\r\nSec-WebSocket-Key: a"])
def test_a_bad_websocket_handshake_is_refused_in_json(cluster: Cluster, fields: str) -> None:
    upgrade = "GET /v1/stream HTTP/1.1\r\nHost: a\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
    sent = f"{upgrade}Authorization: Bearer {cluster.token}\r\n{fields}\r\n\r\n"
    assert outcome(cluster.gateways[0].url, sent.encode()) == (400, "bad_handshake")


def test_idle_connections_without_a_token_keep_no_user_out(cluster: Cluster) -> None:
    """Behind a proxy, all come from one address."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    address = urlsplit(cluster.gateways[0].url)
    with contextlib.ExitStack() as stack:
        for _ in range(1024):
            stack.enter_context(socket.create_connection((address.hostname, address.port or 80), timeout=60))
        assert cluster.call("GET", "/v1/user").status == 200


def test_malformed_messages_do_not_wait_for_a_stalled_log(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    gateway = cluster.gateways[0]
    gateway.kill()
    with subprocess.Popen(gateway.command, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, pipesize=4096) as child:
        try:
            wait_for(lambda: cluster.call("GET", "/v1/user").status == 200, "the gateway to serve")
            name_that_is_not_utf8 = b"\x0a\x01\xff"
            for _ in range(100):
                assert cluster.call("POST", "/v1/ingest/plan", name_that_is_not_utf8).status == 400
        finally:
            child.kill()


def test_descriptions_are_refused_before_they_can_keep_a_gateway_from_starting(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    run = {"shape": [16, 16, 16], "block": 16, "timesteps": 100_000, "times": list(range(100_000))}
    statuses = [cluster.call("PUT", f"/v1/datasets/run{number}", run).status for number in range(42)]
    assert statuses == [200] * 41 + [413]
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    assert cluster.call("DELETE", "/v1/datasets/run0").status == 200
    assert cluster.call("PUT", "/v1/datasets/run41", run).status == 200


@pytest.mark.parametrize("has_keys", [False, True])
def test_a_message_that_would_swell_once_parsed_is_not_parsed(cluster: Cluster, has_keys: bool) -> None:
    holder, empty_copies = cluster.holders[0], b"\x1a\x00" * (7 << 20)
    with pytest.raises(CallFault if has_keys else OSError, match="message_too_large" if has_keys else None):
        call(holder, cluster.gateways[0] if has_keys else None, "PutBlocks", empty_copies)
    assert call(holder, cluster.gateways[0], "Ping") == b""
