"""HTTP to a cluster's gateways: connections that are kept alive, and moving on when one fails."""

from __future__ import annotations

import contextlib
import http.client
import ipaddress
import json
import math
import os
import queue
import random
import selectors
import socket
import ssl
import threading
import time
import warnings
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from functools import partial
from typing import Any
from urllib.parse import quote, urlsplit

from .backoff import Backoff
from .errors import BadSetup, FromMemoryWarning, Refused, Unreachable
from .forking import ForkSafe
from .quantities import units_of

USUAL_TIMEOUT_S = 30.0

# Firewalls forget idle connections, and then drop their packets without a word.
LONGEST_IDLE_S = 60.0
BRIEF_IDLE_S = 1.0

# A call on such a connection looks like a slow one, so after this long it is made on a new connection too. Where
# answers have lately been slow, it waits longer, so as not to double the work of a gateway that is already behind.
_LEAST_DOUBT_S = 3.0
_DOUBT_PER_SLOWEST, _FADING_OF_SLOWEST = 2.0, 0.9

LONGEST_ROUND_TRIP_S = 0.8

_SLICE_BYTES = 256 << 10

# Gets a line of an answer, and gives room for any bytes that follow it.
OnLine = Callable[[bytes], memoryview | None]


@dataclass
class Timing:
    """From sending a call to its answer's header, and from there to the last byte."""

    header_s: float = 0
    body_s: float = 0
    # When the call was sent, for as long as it waits for a header on a connection that had lain idle.
    unheard_since: float | None = None
    heard_at: float = 0  # When bytes of the answer's body last came.


@dataclass(frozen=True)
class Fallback:
    """What to do if a call on a connection that had lain idle is not acknowledged so soon. The call goes on too."""

    after_s: float
    begin: Callable[[], None]


class _FromMemory(bytes):
    """The answer of a gateway that could not ask the catalog."""


def _best_of(failures: list[Unreachable | Refused | _FromMemory]) -> bytes:
    """For when no gateway that reaches the catalog has answered."""
    for failure in failures:
        if isinstance(failure, _FromMemory):
            message = "no gateway reaches the catalog, so this may lack the latest changes"
            warnings.warn(message, FromMemoryWarning, stacklevel=1)
            return failure
    refusals = [failure for failure in failures if isinstance(failure, Refused)]
    if refusals == failures:  # One gateway's refusal does not say what a silent one has done.
        raise refusals[0]
    kind = BadSetup if all(isinstance(failure, BadSetup) for failure in failures) else Unreachable
    raise kind("; ".join(map(str, failures)))


def patience_for(limit_s: float) -> float:
    """How long a gateway may be silent before a call with this limit goes to another too."""
    return min(max(limit_s / 5, 0.25), 3.0)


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


def dataset_path(name: str) -> str:
    return f"/v1/datasets/{quote(name, safe='')}"


def as_plain(item: Any) -> object:
    """For JSON: NumPy's arrays and numbers count as plain ones."""
    if units := units_of(item):
        raise TypeError(f"a gateway takes bare numbers in the dataset's units, not a quantity in {units}")
    if not hasattr(item, "tolist"):
        raise TypeError(f"a {type(item).__name__} cannot be sent to a gateway")
    return item.tolist()


def to_json(value: object) -> str:
    return json.dumps(value, default=as_plain, allow_nan=False)


def unreachable(url: str, error: Exception) -> Unreachable:
    """Tells what is set up wrongly from what may pass."""
    if isinstance(error, ssl.SSLCertVerificationError):
        cure = "Is ca_file the cluster's cluster-ca.pem?"
        return BadSetup(f"{url}: its certificate is not trusted ({error.verify_message}). {cure}")
    if isinstance(error, ssl.SSLError) and error.reason == "WRONG_VERSION_NUMBER":
        return BadSetup(f"{url}: it does not speak TLS. Should the URL begin with http://?")
    if isinstance(error, socket.gaierror) and error.errno == socket.EAI_NONAME:
        return BadSetup(f"{url}: there is no such host")
    return Unreachable(f"{url}: {error}")


def not_a_gateway(url: str, status: int) -> Unreachable:
    """A proxy answers with 502, 503 or 504 while its gateway is down."""
    kind = Unreachable if status in (502, 503, 504) else BadSetup
    return kind(f"{url}: something other than a gateway answered, with status {status}")


def _body_or_raise(url: str, status: int, body: bytes) -> bytes:
    if 200 <= status < 300:
        return body
    try:
        refusal = dict(json.loads(body))
    except (ValueError, TypeError):
        refusal = {}
    if "reason" not in refusal:
        raise not_a_gateway(url, status)
    raise Refused(refusal, status)


