"""Cuts, lit surfaces and transparent frames: against closed forms and the reference, through every client."""

from __future__ import annotations

import io
import json
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pytest
from PIL import Image

import dlvr
from harness import Cluster, Json, StartCluster, with_manifest

SIDE, PIXELS = 64, 128
# From above, with x to the right and y up, and two pixels to a voxel.
DOWN: Json = {"position": [32, 32, 100], "target": [32, 32, 0], "up": [0, 1, 0], "ortho_height": SIDE}
X, Y = np.meshgrid((np.arange(PIXELS) + 0.5) / 2, SIDE - (np.arange(PIXELS) + 0.5) / 2)
FOG: Json = {"scale": "linear", "unit_length": 50, "points": [[0, 1, 0.5, 0.25, 1]]}
SHARP: Json = {"camera": DOWN, "width": PIXELS, "full_detail": True}

FIGURES: dict[str, Json] = {
    "octant": {"cut": "octant"},
    "planes and a box": {
        "cut": {
            "planes": [{"point": [32, 32, 40], "normal": [0.3, -1, 1]}, {"point": [9, 0, 0], "normal": [-1, 0, 0]}],
            "box": {"min": [24, 20.5, 25], "max": [40, 44, 37]},
        }
    },
    "transparent": {"transparent": True},
    "nested surfaces": {"surfaces": [1, {"value": 0.02, "opacity": 0.3, "colour": [0, 1, 1]}]},
    "solid": {"surfaces": [{"value": 0.02, "fill": "above"}], "cut": "octant", "transparent": True},
}


def with_data(cluster: Cluster) -> Cluster:
    cluster.run("synth", "--dataset", "nova", "--shape", SIDE, "--block", 16)
    with dlvr.Client.local(cluster.dir) as client:
        radius = np.linalg.norm(np.indices([SIDE] * 3) + 0.5 - SIDE / 2, axis=0).astype(np.float32)
        client.upload("radius", radius, block=16, progress=False)
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return with_data(start_module_cluster())


