"""The formats whose libraries give arrays that `metadata` knows how to ask."""

from __future__ import annotations

import zipfile
from collections.abc import Iterator
from pathlib import Path, PurePosixPath
from typing import Any

import numpy as np

from ..errors import BadVolume
from ..metadata import classic_netcdf
from ..metadata.described import Described, LazyArray
from ..metadata.hdf5 import ConstantRecord, LinkedArray, require_no_mesh_blocks
from ..metadata.zarr_store import group_at
from .raw_array import RawArray
from .vtk_grids import read_hdf5_vtk

OTHER_FORMATS = (
    "If yt reads it, install yt and give --refined, or upload dlvr.from_yt(yt.load(FILE), FIELD) from Python. Any "
    "other library's array can be uploaded there too."
)
# What the files of Athena++, FLASH, Chombo, GAMER, Parthenon and the gridded data format have at their top.
_MESH_MARKS = "LogicalLocations", "bounding box", "Chombo_global", "Info/KeyInfo", "gridded_data_format"

_ZARR_METADATA = "zarr.json", ".zarray", ".zgroup"

# Blocks are read with margins, so most chunks are wanted several times. The cache is filled only as it is used.
_CHUNK_CACHE = {"rdcc_nbytes": 1 << 30, "rdcc_nslots": 100_003, "rdcc_w0": 0}


def read_npy(path: Path) -> dict[str, Any]:
    array = np.load(path, mmap_mode="r")
    if path.stat().st_size > array.offset + array.nbytes:
        raise BadVolume("more follows its array. Save each array to a file of its own.")
    stored = RawArray(path, array.offset, array.shape, array.dtype, not array.flags.c_contiguous)
    return {"": Described(stored, find_gap=stored.find_gap)}


def is_hdf5(path: Path) -> bool:
    import h5py

    return bool(h5py.is_hdf5(path))


def is_hdf5_mesh(path: Path) -> bool:
    import h5py

    with h5py.File(path, "r") as file:
        return any(mark in file for mark in _MESH_MARKS)


def is_zarr(path: Path) -> bool:
    return any((path / name).exists() for name in _ZARR_METADATA)


def _broken_link(name: str) -> Described:
    """It may have been meant to lead to a volume, so no other array is taken in its place."""

    def fail(key: Any) -> None:
        raise BadVolume(f"{name} is a link to a file or an array that is not there, or that a newer HDF5 wrote")

    return Described(LazyArray((1, 1, 1), np.dtype("f4"), fail))


def _is_constant_record(group: Any) -> bool:
    return "value" in group.attrs and "shape" in group.attrs and "openPMD" in group.file.attrs


def _hdf5_array(file: Any, name: str) -> Any:
    import h5py

    found = file.get(name)
    if found is None and file.get(name, getlink=True) is not None:
        return _broken_link(name)
    if isinstance(found, h5py.Group) and _is_constant_record(found):
        return ConstantRecord(found)
    return found if isinstance(found, h5py.Dataset) and found.shape else None


def _with_its_links(file: Any, name: str, array: Any) -> Any:
    """h5py knows only the groups around an external link's target, and only those around a soft link itself."""
    import h5py

    if isinstance(array, Described | ConstantRecord):
        return array
    places = list((path := PurePosixPath("/", name)).parents)
    if isinstance(link := file.get(name, getlink=True), h5py.SoftLink):
        places[-1:] = (path.parent / link.path).parents
    elif array.file == file:
        return array
    return LinkedArray(array, [file[str(place)] for place in places])


def _hdf5_names(group: Any, prefix: str, seen: set[Any]) -> Iterator[str]:
    """Goes into each group once. h5py's own visit passes over links."""
    import h5py

    for name in group:
        found = group.get(name)
        if not isinstance(found, h5py.Group) or _is_constant_record(found):
            yield prefix + name
        elif found.id not in seen:
            seen.add(found.id)
            yield from _hdf5_names(found, f"{prefix}{name}/", seen)


def read_hdf5(path: Path, wanted: str | None = None) -> dict[str, Any]:
    """NetCDF-4 too. An array with several names is the same object under each."""
    import h5py

    try:
        file = h5py.File(path, "r", **_CHUNK_CACHE)
    except OSError as error:
        raise BadVolume(f"{error}. Copy it again, or wait until its writer has closed it.") from error
    if "VTKHDF" in file:
        with file:
            if "VTKHDF/Steps" in file and (steps := np.max(file["VTKHDF/Steps"].attrs.get("NSteps", 1))) > 1:
                raise BadVolume(
                    f"it holds {steps} timesteps in VTKHDF's own way. Save each as a file, as ParaView can."
                )
        return read_hdf5_vtk(path)
    require_no_mesh_blocks(file)
    if wanted and (array := _hdf5_array(file, wanted)) is not None:
        return {wanted.lstrip("/"): _with_its_links(file, wanted, array)}
    arrays: dict[str, Any] = {}
    by_id: dict[Any, Any] = {}
    for name in _hdf5_names(file, "", {file["/"].id}):
        if (array := _hdf5_array(file, name)) is not None:
            arrays[name] = by_id.setdefault(getattr(array, "id", name), _with_its_links(file, name, array))
    return arrays


def _zarr_arrays(store: Any, within: PurePosixPath, has_version_3: bool) -> dict[str, Any]:
    import zarr

    def walk(name: str, node: Any) -> Iterator[tuple[str, Any]]:
        if isinstance(node, zarr.Array):
            yield name, node
        else:
            group = group_at(node.store, node.path)
            for child in sorted(group.keys()):
                yield from walk(f"{name}/{child}".lstrip("/"), group[child])

    if has_version_3 and zarr.__version__.startswith("2."):
        raise BadVolume(f"it is Zarr v3, which needs zarr 3 or later, not {zarr.__version__}")
    return dict(walk("", zarr.open(store, mode="r", path="/".join(within.parts))))


def read_zarr(path: Path) -> dict[str, Any]:
    if not is_zarr(path):
        raise BadVolume(f"it is a folder, but not a Zarr store. Name the files in it. {OTHER_FORMATS}")
    # An array's coordinates are in the groups above it.
    root = path = path.resolve()
    while any((root.parent / name).exists() for name in ("zarr.json", ".zgroup")) and root != root.parent:
        root = root.parent
    return _zarr_arrays(str(root), PurePosixPath(path.relative_to(root)), (path / "zarr.json").exists())


def read_zipped_zarr(path: Path) -> dict[str, Any]:
    """The store may be the archive itself, or one folder in it."""
    with zipfile.ZipFile(path) as archive:
        files = [name for name in map(PurePosixPath, archive.namelist()) if name.name in _ZARR_METADATA]
    top = min(files, key=lambda name: len(name.parts), default=None)
    if top is None or not all(name.is_relative_to(top.parent) for name in files):
        raise BadVolume("it is a zip archive, such as .npz, but not of one Zarr store. Unzip it, and name its files.")
    from zarr.storage import ZipStore

    return _zarr_arrays(ZipStore(str(path), mode="r"), top.parent, top.name == "zarr.json")


def read_netcdf(path: Path) -> dict[str, Any]:
    """The file stays open until it is closed, even when nothing uses it any more."""
    import netCDF4

    classic_netcdf.require_whole(path)
    return dict(netCDF4.Dataset(path).variables)
