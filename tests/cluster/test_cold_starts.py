"""Members that start from old images look intact, so no gateway may act on their catalog before it is `recovering`."""

from __future__ import annotations

import contextlib
import os
import shutil
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from catalog_records import HOMES, RECOVERING, has_started, records
from harness import Cluster, Node, StartCluster, dlvr, etcdctl, http_call, pause_together, wait_for
from test_forgetful_catalog import only_these_run, put_images_back, take_images
from test_hung_disk import restart_with_a_disk_that_can_hang
from test_recovery import await_recovery
from test_unheard_holders import NO_REPAIR
from uploads import Noise, block_bytes_on, copies_on, in_parallel, is_saved


def start_with_a_stalled_helper(members: list[Node], folder: Path) -> None:
    """It is the child that each starts just before it becomes etcd, and which begins the state."""
    wrapper = folder / "etcd"
    stall = 'read -r helper < /proc/$$/task/$$/children; [ -z "$helper" ] || kill -STOP $helper'
    wrapper.write_text(f'#!/bin/sh\n{stall}\nexec {shutil.which("etcd")} "$@"\n')
    wrapper.chmod(0o755)
    for member in members:
        member.restart({"PATH": f"{folder}:{os.environ['PATH']}"})


def resume_helpers(members: list[Node]) -> None:
    for member in members:
        for children in Path(f"/proc/{member.pid}/task").glob("*/children"):
            for helper in children.read_text().split():
                os.kill(int(helper), signal.SIGCONT)


def put_back(members: list[Node]) -> None:
    for member in members:
        member.roll_back()
        dlvr("catalog", "--config", member.config_file, "--trust-disk")


def assert_comes_back(cluster: Cluster, saved: Noise, other: Noise) -> None:
    only_these_run(cluster, cluster.holders)
    assert wait_for(lambda: (status := other.put(0)) not in (0, 503) and status, "a verdict") == 409
    saved.assert_reads_back()


@pytest.mark.parametrize(("laggards", "outvoted", "latecomers"), [(0, 0, 0), (2, 0, 0), (2, 1, 0), (2, 1, 1)])
def test_a_gateway_acts_on_no_catalog_that_has_yet_to_be_marked(
    start_cluster: StartCluster, tmp_path: Path, laggards: int, outvoted: int, latecomers: int
) -> None:
    """Laggards are members that miss the block, and never restart. The outvoted one has it, and misses the election.
    The latecomer is an old image that starts once the outvoted one answers again."""
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    known = Noise(cluster, side=1, name="known")
    gateway, paused, old = cluster.gateways[0], cluster.catalog[:laggards], cluster.catalog[laggards:]
    pause_together(paused)
    for member in old if paused else []:  # So that no message will wait in the laggards' sockets.
        member.restart()
    wait_for(lambda: is_saved(known.put(0)), "the catalog")
    late, old = old[:outvoted], old[outvoted:]
    for member in old:
        member.snapshot()
    only_these_run(cluster, cluster.holders[:3])
    wait_for(lambda: is_saved(saved.put(0)), "the upload")
    for member in late:  # It answers reads for as long as its log is the longer one.
        in_parallel(lambda n, member=member: etcdctl(member, "put", "x", str(n)), range(60))
    gateway.wipe()
    pause_together(late)
    put_back(old)
    only_these_run(cluster, cluster.holders[3:])
    start_with_a_stalled_helper(old[latecomers:], tmp_path)
    for member in paused:
        member.resume()
    member = wait_for(
        lambda: next((one for one in old[latecomers:] if etcdctl(one, "get", "x").returncode == 0), None), "a quorum"
    )
    assert len(records(member, HOMES)) == 1 and not records(member, RECOVERING)
    for one in late:
        one.resume()
    start_with_a_stalled_helper(old[:latecomers], tmp_path)
    wait_for(lambda: all(map(has_started, old[:latecomers])), "the latecomer")

    logged = gateway.log.stat().st_size
    gateway.restart()

    def serves_or_has_given_up() -> bool:
        has_given_up = b"the catalog is not working" in gateway.log.read_bytes()[logged:]
        return has_given_up or http_call(gateway.status_url, "GET", "/healthz").status == 200

    wait_for(serves_or_has_given_up, "the gateway")
    assert not is_saved(other.put(0))
    with contextlib.suppress(OSError):
        assert saved.get(0).status != 404
    assert len(records(member, HOMES)) == 1

    resume_helpers(old)
    cluster.wait_until_serving()
    assert other.put(0) == 503
    assert_comes_back(cluster, saved, other)


def test_an_upload_that_began_before_the_state_is_not_recorded_in_it(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, hang = start_cluster(*NO_REPAIR), tmp_path / "hang"
    noise, (slow, *quick) = Noise(cluster, side=2), cluster.holders[3:]
    await_recovery(cluster)
    restart_with_a_disk_that_can_hang(slow, hang)
    only_these_run(cluster, cluster.holders[3:])
    assert is_saved(noise.put(0))
    before, homes = block_bytes_on(quick[0]), records(cluster.catalog[0], HOMES)
    hang.touch()
    with ThreadPoolExecutor(1) as pool:
        upload = pool.submit(noise.put, 1)
        wait_for(lambda: block_bytes_on(quick[0]) > before, "its first copy")
        for member in cluster.catalog:
            member.kill()
        for member in cluster.catalog:
            member.restart()
        wait_for(lambda: records(cluster.catalog[0], RECOVERING), "the state")
        hang.unlink()
    assert upload.result() == 503
    assert records(cluster.catalog[0], HOMES) == homes


def test_no_wait_gives_up_holders_that_may_have_all_copies(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", holders=9)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    away, others = cluster.holders[:3], cluster.holders[3:]
    await_recovery(cluster)
    only_these_run(cluster, others)
    leaver = Noise(cluster, side=1, name="known").put_all().holders(0)[0]
    only_these_run(cluster, away)
    take_images(cluster)
    saved.put_all()
    put_images_back(cluster, others)

    assert cluster.run("recover", check=False).returncode == 3
    leaver.kill()
    wait_for(lambda: copies_on(cluster, leaver) == 0, "a grace period to pass")
    assert "--write-off h0,h1,h2`" in cluster.run("recover", check=False).stdout
    assert (saved.get(0).status, other.put(0)) == (409, 503)
    assert_comes_back(cluster, saved, other)


def test_a_member_that_is_late_with_its_mark_begins_no_second_recovery(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(holders=3)
    *others, late = cluster.catalog
    for node in cluster.catalog + cluster.gateways:
        node.kill()
    start_with_a_stalled_helper([late], tmp_path)
    for node in others + cluster.gateways:
        node.restart()
    cluster.wait_until_serving()
    notes = [member.dir / "etcd/unsure" for member in cluster.catalog]
    wait_for(lambda: has_started(late) and not any(note.exists() for note in notes[:-1]), "the others' marks")
    await_recovery(cluster)
    cluster.gateways[0].kill()
    resume_helpers([late])
    wait_for(lambda: not notes[-1].exists(), "its mark")
    assert not records(late, RECOVERING)
