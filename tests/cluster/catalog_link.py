"""TCP relays between one gateway and the catalog, which can stall."""

from __future__ import annotations

import contextlib
import json
import re
import socket
import threading
from collections.abc import Iterator
from functools import partial

from harness import Cluster, Node
from loopback_server import serving


def _carry(source: socket.socket, sink: socket.socket, flows: threading.Event) -> None:
    with contextlib.suppress(OSError):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := source.recv(1 << 16):
            flows.wait()
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def _relay(member: Node, flows: threading.Event, near: socket.socket) -> None:
    host, _, port = member.config["listen"].rpartition(":")
    with socket.create_connection((host, int(port))) as far:
        threading.Thread(target=_carry, args=(far, near, flows), daemon=True).start()
        _carry(near, far, flows)


@contextlib.contextmanager
def catalog_link(cluster: Cluster, gateway: Node) -> Iterator[threading.Event]:
    """Restarts the gateway, whose bytes then reach the catalog only while the event is set."""
    flows = threading.Event()
    flows.set()
    with contextlib.ExitStack() as stack:
        relays = [stack.enter_context(serving(partial(_relay, member, flows))) for member in cluster.catalog]
        stack.callback(flows.set)
        endpoints = f"endpoints = {json.dumps(relays)}"
        gateway.config_file.write_text(re.sub(r"endpoints = \[[^\]]*\]", endpoints, gateway.config_file.read_text()))
        gateway.restart()
        cluster.wait_until_serving()
        yield flows
