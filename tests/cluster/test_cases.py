"""Faults that users of other volume renderers have reported, each on a real cluster.

Fog is a constant 32^3 volume in blocks of 16, white, with an optical depth of 1 across its side. A client cannot choose
levels, so the cases that need every level are in src/image/composite/compose_test.cpp too.
"""

from __future__ import annotations

import contextlib
import io
import json
import math
import time
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
import PIL.Image
import pytest
import websocket

from harness import Cluster, Json, StartCluster, afresh, manifest_of, wait_for

Array = npt.NDArray[Any]

FOG = np.ones((32, 32, 32), np.float32)
LIMIT_MS = 5000
GRACE_S = 0.2

pytestmark = pytest.mark.timed


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return start_module_cluster()


def ingest(cluster: Cluster, name: str, *timesteps: Array, block: int = 16, spacing: str = "1,1,1") -> None:
    files = [cluster.dir / f"{name}-{n}.npy" for n in range(len(timesteps))]
    for file, values in zip(files, timesteps, strict=True):
        np.save(file, values)
    cluster.run("ingest", "--dataset", name, "--block", block, "--spacing", spacing, *files)


@pytest.fixture(scope="module")
def fog(cluster: Cluster) -> str:
    ingest(cluster, "fog", FOG)
    return "fog"


def white(unit_length: float) -> Json:
    return {"scale": "linear", "unit_length": unit_length, "points": [[0, 1, 1, 1, 1]]}


def brightness(optical_depth: float) -> Any:
    return pytest.approx(round(255 * -math.expm1(-optical_depth)), abs=1)


def face_on(dataset: str, axis: int = 0, side: int = 1, size: tuple[float, ...] = (32, 32, 32), **more: Any) -> Json:
    """Orthographic and 65 x 65, so that the middle row and column lie in the faces of blocks."""
    centre, axes = np.array(size) / 2, np.eye(3)
    camera = {
        "position": list(centre + side * 2 * max(size) * axes[axis]),
        "target": list(centre),
        "up": list(axes[(axis + 1) % 3]),
        "ortho_height": 1.5 * max(size),
    }
    request = {"dataset": dataset, "timestep": 0, "limit_ms": LIMIT_MS, "width": 65, "height": 65}
    return {**request, "camera": camera, "transfer": white(32), **more}


def pixels_of(png: bytes) -> Array:
    return np.asarray(PIL.Image.open(io.BytesIO(png))).astype(int)


def frame(cluster: Cluster, request: Json) -> bytes:
    began = time.monotonic()
    answer = cluster.call("POST", "/v1/frames", request)
    assert answer.status == 200, answer.body
    assert time.monotonic() - began < request["limit_ms"] / 1000 + GRACE_S
    return answer.body


def verify(cluster: Cluster, png: bytes, *options: object) -> None:
    file = cluster.dir / "frame.png"
    file.write_bytes(png)
    done = cluster.run("verify", file, *options, check=False)
    assert done.returncode == 0, done.stdout + done.stderr


def picture(cluster: Cluster, request: Json) -> Array:
    """An ordinary frame at full detail, which has been held to the reference in every pixel.

    A holder whose read has met a stall reports a slow disk for some seconds. A frame that is coarser for that reason,
    and no other, is asked for again. It too must equal the reference, and have no holes.
    """

    def at_level_0() -> bytes | None:
        png = frame(cluster, request | {"every_ray": True, "every_bit": True})
        verify(cluster, png)
        manifest = manifest_of(png)
        levels = set(manifest["blocks"]["level"])
        assert -1 not in levels
        assert levels <= {0} or manifest["limited_by"]["cause"] == "disk", manifest
        return png if levels <= {0} else None

    give_up = time.monotonic() + 30
    while not (png := at_level_0()):
        assert time.monotonic() < give_up, "the frames stay coarse"
    return pixels_of(png)


def open_stream(cluster: Cluster) -> websocket.WebSocket:
    url = cluster.gateways[0].url.replace("http", "ws", 1) + "/v1/stream"
    header = {"Authorization": f"Bearer {cluster.token}"}
    return websocket.create_connection(url, 60, header=header, suppress_origin=True)


