"""What an array says about itself. A file's array passes through here whether dlvr opened it or the user did."""

from __future__ import annotations

import functools
import re
from collections.abc import Callable
from typing import Any

import numpy as np

from ..encoding import Encoding, text_of
from ..errors import BadVolume
from ..grid import Axis, role_of, with_joint_roles
from .conventions import Variable, interpret
from .dask_graphs import with_stand_ins
from .described import INCOMPLETE, Described, Sliceable
from .hdf5 import h5netcdf_variable, hdf5_variable
from .netcdf import netcdf_variable, xarray_variable
from .zarr_store import CheckedArray, zarr_variable

__all__ = ["INCOMPLETE", "Described", "Sliceable", "described"]

# By the array's class and its package, so that none of them has to be imported to ask.
_VARIABLES = {
    ("h5py", "Dataset"): hdf5_variable,
    ("h5netcdf", "BaseVariable"): h5netcdf_variable,
    ("netCDF4", "Variable"): netcdf_variable,
    ("xarray", "DataArray"): xarray_variable,
    ("xarray", "Variable"): xarray_variable,
    ("zarr", "Array"): zarr_variable,
}

# Dask names an array after its place in a graph, and xarray takes that name over.
_GRAPH_KEY = re.compile(r".*-[0-9a-f]{32}")


def described(array: Sliceable | Described, order: str | None = None, *, is_sparse: bool = False) -> Described:
    """`order` is that of the axes, "zyx" or "xyz", if the user has stated it."""
    if isinstance(array, Described):
        return array
    found = _by_its_library(array, order, is_sparse)
    found.field = "" if _GRAPH_KEY.fullmatch(found.field) else found.field
    return found


def _reader_of(array: Any) -> Callable[[Any], Variable] | None:
    kinds = ((kind.__module__.partition(".")[0], kind.__name__) for kind in type(array).__mro__)
    return next(filter(None, map(_VARIABLES.get, kinds)), None)


def _with_zarr_checked(array: Any, is_sparse: bool) -> Any:
    """The same values. Reading them raises BadVolume at a chunk of Zarr that is lost or cut short."""
    checked = functools.partial(_with_zarr_checked, is_sparse=is_sparse)
    if _reader_of(array) is zarr_variable:
        return CheckedArray(array, is_sparse)
    if _reader_of(array) is xarray_variable:
        from .xarray_backends import with_data

        return with_data(array, checked)
    if type(array).__module__.startswith("xarray."):
        from .xarray_backends import checked_if_zarr

        return checked_if_zarr(array, is_sparse)
    return with_stand_ins(array, checked)


def _by_its_library(array: Sliceable, order: str | None, is_sparse: bool) -> Described:
    if variable_of := _reader_of(array):
        found = interpret(variable_of(array), order)
        if variable_of is xarray_variable:
            found.array = _with_zarr_checked(array, is_sparse)
        return found
    if not hasattr(array, "shape") or not hasattr(array, "dtype"):
        raise BadVolume(f"a {type(array).__name__} is no array: it has no shape or dtype")
    if type(array).__module__.partition(".")[0] in ("h5py", "netCDF4"):
        raise BadVolume(
            "a view, as from MFDataset or astype(), hides what its files say of their axes and values. Pass each "
            "file's own variable, or dlvr.open_volume(FILE)."
        )
    attributes = dict(getattr(array, "attrs", {}))
    names = getattr(array, "dims", None) or getattr(array, "dimensions", None)
    names = [str(name) for name in names] if isinstance(names, tuple) else []
    return Described(
        _with_zarr_checked(array, is_sparse),
        Encoding.of(attributes, np.dtype(array.dtype)),
        with_joint_roles([Axis(role_of(name)) for name in names], names),
        field=text_of(getattr(array, "name", None) or "").rpartition("/")[2],
        units=text_of(attributes.get("units", getattr(array, "units", getattr(array, "unit", None) or ""))),
    )
