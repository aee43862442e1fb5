"""The zeros of ranks that wrote nothing are refused, however many they are. Zeros that belong to the field load."""

import itertools

import h5py
import numpy as np
import pytest
import xarray
import zarr
from test_volume import whole

from dlvr import BadVolume, Volume, open_volume
from dlvr.metadata.unwritten import has_unwritten_zeros

SHAPE = 64, 72, 50
DENSE = np.random.default_rng(1).normal(size=SHAPE).astype("f4")


def is_refused(values):
    return has_unwritten_zeros(values, [slice(0, n) for n in values.shape], lambda _: True)


def shares(*counts):
    along = (
        [slice(it[0], it[-1] + 1) for it in np.array_split(range(n), k)] for n, k in zip(SHAPE, counts, strict=True)
    )
    return list(itertools.product(*along))


def without(boxes):
    values = DENSE.copy()
    for box in boxes:
        values[box] = 0
    return values


@pytest.mark.parametrize("counts", [(2, 2, 2), (4, 4, 4), (8, 3, 5), (8, 1, 1), (4, 6, 1)])
def test_any_run_of_ranks_is_missed(counts):
    ranks, random = shares(*counts), np.random.default_rng(1)
    for _ in range(20):
        first, stop = sorted(random.choice(len(ranks), 2, replace=False) + random.integers(2))
        assert is_refused(without(ranks[first:stop])), (first, stop)


@pytest.mark.parametrize("counts", [(2, 2, 2), (4, 4, 4), (3, 5, 6), (7, 7, 3)])
def test_so_are_scattered_ones(counts):
    ranks, random = shares(*counts), np.random.default_rng(1)
    for _ in range(20):
        chosen = random.choice(len(ranks), random.integers(1, len(ranks) // 2 + 1), replace=False)
        assert is_refused(without(ranks[n] for n in chosen)), chosen


def test_so_is_one_of_many_a_side():
    values = np.random.default_rng(1).random((16, 512, 256), "f4")
    values[8:, 88:96, 40:48] = 0
    assert is_refused(values)


def test_walls_and_stray_zeros_do_not_hide_one():
    values = without([np.s_[16:32, 18:54, 25:], np.s_[:, :, 0], np.s_[0], np.s_[5::9, 4::9, 3::9]])
    assert is_refused(values)


def test_chunks_and_xarray_do_not_hide_one(tmp_path):
    values = without([np.s_[16:32, 18:54, 25:]])
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("rho", data=values, chunks=(1, *SHAPE[1:]))
    zarr.save_array(str(tmp_path / "store"), values, chunks=(1, *SHAPE[1:]))
    xarray.DataArray(values, dims=tuple("zyx"), name="rho").to_netcdf(tmp_path / "a.nc")
    opened = [open_volume(tmp_path / name) for name in ("a.h5", "store", "a.nc")]
    for volume in *opened, Volume(xarray.load_dataarray(tmp_path / "a.nc")):
        with pytest.raises(BadVolume, match="incomplete"):
            whole(volume)


@pytest.mark.parametrize("first", [0, np.nan])
def test_a_run_that_xarray_has_preallocated_loads_as_far_as_it_is_written(tmp_path, first):
    xarray.DataArray(np.full((2, *SHAPE), first, "f4"), dims=tuple("tzyx"), name="rho").to_netcdf(tmp_path / "a.nc")
    with h5py.File(tmp_path / "a.nc", "a") as file:
        file["rho"][0], file["rho"][1, :30] = DENSE, DENSE[:30]
    np.testing.assert_array_equal(whole(open_volume(tmp_path / "a.nc", at=0)), DENSE)
    if first == 0:
        with pytest.raises(BadVolume, match="incomplete"):
            whole(open_volume(tmp_path / "a.nc", at=1))
