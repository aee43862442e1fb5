"""A volume's values as they were when they were checked."""

from __future__ import annotations

import math
import zlib
from collections.abc import Iterable, Iterator, Sequence, Set

import numpy as np
import numpy.typing as npt

from .errors import BadVolume
from .leaves import LeafSnapshot, tiers_of
from .pieces import most_piece_bytes, pieces_of
from .readers.mosaic import forget_small_pieces, has_changed_piece
from .volume import Volume


class Snapshot:
    """A saved block never changes, so all is read once before any is sent, and must read the same when it is sent."""

    def __init__(self, volume: Volume, block: int) -> None:
        """Raises BadVolume for one that cannot be read, that float32 would lose, or that fails its proof."""
        self.volume, self.block = volume, block
        self._checksums: list[int] = []
        self._zeros = self._without_data = 0
        self._pieces = pieces = pieces_of(volume.shape, block)
        self.blocks, self.most_call_bytes = range(pieces[0].ids.size), most_piece_bytes(block)

        sums: list[tuple[float, int]] = []

        def note(values: npt.NDArray[np.float32], stored: npt.NDArray[np.float64]) -> None:
            own = values[cuts := pieces[len(self._checksums)].without_margin]
            if volume.source.prove:
                is_finite = np.isfinite(stored[cuts])
                sums.append((stored[cuts].sum(where=is_finite), np.count_nonzero(is_finite)))
            self._zeros += np.count_nonzero(own == 0)
            self._without_data += own.size - np.count_nonzero(np.isfinite(own))
            self._checksums.append(zlib.crc32(values.data))

        forget_small_pieces()
        volume.survey((piece.voxels for piece in pieces), note)
        forget_small_pieces()
        if volume.source.prove:
            volume.source.prove(*map(sum, zip(*sums, strict=True)))

    @property
    def shares(self) -> str:
        """As `dlvr ingest` says it. Only the user can tell true zeros from those that a writer left in a file."""
        voxels = math.prod(self.volume.shape)
        zeros, none = (100 if n == voxels else min(100 * n / voxels, 99.9) for n in (self._zeros, self._without_data))
        return f"{zeros:.3g}% of the voxels are zero, and {none:.3g}% have no data"

    def groups(self) -> Iterable[Sequence[int]]:
        """Of blocks that are cheap to read together."""
        return (piece.blocks for piece in self._pieces)

    def bodies(self, blocks: Set[int]) -> Iterator[tuple[Sequence[int], memoryview]]:
        """The calls that save these blocks: each one's ids and bytes."""
        for number, piece in enumerate(self._pieces if blocks else []):
            if parts := list(piece.parts(blocks)):
                values = self.read(number, piece.voxels)
                for part in parts:
                    yield part.blocks, np.ascontiguousarray(values[part.within(piece)]).data.cast("B")

    def read(self, number: int, voxels: tuple[slice, ...]) -> npt.NDArray[np.float32]:
        """The piece with this number, which has these voxels."""
        values = self.volume.read(voxels)
        if zlib.crc32(values.data) != self._checksums[number]:
            raise self._changed()
        return values

    def require_kept_parts_unchanged(self) -> None:
        """A small part of a join is read whole for its first block, which may be long before its last is sent."""
        if has_changed_piece(self.volume.source.array) or self.volume.source.has_changed():
            raise self._changed()

    def _changed(self) -> BadVolume:
        return BadVolume(f"{self.volume.name} has changed since the upload began. Load a copy that stays as it is.")


AnySnapshot = Snapshot | LeafSnapshot


def snapshot_of(volume: Volume, block: int) -> AnySnapshot:
    return LeafSnapshot(volume, tiers_of(volume, block)) if volume.source.refinement else Snapshot(volume, block)
