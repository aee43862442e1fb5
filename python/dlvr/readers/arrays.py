"""The formats whose libraries give arrays that `metadata` knows how to ask."""

from __future__ import annotations

from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from ..errors import BadVolume
from ..metadata import classic_netcdf
from ..metadata.hdf5 import require_no_mesh_blocks
from .vtk_grids import read_hdf5_vtk


def read_npy(path: Path) -> dict[str, Any]:
    array = np.load(path, mmap_mode="r")
    if path.stat().st_size > array.offset + array.nbytes:
        raise BadVolume("more follows its array. Save each array to a file of its own.")
    return {"": array}


def is_hdf5(path: Path) -> bool:
    import h5py

    return bool(h5py.is_hdf5(path))


def read_hdf5(path: Path) -> dict[str, Any]:
    """NetCDF-4 too."""
    import h5py

    file, names = h5py.File(path, "r"), list[str]()
    if "VTKHDF" in file:
        file.close()
        return read_hdf5_vtk(path)
    require_no_mesh_blocks(file)
    file.visit(names.append)
    return {name: file[name] for name in names if isinstance(file[name], h5py.Dataset) and file[name].shape}


def read_zarr(path: Path) -> dict[str, Any]:
    import zarr

    def walk(name: str, node: Any) -> Iterator[tuple[str, Any]]:
        if isinstance(node, zarr.Array):
            yield name, node
        else:
            for child in sorted(node.keys()):
                yield from walk(f"{name}/{child}".lstrip("/"), node[child])

    if (path / "zarr.json").exists() and zarr.__version__.startswith("2."):
        raise BadVolume(f"it is Zarr v3, which needs zarr 3 or later, not {zarr.__version__}")
    if not any((path / name).exists() for name in ("zarr.json", ".zarray", ".zgroup")):
        raise BadVolume("it is a folder, but not a Zarr store")
    # An array's coordinates are in the groups above it.
    root = path = path.resolve()
    while any((root.parent / name).exists() for name in ("zarr.json", ".zgroup")) and root != root.parent:
        root = root.parent
    return dict(walk("", zarr.open(str(root), mode="r", path="/".join(path.relative_to(root).parts))))


def read_netcdf(path: Path) -> dict[str, Any]:
    import netCDF4

    classic_netcdf.require_whole(path)
    return dict(netCDF4.Dataset(path).variables)
