"""Profiles, projections and colour bars cover what they say they do."""

import numpy as np
import pytest
from selenium.webdriver import ActionChains

import dlvr
from harness import wait_for
from test_viewer_slices import opened

CUSP = ((((np.indices((33, 33, 33)) - 16.0) ** 2).sum(axis=0) + 0.1) ** -1.5).astype("f4")


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster(holders=3)


@pytest.fixture(scope="module")
def client(cluster):
    client = dlvr.Client.local(cluster.dir)
    client.upload("rho", CUSP)
    return client


@pytest.mark.parametrize("centre", [None, (16.3, 16.6, 16.4), (16, 16, 16)])
def test_a_log_profile_has_the_voxel_at_its_centre(client, centre):
    profile = client.profile("rho", centre, scale="log")
    assert profile.count.sum() == CUSP.size and profile.integral.sum() == pytest.approx(CUSP.sum(dtype="f8"))
    ax = profile.figure().axes[0]
    assert ax.get_xscale() == "log" and ax.get_xlim()[0] > 0.1


def test_the_bar_shows_the_colours_that_surfaces_were_given(client):
    surfaces = [{"value": 0.2, "colour": [1, 0, 0]}, {"value": 0.01, "colour": [0, 0, 1]}]
    bar = client.figure("rho", width=64, limit_ms=30000, surfaces=surfaces).axes[1]
    assert [label.get_text() for label in bar.get_yticklabels()] == ["0.01", "0.2"]
    assert bar.images[0].get_array().tolist() == [[[0, 0, 1]], [[1, 0, 0]]]
    bar = client.figure("rho", width=64, limit_ms=30000, surfaces=[surfaces[1] | {"fill": "above"}]).axes[1]
    assert [(line.get_ydata()[0], list(line.get_color())) for line in bar.lines] == [(0.01, [0, 0, 1])]


def test_the_viewer_has_no_bar_for_a_surface_of_its_own_colour(browser, cluster, client):
    page = opened(browser, cluster, 'dataset=rho&surfaces=[{"value":0.01,"colour":[1,0,0]}]')
    page.set("surfaces", "")
    wait_for(page["colour-bar"].is_displayed, "the volume's bar")
    page.driver.get(f'{cluster.gateways[0].url}/#limit_ms=30000&dataset=rho&surfaces=[{{"value":1,"colour":[1,0,0]}}]')
    wait_for(lambda: page["surface-values"].get_attribute("value") == "1", "the surface")
    wait_for(lambda: [each["value"] for each in page.wait_for_frame().get("surfaces", [])] == [1], "its frame")
    assert not page["colour-bar"].is_displayed()


def test_a_movie_passes_from_one_octant_to_another(client):
    keyframes = {0: {"cut": {"octant": [1, -1, 1]}}, 3: {"cut": {"octant": [1, 1, 1]}}}
    frames = dlvr.keyframed(client, "rho", keyframes, width=32, limit_ms=30000)
    assert [frame.shorthand["cut"]["octant"][1] for frame in frames] == [-1, -1, 1, 1]


def test_the_viewer_integrates_through_a_thin_slab_and_no_further(browser, cluster, client):
    client.upload("one", np.ones((9, 128, 1600), "f4"), block=64)
    page = opened(browser, cluster, 'dataset=one&camera={"azimuth_deg":0,"elevation_deg":90}')
    for low, high in (0, 9), (3, 4), (4, 5):
        page.set("clip-z-to", high)
        page.set("clip-z-from", low)
        page["sight"].click()
        wait_for(lambda: not page["sighted-note"].text.startswith("Working"), "the picture")
        ActionChains(page.driver, duration=0).move_to_element(page["sighted-picture"]).click().perform()
        assert float(page["sighted-value"].text) == pytest.approx(high - low, rel=1e-3)
        page["sighted-close"].click()
