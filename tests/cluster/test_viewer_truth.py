"""The viewer's labels, state and links stay true while datasets change and gateways are slow."""

from __future__ import annotations

import json
from collections.abc import Iterator
from urllib.parse import parse_qs, urlsplit

import numpy as np
import pytest
from selenium.webdriver import Keys

import dlvr
from browser import Browser
from harness import Cluster, Json, StartCluster, wait_for

# Calls whose path matches `tap.holding` wait in `tap.held`, and those that match `tap.failing` fail.
HOLD_CALLS = """
const fetch = window.fetch;
tap.held = [];
window.fetch = async (url, options) => {
  if (tap.holding && url.match(tap.holding)) await new Promise((release) => tap.held.push(release));
  if (tap.failing && url.match(tap.failing)) throw new TypeError("no network");
  return fetch(url, options);
};
"""


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster(holders=3, gateways=2)
    load(cluster, "run", [1, 100], field="density")
    return cluster


def load(cluster: Cluster, name: str, tops: list[float], low: float = 0, **description: object) -> None:
    """Each timestep's values run from `low` to its top."""
    volumes = [np.linspace(low, top, 16**3, dtype=np.float32).reshape(16, 16, 16) for top in tops]
    dlvr.Client.local(cluster.dir).upload(name, *volumes, progress=False, **description)


def opened(browser: Browser, cluster: Cluster, name: str = "run", token: str = "") -> Json:
    browser.sign_in(f"{cluster.gateways[0].url}/#dataset={name}&limit_ms=30000", token or cluster.token)
    request = browser.wait_for_frame()
    browser.run(HOLD_CALLS)
    return request


def hold(browser: Browser, path: str) -> None:
    browser.run("tap.holding = arguments[0]", path)


def release(browser: Browser) -> None:
    wait_for(lambda: browser.run("return tap.held.length"), "a call to hold")
    browser.run("tap.holding = ''; tap.held.splice(0).forEach((release) => release())")


def linked(url: str, key: str) -> object:
    return json.loads(parse_qs(urlsplit(url).fragment)[key][0])


@pytest.fixture
def paused(cluster: Cluster) -> Iterator[None]:
    """Resumes the gateways that its test pauses."""
    yield
    for gateway in cluster.gateways:
        gateway.resume()
    cluster.wait_until_serving()


def test_a_link_to_a_dataset_that_is_newer_than_the_page_gets_its_own_labels(
    browser: Browser, cluster: Cluster
) -> None:
    first = opened(browser, cluster)
    hold(browser, "datasets$")
    load(cluster, "fresh", [5], field="pressure", times=[7])
    browser.run("location.hash = 'dataset=fresh&limit_ms=30000'")
    release(browser)
    browser.wait_for_frame(first["seq"])
    assert "t = 7" in browser["caption"].text
    wait_for(lambda: browser["colour-bar-title"].text == "pressure", "the colour bar")


def test_a_remade_dataset_never_wears_the_old_ones_labels_or_colours(browser: Browser, cluster: Cluster) -> None:
    load(cluster, "remade", [1], field="density", times=[1])
    first = opened(browser, cluster, "remade")
    wait_for(lambda: "from 0 to 1." in browser["value-facts"].text, "the first range")
    pixels, old_link = browser.pixels, browser.copy_link()
    hold(browser, "datasets$")
    cluster.run("dataset delete", "remade")
    load(cluster, "remade", [3], field="pressure", times=[2])
    browser.run("arguments[0].click(); tap.states = []", browser["from-x"])
    browser.wait_for_state("deleted")
    release(browser)
    wait_for(lambda: "deleted and made again" in browser["problem"].text, "the notice")
    assert "final" not in browser.states and browser.pixels == pixels
    browser.driver.save_screenshot(str(browser.folder / "remade.png"))

    browser["retry"].click()
    new = browser.wait_for_frame(first["seq"])
    assert new["transfer"]["range"][1] > 2 and new["camera"]["azimuth_deg"] == 0
    assert "t = 2" in browser["caption"].text
    wait_for(lambda: browser["colour-bar-title"].text == "pressure", "the new colour bar")
    wait_for(lambda: "from 0 to 3." in browser["value-facts"].text, "the new range")

    browser.driver.get("about:blank")
    browser.driver.get(old_link)
    browser.wait_for_state("deleted")
    assert "final" not in browser.states
    browser["retry-otherwise"].click()
    assert browser.wait_for_frame()["transfer"] == first["transfer"]

    browser.driver.get("about:blank")
    browser.driver.get(old_link.replace("%22zoom%22%3A1", "%22zoom%22%3A3"))
    browser.wait_for_state("deleted")
    browser["retry"].click()
    again = browser.wait_for_frame()
    assert (again["camera"], again["transfer"]) == (first["camera"] | {"zoom": 3}, new["transfer"])


