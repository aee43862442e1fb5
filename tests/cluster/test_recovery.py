"""A catalog that was lost or has gone back is rebuilt from the holders."""

from __future__ import annotations

import shutil
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pytest

from catalog_records import SUMMARIES, lose_catalog, records
from harness import Cluster, Json, Node, StartCluster, http_call, wait_for
from record_release import BLOCK, GRID
from test_upgrade import RELEASES, adopt, regions_are_whole
from uploads import Noise, block_bytes_on, is_saved, move_copies_off, status_of


def datasets_of(cluster: Cluster, gateway: int = 0) -> dict[str, Json]:
    return {entry["name"]: entry for entry in cluster.call("GET", "/v1/datasets", gateway=gateway).json()}


def await_recovery(cluster: Cluster) -> None:
    """Gives the list of holders if it is asked for."""

    def has_ended() -> bool:
        status = status_of(cluster)
        if "--hosts" in status.get("recovering_remark", ""):
            cluster.list_holders()
        return not status["recovering"]

    wait_for(has_ended, "the catalog to recover")


def write_off(cluster: Cluster, holders: list[Node], *options: str) -> str:
    done = cluster.run("recover", "--write-off", ",".join(holder.id for holder in holders), *options, check=False)
    assert done.returncode in (0, 3), done.stderr
    return done.stdout


def test_everything_comes_back_after_all_five_members_are_wiped(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", gateways=2)
    described = {"shape": [40, 16, 20], "block": 16, "timesteps": 2, "origin": [-1, 2, 3], "spacing": [0.5, 1, 2]}
    labels = {"field": "densité", "units": "g/cm³", "times": [0.25, 1.5]}
    assert cluster.call("PUT", "/v1/datasets/empty", described | labels).status < 300
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 16, "--timesteps", 3)
    absent = cluster.holders[0]
    lasting = {path.stem for holder in cluster.holders for path in holder.dir.glob("*.dataset")}
    Noise(cluster, seed=2).put_all()
    absent.kill()
    leftovers = [path for path in absent.dir.glob("*.receipts") if path.stem not in lasting]
    cluster.run("dataset delete", "noise")
    noise = Noise(cluster).put_all()
    absent.restart()
    # Until it has heard of the deletion, a recovery would rightly bring its copies back as a hidden dataset.
    wait_for(lambda: not any(path.exists() for path in leftovers), "the deletion to reach it")
    wait_for(lambda: regions_are_whole(cluster), "the regions")
    datasets, summaries = datasets_of(cluster), records(cluster.catalog[0], SUMMARIES)
    regions = {path for holder in cluster.holders for path in holder.dir.glob("*.region")}

    lose_catalog(cluster)
    await_recovery(cluster)
    assert datasets_of(cluster, gateway=1) == datasets
    assert records(cluster.catalog[0], SUMMARIES) == summaries
    noise.wait_until_whole(gateway=1)
    assert noise.draws_whole(gateway=1)
    assert all(gateway.metrics()["dlvr_repair_bytes_total"] == 0 for gateway in cluster.gateways)
    assert any(path.exists() for path in regions)
    assert "6 holders are listed, and the catalog has 219 blocks in 3 datasets" in cluster.run("recover").stdout


def test_what_happened_since_an_old_backup_comes_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "orphan_age_s=1", "--set", "set_aside_s=0", gateways=2)
    leaver = cluster.holders[0]
    moved, growing = Noise(cluster, name="moved").put_all(), Noise(cluster, name="growing")
    Noise(cluster, name="reborn", seed=2).put_all()
    assert is_saved(growing.put(0))
    cluster.back_up(cluster.dir / "old.db")
    growing.put_all()
    cluster.run("dataset delete", "reborn")
    reborn = Noise(cluster, name="reborn", side=2).put_all()
    cluster.run("drain", leaver.id)
    datasets = datasets_of(cluster)

    cluster.restore(cluster.dir / "old.db")
    for member in cluster.catalog:
        member.restart()
    wait_for(lambda: "restart every gateway" in cluster.run("recover", check=False).stderr, "the advice")
    cluster.gateways[0].restart()  # The other one is forgotten, and must serve nobody.
    # The drained holder is let in until its disk has been searched.
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_holders_ready"] == len(cluster.holders), "the holders")
    health = [partial(http_call, gateway.status_url, "GET", "/healthz") for gateway in cluster.gateways]
    wait_for(lambda: [ask().status for ask in health] == [200, 503], "only the restarted one to serve")
    assert "deleted again: reborn" in cluster.run("recover").stdout
    assert datasets_of(cluster) == datasets
    wait_for(lambda: cluster.revoked() == [leaver.id], "the drain to end again")
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_holders_ready"] == len(cluster.holders) - 1, "the others")
    for noise in moved, growing, reborn:
        noise.wait_until_whole()
    wait_for(lambda: status_of(cluster)["repair"]["copies_unrecorded"] == 0, "the copies to be taken back")


