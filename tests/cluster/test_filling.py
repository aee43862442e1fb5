"""Newcomers are filled side by side, and filling and draining show how far they are."""

from __future__ import annotations

import re

from harness import StartCluster, wait_for
from uploads import Noise, copies_on, status_of


def test_newcomers_fill_together_and_show_progress_as_a_drain_does(start_cluster: StartCluster) -> None:
    settings = "--set", "repair_grace_s=1", "--set", "region_copies=0,0,0", "--set", "cluster_edge=1"
    cluster = start_cluster(*settings, "--slowdown", "2:2", holders=12)
    newcomers = cluster.holders[6:]
    for holder in newcomers:
        holder.kill()
    noise = Noise(cluster, side=6, block=32).put_all()
    cluster.down()
    cluster.up("--link-mbit", 8)

    # Until then, the report may be from before the restart.
    wait_for(lambda: sum(copies_on(cluster, holder) for holder in newcomers), "the first copies to move")
    shown = re.compile(r"copies to move to new holders, [1-9]\d?% done, about \d+ s left")
    wait_for(lambda: shown.search(cluster.run("status").stdout), "the status to show the progress")
    wait_for(lambda: not status_of(cluster)["repair"]["copies_to_move"], "the filling to end")
    share = 3 * len(noise.blocks) / len(cluster.holders)
    wait_for(lambda: all(copies_on(cluster, holder) > share / 3 for holder in newcomers), "each to have its part")

    assert re.search(r"copies left to move, \d+% done, about \d+ s left", cluster.run("drain", "h0").stderr)
    noise.wait_until_whole()
