"""Uploads get through though each of their steps in the catalog takes a long round trip."""

from __future__ import annotations

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from catalog_records import records
from harness import StartCluster, wait_for
from member_proxy import Relay, proxies_for
from uploads import Noise, is_saved

FENCE = "dlvr/1/live/directory/fence"


# An upload has 60 s, and starved proxies multiply the delay.
@pytest.mark.parametrize(("writers", "delay_s"), [(1, 0.3), pytest.param(4, 1.2, marks=pytest.mark.timed)])
def test_uploads_get_between_the_fences_of_frequent_audits(
    start_cluster: StartCluster, monkeypatch: pytest.MonkeyPatch, writers: int, delay_s: float
) -> None:
    # This has holders audited twice a second. One whose blocks are being moved is audited every 15 s.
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


def test_known_losses_are_checked_again_without_a_fence(start_cluster: StartCluster) -> None:
    """Every copy is lost, so only uploads can mend them."""
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3)
    noise, gateway = Noise(cluster, side=2).put_all(), cluster.gateways[0]
    for holder in cluster.holders:
        holder.wipe()
    for node in *cluster.holders, gateway:
        node.restart()
    cluster.wait_until_serving()

    def is_mended_without_a_fence(block: int) -> bool:
        wait_for(lambda: gateway.metrics()["dlvr_lost_copies"] == 3 * (len(noise.blocks) - block), "the losses")
        fence = records(cluster.catalog[0], FENCE)[FENCE]
        assert is_saved(noise.put(block))
        wait_for(lambda: gateway.metrics()["dlvr_lost_copies"] == 3 * (len(noise.blocks) - block - 1), "the recheck")
        return records(cluster.catalog[0], FENCE)[FENCE] == fence

    assert any(map(is_mended_without_a_fence, noise.blocks))  # The first audits may still be under way.
