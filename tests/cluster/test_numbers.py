"""Values, boxes and slices from Python and the command line, and figures that go into papers."""

import io
import json
import os
import socket
import subprocess
import sys
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path

import matplotlib
import numpy as np
import pytest
import unyt
from astropy.units import imperial
from matplotlib.figure import Figure
from PIL import Image

import dlvr
import harness
from test_voxels import level_of

VALUES = np.random.default_rng(3).integers(1, 999, (2, 35, 41, 70)).astype(np.float32)
VALUES[:, 0, 0, 0] = np.nan
SMALL = {"width": 96, "limit_ms": 20_000}

pytestmark = pytest.mark.filterwarnings("error::dlvr.OtherDataWarning")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster()
    with dlvr.Client.local(cluster.dir) as client:
        place = {"origin": (0, -2e20, 1), "spacing": (0.1, 1e19, 0.5), "block": 16}
        client.upload("odd", *VALUES, progress=False, **place)
        units = {"field": "density", "units": "$g$", "length_units": "km", "time_units": "ms", "times": [1.5e-7, 2]}
        client.upload("run", *VALUES, progress=False, block=16, **units)
    return cluster


@pytest.fixture
def client(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    with dlvr.Client.local(cluster.dir) as client:
        yield client


def read(cluster, *options, dataset="odd"):
    report = json.loads(cluster.run("read", "--dataset", dataset, "--json", *options).stdout)
    return np.load(report["file"]), report


def texts_of(ax):
    return [text.get_text() for text in ax.texts]


@pytest.mark.parametrize("mile", [unyt.mile, imperial.mile], ids=["unyt", "astropy"])
def test_lengths_with_units_are_converted_or_refused(client, mile):
    assert client.value("run", [10, 1, 2] * mile) == VALUES[0, 3, 1, 16]
    plane = client.slice("run", "z", 2 * mile, high=[10, 1, 0] * mile)
    np.testing.assert_array_equal(plane.values, VALUES[0, 3, :2, :17])
    np.testing.assert_array_equal(client.voxels("run", [10 * mile, 1, 2 * mile]), VALUES[0, 3:, 1:, 16:])
    with pytest.raises(ValueError, match="units"):
        client.value("odd", [1, 1, 1] * mile)
    with pytest.raises(TypeError, match="bare numbers"):
        client.render("run", camera={"focus": [10, 1, 2] * mile})


def test_values_at_points(cluster, client):
    # 0.3 / 0.1 is a little under 3, and the far corner belongs to the last voxel.
    for point, voxel in (
        ((0.3, 1.5e20, 1.25), (0, 35, 3)),
        ((7, 2.1e20, 18.5), (34, 40, 69)),
        ((0, -2e20, 1), (0, 0, 0)),
    ):
        printed = cluster.run("value", "--dataset", "odd", "--timestep", 1, "--at", ",".join(map(str, point))).stdout
        found = client.value("odd", point, timestep=1), float(printed), client.voxels("odd", point, point, timestep=1)
        np.testing.assert_array_equal([np.ravel(value)[0] for value in found], [VALUES[1][voxel]] * 3)
    assert client.value("odd", np.array([0.3, 1.5e20, 1.25]), level=2) == level_of(VALUES[0], 2)[0, 8, 0]
    with pytest.raises(dlvr.Refused, match="z runs from 1 to 18"):
        client.value("odd", (0, 0, 0))
    assert cluster.run("value", "--dataset", "odd", "--at", "0,0,0", check=False).returncode == 2


@pytest.mark.parametrize("level", range(4))
def test_a_box_in_space_has_the_voxels_that_it_meets(cluster, client, level):
    whole = level_of(VALUES[1], level)
    np.testing.assert_array_equal(client.voxels("odd", timestep=1, level=level), whole)
    box = client.voxels("odd", (0.8, -1e99, 5.2), (3.2, 5e18, 99), timestep=1, level=level)
    np.testing.assert_array_equal(box.values, whole[8 >> level :, : (20 >> level) + 1, 8 >> level : 32 >> level])
    assert box.centres[0][0] == pytest.approx(0.8 + 0.05 * 2**level)
    saved, report = read(cluster, "--timestep", 1, "--level", level, "--min", "0.8,-1e99,5.2", "--max", "3.2,5e18,99")
    np.testing.assert_array_equal(saved, box.values)
    assert report["min"] == pytest.approx(box.origin)


def test_a_box_of_many_calls(cluster, client):
    values = np.random.default_rng(4).random((70, 200, 330), np.float32)
    client.upload("wide", values, block=64, progress=False)
    np.testing.assert_array_equal(client.voxels("wide", (3, 5, 7)), values[7:, 5:, 3:])
    np.testing.assert_array_equal(read(cluster, "--min", "3,5,7", dataset="wide")[0], values[7:, 5:, 3:])


def test_slices_and_lines(cluster, client):
    for axis, at, wanted in ("x", 0.3, VALUES[0, :, :, 3]), ("y", 0, VALUES[0, :, 20]), ("z", 18.5, VALUES[0, 34]):
        np.testing.assert_array_equal(client.slice("odd", axis, at), wanted)
        np.testing.assert_array_equal(read(cluster, f"--at-{axis}", at)[0], wanted)
    np.testing.assert_array_equal(read(cluster, "--at-x", 0.3, "--at-y", 0)[0], VALUES[0, :, 20, 3])
    for wrong in {"axis": "r"}, {"at": 19}, {"level": 4}, {"low": (0, 0)}, {"low": (5, 0, 0), "high": (4, 1, 1)}:
        with pytest.raises(ValueError):
            client.slice("odd", **wrong)


def test_a_slice_is_drawn_where_it_lies(cluster, client):
    values = np.zeros((16, 20, 30), np.float32)
    values[12:, :, :10] = 1  # High in z, and low in x.
    client.upload("corner", values, origin=(100, 0, -8), length_units="cm", units="K", field="T", progress=False)
    figure = client.slice("corner", "y", level=1).figure(colormap="grey", time=False)
    (ax,) = figure.axes
    assert (ax.get_xlabel(), ax.get_ylabel(), ax.get_title()) == ("x (cm)", "z (cm)", "y = 10 cm, means of 2³ voxels")
    assert (ax.get_xlim(), ax.get_ylim(), ax.child_axes[0].get_ylabel()) == ((100, 130), (-8, 8), "T (K)")
    pixels = np.array(Image.open(io.BytesIO(figure._repr_png_())))[::-1, :, 0]
    spots = ax.transData.transform([(105, 6), (125, 6), (105, -6)]).astype(int)
    assert [pixels[row, column] for column, row in spots] == [255, 0, 0]

    command = [sys.executable, "-m", "dlvr", "slice", "--dir", cluster.dir, "--dataset", "corner", "--at", "-2.5"]
    path = {"PYTHONPATH": str(Path(dlvr.__file__).parents[1])}
    subprocess.run([*command, "--colormap", "cividis", "-o", "a.svg"], env=os.environ | path, check=True)
    (manifest,) = dlvr.load_manifests("a.svg")
    assert client.slice(**manifest["slice"]).manifest == manifest == client.slice("corner", at=-2.5).manifest


@pytest.mark.parametrize("lens", [{"ortho_height": 40}, {"fov_deg": 2 * np.degrees(np.arctan(20 / 165))}])
def test_a_scale_bar_has_its_length(client, lens):
    camera = {"position": [35, 20, 200], "target": [35, 20, 35], "up": [0, 1, 0], **lens}
    ax = client.figure("run", camera=camera, height=48, **SMALL).axes[0]
    assert texts_of(ax) == ["t = 1.5 \N{MULTIPLICATION SIGN} 10⁻⁷ ms", "20 km"]
    assert np.ptp(ax.lines[0].get_xdata()) == pytest.approx(20 / 80)


@pytest.mark.parametrize("name", ["cividis", "turbo", "tab10", "RdBu_r"])
def test_any_of_matplotlibs_colormaps(client, name):
    colormap = matplotlib.colormaps[name]
    frame = client.render("run", transfer={"colormap": name, "scale": "linear", "range": [0, 255]}, **SMALL)
    points = np.array(frame.request["transfer"]["points"])
    colours = np.transpose([np.interp(range(256), points[:, 0], points[:, channel]) for channel in (1, 2, 3)])
    np.testing.assert_allclose(colours, colormap(np.linspace(0, 1, 256))[:, :3], atol=2.1 / 255)
    grey = client.render(frame, transfer={"colormap": "grey"})
    assert client.render(grey, transfer={"colormap": colormap}).request == frame.request


@pytest.mark.parametrize("suffix", ["png", "pdf", "svg"])
def test_a_figure_of_several_panels_keeps_their_manifests(client, suffix):
    figure = Figure(layout="constrained")
    left, middle, right = figure.subplots(1, 3)
    client.figure("run", ax=left, **SMALL)
    left.clear()
    assert client.figure("run", ax=left, timestep=1, colour_bar=False, scale_bar=False, **SMALL) is figure
    assert (texts_of(left), left.child_axes) == (["t = 2 ms"], [])
    client.figure("run", ax=middle, **SMALL)
    client.slice("run").figure(ax=right)
    figure.savefig(f"a.{suffix}", metadata={"Keywords": "étoile"} if suffix == "pdf" else None)
    later, first, plane = dlvr.load_manifests(f"a.{suffix}")
    assert (later["request"]["timestep"], first["request"]["timestep"], plane["slice"]["axis"]) == (1, 0, "z")
    assert client.render(later, full_detail=True).manifest["data"] == later["data"] != first["data"]
    with pytest.warns(UserWarning, match="cannot keep"):
        figure.savefig("a.jpg")


def test_a_redraw_from_other_data_says_so(cluster, client):
    def load(values, **place):
        cluster.call("DELETE", "/v1/datasets/again")
        client.upload("again", values, progress=False, **place)

    def command_says_so():
        done = cluster.run("render", "saved.png", "--json")
        assert json.loads(done.stdout)["other_data"] == ("other data" in done.stderr)
        return "other data" in done.stderr

    load(VALUES[0])
    saved = client.render("again", **SMALL)
    saved.save("saved.png")
    load(VALUES[0])
    client.render(saved)
    client.render(saved, dataset="run")
    assert not command_says_so()
    changed = VALUES[0].copy()
    changed[30, 30, 30] += 1
    for values, place in (changed, {}), (VALUES[0], {"origin": (1, 0, 0)}):
        load(values, **place)
        with pytest.warns(dlvr.OtherDataWarning, match="timestep 0 of again"):
            client.render(saved)
        with pytest.warns(dlvr.OtherDataWarning):
            list(client.progressive(saved))
        assert command_says_so()


def test_movies_have_full_detail_and_labels(client):
    frames = list(dlvr.time_sweep(client, "run", width=200))
    assert all(frame.request["full_detail"] for frame in [*frames, *dlvr.orbit(client, frames[0], 1)])
    assert not next(dlvr.orbit(client, "run", 1, **SMALL)).request.get("full_detail")

    dlvr.save_movie(frames, "labelled", labels=client.dataset("run"))
    assert dlvr.load_manifests("labelled/00001.png") == [frames[1].manifest]
    first, second = (np.array(Image.open(f"labelled/0000{n}.png"))[..., :3] for n in range(2))
    np.testing.assert_array_equal(second[30:170, :200], frames[1].image[30:170])
    alone = dlvr.figure(frames[1], client.dataset("run"))._repr_png_()
    np.testing.assert_array_equal(second, np.array(Image.open(io.BytesIO(alone)))[..., :3])
    assert (first[:20, :60] != second[:20, :60]).any()
    assert first.shape[1] > 200
    np.testing.assert_array_equal(first[:, 200:], second[:, 200:])

    dlvr.save_movie((client.slice("run", timestep=step).figure(range=(1, 999)) for step in range(2)), "slices.gif")
    assert Image.open("slices.gif").n_frames == 2


def test_both_clients_say_why_a_frame_was_coarse_in_the_same_words(client):
    frame = client.render("run", full_detail=True, **SMALL)
    assert frame.why_coarse == ""
    said = set()
    for cause in "limit", "load", "disk", "link", "gateway", "failed_holders":
        coarse = dlvr.Frame(harness.with_manifest(frame.png, frame.manifest | {"limited_by": {"cause": cause}}))
        coarse.save("coarse.png")
        assert harness.dlvr("manifest", "coarse.png").stdout.splitlines()[-1] == coarse.why_coarse
        said.add(coarse.why_coarse)
    assert len(said) == 6


class NoGateway(BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_error(404)

    do_POST = do_GET


def test_a_mistake_of_set_up_is_not_called_late(cluster, client, monkeypatch):
    monkeypatch.setenv("DLVR_TOKEN", cluster.token)
    with HTTPServer(("127.0.0.1", 0), NoGateway) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        wrong = {
            f"http://127.0.0.1:{server.server_port}": "404",
            cluster.gateways[0].url.replace("http", "https"): "TLS",
        }
        for url, cause in wrong.items():
            for call in dlvr.Client.render, lambda *given, **options: list(dlvr.Client.progressive(*given, **options)):
                with pytest.raises(dlvr.BadSetup, match=cause):
                    call(dlvr.Client(url), "run", limit_ms=20_000)
            done = harness.dlvr("render", "--url", url, "--dataset", "run", "--limit-ms", 20_000, check=False)
            assert (done.returncode, cause in done.stderr, "late" in done.stderr) == (1, True, False)
        server.shutdown()

    def no_such_host(*_):
        raise socket.gaierror(socket.EAI_NONAME, "Name or service not known")

    monkeypatch.setattr(socket, "getaddrinfo", no_such_host)
    with pytest.raises(dlvr.BadSetup, match="no such host"):
        dlvr.Client("https://localhost:1").render("run")


def test_hot_voxels_do_not_decide_the_automatic_range(client):
    values = 1 + np.indices((64, 64, 64), "f4")[0] / 63
    values[5::16, 9::32, 2::32] = 1e9
    client.upload("hot", values, progress=False)
    assert client.resolve("hot")["transfer"]["range"] == pytest.approx([1, 2], abs=0.1)


def test_the_automatic_range_of_noise_leaves_off_only_its_outermost_voxels(client):
    values = np.random.default_rng(1).normal(10, 1, (64, 64, 64))
    client.upload("noise", values, progress=False)
    assert np.mean(values > client.resolve("noise")["transfer"]["range"][1]) < 0.001


def test_a_skewed_field_with_enormous_voxels_in_every_block_keeps_its_log_scale(client):
    values = np.exp(np.indices((32, 32, 32))[0] ** 3 / 2000)
    values[5, 9, 2] = 1e30
    client.upload("skewed", values, progress=False)
    transfer = client.resolve("skewed")["transfer"]
    assert transfer["scale"] == "log"
    assert transfer["range"] == pytest.approx([3, 3e6], rel=0.2)
