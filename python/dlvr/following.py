"""Hands on the outputs of a running simulation as it finishes them."""

from __future__ import annotations

import gc
import os
import time
import warnings
from collections.abc import Callable, Sequence
from typing import Any

from .errors import BadVolume, Unreadable
from .readers.finished import may_be_unfinished
from .readers.outputs import Stamp, is_pattern, later_ones, listed, matches_of, no_match, stamp_of

Load = Callable[[Sequence[str]], None]

_POLL_S = 0.5
_QUIET_S = 5.0  # No output is read until it has not changed for so long.


def _numbered(path: str) -> tuple[int, str]:
    return len(path), path


def _stamp_if_there(path: str) -> Stamp:
    try:
        return stamp_of(path)
    except FileNotFoundError:  # It is being renamed, or has been deleted.
        return []


class _Follower:
    def __init__(self, outputs: Any, load: Load, compare: Load) -> None:
        given = [outputs] if isinstance(outputs, str | os.PathLike) else list(outputs)
        if not given or not all(isinstance(it, str | os.PathLike) for it in given):
            raise BadVolume("to follow a run, name its files or give their pattern")
        self._load, self._compare = load, compare
        self._patterns = [os.fspath(it) for it in given if is_pattern(os.fspath(it))]
        self._named = sorted(listed(it for it in given if os.fspath(it) not in self._patterns), key=_numbered)
        if absent := [path for path in self._named if not os.path.exists(path)]:
            raise BadVolume(f"there is no {absent[0]}. To wait for a run's first output, give a pattern in quotes.")
        self.unmatched = list(self._patterns)
        self.busy_at = time.monotonic()
        self.waiting: list[str] = []
        self._loaded: dict[str, Stamp] = {}
        self._replaced: set[str] = set()  # Of those, the ones that have changed since.
        self._seen: dict[str, tuple[Stamp, float]] = {}  # Each waiting output's stamp, and since when it has had that.
        self._held_back: tuple[str, Stamp] | None = None

    def look(self) -> None:
        found = {*self._named, *(later_ones(self._named[-1], self._named[:-1]) if self._named else ())}
        for pattern in self._patterns:
            if (matches := matches_of(pattern)) and pattern in self.unmatched:
                self.unmatched.remove(pattern)
            found.update(matches)
        self._replaced = set(filter(os.path.exists, self._replaced))
        self.waiting, now = sorted(found - self._loaded.keys() | self._replaced, key=_numbered), time.monotonic()
        for path in self.waiting:
            stamp = _stamp_if_there(path)
            if path not in self._seen or self._seen[path][0] != stamp or not stamp:
                self._seen[path], self.busy_at = (stamp, now), now if stamp else self.busy_at

    def find_replaced(self) -> bool:
        """A run that is restarted writes outputs again. Asking about every file is too slow for look()."""
        changed = {path for path, stamp in self._loaded.items() if _stamp_if_there(path) not in ([], stamp)}
        is_news, self._replaced = bool(changed - self._replaced), changed
        return is_news

    def hand_on(self, has_run_ended: bool) -> bool:
        """Tells whether there may be more to do at once."""
        waiting, now = self.waiting, time.monotonic()
        count = next((n for n, path in enumerate(waiting) if now < self._seen[path][1] + _QUIET_S), len(waiting))
        may_go_on = len(waiting) == 1 and not has_run_ended
        if not count or (may_go_on and self._held_back == (waiting[0], self._seen[waiting[0]][0])):
            return False
        if self.find_replaced():
            return True
        # Only the newest may still be unfinished, so it goes by itself.
        is_again = waiting[0] in self._loaded
        batch = waiting[:1] if is_again else waiting[: max(min(count, len(waiting) - 1), 1)]
        batch = [path for path in batch if (path in self._loaded) == is_again]
        try:
            if may_go_on:
                _require_no_sign_of_a_pause(batch[0])
            (self._compare if is_again else self._load)(batch)
        except BadVolume as error:
            # Once an output has loaded, the options are right, and what the newest lacks may be yet to come.
            if not (may_go_on and (isinstance(error, Unreadable) or (self._loaded and not is_again))):
                raise
            self._held_back = batch[0], self._seen[batch[0]][0]
            warnings.warn(f"waiting for the newest output to change, or for the next, since: {error}", stacklevel=1)
        else:
            self._loaded |= {path: self._seen.pop(path)[0] for path in batch}
            self._replaced.difference_update(batch)
            self.busy_at = self.busy_at if has_run_ended else time.monotonic()
            return True
        gc.collect()  # The error has kept the file open, and locked against its writer.
        return False


def _require_no_sign_of_a_pause(path: str) -> None:
    try:
        is_doubtful = may_be_unfinished(path)
    except OSError as error:
        raise Unreadable(f"{path} cannot be read ({error})") from error
    if is_doubtful:
        raise Unreadable(f"{path} has a stretch of zeros, which may be yet to be written")


def follow_outputs(outputs: Any, load: Load, compare: Load, most_idle_s: float) -> None:
    """Returns once nothing has been written for `most_idle_s`. An output that is written again goes to `compare`.

    A shell expands the user's pattern before it gets here, so the last name stands for those that count on from it.
    """
    follower = _Follower(outputs, load, compare)
    while True:
        follower.look()
        has_run_ended = time.monotonic() > follower.busy_at + max(most_idle_s, _QUIET_S * bool(follower.waiting))
        if follower.hand_on(has_run_ended) or (has_run_ended and follower.find_replaced()):
            continue
        if has_run_ended:
            break
        time.sleep(_POLL_S)
    if follower.unmatched:
        raise no_match(follower.unmatched[0])
    if follower.waiting:
        raise BadVolume(f"{follower.waiting[0]} is empty, or is no longer there")
