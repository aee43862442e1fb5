"""What a file stores is a value. What its structure shows to be unwritten is refused, with the option that loads it."""

import shutil
import subprocess
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest
from astropy.io import fits
from test_volume import whole
from zarr_stores import new_array, new_group, save_array

from dlvr import BadVolume, Volume, join_parts, open_volume
from dlvr.snapshot import Snapshot

DENSE = 1 + np.random.default_rng(1).random((32, 32, 64), "f4")
Z, Y, X = np.indices(DENSE.shape)
BALL = DENSE * (np.hypot(np.hypot(Z - 16, Y - 16), X - 32) < 9)
VTK_HEAD = (
    b"# vtk DataFile Version 2.0\nrun\nBINARY\nDATASET STRUCTURED_POINTS\nDIMENSIONS 64 32 32\nORIGIN 0 0 0\n"
    b"SPACING 1 1 1\nPOINT_DATA 65536\n"
)
FIELDS_WITH_ZEROS = {
    "a ball": BALL,
    "fading": (DENSE * np.exp(-(Z**2.0))).astype("f4"),
    "flagged channels": DENSE * ~np.isin(Z, [20, 21, 22]),
    "ending in planes": DENSE * (Z < 16),
    "an octant": DENSE * ((Z < 16) | (Y < 16) | (X < 32)),
    "at rest": 0 * DENSE,
}


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def require_holes():
    with open("probe", "wb") as file:
        file.truncate(1 << 20)
    if (status := Path("probe").stat()).st_blocks or status.st_blksize > 4096:
        pytest.skip("this file system has no small holes")


def write_planes(name, head, values, planes, padding=0):
    with open(name, "wb") as file:
        file.write(head)
        file.truncate(len(head) + values.nbytes + padding)
        for plane in planes:
            file.seek(len(head) + plane * values[0].nbytes)
            file.write(values[plane])
    return name


def npy(values, planes):
    np.save("a.npy", values)
    return write_planes("a.npy", Path("a.npy").read_bytes()[: -values.nbytes], values, planes)


def bov(values, planes):
    write_planes("a.raw", b"", values, planes)
    Path("a.bov").write_text("DATA_FILE: a.raw\nDATA_SIZE: 64 32 32\nDATA_FORMAT: FLOAT\n")
    return "a.bov"


def fits_cube(values, planes):
    head = fits.PrimaryHDU(values).header.tostring().encode()
    return write_planes("a.fits", head, values.astype(">f4"), planes, -values.nbytes % 2880)


def hdf5(values, planes, **layout):
    with h5py.File("a.h5", "w") as file:
        rho = file.create_dataset("rho", values.shape, "f4", **layout)
        for plane in planes:
            rho[plane] = values[plane]
    return "a.h5"


def chunked_hdf5(values, planes):
    return hdf5(values, planes, chunks=(1, 16, 64), fillvalue=np.nan)


def early_hdf5(values, planes):
    """As parallel codes allocate their chunks."""
    early = h5py.h5p.create(h5py.h5p.DATASET_CREATE)
    early.set_chunk((1, 32, 64))
    early.set_alloc_time(h5py.h5d.ALLOC_TIME_EARLY)
    early.set_fill_time(h5py.h5d.FILL_TIME_NEVER)
    with h5py.File("a.h5", "w") as file:
        space = h5py.h5s.create_simple(values.shape)
        rho = h5py.Dataset(h5py.h5d.create(file.id, b"rho", h5py.h5t.IEEE_F32LE, space, early))
        for plane in planes:
            rho[plane] = values[plane]
    return "a.h5"


def external_hdf5(values, planes):
    return hdf5(values, [], external=[(write_planes("a.raw", b"", values, planes), 0, values.nbytes)])


