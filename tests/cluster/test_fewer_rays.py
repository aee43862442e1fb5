"""Frames of fewer rays than pixels, through every client. The cluster is set to put its rays 2.83 pixels apart."""

from __future__ import annotations

import base64
import io
import json
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from PIL import Image

import dlvr
import harness
from harness import Cluster, Json, StartCluster, with_manifest

SIZE = 301, 203
VIEW: Json = {"dataset": "nova", "width": 301, "height": 203, "limit_ms": 20_000, "background": [0.1, 0.3, 1]}


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster("--set", "policy.schedule=grid:3")
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 16)
    return cluster


@pytest.fixture
def client(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[dlvr.Client]:
    monkeypatch.chdir(tmp_path)
    with dlvr.Client.local(cluster.dir) as client:
        yield client


def violations(cluster: Cluster, png: bytes) -> list[str]:
    (file := cluster.dir / "checked.png").write_bytes(png)
    done = cluster.run("verify", file, "--json", "--synth", "nova", check=False)
    return [violation["kind"] for violation in json.loads(done.stdout)["violations"]]


def size_of(png: bytes) -> tuple[int, int]:
    return Image.open(io.BytesIO(png)).size


@pytest.mark.parametrize("size", [SIZE, (700, 3), (4096, 1), (2, 1500), (100, 100)])
@pytest.mark.parametrize("allow_smaller", [False, True])
def test_every_pixel_equals_the_reference(cluster, client, size, allow_smaller):
    camera = {"position": [150, 90, 80], "target": [32] * 3, "up": [0, 0, 1], "fov_deg": 30 * size[1] / max(size)}
    for frame in client.progressive(VIEW, width=size[0], height=size[1], camera=camera, allow_smaller=allow_smaller):
        assert 64 <= max(frame.rays) < max(size)
        assert size_of(frame.png) == (frame.rays if allow_smaller else size)
        assert len(np.unique(frame.image)) > 10
        assert violations(cluster, frame.png) == []


def test_large_bricks_equal_the_reference_from_afar_and_from_within(cluster, client):
    cluster.run("synth", "--dataset", "large", "--shape", 272, "--block", 256)
    for camera in {"zoom": 1}, {"zoom": 8, "focus": [200, 136, 136]}, {"zoom": 3, "lens": "orthographic"}:
        frame = client.render(VIEW, dataset="large", width=97, height=190, camera=camera)
        assert frame.rays < frame.size
        assert violations(cluster, frame.png) == []


@pytest.mark.parametrize("wish", [{"every_ray": True}, {"full_detail": True}, {"width": 64, "height": 40}])
def test_some_frames_keep_every_ray(cluster, client, wish):
    for frame in client.render(VIEW | wish), list(client.progressive(VIEW | wish, allow_smaller=True))[-1]:
        assert frame.rays == frame.size == size_of(frame.png)
        assert "a ray for each pixel" in repr(frame)
        assert violations(cluster, frame.png) == []


def test_verify_catches_a_manifest_that_lies(cluster, client):
    whole, small, sharp = (client.render(VIEW | wish) for wish in ({}, {"allow_smaller": True}, {"every_ray": True}))
    columns, rows = whole.rays
    for frame, lie, kind in (
        (whole, {"rays": SIZE}, "picture.pixels"),
        (whole, {"rays": [columns + 1, rows]}, "picture.pixels"),
        (sharp, {"rays": whole.rays, "request": whole.request}, "picture.pixels"),
        (whole, {"rays": [columns, rows - 3]}, "manifest.rays"),
        (whole, {"rays": [60, 40]}, "manifest.rays"),
        (whole, {"request": sharp.request}, "manifest.rays"),
        (whole, {"request": whole.request | {"full_detail": True}}, "manifest.rays"),
        (small, {"request": whole.request}, "picture.size"),
        (small, {"rays": [columns + 1, rows]}, "picture.size"),
    ):
        assert kind in violations(cluster, with_manifest(frame.png, frame.manifest | lie)), lie


def test_the_command_reports_rays_and_draws_a_smaller_png_again_at_its_whole_size(cluster, client):
    small = client.render(VIEW, allow_smaller=True)
    small.save("small.png")
    assert "{} x {} rays (12.".format(*small.rays) in harness.dlvr("manifest", "small.png").stdout
    assert "allow_smaller" not in harness.dlvr("manifest", "small.png", "--request").stdout
    report = json.loads(cluster.run("render", "small.png", "--json").stdout)
    assert (tuple(report["rays"]), report["full_detail"]) == (small.rays, False)
    assert size_of(Path("frame.png").read_bytes()) == SIZE
    assert "a ray for each pixel" in cluster.run("render", "small.png", "--every-ray", "-o", "sharp.png").stdout
    assert "a ray for each pixel" in cluster.run("render", "sharp.png").stdout


def test_python_reports_rays_and_enlarges_as_a_gateway_does(client):
    client.upload("fog", np.ones((16, 16, 16)), progress=False)  # It looks the same at every level.
    transfer = {"scale": "linear", "unit_length": 2, "points": [[1, 1, 0.9, 0, 1]]}
    small = client.render(VIEW, dataset="fog", camera={"zoom": 1.6}, transfer=transfer, allow_smaller=True)
    again = client.render(small)
    assert size_of(again.png) == SIZE != size_of(small.png) == small.rays == again.rays
    assert np.abs(small.image.astype(int) - again.image).max() <= 1
    assert "{} x {} rays for 301 x 203 pixels".format(*small.rays) in repr(small)
    assert small._repr_png_() == (small.png, {"width": 301, "height": 203})


def test_level_0_is_full_detail_only_with_every_ray(client):
    frame = client.render(VIEW, full_detail=True)
    unstated = {key: value for key, value in frame.manifest.items() if key != "rays"}
    assert dlvr.Frame(with_manifest(frame.png, unstated)).is_full_detail
    assert not dlvr.Frame(with_manifest(frame.png, unstated | {"rays": [300, 203]})).is_full_detail


def test_figures_and_movies_have_every_ray_or_say_so(client):
    def notes(figure):
        return [text.get_text() for text in figure.axes[0].texts if "rays" in text.get_text()]

    small = client.render(VIEW, allow_smaller=True)
    assert notes(client.figure(small)) == []
    assert notes(client.figure(VIEW, every_ray=False)) == [small.describe_rays()]
    assert notes(dlvr.figure(small, client.dataset("nova"))) == [small.describe_rays()]
    (sharp,) = dlvr.orbit(client, small, 1, limit_ms=20_000)
    assert sharp.rays == SIZE
    dlvr.save_movie([small, sharp], "movie")
    assert [size_of(file.read_bytes()) for file in Path("movie").iterdir()] == [SIZE, SIZE]
    assert dlvr.load_manifests("movie/00000.png") == [small.manifest]


def test_the_viewer_enlarges_a_smaller_png_and_says_what_it_is(cluster, browser):
    browser.sign_in(f"{cluster.gateways[0].url}/#dataset=nova&limit_ms=20000", cluster.token)
    asked = browser.wait_for_frame()
    assert browser["save"].text == "Save reduced"
    assert "full" not in browser["levels"].text
    browser["save"].click()
    saved = dlvr.Frame.load(browser.download("nova-t0-reduced.png"))
    assert size_of(saved.png) == saved.rays < saved.size
    assert browser["rays"].text == "{} \N{MULTIPLICATION SIGN} {} rays".format(*saved.rays)

    def error_of(picture):
        return np.mean((np.asarray(picture.convert("RGB"), float) - saved.image) ** 2)

    shown = Image.open(io.BytesIO(base64.b64decode(browser.pixels.partition(",")[2])))
    assert error_of(shown) < error_of(Image.open(io.BytesIO(saved.png)).resize(saved.size, Image.Resampling.BILINEAR))

    overlay = browser.run("return arguments[0].toDataURL()", browser["overlay"])
    browser.run("tap.changes = {every_ray: true}")
    browser.set("limit", 30)
    browser.wait_for_frame(asked["seq"])
    assert (browser["rays"].text, browser["save"].text) == ("every ray", "Save PNG")
    assert browser.run("return arguments[0].toDataURL()", browser["overlay"]) == overlay


@pytest.mark.timed
def test_bench_checks_and_counts_fewer_rays(cluster):
    traffic = "--dataset", "nova", "--users", 8, "--rate", 2, "--seconds", 3, "--size", 256, "--drags", 0
    result = json.loads(cluster.run("bench", *traffic, "--json", check=False).stdout)
    assert result["violations"] == []
    assert result["ray_share"]["p50"] == pytest.approx(1 / 8, rel=0.05)
