"""The Python package, against real clusters."""

from __future__ import annotations

import contextlib
import gc
import json
import os
import shutil
import socket
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import h5py
import numpy as np
import pytest
from astropy.io import fits
from PIL import Image

import dlvr
from harness import Cluster, StartCluster, wait_for
from read_back import noise, read_back, saved_blocks

ROOT = Path(__file__).parents[2]
UNHURRIED: dict[str, Any] = {"width": 96, "limit_ms": 20_000}

pytestmark = pytest.mark.filterwarnings("error::dlvr.MissingBlocksWarning")


def with_nova(cluster: Cluster) -> Cluster:
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--timesteps", 2, "--units", "g/cm^3", "--times", "0,2.5")
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return with_nova(start_module_cluster(gateways=2))


@pytest.fixture
def client(cluster: Cluster) -> Iterator[dlvr.Client]:
    with dlvr.Client.local(cluster.dir) as client:
        yield client


def test_fog_has_its_closed_form(client: dlvr.Client) -> None:
    client.upload("fog", np.ones((32, 32, 32)), block=16)
    camera = {"position": np.array([16, 16, 100]), "target": (16, 16, 16), "up": [0, 1, 0], "ortho_height": 16}
    transfer = {"scale": "linear", "unit_length": 32, "points": [[1, 1, 1, 1, 1]]}
    frame = client.render("fog", camera=camera, transfer=transfer, height=48, **UNHURRIED)
    assert frame.image.shape == (48, 96, 3)
    assert np.abs(frame.image.astype(int) - 161).max() <= 1
    assert frame.levels == {0: 8}
    assert frame._repr_png_() == frame.png


def test_a_saved_frame_is_drawn_again_in_full_detail(client: dlvr.Client, tmp_path: Path) -> None:
    client.render("nova", timestep=1, transfer={"colormap": "viridis"}, every_ray=True, **UNHURRIED).save(
        tmp_path / "a.png"
    )
    saved = dlvr.Frame.load(tmp_path / "a.png")
    again = client.render(saved, full_detail=True)
    assert again.is_full_detail
    assert again.image.any()
    assert np.abs(again.image.astype(int) - saved.image).max() <= 2


def test_refusals_name_their_cause(cluster: Cluster, client: dlvr.Client) -> None:
    with pytest.raises(dlvr.Refused, match="widht") as refusal:
        client.render("nova", widht=3)
    assert refusal.value.status == 400
    with pytest.raises(dlvr.Refused, match="widht"):
        list(client.progressive("nova", widht=3))
    stranger = dlvr.Client(cluster.gateways[0].url, "wrong")
    for _ in range(10):  # A busy machine can make the catalog seem silent.
        with pytest.raises(dlvr.Refused) as refusal:
            stranger.render("nova")
        if refusal.value.reason != "catalog_down":
            break
    assert refusal.value.status == 401
    with pytest.raises(dlvr.Refused, match="401"):
        list(stranger.progressive("nova"))


def test_a_token_leaves_the_machine_only_in_tls() -> None:
    with pytest.raises(ValueError, match="TLS"):
        dlvr.Client("http://gateway.invalid", "token")


def test_https_needs_the_right_authority(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(holders=3)
    (gateway,) = cluster.gateways
    certificate, key = tmp_path / "gateway.pem", tmp_path / "gateway.key"
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*command.split(), "-keyout", key, "-out", certificate], check=True)
    keys = f'[gateway]\ntls_certificate = "{certificate}"\ntls_key = "{key}"'
    gateway.config_file.write_text(gateway.config_file.read_text().replace("[gateway]", keys))
    gateway.restart()
    cluster.wait_until_serving()

    url = gateway.url.replace("http", "https")
    with dlvr.Client(url, cluster.token, ca_file=certificate) as client:
        client.upload("d", noise(40, 40, 40))
        assert client.render("d", **UNHURRIED).image.any()
        assert list(client.progressive("d", **UNHURRIED))[-1].final
        gateway.restart()  # It ends the client's idle connections, as two idle minutes do.
        cluster.wait_until_serving()
        assert client.render("d", **UNHURRIED).final
    trusting_others = dlvr.Client(url, cluster.token)
    with pytest.raises(dlvr.Unreachable, match="certificate"):
        trusting_others.datasets()
    with pytest.raises(dlvr.BadSetup, match="certificate"):
        list(trusting_others.progressive("d"))
    with pytest.raises(dlvr.Refused, match="https://"):
        dlvr.Client(gateway.url, cluster.token).render("d")


