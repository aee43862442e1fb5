"""A timestep holds one array, the one that was meant, and a dataset one quantity."""

import multiprocessing
import os
import subprocess
import sys
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import h5py
import numpy as np
import pytest
import xarray
from astropy.io import fits

import dlvr
from harness import DLVR
from read_back import noise, read_back, saved_blocks

COMMANDS = {"native": [DLVR, "ingest", "--wait", "0"], "python": [sys.executable, "-m", "dlvr", "ingest"]}
PYTHON_FOLDER = Path(__file__).parents[2] / "python"


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--set", "cluster_edge=1", holders=3, gateways=2)


@pytest.fixture
def client(cluster):
    with dlvr.Client.local(cluster.dir) as client:
        yield client


@pytest.fixture
def name(request):
    return f"d{zlib.crc32(request.node.name.encode())}"


@pytest.fixture(params=COMMANDS)
def ingest(request, cluster, name, tmp_path):
    def run(*arguments):
        """Arrays among the arguments become files."""
        words = []
        for argument in arguments:
            if isinstance(argument, np.ndarray):
                np.save(path := tmp_path / f"{zlib.crc32(argument.tobytes()):010}.npy", argument)
            words.append(str(path if isinstance(argument, np.ndarray) else argument))
        command = [*COMMANDS[request.param], "--dir", cluster.dir, "--dataset", name, "--block", "16", *words]
        environment = os.environ | {"PYTHONPATH": str(PYTHON_FOLDER)}
        return subprocess.run(command, env=environment, capture_output=True, text=True, check=False)

    return run


def ready(cluster, name):
    return cluster.call("GET", f"/v1/datasets/{name}").json()["ready"]


def test_numbers_with_leading_zeros_are_decimal(cluster, name, ingest):
    assert ingest("--timesteps", "020", "--first-timestep", "0010", noise(4, 4, 4)).returncode == 0
    assert ready(cluster, name) == [10]
    for mistake in "0x11", "":
        assert ingest("--timesteps", 20, "--first-timestep", mistake, noise(4, 4, 4)).returncode == 2
    assert ready(cluster, name) == [10]


def test_other_commands_read_decimal_too(cluster, name):
    cluster.run("synth", "--dataset", name, "--shape", "016,010,09", "--timesteps", "011", "--wait", 0)
    assert cluster.call("GET", f"/v1/datasets/{name}").json()["shape"] == [16, 10, 9]
    assert '"timestep": 10' in cluster.run("render", "--dataset", name, "--timestep", "010", "--resolve").stdout


def test_every_timestep_is_compared_before_any_is_sent(cluster, name, ingest):
    first, second = noise(20, 20, 20, seed=1), noise(20, 20, 20, seed=2)
    assert ingest("--timesteps", 2, "--first-timestep", 1, second).returncode == 0
    assert ingest(first + 1, second + 1).returncode == 1
    assert saved_blocks(cluster, name) == []
    assert ingest(first, second).returncode == 0


def test_one_voxel_of_a_long_array_stops_a_resumed_upload(client, name):
    values = noise(64 * 40, 4, 4)
    client.upload(name, values, progress=False)
    values[64 + 30, 0, 0] += 1
    with pytest.raises(dlvr.Refused, match="other content"):
        client.upload(name, values, progress=False)


@pytest.mark.parametrize("ingest", ["native"], indirect=True)
def test_a_part_of_another_array_is_refused(cluster, name, ingest):
    values = noise(96, 16, 16)
    other = values.copy()
    other[3, 3, 3] += 1
    assert ingest("--part", "0/3", values).returncode == 0
    before = saved_blocks(cluster, name)
    assert "other values" in ingest("--part", "2/3", other).stderr
    assert saved_blocks(cluster, name) == before
    assert [ingest("--part", part, values).returncode for part in ("2/3", "1/3")] == [0, 0]
    np.testing.assert_array_equal(read_back(cluster, name), values)


