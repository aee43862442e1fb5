"""One file gives one result by every route: what it says about its array is used, or the refusal names the cure."""

from __future__ import annotations

import contextlib
import io
import itertools
import shutil
import sys
import warnings
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import h5py
import netCDF4
import numpy as np
import pytest
import xarray
import zarr

import dlvr
from dlvr.__main__ import main
from read_back import read_back

RAMP = np.fromfunction(lambda z, y, x: x + 10 * y + 100 * z, (5, 4, 3), dtype="f4")
NAMES = (f"d{n}" for n in itertools.count())


@dataclass
class Result:
    said: str
    dataset: dict | None = None
    timesteps: list | None = None

    def check(self, *timesteps, **facts):
        assert self.dataset, self.said
        np.testing.assert_allclose(self.timesteps, timesteps, rtol=1e-6)
        for key, value in facts.items():
            assert self.dataset[key] == pytest.approx(value), key

    def check_refused(self, *words):
        assert self.dataset is None
        assert all(word in self.said for word in words), self.said


class Routes:
    def __init__(self, cluster):
        self.cluster = cluster

    def _result(self, name, status, said):
        answer = self.cluster.call("GET", f"/v1/datasets/{name}")
        if status:
            assert (status, answer.status) == (2, 404), said
            return Result(said)
        dataset = answer.json()
        return Result(said, dataset, [read_back(self.cluster, name, t) for t in range(dataset["timesteps"])])

    def native(self, *arguments):
        name = next(NAMES)
        done = self.cluster.run("ingest", "--dataset", name, "--wait", 0, *arguments, check=False)
        return self._result(name, done.returncode, done.stderr)

    def python(self, *arguments):
        name = next(NAMES)
        words = ["dlvr", "ingest", "--dir", self.cluster.dir, "--dataset", name, *arguments]
        with (
            mock.patch.object(sys, "argv", list(map(str, words))),
            mock.patch.object(warnings, "formatwarning"),
            warnings.catch_warnings(record=True) as caught,
            contextlib.redirect_stderr(io.StringIO()) as said,
        ):
            warnings.simplefilter("always")
            status = main()
        return self._result(name, status, said.getvalue() + " ".join(str(warning.message) for warning in caught))

    def upload(self, *arrays, **description):
        name = next(NAMES)
        try:
            with dlvr.Client.local(self.cluster.dir) as client:
                client.upload(name, *arrays, progress=False, **description)
        except dlvr.BadVolume as error:
            return self._result(name, 2, str(error))
        return self._result(name, 0, "")

    def commands(self, *arguments):
        """Where both load a file, they agree to the bit, so that either can resume what the other began."""
        native, python = self.native(*arguments), self.python(*arguments)
        if native.dataset and python.dataset:
            assert np.array(native.timesteps).tobytes() == np.array(python.timesteps).tobytes()
            for key in "shape", "origin", "spacing", "times", "field", "units", "length_units":
                assert native.dataset.get(key) == python.dataset.get(key), key
        return [native, python]

    def libraries(self, path, name="rho"):
        with netCDF4.Dataset(path) as file, xarray.open_dataset(path) as decoded:
            results = [self.upload(file[name]), self.upload(decoded[name])]
        with xarray.open_dataset(path, decode_cf=False) as stored:
            results += [self.upload(stored[name])] * ("coordinates" not in stored[name].attrs)
        if h5py.is_hdf5(path):
            with h5py.File(path) as file:
                results.append(self.upload(file[name]))
        return results

    def python_routes(self, field):
        """An xarray array: as it is, in both kinds of NetCDF and in Zarr. Leaves a.nc."""
        field.to_netcdf("a.nc", format="NETCDF4")
        field.to_netcdf("classic", format="NETCDF3_64BIT")
        field.to_dataset().to_zarr("store", mode="w")
        shutil.copy("a.nc", "no_suffix")
        results = [self.upload(field), self.upload(zarr.open("store", mode="r")["rho"]), *self.libraries("a.nc")]
        return results + [self.python("--array", "rho", path) for path in ("no_suffix", "classic", "store")]

    def every(self, field):
        return [*self.python_routes(field), *self.commands("--array", "rho", "a.nc")]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture
