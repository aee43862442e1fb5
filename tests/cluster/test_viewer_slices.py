"""The viewer's slices, and its changes between the fields of one run."""

from __future__ import annotations

import re

import numpy as np
import pytest
from matplotlib import colormaps
from selenium.webdriver import ActionChains
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin

import dlvr as python
from browser import Browser
from harness import Cluster, StartCluster, wait_for

ORIGIN, SPACING = np.array([-20.0, 100, 0]), np.array([1.0, 2, 0.5])
RAMP = np.arange(20 * 24 * 40, dtype=np.float32).reshape(20, 24, 40)  # No two voxels are alike.
RAMP[10, 2, 3] = np.nan
GRID = {"origin": ORIGIN, "spacing": SPACING, "length_units": "km", "time_units": "ms", "block": 16, "progress": False}


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster(holders=3)
    client = python.Client.local(cluster.dir)
    client.upload("density", RAMP, RAMP + 1, RAMP + 2, times=[0, 1, 2], field="density", units="g/cm³", **GRID)
    client.upload("velocity", -RAMP, -RAMP, times=[0, 2], **GRID)
    return cluster


def opened(browser: Browser, cluster: Cluster, rest: str = "dataset=density") -> Browser:
    browser.sign_in(f"{cluster.gateways[0].url}/#limit_ms=30000&{rest}", cluster.token)
    browser.wait_for_state("final")
    return browser


def probe(page: Browser, right: float, up: float) -> tuple[tuple[int, ...], str]:
    """Points so many pixels from the middle. Gives the voxel, as x, y and z, and its value's text."""
    ActionChains(page.driver, duration=0).move_to_element_with_offset(page["slice"], round(right), -round(up)).perform()
    wait_for(lambda: page["probe-value"].text not in ("", "…"), "the value")
    return tuple(map(int, page["probe-place"].text.partition("voxel ")[2].split(", "))), page["probe-value"].text


def pixels_per_length(page: Browser) -> float:
    return float(page["scale-bar-line"].rect["width"] / float(page["scale-bar-length"].text.split()[0]))


def test_a_slice_has_each_value_and_colour_where_its_scale_bar_says(browser: Browser, cluster: Cluster) -> None:
    page = opened(browser, cluster, 'dataset=density&transfer={"colormap":"viridis","range":[0,20000]}')
    middle, voxel = np.array([20, 12, 10]), np.array([31, 5, 16])
    for axis, place in (0, "x = 11.5 km"), (1, "y = 111 km"), (2, "z = 8.25 km"):
        page.set("mode", axis)
        page["reset-camera"].click()
        page.set("depth", voxel[axis])
        page.wait_for_slice(place)
        assert page["scale-bar-length"].text.endswith(" km")
        right, up = np.delete((voxel + 0.5 - middle) * SPACING * pixels_per_length(page), axis)
        assert probe(page, right, up) == (tuple(voxel), f"{RAMP[16, 5, 31]:g} g/cm³")
        assert "x = 11.5, y = 111, z = 8.25 km" in page["probe-place"].text
        script = """const [surface, right, up] = arguments;
            const [x, y] = [surface.width / 2 + right, surface.height / 2 - up];
            return [...surface.getContext('2d').getImageData(x, y, 1, 1).data]"""
        colour = [int(byte) for byte in colormaps["viridis"](RAMP[16, 5, 31] / 20000, bytes=True)]
        assert page.run(script, page["slice"], right, up) == pytest.approx(colour, abs=5)

    page.set("depth", 10)
    page.wait_for_slice("z = 5.25 km")
    scale = pixels_per_length(page)
    assert probe(page, -16.5 * scale, -19 * scale) == ((3, 2, 10), "no data")
    page.driver.save_screenshot(str(page.folder / "slice.png"))
    ActionChains(page.driver, duration=0).drag_and_drop_by_offset(page["slice"], round(4.5 * scale), 0).perform()
    page.wait_for_state("final")
    page.driver.refresh()
    page.wait_for_slice("z = 5.25 km")
    assert probe(page, 0, scale)[0] == (15, 12, 10)
    page["play"].click()
    wait_for(lambda: "timestep 2, t = 2 ms" in page["caption"].text, "the last timestep")
    page["play"].click()
    page.set("mode", "")
    assert "slice" not in page.wait_for_frame()
    assert not page["scale-bar"].is_displayed()