def refusal(cluster: Cluster, request: Json) -> str:
    answer = cluster.call("POST", "/v1/frames", request)
    assert answer.status == 400
    return str(answer.json()["message"])


@pytest.mark.parametrize("shape", ["ramp", "ball"])
def test_block_faces_leave_no_seams(cluster: Cluster, shape: str) -> None:
    z, y, x = np.indices((80, 80, 80), np.float32)
    values = x + 2 * y + 3 * z if shape == "ramp" else np.sqrt((x - 40) ** 2 + (y - 40) ** 2 + (z - 40) ** 2)
    glow = [[0, 0, 0.3, 1, 0], [480, 1, 0.8, 0, 0.04]]
    shell = [[29.9, 1, 0.5, 0, 0], [30, 1, 0.5, 0, 3], [30.1, 1, 0.5, 0, 0]]
    view: Json = {
        "camera": {"position": [190, 130, 110], "target": [40, 40, 40], "up": [0, 0, 1], "fov_deg": 30},
        "transfer": {"scale": "linear", "unit_length": 1, "points": glow if shape == "ramp" else shell},
    }
    pictures = []
    for block in 16, 64:
        ingest(cluster, f"{shape}{block}", values, block=block)
        pictures.append(picture(cluster, face_on(f"{shape}{block}", **view)))
    assert pictures[0][32, 32, 0] > 50
    assert np.abs(pictures[0] - pictures[1]).mean() < 0.5


@pytest.mark.parametrize("side", [1, -1])
@pytest.mark.parametrize("axis", [0, 1, 2])
def test_rays_in_a_face_count_once(cluster: Cluster, fog: str, axis: int, side: int) -> None:
    assert picture(cluster, face_on(fog, axis, side))[32, 12:53] == brightness(1)


def test_opacity_follows_unequal_cells(cluster: Cluster) -> None:
    ingest(cluster, "stretched", FOG, spacing="1,2,1")
    assert picture(cluster, face_on("stretched", 0, size=(32, 64, 32)))[32, 32] == brightness(1)
    assert picture(cluster, face_on("stretched", 1, size=(32, 64, 32)))[32, 32] == brightness(2)


@pytest.mark.parametrize(("side", "near", "far"), [(-1, 0, 2), (1, 2, 0)])
def test_the_nearer_colour_dominates_whoever_answers_first(cluster: Cluster, side: int, near: int, far: int) -> None:
    ingest(cluster, "halves", (np.indices((32, 32, 128))[2] >= 64).astype(np.float32))
    transfer = {"scale": "linear", "unit_length": 64, "points": [[0, 1, 0, 0, 1], [1, 0, 0, 1, 1]]}
    for slow in cluster.holders[::2], cluster.holders[1::2]:
        for holder in cluster.holders:
            cluster.fault("slow", holder, 20 if holder in slow else 1)
        centre = picture(cluster, afresh(face_on("halves", 0, side, (128, 32, 32), transfer=transfer)))[32, 32]
        assert centre[near] == brightness(1)
        assert centre[far] == pytest.approx(161 / math.e, abs=1.5)
    for holder in cluster.holders:
        cluster.fault("slow", holder, 1)


def test_a_block_without_holders_is_missing_with_events_and_a_warning(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "policy.region_copies=0,0,0", "--set", "policy.cluster_edge=1", holders=9)
    ingest(cluster, "fog", FOG)
    holders = {entry["holder"] for entry in cluster.call("GET", "/v1/datasets/fog/timesteps/0/blocks/0/holders").json()}
    for name in holders:
        cluster.node(name).kill()
    request = face_on("fog", limit_ms=2000)

    png = frame(cluster, request)
    verify(cluster, png, "--volume", cluster.dir / "fog-0.npy")
    manifest = manifest_of(png)
    assert manifest["blocks"]["level"][manifest["blocks"]["id"].index(0)] == -1
    assert {e["holder"] for e in manifest["events"] if e["kind"] == "failure" and 0 in e["blocks"]} == holders

    (cluster.dir / "request.json").write_text(json.dumps(request))
    done = cluster.run("render", cluster.dir / "request.json", "-o", cluster.dir / "holed.png", check=False)
    assert "missing" in done.stderr


