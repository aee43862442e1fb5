"""The client's own timer: one request, asked of one gateway after another until time runs out."""

from __future__ import annotations

import math
import queue
import threading
import time
from collections.abc import Callable, Iterator

from .backoff import Backoff
from .colormaps import with_listed_colours
from .errors import BadSetup, DlvrError, Late, Refused
from .frame import Frame, Json, saved_manifest, shorthand_of
from .gateways import Gateways, Hangup, patience_for, to_json
from .redrawing import changed

USUAL_LIMIT_MS = 2000
SHORTEST_LIMIT_MS = 100
LONGEST_LIMIT_MS = 600_000

# Of the 200 ms of grace, a quarter is kept for giving up in time: a busy machine is slow to wake a thread.
_GRACE_S = 0.15

# What a gateway keeps in hand covers so long a delay, and so large a share of a long limit.
_SLIGHT_MS, _SLIGHT_SHARE = 50, 0.01
_GONE_SLACK = 1.25

# A gateway that has failed may be restarting, so it is asked again. If none has ever answered, the address is more
# likely to be wrong, and a long limit is not waited out.
_PAUSE_S = 0.1
_LONGEST_SEARCH_S = 10.0

_LEAST_PATIENCE_S = 0.1

# A refusal for want of time or room may be due to the race itself, so it waits for the gateways that were asked before.
_LONGEST_WAIT_OF_REFUSAL_S = 2.0
_PASSING_REASONS = "no_time", "too_many_frames", "too_many_streams"


def _with_listed_colours(request: Json) -> Json:
    return request | {key: with_listed_colours(request[key]) for key in ("transfer", "colour_by") if key in request}


def complete_request(request: str | Json | Frame, options: Json) -> Json:
    """Applies options to a dataset's name, a request or a frame's request, and states the limit for the timer."""
    options = _with_listed_colours(options)
    if saved := saved_manifest(request):
        base = shorthand_of(saved)
        base.pop("allow_smaller", None)
        options = changed(base, options)
    elif isinstance(request, dict):
        base = _with_listed_colours(request)
    else:
        base = {"dataset": request}
    merged = base | {"limit_ms": LONGEST_LIMIT_MS} | options if options.get("full_detail") else base | options
    merged.setdefault("limit_ms", LONGEST_LIMIT_MS if merged.get("full_detail") else USUAL_LIMIT_MS)
    if not SHORTEST_LIMIT_MS <= merged["limit_ms"] <= LONGEST_LIMIT_MS:
        raise ValueError(f"limit_ms must be from {SHORTEST_LIMIT_MS} to {LONGEST_LIMIT_MS}")
    return merged


def stated_keys(request: str | Json | Frame, options: Json) -> set[str]:
    """What the caller has chosen, as against what a saved frame brings along."""
    return set(options | request if isinstance(request, dict) and not saved_manifest(request) else options)


def with_every_ray(request: str | Json | Frame, options: Json) -> Json:
    """The options of a figure or a movie, which is sharp unless its maker says otherwise."""
    return options if "every_ray" in stated_keys(request, options) else options | {"every_ray": True}


def backoff_for(request: str | Json | Frame, options: Json) -> Backoff:
    """A frame has a deadline if it states a limit, other than the longest."""
    stated = saved["request"] if (saved := saved_manifest(request)) else request if isinstance(request, dict) else {}
    return Backoff(has_deadline=(stated | options).get("limit_ms", LONGEST_LIMIT_MS) < LONGEST_LIMIT_MS)


def _require_answers(frame: Frame, request: Json) -> None:
    for key in "dataset", "timestep", "width", "height":
        if request.get(key) not in (None, frame.request[key]):
            raise DlvrError(f"the answer is to another request: its {key} is {frame.request[key]}, not {request[key]}")


