"""A few extreme voxels do not take the colours away from the rest."""

import numpy as np
import pytest

import dlvr


@pytest.fixture(scope="module")
def client(start_module_cluster):
    return dlvr.Client.local(start_module_cluster(holders=3).dir)


@pytest.mark.parametrize("decades", [12, 20])
@pytest.mark.parametrize(("count", "extreme"), [(3, 1e12), (30, 1e30), (100, 1e12)])
def test_a_field_of_many_decades_stays_bright(client, decades, count, extreme):
    values = 10 ** (-decades * np.linalg.norm(np.indices((64, 64, 64)) - 31.5, axis=0) / 55)
    values.flat[np.random.default_rng(0).integers(0, values.size, count)] = extreme
    client.upload(name := f"star-{decades}-{count}", values, block=64)
    top = client.render(name, width=32, full_detail=True).shorthand["transfer"]["range"][1]
    assert 0.1 < top / np.quantile(values, 0.9995) < 20


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="its upper quartile is estimated from summaries")
def test_noise_of_many_decades_gets_a_log_scale(client):
    client.upload("noise", 10 ** np.random.default_rng(1).uniform(-12, 0, (64, 64, 64)), block=32)
    assert client.render("noise", width=32, full_detail=True).shorthand["transfer"]["scale"] == "log"
