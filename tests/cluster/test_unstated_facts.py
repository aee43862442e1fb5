"""What a file has not written, or a user has not said, is never taken for a value."""

from __future__ import annotations

import os

import h5py
import numpy as np
import pytest
import zarr

import dlvr
from import_routes import RAMP, Routes, field, hdf5

RECORDS = [RAMP + 1, RAMP + 2, RAMP + 3]


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture
def routes(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    return Routes(cluster)


@pytest.mark.parametrize(
    ("fill", "times", "absent", "expected"), [(None, [0, 5, 10], 0, [0, 5, 10]), (0, [10, 15, 20], 2, [])]
)
def test_an_absent_chunk_of_zarrs_times_moves_no_record(routes, fill, times, absent, expected):
    group = zarr.open_group("run.zarr", mode="w")
    group.array("rho", RECORDS, fill_value=np.nan).attrs["_ARRAY_DIMENSIONS"] = ["time", "z", "y", "x"]
    group.array("time", times, chunks=1, fill_value=fill).attrs["_ARRAY_DIMENSIONS"] = ["time"]
    os.remove(f"run.zarr/time/{absent}")
    for result in routes.commands("--array", "rho", "--first-axis-is-time", "run.zarr"):
        result.check(*RECORDS, times=expected)


@pytest.mark.parametrize("layout", [{"chunks": (1,)}, {}, {"fillvalue": -1}])
def test_an_unwritten_time_in_a_scale_moves_no_record(routes, layout):
    with h5py.File(hdf5("run.h5", {"rho": np.array(RECORDS)}), "a") as file:
        (time := file.create_dataset("time", (3,), "f8", **layout))[:2] = 10, 11
        time.make_scale("time"), file["rho"].dims[0].attach_scale(time)
    for result in routes.commands("--array", "rho", "--first-axis-is-time", "run.h5"):
        result.check(*RECORDS, times=[])


def test_a_file_whose_time_is_unwritten_keeps_its_place(routes):
    files = [hdf5(f"out{n}.h5", {"rho": values}) for n, values in enumerate(RECORDS)]
    for n, path in enumerate(files):
        with h5py.File(path, "a") as file:
            file.create_dataset("time", (), "f8", **({"data": 10 + n} if n < 2 else {}))
    for result in routes.commands("--array", "rho", *files):
        result.check(*RECORDS, times=[])


@pytest.mark.parametrize("path", ["a.h5", "a.zarr"])
def test_a_chosen_fill_value_that_occurs_is_asked_about(routes, path):
    with h5py.File("a.h5", "w") as file:
        file.create_dataset("rho", RAMP.shape, "f4", fillvalue=-9999)[:4] = RAMP[:4]
    zarr.open("a.zarr", "w", shape=RAMP.shape, dtype="f4", fill_value=-9999)[:4] = RAMP[:4]
    for result in routes.commands(path):
        result.check_refused("--fill=-9999.0", "--fill nan")
    for option, rest in ("--fill=-9999", np.nan), ("--fill=nan", -9999):
        for result in routes.commands(option, path):
            result.check(np.where(RAMP < 400, RAMP, rest))


@pytest.mark.parametrize("turning", [("--spacing", "1,1,-2"), ("--axes", "xyz")])
def test_a_field_beside_a_turned_one_is_turned_alike_or_says_otherwise(routes, turning):
    np.save("cube.npy", RAMP[:3, :3])
    first = routes.native(*turning, "cube.npy")
    beside = "--beside", first.dataset["name"], "cube.npy"
    for result in routes.commands(*beside):
        result.check_refused("Give the same", turning[0])
    for result in routes.commands(*turning, *beside):
        result.check(*first.timesteps)
    for result in routes.commands("--spacing", ",".join(map(str, first.dataset["spacing"])), *beside):
        result.check(RAMP[:3, :3])


def test_a_zarr_folder_is_loaded_in_parts(cluster, routes):
    zarr.save("big.zarr", values := np.arange(96.0**3).reshape(96, 96, 96))
    for part in "0/2", "1/2":
        cluster.run("ingest", "--dataset", "shared", "--part", part, "big.zarr")
    with dlvr.Client.local(cluster.dir) as client:
        np.testing.assert_array_equal(client.voxels("shared").values, values)


def test_none_erases_no_fact(routes):
    array = field().assign_attrs(units="K").assign_coords(x=[10.5, 11.5, 12.5], y=np.arange(4.0), z=np.arange(5.0))
    routes.upload(array, origin=None, units=None).check(RAMP, origin=[10, -0.5, -0.5], units="K")


def test_a_stated_shape_reshapes_nothing(routes):
    routes.upload(RAMP, shape=[5, 4, 3]).check_refused("[3, 4, 5]")
