"""A catalog member whose rejoining is interrupted still comes to vote."""

from __future__ import annotations

import json
import os
import signal
from pathlib import Path

from catalog_records import has_started
from harness import Node, StartCluster, etcdctl, pause_together, wait_for
from test_catalog import put, voters
from uploads import Noise, is_saved


def children_of(member: Node) -> list[int]:
    return [
        int(pid) for file in Path(f"/proc/{member.pid}/task").glob("*/children") for pid in file.read_text().split()
    ]


def has_learners_seat(member: Node, asked: Node) -> bool:
    listed = wait_for(lambda: etcdctl(asked, "member", "list", "--write-out=json").stdout, "the seats")
    return any(seat.get("name") == member.id and seat.get("isLearner") for seat in json.loads(listed)["members"])


def test_a_learner_that_had_caught_up_votes_after_a_power_cut(start_cluster: StartCluster) -> None:
    """One voter stays off, so there is a quorum after one more loss only if the learner has been promoted."""
    cluster = start_cluster(holders=3)
    lost, second, witness, _, joiner = cluster.catalog
    noise = Noise(cluster, side=1)

    def is_caught_as_learner() -> bool:
        """Pauses the process that would promote it. Its etcd runs on."""
        joiner.wipe()
        joiner.restart()
        wait_for(lambda: any(joiner.dir.glob("*/member/snap/db")), "its etcd to start", pause_s=0.002)
        joiner.pause()
        put(witness, key := f"after-{joiner.pid}")
        read = "get", "--consistency=s", f"test/{key}"
        wait_for(lambda: joiner.id in voters(witness) or etcdctl(joiner, *read).stdout, "it to catch up")
        return has_learners_seat(joiner, witness)

    wait_for(is_caught_as_learner, "a learner that has caught up", timeout_s=300)
    pause_together(cluster.nodes)
    for child in children_of(joiner):
        os.kill(child, signal.SIGKILL)
    for node in cluster.nodes:
        node.kill()

    def has_vote() -> bool:
        for node in cluster.nodes:
            if node is not lost and not node.running:
                node.restart()  # As systemd does.
        return has_started(joiner) and joiner.id in voters(witness)

    wait_for(has_vote, "the learner to vote", pause_s=0.5)
    second.kill()
    wait_for(lambda: is_saved(noise.put(0)), "an upload with two members lost")
    noise.assert_reads_back()
