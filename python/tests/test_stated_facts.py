"""What a file states of its place, time and values is used, or the load is refused."""

import bz2
import gzip
import subprocess
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest
import xarray
import yt
from astropy import units
from astropy.io import fits
from test_readers import needs_newer_libraries, read_with_newer_libraries
from test_volume import RAMP, whole

from dlvr import BadVolume, Volume, from_spherical, from_yt, join_parts, open_volume
from dlvr.readers import open_timesteps
from dlvr.series import as_volumes


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def hdf5(path, arrays, **attributes):
    with h5py.File(path, "w") as file:
        file.update(arrays)
        file.attrs.update(attributes)
    return path


def ranks(names, **attributes):
    return [hdf5(name, {"rho": RAMP + n}, offset=[3 * n, 0, 0], **attributes) for n, name in enumerate(names)]


def joined(files, **options):
    return join_parts(files, offsets="offset", spacing=(1, 1, 1), axes="zyx", **{"part_count": len(files)} | options)


def test_one_rank_may_state_the_time_for_all():
    files = ranks("abc")
    with h5py.File("b", "a") as file:
        file.attrs["time"] = 0.3
    assert [(volume.shape, volume.time) for volume in joined(files)] == [((5, 4, 9), 0.3)]
    with h5py.File("c", "a") as file:
        file.attrs["time"] = 0.4
    with pytest.raises(BadVolume, match="states no time"):
        joined(files)


def test_every_overlap_is_compared_before_anything_is_sent():
    parts = [np.full((100, 2, 2), value, "f4") for value in (1, 2)]
    with pytest.raises(BadVolume, match="other values"):
        join_parts(parts, offsets=[(0, 0, 0), (0, 0, 99)])[0].survey()


def test_ranks_whose_times_differ_are_no_timesteps():
    files = [hdf5(name, {"rho": RAMP}, offset=[3 * n, 0, 0], time=1 + n * 1e-9) for n, name in enumerate("ab")]
    with pytest.raises(BadVolume, match=r"2 ranks.*1 parts"):
        joined(files)


@pytest.mark.parametrize("stated", [{}, {"dims": [3, 4, 5]}], ids=["nothing", "their own size"])
@pytest.mark.parametrize("kept", [slice(0, 1), slice(0, 2), slice(1, 3)])
def test_the_user_counts_the_parts_where_no_file_states_the_whole(stated, kept):
    files = ranks("abc", **stated)
    for options in {}, {"sparse": True}:
        with pytest.raises(BadVolume, match="--part-count"):
            joined(files[kept], part_count=None, **options)
    with pytest.raises(BadVolume, match="there are 3 ranks"):
        joined(files[kept], part_count=3)
    assert whole(*joined(files, part_count=3)).shape == (5, 4, 9)


def test_files_that_state_the_whole_need_no_count():
    files = ranks("abc", dims=[9, 4, 5])
    assert whole(*joined(files, part_count=None)).shape == (5, 4, 9)
    with pytest.raises(BadVolume, match="--sparse"):
        whole(*joined(files[:2], part_count=None))
    assert whole(*joined(files[:2], part_count=None, sparse=True)).shape == (5, 4, 6)


def test_the_offsets_show_that_the_first_rank_is_gone():
    first, *files = ranks(["rank0", "rank1", "rank2"])
    Path(first).unlink()
    with pytest.raises(BadVolume, match=r"offset \[3, 0, 0\].*--origin"):
        joined(files)
    assert whole(*joined(files, origin=(3, 0, 0))).shape == (5, 4, 6)


@pytest.mark.parametrize(
    ("name", "links"),
    [
        ("rho", {"rho": h5py.ExternalLink("values.h5", "/step/rho")}),
        ("gas/rho", {"gas": h5py.ExternalLink("values.h5", "/step")}),
        (None, {"rho": h5py.ExternalLink("values.h5", "/step/rho")}),
    ],
)
def test_what_lies_around_an_external_link_counts(name, links):
    hdf5("values.h5", {"step/rho": RAMP})
    lines = {"x": 2.0 * np.arange(3), "y": np.arange(4.0), "z": -np.arange(5.0)}
    volume = open_volume(hdf5("a.h5", lines | links, time=0.5), name)
    np.testing.assert_array_equal(whole(volume), RAMP[::-1])
    assert (volume.spacing, volume.time) == ([2, 1, 1], 0.5)
    with pytest.raises(BadVolume, match="dx"):
        open_volume(hdf5("b.h5", links, dx=0.5), name)


