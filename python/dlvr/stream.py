"""Progressive frames over a WebSocket."""

from __future__ import annotations

import contextlib
import http.client
import json
import math
import selectors
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from typing import Any
from urllib.parse import urlsplit

import websocket

from .backoff import Backoff
from .errors import DlvrError, Refused
from .forking import ForkSafe
from .frame import Frame, Json, vetted
from .gateways import USUAL_TIMEOUT_S, Gateways, not_a_gateway, shut_down, to_json, unreachable
from .race import Race, backoff_for, complete_request
from .redrawing import check_if_recoloured

# With a timeout, the listening thread waits outside OpenSSL, which another thread enters to send.
_LONGEST_SILENCE_S = 3600

_REFUSALS = {401: "check the token", 403: "check the token", 429: "too many streams or connections are open"}

# A line that has not answered a ping for this many times a race's patience is dead. A large frame may be before it.
_PATIENCES_FOR_PONG = 2


class _Line:
    """The socket to one gateway, opened when it is needed. Its lock keeps requests in the order of their seq.

    It can die in silence while the gateway is well, as when a firewall forgets it.
    """

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.socket: Any = None
        self.seq = 0  # The last that was sent on this socket.
        self.is_receiving = False
        self.answer_due = math.inf  # If nothing has come by then, it is dead.
        self.pong_due = math.inf

    def drop(self) -> None:
        """Its listener then closes it."""
        socket, self.socket = self.socket, None
        self.seq, self.is_receiving, self.answer_due, self.pong_due = 0, False, math.inf, math.inf
        if socket:
            with contextlib.suppress(OSError, TypeError):  # The listener may just have closed it.
                shut_down(socket.sock)


