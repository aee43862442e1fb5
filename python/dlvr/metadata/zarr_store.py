"""Zarr's arrays, with the marks that xarray adds in versions 2 and 3 of the format."""

from __future__ import annotations

import base64
import contextlib
import functools
import itertools
import math
import struct
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import PurePosixPath
from typing import Any

import numpy as np
import numpy.typing as npt

from ..encoding import Encoding
from ..errors import BadVolume
from ..pieces import Box
from .conventions import Variable
from .described import INCOMPLETE, LazyArray, as_slices

# How much further a chunk of nothing but the fill value is looked for.
_CHUNKS_AFTER_BACKGROUND = 512

_NO_FILL_VALUE = (
    "it is incomplete: some of its chunks are absent, and it has no fill value. Copy it again, or if zarr 3 wrote it, "
    "load it with zarr 3 and --sparse."
)


def _groups_above(array: Any) -> list[Any]:
    import zarr

    groups = []
    for parent in PurePosixPath(array.path).parents:
        with contextlib.suppress(ValueError, FileNotFoundError):  # An array need not be in a group.
            groups.append(zarr.open_group(array.store, path="/".join(parent.parts), mode="r"))
    return groups


def _has_library_2(array: Any) -> bool:
    return hasattr(array, "chunk_store")


def _keys_in_library_2(array: Any, index: tuple[int, ...]) -> Iterator[str]:
    """Those under which the chunk is stored: one, or none."""
    keys = (str(PurePosixPath(array.path, separator.join(map(str, index)) or "0")) for separator in "./")
    return (key for key in keys if key in array.chunk_store)


