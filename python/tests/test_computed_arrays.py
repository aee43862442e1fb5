"""Lost chunks and NetCDF's fills never become values, whatever xarray or Dask has done with an array."""

import dask.array
import netCDF4
import numpy as np
import pytest
import xarray
import zarr
from test_default_fill import PACKINGS, write
from test_volume import RAMP, whole

from dlvr import BadVolume, Volume, open_volume

NOISE = 1 + np.random.default_rng(1).random((24, 24, 24), "f4")
RADIUS = np.linalg.norm(np.indices(NOISE.shape) - 11.5, axis=0)


def run_that_has_lost_a_chunk(store, dtype):
    run = xarray.Dataset({"rho": (("time", *"zyx"), np.stack([RAMP, RAMP + 1]).astype(dtype))})
    run.to_zarr(store, encoding={"rho": {"chunks": (1, 2, 4, 3)}})
    (store / "rho/1.2.0.0").unlink()
    return xarray.open_zarr(store, chunks=None)["rho"]


@pytest.mark.parametrize("dtype", ["i4", "f4"])
def test_a_lost_zarr_chunk_is_refused_through_xarray(tmp_path, dtype):
    run = run_that_has_lost_a_chunk(tmp_path / "store", dtype)
    for volume in Volume(run, at=1), Volume(run[1].T), Volume(run.chunk(), at=1):
        with pytest.raises(BadVolume, match="incomplete"):
            whole(volume)


def test_a_lost_zarr_chunk_is_refused_after_xarray_has_loaded_it(tmp_path):
    run = run_that_has_lost_a_chunk(tmp_path / "store", "f4").load()
    with pytest.raises(BadVolume, match="incomplete"):
        whole(Volume(run[1]))
    np.testing.assert_array_equal(whole(Volume(run[0])), RAMP)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="an array in memory has no way back to its store")
def test_a_lost_zarr_chunk_with_no_fill_value_is_refused_after_xarray_has_loaded_it(tmp_path):
    loaded = run_that_has_lost_a_chunk(tmp_path / "store", "i4")[1].load()
    loaded[4] = RAMP[4]  # zarr 2 leaves there whatever the memory held, such as the timestep before.
    with pytest.raises(BadVolume):
        whole(Volume(loaded))


def test_a_lost_zarr_chunk_is_refused_after_dask_has_optimized_its_graph(tmp_path):
    run_that_has_lost_a_chunk(tmp_path, "i4")
    (run,) = dask.optimize(2 * dask.array.from_zarr(str(tmp_path), "rho"))
    with pytest.raises(BadVolume, match="incomplete"):
        whole(Volume(run, at=1))


def test_a_lost_chunk_is_refused_after_arithmetic_and_slicing(tmp_path):
    group = zarr.open_group(str(tmp_path))
    group.array("rho", NOISE, chunks=8).attrs["_ARRAY_DIMENSIONS"] = list("zyx")
    for name in "zyx":
        group.array(name, np.arange(1.0, 25)).attrs["_ARRAY_DIMENSIONS"] = [name]
    (tmp_path / "rho/1.0.1").unlink()
    lazy = xarray.open_zarr(tmp_path, consolidated=False, mask_and_scale=False)["rho"]
    for array in lazy + 3, lazy.compute()[3:, 1:] + 3, dask.array.from_zarr(str(tmp_path), "rho")[::2].T + 3:
        with pytest.raises(BadVolume, match=r"fill_values=\[3.0\]"):
            whole(Volume(array))
        np.testing.assert_array_equal(whole(Volume(array, fill_values=[3])), np.where(array == 3, np.nan, array))
        np.testing.assert_array_equal(whole(Volume(array, sparse=True)), array)
    with pytest.raises(BadVolume, match="incomplete"):
        whole(open_volume(tmp_path))


@pytest.mark.parametrize(
    "values",
    [
        NOISE,
        NOISE * (RADIUS < 9),
        NOISE * (RADIUS < 3),
        NOISE * (RADIUS > 9),
        np.pad(NOISE[:9], 4),
        RADIUS < 9,
        0 * NOISE,
    ],
    ids=["dense", "ball", "small ball", "hollow", "padded", "mask", "constant"],
)
def test_a_true_background_loads_through_dask(values):
    np.testing.assert_array_equal(whole(Volume(dask.array.from_array(values, 8))), values)


def test_smooth_fields_and_walls_load_through_dask():
    walled = NOISE.copy()
    walled[0] = walled[:, -1] = 0
    z = np.indices(NOISE.shape)[0]
    layers = 1 / np.cosh((z - 11.5) / 8), np.tanh(z - 11.5).astype("f4"), np.broadcast_to(RADIUS[0], z.shape)
    for values in *layers, RADIUS, np.exp(-RADIUS), np.rint(RADIUS), np.rint(8 * NOISE), z, (z - 12) * NOISE, walled:
        np.testing.assert_array_equal(whole(Volume(dask.array.from_array(values, 8))), values.astype("f4"))


@pytest.mark.parametrize("packing", PACKINGS)
def test_the_default_fill_of_a_packed_file_is_no_data_after_arithmetic(tmp_path, packing):
    doubled = 2 * xarray.load_dataarray(write(tmp_path / "a.nc", "i2", packing))
    with pytest.raises(BadVolume, match=f"never written.*{float(doubled.min())}"):
        whole(Volume(doubled))
    expected = np.where(RAMP == 1, np.nan, doubled).astype("f4")
    np.testing.assert_array_equal(whole(Volume(doubled, fill_values=[float(doubled.min())])), expected)


def test_the_default_fill_of_a_file_of_integers_is_no_data_after_a_cast(tmp_path):
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        for name, size in zip("zyx", RAMP.shape, strict=True):
            file.createDimension(name, size)
        file.createVariable("rho", "i2", tuple("zyx"))[:3] = RAMP[:3]
    cast = xarray.load_dataarray(tmp_path / "a.nc").astype("f4")
    with pytest.raises(BadVolume, match=r"fill_values=\[-32767.0\]"):
        whole(Volume(cast))
    np.testing.assert_array_equal(whole(Volume(cast, fill_values=[-32767])), np.where(RAMP < 300, RAMP, np.nan))


@pytest.mark.parametrize("coordinates", [True, False])
def test_the_default_fill_of_floats_is_refused_after_arithmetic(tmp_path, coordinates):
    with pytest.raises(BadVolume, match="never written"):
        whole(Volume(xarray.load_dataarray(write(tmp_path / "a.nc", "f4", coordinates=coordinates)) / 1000))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing names the file, and the cell is alone")
def test_one_unwritten_integer_is_refused_after_arithmetic_without_coordinates(tmp_path):
    with pytest.raises(BadVolume):
        whole(Volume(2 * xarray.load_dataarray(write(tmp_path / "a.nc", "i2", coordinates=False))))
