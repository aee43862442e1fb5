"""What an array says about itself. A file's array passes through here whether dlvr opened it or the user did."""

from __future__ import annotations

import re
from collections.abc import Callable
from functools import partial
from typing import Any

import numpy as np

from ..encoding import Encoding, text_of
from ..errors import BadVolume
from ..grid import name_axes
from ..quantities import units_of
from .backing import gap_finder_of
from .conventions import interpret
from .described import Described, Sliceable
from .hdf5 import constant_variable, h5netcdf_variable, hdf5_variable, linked_variable
from .holes import hole_in_map, map_behind
from .netcdf import netcdf_variable, xarray_variable
from .variable import Variable
from .zarr_store import zarr_variable

__all__ = ["Described", "Sliceable"]

# By the array's class and its package, so that none of them has to be imported to ask.
_VARIABLES: dict[tuple[str, str], Callable[[Any], Variable]] = {
    ("h5py", "Dataset"): hdf5_variable,
    ("dlvr", "LinkedArray"): linked_variable,
    ("dlvr", "ConstantRecord"): constant_variable,
    ("h5netcdf", "BaseVariable"): h5netcdf_variable,
    ("netCDF4", "Variable"): netcdf_variable,
    ("xarray", "DataArray"): xarray_variable,
    ("xarray", "Variable"): xarray_variable,
    ("zarr", "Array"): zarr_variable,
}

# Dask names an array after its place in a graph, and xarray takes that name over.
_GRAPH_KEY = re.compile(r".*-[0-9a-f]{32}")


def described(array: Sliceable | Described, order: str | None = None) -> Described:
    """`order` is that of the axes, "zyx" or "xyz", if the user has stated it."""
    if isinstance(array, Described):
        return array
    kinds = ((kind.__module__.partition(".")[0], kind.__name__) for kind in type(array).__mro__)
    variable_of = next(filter(None, map(_VARIABLES.get, kinds)), None)
    found = interpret(variable_of(array), order) if variable_of else _of_no_known_library(array)
    found.field = "" if _GRAPH_KEY.fullmatch(found.field) else found.field
    if type(array).__module__.partition(".")[0] in ("xarray", "dask"):
        found.find_gap = gap_finder_of(array)
    elif map_behind(array) is not None:
        found.find_gap = partial(hole_in_map, array)
    return found


def _of_no_known_library(array: Sliceable) -> Described:
    if not hasattr(array, "shape") or not hasattr(array, "dtype"):
        raise BadVolume(f"a {type(array).__name__} is no array: it has no shape or dtype")
    if type(array).__module__.partition(".")[0] in ("h5py", "netCDF4"):
        raise BadVolume(
            "a view, as from MFDataset or astype(), hides what its files say of their axes and values. Pass each "
            "file's own variable, or dlvr.open_volume(FILE)."
        )
    attributes = dict(getattr(array, "attrs", {}))
    inner = array.data if isinstance(array, np.ma.MaskedArray) else getattr(array, "_meta", None)  # That is Dask's.
    units = getattr(array, "units", getattr(array, "unit", None) or units_of(inner))
    found = Described(
        array,
        Encoding.of(attributes, np.dtype(array.dtype)),
        field=text_of(getattr(array, "name", None) or "").rpartition("/")[2],
        units=text_of(attributes.get("units", units)),
    )
    if isinstance(names := getattr(array, "dims", None) or getattr(array, "dimensions", None), tuple):
        name_axes(found.axes, [str(name) for name in names])
    return found
