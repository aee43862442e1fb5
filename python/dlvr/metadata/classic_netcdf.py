"""Checks a classic NetCDF file's length. Its library reads zeros past the end, and does not tell where arrays lie."""

from __future__ import annotations

import math
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO

from ..errors import BadVolume
from .holes import hole_in_array

MAGIC = b"CDF\x01", b"CDF\x02", b"CDF\x05"
_BYTES_BY_TYPE = dict(enumerate((1, 1, 2, 4, 4, 8, 1, 2, 4, 8, 8), start=1))


def _padded(size: int) -> int:
    return -(-size // 4) * 4


class _Header:
    def __init__(self, file: BinaryIO, version: int) -> None:
        self._file, self._version = file, version
        self.starts: list[tuple[int, bool]] = []  # Each variable's, and whether it is in records.
        self.record_bytes = 0  # needed_bytes() finds both.

    def number(self, width: int = 0) -> int:
        width = width or (8 if self._version == 5 else 4)
        if len(stored := self._file.read(width)) < width:
            raise BadVolume("it is incomplete: it ends within its header. Copy it again.")
        return int.from_bytes(stored, "big")

    def entries(self) -> Iterator[None]:
        """Goes through one of the header's lists, and stops after each entry's name."""
        self.number(4)
        for _ in range(self.number()):
            self._file.seek(_padded(self.number()), 1)
            yield

    def skip_attributes(self) -> None:
        for _ in self.entries():
            self._file.seek(_padded(_BYTES_BY_TYPE[self.number(4)] * self.number()), 1)

    def needed_bytes(self) -> int:
        records = self.number()
        lengths = [self.number() for _ in self.entries()]  # 0 for the axis of records.
        self.skip_attributes()
        ends, in_records = [0], []
        for _ in self.entries():
            shape = [lengths[self.number()] for _ in range(self.number())]
            self.skip_attributes()
            size = _BYTES_BY_TYPE[self.number(4)] * math.prod(filter(None, shape))
            self.number()
            end = self.number(4 if self._version == 1 else 8) + size
            self.starts.append((end - size, 0 in shape))
            if 0 not in shape:
                ends.append(end)
            elif records:
                in_records.append((end, size))
        record = self.record_bytes = sum(_padded(size) if len(in_records) > 1 else size for _, size in in_records)
        return max(ends + [end + (records - 1) * record for end, _ in in_records])


def hole_in_variable(path: Path, number: int, array: Any, box: list[slice]) -> str:
    """In this box of the variable with this number. Any other kind of file has none."""
    if not path.is_file():
        return ""
    with path.open("rb") as file:
        if (magic := file.read(4)) not in MAGIC:
            return ""
        (header := _Header(file, magic[3])).needed_bytes()
        start, in_records = header.starts[number]
        shape, width = array.shape[in_records:], array.dtype.itemsize
        holes = (
            hole_in_array(file.fileno(), start + record * header.record_bytes, shape, width, box[in_records:])
            for record in (range(box[0].start, box[0].stop) if in_records else [0])
        )
        return next(filter(None, holes), "")


def require_whole(path: Path) -> None:
    """Does nothing for anything but a classic NetCDF file."""
    if not path.is_file():
        return
    with path.open("rb") as file:
        magic = file.read(4)
        needed = _Header(file, magic[3]).needed_bytes() if magic in MAGIC else 0
    if (length := path.stat().st_size) < needed:
        raise BadVolume(f"it is incomplete: it has {length} bytes, and its arrays need {needed}. Copy it again.")