def _chunks_in_shard(array: Any, shard: tuple[int, ...]) -> npt.NDArray[np.bool_]:
    """Which ones it has. Its index gives an offset and a length for each, with all bits set for one that is absent."""
    from zarr.abc.store import RangeByteRequest, SuffixByteRequest
    from zarr.core.sync import sync

    counts = [side // chunk for side, chunk in zip(array.shards, array.chunks, strict=True)]
    layout = array.metadata.codecs[0].to_dict()["configuration"]
    size = 16 * math.prod(counts) + 4 * sum(codec["name"] == "crc32c" for codec in layout["index_codecs"])
    place = RangeByteRequest(0, size) if layout["index_location"] == "start" else SuffixByteRequest(size)
    path = array.store_path / array.metadata.encode_chunk_key(shard)
    if (index := sync(path.get(byte_range=place))) is None:
        return np.zeros(counts, bool)
    if len(index) == size:
        is_big = any(codec.get("configuration", {}).get("endian") == "big" for codec in layout["index_codecs"])
        entries = np.frombuffer(index.to_bytes(), ">i8" if is_big else "<i8", 2 * math.prod(counts))
        offsets, lengths = entries.reshape(-1, 2).T
        end = sync(path.store.getsize(path.path)) - size * (layout["index_location"] != "start")
        if np.all((offsets == -1) | ((offsets >= 0) & (lengths > 0) & (lengths <= end - offsets))):
            return np.asarray(offsets != -1).reshape(counts)
    raise BadVolume(f"its shard {shard} is cut short or damaged. Copy it again.")


def _finder_of_chunks(array: Any) -> Callable[[tuple[int, ...]], bool]:
    chunks_in_shard = functools.cache(functools.partial(_chunks_in_shard, array))

    @functools.cache
    def is_stored(index: tuple[int, ...]) -> bool:
        if _has_library_2(array):
            return any(_keys_in_library_2(array, index))
        if array.shards:
            shard, within = np.divmod(index, np.floor_divide(array.shards, array.chunks))
            return bool(chunks_in_shard(tuple(shard.tolist()))[tuple(within)])
        from zarr.core.sync import sync

        return bool(sync((array.store_path / array.metadata.encode_chunk_key(index)).exists()))

    return is_stored


def _chunks_meeting(array: Any, box: Sequence[slice]) -> Iterator[tuple[tuple[int, ...], Box]]:
    """Each one's index, and the part of the box that it holds."""
    along = [
        [
            (n, slice(max(n * side, cut.start), min(n * side + side, cut.stop)))
            for n in range(cut.start // side, -(-cut.stop // side))
        ]
        for cut, side in zip(box, array.chunks, strict=True)
    ]
    for chunk in itertools.product(*along):
        yield tuple(n for n, _ in chunk), tuple(cut for _, cut in chunk)


def _stored_chunk(array: Any, index: tuple[int, ...]) -> bytes | None:
    if _has_library_2(array):
        return next((bytes(array.chunk_store[key]) for key in _keys_in_library_2(array, index)), None)
    from zarr.core.sync import sync

    found = sync((array.store_path / array.metadata.encode_chunk_key(index)).get())
    return None if found is None else bytes(found.to_bytes())


def _require_whole_blosc(array: Any, index: tuple[int, ...]) -> None:
    chunk = _stored_chunk(array, index)
    if chunk is not None and len(chunk) < max(int.from_bytes(chunk[12:16], "little"), 16):
        raise BadVolume(f"its chunk {index} is cut short or damaged. Copy it again.")


def _checker_of_chunks(array: Any) -> Callable[[Any], None]:
    """zarr trusts a shard's index, and Blosc a chunk's header. Neither notices that the rest is cut short."""
    compressors = [array.compressor] if _has_library_2(array) else array.compressors
    require_whole: Callable[[tuple[int, ...]], object]
    if getattr(array, "shards", None):
        require_whole = _finder_of_chunks(array)
    elif compressors and "Blosc" in type(compressors[-1]).__name__:
        require_whole = functools.cache(functools.partial(_require_whole_blosc, array))
    else:
        return lambda key: None

    def check(key: Any) -> None:
        cuts = [slice(None)] * len(array.shape) if key is ... else as_slices(key)
        box = [slice(*cut.indices(n)) for cut, n in zip(cuts, array.shape, strict=True)]
        for index, _ in _chunks_meeting(array, box):
            require_whole(index)

    return check


def _guarded(array: Any) -> LazyArray:
    check = _checker_of_chunks(array)

    def read(key: Any) -> Any:
        check(key)
        return array[key]

    return LazyArray(array.shape, array.dtype, read)


def _finder_of_lost_chunks(array: Any) -> Callable[[Any], bool]:
    """Writers may leave out chunks that hold only the fill value. They then store none such, and that background shows
    in others too.
    """
    is_stored, values = _finder_of_chunks(array), _guarded(array)

    def is_only_fill(index: tuple[int, ...]) -> bool:
        chunk = tuple(slice(n * side, n * side + side) for n, side in zip(index, array.chunks, strict=True))
        stored = values[chunk]
        return bool(stored.tobytes() == np.full_like(stored, array.fill_value).tobytes())  # -0.0 is not 0.

    def needs_every_chunk(box: list[slice], timestep: list[slice]) -> bool:
        chunks = itertools.chain(_chunks_meeting(array, box), _chunks_meeting(array, timestep))
        is_any_stored, last = False, math.inf
        for number, (index, _) in enumerate(chunks):
            if number > last:
                break
            if is_stored(index):
                cuts = zip(index, array.chunks, timestep, strict=True)
                part = tuple(slice(max(n * side, cut.start), min(n * side + side, cut.stop)) for n, side, cut in cuts)
                is_any_stored, share_of_fill = True, np.mean(values[part] == array.fill_value)
                if share_of_fill == 1 and is_only_fill(index):
                    return True
                if 0 < share_of_fill < 1:
                    last = min(last, number + _CHUNKS_AFTER_BACKGROUND)
        return is_any_stored and last == math.inf

    verdicts: dict[tuple[int | None, ...], bool] = {}

    def is_lost(key: Any) -> bool:
        if all(is_stored(index) for index, _ in _chunks_meeting(array, as_slices(key))):
            return False
        if (at := tuple(None if isinstance(cut, slice) else cut for cut in key)) not in verdicts:
            timestep = as_slices([slice(0, size) if n is None else n for n, size in zip(at, array.shape, strict=True)])
            verdicts[at] = array.fill_value is None or needs_every_chunk(as_slices(key), timestep)
        return verdicts[at]

    return is_lost


def _reads_unset_memory(array: Any) -> bool:
    """For an absent chunk. With no fill value, zarr 3 gives zeros instead, and leaves out chunks of those."""
    return _has_library_2(array) and array.fill_value is None


def checker_of_reads(array: Any, is_sparse: bool, *, is_decoded: bool) -> Callable[[Sequence[Any]], None]:
    """For an array that another library reads, and may decode. It raises what reading that box as a Volume would."""
    if array.dtype.kind not in "fiub":
        return lambda cuts: None
    require_whole, is_lost = _checker_of_chunks(array), _finder_of_lost_chunks(array)
    filling = np.full(1, array.fill_value or 0, array.dtype)
    with contextlib.suppress(BadVolume):  # The user may have mended its attributes since.
        filling = _encoding(array).decode(filling) if is_decoded else filling
    must_be_written = not is_sparse and np.isfinite(filling[0])

    def check(cuts: Sequence[Any]) -> None:
        key: list[int | slice] = []
        for axis, size in enumerate(array.shape):
            indices = np.arange(size)[cuts[axis] if axis < len(cuts) else ...]
            if not indices.size:
                return
            first, last = int(indices.min()), int(indices.max())
            is_timestep = first == last and axis < len(array.shape) - 3
            key.append(first if is_timestep else slice(first, last + 1))
        if _reads_unset_memory(array) and is_lost(key):
            raise BadVolume(_NO_FILL_VALUE)
        if must_be_written and is_lost(key):
            raise BadVolume(f"of the Zarr array {array.name}, {INCOMPLETE}")
        require_whole(key)

    return check


class CheckedArray:
    """Stands in for a Zarr array in Dask's graph."""

    def __init__(self, array: Any, is_sparse: bool) -> None:
        self._array, self._is_sparse = array, is_sparse
        self.shape, self.dtype = array.shape, array.dtype
        self._check = checker_of_reads(array, is_sparse, is_decoded=False)

    def __reduce__(self) -> tuple[Any, ...]:
        return CheckedArray, (self._array, self._is_sparse)

    def __getitem__(self, key: Any) -> Any:
        self._check(key if isinstance(key, tuple) else [key])
        return self._array[key]


def zarr_variable(array: Any) -> Variable:
    is_lost = _finder_of_lost_chunks(array)
    if _reads_unset_memory(array) and is_lost([slice(0, n) for n in array.shape]):
        raise BadVolume(_NO_FILL_VALUE)
    return replace(_variable(array), is_unwritten=is_lost, filling=0 if array.fill_value is None else array.fill_value)


def _encoding(array: Any) -> Encoding:
    marks = dict(array.attrs)
    if isinstance(marks.get("_FillValue"), str):  # JSON has no NaN, so xarray writes a float's bytes.
        marks["_FillValue"] = struct.unpack("<d", base64.b64decode(marks["_FillValue"]))
    # Zarr's fill value is an ordinary one, but in version 2 xarray keeps its mark for missing data there.
    marks_missing = "_ARRAY_DIMENSIONS" in marks and array.fill_value is not None
    return Encoding.of(marks, array.dtype, [array.fill_value] if marks_missing else [])


def _variable(array: Any) -> Variable:
    import zarr

    groups, attributes = _groups_above(array), dict(array.attrs)
    names = getattr(getattr(array, "metadata", None), "dimension_names", None) or attributes.get("_ARRAY_DIMENSIONS")
    dimensions = [name or "" for name in names or [""] * len(array.shape)]

    def find(name: str, skipped: int = 0) -> Variable | None:
        others = (group[name] for group in groups[skipped:] if name in group)
        return next((_variable(other) for other in others if isinstance(other, zarr.Array)), None)

    encoding = functools.partial(_encoding, array)
    above = [dict(group.attrs) for group in groups]
    variable = Variable(_guarded(array), array.path.rpartition("/")[2], dimensions, attributes, encoding, find, above)
    return replace(variable, find_above=lambda name: find(name, 1), group=array.path.rpartition("/")[0])
