"""A volume's values as they were when they were checked."""

from __future__ import annotations

import zlib

import numpy as np
import numpy.typing as npt

from .errors import BadVolume
from .pieces import pieces_of
from .readers.mosaic import forget_small_pieces, has_changed_piece
from .volume import Volume


class Snapshot:
    """A saved block never changes, so all is read once before any is sent, and must read the same when it is sent."""

    def __init__(self, volume: Volume, block: int) -> None:
        """Raises BadVolume for one that cannot be read, or that float32 would lose."""
        self.volume, self.block = volume, block
        forget_small_pieces()
        self._checksums = volume.survey(piece.voxels for piece in pieces_of(volume.shape, block))
        forget_small_pieces()

    def read(self, number: int, voxels: tuple[slice, ...]) -> npt.NDArray[np.float32]:
        """The piece with this number, which has these voxels."""
        values = self.volume.read(voxels)
        if zlib.crc32(values.data) != self._checksums[number]:
            raise self._changed()
        return values

    def require_kept_parts_unchanged(self) -> None:
        """A small part of a join is read whole for its first block, which may be long before its last is sent."""
        if has_changed_piece(self.volume.source.array):
            raise self._changed()

    def _changed(self) -> BadVolume:
        return BadVolume(f"{self.volume.name} has changed since the upload began. Load a copy that stays as it is.")
