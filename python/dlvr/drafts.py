"""Writing a file so that a failure leaves the earlier one whole."""

from __future__ import annotations

import contextlib
import errno
import os
import shutil
import tempfile
from collections.abc import Iterator
from pathlib import Path

_NOT_ALLOWED = errno.EACCES, errno.EPERM, errno.EROFS, errno.EBUSY, errno.ENOTSUP


def _is_descriptor(path: Path) -> bool:
    """As /dev/stdout is. The file that is open there may have another name, or none."""
    if not (path.exists() and path.is_symlink()):
        return False
    return path.parent.resolve().is_relative_to("/proc") or _is_descriptor(path.parent / path.readlink())


def _rights(path: Path) -> tuple[object, ...]:
    """Its owner, its group, how many names it has, and its extended attributes, which hold any ACL."""
    names = []
    if hasattr(os, "listxattr"):
        with contextlib.suppress(OSError):  # Not every file system has them.
            names = os.listxattr(path)
    status = path.stat()
    return status.st_uid, status.st_gid, status.st_nlink, {name: os.getxattr(path, name) for name in names}


def sync(draft: Path) -> None:
    """A rename can reach the disk before the bytes do, and a power cut would then leave an empty file."""
    descriptor = os.open(draft, os.O_WRONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


def _rename_over(draft: Path, target: Path) -> bool:
    """False if that is not allowed, or would change who shares the file."""
    try:
        sync(draft)
        if target.exists():
            shutil.copymode(target, draft)
            if _rights(draft) != _rights(target):
                return False
        draft.replace(target)
    except OSError as error:
        if error.errno not in _NOT_ALLOWED:
            raise
        return False
    return True


def require_writable(path: Path) -> None:
    """Renaming over a file, or removing it, does not ask its own rights."""
    if path.is_file():
        os.close(os.open(path, os.O_WRONLY))


def draft_folder(parent: Path) -> tempfile.TemporaryDirectory[str]:
    folder = tempfile.TemporaryDirectory(dir=parent, prefix=".draft-")
    if (mode := os.stat(folder.name).st_mode) & 0o700 != 0o700:  # As a umask or a default ACL may have it.
        os.chmod(folder.name, mode | 0o700)
    return folder


def _folder_for_draft(path: Path) -> tempfile.TemporaryDirectory[str] | None:
    """None for a device, a pipe, a descriptor, or a folder that the user may not write."""
    if _is_descriptor(path) or (path.exists() and not path.is_file()):
        return None
    require_writable(path)
    try:
        return draft_folder(path.resolve().parent)
    except OSError as error:
        if error.errno not in _NOT_ALLOWED:
            raise
        return None


@contextlib.contextmanager
def replacing(path: str | os.PathLike[str]) -> Iterator[Path]:
    """Gives a path of the same name to write to. That file takes the place of `path` unless an exception is raised.

    Where there can be no such draft, it gives `path` itself.
    """
    path = Path(path)
    if (folder := _folder_for_draft(path)) is None:
        yield path
        return
    target = path.resolve()
    with folder:
        yield (draft := Path(folder.name, path.name))
        if not _rename_over(draft, target):
            with contextlib.suppress(OSError):
                draft.chmod(0o600)  # The target's mode may not let its owner read.
            whole = draft.read_bytes()
            draft.unlink()  # The disk may have no room for both.
            target.write_bytes(whole)
