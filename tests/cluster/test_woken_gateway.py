"""A gateway whose copy of the catalog is merely old must not take the holders' receipts for a sign of a loss."""

from __future__ import annotations

from catalog_records import HOMES, has_started, records
from harness import StartCluster, wait_for
from test_keeping_records import forget_history, revision_after
from uploads import Noise, is_saved


def test_a_gateway_that_wakes_after_a_compaction_begins_no_recovery(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    (awake, sleeper), noise = cluster.gateways, Noise(cluster, side=2)
    assert is_saved(noise.put(0))
    sleeper.pause()
    for member in cluster.catalog:  # Ends its watch.
        member.restart()
        wait_for(lambda member=member: has_started(member) and records(member, HOMES), "the member")
    for holder in cluster.holders:
        holder.restart()
    for block in 1, 2, 3:
        wait_for(lambda block=block: is_saved(noise.put(block)), "the upload")
    forget_history(cluster, wait_for(lambda: revision_after(cluster, "get", "none"), "the catalog"))
    recoveries = awake.log.read_text().count("the catalog is recovering")
    sleeper.resume()
    cluster.wait_until_serving()
    wait_for(lambda: is_saved(noise.put(4, gateway=1)), "an upload, which waits until the holders are inspected")
    assert is_saved(noise.put(5))
    assert awake.log.read_text().count("the catalog is recovering") == recoveries
