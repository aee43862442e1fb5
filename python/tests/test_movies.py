from __future__ import annotations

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