@pytest.mark.parametrize(("removal", "state"), [("token revoke", "refused"), ("dataset delete", "deleted")])
def test_voxels_in_memory_make_no_slice_current(browser: Browser, cluster: Cluster, removal: str, state: str) -> None:
    load(cluster, state, [1])
    token = cluster.call("POST", "/v1/tokens", {"name": state, "rights": "read"}).json()["token"]
    opened(browser, cluster, state, token)
    browser.set("mode", 2)
    browser.wait_for_slice("z = ")
    browser.run("Object.defineProperty(document, 'hidden', {value: true})")  # It then makes no calls of its own.
    cluster.run(removal, state)
    before = len(browser.states)
    for colormap in "viridis", "grey":
        browser.set("colormap", colormap)
        browser.wait_for_state(state)
        assert "not current" in browser["problem"].text and "outdated" in browser["stage"].get_attribute("class")
    assert "final" not in browser.states[before:]


def test_dead_holders_are_shown_beside_a_whole_picture_and_in_a_refusal(
    browser: Browser, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(holders=3)
    load(cluster, "run", [1])
    opened(browser, cluster)
    for holder in cluster.holders[1:]:
        holder.kill()
    wait_for(lambda: browser["holders-down"].text == "2 of 3 holders are down", "the count")
    browser.run("""tap.socket.send = (text) => tap.socket.onmessage({data: JSON.stringify(
        {seq: JSON.parse(text).seq, status: "refused", message: "no time", retry_limit_ms: 40000})})""")
    browser["from-x"].click()
    browser.wait_for_state("refused")
    assert browser["problem"].text.startswith("2 of 3 holders are down. The cluster is too busy")
    browser.driver.save_screenshot(str(browser.folder / "down.png"))
    for holder in cluster.holders[1:]:
        holder.restart()
    wait_for(lambda: "down" not in browser["holders-down"].text + browser["problem"].text, "their return")
    browser.run("delete tap.socket.send")
    browser.wait_for_state("final")
    assert not browser["problem"].is_displayed()


def test_a_recovering_catalog_is_shown_on_both_pages(browser: Browser, cluster: Cluster) -> None:
    opened(browser, cluster)
    browser.run("""const plain = window.fetch;
        window.fetch = async (url, options) => {
          const answer = await plain(url, options);
          if (!url.endsWith("/v1/status")) return answer;
          return Response.json({...await answer.json(), recovering: true, recovering_remark: "it waits for h2"});
        };""")
    wait_for(browser["recovering"].is_displayed, "the state")
    browser["show-cluster"].click()
    wait_for(lambda: "it waits for h2" in browser["alarms"].text, "the alarm")


def test_an_idle_page_tells_that_its_dataset_or_token_has_gone(browser: Browser, cluster: Cluster) -> None:
    load(cluster, "doomed", [1])
    token = cluster.call("POST", "/v1/tokens", {"name": "idler", "rights": "read"}).json()["token"]
    opened(browser, cluster, "doomed", token)
    cluster.run("dataset delete", "doomed")
    browser.wait_for_state("deleted")
    assert "doomed has been deleted" in browser["problem"].text
    cluster.run("token revoke", "idler")
    browser.wait_for_state("refused")
    assert "token" in browser["problem"].text


def test_an_edit_that_waits_for_a_gateway_is_not_current_and_becomes_late(browser: Browser, cluster: Cluster) -> None:
    first = opened(browser, cluster)
    browser.set("limit", 6)
    wait_for(lambda: browser.sent[-1]["seq"] > first["seq"], "the new limit")
    browser.wait_for_frame()
    hold(browser, "resolve")
    browser.set("scale", "log")
    assert browser["state"].get_attribute("data-state") in ("waiting", "late")
    browser.wait_for_state("late")
    release(browser)
    wait_for(lambda: browser.sent[-1]["transfer"]["scale"] == "log", "the edit")


def test_what_is_changed_while_a_gateway_chooses_stays(browser: Browser, cluster: Cluster) -> None:
    first = opened(browser, cluster)
    hold(browser, "resolve")
    browser["high"].send_keys(Keys.CONTROL, "a", Keys.NULL, "0.5", Keys.ENTER)
    browser["reversed"].click()
    browser["reset-camera"].click()
    browser["from-z"].click()
    release(browser)
    request = browser.wait_for_frame(first["seq"])
    assert request["transfer"]["range"][1] == 0.5
    assert request["transfer"]["colormap"] == first["transfer"]["colormap"] + "_r"
    assert request["camera"]["elevation_deg"] == 90


def test_an_edit_outlasts_an_outage_and_a_repeated_click_is_an_edit(browser: Browser, cluster: Cluster) -> None:
    first = opened(browser, cluster)
    browser["from-z"].click()
    browser.run("tap.failing = 'resolve'")
    browser["reset-camera"].click()
    browser["from-z"].click()
    browser.set("scale", "log")
    assert browser["state"].get_attribute("data-state") == "waiting"
    browser.run("tap.failing = ''")
    wait_for(lambda: browser.sent[-1]["transfer"]["scale"] == "log", "the edit")
    assert browser.wait_for_frame(first["seq"])["camera"]["elevation_deg"] == 90


def test_signing_out_needs_no_gateway_and_reaches_every_tab(browser: Browser, cluster: Cluster, paused: None) -> None:
    opened(browser, cluster)
    url, first_tab = browser.driver.current_url, browser.driver.current_window_handle
    browser.driver.switch_to.new_window("tab")
    browser.driver.get(url)
    wait_for(lambda: browser["state"].text == "Current", "the second tab's picture")
    browser.driver.set_page_load_timeout(10)
    cluster.gateways[0].pause()
    browser["sign-out"].click()
    assert browser["sign-in"].is_displayed() and not browser["picture"].is_displayed()
    browser.driver.switch_to.window(first_tab)
    wait_for(browser["sign-in"].is_displayed, "the first tab to sign out")
    assert not browser["picture"].is_displayed()
    assert browser.run("return tap.socket.readyState >= WebSocket.CLOSING")

    cluster.gateways[0].resume()
    browser["token"].send_keys(cluster.token + "\n")
    wait_for(lambda: browser.run("return document.getElementById('state')?.textContent") == "Current", "a picture")


def test_links_are_of_the_view_on_screen_after_many_edits_and_after_a_failed_link(
    browser: Browser, cluster: Cluster
) -> None:
    first = opened(browser, cluster)
    script = "for (let n = 0; n < 300; n++) { arguments[0].value = 8 + n % 2; arguments[0].onchange(); }"
    browser.run(script, browser["clip-x-to"])
    browser.set("clip-x-to", 4)
    clip = browser.wait_for_frame(first["seq"])["clip"]
    assert clip["max"][0] == 4
    assert linked(browser.copy_link(), "clip") == clip
    wait_for(lambda: linked(browser.driver.current_url, "clip") == clip, "the address bar")
    browser.run("tap.copied = ''; location.hash = 'dataset=absent'")
    wait_for(lambda: "did not work" in browser["problem"].text, "the link to fail")
    assert linked(browser.copy_link(), "clip") == clip


def test_the_histogram_is_never_another_timesteps(browser: Browser, cluster: Cluster) -> None:
    first = opened(browser, cluster)
    wait_for(lambda: "from 0 to 1." in browser["value-facts"].text, "the first range")
    browser.run("tap.failing = 'histogram'")
    browser.set("time", 1)
    browser.wait_for_frame(first["seq"])
    assert "runs from" not in browser["value-facts"].text
    browser.run("tap.failing = ''")
    wait_for(lambda: "from 0 to 100." in browser["value-facts"].text, "the second range")


def test_close_times_and_values_are_told_apart_and_no_data_is_no_range(browser: Browser, cluster: Cluster) -> None:
    load(cluster, "close", [1000002.5] * 2, low=1e6, times=[86400.1, 86400.2])
    opened(browser, cluster, "close")
    assert "t = 86400.1" in browser["caption"].text
    wait_for(lambda: "from 1e6 to 1.0000025e6" in browser["value-facts"].text, "the range")

    cluster.call("PUT", "/v1/datasets/void", {"shape": [16] * 3, "block": 16, "timesteps": 1})
    void = np.full(16**3, np.nan, np.float32).tobytes()
    assert cluster.call("PUT", "/v1/datasets/void/timesteps/0/blocks/0", void).status < 300
    browser.run("location.hash = 'dataset=void&limit_ms=30000'")
    wait_for(lambda: browser["value-facts"].text == "This timestep has no data.", "word of no data")


def test_play_skips_no_frame_that_is_being_drawn_and_a_clip_handle_stops_at_the_other(
    browser: Browser, cluster: Cluster
) -> None:
    first = opened(browser, cluster)
    browser.set("clip-x-to", 8)
    browser.set("clip-x-from", 12)
    clip = browser.wait_for_frame(first["seq"] + 1)["clip"]
    assert (clip["min"][0], clip["max"][0]) == (7, 8)

    browser.run("tap.keeping = true")
    browser["play"].click()
    wait_for(lambda: browser.sent[-1]["timestep"] == 1, "the first step")
    for _ in range(2):
        browser["play"].click()
    browser.driver.execute_async_script("setTimeout(arguments[0])")
    assert browser.sent[-1]["timestep"] == 1


def test_a_page_opens_though_its_first_look_at_the_datasets_fails(browser: Browser, cluster: Cluster) -> None:
    failing = f"{{ {HOLD_CALLS} }} tap.failing = 'datasets$';"
    browser.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": failing})
    browser.sign_in(f"{cluster.gateways[0].url}/#dataset=run&limit_ms=30000", cluster.token)
    wait_for(browser["app"].is_displayed, "the page")
    assert browser.sent == []
    browser.run("tap.failing = ''")
    wait_for(lambda: browser.sent, "a request")
    browser.wait_for_frame()


def test_a_symlog_bar_is_never_that_of_another_linear_width(browser: Browser, cluster: Cluster) -> None:
    def show(linear_width: float) -> None:
        style = json.dumps({"scale": "symlog", "range": [-100, 100], "linear_width": linear_width})
        browser.run("location.hash = arguments[0]", f"dataset=run&limit_ms=30000&transfer={style}")
        wait_for(lambda: browser.sent[-1]["transfer"].get("linear_width") == linear_width, "its request")
        browser.wait_for_frame()

    opened(browser, cluster)
    show(0.01)
    wait_for(browser["colour-bar"].is_displayed, "the first bar")
    ticks = browser["colour-bar-ticks"].text
    hold(browser, "histogram")
    show(50)
    assert not browser["colour-bar"].is_displayed()
    release(browser)
    wait_for(lambda: browser["colour-bar-ticks"].text not in ("", ticks), "the second bar")


def test_the_banner_of_missing_blocks_goes_when_holders_return(browser: Browser, start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    load(cluster, "run", [1])
    first = opened(browser, cluster)
    for holder in cluster.holders:
        holder.kill()
    browser.set("limit", 5)
    browser.wait_for_frame(first["seq"])
    assert browser["missing"].is_displayed()
    for holder in cluster.holders:
        holder.restart()
    browser.wait_for_state("final")
    assert not browser["missing"].is_displayed()


def test_a_stream_that_has_died_in_silence_is_replaced(browser: Browser, cluster: Cluster) -> None:
    first = opened(browser, cluster)
    browser.run("tap.socket.send = () => {}")
    browser.set("limit", 1)
    browser.wait_for_state("late")
    browser.set("limit", 30)
    browser.wait_for_frame(first["seq"])


def test_a_distant_gateway_is_not_taken_for_stalled(browser: Browser, cluster: Cluster) -> None:
    browser.driver.set_network_conditions(latency=700, throughput=-1)
    first = opened(browser, cluster)
    browser.run("tap.first = tap.socket; tap.keeping = true")
    browser.set("limit", 2)
    browser.wait_for_state("late")
    assert browser.sent[-1]["seq"] > first["seq"]
    assert browser.run("return tap.socket === tap.first")


def test_an_old_slice_does_not_come_back_over_a_newer_frame(browser: Browser, cluster: Cluster) -> None:
    first = opened(browser, cluster)
    browser.set("mode", 2)
    browser.wait_for_slice("z = ")
    browser.set("mode", "")
    browser.set("time", 1)
    browser.wait_for_frame(first["seq"])
    wait_for(lambda: "from 0 to 100." in browser["value-facts"].text, "the second histogram")
    hold(browser, "voxels")
    browser.set("mode", 2)
    assert "timestep 1" in browser["caption"].text
    release(browser)
    browser.wait_for_slice("timestep 1, z = ")


def test_a_gateway_is_not_left_while_no_other_can_be_heard_either(browser: Browser, cluster: Cluster) -> None:
    """As on a link that is full of a picture."""
    opened(browser, cluster)
    checks = "return performance.getEntriesByType('resource').some(({name}) => name.endsWith('/healthz'))"
    wait_for(lambda: browser.run(checks), "the first frame's check of health, which is more patient")
    browser.driver.set_network_conditions(latency=2500, throughput=-1)
    browser.run("tap.first = tap.socket; tap.keeping = true")
    browser.set("limit", 2)
    browser.wait_for_state("late")
    assert browser.run("return tap.socket === tap.first")
