"""A frame's limit runs from its arrival, whatever it has to wait for."""

from __future__ import annotations

import time

import pytest

from harness import Cluster, StartCluster, pause_together, wait_for
from member_proxy import proxies_for
from test_forgetful_catalog import restore
from uploads import Noise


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


def seconds_to_refuse(cluster: Cluster, token: str, reason: str) -> float:
    """The least of five, since a busy machine can only add to a wait."""

    def ask() -> float | None:
        began = time.monotonic()
        try:
            given = cluster.call("POST", "/v1/frames", {"dataset": "noise", "limit_ms": 100}, token=token).json()[
                "reason"
            ]
        except ConnectionError:
            given = "a hang-up"
        return time.monotonic() - began if given == reason else None

    return min(wait_for(ask, reason) for _ in range(5))


@pytest.mark.timed
def test_a_frame_waits_for_holders_after_a_restore_only_until_its_limit(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, holders=[])
    assert seconds_to_refuse(cluster, cluster.token, "too_few_holders") < 0.3


@pytest.mark.timed
def test_a_frame_waits_for_a_lapsed_lease_only_until_its_limit(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    token = cluster.run("token create", "ada").stdout.strip()
    pause_together(cluster.catalog + cluster.holders)
    assert seconds_to_refuse(cluster, token, "a hang-up") < 0.3
