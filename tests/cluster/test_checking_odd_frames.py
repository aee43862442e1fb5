"""`dlvr verify` blames only frames, and frames from far out pass it or are refused."""

from __future__ import annotations

from pathlib import Path

import numpy as np
import pytest

from harness import Cluster, Json, StartCluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return start_module_cluster(holders=3)


def load(cluster: Cluster, folder: Path, name: str, rate: float, *options: str) -> Path:
    z, y, x = np.ogrid[:32, :32, :32]
    file = folder / f"{name}-{rate}.npy"
    np.save(file, (np.sin(rate * x) * np.cos(0.2 * y) + np.sin(0.15 * z)).astype("<f4"))
    cluster.run("ingest", "--dataset", name, "--block", 16, *options, file)
    return file


def draw(cluster: Cluster, file: Path, request: Json) -> Path:
    answer = cluster.call("POST", "/v1/frames", request | {"width": 40, "limit_ms": 30_000})
    assert answer.status == 200, answer.body
    file.write_bytes(answer.body)
    return file


def test_a_frame_of_replaced_data_is_not_called_wrong(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, tmp_path, "density", 0.1)
    original = load(cluster, tmp_path, "speed", 0.2)
    plain = draw(cluster, tmp_path / "plain.png", {"dataset": "speed"})
    coloured = draw(cluster, tmp_path / "coloured.png", {"dataset": "density", "colour_by": "speed"})

    assert cluster.call("DELETE", "/v1/datasets/speed").status == 200
    assert [cluster.run("verify", frame, check=False).returncode for frame in (plain, coloured)] == [2, 2]
    load(cluster, tmp_path, "speed", 0.5)
    for frame in plain, coloured:
        done = cluster.run("verify", frame, check=False)
        assert done.returncode == 2
        assert "other data" in done.stderr
    cluster.run("verify", plain, "--volume", original)

    assert cluster.call("DELETE", "/v1/datasets/speed").status == 200
    load(cluster, tmp_path, "speed", 0.2)
    for frame in plain, coloured:
        cluster.run("verify", frame)


@pytest.mark.parametrize(("origin", "distance"), [(0, 1e10), (1e12, 100)])
def test_a_solid_far_out_equals_the_reference(cluster: Cluster, tmp_path: Path, origin: float, distance: float) -> None:
    name = f"far{origin:.0f}"
    load(cluster, tmp_path, name, 0.3, f"--origin={origin},{origin},{origin}", "--spacing=0.7,0.7,0.7")

    def request(away: float) -> Json:
        target = origin + np.array([11.3, 10.7, 12.1])
        position = target + away * np.array([0.8, 0.5, 0.33])
        camera = {"position": list(position), "target": list(target), "up": [0, 0, 1], "fov_deg": 2000 / away}
        return {"dataset": name, "camera": camera, "cut": "octant", "surfaces": [{"value": 0.1, "fill": "above"}]}

    cluster.run("verify", draw(cluster, tmp_path / "frame.png", request(distance)))
    refusal = cluster.call("POST", "/v1/frames", request(1e14))
    assert refusal.status == 400
    assert "camera.position is too far" in refusal.json()["message"]


def test_a_frame_whose_rays_lie_in_a_cut_passes(cluster: Cluster, tmp_path: Path) -> None:
    load(cluster, tmp_path, "halved", 0.3)
    cut = {"planes": [{"point": [16, 16, 16], "normal": [0, 1, 0]}]}
    request = {"dataset": "halved", "width": 41, "limit_ms": 30_000, "camera": {"azimuth_deg": 0}, "cut": cut}
    (file := tmp_path / "cut.png").write_bytes(cluster.call("POST", "/v1/frames", request).body)
    assert cluster.run("verify", file, check=False).returncode == 0
