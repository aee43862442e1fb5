"""Orbits and time sweeps, with one look for all their frames."""

from __future__ import annotations

import itertools
import os
import shutil
import subprocess
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from PIL import Image

from .client import Client
from .errors import DlvrError
from .frame import Frame, Json


def orbit(client: Client, request: str | Json, /, frames: int = 72, **options: Any) -> Iterator[Frame]:
    """One turn about the z axis. The other arguments are those of Client.render, with an orbit as the camera."""
    look = client.resolve(request, **options)
    camera = look["camera"]
    if "azimuth_deg" not in camera:
        raise ValueError("an orbit's camera has azimuth_deg, elevation_deg, zoom and focus, not a position")
    for step in range(frames):
        yield client.render(look, camera=camera | {"azimuth_deg": camera["azimuth_deg"] + 360 * step / frames})


def time_sweep(
    client: Client, request: str | Json, /, timesteps: Iterable[int] | None = None, **options: Any
) -> Iterator[Frame]:
    """The given timesteps, or all that are ready. The colours are chosen once, for the request's own timestep."""
    look = client.resolve(request, **options)
    for timestep in client.dataset(look["dataset"])["ready"] if timesteps is None else timesteps:
        yield client.render(look, timestep=timestep)


def save_movie(frames: Iterable[Frame], path: str | os.PathLike[str], fps: float = 24) -> None:
    """Writes .gif or .webp, .mp4 (which needs ffmpeg), or with no suffix a folder of frames with their manifests."""
    path = Path(path)
    if not path.suffix:
        path.mkdir(parents=True, exist_ok=True)
        for number, frame in enumerate(frames):
            frame.save(path / f"{number:05}.png")
    elif path.suffix == ".mp4":
        _encode_with_ffmpeg(frames, path, fps)
    elif path.suffix in (".gif", ".webp"):
        images = (Image.fromarray(frame.image) for frame in frames)
        for first in itertools.islice(images, 1):
            first.save(path, save_all=True, append_images=images, duration=round(1000 / fps), loop=0)
    else:
        raise ValueError(f"a movie is .mp4, .gif, .webp or a folder, not {path.suffix}")


def _encode_with_ffmpeg(frames: Iterable[Frame], path: Path, fps: float) -> None:
    if not shutil.which("ffmpeg"):
        raise DlvrError("an .mp4 needs ffmpeg: install it, or save a .webp or a .gif")
    command = ["ffmpeg", "-loglevel", "error", "-y", "-f", "image2pipe", "-framerate", str(fps), "-i", "-"]
    # Players need 4:2:0 colour, which needs even sides.
    command += ["-vf", "pad=ceil(iw/2)*2:ceil(ih/2)*2", "-pix_fmt", "yuv420p", "-crf", "18", f"file:{path}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as ffmpeg:
        assert ffmpeg.stdin
        ffmpeg.stdin.writelines(frame.png for frame in frames)
    if ffmpeg.returncode:
        raise DlvrError(f"ffmpeg could not write {path}")
