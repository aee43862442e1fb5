from __future__ import annotations

import subprocess
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import Mock

import matplotlib
import numpy as np
import pytest
from PIL import Image, ImageSequence

import dlvr


@pytest.mark.parametrize("suffix", [".gif", ".webp"])
@pytest.mark.parametrize(("count", "fps"), [(60, 24), (60, 30), (60, 60), (60, 120), (1, 2)])
def test_a_movie_has_the_right_length(tmp_path: Path, suffix: str, count: int, fps: int) -> None:
    frames: Any = (SimpleNamespace(image=np.full((8, 8, 3), 97 * n % 256, np.uint8)) for n in range(count))
    dlvr.save_movie(frames, path := tmp_path / f"movie{suffix}", fps)
    with Image.open(path) as movie:
        delays = [picture.convert("RGB").info.get("duration") for picture in ImageSequence.Iterator(movie)]
    assert len(delays) == count or fps > 50
    if count > 1:
        assert min(delays) >= 20
        assert sum(delays) == pytest.approx(1000 * count / fps, abs=20)


def greys(*levels: int, failure: Exception | None = None) -> Any:
    for level in levels:
        picture = Image.new("RGB", (8, 8), (level,) * 3)
        picture.info["manifest"] = {}
        yield picture
    if failure:
        raise failure


def contents(folder: Path) -> dict[Path, bytes]:
    return {path.relative_to(folder): path.read_bytes() for path in folder.rglob("*") if path.is_file()}


@pytest.mark.parametrize("suffix", ["", ".gif", ".webp", ".mp4"])
def test_a_failed_movie_leaves_the_earlier_one(tmp_path: Path, suffix: str) -> None:
    dlvr.save_movie(greys(10, 20, 30), path := tmp_path / f"movie{suffix}")
    before = contents(tmp_path)
    with pytest.raises(dlvr.Late):
        dlvr.save_movie(greys(200, 100, failure=dlvr.Late()), path)
    assert contents(tmp_path) == before


def test_a_shorter_movie_leaves_no_frame_of_the_earlier_one(tmp_path: Path) -> None:
    dlvr.save_movie(greys(10, 20, 30), tmp_path / "movie")
    (tmp_path / "movie/notes.txt").write_text("mine")
    dlvr.save_movie(greys(200), tmp_path / "movie")
    assert sorted(path.name for path in (tmp_path / "movie").iterdir()) == ["00000.png", "notes.txt"]


def test_a_labelled_frames_manifest_is_read_whatever_bytes_follow_it(tmp_path: Path) -> None:
    pictures: Any = [Image.new("RGB", (8, 8)) for _ in range(200)]
    for n, picture in enumerate(pictures):
        picture.info["manifest"] = {"seq": 7**n}
    dlvr.save_movie(pictures, tmp_path / "frames")
    for path, picture in zip(sorted((tmp_path / "frames").iterdir()), pictures, strict=True):
        assert dlvr.load_manifests(path) == [picture.info["manifest"]]


@pytest.mark.parametrize(("movie", "frames"), [(dlvr.orbit, 3), (dlvr.time_sweep, range(3))])
def test_a_movie_waits_out_a_users_limits_and_no_other_refusal(movie: Any, frames: Any) -> None:
    frame, too_many = SimpleNamespace(manifest={}), dlvr.Refused({"reason": "too_many_frames"}, 429)
    render = Mock(side_effect=[frame, too_many, too_many, frame, too_many, frame, dlvr.Refused({}, 503)])
    client = SimpleNamespace(resolve=lambda request: {"camera": {"azimuth_deg": 0}}, render=render)
    assert len(list(movie(client, "nova", frames, limit_ms=100))) == 3
    with pytest.raises(dlvr.Refused):
        list(movie(client, "nova", frames))


def beside_a_bar(count: int) -> Any:
    """Frames whose colours differ, on one background and beside one colour bar."""
    frames = np.full((count, 256, 96, 3), (13, 27, 41), np.uint8)
    frames[:, :, 80:] = matplotlib.colormaps["inferno"](np.arange(256), bytes=True)[:, None, :3]
    for n, frame in enumerate(frames):
        frame[:, :32] = frame[::-1, -1:] * np.linspace(n, n + 1, 32)[:, None] / count
    return frames


@pytest.mark.parametrize(("suffix", "tolerance"), [(".gif", 12), (".webp", 0)])
@pytest.mark.parametrize("count", [1, 9])
def test_a_colour_is_the_same_in_every_frame(tmp_path: Path, suffix: str, tolerance: int, count: int) -> None:
    exact = beside_a_bar(count)
    dlvr.save_movie(map(Image.fromarray, exact), path := tmp_path / f"movie{suffix}")
    with Image.open(path) as movie:
        shown = np.array([np.asarray(picture.convert("RGB")) for picture in ImageSequence.Iterator(movie)], int)
    assert not np.ptp(shown[:, :, 80:], axis=0).any()
    np.testing.assert_array_equal(shown[:, :, 32:80], exact[:, :, 32:80])
    assert np.abs(shown - exact).max() <= tolerance


@pytest.mark.parametrize("size", [(33, 31), (1280, 720)])
def test_an_mp4_states_how_its_colours_are_encoded(tmp_path: Path, size: tuple[int, int]) -> None:
    def output_of(command: str) -> bytes:
        return subprocess.run(command.split(), cwd=tmp_path, capture_output=True, check=True).stdout

    colours = [(250, 20, 20), (20, 220, 40), (0, 0, 0), (255, 255, 255)]
    pictures: Any = [Image.new("RGB", size, colour) for colour in colours]
    for picture in pictures:
        picture.info["manifest"] = {}
    dlvr.save_movie(pictures, tmp_path / "a.mp4")
    tags = output_of(
        "ffprobe -show_entries stream=color_range,color_space,color_transfer,color_primaries -of csv a.mp4"
    )
    assert tags.strip() == b"stream,tv,bt709,iec61966-2-1,bt709"
    shown = output_of("ffmpeg -i a.mp4 -vf crop=2:2,scale=flags=accurate_rnd -f rawvideo -pix_fmt rgb24 -")
    np.testing.assert_allclose(np.frombuffer(shown, np.uint8).reshape(-1, 4, 3)[:, 0], colours, atol=3)
