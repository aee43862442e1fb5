"""Ghost zones that yt would take for cells of the mesh. Athena++'s are hidden from it, and a plotfile's refused."""

from __future__ import annotations

import re
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import numpy as np

from ..errors import BadVolume


def require_bare_boxes(grids: Iterable[Any]) -> None:
    """For grids of a plotfile. The line before each one's values says which cells those are."""
    for grid in grids:
        with open(grid.filename, "rb") as file:
            file.seek(grid._base_offset)
            box = re.search(rb"\(\(([-\d,]+)\) \(([-\d,]+)\) \([-\d,]+\)\) \d+$", file.readline(999))
        first, last = (np.array(end.split(b","), int) for end in (box.groups() if box else (b"0", b"0")))
        if np.any(last - first >= grid.ActiveDimensions[: len(first)]):
            raise BadVolume(
                "its boxes have ghost zones, which yt takes for their cells. Write the output without them."
            )


def ghosts_in(file: Any) -> list[int]:
    """How many every block has at each end, by axis. The blocks on the domain's low faces show it."""
    lowest = (faces[faces[:, 0].argmin()] for faces in (file[f"x{axis}f"][:] for axis in (1, 2, 3)))
    return [
        int(np.count_nonzero((faces[:-1] + faces[1:]) / 2 < file.attrs[f"RootGridX{axis}"][0]))
        for axis, faces in enumerate(lowest, 1)
    ]


@dataclass
class _InnerCells:
    """yt always takes whole blocks from an array."""

    array: Any
    ghosts: list[int]  # Along its last axes.

    def __getitem__(self, key: Any) -> Any:
        return self.array[key][(..., *(slice(count, -count or None) for count in self.ghosts))]


class WithoutGhosts:
    """The open file, as it would be without `ghost_zones = true`."""

    def __init__(self, file: Any) -> None:
        self._file, ghosts = file, ghosts_in(file)
        self.attrs = dict(file.attrs) | {"MeshBlockSize": file.attrs["MeshBlockSize"] - 2 * np.array(ghosts)}
        self._ghosts = {name.decode(): ghosts[::-1] for name in file.attrs["DatasetNames"]}
        self._ghosts |= {f"x{axis}{kind}": [count] for axis, count in enumerate(ghosts, 1) for kind in "fv"}

    def __getattr__(self, name: str) -> Any:
        return getattr(self._file, name)

    def __getitem__(self, name: str) -> Any:
        ghosts = self._ghosts.get(name.lstrip("/"))
        return _InnerCells(self._file[name], ghosts) if ghosts else self._file[name]
