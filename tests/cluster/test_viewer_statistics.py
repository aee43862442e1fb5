"""The viewer's exact statistics and histogram."""

import numpy as np
import pytest
from selenium.webdriver import ActionChains
from selenium.webdriver.support.select import Select

import dlvr
from harness import wait_for
from test_viewer_slices import GRID, RAMP, opened


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(holders=3)
    dlvr.Client.local(cluster.dir).upload("density", RAMP, RAMP + 1, units="g/cm³", **GRID)
    return cluster


def measured(page):
    page["measure"].click()
    wait_for(lambda: page["measure-note"].text.startswith("Exact"), "the numbers")
    return dict(zip(*[iter(page["measured"].text.splitlines())] * 2, strict=True))


def test_it_measures_what_is_on_show_and_forgets_what_is_not(browser, cluster):
    page = opened(browser, cluster, 'dataset=density&transfer={"scale":"linear","range":[0,12800]}')
    rows = measured(page)
    assert rows["Voxels"] == "19,199" and rows["Mean"] == f"{np.nanmean(RAMP, dtype=float):.7g} g/cm³"
    assert rows["Highest"] == "19199 g/cm³ at 19.5, 147, 9.75 km"
    assert "33% of them lie beyond" in page["measure-note"].text
    ActionChains(page.driver, duration=0).move_to_element(page["measured-bars"]).perform()
    low, _, high, count, _ = page["measured-bars"].get_attribute("title").replace(":", "").split()
    assert int(count) == np.ceil(float(high)) - np.ceil(float(low)) > 0

    page.set("time", 1)
    assert page["measured"].text == "" and not page["measured-bars"].is_displayed()
    page.set("clip-z-to", 5)
    rows = measured(page)
    assert (rows["Voxels"], rows["Mean"]) == ("4,800", "2400.5 g/cm³") and "clip box" in page["measure-note"].text


def test_it_measures_and_projects_an_expression(browser, cluster):
    dlvr.Client.local(cluster.dir).upload("heat", 3 * RAMP, beside="density")
    page = opened(browser, cluster, "dataset=density")
    page["expression"].send_keys("heat - \n")
    wait_for(lambda: "expected a dataset" in page["measure-note"].text, "the refusal")
    page["expression"].send_keys("density")
    assert measured(page)["Highest"] == "38398 at 19.5, 147, 9.75 km"
    assert "beyond" not in page["measure-note"].text and page["measured-bars"].is_displayed()
    page["sight"].click()
    wait_for(lambda: page["sighted-note"].text.startswith("Column integral of heat - density,"), "the projection")


def test_it_shows_progress_can_be_cancelled_and_says_why_it_failed(browser, cluster):
    page = opened(browser, cluster)
    for holder in cluster.holders:
        holder.kill()
    page["measure"].click()
    assert (page["measure"].text, page["measure-note"].text) == ("Cancel", "Measuring: 0%")
    page["measure"].click()
    assert (page["measure"].text, page["measure-note"].text) == ("Measure", "Of every voxel in this timestep.")
    page["measure"].click()
    wait_for(lambda: "no live copy" in page["measure-note"].text, "the refusal")
    assert (page["measure"].text, page["measured"].text) == ("Measure", "")


def test_it_projects_along_the_view_and_slices_across_it(browser, cluster):
    page, focus = (
        opened(
            browser,
            cluster,
            'dataset=density&camera={"azimuth_deg":90,"elevation_deg":0,"zoom":99,"focus":[3.5,121,4.25]}',
        ),
        (3.5, 121, 4.25),
    )
    client = dlvr.Client.local(cluster.dir)
    column = client.project("density", (0, 1, 0), centre=focus, pixels=1).values.item()
    for kind, value in ("integral", column), ("slice", client.value("density", focus)):
        Select(page["sight-kind"]).select_by_value(kind)
        page["sight"].click()
        wait_for(lambda: "km across" in page["sighted-note"].text, "the picture")
        ActionChains(page.driver, duration=0).move_to_element(page["sighted-picture"]).perform()
        assert float(page["sighted-picture"].get_attribute("title").split()[0]) == pytest.approx(value, rel=1e-6)
        page["sighted-close"].click()


def test_it_takes_a_preset_of_paraview(browser, cluster, tmp_path):
    page = opened(browser, cluster)
    (tmp_path / "red.json").write_text('[{"RGBPoints": [0, 0, 0, 0.2, 1, 1, 0, 0]}]')
    page["preset-file"].send_keys(str(tmp_path / "red.json"))
    wait_for(lambda: "rgb(0, 0, 51), rgb(255, 0, 0)" in page["editor-colours"].get_attribute("style"), "the colours")
