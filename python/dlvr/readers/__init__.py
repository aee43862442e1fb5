"""Opens volume files, each format through its usual library, which is imported only when it is needed."""

from __future__ import annotations

import contextlib
import os
import re
import sys
import weakref
from collections.abc import Callable, Iterator, Mapping
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

from ..errors import BadVolume
from ..metadata import Described, Sliceable, classic_netcdf, described
from ..volume import Volume, require_order
from .arrays import (
    OTHER_FORMATS,
    is_hdf5,
    is_hdf5_mesh,
    is_zarr,
    read_hdf5,
    read_netcdf,
    read_npy,
    read_zarr,
    read_zipped_zarr,
)
from .bov import read_bov
from .fits_cubes import UNPACKERS, read_fits
from .nrrd_grids import read_nrrd
from .reopening import FileArray
from .vtk_grids import read_legacy_vtk
from .vtk_pieces import read_xml_vtk
from .yt_opening import kind_of

# Gives a file's arrays by name.
_Reader = Callable[[Path], Mapping[str, Sliceable | Described]]

_MOST_ARRAYS_LISTED = 60

_BY_FIRST_BYTES: dict[tuple[bytes, ...], _Reader] = {
    (b"\x93NUMPY",): read_npy,
    (b"SIMPLE  =", *UNPACKERS): read_fits,
    classic_netcdf.MAGIC: read_netcdf,
    (b"PK\x03\x04",): read_zipped_zarr,
    (b"NRRD",): read_nrrd,
    (b"# vtk",): read_legacy_vtk,
}


def _known_reader(path: Path, wanted: str | None) -> _Reader | None:
    if path.is_dir():
        return read_zarr
    with path.open("rb") as file:
        start = file.read(4096)
    if not start:
        raise BadVolume("it is empty. Copy it again.")
    if reader := next((reader for magic, reader in _BY_FIRST_BYTES.items() if start.startswith(magic)), None):
        return reader
    if b"<VTKFile" in start:
        return read_xml_vtk
    if b"\0" not in start and (path.suffix.lower() == ".bov" or re.search(rb"(?i)DATA.FORMAT\s*:", start)):
        return read_bov
    return partial(read_hdf5, wanted=wanted) if is_hdf5(path) else None


def _reader_of(path: Path, wanted: str | None) -> _Reader:
    if reader := _known_reader(path, wanted):
        return reader
    raise BadVolume(
        "it is not Zarr, FITS, NetCDF, NRRD, VTK, HDF5, .npy or a BOV header in UTF-8. For raw values, use "
        f"`dlvr ingest` with --shape NX,NY,NZ and --type. {OTHER_FORMATS}"
    )


def is_mesh(path: Path) -> bool:
    """Whether it is the output of a simulation code, which only yt reads. If it is damaged, opening it will say so."""
    try:
        reader = _known_reader(path, None)
        if isinstance(reader, partial):
            return is_hdf5_mesh(path)
        if reader and (reader is not read_zarr or is_zarr(path)):
            return False
        if (path / "Header").is_file():  # AMReX's, even if yt is missing.
            return True
        import yt

        yt.mylog.disabled = True
        try:
            return kind_of(str(path)) is not None
        finally:
            yt.mylog.disabled = False
    except Exception:  # Each library has errors of its own.
        return False


def _choose(arrays: Mapping[str, Sliceable | Described], wanted: str | None) -> Sliceable | Described:
    """A full path, or the last part of one, names an array. No name is enough if only one can be a volume."""
    if wanted and wanted.lstrip("/") in arrays:
        return arrays[wanted.lstrip("/")]
    volumes = {name: array for name, array in arrays.items() if len(array.shape) >= 3}
    matches = [array for name, array in volumes.items() if not wanted or name.endswith(f"/{wanted}")]
    if len({id(array) for array in matches}) == 1:
        return matches[0]
    if not volumes:
        raise BadVolume(f"it holds no array with three axes. {OTHER_FORMATS}")
    listing = [f"\n  {name}  {tuple(array.shape)}" for name, array in volumes.items()]
    raise BadVolume(
        (f"{wanted!r} is not the name of just one array; " if wanted else "")
        + f"choose one of its {len(volumes)} arrays with --array NAME:{''.join(listing[:_MOST_ARRAYS_LISTED])}"
    )


def _open_array(wanted: str | None, order: str | None, path: Path) -> Described:
    reader = _reader_of(path, wanted)
    array: Any = _choose(reader(path), wanted)
    found = described(array, order)
    if reader is read_netcdf:
        weakref.finalize(found, array.group().close)
    return found


@contextlib.contextmanager
def opened(path: str | os.PathLike[str], array: str | None, order: str | None) -> Iterator[Described]:
    """Whatever goes wrong within is a BadVolume that names the file."""
    try:
        require_order(order)
        yield replace(FileArray(Path(path), partial(_open_array, array, order)).described(), path=str(path))
    except ImportError as error:
        raise BadVolume(
            f"{path}: reading it needs a library ({error}). Install that for {sys.executable}, with pip or from the "
            "system's packages. pip knows nrrd as pynrrd, and vtkmodules as vtk."
        ) from error
    except Exception as error:  # Each library has errors of its own for a damaged file.
        raise BadVolume(f"{path}: {error}") from error


def open_volume(path: str | os.PathLike[str], array: str | None = None, **options: Any) -> Volume:
    """One array of a Zarr, FITS, NetCDF, NRRD, VTK, HDF5, BOV or .npy file, to upload.

    `options` are those of Volume, such as at, axes and spacing. Raises BadVolume, which lists the arrays if the choice
    is unclear.
    """
    with opened(path, array, options.get("axes")) as found:
        return Volume(found, **options)


def open_timesteps(path: str | os.PathLike[str], array: str | None = None, **options: Any) -> list[Volume]:
    """The same for each index along the array's axis of time."""
    with opened(path, array, options.get("axes")) as found:
        return [Volume(found, at=at, **options) for at in range(found.shape[found.time_axis()])]
