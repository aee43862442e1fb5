"""A view that is left alone gets sharper in the viewer, and only sharper."""

from __future__ import annotations

import pytest

from browser import Browser
from harness import Cluster, StartCluster, wait_for

# Records the page's posted frames, and changes them as the test says.
POSTS = """
const plain = window.fetch;
Object.assign(tap, {posts: [], answers: 0, postChanges: {}});
window.fetch = async (url, options) => {
  if (!String(url).endsWith("/v1/frames")) return plain(url, options);
  tap.posts.push(JSON.parse(options.body));
  const answer = await plain(url, {...options, body: JSON.stringify({...tap.posts.at(-1), ...tap.postChanges})});
  tap.answers += answer.ok;
  return answer;
};
"""

pytestmark = pytest.mark.timed


def slow_holders(cluster: Cluster, factor: int) -> None:
    for holder in cluster.holders:
        cluster.fault("slow", holder, factor)


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    """Its holders are far too slow for full detail in 5 s."""
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 256, "--block", 32)
    slow_holders(cluster, 100)
    return cluster


def open_view(browser: Browser, cluster: Cluster) -> dict:
    browser.driver.execute_cdp_cmd("Page.addScriptToEvaluateOnNewDocument", {"source": POSTS})
    browser.sign_in(f"{cluster.gateways[0].url}/#dataset=nova&limit_ms=5000", cluster.token)
    return browser.wait_for_frame()


def test_it_reaches_full_detail_and_stays_current_meanwhile(browser: Browser, cluster: Cluster) -> None:
    first = open_view(browser, cluster)
    coarse, states = browser.pixels, browser.states
    assert browser["why"].is_displayed()
    slow_holders(cluster, 1)
    wait_for(lambda: (browser["levels"].text, browser["rays"].text) == ("full 100%", "every ray"), "full detail")
    assert browser.pixels != coarse
    assert not browser["why"].is_displayed()
    assert (browser.states, browser.sent[-1]) == (states, first)
    assert min(post["limit_ms"] for post in browser.run("return tap.posts")) > 5000
    assert "limit_ms=5000" in browser.copy_link()


def test_a_move_cancels_the_work(browser: Browser, cluster: Cluster) -> None:
    def frames_under_way() -> float:
        return cluster.gateways[0].metrics()["dlvr_frames_under_way"]

    open_view(browser, cluster)
    browser.run("tap.postChanges = {limit_ms: 600000, full_detail: true, width: 4096, height: 4096}")
    browser["from-x"].click()
    camera = browser.wait_for_frame(browser.sent[0]["seq"])["camera"]
    wait_for(lambda: browser.run("return tap.posts.at(-1)?.camera") == camera and frames_under_way(), "minutes of work")
    answers = browser.run("tap.keeping = true; return tap.answers")
    browser["from-z"].click()
    wait_for(lambda: frames_under_way() == 0, "its end", timeout_s=20)
    assert browser.run("return tap.answers") == answers


def test_a_picture_that_is_worse_anywhere_is_not_shown(browser: Browser, cluster: Cluster) -> None:
    first = open_view(browser, cluster)
    browser.run("tap.postChanges = {width: 16, height: 16}")
    browser["from-x"].click()
    browser.wait_for_frame(first["seq"])
    shown, answers = browser.pixels, browser.run("return tap.answers")
    slow_holders(cluster, 1)
    wait_for(lambda: browser.run("return tap.answers") > answers, "a picture of fewer rays")
    verdicts = browser.driver.execute_async_script("""import("./improver.js").then(({isSharper}) => {
        const of = (level, side = 9, dataset_id = "a") => ({blocks: {level}, rays: [side, side], dataset_id});
        const others = [of([0, 1]), of([1, 2], 10), of([1, 2]), of([0, 3]), of([0, -1]), of([0, 0], 9, "b")];
        const rounded = (level, bits) => ({...of(level), bits});
        const beside8 = [of([1, 2]), rounded([1, 2], 9), rounded([0, 2], 7), rounded([1, 2], 7), of([2, 2])];
        setTimeout(arguments[0], 500, [
            others.map((other) => isSharper(other, of([1, 2]))),
            beside8.map((other) => isSharper(other, rounded([1, 2], 8))),
        ]);
    })""")
    assert verdicts == [[True, True, False, False, False, False], [True, True, True, False, False]]
    assert browser.pixels == shown