def test_a_wide_slice_shows_means_but_tells_exact_values(browser: Browser, cluster: Cluster) -> None:
    wide = np.arange(2051 * 2051, dtype=np.float32).reshape(1, 2051, 2051)
    python.Client.local(cluster.dir).upload("wide", wide, block=128, progress=False)
    page = opened(browser, cluster, 'dataset=wide&slice={"axis":2,"at":[1000,1000,0],"zoom":1}')
    assert page["levels"].text.startswith("Means of 2³ voxels")
    for zoomed in False, True:
        (x, y, _), text = probe(page, 40 + zoomed, -70)
        assert float(text) == wide[0, y, x]
        ActionChains(page.driver).scroll_from_origin(ScrollOrigin.from_element(page["slice"]), 0, -900).perform()
        wait_for(lambda: page["levels"].text == "Full resolution", "the finest level")
        page.wait_for_state("final")


def test_a_slice_outlives_a_stalled_gateway_but_tells_of_lost_holders(
    browser: Browser, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    python.Client.local(cluster.dir).upload("density", RAMP, **GRID)
    page = opened(browser, cluster, 'dataset=density&slice={"axis":2,"at":[0,120,5],"zoom":1}')
    cluster.gateways[0].pause()
    page.set("depth", 9)
    wait_for(lambda: "z = 4.75 km" in page["caption"].text, "the other gateway's slice", timeout_s=45)
    for holder in cluster.holders:
        holder.kill()
    page.set("depth", 0)
    page.wait_for_state("refused")
    assert re.search("The slice could not be read: .* not current", page["problem"].text)
    assert "z = 4.75 km" in page["caption"].text


def test_a_slice_that_failed_in_an_outage_can_be_tried_again(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    python.Client.local(cluster.dir).upload("density", RAMP, RAMP + 1, **GRID)
    page = opened(browser, cluster, 'dataset=density&slice={"axis":2,"at":[0,120,5],"zoom":1}')
    # The histogram's failure is held back, so that it comes after the slice's.
    page.run("""const plain = window.fetch;
        window.fetch = (url, ...rest) => String(url).includes("/histogram") && !window.released
            ? new Promise((_, fail) => { window.release = () => fail(new TypeError("down")); })
            : plain(url, ...rest);""")
    page.run("Object.defineProperty(document, 'hidden', {value: true})")  # Or it might try again by itself.
    cluster.gateways[0].kill()
    page.set("time", 1)
    page.wait_for_state("refused")
    page.run("window.released = true; window.release?.()")
    wait_for(lambda: "That did not work" in page["problem"].text, "the histogram's failure")
    assert page["retry"].text == "Try again"
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    page["retry"].click()
    page.wait_for_state("final")
    assert "timestep 1" in page["caption"].text


def test_fields_on_one_grid_share_the_view_but_not_the_colours_and_back_works(
    browser: Browser, cluster: Cluster
) -> None:
    page = opened(browser, cluster)
    page.set("colormap", "viridis")
    page.set("time", 2)
    page.set("clip-x-to", 32)
    page["from-z"].click()
    density = page.wait_for_frame()
    page.set("dataset", "velocity")
    velocity = page.wait_for_frame(density["seq"])
    assert (velocity["dataset"], velocity["timestep"]) == ("velocity", 1)
    assert (velocity["camera"], velocity["clip"]) == (density["camera"], density["clip"])
    assert velocity["transfer"]["range"][0] < 0 and velocity["transfer"]["colormap"] != "viridis"

    page["from-x"].click()
    turned = page.wait_for_frame(velocity["seq"])
    page.set("dataset", "density")
    again = page.wait_for_frame(turned["seq"])
    assert {**again, "seq": 0} == {**density, "camera": turned["camera"], "seq": 0}

    for before in turned, density:
        seq = page.sent[-1]["seq"]
        page.driver.back()
        assert {**page.wait_for_frame(seq), "seq": 0} == {**before, "seq": 0}
        assert page["dataset"].get_attribute("value") == before["dataset"]
