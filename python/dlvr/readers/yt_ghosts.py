"""Hides the ghost zones in an output of Athena++ from yt, which would take them for cells of the mesh."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any

import numpy as np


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
