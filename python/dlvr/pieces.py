"""How a volume is cut up, to be read and sent."""

from __future__ import annotations

import itertools
import math
from collections.abc import Iterator, Sequence, Set
from dataclasses import dataclass

import numpy as np
import numpy.typing as npt

# Along z, y and x.
Box = tuple[slice, ...]

MARGIN = 8
BLOCKS = 16, 32, 64, 128, 256
MOST_BLOCKS = 1 << 18  # Of a timestep.

# In voxels along z, y and x, unless a block is larger. Long rows suit files on disk.
_PIECE_SHAPE = (64, 64, 256)


def boxes(shape: Sequence[int], sides: Sequence[int]) -> Iterator[Box]:
    """Tiles an array, the last axis fastest."""
    cuts = [[slice(at, min(at + side, n)) for at in range(0, n, side)] for n, side in zip(shape, sides, strict=True)]
    return itertools.product(*cuts)


def chunks_meeting(box: Sequence[slice], sides: Sequence[int]) -> Iterator[tuple[tuple[int, ...], Box]]:
    """Each one's index, and the part of the box that it holds."""
    along = list(zip(box, sides, strict=True))
    for index in itertools.product(*(range(cut.start // side, -(-cut.stop // side)) for cut, side in along)):
        cuts = zip(index, along, strict=True)
        yield index, tuple(slice(max(n * side, cut.start), min(n * side + side, cut.stop)) for n, (cut, side) in cuts)


def most_piece_bytes(block: int) -> int:
    return 4 * math.prod(max(side, block) + 2 * MARGIN for side in _PIECE_SHAPE)


@dataclass(frozen=True, eq=False)
class Piece:
    """A box of blocks."""

    ids: npt.NDArray[np.int64]  # Of the whole volume's blocks, along z, y and x.
    box: Box  # Of those.
    shape: Sequence[int]  # The whole volume's.
    block: int

    @property
    def blocks(self) -> list[int]:
        """Rising."""
        return list(self.ids[self.box].ravel().tolist())

    @property
    def voxels(self) -> Box:
        """With the margin."""
        return tuple(
            slice(max(cut.start * self.block - MARGIN, 0), min(cut.stop * self.block + MARGIN, size))
            for cut, size in zip(self.box, self.shape, strict=True)
        )

    @property
    def without_margin(self) -> Box:
        """Where the blocks' own voxels lie among its `voxels`."""
        cuts = zip(self.box, self.voxels, strict=True)
        return tuple(
            slice(own.start * self.block - outer.start, own.stop * self.block - outer.start) for own, outer in cuts
        )

    def within(self, whole: Piece) -> Box:
        """Where its voxels lie among those of a larger piece."""
        cuts = zip(self.voxels, whole.voxels, strict=True)
        return tuple(slice(own.start - outer.start, own.stop - outer.start) for own, outer in cuts)

    def parts(self, wanted: Set[int]) -> Iterator[Piece]:
        """Boxes that have those of its blocks that are wanted, and no others."""
        blocks = self.blocks
        if all(block in wanted for block in blocks):
            yield self
        elif not wanted.isdisjoint(blocks):
            axis, cut = next((axis, cut) for axis, cut in enumerate(self.box) if cut.stop - cut.start > 1)
            middle = (cut.start + cut.stop) // 2
            for half in slice(cut.start, middle), slice(middle, cut.stop):
                box = (*self.box[:axis], half, *self.box[axis + 1 :])
                yield from Piece(self.ids, box, self.shape, self.block).parts(wanted)


def pieces_of(shape: Sequence[int], block: int) -> list[Piece]:
    """Each is read at once, and fits into one call."""
    grid = [math.ceil(n / block) for n in shape]
    ids = np.arange(math.prod(grid), dtype=np.int64).reshape(grid)
    return [Piece(ids, box, shape, block) for box in boxes(grid, [max(1, side // block) for side in _PIECE_SHAPE])]
