"""The structure of VTK's XML files. VTK hands over unset memory for what a file lacks, and may abort on a piece."""

from __future__ import annotations

import base64
import functools
import itertools
import math
import mmap
import os
import re
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO
from xml.etree import ElementTree

import numpy as np

from ..errors import BadVolume

_END = b"</VTKFile>"
_SEARCHED_BYTES = 4096
_PIECE_BYTES = 1 << 20
_SLACK_BYTES = 8  # Some writers count the count itself.

# Fortran's E format leaves out the E of an exponent with three digits. VTK reads that as two numbers.
_BARE_EXPONENT = re.compile(r"\.\d+[-+]\d{3}(?![\w.])")


def require_plain_numbers(text: str) -> None:
    if found := _BARE_EXPONENT.search(text):
        raise BadVolume(
            f"VTK would misread the number that ends in {found[0]}, whose exponent has no E. In Fortran, write it with "
            "a format such as ES24.15E3."
        )


def _structure(path: Path) -> ElementTree.Element:
    """All before the appended data, which need not be XML."""
    parser = ElementTree.XMLPullParser(["start"])
    with path.open("rb") as file:
        while text := file.readline(_PIECE_BYTES):
            head, appended, _ = text.partition(b"<AppendedData")
            parser.feed(head)
            if appended:
                break
    return next(event[-1] for event in parser.read_events() if isinstance(event[-1], ElementTree.Element))


def _require_end(path: Path) -> None:
    with path.open("rb") as file:
        file.seek(max(file.seek(0, os.SEEK_END) - _SEARCHED_BYTES, 0))
        if _END not in file.read():
            raise BadVolume(
                f"VTK cannot read it: {path.name} is incomplete, as it lacks {_END.decode()}. Copy it again."
            )


def _start_of_appended(file: BinaryIO) -> tuple[int, bool]:
    """Where its arrays' offsets count from, and whether they are in base64."""
    with mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as text:
        tag = text.find(b"<AppendedData")
        start = text.find(b"_", text.find(b">", tag)) + 1
        return start, b"base64" in text[tag:start]


def _stored_bytes(root: ElementTree.Element, head: bytes, is_base64: bool) -> int:
    """By the counts before an array's values. Compressed ones have those of its pieces, of one, and of the last."""
    word = np.dtype("u8" if root.get("header_type") == "UInt64" else "u4")
    word, count = (
        word.newbyteorder(">" if root.get("byte_order") == "BigEndian" else "<"),
        3 if root.get("compressor") else 1,
    )
    if is_base64:
        head = base64.b64decode(b"".join(head.split())[: 4 * math.ceil(count * word.itemsize / 3)] + b"==")
    if len(head) < count * word.itemsize:
        return 0
    counts = np.frombuffer(head, word, count).tolist()
    return int(counts[0] if count == 1 else (counts[0] - 1) * counts[1] + (counts[2] or counts[1]))


def _require_no_surplus(path: Path, root: ElementTree.Element) -> None:
    """VTK reads as many values as the extent has, so those of another type or place would be scrambled."""
    with path.open("rb") as file:
        appended = functools.cache(lambda: _start_of_appended(file))
        for piece, place in itertools.product(root.findall("*/Piece[@Extent]"), ("PointData", "CellData")):
            cells = np.diff(np.array(piece.attrib["Extent"].split(), np.int64).reshape(-1, 2)).ravel()
            tuples = math.prod((cells + 1 if place == "PointData" else np.maximum(cells, 1)).tolist())
            for array in piece.findall(f"{place}/DataArray"):
                if not (bits := re.fullmatch(r"(?:U?Int|Float)(\d+)", array.get("type", ""))):
                    continue
                width, wanted = int(bits[1]) // 8, tuples * int(array.get("NumberOfComponents") or 1)
                if array.get("format") == "ascii":
                    stored = sum(1 for _ in re.finditer(r"\S+", array.text or ""))
                elif array.get("format") == "appended":
                    file.seek(appended()[0] + int(array.get("offset", 0)))
                    stored = (_stored_bytes(root, file.read(_SEARCHED_BYTES), appended()[1]) - _SLACK_BYTES) // width
                else:
                    head = (array.text or "")[:_SEARCHED_BYTES].encode()
                    stored = (_stored_bytes(root, head, is_base64=True) - _SLACK_BYTES) // width
                if stored > wanted:
                    raise BadVolume(
                        f"{array.get('Name')} in {path.name} has more than the {wanted} values of its extent. Check "
                        f"its type, and whether it is {place}."
                    )


