"""NetCDF's unwritten integers never become values after astype() or where(), and no true value is masked."""

from __future__ import annotations

import json
import re

import netCDF4
import numpy as np
import pytest
import xarray

from dlvr import BadVolume, Volume, join_parts

RAMP = np.fromfunction(lambda z, y, x: x + 10 * y + 100 * z, (5, 4, 3))
ALL = np.s_[0:5, 0:4, 0:3]
PACKINGS = [{"scale_factor": real(0.37), "add_offset": real(100.1)} for real in (np.float32, np.float64)]


def write(path, dtype, attributes=(), *, coordinates=True, model="NETCDF4", group=None, fill=None):
    """The cell (0, 0, 1) is never written."""
    with netCDF4.Dataset(path, "w", format=model) as root:
        file = root.createGroup(group) if group else root
        for name, size in zip("zyx", RAMP.shape, strict=True):
            file.createDimension(name, size)
            if coordinates:
                file.createVariable(name, "f8", (name,))[:] = np.arange(size)
        rho = file.createVariable("rho", dtype, tuple("zyx"), fill_value=fill)
        rho[1:], rho[0, 1:], rho[0, 0, ::2] = RAMP[1:], RAMP[0, 1:], RAMP[0, 0, ::2]
        rho.setncatts(dict(attributes))
    return path


def computed_from(read):
    is_kept = xarray.DataArray(RAMP != 12, dims=read.dims)
    return read.astype("f4"), read.astype("f8"), read.astype("f4").astype("f8"), read.where(is_kept)


def check_refused_with_cures(array):
    with pytest.raises(BadVolume, match=r"never written.*sparse=True") as refusal:
        Volume(array).survey()
    fills = json.loads(re.search(r"fill_values=(\[.*?\])", str(refusal.value))[1])
    values = array.values.astype("f4")
    np.testing.assert_array_equal(Volume(array, fill_values=fills).read(ALL), np.where(RAMP == 1, np.nan, values))
    np.testing.assert_array_equal(Volume(array, sparse=True).read(ALL), values)


def check_loads(array):
    np.testing.assert_array_equal(Volume(array).read(ALL), array.values.astype("f4"))


@pytest.mark.parametrize("coordinates", [True, False])
@pytest.mark.parametrize("dtype", ["i2", "i4", "i8", "u2", "u4", "u8"])
def test_one_unwritten_integer_is_noticed(tmp_path, dtype, coordinates):
    for array in computed_from(xarray.load_dataarray(write(tmp_path / "a.nc", dtype, coordinates=coordinates))):
        check_refused_with_cures(array)


@pytest.mark.parametrize("packing", PACKINGS)
@pytest.mark.parametrize("dtype", ["i2", "i4"])
@pytest.mark.parametrize("place", [{}, {"group": "fine"}, {"model": "NETCDF3_CLASSIC"}])
def test_coordinates_lead_to_what_a_packed_one_reads_as(tmp_path, dtype, packing, place):
    with xarray.open_dataarray(write(tmp_path / "a.nc", dtype, packing, **place), group=place.get("group")) as read:
        others = read.astype("i8"), read.astype("f4").rename("other"), read.chunk(3).astype("f4")
        for array in *computed_from(read), *others:
            check_refused_with_cures(array)
        check_loads(read.where(read > 0))


def test_it_is_noticed_when_the_file_is_gone_in_a_part_and_in_its_own_timestep(tmp_path):
    array = xarray.load_dataarray(write(tmp_path / "a.nc", "i2")).astype("f4")
    (tmp_path / "a.nc").unlink()
    check_refused_with_cures(array)
    run = xarray.concat([abs(array), array], "time")
    Volume(run, at=0).survey()
    for volume in Volume(run, at=1), *join_parts([abs(array), array.assign_coords(x=array.x + 3)]):
        with pytest.raises(BadVolume, match="never written"):
            volume.survey()


def test_the_same_number_is_a_value_in_a_file_with_another_fill(tmp_path):
    with netCDF4.Dataset(write(tmp_path / "a.nc", "i2", fill=-1), "a") as file:
        file["rho"][3:] = -32767
    for array in computed_from(xarray.load_dataarray(tmp_path / "a.nc")):
        check_loads(array)


@pytest.mark.parametrize(
    "values",
    [
        RAMP - 32767 - 211,
        np.where(RAMP == 1, 65535, RAMP).astype("u2"),
        np.where(RAMP < 300, RAMP + 1, 0),
        np.where(RAMP == 211, 5, 1e-3),
        np.full(RAMP.shape, 7),
        RAMP > 200,
        (RAMP * np.nan).astype("f2"),
    ],
    ids=["by chance", "saturated", "ends in zeros", "background", "constant", "mask", "no data"],
)
def test_ordinary_arrays_need_no_options(values):
    check_loads(xarray.DataArray(values, dims=tuple("zyx")))
