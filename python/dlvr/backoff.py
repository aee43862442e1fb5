"""Waiting out a gateway's limits on one user, and its check of an older timestep's margins."""

from __future__ import annotations

import random
import time
from collections.abc import Callable
from http import HTTPStatus
from typing import TypeVar

from .errors import Refused

_Answer = TypeVar("_Answer")

_LONGEST_WAIT_S = 60.0
_WAIT_UNDER_DEADLINE_S = 0.12  # A refusal is due within 200 ms.
_FIRST_PAUSE_S, _LONGEST_PAUSE_S = 0.02, 0.5  # A user may ask for a frame every 17 ms.


def is_over_limit(error: Exception) -> bool:
    """A stream's refusals have no status."""
    return isinstance(error, Refused) and (
        error.status == HTTPStatus.TOO_MANY_REQUESTS if error.status else error.reason.startswith("too_many_")
    )


class Backoff:
    """Ever longer pauses between the tries of one call."""

    def __init__(self, *, has_deadline: bool = False) -> None:
        self._has_deadline, self._began, self._pause_s = has_deadline, time.monotonic(), _FIRST_PAUSE_S
        self._until = self._began + (_WAIT_UNDER_DEADLINE_S if has_deadline else _LONGEST_WAIT_S)
        self.lost_s = 0.0  # Of the time until the deadline.

    def pause_after(self, refusal: Refused) -> None:
        """Raises the refusal if waiting would not help, or would take too long."""
        pause_s = self._pause_s * random.SystemRandom().uniform(1, 1.5)  # The user's own generator may be seeded.
        will_pass = is_over_limit(refusal) or refusal.reason == "margins_unchecked"
        if not will_pass or time.monotonic() + pause_s > self._until:
            raise refusal
        time.sleep(pause_s)
        self._pause_s = min(1.5 * self._pause_s, _LONGEST_PAUSE_S)
        if self._has_deadline:
            self.lost_s = time.monotonic() - self._began

    def run(self, call: Callable[[], _Answer]) -> _Answer:
        while True:
            try:
                return call()
            except Refused as refusal:
                self.pause_after(refusal)
