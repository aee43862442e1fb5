"""What can go wrong."""

from __future__ import annotations

import re
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    from .frame import Frame


def printable(text: str) -> str:
    """Others' text, which can then neither command a terminal nor begin a line."""
    return re.sub(r"[\x00-\x1f\x7f-\x9f]", lambda found: f"\\x{ord(found[0]):02x}", text)


class DlvrError(Exception):
    """The base of this package's errors."""


class Refused(DlvrError):
    """A gateway said no. `status` is the HTTP status, or None on a stream."""

    def __init__(self, refusal: dict[str, Any], status: int | None = None) -> None:
        super().__init__(printable(refusal.get("message", "refused")))
        self.status = status
        self.reason: str = refusal.get("reason", "")
        self.retry_limit_ms: int | None = refusal.get("retry_limit_ms")
        self.revision: int | None = refusal.get("revision")

    @property
    def lacks_catalog(self) -> bool:
        """Whether the gateway could not ask the catalog, so that another may know better."""
        return self.reason in ("from_memory", "catalog_down")

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), ({"message": str(self)},), self.__dict__


class Unreachable(DlvrError):
    """A gateway did not answer."""


class BadSetup(Unreachable):
    """No gateway can be reached as the client is set up: a wrong address or certificate. Waiting will not help."""


class Late(DlvrError):
    """No gateway gave a final frame within the limit and its 200 ms of grace."""


class NotFullDetail(DlvrError):
    """Full detail was asked for, and the manifest shows less. `frame` is what came."""

    def __init__(self, frame: Frame) -> None:
        super().__init__(f"not full detail: {frame.describe_detail()}")
        self.frame = frame

    def __reduce__(self) -> tuple[Any, ...]:
        return type(self), (self.frame,), self.__dict__


class BadVolume(DlvrError, ValueError):
    """An array or a file cannot be uploaded as it is."""


class Unreadable(BadVolume):
    """An output is damaged, or still being written."""


class MissingBlocksWarning(UserWarning):
    """A frame has holes, which could be mistaken for physics."""


class FromMemoryWarning(UserWarning):
    """No gateway reaches the catalog, or it is recovering, so an answer may lack the latest changes."""


class OtherDataWarning(UserWarning):
    """A saved frame was drawn again, and the dataset of that name no longer has the data that it showed."""
