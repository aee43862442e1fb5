"""Files as real codes write them. Each loads rightly, or is refused with options that then load it."""

import h5py
import numpy as np
import pytest
import unyt
import xarray
from astropy import units
from test_volume import RAMP, whole
from zarr_stores import save_array

from dlvr import BadVolume, Volume, open_volume
from dlvr.series import as_volumes, describe

pytestmark = pytest.mark.filterwarnings("ignore:the array's axes have no common unit")

NOISE = 1 + np.random.default_rng(1).random((32, 24, 16), "f4")
BALL = NOISE * (np.linalg.norm(np.indices(NOISE.shape).T - [15, 11, 7], axis=-1).T < 6.5)


@pytest.fixture(autouse=True)
def _in_a_folder(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)


def netcdf(values, path="a.nc", **axes):
    coordinates = {name: (name, 10.0 * np.arange(n), axes[name]) for name, n in zip(axes, values.shape, strict=True)}
    xarray.DataArray(values, coordinates, name="rho").to_netcdf(path)
    return path


def hdf5(arrays, attributes=(), path="a.h5"):
    with h5py.File(path, "w") as file:
        file.update(arrays)
        for name, value in dict(attributes).items():
            owner, _, name = f"./{name}".rpartition("/")
            (file[owner] if owner in file else file.create_group(owner)).attrs[name] = value
    return path


def dataset_of(*timesteps, **stated):
    return describe("d", as_volumes(timesteps, stated), 0, stated)


@pytest.mark.parametrize(
    ("name", "signs", "step"),
    [
        ("hh", {"units": "m", "positive": "up"}, 1),
        ("k", {"axis": "Z"}, 1),
        ("sigma", {"positive": "down"}, -1),
        ("plev", {"units": "hPa"}, -1),
        ("level", {"units": "millibars"}, -1),
        ("depth", {"units": "m"}, -1),
    ],
)
def test_cf_identifies_axes_by_their_attributes(name, signs, step):
    path = netcdf(RAMP.T, lon_u={"units": "degrees_east"}, lat_u={"units": "degree_N"}, **{name: signs})
    for volume in open_volume(path), Volume(xarray.load_dataarray(path)):
        np.testing.assert_array_equal(whole(volume), RAMP[::step])
        assert volume.flipped == "z" * (step < 0 and "positive" not in signs), "so that a dataset of 0.3.0 refuses it"


@pytest.mark.parametrize(
    "axes",
    [
        {"east_west": {}, "south_north": {}, "up": {}},
        {"i": {}, "j": {}, "k": {}},
        {"lon": {}, "lat": {}, "member": {}},
        {"x": {}, "y": {}, "time": {}},
        {"x": {}, "y": {}, "z": {"units": "days since 2000-01-01"}},
        {"x": {"axis": "Y"}, "y": {"axis": "X"}, "z": {}},
        {"x1": {"positive": "up"}, "x2": {}, "x3": {}},
    ],
    ids=lambda axes: " ".join(axes),
)
def test_axes_that_are_unknown_disputed_or_of_time_need_the_users_order(axes):
    with pytest.raises(BadVolume, match="--axes"):
        open_volume(netcdf(RAMP.T, **axes))
    np.testing.assert_array_equal(whole(open_volume("a.nc", axes="xyz")), RAMP)


def test_a_plane_at_one_time_is_a_thin_volume():
    volume = open_volume(netcdf(RAMP[:1].T, x={}, y={}, time={}))
    np.testing.assert_array_equal(whole(volume), RAMP[:1])
    assert volume.time == 0


BESIDE = {
    "Cholla": ({}, {"dims": np.int32([32, 24, 16]), "dx": [0.5] * 3, "bounds": [0.0] * 3}),
    "spherical": ({"r": np.geomspace(1, 9, 16), "theta": np.arange(24), "phi": np.arange(32)}, {}),
    "edges in a group": ({"mesh/x1f": np.arange(17), "mesh/x2f": np.arange(25), "mesh/x3f": np.arange(33)}, {}),
    "one stretched axis": ({"heights": np.arange(32) ** 2}, {}),
    "widths": ({"grid/w": np.ones(24)}, {}),
    "ghost cells": ({"x": np.arange(12), "y": np.arange(20), "z": np.arange(28)}, {}),
    "a mesh": ({"grid/xx": np.indices((33, 25, 17))[0]}, {}),
    "a map": ({"lon": np.indices((24, 16))[1]}, {}),
    "MATLAB": ({"dx": [[0.5]]}, {}),
    "microscopy": ({}, {"rho/element_size_um": [4, 1, 1]}),
    "a unit in a name": ({}, {"DX_km": 2}),
    "text": ({}, {"spacing": "1 1 4"}),
    "a header": ({}, {"Header/BoxSize": 100.0}),
    "a domain": ({}, {"domain_left_edge": [0.5, 0.5, 2.0]}),
}


