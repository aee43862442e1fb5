"""Writes stores of format 2 alike under zarr 2 and zarr 3, whose calls and defaults differ."""

import numpy as np
import zarr

IS_ZARR_3 = not zarr.__version__.startswith("2.")
FORMAT_2 = {"zarr_format": 2} if IS_ZARR_3 else {}


def new_group(path):
    return zarr.open_group(str(path), mode="w", **FORMAT_2)


def new_array(path, shape, name=None, *, write_empty_chunks=True, **layout):
    """With a `name`, it is in the group at that path."""
    layout = {"dtype": "f4", "fill_value": 0, "store": str(path), "path": name, "overwrite": True} | layout | FORMAT_2
    if not IS_ZARR_3:
        return zarr.create(shape, write_empty_chunks=write_empty_chunks, **layout)
    with zarr.config.set({"array.write_empty_chunks": write_empty_chunks}):  # 3.0 ignores create()'s own `config`.
        return zarr.create(shape, **layout)


def save_array(path, values, name=None, **layout):
    array = new_array(path, np.shape(values), name, **{"dtype": np.asarray(values).dtype} | layout)
    array[...] = values
    return array