def test_a_stream_shows_only_the_newest_request(client: dlvr.Client) -> None:
    with client.stream() as stream:
        views = [stream.render("nova", timestep=step % 2, **UNHURRIED) for step in range(10)]
        frames = list(views.pop())
        assert [list(view) for view in views] == [[]] * 9
    assert [frame.final for frame in frames] == [False] * (len(frames) - 1) + [True]
    assert {(frame.manifest["seq"], frame.request["timestep"]) for frame in frames} == {(10, 1)}


def test_a_stream_takes_the_route_of_other_calls(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        monkeypatch.setenv("http_proxy", f"http://127.0.0.1:{closed.getsockname()[1]}")
        monkeypatch.setenv("no_proxy", "elsewhere.invalid")
        with dlvr.Client.local(cluster.dir) as client:
            assert client.render("nova", **UNHURRIED).final
            assert list(client.progressive("nova", **UNHURRIED))[-1].final


@contextlib.contextmanager
def ahead_of_other_processes() -> Iterator[None]:
    """Where that is allowed, no other test can keep this process's threads from a core."""

    def schedule(policy: int, priority: int) -> None:
        for thread in os.listdir("/proc/self/task"):
            with contextlib.suppress(PermissionError, ProcessLookupError):
                os.sched_setscheduler(int(thread), policy, os.sched_param(priority))

    schedule(os.SCHED_RR, 1)
    try:
        yield
    finally:
        schedule(os.SCHED_OTHER, 0)


@pytest.mark.parametrize("streamed", [False, True])
@pytest.mark.timed
def test_failover_and_then_late(start_cluster: StartCluster, streamed: bool) -> None:
    cluster = with_nova(start_cluster(gateways=3))
    first, *others = cluster.gateways
    client = dlvr.Client(first.url, cluster.token)
    stream = client.stream()

    def render(limit_ms: int) -> dlvr.Frame:
        options = {"width": 96, "limit_ms": limit_ms}
        return list(stream.render("nova", **options))[-1] if streamed else client.render("nova", **options)

    assert render(20_000).final
    wait_for(lambda: len(client._gateways.urls) == 3, "the list of gateways, which is asked for beside the frame")
    for gateway in first, others[0]:
        gateway.pause()
    threading.Timer(0.2, first.kill).start()
    assert render(20_000).request["limit_ms"] < 20_000

    others[1].pause()
    gc.collect()  # What earlier tests have left could take the whole margin.
    with ahead_of_other_processes():
        asked = time.monotonic()
        with pytest.raises(dlvr.Late):
            render(1000)
        assert time.monotonic() - asked <= 1.2
    for gateway in others:
        gateway.resume()
    assert render(20_000).final


@pytest.mark.timed
def test_missing_blocks_warn_and_fail_full_detail(start_cluster: StartCluster) -> None:
    cluster = with_nova(start_cluster(holders=3))
    for holder in cluster.holders:
        holder.kill()
    client = dlvr.Client.local(cluster.dir)
    with pytest.warns(dlvr.MissingBlocksWarning, match="8 missing"):
        frame = client.render("nova", width=96)
    with pytest.warns(dlvr.MissingBlocksWarning):
        list(client.progressive("nova", width=96))
    with pytest.raises(dlvr.NotFullDetail):
        client.render("nova", width=96, full_detail=True, limit_ms=2000)
    notes = [text.get_text() for text in dlvr.figure(frame, client.dataset("nova")).axes[0].texts]
    assert "8 blocks are missing from this picture" in notes


def test_an_upload_resumes_and_notices_another_array(cluster: Cluster, client: dlvr.Client, tmp_path: Path) -> None:
    values = noise(1700, 70, 9)

    def interrupt(saved: int, total: int) -> None:
        if saved >= 20:
            raise KeyboardInterrupt

    with h5py.File(tmp_path / "a.h5", "w") as file:
        array = file.create_dataset("rho", data=values, dtype=">f8", compression="gzip")
        with pytest.raises(KeyboardInterrupt):
            client.upload("resumed", array, block=16, progress=interrupt)
        before = saved_blocks(cluster, "resumed")
        assert 20 <= len(before) < 107 * 5
        with pytest.raises(dlvr.Refused) as refusal:
            client.upload("resumed", values + 1, block=16, field="rho")
        assert refusal.value.status == 409
        assert saved_blocks(cluster, "resumed") == before

        counts: list[tuple[int, int]] = []
        client.upload("resumed", array, block=16, progress=lambda *count: counts.append(count))
    assert counts[-1] == (107 * 5, 107 * 5)
    np.testing.assert_array_equal(read_back(cluster, "resumed"), values)


def test_a_figure_has_units_time_and_the_frames_own_colours(client: dlvr.Client) -> None:
    transfer = {"scale": "log", "range": [0.01, 10], "colormap": "grey"}
    picture, bar = client.figure("nova", timestep=1, transfer=transfer, **UNHURRIED).axes
    assert picture.texts[0].get_text() == "t = 2.5"
    assert (bar.get_ylabel(), bar.get_yscale()) == ("density (g/cm^3)", "log")
    assert bar.get_ylim() == pytest.approx((0.01, 10))
    greys = bar.images[0].get_array()[:, 0, 0]
    np.testing.assert_allclose(greys, np.linspace(0, 1, len(greys)), atol=0.02)

    signed = {"scale": "symlog", "range": [-2, 2], "linear_width": 0.05}
    ticks = client.figure("nova", transfer=signed, **UNHURRIED).axes[1].get_yticks()
    np.testing.assert_allclose(ticks, [-1, -0.1, 0, 0.1, 1])

    saved = dlvr.Frame(client.render("nova", transfer=signed, **UNHURRIED).png)
    bar = client.figure(saved, transfer={"colormap": "grey"}).axes[1]
    np.testing.assert_allclose(bar.get_yticks(), ticks)
    assert bar.get_ylim() == pytest.approx((-2, 2))


def test_a_sweep_from_a_uniform_start_has_colours_for_the_whole_run(client: dlvr.Client) -> None:
    clump = np.exp(-10 * sum(axis**2 for axis in np.meshgrid(*[np.linspace(-1, 1, 32)] * 3)))
    client.upload("growing", *[peak * clump for peak in (0, 1e-7, 1e-6)], progress=False)
    last = list(dlvr.time_sweep(client, "growing", **UNHURRIED))[-1]
    assert 3e-7 < last.request["transfer"]["points"][-1][0] <= 1e-6
    assert last.image.max() > 50


def test_movies_keep_one_look(client: dlvr.Client, tmp_path: Path) -> None:
    sweep = list(dlvr.time_sweep(client, "nova", **UNHURRIED))
    assert [frame.request["timestep"] for frame in sweep] == [0, 1]
    assert sweep[0].request["transfer"] == sweep[1].request["transfer"]
    dlvr.save_movie(sweep, tmp_path / "frames")
    assert dlvr.Frame.load(tmp_path / "frames/00001.png").png == sweep[1].png

    dlvr.save_movie(dlvr.orbit(client, "nova", frames=3, **UNHURRIED), tmp_path / "orbit.gif")
    assert Image.open(tmp_path / "orbit.gif").n_frames == 3


@pytest.mark.skipif(not shutil.which("ffmpeg"), reason="ffmpeg is not installed")
def test_an_mp4_of_odd_size(client: dlvr.Client, tmp_path: Path) -> None:
    dlvr.save_movie(dlvr.orbit(client, "nova", frames=3, height=51, **UNHURRIED), tmp_path / "a.mp4")
    decode = ["ffmpeg", "-i", str(tmp_path / "a.mp4"), "-f", "rawvideo", "-pix_fmt", "gray", "-"]
    assert len(subprocess.run(decode, capture_output=True, check=True).stdout) == 3 * 96 * 52


def test_an_mp4_without_ffmpeg_says_what_to_do(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("PATH", str(tmp_path))
    with pytest.raises(dlvr.DlvrError, match="needs ffmpeg"):
        dlvr.save_movie([], tmp_path / "a.mp4")


def test_the_example_notebook_runs(cluster: Cluster, tmp_path: Path) -> None:
    cells = json.loads((ROOT / "python/example.ipynb").read_text())["cells"]
    script = "\n".join("".join(cell["source"]) for cell in cells if cell["cell_type"] == "code")
    access = {"DLVR_URL": cluster.gateways[0].url, "DLVR_TOKEN": cluster.token, "PYTHONPATH": str(ROOT / "python")}
    subprocess.run(
        [sys.executable, "-c", script], cwd=tmp_path, env=os.environ | access | {"MPLBACKEND": "agg"}, check=True
    )
    assert Image.open(tmp_path / "sweep.gif").n_frames == 5
    time_ms, shock_km = np.loadtxt(tmp_path / "shock.txt").T
    np.testing.assert_allclose(shock_km, 6 * time_ms, atol=30)
    mass = dlvr.Client.local(cluster.dir).statistics("blast-density", timestep=4).integral
    assert np.load(tmp_path / "column_g_per_cm2.npy").mean() * 4800**2 == pytest.approx(1e5 * mass, rel=0.01)
    (cutaway,) = dlvr.load_manifests(tmp_path / "cutaway.png")
    assert cutaway["request"].keys() >= {"surfaces", "cut", "colour_by"} and set(cutaway["blocks"]["level"]) == {0}
    picture, plane = dlvr.load_manifests(tmp_path / "figure.pdf")
    assert (set(picture["blocks"]["level"]), plane["slice"]["name"]) == ({0}, "blast-temperature")


def test_the_installed_wheel_loads_a_file(cluster: Cluster, tmp_path: Path) -> None:
    source = tmp_path / "source"
    for folder in "python", "docs":
        shutil.copytree(ROOT / folder, source / folder)
    shutil.copy(ROOT / "pyproject.toml", source)
    pip = [sys.executable, "-m", "pip", "--quiet"]
    subprocess.run([*pip, "wheel", "--no-index", "--no-deps", "--no-build-isolation", source], cwd=tmp_path, check=True)
    (wheel,) = tmp_path.glob("dlvr-*.whl")
    subprocess.run([*pip, "install", "--no-index", "--no-deps", "--target", "site", wheel], cwd=tmp_path, check=True)
    assert (tmp_path / "site/dlvr/py.typed").exists()

    values = noise(2, 9, 17, 33)
    fits.writeto(tmp_path / "cube.fits", values)
    ingest = [sys.executable, "-m", "dlvr", "ingest", "--dir", str(cluster.dir), "--dataset", "cube", "../cube.fits"]
    assert subprocess.run(ingest, cwd=tmp_path / "site", check=False).returncode == 2
    subprocess.run([*ingest, "--first-axis-is-time"], cwd=tmp_path / "site", check=True)
    np.testing.assert_array_equal(read_back(cluster, "cube", 1), values[1])


def test_nothing_is_labelled_or_joined_with_a_later_dataset_of_its_name(cluster: Cluster, client: dlvr.Client) -> None:
    client.upload("remade", noise(8, 8, 8), noise(8, 8, 8), field="density", progress=False)
    sweep = dlvr.time_sweep(client, "remade", width=32)
    old = next(sweep)
    cluster.run("dataset delete", "remade")
    remade = client.upload("remade", noise(8, 8, 8), noise(8, 8, 8), field="heat", progress=False)
    with pytest.raises(dlvr.DlvrError, match="made again"):
        next(sweep)
    with pytest.raises(dlvr.DlvrError, match="another dataset"):
        dlvr.figure(old, remade)


def test_a_slices_title_tells_its_plane_from_the_next(client: dlvr.Client) -> None:
    client.upload("far", noise(8, 8, 8), origin=(8500,) * 3, spacing=(1e-4,) * 3, progress=False)
    assert client.slice("far", "z", 8500.00015).figure().axes[0].get_title() == "z = 8500.00015"
