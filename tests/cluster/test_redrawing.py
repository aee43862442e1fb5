"""Saved frames and keyframes keep what was not changed, and say truly whether their data has."""

from __future__ import annotations

import json

import numpy as np
import pytest

import dlvr

pytestmark = pytest.mark.filterwarnings("error::dlvr.OtherDataWarning")

RAMP = np.linspace(0, 1, 16**3, dtype=np.float32).reshape(16, 16, 16)
SMALL = {"width": 32, "full_detail": True}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture(scope="module")
def client(cluster):
    client = dlvr.Client.local(cluster.dir)
    client.upload("rho", RAMP / 1000, 100 * RAMP, progress=False)
    for name, top in ("heat", 9), ("speed", 7):
        client.upload(name, top * RAMP, RAMP, beside="rho", progress=False)
    return client


def test_only_the_named_settings_of_a_saved_frame_change(cluster, client, tmp_path):
    look = {
        "lighting": {"direction": [1, 0, 0.2], "ambient": 0.1},
        "colour_by": {"dataset": "heat", "scale": "linear", "range": [0, 20]},
        "cut": {"octant": [-1, -1, -1]},
        "clip": {"min": [1, 1, 1], "max": [9, 9, 9]},
    }
    saved = client.render("rho", surfaces=5e-4, **look, **SMALL)
    for part, change in (
        ("lighting", {"specular": 0}),
        ("colour_by", {"colormap": "plasma"}),
        ("colour_by", {"dataset": "heat", "colormap": "plasma"}),
        ("cut", {"centre": [4, 4, 4]}),
        ("clip", {"min": [2, 2, 2]}),
    ):
        wanted = saved.shorthand | {part: saved.shorthand[part] | change}
        assert client.render(saved, **{part: change}).shorthand == wanted
    assert client.resolve(saved, colour_by="speed")["colour_by"]["range"][1] < 10
    assert client.resolve(saved, colour_by={"scale": "log"})["colour_by"]["range"][0] > 0
    assert client.resolve(saved, cut={"box": look["clip"]})["cut"] == {"box": look["clip"]}
    assert not client.render(saved, colour_by=None).request.get("colour_by")
    saved.save(tmp_path / "saved.png")
    again = cluster.run("render", tmp_path / "saved.png", "--colour-by", "heat", "--resolve")
    assert json.loads(again.stdout)["colour_by"]["range"] == [0, 20]


@pytest.mark.parametrize("colours", [None, "speed"])
def test_other_colours_are_not_other_data_and_hide_none(cluster, client, tmp_path, colours):
    def command_warns():
        done = cluster.run("render", tmp_path / "saved.png", "--colour-by", "heat", "--json", "-o", tmp_path / "2.png")
        return json.loads(done.stdout)["other_data"]

    client.upload(name := f"by-{colours}".lower(), RAMP, progress=False)
    saved = client.render(name, colour_by=colours, **SMALL)
    saved.save(tmp_path / "saved.png")
    client.render(saved, colour_by="heat")
    assert not command_warns()
    cluster.run("dataset delete", name)
    client.upload(name, 1 - RAMP, progress=False)
    with pytest.warns(dlvr.OtherDataWarning):
        client.render(saved, colour_by="heat")
    with client.stream() as stream, pytest.warns(dlvr.OtherDataWarning):
        list(stream.render(saved, colour_by="heat"))
    assert command_warns()


def test_movies_of_saved_frames_warn_of_replaced_data(cluster, client):
    client.upload("remade", RAMP, progress=False)
    old = client.render("remade", **SMALL)
    assert len(list(dlvr.keyframed(client, old, {0: old, 1: old}))) == 2
    cluster.run("dataset delete", "remade")
    client.upload("remade", 1 - RAMP, progress=False)
    new = client.render(old.shorthand)
    for movie in dlvr.orbit(client, old), dlvr.time_sweep(client, old), dlvr.keyframed(client, new, {0: new, 1: old}):
        with pytest.warns(dlvr.OtherDataWarning):
            next(movie)


def test_a_movie_stops_if_its_colours_are_replaced(cluster, client):
    client.upload("tint", RAMP, progress=False)
    movie = dlvr.orbit(client, "rho", timestep=0, colour_by="tint", width=32)
    next(movie)
    cluster.run("dataset delete", "tint")
    client.upload("tint", 1 - RAMP, progress=False)
    with pytest.raises(dlvr.DlvrError, match="tint has been deleted and made again"):
        next(movie)


def test_saved_keyframes_drop_neither_a_movies_options_nor_its_dataset(client):
    saved = {n: client.render("rho", camera={"azimuth_deg": 10 * n}, **SMALL) for n in (0, 2)}
    frames = list(dlvr.keyframed(client, "rho", saved, background=[1, 1, 1], transfer={"colormap": "grey"}))
    assert [frame.shorthand["camera"]["azimuth_deg"] for frame in frames] == pytest.approx([0, 10, 20])
    assert {(it.request["background"][0], it.shorthand["transfer"]["colormap"]) for it in frames} == {(1, "grey")}
    with pytest.raises(ValueError, match="a frame of rho, not of speed"):
        next(dlvr.keyframed(client, "speed", saved))


def test_a_movies_look_suits_what_it_shows(client):
    def first_of(keyframes):
        return next(dlvr.keyframed(client, "rho", keyframes, width=32, cut="octant", camera={"zoom": 2})).shorthand

    shown = first_of({0: {"timestep": 1, "camera": {"azimuth_deg": 120}}, 2: {"camera": {"zoom": 3}}})
    alone = client.resolve("rho", cut="octant", timestep=1, camera={"azimuth_deg": 120, "zoom": 2})
    assert all(shown[part] == alone[part] for part in ("camera", "transfer", "cut"))
    shown = first_of({0: {}, 2: {"timestep": 1}})
    assert shown["timestep"] == 0 and shown["transfer"]["range"][1] > 50


@pytest.mark.parametrize(
    ("saved", "option", "drawn"),
    [
        ({"range": [0, 9]}, "--colour-scale=log", {"scale": "log"}),
        ({"scale": "log"}, "--colour-range=0,9", {"range": [0, 9]}),
        ({"scale": "linear", "points": [[0, 1, 0, 0], [9, 0, 0, 1]]}, "--colour-map=plasma", {"colormap": "plasma"}),
    ],
)
def test_an_option_wins_over_saved_colours_that_clash_with_it(cluster, client, tmp_path, saved, option, drawn):
    client.render("rho", colour_by={"dataset": "speed"} | saved, **SMALL).save(tmp_path / "saved.png")
    cluster.run("render", tmp_path / "saved.png", "--colour-by", "speed", option, "-o", tmp_path / "new.png")
    assert drawn.items() <= dlvr.Frame((tmp_path / "new.png").read_bytes()).shorthand["colour_by"].items()


def test_recolouring_is_late_rather_than_wait_for_a_stalled_gateway(cluster, client):
    saved = client.render("rho", **SMALL)
    cluster.gateways[0].pause()
    try:
        with pytest.raises(dlvr.Late):
            client.render(saved, colour_by="speed", limit_ms=1000)
    finally:
        cluster.gateways[0].resume()
