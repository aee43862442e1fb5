"""What the viewer says and does when holders, gateways or a gateway's way to the catalog fail."""

from __future__ import annotations

import time

import numpy as np
import pytest

import dlvr
from catalog_link import catalog_link
from harness import pause_together, wait_for

RAMP = np.linspace(0, 1, 16**3, dtype=np.float32).reshape(16, 16, 16)


def opened(browser, cluster, limit_ms=30_000):
    browser.sign_in(f"{cluster.gateways[0].url}/#dataset=run&limit_ms={limit_ms}", cluster.token)
    return browser.wait_for_frame()


def test_an_idle_page_is_not_current_while_no_gateway_answers(browser, start_cluster):
    cluster = start_cluster(holders=3, gateways=1)
    dlvr.Client.local(cluster.dir).upload("run", RAMP, progress=False)
    opened(browser, cluster)
    pause_together(cluster.gateways)
    try:
        browser.wait_for_state("unconnected")
        assert "No gateway answers" in browser["problem"].text
    finally:
        cluster.gateways[0].resume()
    browser.wait_for_state("final")
    assert not browser["problem"].is_displayed()


@pytest.mark.timed
def test_a_picture_that_never_tried_the_dead_holders_is_degraded(browser, start_cluster):
    """Every holder has level 3, and the survivors are too slow for any other."""
    settings = "--set", "repair_grace_s=600", "--set", "region_copies=0,0,12"
    cluster = start_cluster("--slowdown", "100:100", *settings, holders=12, gateways=1)
    cluster.run("synth", "--dataset", "run", "--shape", 64, "--block", 16)
    for holder in cluster.holders[3:]:
        holder.kill()
    opened(browser, cluster, limit_ms=1000)
    browser["save"].click()
    saved = dlvr.Frame.load(browser.download("*.png"))
    assert saved.manifest["limited_by"] == {"cause": "failed_holders"}
    assert "final" not in browser.states and "have failed" in browser["why"].text


def slow_cluster(start_cluster):
    """Every holder has level 3, and even all of them are too slow for full detail."""
    settings = "--set", "repair_grace_s=600", "--set", "region_copies=0,0,12"
    cluster = start_cluster("--slowdown", "100:100", *settings, holders=12, gateways=1)
    cluster.run("synth", "--dataset", "run", "--shape", 128, "--block", 32)
    return cluster


@pytest.mark.timed
@pytest.mark.parametrize("frozen", [4, 9])
def test_a_picture_that_frozen_holders_left_coarse_is_degraded_at_once(browser, start_cluster, frozen):
    cluster = slow_cluster(start_cluster)
    browser.driver.execute_cdp_cmd("Network.enable", {})
    browser.driver.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/v1/status", "*/v1/frames"]})
    opened(browser, cluster, limit_ms=2000)
    pause_together(cluster.holders[:frozen])
    time.sleep(0.5)  # A shorter silence may be a hiccup. They count as failed only after 2 s.
    browser.run("tap.states = []; tap.changes = {limit_ms: 500}; arguments[0].click()", browser["from-x"])
    wait_for(lambda: set(browser.states) - {"waiting", "preview"}, "the frame's end")
    assert "final" not in browser.states and "limit" not in browser["why"].text


@pytest.mark.timed
def test_a_coarse_picture_is_degraded_while_failures_keep_it_so(browser, start_cluster):
    cluster = slow_cluster(start_cluster)
    browser.driver.execute_cdp_cmd("Network.enable", {})
    browser.driver.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/v1/frames"]})  # So that it stays coarse.
    opened(browser, cluster, limit_ms=2000)
    pause_together(cluster.holders[:4])
    wait_for(lambda: "4 of 12" in browser["holders-down"].text, "the holders to fail")
    assert browser.states[-1] == "degraded" and "have failed" in browser["why"].text
    for holder in cluster.holders[:4]:
        holder.resume()
    browser.wait_for_state("final")


def test_a_frame_comes_from_another_gateway_if_the_first_lacks_the_catalog(browser, start_cluster):
    cluster = start_cluster(holders=3, gateways=2)
    cut, other = cluster.gateways
    assert cluster.call("PUT", "/v1/datasets/run", {"shape": [16] * 3, "block": 16, "timesteps": 2}).status == 200

    def save(timestep):
        path = f"/v1/datasets/run/timesteps/{timestep}/blocks/0"
        assert cluster.call("PUT", path, RAMP.tobytes(), gateway=1).status == 200

    with catalog_link(cluster, cut) as flows:
        save(0)
        first = opened(browser, cluster)
        assert cut.url.removeprefix("http") in first["url"]
        # The page makes no more calls of its own, so only its stream can find the gateway wanting.
        browser.run("Object.defineProperty(document, 'hidden', {value: true}); tap.changes = {timestep: 1}")
        flows.clear()
        save(1)
        browser["from-x"].click()
        assert other.url.removeprefix("http") in browser.wait_for_frame(first["seq"])["url"]
        assert "refused" not in browser.states
