"""Checks VTK's XML files. Its reader hands over unset memory for values that a file lacks, and may abort on a piece."""

from __future__ import annotations

import os
import re
from pathlib import Path
from xml.etree import ElementTree

from ..errors import BadVolume

_END = b"</VTKFile>"
_SEARCHED_BYTES = 4096
_PIECE_BYTES = 1 << 20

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


def _checked_structure(path: Path) -> ElementTree.Element:
    _require_end(path)
    root = _structure(path)
    for array in root.findall(".//DataArray[@format='ascii']"):
        require_plain_numbers("".join(array.itertext()))
    return root


def _arrays(root: ElementTree.Element, prefix: str) -> dict[tuple[str, str], tuple[str, int]]:
    return {
        (place, array.get("Name", "")): (array.get("type", ""), int(array.get("NumberOfComponents") or 1))
        for place in ("PointData", "CellData")
        for array in root.findall(f".//{prefix}{place}/{prefix}DataArray")
    }


def require_whole_xml(path: Path) -> None:
    """With the pieces that it lists, if it is a .pvti or a .pvtr."""
    root = _checked_structure(path)
    if root.get("type") == "Collection":
        entries = root.findall(".//DataSet")
        times, files = (" ".join(entry.get(key, "") for entry in entries).split() for key in ("timestep", "file"))
        raise BadVolume(
            f"it is a list of other files. Give those, with their times: {', '.join(files[:3])} and any others, "
            f"with --times {','.join(times)}."
        )
    if root.get("type") not in ("PImageData", "PRectilinearGrid"):
        return
    for piece in (path.parent / entry.attrib["Source"] for entry in root.findall(".//Piece[@Source]")):
        part = _checked_structure(piece)
        if f"P{part.get('type')}" != root.get("type"):
            raise BadVolume(f"it is {root.get('type')}, but its piece {piece.name} is {part.get('type')}")
        has = _arrays(part, "")
        for (place, name), (kind, components) in _arrays(root, "P").items():
            if has.get((place, name)) != (kind, components):
                raise BadVolume(f"its piece {piece.name} has no {name} of type {kind} with {components} components")
