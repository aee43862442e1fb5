"""ParaView's presets, held against the VTK that ParaView draws them with, and keyframed movies."""

import json
import subprocess
import sys
from itertools import pairwise

import numpy as np
import pytest
from vtkmodules.vtkCommonDataModel import vtkPiecewiseFunction
from vtkmodules.vtkRenderingCore import vtkColorTransferFunction

import dlvr

RED_TO_BLUE = {"Name": "Red & blue", "ColorSpace": "RGB", "RGBPoints": [2, 1, 0, 0, 6, 0, 0, 1]}
XML = """<ColorMap name="Red &amp; blue" space="RGB" indexedLookup="false">
  <Point x="6" o="{}" r="0" g="0" b="1"/> <Point x="2" o="0" r="1" g="0" b="0"/> <NaN r="1" g="1" b="0"/>
</ColorMap>"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32, "--timesteps", 3)
    return cluster


@pytest.fixture
def client(cluster):
    with dlvr.Client.local(cluster.dir) as client:
        yield client


@pytest.fixture
def read(client, tmp_path):
    def read(content, *name, **options):
        (tmp_path / "preset").write_text(content if isinstance(content, str) else json.dumps(content, indent="\t"))
        return client.preset(tmp_path / "preset", *name, **options)

    return read


def vtk_curve(opacities):
    curve = vtkPiecewiseFunction()
    for opacity in opacities:
        curve.AddPoint(*opacity)
    return curve


def with_steps_spelled_out(opacities):
    """VTK's manual says that a sharpness of 1 is a step, and so it is in 9.1. But 9.3.0 draws a steep curve."""
    if vtk_curve([(0, 0, 0.5, 1), (1, 1, 0.5, 0)]).GetValue(0.49) == 0:
        return opacities
    points = list(opacities)
    for (start, before, midpoint, sharpness), (end, after, *_) in pairwise(opacities):
        if sharpness == 1:
            edge = start + midpoint * (end - start)
            points += [(edge - 1e-6, before, 0.5, 0), (edge, after, 0.5, 0)]
    return points


@pytest.mark.parametrize("space", ["RGB", "HSV", "Wrapped", "Lab", "Diverging", "Step"])
def test_colours_and_opacities_are_vtks(read, space):
    random = np.random.default_rng(3)
    for _ in range(20):
        values = np.sort(random.normal(0, 1e3, 5))
        colours = np.column_stack([values, random.choice([0, 0.3, 0.86, 1], (5, 3))])
        opacities = np.column_stack([values, *random.uniform(0.1, 0.9, (2, 5)), random.choice([0, 0, 0.3, 1], 5)])
        stated = {"ColorSpace": "HSV", "HSVWrap": 1} if space == "Wrapped" else {"ColorSpace": space}
        style = read([stated | {"RGBPoints": colours.ravel().tolist(), "Points": opacities.ravel().tolist()}])

        theirs, their_curve = vtkColorTransferFunction(), vtk_curve(with_steps_spelled_out(opacities))
        getattr(theirs, f"SetColorSpaceTo{stated['ColorSpace']}")()
        theirs.SetHSVWrap(space == "Wrapped")
        for colour in colours:
            theirs.AddRGBPoint(*colour)
        ours = [list(bytes.fromhex(colour[1:])) for colour in style["colormap"].split()]
        expected = [theirs.GetColor(value) for value in np.linspace(values[0], values[-1], len(ours))]
        np.testing.assert_allclose(ours[1:], 255 * np.array(expected[1:]), atol=1)
        drawn = np.interp(np.linspace(0, 1, 300), *np.transpose(style["curve"]))
        expected = [their_curve.GetValue(value) for value in np.linspace(values[0], values[-1], 300)]
        np.testing.assert_allclose(drawn, expected, atol=0.005)


def test_every_form_gives_the_same_style(read):
    style = {"colormap": "#ff0000 #0000ff"}
    for content in RED_TO_BLUE, XML.format(0), f'<?xml version="1.0"?><ColorMaps>{XML.format(0)}</ColorMaps>':
        assert read(content) == style
    assert read([{"Name": "Kinds", "IndexedColors": [0, 0, 0]}, RED_TO_BLUE], "Red & blue") == style
    style |= {"curve": [[0, 0], [1, 0.5]], "range": [2, 6], "scale": "linear"}
    assert read(XML.format(0.5), keep_range=True) == style
    log = {"UseLogScale": True, "RGBPoints": [1, 0, 0, 0, 10, 1, 0, 0, 1000, 1, 0.8, 0]}
    assert read(log, keep_range=True) == {
        "colormap": "#000000 #ff0000 #ff6600 #ffcc00",
        "range": [1, 1000],
        "scale": "log",
    }


