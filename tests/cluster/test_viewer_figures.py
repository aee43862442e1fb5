"""The viewer's surfaces, cuts and transparency, in real Chromium."""

from __future__ import annotations

import pytest

from browser import Browser
from dlvr.frame import Frame
from harness import Cluster, Json, StartCluster, wait_for


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster()
    grid = "--shape", 64, "--block", 16, "--wait", 0
    cluster.run("synth", "--dataset", "nova", *grid, "--field", "density")
    cluster.run("synth", "--dataset", "jet", "--kind", "jet", *grid, "--field", "speed", "--beside", "nova")
    return cluster


@pytest.fixture
def page(browser: Browser, cluster: Cluster) -> Browser:
    browser.sign_in(f"{cluster.gateways[0].url}/#dataset=nova&limit_ms=30000", cluster.token)
    browser.wait_for_frame()
    return browser


def after_setting(page: Browser, control: str, value: object) -> Json:
    seq = page.wait_for_frame()["seq"]
    page.set(control, value)
    return page.wait_for_frame(seq)


def test_a_solid_with_an_octant_cut_away_is_saved_transparent_and_linked(page: Browser) -> None:
    assert after_setting(page, "surfaces", "above")["surfaces"][0]["fill"] == "above"
    assert [surface["value"] for surface in after_setting(page, "surface-values", "0.02, 1e1")["surfaces"]] == [
        0.02,
        10,
    ]
    assert after_setting(page, "cut", "octant")["cut"] == {"octant": [1, -1, 1], "centre": [32, 32, 32]}
    page["transparent"].click()
    asked = after_setting(page, "cut-place", 0.25)
    assert asked["cut"]["centre"] == [40, 24, 40]
    page["save"].click()
    saved = Frame.load(page.download("*.png"))
    assert saved.request["cut"] == {"box": {"min": [40, 0, 40], "max": [64, 24, 64]}}
    assert (saved.image[0, 0, 3], saved.image[..., 3].max()) == (0, 255)

    link = page.copy_link()
    page.driver.get("about:blank")
    page.driver.get(link)
    again = page.wait_for_frame()
    assert all(again[key] == asked[key] for key in ("cut", "surfaces", "transparent"))
    shown = [page[control].get_attribute("value") for control in ("surfaces", "surface-values", "cut", "cut-place")]
    assert shown == ["above", "0.02, 10", "octant", "0.25"]


def test_another_field_keeps_the_cut_but_not_the_surfaces(page: Browser) -> None:
    page["from-z"].click()
    cut = after_setting(page, "cut", "plane")["cut"]
    assert cut == {"planes": [{"point": [32, 32, 32], "normal": [0, 0, 1]}]}
    surfaces = after_setting(page, "surfaces", "none")["surfaces"]
    other = after_setting(page, "dataset", "jet")
    assert (other["cut"], other.get("surfaces")) == (cut, None)
    assert after_setting(page, "dataset", "nova")["surfaces"] == surfaces
    page.set("surface-values", "the shock")
    wait_for(lambda: "surfaces need numbers" in page["problem-text"].text, "the complaint")
    assert float(page["surface-values"].get_attribute("value")) == surfaces[0]["value"]


def test_a_second_field_gets_the_colours_and_the_colour_bar(page: Browser) -> None:
    plain = page.pixels
    assert after_setting(page, "colour-by", "jet")["colour_by"]["dataset"] == "jet"
    assert after_setting(page, "colour-map", "plasma")["colour_by"]["colormap"] == "plasma"
    assert page.pixels != plain
    wait_for(lambda: page["colour-bar-title"].text == "speed", "its colour bar")
    assert "colour_by" not in after_setting(page, "colour-by", "")
    wait_for(lambda: page["colour-bar-title"].text == "density", "the first field's colour bar")
