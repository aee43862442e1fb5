from __future__ import annotations

import subprocess

import numpy as np
import pytest
from matplotlib.figure import Figure
from PIL import Image

import dlvr


@pytest.mark.parametrize("suffix", [".mp4", ".webp", ".gif"])
def test_faint_fog_stays_faint_over_white(tmp_path, suffix):
    first = movie = tmp_path / f"fog{suffix}"
    dlvr.save_movie([Figure((1, 1), dpi=32, facecolor=(0, 0, 1, 0.2))], movie)
    if suffix == ".mp4":
        subprocess.run(["ffmpeg", "-loglevel", "error", "-i", movie, first := tmp_path / "first.png"], check=True)
    assert np.abs(np.asarray(Image.open(first).convert("RGB"), int) - (204, 204, 255)).max() <= 3
