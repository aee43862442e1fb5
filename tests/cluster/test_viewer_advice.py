"""The limits that the viewer offers after a refusal."""

from __future__ import annotations

from browser import Browser
from harness import StartCluster


def test_a_limit_that_is_suggested_after_a_reconnect_is_longer_than_the_pages(
    browser: Browser, start_cluster: StartCluster
) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    browser.sign_in(f"{cluster.gateways[0].url}/#dataset=nova&limit_ms=30000", cluster.token)
    browser.wait_for_frame()
    # The first stream breaks after a second. The next one refuses, and asks for a little more than it was given.
    browser.run("""const first = tap.socket;
        WebSocket.prototype.send = function (text) {
          if (this === first) return setTimeout(() => first.close(), 1000);
          const {seq, limit_ms} = JSON.parse(text);
          const refusal = {seq, status: "refused", message: "", retry_limit_ms: limit_ms + 5000};
          this.onmessage({data: JSON.stringify(refusal)});
        }""")
    browser["from-x"].click()
    browser.wait_for_state("refused")
    assert "Allow 35 s" in browser.driver.find_element("tag name", "body").text
