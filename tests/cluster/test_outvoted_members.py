"""A member whose write old images have outvoted cannot hide their cold start. See journal/recovering.md."""

from __future__ import annotations

from pathlib import Path

from catalog_records import RECOVERING, has_started
from harness import Node, StartCluster, etcdctl, http_call, pause_together, wait_for
from test_cold_starts import assert_comes_back, put_back, resume_helpers, start_with_a_stalled_helper
from test_forgetful_catalog import only_these_run, take_images
from test_unheard_holders import NO_REPAIR
from uploads import Noise, in_parallel, is_saved


def test_a_member_whose_term_old_images_repeat_hides_no_loss(start_cluster: StartCluster, tmp_path: Path) -> None:
    """It takes their log for the sequel of its own. Two members miss both elections, and never restart."""
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    gateway, laggards, (outvoted, *old) = cluster.gateways[0], cluster.catalog[:2], cluster.catalog[2:]
    known = Noise(cluster, side=1, name="known")
    for member in old:
        member.snapshot()
    pause_together(laggards)
    for member in outvoted, *old:  # So that no message will wait in the laggards' sockets.
        member.restart()
    wait_for(lambda: is_saved(known.put(0)), "the catalog")
    only_these_run(cluster, cluster.holders[:3])
    wait_for(lambda: is_saved(saved.put(0)), "the upload")
    gateway.wipe()
    outvoted.pause()
    put_back(old)
    only_these_run(cluster, cluster.holders[3:])
    start_with_a_stalled_helper(old, tmp_path)
    for member in laggards:
        member.resume()
    member = wait_for(lambda: next((one for one in old if etcdctl(one, "get", "x").returncode == 0), None), "a quorum")
    in_parallel(lambda _: etcdctl(member, "del", "x"), range(60))  # The new log becomes the longer one.
    outvoted.resume()
    for _ in range(4):  # After a split vote the terms differ, and it never follows.
        if etcdctl(outvoted, "del", "x").returncode == 0:
            break

    logged = gateway.log.stat().st_size
    gateway.restart()

    def serves_or_has_given_up() -> bool:
        has_given_up = b"the catalog is not working" in gateway.log.read_bytes()[logged:]
        return has_given_up or http_call(gateway.status_url, "GET", "/healthz").status == 200

    wait_for(serves_or_has_given_up, "the gateway")
    metrics = wait_for(gateway.metrics, "the gateway, which may restart itself")
    assert metrics["dlvr_holders_ready"] == 0 or metrics["dlvr_recovering"], "it has believed the unmarked catalog"
    assert not is_saved(other.put(0))

    outvoted.kill()
    resume_helpers(old)
    cluster.wait_until_serving()
    assert_comes_back(cluster, saved, other)


def has_marked(member: Node) -> bool:
    return has_started(member) and not (member.dir / "etcd/unsure").exists()


def test_a_gateway_marks_a_cold_start_that_no_member_has_marked(start_cluster: StartCluster) -> None:
    """The state to which the elections above lead only by chance: Raft's term alone tells of the cold start."""
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    cluster.gateways[0].wipe()
    only_these_run(cluster, cluster.holders[3:])
    put_back(cluster.catalog)
    for member in cluster.catalog:
        member.restart()
    wait_for(lambda: all(map(has_marked, cluster.catalog)), "the members' marks")
    for marks in RECOVERING, "dlvr/1/stored/marked/", "dlvr/1/stored/era/":
        wait_for(lambda marks=marks: etcdctl(cluster.catalog[0], "del", "--prefix", marks).returncode == 0, "a quorum")
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    assert not is_saved(other.put(0))
    assert_comes_back(cluster, saved, other)
