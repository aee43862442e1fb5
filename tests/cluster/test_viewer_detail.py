"""What the viewer says of bits and parts. The manifests are forged, since a scheduler cannot be told what to choose."""

from __future__ import annotations

import numpy as np
import pytest

import dlvr as python
from browser import Browser
from harness import Cluster, StartCluster, manifest_of, wait_for, with_manifest

VIEW = 'camera={"azimuth_deg":-90,"elevation_deg":90,"lens":"orthographic"}'

# Holds back the frames that the page posts.
GATE = """
const [plain, opened] = [window.fetch, new Promise((resolve) => (tap.openGate = resolve))];
window.fetch = async (url, options) => {
  if (String(url).endsWith("/v1/frames")) await opened;
  return plain(url, options);
};
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster(holders=3)
    python.Client.local(cluster.dir).upload("cube", np.indices((32, 32, 32)).sum(axis=0), block=32, progress=False)
    return cluster


def show(page: Browser, cluster: Cluster, **forged: object) -> None:
    """Answers the page's next request with a frame whose manifest has these changes."""
    page.sign_in(f"{cluster.gateways[0].url}/#dataset=cube&limit_ms=60000&{VIEW}", cluster.token)
    first = page.wait_for_frame()
    assert (page["bits"].text, page["levels"].text, page["save"].text) == ("every bit", "full 100%", "Save PNG")
    page.run("tap.keeping = true")
    page["show-box"].click()
    page["from-z"].click()
    request = wait_for(lambda: page.sent[-1]["seq"] > first["seq"] and page.sent[-1], "the next request")
    seq, _ = request.pop("seq"), request.pop("url")
    png = cluster.call("POST", "/v1/frames", request | {"full_detail": True}).body
    forgery = with_manifest(png, manifest_of(png) | {"seq": seq} | forged)
    page.run("tap.socket.onmessage({data: Uint8Array.from(arguments[0]).buffer})", list(forgery))
    # A degraded one may be asked for again at any moment. Its labels stay, since no other frame gets through.
    wait_for(lambda: page["picture"].get_attribute("data-seq") == str(seq), "the forged frame")


def test_a_rounded_frame_is_not_called_full_and_is_improved(browser: Browser, cluster: Cluster) -> None:
    browser.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": GATE})
    show(browser, cluster, bits=6, limited_by={"cause": "disk"})
    assert (browser["bits"].text, browser["levels"].text) == ("rounded to 6 of 23 bits", "1/1 100%")
    browser["save"].click()
    assert python.Frame.load(browser.download("cube-t0-rounded.png")).bits == 6
    browser.run("tap.openGate()")
    wait_for(lambda: (browser["bits"].text, browser["levels"].text) == ("every bit", "full 100%"), "full detail")


def test_a_missing_part_is_marked_where_it_lies(browser: Browser, cluster: Cluster) -> None:
    blocks = {"id": [0] * 4, "part": [4, 5, 6, 7], "score": [1] * 4, "level": [0, -1, 0, 0]}
    show(browser, cluster, blocks=blocks)
    assert "1 of 4 visible blocks and parts could not be drawn" in browser["missing"].text
    script = """const [surface] = arguments, pen = surface.getContext("2d");
        const isMarked = (x, y) => pen.getImageData(surface.width / 2 + x, surface.height / 2 + y, 1, 1).data[3] > 0;
        return [isMarked(50, 50), isMarked(-50, 50), isMarked(50, -50), isMarked(-50, -50)]"""
    assert browser.run(script, browser["overlay"]) == [True, False, False, False]


def test_a_degraded_picture_is_drawn_again_if_no_holder_is_down(browser: Browser, cluster: Cluster) -> None:
    show(browser, cluster, limited_by={"cause": "failed_holders"})
    assert "degraded" in browser.states
    browser.run("tap.keeping = false; tap.kept.forEach((handOn) => handOn())")
    browser.wait_for_state("final")


@pytest.mark.parametrize(("named", "harmed"), [({"parts": [5]}, 1), ({"parts": [-1]}, 2), ({}, 2)])
def test_a_failure_harms_only_the_parts_that_it_names(browser: Browser, cluster: Cluster, named, harmed) -> None:
    blocks = {"id": [0] * 3, "part": [4, 5, 6], "score": [1] * 3, "level": [0, 2, 2]}
    event = {"kind": "failure", "holder": "h0", "level": 0, "blocks": [0], "sent_ms": 1, "ended_ms": 2}
    show(browser, cluster, blocks=blocks, events=[event | named])
    assert f"{harmed} of 3 visible blocks and parts are coarser" in browser["coarse"].text
