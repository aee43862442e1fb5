"""The file that xarray says an array was read from. It does not say from which group, and names only the first."""

from __future__ import annotations

import contextlib
import importlib.util
import mmap
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

_HDF5_MAGIC, _LONGEST_USER_BLOCK = b"\x89HDF\r\n", 1 << 16


def _opened_apart(path: Path, file: BinaryIO) -> Any:
    """Two handles that HDF5 opens by one path share their state, and closing one can make the other crash."""
    import netCDF4

    if _HDF5_MAGIC in file.read(_LONGEST_USER_BLOCK):
        with contextlib.suppress(OSError):  # An image cannot follow links to other files.
            return netCDF4.Dataset(path, memory=mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    return netCDF4.Dataset(path)


def _groups_from(group: Any) -> Iterator[Any]:
    yield group
    for child in group.groups.values():
        yield from _groups_from(child)


@dataclass(frozen=True)
class SourceFile:
    path: Path
    stamp: int  # So that nothing is remembered of an earlier file of that name.

    @classmethod
    def of(cls, array: Any) -> SourceFile | None:
        path = Path(array.encoding.get("source", ""))
        return cls(path.absolute(), path.stat().st_mtime_ns) if path.is_file() else None

    @contextlib.contextmanager
    def groups(
        self, having: str | None = None, is_decoded: bool = True, *, is_root_only: bool = False
    ) -> Iterator[list[Any]]:
        """As xarray's datasets, with times as numbers: all that can be opened, or those with one variable."""
        import xarray

        options = {"cache": False, "mask_and_scale": is_decoded, "decode_times": False, "decode_timedelta": False}
        with contextlib.ExitStack() as opened:
            found = []
            with contextlib.suppress(OSError, ValueError, RuntimeError):
                for store in self._stores(opened, having, is_root_only):
                    found.append(xarray.open_dataset(store, **options))
            yield [group for group in found if having is None or having in group.variables]

    def _stores(self, opened: contextlib.ExitStack, having: str | None, is_root_only: bool) -> list[Any]:
        import xarray

        file = opened.enter_context(self.path.open("rb"))
        if not importlib.util.find_spec("netCDF4"):
            return [file]
        root = opened.enter_context(_opened_apart(self.path, file))
        groups = [root] if is_root_only else _groups_from(root)
        return [xarray.backends.NetCDF4DataStore(group) for group in groups if not having or having in group.variables]
