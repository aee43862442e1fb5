"""Edits in the viewer survive other edits, and can be undone."""

from __future__ import annotations

import base64
import io
from collections.abc import Callable
from pathlib import Path

import numpy as np
import pytest
from PIL import Image
from selenium.webdriver import ActionChains, Keys

import dlvr
from browser import Browser
from harness import Cluster, Json, StartCluster, wait_for
from test_viewer_edits import type_in
from test_viewer_truth import hold, linked, opened, release


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster(holders=3)
    cluster.run("synth", "--dataset", "run", "--shape", 32, "--timesteps", 2, "--wait", 0)
    dlvr.Client.local(cluster.dir).upload("jet", np.indices((32, 32, 32))[0], beside="run", progress=False)
    return cluster


def current(page: Browser, after_seq: int = 0) -> Json:
    request = page.wait_for_frame(after_seq)
    return {key: value for key, value in request.items() if key not in ("seq", "url", "width", "height")}


def after(page: Browser, action: Callable[..., object], *arguments: object) -> Json:
    """The view that is current after it."""
    seq = page.sent[-1]["seq"]
    action(*arguments)
    return current(page, seq)


def press(page: Browser, *keys: str) -> None:
    page.driver.switch_to.active_element.send_keys(Keys.CONTROL, *keys)


def drag(page: Browser, control: str, *shares: float) -> None:
    """Along a slider's track. After each move, it waits for the slider's value to change."""
    script = "arguments[0].scrollIntoView({block: 'center'}); return arguments[0].getBoundingClientRect()"
    box = page.run(script, page[control])

    def mouse(kind: str, share: float) -> None:
        place = {"x": box["left"] + 7 + share * (box["width"] - 14), "y": box["top"] + box["height"] / 2}
        event = {"type": kind, "button": "left", "buttons": int(kind != "mouseReleased"), "clickCount": 1}
        page.driver.execute_cdp_cmd("Input.dispatchMouseEvent", event | place)

    mouse("mousePressed", shares[0])
    for share in shares[1:]:
        before = page[control].get_attribute("value")
        mouse("mouseMoved", share)
        wait_for(lambda before=before: page[control].get_attribute("value") != before, f"{control} to follow")
        page.wait_for_frame()
    mouse("mouseReleased", shares[-1])


def test_placed_layers_outlast_their_count_and_another_scale(browser: Browser, cluster: Cluster) -> None:
    def count(layers: int) -> Json:
        script = "arguments[0].value = arguments[1]; arguments[0].dispatchEvent(new Event('input'))"
        return dict(after(browser, browser.run, script, browser["layers"], layers)["transfer"])

    assert opened(browser, cluster)["transfer"]["scale"] == "log"
    wait_for(lambda: "runs from" in browser["value-facts"].text, "the editor's axis")
    spaced = count(3)["layers"]
    for x in -60, 40:
        click = ActionChains(browser.driver).move_to_element_with_offset(browser["editor"], x, -30).click()
        five = after(browser, click.perform)["transfer"]
    placed = [layer for layer in five["layers"] if layer not in spaced]
    assert len(placed) == 2 and count(2)["layers"] == placed
    assert count(5) == five

    after(browser, browser.set, "scale", "linear")
    picture = np.asarray(Image.open(io.BytesIO(base64.b64decode(browser.pixels.split(",")[1]))).convert("RGB"))
    assert (picture.max(axis=2) > 60).mean() > 0.01
    assert "kept their places" in browser["problem"].text
    assert count(0)["layers"] == []
    after(browser, browser.set, "scale", "log")
    assert count(5)["layers"] == five["layers"]


def test_undo_and_redo_go_through_whole_actions(browser: Browser, cluster: Cluster, tmp_path: Path) -> None:
    opened(browser, cluster)
    assert not browser["undo"].is_enabled()
    views = [after(browser, browser["from-x"].click)]
    (tmp_path / "red.json").write_text('[{"RGBPoints": [0, 0, 0, 0.2, 1, 1, 0, 0]}]')
    browser["preset-file"].send_keys(str(tmp_path / "red.json"))
    wait_for(lambda: browser.sent[-1]["transfer"]["colormap"].startswith("#"), "the preset")
    views.append(current(browser))
    views.append(after(browser, browser["reversed"].click))
    assert views[-1]["transfer"]["colormap"] == "#000033 #ff0000_r"

    browser["measure"].click()
    wait_for(lambda: browser["measure-note"].text.startswith("Exact"), "the numbers")
    views.append(after(browser, drag, browser, "clip-x-from", 0, 0.25, 0.5, 1))
    views.append(after(browser, drag, browser, "clip-x-from", 31 / 32, 0.25))
    assert [view["clip"]["min"][0] for view in views[-2:]] == [31, 8]
    views.append(after(browser, browser.set, "dataset", "jet"))
    views.append(after(browser, type_in, browser, "limit", "40"))
    # This press adds a point, and then takes the focus from that field.
    point = ActionChains(browser.driver).move_to_element_with_offset(browser["editor"], -40, -40).click_and_hold()
    wait_for(lambda: "runs from" in browser["value-facts"].text, "the editor's axis")
    views.append(after(browser, point.move_by_offset(5, 10).release().perform))

    for view in views[-2::-1]:
        assert after(browser, press, browser, "z") == view
    assert after(browser, browser["redo"].click) == views[1]
    assert after(browser, press, browser, "y") == views[2]
    assert after(browser, press, browser, Keys.SHIFT, "z") == views[3]

    # An edit that a gateway has yet to complete is the one that is undone.
    hold(browser, "resolve")
    browser["reset-style"].click()
    browser["undo"].click()
    assert after(browser, release, browser) == views[3]

    browser.run("tap.changes = {width: 0}")
    browser["from-z"].click()
    browser.wait_for_state("refused")
    assert browser["retry"].text == "Undo"
    wait_for(lambda: linked(browser.driver.current_url, "camera") == views[3]["camera"], "a link that opens")
    browser.run("tap.changes = {}")
    assert after(browser, browser["retry"].click) == views[3]


def test_a_second_field_is_named_in_its_bar_and_in_errors_and_takes_a_range(browser: Browser, cluster: Cluster) -> None:
    def measured(expression: str) -> str:
        type_in(browser, "expression", expression)
        wait_for(lambda: browser["measure-note"].text.startswith(("Exact", "Not")), "an answer")
        return str(browser["measured"].text or browser["measure-note"].text)

    opened(browser, cluster)
    automatic = after(browser, browser.set, "colour-by", "jet")["colour_by"]
    wait_for(lambda: browser["colour-bar-title"].text == "jet", "its bar")
    after(browser, browser.set, "colour-high", 500)
    assert after(browser, browser.set, "colour-low", 100)["colour_by"]["range"] == [100, 500]
    wait_for(lambda: "300" in browser["colour-bar-ticks"].text, "the new range's bar")
    assert after(browser, browser["colour-automatic"].click)["colour_by"] == automatic

    after(browser, browser.set, "colour-by", "")
    after(browser, browser.set, "time", 1)
    assert "Mean\n-" in measured("-this")
    assert 'in the expression "`run` +", at character 8' in measured("this +")
    assert 'the dataset "jet" has no timestep 1' in measured("this * jet")