@pytest.mark.parametrize("kind", BESIDE)
def test_what_may_place_an_array_and_is_not_understood_needs_axes_and_spacing(kind):
    arrays, attributes = BESIDE[kind]
    hdf5({"rho": NOISE, **arrays}, attributes)
    for given, cure in ({}, "--axes.*--spacing"), ({"axes": "xyz"}, "--spacing"), ({"spacing": (1, 1, 1)}, "--axes"):
        with pytest.raises(BadVolume, match=cure):
            open_volume("a.h5", "rho", **given)
    np.testing.assert_array_equal(whole(open_volume("a.h5", "rho", axes="xyz", spacing=(1, 1, 2))), NOISE.T)


@pytest.mark.parametrize("format_", ["NETCDF4", "NETCDF3_CLASSIC", "Zarr"])
def test_named_axes_beside_unread_coordinates_need_only_a_spacing(format_):
    file = xarray.Dataset({"rho": (("nx", "ny", "nz"), NOISE), "zc": ("nz", np.arange(16.0) ** 2)})
    file.to_zarr("a") if format_ == "Zarr" else file.to_netcdf("a", format=format_)
    with pytest.raises(BadVolume, match=r"zc of shape.*Give a cell's size"):
        open_volume("a")
    np.testing.assert_array_equal(whole(open_volume("a", spacing=(1, 1, 1))), NOISE.T)


def test_coordinates_that_only_count_cells_do_not_hide_the_true_ones():
    counted = xarray.DataArray(NOISE, {name: np.arange(n) for name, n in zip("zyx", NOISE.shape, strict=True)})
    for array in counted.assign_attrs(dz=40.0), counted.assign_coords(height=("z", np.arange(32) ** 2)):
        with pytest.raises(BadVolume, match="--spacing"):
            Volume(array)


@pytest.mark.parametrize(
    "attributes", [{"dims": [32, 24, 16]}, {"nx": 32, "ny": 24, "nz": 16}, {"rho/axes": "x:y:z"}, {"order": "F"}]
)
def test_what_speaks_only_of_the_order_needs_only_axes(attributes):
    with pytest.raises(BadVolume, match="--axes"):
        open_volume(hdf5({"rho": NOISE}, attributes))
    np.testing.assert_array_equal(whole(open_volume("a.h5", axes="xyz")), NOISE.T)


def test_coordinates_that_fit_in_several_orders_need_axes_unless_they_are_equal():
    cube, line = NOISE[:16, :16], np.arange(16.0)
    assert open_volume(hdf5({"rho": cube, "x": 2 * line, "y": 2 * line, "z": 2 * line})).spacing == [2, 2, 2]
    hdf5({"rho": cube, "x": line[None], "y": 2 * line[None], "z": 3 * line[:, None]}, path="a.mat")
    with pytest.raises(BadVolume, match="--axes"):
        open_volume("a.mat")
    np.testing.assert_array_equal(whole(volume := open_volume("a.mat", axes="zxy")), cube.transpose(0, 2, 1))
    assert volume.spacing == [1, 2, 3]


def test_what_says_nothing_of_the_grid_needs_no_options():
    particles = {f"particles/{name}": np.random.default_rng(1).random(1000) for name in "xyz"}
    others = {"pressure": NOISE, "velocity/x": NOISE, "history/energy": np.arange(200.0), "names": [b"H", b"He"]}
    facts = {"gamma": 1.4, "dt": 0.1, "gravity": [0, 0, -9.8], "version": [1, 2, 3], "byte_order": "little"}
    facts |= {"B0": [1.0, 1.0, 1.0], "order": "ppm", "boundary": [1, 1, 2], "domain_decomposition": [2, 2, 1]}
    facts |= {"periodic": "xyz", "dimensions": "3D"}
    hdf5({"rho": NOISE, **particles, **others}, facts | {"dims": [16, 24, 32], "rho/axes": "zyx", "Header/Time": 2.0})
    np.testing.assert_array_equal(whole(volume := open_volume("a.h5", "rho")), NOISE)
    assert volume.time == 2


def test_an_openpmd_component_has_its_records_time_and_name():
    mesh = {
        "axisLabels": [b"z", b"y", b"x"],
        "gridSpacing": [1.0] * 3,
        "gridGlobalOffset": [0.0] * 3,
        "timeOffset": 0.5,
    }
    facts = {"data/4/time": 4.0, "data/4/timeUnitSI": 2.0} | {f"data/4/fields/B/{key}": mesh[key] for key in mesh}
    dataset = dataset_of(open_volume(hdf5({"data/4/fields/B/x": RAMP}, facts)))
    assert (dataset["times"], dataset["field"], dataset["conversion"]["field"]) == ([9], "B/x", "data/4/fields/B/x")


