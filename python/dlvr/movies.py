"""Orbits, time sweeps and keyframed movies."""

from __future__ import annotations

import io
import os
import re
import shutil
import subprocess
from collections.abc import Iterable, Iterator, Mapping
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeAlias, cast

from PIL import Image
from PIL.PngImagePlugin import PngInfo

from .backoff import Backoff
from .client import Client
from .drafts import draft_folder, replacing, require_writable, sync
from .errors import DlvrError
from .figures import labelled, on_white
from .frame import Frame, Json, colour_dataset, saved_manifest
from .keyframes import Keyframes
from .palette import with_one_palette
from .provenance import packed
from .race import complete_request, stated_keys, with_every_ray
from .voxels import all_ready, bounds_of

if TYPE_CHECKING:
    from matplotlib.figure import Figure

    Picture: TypeAlias = Frame | Figure | Image.Image  # The last is a frame with its labels.

_SAMPLED_TIMESTEPS = 16

# Players need 4:2:0 colour, which needs even sides. They guess at whatever of its encoding a file does not state.
_MP4_OPTIONS = (
    "-vf pad=ceil(iw/2)*2:ceil(ih/2)*2,scale=out_color_matrix=bt709:out_range=tv:flags=accurate_rnd+full_chroma_inp,"
    "setparams=color_primaries=bt709:color_trc=iec61966-2-1 "  # ffmpeg 7 takes these two from the frames.
    "-pix_fmt yuv420p -colorspace bt709 -color_range tv -color_primaries bt709 -color_trc iec61966-2-1 -crf 18"
)

# Browsers show a picture with a shorter delay for 100 ms.
_SHORTEST_DELAY_MS = 20


def _movie_request(client: Client, request: str | Json | Frame, options: Json) -> Json:
    """Under a time limit, the detail would flicker from frame to frame."""
    if saved_manifest(request):
        client.resolve(request, **options)  # It warns if the data has been replaced.
    if stated_keys(request, options) & {"limit_ms", "full_detail"}:
        return complete_request(request, with_every_ray(request, options))
    return complete_request(request, options | {"full_detail": True})


