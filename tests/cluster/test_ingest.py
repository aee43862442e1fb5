"""`dlvr ingest` and `dlvr synth`."""

from __future__ import annotations

import json
import resource
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import netCDF4
import numpy as np
import pytest

from catalog_records import planned_holders
from dlvr import Client
from harness import DLVR, Cluster, StartCluster, wait_for
from read_back import noise, read_back, saved_blocks


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return start_module_cluster()


def npy(path: Path, values: Any) -> Path:
    np.save(path, values)
    return path


def test_timesteps_read_back_bit_for_bit_with_their_description(cluster: Cluster, tmp_path: Path) -> None:
    first, second = noise(9, 17, 33), noise(9, 17, 33, seed=2)
    first[1, 2, 3:6] = np.nan, np.inf, -0.0
    files = npy(tmp_path / "0.npy", first), npy(tmp_path / "1.npy", second.astype(">f8", order="F"))
    options = (
        "--block",
        16,
        "--origin=-1,0,2",
        "--spacing",
        "1,2,1",
        "--field",
        "rho",
        "--units",
        "g",
        "--times",
        "0,2.5",
    )
    cluster.run("ingest", "--dataset", "pair", *options, *files)
    assert read_back(cluster, "pair").tobytes() == first.tobytes()
    assert read_back(cluster, "pair", 1).tobytes() == second.tobytes()
    stated = {"origin": [-1, 0, 2], "spacing": [1, 2, 1], "field": "rho", "units": "g", "times": [0, 2.5]}
    assert cluster.call("GET", "/v1/datasets/pair").json().items() >= stated.items()


def test_netcdf4_with_packed_and_unwritten_values(cluster: Cluster, tmp_path: Path) -> None:
    expected = np.full((2, 3, 4, 5), np.nan)
    expected[:, 1] = np.arange(40).reshape(2, 4, 5) / 2
    with netCDF4.Dataset(tmp_path / "a.nc", "w") as file:
        for name, size in zip("tzyx", expected.shape, strict=True):
            file.createDimension(name, size)
        variable = file.createVariable("tos", "i2", tuple("tzyx"), zlib=True)
        variable.setncatts({"scale_factor": 0.5, "units": "K"})
        variable[:, 1] = expected[:, 1]
    cluster.run("ingest", "--dataset", "ocean", "--first-axis-is-time", tmp_path / "a.nc")
    np.testing.assert_array_equal([read_back(cluster, "ocean", timestep) for timestep in (0, 1)], expected)
    assert cluster.call("GET", "/v1/datasets/ocean").json()["units"] == "K"


def test_a_bad_file_is_refused_before_anything_is_created(cluster: Cluster, tmp_path: Path) -> None:
    files = npy(tmp_path / "0.npy", np.ones((3, 3, 3))), npy(tmp_path / "1.npy", np.full((3, 3, 3), 1e45))
    done = cluster.run("ingest", "--dataset", "huge", *files, check=False)
    assert done.returncode == 2
    assert "1.npy" in done.stderr
    assert "--scale 1e-45" in done.stderr
    assert cluster.call("GET", "/v1/datasets/huge").status == 404


def test_resuming_sends_only_the_rest_and_notices_another_file(cluster: Cluster, tmp_path: Path) -> None:
    values = noise(64, 64, 64)
    ingest = "ingest", "--dataset", "resumed", "--block", 16, "--json"
    cluster.run(*ingest, "--part", "0/2", npy(tmp_path / "a.npy", values))
    half = saved_blocks(cluster, "resumed")
    assert 0 < len(half) < 64

    other = values.copy()
    other[0, 0, 0] += 1
    done = cluster.run(*ingest, npy(tmp_path / "other.npy", other), check=False)
    assert done.returncode == 1
    assert "other values" in done.stderr
    assert saved_blocks(cluster, "resumed") == half

    summary = json.loads(cluster.run(*ingest, tmp_path / "a.npy").stdout)
    assert (summary["blocks_saved_earlier"], summary["blocks_saved"]) == (len(half), 64 - len(half))
    np.testing.assert_array_equal(read_back(cluster, "resumed"), values)


def test_shares_made_at_once_are_the_volume_that_a_put_would_save(cluster: Cluster) -> None:
    synth = [DLVR, "synth", "--dir", cluster.dir, "--shape", "70,64,90", "--block", "16", "--dataset"]
    writers = [subprocess.Popen([*map(str, synth), "shared", "--part", f"{part}/5"]) for part in range(5)]
    assert [writer.wait() for writer in writers] == [0] * 5
    subprocess.run([*map(str, synth), "whole"], check=True)
    values = read_back(cluster, "whole")
    np.testing.assert_array_equal(read_back(cluster, "shared"), values)
    with Client.local(cluster.dir) as client:
        client.upload("shared", values, block=16, field="density", compare_all=True)


