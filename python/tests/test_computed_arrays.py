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


def test_nothing_tells_that_array_from_one_that_was_never_in_a_file(tmp_path):
    doubled = 2 * xarray.load_dataarray(write(tmp_path / "a.nc", "i2", coordinates=False))
    made = xarray.DataArray(2 * RAMP.astype("i2"), dims=tuple("zyx"), name="rho")
    assert doubled.identical(made) and (doubled.dtype, doubled.encoding) == (made.dtype, made.encoding)


def test_a_whole_store_with_no_fill_value_needs_the_users_word_only_once_it_is_out_of_reach(tmp_path):
    xarray.Dataset({"rho": (tuple("zyx"), RAMP.astype("i4"))}).to_zarr(tmp_path)
    lazy, chunked = (xarray.open_zarr(tmp_path, chunks=chunks).rho for chunks in (None, {}))
    for volume in Volume(lazy), Volume(chunked), Volume(chunked.compute(), sparse=True):
        np.testing.assert_array_equal(whole(volume), RAMP)


@pytest.mark.parametrize("fill", [0, np.nan])
@pytest.mark.parametrize("chunks", [(8, 8, 8), (2, 8, 8)])
def test_the_store_shows_a_lost_chunk_that_the_values_hide(tmp_path, fill, chunks):
    air = (np.exp(-np.indices(NOISE.shape)[0] * 2) * NOISE).astype("f4")
    zarr.save_array(str(tmp_path), air, chunks=chunks, fill_value=fill)
    lazy = dask.array.from_zarr(str(tmp_path))
    np.testing.assert_array_equal(whole(Volume(lazy + NOISE)), air + NOISE)
    (tmp_path / "2.1.1").unlink()
    for array in lazy, lazy + NOISE, xarray.DataArray(lazy, dims=tuple("zyx")) + NOISE:
        with pytest.raises(BadVolume, match="sparse=True"):
            whole(Volume(array))


def test_a_store_may_leave_out_its_background_and_later_timesteps(tmp_path):
    ball = NOISE * (RADIUS < 7)
    zarr.open(str(tmp_path), "w", shape=(3, *ball.shape), chunks=(1, 4, 4, 4), write_empty_chunks=False)[0] = ball
    np.testing.assert_array_equal(whole(Volume(dask.array.from_zarr(str(tmp_path))[0] + NOISE)), ball + NOISE)


def test_only_the_timesteps_that_it_reads_count(tmp_path):
    balls = np.stack([NOISE * (radius > RADIUS) for radius in (11, 9, 0)])
    store = zarr.open_group(str(tmp_path)).array("rho", balls, chunks=(1, 4, 4, 4), write_empty_chunks=False)
    store.attrs["_ARRAY_DIMENSIONS"] = list("tzyx")
    (tmp_path / "rho/1.2.2.2").unlink()
    lazy = xarray.open_zarr(tmp_path, consolidated=False, mask_and_scale=False).rho
    for run in dask.array.from_zarr(store), lazy:
        np.testing.assert_array_equal(whole(Volume(run[0] + NOISE)), balls[0] + NOISE)
        for volume in Volume(run[1] + NOISE), Volume(run + NOISE, at=2), Volume(run[:2].sum(axis=0)):
            with pytest.raises(BadVolume, match="incomplete"):
                whole(volume)
    assert type(store) is zarr.Array


def test_an_operand_that_was_computed_first_may_have_read_any_timestep(tmp_path):
    run = dask.array.from_zarr(zarr.array(np.stack([NOISE] * 3), chunks=(1, 8, 8, 8), store=str(tmp_path)))
    (tmp_path / "2.1.0.0").unlink()
    np.testing.assert_array_equal(whole(Volume(run[0] + run[1])), 2 * NOISE)
    for mean in run.mean(0).compute(), run.mean(0).persist():
        with pytest.raises(BadVolume, match="incomplete"):
            whole(Volume(run[0] - mean))


def test_a_store_of_vectors_may_leave_out_its_background(tmp_path):
    ball = NOISE * (RADIUS < 7)
    vectors = np.stack([ball] * 3, -1)
    lazy = dask.array.from_zarr(zarr.array(vectors, chunks=4, store=str(tmp_path), write_empty_chunks=False))
    for part in (lambda it: it[..., 0]), (lambda it: it.max(axis=-1)), (lambda it: it[:4, :, :, 1]):
        np.testing.assert_array_equal(whole(Volume(part(lazy))), part(vectors))
    (tmp_path / "2.2.2.0").unlink()
    with pytest.raises(BadVolume, match="incomplete"):
        whole(Volume(lazy[..., 0] + NOISE))