@pytest.mark.parametrize("size", [(33, 17, 9), (1, 1, 1)])
def test_awkward_sizes_have_their_true_thickness(cluster: Cluster, size: tuple[int, int, int]) -> None:
    name = f"awkward{size[0]}"
    ingest(cluster, name, np.ones(size[::-1], np.float32))
    for axis in range(3):
        assert picture(cluster, face_on(name, axis, 1, size, transfer=white(8)))[32, 32] == brightness(size[axis] / 8)


def test_no_data_spoils_only_its_own_rays(cluster: Cluster) -> None:
    values = FOG.copy()
    values[3, 28, 3], values[4, 26, 20], values[:16, :16, :16] = np.nan, np.inf, np.nan
    ingest(cluster, "holed", values)
    assert picture(cluster, face_on("holed"))[13:29, 13:29] == brightness(1)
    assert cluster.call("GET", "/v1/datasets/holed/timesteps/0/histogram").json()["no_data_voxels"] == 16**3 + 2
    assert all(map(math.isfinite, manifest_of(frame(cluster, face_on("holed")))["blocks"]["score"]))


def test_a_log_scale_copes_with_zero_and_less(cluster: Cluster) -> None:
    random = np.random.default_rng(1)
    values = 10 ** random.uniform(-16, -9, FOG.shape)
    values[:5], values[5:11] = 0, -1e-20
    ingest(cluster, "chemistry", values.astype(np.float32))
    request = face_on("chemistry", transfer={"scale": "log"})
    assert cluster.call("POST", "/v1/resolve", request).json()["request"]["transfer"]["points"][0][0] > 0
    assert picture(cluster, request).max() > 0
    request["transfer"] = {"scale": "log", "unit_length": 1, "points": [[0, 1, 1, 1, 0], [1e-9, 1, 1, 1, 1]]}
    assert "transfer.points[0]" in refusal(cluster, request)


def test_tiny_and_huge_values_are_drawn_or_refused_with_a_cure(cluster: Cluster, tmp_path: Path) -> None:
    field = 1 + np.indices(FOG.shape).sum(axis=0) / 10
    pictures = []
    for n, scale in enumerate([1, 1e-30]):
        ingest(cluster, f"scaled{n}", field * scale)
        transfer = {"scale": "log", "unit_length": 32, "points": [[scale, 0, 0, 1, 0], [10 * scale, 1, 1, 0, 2]]}
        pictures.append(picture(cluster, face_on(f"scaled{n}", transfer=transfer)))
    assert pictures[0].max() > 100
    assert np.abs(pictures[0] - pictures[1]).max() <= 1
    for scale in 1e-50, 1e45:
        np.save(tmp_path / "field.npy", field * scale)
        done = cluster.run("ingest", "--dataset", "unfit", tmp_path / "field.npy", check=False)
        assert done.returncode != 0
        assert "float32" in done.stderr
        assert "--scale" in done.stderr


@pytest.mark.parametrize("side", [1e-9, 1e22])
def test_the_size_of_the_units_does_not_matter(cluster: Cluster, side: float) -> None:
    name = "tiny" if side < 1 else "huge"
    ingest(cluster, name, FOG, spacing=",".join([repr(side / 32)] * 3))
    assert picture(cluster, face_on(name, size=(side,) * 3, transfer=white(side)))[12:53, 12:53] == brightness(1)


def test_a_camera_may_be_inside_or_look_away(cluster: Cluster, fog: str) -> None:
    camera = {"position": [16, 16, 16], "target": [99, 16, 16], "up": [0, 0, 1], "fov_deg": 60}
    inside = picture(cluster, face_on(fog, camera=camera))
    assert inside[32, 32] == brightness(0.5)
    assert inside.min() >= 99
    away = picture(cluster, face_on(fog, camera={**camera, "position": [40, 16, 16]}, background=[0, 0.2, 1]))
    assert (away == [0, 51, 255]).all()


