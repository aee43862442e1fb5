"""Copies that have nowhere to go keep no others from being made."""

from __future__ import annotations

from pathlib import Path

import numpy as np

from harness import StartCluster, wait_for
from test_hidden_damage import configure
from test_saving import all_block_bytes_on
from uploads import block_bytes_on, in_parallel, status_of

TIMESTEPS, BLOCKS = 14, 1024
CUBES_IN_A_PLAN = 4096


def test_an_old_disk_is_refilled_while_a_full_group_waits_for_room(start_cluster: StartCluster, tmp_path: Path) -> None:
    settings = "repair_grace_s=3", "region_copies=0,0,0", "cluster_edge=1", "holder.disk_mb=1000"
    cluster = start_cluster(*(word for setting in settings for word in ("--set", setting)), holders=4)
    first, old, third, second = cluster.holders  # The first and the last share a group.
    np.save(file := tmp_path / "thin.npy", np.random.default_rng(1).random((2, 512, 512), np.float32))
    load = "--dataset", "thin", "--block", 16, "--timesteps", TIMESTEPS, "--wait", 0
    cluster.run("ingest", *load, *[file] * (TIMESTEPS - 1))
    old.snapshot()
    cluster.run("ingest", *load, "--first-timestep", TIMESTEPS - 1, file)
    whole_bytes = all_block_bytes_on(old)

    full, lost = sorted((first, second), key=block_bytes_on)
    configure(full, "disk_mb", int(all_block_bytes_on(full)) // 2**20 + 1)
    full.restart()
    wait_for(lambda: block_bytes_on(full), "it to start")
    cluster.wait_until_serving()
    lost.kill()
    wait_for(lambda: status_of(cluster)["repair"]["copies_stuck"] > CUBES_IN_A_PLAN, "the group to be full")

    old.roll_back()
    old.restart()
    wait_for(lambda: all_block_bytes_on(old) >= whole_bytes, "the old disk to be refilled", timeout_s=300, pause_s=0.5)
    for holder in third, full:
        holder.kill()
    path = f"/v1/datasets/thin/timesteps/{TIMESTEPS - 1}/blocks"
    assert set(in_parallel(lambda block: cluster.call("GET", f"{path}/{block}").status, range(BLOCKS))) == {200}