@pytest.mark.parametrize("ingest", ["native"], indirect=True)
@pytest.mark.parametrize("sides", [(32, 16, 16), (64, 64, 64)])
def test_parts_of_two_arrays_at_once_never_make_a_ready_mixture(cluster, name, ingest, sides):
    with ThreadPoolExecutor() as pool:
        runs = [pool.submit(ingest, "--part", f"{n}/2", noise(*sides, seed=n)) for n in (0, 1)]
    assert 1 in [run.result().returncode for run in runs]
    if ready(cluster, name):
        assert any(np.array_equal(read_back(cluster, name), noise(*sides, seed=n)) for n in (0, 1))


def test_the_loser_of_two_uploads_that_cross_saves_nothing(cluster, client, name):
    values, other = noise(200, 20, 20, seed=1), noise(200, 20, 20, seed=2)
    winners = []

    def interrupt(saved, total):
        if saved:
            raise InterruptedError

    def overtake(saved, total):
        """The first report comes between comparing and sending."""
        if not winners:
            with pytest.raises(InterruptedError):
                client.upload(name, values, progress=interrupt)
            winners.extend(saved_blocks(cluster, name))

    with pytest.raises(dlvr.Refused, match="other content"):
        client.upload(name, other, progress=overtake)
    assert saved_blocks(cluster, name) == winners == [3]
    client.upload(name, values, progress=False)
    np.testing.assert_array_equal(read_back(cluster, name), values)


def test_an_array_that_changes_during_its_upload_is_refused(cluster, client, name):
    values = noise(64 * 12, 8, 8)
    original = values.copy()

    def change(saved, total):
        if saved:
            values[...] = original + 10

    with pytest.raises(dlvr.BadVolume, match="has changed"):
        client.upload(name, values, progress=change)
    assert ready(cluster, name) == []
    client.upload(name, original, progress=False)


def test_a_body_that_differs_from_its_checksum_is_not_saved(cluster, name):
    cluster.call("PUT", f"/v1/datasets/{name}", {"shape": [4, 4, 4], "block": 16, "timesteps": 1})
    body = noise(4, 4, 4).tobytes()
    path = f"/v1/datasets/{name}/timesteps/0/blocks/0?crc32={zlib.crc32(body)}"
    assert cluster.call("PUT", path, body[::-1]).json()["reason"] == "bad_checksum"
    assert saved_blocks(cluster, name) == []
    assert cluster.call("PUT", path, body).status == 200


@pytest.mark.parametrize("later", [["--timesteps", 2, "--first-timestep", 1], ["--append", "--first-timestep", 1]])
def test_a_later_timestep_must_have_the_same_scale_and_turning(cluster, name, ingest, later):
    values, first = noise(4, 4, 4).astype("f8") * 1e45, [] if "--append" in later else later[:2]
    options = {"--scale": "1e-44", "--offset": 2, "--spacing": "1,1,-1", "--axes": "xyz"}

    def words(**changes):
        return [f"{key}={changes.get(key[2:], value)}" for key, value in options.items()]

    assert ingest(*first, *words(), values).returncode == 0
    for change in {"scale": "1e-45"}, {"offset": 0}, {"spacing": "1,1,1"}, {"axes": "zyx"}:
        assert "conversion: the dataset was loaded" in ingest(*later, *words(**change), values).stderr
    assert ready(cluster, name) == [0]
    assert ingest(*later, *words(), values).returncode == 0
    np.testing.assert_array_equal(read_back(cluster, name, 1), read_back(cluster, name, 0))


def test_another_field_cannot_be_appended(cluster, name, ingest, tmp_path):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file.update(rho=noise(4, 4, 4), pressure=noise(4, 4, 4))
    assert ingest("--append", "--time", 0, "--array", "rho", "--field", "density", path).returncode == 0
    assert "the dataset holds 'rho'" in ingest("--append", "--time", 1, "--array", "pressure", path).stderr
    assert ingest("--append", "--time", 1, "--array", "rho", path).returncode == 0
    assert ingest("--append", "--time", 2, "--array", "pressure", "--field", "density", path).returncode == 0


