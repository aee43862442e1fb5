"""A reverse proxy on loopback, such as nginx or JupyterHub would be."""

from __future__ import annotations

import contextlib
import re
import select
import socket
import ssl
import time
from dataclasses import dataclass

from loopback_server import serving


@dataclass
class Proxy:
    """Its settings may be changed while it serves."""

    gateway_url: str
    prefix: str = ""
    rewrites_host: bool = False
    forwards_host: bool = True
    passes_websockets: bool = True
    tls: ssl.SSLContext | None = None
    bytes_per_s: float = float("inf")  # Towards the client, on each connection.

    def serving(self) -> contextlib.AbstractContextManager[str]:
        """Gives its address."""
        return serving(self._accept)

    def _accept(self, client: socket.socket) -> None:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with self.tls.wrap_socket(client, server_side=True) if self.tls else client as near:
            self._serve(near)

    def _serve(self, near: socket.socket) -> None:
        received = b""
        while b"\r\n\r\n" not in received:
            if not (more := near.recv(1 << 16)):
                return
            received += more
        head, _, body = received.partition(b"\r\n\r\n")
        method, _, rest = head.decode().partition(" ")
        if not rest.startswith(self.prefix + "/"):
            near.sendall(b"HTTP/1.1 404 Not Found\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")
            return
        address = self.gateway_url.removeprefix("http://")
        text = f"{method} {rest.removeprefix(self.prefix)}"
        if self.rewrites_host:
            forwarded = r"\r\nX-Forwarded-Host: \1" * self.forwards_host
            text = re.sub(r"\r\nHost: ([^\r]*)", rf"\r\nHost: {address}{forwarded}", text)
        if not (self.passes_websockets and "upgrade: websocket" in text.lower()):
            # One call a connection, so that each is rewritten.
            text = re.sub(r"\r\n(Connection|Upgrade): [^\r]*", "", text) + "\r\nConnection: close"
        host, _, port = address.rpartition(":")
        with socket.create_connection((host, int(port))) as far:
            far.sendall(text.encode() + b"\r\n\r\n" + body)
            self._relay(near, far)

    def _relay(self, near: socket.socket, far: socket.socket) -> None:
        while True:
            for end in select.select([near, far], [], [])[0]:
                if not (data := end.recv(16384)):
                    return
                if end is far:
                    time.sleep(len(data) / self.bytes_per_s)
                (near if end is far else far).sendall(data)
