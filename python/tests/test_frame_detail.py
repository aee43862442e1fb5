"""What a frame says of its bits and parts."""

import io
import json
import struct
import zlib

import pytest
from PIL import Image

import dlvr
from dlvr.frame import vetted
from dlvr.race import complete_request

REQUEST = {
    "dataset": "d",
    "timestep": 0,
    "limit_ms": 2000,
    "width": 64,
    "height": 64,
    "background": [0, 0, 0],
    "camera": {"position": [0, 0, 1], "target": [0, 0, 0], "ortho_height": 8},
    "transfer": {"scale": "linear", "points": [[0, 0, 0, 0, 0], [1, 1, 1, 1, 1]]},
}


def frame_with(**manifest):
    manifest = {"request": REQUEST, "final": True, "blocks": {"id": [0], "level": [0]}} | manifest
    Image.new("RGB", (64, 64)).save(file := io.BytesIO(), "PNG")
    chunk = b"maNF" + zlib.compress(json.dumps(manifest).encode())
    chunk = struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk))
    return dlvr.Frame(file.getvalue()[:-12] + chunk + file.getvalue()[-12:])


def test_a_rounded_frame_is_never_full_detail():
    exact, rounded = frame_with(), frame_with(bits=22, request=REQUEST | {"full_detail": True})
    assert (exact.bits, exact.is_full_detail, rounded.bits, rounded.is_full_detail) == (None, True, 22, False)
    assert "every bit" in repr(exact)
    with pytest.raises(dlvr.NotFullDetail, match="rounded to 22 of 23 bits"):
        vetted(rounded, "d")


def test_a_figure_says_that_its_voxels_are_rounded():
    def notes(frame):
        figure = dlvr.figure(frame, {"name": "d"}, time=False, scale_bar=False)
        return [text.get_text() for text in figure.axes[0].texts]

    assert notes(frame_with()) == []
    assert notes(frame_with(bits=6)) == ["voxels rounded to 6 of 23 bits"]


def test_drawing_again_keeps_every_bit():
    assert complete_request(frame_with(request=REQUEST | {"every_bit": True}), {})["every_bit"]


def test_parts_count_by_themselves_and_a_block_is_missing_once():
    frame = frame_with(blocks={"id": [4, 4, 9, 4], "part": [0, 7, -1, 2], "level": [0, -1, 2, -1]})
    assert (frame.levels, frame.parts, frame.missing_blocks) == ({-1: 2, 0: 1, 2: 1}, 3, [4])
    assert frame.describe_levels() == "4 visible blocks and parts, 2 missing, 1 at level 0, 1 at level 2"
