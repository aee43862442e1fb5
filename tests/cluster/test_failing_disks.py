"""A disk that fails under a running holder is noticed and repaired around, and costs no copy that could be kept."""

from __future__ import annotations

import os
import resource
import shutil
import subprocess
from pathlib import Path

import pytest

from harness import Node, StartCluster, http_call, wait_for
from test_disks import files, flip_bits
from uploads import Noise, block_bytes_on, copies_on, status_of

NO_REGIONS = "--set", "region_copies=0,0,0"
OFTEN = "--set", "orphan_age_s=4"  # So that disks are looked at every 2 s.


def packs(holder: Node) -> list[Path]:
    return files([holder], ".blocks")


def health_of(holder: Node) -> str:
    return http_call(holder.status_url, "GET", "/healthz").body.decode()


@pytest.mark.parametrize(
    ("fault", "complaint"), [("removed", "has gone"), ("unreadable", "cannot be used"), ("hung", "does not answer")]
)
def test_a_holder_whose_disk_fails_is_repaired_around(start_cluster: StartCluster, fault: str, complaint: str) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", *OFTEN, *NO_REGIONS)
    noise = Noise(cluster).put_all()

    def has_no_spares() -> bool:
        repair = status_of(cluster)["repair"]
        is_calm = repair["current"] and not repair["copies_to_make"] + repair["copies_to_move"]
        return is_calm and len(files(cluster.holders, ".blocks")) == 3 * len(noise.blocks)

    wait_for(has_no_spares, "fourth copies to go, which even a failing disk may drop")
    sick, *others = noise.holders(0)
    sick.pause()
    spoiled = packs(sick)
    for pack in spoiled:
        pack.unlink()
        if fault == "unreadable":
            pack.symlink_to(pack.name)  # A loop, which not even root can open.
        elif fault == "hung":
            os.mkfifo(pack)
    if fault == "removed":
        shutil.rmtree(sick.dir)
    sick.resume()

    def complains() -> bool:
        """Until then a cube may move off it, which leaves a spare copy to be dropped."""
        if fault != "removed":
            on_record = copies_on(cluster, sick)
            on_disk = sum(path.suffix == ".blocks" for path in sick.dir.iterdir())
            assert on_disk >= min(on_record, copies_on(cluster, sick))
        return complaint in health_of(sick)

    wait_for(complains, "the holder to say what is wrong")
    spoiled = list(filter(os.path.lexists, spoiled))
    assert spoiled or fault == "removed"
    wait_for(lambda: copies_on(cluster, sick) == 0, "its copies to be made elsewhere")
    assert fault == "removed" or all(os.path.lexists(pack) for pack in spoiled)
    for holder in others:
        holder.kill()
    noise.assert_reads_back()


def test_a_holder_serves_again_when_its_folder_is_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    noise, holder = Noise(cluster).put_all(), cluster.holders[0]
    away = holder.dir.rename(holder.dir.with_suffix(".away"))
    wait_for(lambda: status_of(cluster)["repair"]["blocks_short"] == len(noise.blocks), "the status to show it")
    away.rename(holder.dir)
    noise.wait_until_whole()
    assert holder.metrics()["dlvr_damaged_copies"] == 0


@pytest.mark.parametrize("removed", ["everything", "packs"])
def test_a_folder_that_is_emptied_under_its_holder_is_refilled(start_cluster: StartCluster, removed: str) -> None:
    cluster = start_cluster(*OFTEN, *NO_REGIONS, holders=3)
    noise = Noise(cluster).put_all()
    holder, *others = cluster.holders
    holder.pause()
    for path in packs(holder) if removed == "packs" else list(holder.dir.iterdir()):
        path.unlink()
    holder.resume()
    wait_for(lambda: len(packs(holder)) == len(noise.blocks), "the copies to be made again")
    noise.wait_until_whole()
    for other in others:
        other.kill()
    noise.assert_reads_back()


def hide(holder: Node) -> None:
    """To a running holder, a disk that is mounted over its folder is another folder at the same path."""
    holder.dir.rename(holder.dir.with_suffix(".hidden"))
    holder.dir.mkdir()


