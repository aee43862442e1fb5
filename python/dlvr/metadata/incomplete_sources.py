"""Judges an array of xarray or Dask by the stores and files behind it, since arithmetic can hide a gap altogether."""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np

from ..errors import BadVolume
from .classic_netcdf import has_hole
from .described import as_slices, computed
from .hdf5 import lacks_storage
from .lost_chunks import in_flat_cubes
from .source_files import has_operand_in_memory, readers_of_stores, stores_behind, variables_behind, variables_in
from .source_reads import Reads, watching
from .unwritten import pieces_in
from .zarr_store import has_any_lost_chunk, has_lost_chunk, may_lack_chunks, reads_unset_memory

_INCOMPLETE = (
    "it may be incomplete: part of {} was never written, or not copied. Use dlvr.open_volume, or if all that this "
    "array needs is there, dlvr.Volume(array, sparse=True)."
)
_OUT_OF_REACH = (
    "it may be incomplete: it was read from a store with no fill value, where zarr 2 gives stale memory for a lost "
    "chunk. Leave it unloaded, so that the store can be checked, or give dlvr.Volume(array, sparse=True)."
)


def has_unfilled_gap(path: Path, name: str, box: list[slice] | None = None) -> bool:
    """Whether a NetCDF variable lacks storage, and was not filled. A name with no slash is looked for in any group."""
    with contextlib.suppress(ImportError, OSError), variables_in(path) as variables:  # Or its values must tell.
        for number, (its_name, stored, _) in enumerate(variables):
            if name not in (its_name, stored.name) or stored.ndim < 2 or not stored.size:
                continue
            part, is_hdf5 = box or [slice(0, n) for n in stored.shape], hasattr(stored, "attrs")
            if lacks_storage(path, stored, part) if is_hdf5 else has_hole(path, number, stored, part):
                return True
    return False


@functools.lru_cache(maxsize=65536)
def _has_any_gap(path: Path, name: str, modified_ns: int, blocks: int) -> bool:
    return has_unfilled_gap(path, name)


def _may_hold_unset_memory(array: Any) -> bool:
    marks = getattr(array, "encoding", {})
    if "compressor" not in marks or "_FillValue" in marks | array.attrs:
        return False
    return next(stores_behind(getattr(array, "variable", array)), None) is None and reads_unset_memory()


def refuse_incomplete_source(array: Any, key: Any, is_data: Callable[[Any], bool]) -> bool:
    """A FinderOfUnwritten that raises BadVolume itself, so as to name the source."""
    if _may_hold_unset_memory(array):
        raise BadVolume(_OUT_OF_REACH)
    variables = [
        (path, name, list(map(Reads, readers)))
        for (path, name), readers in variables_behind(array).items()
        if _has_any_gap(path, name, (status := path.stat()).st_mtime_ns, status.st_size)
    ]
    stores = {Reads(reader): store for reader, store in readers_of_stores(array) if may_lack_chunks(store)}
    if not variables and not stores:
        return False
    is_gap_named = False
    with watching([*stores, *(reads for *_, some in variables for reads in some)]):
        for piece in pieces_in(computed(array), as_slices(key)):
            flat = np.unique(piece[in_flat_cubes(piece)])
            is_gap_named |= bool(len(flat) == 1 and np.isfinite(flat[0]) and not is_data(flat[0]))
    has_unseen_reads = has_operand_in_memory(array)
    for path, name, some in variables:  # No value can clear it: an absent chunk reads as stale memory.
        gaps = (has_unfilled_gap(path, name, list(box)) for reads in some for box in reads.boxes())
        if has_unseen_reads or not some or any(gaps):
            raise BadVolume(_INCOMPLETE.format(f"{name} in {path}"))
    gaps = (has_lost_chunk(store, box) for reads, store in stores.items() for box in reads.boxes())
    if not is_gap_named and (any(gaps) or (has_unseen_reads and any(map(has_any_lost_chunk, stores.values())))):
        raise BadVolume(_INCOMPLETE.format("its Zarr store"))
    return False
