"""What a user has set in the viewer stays while it is valid, and the panel shows what the picture has."""

from __future__ import annotations

import itertools
import json

import pytest
from selenium.webdriver import ActionChains, Keys

from browser import Browser
from harness import Cluster, Json, StartCluster, wait_for
from test_viewer_truth import load, opened


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster(holders=3)
    load(cluster, "run", [1, 10, 100])
    load(cluster, "short", [-1], low=-2)
    return cluster


def type_in(browser: Browser, field: str, text: str, key: str = Keys.ENTER) -> None:
    browser[field].send_keys(Keys.CONTROL, "a", Keys.NULL, Keys.DELETE, text, key)


def style_of(browser: Browser) -> Json:
    return dict(browser.wait_for_frame()["transfer"])


def test_a_typed_range_outlasts_every_scale_and_a_reload(browser: Browser, cluster: Cluster) -> None:
    opened(browser, cluster)
    type_in(browser, "low", "0.01", Keys.TAB)
    type_in(browser, "high", "5")
    for scale in "log", "linear", "symlog":
        browser.set("scale", scale)
        assert (style_of(browser)["scale"], style_of(browser)["range"]) == (scale, [0.01, 5])
        browser.driver.refresh()
        browser.wait_for_frame()
    type_in(browser, "low", "-1")
    browser.set("scale", "log")
    assert style_of(browser)["range"][0] > 0
    browser["layers"].send_keys(Keys.RIGHT)
    assert len(style_of(browser)["layers"]) == 1
    browser.set("scale", "linear")
    assert style_of(browser)["range"] == [-1, 5]


def test_a_drawn_curve_and_a_colormap_outlast_layers_and_auto(browser: Browser, cluster: Cluster) -> None:
    first = opened(browser, cluster)["transfer"]
    browser["layers"].send_keys(Keys.RIGHT)
    assert style_of(browser)["curve"] == []
    browser["layers"].send_keys(Keys.LEFT)
    assert style_of(browser) == first

    browser.set("colormap", "viridis")
    ActionChains(browser.driver).move_to_element_with_offset(browser["editor"], -40, -30).click().perform()
    drawn = style_of(browser)["curve"]
    assert drawn != first["curve"]
    browser["layers"].send_keys(Keys.RIGHT)
    assert len(style_of(browser)["layers"]) == 1
    browser["layers"].send_keys(Keys.LEFT)
    browser.set("time", 2)
    browser["automatic"].click()
    style = style_of(browser)
    assert (style["curve"], style["layers"], style["colormap"]) == (drawn, [], "viridis")
    assert style["range"][1] > 90


def test_the_timestep_and_the_slice_outlast_a_visit_elsewhere(browser: Browser, cluster: Cluster) -> None:
    opened(browser, cluster)
    browser.set("time", 2)
    browser.set("mode", 2)
    browser.set("depth", 3)
    browser.set("mode", "")
    for dataset, timestep in ("short", 0), ("run", 2):
        browser.set("dataset", dataset)
        request = browser.wait_for_frame()
        assert (request["dataset"], request["timestep"]) == (dataset, timestep)
    browser.set("mode", 2)
    browser.wait_for_slice("z = 3.5")


def test_no_control_keeps_a_value_that_was_refused(browser: Browser, cluster: Cluster) -> None:
    def panel() -> list[str]:
        return [browser[name].get_attribute("value") for name in ("low", "high", "scale", "limit")]

    def is_refused() -> None:
        wait_for(lambda: "did not work" in browser["problem"].text and panel() == before, "the picture's values")
        browser["retry"].click()

    opened(browser, cluster, "short")
    before = panel()
    for field, text in ("low", "7"), ("high", "-9"), ("high", ""), ("limit", "0"):
        type_in(browser, field, text)
        is_refused()
    browser.set("scale", "log")
    is_refused()

    type_in(browser, "low", "7", Keys.TAB)
    wait_for(lambda: f"the picture has {before[0]} to {before[1]}" in browser["range-note"].text, "the note")
    browser.driver.save_screenshot(str(browser.folder / "typing.png"))
    browser["limit"].click()
    is_refused()
    assert not browser["range-note"].is_displayed()


@pytest.mark.parametrize("width", [1280, 420])
def test_a_bar_has_its_numbers_apart_and_its_layers_colours(browser: Browser, cluster: Cluster, width: int) -> None:
    browser.driver.set_window_size(width, 940)
    layers = [{"value": 1e-14, "colour": [0, 1, 0]}]
    style = {"scale": "symlog", "range": [-3e-12, 3e-12], "linear_width": 1e-16, "layers": layers}
    opened(browser, cluster, f"run&transfer={json.dumps(style)}")
    wait_for(browser["colour-bar"].is_displayed, "the bar")
    assert "rgb(0, 255, 0)" in browser["colour-bar-colours"].value_of_css_property("background-image")
    for row in "colour-bar-ticks", "editor-ticks":
        boxes = browser.run("return [...arguments[0].children].map((n) => n.getBoundingClientRect())", browser[row])
        boxes.sort(key=lambda box: box["left"])
        assert len(boxes) >= 3 and all(a["right"] + 4 < b["left"] for a, b in itertools.pairwise(boxes))
