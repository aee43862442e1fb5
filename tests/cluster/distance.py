"""A TCP relay on loopback that adds a round trip."""

from __future__ import annotations

import contextlib
import queue
import socket
import threading
import time

from loopback_server import serving


def _carry(source: socket.socket, sink: socket.socket, delay_s: float) -> None:
    in_flight: queue.Queue[tuple[float, bytes]] = queue.Queue()

    def receive() -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                in_flight.put((time.monotonic() + delay_s, data))
        in_flight.put((0, b""))

    threading.Thread(target=receive, daemon=True).start()
    with contextlib.suppress(OSError):
        for due, data in iter(in_flight.get, (0, b"")):
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def far_from(address: str, round_trip_s: float) -> contextlib.AbstractContextManager[str]:
    """Gives the address at which `address` is that far away."""
    host, _, port = address.rpartition(":")

    def relay(near: socket.socket) -> None:
        time.sleep(round_trip_s)  # TCP's handshake.
        with socket.create_connection((host, int(port))) as far:
            threading.Thread(target=_carry, args=(far, near, round_trip_s / 2), daemon=True).start()
            _carry(near, far, round_trip_s / 2)

    return serving(relay)
