"""One file gives the same values by every route, or a refusal that names the cure."""

from __future__ import annotations

import itertools
from pathlib import Path

import h5py
import netCDF4
import numpy as np
import pytest
import xarray
import zarr
from zarr_stores import save_array

import dlvr
from import_routes import RAMP, Routes, field, hdf5


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture
def routes(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Routes(cluster)


def test_lists_of_mesh_blocks_point_to_yt(routes):
    flash = hdf5("plt_cnt_0000", {"dens": np.ones((4, 1, 8, 8)), "refine level": np.ones(4, "i4")})
    athena = hdf5("a.athdf", {"prim": np.ones((5, 1, 8, 8, 8))}, NumMeshBlocks=1)
    for path, options in itertools.product((flash, athena), ([], ["--first-axis-is-time"])):
        for result in routes.commands(*options, path):
            result.check_refused("mesh blocks", "from_yt")
    with h5py.File(flash) as file:
        routes.upload(file["dens"]).check_refused("from_yt")


PACKINGS = {
    "packed range": ("i2", {"scale_factor": 0.5, "add_offset": -100.0, "valid_range": np.int16([202, 1000])}),
    "unpacked range": ("i2", {"scale_factor": 0.5, "add_offset": 500.0, "valid_range": np.float32([1, 400])}),
    "negative scale": ("i2", {"scale_factor": -0.5, "valid_min": 1.0, "valid_max": 400.0}),
    "unsigned": ("i2", {"_Unsigned": "true", "add_offset": -32700.0, "valid_range": np.int16([32701, 33100 - 65536])}),
    "not packed": ("f4", {"valid_range": np.float32([1, 400])}),
}


def write_packed(model, dtype, attributes):
    """The voxel that holds 1 is never written."""
    with netCDF4.Dataset("a.nc", "w", format=model) as file:
        for name, size in zip("zyx", RAMP.shape, strict=True):
            file.createDimension(name, size)
        variable = file.createVariable("rho", dtype, tuple("zyx"))
        variable.set_auto_maskandscale(False)
        variable.setncatts(attributes)
        stored = ((RAMP - attributes.get("add_offset", 0)) / attributes.get("scale_factor", 1)).astype("i8")
        variable[:] = np.where(RAMP == 1, variable[:], stored.astype(dtype))


@pytest.mark.parametrize("packing", PACKINGS)
def test_a_valid_range_is_held_against_values_in_its_own_units(routes, packing):
    write_packed("NETCDF4", *PACKINGS[packing])
    results = [*routes.commands("a.nc"), *routes.libraries("a.nc")]
    write_packed("NETCDF3_CLASSIC", *PACKINGS[packing])
    expected = np.where((RAMP < 2) | (RAMP > 400), np.nan, RAMP)
    if packing == "unsigned":  # NetCDF's default fill is then 32769, which is as likely as any other value.
        expected[RAMP == 1] = 32769 - 32700
    for result in [*results, routes.python("a.nc"), *routes.libraries("a.nc")]:
        result.check(expected)


def test_values_in_other_files_must_all_be_there(routes):
    with h5py.File("external.h5", "w") as file:
        file.create_dataset("rho", data=RAMP, external=[("values.raw", 8, h5py.h5f.UNLIMITED)])
    layout = h5py.VirtualLayout(RAMP.shape, RAMP.dtype)
    layout[:] = h5py.VirtualSource(hdf5("part.h5", {"rho": RAMP}), "rho", RAMP.shape)
    with h5py.File("virtual.h5", "w") as file:
        file.create_virtual_dataset("rho", layout)
    for path in "external.h5", "virtual.h5":
        for result in routes.commands(path):
            result.check(RAMP)

    Path("values.raw").write_bytes(Path("values.raw").read_bytes()[:-1])
    Path("part.h5").unlink()
    for path in "external.h5", "virtual.h5":
        with h5py.File(path) as file:
            for result in routes.python(path), routes.upload(file["rho"]):
                result.check_refused("incomplete")


def test_a_classic_netcdf_file_that_lacks_its_last_bytes(routes):
    field().to_netcdf("a.nc", format="NETCDF3_CLASSIC")
    Path("a.nc").write_bytes(Path("a.nc").read_bytes()[:-4])
    for result in routes.python("a.nc"), *routes.libraries("a.nc"):
        result.check_refused("incomplete")


@pytest.mark.parametrize(("background", "size", "dtype"), [(1, 1e-9, "f8"), (-2e9, 10, "i4")])
def test_a_variation_that_float32_would_lose_is_refused_with_a_cure(routes, background, size, dtype):
    wave = size * np.array([[[-1, 0, 1]]])
    np.save("a.npy", (background + wave).astype(dtype))
    for result in routes.commands("a.npy"):
        result.check_refused("float32 would lose")
        cure = result.said.partition("--offset ")[2].split()[0].rstrip(".")
        for cured in routes.commands("--offset", cure, "a.npy"):
            cured.check(wave)
    for result in routes.commands("--offset", 0, "a.npy"):
        result.check(background + 0 * wave)


def test_a_constant_with_rounding_errors_loads(routes):
    np.save("a.npy", 1 + RAMP.astype("f8") * 1e-18)
    for result in routes.commands("a.npy"):
        result.check(np.ones_like(RAMP))


def test_float16_and_negative_options(routes):
    np.save("a.npy", (RAMP - 1).astype(">f2"))
    for path in "a.npy", hdf5("a.h5", {"rho": np.load("a.npy")}):
        for result in routes.commands("--origin", "-1,-.5,-1e3", "--fill", "-1e0", "--times", "-2.5e3", path):
            result.check(np.where(RAMP == 0, np.nan, RAMP - 1), origin=[-1, -0.5, -1000], times=[-2500])


def test_an_array_that_was_not_wholly_written_is_refused(routes):
    with h5py.File("a.h5", "w") as file:
        file.create_dataset("empty", RAMP.shape, "f4")
        file.create_dataset("begun", RAMP.shape, "f4", chunks=(2, 4, 3))[:4] = RAMP[:4]
        file.create_dataset("marked", RAMP.shape, "f4", chunks=(2, 4, 3), fillvalue=np.nan)[:4] = RAMP[:4]
        file.create_dataset("run", (2, *RAMP.shape), "f4", chunks=(1, 2, 4, 3))[0] = RAMP
        layout = h5py.VirtualLayout(RAMP.shape, "f4")
        layout[:] = h5py.VirtualSource(file["begun"])
        file.create_virtual_dataset("virtual", layout)
    for name in "empty", "begun", "marked":
        for result in routes.commands("--array", name, "a.h5"):
            result.check_refused("never written", "--sparse")
    for result in routes.commands("--array", "begun", "--sparse", "a.h5"):
        result.check(np.where(RAMP < 400, RAMP, 0))
    for result in routes.commands("--array", "marked", "--sparse", "a.h5"):
        result.check(np.where(RAMP < 400, RAMP, np.nan))
    with h5py.File("a.h5") as file:
        routes.upload(dlvr.Volume(file["run"], at=0)).check(RAMP)
        for array in dlvr.Volume(file["run"], at=1), file["virtual"]:
            routes.upload(array).check_refused("never written")


@pytest.mark.parametrize("link", [h5py.SoftLink("/last/density"), h5py.ExternalLink("other.h5", "/density")])
def test_a_link_is_followed_and_no_other_array_takes_its_place(routes, link):
    hdf5("other.h5", {"density": RAMP})
    hdf5("a.h5", {"initial/rho": -RAMP, "last/density": RAMP, "rho": link, "last/again": h5py.SoftLink("/")})
    for result in routes.native("--array", "rho", "a.h5"), routes.python("--array", "rho", "a.h5"):
        result.check(RAMP)
    hdf5("b.h5", {"initial/rho": -RAMP, "now/rho": link})
    for options in [], ["--array", "rho"]:
        for result in routes.commands(*options, "b.h5"):
            result.check_refused("choose one", "now/rho")
    hdf5("c.h5", {"initial/rho": -RAMP, "rho": h5py.ExternalLink("absent.h5", "/density")})
    for result in routes.commands("--array", "rho", "c.h5"):
        result.check_refused("not there")
    for result in routes.commands(hdf5("d.h5", {"a/rho": RAMP, "b/rho": h5py.SoftLink("/a/rho")})):
        result.check(RAMP)


def test_netcdf_4_under_any_name_and_hdf5_after_a_user_block(routes):
    write_packed("NETCDF4", "f4", {})
    for result in routes.commands(Path("a.nc").rename("wrfout_d01")):
        result.check(np.where(RAMP == 1, np.nan, RAMP))
    with h5py.File("a.mat", "w", userblock_size=512) as file:
        file["rho"] = RAMP
    for result in routes.commands("a.mat"):
        result.check(RAMP)


def test_packed_values_are_checked_unpacked_and_filled_as_stored(routes):
    for scale in 1e40, 1e-50:
        with h5py.File(hdf5("a.h5", {"rho": RAMP.astype("i2")}), "a") as file:
            file["rho"].attrs["scale_factor"] = scale
        for result in routes.commands("a.h5"):
            result.check_refused("--scale")
    write_packed("NETCDF4", "i2", {"scale_factor": 0.5})
    for result in routes.commands("--fill", 20, "a.nc"):
        result.check(np.where((RAMP == 1) | (RAMP == 10), np.nan, RAMP))
    for scale in 0, np.nan, np.inf:
        with pytest.raises(dlvr.BadVolume, match="scale"):
            dlvr.Volume(RAMP, scale=scale)


def test_unwritten_floats_with_an_offset_have_no_data(routes):
    write_packed("NETCDF4", "f8", {"add_offset": 256.0, "scale_factor": 0.5})
    for result in *routes.commands("a.nc"), *routes.libraries("a.nc"):
        result.check(np.where(RAMP == 1, np.nan, RAMP))


def test_stated_units_do_not_let_other_units_in_unconverted(routes):
    for path, units in ("g.h5", "g/cm3"), ("k.h5", "kg/m3"):
        with h5py.File(hdf5(path, {"rho": RAMP}), "a") as file:
            file["rho"].attrs["units"] = units
    for result in routes.commands("--units", "g/cm3", "g.h5", "k.h5"):
        result.check(RAMP, RAMP / 1000, units="g/cm3")
    for result in routes.commands("g.h5", "k.h5"):
        result.check_refused()
    client = dlvr.Client.local(routes.cluster.dir)
    client.append("grams", dlvr.open_volume("g.h5"), times=[0], units="g/cm3", progress=False)
    with pytest.raises(dlvr.Refused, match="kg/m3"):
        client.append("grams", dlvr.open_volume("k.h5"), times=[1], progress=False)


def test_a_contiguous_array_with_holes_is_refused(routes):
    values = np.ones((2, 16, 128, 128), "f4")
    values[:, 8:] = 0
    with h5py.File("a.h5", "w", userblock_size=512) as file:
        file["whole"] = values[0]
        file.create_dataset("begun", values[0].shape, "f4")[:8] = 1
        file.create_dataset("run", values.shape, "f4")[0] = values[0]
        routes.upload(file["whole"]).check(values[0])
    status = Path("a.h5").stat()
    if status.st_blksize > 4096 or 512 * status.st_blocks >= status.st_size:
        pytest.skip("this file system does not tell what was never written")
    for result in routes.commands("--array", "begun", "a.h5"):
        result.check_refused("never written", "--sparse")
    for options in ["whole"], ["begun", "--sparse"]:
        for result in routes.commands("--array", *options, "a.h5"):
            result.check(values[0])
    with h5py.File("a.h5") as file:
        routes.upload(dlvr.Volume(file["run"], at=0)).check(values[0])
        routes.upload(dlvr.Volume(file["run"], at=1)).check_refused("never written")


def test_a_zarr_array_needs_every_chunk(routes):
    save_array("store", RAMP + 1, chunks=(2, 4, 3))
    Path("store/1.0.0").unlink()
    for result in routes.python("store"), routes.upload(zarr.open("store", mode="r")):
        result.check_refused("incomplete", "--sparse")
    routes.python("--sparse", "store").check(np.where(RAMP // 200 == 1, 0, RAMP + 1))
    routes.python("--sparse", "--fill", 0, "store").check(np.where(RAMP // 200 == 1, np.nan, RAMP + 1))


def test_a_float32_mark_in_float64_values(routes):
    values = np.where(RAMP == 1, 1e20, RAMP.astype("f8"))
    field(values).to_netcdf("a.nc", encoding={"rho": {"_FillValue": None}})
    with h5py.File("a.nc", "a") as file:
        file["rho"].attrs["missing_value"] = np.float32([1e20])
    for result in *routes.commands("a.nc"), *routes.libraries("a.nc"):
        result.check(np.where(RAMP == 1, np.nan, RAMP))


def test_openpmds_factors_give_si_units(routes):
    with h5py.File(hdf5("a.h5", {"data/7/meshes/rho": RAMP}), "a") as file:
        grid = {"axisLabels": [b"z", b"y", b"x"], "gridGlobalOffset": [0.0, 0, 4], "gridSpacing": [4.0, 1, 2]}
        file["data/7/meshes/rho"].attrs.update(grid, unitSI=4.0, gridUnitSI=0.5)
        file["data/7"].attrs.update(time=7.0, timeUnitSI=0.25)
    facts = {"origin": [2, 0, 0], "spacing": [1, 0.5, 2], "times": [1.75], "length_units": "m", "time_units": "s"}
    routes.python("a.h5").check(4 * RAMP, **facts)


def test_a_mark_that_xarray_has_applied_is_not_applied_again(routes):
    field().to_netcdf("a.nc", encoding={"rho": {"_FillValue": np.float32(0)}})
    routes.upload(xarray.load_dataarray("a.nc").copy(data=RAMP)).check(RAMP)


def packed_like_its_values(path, values, **attributes):
    """As reanalyses are: each file has the packing that suits its own range."""
    with netCDF4.Dataset(path, "w") as file:
        for name, size in zip("zyx", values.shape, strict=True):
            file.createDimension(name, size)
        variable = file.createVariable("rho", "i2", tuple("zyx"))
        middle = (values.max() + values.min()) / 2
        variable.setncatts({"scale_factor": np.ptp(values) / 65000, "add_offset": middle, **attributes})
        variable[:] = values
    return xarray.load_dataarray(path)


def test_packed_files_that_xarray_has_joined_or_changed_keep_their_values(routes):
    ramp = RAMP.astype("f8")
    narrow, wide = packed_like_its_values("a.nc", ramp), packed_like_its_values("b.nc", 3 * ramp - 400)
    routes.upload(*xarray.concat([narrow, wide], "time")).check(narrow, wide)
    narrow -= 10
    routes.upload(narrow).check(narrow)

    limits = {"valid_range": np.int16([-32500, 32500])}
    narrow, wide = packed_like_its_values("c.nc", ramp, **limits), packed_like_its_values("d.nc", 2 * ramp, **limits)
    routes.upload(*xarray.concat([narrow, wide], "time")).check_refused("joined", "valid_range")
    routes.upload(narrow, wide).check(narrow, wide)


@pytest.mark.parametrize("precision", [np.float32, np.float64])
def test_of_the_least_packed_numbers_only_the_default_fill_is_no_data(routes, precision):
    stored = RAMP.astype("i2") - 32767 - 1
    with netCDF4.Dataset("a.nc", "w") as file:
        for name, size in zip("zyx", RAMP.shape, strict=True):
            file.createDimension(name, size)
        file.createVariable("rho", "i2", tuple("zyx"))[:] = stored
        file["rho"].setncatts({"scale_factor": precision(0.003), "add_offset": precision(400.1)})
    for result in *routes.libraries("a.nc"), *routes.commands("a.nc"):
        result.check(np.where(stored == -32767, np.nan, stored * 0.003 + 400.1))


@pytest.mark.parametrize("option", ["--fill", "--time", "--times", "--origin"])
def test_an_empty_word_is_no_number(routes, option):
    np.save("a.npy", RAMP)
    routes.native(*["--append"] * (option == "--time"), option, "", "--", "a.npy").check_refused(option, "empty")


def test_a_variable_of_several_netcdf_files_is_refused_with_its_cure(routes):
    for n in 0, 1:
        field(RAMP[None] + n, ("time", *"zyx")).to_netcdf(f"{n}.nc", format="NETCDF3_64BIT", unlimited_dims=["time"])
    with netCDF4.MFDataset(["0.nc", "1.nc"]) as files:
        with pytest.raises(dlvr.BadVolume, match="each file's own variable"):
            dlvr.Volume(files["rho"], at=0)
        with pytest.raises(dlvr.BadVolume, match="no array"):
            dlvr.Volume(files)


@pytest.mark.parametrize("precision", [np.float32, np.float64])
def test_an_edit_does_not_turn_the_default_fill_of_a_packed_file_into_values(routes, precision):
    with netCDF4.Dataset("a.nc", "w") as file:
        for name, size in zip("zyx", RAMP.shape, strict=True):
            file.createDimension(name, size)
        file.createVariable("rho", "i2", tuple("zyx"))[:3] = RAMP[:3]
        file["rho"].setncatts({"scale_factor": precision(0.37), "add_offset": precision(100)})
    edited = xarray.load_dataarray("a.nc")
    edited[0, 0, 0] = 0
    fill = float(edited[-1, 0, 0])
    routes.upload(edited).check_refused("never written", "where()")
    routes.upload(edited.where(edited != fill)).check(np.where(RAMP < 300, edited, np.nan))
    edited.encoding.clear()
    routes.upload(edited).check(edited)


def test_joined_packed_files_with_a_valid_range_load_once_the_user_vouches_for_them(routes):
    limits = {"valid_range": np.int16([-32500, 32500])}
    files = [packed_like_its_values(f"{n}.nc", n * RAMP.astype("f8"), **limits) for n in (1, 2)]
    routes.upload(*(dlvr.Volume(step, fill_values=[np.nan]) for step in xarray.concat(files, "time"))).check(*files)


@pytest.mark.parametrize("packing", [{}, {"scale_factor": 0.5}], ids=["plain", "packed"])
@pytest.mark.parametrize("mark", [11, -999])
def test_the_first_files_valid_range_takes_no_values_of_a_joined_one(routes, packing, mark):
    stored, scale = np.where(RAMP == 11, mark, RAMP).astype("i2" if packing else "f4"), packing.get("scale_factor", 1)
    for n in 1, 2:
        limits = {"valid_range": np.array([0, 500 * n], stored.dtype)}
        field(n * stored).assign_attrs(limits | packing).to_netcdf(f"{n}.nc")
    narrow, wide = xarray.load_dataarray("1.nc"), xarray.load_dataarray("2.nc")
    values = np.where(stored < 0, np.nan, stored * scale)
    routes.upload(*xarray.concat([narrow, wide], "time")).check_refused("joined", "valid_range")
    with xarray.open_dataarray("1.nc") as narrow, xarray.open_dataarray("2.nc", mask_and_scale=False) as wide:
        routes.upload(narrow, wide).check(values, 2 * values)
        routes.upload(narrow[:2]).check(values[:2])


def test_the_default_fill_is_no_data_after_where_or_astype(routes):
    with netCDF4.Dataset("a.nc", "w") as file:
        for name, size in zip("zyx", RAMP.shape, strict=True):
            file.createDimension(name, size)
        file.createVariable("rho", "f4", tuple("zyx"))[:3] = RAMP[:3]
    read = xarray.load_dataarray("a.nc")
    for computed in read.where(read >= 0), read.astype("f8"):
        routes.upload(computed).check(np.where(RAMP < 300, RAMP, np.nan))


def test_the_first_files_valid_range_takes_no_values_of_a_join_in_groups(routes):
    for n in 1, 2:
        field(n * RAMP).assign_attrs(valid_max=np.float32(500 * n)).to_netcdf(f"{n}.nc", group="fine")
    joined = xarray.concat([xarray.load_dataarray(f"{n}.nc", group="fine") for n in (1, 2)], "time")
    routes.upload(*joined).check_refused("joined")


def with_a_mark(scale=1, mark=-999):
    return field(np.where(RAMP == 11, mark, scale * RAMP)).assign_attrs(valid_range=np.float32([0, 500 * scale]))


@pytest.mark.parametrize("first", ["deleted", "in Zarr", "with wild values"])
def test_a_valid_range_takes_only_values_that_are_known_to_be_its_files(routes, first):
    for n in 1, 2:
        values = with_a_mark(n, 9999)
        values[0, 0, 1] = 501 if first == "with wild values" else 1
        values.to_dataset().to_zarr(f"{n}") if first == "in Zarr" else values.to_netcdf(f"{n}")
    engine = "zarr" if first == "in Zarr" else "netcdf4"
    with xarray.open_dataarray("1", engine=engine) as unread:
        routes.upload(unread).check(unread.where(unread <= 500))
    joined = xarray.concat([xarray.load_dataarray(f"{n}", engine=engine) for n in (1, 2)], "time")
    if first == "deleted":
        Path("1").unlink()
    routes.upload(joined[1]).check_refused("joined", "valid_range")


def test_values_outside_the_valid_range_of_a_loaded_array_are_refused_with_cures_that_work(routes):
    with_a_mark().to_dataset().to_zarr("store")
    loaded = xarray.load_dataarray("store", engine="zarr")
    routes.upload(loaded).check_refused("open_volume", "where()", "fill_values=[math.nan]")
    for cured in dlvr.open_volume("store"), loaded.where(loaded >= 0):
        routes.upload(cured).check(np.where(RAMP == 11, np.nan, RAMP))
    routes.upload(dlvr.Volume(loaded, fill_values=[np.nan])).check(loaded)


def test_an_array_in_a_newer_format_of_hdf5_is_no_broken_link(routes):
    with h5py.File(hdf5("a.h5", {"rho": RAMP})) as file:
        layout = b"\1" + file["rho"].id.get_offset().to_bytes(8, "little")
    Path("a.h5").write_bytes(Path("a.h5").read_bytes().replace(b"\3" + layout, b"\5" + layout))  # Its version.
    for choice in [], ["--array", "rho"]:
        routes.native(*choice, "a.h5").check_refused("newer HDF5")


def test_both_commands_say_what_they_understood(routes):
    np.save("a.npy", RAMP)
    lines = {name: (name, -2.0 * np.arange(n), {"units": "km"}) for name, n in zip("xyz", RAMP.shape, strict=True)}
    run = field(np.stack([RAMP, RAMP]), tuple("txyz"), t=("t", [3, 4.5], {"units": "s"}), **lines)
    run.assign_attrs(units="K").to_netcdf("a.nc")
    for result in routes.commands("a.npy"):
        assert "axes zyx (default); origin 0,0,0 (default); spacing 1,1,1 (default); no times\n" in result.said
    for result in routes.commands("--first-axis-is-time", "a.nc"):
        assert (
            ": 5 x 4 x 3 voxels of rho, in K; axes xyz, flipped along xyz; origin -9,-7,-5 km; spacing 2,2,2 km; "
            "time 3 to 4.5 s\n"
        ) in result.said


def test_what_is_no_volume_file_is_refused_with_its_cure(routes):
    Path("plt00010/Level_0").mkdir(parents=True)
    Path("rho.dbl").write_bytes(RAMP.tobytes())
    Path("run.pvd").write_text(
        '<VTKFile type="Collection"><Collection><DataSet timestep="0.5" file="a.vti"/></Collection></VTKFile>'
    )
    for path, cure in {"plt00010": "from_yt", "rho.dbl": "--shape", "run.pvd": "--times 0.5"}.items():
        for result in routes.commands(path):
            result.check_refused(cure)


def test_only_files_that_describe_themselves_need_python(routes, monkeypatch):
    np.save("a.npy", RAMP)
    Path("numpy.py").write_text("raise SystemExit('the current folder is not for imports')")
    routes.native(hdf5("a.h5", {"rho": RAMP})).check(RAMP)
    monkeypatch.setenv("DLVR_PYTHON", "/absent")
    routes.native("a.npy").check(RAMP)
    routes.native("a.h5").check_refused("/absent", "python3-h5py")


@pytest.mark.parametrize("layout", [{}, {"chunks": (1, 9, 9, 9), "compression": "gzip"}], ids=["raw", "chunked"])
def test_many_threads_read_the_timesteps_of_a_packed_and_turned_array(routes, layout):
    stored = np.random.default_rng(1).integers(0, 99, (3, 70, 20, 90)).astype(">i2")
    with h5py.File("a.h5", "w", userblock_size=512) as file:
        file.create_dataset("rho", data=stored, **layout).attrs.update(scale_factor=0.1, _FillValue=7, units=b"K  ")
    options = "--first-axis-is-time", "--axes=yxz", "--spacing=1,1,-1", "--offset=3", "--fill=8", "--block=16"
    values = np.where(np.isin(stored, (7, 8)), np.nan, stored * 0.1 + 3).transpose(0, 3, 1, 2)[:, ::-1]
    for result in routes.commands(*options, "a.h5"):
        result.check(*values, units="K")


def test_hdf5_that_is_cut_short_or_needs_an_absent_filter_is_refused(routes):
    with h5py.File("a.h5", "w") as file:
        array = file.create_dataset(
            "rho", RAMP.shape, "f4", chunks=RAMP.shape, compression=401, allow_unknown_filter=True
        )
        array.id.write_direct_chunk((0, 0, 0), RAMP.tobytes())
    Path("b.h5").write_bytes(Path(hdf5("b.h5", {"rho": RAMP})).read_bytes()[:-1])
    for path, words in {"a.h5": ("401", "HDF5_PLUGIN_PATH"), "b.h5": ("truncated", "Copy it again")}.items():
        for result in routes.commands(path):
            result.check_refused(*words)


def test_a_timestep_with_no_data_is_never_saved_in_silence(routes):
    write_packed("NETCDF4", "f4", {"valid_min": np.float32(1000)})
    for result in *routes.commands("a.nc"), *routes.libraries("a.nc"):
        result.check_refused("every value is outside", "valid_min")
    np.save("empty.npy", RAMP * np.nan)
    for result in routes.commands("empty.npy"):
        result.check(RAMP * np.nan)
        assert "empty.npy has no data at all" in result.said


@pytest.mark.parametrize(
    "layout", [{}, {"compression": 1, "shuffle": True, "fletcher32": True}], ids=["plain", "packed"]
)
def test_hdf5_arrays_of_any_type_and_with_an_axis_of_one(routes, layout):
    arrays = {"float": RAMP.astype(">f4"), "short": RAMP.astype(">i2"), "wide": RAMP.astype(np.longdouble)}
    arrays["padded"] = RAMP[:, None].astype("f8")
    with h5py.File("a.h5", "w") as file:
        for name, values in (arrays | {"run": np.stack([-RAMP, RAMP])}).items():
            file.create_dataset(name, data=values, **layout)
    for name in arrays:
        for result in routes.commands("--array", name, "a.h5"):
            result.check(RAMP)
    for result in routes.commands("--array", "run", "a.h5"):
        result.check_refused("--first-axis-is-time")


def test_an_unclear_choice_of_array_lists_them(routes):
    hdf5("a.h5", {"line": np.zeros(7), "vars/rho": RAMP, "vars/vx": np.full((2, 2, 2), 7.0)})
    for choice in [], ["--array", "vars/nothing/here"]:
        for result in routes.commands(*choice, "a.h5"):
            result.check_refused("--array", "vars/rho  (5, 4, 3)", "vars/vx  (2, 2, 2)")
    for result in routes.commands("--array", "line", "a.h5"):
        result.check_refused("(7")
    for name in "/vars/rho", "rho":
        routes.native("--array", name, "a.h5").check(RAMP)


def test_all_marks_of_a_packed_hdf5_array_count_together(routes):
    with h5py.File(hdf5("a.h5", {"t": np.int16([[[10, -99, -1, 5000, 0]]])}), "a") as file:
        file["t"].attrs.update(scale_factor=0.5, add_offset=100.0, _FillValue=-99.0, missing_value=-1.0)
        file["t"].attrs["valid_max"] = np.int16(4000)
    for result in routes.commands("a.h5"):
        result.check([[[105, np.nan, np.nan, np.nan, 100]]])


def test_unwritten_values_are_no_data_only_under_netcdfs_default_fill_or_the_users(routes):
    with h5py.File("a.h5", "w") as file:
        for name, fill in ("netcdf", netCDF4.default_fillvals["f4"]), ("plain", 2):
            file.create_dataset(name, RAMP.shape, "f4", chunks=(2, 4, 3), fillvalue=fill)[:4] = RAMP[:4] + 3
    for options, rest in (["netcdf"], np.nan), (["plain"], 2), (["plain", "--fill", 2], np.nan):
        routes.python("--array", *options, "a.h5").check_refused("never written")
        for result in routes.commands("--array", *options, "--sparse", "a.h5"):
            result.check(np.where(RAMP < 400, RAMP + 3, rest))
    for result in routes.commands("--array", "plain", "a.h5"):
        result.check_refused("never written")
