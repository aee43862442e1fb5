"""Errors and requests, with no cluster behind them."""

import io
import json
import pickle
import zlib

from PIL import Image, PngImagePlugin

import dlvr
from dlvr.race import complete_request


def test_a_refusal_can_be_sent_from_a_worker_process():
    refusal = dlvr.Refused({"reason": "no_time", "message": "try more", "retry_limit_ms": 900}, 503)
    copy = pickle.loads(pickle.dumps(refusal))
    assert (str(copy), copy.reason, copy.retry_limit_ms, copy.status) == ("try more", "no_time", 900, 503)


def test_so_can_a_frame_that_lacks_detail():
    blocks = {"id": [0], "score": [1], "level": [2]}
    manifest = {"request": {"width": 1, "height": 1}, "final": True, "blocks": blocks, "events": []}
    (chunks := PngImagePlugin.PngInfo()).add(b"maNF", zlib.compress(json.dumps(manifest).encode()))
    Image.new("RGB", (1, 1)).save(png := io.BytesIO(), "png", pnginfo=chunks)
    error = dlvr.NotFullDetail(dlvr.Frame(png.getvalue()))
    copy = pickle.loads(pickle.dumps(error))
    assert (str(copy), copy.frame.manifest) == (str(error), manifest)


def test_full_detail_in_a_request_has_the_longest_limit_unless_it_states_one():
    request = {"dataset": "d", "full_detail": True}
    assert complete_request(request, {})["limit_ms"] == 600_000
    assert complete_request(request | {"limit_ms": 500}, {})["limit_ms"] == 500
