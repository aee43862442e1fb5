"""A picture and the manifest that says what it was drawn from."""

from __future__ import annotations

import io
import json
import os
import struct
import warnings
import zlib
from collections import Counter
from functools import cached_property
from pathlib import Path
from typing import Any

import numpy as np
import numpy.typing as npt
from PIL import Image

from .drafts import replacing
from .errors import DlvrError, FromMemoryWarning, MissingBlocksWarning, NotFullDetail, OtherDataWarning

Json = dict[str, Any]

MISSING = -1
_ALL_BITS = 23
_SIGNATURE = b"\x89PNG\r\n\x1a\n"
_CAUSES = {
    "limit": "The time limit was too short for more detail",
    "load": "The holders were busy with other frames",
    "disk": "The holders' disks could not read more in time",
    "link": "A network link could not carry more in time",
    "gateway": "The gateway could not handle more in time",
    "failed_holders": "Holders that have more detail have failed",
}


def _manifest_of(png: bytes) -> Json:
    at = len(_SIGNATURE)
    while png.startswith(_SIGNATURE) and at + 8 <= len(png):
        length, name = struct.unpack_from(">I4s", png, at)
        if name == b"maNF":
            try:
                return dict(json.loads(zlib.decompress(png[at + 8 : at + 8 + length])))
            except (zlib.error, ValueError) as error:
                raise DlvrError("the frame's manifest is damaged") from error
        at += length + 12
    raise DlvrError("this is not a frame: it has no manifest (image editors drop it)")


def _enlarged(rays: npt.NDArray[np.uint8], size: tuple[int, int]) -> npt.NDArray[np.uint8]:
    """Pillow's bicubic filter is Catmull-Rom. Floats keep it from rounding between its two passes."""
    rows, columns, count = rays.shape
    light = rays.astype(np.float32)
    if count == 4:
        light[..., :3] *= light[..., 3:] / 255
    planes = (Image.fromarray(np.pad(light[..., c], 2, mode="edge")) for c in range(count))
    channels = [plane.resize(size, Image.Resampling.BICUBIC, box=(2, 2, columns + 2, rows + 2)) for plane in planes]
    pixels = np.dstack(channels).clip(0, 255)
    if count == 4:
        pixels[..., :3] *= 255 / pixels[..., 3:].round().clip(1)
    return np.asarray(pixels.clip(0, 255).round(), dtype=np.uint8)


