"""Whether a file of RAMSES has all its records. yt reads on past the end of one that is cut short."""

from __future__ import annotations

import mmap
import re
import struct
from pathlib import Path

_NAME = re.compile(r"(amr|part|hydro|rt|grav)_\d+\.out\d+")
# How many records a field's header has, and which is the number of levels. That of the boundaries follows it.
_HEADERS = {"hydro": (6, 3), "rt": (6, 3), "grav": (4, 2)}
_INTEGER = struct.Struct("<i")
_MARKS = 2 * _INTEGER.size  # A record's length comes before it and after it.


def _end_of_field(data: mmap.mmap, header: int, levels_at: int) -> int:
    """Each level and domain has two integers, and then as many records as any other that has octs."""

    def length(at: int) -> int:
        return int(_INTEGER.unpack_from(data, at)[0])

    at, numbers, records = 0, [], 0
    for _ in range(header):
        numbers.append(length(at + _INTEGER.size))
        at += length(at) + _MARKS
    for _ in range(numbers[levels_at] * (numbers[0] + numbers[levels_at + 1])):
        at += 2 * (_INTEGER.size + _MARKS)
        if not length(at - _MARKS):
            continue
        size = length(at)
        if not records:
            starts = range(at, len(data), size + _MARKS)
            records = next((n for n, start in enumerate(starts) if length(start) != size), len(starts))
        at += records * (size + _MARKS)
    return at


def is_cut_short(path: Path) -> bool:
    if not (name := _NAME.fullmatch(path.name)):
        return False
    if path.stat().st_size < _MARKS:
        return True
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        (last,) = _INTEGER.unpack(data[-_INTEGER.size :])
        if not 0 <= last <= len(data) - _MARKS or _INTEGER.unpack_from(data, len(data) - _MARKS - last)[0] != last:
            return True
        try:
            return name[1] in _HEADERS and _end_of_field(data, *_HEADERS[name[1]]) > len(data)
        except struct.error:
            return True
