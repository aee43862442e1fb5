"""An array of xarray or Dask gets the checks of the files that it has yet to read. One in memory is its values."""

import dask.array
import h5py
import netCDF4
import numpy as np
import pytest
import xarray
from test_volume import RAMP, whole
from zarr_stores import FORMAT_2, new_array, new_group, save_array

from dlvr import BadVolume, Volume

NOISE = 1 + np.random.default_rng(1).random((24, 24, 24), "f4")


def check_refused(*volumes):
    for volume in volumes:
        with pytest.raises(BadVolume, match="incomplete"):
            whole(volume())


def run_that_has_lost_a_chunk(store, dtype="f4"):
    run = xarray.Dataset({"rho": (("time", *"zyx"), np.stack([RAMP, RAMP + 1]).astype(dtype))})
    run.to_zarr(store, encoding={"rho": {"chunks": (1, 2, 4, 3)}}, **FORMAT_2)
    (store / "rho/1.2.0.0").unlink()
    return xarray.open_zarr(store, chunks=None)["rho"]


@pytest.mark.parametrize("dtype", ["i4", "f4"])
def test_a_lost_zarr_chunk_is_refused_through_xarray_and_dask(tmp_path, dtype):
    run = run_that_has_lost_a_chunk(tmp_path, dtype)
    (optimized,) = dask.optimize(2 * dask.array.from_zarr(str(tmp_path), "rho"))
    check_refused(lambda: Volume(run[1].T), *(lambda it=it: Volume(it, at=1) for it in (run, run.chunk(), optimized)))


def test_an_array_in_memory_is_its_values(tmp_path):
    loaded = run_that_has_lost_a_chunk(tmp_path)[1].load()
    for array in loaded, loaded.fillna(0) + 3, loaded.chunk(2), dask.array.from_array(loaded.fillna(0).values, 2):
        np.testing.assert_array_equal(whole(Volume(array)), array)


@pytest.mark.parametrize("fill", [0, np.nan])
def test_arithmetic_does_not_hide_a_lost_chunk(tmp_path, fill):
    lazy = dask.array.from_zarr(save_array(tmp_path, NOISE, chunks=(8, 8, 8), fill_value=fill))
    np.testing.assert_array_equal(whole(Volume(lazy + NOISE)), 2 * NOISE)
    (tmp_path / "2.1.1").unlink()
    named, mapped = xarray.DataArray(lazy, dims=tuple("zyx")), lazy.map_blocks(lambda block: np.nan_to_num(block))
    for array in lazy[::2].T, lazy + NOISE, named.fillna(1) + NOISE, mapped:
        check_refused(lambda array=array: Volume(array))
        np.testing.assert_array_equal(whole(Volume(array, sparse=True)), array)


def test_only_what_it_reads_counts_and_no_librarys_object_is_changed(tmp_path):
    new_group(tmp_path)
    store = save_array(tmp_path, np.stack([NOISE] * 3), "rho", chunks=(1, 8, 8, 8), fill_value=np.nan)
    store.attrs["_ARRAY_DIMENSIONS"] = list("tzyx")
    (tmp_path / "rho/1.2.2.2").unlink()
    kinds, kind = set(), type(store)
    watched = dask.array.from_zarr(store).map_blocks(lambda block: kinds.add(type(store)) or block)
    for run in watched, *(xarray.open_zarr(tmp_path, consolidated=False, chunks=it).rho for it in ({}, None)):
        np.testing.assert_array_equal(whole(Volume(run[0] + run[2])), 2 * NOISE)
        np.testing.assert_array_equal(whole(Volume(run[1, :16])), NOISE[:16])
        check_refused(lambda run=run: Volume(run[1]), lambda run=run: Volume(run, at=1))
    check_refused(lambda: Volume(watched.sum(axis=0)))
    assert kinds == {kind}


def test_a_lost_chunk_shows_in_a_slice_of_a_huge_store(tmp_path):
    store = new_array(tmp_path, (4096, 4096, 24), chunks=(8, 8, 8))
    store[800:824, :24] = NOISE
    part = dask.array.from_zarr(store, chunks=(24, 24, 24))[800:824, :24]
    store[792:840, :24] = np.pad(NOISE, [(8, 16), (0, 0), (0, 0)])
    np.testing.assert_array_equal(whole(Volume(part + NOISE)), 2 * NOISE)
    (tmp_path / "101.1.1").unlink()
    check_refused(lambda: Volume(part + NOISE))


def test_dask_does_not_hide_an_absent_chunk_of_hdf5(tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("rho", NOISE.shape, "f4", chunks=(8, 8, 8))[:16] = NOISE[:16]
        lazy = dask.array.from_array(file["rho"], 8)
        np.testing.assert_array_equal(whole(Volume(2 * lazy[:16])), 2 * NOISE[:16])
        check_refused(lambda: Volume(2 * lazy))


@pytest.mark.parametrize("packing", [{}, {"scale_factor": 0.37, "add_offset": 100.1}])
@pytest.mark.parametrize("dtype", ["i2", "u4", "f4"])
def test_netcdfs_default_fill_is_not_computed_with(tmp_path, dtype, packing):
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        names = [file.createDimension(*axis).name for axis in zip("zyx", RAMP.shape, strict=True)]
        file.createVariable("rho", dtype, names)[:3] = RAMP[:3]
        file["rho"].setncatts(packing)
    with xarray.open_dataarray(tmp_path / "a.nc") as stored:
        np.testing.assert_array_equal(np.isnan(whole(Volume(stored))), RAMP >= 300)
        lazy = stored.chunk({"z": 1})
        for computed in lazy / 1000, lazy.data + 1:
            np.testing.assert_array_equal(whole(Volume(computed[:3])), computed[:3].astype("f4"))
            with pytest.raises(BadVolume, match=r"default fill.*sparse=True"):
                whole(Volume(computed))


@pytest.mark.parametrize("engine", ["netcdf4", "h5netcdf"])
@pytest.mark.parametrize("fill", [False, np.nan])
def test_the_written_timesteps_of_a_file_load_through_xarray(tmp_path, engine, fill):
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        sides = [file.createDimension(axis, n).name for axis, n in zip("tzyx", (3, *NOISE.shape), strict=True)]
        file.createVariable("rho", "f4", sides, chunksizes=(1, 8, 8, 8), fill_value=fill)[0] = NOISE
    for chunks in None, {"t": 1}:
        with xarray.open_dataarray(tmp_path / "a.nc", chunks=chunks, engine=engine) as run:
            for volume in Volume(run, at=0), Volume(run[0]):
                np.testing.assert_array_equal(whole(volume), NOISE)
            check_refused(lambda run=run: Volume(run[1]))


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
        for array in run.rho, run.rho + values:
            with pytest.raises(BadVolume, match="incomplete"):
                whole(Volume(array))


def test_a_variable_loads_from_the_handle_that_has_just_written_it(tmp_path):
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        file.set_fill_off()
        rho = file.createVariable("rho", "f4", [file.createDimension(axis, 24).name for axis in "zyx"], zlib=True)
        file.sync()
        rho[:] = NOISE
        np.testing.assert_array_equal(whole(Volume(rho)), NOISE)
