"""Finds the outputs of a simulation on disk, and tells them from files of plain arrays. It needs no yt."""

from __future__ import annotations

import glob
import os
import re
import warnings
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

from ..errors import BadVolume
from . import is_mesh

Stamp = list[tuple[str, int, int]]

_WILDCARD = re.compile(r"[*?[]")
_NUMBER = re.compile(r"(\d+)")
_NAME_OF_HDF5 = re.compile(r"hdf5|(?<![a-z])h5", re.IGNORECASE)
_FOR_VIEWERS = re.compile(r".*\.(xdmf|xmf)")
_SET_ASIDE = re.compile(r"(.*)\.(temp|old\.\d+)")  # AMReX's names for an output that it is writing, or has replaced.


def is_pattern(path: str) -> bool:
    return bool(_WILDCARD.search(path)) and not os.path.exists(path)


def matches_of(pattern: str) -> list[str]:
    paths = sorted(map(os.path.normpath, glob.glob(pattern)))
    return [path for path in paths if not (_FOR_VIEWERS.fullmatch(path) or _SET_ASIDE.fullmatch(path))]


def no_match(pattern: str) -> BadVolume:
    return BadVolume(f"no output matches {pattern}")


def _is_left_out(path: str, named: Sequence[Any]) -> bool:
    """A shell's pattern takes in what lies beside the outputs."""
    if len(named) == 1:
        return False
    if not (aside := _SET_ASIDE.fullmatch(path)):
        return bool(_FOR_VIEWERS.fullmatch(path))
    if aside[2] == "temp":
        warnings.warn(f"{path} is left out, since it is still being written", stacklevel=1)
    elif aside[1] in named or f"{aside[1]}.temp" in named:
        warnings.warn(f"{path} is left out, since {aside[1]} has replaced it", stacklevel=1)
    else:
        return False
    return True


def listed(outputs: Any) -> list[Any]:
    """Paths as strings, and yt's datasets. A pattern stands for the paths that match it now, and needs one."""
    is_dataset = hasattr(outputs, "domain_dimensions")  # Iterating over one of yt's gives its parameters' names.
    is_several = isinstance(outputs, Iterable) or hasattr(outputs, "piter")  # yt's series iterate by their index.
    is_one = is_dataset or isinstance(outputs, str | os.PathLike) or not is_several
    found: list[Any] = []
    for output in [outputs] if is_one else outputs:
        if not isinstance(output, str | os.PathLike):
            found.append(output)
        elif not is_pattern(path := os.fspath(output)):
            found.append(os.path.normpath(path).removesuffix("/Header"))  # A plotfile is its folder.
        elif matches := matches_of(path):
            found += matches
        else:
            raise no_match(path)
    found = list(dict.fromkeys(found))
    return [it for it in found if not (isinstance(it, str) and _is_left_out(it, found))]


def _counter_of(parts: Sequence[str], others: Iterable[Sequence[str]]) -> list[int]:
    """Which of a path's parts count the outputs. Numbers and the text between them take turns."""
    in_name = range(len(parts) - len(_NUMBER.split(os.path.basename("".join(parts)))) + 1, len(parts), 2)
    alike = [other for other in others if other[::2] == parts[::2] and any(other[n] != parts[n] for n in in_name)]
    if alike:
        places = [n for n in in_name if any(other[n] != parts[n] for other in alike)]
    else:
        is_last = {len(parts) - 2} if not parts[-1] and not _NAME_OF_HDF5.search("".join(parts)[-5:]) else set()
        places = [n for n in in_name if n in is_last or re.fullmatch(r"0\d+", parts[n])]
    if in_name and len(places) != 1:
        raise BadVolume(
            f"it is unclear which number in {''.join(parts)} counts the outputs. To follow the run, give its pattern "
            "in quotes, with * for that number."
        )
    # Enzo and RAMSES have the number in the output's folder too.
    in_folder = [n for n in range(1, in_name.start, 2)[-1:] if places and parts[n] == parts[places[0]]]
    return places + [n for n in in_folder if parts[n + 1].startswith(os.sep) and not _is_shared(n, parts, alike)]


def _is_shared(place: int, parts: Sequence[str], alike: Iterable[Sequence[str]]) -> bool:
    return any(other[place] == parts[place] for other in alike)


def later_ones(path: str, earlier: Sequence[str]) -> list[str]:
    """It and the outputs that count on from it, as it does from the `earlier` ones."""
    parts = _NUMBER.split(path)
    if not (places := _counter_of(parts, map(_NUMBER.split, earlier))):
        return [path]
    alike = re.compile("".join(r"(\d+)" if n in places else re.escape(part) for n, part in enumerate(parts)))
    pattern = "".join("*" if n in places else glob.escape(part) for n, part in enumerate(parts))
    matches = filter(None, map(alike.fullmatch, glob.glob(pattern)))
    return [match[0] for match in matches if len(set(match.groups())) == 1 and int(match[1]) >= int(parts[places[0]])]


def _numbers_in(path: Path) -> list[str]:
    return _NUMBER.findall(_NAME_OF_HDF5.sub("", path.name))


def files_of(output: Any) -> list[Path]:
    """Those that its name leads to. Enzo and RAMSES fill the folder around the file that is named."""
    if isinstance(output, str):
        path = Path(output)
    elif not hasattr(output, "basename") or not (path := Path(output.directory, output.basename)).exists():
        return []
    if path.is_dir():
        return sorted(file for file in path.rglob("*") if file.is_file())
    ours, folders = _numbers_in(path)[-1:], _numbers_in(path.absolute().parent)[-1:]
    if not ours or ours != folders:
        return [path]
    # yt never reads Enzo's boundaries, whose values are written only for an inflow.
    files = (file for file in path.parent.iterdir() if not file.name.endswith(".boundary.hdf"))
    return sorted(file for file in files if ours[0] in _numbers_in(file))


def stamp_of_files(files: Iterable[Path]) -> Stamp:
    return [(str(file), facts.st_size, facts.st_mtime_ns) for file in files for facts in [file.stat()]]


def stamp_of(output: Any) -> Stamp:
    """It changes while the output is being written."""
    return stamp_of_files(files_of(output))


def are_meshes(paths: Iterable[Any]) -> bool:
    """Whether only yt can read them."""
    names = map(os.fspath, paths)
    found = [it for name in names for it in (matches_of(name) if is_pattern(name) else [name.removesuffix("/Header")])]
    return any(is_mesh(Path(path)) for path in [it for it in found if not _FOR_VIEWERS.fullmatch(it)][:1])
