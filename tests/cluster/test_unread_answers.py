"""What a client has not read yet is bounded, and goes no further once its token or the gateway's lease has ended."""

from __future__ import annotations

import contextlib
import http.client
import json
import socket
import time

import numpy as np
import pytest
import websocket

from catalog_link import catalog_link
from harness import Cluster, Json, StartCluster, http_call, manifest_of, pause_together, wait_for

SIDE = 512


def picture(width: int) -> Json:
    """Noise in many colours, whose PNG has over two bytes a pixel."""
    colours = np.random.default_rng(1).random((16, 3))
    middle = SIDE / 2
    return {
        "dataset": "noise",
        "width": width,
        "height": width,
        "full_detail": True,
        "camera": {
            "position": [middle, middle, 50],
            "target": [middle, middle, 0],
            "up": [0, 1, 0],
            "ortho_height": SIDE,
        },
        "transfer": {
            "scale": "linear",
            "unit_length": 1,
            "points": [[n / 15, *rgb, 5] for n, rgb in enumerate(colours)],
        },
    }


@pytest.fixture
def cluster(start_cluster: StartCluster, tmp_path) -> Cluster:
    cluster = start_cluster(holders=3)
    np.save(tmp_path / "a.npy", np.random.default_rng(1).random((8, SIDE, SIDE), np.float32))
    cluster.run("ingest", "--dataset", "noise", "--block", 128, "--wait", 0, tmp_path / "a.npy")
    return cluster


def token_for(cluster: Cluster, user: str) -> str:
    return cluster.run("token create", user).stdout.strip()


def narrow_socket(cluster: Cluster) -> socket.socket:
    sock = socket.socket()
    sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
    sock.settimeout(300)
    sock.connect(("127.0.0.1", int(cluster.gateways[0].url.rpartition(":")[2])))
    return sock


def begin(cluster: Cluster, token: str, path: str, body: Json | None = None) -> http.client.HTTPResponse:
    connection = http.client.HTTPConnection("127.0.0.1")
    connection.sock = narrow_socket(cluster)
    headers = {"Authorization": f"Bearer {token}", "Connection": "close"}
    connection.request("POST" if body else "GET", path, body and json.dumps(body), headers)
    return connection.getresponse()


@pytest.mark.parametrize("trouble", ["revoked", "cut off"])
def test_downloads_break_off(cluster: Cluster, trouble: str) -> None:
    with catalog_link(cluster, cluster.gateways[0]) as link:
        ada = token_for(cluster, "ada")
        answers = (
            begin(cluster, ada, "/v1/frames", picture(1000)),
            begin(cluster, ada, "/v1/datasets/noise/timesteps/0/voxels"),
        )
        assert [answer.status for answer in answers] == [200, 200]
        if trouble == "revoked":
            cluster.run("token revoke", "ada")
        else:
            link.clear()
            pause_together(cluster.holders)
            wait_for(
                lambda: http_call(cluster.gateways[0].status_url, "GET", "/healthz").status != 200, "its lease to end"
            )
        for answer in answers:
            with answer, pytest.raises((http.client.IncompleteRead, ConnectionError)):
                answer.read()


def test_a_streams_picture_breaks_off_when_its_token_is_revoked(cluster: Cluster) -> None:
    ada, url = token_for(cluster, "ada"), cluster.gateways[0].url.replace("http", "ws") + "/v1/stream"
    assert manifest_of(cluster.call("POST", "/v1/frames", picture(1000)).body)[
        "final"
    ]  # So it is kept, and comes first.
    with contextlib.closing(narrow_socket(cluster)) as sock:
        stream = websocket.create_connection(url, 300, subprotocols=["dlvr", ada], socket=sock)
        stream.send(json.dumps(picture(1000) | {"seq": 1}))
        while sock.recv(1, socket.MSG_PEEK)[0] & 0xF != websocket.ABNF.OPCODE_BINARY:
            stream.recv_data(control_frame=True)
        cluster.run("token revoke", "ada")
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_client_streams"] == 0, "the stream to end", timeout_s=15)
        with pytest.raises((websocket.WebSocketConnectionClosedException, ConnectionError)):
            stream.recv()


def test_unread_pictures_are_bounded_and_harm_no_other_user(cluster: Cluster) -> None:
    ada, bob, request = token_for(cluster, "ada"), token_for(cluster, "bob"), picture(2000)
    sipped_at = {}

    def is_one_too_many() -> bool:
        """A busy gateway may refuse some for other reasons."""
        for earlier, when in sipped_at.items():  # Or, on a slow machine, the gateway would close it as stalled.
            if time.monotonic() > when + 5:
                earlier.read(128 << 10)
                sipped_at[earlier] = time.monotonic()
        answer = unread.enter_context(begin(cluster, ada, "/v1/frames", request))
        if answer.status != 200:
            return json.loads(answer.read())["reason"] == "too_many_unread_bytes"
        sipped_at[answer] = time.monotonic()
        assert sum(earlier.length for earlier in sipped_at) < 600 << 20
        return False

    with contextlib.ExitStack() as unread:
        wait_for(is_one_too_many, "the limit", timeout_s=240, pause_s=0.02)
        answered = wait_for(lambda: {cluster.call("POST", "/v1/frames", request, token=bob).status} - {503}, "a frame")
        assert answered == {200}
    wait_for(lambda: cluster.call("POST", "/v1/frames", request, token=ada).status == 200, "her room to come free")
