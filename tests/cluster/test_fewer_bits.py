"""Frames drawn from rounded voxels. One cluster is set to keep 3 bits, and the other chooses by itself."""

from __future__ import annotations

import json

import numpy as np
import pytest

import dlvr
from harness import Cluster, Json, StartCluster, manifest_of, wait_for, with_manifest
from uploads import status_of

SIDE = 72
CAMERA = {"position": [200, 130, 110], "target": [SIDE / 2] * 3, "up": [0, 0, 1], "fov_deg": 35}


def field(name: str) -> np.ndarray:
    z, y, x = np.indices((SIDE,) * 3) / 9
    waves = np.sin(x + y / 2) * np.cos(y - z) + np.random.default_rng(1).normal(0, 0.05, x.shape)
    fields = {
        "signed": waves,
        "narrow": 0.47 + 0.02 * waves,
        "holes": np.where(np.abs(waves) < 0.1, np.nan, np.where(waves < -0.8, 1e-40, waves)),
        "floor": np.maximum(2 * waves, 1),  # Clear, until it is rounded up.
    }
    return fields[name].astype(np.float32)


RANGES = {"signed": (-1, 1), "narrow": (0.45, 0.49), "holes": (-1, 1), "floor": (1, 2.5)}


def load(cluster: Cluster, name: str, block: int) -> str:
    np.save(file := cluster.dir / f"{name}.npy", field(name))
    cluster.run("ingest", "--dataset", name, "--block", block, file)
    return name


def view_of(name: str, **more: object) -> Json:
    low, high = RANGES[name]
    points = [[low, 0, 0.3, 1, 0], [(low + high) / 2, 1, 0.2, 0, 1], [high, 1, 1, 0.5, 4]]
    transfer = {"scale": "linear", "unit_length": 16, "points": points}
    view = {"dataset": name, "width": 64, "height": 48, "limit_ms": 30_000, "camera": CAMERA, "transfer": transfer}
    return view | more


def draw(cluster: Cluster, view: Json) -> bytes:
    answer = cluster.call("POST", "/v1/frames", view)
    assert answer.status == 200, answer
    return answer.body


def violations(cluster: Cluster, png: bytes) -> list[str]:
    (file := cluster.dir / "checked.png").write_bytes(png)
    done = cluster.run("verify", file, "--json", check=False)
    return [violation["kind"] for violation in json.loads(done.stdout)["violations"]]


@pytest.fixture(scope="module")
def rounding(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster("--set", "policy.schedule=bits:3")
    for name, block in ("signed", 16), ("narrow", 32), ("holes", 64), ("floor", 64):
        load(cluster, name, block)
    return cluster


@pytest.mark.parametrize(("name", "bits"), [("signed", 3), ("narrow", 7), ("holes", 3), ("floor", 4)])
def test_a_rounded_frame_equals_the_reference_with_its_bits(rounding: Cluster, name: str, bits: int) -> None:
    png = draw(rounding, view_of(name))
    manifest = manifest_of(png)
    assert manifest["bits"] == bits and set(manifest["blocks"]["level"]) == {0} and "limited_by" in manifest
    assert violations(rounding, png) == []
    assert violations(rounding, with_manifest(png, manifest | {"bits": 22})) != []


@pytest.mark.parametrize("wish", ["every_bit", "full_detail"])
def test_some_frames_keep_every_bit_among_others_that_do_not(rounding: Cluster, wish: str) -> None:
    for turn in range(12):  # Often enough for holders to keep the bricks decoded.
        keeps = turn % 2 == 0
        png = draw(rounding, view_of("signed", width=50 + turn, **{wish: keeps}))
        assert ("bits" not in manifest_of(png)) == keeps
        assert violations(rounding, png) == []


def test_the_commands_report_bits_and_keep_every_bit_when_they_draw_again(rounding: Cluster, tmp_path) -> None:
    def render(name: str, *options: object) -> tuple[int | None, bool]:
        report = json.loads(rounding.run("render", *options, "-o", tmp_path / name, "--json").stdout)
        return report["bits"], report["full_detail"]

    (tmp_path / "view.json").write_text(json.dumps(view_of("signed")))
    assert render("rounded.png", tmp_path / "view.json") == (3, False)
    assert "voxels rounded to 3 of 23 bits" in rounding.run("verify", tmp_path / "rounded.png").stdout
    assert render("exact.png", tmp_path / "rounded.png", "--every-bit") == (None, True)
    assert render("again.png", tmp_path / "exact.png", "--azimuth", 10) == (None, True)


def test_surfaces_and_colours_are_never_rounded(rounding: Cluster) -> None:
    surfaces = view_of("signed", surfaces=[{"value": 0.3}])
    del surfaces["transfer"]
    assert "bits" not in manifest_of(draw(rounding, surfaces))
    colours = {"dataset": "narrow", "range": [0.45, 0.49]}
    rounding.run("ingest", "--dataset", "beside", "--block", 32, rounding.dir / "signed.npy")
    png = draw(rounding, view_of("signed", dataset="beside", colour_by=colours))
    assert manifest_of(png)["bits"] == 3
    assert violations(rounding, png) == []


def test_regions_are_rounded_too(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "policy.schedule=level:1+bits:5")
    load(cluster, "holes", 16)
    wait_for(lambda: (regions := status_of(cluster)["regions"])["copies"] == regions["wanted"] > 0, "the regions")
    png = draw(cluster, view_of("holes"))
    assert manifest_of(png)["bits"] == 5
    assert violations(cluster, png) == []


def test_an_idle_cluster_rounds_its_sketch_and_ends_with_every_bit(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    load(cluster, "signed", 64)
    with dlvr.Client.local(cluster.dir) as client:
        frames = [frame.png for frame in client.progressive(view_of("signed", width=400, height=300))]
    assert manifest_of(frames[0])["bits"] <= 6
    assert "bits" not in manifest_of(frames[-1]) and "limited_by" not in manifest_of(frames[-1])
    assert violations(cluster, frames[0]) == []