def test_a_lost_chunk_shows_in_a_slice_of_a_huge_store(tmp_path):
    store = zarr.open(str(tmp_path), "w", shape=(4096, 4096, 24), chunks=8, dtype="f4")
    store[800:824, :24] = NOISE
    part = dask.array.from_zarr(store, chunks=(200, 24, 24))[800:824, :24]
    np.testing.assert_array_equal(whole(Volume(part + NOISE)), 2 * NOISE)
    (tmp_path / "101.1.1").unlink()
    with pytest.raises(BadVolume, match="incomplete"):
        whole(Volume(part + NOISE))


def sum_in_memory_with_a_lost_chunk(store):
    xarray.Dataset({"rho": (tuple("zyx"), NOISE)}).chunk(8).to_zarr(store)
    (store / "rho/1.1.1").unlink()
    return xarray.open_zarr(store).rho.load().fillna(0) + NOISE


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing leads back to the store")
def test_a_lost_chunk_is_refused_after_arithmetic_in_memory(tmp_path):
    with pytest.raises(BadVolume):
        whole(Volume(sum_in_memory_with_a_lost_chunk(tmp_path)))


def test_nothing_tells_that_sum_from_one_that_was_never_in_a_store(tmp_path):
    added = sum_in_memory_with_a_lost_chunk(tmp_path)
    made = xarray.DataArray(added.values.copy(), dims=tuple("zyx"), name="rho")
    assert added.identical(made) and added.encoding == made.encoding and type(added.variable._data) is np.ndarray


@pytest.mark.parametrize("factor", [2.0, 1e-3, 9.81])
def test_one_unwritten_short_is_refused_in_other_units_without_coordinates(tmp_path, factor):
    scaled = factor * xarray.load_dataarray(write(tmp_path / "a.nc", "i2", coordinates=False))
    with pytest.raises(BadVolume, match="never written"):
        whole(Volume(scaled))
    expected = np.where(RAMP == 1, np.nan, scaled).astype("f4")
    np.testing.assert_array_equal(whole(Volume(scaled, fill_values=[float(scaled.min())])), expected)
    whole(Volume(scaled.where(RAMP != 1, -30000 * factor)))


def test_the_written_timesteps_of_a_file_load_through_xarray(tmp_path):
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        file.set_fill_off()
        sides = [file.createDimension(axis, n).name for axis, n in zip("tzyx", (3, *NOISE.shape), strict=True)]
        file.createVariable("rho", "f4", sides, chunksizes=(1, 8, 8, 8))[0] = NOISE
    for chunks in None, {"t": 1}:
        with xarray.open_dataarray(tmp_path / "a.nc", chunks=chunks) as run:
            for volume in Volume(run, at=0), Volume(run[0]):
                np.testing.assert_array_equal(whole(volume), NOISE)
            with pytest.raises(BadVolume, match="incomplete"):
                whole(Volume(run[1]))


@pytest.mark.parametrize(("model", "chunks"), [("NETCDF3_64BIT_OFFSET", None), ("NETCDF4", None), ("NETCDF4", [8] * 3)])
def test_the_file_shows_a_gap_that_was_not_filled(tmp_path, model, chunks):
    for name, slabs in ("whole", (0, 8, 16)), ("part", (0, 16)):
        with netCDF4.Dataset(tmp_path / name, "w", format=model) as file:
            file.set_fill_off()
            sides = [file.createDimension(axis, n).name for axis, n in zip("zyx", (24, 48, 48), strict=True)]
            rho, values = file.createVariable("rho", "f4", sides, chunksizes=chunks), np.tile(NOISE, (1, 2, 2))
            for z in slabs:
                rho[z : z + 8] = values[z : z + 8]
    with xarray.open_mfdataset([tmp_path / "whole"]) as run:
        np.testing.assert_array_equal(whole(Volume(run.rho)), values)
    if not chunks and (
        (status := (tmp_path / "part").stat()).st_blksize > 4096 or 512 * status.st_blocks >= status.st_size
    ):
        pytest.skip("this file system does not tell what was never written")
    with netCDF4.Dataset(tmp_path / "part") as file, pytest.raises(BadVolume, match="incomplete"):
        whole(Volume(file["rho"]))
    with xarray.open_mfdataset([tmp_path / "part"]) as run:
        for array in run.rho, run.rho + values, run.rho.compute():
            with pytest.raises(BadVolume, match="incomplete"):
                whole(Volume(array))


def test_a_variable_loads_from_the_handle_that_has_just_written_it(tmp_path):
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        file.set_fill_off()
        rho = file.createVariable("rho", "f4", [file.createDimension(axis, 24).name for axis in "zyx"], zlib=True)
        file.sync()
        rho[:] = NOISE
        np.testing.assert_array_equal(whole(Volume(rho)), NOISE)
