"""One file gives the same axes and place by every route, or a refusal that names the cure."""

from __future__ import annotations

import h5py
import numpy as np
import pytest
import xarray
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


def test_a_staggered_field_is_placed_by_the_user(routes):
    hdf5("a.h5", {"vx": RAMP[::-1], "x": [1, 3], "y": [0, 1, 2, 3], "z": [4, 3, 2, 1, 0]})
    for result in routes.commands("a.h5"):
        result.check_refused("--axes", "--spacing", "--origin")
    for result in routes.commands("--axes", "zyx", "--spacing", "2,1,-1", "--origin=-1,-.5,-.5", "a.h5"):
        result.check(RAMP, origin=[-1, -0.5, -0.5], spacing=[2, 1, 1])


def test_a_digit_in_a_dimensions_name_turns_nothing(routes):
    xarray.Dataset({"rho": (("z2", "y2", "x2"), RAMP)}).to_netcdf("a.nc")
    routes.python("a.nc").check(RAMP)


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


def test_a_vectors_components_are_no_coordinates(routes):
    z, y, x = -np.indices(RAMP.shape, "f4")
    infall = {"step/velocity/x": x, "step/velocity/y": y, "step/velocity/z": z}
    for result in routes.commands("--array", "velocity/x", hdf5("a.h5", infall)):
        result.check(x, spacing=[1, 1, 1])
    hdf5("b.h5", infall | {"step/x": [0, 2, 4], "step/y": [0, 1, 2, 3], "step/z": [4, 3, 2, 1, 0]})
    with h5py.File("b.h5") as file:
        for name in *infall, "step/x", "step/y", "step/z":
            save_array("store", file[name][...], name)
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


@pytest.mark.parametrize("pattern", ["{}dim", "dim_{}", "{}s", "index_{}"])
def test_names_that_differ_only_in_x_y_and_z(routes, pattern):
    for result in routes.every(field(RAMP.T, tuple(map(pattern.format, "xyz")))):
        result.check(RAMP)


def test_short_names_of_angles_are_refused_too(routes):
    for result in routes.python_routes(field(dims=("ph", "th", "r"))):
        result.check_refused("curved")


def test_a_stated_spacing_is_not_in_the_files_unit(routes):
    axes = {name: (name, np.arange(n), {"units": "km"}) for name, n in zip("zyx", RAMP.shape, strict=True)}
    field(**axes).to_netcdf("a.nc")
    routes.upload(dlvr.open_volume("a.nc"), spacing=(1000,) * 3).check(RAMP, length_units="")
    routes.upload(dlvr.open_volume("a.nc", length_units="m"), spacing=(1000,) * 3).check(RAMP, length_units="m")


def test_a_field_named_like_an_axis_in_the_other_case_has_its_coordinates(routes):
    hdf5("a.h5", {"Z": RAMP[::-1].T, "x": [0, 2, 4], "y": [0, 1, 2, 3], "z": [4, 3, 2, 1, 0]})
    for result in routes.commands("a.h5"):
        result.check(RAMP, spacing=[2, 1, 1])


def test_float32_coordinates_far_from_zero_are_even(routes):
    lines = {name: np.float32(6371e3 + 10.1 * np.arange(size)) for name, size in zip("zyx", RAMP.shape, strict=True)}
    for result in routes.commands(hdf5("a.h5", {"rho": RAMP, **lines})):
        result.check(RAMP, spacing=[10, 30.5 / 3, 40.5 / 4])
    lines["z"][2] += 2
    for result in routes.commands(hdf5("b.h5", {"rho": RAMP, **lines})):
        result.check_refused("stretched")


@pytest.mark.parametrize("layers", [1, 0])
def test_mass_fractions_in_layers_flip_nothing(routes, layers):
    height = np.indices(RAMP.shape)[0] / 10
    fractions = {"X": 0.3 + layers * height, "Y": np.full(RAMP.shape, 0.2), "Z": 0.5 - height}
    place = "--origin", "0,0,0", "--spacing", "1,1,1"
    for result in routes.commands("--array", "rho", *place, hdf5("a.h5", {"rho": RAMP, **fractions})):
        result.check(RAMP)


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


def test_the_first_files_valid_range_takes_no_values_of_a_renamed_join(routes):
    for n in 1, 2:
        field(n * RAMP).assign_attrs(valid_max=np.float32(500 * n)).to_netcdf(f"{n}.nc")
    joined = xarray.concat([xarray.load_dataarray(f"{n}.nc") for n in (1, 2)], "time")
    routes.upload(*joined.rename("density")).check_refused("joined")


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


def test_the_refusal_of_a_stretched_grid_says_where_the_spacing_goes(routes):
    field(z=[0.0, 1, 4, 9, 16], y=np.arange(4.0), x=np.arange(3.0)).to_netcdf("a.nc")
    with pytest.raises(dlvr.BadVolume, match=r"spacing= \(to open_volume"):
        dlvr.open_volume("a.nc")
    routes.upload(dlvr.open_volume("a.nc", spacing=(1, 1, 1))).check(RAMP)


@pytest.mark.parametrize("order", ["zyx", "xyz", "yxz", "yzx", "xzy", "zxy"])
def test_axes_may_be_stated_in_any_order(routes, order):
    values = np.random.default_rng(1).random((35, 18, 21), "f4")
    stored = values.transpose(["zyx".index(axis) for axis in order])
    np.save("c.npy", stored.copy("C"))
    np.save("f.npy", stored.copy("F"))
    stored.tofile("raw")
    for file in ["c.npy"], ["f.npy"], ["--shape", "21,18,35", "--type", "f4", "raw"], [hdf5("a.h5", {"rho": stored})]:
        routes.native("--block", 16, "--axes", order, "--spacing", "1,-2,3", *file).check(values[:, ::-1])
