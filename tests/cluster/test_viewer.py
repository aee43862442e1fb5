"""The viewer, in real Chromium against a real cluster. Each test leaves a screenshot in its temporary folder."""

from __future__ import annotations

import io
from collections.abc import Callable

import numpy as np
import pytest
from PIL import Image
from selenium.webdriver import ActionChains, Keys
from selenium.webdriver.common.actions.wheel_input import ScrollOrigin
from selenium.webdriver.common.by import By

from browser import Browser
from dlvr.frame import _CAUSES, Frame
from harness import Cluster, Json, StartCluster, manifest_of, wait_for

HTML = '<img src=x id=injected onerror="document.title=1">'


def with_nova(cluster: Cluster) -> Cluster:
    shape = ("--shape", 64, "--block", 16, "--timesteps", 3, "--wait", 0)
    cluster.run("synth", "--dataset", "nova", *shape, "--field", "density", "--units", "g/cm³", "--times", "0,0.5,1")
    return cluster


def link(cluster: Cluster, dataset: str = "nova", limit_ms: int = 30_000) -> str:
    return f"{cluster.gateways[0].url}/#dataset={dataset}&limit_ms={limit_ms}"


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return with_nova(start_module_cluster(gateways=2))


@pytest.fixture
def page(browser: Browser, cluster: Cluster) -> Browser:
    browser.sign_in(link(cluster), cluster.token)
    browser.wait_for_frame()
    return browser


def test_a_wrong_token_is_turned_away_and_the_right_one_shows_a_picture(browser: Browser, cluster: Cluster) -> None:
    browser.sign_in(cluster.gateways[0].url, "wrong")
    wait_for(lambda: "does not know" in browser["sign-in-problem"].text, "the refusal")
    browser.sign_in(link(cluster), cluster.token)
    browser.wait_for_frame()
    wait_for(lambda: browser["colour-bar-title"].text == "density (g/cm³)", "the colour bar")
    assert "%" in browser["levels"].text
    fetched = browser.run("return performance.getEntriesByType('resource').map((entry) => entry.name)")
    assert all(url.startswith(cluster.gateways[0].url) for url in fetched)


def test_a_drag_over_the_pole_asks_for_small_pictures_and_then_a_whole_one(page: Browser) -> None:
    before, pixels = page.wait_for_frame(), page.pixels
    drag = ActionChains(page.driver, duration=30).click_and_hold(page["overlay"])
    for _ in range(12):
        drag.move_by_offset(5, 28)
    drag.release().perform()
    after = page.wait_for_frame(before["seq"])
    assert any(request["width"] < before["width"] for request in page.sent if request["seq"] > before["seq"])
    assert after["width"] == before["width"]
    assert after["camera"]["elevation_deg"] > 90
    assert page.pixels != pixels


def test_an_old_frame_that_comes_last_is_not_shown(page: Browser) -> None:
    opening = page.wait_for_frame()
    page.set("limit", 60)  # So that the old frame is not dropped merely for being late.
    first = page.wait_for_frame(opening["seq"])
    page.run("tap.keeping = true")
    page.set("time", 1)
    wait_for(lambda: page.run("return tap.kept.length"), "a frame to keep back")
    assert page["state"].get_attribute("data-state") == "waiting"
    page.run("tap.keeping = false")
    page.set("time", 2)
    newest, pixels = page.wait_for_frame(first["seq"] + 1), page.pixels

    # The page takes messages in order, so once it shows the next request's refusal it has dealt with the old frames.
    page.run("tap.kept.forEach((handOn) => handOn())")
    page.run("tap.changes = {width: 0}")
    page["from-x"].click()
    page.wait_for_state("refused")
    assert page["picture"].get_attribute("data-seq") == str(newest["seq"])
    assert page.pixels == pixels
    assert "timestep 2, t = 1" in page["caption"].text


def test_a_late_frame_is_reported_and_never_shown(page: Browser) -> None:
    shown = page.wait_for_frame()
    page.run("tap.keeping = true")
    page.set("limit", 3)
    page.wait_for_state("late")
    assert "No finished picture came within 3 s" in page["problem"].text
    assert page.run("tap.kept.forEach((handOn) => handOn()); return tap.kept.length") > 0
    page.driver.execute_async_script("setTimeout(arguments[0], 500)")
    assert page["picture"].get_attribute("data-seq") == str(shown["seq"])
    assert "outdated" in page["stage"].get_attribute("class")


