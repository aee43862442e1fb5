"""Once `dlvr drain` has returned, the holder can be destroyed. If it cannot get there, it says why."""

from __future__ import annotations

import operator
import shutil
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import numpy as np

from catalog_records import HOMES, LOST, records
from harness import DLVR, Cluster, Node, StartCluster, etcdctl, pause_together, wait_for
from test_disks import files, flip_bits
from test_forgetful_catalog import only_these_run, put_images_back, restore, take_images
from test_unheard_holders import NO_REPAIR, leave_copies_without_receipts
from uploads import Noise, block_bytes_on, copies_on, is_saved, move_copies_off, status_of


def retire(cluster: Cluster, holder: Node) -> None:
    cluster.run("drain", holder.id)
    holder.wipe()


def start_from(cluster: Cluster, backup: Path) -> None:
    restarted = cluster.catalog + cluster.gateways
    for node in restarted:
        node.kill()
    cluster.restore(backup)
    for node in restarted:
        node.restart()
    cluster.wait_until_serving()
    cluster.list_holders()


def test_a_loader_with_an_old_plan_saves_nothing_on_a_drained_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--link-mbit", 40, "--set", "region_copies=0,0,0")
    volume, leavers = cluster.dir / "volume.npy", cluster.holders[:3]
    np.save(volume, np.random.default_rng(1).random((128,) * 3, dtype=np.float32))
    command = DLVR, "ingest", "--dir", cluster.dir, "--dataset", "v", "--block", 32, "--wait", 0, volume
    with subprocess.Popen(list(map(str, command))) as loader:
        try:
            wait_for(lambda: files(cluster.holders, ".blocks"), "the first copy", pause_s=0.002)
            loader.send_signal(signal.SIGSTOP)
            for holder in leavers:
                cluster.run("drain", holder.id)
        finally:
            loader.send_signal(signal.SIGCONT)
    assert loader.returncode == 0
    assert [copies_on(cluster, holder) for holder in leavers] == [0, 0, 0]


def test_copies_that_a_restored_catalog_has_elsewhere_are_moved_first(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=9)
    noise = Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    for holder in noise.holders(0):
        retire(cluster, holder)
    heirs = noise.holders(0)
    start_from(cluster, cluster.dir / "old.db")
    for holder in heirs:
        retire(cluster, holder)
    noise.wait_until_whole()


