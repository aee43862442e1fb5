"""Boxes of voxels, and values at points, over HTTP."""

import itertools
import threading

import numpy as np
import pytest

from uploads import Noise, in_parallel

SHAPE, ORIGIN, SPACING = (70, 41, 35), np.array([-3.0, 1e3, 0.5]), np.array([0.5, 2.0, 0.125])
PATH = "/v1/datasets/odd/timesteps/0"


def level_of(voxels, level):
    if level == 0:
        return voxels
    edge = 2**level
    padded = np.pad(voxels.astype(float), [(0, -side % edge) for side in voxels.shape], constant_values=np.nan)
    cubes = np.ma.masked_invalid(padded).reshape([n for side in padded.shape for n in (side // edge, edge)])
    return cubes.mean(axis=(1, 3, 5)).filled(np.nan).astype(np.float32)


def listed(numbers):
    return ",".join(str(number) for number in numbers)


def ingest(cluster, folder):
    voxels = np.random.default_rng(5).integers(-999, 999, SHAPE[::-1]).astype(np.float32)
    voxels[:9, :9, :9], voxels[20, 20, 20] = np.nan, np.inf
    np.save(folder / "odd.npy", voxels)
    place = f"--origin={listed(ORIGIN)}", f"--spacing={listed(SPACING)}"
    cluster.run("ingest", "--dataset", "odd", "--block", 16, *place, folder / "odd.npy")
    return voxels


def check_random_box(cluster, levels, seed, token=None):
    random = np.random.default_rng(seed)
    level = seed % 4
    low, high = np.transpose([np.sort(random.choice(side + 1, 2, replace=False)) for side in levels[level].shape])
    query = f"level={level}&min={listed(low[::-1])}&max={listed(high[::-1])}"
    answer = cluster.call("GET", f"{PATH}/voxels?{query}", token=token)
    assert answer.status == 200, answer
    wanted = levels[level][tuple(map(slice, low, high))]
    np.testing.assert_array_equal(np.frombuffer(answer.body, "<f4").reshape(wanted.shape), wanted)


@pytest.fixture(scope="module")
def odd(start_module_cluster, tmp_path_factory):
    cluster = start_module_cluster()
    voxels = ingest(cluster, tmp_path_factory.mktemp("odd"))
    return cluster, [level_of(voxels, level) for level in range(4)]


def test_boxes_have_the_voxels_of_their_level(odd):
    cluster, levels = odd
    assert cluster.call("GET", f"{PATH}/voxels").body == levels[0].tobytes()
    token = cluster.call("POST", "/v1/tokens", {"name": "reader", "rights": "read"}).json()["token"]
    in_parallel(lambda seed: check_random_box(cluster, levels, seed, token), range(120))


@pytest.mark.parametrize("level", range(4))
def test_a_value_is_that_of_the_voxel_that_holds_the_point(odd, level):
    cluster, levels = odd
    for place in [0, 0, 0], [16, 32, 16], [15.99, 31.99, 15.99], [20.5, 20.5, 20.5], [69.5, 3.2, 34], SHAPE:
        answer = cluster.call("GET", f"{PATH}/value?level={level}&at={listed(ORIGIN + SPACING * place)}").json()
        voxel = np.minimum(np.array(place, int), np.array(SHAPE) - 1) >> level
        value = levels[level][tuple(voxel[::-1])]
        centre = ORIGIN + (voxel + 0.5) * 2**level * SPACING
        wanted = float(value) if np.isfinite(value) else None
        assert answer == {"value": wanted, "level": level, "voxel": voxel.tolist(), "centre": centre.tolist()}


@pytest.mark.parametrize(
    ("call", "named"),
    [
        ("voxels?level=4", "level"),
        ("voxels?min=0,0", "min"),
        ("voxels?min=-1,0,0", "min"),
        ("voxels?min=5,5,5&max=6,5,6", "max"),
        ("voxels?level=1&max=36,1,1", "max"),
        ("voxels?low=0,0,0", "low"),
        ("value", "at"),
        ("value?at=0,0,1", "y runs from 1000 to 1082"),
        ("value?at=1e999,1e3,1", "at"),
    ],
)
def test_bad_input_is_named(odd, call, named):
    answer = odd[0].call("GET", f"{PATH}/{call}")
    assert answer.status == 400
    assert named in answer.json()["message"]


def test_what_is_too_large_or_not_saved_is_refused(odd):
    cluster, _ = odd
    for name, side, block in ("wide", 8192, 256), ("fine", 1024, 16):
        cluster.call("PUT", f"/v1/datasets/{name}", {"shape": [side] * 3, "block": block, "timesteps": 1})
    for name, query in ("wide", "max=256,256,257"), ("wide", "max=2048,2048,1"), ("fine", "level=3"):
        assert cluster.call("GET", f"/v1/datasets/{name}/timesteps/0/voxels?{query}").status == 413
    noise = Noise(cluster, side=2)
    noise.put(0)
    path = "/v1/datasets/noise/timesteps/0/voxels"
    assert cluster.call("GET", path + "?max=16,16,16").body == noise.cut(0)
    assert cluster.call("GET", path + "?max=17,16,16").json()["reason"] == "not_ready"
    assert cluster.call("GET", path + "?dataset_id=1").json()["reason"] == "dataset_replaced"
    assert cluster.call("GET", path, token="wrong").status == 401


def test_reads_stay_right_while_two_holders_fail_and_are_refused_without_a_copy(start_cluster, tmp_path):
    cluster = start_cluster()
    voxels = ingest(cluster, tmp_path)
    levels = [level_of(voxels, level) for level in range(4)]
    first, second, third = (cluster.node(h["holder"]) for h in cluster.call("GET", f"{PATH}/blocks/0/holders").json())
    reads, failed = itertools.count(), threading.Event()

    def read(seed):
        if next(reads) == 20:
            first.kill()
            second.pause()
            failed.set()
        check_random_box(cluster, levels, seed)

    in_parallel(read, range(200))
    assert failed.is_set()
    third.kill()
    assert cluster.call("GET", f"{PATH}/voxels").json()["reason"] == "no_live_copy"


@pytest.mark.parametrize("again", ["level=2", "%ff=1&%ff=2"])
def test_a_repeated_key_in_a_query_is_refused(odd, again):
    answer = odd[0].call("GET", f"{PATH}/voxels?level=1&min=0,0,0&max=1,1,1&{again}")
    assert (answer.status, answer.json()["reason"]) == (400, "bad_request")
    assert "twice" in answer.json()["message"]