def test_an_openpmd_component_may_be_a_constant():
    mesh = {"axisLabels": [b"x", b"y", b"z"], "gridSpacing": [1.0, 2.0, 3.0], "gridGlobalOffset": [0.0] * 3}
    mesh |= {"x/value": 2.0, "x/shape": np.uint64(RAMP.T.shape), "x/unitSI": 10.0}
    facts = {"openPMD": "1.1.0", "data/0/time": 0.5} | {f"data/0/meshes/B/{key}": mesh[key] for key in mesh}
    for name in None, "B/x", "data/0/meshes/B/x":
        np.testing.assert_array_equal(
            whole(volume := open_volume(hdf5({}, facts, f"{len(name or [])}.h5"), name)), np.full(RAMP.shape, 20)
        )
        assert (volume.field, volume.time, volume.spacing) == ("B/x", 0.5, [1, 2, 3])


@pytest.mark.parametrize("fill", [0, np.nan])
def test_virtual_sources_must_cover_their_array_and_be_written(fill):
    def virtual(path, name, end):
        layout, source = h5py.VirtualLayout(BALL.shape, "f4"), h5py.VirtualSource("a.h5", name, BALL.shape)
        layout[:18], layout[10:end] = source[:18], source[10:end]
        with h5py.File(path, "w") as file:
            file.create_virtual_dataset("rho", layout, fill)
        return whole(open_volume(path))

    with h5py.File(hdf5({"ball": BALL}), "a") as file:
        file.create_dataset("begun", NOISE.shape, "f4", chunks=(8, 8, 8))[:16] = NOISE[:16]
    np.testing.assert_array_equal(virtual("whole.h5", "ball", 32), BALL)
    with pytest.raises(BadVolume, match="--sparse"):
        virtual("lacking.h5", *(("ball", 26) if fill == 0 else ("begun", 32)))


def test_zeros_of_zarr_2_with_named_axes_are_not_taken_for_no_data():
    for path, values in ("dense", NOISE), ("ball", BALL):
        save_array(path, values).attrs["_ARRAY_DIMENSIONS"] = list("zyx")
    open_volume("dense").survey()
    with pytest.raises(BadVolume, match=r"--fill 0.*--fill nan"):
        open_volume("ball").survey()
    for fill, background in (np.nan, 0), (0, np.nan):
        (volume := open_volume("ball", fill_values=[fill])).survey()
        np.testing.assert_array_equal(whole(volume), np.where(BALL, BALL, background))


def test_files_of_other_calendars_are_no_series():
    def day(number, calendar):
        time = "time", [number], {"units": "days since 2000-01-01", "calendar": calendar}
        xarray.DataArray(RAMP[None], {"time": time}, ("time", *"zyx"), "rho").to_netcdf(f"{number}.nc")
        return open_volume(f"{number}.nc")

    assert dataset_of(day(1, "noleap"), day(2, "365_day"))["time_units"] == "days since 2000-01-01 (noleap)"
    assert dataset_of(day(3, "standard"), day(4, "gregorian"))["time_units"] == "days since 2000-01-01"
    with pytest.raises(BadVolume, match="--times"):
        dataset_of(day(5, "standard"), day(6, "360_day"))


@pytest.mark.parametrize("library", [unyt, units], ids=["unyt", "astropy"])
def test_lengths_and_times_that_carry_units_are_converted_or_refused(library):
    km, m, s = library.km, library.m, library.s
    place = {"spacing": (10 * km, 500 * m, -1 * km), "origin": np.array([1000, 0, 0]) * m}
    for stated, factor, name in ({"length_units": "cm"}, 1e5, "cm"), ({}, 1, "km"):
        later = Volume(RAMP, **stated)
        later.spacing, later.origin = place.values()
        for dataset in dataset_of(RAMP, **place, **stated), *map(dataset_of, (Volume(RAMP, **place, **stated), later)):
            assert dataset["spacing"] + dataset["origin"] == pytest.approx(factor * np.array([10, 0.5, 1, 1, 0, 0]))
            assert (dataset["length_units"], dataset["conversion"]["flipped"]) == (name, "z")
    assert dataset_of(RAMP, times=[2 * s], time_units="ms")["times"] == [2000]
    assert dataset_of(Volume(RAMP, time=2 * s))["time_units"] == "s"
    for stated in {"origin": place["origin"]}, {"spacing": place["spacing"], "length_units": "code_length"}:
        with pytest.raises(BadVolume, match="bare numbers"):
            dataset_of(RAMP, **stated)