def test_what_lies_around_a_soft_links_target_counts():
    assert open_volume(hdf5("a.h5", {"s/rho": RAMP, "s/time": 2.0, "last": h5py.SoftLink("/s/rho")}), "last").time == 2


def test_a_restarted_run_keeps_its_times():
    def series(path, times):
        return as_volumes(open_timesteps(hdf5(path, {"time": times, "rho": np.add.outer(times, RAMP)})), {})

    assert [(it.time, whole(it).min()) for it in series("a.h5", [0, 2, 1.5])] == [(0, 0), (1.5, 1.5), (2, 2)]
    with pytest.raises(BadVolume, match="both state the time 1"):
        series("b.h5", [0, 1, 1.0])


@pytest.mark.parametrize("spelling", ["units", "unit", "Units"])
def test_angles_may_be_in_degrees(spelling):
    lines = {"r": np.arange(6.0), "theta": np.linspace(0, np.pi, 5), "phi": np.linspace(0, 6, 4)}
    with h5py.File(hdf5("a.h5", lines | {"rho": RAMP}), "a") as file:
        file["phi"].attrs[spelling] = "deg"
    volume = from_spherical("a.h5", r="r", theta="theta", phi="phi", axes="xyz", side=96)
    assert np.isfinite(whole(volume)).mean() == pytest.approx(np.pi / 6 / 60, rel=0.1)


@pytest.mark.parametrize("limits", [{"valid_range": np.int16([0, 255])}, {"valid_min": 0, "valid_max": 255}])
def test_a_valid_range_can_make_bytes_unsigned(limits):
    stored = (RAMP % 256).astype("u1").view("i1")
    xarray.DataArray(stored, dims=tuple("zyx"), name="rho", attrs=limits).to_netcdf("a.nc", format="NETCDF3_CLASSIC")
    with netCDF4.Dataset("a.nc", "a") as file:
        file["rho"].scale_factor = 0.5
    np.testing.assert_array_equal(whole(open_volume("a.nc")), RAMP % 256 / 2)
    with xarray.open_dataarray("a.nc") as array, pytest.raises(BadVolume, match="open_volume"):
        Volume(array)


def with_bounds(z, bounds):
    lines = {"z": ("z", z, {"bounds": "z_bnds"}), "y": np.arange(4.0), "x": np.arange(3.0)}
    xarray.Dataset({"rho": (tuple("zyx"), RAMP), "z_bnds": (("z", "n"), np.transpose(bounds))}, lines).to_netcdf("a.nc")
    return "a.nc"


@pytest.mark.parametrize("z", [2.0 * np.arange(5), 2.0 * np.arange(5)[::-1]])
def test_bounds_place_the_cells(z):
    assert open_volume(with_bounds(z, [z, z + 2])).origin[2] == 0
    Path("a.nc").unlink()
    assert open_volume(with_bounds(z, np.clip([z - 1, z + 1], 0, 8))).origin[2] == -1


def test_bounds_place_the_cells_of_an_array_of_xarray():
    z = 2.0 * np.arange(5)
    rho = xarray.load_dataset(with_bounds(z, [z, z + 2])).rho
    assert [Volume(array).origin[2] for array in (rho, 2 * rho[1:])] == [0, 2]
    xarray.load_dataset("a.nc").to_zarr("store")
    for dataset in xarray.load_dataset("a.nc", decode_coords="all"), xarray.open_zarr("store"):
        assert Volume(dataset.rho).origin[2] == 0
    loaded = xarray.open_zarr("store").rho.load()
    with pytest.raises(BadVolume, match=r"bounds.*origin=\[-0.5, -0.5, -1.0\]"):
        Volume(loaded)
    assert Volume(loaded, origin=(0, 0, 0)).spacing == [1, 1, 2]
    assert as_volumes([loaded], {"origin": (0, 0, 5)})[0].origin[2] == 5
    assert as_volumes([RAMP], {"origin": [1, 2, 3] * units.kpc, "length_units": "kpc"})[0].origin[2] == 3


