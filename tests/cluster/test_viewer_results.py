"""The viewer shows a measurement only with the data, the units and the axis that it was made for."""

import pytest

import dlvr
from harness import wait_for
from test_viewer_slices import GRID, RAMP, opened
from test_viewer_statistics import measured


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
