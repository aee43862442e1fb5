"""Measures the time that `dlvr render` and the viewer add to a frame.

PYTHONPATH=tests/cluster /usr/bin/python3 bench/clients/added_time.py CLUSTER_DIR DATASET
"""

from __future__ import annotations

import json
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from browser import Browser
from harness import dlvr, http_call

RUNS = 21

# From a click to its request leaving, and from the final frame's last byte to the next paint.
VIEWER_MS = """
const [button, done] = arguments;
const state = document.getElementById("state");
let arrived = 0;
const onMessage = (event) => (arrived = event.timeStamp);
tap.socket.addEventListener("message", onMessage);
const clicked = performance.now();
button.click();
const beforeSending = performance.now() - clicked;
new MutationObserver((_, observer) => {
  if (state.dataset.state !== "final") return;
  observer.disconnect();
  requestAnimationFrame(() => setTimeout(() => done(beforeSending + performance.now() - arrived)));
}).observe(state, {attributes: true});
"""


def timed_ms(action: Callable[[], object]) -> float:
    start = time.perf_counter()
    action()
    return 1000 * (time.perf_counter() - start)


def main(cluster_dir: Path, dataset: str, scratch: Path) -> None:
    cluster = json.loads((cluster_dir / "cluster.json").read_text())
    url, token = cluster["gateways"][0], cluster["token"]
    request = json.dumps({"dataset": dataset}).encode()
    bare, command = [], []
    for _ in range(RUNS):
        bare.append(timed_ms(lambda: http_call(url, "POST", "/v1/frames", request, token)))
        command.append(
            timed_ms(lambda: dlvr("render", "--dir", cluster_dir, "--dataset", dataset, "-o", scratch / "f"))
        )
    print(f"a bare POST: {statistics.median(bare):.0f} ms; dlvr render: {statistics.median(command):.0f} ms")

    browser = Browser(scratch)
    try:
        browser.sign_in(f"{url}/#dataset={dataset}", token)
        for name in "the viewer", "with the overlay of levels":
            browser.wait_for_frame()
            added = [
                browser.driver.execute_async_script(VIEWER_MS, browser["from-" + "xyz"[n % 3]]) for n in range(RUNS)
            ]
            print(f"{name}: adds {statistics.median(added):.0f} ms")
            browser["show-levels"].click()
    finally:
        browser.close()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        main(Path(sys.argv[1]), sys.argv[2], Path(folder))
