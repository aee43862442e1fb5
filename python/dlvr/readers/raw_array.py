"""An array that lies in a file in one piece. It is not mapped, since a mapped file that shrinks kills the process."""

from __future__ import annotations

import itertools
import math
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..metadata.holes import hole_in_array

# Whole rows are read, in one call for each plane, unless the wanted part is less than this share of them.
_LEAST_SHARE_OF_ROW = 0.25


@dataclass(frozen=True)
class RawArray:
    path: Path
    offset: int
    shape: tuple[int, ...]
    dtype: np.dtype[Any]
    is_fortran: bool = False

    def __getitem__(self, key: tuple[int | slice, ...], /) -> npt.NDArray[Any]:
        """`key` has an index, or a slice with no step, for each axis."""
        order = -1 if self.is_fortran else 1
        cuts = [
            range(n)[cut if isinstance(cut, slice) else slice(cut, cut + 1 or None)]
            for cut, n in zip(key, self.shape, strict=True)
        ]
        values = self._read(cuts[::order], self.shape[::order])
        kept = tuple(slice(None) if isinstance(cut, slice) else 0 for cut in key)
        return (values.T if self.is_fortran else values)[kept]

    def find_gap(self, key: Any) -> str:
        order = -1 if self.is_fortran else 1
        with self.path.open("rb") as file:
            return hole_in_array(file.fileno(), self.offset, self.shape[::order], self.dtype.itemsize, key[::order])

    def _read(self, cuts: list[range], shape: tuple[int, ...]) -> npt.NDArray[Any]:
        wanted = cuts[-1]
        by_planes = len(wanted) >= _LEAST_SHARE_OF_ROW * shape[-1]
        cuts = [*cuts[:-1], range(shape[-1]) if by_planes else wanted]
        outer, inner = cuts[: -1 - by_planes], cuts[-1 - by_planes :]
        values = np.empty([len(cut) for cut in cuts], self.dtype)
        runs = values.view(np.uint8).reshape(math.prod(map(len, outer)), -1)
        strides = [self.dtype.itemsize * math.prod(shape[axis + 1 :]) for axis in range(len(shape))]
        with self.path.open("rb") as file:
            for run, index in zip(runs, itertools.product(*outer, *(cut[:1] for cut in inner)), strict=True):
                file.seek(self.offset + sum(at * stride for at, stride in zip(index, strides, strict=True)))
                if file.readinto(run) < len(run):
                    raise BadVolume("it has become shorter since it was opened. Load a copy that stays as it is.")
        return values[..., wanted.start : wanted.stop] if by_planes else values
