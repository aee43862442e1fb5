"""The client's measurements of its own link, which it states with each frame's request."""

from __future__ import annotations

import math
import threading
import time

from .errors import Refused, Unreachable
from .frame import Json
from .gateways import LONGEST_ROUND_TRIP_S, Gateways, Timing, patience_for

_SLOWEST_BYTES_PER_S = 0.95 * 5e6 / 8
_FILLER_BYTES = (96 << 10, 288 << 10, 864 << 10)
_UNTIMED_BYTES = 16 << 10  # So much may come together with the header.
# A body that takes this long, and this many round trips, has timed the link and not a thread or TCP's slow start.
_LONG_ENOUGH_S = 0.08
_SLOW_START_ROUND_TRIPS = 4
_DIALLING_ROUND_TRIPS = 2  # TCP's and TLS's.
_RECEIPT_ROUND_TRIPS, _RECEIPT_SLACK_S = 1.25, 0.1
_SHARE_OF_LIMIT, _LEAST_S = 1 / 3, 0.1  # For measuring.


def _rate_of(size: int, timing: Timing) -> float:
    return (size - _UNTIMED_BYTES) / max(timing.body_s, 1e-4)


def _has_timed_the_link(timing: Timing, round_trip_s: float) -> bool:
    return timing.body_s > max(_LONG_ENOUGH_S, _SLOW_START_ROUND_TRIPS * round_trip_s)


class LinkGauge:
    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self._link: tuple[float, float] | None = None  # Bytes a second, and the round trip.
        self._measured_bytes = 0  # A smaller body may fit into the burst that a shaper allows.

    def headers(self) -> dict[str, str]:
        if not (link := self._link):
            return {}
        mbit = min(max(link[0] / 125e3, 0.01), 1e6)
        return {"Dlvr-Link-Mbit": f"{mbit:.2f}", "Dlvr-Link-Rtt-Ms": f"{1000 * link[1]:.1f}"}

    def dialling_s(self) -> float:
        """What a new connection would take of a frame's limit. Nothing if the link must first be measured."""
        return _DIALLING_ROUND_TRIPS * link[1] if (link := self._link) else 0.0

    def receipt_s(self) -> float:
        """How soon a gateway acknowledges a call on a sound connection."""
        return _RECEIPT_SLACK_S + _RECEIPT_ROUND_TRIPS * (link[1] if (link := self._link) else LONGEST_ROUND_TRIP_S)

    def prepare(self, request: Json) -> float:
        """Measures the link unless it is known. Returns the seconds that this took."""
        if self._link:
            return 0.0
        limit_s, began, tried = request["limit_ms"] / 1000, time.monotonic(), set[str]()
        patience_s = patience_for(limit_s) + self._gateways.distance_s
        while (lost_s := time.monotonic() - began) <= limit_s / 2 and (
            untried := [url for url in self._gateways.urls if url not in tried]
        ):
            tried.add(url := untried[0])
            if len(untried) == 1:  # They may all be well, and far away.
                patience_s = max(patience_s, min(limit_s * 0.75 - lost_s, LONGEST_ROUND_TRIP_S))
            if not self._gateways.have_answered:  # It may fail while it is timed, so it names the others meanwhile.
                threading.Thread(target=self._gateways.is_silent, args=(url, patience_s), daemon=True).start()
            try:
                self._measure(url, patience_s, began + max(_SHARE_OF_LIMIT * limit_s, _LEAST_S))
                break
            except Refused:  # The frame's own request will say why.
                break
            except Unreachable:
                self._gateways.demote(url)
        return time.monotonic() - began

    def note_frame(self, size: int, timing: Timing) -> None:
        if (link := self._link) and size >= _FILLER_BYTES[0]:
            rate = _rate_of(size, timing)
            if (rate > link[0] and size >= self._measured_bytes) or _has_timed_the_link(timing, link[1]):
                self._link = rate, link[1]

    def forget(self) -> None:
        """After a refusal or a late frame, which a wrong figure may have caused."""
        self._link = None

    def _measure(self, url: str, patience_s: float, until: float) -> None:
        """It begins no filler that would end after `until`, and the link is then at least as wide as it states."""
        rate, round_trip_s = _SLOWEST_BYTES_PER_S, math.inf

        def fetch(size: int) -> Timing:
            nonlocal round_trip_s
            timeout_s = patience_s + (0 if math.isinf(round_trip_s) else _SLOW_START_ROUND_TRIPS * round_trip_s)
            self._gateways.exchange(url, "GET", f"/v1/filler/{size}", timeout_s=timeout_s, timing=(timing := Timing()))
            round_trip_s = min(round_trip_s, timing.header_s)
            return timing

        next_s = _SLOW_START_ROUND_TRIPS * fetch(0).header_s
        for size in _FILLER_BYTES:
            if time.monotonic() + next_s > until:
                break
            timing, self._measured_bytes = fetch(size), size
            next_s = round_trip_s + 3 * timing.body_s
            if not _has_timed_the_link(timing, round_trip_s):
                rate = max(rate, _rate_of(size, timing))
                continue
            # Either the smaller ones fitted into a shaper's burst, or this one met a pause of the machine.
            if (
                _rate_of(size, timing) < rate / 2
                and size > _FILLER_BYTES[0]
                and time.monotonic() + timing.body_s <= until
            ):
                timing = fetch(size)
            rate = max(_SLOWEST_BYTES_PER_S, _rate_of(size, timing))
            break
        self._link = rate, round_trip_s
