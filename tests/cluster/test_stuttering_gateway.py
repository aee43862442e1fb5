"""A gateway that is stopped again and again, as by a host that takes its virtual machine's cores."""

from __future__ import annotations

import contextlib
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import websocket

from harness import Node, StartCluster, manifest_of, pause_together

SIDE = 448
LARGE_BYTES = 300_000
NOISE = {
    "dataset": "noise",
    "limit_ms": 120_000,
    "width": SIDE,
    "height": SIDE,
    "full_detail": True,
    "transfer": {"unit_length": 1, "scale": "linear", "points": [[0, 0, 0, 1, 9], [0.5, 0, 1, 0, 9], [1, 1, 0, 0, 9]]},
    "camera": {
        "position": [SIDE / 2, SIDE / 2, 50],
        "target": [SIDE / 2, SIDE / 2, 0],
        "up": [0, 1, 0],
        "ortho_height": SIDE,
    },
}


def stutter_once(gateway: Node) -> None:
    pause_together([gateway])
    time.sleep(0.06)
    gateway.resume()
    time.sleep(0.06)


def test_a_picture_that_has_begun_arrives_while_the_gateway_does_not_run(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(holders=3)
    np.save(tmp_path / "noise.npy", np.random.default_rng(1).random((1, SIDE, SIDE), np.float32))
    cluster.run("ingest", "--dataset", "noise", "--block", 64, tmp_path / "noise.npy")
    gateway = cluster.gateways[0]
    url = gateway.url.replace("http", "ws") + "/v1/stream"
    small_buffer = [(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)]
    stream = websocket.create_connection(url, 60, subprotocols=["dlvr", cluster.token], sockopt=small_buffer)

    def read_up_to_the_large_picture() -> None:
        while True:
            while len(head := stream.sock.recv(2, socket.MSG_PEEK)) < 2:
                assert head
            if head[1] == 127:
                while len(head := stream.sock.recv(10, socket.MSG_PEEK)) < 10:
                    pass
                if int.from_bytes(head[2:], "big") > LARGE_BYTES:
                    return
            frame = stream.recv_frame()
            assert frame.opcode != websocket.ABNF.OPCODE_TEXT, frame.data

    with contextlib.ExitStack() as stack, ThreadPoolExecutor(1) as pool:
        stack.callback(stream.shutdown)
        stack.callback(gateway.resume)
        stream.send(json.dumps(NOISE | {"seq": 0, "dataset": "absent"}))  # From then on, the gateway looks for stalls.
        while stream.recv_frame().opcode != websocket.ABNF.OPCODE_TEXT:
            pass
        stutter_once(gateway)
        stream.send(json.dumps(NOISE | {"seq": 1}))
        has_begun = pool.submit(read_up_to_the_large_picture)
        while not has_begun.done():
            stutter_once(gateway)
        has_begun.result()
        time.sleep(2)
        pause_together([gateway])
        stream.settimeout(10)
        assert set(manifest_of(stream.recv_frame().data)["blocks"]["level"]) == {0}