@pytest.mark.parametrize("opened", [xarray.load_dataset, xarray.open_dataset, lambda _: xarray.open_zarr("store")])
def test_a_changed_coordinate_that_was_off_centre_needs_an_origin(opened):
    z = 2.0 * np.arange(5)
    xarray.load_dataset(with_bounds(z, [z, z + 2])).to_zarr("store")
    with opened("a.nc") as dataset:
        rho = dataset.rho
        for changed in rho.z + 10, rho.z / 1000, rho.z.copy(data=z + 10):
            with pytest.raises(BadVolume, match=r"bounds.*origin="):
                Volume(rho.assign_coords(z=changed))
            assert Volume(rho.assign_coords(z=changed), origin=(0, 0, 10)).origin[2] == 10
        assert Volume(rho.assign_coords(z=rho.z + 1)).origin[2] == 0
        assert Volume(rho.rename(z="height"), axes="zyx").origin[2] == 0


@pytest.mark.parametrize("ends", [(-1, 9), (0, 8)])
def test_a_changed_coordinate_that_was_centred_needs_none(ends):
    z = 2.0 * np.arange(5)
    rho = xarray.load_dataset(with_bounds(z, np.clip([z - 1, z + 1], *ends))).rho
    assert Volume(rho.assign_coords(z=rho.z + 10, x=rho.x + 1)).origin == [0.5, -0.5, 9]


def test_coordinates_that_name_no_bounds_and_no_file_are_centres():
    z = 2.0 * np.arange(5)
    rho = 2 * xarray.load_dataset(with_bounds(z, [z, z + 2])).rho
    assert Volume(rho.assign_coords({name: rho[name].values + 10 for name in "xyz"})).origin[2] == 9


def test_the_least_value_of_a_smooth_tile_is_no_blank():
    values = np.fromfunction(lambda z, y, x: 1000 + np.sin(x / 40), (2, 3, 64)).astype("f4")
    fits.HDUList([fits.PrimaryHDU(), fits.CompImageHDU(values.copy(), quantize_method=2, dither_seed=1)]).writeto("a")
    np.testing.assert_allclose(whole(open_volume("a")), values, rtol=1e-6)


@pytest.mark.parametrize("limit", [60000, 60000.0])
def test_the_user_says_whether_shorts_are_unsigned_by_their_range(limit):
    with h5py.File(hdf5("a.h5", {"n": np.int16([[[-9999, 5]]])}), "a") as file:
        file["n"].attrs.update(valid_min=0, valid_max=limit)
    with pytest.raises(BadVolume, match=r"unsigned.*--fill nan"):
        open_volume("a.h5").survey()
    for fill, first in (-9999, np.nan), (np.nan, 55537):
        (volume := open_volume("a.h5", fill_values=[fill])).survey()
        np.testing.assert_array_equal(whole(volume), [[[first, 5]]])


@pytest.mark.parametrize("marks", [{}, {"_FillValue": np.int16(-1)}, {"scale_factor": 0.5}])
@pytest.mark.parametrize("opener", [open_volume, lambda path: Volume(xarray.load_dataarray(path))])
def test_only_negative_shorts_raise_that_question(marks, opener):
    attributes = {"valid_range": np.int32([0, 65534]), **marks}
    for name, values in ("low", RAMP), ("high", 100 * RAMP):
        stored = values.astype("u2").view("i2")
        xarray.DataArray(stored, dims=tuple("zyx"), name="n", attrs=attributes).to_netcdf(name)
    (volume := opener("low")).survey()
    np.testing.assert_array_equal(whole(volume), RAMP * marks.get("scale_factor", 1))
    with pytest.raises(BadVolume, match="unsigned"):
        opener("high").survey()


