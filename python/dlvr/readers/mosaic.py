"""The one joiner: makes an array of pieces that cover it, whether they are files of ranks or listed in a file."""

from __future__ import annotations

import math
import weakref
from collections.abc import Iterator, Sequence
from dataclasses import replace
from typing import Any

import numpy as np
import numpy.typing as npt

from ..errors import BadVolume
from ..metadata import Described
from ..volume import as_numpy
from .reopening import FileArray

# A row for each piece, and a column for each of the arrays' axes.
Table = npt.NDArray[np.int64]

GHOSTS = "If each has ghost cells, give their number with --ghost-cells, or ghost_cells=."

_SMALL_PIECE_BYTES, _SMALL_PIECES_KEPT = 2 << 20, 128
_ROUNDING, _ROUNDING_OF_FLOAT32 = 1e-12, 5e-7  # Two ranks may compute a point that they share in another order.

_kept: weakref.WeakKeyDictionary[FileArray, Any] = weakref.WeakKeyDictionary()  # The oldest first.


def forget_small_pieces() -> None:
    """For a reading that is to show changes. No stamp shows those to a store's chunks, or to a mapped file."""
    _kept.clear()


def _all_of(array: FileArray) -> Any:
    return as_numpy(array[tuple(slice(0, size) for size in array.shape)])


def _read(array: Any, key: Any) -> Any:
    """Many boxes meet each piece, and a small file takes longer to open than to read."""
    is_small = math.prod(array.shape) * np.dtype(array.dtype).itemsize <= _SMALL_PIECE_BYTES
    if not (is_small and isinstance(array, FileArray)):
        return as_numpy(array[key])
    if (whole := _kept.get(array)) is None:
        whole = _kept[array] = _all_of(array).copy()
        for old in filter(None, (each() for each in _kept.keyrefs()[:-_SMALL_PIECES_KEPT])):
            _kept.pop(old, None)
    array.require_unchanged()
    return whole[key]


class _Mosaic:
    """A cell has its owner's value. Several may own it if they agree, as those that share their outer points do."""

    def __init__(self, pieces: Sequence[Described], lows: Table, highs: Table, margin: Any) -> None:
        self._pieces, self._lows, self._highs, self._margin = pieces, lows, highs, margin
        self.shape, self.dtype = tuple(highs.max(axis=0).tolist()), pieces[0].array.dtype
        self._rounding = _ROUNDING_OF_FLOAT32 if np.dtype(self.dtype).name == "float32" else _ROUNDING

    def __getitem__(self, key: Any) -> Any:
        values = np.ma.zeros([cut.stop - cut.start for cut in key if isinstance(cut, slice)], self.dtype)
        values.mask = False
        is_owned, decode = np.zeros(values.shape, bool), self._pieces[0].encoding.decode
        for piece, own, place in self._meeting(key):
            stored, taken = _read(piece.array, own), is_owned[place]
            owns = np.True_ if piece.ghosts is None else ~piece.ghosts[own]
            if taken.any():
                ours, theirs = (np.asarray(decode(it[taken & owns]), "f8") for it in (stored, values[place]))
                if not np.allclose(ours, theirs, rtol=self._rounding, atol=0, equal_nan=True):
                    raise BadVolume(f"{piece.name} overlaps another part, and has other values there. {GHOSTS}")
                values[place][~taken] = stored[~taken]
            else:
                values[place] = stored
            is_owned[place] |= owns
        return values if values.mask.any() else values.data

    def has_changed(self) -> bool:
        arrays = (piece.array for piece in self._pieces if isinstance(piece.array, FileArray))
        return any((kept := _kept.get(it)) is not None and kept.tobytes() != _all_of(it).tobytes() for it in arrays)

    def find_gap(self, key: Any) -> str:
        gaps = ((piece.name, piece.find_gap(own)) for piece, own, _ in self._meeting(key))
        return next((f"That part is in {name}. {gap}" for name, gap in gaps if gap), "")

    def _meeting(self, key: Any) -> Iterator[tuple[Described, Any, Any]]:
        """Each piece that has some of self[key], with the key of that in the piece and in the result."""
        is_kept = np.array([isinstance(cut, slice) for cut in key])
        start, stop = np.transpose([(cut.start, cut.stop) if isinstance(cut, slice) else (cut, cut + 1) for cut in key])
        lows, highs = np.maximum(self._lows, start), np.minimum(self._highs, stop)
        for n in np.flatnonzero(np.all(lows < highs, axis=1)):
            cuts = map(slice, *(np.array([lows[n], highs[n]]) - self._lows[n] + self._margin).tolist())
            own = tuple(cut if kept else cut.start for cut, kept in zip(cuts, is_kept, strict=True))
            yield self._pieces[n], own, tuple(map(slice, (lows[n] - start)[is_kept], (highs[n] - start)[is_kept]))


def has_changed_piece(array: Any) -> bool:
    """Whether it is joined, and a small piece that is kept in memory is no longer what its file holds."""
    return isinstance(array, _Mosaic) and array.has_changed()


def _require_no_gap(pieces: Sequence[Described], lows: Table, highs: Table) -> None:
    faces = [np.union1d(lows[:, n], highs[:, n]) for n in range(3)]
    is_filled = np.zeros([len(each) - 1 for each in faces], bool)
    for low, high in zip(lows, highs, strict=True):
        is_filled[tuple(slice(*np.searchsorted(faces[n], [low[n], high[n]])) for n in range(3))] = True
    if len(gaps := np.argwhere(~is_filled)):
        z, y, x = (faces[n][gaps[0, n]] for n in range(3))
        raise BadVolume(
            f"none of the {len(pieces)} parts beside {pieces[0].name} has the cell {x}, {y}, {z}. A file is missing, "
            "or the axes, ranks, offsets or ghost cells are not as given."
        )


def joined(pieces: Sequence[Described], lows: Table, zyx: Sequence[int] = (0, 1, 2), margin: Any = 0) -> Described:
    """With all that the first piece says. `lows` are their first cells, once a `margin` is cut off each side.

    Where they leave a gap it raises BadVolume, and so does reading where they conflict.
    """
    lows = lows - lows.min(axis=0)
    highs = lows + np.array([piece.shape for piece in pieces]) - 2 * margin
    _require_no_gap(pieces, lows[:, list(zyx)], highs[:, list(zyx)])
    mosaic = _Mosaic(pieces, lows, highs, margin)
    whole = replace(pieces[0], array=mosaic, find_gap=mosaic.find_gap, raw_offset=None, ghosts=None)
    cells = int((highs - lows).prod(axis=1).sum())
    whole.has_overlaps = cells > math.prod(mosaic.shape) or any(piece.has_overlaps for piece in pieces)
    return whole
