"""VisIt's "brick of values": a text header that describes one raw file."""

from __future__ import annotations

import contextlib
import math
import re
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np

from ..errors import BadVolume
from ..grid import TURNED, Axis, Extent
from ..metadata.described import Described
from .raw_array import RawArray

# Any other key might change what the bytes mean, or be one of these mistyped.
_KEYS = re.compile(
    "BRICK_(ORIGIN|SIZE|[XYZ]_AXIS)|DATA_(BRICKLETS|COMPONENTS|ENDIAN|FILE|FORMAT|SIZE)|VARIABLE(_PALETTE_M(IN|AX))?"
    "|BYTE_OFFSET|CENTERING|CYCLE|DIVIDE_BRICK|TIME"
)
_TYPES = {"BYTE": "u1", "CHAR": "u1", "SHORT": "i2", "INT": "i4", "DOUBLE": "f8"}
_TYPES |= dict.fromkeys(("FLOAT", "FLOATS", "REAL"), "f4")


class _Header(dict[str, str]):
    """Lines of "KEY: value". A # at the start of a word begins a comment."""

    def __init__(self, text: str) -> None:
        for number, line in enumerate(text.split("\n"), 1):
            if not (line := re.sub(r"(^|\s)#.*", "", line).strip()):
                continue
            words, colon, value = line.partition(":")
            key, value = "_".join(words.upper().split()), value.strip().strip('"')
            if not colon or not _KEYS.fullmatch(key):
                raise BadVolume(f"line {number}, {line[:60]!r}, is no known 'KEY: value'. Correct or remove it.")
            if self.setdefault(key, value) != value:
                raise BadVolume(f"line {number} gives {key} a second value. Remove one.")

    def __missing__(self, key: str) -> str:
        raise BadVolume(f"it has no {key} line. Add one.")

    def refusal(self, key: str, rule: str) -> BadVolume:
        return BadVolume(f"{key} is {self[key]!r}, but must be {rule}")

    def choice(self, key: str, meanings: Mapping[str, Any], default: str = "") -> Any:
        if (word := self[key].upper() if key in self or not default else default) not in meanings:
            raise self.refusal(key, f"one of {', '.join(meanings)}")
        return meanings[word]

    def numbers(self, key: str, default: list[Any]) -> list[Any]:
        """As many as the default has, and of its type. They may have Fortran's exponents."""
        kind = type(default[0])
        with contextlib.suppress(ValueError):
            found = [kind(word) for word in self[key].lower().replace("d", "e").split()] if key in self else default
            if len(found) == len(default) and all(map(math.isfinite, found)):
                return found
        raise self.refusal(key, f"{len(default)} {'whole ' * (kind is int)}number(s), with only spaces between them")


def _array(header: _Header, path: Path) -> RawArray:
    dtype = np.dtype(header.choice("DATA_FORMAT", _TYPES))
    dtype = dtype.newbyteorder(header.choice("DATA_ENDIAN", {"LITTLE": "<", "BIG": ">"}, "LITTLE"))
    sizes, (offset,) = header.numbers("DATA_SIZE", [0] * 3), header.numbers("BYTE_OFFSET", [0])
    if min(sizes) < 1 or offset < 0:
        raise header.refusal("BYTE_OFFSET" if offset < 0 else "DATA_SIZE", "positive")
    if header.get("DATA_COMPONENTS", "1") != "1":
        raise header.refusal("DATA_COMPONENTS", "1, as a dataset is one scalar field. Export one component.")
    is_divided = header.choice("DIVIDE_BRICK", {"TRUE": True, "FALSE": False}, "FALSE")
    if not is_divided and header.numbers("DATA_BRICKLETS", sizes) != sizes:
        raise header.refusal("DATA_BRICKLETS", "the same as DATA_SIZE. Export one brick, and not several files.")
    if path.suffix == ".gz":
        raise header.refusal("DATA_FILE", "unpacked. Run gunzip, and name the result.")
    if dtype.itemsize == 1 and any("PALETTE" in key for key in header):
        raise BadVolume(
            "its VARIABLE PALETTE lines may or may not scale its bytes. Remove them, and if they do, give "
            "--scale (MAX - MIN) / 255 and --offset MIN."
        )
    length, size = path.stat().st_size, math.prod(sizes) * dtype.itemsize
    # An unformatted Fortran record has its length both before and after it.
    if length - size not in (offset, 2 * offset if offset in (4, 8) else offset):
        raise BadVolume(
            f"{path} has {length} bytes, not {offset + size}. Copy it again, or correct DATA_SIZE or DATA_FORMAT. "
            "A Fortran record takes BYTE_OFFSET: 4."
        )
    return RawArray(path, offset, tuple(sizes[::-1]), dtype)


def read_bov(path: Path) -> dict[str, Described]:
    header = _Header(path.read_text(encoding="utf-8-sig", errors="replace"))
    array = _array(header, path.parent / header["DATA_FILE"])
    found = Described(array, field=header.get("VARIABLE", ""), other_files=[str(array.path)], raw_offset=array.offset)
    found.find_gap = array.find_gap
    found.time = header.numbers("TIME", [0.0])[0] if "TIME" in header else None
    origin, lengths = header.numbers("BRICK_ORIGIN", [0.0] * 3), header.numbers("BRICK_SIZE", [1.0] * 3)
    if min(lengths) <= 0:
        raise header.refusal("BRICK_SIZE", "positive")
    # Nodal values, which are VisIt's default, lie on the brick's faces. Their voxels reach half a step beyond.
    is_nodal = "BRICK_SIZE" in header and header.choice("CENTERING", {"NODAL": True, "ZONAL": False}, "NODAL")
    for number, (role, along) in enumerate(zip("xyz", np.eye(3).tolist(), strict=True)):
        step = lengths[number] / max(array.shape[2 - number] - is_nodal, 1) if "BRICK_SIZE" in header else 1.0
        extent = Extent(origin[number] - is_nodal * step / 2, step)
        found.axes[2 - number] = Axis(role, extent if header.keys() & {"BRICK_ORIGIN", "BRICK_SIZE"} else None)
        if header.numbers(f"BRICK_{role.upper()}_AXIS", along) != along:
            found.irregularity = TURNED
    return {found.field: found}
