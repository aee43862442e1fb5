from __future__ import annotations

import time
from pathlib import Path
from types import SimpleNamespace
from typing import Any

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


@pytest.mark.parametrize(("movie", "frames"), [(dlvr.orbit, 31), (dlvr.time_sweep, range(31))])
def test_a_movie_keeps_within_a_users_frames_a_second(movie: Any, frames: Any) -> None:
    client = SimpleNamespace(
        resolve=lambda request: {"camera": {"azimuth_deg": 0}},
        render=lambda look, **options: SimpleNamespace(manifest={}),
    )
    began = time.monotonic()
    assert len(list(movie(client, "nova", frames))) == 31
    assert time.monotonic() - began > 30 / 60
