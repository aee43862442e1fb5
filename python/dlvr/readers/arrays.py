"""The formats whose libraries give sliceable arrays."""

from __future__ import annotations

import warnings
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from ..errors import BadVolume
from .found import Found, placement


def read_npy(path: Path) -> dict[str, Found]:
    return {"": Found(np.load(path, mmap_mode="r"))}


def read_hdf5(path: Path) -> dict[str, Found]:
    import h5py

    file, names = h5py.File(path, "r"), list[str]()
    file.visit(names.append)
    return {name: Found(file[name]) for name in names if isinstance(file[name], h5py.Dataset) and file[name].shape}


def read_zarr(path: Path) -> dict[str, Found]:
    import zarr

    def walk(name: str, node: Any) -> Iterator[tuple[str, Found]]:
        if isinstance(node, zarr.Array):
            # Zarr's fill value is an ordinary one, but xarray keeps its mark for missing data there.
            marks_missing = "_ARRAY_DIMENSIONS" in node.attrs and node.fill_value is not None
            yield name, Found(node, {"fill_values": [node.fill_value] if marks_missing else []})
        else:
            for child in sorted(node.keys()):
                yield from walk(f"{name}/{child}".lstrip("/"), node[child])

    if (path / "zarr.json").exists() and zarr.__version__.startswith("2."):
        raise BadVolume(f"it is Zarr v3, which needs zarr 3 or later, not {zarr.__version__}")
    if not any((path / name).exists() for name in ("zarr.json", ".zarray", ".zgroup")):
        raise BadVolume("it is a folder, but not a Zarr store")
    return dict(walk("", zarr.open(str(path), mode="r")))


def read_netcdf(path: Path) -> dict[str, Found]:
    import netCDF4

    def walk(group: Any) -> Iterator[tuple[str, Found]]:
        # The library itself masks missing values and unpacks the rest.
        for name, variable in group.variables.items():
            yield f"{group.path}/{name}".lstrip("/"), Found(variable)
        for child in group.groups.values():
            yield from walk(child)

    file = netCDF4.Dataset(path)
    # It also reads zeros past the end of a classic file, without a word.
    if file.data_model.startswith("NETCDF3"):
        needed_bytes = sum(int(variable.size) * variable.dtype.itemsize for variable in file.variables.values())
        if path.stat().st_size < needed_bytes:
            raise BadVolume(f"it is incomplete: its arrays alone need {needed_bytes} bytes")
    return dict(walk(file))


def read_fits(path: Path) -> dict[str, Found]:
    from astropy.io import fits

    found = {}
    with warnings.catch_warnings():
        warnings.filterwarnings("error", "File may have been truncated")
        # Unscaled data stays mapped, where scaled data would be loaded whole.
        for number, hdu in enumerate(fits.open(path, do_not_scale_image_data=True)):
            header = hdu.header
            if hdu.is_image and header["NAXIS"] >= 3:
                facts = {
                    "scale": header.get("BSCALE", 1.0),
                    "offset": header.get("BZERO", 0.0),
                    "fill_values": [header["BLANK"]] if "BLANK" in header and header["BITPIX"] > 0 else [],
                    "field": header.get("BTYPE", ""),
                    "units": header.get("BUNIT", ""),
                }
                name = header.get("EXTNAME", str(number))
                found[str(number) if name in found else name] = Found(hdu.data, facts)
    return found


def read_nrrd(path: Path) -> dict[str, Found]:
    import nrrd

    array, header = nrrd.read(str(path), index_order="C")
    others = set(header.get("kinds", [])) - {"domain", "space", "time", "stub", "scalar", "???", "none"}
    if others:
        raise BadVolume(f"it has an axis of kind {others.pop()}, but a dataset is one scalar field")
    steps = np.asarray(header.get("space directions", np.diag(header.get("spacings", [np.nan]))), dtype=float)
    known = steps.shape == (3, 3) and np.isfinite(steps).all()
    facts = placement(header.get("space origin", [0, 0, 0]), steps) if known else {}
    return {"": Found(array, facts | {"field": header.get("content", ""), "units": header.get("sample units", "")})}
