"""Datasets that grow, a timestep at a time."""

import netCDF4
import numpy as np
import pytest
import xarray

import dlvr
from catalog_records import lose_catalog
from dlvr.readers import open_timesteps
from harness import wait_for
from read_back import noise
from uploads import Noise, in_parallel, is_saved, meanwhile

STEPS = np.random.default_rng(8).random((6, 20, 24, 40), np.float32)
LABELS = {"field": "rho", "units": "g", "length_units": "km", "time_units": "ms"}
GRID = {"block": 16, "origin": [1, 2, 3], "spacing": [2, 2, 0.5]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(gateways=2)


@pytest.fixture
def client(cluster):
    with dlvr.Client.local(cluster.dir) as client:
        yield client


def assert_has(client, name, times):
    dataset = client.dataset(name)
    assert (dataset["times"], dataset["ready"]) == (times, list(range(len(times))))
    assert dataset | LABELS | GRID == dataset
    for step in dataset["ready"]:
        np.testing.assert_array_equal(client.voxels(name, timestep=step), STEPS[step])


def test_python_appends_with_the_time_alone(client):
    client.append("grown", STEPS[0], time=0.1, **LABELS, **GRID)
    client.append("grown", STEPS[1], time=0.2)
    client.append("grown", STEPS[1], STEPS[2], times=[0.2, 0.3])
    client.append("grown", dlvr.Volume(STEPS[3], time=0.4))
    client.append("grown", STEPS[0], time=0.1, **LABELS, **GRID)
    assert_has(client, "grown", [0.1, 0.2, 0.3, 0.4])
    assert client.render("grown", timestep=3, width=64, limit_ms=20_000).image.any()

    with pytest.raises(dlvr.BadVolume, match="time"):
        client.append("grown", STEPS[4])
    for clash, named in (
        ({"time": 0.25}, "times: 0.25 does not come after"),
        ({"times": [0.3, 0.5]}, "times: the dataset has 0.4 for timestep 3"),
        ({"first_timestep": 4}, "times: the dataset has them"),
        ({"time": 1, "spacing": (2, 2, 2)}, r"spacing: the dataset has \[2.0,2.0,0.5\], not \[2.0,2.0,2.0\]"),
        ({"time": 1, "time_units": "s"}, 'time_units: the dataset has "ms", not "s"'),
        ({"time": 0.4}, "saved"),
    ):
        with pytest.raises(dlvr.Refused, match=named) as refusal:
            client.append("grown", *STEPS[4 : 4 + len(clash.get("times", [0]))], **clash)
        assert refusal.value.status == 409
    with pytest.raises(dlvr.Refused, match="shape"):
        client.append("grown", noise(20, 24, 41), time=1)
    assert_has(client, "grown", [0.1, 0.2, 0.3, 0.4])


def test_the_command_line_appends(cluster, client, tmp_path):
    def append(name, step, *options):
        np.save(tmp_path / "step.npy", STEPS[step])
        return cluster.run("ingest", "--dataset", name, "--append", *options, tmp_path / "step.npy", check=False)

    described = [f"--{key.replace('_', '-')}={text}" for key, text in LABELS.items()]
    append("typed", 0, "--time", 9, "--block", 16, "--origin", "1,2,3", "--spacing", "2,2,0.5", *described)
    assert "append the first two together" in append("typed", 1, "--time", 8).stderr
    np.save(tmp_path / "first.npy", STEPS[0])
    assert append("typed", 1, "--times", "9,8", tmp_path / "first.npy").returncode == 0
    assert [append("typed", step, "--time", 9 - step).returncode for step in (1, 2, 2)] == [0, 0, 0]
    assert "--time" in append("typed", 3).stderr
    assert "origin: the dataset has" in append("typed", 3, "--time", 1, "--origin", "0,0,0").stderr
    assert_has(client, "typed", [9, 8, 7])

    assert [append("timeless", step, "--first-timestep", step).returncode for step in (0, 1, 1)] == [0, 0, 0]
    assert "first_timestep: the dataset's next is 2" in append("timeless", 3, "--first-timestep", 3).stderr
    assert "times: the dataset has none" in append("timeless", 2, "--time", 3).stderr
    assert client.append("timeless", STEPS[2], first_timestep=2)["ready"] == [0, 1, 2]


def test_an_append_that_came_too_soon_spoils_nothing(cluster, client, tmp_path):
    client.append("overtaken", STEPS[0], time=0.5, **LABELS, **GRID)
    with pytest.raises(dlvr.Refused, match="does not come after"):
        client.append("overtaken", STEPS[2], time=0.25)
    client.append("overtaken", STEPS[1], time=0.75)
    assert_has(client, "overtaken", [0.5, 0.75])

    np.save(step := tmp_path / "step.npy", STEPS[3])
    assert cluster.run("ingest", "--dataset", "unborn", "--append", "--first-timestep", 3, step, check=False).returncode
    with pytest.raises(dlvr.Refused):
        client.append("unborn", STEPS[3], first_timestep=3)
    assert cluster.call("GET", "/v1/datasets/unborn").status == 404


def test_a_put_may_repeat_any_description_that_the_dataset_has_had(cluster):
    def put(times, **changes):
        description = {"shape": [16] * 3, "block": 16, "timesteps": len(times), "times": times}
        return cluster.call("PUT", "/v1/datasets/put", description | changes, gateway=1)

    assert put([0, 1]).status == 200
    grown = cluster.call("POST", "/v1/datasets/put/timesteps", {"times": [2, 3]}).json()
    assert (grown.pop("first_timestep"), grown["timesteps"]) == (2, 4)
    assert [put(list(range(count))).json() for count in (2, 3, 4)] == [grown] * 3
    for answer, named in (
        (put([0]), "timesteps"),
        (put([0, 1, 2, 3, 4]), "timesteps"),
        (put([0, 5]), "times"),
        (put([0, 1], block=32), "block"),
        (put([0, 1], length_units="km"), "length_units"),
    ):
        assert (answer.status, answer.json()["message"].split(":")[0]) == (409, named)
    for body in (
        {},
        {"times": []},
        {"times": [4], "count": 1},
        {"times": [4], "timesteps": 5},
        {"times": [4], "block": 7},
    ):
        assert cluster.call("POST", "/v1/datasets/put/timesteps", body).status == 400
    reader = cluster.call("POST", "/v1/tokens", {"name": "reader", "rights": "read"}).json()["token"]
    assert cluster.call("POST", "/v1/datasets/put/timesteps", {"times": [4]}, token=reader).status == 403


def test_appending_through_both_gateways_disturbs_no_upload(cluster):
    volume, appended = Noise(cluster, side=5, name="busy"), []

    def append(step):
        path, request = "/v1/datasets/busy/timesteps", {"first_timestep": len(appended) + 1}
        answers = in_parallel(lambda gateway: cluster.call("POST", path, request, gateway=gateway), range(2))
        assert [answer.json()["timesteps"] for answer in answers] == [len(appended) + 2] * 2
        appended.append(step)

    with meanwhile(append):
        wait_for(lambda: appended, "a first timestep")
        assert all(map(is_saved, in_parallel(lambda block: volume.put(block, block % 2), volume.blocks)))
    assert len(appended) > 1
    volume.assert_reads_back()


def test_recovery_brings_appended_timesteps_back(start_cluster):
    cluster = start_cluster()
    client = dlvr.Client.local(cluster.dir)
    client.append("run", STEPS[0], time=0, **LABELS, **GRID)
    cluster.back_up(cluster.dir / "old.db")
    for step in 1, 2:
        client.append("run", STEPS[step], time=step)

    cluster.restore(cluster.dir / "old.db")
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    cluster.wait_until_serving()
    cluster.run("recover")
    with pytest.raises(dlvr.Refused, match="dlvr dataset copy run"):
        client.append("run", STEPS[3], time=3)
    client.copy("run", "later")
    client.append("later", STEPS[3], time=3)

    lose_catalog(cluster)
    cluster.run("recover")
    assert_has(client, "run", [0, 1, 2])
    assert_has(client, "later", [0, 1, 2, 3])


def write_records(path, steps, times, units, kind="NETCDF4"):
    with netCDF4.Dataset(path, "w", format=kind) as file:
        for name, size in zip(("time", *"zyx"), (None, *STEPS.shape[1:]), strict=True):
            file.createDimension(name, size)
        file.createVariable("time", "f8", ("time",))[:] = times
        file["time"].units = units
        file.createVariable("rho", "f4", ("time", *"zyx"))[: len(steps)] = steps
    return path


@pytest.mark.parametrize("records", [1, 2])
def test_a_field_with_fewer_records_than_its_time_has_the_first_times(cluster, client, tmp_path, records):
    path = write_records(tmp_path / "a.nc", STEPS[:records], [3, 4, 6], "ms")
    options = ["--first-axis-is-time"] * (records > 1)
    cluster.run("ingest", "--dataset", f"behind{records}", *options, path)
    volumes = open_timesteps(path) if options else [dlvr.open_volume(path)]
    client.upload(f"python-behind{records}", *volumes)
    for dataset in map(client.dataset, (f"behind{records}", f"python-behind{records}")):
        assert (dataset["times"], dataset["time_units"]) == ([3, 4][:records], "ms")


@pytest.mark.parametrize("kind", ["NETCDF4", "NETCDF3_CLASSIC"])
def test_a_field_with_more_records_than_its_time_keeps_those_times(client, tmp_path, kind):
    volumes = open_timesteps(write_records(tmp_path / "a.nc", STEPS[:3], [3, 4], "ms", kind))
    assert [volume.time for volume in volumes] == [3, 4, None]
    client.upload(f"timed-{kind}", *volumes[:2])
    assert [client.dataset(f"timed-{kind}")[key] for key in ("times", "time_units")] == [[3, 4], "ms"]
    client.upload(f"untimed-{kind}", *volumes)
    assert [client.dataset(f"untimed-{kind}")[key] for key in ("times", "ready")] == [[], [0, 1, 2]]


def test_the_files_of_one_call_may_spell_their_dates_otherwise(cluster, client, tmp_path):
    spellings = "hours since 2020-01-01 00:00:00", "hours since 2020-01-01", "Hour since 2020-1-1T0:0:0.0Z"
    paths = [write_records(tmp_path / f"{n}.nc", STEPS[n : n + 1], [n], units) for n, units in enumerate(spellings)]
    client.upload("python-respelled", *map(dlvr.open_volume, paths))
    cluster.run("ingest", "--dataset", "respelled", *paths)
    for dataset in map(client.dataset, ("respelled", "python-respelled")):
        assert (dataset["times"], dataset["time_units"]) == ([0, 1, 2], spellings[0])

    later = "0", " 00:00:01", " 00:00:00.5", " 10:00", "T00:00:00+02:00"
    for other in "days since 2020-01-01", *(f"hours since 2020-01-1{end}" for end in later):
        files = paths[0], write_records(tmp_path / "3.nc", STEPS[:1], [3], other)
        with pytest.raises(dlvr.BadVolume, match="count time differently"):
            client.upload("other-units", *map(dlvr.open_volume, files))
        assert "count time differently" in cluster.run("ingest", "--dataset", "other-units", *files, check=False).stderr


def test_units_of_dates_may_be_spelled_otherwise(cluster, client, tmp_path):
    units = "hours since 2020-01-01 00:00:00"
    cluster.run("ingest", "--dataset", "dated", write_records(tmp_path / "0.nc", STEPS[:1], [0], units))
    client.append("dated", xarray.load_dataarray(write_records(tmp_path / "1.nc", STEPS[1:2], [6], units))[0])
    for same in "hours since 2020-01-01T00:00:00.000Z", "Hour since 2020-1-1 0:0 UTC":
        client.append("dated", STEPS[2], time=12, time_units=same)
    later = " 00:00:01", " 00:00:00.5", " 10:00", "T00:00:00+02:00", " 00:00:00 -05:00"
    for other in "days since 2020-01-01", "hours since 2020-01-10", *(f"hours since 2020-01-01{end}" for end in later):
        with pytest.raises(dlvr.Refused, match="time_units"):
            client.append("dated", STEPS[3], time=18, time_units=other)
    assert [client.dataset("dated")[key] for key in ("times", "time_units")] == [[0, 6, 12], units]
