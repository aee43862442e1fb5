"""The viewer on a refined mesh of 22 tiers, with a peak whose cells are a ten-millionth of the domain."""

from __future__ import annotations

import json

import numpy as np
import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin

import dlvr as python
from browser import Browser
from harness import Cluster, StartCluster, wait_for

FINEST, SIDE, ORIGIN = 21, 32, np.array([1000.0, -16, -16])
CELL = 2.0**-FINEST
PEAK = (np.floor(np.array([17.3, 14.9, 16.6]) / CELL) + 0.5) * CELL  # From the origin, at a finest cell's centre.
RADIUS = 6 * CELL  # Of a ball around it.


def density(distance):
    return np.float32(np.where(distance < RADIUS, 100, 1) / (distance + CELL))


def leaf_values(tree, leaf):
    z, y, x = (np.mgrid[tree.voxels(leaf)] + 0.5) / 2.0 ** tree.tiers[leaf]
    return density(np.sqrt((x - PEAK[0]) ** 2 + (y - PEAK[1]) ** 2 + (z - PEAK[2]) ** 2))


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    def nested_to(finest):
        def is_split(tier, places):
            return (np.abs(places + 0.5 - PEAK * 2**tier / 16) < 0.8).all(axis=1) & (tier < finest)

        tree = python.Tree((SIDE,) * 3, 16, is_split)
        return python.from_leaves(tree, lambda leaf: leaf_values(tree, leaf), origin=ORIGIN, length_units="km")

    cluster = start_module_cluster(holders=3)
    python.Client.local(cluster.dir).upload("star", nested_to(FINEST), nested_to(2), progress=False)
    return cluster


def opened(browser: Browser, cluster: Cluster, **view: object) -> Browser:
    rest = "".join(f"&{key}={json.dumps(value)}" for key, value in view.items())
    browser.sign_in(f"{cluster.gateways[0].url}/#dataset=star&limit_ms=30000{rest}", cluster.token)
    browser.wait_for_state("final")
    wait_for(lambda: f"{FINEST + 1} tiers" in browser["dataset-facts"].text, "the tree")
    return browser


def pixels_per_km(page: Browser) -> float:
    length, unit = page["scale-bar-length"].text.split()[:2]
    assert unit == "km"
    return float(page["scale-bar-line"].rect["width"] / float(length))


def middle_row(page: Browser, canvas: str) -> np.ndarray:
    """RGBA, with a pixel for each of the screen's."""
    script = """const [surface] = arguments, pen = new OffscreenCanvas(surface.clientWidth, 1).getContext("2d");
        pen.drawImage(surface, 0, surface.height >> 1, surface.width, 1, 0, 0, surface.clientWidth, 1);
        return [...pen.getImageData(0, 0, surface.clientWidth, 1).data]"""
    return np.reshape(page.run(script, page[canvas]), (-1, 4))


