"""An empty folder is no witness in a recovery. It must have become one by the time that its holder counts as ready."""

from __future__ import annotations

import pytest

from harness import StartCluster, pause_together, wait_for
from test_forgetful_catalog import SERIES, only_these_run, put_images_back, take_images
from test_recovery import await_recovery
from test_unheard_holders import NO_REPAIR
from uploads import Noise, copies_on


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
    take_images(cluster)
    put_images_back(cluster, cluster.holders[1:])
    created = cluster.call("PUT", "/v1/datasets/run", SERIES)
    assert created.status < 300, created.body


def test_repair_puts_no_copy_on_a_holder_without_the_description(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    leaver, blocked, _ = cluster.holders[::3]
    only_these_run(cluster, cluster.holders[:3])
    Noise(cluster).put_all()
    (blocked.dir / next(leaver.dir.glob("*.dataset")).name / "in the way").mkdir(parents=True)
    only_these_run(cluster, cluster.holders)
    cluster.run("drain", "--no-wait", leaver.id)
    wait_for(lambda: copies_on(cluster, leaver) == 0, "the copies to move")
    assert copies_on(cluster, blocked) == 0
