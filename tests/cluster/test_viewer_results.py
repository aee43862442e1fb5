"""The viewer shows a measurement only with the data, the units and the axis that it was made for."""

import numpy as np
import pytest
from selenium.webdriver import ActionChains

import dlvr
from harness import wait_for
from test_viewer_slices import GRID, RAMP, opened, probe
from test_viewer_statistics import measured
from test_viewer_truth import HOLD_CALLS, hold, release


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(holders=3)
    client = dlvr.Client.local(cluster.dir)
    client.upload("dens", RAMP, times=[1], **GRID)
    client.upload("temp", RAMP, units="K", beside="dens")
    client.upload("nova", RAMP[:9])
    client.upload("small", RAMP, **GRID | {"length_units": "cm"})
    client.upload("later", RAMP, times=[2], **GRID)
    return cluster


@pytest.mark.parametrize(("other", "what"), [("nova", "shape"), ("small", "length_units"), ("later", "times")])
def test_an_expression_is_not_shown_under_a_dataset_of_another_place_or_time(browser, cluster, other, what):
    page = opened(browser, cluster, "dataset=temp")
    page["expression"].send_keys("dens * temp")
    assert measured(page)["Highest"].endswith(" km")
    page.set("dataset", other)
    wait_for(lambda: page["measured"].text == "", "the numbers to go", timeout_s=30)
    page["measure"].click()
    wait_for(lambda: f"must have the same {what}" in page["measure-note"].text, "the refusal")
    page["sight"].click()
    wait_for(lambda: f"must have the same {what}" in page["sighted-note"].text, "the refusal")
    assert page["measured"].text == "" and not page["sighted-picture"].is_displayed()


def test_numbers_go_with_any_dataset_that_they_were_read_from(browser, cluster):
    page = opened(browser, cluster, "dataset=temp")
    dlvr.Client.local(cluster.dir).upload("brief", RAMP, beside="dens")
    page["expression"].send_keys("temp * brief")
    assert measured(page)["Voxels"] == "19,199"
    cluster.run("dataset delete", "brief")
    wait_for(lambda: page["measured"].text == "", "the numbers to go", timeout_s=30)


def test_an_integral_has_all_of_its_unit_or_none(browser, cluster):
    page = opened(browser, cluster, "dataset=dens")
    assert " " not in measured(page)["Integral"]
    page["expression"].send_keys("temp")
    assert measured(page)["Integral"].endswith(" K \N{MULTIPLICATION SIGN} km³")
    page["expression"].send_keys(" * dens")
    assert " " not in measured(page)["Integral"]


def test_an_integral_cubes_the_whole_unit_of_length(browser, cluster):
    dlvr.Client.local(cluster.dir).upload("comoving", RAMP, units="K", **GRID | {"length_units": "Mpc/h"})
    page = opened(browser, cluster, "dataset=comoving")
    assert measured(page)["Integral"].endswith(" K \N{MULTIPLICATION SIGN} (Mpc/h)³")


def test_the_histogram_keeps_the_range_that_its_note_speaks_of(browser, cluster):
    page = opened(browser, cluster, 'dataset=temp&transfer={"scale":"linear","range":[0,12800]}')
    measured(page)
    ticks = page["measured-ticks"].text
    page.set("high", 7)
    wait_for(lambda: "10000" not in page["editor-ticks"].text, "the new axis")
    assert "33% of them lie beyond" in page["measure-note"].text and page["measured-ticks"].text == ticks


def sighted(page, kind="mean"):
    page.set("sight-kind", kind)
    page["sight"].click()
    wait_for(page["sighted-figure"].is_displayed, "the projection")


def test_a_projection_goes_when_the_browser_goes_back_to_another_field(browser, cluster):
    page = opened(browser, cluster, "dataset=dens")
    page.set("dataset", "temp")
    wait_for(lambda: "dataset=temp" in page.driver.current_url, "the second field")
    page["expression"].send_keys("this * 2")
    sighted(page)
    assert "of `temp` * 2" in page["sighted-note"].text
    page.driver.back()
    wait_for(lambda: page["caption"].text.startswith("dens"), "the first field")
    assert not page["sighted"].is_displayed()


def test_a_projection_that_is_under_way_never_comes_under_another_view(browser, cluster):
    page = opened(browser, cluster, "dataset=dens")
    page.run(HOLD_CALLS)
    hold(page, "reductions")
    page["sight"].click()
    page.run("location.hash = 'dataset=temp&limit_ms=30000'")
    wait_for(lambda: page["caption"].text.startswith("temp"), "the other field")
    release(page)
    page.wait_for_frame()
    assert not page["sighted"].is_displayed()


@pytest.mark.parametrize(("shown", "expression"), [("temp", "temp * again"), ("again", "this")])
def test_a_projection_goes_with_a_dataset_that_is_loaded_again(browser, cluster, shown, expression):
    client = dlvr.Client.local(cluster.dir)
    client.upload("again", RAMP, beside="dens")
    page = opened(browser, cluster, f"dataset={shown}")
    page["expression"].send_keys(expression)
    sighted(page)
    cluster.run("dataset delete", "again")
    client.upload("again", 2 * RAMP, beside="dens")
    wait_for(lambda: "has been deleted" in page["sighted-note"].text, "the note", timeout_s=30)
    assert not page["sighted-figure"].is_displayed()
    cluster.run("dataset delete", "again")


def test_close_values_are_told_apart_everywhere(browser, cluster):
    close = (1e6 + np.indices((16, 16, 16))[0] // 2 / 16).astype(np.float32)  # Eight neighbours, for a float32.
    dlvr.Client.local(cluster.dir).upload("close", close, block=16)
    page = opened(browser, cluster, 'dataset=close&surfaces=[{"value":1000000.2}]')
    assert page["surface-values"].get_attribute("value") == "1000000.2"
    wait_for(lambda: "from 1e6 to 1.00000044e6" in page["value-facts"].text, "the range")
    for field in "low", "high", "surface-values":
        assert page.run("return arguments[0].scrollWidth <= arguments[0].clientWidth", page[field]), field

    rows = {name: float(text.split()[0].replace(",", "")) for name, text in measured(page).items()}
    assert np.float32(rows["Lowest"]) == close.min() and np.float32(rows["Highest"]) == close.max()
    assert [rows["Mean"], rows["Integral"] / close.size] == pytest.approx([close.mean(dtype=float)] * 2, abs=1e-3)
    assert rows["Std. dev."] == round(close.std(dtype=float), 1)
    ActionChains(page.driver, duration=0).move_to_element(page["measured-bars"]).perform()
    low, _, high, *_ = page["measured-bars"].get_attribute("title").replace(":", "").split()
    assert 1e6 < float(low) < float(high) < 1e6 + 0.44

    page["from-z"].click()
    sighted(page)
    ActionChains(page.driver, duration=0).move_to_element(page["sighted-picture"]).perform()
    assert float(page["sighted-value"].text) == pytest.approx(close.mean(dtype=float), abs=0.04)
    page["sighted-close"].click()
    for row in "colour-bar-ticks", "editor-ticks", "measured-ticks":
        ticks = page[row].text.split()
        assert len(set(ticks)) == len(ticks) >= 2

    page.set("mode", 0)
    page.wait_for_slice("x =")
    for up in -100, 30, 200:
        (x, y, z), text = probe(page, 0, up)
        assert np.float32(text) == close[z, y, x]
