"""The viewer keeps edits, labels and messages right while the user changes datasets, layers and slices."""

from __future__ import annotations

from itertools import pairwise

import numpy as np
import pytest
from selenium.webdriver import ActionChains, Keys

import dlvr
from harness import wait_for
from reverse_proxy import Proxy

RAMP = np.linspace(0, 1, 16**3, dtype=np.float32).reshape(16, 16, 16)

# Records where the slice's last drawing put its voxels and each label, from left to right.
WATCH_SLICE = """
const pen = document.getElementById("slice").getContext("2d");
const {drawImage, fillText} = pen;
pen.drawImage = (image, x, y, width, height) => {
  const left = pen.getTransform().e;
  Object.assign(tap, {labels: [], voxels: [left, left + width]});
  drawImage.call(pen, image, x, y, width, height);
};
pen.fillText = (text, x, y) => {
  tap.labels.push({text, y, from: x, to: x + pen.measureText(text).width});
  fillText.call(pen, text, x, y);
};
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(holders=3)
    load(cluster, "dens", RAMP, 2 * RAMP)
    load(cluster, "temp", 5 * RAMP, 6 * RAMP, beside="dens")
    load(cluster, "far", RAMP, origin=[-3e21] * 3, spacing=[1.234e13] * 3)
    return cluster


def load(cluster, name, *volumes, **description):
    dlvr.Client.local(cluster.dir).upload(name, *volumes, progress=False, **description)


def opened(browser, cluster, name="dens"):
    browser.sign_in(f"{cluster.gateways[0].url}/#dataset={name}&limit_ms=30000", cluster.token)
    return browser.wait_for_frame()


def after_setting(browser, control, value):
    seq = browser.sent[-1]["seq"]
    browser.set(control, value)
    return browser.wait_for_frame(seq)


def test_replaced_colours_are_never_current(browser, cluster):
    load(cluster, "tint", RAMP, RAMP, beside="dens", units="K")
    opened(browser, cluster)
    old = after_setting(browser, "colour-by", "tint")
    link = browser.copy_link()
    cluster.run("dataset delete", "tint")
    load(cluster, "tint", 90 * RAMP, RAMP, beside="dens", units="eV")
    wait_for(lambda: "deleted and made again" in browser["problem"].text, "the notice", timeout_s=30)
    assert browser["state"].text == "Deleted" and "eV" not in browser["colour-bar"].text

    browser.driver.get("about:blank")
    browser.driver.get(link)
    browser.wait_for_state("deleted")
    assert "final" not in browser.states
    browser["retry"].click()
    assert browser.wait_for_frame()["colour_by"]["range"][1] > 50 * old["colour_by"]["range"][1]
    wait_for(lambda: "eV" in browser["colour-bar"].text, "the new unit")


def test_a_dataset_opens_without_colours_that_it_can_no_longer_have(browser, cluster):
    load(cluster, "early", RAMP, beside="dens", timesteps=2)
    load(cluster, "brief", RAMP, RAMP, beside="dens")
    opened(browser, cluster)
    for colours, spoil in (
        ("brief", lambda: cluster.run("dataset delete", "brief")),
        ("early", lambda: after_setting(browser, "time", 1)),
    ):
        after_setting(browser, "colour-by", colours)
        after_setting(browser, "dataset", "temp")
        spoil()
        back = after_setting(browser, "dataset", "dens")
        assert back["dataset"] == "dens" and "colour_by" not in back
        assert "Colour by is off" in browser["problem"].text and colours in browser["problem"].text


def test_a_grid_keeps_its_camera_box_and_time_while_another_is_shown(browser, cluster):
    opened(browser, cluster)
    browser["from-z"].click()
    browser.set("clip-x-to", 9)
    left = after_setting(browser, "time", 1)
    assert "clip" not in after_setting(browser, "dataset", "far")
    back = after_setting(browser, "dataset", "temp")
    assert all(back.get(key) == left[key] for key in ("camera", "clip", "timestep"))


def test_more_layers_leave_the_placed_ones_alone(browser, cluster):
    seq = opened(browser, cluster)["seq"]
    wait_for(lambda: "runs from" in browser["value-facts"].text, "the editor's axis")
    browser["layers"].send_keys(Keys.RIGHT)
    seq = browser.wait_for_frame(seq)["seq"]
    ActionChains(browser.driver).move_to_element_with_offset(browser["editor"], -80, -30).click().perform()
    placed = browser.wait_for_frame(seq)
    browser["layers"].send_keys(Keys.RIGHT)
    *kept, added = browser.wait_for_frame(placed["seq"])["transfer"]["layers"]
    assert kept == placed["transfer"]["layers"] and len(kept) == 2
    assert added["value"] > max(layer["value"] for layer in kept)


def test_long_coordinates_are_whole_and_apart(browser, cluster):
    opened(browser, cluster, "far")
    browser.run(WATCH_SLICE)
    browser.set("mode", 2)
    browser.wait_for_slice("z = ")
    browser["stage"].send_keys("+" * 12)
    browser.wait_for_slice("z = ")
    labels = browser.run("return tap.labels")
    assert max(len(label["text"]) for label in labels) > 12
    assert all(label["from"] >= 0 and label["to"] <= browser["stage"].size["width"] for label in labels)
    assert all(a["to"] < b["from"] for a, b in pairwise(labels) if a["y"] == b["y"])


def test_another_axis_shows_the_whole_slice_and_the_first_keeps_its_position(browser, cluster):
    opened(browser, cluster)
    browser.run(WATCH_SLICE)
    browser.set("mode", 0)
    browser.set("depth", 15)
    browser.set("mode", 2)
    browser.wait_for_slice("z = 8.5")
    left, right = browser.run("return tap.voxels")
    assert 0 < left < right < browser["stage"].size["width"]
    browser.set("mode", 0)
    browser.wait_for_slice("x = 15.5")


def test_a_refused_input_is_told_in_the_panels_words_until_the_next(browser, cluster):
    seq = opened(browser, cluster)["seq"]
    browser.set("low", 1e9)
    wait_for(lambda: "must rise" in browser["problem"].text, "the complaint")
    browser["from-x"].click()
    browser.wait_for_frame(seq)
    assert "Range must rise" in browser["problem"].text
    after_setting(browser, "low", 0.5)
    assert not browser["problem"].is_displayed()


def test_a_complaint_about_the_range_goes_with_auto(browser, cluster):
    opened(browser, cluster)
    browser.set("low", 1e9)
    wait_for(lambda: "must rise" in browser["problem"].text, "the complaint")
    browser["automatic"].click()
    wait_for(lambda: not browser["problem"].is_displayed(), "the complaint to go", timeout_s=30)


def test_a_link_that_a_remade_dataset_cannot_show_says_that_it_was_remade(browser, cluster):
    load(cluster, "shorter", RAMP, RAMP)
    opened(browser, cluster, "shorter&timestep=1")
    link = browser.copy_link()
    browser.driver.get("about:blank")
    cluster.run("dataset delete", "shorter")
    load(cluster, "shorter", RAMP)
    browser.driver.get(link)
    assert "deleted and made again" in wait_for(lambda: browser["problem"].text, "the notice")


def test_this_is_the_dataset_on_show(browser, cluster):
    opened(browser, cluster)
    browser["expression"].send_keys("this\n")
    wait_for(lambda: browser["measure-note"].text.startswith(("Exact", "Not measured")), "an answer")
    assert "4,096" in browser["measured"].text


def test_this_may_be_part_of_an_expression(browser, cluster):
    load(cluster, "run-7", 0 * RAMP + 3)
    opened(browser, cluster, "run-7")
    browser["expression"].send_keys("this * 41 - 0*this\n")
    wait_for(lambda: browser["measure-note"].text.startswith(("Exact", "Not measured")), "an answer")
    assert "123" in browser["measured"].text


def test_a_projection_keeps_zero_in_the_middle_and_answers_a_tap(browser, cluster):
    load(cluster, "flow", 4 * RAMP - 1, units="m/s")
    assert opened(browser, cluster, "flow")["transfer"]["colormap"] == "coolwarm"
    browser.set("sight-kind", "mean")
    browser["sight"].click()
    wait_for(browser["sighted-figure"].is_displayed, "the projection")
    zero = "return parseFloat([...arguments[0].children].find((tick) => tick.textContent === '0').style.left)"
    assert browser.run(zero, browser["sighted-ticks"]) == pytest.approx(50)
    box = browser["sighted-picture"].rect
    middle = {"x": box["x"] + box["width"] / 2, "y": box["y"] + box["height"] / 2}
    for kind, points in ("touchStart", [middle]), ("touchEnd", []):
        browser.driver.execute_cdp_cmd("Input.dispatchTouchEvent", {"type": kind, "touchPoints": points})
    wait_for(lambda: browser["sighted-value"].text.endswith(" m/s"), "the value")
    assert float(browser["sighted-value"].text.split()[0]) == pytest.approx(1, abs=0.1)


def test_a_positive_expression_is_not_centred_beside_a_signed_field(browser, cluster):
    load(cluster, "wind", 4 * RAMP - 1)
    assert opened(browser, cluster, "wind")["transfer"]["colormap"] == "coolwarm"
    browser["expression"].send_keys("wind * wind")
    browser["sight"].click()
    wait_for(browser["sighted-figure"].is_displayed, "the projection")
    ticks = browser.run("return [...arguments[0].children].map((tick) => tick.textContent)", browser["sighted-ticks"])
    assert ticks and all(tick[0].isdigit() for tick in ticks)


def test_the_fullest_footer_is_whole(browser, cluster):
    opened(browser, cluster)
    cut_off = """
        const texts = {state: "Current, but degraded", "holders-down": "9 of 12 holders are down",
                       age: "940 x 700 in 0.412 s, 12 s ago", rays: "470 x 350 rays", bits: "rounded to 6 of 23 bits",
                       levels: "● 1/1 12% ● 1/2 30% ● 1/4 20% ● 1/8 30% ● missing 8%"};
        for (const id in texts) document.getElementById(id).textContent = texts[id];
        const room = document.querySelector("footer").getBoundingClientRect();
        return Object.keys(texts).filter((id) => {
          const {top, bottom, right} = document.getElementById(id).getBoundingClientRect();
          return top < room.top || bottom > room.bottom || right > room.right;
        });"""
    for width in 1280, 1110, 800, 500:
        browser.driver.set_window_size(width, 940)
        assert browser.run(cut_off) == []


def test_under_a_proxys_path_no_token_is_stored(browser, cluster):
    with Proxy(cluster.gateways[0].url, "/dlvr").serving() as address:
        browser.driver.get(f"http://{address}/dlvr/healthz")
        browser.run("localStorage.setItem('dlvr-token/dlvr', 'of an older release')")
        browser.sign_in(f"http://{address}/dlvr/#dataset=dens&limit_ms=30000", cluster.token)
        browser.wait_for_frame()
        assert browser.run("return [localStorage.length, sessionStorage.length, document.cookie]") == [0, 0, ""]
        browser["sign-out"].click()
        wait_for(lambda: not browser.sent and browser["token"].is_displayed(), "a fresh page")
        browser["token"].send_keys(cluster.token + "\n")
        browser.wait_for_frame()
