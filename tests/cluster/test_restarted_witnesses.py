"""Without the catalog, a gateway serves on the holders' word that no token has been revoked."""

from __future__ import annotations

import time

import pytest

from harness import StartCluster
from uploads import Noise


@pytest.mark.xfail(strict=True, raises=ConnectionError, reason="a restarted holder may have an old disk")
def test_reads_go_on_after_most_holders_restart_together(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    noise = Noise(cluster).put_all()
    for node in *cluster.catalog, *cluster.holders:
        node.kill()
    for holder in cluster.holders:
        holder.restart()
    time.sleep(8)  # Longer than a gateway's lease.
    assert cluster.call("GET", noise.path(0)).status == 200
