"""Datasets are combined only where they agree on places and moments, and a call sticks to those that it began with."""

import json

import numpy as np
import pytest

import dlvr
from dlvr.reduction_call import _Call
from test_reductions_under_faults import gateway_in_use

ONES = np.ones((16, 16, 16), "f4")


@pytest.fixture(scope="module")
def client(start_module_cluster):
    client = dlvr.Client.local(start_module_cluster(holders=3).dir)
    load(client, "density")
    client.upload("bare", ONES, ONES, ONES)
    return client


def load(client, name, **changes):
    client.upload(name, ONES, ONES, ONES, **{"times": [0, 0.1, 0.2], "time_units": "s", "length_units": "km"} | changes)


def routes(client, other, timestep):
    when = {"timestep": timestep}
    return [
        lambda: client.statistics(f"density * {other}", **when),
        lambda: client.statistics(f"bare * density * {other}", timesteps=[0, timestep]),
        lambda: client.profile("density", weight=other, **when),
        lambda: client.histogram("density", where={other: (0, 2)}, **when),
        lambda: client.phase("density", other, **when),
        lambda: client.project("density", weight=other, **when),
        lambda: client.derive(f"{other}{timestep}", f"density * {other}", timesteps=[timestep]),
        lambda: client.render("density", colour_by=other, width=16, full_detail=True, **when),
    ]


@pytest.mark.parametrize(("key", "value"), [("times", [0, 0.2, 0.3]), ("time_units", "ms"), ("length_units", "cm")])
def test_every_route_refuses_datasets_that_disagree(client, key, value):
    load(client, key, **{key: value})
    for route in *routes(client, key, 1), lambda: client.move(key, beside="density"):
        with pytest.raises(dlvr.Refused, match=f"must have the same {key}") as refusal:
            route()
        assert refusal.value.status == 400 and '"density"' in str(refusal.value) and f'"{key}"' in str(refusal.value)
    assert client.statistics(key, timesteps="all").mean.tolist() == [1, 1, 1]
    for route in routes(client, key, 0) if key == "times" else []:
        route()


def test_spellings_and_times_in_single_precision_are_no_obstacle(client):
    load(client, "alike", times=np.float32([0, 0.1, 0.2]).tolist(), time_units="seconds", length_units="Kilometres")
    product, *_ = [route() for route in routes(client, "alike", 1)]
    assert product.mean == 1
    load(client, "early", times=[1.7e9, 1.7e9 + 60, 1.7e9 + 120])
    load(client, "late", times=[1.7e9 + 1, 1.7e9 + 61, 1.7e9 + 121])
    with pytest.raises(dlvr.Refused, match="the same times"):
        client.statistics("early * late")


def test_prefixes_may_be_spelt_out(client):
    for n, spellings in enumerate([("\N{MICRO SIGN}m", "micrometers"), ("nm", "nanometre"), ("Rsun", "R_sun")]):
        client.upload(f"short{n}", ONES, length_units=spellings[0])
        client.upload(f"long{n}", ONES, length_units=spellings[1])
        assert client.statistics(f"short{n} * long{n}").mean == 1


def test_a_derived_dataset_has_the_times_and_units_of_any_input(client):
    made = client.derive("masked", "bare * density")
    assert (made["times"], made["time_units"], made["length_units"]) == ([0, 0.1, 0.2], "s", "km")


def test_an_append_keeps_fields_beside_one_another_in_step(client):
    client.upload("gas", ONES, times=[0])
    for name in "heat", "speed":
        client.upload(name, ONES, beside="gas")
    client.append("heat", ONES, time=1)
    for name in "gas", "speed":
        with pytest.raises(dlvr.Refused, match="heat has 1 for timestep 1, not 2"):
            client.append(name, ONES, time=2)
    client.append("speed", np.nan * ONES, time=1)
    for name in "speed", "heat":
        client.append(name, 3 * ONES, time=2)
    np.testing.assert_array_equal(client.statistics("heat * speed", timesteps="all").mean, [1, np.nan, 9])


def test_coordinates_need_only_a_grid_and_hide_no_dataset(client):
    assert client.statistics("z", weight="density").mean == client.statistics("1 * z", weight="density").mean == 8
    client.upload("y", ONES[:8])
    client.upload("z", ONES / 4)
    for call in client.statistics, lambda text: client.derive("metals", text):
        with pytest.raises(dlvr.Refused, match=r"write `z` for that dataset, or z\(\) for the coordinate"):
            call("density * z")
    texts = "density * `z`", "density * z()", "density * y", "z"
    assert [client.statistics(text, weight="density").mean for text in texts] == [0.25, 8, 8, 0.25]


def test_a_series_goes_on_only_with_all_the_same_datasets(start_cluster, monkeypatch):
    cluster = start_cluster(holders=3, gateways=2)
    client, other = dlvr.Client.local(cluster.dir), dlvr.Client.local(cluster.dir)
    for name in "density", "nickel":
        load(client, name)
    gateway, take = gateway_in_use(cluster, client), _Call.take

    def take_until_it_dies(call, text):
        take(call, text)
        if json.loads(text)["status"] == "ok" and gateway.running:
            cluster.run("dataset delete", "nickel")
            load(other, "nickel")
            gateway.kill()
            raise ConnectionResetError  # The rest may have arrived already.

    monkeypatch.setattr(_Call, "take", take_until_it_dies)
    with pytest.raises(dlvr.Refused, match='"nickel" has been deleted and made again'):
        client.statistics("density * nickel", timesteps="all")


def test_two_gateways_that_answer_at_once_are_not_mixed():
    call = _Call({}, None)
    for name, timestep in ("old", 0), ("new", 0), ("new", 1):
        line = {"status": "ok", "timestep": timestep, "timesteps": [0, 1], "input_ids": {"nickel": name}}
        call.take(json.dumps(line).encode())
    assert [line["input_ids"]["nickel"] for line in call.results()] == ["new", "new"]
