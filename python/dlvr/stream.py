"""Progressive frames over a WebSocket."""

from __future__ import annotations

import contextlib
import http.client
import json
import threading
from collections.abc import Iterator
from typing import Any
from urllib.parse import urlsplit

import websocket

from .errors import DlvrError, Refused
from .frame import Frame, Json, vetted
from .gateways import USUAL_TIMEOUT_S, Gateways, not_a_gateway, to_json, unreachable
from .race import Race, complete_request

# With a timeout, the listening thread waits outside OpenSSL, which another thread enters to send.
_LONGEST_SILENCE_S = 3600

_REFUSALS = (401, 403, 429)


class _Line:
    """The socket to one gateway, opened when it is needed. Its lock keeps requests in the order of their seq."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.socket: Any = None


class Stream:
    """One user's sequence of views. Each request cancels the one before it, whose frames are never shown again."""

    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self._lines: dict[str, _Line] = {}
        self._lock = threading.Lock()
        self._seq = 0
        self._race: Race | None = None

    def render(self, request: str | Json | Frame, /, **options: Any) -> Iterator[Frame]:
        """Sends a request now, as Client.render does, and gives its previews and then its final frame.

        The iterator raises Refused or Late, and just stops once a newer request has been sent.
        """
        complete = complete_request(request, options)
        with self._lock:
            race = Race(self._gateways, json.loads(to_json(complete | {"seq": self._seq + 1})), self._ask)
            self._replace_race(race)
            return self._frames_of(race.start(), request)

    def close(self) -> None:
        with self._lock:
            self._replace_race(None)
        for line in list(self._lines.values()):
            if socket := line.socket:
                with contextlib.suppress(OSError):
                    socket.abort()

    def __enter__(self) -> Stream:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _replace_race(self, race: Race | None) -> None:
        if self._race:
            self._race.deliver(None)
        self._seq += 1
        self._race = race

    def _frames_of(self, race: Race, asked: str | Json | Frame) -> Iterator[Frame]:
        for frame in race.frames():
            if race is not self._race:
                return
            yield vetted(frame, asked)

    def _ask(self, race: Race, url: str, request: Json) -> None:
        line = self._lines.setdefault(url, _Line())
        with line.lock:
            try:
                if race is self._race:
                    socket = line.socket or self._open(url, line)
                    socket.send(to_json(request))
            except websocket.WebSocketBadStatusException as error:
                if error.status_code in _REFUSALS:
                    message = f"the gateway refused the stream with status {error.status_code}: check the token"
                    race.deliver(Refused({"reason": "no_stream", "message": message}, error.status_code))
                else:
                    race.give_up_on(url, not_a_gateway(url, error.status_code))
            except (OSError, websocket.WebSocketException) as error:
                race.give_up_on(url, unreachable(url, error))

    def _open(self, url: str, line: _Line) -> Any:
        line.socket = socket = websocket.create_connection(
            "ws" + url.removeprefix("http") + "/v1/stream",
            socket=self._connect(url),
            timeout=USUAL_TIMEOUT_S,
            header=self._gateways.headers,
            suppress_origin=True,
            redirect_limit=0,
            skip_utf8_validation=True,
        )
        socket.settimeout(_LONGEST_SILENCE_S)
        threading.Thread(target=self._listen, args=(url, line, socket), daemon=True).start()
        return socket

    def _connect(self, url: str) -> Any:
        """By the route of every other call. The WebSocket library's own would follow http_proxy."""
        host = urlsplit(url).netloc
        connection = (
            http.client.HTTPSConnection(host, timeout=USUAL_TIMEOUT_S, context=self._gateways.tls())
            if url.startswith("https")
            else http.client.HTTPConnection(host, timeout=USUAL_TIMEOUT_S)
        )
        connection.connect()
        return connection.sock

    def _listen(self, url: str, line: _Line, socket: Any) -> None:
        with contextlib.suppress(OSError, ValueError, DlvrError, websocket.WebSocketException):
            while self._race and (message := socket.recv()):
                self._take(message)
        with line.lock:
            line.socket = None
            socket.shutdown()
            if race := self._race:
                race.give_up_on(url, f"{url}: the stream broke")

    def _take(self, message: str | bytes) -> None:
        if isinstance(message, bytes):
            frame = Frame(message)
            self._deliver(frame.manifest["seq"], frame)
        elif (notice := json.loads(message))["status"] == "refused":
            self._deliver(notice["seq"], Refused(notice))

    def _deliver(self, seq: int | None, outcome: Frame | Refused) -> None:
        with self._lock:
            if self._race and seq in (self._seq, None):
                self._race.deliver(outcome)
