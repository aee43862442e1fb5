"""Newcomers are filled side by side, and filling and draining show how far they are."""

from __future__ import annotations

import re

from harness import Json, StartCluster, wait_for
from uploads import Noise, copies_on, status_of


def test_newcomers_fill_together_and_show_progress_as_a_drain_does(start_cluster: StartCluster) -> None:
    settings = "--set", "repair_grace_s=1", "--set", "region_copies=0,0,0", "--set", "cluster_edge=1"
    cluster = start_cluster(*settings, "--slowdown", "2:2", holders=12)
    newcomers = cluster.holders[6:]
    for holder in newcomers:
        holder.kill()
    noise = Noise(cluster, side=7, block=32).put_all()
    cluster.down()
    cluster.up("--link-mbit", 8)

    def filling() -> Json | None:
        repair: Json = status_of(cluster)["repair"]
        return repair if repair["copies_to_move"] and repair["copies_made"] else None

    assert wait_for(filling, "some copies to have moved")["seconds_left"] > 0
    assert re.search(r"copies to move to new holders, \d+% done, about \d+ s left", cluster.run("status").stdout)
    wait_for(lambda: not filling(), "the filling to end")
    share = 3 * len(noise.blocks) / len(cluster.holders)
    wait_for(lambda: all(copies_on(cluster, holder) > share / 3 for holder in newcomers), "each to have its part")

    assert re.search(r"copies left to move, \d+% done, about \d+ s left", cluster.run("drain", "h0").stderr)
    noise.wait_until_whole()