def _checked_structure(path: Path) -> ElementTree.Element:
    _require_end(path)
    root = _structure(path)
    _require_no_surplus(path, root)
    for array in root.iter("DataArray"):
        if array.get("format") == "ascii":
            require_plain_numbers("".join(array.itertext()))
        array.text = (array.text or "")[:_SEARCHED_BYTES]
    steps = {step for array in root.iter("DataArray") for step in array.get("TimeStep", "").split()}
    if (count := max(len(steps), *(len(part.get("TimeValues", "").split()) for part in root.iter()))) > 1:
        raise BadVolume(f"{path.name} holds {count} timesteps in VTK's own way. Save each as a file, as ParaView can.")
    return root


def _arrays(root: ElementTree.Element, prefix: str) -> dict[tuple[str, str], tuple[str, int]]:
    return {
        (place, array.get("Name", "")): (array.get("type", ""), int(array.get("NumberOfComponents") or 1))
        for place in ("PointData", "CellData")
        for array in root.findall(f".//{prefix}{place}/{prefix}DataArray")
    }


def checked_files(path: Path) -> list[tuple[Path, ElementTree.Element]]:
    """It with its structure, and then the files that it lists, if it is a .pvti or a .pvtr."""
    root = _checked_structure(path)
    if root.get("type") == "Collection":
        entries = root.findall(".//DataSet")
        times, files = (" ".join(entry.get(key, "") for entry in entries).split() for key in ("timestep", "file"))
        raise BadVolume(
            f"it is a list of other files. Give those, with their times: {', '.join(files[:3])} and any others, "
            f"with --times {','.join(times)}."
        )
    found = [(path, root)]
    if root.get("type") not in ("PImageData", "PRectilinearGrid"):
        return found
    for piece in (path.parent / entry.attrib["Source"] for entry in root.findall(".//Piece[@Source]")):
        part = _checked_structure(piece)
        if f"P{part.get('type')}" != root.get("type"):
            raise BadVolume(f"it is {root.get('type')}, but its piece {piece.name} is {part.get('type')}")
        has = _arrays(part, "")
        for (place, name), (kind, components) in _arrays(root, "P").items():
            if has.get((place, name)) != (kind, components):
                raise BadVolume(f"its piece {piece.name} has no {name} of type {kind} with {components} components")
        found.append((piece, part))
    return found


def lone_pieces(path: Path, root: ElementTree.Element) -> Iterator[tuple[Path, ElementTree.Element]]:
    """Each of a file's pieces, and for the moment a file that has no other. VTK would let them overwrite each other."""
    pieces = root.findall("*/Piece")
    if any(_arrays(piece, "") != _arrays(root, "") for piece in pieces):
        raise BadVolume(f"the pieces of {path.name} do not all have the same arrays. Write it again.")
    if len(pieces) == 1:
        yield path, pieces[0]
        return
    text = path.read_bytes()
    tags = re.finditer(rb"<!--.*?-->|(<Piece\b(?:[^>]*/>|.*?</Piece\s*>))", text.partition(b"<AppendedData")[0], re.S)
    spans = [tag.span() for tag in tags if tag.lastindex]
    room = max((end - start for start, end in spans), default=0)
    with tempfile.NamedTemporaryFile() as lone:
        lone.writelines([text[: spans[0][0]], bytes(room), text[spans[-1][1] :]] if spans else [])
        for piece, (start, end) in zip(pieces, spans, strict=True):
            lone.seek(spans[0][0])
            lone.write(text[start:end].ljust(room))
            lone.flush()
            yield Path(lone.name), piece