def test_another_component_cannot_be_appended(ingest, tmp_path):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file.update({array: noise(4, 4, 4) for array in ("B1_1", "B2_2", "B1_2")})
    assert ingest("--append", "--time", 0, "--array", "B1_1", path).returncode == 0
    assert "the dataset holds 'B1_1'" in ingest("--append", "--time", 1, "--array", "B2_2", path).stderr
    assert ingest("--append", "--time", 1, "--array", "B1_2", path).returncode == 0


def test_an_array_of_another_group_cannot_be_appended(ingest, tmp_path):
    with h5py.File(path := tmp_path / "a.h5", "w") as file:
        file.update({f"{group}/rho": noise(4, 4, 4) for group in ("s9/gas", "s10/dust", "s10/gas")})
    assert ingest("--append", "--time", 0, "--array", "s9/gas/rho", path).returncode == 0
    assert "the dataset holds 's9/gas/rho'" in ingest("--append", "--time", 1, "--array", "dust/rho", path).stderr
    assert ingest("--append", "--time", 1, "--array", "/s10/gas/rho", path).returncode == 0
    assert ingest("--append", "--time", 2, "--array", "dust/rho", "--field", "rho", path).returncode == 0


def test_another_extension_of_fits_cannot_be_appended(ingest, tmp_path):
    units = [fits.ImageHDU(noise(4, 4, 4), name=name) for name in ("RHO_001", "RHO_002", "PRESSURE")]
    fits.HDUList([fits.PrimaryHDU(), *units]).writeto(path := tmp_path / "a.fits")
    assert ingest("--append", "--time", 0, "--array", "RHO_001", path).returncode == 0
    assert "the dataset holds 'RHO_001/'" in ingest("--append", "--time", 1, "--array", "PRESSURE", path).stderr
    assert ingest("--append", "--time", 1, "--array", "RHO_002", path).returncode == 0


@pytest.mark.parametrize("has_record_of_0_4_0", [False, True])
def test_another_component_of_vtk_cannot_be_appended(client, name, tmp_path, has_record_of_0_4_0):
    head = "# vtk DataFile Version 3.0\nrun\nASCII\nDATASET STRUCTURED_POINTS\nDIMENSIONS 2 2 2\n"
    head += "ORIGIN 0 0 0\nSPACING 1 1 1\nPOINT_DATA 8\n"
    (path := tmp_path / "a.vtk").write_text(f"{head}VECTORS v float\n{' '.join(map(str, range(1, 25)))}\n")
    first = dlvr.open_volume(path, "v/0", **({"field": "v/0"} if has_record_of_0_4_0 else {}))
    client.append(name, first, time=0, progress=False)
    with pytest.raises(dlvr.Refused, match="the dataset holds"):
        client.append(name, dlvr.open_volume(path, "v/1"), time=1, progress=False)
    assert client.append(name, dlvr.open_volume(path, "v/0"), time=1, progress=False)["ready"] == [0, 1]


