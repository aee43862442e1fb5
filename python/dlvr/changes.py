"""Calls that change what a name stands for. See "Calls that arrive late" in docs/api.md."""

from __future__ import annotations

from collections.abc import Callable
from typing import TypeVar

from .errors import Refused

_Answer = TypeVar("_Answer")


def as_of_now(call: Callable[[str], _Answer]) -> _Answer:
    """`call` gets a query that binds it to what has the name now, so that a late copy of it does no harm."""
    revision = 0
    while True:
        try:
            return call(f"?as_of={revision}")
        except Refused as refusal:
            if refusal.revision is None:
                raise
            revision = refusal.revision
            refusal.__traceback__ = None  # It is a cycle, which would keep the caller's files open.
