"""Finds the outputs of a simulation on disk, and tells them from files of plain arrays. It needs no yt."""

from __future__ import annotations

import glob
import os
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from . import is_mesh

_WILDCARD = re.compile(r"[*?[]")
# Beside Athena++'s outputs lie descriptions for other viewers. AMReX renames an output that it replaces, or is writing.
_COMPANION = re.compile(r".*\.(xdmf|xmf|temp|old\.\d+)")


def is_pattern(path: str) -> bool:
    return bool(_WILDCARD.search(path)) and not os.path.exists(path)


def listed(outputs: Any) -> list[Any]:
    """Paths as strings, and yt's datasets. A pattern stands for the paths that match it now."""
    is_dataset = hasattr(outputs, "domain_dimensions")  # Iterating over one of yt's gives its parameters' names.
    is_several = isinstance(outputs, Iterable) or hasattr(outputs, "piter")  # yt's series iterate by their index.
    is_one = is_dataset or isinstance(outputs, str | os.PathLike) or not is_several
    found: list[Any] = []
    for output in [outputs] if is_one else outputs:
        if not isinstance(output, str | os.PathLike):
            found.append(output)
        elif is_pattern(path := os.fspath(output)):
            found += sorted(map(os.path.normpath, glob.glob(path)))
        else:
            found.append(os.path.normpath(path).removesuffix("/Header"))  # A plotfile is its folder.
    return [it for it in dict.fromkeys(found) if not (isinstance(it, str) and _COMPANION.fullmatch(it))]


def _number_of(path: str) -> str:
    """The digits in its name that count the outputs."""
    return max(reversed(re.findall(r"\d+", os.path.basename(path))), key=len, default="")


def later_ones(path: str) -> list[str]:
    """It and the outputs that are named alike but for a higher number."""
    if not (number := _number_of(path)):
        return [path]
    parts = re.split(rf"(?<!\d){number}(?!\d)", path)
    alike = re.compile(r"(\d+)".join(map(re.escape, parts)))
    matches = map(alike.fullmatch, glob.glob("*".join(map(glob.escape, parts))))
    return [match[0] for match in matches if match and len(set(match.groups())) == 1 and int(match[1]) >= int(number)]


def stamp_of(output: Any) -> list[tuple[str, int, int]]:
    """It changes while the output is being written. Enzo and RAMSES fill the folder around the file that is named."""
    if not isinstance(output, str):
        return []
    path = Path(output)
    whole = path.parent if _number_of(output) and _number_of(output) == _number_of(str(path.parent)) else path
    files = sorted(whole.rglob("*")) if whole.is_dir() else [whole]
    return [(str(file), facts.st_size, facts.st_mtime_ns) for file in files for facts in [file.stat()]]


def are_meshes(paths: Iterable[Any]) -> bool:
    """Whether only yt can read them."""
    return any(is_mesh(Path(path)) for path in listed(paths)[:1])