def routes(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Routes(cluster)


def field(values=RAMP, dims=("z", "y", "x"), **coordinates):
    return xarray.DataArray(values, dims=dims, coords=coordinates, name="rho")


def hdf5(path, arrays, **attributes):
    with h5py.File(path, "w") as file:
        file.update(arrays)
        file.attrs.update(attributes)
    return path


def test_named_axes_count_by_every_route(routes):
    for result in routes.every(field(RAMP.T, ("x", "y", "z"))):
        result.check(RAMP)
    for result in routes.commands("--axes", "zyx", "a.nc"):
        result.check(RAMP.T)


@pytest.mark.parametrize("dims", [("y", "x", "z"), ("lat", "lon", "level")])
def test_other_orders_and_names_count_too(routes, dims):
    for result in routes.every(field(RAMP.transpose(1, 2, 0), dims)):
        result.check(RAMP)


def test_coordinates_give_the_place_and_descending_ones_are_flipped(routes):
    down = field(RAMP[::-1, :, ::-1], z=[40.0, 30, 20, 10, 0], y=np.arange(4) * 0.1, x=[3.0, 1, -1])
    for result in routes.every(down):
        result.check(RAMP, origin=[-2, -0.05, -5], spacing=[2, 0.1, 10])
    for spacing in "1,1,-3", "1,1,3":
        for result in routes.commands("--spacing", spacing, "a.nc"):
            result.check(RAMP, origin=[-2, -0.05, -5], spacing=[1, 1, 3])


def test_a_negative_spacing_flips_an_array_of_many_blocks(routes):
    values = np.random.default_rng(1).random((35, 18, 21), "f4")
    np.save("a.npy", values.T)
    for result in routes.commands("--block", 16, "--axes", "xyz", "--spacing", "-1,-2,-3", "a.npy"):
        result.check(values[::-1, ::-1, ::-1], spacing=[1, 2, 3])
    for array in values, dlvr.Volume(values):
        routes.upload(array, spacing=(1, -2, 3)).check(values[:, ::-1], spacing=[1, 2, 3])


def test_depth_runs_down_and_lengths_are_brought_to_one_unit(routes):
    x, y = ("x", [0.0, 1, 2], {"units": "km"}), ("y", [0.0, 1, 2, 3], {"units": "km"})
    depth = "z", [50.0, 150, 250, 350, 450], {"units": "m", "positive": "down"}
    for result in routes.every(field(x=x, y=y, z=depth)):
        result.check(RAMP[::-1], origin=[-0.5, -0.5, -0.5], spacing=[1, 1, 0.1])
    for result in routes.commands("--origin", "0,0,0", "--spacing", "1,1,2", "a.nc"):
        result.check(RAMP[::-1], spacing=[1, 1, 2])


def test_a_stretched_grid_is_refused_unless_the_user_places_it(routes):
    stretched = field(z=np.arange(5.0), y=np.arange(4.0), x=[1.0, 10, 100])
    for result in routes.every(stretched):
        result.check_refused("stretched", "Resample", "--spacing")
    for result in routes.commands("--origin", "0,0,0", "--spacing", "1,2,3", "a.nc"):
        result.check(RAMP, spacing=[1, 2, 3])
    routes.upload(stretched, spacing=(1, 2, 3)).check(RAMP, spacing=[1, 2, 3])


def test_curved_grids_are_refused(routes):
    j, i = np.indices((4, 3))
    for curved in (
        field(dims=("k", "j", "i"), lon=(("j", "i"), i + 0.5 * j), lat=(("j", "i"), j - 0.5 * i)),
        field(dims=("phi", "theta", "r")),
    ):
        for result in routes.every(curved):
            result.check_refused("curved")


def test_plutos_coordinates_and_time(routes):
    def write(name, x, y, z):
        grids = {f"{name}/{axis}": values for axis, values in zip("XYZ", (x, y, z), strict=True)}
        with h5py.File(hdf5("data.h5", {"Timestep_0/vars/rho": RAMP, **grids}), "a") as file:
            file["Timestep_0"].attrs["Time"] = 2.5
        with h5py.File("data.h5") as file:
            return [*routes.commands("--array", "rho", "data.h5"), routes.upload(file["Timestep_0/vars/rho"])]

    z, y, x = np.meshgrid(*(np.linspace(0, 6, n + 1) for n in RAMP.shape), indexing="ij")
    for result in write("node_coords", x, y, z):
        result.check(RAMP, origin=[0, 0, 0], spacing=[2, 1.5, 1.2], times=[2.5])
    for result in write("cell_coords", *(axis[1:, 1:, 1:] for axis in (x, y, z))):
        result.check(RAMP, origin=[1, 0.75, 0.6], spacing=[2, 1.5, 1.2])
    for result in write("node_coords", x**2, y, z):
        result.check_refused("stretched")
    for result in write("node_coords", x * np.cos(y / 9), x * np.sin(y / 9), z):
        result.check_refused("curved")


def test_arrays_named_x_y_and_z_beside_the_field(routes):
    hdf5("a.h5", {"rho": RAMP.T, "x": [0, 2, 4], "y": [0, 1, 2, 3], "z": [5, 4, 3, 2, 1, 0], "time": 7})
    for result in routes.commands("a.h5"):
        result.check(RAMP[::-1], origin=[-1, -0.5, 0], spacing=[2, 1, 1], times=[7])


@pytest.mark.parametrize(
    "attributes",
    [
        {"origin": [1.0, 0.5, 2], "delta": [2.0, 1, 4]},
        {"axisLabels": [b"z", b"y", b"x"], "gridGlobalOffset": [0.0] * 3, "gridSpacing": [4.0, 1, 2]},
    ],
    ids=["Carpet", "openPMD"],
)
def test_a_grid_in_attributes_places_the_array(routes, attributes):
    with h5py.File(hdf5("a.h5", {"rho": RAMP}), "a") as file:
        file["rho"].attrs.update(attributes)
    for result in routes.commands("a.h5"):
        result.check(RAMP, origin=[0, 0, 0], spacing=[2, 1, 4])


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


def test_a_timestep_with_no_data_is_never_saved_in_silence(routes):
    write_packed("NETCDF4", "f4", {"valid_min": np.float32(1000)})
    for result in *routes.commands("a.nc"), *routes.libraries("a.nc"):
        result.check_refused("every value is outside", "valid_min")
    np.save("empty.npy", RAMP * np.nan)
    for result in routes.commands("empty.npy"):
        result.check(RAMP * np.nan)
        assert "empty.npy has no data at all" in result.said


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


def test_files_are_put_in_the_order_of_their_own_times(routes):
    def write(time, units="days since 2000-01-01"):
        field(RAMP[None] + time, ("time", *"zyx"), time=("time", [time], {"units": units})).to_netcdf(f"s{time}.nc")
        return f"s{time}.nc"

    files = [write(time) for time in (1, 10, 2)]
    for result in *routes.commands(*files), routes.upload(*(xarray.load_dataarray(path) for path in files)):
        result.check(RAMP + 1, RAMP + 2, RAMP + 10, times=[1, 2, 10])
    for result in routes.commands("--times", "1,2,10", *files):
        result.check_refused("out of order")

    files = "s1.nc", write(0, "days since 2001-01-01")
    for result in routes.commands(*files):
        result.check_refused("2001-01-01", "--times")
    for result in routes.commands("--times", "1,366", *files):
        result.check(RAMP + 1, RAMP, times=[1, 366])


def test_an_axis_of_time_gives_the_times(routes):
    series = field(np.stack([RAMP, -RAMP]), ("t", *"zyx"), t=[0.5, 2])
    series.to_netcdf("first.nc")
    series.transpose("x", "y", "z", "t").to_netcdf("last.nc")
    for path in "first.nc", "last.nc":
        for result in routes.commands("--first-axis-is-time", path):
            result.check(RAMP, -RAMP, times=[0.5, 2])


def test_files_with_no_times_must_not_be_sorted_as_text(routes):
    for number in 1, 2, 10, 0.25, 0.5:
        np.save(f"s{number}.npy", RAMP + number)
    for order in (1, 10, 2), (10, 1, 2):
        for result in routes.commands(*(f"s{number}.npy" for number in order)):
            result.check_refused("s10.npy", "ls -v")
    for order in (1, 2, 10), (0.25, 0.5, 2, 1):
        for result in routes.commands(*(f"s{number}.npy" for number in order)):
            result.check(*(RAMP + number for number in order))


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
    for name in "empty", "begun":
        for result in routes.commands("--array", name, "a.h5"):
            result.check_refused("never written", "--sparse")
    for result in routes.commands("--array", "begun", "--sparse", "a.h5"):
        result.check(np.where(RAMP < 400, RAMP, 0))
    for result in routes.commands("--array", "marked", "a.h5"):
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


def test_a_series_is_of_one_field_in_one_unit(routes):
    files = hdf5("a.h5", {"density": RAMP}), hdf5("b.h5", {"pressure": -RAMP})
    for result in routes.commands(*files):
        result.check_refused("density", "pressure", "--field")
    for result in routes.commands("--field", "both", *files):
        result.check(RAMP, -RAMP)
    for result in routes.commands(hdf5("a.h5", {"rho_9": RAMP}), hdf5("b.h5", {"rho_10": -RAMP})):
        result.check(RAMP, -RAMP)
    for result in routes.commands(hdf5("a.h5", {"B1": RAMP}, time=2), hdf5("b.h5", {"B2": -RAMP}, time=3)):
        result.check_refused("B1", "B2")

    for path, units in ("a.nc", "g/cm^3"), ("b.nc", "kg/m^3"):
        field().assign_attrs(units=units).to_netcdf(path)
    for result in routes.commands("--scale", 1000, "a.nc", "b.nc"):
        result.check_refused()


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


def test_a_profile_named_like_time_leaves_its_axis_in_space(routes):
    down = field(RAMP[::-1], z=[8.0, 6, 4, 2, 0], y=np.arange(4.0), x=np.arange(3.0), T=("z", np.arange(5.0)))
    for result in routes.python_routes(down):
        result.check(RAMP, spacing=[1, 1, 2])


def test_a_staggered_field_is_placed_by_the_user(routes):
    hdf5("a.h5", {"vx": RAMP[::-1], "x": [1, 3], "y": [0, 1, 2, 3], "z": [4, 3, 2, 1, 0]})
    for result in routes.commands("a.h5"):
        result.check_refused("--axes", "--spacing", "--origin")
    for result in routes.commands("--axes", "zyx", "--spacing", "2,1,-1", "--origin=-1,-.5,-.5", "a.h5"):
        result.check(RAMP, origin=[-1, -0.5, -0.5], spacing=[2, 1, 1])


def test_a_series_has_its_files_unit_of_length(routes):
    for units in "km", "m":
        axes = {
            name: (name, np.arange(n, dtype="f8"), {"units": units}) for name, n in zip("zyx", RAMP.shape, strict=True)
        }
        field(**axes).to_netcdf(f"{units}.nc")
    for result in routes.commands("km.nc"):
        result.check(RAMP, length_units="km")
    for result in routes.commands("km.nc", "m.nc"):
        result.check_refused("units")


def test_unwritten_floats_with_an_offset_have_no_data(routes):
    write_packed("NETCDF4", "f8", {"add_offset": 256.0, "scale_factor": 0.5})
    for result in *routes.commands("a.nc"), *routes.libraries("a.nc"):
        result.check(np.where(RAMP == 1, np.nan, RAMP))


def test_a_time_beside_the_array_comes_before_an_outer_groups(routes):
    with h5py.File(hdf5("a.h5", {"run/late/rho": RAMP, "run/late/time": 5.0}), "a") as file:
        file["run"].attrs["time"] = 0.0
    for result in routes.commands("a.h5"):
        result.check(RAMP, times=[5])


def test_a_digit_in_a_dimensions_name_turns_nothing(routes):
    xarray.Dataset({"rho": (("z2", "y2", "x2"), RAMP)}).to_netcdf("a.nc")
    routes.python("a.nc").check(RAMP)


def test_stated_units_do_not_let_other_units_in_unconverted(routes):
    for path, units in ("g.h5", "g/cm3"), ("k.h5", "kg/m3"):
        with h5py.File(hdf5(path, {"rho": RAMP}), "a") as file:
            file["rho"].attrs["units"] = units
    for result in routes.commands("--units", "g/cm3", "g.h5", "k.h5"):
        result.check_refused()
    client = dlvr.Client.local(routes.cluster.dir)
    client.append("grams", dlvr.open_volume("g.h5"), times=[0], units="g/cm3", progress=False)
    with pytest.raises(dlvr.Refused, match="kg/m3"):
        client.append("grams", dlvr.open_volume("k.h5"), times=[1], units="g/cm3", progress=False)


def test_a_groups_own_time_comes_before_the_files(routes):
    with h5py.File(hdf5("a.h5", {"early/rho": RAMP, "time": 9.0}), "a") as file:
        file["early"].attrs["time"] = 2.0
    for result in routes.commands("a.h5"):
        result.check(RAMP, times=[2])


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


def test_a_contiguous_array_that_was_only_begun_is_refused(routes):
    with h5py.File("a.h5", "w") as file:
        file.create_dataset("rho", RAMP.shape, "f4")[:2] = RAMP[:2]
    for result in routes.commands("a.h5"):
        result.check_refused("never written")


def zarr_without_empty_chunks(values, chunks):
    zarr.array(values, chunks=chunks, store="store", overwrite=True, write_empty_chunks=False)


def test_a_dense_zarr_array_needs_every_chunk_and_a_background_does_not(routes):
    zarr_without_empty_chunks(RAMP + 1, (2, 4, 3))
    Path("store/1.0.0").unlink()
    for result in routes.python("store"), routes.upload(zarr.open("store", mode="r")):
        result.check_refused("incomplete", "--sparse")
    routes.python("--sparse", "store").check(np.where(RAMP // 200 == 1, 0, RAMP + 1))
    routes.python("--fill", 0, "store").check(np.where(RAMP // 200 == 1, np.nan, RAMP + 1))

    run = np.stack([0 * RAMP, np.where(RAMP > 310, RAMP, 0), RAMP + 1])
    zarr_without_empty_chunks(run, (1, 2, 4, 3))
    routes.upload(*(dlvr.open_volume("store", at=at) for at in (1, 2))).check(*run[1:])
    routes.python("--first-axis-is-time", "store").check_refused("--sparse")
    routes.python("--first-axis-is-time", "--sparse", "store").check(*run)


def test_a_zarr_array_with_a_background_that_has_lost_a_chunk_is_refused(routes):
    zarr_without_empty_chunks(np.where(RAMP > 10, RAMP, 0), (2, 4, 3))
    Path("store/1.0.0").unlink()
    routes.python("store").check_refused("incomplete")


def series_of(*names):
    return [hdf5(f"{n}.h5", {name: RAMP + n}) for n, name in enumerate(names)]


@pytest.mark.parametrize("names", [("B1", "B2"), ("Ni56", "Ni58"), ("vx1_0001", "vx2_0002"), ("B_1", "B_2")])
def test_numbered_components_are_no_series(routes, names):
    for result in routes.commands(*series_of(*names)):
        result.check_refused(*names, "--field")
    for result in routes.commands("--field", "one", *series_of(*names)):
        result.check(RAMP, RAMP + 1)


@pytest.mark.parametrize(
    "names",
    [
        ("t0", "t1"),
        ("1", "2"),
        ("rho_Step_1", "rho_Step_2"),
        ("rho09", "rho10"),
        ("rho100", "rho200"),
        ("B1_t0.5", "B1_t1.0"),
        ("rho_8", "rho_9", "rho_10"),
    ],
)
def test_numbers_that_count_timesteps_make_a_series(routes, names):
    for result in routes.commands(*series_of(*names)):
        result.check(*(RAMP + n for n in range(len(names))))


def test_times_make_a_series_only_of_names_that_may_count_them(routes):
    for result in routes.commands("--times", "0,1", *series_of("rho_1", "rho_2")):
        result.check(RAMP, RAMP + 1)
    for result in routes.commands("--times", "0,1", *series_of("B1", "B2")):
        result.check_refused("B1", "B2")


@pytest.mark.parametrize("dims", [("x1", "x2", "x3"), ("x1v", "x2v", "x3v"), ("x2", "y2", "z2")])
def test_three_numbered_dimensions_are_x_y_and_z(routes, dims):
    for order in (0, 1, 2), (2, 1, 0), (1, 0, 2):
        numbered = field(RAMP.T, dims, **{dims[0]: [0, 2, 4], dims[1]: np.arange(4), dims[2]: np.arange(5)})
        for result in routes.every(numbered.transpose(*(dims[axis] for axis in order))):
            result.check(RAMP, spacing=[2, 1, 1])


@pytest.mark.parametrize("dims", [("x0", "x1", "x2"), ("k", "j", "x2"), ("x1", "x2", "k")])
def test_fewer_numbered_dimensions_need_the_users_order(routes, dims):
    for result in routes.python_routes(field(RAMP, dims)):
        result.check_refused("--axes")
    routes.python("--axes", "zyx", "a.nc").check(RAMP)


@pytest.mark.parametrize("place", ["attribute", "array"])
def test_an_array_of_xarray_has_only_the_time_of_its_coordinates(routes, place):
    for time in 2, 1:
        file = field(RAMP + time, z=np.arange(5.0)).to_dataset()
        (file.assign_attrs if place == "attribute" else file.assign)(time=time).to_netcdf(f"{time}.nc")
    routes.python("2.nc", "1.nc").check(RAMP + 1, RAMP + 2, times=[1, 2])
    with xarray.open_dataset("2.nc") as file:
        routes.upload(file.rho).check(RAMP + 2, times=[])
        routes.upload(file.rho.assign_coords(time=file.time)).check(RAMP + 2, times=[2])


def test_a_vectors_components_are_no_coordinates(routes):
    z, y, x = -np.indices(RAMP.shape, "f4")
    infall = {"step/velocity/x": x, "step/velocity/y": y, "step/velocity/z": z}
    for result in routes.commands("--array", "velocity/x", hdf5("a.h5", infall)):
        result.check(x, spacing=[1, 1, 1])
    hdf5("b.h5", infall | {"step/x": [0, 2, 4], "step/y": [0, 1, 2, 3], "step/z": [4, 3, 2, 1, 0]})
    with h5py.File("b.h5") as file:
        zarr.copy_all(file, zarr.open_group("store", mode="w"))
    for result in *routes.commands("--array", "velocity/z", "b.h5"), routes.python("--array", "velocity/z", "store"):
        result.check(z[::-1], spacing=[2, 1, 1])


@pytest.mark.parametrize("indexing", ["ij", "xy"])
def test_a_mesh_of_coordinates_shows_the_order_of_the_axes(routes, indexing):
    x, y, z = np.meshgrid([0, 2, 4], np.arange(4), np.arange(5), indexing=indexing)
    hdf5("a.h5", {"rho": x // 2 + 10 * y + 100 * z, "X": x, "Y": y, "Z": z})
    for result in routes.commands("--array", "rho", "a.h5"):
        result.check(RAMP, spacing=[2, 1, 1])


def test_coordinates_that_wrap_do_not_descend(routes):
    field(z=[9.0, 8, 6, 3, 0], y=np.arange(4.0), x=[359.0, 0, 1]).to_netcdf("a.nc")
    for result in routes.commands("--origin", "0,0,0", "--spacing", "1,1,1", "a.nc"):
        result.check(RAMP[::-1])


def test_numbers_with_a_point_must_not_be_sorted_as_text_or_as_versions(routes):
    def load(numbers):
        for n, number in enumerate(numbers.split()):
            np.save(f"s{number}.npy", RAMP + n)
        return routes.commands(*(f"s{number}.npy" for number in numbers.split()))

    for result in *load("0.25 0.5 10.0 2.0"), *load("0.5 0.25 2.0 10.0"), *load("1.0 1.5 1.25 1.75"):
        result.check_refused("order of time")
        assert "ls -v" not in result.said
    for result in load("3.1 3.10 3.2"):
        result.check_refused("s3.10.npy", "ls -v")
    for numbers in "0.25 0.5 10.0", "0.25 0.50 1.00", "3.2 3.9 3.10", "1.8 1.16 1.24", "2.0 1.5 1.25":
        for result in load(numbers):
            result.check(RAMP, RAMP + 1, RAMP + 2)


@pytest.mark.parametrize("pattern", ["{}dim", "dim_{}", "{}s", "index_{}"])
def test_names_that_differ_only_in_x_y_and_z(routes, pattern):
    for result in routes.every(field(RAMP.T, tuple(map(pattern.format, "xyz")))):
        result.check(RAMP)


def test_short_names_of_angles_are_refused_too(routes):
    for result in routes.python_routes(field(dims=("ph", "th", "r"))):
        result.check_refused("curved")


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


def test_a_stated_spacing_is_not_in_the_files_unit(routes):
    axes = {name: (name, np.arange(n), {"units": "km"}) for name, n in zip("zyx", RAMP.shape, strict=True)}
    field(**axes).to_netcdf("a.nc")
    routes.upload(dlvr.open_volume("a.nc"), spacing=(1000,) * 3).check(RAMP, length_units="")
    routes.upload(dlvr.open_volume("a.nc", length_units="m"), spacing=(1000,) * 3).check(RAMP, length_units="m")


def test_time_does_not_stand_in_for_a_thin_axis(routes):
    field(RAMP[:, :, None], ("time", *"zyx")).to_netcdf("a.nc")
    routes.python("a.nc").check_refused("--first-axis-is-time")
    for result in routes.commands("--first-axis-is-time", "a.nc"):
        result.check(*RAMP[:, :, None])


def test_a_field_named_like_an_axis_in_the_other_case_has_its_coordinates(routes):
    hdf5("a.h5", {"Z": RAMP[::-1].T, "x": [0, 2, 4], "y": [0, 1, 2, 3], "z": [4, 3, 2, 1, 0]})
    for result in routes.commands("a.h5"):
        result.check(RAMP, spacing=[2, 1, 1])


def test_a_mark_that_xarray_has_applied_is_not_applied_again(routes):
    field().to_netcdf("a.nc", encoding={"rho": {"_FillValue": np.float32(0)}})
    routes.upload(xarray.load_dataarray("a.nc").copy(data=RAMP)).check(RAMP)


def test_a_timestep_may_be_counted_from_the_end(routes):
    with h5py.File(hdf5("a.h5", {"rho": np.stack([-RAMP, RAMP])})) as file:
        routes.upload(dlvr.Volume(file["rho"], at=-1)).check(RAMP)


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


def test_a_rising_array_named_time_gives_the_times_of_the_first_axis(routes):
    values = np.stack([RAMP, -RAMP])
    for result in routes.commands("--first-axis-is-time", hdf5("a.h5", {"rho": values, "time": [0.5, 0.75]})):
        result.check(RAMP, -RAMP, times=[0.5, 0.75])
    for other in [0.5, 0], [1, 2, 3]:
        for result in routes.commands("--first-axis-is-time", hdf5("b.h5", {"rho": values, "time": other})):
            result.check(RAMP, -RAMP, times=[])


def test_float32_coordinates_far_from_zero_are_even(routes):
    lines = {name: np.float32(6371e3 + 10.1 * np.arange(size)) for name, size in zip("zyx", RAMP.shape, strict=True)}
    for result in routes.commands(hdf5("a.h5", {"rho": RAMP, **lines})):
        result.check(RAMP, spacing=[10, 30.5 / 3, 40.5 / 4])
    lines["z"][2] += 2
    for result in routes.commands(hdf5("b.h5", {"rho": RAMP, **lines})):
        result.check_refused("stretched")


@pytest.mark.parametrize("other", [{"timestep": [400, 800, 1200]}, {"walltime": [3500.0, 20, 1800]}])
@pytest.mark.parametrize("dimension", ["time", "record"])
def test_no_other_coordinate_takes_the_place_of_time(routes, other, dimension):
    values, times = [RAMP, 2 * RAMP, 3 * RAMP], [0.25, 0.5, 0.75]
    for order in 1, -1:
        lines = list((other | {"time": times}).items())[::order]
        field(np.stack(values), (dimension, *"zyx"), **{name: (dimension, line) for name, line in lines}).to_netcdf("a")
        routes.python("--first-axis-is-time", "a").check(*values, times=times)


def test_a_walltime_alone_does_not_reorder_timesteps(routes):
    field(np.stack([RAMP, -RAMP]), ("time", *"zyx"), walltime=("time", [3500.0, 20])).to_netcdf("a")
    routes.python("--first-axis-is-time", "a").check(RAMP, -RAMP, times=[])


@pytest.mark.parametrize(
    ("start", "own", "marks"),
    [("forecast_reference_time", "time", {}), ("time", "valid_time", {"standard_name": "time"})],
)
def test_a_forecast_has_its_own_time_and_not_that_of_its_start(routes, start, own, marks):
    units = {"units": "hours since 2020-01-01"}
    for n in 1, 2:
        forecast = field(n * RAMP, **{start: ((), 0.0, units), own: ((), 6.0 * n, units | marks)})
        forecast.encoding["coordinates"] = f"{start} {own}"
        forecast.to_netcdf(f"{n}.nc")
    routes.python("2.nc", "1.nc").check(RAMP, 2 * RAMP, times=[6, 12])


@pytest.mark.parametrize("layers", [1, 0])
def test_mass_fractions_in_layers_flip_nothing(routes, layers):
    height = np.indices(RAMP.shape)[0] / 10
    fractions = {"X": 0.3 + layers * height, "Y": np.full(RAMP.shape, 0.2), "Z": 0.5 - height}
    place = "--origin", "0,0,0", "--spacing", "1,1,1"
    for result in routes.commands("--array", "rho", *place, hdf5("a.h5", {"rho": RAMP, **fractions})):
        result.check(RAMP)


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


def test_a_computed_array_is_its_values(routes):
    packed_like_its_values("a.nc", RAMP.astype("f8"))
    with netCDF4.Dataset("a.nc", "a") as file:
        file["rho"][3:] = np.ma.masked
    read = xarray.load_dataarray("a.nc")
    for computed in 2 * read, read.astype("f4"), read.where(read < 400):
        routes.upload(computed).check(computed)
    assert np.isnan(routes.python("a.nc").timesteps[0][3:]).all()


def with_spacing(routes, spacing):
    return routes.commands("--array", "rho", "--origin", "0,0,0", f"--spacing={spacing}", "a.h5")


@pytest.mark.parametrize("names", ["xyz", "XYZ"])
def test_a_grid_that_is_turned_about_a_falling_z_is_flipped_once_the_user_says_so(routes, names):
    k, j, i = np.indices(RAMP.shape, "f8")
    mesh = dict(zip(names, (0.8 * i - 0.6 * j, 0.6 * i + 0.8 * j, -k), strict=True))
    hdf5("a.h5", {"rho": RAMP, **mesh})
    for result in with_spacing(routes, "1,1,1") + with_spacing(routes, "-1,1,1"):
        result.check_refused("descends along z,", "negative")
    for result in with_spacing(routes, "1,1,-1"):
        result.check(RAMP[::-1], spacing=[1, 1, 1])


def test_mass_fractions_need_no_options(routes):
    metals = RAMP / 1000
    fractions = {"X": 0.75 * (1 - metals), "Y": 0.25 * (1 - metals), "Z": metals}
    for result in routes.commands("--array", "rho", hdf5("a.h5", {"rho": RAMP, **fractions})):
        result.check(RAMP)


@pytest.mark.parametrize(
    ("dimension", "other", "own"),
    [
        ("snap", {"T": [300.0, 200]}, "sim_time"),
        ("snap", {"T": [200.0, 300]}, "sim_time"),
        ("time", {"time": [0, 1]}, "valid_time"),
    ],
)
def test_neither_a_temperature_nor_a_counter_is_taken_for_time(routes, dimension, other, own):
    lines = {name: (dimension, line) for name, line in other.items()}
    lines[own] = dimension, [6.0, 12], {"standard_name": "time"} if own == "valid_time" else {}
    field(np.stack([RAMP, -RAMP]), (dimension, *"zyx"), **lines).to_netcdf("a")
    routes.python("--first-axis-is-time", "a").check(RAMP, -RAMP, times=[6, 12])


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


def test_the_first_files_valid_range_takes_no_values_of_a_renamed_join(routes):
    for n in 1, 2:
        field(n * RAMP).assign_attrs(valid_max=np.float32(500 * n)).to_netcdf(f"{n}.nc")
    joined = xarray.concat([xarray.load_dataarray(f"{n}.nc") for n in (1, 2)], "time")
    routes.upload(*joined.rename("density")).check_refused("joined")


def test_the_first_files_valid_range_takes_no_values_of_a_join_in_groups(routes):
    for n in 1, 2:
        field(n * RAMP).assign_attrs(valid_max=np.float32(500 * n)).to_netcdf(f"{n}.nc", group="fine")
    joined = xarray.concat([xarray.load_dataarray(f"{n}.nc", group="fine") for n in (1, 2)], "time")
    routes.upload(*joined).check_refused("joined")


def test_mass_fractions_in_per_cent_flip_nothing(routes):
    metals = 3 - np.indices(RAMP.shape, "f8")[0] / 10
    fractions = {"X": 0.75 * (100 - metals), "Y": 0.25 * (100 - metals), "Z": metals}
    place = "--origin", "0,0,0", "--spacing", "1,1,1"
    for result in routes.commands("--array", "rho", *place, hdf5("a.h5", {"rho": RAMP, **fractions})):
        result.check(RAMP)


@pytest.mark.parametrize("names", ["xyz", "XYZ"])
@pytest.mark.parametrize("kind", ["layered in other units", "mixed", "mixed with gaps", "uniform"])
def test_mass_fractions_of_any_kind_are_no_coordinates(routes, names, kind):
    metals = (0.03 - np.indices(RAMP.shape)[0] / 1000 * (kind != "uniform")).astype("f4")
    hydrogen = 0.7 - ("mixed" in kind) * np.random.default_rng(1).random(RAMP.shape, "f4") / 10
    hydrogen[0, 0, 1] = np.nan if "gaps" in kind else hydrogen[0, 0, 1]
    fractions = hydrogen, 1 - hydrogen - metals, metals / (0.0134 if "units" in kind else 1)
    hdf5("a.h5", {"rho": RAMP, **dict(zip(names, fractions, strict=True))})
    for place in [], ["--origin", "0,0,0", "--spacing", "1,1,1"]:
        for result in routes.commands("--array", "rho", *place, "a.h5"):
            result.check(RAMP, spacing=[1, 1, 1])


@pytest.mark.parametrize("kind", ["turned", "polar"])
def test_curved_coordinates_within_the_unit_cube_are_no_mass_fractions(routes, kind):
    k, j, i = np.indices(RAMP.shape, "f8")
    across = 0.8 * i - 0.6 * j + 1j * (0.6 * i + 0.8 * j) if kind == "turned" else i * np.exp(2j * np.pi * j / 3)
    hdf5("a.h5", {"rho": RAMP, "X": 0.5 + across.real / 10, "Y": 0.5 + across.imag / 10, "Z": 1 - k / 4})
    for result in routes.commands("--array", "rho", "a.h5"):
        result.check_refused("curved")
    for result in with_spacing(routes, "1,1,1"):
        result.check_refused("descends along z,")
    for result in with_spacing(routes, "1,1,-1"):
        result.check(RAMP[::-1])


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


def test_a_zarr_array_that_stores_its_background_needs_every_chunk(routes):
    values = np.where((RAMP > 10) & (RAMP < 400), RAMP, 0)
    zarr.array(values, chunks=(2, 4, 3), store="store", write_empty_chunks=True)
    routes.python("store").check(values)
    Path("store/1.0.0").unlink()
    routes.python("store").check_refused("incomplete", "--sparse")


def test_a_zarr_chunk_that_is_empty_in_one_timestep_only_shows_nothing(routes):
    run = np.stack([np.where((RAMP > 210) & (RAMP < 310), RAMP, 0), np.where((RAMP > 10) & (RAMP < 310), RAMP, 0)])
    zarr_without_empty_chunks(run, (2, 2, 4, 3))
    routes.python("--first-axis-is-time", "store").check(*run)


def test_a_zarr_array_that_ends_abruptly_at_the_faces_of_chunks_needs_the_users_word(routes):
    values = np.where(RAMP < 200, RAMP + 1, 0)
    zarr_without_empty_chunks(values, (2, 4, 3))
    routes.python("store").check_refused("--sparse")
    routes.python("--sparse", "store").check(values)


def test_values_outside_the_valid_range_of_a_loaded_array_are_refused_with_cures_that_work(routes):
    with_a_mark().to_dataset().to_zarr("store")
    loaded = xarray.load_dataarray("store", engine="zarr")
    routes.upload(loaded).check_refused("open_volume", "where()", "fill_values=[math.nan]")
    for cured in dlvr.open_volume("store"), loaded.where(loaded >= 0):
        routes.upload(cured).check(np.where(RAMP == 11, np.nan, RAMP))
    routes.upload(dlvr.Volume(loaded, fill_values=[np.nan])).check(loaded)


@pytest.mark.parametrize("is_layered", [True, False])
def test_other_fields_named_x_y_and_z_flip_nothing(routes, is_layered):
    k, j, i = np.indices(RAMP.shape, "f8")
    mixing = 0 if is_layered else np.random.default_rng(1).random(RAMP.shape) / 10
    hdf5("a.h5", {"rho": RAMP, "X": 0.7 - i / 100 - mixing, "Y": 0.5 - j**2 / 100 - mixing, "Z": 0.03 - k / 1000})
    with h5py.File("a.h5") as file:
        for result in *with_spacing(routes, "1,1,1"), routes.upload(file["rho"], spacing=(1, 1, 1)):
            result.check_refused("x, y, z," if is_layered else "along z,", "other fields", "rename", "bare array")
        routes.upload(file["rho"][...]).check(RAMP)
    with h5py.File("a.h5", "a") as file:
        file.move("Z", "metals")
    for result in routes.commands("--array", "rho", "--axes", "zyx", "--spacing", "1,1,1", "a.h5"):
        result.check(RAMP)


def test_a_flip_beside_fields_named_x_y_and_z_is_recorded_as_the_users(routes):
    mixed = np.random.default_rng(1).random((2, *RAMP.shape))
    hdf5("a.h5", {"rho": RAMP, "X": mixed[0], "Y": mixed[1], "Z": 0.03 - np.indices(RAMP.shape)[0] / 1000})
    for result in with_spacing(routes, "1,1,-1"):
        result.check(RAMP[::-1])
        assert result.dataset["conversion"]["flipped"] == "z"
        assert result.dataset["conversion"]["turned_by_file"], "so that a dataset of 0.2.0 refuses it"


@pytest.mark.parametrize("kind", ["lines", "PLUTO", "even mesh"])
def test_what_can_only_be_coordinates_flips_without_being_asked(routes, kind):
    k, j, i = np.indices(RAMP.shape, "f8")
    grids = {
        "lines": {"X": i[0, 0], "Y": j[0, :, 0], "Z": -(k[:, 0, 0] ** 2)},
        "PLUTO": {"cell_coords/X": i + j, "cell_coords/Y": j, "cell_coords/Z": -(k**2)},
        "even mesh": {"X": i, "Y": j, "Z": -k},
    }
    hdf5("a.h5", {"rho": RAMP, **grids[kind]})
    for result in with_spacing(routes, "1,1,1"):
        result.check(RAMP[::-1])


def test_files_may_count_down_in_an_order_that_no_shell_gives(routes):
    for z in 100, 20, 10, 6, 3:
        np.save(f"z{z}.npy", RAMP + z)
    for result in routes.commands("--times", "1,2,3", "z10.npy", "z6.npy", "z3.npy"):
        result.check(RAMP + 10, RAMP + 6, RAMP + 3, times=[1, 2, 3])
    for order in (100, 20, 3), (6, 3, 100, 20):
        for result in routes.commands(*(f"z{z}.npy" for z in order)):
            result.check_refused("order of time")


def test_a_time_that_all_arrays_of_a_file_share_is_not_theirs(routes):
    with h5py.File(hdf5("run.h5", {"t0/rho": RAMP, "t1/rho": RAMP + 1}, time=9.0)) as file:
        routes.upload(file["t0/rho"], file["t1/rho"]).check(RAMP, RAMP + 1, times=[])


def test_volumes_that_are_given_falling_times_keep_their_order(routes):
    volumes = [dlvr.Volume(RAMP + z, time=z) for z in (6, 3, 0)]
    routes.upload(*volumes).check(RAMP + 6, RAMP + 3, RAMP, times=[6, 3, 0])
    volumes = [dlvr.open_volume(hdf5(f"z{z}.h5", {"rho": RAMP + z}, time=0.0), time=z) for z in (3, 0)]
    routes.upload(*volumes).check(RAMP + 3, RAMP, times=[3, 0])
    own = [dlvr.open_volume(hdf5(f"{n}.h5", {"rho": RAMP + n}, time=float(n))) for n in (2, 1)]
    routes.upload(*own, spacing=(1, 1, -1)).check(RAMP[::-1] + 1, RAMP[::-1] + 2, times=[1, 2])


def test_the_refusal_of_a_stretched_grid_says_where_the_spacing_goes(routes):
    field(z=[0.0, 1, 4, 9, 16], y=np.arange(4.0), x=np.arange(3.0)).to_netcdf("a.nc")
    with pytest.raises(dlvr.BadVolume, match=r"spacing= \(to open_volume"):
        dlvr.open_volume("a.nc")
    routes.upload(dlvr.open_volume("a.nc", spacing=(1, 1, 1))).check(RAMP)


def test_an_array_in_a_newer_format_of_hdf5_is_no_broken_link(routes):
    with h5py.File(hdf5("a.h5", {"rho": RAMP})) as file:
        layout = b"\1" + file["rho"].id.get_offset().to_bytes(8, "little")
    Path("a.h5").write_bytes(Path("a.h5").read_bytes().replace(b"\3" + layout, b"\5" + layout))  # Its version.
    for choice in [], ["--array", "rho"]:
        routes.native(*choice, "a.h5").check_refused("newer HDF5")


@pytest.mark.parametrize("order", ["zyx", "xyz", "yxz", "yzx", "xzy", "zxy"])
def test_axes_may_be_stated_in_any_order(routes, order):
    values = np.random.default_rng(1).random((35, 18, 21), "f4")
    stored = values.transpose(["zyx".index(axis) for axis in order])
    np.save("c.npy", stored.copy("C"))
    np.save("f.npy", stored.copy("F"))
    stored.tofile("raw")
    for file in ["c.npy"], ["f.npy"], ["--shape", "21,18,35", "--type", "f4", "raw"], [hdf5("a.h5", {"rho": stored})]:
        routes.native("--block", 16, "--axes", order, "--spacing", "1,-2,3", *file).check(values[:, ::-1])


def test_the_files_of_one_moments_ranks_are_no_series(routes):
    for rank in 0, 1:
        hdf5(f"7.h5.{rank}", {"density": RAMP + rank}, t=[7.0])
        hdf5(f"DD0007.cpu000{rank}", {f"Grid0000000{rank + 1}/Density": RAMP + rank})
        np.save(f"rho_rank{rank}.npy", RAMP + rank)
    for pattern in "7.h5.{}", "DD0007.cpu000{}", "rho_rank{}.npy":
        files = pattern.format(0), pattern.format(1)
        for result in routes.commands(*files):
            result.check_refused("parts of one volume", "--times")
        routes.native("--times", "1,2", *files).check(RAMP, RAMP + 1, times=[1, 2])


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


def test_a_series_of_bov_headers_goes_by_its_times(routes):
    for name, time in ("a", 2), ("b", 1), ("c", 1):
        (RAMP + time).tofile(f"{name} é.raw")
        header = f"TIME: {time}\nDATA_FILE: {name} é.raw\nDATA_SIZE: 3 4 5\nDATA_FORMAT: FLOAT\nBRICK_SIZE: 2 3 8"
        Path(f"{name}.bov").write_bytes(header.encode())
    for result in routes.commands("a.bov", "b.bov"):
        result.check(RAMP + 1, RAMP + 2, times=[1, 2], spacing=[1, 1, 2])
    routes.native("a.bov", "b.bov", "c.bov").check_refused("both state the time 1", "--times")