def test_netcdfs_own_mask_does_not_raise_it():
    masked = np.ma.masked_greater(RAMP, 400)
    with netCDF4.Dataset("a.nc", "w", format="NETCDF3_CLASSIC") as file:
        counts = file.createVariable(
            "n", "i2", [file.createDimension(*it).name for it in zip("zyx", RAMP.shape, strict=True)]
        )
        counts[:] = masked
        counts.setncattr("valid_range", np.int32([0, 65534]))
    for volume in open_volume("a.nc"), Volume(xarray.load_dataarray("a.nc")):
        volume.survey()
        np.testing.assert_array_equal(whole(volume), masked.filled(np.nan))


def test_shorts_that_the_user_calls_unsigned_keep_every_value_or_are_refused():
    values = np.uint16([[[5, 32769, 60000]]])
    for name, marks in ("plain", {}), ("marked", {"_FillValue": np.int16(-1)}):
        attributes = {"valid_range": np.int32([0, 65534]), **marks}
        array = xarray.DataArray(values.view("i2"), dims=tuple("zyx"), name="n", attrs=attributes)
        array.to_netcdf(name, format="NETCDF3_CLASSIC")
        (volume := open_volume(name, fill_values=[np.nan])).survey()
        np.testing.assert_array_equal(whole(volume), values)
    with pytest.raises(BadVolume, match="overlooked"):
        Volume(xarray.load_dataarray("marked"), fill_values=[np.nan]).survey()


def test_a_linked_files_own_time_comes_first():
    link = h5py.ExternalLink(hdf5("5.h5", {"rho": RAMP}, time=5), "/rho")
    assert open_volume(hdf5("run.h5", {"history/5/rho": link}, time=99)).time == 5


def test_every_fourth_rank_may_write_and_state_the_whole_in_the_arrays_order():
    assert whole(*joined(ranks(["rank0", "rank4"], global_shape=[5, 4, 6]), part_count=None)).shape == (5, 4, 6)


@pytest.mark.parametrize("dtype", ["f4", "f8", "i4"])
def test_the_blanks_of_fits_in_tiles_are_no_data(dtype):
    values = np.random.default_rng(1).normal(0, 100, (3, 4, 32)).astype(dtype)
    values[1, 2, 3] = -999 if dtype == "i4" else np.nan
    fits.HDUList([fits.PrimaryHDU(), fits.CompImageHDU(values.copy())]).writeto("a.fits")
    with fits.open("a.fits", "update", disable_image_compression=True) as hdus:
        hdus[1].header["ZBLANK"] = -999 if dtype == "i4" else -2147483647
    np.testing.assert_allclose(whole(open_volume("a.fits")), np.where(values == -999, np.nan, values), atol=10)


