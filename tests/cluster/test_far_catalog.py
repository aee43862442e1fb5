"""Uploads get through though each of their steps in the catalog takes a long round trip."""

from __future__ import annotations

import time

import pytest

from harness import StartCluster
from member_proxy import Relay, proxies_for
from uploads import Noise, is_saved


def test_uploads_get_between_the_fences_of_frequent_audits(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    # This has holders audited twice a second. One that is being refilled is audited every 5 s.
    cluster = start_cluster("--set", "orphan_age_s=1", holders=3)
    noise = Noise(cluster, side=2)
    relay = Relay.relay

    def relay_from_afar(self: Relay, body: bytes, is_read: bool) -> None:
        time.sleep(0.3)
        relay(self, body, is_read)

    with proxies_for(cluster, cluster.gateways[0], cluster.catalog):
        monkeypatch.setattr(Relay, "relay", relay_from_afar)
        for block in range(4):
            assert is_saved(noise.put(block))
        noise.assert_reads_back(range(4))