def _sampled(steps: list[int]) -> list[int]:
    count = min(len(steps), _SAMPLED_TIMESTEPS)
    return [int(steps[-1 - n * (len(steps) - 1) // max(count - 1, 1)]) for n in range(count)]


def _first_look(client: Client, given: Json, keyframes: list[Json | Frame]) -> Json:
    """The gateway's choices suit the first keyframe's view, and all the timesteps that the movie passes."""
    if isinstance(keyframes[0], Frame) or saved_manifest(keyframes[0]):
        return client.resolve(given)
    if "changes" in given:  # The keyframe's own would take their place.
        given = client.resolve(given)
    given = complete_request({"request": given}, keyframes[0])
    look = client.resolve(given)
    manifests = (saved_manifest(keyframe) or {"request": keyframe} for keyframe in keyframes)
    named = [manifest["request"].get("timestep", look["timestep"]) for manifest in manifests]
    steps = [step for step in all_ready(client.dataset(look["dataset"])) if min(named) <= step <= max(named)]
    if len(steps) < 2 or "for_timesteps" in given:
        return look
    return client.resolve(given, timestep=look["timestep"], for_timesteps=_sampled(steps))


def _frames_of(client: Client, look: Json, changes: Iterable[Json]) -> Iterator[Frame]:
    first = None
    for change in changes:
        frame = Backoff().run(partial(client.render, look, **change))  # A movie can wait, whatever its frames' limit.
        first = first or frame.manifest
        for key in "dataset_id", "colour_dataset_id":
            if frame.manifest.get(key) != first.get(key):
                name = frame.request["dataset"] if key == "dataset_id" else colour_dataset(frame.request)
                raise DlvrError(f"{name} has been deleted and made again since the first frame")
        yield frame


def orbit(client: Client, request: str | Json | Frame, /, frames: int = 72, **options: Any) -> Iterator[Frame]:
    """One turn about the z axis. The other arguments are those of Client.render, with an orbit as the camera.

    Its frames have full detail, unless limit_ms or full_detail is given.
    """
    look = client.resolve(_movie_request(client, request, options))
    camera = look["camera"]
    if "azimuth_deg" not in camera:
        raise ValueError("an orbit's camera has azimuth_deg, elevation_deg, zoom and focus, not a position")
    azimuths = (camera["azimuth_deg"] + 360 * step / frames for step in range(frames))
    yield from _frames_of(client, look, ({"camera": camera | {"azimuth_deg": angle}} for angle in azimuths))


def time_sweep(
    client: Client, request: str | Json | Frame, /, timesteps: Iterable[int] | None = None, **options: Any
) -> Iterator[Frame]:
    """The given timesteps, or all that are ready, in colours that suit them all, or that suit a named `timestep`.

    Its frames have full detail, unless limit_ms or full_detail is given.
    """
    given = _movie_request(client, request, options)
    steps = list(all_ready(client.dataset(given["dataset"])) if timesteps is None else timesteps)
    if steps and "timestep" not in given:
        given["for_timesteps"] = _sampled(steps)
    look = client.resolve(given)
    yield from _frames_of(client, look, ({"timestep": timestep} for timestep in steps))


def keyframed(
    client: Client,
    request: str | Json | Frame,
    keyframes: Mapping[int, Json | Frame],
    /,
    *,
    smooth: bool = True,
    **options: Any,
) -> Iterator[Frame]:
    """The frames from the first keyframe's number to the last's. The other arguments are as for orbit().

    A keyframe has keywords of Client.render, which change only what they name of the one before. Or it is a saved
    frame, whose camera is reached by the shorter turn. All numbers that differ change gradually: with `smooth` from
    rest to rest, and otherwise at steady rates. Timesteps always pass steadily.
    """
    if len(keyframes) < 2 or any(number != int(number) for number in keyframes):
        raise ValueError("give two or more keyframes, each under the number of its frame")
    look = _first_look(client, _movie_request(client, request, options), [keyframes[n] for n in sorted(keyframes)])
    looks: dict[int, Json] = {}
    shared = {key: look.get(key) for key in ("width", "height", "limit_ms", "full_detail", "every_ray", "every_bit")}
    if saved_manifest(keyframes[min(keyframes)]):  # Otherwise the options are where the movie starts.
        shared = options | shared
    for number in sorted(keyframes):
        keyframe, before = keyframes[number], look["camera"].get("azimuth_deg")
        if isinstance(keyframe, Frame) or saved_manifest(keyframe):
            wanted, look = look["dataset"], client.resolve(keyframe, **shared)
            if look["dataset"] != wanted:
                raise ValueError(
                    f"keyframe {number} is a frame of {look['dataset']}, not of {wanted}. To take only its view, give "
                    '{"camera": frame.request["camera"]}.'
                )
            if before is not None and (angle := look["camera"].get("azimuth_deg")) is not None:
                look["camera"]["azimuth_deg"] -= 360 * round((angle - before) / 360)
        elif looks:
            look = client.resolve({"request": look}, **keyframe)
        looks[int(number)] = look
    dataset = client.dataset(look["dataset"])
    if any(look.get("clip") for look in looks.values()):
        whole = {key: list(map(float, corner)) for key, corner in zip(("min", "max"), bounds_of(dataset), strict=True)}
        looks = {number: look | {"clip": look.get("clip") or whole} for number, look in looks.items()}
    yield from _frames_of(client, {}, Keyframes(looks, all_ready(dataset), smooth).requests())


def save_movie(
    frames: Iterable[Frame | Figure], path: str | os.PathLike[str], fps: float = 24, *, labels: Json | None = None
) -> None:
    """Writes .gif or .webp, .mp4 (which needs ffmpeg), or with no suffix a folder of frames with their manifests.

    With Client.dataset()'s description as `labels`, each frame gets a colour bar, the time and a scale bar. Without
    that, Matplotlib figures, such as those of slices, may stand in for frames. An earlier movie of that name stays
    until the new one is whole.
    """
    suffix, path = Path(path).suffix, Path(path)
    if suffix not in ("", ".mp4", ".gif", ".webp"):
        raise ValueError(f"a movie is .mp4, .gif, .webp or a folder, not {suffix}")
    pictures: Iterable[Picture] = labelled(cast(Iterable[Frame], frames), labels) if labels else frames
    if not suffix:
        _save_in_folder(pictures, path)
        return
    with replacing(path) as draft:
        if suffix == ".mp4":
            _encode_with_ffmpeg(pictures, draft, fps)
        elif shown := list(_timed(pictures, fps, tick_ms=10 if suffix == ".gif" else 1)):
            images, delays = zip(*shown, strict=True)
            first, *others = with_one_palette(images) if suffix == ".gif" else images
            duration = list(delays) if others else delays[0]
            first.save(draft, save_all=True, append_images=others, duration=duration, loop=0, lossless=True)
        else:
            raise ValueError("a movie needs at least one frame")


def _save_in_folder(pictures: Iterable[Picture], folder: Path) -> None:
    """Replaces the numbered frames there, and leaves all other files alone."""
    folder.mkdir(parents=True, exist_ok=True)
    with draft_folder(folder) as drafts:
        for number, picture in enumerate(pictures):
            (draft := Path(drafts, f"{number:05}.png")).write_bytes(_png_of(picture))
            sync(draft)
        if not (names := os.listdir(drafts)):
            raise ValueError("a movie needs at least one frame")
        earlier = [folder / name for name in os.listdir(folder) if re.fullmatch(r"\d{5}\.png", name)]
        for file in earlier:
            require_writable(file)
        for file in earlier:
            file.unlink()
        for name in sorted(names):
            Path(drafts, name).rename(folder / name)


def _png_of(frame: Picture, **pillow_options: Any) -> bytes:
    if isinstance(frame, Frame):
        if not frame.has_smaller_png:
            return frame.png
        manifest, frame = frame.manifest, Image.fromarray(frame.image)
        frame.info["manifest"] = manifest
    png = io.BytesIO()
    if isinstance(frame, Image.Image):
        (notes := PngInfo()).add_text("Comment", packed([frame.info["manifest"]]))
        frame.save(png, "png", pnginfo=notes, **pillow_options)
    else:
        frame.savefig(
            png, format="png", dpi="figure", bbox_inches=frame.bbox_inches, transparent=False, pil_kwargs=pillow_options
        )
    return png.getvalue()


def _picture_of(frame: Picture) -> Image.Image:
    if isinstance(frame, Image.Image):
        return frame
    if hasattr(frame, "image"):
        return on_white(Image.fromarray(frame.image))
    return on_white(Image.open(io.BytesIO(_png_of(frame, compress_level=0))))


def _timed(frames: Iterable[Picture], fps: float, tick_ms: int) -> Iterator[tuple[Image.Image, int]]:
    """Pictures with delays in whole ticks that add up to the right length. Above 50 a second, some are left out."""
    shown_ms = 0
    for count, frame in enumerate(frames, 1):
        delay_ms = tick_ms * round(1000 * count / fps / tick_ms) - shown_ms
        if delay_ms >= _SHORTEST_DELAY_MS or count == 1:
            delay_ms = max(delay_ms, _SHORTEST_DELAY_MS)
            shown_ms += delay_ms
            yield _picture_of(frame), delay_ms


def _encode_with_ffmpeg(frames: Iterable[Picture], path: Path, fps: float) -> None:
    if not shutil.which("ffmpeg"):
        raise DlvrError("an .mp4 needs ffmpeg: install it, or save a .webp or a .gif")
    command = ["ffmpeg", "-loglevel", "error", "-y", "-f", "image2pipe", "-framerate", str(fps), "-i", "-"]
    command += [*_MP4_OPTIONS.split(), f"file:{path}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as ffmpeg:
        assert ffmpeg.stdin
        for frame in frames:
            _picture_of(frame).save(ffmpeg.stdin, "png", compress_level=0)
    if ffmpeg.returncode:
        raise DlvrError(f"ffmpeg could not write {path.name}")
