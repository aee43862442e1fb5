"""Zarr's arrays, with the marks that xarray adds in versions 2 and 3 of the format."""

from __future__ import annotations

import base64
import contextlib
import copy
import functools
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
from ..pieces import chunks_meeting
from .described import LazyArray, as_slices
from .variable import Variable

_MOST_CHUNKS_LISTED = 65536  # A small slice of a huge archive must not wait for a list of all the rest.

_ZERO_OR_NO_DATA = (
    "its fill value is 0, which is Zarr's default, but which xarray takes for no data. If its zeros mean no data, give "
    "--fill 0, and if they are values, --fill nan (or fill_values=)."
)
_NO_FILL_VALUE = (
    "it is incomplete: some of its chunks are absent, and it has no fill value. Copy it again, or if zarr 3 wrote it, "
    "load it with zarr 3 and --sparse."
)


def group_at(store: Any, path: str) -> Any:
    """zarr 3 prefers consolidated metadata, which is a copy that later writers leave as it was."""
    import zarr

    is_local = type(store).__name__ == "LocalStore"  # Not every other store can be listed without it.
    return zarr.open_group(store, path=path, mode="r", **({"use_consolidated": False} if is_local else {}))


def _groups_above(array: Any) -> list[Any]:
    groups = []
    for parent in PurePosixPath(array.path).parents:
        with contextlib.suppress(ValueError, FileNotFoundError):  # An array need not be in a group.
            groups.append(group_at(array.store, "/".join(parent.parts)))
    return groups


def _has_library_2(array: Any) -> bool:
    return hasattr(array, "chunk_store")


def _keys_in_library_2(array: Any, index: tuple[int, ...]) -> Iterator[str]:
    """Those under which the chunk is stored: one, or none."""
    if (key := array._chunk_key(index or (0,))) in array.chunk_store:
        yield key
    elif str(PurePosixPath(array.path, "/".join(map(str, index)))) in array.chunk_store:
        raise BadVolume('its chunks lie in nested folders, so add "dimension_separator": "/" to its .zarray')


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


def _guarded(array: Any) -> LazyArray:
    """zarr trusts a shard's index, and Blosc a chunk's header. Neither notices that the rest is cut short."""
    if _has_library_2(array) and array.fill_value is None and array.dtype.kind in "fiu":
        array = copy.copy(array)
        array._fill_value = 0  # As in zarr 3, which leaves out a chunk of times or coordinates that is 0.
    compressors = [array.compressor] if _has_library_2(array) else array.compressors
    require_whole: Callable[[tuple[int, ...]], object]
    if getattr(array, "shards", None):
        require_whole = _finder_of_chunks(array)
    elif compressors and "Blosc" in type(compressors[-1]).__name__:
        require_whole = functools.cache(functools.partial(_require_whole_blosc, array))
    else:
        return LazyArray(array.shape, array.dtype, array.__getitem__)

    def read(key: Any) -> Any:
        cuts = [slice(None)] * len(array.shape) if key is ... else as_slices(key)
        box = [slice(*cut.indices(n)) for cut, n in zip(cuts, array.shape, strict=True)]
        for index, _ in chunks_meeting(box, array.chunks):
            require_whole(index)
        return array[key]

    return LazyArray(array.shape, array.dtype, read)


def _has_hidden_chunks(array: Any) -> bool:
    """Whether its shards are nested or transposed, so that their index does not show the innermost."""
    codecs, depth = list(getattr(getattr(array, "metadata", None), "codecs", ())), 0
    while codecs:
        if hasattr(codec := codecs.pop(0), "chunk_shape"):
            codecs, depth = list(codec.codecs), depth + 1
    return depth > bool(getattr(array, "shards", None))


def _finder_of_hidden_chunks(array: Any) -> Callable[[Sequence[slice]], bool]:
    """Only what is absent reads otherwise under another fill value."""
    import zarr

    metadata = replace(array.metadata, fill_value=array.dtype.type(not array.fill_value))
    refilled = zarr.Array(zarr.AsyncArray(metadata, array.store_path))
    return lambda part: bool(array[part].tobytes() == refilled[part].tobytes())


def zarr_gap(array: Any, key: Any) -> str:
    is_stored = _finder_of_chunks(array)
    is_stored_within = _finder_of_hidden_chunks(array) if _has_hidden_chunks(array) else lambda part: True
    for index, part in chunks_meeting(as_slices(key), array.chunks):
        if not (is_stored(index) and is_stored_within(part)):
            return (
                f"Its chunk {index} is absent, and would read as the fill value, {array.fill_value or 0}. zarr 3 by "
                "itself leaves out the chunks that hold only that value."
            )
    return ""


def may_lack_chunks(array: Any) -> bool:
    count = math.prod(-(-n // side) for n, side in zip(array.shape, array.chunks, strict=True))
    can_be_listed = (
        count <= _MOST_CHUNKS_LISTED and not getattr(array, "shards", None) and not _has_hidden_chunks(array)
    )
    return not (can_be_listed and array.nchunks_initialized == count)


def require_no_unset_memory(array: Any) -> None:
    """That is what zarr 2 gives for an absent chunk if there is no fill value. zarr 3 gives zeros."""
    needs_all = _has_library_2(array) and array.fill_value is None
    if needs_all and not all(any(_keys_in_library_2(array, index)) for index in np.ndindex(array.cdata_shape)):
        raise BadVolume(_NO_FILL_VALUE)


def zarr_variable(array: Any) -> Variable:
    require_no_unset_memory(array)
    return replace(_variable(array), find_gap=functools.partial(zarr_gap, array))


def _encoding(array: Any) -> Encoding:
    marks = dict(array.attrs)
    if isinstance(marks.get("_FillValue"), str):  # JSON has no NaN, so xarray writes a float's bytes.
        marks["_FillValue"] = struct.unpack("<d", base64.b64decode(marks["_FillValue"]))
    # Zarr's fill value is an ordinary one, but in version 2 xarray keeps its mark for missing data there.
    marks_missing = "_ARRAY_DIMENSIONS" in marks and array.fill_value is not None
    if marks_missing and array.fill_value == 0:
        return replace(Encoding.of(marks, array.dtype), doubt=(Encoding((0,)), _ZERO_OR_NO_DATA))
    own = Encoding.of(marks, array.dtype)
    if marks_missing:
        return replace(own, fill_values=(*own.fill_values, float(array.fill_value)))
    return own.with_filling(float(array.fill_value or 0))


def _variable(array: Any) -> Variable:
    import zarr

    groups, attributes = _groups_above(array), dict(array.attrs)
    names = getattr(getattr(array, "metadata", None), "dimension_names", None) or attributes.get("_ARRAY_DIMENSIONS")
    dimensions = [name or "" for name in names or [""] * len(array.shape)]

    def find(name: str, skipped: int) -> Variable | None:
        others = (group[name] for group in groups[skipped:] if name in group)
        return next((_variable(other) for other in others if isinstance(other, zarr.Array)), None)

    encoding = functools.partial(_encoding, array)
    above = [dict(group.attrs) for group in groups]
    variable = Variable(_guarded(array), array.path.rpartition("/")[2], dimensions, attributes, encoding, find, above)
    return replace(variable, root=groups[-1] if groups else None, group=array.path.rpartition("/")[0])
