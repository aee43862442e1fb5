"""A file's array that is open only while it is being read, so that a series of any length needs one file's room."""

from __future__ import annotations

import os
import threading
import weakref
from collections.abc import Callable
from dataclasses import replace
from pathlib import Path
from typing import Any

from ..errors import BadVolume
from ..forking import ForkSafe
from ..metadata import Described
from ..metadata.described import LazyArray

_in_use = threading.local()


def _stamp(path: Path) -> tuple[int, ...]:
    status = os.stat(path)
    return () if path.is_dir() else (status.st_ino, status.st_size, status.st_mtime_ns)


class FileArray(ForkSafe):
    """Each thread keeps open the one that it used last."""

    def __init__(self, path: Path, open_file: Callable[[Path], Described]) -> None:
        super().__init__()
        self._path, self._open_file = path.absolute(), open_file
        self._stamps = {self._path: _stamp(path)}
        found = self._opened()
        self._stamps = {other: _stamp(other) for other in map(Path, found.other_files)} | self._stamps
        self.shape, self.dtype = found.shape, found.array.dtype

    def described(self) -> Described:
        found = self._opened()
        ghosts = None if found.ghosts is None else LazyArray(self.shape, bool, self._ghosts)
        return replace(found, array=self, find_gap=self._find_gap, ghosts=ghosts)

    def __reduce__(self) -> tuple[Any, ...]:
        return FileArray, (self._path, self._open_file)

    def __getitem__(self, key: Any, /) -> Any:
        stored = self._opened().array[key]
        self.require_unchanged()
        return stored

    def _start_afresh(self) -> None:
        self._found: Described | None = None

    def _find_gap(self, key: Any) -> str:
        return self._opened().find_gap(key)

    def _ghosts(self, key: Any) -> Any:
        return self._opened().ghosts[key]

    def _opened(self) -> Described:
        self.require_unchanged()
        if (last := getattr(_in_use, "array", lambda: None)()) is not None and last is not self:
            last._found = None
        _in_use.array = weakref.ref(self)
        found = self._found = self._found or self._open_file(self._path)
        return found

    def require_unchanged(self) -> None:
        if any(_stamp(path) != stamp for path, stamp in self._stamps.items()):
            raise BadVolume("it has changed since it was opened. Load a copy that stays as it is.")
