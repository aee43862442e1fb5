"""Zarr's arrays, with the marks that xarray adds in versions 2 and 3 of the format."""

from __future__ import annotations

import base64
import contextlib
import functools
import math
import struct
import sys
from collections.abc import Callable, Iterator, Sequence
from dataclasses import replace
from pathlib import PurePosixPath
from typing import Any

import numpy as np
import numpy.typing as npt

from ..encoding import Encoding
from ..errors import BadVolume
from ..pieces import Box, boxes, chunks_meeting
from .chunk_faces import is_cut_off
from .described import LazyArray, as_slices
from .source_reads import Reads
from .unwritten import breaks_off, has_unwritten_zeros, is_fill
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


def _hidden_chunks(array: Any) -> Sequence[int] | None:
    """The shape of the innermost, if its shards are nested or transposed, so that their index does not show them."""
    codecs, order, found = list(getattr(getattr(array, "metadata", None), "codecs", ())), np.arange(array.ndim), []
    while codecs:
        if hasattr(codec := codecs.pop(0), "chunk_shape"):
            found.append(np.array(codec.chunk_shape)[np.argsort(order)].tolist())
            codecs = list(codec.codecs)
        elif type(codec).__name__ == "TransposeCodec":
            order = order[list(codec.order)]
    return found[-1] if len(found) > bool(getattr(array, "shards", None)) else None


def _is_unwritten(array: Any, key: Any, is_data: Callable[[Any], bool]) -> bool:
    """Writers may leave out chunks of only the fill value. They then store none such, and the field ends before."""
    box, fill, values, is_stored = as_slices(key), array.fill_value or 0, _guarded(array), _finder_of_chunks(array)
    chunks = dict(chunks_meeting(box, array.chunks))
    if hidden := _hidden_chunks(array):
        parts = (is_fill(values[part], fill) for part in chunks.values())
        return any(part[inner].all() for part in parts for inner in boxes(part.shape, hidden))
    if all(map(is_stored, chunks)):
        if fill == 0:
            return has_unwritten_zeros(values, key, is_data, array.chunks)
        return is_data(fill) and breaks_off(values, box, fill)
    has_background = any(is_fill(values[chunks[index]], fill).any() for index in filter(is_stored, chunks))
    if array.fill_value is None or not has_background:
        return True
    for index in filter(is_stored, chunks):
        stored = values[tuple(slice(n * side, n * side + side) for n, side in zip(index, array.chunks, strict=True))]
        if stored.tobytes() == np.full_like(stored, fill).tobytes():  # -0.0 is not 0.
            return True
    is_field = LazyArray(array.shape, bool, lambda key: ~is_fill(values[key], fill))
    return is_cut_off(
        is_field, chunks, {index for index in chunks if not is_stored(index)}, is_masked=not is_data(fill)
    )


def may_lack_chunks(array: Any) -> bool:
    count = math.prod(-(-n // side) for n, side in zip(array.shape, array.chunks, strict=True))
    can_be_listed = count <= _MOST_CHUNKS_LISTED and not getattr(array, "shards", None)
    return bool(array.ndim >= 3 and not (can_be_listed and array.nchunks_initialized == count))


def has_lost_chunk(array: Any, box: Box) -> bool:
    """A box may lie wholly in a background that is left out, which the volume around it shows."""

    def is_data(fill: Any) -> bool:
        return bool(np.isfinite(fill)) and not ("_ARRAY_DIMENSIONS" in array.attrs and array.fill_value != 0)

    if all(map(_finder_of_chunks(array), dict(chunks_meeting(box, array.chunks)))):
        return False
    volume = [slice(0, n) if cut.stop - cut.start > 1 else cut for cut, n in zip(box, array.shape, strict=True)]
    count = math.prod(-((cut.start - cut.stop) // side) for cut, side in zip(volume, array.chunks, strict=True))
    return _is_unwritten(array, box, is_data) and (count > _MOST_CHUNKS_LISTED or _is_unwritten(array, volume, is_data))


def has_any_lost_chunk(array: Any) -> bool:
    """Of its volumes that have been begun and lack some chunks, it judges the one that lacks the fewest."""
    if array.nchunks > _MOST_CHUNKS_LISTED:
        return False
    is_stored, whole = _finder_of_chunks(array), Reads(array, [...])
    volumes = [(list(map(is_stored, dict(chunks_meeting(box, array.chunks)))), box) for box in whole.boxes()]
    partial = {sum(stored): box for stored, box in volumes if any(stored) and not all(stored)}
    return bool(partial) and has_lost_chunk(array, partial[max(partial)])


def reads_unset_memory() -> bool:
    return str(getattr(sys.modules.get("zarr"), "__version__", "")).startswith("2.")


def require_no_unset_memory(array: Any) -> None:
    """That is what zarr 2 gives for an absent chunk if there is no fill value. zarr 3 gives zeros."""
    needs_all = _has_library_2(array) and array.fill_value is None
    if needs_all and not all(any(_keys_in_library_2(array, index)) for index in np.ndindex(array.cdata_shape)):
        raise BadVolume(_NO_FILL_VALUE)


def zarr_variable(array: Any) -> Variable:
    require_no_unset_memory(array)
    return replace(_variable(array), is_unwritten=functools.partial(_is_unwritten, array))


def _encoding(array: Any) -> Encoding:
    marks = dict(array.attrs)
    if isinstance(marks.get("_FillValue"), str):  # JSON has no NaN, so xarray writes a float's bytes.
        marks["_FillValue"] = struct.unpack("<d", base64.b64decode(marks["_FillValue"]))
    # Zarr's fill value is an ordinary one, but in version 2 xarray keeps its mark for missing data there.
    marks_missing = "_ARRAY_DIMENSIONS" in marks and array.fill_value is not None
    if marks_missing and array.fill_value == 0:
        return replace(Encoding.of(marks, array.dtype), doubt=(Encoding((0,)), _ZERO_OR_NO_DATA))
    own = Encoding.of(marks, array.dtype)
    return replace(own, fill_values=(*own.fill_values, float(array.fill_value))) if marks_missing else own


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
