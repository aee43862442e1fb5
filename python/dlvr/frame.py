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
from .errors import DlvrError, MissingBlocksWarning, NotFullDetail, OtherDataWarning

Json = dict[str, Any]

MISSING = -1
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


class Frame:
    """One PNG from a gateway. It shows inline in a notebook."""

    def __init__(self, png: bytes) -> None:
        self.png = png
        self.manifest = _manifest_of(png)

    @classmethod
    def load(cls, path: str | os.PathLike[str]) -> Frame:
        return cls(Path(path).read_bytes())

    def save(self, path: str | os.PathLike[str]) -> None:
        """Writes the PNG with its manifest, so that it can be drawn again."""
        with replacing(path) as draft:
            draft.write_bytes(self.png)

    @cached_property
    def image(self) -> npt.NDArray[np.uint8]:
        """RGB, of shape (height, width, 3), row 0 on top."""
        return np.array(Image.open(io.BytesIO(self.png)))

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
        """How many visible blocks were drawn at each level. 0 is the finest, and -1 is missing."""
        return dict(sorted(Counter(self.manifest["blocks"]["level"]).items()))

    @property
    def missing_blocks(self) -> list[int]:
        blocks = self.manifest["blocks"]
        return [block for block, level in zip(blocks["id"], blocks["level"], strict=True) if level == MISSING]

    @property
    def is_full_detail(self) -> bool:
        return set(self.levels) <= {0}

    @property
    def why_coarse(self) -> str:
        """What kept it from full detail, in plain words. Empty at full detail."""
        cause = _CAUSES.get(self.manifest.get("limited_by", {}).get("cause"))
        return f"{cause}." if cause else ""

    def describe_levels(self) -> str:
        parts = [f"{n} missing" if level == MISSING else f"{n} at level {level}" for level, n in self.levels.items()]
        return f"{sum(self.levels.values())} visible blocks" + "".join(f", {part}" for part in parts)

    def __repr__(self) -> str:
        request = self.request
        detail = f"{self.describe_levels()}. {self.why_coarse}".rstrip(". ")
        return f"<Frame of {request['dataset']} at timestep {request['timestep']}: {detail}>"

    def _repr_png_(self) -> bytes:
        return self.png


def saved_manifest(request: str | Json | Frame) -> Json | None:
    """The manifest, if what is to be drawn is a frame or a manifest."""
    if isinstance(request, Frame):
        return request.manifest
    return request if isinstance(request, dict) and "request" in request else None


def shorthand_of(manifest: Json) -> Json:
    return dict(manifest["request"] | manifest.get("shorthand", {}))


def _has_other_data(frame: Frame, saved: Json) -> bool:
    """Asking for another dataset or timestep is no surprise. The frames of 0.2.0 do not identify their data."""
    is_same_name = all(frame.request[key] == saved["request"][key] for key in ("dataset", "timestep"))
    return is_same_name and "data" in saved and frame.manifest.get("data") != saved["data"]


def vetted(frame: Frame, asked: str | Json | Frame) -> Frame:
    """Raises if a frame lacks the full detail that was asked for. Warns the caller's caller of holes and other data."""
    if frame.final and (saved := saved_manifest(asked)) and _has_other_data(frame, saved):
        where = f"timestep {frame.request['timestep']} of {frame.request['dataset']}"
        message = f"{where} now has other data ({frame.manifest.get('data')}) than the saved frame ({saved['data']})"
        warnings.warn(message, OtherDataWarning, stacklevel=3)
    if frame.final and frame.request.get("full_detail") and not frame.is_full_detail:
        raise NotFullDetail(frame)
    if MISSING in frame.levels:
        # Python shows equal warnings only once, and every frame with holes needs its own.
        message = f"the picture has holes: {frame.describe_levels()} (frame {zlib.crc32(frame.png):08x})"
        warnings.warn(message, MissingBlocksWarning, stacklevel=3)
    return frame