def restore_after_half_of_the_holders_have_left(cluster: Cluster, drains_end: bool) -> Noise:
    """They lie in three groups, and a dataset was made anew too."""
    Noise(cluster, side=1, seed=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    for holder in cluster.holders[:3]:
        cluster.run("drain", holder.id) if drains_end else move_copies_off(cluster, holder)
    cluster.run("dataset delete", "noise")
    noise = Noise(cluster, side=1, seed=2).put_all()
    for node in cluster.holders[:3] + cluster.gateways:
        node.kill()
    cluster.gateways[0].wipe()
    cluster.restore(cluster.dir / "old.db")
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    cluster.wait_until_serving()
    return noise


def test_holders_that_were_drained_since_the_backup_are_not_waited_for(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    noise = restore_after_half_of_the_holders_have_left(cluster, drains_end=True)
    cluster.run("recover")
    noise.assert_reads_back()


def test_blocks_that_were_moved_since_the_backup_are_readable_though_their_holders_are_full(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster("--set", "holder.disk_mb=4", holders=3)
    noise = Noise(cluster).put_all()
    cluster.up("--holders", 6)
    cluster.back_up(cluster.dir / "old.db")
    for leaver in cluster.holders[:3]:
        cluster.run("drain", leaver.id)
        leaver.wipe()
    filler = Noise(cluster, side=6, name="filler")
    assert not all(is_saved(filler.put(block)) for block in filler.blocks)

    for node in cluster.gateways + cluster.holders:
        node.kill()
    cluster.restore(cluster.dir / "old.db")
    for node in cluster.catalog + cluster.gateways + cluster.holders[3:]:
        node.restart()
    cluster.wait_until_serving()
    assert cluster.run("recover", check=False).returncode == 3  # The filler is incomplete.
    noise.wait_until_whole()


def test_a_recovery_keeps_a_name_whose_deletion_is_unsettled(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    noise = restore_after_half_of_the_holders_have_left(cluster, drains_end=False)
    done = cluster.run("recover", "--write-off", "h0,h1,h2", check=False)
    assert done.returncode == 1 and "too few holders" in done.stderr and "--write-off" in done.stderr
    assert "an earlier run of gw0" in done.stderr
    # Three absent holders leave no majority to settle the deletion.
    cluster.holders[2].restart()
    cluster.holders[3].kill()
    cluster.wait_until_serving()
    for _ in range(2):
        assert cluster.run("recover", "--write-off", "h3", check=False).returncode == 1
    for holder in cluster.holders:
        holder.restart()
    cluster.wait_until_serving()
    cluster.run("recover")
    noise.assert_reads_back()


def test_one_copy_is_enough_and_a_holder_that_returns_adds_its_own(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    noise = Noise(cluster).put_all()
    last, *wiped = noise.holders(0)
    for holder in wiped:
        holder.wipe()
    last.kill()
    lose_catalog(cluster)
    for holder in wiped:
        holder.restart()
    cluster.wait_until_serving()
    assert cluster.run("recover", check=False).returncode == 3
    assert noise.get(0).json()["reason"] == "not_recovered"
    assert "of its 27 blocks are saved" in write_off(cluster, [last])

    last.restart()
    cluster.wait_until_serving()
    cluster.run("recover")
    noise.wait_until_whole()


def test_records_name_only_copies_that_exist(start_cluster: StartCluster) -> None:
    """The other holder of the absent one's group is down too, so repair can make no third copy at first."""
    cluster = start_cluster("--set", "repair_grace_s=600")
    noise = Noise(cluster, side=1).put_all()
    absent = noise.holders(0)[0]
    (heir,) = (holder for holder in cluster.holders if holder.group == absent.group and holder is not absent)
    for holder in absent, heir:
        holder.kill()
    lose_catalog(cluster)
    assert "put back: noise" in write_off(cluster, [absent, heir])
    status = status_of(cluster)
    assert sum(holder["copies"] for holder in status["holders"]) == len(noise.holders(0)) == 2
    assert status["repair"]["blocks_short"] == 1
    heir.restart()

    def is_said_to_be_whole() -> bool:
        repair = status_of(cluster)["repair"]
        return repair["current"] and repair["blocks_short"] == 0

    wait_for(is_said_to_be_whole, "the third copy")
    assert sum(block_bytes_on(holder) > 0 for holder in cluster.holders if holder is not absent) == 3


@pytest.mark.parametrize("holders", [3, 6])
def test_the_status_counts_no_stand_ins_while_a_recovery_runs(start_cluster: StartCluster, holders: int) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=holders)
    cluster.run("synth", "--dataset", "run", "--shape", 16, "--block", 16, "--timesteps", 200)
    (absent := max(cluster.holders, key=block_bytes_on)).kill()
    lose_catalog(cluster)
    assert cluster.call("POST", "/v1/recovery/write-offs", {"holders": [absent.id]}).status == 200

    def has_all() -> bool:
        status = status_of(cluster)
        for holder in status["holders"]:
            assert holder["copies"] <= len(list(cluster.node(holder["name"]).dir.glob("*.blocks")))
        assert not (status["recovering"] and status["repair"]["current"])
        assert holders > 3 or status["repair"]["blocks_short"] >= status["blocks"]
        return status["blocks"] == 200

    wait_for(has_all, "the blocks", pause_s=0.01)


def test_a_recovery_goes_on_if_a_dataset_is_deleted_meanwhile(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    kept = Noise(cluster, side=1, name="kept").put_all()
    cluster.run("synth", "--dataset", "run", "--shape", 16, "--block", 16, "--timesteps", 300)
    lose_catalog(cluster)

    def report() -> Json:
        answer: Json = cluster.call("GET", "/v1/recovery").json()
        return answer

    assert cluster.call("POST", "/v1/recovery").status < 300
    wait_for(lambda: (now := report())["blocks"] or now["state"] != "running", "its first block", pause_s=0.01)
    assert cluster.call("DELETE", "/v1/datasets/run").status == 200
    wait_for(lambda: report()["state"] != "running", "it to end")
    assert (report()["state"], report()["warnings"]) == ("done", [])
    kept.assert_reads_back()


def test_the_losers_of_races_do_not_come_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    rivals = Noise(cluster, seed=1), Noise(cluster, seed=2)
    with ThreadPoolExecutor(2) as pool:
        races = [list(pool.map(Noise.put, rivals, (block, block), (0, 1))) for block in rivals[0].blocks]
    lose_catalog(cluster, restart_holders=True)
    cluster.run("recover")
    for block, statuses in enumerate(races):
        rivals[is_saved(statuses[1])].assert_reads_back([block])


def lose_catalog_and_take_name(old: Noise) -> Noise:
    """It can be taken only while no holder tells of its bearer, so they run on empty disks meanwhile."""
    cluster = old.cluster
    for holder in cluster.holders:
        holder.snapshot()
        holder.wipe()
    lose_catalog(cluster, restart_holders=True)
    await_recovery(cluster)
    new = Noise(cluster, side=old.side, seed=2)
    for holder in cluster.holders:
        holder.roll_back()
        holder.restart()
    cluster.wait_until_serving()
    return new


def test_a_name_that_was_used_again_keeps_both_datasets(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    old = Noise(cluster, side=2, seed=1).put_all()
    new = lose_catalog_and_take_name(old)
    done = cluster.run("recover", check=False)
    new.put_all()
    (old.name,) = datasets_of(cluster).keys() - {"noise"}
    assert done.returncode == 3 and f"{old.name}: it was named noise" in done.stdout
    old.assert_reads_back()
    new.assert_reads_back()


def test_a_dataset_gets_its_name_back_once_that_is_free(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    old = Noise(cluster, side=2, seed=1).put_all()
    lose_catalog_and_take_name(old)
    assert cluster.run("recover", check=False).returncode == 3
    cluster.run("dataset delete", "noise")
    assert "put back: noise" in cluster.run("recover").stdout
    for gateway in 0, 1:
        old.assert_reads_back(gateway=gateway)
        wait_for(lambda gateway=gateway: old.draws_whole(gateway), "a frame")
    assert datasets_of(cluster).keys() == {"noise"}

    notes = list(cluster.dir.glob("data/*/*.dataset"))
    wait_for(lambda: all(b"noise-" not in note.read_bytes() for note in notes), "the notes")
    lose_catalog(cluster)
    cluster.run("recover")
    old.assert_reads_back()


def expect_release_values(cluster: Cluster, dataset: str, stored: Path) -> None:
    values = np.load(stored / "values.npy")
    for block, corner in enumerate(np.ndindex(GRID)):
        voxels = values[tuple(slice(n * BLOCK, (n + 1) * BLOCK) for n in corner)].tobytes()
        assert cluster.call("GET", f"/v1/datasets/{dataset}/timesteps/0/blocks/{block}").body == voxels


def test_what_an_earlier_release_stored_comes_back(start_cluster: StartCluster, tmp_path: Path) -> None:
    shutil.unpack_archive(RELEASES / "0.2.0.tar.xz", tmp_path)
    cluster = start_cluster()
    adopt(cluster, tmp_path)
    datasets = datasets_of(cluster)
    wait_for(lambda: all(len(list(holder.dir.glob("*.dataset"))) == 3 for holder in cluster.holders), "the notes")
    lose_catalog(cluster)
    cluster.run("recover")
    assert datasets_of(cluster) == datasets
    expect_release_values(cluster, "whole", tmp_path)

    # As if the catalog had been lost before the upgrade.
    cluster.down()
    for member in cluster.catalog:
        member.wipe()
    for note in cluster.dir.glob("data/*/*.dataset"):
        note.unlink()
    cluster.up()
    done = cluster.run("recover", check=False)
    assert done.returncode == 3 and datasets_of(cluster) == {}
    assert f"--describe {datasets['whole']['id']} " in done.stdout
    place = "--origin", "-1,2,3", "--spacing", "0.5,1,2"
    cluster.run("recover", "--describe", datasets["whole"]["id"], "--name", "found", *place, check=False)
    found = datasets_of(cluster)["found"]
    assert (found["shape"], found["origin"], found["spacing"]) == (datasets["whole"]["shape"], [-1, 2, 3], [0.5, 1, 2])
    expect_release_values(cluster, "found", tmp_path)
