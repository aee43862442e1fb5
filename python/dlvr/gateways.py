"""HTTP to a cluster's gateways: connections that are kept alive, and moving on when one fails."""

from __future__ import annotations

import contextlib
import http.client
import ipaddress
import json
import os
import socket
import ssl
import threading
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import Any
from urllib.parse import urlsplit

from .errors import Refused, Unreachable

USUAL_TIMEOUT_S = 30.0


def _is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"


def _is_safe(url: str) -> bool:
    parts = urlsplit(url)
    return bool(parts.hostname) and (
        parts.scheme == "https" or (parts.scheme == "http" and _is_loopback(parts.hostname or ""))
    )


def to_json(value: object) -> str:
    """JSON in which NumPy's arrays and numbers count as plain ones."""

    def plain(item: Any) -> object:
        if not hasattr(item, "tolist"):
            raise TypeError(f"a {type(item).__name__} cannot be sent to a gateway")
        return item.tolist()

    return json.dumps(value, default=plain, allow_nan=False)


def _body_or_raise(status: int, body: bytes) -> bytes:
    if 200 <= status < 300:
        return body
    try:
        refusal = dict(json.loads(body))
    except (ValueError, TypeError):
        raise Unreachable(f"something other than a gateway answered, with status {status}") from None
    raise Refused(refusal, status)


class Hangup:
    """Lets another thread end the calls that were given this. A gateway cancels a frame whose caller hangs up."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._sockets: set[socket.socket] = set()
        self._done = False

    @contextlib.contextmanager
    def covering(self, sock: socket.socket) -> Iterator[None]:
        with self._lock:
            if self._done:
                raise OSError("hung up")
            self._sockets.add(sock)
        try:
            yield
        finally:
            with self._lock:
                self._sockets.remove(sock)

    def __call__(self) -> None:
        with self._lock:
            self._done = True
            for sock in self._sockets:
                with contextlib.suppress(OSError):
                    sock.shutdown(socket.SHUT_RDWR)


class Gateways:
    """The gateways of one cluster, as one user sees them. Thread-safe."""

    def __init__(self, urls: Iterable[str], token: str, ca_file: str | os.PathLike[str] | None) -> None:
        self._urls = [url.rstrip("/") for url in urls]
        for url in self._urls:
            if not _is_safe(url):
                raise ValueError(f"{url!r} must look like https://HOST:PORT: a token leaves this machine only in TLS")
        if not (token.isascii() and token.isprintable()):
            raise ValueError("the token must be one word of plain ASCII")
        self.headers = {"Authorization": f"Bearer {token}"}
        self._ca_file = ca_file
        self._tls: ssl.SSLContext | None = None
        self._lock = threading.Lock()
        self._idle: defaultdict[str, list[http.client.HTTPConnection]] = defaultdict(list)

    @property
    def urls(self) -> list[str]:
        """Those that failed lately come last."""
        with self._lock:
            return list(self._urls)

    def tls(self) -> ssl.SSLContext:
        with self._lock:
            self._tls = self._tls or ssl.create_default_context(cafile=self._ca_file and os.fspath(self._ca_file))
            return self._tls

    def demote(self, url: str) -> None:
        with self._lock:
            self._urls.remove(url)
            self._urls.append(url)

    def probe(self, url: str, timeout_s: float) -> None:
        """Raises Unreachable unless the gateway shows a sign of life, and learns of the others from it."""
        with contextlib.suppress(Refused):
            listed = json.loads(self.exchange(url, "GET", "/v1/gateways", timeout_s=timeout_s))
            with self._lock:
                self._urls += [other for other in listed if other not in self._urls and _is_safe(other)]

    def call(self, method: str, path: str, body: object = None) -> Any:
        """JSON each way, with each gateway in turn until one answers. So the call must be safe to repeat."""
        payload = None if body is None else to_json(body).encode()
        failures = []
        for url in self.urls:
            try:
                return json.loads(self.exchange(url, method, path, payload) or b"null")
            except Unreachable as failure:
                self.demote(url)
                failures.append(str(failure))
        raise Unreachable("; ".join(failures))

    def exchange(
        self,
        url: str,
        method: str,
        path: str,
        body: bytes | memoryview | None = None,
        *,
        timeout_s: float = USUAL_TIMEOUT_S,
        hangup: Hangup | None = None,
    ) -> bytes:
        """One call to one gateway, which may be silent for `timeout_s`. Raises Refused or Unreachable."""
        while True:
            connection = self._take_connection(url)
            was_idle = connection.sock is not None
            try:
                if not was_idle:
                    connection.timeout = timeout_s
                    connection.connect()
                connection.sock.settimeout(timeout_s)
                with (hangup or Hangup()).covering(connection.sock):
                    with contextlib.suppress(ConnectionError):  # A refusal may come before the body has been taken.
                        connection.request(method, path, body, self.headers)
                    response = connection.getresponse()
                    answer = response.read()
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                if was_idle and isinstance(error, ConnectionError | http.client.ImproperConnectionState):
                    continue  # The gateway had closed it while it lay idle.
                raise Unreachable(f"{url}: {error}") from error
            with self._lock:
                self._idle[url].append(connection)
            return _body_or_raise(response.status, answer)

    def close(self) -> None:
        with self._lock:
            for connections in self._idle.values():
                while connections:
                    connections.pop().close()

    def _take_connection(self, url: str) -> http.client.HTTPConnection:
        with self._lock:
            if self._idle[url]:
                return self._idle[url].pop()
        parts = urlsplit(url)
        if parts.scheme == "https":
            return http.client.HTTPSConnection(parts.netloc, context=self.tls())
        return http.client.HTTPConnection(parts.netloc)
