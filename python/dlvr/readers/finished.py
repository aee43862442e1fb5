"""Tells whether a simulation has finished writing an output. yt reads what is absent as zeros."""

from __future__ import annotations

from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import numpy as np

from ..errors import Unreadable
from ..metadata import Described
from ..metadata.hdf5 import hdf5_gap
from ..metadata.holes import hole_between
from ..metadata.surroundings import is_bare_dimension
from .outputs import files_of, stamp_of_files
from .ramses_records import is_cut_short

_HDF5_MAGIC = b"\x89HDF\r\n\x1a\n"
_VALUES_AT_ONCE = 1 << 22
_LEAST_UNWRITTEN = 16  # Values in a row. Any stretch of twice as many is found.


def _is_hdf5(path: Path) -> bool:
    with path.open("rb") as file:
        return file.read(len(_HDF5_MAGIC)) == _HDF5_MAGIC


def _arrays_in(path: Path, is_wanted: Callable[[Any], bool]) -> Iterator[Any]:
    """An output of Enzo can have millions, so they are chosen by their bare handles."""
    import h5py

    with h5py.File(path, "r") as file:
        names: list[bytes] = []
        file.id.links.visit(names.append)
        for name in names:
            try:
                handle = h5py.h5o.open(file.id, name)
            except KeyError:  # A link that leads nowhere. If yt needs it, yt says so.
                continue
            if isinstance(handle, h5py.h5d.DatasetID) and is_wanted(handle) and (array := h5py.Dataset(handle)).size:
                yield array


def _gap_in(path: Path) -> str:
    if is_cut_short(path):
        return "A file is cut short."
    with path.open("rb") as file:
        hole = hole_between(file.fileno(), 0, path.stat().st_size)
    if not _is_hdf5(path):
        return hole
    for array in _arrays_in(path, lambda handle: bool(hole) or handle.get_offset() is None):
        has_values = array.ndim and not is_bare_dimension(array) and not (array.size == 1 and array.attrs)
        if has_values and (gap := hdf5_gap(array, [slice(0, n) for n in array.shape])):
            return f"That is {array.name}. {gap}"
    return ""


def gap_in(files: Iterable[Path]) -> str:
    """As a GapFinder says it."""
    return next((f"{gap} See {path}." for path in files if path.is_file() and (gap := _gap_in(path))), "")


def require_finished(files: Iterable[Path]) -> None:
    if gap := gap_in(files):
        raise Unreadable(
            f"it is incomplete: part of it was never written, or not copied. {gap} If it is meant to be so, give "
            "--sparse, or sparse=True."
        )


def further_files(dataset: Any) -> list[Path]:
    """Those of a parallel code's ranks, which only its index leads to."""
    parts = [*getattr(dataset.index, "grids", ()), *getattr(dataset.index, "data_files", ())]
    names = {name for part in parts if isinstance(name := getattr(part, "filename", None), str)}
    known = {file.resolve() for file in files_of(dataset)}
    return sorted(path for path in {Path(name).resolve() for name in names} - known if path.is_file())


def _absent_parts(dataset: Any) -> str:
    """A snapshot of particles says how many files it has, but yt reads those that it finds."""
    if not (parts := getattr(dataset.index, "data_files", ())):
        return ""
    header = dataset.parameters
    stated, found = header.get("NumFilesPerSnapshot", header.get("NumFiles", 0)), len({it.filename for it in parts})
    if found >= np.max(stated):
        return ""
    total = np.sum(header.get("NumPart_Total", header.get("Nall", np.inf)), dtype=float)
    total += 2**32 * np.sum(header.get("NumPart_Total_HighWord", 0), dtype=float)
    is_joined = sum(sum(it.total_particles.values()) for it in parts) >= total
    return "" if is_joined else f"Its header says that it has {np.max(stated)} files, and yt finds {found}."


def watch(found: Described, dataset: Any) -> None:
    """Has a volume that is read from this dataset of yt's checked as one from a plain file is."""
    stamp = stamp_of_files(files := [*files_of(dataset), *further_files(dataset)])
    found.find_gap = lambda _: _absent_parts(dataset) or gap_in(files)
    found.has_changed = lambda: not all(map(Path.exists, files)) or stamp_of_files(files) != stamp


def may_be_unfinished(output: str) -> bool:
    """HDF5 can fill an array before it is written, so a stretch of that filling may be a writer's pause."""
    for path in filter(_is_hdf5, filter(Path.is_file, files_of(output))):
        for array in _arrays_in(path, lambda handle: handle.dtype.kind == "f" and handle.rank > 0):
            for key in _pieces_of(array.shape):
                values = array[key].ravel()
                rows = values[: values.size - values.size % _LEAST_UNWRITTEN].reshape(-1, _LEAST_UNWRITTEN)
                if ((rows == 0) | (rows == array.fillvalue) | np.isnan(rows)).all(axis=1).any():
                    return True
    return False


def _pieces_of(shape: tuple[int, ...]) -> Iterator[tuple[int | slice, ...]]:
    axis = next(n for n in range(len(shape)) if np.prod(shape[n + 1 :]) <= _VALUES_AT_ONCE)
    step = _VALUES_AT_ONCE // int(np.prod(shape[axis + 1 :]))
    for outer in np.ndindex(shape[:axis]):
        for start in range(0, shape[axis], step):
            yield (*outer, slice(start, start + step))