def test_blocks_that_a_restored_catalog_has_forgotten_can_still_be_recovered(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    known = Noise(cluster, side=1, name="known")
    cluster.back_up(cluster.dir / "old.db")
    forgotten = Noise(cluster, side=2, name="forgotten").put_all()
    leavers = known.put_all().holders(0)
    start_from(cluster, cluster.dir / "old.db")
    for holder in leavers:
        retire(cluster, holder)
    assert cluster.run("recover", check=False).returncode in (0, 3)
    known.wait_until_whole()
    forgotten.wait_until_whole()


def test_forgotten_blocks_keep_three_copies_when_a_group_leaves(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=4, groups=4)
    cluster.back_up(cluster.dir / "old.db")
    noise = Noise(cluster).put_all()
    leaver = noise.holders(0)[0]
    start_from(cluster, cluster.dir / "old.db")
    retire(cluster, leaver)
    stored = {block_bytes_on(holder) for holder in cluster.holders if holder is not leaver}
    assert len(stored) == 1, "each of the three that are left must have every block"
    assert cluster.run("recover", check=False).returncode in (0, 3)
    noise.wait_until_whole()


def test_a_drain_relies_on_no_damaged_copy_of_a_block_that_is_on_no_record(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", "--set", "scrub_period_s=100000000", holders=6)
    leaver, others = cluster.holders[0], cluster.holders[1:4]
    only_these_run(cluster, cluster.holders[:3])
    noise = Noise(cluster, side=1)
    pause_together(others[:2])
    with ThreadPoolExecutor() as threads:
        threads.submit(noise.put, 0)
        wait_for(lambda: block_bytes_on(leaver), "its first copy", pause_s=0.005)
        cluster.gateways[0].kill()
    (pack,) = files([leaver], ".blocks")
    voxels = pack.read_bytes()[1000:]
    for holder in others:
        holder.kill()
        shutil.copy(pack, holder.dir / pack.relative_to(leaver.dir))
    flip_bits(files(others, ".blocks"), start=4000, step=1 << 30)
    for node in *cluster.holders[1:], cluster.gateways[0]:
        node.restart()
    cluster.wait_until_serving()
    retire(cluster, leaver)
    assert any(file.read_bytes()[1000:] == voxels for file in files(cluster.holders[1:], ".blocks"))


def test_gives_no_answer_without_the_catalog(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    assert cluster.call("POST", "/v1/holders/h0/drain/check").status == 409
    cluster.run("drain", "h0")
    for member in cluster.catalog:
        member.kill()
    assert cluster.call("POST", "/v1/holders/h0/drain/check").status == 503


def test_a_holder_that_is_down_is_no_successor(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    Noise(cluster).put_all()
    cluster.node("h3").kill()
    cluster.wait_until_serving()
    wait_for(lambda: "1 down" in cluster.run("status").stdout, "the holder to be missed")
    refused = cluster.run("drain", "h0", "--no-wait", check=False)
    assert refused.returncode != 0 and "three groups" in refused.stderr
    assert "it is down" in cluster.run("drain", "h3").stderr


def test_a_drain_that_is_stuck_says_so(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    noise = Noise(cluster, side=1).put_all()
    leaver = next(holder for holder in noise.holders(0) if holder.group == "g0")
    heir = cluster.node("h3" if leaver.id == "h0" else "h0")
    for holder in leaver, heir:
        holder.kill()
    wait_for(lambda: "2 down" in cluster.run("status").stdout, "the holders to be missed")
    cluster.run("drain", leaver.id, "--no-wait")
    leaver.restart()
    wait_for(lambda: status_of(cluster)["repair"]["copies_stuck"] == 1, "the status to show it")
    assert "STUCK" in cluster.run("status").stdout
    progress = cluster.call("POST", f"/v1/holders/{leaver.id}/drain/check").json()
    assert not progress["done"] and "add one" in progress["remark"]
    heir.restart()
    retire(cluster, leaver)
    noise.wait_until_whole()


def test_a_timestep_that_a_restore_has_forgotten_outlasts_the_drain_of_all_its_holders(
    start_cluster: StartCluster,
) -> None:
    cluster, voxels = start_cluster(holders=3), np.ones(16**3, np.float32).tobytes()
    assert cluster.call("PUT", "/v1/datasets/run", {"shape": [16] * 3, "block": 16, "timesteps": 1}).status < 300
    cluster.back_up(cluster.dir / "old.db")
    assert cluster.call("POST", "/v1/datasets/run/timesteps", {"first_timestep": 1}).status < 300
    assert cluster.call("PUT", "/v1/datasets/run/timesteps/1/blocks/0", voxels).status < 300
    start_from(cluster, cluster.dir / "old.db")
    cluster.up("--holders", 6)
    for holder in cluster.holders[:3]:
        retire(cluster, holder)
    cluster.run("recover")
    assert cluster.call("GET", "/v1/datasets/run/timesteps/1/blocks/0").body == voxels


def test_a_forgotten_block_is_handed_on_with_its_receipt(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=9)
    refused, saved = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    leave_copies_without_receipts(cluster, refused)
    saved.put_all()
    restore(cluster, cluster.holders)
    for holder in cluster.holders[3:6]:
        retire(cluster, holder)
    cluster.run("recover", check=False)
    saved.assert_reads_back()


def test_the_losers_of_forgotten_races_are_not_handed_on(start_cluster: StartCluster) -> None:
    """The winners' receipts are lost, so only the losers' marks tell them apart."""
    cluster = start_cluster(holders=3, gateways=2)
    rivals = Noise(cluster, side=2, seed=1), Noise(cluster, side=2, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    with ThreadPoolExecutor(2) as pool:
        races = [list(pool.map(Noise.put, rivals, (block, block), (0, 1))) for block in rivals[0].blocks]
    for receipts in cluster.dir.glob("data/*/*.receipts"):
        receipts.unlink()
    start_from(cluster, cluster.dir / "old.db")
    cluster.up("--holders", 6)
    for holder in cluster.holders[:3]:
        retire(cluster, holder)
    cluster.run("recover", check=False)
    for block, statuses in enumerate(races):
        rivals[is_saved(statuses[1])].assert_reads_back([block])


def move_a_copy_since_the_back_up(cluster: Cluster) -> None:
    """From h1, which keeps its own, to h4. The other two are on h0 and h2."""
    only_these_run(cluster, cluster.holders[:3])
    Noise(cluster, side=1).put_all()
    only_these_run(cluster, cluster.holders)
    cluster.back_up(cluster.dir / "old.db")
    take_images(cluster)
    cluster.node("h1").snapshot()
    move_copies_off(cluster, cluster.node("h1"))
    cluster.run("drain", "--cancel", "h1")
    cluster.node("h1").roll_back()


def test_spare_copies_stay_until_a_catalog_that_went_back_is_recovered(start_cluster: StartCluster) -> None:
    """Either copy may be the spare one: h4's goes on record in place of h1's if h4 has less than its share.

    In the opposite case, h1 is given a copy of h4's other block.
    """
    cluster = start_cluster(*NO_REPAIR)
    move_a_copy_since_the_back_up(cluster)
    one = block_bytes_on(cluster.node("h4"))
    only_these_run(cluster, cluster.holders[3:])
    Noise(cluster, side=1, name="forgotten").put_all()

    def stored() -> list[float]:
        return [block_bytes_on(cluster.node(name)) for name in ("h1", "h4")]

    def packs() -> list[set[bytes]]:
        return [{pack.read_bytes() for pack in cluster.node(name).dir.glob("*.blocks")} for name in ("h1", "h4")]

    before = packs()
    assert [len(each) for each in before] == [1, 2]
    put_images_back(cluster, [cluster.node("h3")])
    wait_for(lambda: records(cluster.catalog[0], LOST), "its sign")
    only_these_run(cluster, cluster.holders[:5])
    Noise(cluster, side=3, name="swept").put_all()
    assert stored()[1] > 2 * one
    cluster.run("dataset delete", "swept")
    wait_for(lambda: all(each <= before[1] for each in packs()), "a sweep")
    assert all(map(operator.ge, packs(), before))
    assert stored() in ([one, 2 * one], [2 * one, 2 * one])
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: sum(stored()) < 3 * one, "the spare copy to go")
    assert sum(stored()) == 2 * one


def test_each_check_hands_on_more_of_many_forgotten_timesteps(start_cluster: StartCluster) -> None:
    cluster, timesteps = start_cluster(*NO_REPAIR, holders=3), 14
    cluster.run("synth", "--dataset", "run", "--shape", 16, "--block", 16, "--timesteps", timesteps)
    cluster.run("down")
    cluster.up("--holders", 5, "--rtt-ms", 300)
    wait_for(lambda: not status_of(cluster)["recovering"], "the cold start's check")
    cluster.gateways[0].kill()
    wait_for(lambda: etcdctl(cluster.catalog[0], "del", "--prefix", HOMES).returncode == 0, "the records to go")
    cluster.node("h0").wipe()  # No recovery takes two copies without a receipt by itself.
    for receipts in files(cluster.holders, ".receipts"):
        receipts.unlink()
    for node in cluster.node("h0"), cluster.gateways[0]:
        node.restart()
    cluster.wait_until_serving()
    cluster.run("drain", "--no-wait", "h1")
    checks = (cluster.call("POST", "/v1/holders/h1/drain/check") for _ in range(timesteps))
    assert any(check.json().get("done") for check in checks)


def test_blocks_outlast_a_restore_that_forgets_the_drains_of_their_holders(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, "--set", "region_copies=0,0,0", holders=3)
    noise, leavers = Noise(cluster, side=2).put_all(), cluster.holders
    cluster.up("--holders", 6)
    cluster.back_up(cluster.dir / "old.db")
    for holder in leavers:
        cluster.run("drain", holder.id)
    assert files(leavers, ".blocks") == []
    cluster.gateways[0].wipe()
    restore(cluster, cluster.holders)
    cluster.run("recover")
    wait_for(lambda: any(copies_on(cluster, holder) for holder in cluster.holders[3:]), "the record to name an heir")
    for holder in leavers:
        cluster.run("drain", holder.id)
    for holder in leavers:
        holder.wipe()
    noise.wait_until_whole()


def test_a_drain_relies_on_no_holder_that_has_been_let_go(start_cluster: StartCluster) -> None:
    """That is h0, which keeps its place on record while h3 is down."""
    cluster = start_cluster(*NO_REPAIR)
    move_a_copy_since_the_back_up(cluster)
    restore(cluster, [cluster.node(name) for name in ("h1", "h2", "h5")])
    wait_for(lambda: "3 down" in cluster.run("status").stdout, "the holders to be missed")
    for name in "h0", "h4":
        cluster.run("drain", "--no-wait", name)
    only_these_run(cluster, [holder for holder in cluster.holders if holder.id != "h3"])
    assert not cluster.call("POST", "/v1/holders/h4/drain/check").json()["done"]
    cluster.node("h3").restart()
    cluster.run("drain", "h4")


def test_no_recovery_waits_for_a_holder_that_died_before_its_drain_ended(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    Noise(cluster, side=1, name="older")
    cluster.run("drain", "--no-wait", "h0")
    cluster.node("h0").wipe()
    wait_for(lambda: cluster.call("POST", "/v1/holders/h0/drain/check").json().get("done"), "the drain to end")
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, cluster.holders[1:])
    cluster.run("recover")
    Noise(cluster, side=1).put_all()


def test_a_check_of_a_long_series_ends_before_the_command_gives_up(start_cluster: StartCluster) -> None:
    """The holder has a spare copy in each timestep. A round trip for each would take 90 s."""
    cluster = start_cluster(*NO_REPAIR, "--set", "region_copies=0,0,0", holders=3)
    cluster.run("synth", "--dataset", "run", "--shape", 16, "--block", 16, "--timesteps", 300)
    cluster.up("--holders", 5)
    leaver = cluster.node("h1")
    leaver.kill()
    move_copies_off(cluster, leaver)
    cluster.run("down")
    cluster.up("--rtt-ms", 300)
    began = time.monotonic()
    check = cluster.call("POST", "/v1/holders/h1/drain/check")
    assert check.status == 200 and time.monotonic() - began < 60


def test_no_drain_ends_while_its_absent_holder_may_have_forgotten_blocks(start_cluster: StartCluster) -> None:
    """It has the last copy, which comes back with it."""
    cluster = start_cluster(*NO_REPAIR)
    noise = Noise(cluster, side=1)
    cluster.back_up(cluster.dir / "old.db")
    absent, *others = noise.put_all().holders(0)
    for holder in others:
        holder.wipe()
    restore(cluster, [holder for holder in cluster.holders if holder is not absent])
    refused = cluster.run("drain", absent.id, check=False)
    assert refused.returncode == 1 and "start it" in refused.stderr and "switched off" not in refused.stdout
    only_these_run(cluster, cluster.holders)
    retire(cluster, absent)
    cluster.run("recover")
    noise.wait_until_whole()


def test_a_holder_that_is_lost_with_the_catalog_can_be_written_off_and_retired(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved = Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    lost = saved.holders(0)[0]
    restore(cluster, [holder for holder in cluster.holders if holder is not lost])
    cluster.run("recover", "--write-off", lost.id)
    assert f"dlvr keys revoke {lost.id}" in cluster.run("drain", lost.id, check=False).stderr
    cluster.run("keys revoke", lost.id)
    assert cluster.revoked() == [lost.id]
    for noise in saved, Noise(cluster, side=1, name="newer").put_all():
        noise.wait_until_whole()


def test_a_drain_that_waits_for_a_forgotten_deletion_names_the_recovery(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    Noise(cluster, side=1).put_all()
    cluster.up("--holders", 4)
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("dataset delete", "noise")
    wait_for(lambda: not files(cluster.holders, ".blocks"), "the copies to go")
    cluster.gateways[0].kill()
    cluster.restore(cluster.dir / "old.db")
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    wait_for(lambda: cluster.run("drain", "--no-wait", "h0", check=False).returncode == 0, "the gateway")
    wait_for(lambda: b"dlvr recover" in cluster.call("POST", "/v1/holders/h0/drain/check").body, "the advice")
    cluster.run("recover")
    cluster.run("drain", "h0")


def test_a_drain_outlasts_the_deletion_of_a_dataset_with_forgotten_timesteps(start_cluster: StartCluster) -> None:
    cluster, timesteps = start_cluster(*NO_REPAIR, "--set", "region_copies=0,0,0", holders=3), 100
    description = {"shape": [16, 16, 16], "block": 16, "timesteps": timesteps}
    assert cluster.call("PUT", "/v1/datasets/run", description).status < 300
    cluster.back_up(cluster.dir / "old.db")
    for timestep in range(timesteps):
        assert is_saved(cluster.call("PUT", f"/v1/datasets/run/timesteps/{timestep}/blocks/0", bytes(4 * 16**3)).status)
    cluster.run("down")
    cluster.restore(cluster.dir / "old.db")
    cluster.up("--holders", 5, "--rtt-ms", 300)
    cluster.list_holders()
    cluster.run("drain", "--no-wait", "h1")
    with ThreadPoolExecutor() as pool:
        drain = pool.submit(cluster.run, "drain", "h1")
        wait([drain], timeout=1.5)  # So that a check has listed the disk. The drain must end well in any order.
        wait_for(lambda: cluster.call("DELETE", "/v1/datasets/run").status != 503, "the deletion")
        drain.result()
