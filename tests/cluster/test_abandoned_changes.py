"""TCP may deliver a call long after its client has given up on it, and the closing of its connection later still."""

from __future__ import annotations

import contextlib
import http.client
import json
import re
import socket
import struct
import time
from pathlib import Path

import pytest

from harness import Cluster, StartCluster, wait_for
from test_dialling_out import lose_all_packets
from uploads import Noise

RETRANSMISSION_S = 0.25
CHANGES = {
    "copy": ("POST", "/v1/datasets/new/copy", b'{"source": "noise"}'),
    "create": ("PUT", "/v1/datasets/new", json.dumps({"shape": [16] * 3, "block": 16, "timesteps": 1}).encode()),
    "append": ("POST", "/v1/datasets/noise/timesteps", b'{"count": 1, "first_timestep": 1}'),
    "upload": ("PUT", "/v1/datasets/empty/timesteps/0/blocks/0", bytes(4 * 16**3)),
    "derive": ("POST", "/v1/datasets/new/derive", b'{"expression": "2 * noise", "progress": true}'),
}


def late_connection(cluster: Cluster) -> http.client.HTTPConnection:
    gateway = cluster.gateways[0]
    wait_for(lambda: gateway.metrics()["dlvr_client_connections"] == 0, "earlier calls to end")
    connection = http.client.HTTPConnection(gateway.url.removeprefix("http://"), timeout=60)
    connection.connect()
    wait_for(lambda: gateway.metrics()["dlvr_client_connections"] == 1, "the connection")
    time.sleep(RETRANSMISSION_S)
    return connection


@pytest.mark.parametrize("change", CHANGES)
def test_a_late_change_needs_a_sign_that_its_client_is_still_there(start_cluster: StartCluster, change: str) -> None:
    cluster = start_cluster(holders=3)
    Noise(cluster, side=1).put_all()
    Noise(cluster, side=1, name="empty")
    before = cluster.call("GET", "/v1/datasets").json()
    with contextlib.closing(late_connection(cluster)) as gone:
        lose_all_packets(gone.sock)
        gone.sock.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        gone.request(*CHANGES[change], {"Authorization": f"Bearer {cluster.token}"})
        unacknowledged = re.compile(rf":{gone.port:04X} \w+:{gone.sock.getsockname()[1]:04X} 01 (?!0{{8}})")
        wait_for(lambda: unacknowledged.search(Path("/proc/net/tcp").read_text()), "the gateway to send something")
    with contextlib.closing(late_connection(cluster)) as present:
        assert cluster.call("GET", "/v1/datasets").json() == before
        present.request(*CHANGES[change], {"Authorization": f"Bearer {cluster.token}"})
        answer = present.getresponse()
        assert b"refused" not in answer.read() and answer.status == 200
    assert cluster.call("GET", "/v1/datasets").json() != before
