"""The file that xarray says an array was read from. It does not say from which group, and names only the first."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

AS_NUMBERS = {"decode_times": False, "decode_timedelta": False}


def _paths_below(group: Any) -> Iterator[str]:
    for child in group.groups.values():
        yield child.path
        yield from _paths_below(child)


@dataclass(frozen=True)
class SourceFile:
    path: Path
    stamp: int  # So that nothing is remembered of an earlier file of that name.

    @classmethod
    def of(cls, array: Any) -> SourceFile | None:
        path = Path(array.encoding.get("source", ""))
        return cls(path.absolute(), path.stat().st_mtime_ns) if path.is_file() else None

    @contextlib.contextmanager
    def variables(self, is_decoded: bool = True) -> Iterator[list[tuple[str, Any]]]:
        """With their names, from all the groups that can be opened."""
        import xarray

        groups: list[str | None] = [None]
        with contextlib.suppress(ImportError, OSError):
            import netCDF4

            with netCDF4.Dataset(self.path) as file:
                groups += _paths_below(file)
        with contextlib.ExitStack() as opened:
            found = []
            for group in groups:
                options = {"cache": False, "mask_and_scale": is_decoded, **AS_NUMBERS} | (
                    {"group": group} if group else {}
                )
                with contextlib.suppress(OSError, ValueError):
                    found += opened.enter_context(xarray.open_dataset(self.path, **options)).variables.items()
            yield found