@needs_newer_libraries
def test_nrrd_keeps_its_origin_units_and_packing(tmp_path):
    writing = """
import nrrd
space = {"space dimension": 3, "space origin": [-15] * 3, "space units": ["km"] * 3}
for stated in space, {"axis maxs": [-10, -8, -6], "units": ["km"] * 3}:
    header = {"spacings": [2] * 3, "old min": -1.0, "old max": 511.0} | stated
    nrrd.write("volume", (ramp // 2).astype("u1"), header, index_order="C")
    volume = dlvr.open_volume("volume")
    assert (volume.origin, volume.length_units) == ([-16] * 3, "km")"""
    np.testing.assert_array_equal(read_with_newer_libraries(tmp_path, writing)["values"], RAMP // 2 * 2)


@needs_newer_libraries
def test_nrrd_as_text_of_a_fixed_layout_needs_no_last_newline(tmp_path):
    Path("volume").write_text("NRRD0004\ntype: float\ndimension: 3\nsizes: 2 1 1\nencoding: ascii\n\n1.50 2.25")
    assert read_with_newer_libraries(tmp_path, "")["values"].tolist() == [[[1.5, 2.25]]]


def write_nrrd_after_other_bytes(encoding, skip, is_attached, kept=slice(None)):
    plain = np.random.default_rng(1).bytes(352) + RAMP.astype("<f4").tobytes()
    packed = b"a line\n" + (gzip.compress(plain, 0) if encoding == "gzip" else bz2.compress(plain))[kept]
    header = f"NRRD0004\ntype: float\ndimension: 3\nsizes: 3 4 5\nendian: little\nencoding: {encoding}\n"
    header += f"line skip: 1\nbyte skip: {skip}\n"
    Path("packed").write_bytes(packed)
    Path("volume").write_bytes(header.encode() + (b"\n" + packed if is_attached else b"data file: packed\n"))


@needs_newer_libraries
@pytest.mark.parametrize("form", [("gzip", 352, False), ("bzip2", 352, True), ("gzip", -1, True)])
def test_nrrd_skips_bytes_of_what_it_has_decompressed(tmp_path, form):
    write_nrrd_after_other_bytes(*form)
    np.testing.assert_array_equal(read_with_newer_libraries(tmp_path, "")["values"], RAMP)


@needs_newer_libraries
@pytest.mark.parametrize(("skip", "kept"), [(-1, slice(-16)), (352, slice(-16)), (348, slice(None))])
def test_compressed_nrrd_of_another_length_is_refused(tmp_path, skip, kept):
    write_nrrd_after_other_bytes("gzip", skip, False, kept)
    with pytest.raises(subprocess.CalledProcessError) as failure:
        read_with_newer_libraries(tmp_path, "", subprocess.PIPE)
    assert b"BadVolume" in failure.value.stderr.splitlines()[-1]


def plotfile(cells, lengths, is_spherical=False):
    """AMReX's, with one grid of ones."""
    Path("plt/Level_0").mkdir(parents=True)
    first, last = (f"({','.join(map(str, corner))})" for corner in ([0] * len(cells), np.subtract(cells, 1)))
    box = f"({first} {last} {first})"
    low, high, steps = (" ".join(map(str, row)) for row in ([0.0] * len(cells), lengths, np.divide(lengths, cells)))
    head = f"HyperCLaw-V1.1\n1\nrho\n{len(cells)}\n0\n0\n{low}\n{high}\n\n{box}\n0\n{steps}\n{2 * is_spherical}\n0\n"
    Path("plt/Header").write_text(head + "0 1 0\n0\n" + "".join(f"0 {end}\n" for end in lengths) + "Level_0/Cell\n")
    Path("plt/Level_0/Cell_H").write_text(f"1\n0\n1\n0\n(1 0\n{box}\n)\n1\nFabOnDisk: Cell_D_0 0\n")
    doubles = "((8, (64 11 52 0 1 12 0 1023)),(8, (8 7 6 5 4 3 2 1)))"
    Path("plt/Level_0/Cell_D_0").write_bytes(f"FAB {doubles}{box} 1\n".encode() + np.ones(cells).tobytes())
    return yt.load(Path("plt").absolute())


def test_an_axisymmetric_run_fills_the_ball():
    volume = from_yt(plotfile([16, 8], [10.0, np.pi], is_spherical=True), ("boxlib", "rho"), side=32)
    assert np.isfinite(whole(volume)).mean() == pytest.approx(np.pi / 6, rel=0.02)


def test_a_radial_gradient_does_not_wrap_around():
    rho = np.broadcast_to(np.arange(1.5, 9)[:, None, None], (8, 8, 8)).copy()
    box = np.array([[1, 9], [0, np.pi], [0, 2 * np.pi]])
    run = yt.load_uniform_grid({"density": (rho, "g/cm**3")}, rho.shape, bbox=box, geometry="spherical")
    values = whole(from_yt(run, ("gas", "density_gradient_r"), side=16, edges="fill"))
    assert np.unique(values[np.isfinite(values)]).tolist() == [1]


def test_a_level_may_be_finer_than_a_plotfiles_finest():
    volume = from_yt(plotfile([4] * 3, [1.0] * 3), ("boxlib", "rho"), 2)
    np.testing.assert_array_equal(whole(volume), np.ones((16,) * 3))


def test_a_flat_plotfile_is_one_cell_deep():
    assert from_yt(plotfile([4, 4], [4e8, 8e8]), ("boxlib", "rho")).spacing == [1e8, 2e8, 1e8]
