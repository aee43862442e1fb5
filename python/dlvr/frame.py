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

from .errors import DlvrError, MissingBlocksWarning, NotFullDetail

Json = dict[str, Any]

MISSING = -1
_SIGNATURE = b"\x89PNG\r\n\x1a\n"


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
        Path(path).write_bytes(self.png)

    @cached_property
    def image(self) -> npt.NDArray[np.uint8]:
        """RGB, of shape (height, width, 3), row 0 on top."""
        return np.array(Image.open(io.BytesIO(self.png)))

    @property
    def request(self) -> Json:
        """The request as the gateway understood it, written out in full."""
        return dict(self.manifest["request"])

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

    def describe_levels(self) -> str:
        parts = [f"{n} missing" if level == MISSING else f"{n} at level {level}" for level, n in self.levels.items()]
        return f"{sum(self.levels.values())} visible blocks" + "".join(f", {part}" for part in parts)

    def __repr__(self) -> str:
        request = self.request
        return f"<Frame of {request['dataset']} at timestep {request['timestep']}: {self.describe_levels()}>"

    def _repr_png_(self) -> bytes:
        return self.png


def vetted(frame: Frame) -> Frame:
    """Raises if a frame lacks the full detail that was asked for, and warns the caller's caller of holes."""
    if frame.final and frame.request.get("full_detail") and not frame.is_full_detail:
        raise NotFullDetail(frame)
    if MISSING in frame.levels:
        # Python shows equal warnings only once, and every frame with holes needs its own.
        message = f"the picture has holes: {frame.describe_levels()} (frame {zlib.crc32(frame.png):08x})"
        warnings.warn(message, MissingBlocksWarning, stacklevel=3)
    return frame
