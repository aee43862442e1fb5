"""Uploads get through though each of their steps in the catalog takes a long round trip."""

from __future__ import annotations

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from harness import StartCluster
from member_proxy import Relay, proxies_for
from uploads import Noise, is_saved

MAY_STARVE = pytest.mark.xfail(strict=False, raises=AssertionError, reason="queued commits can outlast the gap")


@pytest.mark.parametrize(("writers", "delay_s"), [(1, 0.3), pytest.param(4, 1.2, marks=MAY_STARVE)])
def test_uploads_get_between_the_fences_of_frequent_audits(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, writers: int, delay_s: float
) -> None:
    # This has holders audited twice a second. One that is being refilled is audited every 5 s.
    cluster = start_cluster("--set", "orphan_age_s=1", holders=3)
    noise = Noise(cluster)
    relay = Relay.relay

    def relay_from_afar(self: Relay, body: bytes, is_read: bool) -> None:
        time.sleep(delay_s)
        relay(self, body, is_read)

    with proxies_for(cluster, cluster.gateways[0], cluster.catalog):
        monkeypatch.setattr(Relay, "relay", relay_from_afar)
        blocks = range(max(4, 2 * writers))
        with ThreadPoolExecutor(writers) as pool:
            assert all(map(is_saved, pool.map(noise.put, blocks)))
        noise.assert_reads_back(blocks)
