"""An empty folder is no witness in a recovery. It must have become one by the time that its holder counts as ready."""

from __future__ import annotations

import pytest

from harness import StartCluster, pause_together
from test_forgetful_catalog import SERIES, only_these_run, restore
from test_recovery import await_recovery
from test_unheard_holders import NO_REPAIR


@pytest.mark.parametrize("since", ["the first start", "a wipe", "a wipe and a cold start"])
def test_holders_are_witnesses_as_soon_as_they_serve(start_cluster: StartCluster, since: str) -> None:
    cluster = start_cluster(*NO_REPAIR)
    if "wipe" in since:
        for holder in cluster.holders:
            holder.wipe()
        cold = cluster.catalog + cluster.gateways if "cold" in since else []
        for node in cold:
            node.kill()
        for node in cold:
            node.restart()
        only_these_run(cluster, cluster.holders)
        await_recovery(cluster)
    pause_together(cluster.holders)
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, cluster.holders[1:])
    assert cluster.run("recover", check=False).returncode == 3
    created = cluster.call("PUT", "/v1/datasets/run", SERIES)
    assert created.status < 300, created.body
