"""Writing a file so that a failure leaves the earlier one whole."""

from __future__ import annotations

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path


def _is_descriptor(path: Path) -> bool:
    """As /dev/stdout is. The file that is open there may have another name, or none."""
    if not (path.exists() and path.is_symlink()):
        return False
    return path.parent.resolve().is_relative_to("/proc") or _is_descriptor(path.parent / path.readlink())


@contextlib.contextmanager
def replacing(path: str | os.PathLike[str]) -> Iterator[Path]:
    """Gives a path of the same name to write to. That file takes the place of `path` unless an exception is raised."""
    path = Path(path)
    if (path.exists() and not path.is_file()) or _is_descriptor(path):
        yield path
        return
    target = path.resolve()
    with tempfile.TemporaryDirectory(dir=target.parent, prefix=".draft-") as folder:
        yield (draft := Path(folder, path.name))
        if target.exists():
            shutil.copymode(target, draft)
        draft.replace(target)
