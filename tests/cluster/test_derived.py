"""Expressions in reductions, and the datasets that holders derive from them, held against NumPy."""

import io
import json

import numpy as np
import pytest
import unyt

import dlvr
from harness import pause_together
from test_reductions import FIELDS, ORIGIN, SPACING, TIMES
from test_voxels import level_of

EXPRESSIONS = [
    "density * speed**2 / 2",
    "log10(heat / density**(5/3))",
    "(x*speed + y*density)/sqrt(x**2 + y**2 + (z-30)**2)",
    "where(speed > 0, exp(-density), minimum(heat, 1e3) / speed)",
]


def expected(expression, timestep=0, level=0):
    inputs = {name: level_of(FIELDS[name][timestep], level).astype(float) for name in FIELDS if name in expression}
    has_data = np.all([np.isfinite(values) for values in inputs.values()], axis=0)
    indices = np.indices(has_data.shape)[::-1]
    places = {axis: ORIGIN[n] + (indices[n] + 0.5) * (SPACING[n] * 2**level) for n, axis in enumerate("xyz")}
    with np.errstate(all="ignore"):
        values = eval(expression, vars(np) | inputs | places)
    return np.where(has_data & np.isfinite(values), values, np.nan).astype(np.float32)


def loaded(cluster, timesteps=3):
    client = dlvr.Client.local(cluster.dir)
    grid = {"block": 16, "origin": ORIGIN, "spacing": SPACING, "times": TIMES[:timesteps], "length_units": "cm"}
    client.upload("density", *FIELDS["density"][:timesteps], progress=False, **grid)
    client.upload("heat", *FIELDS["heat"][:timesteps], progress=False, beside="density")
    client.upload("speed", *FIELDS["speed"][:timesteps], progress=False, **grid)  # It lies apart.
    return client


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    return start_module_cluster("--set", "cluster_edge=2", holders=9)


@pytest.fixture(scope="module")
def client(cluster):
    return loaded(cluster)


@pytest.mark.parametrize("when", [{}, {"timestep": 2, "level": 1}])
@pytest.mark.parametrize("expression", EXPRESSIONS)
def test_reductions_of_an_expression_are_numpys(client, expression, when):
    values = expected(expression, **when).astype(float)
    found = client.statistics(expression, **when)
    assert (found.count, found.min, found.max) == (np.isfinite(values).sum(), np.nanmin(values), np.nanmax(values))
    np.testing.assert_allclose(found.mean, np.nanmean(values), rtol=1e-9)
    column = client.project(expression, "y", **when)
    np.testing.assert_allclose(column, np.nansum(values, axis=1) * SPACING[1] * 2 ** when.get("level", 0), rtol=1e-9)

    # As bins, as a weight and as a condition.
    heat, weights, kept = (expected(text, **when).astype(float) for text in ("heat", "density**2", "abs(speed)"))
    counts = np.isfinite(values + heat + weights) & (kept <= 30)
    phase = client.phase("heat", expression, 9, weight="density**2", where={"abs(speed)": (None, 30)}, **when)
    sums, _, edges = np.histogram2d(heat[counts], values[counts], 9, weights=weights[counts])
    np.testing.assert_allclose(phase.edges[1], edges)
    np.testing.assert_allclose(phase.weight, sums, rtol=1e-9)


def test_expressions_go_with_quantities_figures_and_the_command(cluster, client):
    text = "sqrt(2e0 * x**2 + density)"
    near = client.profile(text, sphere=(unyt.unyt_array([0, 50, 300], "mm"), unyt.unyt_quantity(40, "mm")))
    np.testing.assert_array_equal(near.mean, client.profile(text, sphere=((0, 5, 30), 4)).mean)
    assert near.figure().axes[0].get_ylabel() == "mean " + text
    client.project(text, (1, 2, 3)).figure().savefig(io.BytesIO())
    printed = json.loads(cluster.run("statistics", "--dataset", text, "--where", "speed*2:0:", "--json").stdout)
    assert printed["max"] == np.nanmax(expected(text)[expected("speed") >= 0])