class Stream(ForkSafe):
    """One user's sequence of views. Each request cancels the one before it, and no frame follows a newer view's."""

    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self._seq = 0
        super().__init__()

    def _start_afresh(self) -> None:
        self._lines: dict[str, _Line] = {}
        self._lock = threading.Condition()
        self._race: Race | None = None
        self._answered = 0  # The last seq that has had a frame or an ending.
        self._last_frame: Frame | None = None

    def render(self, request: str | Json | Frame, /, **options: Any) -> Iterator[Frame]:
        """Sends a request now, as Client.render does, and gives its previews and then its final frame.

        The iterator raises Refused or Late, and just stops once a newer request has been sent. So that a drag shows
        pictures, one that is then waiting for its first may still give that, with `is_outdated`.
        """
        complete, backoff = json.loads(to_json(complete_request(request, options))), backoff_for(request, options)
        conclude_check = check_if_recoloured(self._gateways, request, complete)
        with self._lock:
            return self._frames_of(self._send(complete), self._seq, request, complete, backoff, conclude_check)

    def close(self) -> None:
        with self._lock:
            self._replace_race(None)
            self._note_answer(self._seq)
        for line in list(self._lines.values()):
            line.drop()

    def __enter__(self) -> Stream:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _replace_race(self, race: Race | None) -> None:
        if self._race:
            self._race.deliver(None)
        self._seq += 1
        self._race = race

    def _send(self, request: Json, lost_s: float = 0) -> Race:
        race = Race(self._gateways, request | {"seq": self._seq + 1}, self._ask, lost_s, self._check)
        self._replace_race(race)
        return race.start()

    def _frames_of(
        self,
        race: Race,
        seq: int,
        asked: str | Json | Frame,
        complete: Json,
        backoff: Backoff,
        conclude_check: Callable[[], None],
    ) -> Iterator[Frame]:
        while True:
            try:
                is_waiting = race is self._race
                for frame in race.frames():
                    if frame.final:
                        conclude_check()
                    if race is not self._race:
                        break
                    is_waiting = False
                    yield vetted(frame, asked)
                if is_waiting and (outdated := self._await_outdated(seq, race.seconds_left())):
                    yield vetted(outdated, asked)
                return
            except Refused as refusal:
                backoff.pause_after(refusal)
            with self._lock:
                if race is not self._race:
                    return
                race, seq = self._send(complete, backoff.lost_s), self._seq

    def _await_outdated(self, seq: int, timeout_s: float) -> Frame | None:
        with self._lock:
            self._lock.wait_for(lambda: self._answered >= seq, timeout_s)
            if not (self._race and (frame := self._last_frame) and frame.manifest["seq"] == seq):
                return None
            frame.is_outdated = True
            return frame

    def _note_answer(self, seq: int, frame: Frame | None = None) -> None:
        with self._lock:
            if frame and seq >= self._answered:
                self._last_frame = frame
            self._answered = max(self._answered, seq)
            self._lock.notify_all()

    def _ask(self, race: Race, url: str, request: Json) -> None:
        line = self._lines.setdefault(url, _Line())
        with line.lock:
            try:
                if time.monotonic() > line.answer_due:
                    line.drop()
                if race is self._race and request["seq"] > line.seq:
                    socket = line.socket or self._open(url, line)
                    line.seq = request["seq"]
                    line.answer_due = min(line.answer_due, time.monotonic() + race.seconds_left())
                    socket.send(race.text_of(url, request))
            except websocket.WebSocketBadStatusException as error:
                if why := _REFUSALS.get(error.status_code):
                    message = f"the gateway refused the stream with status {error.status_code}: {why}"
                    race.deliver(Refused({"reason": "no_stream", "message": message}, error.status_code))
                elif (error.status_code, (error.resp_headers or {}).get("content-type")) == (503, "application/json"):
                    message = "the gateway does not know the token, and cannot ask the catalog whether it is new"
                    race.refuse(url, Refused({"reason": "catalog_down", "message": message}, error.status_code))
                else:
                    race.give_up_on(url, not_a_gateway(url, error.status_code))
            except (OSError, websocket.WebSocketException) as error:
                line.drop()
                race.give_up_on(url, unreachable(url, error))

    def _check(self, url: str, patience_s: float) -> None:
        line = self._lines.get(url)
        if not line or not line.lock.acquire(blocking=False):
            return
        try:
            if line.socket and line.pong_due == math.inf:
                line.pong_due = time.monotonic() + _PATIENCES_FOR_PONG * patience_s
                with contextlib.suppress(OSError, websocket.WebSocketException):  # The listener hears of it too.
                    line.socket.ping()
            elif time.monotonic() > line.pong_due and not line.is_receiving:
                self._break(url, line)
        finally:
            line.lock.release()

    def _break(self, url: str, line: _Line) -> None:
        line.drop()
        if race := self._race:
            race.give_up_on(url, f"{url}: the stream broke")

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
        failures = OSError, ValueError, DlvrError, websocket.WebSocketException
        with contextlib.suppress(*failures), selectors.DefaultSelector() as selector:
            selector.register(socket.sock, selectors.EVENT_READ)
            while self._race:
                if not (isinstance(socket.sock, ssl.SSLSocket) and socket.sock.pending()):
                    selector.select()
                if line.socket is not socket:
                    break
                line.is_receiving = True
                kind, message = socket.recv_data(control_frame=True)
                line.is_receiving, line.answer_due, line.pong_due = False, math.inf, math.inf
                if kind == websocket.ABNF.OPCODE_CLOSE:
                    break
                if kind == websocket.ABNF.OPCODE_BINARY:
                    frame = Frame(message)
                    self._note_answer(frame.manifest["seq"], frame)
                    self._deliver(url, frame.manifest["seq"], frame)
                elif kind == websocket.ABNF.OPCODE_TEXT:
                    notice = json.loads(message)
                    self._note_answer(notice.get("seq") or 0)
                    if notice["status"] == "refused":
                        self._deliver(url, notice["seq"], Refused(notice))
        with line.lock:
            if line.socket is socket:
                self._break(url, line)
            socket.shutdown()

    def _deliver(self, url: str, seq: int | None, outcome: Frame | Refused) -> None:
        with self._lock:
            if self._race and seq in (self._seq, None):
                self._race.deliver(outcome) if isinstance(outcome, Frame) else self._race.refuse(url, outcome)
