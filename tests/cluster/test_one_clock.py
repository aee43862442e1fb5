"""A frame's limit runs from its arrival, whatever it has to wait for."""

from __future__ import annotations

import time

import pytest

from harness import StartCluster
from member_proxy import proxies_for


@pytest.mark.timed
def test_a_frame_waits_for_word_of_its_token_only_until_its_limit(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    with proxies_for(cluster, cluster.gateways[0], cluster.catalog) as proxies:
        for proxy in proxies:
            proxy.delay_s = 3
        began = time.monotonic()
        refusal = cluster.call("POST", "/v1/frames", {"dataset": "any", "limit_ms": 300}, token="unknown")
        assert time.monotonic() - began < 2
        assert (refusal.status, refusal.json()["reason"]) == (503, "catalog_down")