@pytest.mark.parametrize(("number", "expression"), list(enumerate(EXPRESSIONS)))
def test_a_derived_dataset_is_what_an_upload_would_have_saved(client, number, expression):
    name = f"derived{number}"
    made = client.derive(name, expression, units="erg", timesteps=[1])
    assert (made["ready"], made["times"], made["units"], made["expression"]) == ([1], TIMES, "erg", expression)
    np.testing.assert_array_equal(client.voxels(name), expected(expression, 1))
    client.upload(f"loaded{number}", expected(expression, 1), beside="density", progress=False)
    ours, theirs = (client.render(each, width=64, full_detail=True).manifest for each in (name, f"loaded{number}"))
    assert (ours["data"], ours["blocks"]) == (theirs["data"], theirs["blocks"])


def test_refusals_leave_no_dataset_behind(cluster, client):
    client.upload("heat-2", FIELDS["speed"][0], beside="density", progress=False)
    client.upload("small", FIELDS["speed"][0, :9], progress=False)
    assert client.statistics("2 * `heat-2`").max == 2 * client.statistics("heat-2").max == 100
    for expression, status, words in [
        ("2 * heat-2", 400, "write `heat-2`"),
        ("heat**9", 400, "multiply it by a constant"),
        ("density + small", 400, "the same shape"),
        ("density + nothing", 404, "nothing"),
        ("x + 1", 400, "must read a dataset"),
        ("density.real(1)", 400, "none of the functions"),
    ]:
        for call in client.statistics, lambda text: client.derive("refused", text):
            with pytest.raises(dlvr.Refused, match=words) as refusal:
                call(expression)
            assert refusal.value.status == status
    assert client.statistics("density * 1e-60").max == pytest.approx(1e-60 * client.statistics("density").max, 1e-7, 0)
    with pytest.raises(dlvr.Refused, match=r"reach only 2\.0e-60"):
        client.derive("refused", "density * 1e-60")
    assert cluster.call("GET", "/v1/datasets/refused").status == 404
    reader = cluster.run("token create", "reader", "--rights", "read").stdout.strip()
    assert cluster.call("POST", "/v1/datasets/refused/derive", {"expression": "heat"}, token=reader).status == 403

    # No dataset mixes two definitions.
    client.derive("twice", "2 * `heat-2`")
    cluster.run("dataset delete", "heat-2")
    client.upload("heat-2", FIELDS["speed"][1], beside="density", progress=False)
    for name, expression, words in ("heat", "-density", "loaded"), ("twice", "2 * `heat-2`", "earlier datasets"):
        with pytest.raises(dlvr.Refused, match=words):
            client.derive(name, expression)


def test_deriving_outlasts_holders_and_a_gateway_and_follows_a_series(start_cluster):
    cluster = start_cluster(holders=9, gateways=2)
    client = loaded(cluster, timesteps=2)
    for holder in cluster.holders:
        cluster.fault("slow", holder, 4)
    gateway = next(gateway for gateway in cluster.gateways if gateway.url == client._gateways.urls[0])

    def progress(done):
        if 0.06 < done < 1 and gateway.running:
            cluster.holders[0].kill()
            pause_together(cluster.holders[1:2])
            gateway.kill()

    expression = EXPRESSIONS[2]
    assert client.derive("flow", expression, progress=progress)["ready"] == [0, 1]
    assert not gateway.running
    for name in "density", "speed":
        client.append(name, FIELDS[name][2], time=TIMES[2], progress=False)
    grown = json.loads(cluster.run("derive", "--dataset", "flow", "--json", expression).stdout)
    assert (grown["ready"], grown["times"]) == ([0, 1, 2], TIMES)
    for timestep in range(3):
        np.testing.assert_array_equal(client.voxels("flow", timestep=timestep), expected(expression, timestep))
    assert client.project("flow").values.tobytes() == client.project(expression).values.tobytes()