@pytest.fixture
def client(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Iterator[dlvr.Client]:
    monkeypatch.chdir(tmp_path)
    with dlvr.Client.local(cluster.dir) as client:
        yield client


def violations(cluster: Cluster, png: bytes) -> list[str]:
    (file := cluster.dir / "checked.png").write_bytes(png)
    done = cluster.run("verify", file, "--json", check=False)
    return [violation["kind"] for violation in json.loads(done.stdout)["violations"]]


@pytest.mark.parametrize(
    ("cut", "depth"),
    [
        ({"octant": [1, -1, 1]}, np.where((X > 32) & (Y < 32), 32, 64)),
        ({"octant": True, "centre": [10, 20, 50]}, np.where((X > 10) & (Y > 20), 50, 64)),
        ({"box": {"min": [8, 0, 10], "max": [40, 64, 31]}}, np.where((X > 8) & (X < 40), 43, 64)),
        ({"planes": [{"point": [0, 0, 64], "normal": [1, 0, 1]}]}, 64 - X),
    ],
)
def test_a_cut_leaves_as_much_fog_as_its_shape_says(client, cut, depth):
    image = client.render("radius", **SHARP, transfer=FOG, cut=cut, transparent=True).image
    assert np.abs(image[..., 3] - np.round(255 * (1 - np.exp(-depth / 50)))).max() <= 1
    assert np.abs(image[depth > 30][:, :3] - [255, 127.5, 63.75]).max() <= 5, "colours are not premultiplied"


def test_a_sphere_is_lit_as_the_manual_says(client):
    lighting = {"direction": [3, 0, 4], "ambient": 0.2, "diffuse": 0.8, "specular": 0}
    frame = client.render("radius", **SHARP, surfaces=[{"value": 24, "colour": [1, 0.5, 0]}], lighting=lighting)
    across = np.hypot(X - 32, Y - 32) / 24
    shade = 0.2 + 0.8 * np.maximum(0.6 * (X - 32) / 24 + 0.8 * np.sqrt(np.maximum(1 - across**2, 0)), 0)
    assert np.abs(frame.image - 255 * shade[..., None] * [1, 0.5, 0])[across < 0.95].max() <= 1.5
    assert frame.image[across > 1].max() <= 1


def test_only_a_filled_surface_shows_the_field_on_the_cut(client):
    ramp = {"scale": "linear", "unit_length": 1, "points": [[0, 0, 0, 0, 0], [25.5, 1, 1, 1, 0]]}
    view = SHARP | {"transfer": ramp, "cut": {"planes": [{"point": [0, 0, 32], "normal": [0, 0, 1]}]}}
    view |= {"lighting": {"ambient": 1, "diffuse": 0, "specular": 0}}
    radius = np.hypot(X - 32, Y - 32)
    ring = (radius > 6) & (radius < 19)
    solid = client.render("radius", **view, surfaces={"value": 20, "fill": "below"}).image[..., 0]
    assert np.abs(solid - 10 * radius)[ring].max() <= 2
    assert np.abs(client.render("radius", **view, surfaces=20).image[ring] - 200.0).max() <= 1


def test_blocks_that_cannot_show_are_not_listed(client):
    def listed(**figure):
        frame = client.render("radius", width=256, limit_ms=20_000, transfer=FOG, **figure)
        return set(frame.manifest["blocks"]["id"])

    def blocks(*indices):
        return {x + 4 * y + 16 * z for x in indices for y in indices for z in indices}

    assert listed(cut={"octant": [1, 1, 1]}) == blocks(0, 1, 2, 3) - blocks(2, 3)
    assert listed(surfaces=10) == blocks(1, 2)
    assert listed(surfaces={"value": 99, "fill": "below"}) == blocks(0, 1, 2, 3) - blocks(1, 2)
    assert listed(surfaces=99) == set()


def view_of(frame):
    """A client takes what it spends on measuring its link off the limit."""
    return frame.request | {"limit_ms": round(frame.request["limit_ms"], -4)}


@pytest.mark.parametrize("figure", FIGURES)
def test_previews_and_finals_equal_the_reference_and_can_be_drawn_again(cluster, client, figure):
    frames = list(client.progressive("nova", width=201, height=150, limit_ms=20_000, **FIGURES[figure]))
    for frame in frames:
        assert frame.image.std() > 5
        assert violations(cluster, frame.png) == []
    assert view_of(client.render(frames[-1])) == view_of(client.render(frames[-1].request)) == view_of(frames[-1])


@pytest.mark.parametrize("figure", FIGURES)
def test_they_equal_the_reference_with_fewer_rays_while_holders_are_dead_and_paused(start_cluster, figure):
    cluster = with_data(start_cluster("--set", "policy.schedule=grid:3"))
    cluster.holders[0].kill()
    cluster.holders[1].pause()
    with dlvr.Client.local(cluster.dir) as client:
        view = {"width": 301, "height": 203, "limit_ms": 20_000, **FIGURES[figure]}
        large, small = (client.render("nova", **view, allow_smaller=may) for may in (False, True))
        assert large.rays != large.size and small.has_smaller_png and not large.missing_blocks
        assert violations(cluster, large.png) == violations(cluster, small.png) == []
        assert small.image.shape == large.image.shape
    cluster.holders[1].resume()


def test_they_are_whole_and_right_while_holders_are_dead_and_paused(start_cluster):
    cluster = with_data(start_cluster())
    cluster.holders[0].kill()
    cluster.holders[1].pause()
    with dlvr.Client.local(cluster.dir) as client:
        for figure in FIGURES.values():
            frame = client.render("nova", width=301, height=203, limit_ms=20_000, **figure)
            assert not frame.missing_blocks
            assert violations(cluster, frame.png) == []
    cluster.holders[1].resume()


@pytest.mark.parametrize(
    ("change", "violation"),
    [
        ({"cut": None}, "picture.pixels"),
        ({"lighting": {"direction": [1, 0, 1]}}, "picture.pixels"),
        ({"transparent": False}, "picture.alpha"),
    ],
)
def test_verify_finds_a_manifest_of_another_figure(cluster, client, change, violation):
    frame = client.render("nova", width=100, limit_ms=20_000, **FIGURES["solid"])
    forged = with_manifest(frame.png, frame.manifest | {"request": frame.request | change})
    assert violation in violations(cluster, forged)


def test_verify_checks_alpha(cluster, client):
    smoke = FOG | {"points": [[0, 0, 0, 0, 1]]}
    frame = client.render("radius", **SHARP, transfer=smoke, transparent=True)
    thinner = frame.request | {"transfer": smoke | {"unit_length": 55}}
    assert violations(cluster, with_manifest(frame.png, frame.manifest | {"request": thinner})) == ["picture.pixels"]


def test_the_command_asks_for_the_same(cluster, client, tmp_path):
    options = "--dataset", "nova", "--width", 90, "--limit-ms", 20_000, "-o", tmp_path / "frame.png"
    solid = "--surfaces", 0.02, "--fill", "above", "--cut-octant", "--transparent"
    planes = "--cut-plane", "32,32,40,0.3,-1,1", "--cut-plane", "9,0,0,-1,0,0"
    box = "--cut-min", "24,20.5,25", "--cut-max", "40,44,37"
    for figure, more in ("solid", solid), ("planes and a box", planes + box):
        cluster.run("render", *options, *more)
        wanted = client.render("nova", width=90, limit_ms=20_000, **FIGURES[figure])
        assert view_of(dlvr.Frame.load(tmp_path / "frame.png")) == view_of(wanted)


def test_an_orbit_keeps_the_octant_that_faced_its_first_camera(client):
    frames = dlvr.orbit(client, "nova", frames=3, width=32, cut="octant", camera={"azimuth_deg": 120})
    assert [frame.request["cut"] for frame in frames] == [{"box": {"min": [0, 32, 32], "max": [32, 64, 64]}}] * 3


def test_a_transparent_figure_stays_so_and_a_movie_goes_on_white(client):
    view = {"width": 200, "full_detail": True, **FIGURES["solid"]}
    client.figure("nova", **view).savefig(saved := io.BytesIO(), format="png")
    alpha = np.array(Image.open(saved))[..., 3]
    assert (alpha[100, 0], alpha[100, 100]) == (0, 255)
    for labels in None, client.dataset("nova"):
        dlvr.save_movie([client.render("nova", **view)], "movie.gif", labels=labels)
        assert np.array(Image.open("movie.gif").convert("RGB"))[100, 0].min() >= 250


@pytest.mark.parametrize(
    ("figure", "words"),
    [
        ({"cut": "half"}, 'cut must be "octant"'),
        ({"cut": {"octant": [1, 0, 1]}}, "cut.octant"),
        ({"cut": {"centre": [1, 1, 1]}}, "cut.centre"),
        ({"cut": {"octant": True, "box": {"min": [0] * 3, "max": [1] * 3}}}, "both a box and an octant"),
        ({"cut": {"box": {"min": [2] * 3, "max": [1] * 3}}}, "cut.box.min"),
        ({"cut": {"planes": [{"point": [0] * 3, "normal": [0] * 3}]}}, "normal"),
        ({"cut": {"planes": [{"point": [0] * 3, "normal": [1] * 3}] * 17}}, "cut.planes"),
        ({"surfaces": "shock"}, "surfaces"),
        ({"surfaces": [1, 1]}, "different values"),
        ({"surfaces": [1e300]}, "float32"),
        ({"surfaces": list(range(17))}, "surfaces"),
        ({"surfaces": [{"value": 1, "opacity": 2}]}, "opacities"),
        ({"surfaces": [{"value": 1, "fill": True}]}, "fill"),
        ({"surfaces": [{"value": 1, "color": [1, 1, 1]}]}, "color"),
        ({"surfaces": 1, "lighting": {"ambient": -1}}, "lighting"),
        ({"transparent": "yes"}, "transparent"),
    ],
)
def test_bad_figures_are_refused_by_name(cluster, figure, words):
    answer = cluster.call("POST", "/v1/frames", {"dataset": "nova", **figure})
    assert answer.status == 400
    assert words in answer.json()["message"]