def test_a_camera_without_axes_is_refused_by_field(cluster: Cluster, fog: str) -> None:
    camera = {"position": [16, 16, 99], "target": [16, 16, 16], "up": [0, 0, 1], "fov_deg": 30}
    assert "camera.up" in refusal(cluster, face_on(fog, camera=camera))
    assert "camera.target" in refusal(cluster, face_on(fog, camera={**camera, "position": [16, 16, 16]}))


@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize("endian", ["little", "big"])
def test_byte_order_and_axis_order(cluster: Cluster, endian: str, order: str) -> None:
    z, y, x = np.indices((5, 4, 3))
    values = (x + 10 * y + 100 * z).astype("<f4" if endian == "little" else ">f4")
    ingest(cluster, endian + order, np.asfortranarray(values) if order == "F" else values)
    block = cluster.call("GET", f"/v1/datasets/{endian}{order}/timesteps/0/blocks/0").body
    assert np.frombuffer(block, "<f4").reshape(5, 4, 3)[3, 1, 2] == 312


def test_more_holders_than_work(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=24)
    ingest(cluster, "fog", FOG)
    one = frame(cluster, face_on("fog", limit_ms=1000, every_ray=True, clip={"min": [2, 2, 2], "max": [10, 10, 10]}))
    assert manifest_of(one)["blocks"]["id"] == [0]
    assert pixels_of(one).max() == brightness(0.25)
    none = frame(cluster, face_on("fog", limit_ms=1000, clip={"min": [50, 50, 50], "max": [60, 60, 60]}))
    assert manifest_of(none)["blocks"]["id"] == []
    assert pixels_of(none).max() == 0


def test_a_frame_of_very_long_stripes_stops_no_other(start_cluster: StartCluster) -> None:
    """Each holder has one thread, and flat cells give each stripe of the first frame 300 million steps."""
    cluster = start_cluster("--slowdown", "1:1", holders=3)
    ingest(cluster, "fog", FOG)
    ingest(cluster, "flat", np.ones((4, 64, 64), np.float32), block=64, spacing="1,1,1e-4")
    camera = {"position": [-1, 32, 2e-4], "target": [64, 32, 2e-4], "up": [0, 0, 1], "ortho_height": 3e-4}
    costly = face_on("flat", seq=0, limit_ms=600_000, width=512, height=72, camera=camera, transfer=white(64))
    with contextlib.closing(open_stream(cluster)) as stream:
        stream.send(json.dumps(costly))
        wait_for(lambda: any(h.metrics()["dlvr_holder_backlog_seconds"] > 1 for h in cluster.holders), "its work")
        assert pixels_of(frame(cluster, face_on("fog")))[32, 32] == brightness(1)


def test_an_old_frame_never_replaces_a_new_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    ingest(cluster, "clock", *(t * FOG for t in range(10)))
    opaque_grey = {"scale": "linear", "unit_length": 1, "points": [[-1, 0, 0, 0, 9], [9, 1, 1, 1, 9]]}
    for holder in cluster.holders:
        cluster.fault("slow", holder, 100)
    frames: list[tuple[Json, Array]] = []
    with contextlib.closing(open_stream(cluster)) as stream:
        for t in range(10):
            stream.send(json.dumps(face_on("clock", timestep=t, seq=t, width=512, height=512, transfer=opaque_grey)))
            time.sleep(0.1)
            for holder in cluster.holders if t == 4 else []:
                cluster.fault("slow", holder, 1)
        while not frames or not (frames[-1][0]["seq"] == 9 and frames[-1][0]["final"]):
            if isinstance(message := stream.recv(), bytes):
                frames.append((manifest_of(message), pixels_of(message)))
            else:
                assert json.loads(message)["seq"] < 9, message

    seqs = [manifest["seq"] for manifest, _ in frames]
    assert seqs == sorted(seqs)
    for manifest, pixels in frames:
        assert manifest["request"]["timestep"] == manifest["seq"]
        assert np.abs(pixels[100:412, 100:412] - 25.5 * (manifest["seq"] + 1)).max() <= 1.5, manifest["blocks"]
