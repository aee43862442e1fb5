"""Under a proxy's path, other pages have the viewer's origin."""

from __future__ import annotations

from browser import Browser
from harness import StartCluster, wait_for


def test_a_page_of_the_same_origin_cannot_script_a_viewer_that_it_opens(
    start_cluster: StartCluster, browser: Browser
) -> None:
    browser.driver.get(start_cluster(holders=3).gateways[0].url + "/")
    browser.run("window.viewer = window.open('/')")
    # For a moment before it counts as closed, its document is refused.
    reach = """
        if (viewer.closed) return 'cut off';
        try { return viewer.document.getElementById('token') && 'has the field'; } catch { return null; }
    """
    assert wait_for(lambda: browser.run(reach), "the viewer to load") == "cut off"
