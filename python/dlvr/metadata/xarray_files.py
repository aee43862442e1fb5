"""The file that xarray says an array was read from. It does not say from which group, and names only the first."""

from __future__ import annotations

import contextlib
import importlib.util
import mmap
import os
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO

from ..errors import BadVolume

_HDF5_MAGIC, _LONGEST_USER_BLOCK = b"\x89HDF\r\n", 1 << 16


@contextlib.contextmanager
def _inspected(path: Path) -> Iterator[Any]:
    """As h5py opens a stream, which shares nothing with other handles."""
    import h5py

    with path.open("rb") as stream, h5py.File(stream, "r") as file:
        yield file


def _linked_files(path: Path) -> set[Path]:
    import h5py

    with _inspected(path) as file:
        links, outward = file.id.links, []
        links.visit(lambda name, it: outward.append(name) if it.type == h5py.h5l.TYPE_EXTERNAL else None, info=True)
        return {(path.parent / os.fsdecode(links.get_val(name)[0])).resolve() for name in outward}


def _has_strings(path: Path, seen: set[Path]) -> bool:
    """Or other arrays whose items vary in length, in it or in a file that it links to."""
    seen.add(path.resolve())
    with _inspected(path) as file:
        if file.visititems(lambda _, item: (hasattr(item, "shape") and item.dtype.hasobject) or None):
            return True
    return any(_has_strings(other, seen) for other in _linked_files(path) if other not in seen)


def _opened_apart(path: Path, file: BinaryIO) -> Any:
    """Two handles that HDF5 opens by one path share their strings, and closing one can make the other crash."""
    import netCDF4

    if _HDF5_MAGIC not in file.read(_LONGEST_USER_BLOCK):
        return netCDF4.Dataset(path)
    has_links, may_have_strings = False, True
    with contextlib.suppress(ImportError, OSError):
        has_links = bool(_linked_files(path))
    if not has_links:  # An image looks for other files in the current folder, and reads all of each into memory.
        with contextlib.suppress(OSError):
            return netCDF4.Dataset(path, memory=mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ))
    with contextlib.suppress(ImportError, OSError):
        may_have_strings = _has_strings(path, set())
    if may_have_strings:
        raise BadVolume(
            f"what {path} says of the array cannot be read safely beside xarray, as in a file that has both strings "
            "and links to other files. Pass dlvr.open_volume(FILE, NAME), or the array's bare values."
        )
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
            try:
                for store in self._stores(opened, having, is_root_only):
                    found.append(xarray.open_dataset(store, **options))
            except (OSError, ValueError, RuntimeError) as error:
                if isinstance(error, BadVolume):
                    raise
            yield [group for group in found if having is None or having in group.variables]

    def _stores(self, opened: contextlib.ExitStack, having: str | None, is_root_only: bool) -> list[Any]:
        import xarray

        file = opened.enter_context(self.path.open("rb"))
        if not importlib.util.find_spec("netCDF4"):
            return [file]
        root = opened.enter_context(_opened_apart(self.path, file))
        groups = [root] if is_root_only else _groups_from(root)
        return [xarray.backends.NetCDF4DataStore(group) for group in groups if not having or having in group.variables]