class Race:
    """A gateway that seems stalled may only be slow, so it stays in the race, and the first ending wins.

    `ask(race, url, request)` runs on a thread of its own for each gateway. It, or whoever gets the answer, calls
    deliver(), refuse() or give_up_on(). `check(url, patience_s)` runs now and then while a gateway that is well has not
    answered.
    """

    def __init__(
        self,
        gateways: Gateways,
        request: Json,
        ask: Callable[[Race, str, Json], None],
        lost_s: float = 0,
        check: Callable[[str, float], None] = lambda url, patience_s: None,
    ) -> None:
        """`lost_s` of the limit has gone already."""
        self._gateways, self._request, self._ask = gateways, request, ask
        limit_s: float = request["limit_ms"] / 1000
        self._due = time.monotonic() + limit_s - lost_s
        self._patience_s = patience_for(limit_s)
        self._outcomes: queue.SimpleQueue[Frame | DlvrError | None] = queue.SimpleQueue()
        self._changed = threading.Condition()
        self._check = check
        self._failures: dict[str, object] = {}  # Each gateway's last.
        self._awaited: set[str] = set()
        self._gone_ms: dict[str, int] = {}  # How much less than the caller's limit each gateway was given.
        self._refusal: Refused | None = None
        self._last_resort: Refused | None = None  # Of a gateway without the catalog.
        self._over = False
        self.hangup = Hangup()

    def start(self) -> Race:
        threading.Thread(target=self._try_gateways, daemon=True).start()
        return self

    def seconds_left(self) -> float:
        return max(self._due + _GRACE_S - time.monotonic(), 0.0)

    def text_of(self, url: str, request: Json) -> str:
        """For sending now: what has gone, as in measuring the link or opening a connection, comes off its limit."""
        limit_ms, left_ms = request["limit_ms"], self._left_ms()
        if limit_ms - left_ms > max(_SLIGHT_MS, _SLIGHT_SHARE * limit_ms):
            request = request | {"limit_ms": max(left_ms, SHORTEST_LIMIT_MS)}
        self._gone_ms[url] = int(self._request["limit_ms"] - request["limit_ms"])
        return to_json(request)

    def deliver(self, outcome: Frame | DlvrError | None) -> None:
        """Anything but a preview ends the race. What comes after its ending, or late, is dropped."""
        with self._changed:
            if self._over or (self.seconds_left() == 0 and outcome is not None):
                return
            self._outcomes.put(outcome)
            self._over = not isinstance(outcome, Frame) or outcome.final
            self._changed.notify_all()

    def refuse(self, url: str, refusal: Refused) -> None:
        if refusal.lacks_catalog:
            self._last_resort = refusal
            return self.give_up_on(url, refusal)
        if refusal.retry_limit_ms and (gone_ms := self._gone_ms.get(url)):  # The next try may need it too.
            suggested = min(refusal.retry_limit_ms + math.ceil(_GONE_SLACK * gone_ms), LONGEST_LIMIT_MS)
            message = str(refusal).replace(f" {refusal.retry_limit_ms} ms", f" {suggested} ms")
            refusal = Refused(
                {"reason": refusal.reason, "message": message, "retry_limit_ms": suggested}, refusal.status
            )
        with self._changed:
            self._awaited.discard(url)
            if not self._awaited or refusal.reason not in _PASSING_REASONS:
                self.deliver(refusal)
            elif not self._refusal:
                self._refusal = refusal
                self._changed.notify_all()

    def give_up_on(self, url: str, why: object) -> None:
        with self._changed:
            self._failures[url] = why
            self._awaited.discard(url)
            self._changed.notify_all()

    def frames(self) -> Iterator[Frame]:
        """Previews, and then the final frame. Raises Refused, Late or BadSetup."""
        try:
            while isinstance(outcome := self._outcomes.get(timeout=self.seconds_left()), Frame):
                _require_answers(outcome, self._request)
                yield outcome
                if outcome.final:
                    return
            if outcome is not None:
                raise outcome
        except queue.Empty:
            raise self._refusal or self._last_resort or self._late() from None
        finally:
            self.deliver(None)
            self.hangup()

    def _left_ms(self) -> int:
        return int(1000 * (self._due - time.monotonic()))

    def _late(self) -> DlvrError:
        with self._changed:
            why = "; ".join(map(str, self._failures.values())) or "no answer came"
            if all(isinstance(self._failures.get(url), BadSetup) for url in self._gateways.urls):
                return BadSetup(why)
        return Late(f"late: no frame within {self._request['limit_ms']} ms ({why})")

    def _try_gateways(self) -> None:
        began, asked_at = time.monotonic(), dict[str, float]()
        while not (asked_at and (self._over or self._refusal)):
            # The gateway uses part of the grace, so a little less than the shortest limit may still do.
            if asked_at and self._left_ms() < SHORTEST_LIMIT_MS / 2:
                break
            with self._changed:
                urls = [url for url in self._gateways.urls if not isinstance(self._failures.get(url), BadSetup)]
                if not urls or (not self._gateways.have_answered and time.monotonic() > began + _LONGEST_SEARCH_S):
                    break
                if self._last_resort and all(url in asked_at for url in urls):
                    break
                free = [url for url in urls if url not in self._awaited]
                url = min(free, key=lambda url: asked_at.get(url, -math.inf), default=None)
                if url is None or time.monotonic() < asked_at.get(url, -math.inf) + _PAUSE_S:
                    self._changed.wait(_PAUSE_S / 2)
                    continue
                self._awaited.add(url)
            request = self._request
            if asked_at:
                request = request | {"limit_ms": max(self._left_ms(), SHORTEST_LIMIT_MS)}
            asked_at[url] = time.monotonic()
            threading.Thread(target=self._ask, args=(self, url, request), daemon=True).start()
            # In a drag, each request is replaced before its probe fails. The next ones must still go elsewhere.
            if self._fails(url):
                self._gateways.demote(url)
        with self._changed:
            self._changed.wait_for(lambda: self._over or self._refusal or not self._awaited, self.seconds_left())
            self._changed.wait_for(lambda: self._over or not self._awaited, _LONGEST_WAIT_OF_REFUSAL_S)
            if self._refusal or not self._awaited:
                self.deliver(self._refusal or self._last_resort or self._late())

    def _fails(self, url: str) -> bool:
        """Waits until the race is over, or the gateway is dead or stalled. It is silent while it draws, so ask it."""
        patience_s = self._patience_s
        while self.seconds_left() > 0:
            asked_at = time.monotonic()
            if self._gateways.is_silent(url, patience_s):
                return True
            # Near the end it is less patient, while another gateway could still draw a picture.
            least_s = _LEAST_PATIENCE_S + 2 * (time.monotonic() - asked_at)
            patience_s = min(self._patience_s, max(self.seconds_left() / 5, least_s))
            with self._changed:
                if self._changed.wait_for(lambda: self._over or url not in self._awaited, patience_s / 2):
                    return url in self._failures and url not in self._awaited
            self._check(url, self._patience_s)
        return not self._over
