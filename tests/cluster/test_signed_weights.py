"""Weights of both signs, such as a velocity, can give a negative variance."""

import numpy as np
import pytest

import dlvr


def test_a_negative_variance_has_no_deviation(start_cluster):
    with dlvr.Client.local(start_cluster(holders=3).dir) as client:
        client.upload("v", np.float32([[[1, 2, 3]]]))
        client.upload("w", np.float32([[[-1, 3, -1]]]))
        signed = client.statistics("v", weight="w")
        assert signed.mean == 2 and np.isnan(signed.std)
        assert np.isnan(client.profile("v", by="z", bins=1, weight="w").std).all()
        assert client.statistics("v", weight="-abs(w)").std == pytest.approx(0.4**0.5)