def test_it_goes_to_the_peak_and_the_scale_bar_measures_what_is_there(browser: Browser, cluster: Cluster) -> None:
    page = opened(browser, cluster)
    whole = page.wait_for_frame()
    assert "at the focus" in page["scale-bar-length"].text
    page["to-peak"].click()
    wait_for(lambda: page.sent[-1]["transfer"]["unit_length"] < 100 * CELL, "fitted colours")
    close = page.wait_for_frame(whole["seq"])
    assert close["camera"]["focus"] == (ORIGIN + PEAK).tolist()
    assert len(np.unique(middle_row(page, "picture"), axis=0)) > 20
    page.driver.save_screenshot(str(page.folder / "peak.png"))

    page.set("surfaces", "above")
    page.set("surface-values", 5 / CELL)
    wait_for(lambda: page.sent[-1].get("surfaces", [{}])[0].get("value") == 5 / CELL, "the ball's surface")
    page.wait_for_frame(close["seq"])
    ball = np.flatnonzero(middle_row(page, "picture")[:, :3].any(axis=1))
    assert len(ball) / pixels_per_km(page) == pytest.approx(2 * RADIUS, rel=0.1)
    assert ball.mean() == pytest.approx(page["stage"].rect["width"] / 2, abs=3)

    page.set("cut", "plane")
    wait_for(lambda: "cut" in page.sent[-1], "the cut")
    assert page.sent[-1]["cut"]["planes"][0]["point"] == close["camera"]["focus"]

    link = page.copy_link()
    ActionChains(page.driver).scroll_from_origin(ScrollOrigin.from_element(page["overlay"]), 0, -300).perform()
    wait_for(lambda: page.sent[-1]["camera"]["zoom"] > 1.5 * close["camera"]["zoom"], "a closer view")
    page.wait_for_state("final")
    page.driver.get(link)
    wait_for(lambda: page.sent[-1]["camera"] == close["camera"], "the link's view")
    page.set("mode", 2)
    page.wait_for_slice(f"z = {ORIGIN[2] + PEAK[2]:.6f}"[:-1])
    assert page["levels"].text == "Full resolution"


def test_it_shows_where_the_mesh_of_the_timestep_on_show_is_fine(browser: Browser, cluster: Cluster) -> None:
    def tints():
        return len(np.unique(middle_row(page, "overlay"), axis=0))

    page = opened(browser, cluster, camera={"focus": (ORIGIN + PEAK).tolist(), "zoom": 30, "lens": "orthographic"})
    page["show-box"].click()
    assert tints() == 1
    page["show-mesh"].click()
    assert tints() >= 6
    assert page["tiers"].text.splitlines()[-1].endswith("with cells of 4.77e-7 km")
    page.driver.save_screenshot(str(page.folder / "mesh.png"))
    page.set("time", 1)
    wait_for(lambda: "3 tiers" in page["dataset-facts"].text and tints() <= 2, "the coarser mesh")
    assert len(page["tiers"].text.splitlines()) == 3


def test_a_slice_has_each_leafs_own_value_where_its_scale_bar_says(browser: Browser, cluster: Cluster) -> None:
    def probe(right):
        ActionChains(page.driver, duration=0).move_to_element_with_offset(page["slice"], round(right), 0).perform()
        wait_for(lambda: page["probe-value"].text not in ("", "…"), "the value")
        voxel, tier = page["probe-place"].text.partition("voxel ")[2].split(" of tier ")
        centre = (np.array(voxel.split(", "), int) + 0.5) / 2 ** int(tier)
        assert np.float32(page["probe-value"].text) == density(np.linalg.norm(centre - PEAK))
        return centre, int(tier)

    page = opened(browser, cluster, slice={"axis": 2, "at": (ORIGIN + PEAK).tolist(), "zoom": 1})
    assert "zoom in for more detail" in page["levels"].text
    assert probe(-10 * pixels_per_km(page))[1] <= 2
    page["to-peak"].click()
    wait_for(lambda: page["levels"].text == "Full resolution" and page.states[-1] == "final", "the finest cells")
    centre, tier = probe(4 * CELL * pixels_per_km(page))
    assert (centre.tolist(), tier) == ((PEAK + np.array([4 * CELL, 0, 0])).tolist(), FINEST)
    assert probe(-60 * CELL * pixels_per_km(page))[1] < FINEST

    wait_for(lambda: float(page["high"].get_attribute("value")) < 50 / CELL and page.states[-1] == "final", "colours")
    row = middle_row(page, "slice").astype(int)
    edges = np.sort(np.argsort(np.abs(np.diff(row[200:-200, :3], axis=0)).sum(axis=1))[-2:]) + 201 - len(row) / 2
    assert edges / pixels_per_km(page) / CELL == pytest.approx([-5.5, 5.5], abs=0.3)
    page["show-mesh"].click()
    assert (middle_row(page, "slice") != row).any()
    page.driver.save_screenshot(str(page.folder / "slice.png"))
