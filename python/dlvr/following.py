"""Hands on the outputs of a running simulation as it finishes them."""

from __future__ import annotations

import os
import time
import warnings
from collections.abc import Callable, Sequence
from typing import Any

from .errors import BadVolume, Unreadable
from .readers.outputs import is_pattern, later_ones, listed, stamp_of

_POLL_S = 0.5
_QUIET_S = 5.0  # An output that has not changed for so long is taken to be finished, if it can be read.


def _numbered(path: str) -> tuple[int, str]:
    return len(path), path


def follow_outputs(outputs: Any, load: Callable[[Sequence[str]], None], most_idle_s: float) -> None:
    """Returns once nothing has been written for `most_idle_s`.

    A shell expands the user's pattern before it gets here, so the last name stands for those that count on from it.
    """
    given = [outputs] if isinstance(outputs, str | os.PathLike) else list(outputs)
    if not given or not all(isinstance(it, str | os.PathLike) for it in given):
        raise BadVolume("to follow a run, name its files or give their pattern")
    patterns = [os.fspath(it) for it in given if is_pattern(os.fspath(it))]
    named = listed(it for it in given if os.fspath(it) not in patterns)
    if absent := [path for path in named if not os.path.exists(path)]:
        raise BadVolume(f"there is no {absent[0]}. To wait for a run's first output, give a pattern in quotes.")
    loaded: set[str] = set()
    seen: dict[str, tuple[Any, float]] = {}  # Each waiting output's stamp, and since when it has had that.
    failure: tuple[Any, Unreadable] | None = None  # That of the newest output, with its stamp.
    busy_at = time.monotonic()
    while True:
        found = listed([*named, *patterns, *(later_ones(max(named, key=_numbered)) if named else [])])
        waiting, now = sorted(set(found) - loaded, key=_numbered), time.monotonic()
        for path in waiting:
            try:
                stamp = stamp_of(path)
            except FileNotFoundError:  # It is being renamed.
                stamp = None
            if path not in seen or seen[path][0] != stamp or not stamp:
                seen[path], busy_at = (stamp, now), now if stamp else busy_at
        count = next((n for n, path in enumerate(waiting) if now < seen[path][1] + _QUIET_S), len(waiting))
        try:
            if count and not (count == len(waiting) == 1 and failure and failure[0] == seen[waiting[0]][0]):
                # Only the newest may still be unfinished, so it goes by itself.
                load(batch := waiting[: min(count, max(len(waiting) - 1, 1))])
                loaded.update(batch)
                failure, busy_at = None, time.monotonic()
                continue
        except Unreadable as error:
            if len(waiting) > 1:
                raise
            failure = seen[waiting[0]][0], error
            warnings.warn(f"waiting for the newest output to change, since: {error}", stacklevel=1)
        if now > busy_at + max(most_idle_s, _QUIET_S * bool(waiting)):
            if failure:
                raise failure[1]
            return
        time.sleep(_POLL_S)