class Frame:
    """One PNG from a gateway. It shows inline in a notebook."""

    def __init__(self, png: bytes) -> None:
        self.png = png
        self.manifest = _manifest_of(png)
        self.is_outdated = False  # Its stream had sent a newer request when it came.

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Frame:
        return cls(Path(path).read_bytes())

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes the PNG with its manifest, so that it can be drawn again."""
        with replacing(path) as draft:
            draft.write_bytes(self.png)

    @cached_property
    def image(self) -> npt.NDArray[np.uint8]:
        """RGB, or RGBA if transparent, by row from the top and column. A smaller PNG is enlarged to `size`."""
        picture = Image.open(io.BytesIO(self.png))
        return np.array(picture) if picture.size == self.size else _enlarged(np.array(picture), self.size)

    @property
    def size(self) -> tuple[int, int]:
        """The width and height that were asked for."""
        return self.request["width"], self.request["height"]

    @property
    def rays(self) -> tuple[int, int]:
        """How many rays were cast across and down. With fewer than pixels, the picture is less sharp."""
        columns, rows = self.manifest.get("rays", self.size)
        return columns, rows

    @property
    def bits(self) -> int | None:
        """To how many of their 23 bits of mantissa the voxels were rounded. None if they were not."""
        return self.manifest.get("bits")

    @property
    def has_smaller_png(self) -> bool:
        """Whether `png` has only a pixel for each ray, as allow_smaller=True permits."""
        return bool(Image.open(io.BytesIO(self.png)).size != self.size)

    @property
    def request(self) -> Json:
        """The request as the gateway understood it, written out in full."""
        return dict(self.manifest["request"])

    @property
    def shorthand(self) -> Json:
        """The request with its camera and transfer function in the form that they were given in, such as an orbit."""
        return shorthand_of(self.manifest)

    @property
    def final(self) -> bool:
        """False for a stream's preview."""
        return bool(self.manifest["final"])

    @cached_property
    def levels(self) -> dict[int, int]:
        """How many visible blocks and parts were drawn at each level. 0 is the finest, and -1 is missing."""
        return dict(sorted(Counter(self.manifest["blocks"]["level"]).items()))

    @property
    def parts(self) -> int:
        """How many of those that `levels` counts are parts, which are eighths of large blocks."""
        return sum(part >= 0 for part in self.manifest["blocks"].get("part", ()))

    @property
    def missing_blocks(self) -> list[int]:
        """The ids of the blocks that are missing, wholly or in part."""
        rows = zip(self.manifest["blocks"]["id"], self.manifest["blocks"]["level"], strict=True)
        return list(dict.fromkeys(block for block, level in rows if level == MISSING))

    @property
    def is_full_detail(self) -> bool:
        return set(self.levels) <= {0} and self.rays == self.size and self.bits is None

    @property
    def why_coarse(self) -> str:
        """What kept it from full detail, in plain words. Empty at full detail."""
        cause = _CAUSES.get(self.manifest.get("limited_by", {}).get("cause"))
        return f"{cause}." if cause else ""

    def describe_levels(self) -> str:
        counts = [f"{n} missing" if level == MISSING else f"{n} at level {level}" for level, n in self.levels.items()]
        return ", ".join([f"{sum(self.levels.values())} visible blocks{' and parts' if self.parts else ''}", *counts])

    def describe_rays(self) -> str:
        if self.rays == self.size:
            return "a ray for each pixel"
        return "{} x {} rays for {} x {} pixels".format(*self.rays, *self.size)

    def describe_bits(self) -> str:
        return "every bit" if self.bits is None else f"voxels rounded to {self.bits} of {_ALL_BITS} bits"

    def describe_detail(self) -> str:
        detail = f"{self.describe_levels()}; {self.describe_rays()}; {self.describe_bits()}"
        return f"{detail}. {self.why_coarse}".rstrip(". ")

    def __repr__(self) -> str:
        request = self.request
        return f"<Frame of {request['dataset']} at timestep {request['timestep']}: {self.describe_detail()}>"

    def _repr_png_(self) -> bytes | tuple[bytes, Json]:
        return (self.png, {"width": self.size[0], "height": self.size[1]}) if self.has_smaller_png else self.png


def saved_manifest(request: str | Json | Frame) -> Json | None:
    """The manifest, if what is to be drawn is a frame or a manifest."""
    if isinstance(request, Frame):
        return request.manifest
    return request if isinstance(request, dict) and "request" in request else None


def shorthand_of(manifest: Json) -> Json:
    return dict(manifest["request"] | manifest.get("shorthand", {}))


def colour_dataset(request: Json) -> str | None:
    colours = request.get("colour_by")
    return colours.get("dataset") if isinstance(colours, dict) else colours


def warn_of_other_data(answer: Json, asked: str | Json | Frame, stacklevel: int) -> None:
    """Asking for other datasets or another timestep is no surprise. The frames of 0.2.0 do not identify their data."""
    saved = saved_manifest(asked)
    if not saved or "data" not in saved or str(answer.get("data", saved["data"])).startswith(saved["data"]):
        return
    now, then = ((r["dataset"], r["timestep"], colour_dataset(r)) for r in (answer["request"], saved["request"]))
    if now == then:
        dataset, timestep, colours = now
        where = f"timestep {timestep} of {dataset}" + (f" or {colours}" if colours else "")
        message = f"{where} now has other data ({answer['data']}) than the saved frame ({saved['data']})"
        warnings.warn(message, OtherDataWarning, stacklevel=stacklevel)


def vetted(frame: Frame, asked: str | Json | Frame) -> Frame:
    """Raises if a frame lacks the full detail that was asked for. Warns the caller's caller of holes and other data."""
    if frame.final:
        warn_of_other_data(frame.manifest, asked, stacklevel=4)
    if frame.final and frame.request.get("full_detail") and not frame.is_full_detail:
        raise NotFullDetail(frame)
    if frame.final and frame.manifest.get("timestep_from_memory"):
        message = f"the catalog did not say in time whether a timestep before {frame.request['timestep']} is ready"
        warnings.warn(message, FromMemoryWarning, stacklevel=3)
    if MISSING in frame.levels:
        # Python shows equal warnings only once, and every frame with holes needs its own.
        message = f"the picture has holes: {frame.describe_levels()} (frame {zlib.crc32(frame.png):08x})"
        warnings.warn(message, MissingBlocksWarning, stacklevel=3)
    return frame