def _send(
    connection: http.client.HTTPConnection,
    method: str,
    target: str,
    body: bytes | memoryview | None,
    headers: dict[str, str],
) -> None:
    """A socket's timeout is for all that it is given at once, so a large body goes in slices."""
    if body is None or len(body) <= _SLICE_BYTES:
        return connection.request(method, target, body, headers)
    slices = (body[at : at + _SLICE_BYTES] for at in range(0, len(body), _SLICE_BYTES))
    connection.request(method, target, slices, headers | {"Content-Length": str(len(body))})


def _speaks_within(sock: socket.socket, seconds: float) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(sock, selectors.EVENT_READ)
        return bool(selector.select(seconds))


def _slices_of(response: http.client.HTTPResponse, timing: Timing) -> Iterator[bytes]:
    while more := response.read1(_SLICE_BYTES):
        timing.heard_at = time.monotonic()
        yield more
    if response.length:
        raise http.client.IncompleteRead(b"", response.length)
    response.close()


def _pass_lines(response: http.client.HTTPResponse, on_line: OnLine, timing: Timing) -> None:
    """readline() would take a broken connection for the answer's end."""
    begun = bytearray()
    slices = _slices_of(response, timing)
    while more := next(slices, b""):
        while b"\n" in more:
            end, more = more.split(b"\n", 1)
            room = on_line(bytes(begun + end))
            begun.clear()
            if room:
                early, more = more[: len(room)], more[len(room) :]
                room[: len(early)] = early
                if (rest := room[len(early) :]) and response.readinto(rest) < len(rest):
                    raise http.client.IncompleteRead(early)
        begun += more


def shut_down(sock: socket.socket) -> None:
    """An SSLSocket's own shutdown() first drops TLS, so another thread's send could put the token on the wire bare."""
    socket.socket.shutdown(sock, socket.SHUT_RDWR)


class Hangup(ForkSafe):
    """Lets another thread end the calls that were given this. A gateway cancels a frame whose caller hangs up."""

    def _start_afresh(self) -> None:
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
                    shut_down(sock)