@pytest.mark.parametrize(
    ("content", "words"),
    [
        ([RED_TO_BLUE, RED_TO_BLUE | {"Name": "Other"}], "Red & blue; Other"),
        ([{"IndexedColors": [0, 0, 0]}], "categories"),
        (RED_TO_BLUE | {"ColorSpace": "Lab/CIEDE2000"}, "ColorSpace must be one of"),
        ({"RGBPoints": [0, 0, 0, 0, 1, 255, 0, 0]}, "from 0 to 1"),
        ({"RGBPoints": [0, 0, 0, 0, 1]}, "four numbers"),
        ({"RGBPoints": [1, 0, 0, 0, 1, 1, 1, 1]}, "span a range"),
        (XML.format("0,5"), "not '0,5'"),
        (XML[:99], "not valid XML"),
        ("<ParaView/>", "no ParaView preset"),
        ("0 0 0\n1 1 1", "JSON or XML"),
    ],
)
def test_unclear_files_are_refused(read, content, words):
    with pytest.raises(dlvr.Refused, match=words):
        read(content)


def test_frames_and_slices_take_a_preset(cluster, client, read, tmp_path):
    style = read(XML.format(0.5))
    cluster.run(
        "render",
        "--dataset",
        "nova",
        "--width",
        64,
        "--full-detail",
        "--preset",
        tmp_path / "preset",
        "-o",
        tmp_path / "a.png",
    )
    frame = client.render("nova", width=64, full_detail=True, transfer=style)
    assert dlvr.Frame.load(tmp_path / "a.png").request["transfer"] == frame.request["transfer"]
    assert frame.image[..., 2].any() and not frame.image[..., 1].any()
    assert client.slice("nova").figure(colormap=style["colormap"]).axes[0].images[0].cmap(0) == (1, 0, 0, 1)


def test_a_first_keyframe_keeps_the_movies_changes_to_a_saved_frame(client):
    saved = client.render("nova", width=8, full_detail=True)
    zooms = {0: {"camera": {"zoom": 1}}, 1: {"camera": {"zoom": 2}}}
    frames = dlvr.keyframed(client, saved, zooms, transfer={"colormap": "viridis"}, camera={"elevation_deg": 70})
    looks = [frame.shorthand["camera"] | frame.shorthand["transfer"] for frame in frames]
    assert [(look["zoom"], look["elevation_deg"], look["colormap"]) for look in looks] == [
        (1, 70, "viridis"),
        (2, 70, "viridis"),
    ]


def test_a_movie_passes_through_its_keyframes(client):
    keyframes = {
        0: {"camera": {"azimuth_deg": 0, "elevation_deg": 10}, "transfer": {"scale": "log", "range": [0.01, 10]}},
        4: {"camera": {"azimuth_deg": 400, "zoom": 4}, "timestep": 2, "transfer": {"range": [1, 10]}},
        6: {"clip": {"min": [0, 0, 0], "max": [32, 32, 16]}},
    }
    frames = list(dlvr.keyframed(client, "nova", keyframes, smooth=False, width=48))
    cameras = [frame.shorthand["camera"] for frame in frames]
    assert [camera["azimuth_deg"] for camera in cameras] == [0, 100, 200, 300, 400, 400, 400]
    assert {camera["elevation_deg"] for camera in cameras} == {10} and cameras[2]["zoom"] == pytest.approx(2)
    assert frames[2].shorthand["transfer"]["range"] == pytest.approx([0.1, 10])
    assert [frame.request["timestep"] for frame in frames[::2]] == [0, 1, 2, 2]
    assert frames[5].request["clip"]["max"] == [32, 32, 24] and all(frame.is_full_detail for frame in frames)

    turns = {number: {"camera": {"azimuth_deg": angle}} for number, angle in {0: 0, 5: 50, 10: 100, 12: 100}.items()}
    steps = np.diff(
        [frame.shorthand["camera"]["azimuth_deg"] for frame in dlvr.keyframed(client, "nova", turns, width=8)]
    )
    assert steps.min() == 0 and steps[0] == pytest.approx(steps[9]) and steps[0] < 4 and 10 < steps[4] < 12
    with pytest.raises(ValueError, match=r"transfer\.colormap"):
        next(dlvr.keyframed(client, "nova", {0: {}, 3: {"transfer": {"colormap": "grey"}}}))


def test_the_command_goes_the_short_way_between_saved_frames(cluster, client, tmp_path):
    for name, angle, width in ("a.png", 170, 40), ("b.png", -170, 50):
        client.render("nova", camera={"azimuth_deg": angle}, width=width, full_detail=True).save(tmp_path / name)
    arguments = "--dir", cluster.dir, "--frames", "2", "-o", tmp_path / "movie", tmp_path / "a.png", tmp_path / "b.png"
    subprocess.run([sys.executable, "-m", "dlvr", "movie", *arguments], cwd=f"{dlvr.__path__[0]}/..", check=True)
    frames = [dlvr.Frame.load(path) for path in sorted((tmp_path / "movie").iterdir())]
    assert [frame.shorthand["camera"]["azimuth_deg"] for frame in frames] == [170, 180, 190]
    assert {frame.size for frame in frames} == {(40, 40)}