def test_a_groups_name_may_be_a_time_with_an_exponent(client, name, tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        for time in 1e-5, 1e-4:
            client.append(name, file.create_dataset(f"t={time:g}/rho", data=noise(4, 4, 4)), time=time, progress=False)
    assert client.dataset(name)["ready"] == [0, 1]


def test_a_logarithm_is_not_cut_by_the_valid_range_of_its_source(cluster, client, name, tmp_path):
    values = np.geomspace(0.01, 100, 64, dtype="f4").reshape(4, 4, 4)
    xarray.Dataset({"rho": (tuple("zyx"), values, {"valid_min": np.float32(0)})}).to_netcdf(tmp_path / "a.nc")
    with xarray.open_dataset(tmp_path / "a.nc") as file, xarray.set_options(keep_attrs=True):
        logarithm, root = np.log10(file.rho), np.sqrt(file.rho)
    with pytest.raises(dlvr.BadVolume, match="valid_min"):
        client.upload(name, logarithm)
    client.upload(name + "-root", root)
    del logarithm.attrs["valid_min"]
    client.upload(name, logarithm)
    assert np.array_equal(read_back(cluster, name), np.log10(values))


def test_a_later_timestep_must_have_the_same_fill(client, name):
    values = np.full((4, 4, 4), -999, "f4")
    values[0] = 1
    client.append(name, dlvr.Volume(values, fill_values=[-999]), time=0, progress=False)
    with pytest.raises(dlvr.Refused):
        client.append(name, values, time=1, progress=False)


@pytest.mark.parametrize("how", [["--timesteps", 4], ["--append"]])
def test_a_fill_that_was_first_given_later_is_not_forgotten_either(cluster, name, ingest, how):
    whole = noise(4, 4, 4)
    gappy = np.where(whole < np.median(whole), np.float32(-999), whole)

    def load(timestep, *words):
        return ingest(*how, "--first-timestep", timestep, *words)

    assert load(0, whole).returncode == 0
    assert load(1, "--fill=-999", "--fill", 1e20, gappy).returncode == 0
    for words in [], ["--fill", 1e20]:
        assert "fill value -999" in load(2, *words, gappy).stderr
    assert ready(cluster, name) == [0, 1]
    assert load(2, "--fill", 1e20, "--fill=-999", gappy).returncode == 0
    np.testing.assert_array_equal(read_back(cluster, name, 2), np.where(gappy == -999, np.nan, gappy))
    assert load(3, "--fill", "nan", gappy).returncode == 0
    np.testing.assert_array_equal(read_back(cluster, name, 3), gappy)


def test_a_fill_is_not_forgotten_within_one_call(client, name):
    whole, gappy = np.ones((4, 4, 4), "f4"), np.full((4, 4, 4), -999, "f4")
    gappy[0] = 1
    marked = dlvr.Volume(gappy, fill_values=[-999])
    with pytest.raises(dlvr.BadVolume, match="array 0 holds"):
        client.upload(name, gappy, marked, progress=False)
    assert client.upload(name, whole, marked, progress=False)["ready"] == [0, 1]


@pytest.fixture
def unrecorded(cluster, name):
    """A dataset as release 0.2.0 left it, with no word of how its first timestep was read."""
    description = {"shape": [4, 4, 4], "block": 16, "timesteps": 1, "field": "rho", "units": "g"}
    assert cluster.call("PUT", f"/v1/datasets/{name}", description).status == 200
    assert cluster.call("PUT", f"/v1/datasets/{name}/timesteps/0/blocks/0", noise(4, 4, 4).tobytes()).status == 200


def netcdf(path, array="rho", dims="zyx", z=(0.5, 1.5, 2.5, 3.5)):
    centres = dict.fromkeys("xy", np.arange(4) + 0.5) | {"z": np.array(z)}
    coordinates = {axis: (axis, values, {"units": "km"}) for axis, values in centres.items()}
    xarray.Dataset({array: (tuple(dims), noise(4, 4, 4), {"units": "g"})}, coordinates).to_netcdf(path)
    return path


@pytest.mark.usefixtures("unrecorded")
def test_an_unrecorded_dataset_takes_files_with_a_unit_of_length(cluster, name, ingest, tmp_path):
    assert ingest(netcdf(tmp_path / "a.nc")).returncode == 0
    assert "--fill nan" in ingest("--append", "--first-timestep", 1, tmp_path / "a.nc").stderr
    assert ingest("--append", "--first-timestep", 1, "--fill", "nan", tmp_path / "a.nc").returncode == 0
    assert ingest("--append", "--first-timestep", 1, *[tmp_path / "a.nc"] * 2).returncode == 0
    assert ready(cluster, name) == [0, 1, 2]


@pytest.mark.usefixtures("unrecorded")
def test_an_unrecorded_dataset_refuses_what_may_have_been_read_otherwise(cluster, name, ingest, tmp_path):
    def append(*words, **file):
        return ingest("--append", "--first-timestep", 1, *words, netcdf(tmp_path / "a.nc", **file))

    assert "turn its array" in append(z=(3.5, 2.5, 1.5, 0.5)).stderr
    assert "turn its array" in append(dims="xyz").stderr
    assert "the dataset holds 'rho'" in append(array="pressure").stderr
    assert "records no scale" in append("--scale", 1000).stderr
    assert ready(cluster, name) == [0]
    assert append("--axes", "zyx", "--fill", "nan", dims="xyz").returncode == 0
    np.testing.assert_array_equal(read_back(cluster, name, 1), read_back(cluster, name, 0))


@pytest.mark.usefixtures("unrecorded")
def test_an_unrecorded_dataset_refuses_openpmds_factor(client, name, tmp_path):
    with h5py.File(tmp_path / "a.h5", "w") as file:
        file["rho"] = noise(4, 4, 4)
        grid = {"axisLabels": [b"z", b"y", b"x"], "gridGlobalOffset": [0.0] * 3, "gridSpacing": [1.0] * 3}
        file["rho"].attrs.update(grid, unitSI=1000.0)
        with pytest.raises(dlvr.Refused, match="scale or turn"):
            client.append(name, file["rho"], first_timestep=1, progress=False)


@pytest.mark.usefixtures("unrecorded")
def test_an_unrecorded_dataset_refuses_another_scale(client, name):
    with pytest.raises(dlvr.Refused):
        client.append(name, dlvr.Volume(noise(4, 4, 4), scale=10), first_timestep=1, units="g", progress=False)


def test_an_unrecorded_dataset_refuses_a_forgotten_fill(cluster, client, name):
    marked = np.where(noise(4, 4, 4) > np.median(noise(4, 4, 4)), np.float32(-999), noise(4, 4, 4))
    assert cluster.call("PUT", f"/v1/datasets/{name}", {"shape": [4, 4, 4], "block": 16, "timesteps": 1}).status == 200
    saved = np.where(marked == -999, np.float32("nan"), marked)
    assert cluster.call("PUT", f"/v1/datasets/{name}/timesteps/0/blocks/0", saved.tobytes()).status == 200
    with pytest.raises(dlvr.Refused):
        client.append(name, marked, first_timestep=1, progress=False)


def test_forked_workers_share_no_connection(cluster, client, name):
    steps = [noise(70, 70, 70, seed=step) for step in range(4)]
    client.upload(name, steps[0], timesteps=4, progress=False)
    options = {"width": 32, "limit_ms": 60_000}

    def work(step):
        client.upload(name, steps[step], first_timestep=step, timesteps=4, progress=False)
        for _ in range(3):
            assert client.render(name, timestep=step, **options).request["timestep"] == step
            assert list(stream.render(name, timestep=step, **options))[-1].request["timestep"] == step
        stream.close()

    with client.stream() as stream:
        list(stream.render(name, **options))
        workers = [multiprocessing.get_context("fork").Process(target=work, args=(step,)) for step in (1, 2, 3)]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join(120)
            worker.kill()
        assert [worker.exitcode for worker in workers] == [0, 0, 0]
        assert list(stream.render(name, timestep=0, **options))[-1].request["timestep"] == 0
    for step, values in enumerate(steps):
        np.testing.assert_array_equal(read_back(cluster, name, step), values)


def test_an_append_of_other_values_adds_none_of_its_times(client):
    ones = np.ones((8, 8, 8), "f4")
    client.append("refused-times", ones, time=1, progress=False)
    with pytest.raises(dlvr.Refused):
        client.append("refused-times", 2 * ones, 3 * ones, times=[1, 9], progress=False)
    assert client.dataset("refused-times")["times"] == [1]
