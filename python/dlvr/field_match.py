"""Whether two arrays' names are of one field. Numbers in them may count timesteps, or components and species."""

from __future__ import annotations

import enum
import re

_WORDS_OF_TIME = "t|time|timestep|step|it|iter|iteration|cycle|frame|snap|snapshot|dump|output"
_LETTERS = "a-z\x80-\U0010ffff"
_NO_WORD = re.compile(
    r"(time_?level|(?:component|dust|extension|fluid|level|material|phase|species|type)[_/]?\d+)|\de[-+]\d|[^/a-z]",
    re.IGNORECASE | re.ASCII,
)


class FieldMatch(enum.IntEnum):
    """The gateway and `dlvr ingest` draw the same lines."""

    SAME = enum.auto()
    COUNTED = enum.auto()  # rho_0001 and rho_0002, rho_9 and rho_10, or step1 and step2.
    UNCLEAR = enum.auto()  # rho_1 and rho_2, which are like B_1 and B_2.
    OTHER = enum.auto()  # rho and p, B1 and B2, or Ni56 and Ni58.


def _of_numbers(text: str, a: str, b: str) -> FieldMatch:
    """Two numbers that follow the same text."""
    if a == b:
        return FieldMatch.SAME
    is_of_time = re.search(f"(^|[^{_LETTERS}])({_WORDS_OF_TIME})[^{_LETTERS}]*$", text.lower())
    is_padded = any(len(number) > 1 and number[0] == "0" for number in (a, b))
    if text in ("", ".") or is_of_time or is_padded or min(len(a), len(b)) > 2:
        return FieldMatch.COUNTED
    if re.match(f"[{_LETTERS}]", text[-1].lower()):
        return FieldMatch.OTHER
    return FieldMatch.COUNTED if max(len(a), len(b)) > 1 else FieldMatch.UNCLEAR


def is_same_group(a: str, b: str) -> bool:
    """Numbers in the paths of groups count timesteps, unless they follow a word that says otherwise."""
    ours, theirs = (_NO_WORD.sub(r"\1", path) for path in (a, b))
    return not a or not b or ours == theirs


def field_match_of(a: str, b: str) -> FieldMatch:
    ours, theirs = re.split("([0-9]+)", a), re.split("([0-9]+)", b)
    if ours[::2] != theirs[::2]:
        return FieldMatch.OTHER
    return max(map(_of_numbers, ours[::2], ours[1::2], theirs[1::2]), default=FieldMatch.SAME)
