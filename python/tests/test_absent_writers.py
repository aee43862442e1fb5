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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a sound field can have the same bytes")
@pytest.mark.parametrize(
    "values",
    [
        pytest.param(without(shares(8, 1, 1)[::7]), id="like padding"),
        pytest.param(without([np.s_[16:48, 18:54]]), id="like an obstacle"),
        pytest.param(without(shares(2, 2, 2)), id="like a fluid at rest"),
        pytest.param(without(shares(2, 2, 2)[:1]).clip(0), id="among other zeros"),
        pytest.param(np.sign(without(shares(2, 2, 2)[:1])), id="in a field that is constant in places"),
    ],
)
def test_absent_ranks_are_missed_whatever_their_zeros_look_like(values):
    assert is_refused(values)


class LargeChunkedField:
    """Over 512 MiB, made as it is read. It counts the chunks that a library would have to decode."""

    shape, chunks, dtype = (520, 512, 512), (64, 128, 128), np.dtype("f4")

    def __init__(self, absent):
        self.absent, self.decoded = absent, 0

    def __getitem__(self, key):
        key = [it if isinstance(it, slice) else slice(it, it + 1) for it in key]
        self.decoded += np.prod([-(-it.stop // n) - it.start // n for it, n in zip(key, self.chunks, strict=True)])
        z, y, x = (it.astype("f4") for it in np.ogrid[tuple(key)])
        return (1 + z + y + x) * ~self.absent(z, y, x)


@pytest.mark.parametrize(("is_whole", "most_passes"), [(True, 1.2), (False, 3)])
def test_a_large_chunked_timestep_is_judged_in_a_few_passes(is_whole, most_passes):
    field = LargeChunkedField(lambda z, y, x: (z < 260) & (y >= 256) & (x < (0 if is_whole else 128)))
    assert has_unwritten_zeros(field, [slice(0, n) for n in field.shape], lambda _: True, field.chunks) != is_whole
    assert field.decoded <= most_passes * 9 * 4 * 4


@pytest.mark.parametrize("is_too_large_to_hold", [False, True])
@pytest.mark.parametrize("chunks", [(1, *SHAPE[1:]), (24, 20, 30)])
def test_chunks_and_xarray_do_not_hide_one(tmp_path, monkeypatch, chunks, is_too_large_to_hold):
    if is_too_large_to_hold:
        monkeypatch.setattr("dlvr.metadata.unwritten._MOST_BYTES_HELD", 0)
        monkeypatch.setattr("dlvr.metadata.box_reader._TILE_VALUES", 20_000)
    values = without([np.s_[16:32, 18:54, 25:]])
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file.create_dataset("rho", data=values, chunks=chunks)
    zarr.save_array(str(tmp_path / "store"), values, chunks=chunks)
    rho = xarray.DataArray(values, dims=tuple("zyx"), name="rho")
    rho.to_netcdf(tmp_path / "a.nc")
    rho.expand_dims("t").to_netcdf(tmp_path / "b.nc", encoding={"rho": {"chunksizes": (1, *chunks)}})
    opened = [open_volume(tmp_path / name) for name in ("a.h5", "store", "a.nc")]
    opened += [Volume(xarray.open_dataarray(tmp_path / "b.nc", chunks=it)[0]) for it in (None, {"z": 24})]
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