def behind_a_mount(holder: Node) -> list[str]:
    """Its command, with the folder NAME.disk really mounted over its own, for it alone."""
    (disk := holder.dir.with_suffix(".disk")).mkdir(exist_ok=True)
    mount = 'mount --bind "$0" "$1" && shift && exec "$@"'
    return ["unshare", "--map-root-user", "--mount", "sh", "-c", mount, str(disk), str(holder.dir), *holder.command]


def note_named_by_refusal(holder: Node, command: list[str]) -> Path:
    done = subprocess.run(command, capture_output=True, text=True, timeout=30, check=False)
    assert done.returncode != 0 and f"blocks are in {holder.dir} behind the mounts" in done.stderr
    return Path(done.stderr.rpartition("delete ")[2].strip())


def test_running_holders_serve_what_a_late_mount_hides_and_take_no_more(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REGIONS, holders=3)
    noise = Noise(cluster)
    assert noise.put(0) < 300
    saved = noise.get(0).body
    for holder in cluster.holders:
        hide(holder)
    assert noise.put(1) == 503
    wait_for(lambda: all("hides this holder's blocks" in health_of(holder) for holder in cluster.holders), "the alarm")
    wait_for(lambda: noise.get(0).body == saved, "the hidden block")
    assert not any(any(holder.dir.iterdir()) for holder in cluster.holders)


def test_holders_without_blocks_move_onto_disks_that_are_mounted_late(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REGIONS, holders=3)
    stopped, *running = cluster.holders
    stopped.command = behind_a_mount(stopped)
    stopped.restart()
    for holder in running:
        hide(holder)
    wait_for(lambda: all((holder.dir / "identity").exists() for holder in running), "the holders to notice")
    noise = Noise(cluster, side=1)
    wait_for(lambda: noise.put(0) < 300, "an upload")
    assert all(packs(holder) for holder in running) and any(stopped.dir.with_suffix(".disk").glob("*.blocks"))


def test_blocks_under_a_late_mount_outlast_holders_that_die_before_they_notice_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REGIONS, holders=3)
    noise = Noise(cluster, side=1).put_all()
    unmounted = cluster.holders[0].command
    for holder in cluster.holders:
        holder.kill()
    for holder in cluster.holders:
        holder.command = behind_a_mount(holder)
        note = note_named_by_refusal(holder, holder.command)
        for path in list(holder.dir.iterdir()):
            path.rename(holder.dir.with_suffix(".disk") / path.name)
        note.unlink()
        holder.restart()
    cluster.wait_until_serving()
    noise.wait_until_whole()
    noise.assert_reads_back()

    cluster.holders[0].kill()
    note_named_by_refusal(cluster.holders[0], unmounted)  # Nor does it start before its disk is there.


def test_a_spare_copy_stays_until_the_homes_have_read_theirs_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1", *NO_REGIONS)
    noise = Noise(cluster, side=1).put_all()
    away = noise.holders(0)[0]
    away.kill()
    noise.wait_until_whole()
    flip_bits(files(noise.holders(0), ".blocks"), start=2000, step=10_000)
    away.restart()
    wait_for(lambda: block_bytes_on(away) == 0 or away in noise.holders(0), "its copy to be dropped or used")
    noise.wait_until_whole()


def test_repair_passes_over_a_disk_that_takes_no_writes(start_cluster: StartCluster) -> None:
    """The holder still has the rest of the cube, so it is the first choice."""
    cluster = start_cluster("--set", "cluster_edge=2", *OFTEN, *NO_REGIONS)
    noise = Noise(cluster, side=2).put_all()
    sick = noise.holders(0)[0]
    sick.command = ["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh", *sick.command]
    sick.restart()
    cluster.wait_until_serving()
    noise.wait_until_whole()
    resource.prlimit(sick.pid, resource.RLIMIT_FSIZE, (0, 0))
    before = copies_on(cluster, sick)
    packs(sick)[0].unlink()
    wait_for(lambda: copies_on(cluster, sick) < before, "another holder to take the copy")
    assert "refused its latest write" in health_of(sick)
    noise.wait_until_whole()
