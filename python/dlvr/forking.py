"""A forked process inherits its parent's sockets and locks, but not its threads. It must use none of them."""

from __future__ import annotations

import os
import weakref
from abc import ABC, abstractmethod


class ForkSafe(ABC):
    """Keeps all that belongs to one process in what `_start_afresh` sets."""

    def __init__(self) -> None:
        self._start_afresh()
        _living.add(self)

    @abstractmethod
    def _start_afresh(self) -> None:
        """Runs again in each child. It only drops what was there: shutting a socket down would end the parent's."""


_living: weakref.WeakSet[ForkSafe] = weakref.WeakSet()


def _after_fork() -> None:
    for inherited in list(_living):
        inherited._start_afresh()


if hasattr(os, "register_at_fork"):  # Windows does not fork.
    os.register_at_fork(after_in_child=_after_fork)
