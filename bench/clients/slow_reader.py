"""Drags the view over a 4 Mbit/s link, and prints how long the last request's final frame takes.

PYTHONPATH=tests/cluster /usr/bin/python3 bench/clients/slow_reader.py CLUSTER_DIR DATASET
"""

from __future__ import annotations

import json
import socket
import sys
import threading
import time
from pathlib import Path

import websocket

from harness import manifest_of

BYTES_PER_S = 500_000
REQUESTS = 60


def main(cluster_dir: Path, dataset: str) -> None:
    cluster = json.loads((cluster_dir / "cluster.json").read_text())
    stream = websocket.create_connection(
        cluster["gateways"][0].replace("http", "ws") + "/v1/stream",
        subprotocols=["dlvr", cluster["token"]],
        sockopt=[(socket.SOL_SOCKET, socket.SO_RCVBUF, 32_768)],
    )
    sent_at: list[float] = []

    def drag() -> None:
        for seq in range(REQUESTS):
            sent_at.append(time.monotonic())
            camera = {"azimuth_deg": seq, "zoom": 2}
            stream.send(json.dumps({"seq": seq, "dataset": dataset, "width": 480, "camera": camera}))
            time.sleep(0.08)

    threading.Thread(target=drag).start()
    while True:
        message = stream.recv()
        time.sleep(len(message) / BYTES_PER_S)
        answer = json.loads(message) if isinstance(message, str) else manifest_of(message)
        if answer["seq"] == REQUESTS - 1 and answer.get("final", True):
            print(f"{answer.get('status', 'final')} after {time.monotonic() - sent_at[-1]:.2f} s")
            return


if __name__ == "__main__":
    main(Path(sys.argv[1]), sys.argv[2])
