"""Opens volume files, each format through its usual library, which is imported only when it is needed."""

from __future__ import annotations

import os
from pathlib import Path

from ..errors import BadVolume
from ..volume import Volume
from .arrays import read_fits, read_hdf5, read_netcdf, read_npy, read_nrrd, read_zarr
from .found import Found, Reader
from .vtk_grids import read_vtk

_MOST_ARRAYS_LISTED = 60

_BY_FIRST_BYTES: dict[bytes, Reader] = {
    b"\x93NUMPY": read_npy,
    b"SIMPLE  =": read_fits,
    b"CDF": read_netcdf,
    b"NRRD": read_nrrd,
    b"# vtk": read_vtk,
}
_BY_SUFFIX: dict[str, Reader] = {
    ".fits.gz": read_fits,
    ".nc": read_netcdf,
    ".nc4": read_netcdf,
    ".vti": read_vtk,
    ".vtr": read_vtk,
    ".pvti": read_vtk,
    ".pvtr": read_vtk,
}


def _reader_of(path: Path) -> Reader:
    if path.is_dir():
        return read_zarr
    with path.open("rb") as file:
        start = file.read(16)
    readers = [reader for magic, reader in _BY_FIRST_BYTES.items() if start.startswith(magic)]
    readers += [reader for suffix, reader in _BY_SUFFIX.items() if path.name.lower().endswith(suffix)]
    readers += [read_hdf5] * start.startswith(b"\x89HDF")
    if not readers:
        raise BadVolume("it is not Zarr, FITS, NetCDF, NRRD, VTK, HDF5 or .npy. For raw and BOV, use `dlvr ingest`.")
    return readers[0]


def _choose(arrays: dict[str, Found], wanted: str | None) -> Found:
    """A full path, or the last part of one, names an array. No name is enough if only one can be a volume."""
    if wanted and wanted.lstrip("/") in arrays:
        return arrays[wanted.lstrip("/")]
    volumes = {name: found for name, found in arrays.items() if len(found.array.shape) >= 3}
    matches = [found for name, found in volumes.items() if not wanted or name.endswith(f"/{wanted}")]
    if len(matches) == 1:
        return matches[0]
    if not volumes:
        raise BadVolume("it holds no array with three axes")
    listing = [f"\n  {name}  {tuple(found.array.shape)}" for name, found in volumes.items()]
    raise BadVolume(
        (f"{wanted!r} is not the name of just one array; " if wanted else "")
        + f"choose one of its {len(volumes)} arrays with --array NAME:{''.join(listing[:_MOST_ARRAYS_LISTED])}"
    )


def open_volume(path: str | os.PathLike[str], array: str | None = None, *, at: int | None = None) -> Volume:
    """One array of a Zarr, FITS, NetCDF, NRRD, VTK, HDF5 or .npy file, to upload.

    `at` takes one index along a first axis, of time. Raises BadVolume, which lists the arrays if the choice is unclear.
    """
    try:
        found = _choose(_reader_of(Path(path))(Path(path)), array)
        return Volume(found.array, at=at, **found.facts)
    except ImportError as error:
        raise BadVolume(
            f"{path}: reading it needs a library ({error}). `pip install 'dlvr[files]'` adds it."
        ) from error
    except Exception as error:  # Each library has errors of its own for a damaged file.
        raise BadVolume(f"{path}: {error}") from error