def classic_netcdf(values, planes):
    with netCDF4.Dataset("a.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        names = [file.createDimension(*axis).name for axis in zip("zyx", values.shape, strict=True)]
        file.createVariable("rho", "f4", names)[:] = values
    return write_planes("a.nc", Path("a.nc").read_bytes()[: -values.nbytes], values.astype(">f4"), planes)


def legacy_vtk(values, planes):
    """As ranks write it together through MPI."""
    return write_planes("a.vtk", VTK_HEAD + b"SCALARS rho float\nLOOKUP_TABLE default\n", values.astype(">f4"), planes)


def zarr_store(values, planes):
    store = new_array("store", values.shape, chunks=(1, 16, 64))
    for plane in planes:
        store[plane] = values[plane]
    return "store"


WRITERS = npy, bov, fits_cube, hdf5, chunked_hdf5, early_hdf5, external_hdf5, classic_netcdf, legacy_vtk, zarr_store


@pytest.mark.parametrize("write", WRITERS)
@pytest.mark.parametrize("kind", FIELDS_WITH_ZEROS)
def test_zeros_that_a_file_stores_are_values(write, kind):
    values = FIELDS_WITH_ZEROS[kind]
    np.testing.assert_array_equal(whole(open_volume(write(values, range(32)))), values)


@pytest.mark.parametrize("write", WRITERS)
@pytest.mark.parametrize(
    ("values", "planes"),
    [(DENSE, range(16)), (DENSE, [*range(4), *range(20, 32)]), (BALL, range(7, 26)), (DENSE, [])],
    ids=["half", "a gap", "a skipped background", "none"],
)
def test_what_was_never_written_needs_the_users_word(write, values, planes):
    require_holes()
    with pytest.raises(BadVolume, match=r"incomplete.*--sparse.*to dlvr.open_volume"):
        whole(open_volume(path := write(values, planes)))
    unwritten = np.nan if write is chunked_hdf5 else 0
    np.testing.assert_array_equal(
        whole(open_volume(path, sparse=True)), np.where(np.isin(Z, planes), values, unwritten)
    )


def test_only_a_hole_in_its_own_timestep_or_view_counts():
    require_holes()
    run = np.lib.format.open_memmap("run.npy", "w+", "f4", (2, *DENSE.shape))
    run[0], run[1, :16] = DENSE, DENSE[:16]
    for volume in open_volume("run.npy", at=0), Volume(run, at=0), Volume(run[0].T, axes="xyz"):
        np.testing.assert_array_equal(whole(volume), DENSE)
    for volume in open_volume("run.npy", at=1), Volume(run, at=1), Volume(np.asarray(run)[1, ::-1].T):
        with pytest.raises(BadVolume, match="hole"):
            whole(volume)
    np.testing.assert_array_equal(whole(Volume(run[1].copy())), DENSE * (Z < 16))


def test_only_a_hole_in_its_own_record_of_netcdf_counts():
    require_holes()
    with netCDF4.Dataset("a.nc", "w", format="NETCDF3_64BIT_OFFSET") as file:
        file.set_fill_off()
        names = [file.createDimension(*axis).name for axis in zip("tzyx", (None, *DENSE.shape), strict=True)]
        rho = file.createVariable("rho", "f4", names)
        rho[0], rho[1, :4], rho[1, 20:] = DENSE, DENSE[:4], DENSE[20:]
    np.testing.assert_array_equal(whole(open_volume("a.nc", at=0)), DENSE)
    with pytest.raises(BadVolume, match="hole"):
        whole(open_volume("a.nc", at=1))


def test_a_hole_in_a_part_is_named():
    require_holes()
    np.save("b.npy", DENSE)
    with pytest.raises(BadVolume, match=r"in a\.npy.*hole"):
        whole(*join_parts([npy(DENSE, range(16)), "b.npy"], ranks=(2, 1, 1)))


def test_only_a_hole_in_its_own_array_of_vtk_counts():
    require_holes()
    speckled, wind = DENSE * (X != 5), np.stack([BALL] * 3, -1)
    content = VTK_HEAD
    for heading, values in (b"SCALARS a float\nLOOKUP_TABLE default", speckled), (b"VECTORS the%20wind float", wind):
        content += b"%s\n%s\n" % (heading, values.astype(">f4").tobytes())
    Path("a.vtk").write_bytes(content)
    subprocess.run(["cp", "--sparse=always", "a.vtk", "b.vtk"], check=True)
    np.testing.assert_array_equal(whole(open_volume("b.vtk", "a")), speckled)
    with pytest.raises(BadVolume, match="hole"):
        whole(open_volume("b.vtk", "the wind/1"))


MASKS = {
    "a coast": 24 + 14 * np.sin(Y / 9) < X,
    "a cone": np.hypot(X - 32, Y - 16) >= 20 - Z,
    "around a ball": BALL == 0,
}


@pytest.mark.parametrize("mask", MASKS)
def test_a_mask_excuses_no_absent_chunk(mask):
    values = np.where(MASKS[mask], np.nan, DENSE)
    save_array("all", values, chunks=(8, 8, 8), fill_value=np.nan)
    np.testing.assert_array_equal(whole(open_volume("all")), values)
    save_array("some", values, chunks=(8, 8, 8), fill_value=np.nan, write_empty_chunks=False)
    with pytest.raises(BadVolume, match=r"zarr 3 by itself leaves out.*--sparse"):
        whole(open_volume("some"))
    np.testing.assert_array_equal(whole(open_volume("some", sparse=True)), values)


@pytest.mark.parametrize("folder", ["store", "."], ids=["the archive", "a folder in it"])
def test_zarr_may_be_zipped(tmp_path_factory, folder):
    new_group("store")
    save_array("store", DENSE, "gas/rho", chunks=(16, 16, 16))
    np.testing.assert_array_equal(
        whole(open_volume(shutil.make_archive(tmp_path_factory.mktemp("zip") / "a", "zip", folder))), DENSE
    )
    Path("store/gas/rho/1.0.2").unlink()
    with pytest.raises(BadVolume, match=r"chunk \(1, 0, 2\) is absent"):
        whole(open_volume(shutil.make_archive(tmp_path_factory.mktemp("zip") / "a", "zip", folder)))


def test_another_archive_is_to_be_unzipped():
    np.savez("a.npz", rho=DENSE)
    with pytest.raises(BadVolume, match="Unzip"):
        open_volume("a.npz")


def test_fits_that_was_saved_with_its_old_checksum_needs_the_users_word():
    fits.writeto("a.fits", DENSE, checksum=True)
    fits.writeto("b.fits", 2 * DENSE, fits.getheader("a.fits"))
    with pytest.raises(BadVolume, match="--ignore-checksum"):
        open_volume("b.fits")
    np.testing.assert_array_equal(whole(open_volume("b.fits", ignore_checksum=True)), 2 * DENSE)


def test_shares_count_each_voxel_once():
    values = np.ones((100, 70, 10), "f4")
    values[60:70], values[:25, :14] = 0, np.inf
    assert Snapshot(Volume(values), 16).shares == "10% of the voxels are zero, and 5% have no data"
    values = np.zeros_like(values)
    values[0, 0, 0] = -9
    shares = Snapshot(Volume(values, fill_values=[-9]), 32).shares
    assert shares == "99.9% of the voxels are zero, and 0.00143% have no data"
