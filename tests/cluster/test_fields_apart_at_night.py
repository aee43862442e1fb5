"""Two fields on different holders stay whole together while the part-time holders are away."""

from __future__ import annotations

import dlvr
from harness import StartCluster, wait_for
from test_colours_apart import draw
from test_derived import loaded
from test_dialling_out import close_ports
from test_part_time import declare, entries
from uploads import in_parallel


def test_frames_and_reductions_lack_no_block(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=12)
    sleepers = cluster.holders[4:]
    declare(cluster, sleepers)
    close_ports(cluster, cluster.holders[:4])
    loaded(cluster, timesteps=2)
    client = dlvr.Client.local(cluster.dir)
    by_day = client.statistics("density * speed")
    for holder in sleepers:
        holder.kill()
    wait_for(lambda: all(entry["state"] != "up" for entry in entries(cluster, sleepers)), "the night")
    for frame in in_parallel(lambda _: draw(cluster), range(6)):
        assert min(frame.manifest["blocks"]["level"]) >= 0
    assert client.statistics("density * speed").count == by_day.count