class Gateways(ForkSafe):
    """The gateways of one cluster, as one user sees them. Thread-safe."""

    def __init__(self, urls: Iterable[str], token: str, ca_file: str | os.PathLike[str] | None) -> None:
        self._urls = [url.rstrip("/") for url in urls]
        self.given = frozenset(self._urls)
        for url in self._urls:
            if not _is_safe(url):
                raise ValueError(f"{url!r} must look like https://HOST:PORT: a token leaves this machine only in TLS")
        if not (token.isascii() and token.isprintable()):
            raise ValueError("the token must be one word of plain ASCII")
        self.headers = {"Authorization": f"Bearer {token}"}
        self._ca_file = ca_file
        self.have_answered = False  # So they have named each other.
        self._known = set(self._urls)  # Given, or seen to answer. Those that are only named may be out of reach.
        self._demoted: set[str] = set()
        self._slowest_s = 0.0
        self._quickest_answer_s, self._dial_s = math.inf, 0.0
        super().__init__()

    def _start_afresh(self) -> None:
        self._tls: ssl.SSLContext | None = None
        self._lock = threading.Lock()
        # With the time of each one's last use, the latest last.
        self._idle: defaultdict[str, list[tuple[http.client.HTTPConnection, float]]] = defaultdict(list)

    @property
    def urls(self) -> list[str]:
        """Those that failed lately come last."""
        with self._lock:
            return list(self._urls)

    @property
    def distance_s(self) -> float:
        """What a new call spends on the way, going by earlier ones: through a tunnel, two round trips in one wait."""
        round_trip_s = self._dial_s if math.isinf(self._quickest_answer_s) else self._quickest_answer_s
        return 2 * min(round_trip_s, LONGEST_ROUND_TRIP_S)

    def tls(self) -> ssl.SSLContext:
        with self._lock:
            self._tls = self._tls or ssl.create_default_context(cafile=self._ca_file and os.fspath(self._ca_file))
            self._tls.hostname_checks_common_name = False  # Or a holder's certificate from 0.2.0 could pass.
            return self._tls

    def demote(self, url: str) -> None:
        """The others come in a random order, so that a gateway's users do not all go to one."""
        with self._lock:
            if url == self._urls[0]:
                dice = random.SystemRandom()
                self._urls.sort(
                    key=lambda other: 2 if other in self._demoted else (other not in self._known) + dice.random()
                )
            self._demoted.add(url)
            self._urls.remove(url)
            self._urls.append(url)
            if url not in self._known:  # As behind a tunnel, where no other would do better than one that has failed.
                self._urls.sort(key=lambda other: other not in self._known)

    def probe(self, url: str, timeout_s: float) -> None:
        """Raises Unreachable unless the gateway shows a sign of life, and learns of the others from it."""
        with contextlib.suppress(Refused):
            listed = json.loads(self.exchange(url, "GET", "/v1/gateways", timeout_s=timeout_s + self.distance_s))
            with self._lock:
                self._urls += [other for other in listed if other not in self._urls and _is_safe(other)]
        self.have_answered = True

    def is_silent(self, url: str, timeout_s: float) -> bool:
        try:
            self.probe(url, timeout_s)
        except Unreachable:
            return True
        return False

    def call(self, method: str, path: str, body: object = None, *, limit_s: float = 2.0) -> Any:
        """JSON each way. It goes to the next gateway too once one is dead or stalled, so it must be safe to repeat.

        A shorter `limit_s` makes it less patient. The first answer wins. It waits out the limits on a user.
        """
        payload = None if body is None else to_json(body).encode()
        return json.loads(self.call_for_bytes(method, path, payload, limit_s=limit_s) or b"null")

    def call_for_bytes(
        self,
        method: str,
        path: str,
        payload: bytes | Callable[[], bytes] | None = None,
        *,
        limit_s: float = 2.0,
        timeout_s: float = USUAL_TIMEOUT_S,
        on_line: OnLine | None = None,
    ) -> bytes:
        """As call(). A gateway that shows signs of life has `timeout_s` to begin its answer. See exchange() too."""
        send = partial(self.exchange, method=method, path=path, body=payload, timeout_s=timeout_s, on_line=on_line)
        return Backoff().run(lambda: self._first_answer(send, limit_s, timeout_s))

    def _first_answer(self, send: Callable[..., bytes], limit_s: float, timeout_s: float) -> bytes:
        outcomes: queue.SimpleQueue[tuple[str, bytes | Exception]] = queue.SimpleQueue()
        hangup, patience_s = Hangup(), patience_for(limit_s)

        timings: dict[str, Timing] = {}  # Of each gateway's call, until it is repeated.
        repeated: list[str] = []

        def ask(url: str, timing: Timing, is_repeat: bool = False) -> None:
            idle_s = 0 if is_repeat else LONGEST_IDLE_S
            try:
                answer = send(url, hangup=hangup, timing=timing, longest_idle_s=idle_s)
                self._slowest_s = max(timing.header_s, _FADING_OF_SLOWEST * self._slowest_s)
                outcomes.put((url, answer))
            except Refused as refusal:
                is_own_fault = is_repeat and refusal.status == http.HTTPStatus.TOO_MANY_REQUESTS
                outcomes.put((url, unreachable(url, refusal) if is_own_fault else refusal))
            except Exception as error:  # The caller's thread raises it.
                outcomes.put((url, error))

        def repeat_unheard_calls() -> None:
            doubt_s = min(max(_LEAST_DOUBT_S, _DOUBT_PER_SLOWEST * self._slowest_s), timeout_s / 2)
            for url, timing in list(timings.items()):
                if (since := timing.unheard_since) and time.monotonic() > since + doubt_s:
                    del timings[url]
                    repeated.append(url)
                    threading.Thread(target=ask, args=(url, Timing(), True), daemon=True).start()

        def begin(url: str) -> None:
            tried.append(url)
            timings[url] = Timing()
            threading.Thread(target=ask, args=(url, timings[url]), daemon=True).start()

        def ask_one_that_is_back() -> None:
            if url := next((url for url in down if tried.count(url) == 1 and not self.is_silent(url, patience_s)), ""):
                self.demote(tried[-1])
                begin(url)

        def has_stalled(url: str) -> bool:
            """On a narrow link the probe queues behind the answer."""
            asked_at = time.monotonic()
            return self.is_silent(url, patience_s) and timings.get(url, Timing()).heard_at < asked_at

        tried: list[str] = []
        failures: list[Unreachable | Refused | _FromMemory] = []
        down: set[str] = set()
        is_suspect = True
        try:
            while True:
                untried = [url for url in self.urls if url not in tried]
                if is_suspect and untried:
                    if tried:
                        self.demote(tried[-1])
                    begin(untried[0])
                elif len(failures) == len(tried) + len(repeated):
                    return _best_of(failures)
                try:
                    url, outcome = outcomes.get(timeout=patience_s / 2)
                except queue.Empty:
                    repeat_unheard_calls()
                    has_answer = not all(isinstance(failure, Unreachable) for failure in failures)
                    is_suspect = bool(untried or failures) and has_stalled(tried[-1])
                    if is_suspect and not untried and has_answer:
                        return _best_of([*failures, Unreachable(f"{tried[-1]}: it is silent")])
                    if is_suspect and not untried:
                        ask_one_that_is_back()
                    continue
                if not isinstance(outcome, Unreachable) and not self.have_answered:
                    with contextlib.suppress(Unreachable):
                        self.probe(url, max(patience_s, LONGEST_ROUND_TRIP_S))
                if isinstance(outcome, Unreachable | _FromMemory) or (
                    isinstance(outcome, Refused) and outcome.lacks_catalog
                ):
                    failures.append(outcome)
                    down.add(url)
                elif isinstance(outcome, bytes):
                    return outcome
                else:
                    raise outcome
                is_suspect = True
        finally:
            hangup()

    def exchange(
        self,
        url: str,
        method: str,
        path: str,
        body: bytes | memoryview | Callable[[], bytes] | None = None,
        *,
        timeout_s: float = USUAL_TIMEOUT_S,
        hangup: Hangup | None = None,
        headers: dict[str, str] | None = None,
        timing: Timing | None = None,
        longest_idle_s: float = LONGEST_IDLE_S,
        on_line: OnLine | None = None,
        fallback: Fallback | None = None,
    ) -> bytes:
        """One call to one gateway, which may be silent for `timeout_s`. Raises Refused or Unreachable.

        A `body` that is a function is called once the connection is open. `on_line` gets the lines of an answer in
        lines of JSON as they come, which are then not returned.
        """
        target = urlsplit(url).path + path  # A proxy may serve the gateway under a path.
        timing = timing or Timing()
        while True:
            connection, idle_s = self._take_connection(url, longest_idle_s)
            receipt = {"Expect": "100-continue"} if fallback and idle_s >= BRIEF_IDLE_S else {}
            was_idle = connection.sock is not None
            try:
                if not was_idle:
                    connection.timeout, dialled_at = timeout_s, time.monotonic()
                    connection.connect()
                    self._dial_s = time.monotonic() - dialled_at
                connection.sock.settimeout(timeout_s)
                sent, payload = time.monotonic(), body() if callable(body) else body
                timing.unheard_since = sent if was_idle else None
                with hangup.covering(connection.sock) if hangup else contextlib.nullcontext():
                    # A refusal may come before the body has been taken.
                    with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                        _send(connection, method, target, payload, {**self.headers, **(headers or {}), **receipt})
                    if fallback and receipt and not _speaks_within(connection.sock, fallback.after_s):
                        fallback.begin()
                    response = connection.getresponse()
                    begun, timing.unheard_since = time.monotonic(), None
                    if on_line and response.getheader("Content-Type") == "application/x-ndjson":
                        _pass_lines(response, on_line, timing)
                    answer = b"".join(_slices_of(response, timing))
            except (OSError, http.client.HTTPException) as error:
                connection.close()
                timing.unheard_since = None
                if was_idle and isinstance(error, ConnectionError | ssl.SSLError | http.client.ImproperConnectionState):
                    continue  # The gateway had closed it while it lay idle.
                if was_idle and isinstance(error, TimeoutError):
                    self.close_idle(url)  # The others may have died in the same way.
                raise unreachable(url, error) from error
            except BaseException:
                connection.close()
                raise
            timing.header_s, timing.body_s = begun - sent, time.monotonic() - begun
            self._quickest_answer_s = min(self._quickest_answer_s, timing.header_s)
            with self._lock:
                self._idle[url].append((connection, time.monotonic()))
            try:
                answer = _body_or_raise(url, response.status, answer)
            except Refused as refusal:
                if refusal.reason == "gateway_full":
                    self.demote(url)
                raise
            self._known.add(url)
            if path == "/v1/datasets" and response.getheader("Dlvr-Recovering"):
                warnings.warn("the catalog is recovering, so this may lack datasets", FromMemoryWarning, stacklevel=1)
            return _FromMemory(answer) if response.getheader("Dlvr-From-Memory") else answer

    def close(self, least_idle_s: float = 0) -> None:
        for url in self.urls:
            self.close_idle(url, least_idle_s)

    def close_idle(self, url: str, least_idle_s: float = 0) -> None:
        with self._lock:
            idle = self._idle[url]
            while idle and time.monotonic() - idle[0][1] >= least_idle_s:
                idle.pop(0)[0].close()

    def _take_connection(self, url: str, longest_idle_s: float) -> tuple[http.client.HTTPConnection, float]:
        """With how long it has lain idle."""
        with self._lock:
            while self._idle[url]:
                connection, last_used = self._idle[url].pop()
                if (idle_s := time.monotonic() - last_used) < longest_idle_s:
                    return connection, idle_s
                connection.close()
        parts = urlsplit(url)
        if parts.scheme == "https":
            return http.client.HTTPSConnection(parts.netloc, context=self.tls()), 0
        return http.client.HTTPConnection(parts.netloc), 0
