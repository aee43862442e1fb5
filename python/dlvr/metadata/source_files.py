"""A second look into the NetCDF file that an array of xarray came from."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np


@contextlib.contextmanager
def variables_in(path: Path) -> Iterator[list[tuple[str, Any, Any]]]:
    """Each one's name, stored numbers and attributes."""
    import h5py

    if h5py.is_hdf5(path):
        # A stream shares none of HDF5's state with xarray's handle, which a second one by path can crash.
        with path.open("rb") as stream, h5py.File(stream, "r") as file:
            names: list[str] = []
            file.visit(names.append)
            arrays = (it for it in map(file.get, names) if isinstance(it, h5py.Dataset))
            yield [(it.name.rpartition("/")[2], it, it.attrs) for it in arrays]
        return
    import netCDF4

    with netCDF4.Dataset(path) as file:
        file.set_auto_maskandscale(False)
        yield [(name, it, it.__dict__) for name, it in file.variables.items()]


def bounds_of(coordinate: Any) -> Any:
    """They have an axis that the field lacks, so xarray leaves them behind. None if its file does not have them."""
    if not (path := Path(coordinate.encoding.get("source", ""))).is_file():
        return None
    with contextlib.suppress(ImportError, OSError, KeyError, ValueError), variables_in(path) as variables:
        stored = {name: array for name, array, _ in variables}
        by_value = dict(zip(stored[coordinate.name][:].tolist(), stored[coordinate.attrs["bounds"]][:], strict=True))
        return np.array([by_value[value] for value in coordinate.values.tolist()])
    return None