def test_a_box_of_blocks_saves_what_single_blocks_would(cluster: Cluster) -> None:
    values = noise(40, 20, 70)
    for name, shape in ("boxed", [70, 20, 40]), ("vast", [512, 512, 512]):
        assert cluster.call("PUT", f"/v1/datasets/{name}", {"shape": shape, "block": 16, "timesteps": 1}).status < 300

    def put(blocks: str, voxels: Any, name: str = "boxed") -> int:
        return cluster.call("PUT", f"/v1/datasets/{name}/timesteps/0/blocks/{blocks}", voxels.tobytes()).status

    assert put("1", values[:24, :, 8:40]) == 200
    assert put("1/to/17", values[:, :, 8:56] + 1) == 409
    assert saved_blocks(cluster, "boxed") == [1]
    assert put("1/to/17", values[:, :, 8:56]) == 200
    assert saved_blocks(cluster, "boxed") == [1, 2, 6, 7, 11, 12, 16, 17]
    assert put("17", values[8:, 8:, 24:56]) == 200
    assert [put(box, values[:1]) for box in ("1/to/17", "2/to/6", "17/to/1", "1/to/x")] == [400] * 4
    assert put("0/to/30", values[:1]) == 404
    assert put("0/to/32767", values[:1], "vast") == 413


def test_the_last_voxel_of_a_raw_file_shows_in_the_far_corner(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "a.raw").write_bytes(bytes(48 * 48 * 59 - 1) + b"\x07")
    cluster.run("ingest", "--dataset", "corner", "--shape", "48,48,59", "--type", "uint8", tmp_path / "a.raw")
    assert np.argwhere(read_back(cluster, "corner")).tolist() == [[58, 47, 47]]


FAULTS: dict[str, Callable[[Cluster], None]] = {
    "holder killed": lambda cluster: cluster.holders[0].kill(),
    "holder paused": lambda cluster: cluster.holders[0].pause(),
    "gateway killed": lambda cluster: cluster.gateways[0].kill(),
}


@pytest.mark.parametrize("fault", FAULTS)
def test_an_upload_outlasts_a_fault(start_cluster: StartCluster, tmp_path: Path, fault: str) -> None:
    cluster = start_cluster("--link-mbit", 40, gateways=2)
    values = noise(192, 192, 256)
    options = "--dataset", "d", "--memory-mb", 8, "--wait", 0
    command = [DLVR, "ingest", "--dir", cluster.dir, *options, npy(tmp_path / "a.npy", values)]
    with subprocess.Popen(list(map(str, command))) as writer:
        assert len(wait_for(lambda: saved_blocks(cluster, "d"), "the first blocks")) < 6 * 6 * 8
        FAULTS[fault](cluster)
    assert writer.returncode == 0
    np.testing.assert_array_equal(read_back(cluster, "d", gateway=1), values)


def test_a_failed_holder_costs_only_its_own_copies(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster("--link-mbit", 40, "--set", "repair_grace_s=600", holders=4, groups=4)
    values = noise(128, 192, 192)
    files = [npy(tmp_path / "a.npy", values)] * 2
    trial = cluster.run("ingest", "--dataset", "trial", "--wait", 0, "--json", files[0])

    def bytes_moved(summary: str | bytes) -> int:
        return sum(json.loads(summary)[way] for way in ("bytes_sent", "bytes_passed_on"))

    one_copy = bytes_moved(trial.stdout) * len(files) / 3
    command = [DLVR, "ingest", "--dir", cluster.dir, "--dataset", "d", "--wait", 0, "--json", *files]
    with subprocess.Popen(list(map(str, command)), stdout=subprocess.PIPE) as writer:
        wait_for(lambda: saved_blocks(cluster, "d"), "the first blocks")
        cluster.holders[0].kill()
        sent = bytes_moved(writer.communicate()[0])
    # Each block is needed three times. The dead holder had been sent its share, at most, which follows its measured
    # speed. Cubes differ a little in size, but all together by less than one of them.
    cubes = planned_holders(cluster, "d")
    share = (sum(cluster.holders[0].id in holders for holders in cubes) + 1) / len(cubes)
    assert 3 * one_copy < sent < (3 + share) * one_copy
    np.testing.assert_array_equal(read_back(cluster, "d", 1), values)


def test_without_three_groups_the_upload_is_refused(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.holders[0].kill()
    done = cluster.run("synth", "--dataset", "d", "--shape", 32, check=False)
    assert done.returncode == 1
    assert "three" in done.stderr
    assert saved_blocks(cluster, "d") == []


def test_a_loader_finds_the_one_good_holder_of_a_group(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(holders=18)
    sick = [holder for holder in cluster.holders if holder.group == "g0"][1:]
    for holder in sick:
        holder.command = ["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh", *holder.command]
        holder.restart()
        wait_for(holder.metrics, f"{holder} to start")
    cluster.wait_until_serving()
    for holder in sick:
        resource.prlimit(holder.pid, resource.RLIMIT_FSIZE, (4096, 4096))  # So it can store a note, but no block.
    values = noise(16, 16, 16)
    cluster.run("ingest", "--dataset", "d", "--block", 16, "--wait", 0, *[npy(tmp_path / "a.npy", values)] * 16)
    np.testing.assert_array_equal(read_back(cluster, "d", 15), values)