def test_a_refusal_is_told_in_plain_words_and_offers_a_limit(browser: Browser, start_cluster: StartCluster) -> None:
    # No answer from another group can be in time. The gateway's neighbour might have a copy of every block.
    cluster = with_nova(start_cluster("--rtt-ms", 300, "--set", "region_copies=0,0,0", holders=6, groups=6))
    cluster.holders[0].kill()
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_holders_ready"] == 5, "only distant holders")
    browser.sign_in(link(cluster, limit_ms=100), cluster.token)
    browser.wait_for_state("refused")
    assert "too busy to draw even a coarse picture in 0.1 s" in browser["problem"].text
    browser["retry"].click()
    wait_for(lambda: browser.sent[-1]["limit_ms"] > 100, "a request with the longer limit")


@pytest.mark.timed
def test_missing_blocks_cannot_be_missed(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = with_nova(start_cluster("--set", "repair_grace_s=600", "--set", "region_copies=0,0,0", holders=9))
    browser.sign_in(link(cluster, limit_ms=5000), cluster.token)
    whole = browser.wait_for_frame()
    assert not browser["missing"].is_displayed()
    for home in cluster.call("GET", "/v1/datasets/nova/timesteps/0/blocks/21/holders").json():
        cluster.node(home["holder"]).kill()
    browser["from-x"].click()
    browser.wait_for_frame(whole["seq"])
    assert "not physical" in browser["missing"].text
    assert "missing" in browser["levels"].text
    browser.driver.save_screenshot(str(browser.folder / "missing.png"))

    browser["show-cluster"].click()
    wait_for(lambda: len(browser.driver.find_elements(By.CSS_SELECTOR, "#holders .down")) == 3, "three holders down")
    assert "6 of 9" in browser["cluster-cards"].text


@pytest.mark.parametrize("killed", [True, False], ids=["killed", "stalled"])
def test_a_frame_outlives_its_gateway(browser: Browser, start_cluster: StartCluster, killed: bool) -> None:
    cluster = with_nova(start_cluster(gateways=2))
    browser.sign_in(link(cluster), cluster.token)
    before = browser.wait_for_frame()
    cluster.gateways[0].pause()
    browser["from-z"].click()
    wait_for(lambda: browser.sent[-1]["seq"] > before["seq"], "the request")
    if killed:
        cluster.gateways[0].kill()
    after = browser.wait_for_frame(before["seq"])
    assert cluster.gateways[1].url.removeprefix("http") in after["url"]
    assert after["limit_ms"] < 30_000
    assert after["camera"]["elevation_deg"] == 90


def test_a_shared_url_gives_the_same_view_without_the_token(page: Browser, cluster: Cluster) -> None:
    first = page.wait_for_frame()
    page.set("colormap", "viridis")
    page.set("time", 2)
    page.set("clip-x-to", 32)
    ActionChains(page.driver).move_to_element_with_offset(page["editor"], -40, -30).click().perform()
    page["show-levels"].click()
    mine, url = page.wait_for_frame(first["seq"]), page.driver.current_url
    assert len(mine["transfer"]["curve"]) == len(first["transfer"]["curve"]) + 1
    assert mine["clip"]["max"] == [32, 64, 64]
    assert cluster.token not in url

    page.sign_in(url.replace(cluster.gateways[0].url, cluster.gateways[1].url), cluster.token)
    theirs = page.wait_for_frame()
    assert {**theirs, "seq": 0, "url": ""} == {**mine, "seq": 0, "url": ""}

    page.driver.get(url[:-9])
    wait_for(lambda: "link is damaged" in page["problem"].text, "word of the damaged link")


def test_a_field_name_in_html_stays_text(browser: Browser, cluster: Cluster) -> None:
    cluster.run(
        "synth", "--dataset", "odd", "--kind", "jet", "--shape", 32, "--field", HTML, "--units", "<b>", "--wait", 0
    )
    browser.sign_in(link(cluster, "odd"), cluster.token)
    browser.wait_for_frame()
    wait_for(lambda: browser["colour-bar-title"].text == f"{HTML} (<b>)", "the colour bar")
    assert HTML in browser["dataset"].text
    assert browser.driver.find_elements(By.CSS_SELECTOR, "#injected, b") == []


def test_play_shows_each_timestep_and_a_saved_frame_keeps_its_manifest(page: Browser) -> None:
    page["play"].click()
    wait_for(lambda: [request["timestep"] for request in page.sent][-3:] == [1, 2, 0], "a round of timesteps")
    page["play"].click()
    shown = page.wait_for_frame()
    page["save"].click()
    saved = page.download("nova-t*.png")
    assert manifest_of(saved.read_bytes())["seq"] == shown["seq"]


def test_each_control_changes_its_part_of_the_request(page: Browser) -> None:
    def after(action: Callable[[], object]) -> Json:
        seq = page.wait_for_frame()["seq"]
        action()
        return page.wait_for_frame(seq)

    def mouse() -> ActionChains:
        return ActionChains(page.driver, duration=20)

    over_picture = ScrollOrigin.from_element(page["overlay"])
    assert after(mouse().scroll_from_origin(over_picture, 0, -300).perform)["camera"]["zoom"] > 1
    assert after(page["from-x"].click)["camera"]["focus"] == [32, 32, 32]
    pan = mouse().key_down(Keys.SHIFT).drag_and_drop_by_offset(page["overlay"], 60, 0).key_up(Keys.SHIFT)
    x, y, z = after(pan.perform)["camera"]["focus"]
    assert (x, y < 32, z) == (32, True, 32)
    assert after(page["reset-camera"].click)["camera"]["zoom"] == 1
    assert after(page["orthographic"].click)["camera"]["lens"] == "orthographic"
    assert after(page["white"].click)["background"] == [1, 1, 1]

    assert after(page["reversed"].click)["transfer"]["colormap"] == "inferno_r"
    assert after(lambda: page.set("opacity", 1))["transfer"]["opacity"] == 10
    assert after(lambda: page.set("scale", "symlog"))["transfer"]["scale"] == "symlog"
    assert after(lambda: page.set("low", -2))["transfer"]["range"][0] == -2
    assert len(after(lambda: page["layers"].send_keys(Keys.RIGHT))["transfer"]["layers"]) == 1
    page.set("high", -3)
    wait_for(lambda: "must rise from low to high" in page["problem"].text, "word of the bad range")
    automatic = after(page["reset-style"].click)["transfer"]
    assert automatic == page.sent[0]["transfer"]

    corner = (page["editor"], page["editor"].size["width"] // 2 - 7, 7 - page["editor"].size["height"] // 2)
    lower = mouse().move_to_element_with_offset(*corner).click_and_hold().move_by_offset(0, 55).release()
    assert after(lower.perform)["transfer"]["curve"][-1][1] == pytest.approx(0.25, abs=0.03)
    assert after(mouse().double_click().perform)["transfer"]["curve"] == automatic["curve"][:-1]


@pytest.mark.timed
def test_failed_holders_are_told_of_until_they_return(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", "--set", "region_copies=0,0,9", holders=9)
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 16)
    browser.sign_in(link(cluster, limit_ms=5000), cluster.token)
    browser.wait_for_state("final")
    holders = cluster.call("GET", "/v1/datasets/nova/timesteps/0/blocks/21/holders").json()
    for home in holders:
        cluster.node(home["holder"]).kill()
    browser["from-x"].click()
    browser.wait_for_state("degraded")
    assert "Holders have failed" in browser["coarse"].text
    browser.driver.save_screenshot(str(browser.folder / "coarse.png"))
    for home in holders:
        cluster.node(home["holder"]).restart()
    browser.wait_for_state("final")
    assert not browser["coarse"].is_displayed()


def test_a_drag_that_gets_no_picture_is_late_while_it_goes_on(page: Browser) -> None:
    page.run("tap.keeping = true")
    page.set("limit", 1)
    page.run("window.dragging = setInterval(() => arguments[0].dispatchEvent(new Event('input')), 50)", page["opacity"])
    page.wait_for_state("late")
    seq = page.sent[-1]["seq"]
    wait_for(lambda: page.sent[-1]["seq"] > seq + 2, "the drag to go on")
    assert page["state"].text == "Late"
    page.run("tap.keeping = false; clearInterval(dragging)")
    page.set("limit", 30)
    page.wait_for_frame(seq)


def test_another_dataset_stops_the_play_and_the_first_comes_back_as_it_was(page: Browser, cluster: Cluster) -> None:
    cluster.run("synth", "--dataset", "still", "--shape", 32, "--wait", 0)
    page.set("colormap", "viridis")
    page["from-z"].click()
    wait_for(lambda: "still" in page["dataset"].text, "the new dataset")
    page["play"].click()
    page.set("dataset", "still")
    wait_for(lambda: page.sent[-1]["dataset"] == "still", "its request")
    assert page["play"].text == "Play"
    seq = page.wait_for_frame()["seq"]
    page.set("dataset", "nova")
    back = page.wait_for_frame(seq)
    assert (back["transfer"]["colormap"], back["camera"]["elevation_deg"]) == ("viridis", 90)


def test_a_range_can_be_typed_past_its_old_end_and_moved_layers_stay(page: Browser) -> None:
    def style_once(condition: Callable[[Json], object]) -> Json:
        return dict(wait_for(lambda: style if condition(style := page.sent[-1]["transfer"]) else None, "the style"))

    page.set("high", 5)
    style_once(lambda style: style["range"][1] == 5)
    page["layers"].send_keys(Keys.RIGHT)
    style_once(lambda style: style["layers"])
    ActionChains(page.driver).move_to_element_with_offset(page["editor"], -80, -30).click().perform()
    layers = style_once(lambda style: len(style["layers"]) == 2)["layers"]

    page["low"].send_keys(Keys.CONTROL, "a", Keys.NULL, "10", Keys.TAB)
    page["high"].send_keys(Keys.CONTROL, "a", Keys.NULL, "100", Keys.ENTER)
    assert style_once(lambda style: style["range"] == [10, 100])["layers"] == layers
    page.set("scale", "linear")
    assert style_once(lambda style: style["scale"] == "linear")["layers"] == layers


def test_layers_that_were_never_moved_are_spaced_anew_after_a_reload(page: Browser) -> None:
    def style_once(condition: Callable[[Json], object]) -> Json:
        return dict(wait_for(lambda: style if condition(style := page.sent[-1]["transfer"]) else None, "the style"))

    page["layers"].send_keys(Keys.RIGHT)
    before = style_once(lambda style: style["layers"])["layers"]
    link_with_one_layer = wait_for(lambda: url if "value" in (url := page.driver.current_url) else None, "the link")
    page["layers"].send_keys(Keys.RIGHT)
    style_once(lambda style: len(style["layers"]) == 2)
    page.driver.get("about:blank")
    page.driver.get(link_with_one_layer)
    assert page.wait_for_frame()["transfer"]["layers"] == before
    page.set("high", 5000)
    (layer,) = style_once(lambda style: style["range"][1] == 5000)["layers"]
    assert layer["value"] > before[0]["value"]


def test_after_a_failover_the_link_opens_and_cluster_raises_the_alarms(
    browser: Browser, start_cluster: StartCluster
) -> None:
    cluster = with_nova(start_cluster(holders=3, gateways=2))
    browser.sign_in(link(cluster), cluster.token)
    before = browser.wait_for_frame()
    browser["show-cluster"].click()
    wait_for(lambda: "2 of 2\ngateways answer" in browser["cluster-cards"].text, "both gateways")
    wait_for(lambda: browser["alarms"].text == "", "no alarm")

    dead = [cluster.gateways[0], *cluster.catalog[:2]]
    for node in dead:
        node.kill()
    wait_for(lambda: "3 of 5\ncatalog members vote" in browser["cluster-cards"].text, "the lost members")
    told = [line.strip() for line in cluster.run("status").stdout.splitlines()]
    faults = [line.removeprefix("gateways").strip() for line in told if line.endswith(("is down", "does not answer"))]
    assert len(faults) == len(dead)
    wait_for(lambda: all(fault in browser["alarms"].text for fault in faults), "what dlvr status says")
    browser.driver.save_screenshot(str(browser.folder / "alarms.png"))

    browser["show-picture"].click()
    browser["from-z"].click()
    browser.wait_for_frame(before["seq"])
    browser.sign_in(browser.copy_link(), cluster.token)
    assert browser.wait_for_frame()["camera"]["elevation_deg"] == 90


def test_labels_stand_out_from_a_bright_picture_and_a_log_bar_has_its_decades(
    browser: Browser, cluster: Cluster
) -> None:
    style = '{"scale":"log","range":[0.03,9],"colormap":"%23ffff80 %23ffffff","curve":[[0,1],[1,1]],"opacity":100}'
    browser.sign_in(f'{link(cluster)}&transfer={style}&camera={{"zoom":8}}', cluster.token)
    browser.wait_for_frame()
    wait_for(lambda: {"0.1", "1"} <= set(browser["colour-bar-ticks"].text.split()), "the decades")

    def greys(element_id: str) -> np.ndarray:
        return np.asarray(Image.open(io.BytesIO(browser[element_id].screenshot_as_png)).convert("L"))

    assert np.median(greys("picture")) > 220
    for label in "caption", "colour-bar-title", "colour-bar-ticks":
        assert np.median(greys(label)) < 80 and greys(label).max() > 180


@pytest.mark.no_sharing
@pytest.mark.timed
def test_play_shows_no_previews_and_a_saved_one_says_so(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = with_nova(start_cluster("--slowdown", "10:10", holders=3))
    browser.sign_in(link(cluster), cluster.token)
    browser.wait_for_frame()
    assert "preview" in browser.states
    browser.run("tap.states = []; tap.changes = {every_ray: true}")
    browser["play"].click()
    wait_for(lambda: browser.states.count("final") >= 3, "a round of timesteps")
    assert "preview" not in browser.states

    browser["play"].click()
    browser.wait_for_frame()
    assert browser["save"].text == "Save PNG"
    save_at_each_state = """const [state, save] = arguments;
        tap.labels = {};
        new MutationObserver(() => {
          if (!tap.labels[state.dataset.state]) save.click();
          tap.labels[state.dataset.state] ??= save.textContent;
        }).observe(state, {attributes: true});"""
    browser.run(save_at_each_state, browser["state"], browser["save"])
    browser["from-x"].click()
    for ending, is_final in ("-outdated", True), ("-preview", False), ("", True):
        saved = browser.download(f"nova-t?{ending}.png")
        assert manifest_of(saved.read_bytes())["final"] == is_final
    labels = {"waiting": "Save outdated", "preview": "Save preview", "final": "Save PNG"}
    assert browser.run("return tap.labels") == labels


@pytest.mark.no_sharing
@pytest.mark.timed
def test_a_coarse_frame_is_explained_in_pythons_words(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster("--slowdown", "30:30", holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 128, "--block", 32, "--wait", 0)
    browser.driver.execute_cdp_cmd("Network.enable", {})
    browser.driver.execute_cdp_cmd("Network.setBlockedURLs", {"urls": ["*/v1/frames"]})  # So that it stays coarse.
    browser.sign_in(link(cluster, limit_ms=100), cluster.token)

    def has_coarse_frame() -> bool:
        """Looks for a limit that lies between what level 3 and level 0 need on this machine."""
        state = browser["state"].text
        if state.startswith("Current") and browser["why"].is_displayed():
            return True
        if state in ("Refused", "Late", "Current"):
            limit_s = float(browser["limit"].get_attribute("value")) * (0.5 if state == "Current" else 1.5)
            browser.set("limit", max(round(limit_s, 3), 0.1))
        return False

    wait_for(has_coarse_frame, "a coarse frame")
    coarse = browser.wait_for_frame()
    browser["save"].click()
    frame = Frame.load(browser.download("nova-t*.png"))
    assert browser["why-text"].text == frame.why_coarse != ""
    browser.driver.save_screenshot(str(browser.folder / "why.png"))
    limit_ms = round(1000 * float(browser["limit"].get_attribute("value")))
    browser["allow"].click()
    asked = wait_for(lambda: browser.sent[-1]["seq"] > coarse["seq"] and browser.sent[-1], "the next request")
    assert asked["limit_ms"] == 2 * limit_ms
    causes = browser.driver.execute_async_script("import('./levels.js').then(({CAUSES}) => arguments[0](CAUSES))")
    assert causes == _CAUSES
