"""Files give the same timesteps and times by every route, or a refusal that names the cure."""

from __future__ import annotations

from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray

import dlvr
from import_routes import RAMP, Routes, field, hdf5


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture
def routes(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Routes(cluster)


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


def test_a_profile_named_like_time_leaves_its_axis_in_space(routes):
    down = field(RAMP[::-1], z=[8.0, 6, 4, 2, 0], y=np.arange(4.0), x=np.arange(3.0), T=("z", np.arange(5.0)))
    for result in routes.python_routes(down):
        result.check(RAMP, spacing=[1, 1, 2])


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


def test_a_time_beside_the_array_comes_before_an_outer_groups(routes):
    with h5py.File(hdf5("a.h5", {"run/late/rho": RAMP, "run/late/time": 5.0}), "a") as file:
        file["run"].attrs["time"] = 0.0
    for result in routes.commands("a.h5"):
        result.check(RAMP, times=[5])


def test_a_groups_own_time_comes_before_the_files(routes):
    with h5py.File(hdf5("a.h5", {"early/rho": RAMP, "time": 9.0}), "a") as file:
        file["early"].attrs["time"] = 2.0
    for result in routes.commands("a.h5"):
        result.check(RAMP, times=[2])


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


@pytest.mark.parametrize("place", ["attribute", "array"])
def test_an_array_of_xarray_has_only_the_time_of_its_coordinates(routes, place):
    for time in 2, 1:
        file = field(RAMP + time, z=np.arange(5.0)).to_dataset()
        (file.assign_attrs if place == "attribute" else file.assign)(time=time).to_netcdf(f"{time}.nc")
    routes.python("2.nc", "1.nc").check(RAMP + 1, RAMP + 2, times=[1, 2])
    with xarray.open_dataset("2.nc") as file:
        routes.upload(file.rho).check(RAMP + 2, times=[])
        routes.upload(file.rho.assign_coords(time=file.time)).check(RAMP + 2, times=[2])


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


def test_time_does_not_stand_in_for_a_thin_axis(routes):
    field(RAMP[:, :, None], ("time", *"zyx")).to_netcdf("a.nc")
    routes.python("a.nc").check_refused("--first-axis-is-time")
    for result in routes.commands("--first-axis-is-time", "a.nc"):
        result.check(*RAMP[:, :, None])


def test_a_timestep_may_be_counted_from_the_end(routes):
    with h5py.File(hdf5("a.h5", {"rho": np.stack([-RAMP, RAMP])})) as file:
        routes.upload(dlvr.Volume(file["rho"], at=-1)).check(RAMP)


def test_an_array_named_time_gives_the_times_of_the_first_axis(routes):
    values = np.stack([RAMP, -RAMP])
    for result in routes.commands("--first-axis-is-time", hdf5("a.h5", {"rho": values, "time": [0.5, 0.75]})):
        result.check(RAMP, -RAMP, times=[0.5, 0.75])
    for result in routes.commands("--first-axis-is-time", hdf5("b.h5", {"rho": values, "time": [0.5, 0.25]})):
        result.check(-RAMP, RAMP, times=[0.25, 0.5])
    for other in [0.5, 0], [1, 2, 3]:
        for result in routes.commands("--first-axis-is-time", hdf5("c.h5", {"rho": values, "time": other})):
            result.check(RAMP, -RAMP, times=[])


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


def test_a_series_of_bov_headers_goes_by_its_times(routes):
    for name, time in ("a", 2), ("b", 1), ("c", 1):
        (RAMP + time).tofile(f"{name} é.raw")
        header = f"TIME: {time}\nDATA_FILE: {name} é.raw\nDATA_SIZE: 3 4 5\nDATA_FORMAT: FLOAT\nBRICK_SIZE: 2 3 8"
        Path(f"{name}.bov").write_bytes(header.encode())
    for result in routes.commands("a.bov", "b.bov"):
        result.check(RAMP + 1, RAMP + 2, times=[1, 2], spacing=[1, 1, 2])
    routes.native("a.bov", "b.bov", "c.bov").check_refused("both state the time 1", "--times")
    Path("c.bov").write_bytes(header.replace("3 4 5", "5 4 3").replace("TIME: 1", "TIME: 3").encode())
    for result in routes.commands("a.bov", "c.bov"):
        result.check_refused("c.bov", "[5, 4, 3]")
