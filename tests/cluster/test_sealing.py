"""After a known loss the operator lists the holders, and older datasets take nothing new. A power cut needs neither."""

from __future__ import annotations

from pathlib import Path

import numpy as np
import pytest

from catalog_records import lose_catalog
from harness import Cluster, Node, StartCluster, dlvr, wait_for
from test_disks import files, flip_bits
from test_forgetful_catalog import (
    SERIES,
    append,
    append_and_save,
    is_refused_as_sealed,
    only_these_run,
    put_images_back,
    ready_times,
    restore,
    take_images,
)
from test_generations import await_memory
from test_recovery import await_recovery, write_off
from test_unheard_holders import NO_REPAIR
from test_void_tokens import verdicts_on
from uploads import MARGIN, Noise, block_bytes_on, is_saved, status_of


def is_sealed(volume: Noise, block: int) -> bool:
    """The block must be unsaved."""
    return is_refused_as_sealed(volume.cluster.call("PUT", volume.path(block), volume.cut(block, MARGIN)))


def cut_power(cluster: Cluster) -> None:
    for step in Node.kill, Node.restart:
        for node in cluster.nodes:
            step(node)
    cluster.wait_until_serving()


def go_back(cluster: Cluster, loss: str) -> None:
    """To the back-up or the images. The gateway's disk stays, unless the loss is of all."""
    for node in cluster.gateways:
        node.wipe() if loss == "all emptied" else node.kill()
    if loss == "restored":
        cluster.restore(cluster.dir / "old.db")
    for member in cluster.catalog:
        if loss == "old images":
            member.roll_back()
            dlvr("catalog", "--config", member.config_file, "--trust-disk")
        elif loss != "restored":
            member.wipe()
    for node in cluster.catalog + cluster.gateways[:1]:
        node.restart()
    cluster.wait_until_serving()


@pytest.mark.parametrize("loss", ["restored", "emptied", "all emptied", "old images"])
def test_a_known_loss_awaits_the_operator_and_seals(start_cluster: StartCluster, tmp_path: Path, loss: str) -> None:
    cluster = start_cluster(holders=3)
    volume, untouched = Noise(cluster, side=2), Noise(cluster, side=1, name="untouched")
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    append_and_save(cluster, 1)
    cluster.back_up(cluster.dir / "old.db")
    take_images(cluster)
    assert is_saved(volume.put(0))
    await_memory(cluster)
    go_back(cluster, loss)
    wait_for(lambda: "dlvr recover --hosts" in status_of(cluster)["recovering_remark"], "the advice")
    assert volume.get(0).json()["reason"] == "not_recovered"
    assert cluster.call("PUT", "/v1/datasets/newer", SERIES).json()["reason"] == "recovering"

    assert "sealed: noise, run, untouched" in cluster.run("recover", check=False).stdout
    newer = Noise(cluster, side=2, name="newer")
    for _ in "recovered", "after a power cut":
        volume.assert_reads_back([0])
        assert is_saved(volume.put(0)) and is_sealed(volume, 1) and is_sealed(untouched, 0)
        assert append(cluster, 1).status == 200 and is_refused_as_sealed(append(cluster, 2))
        newer.put_all()
        cut_power(cluster)
    np.save(tmp_path / "values.npy", np.ones((16, 16, 16), np.float32))
    load = cluster.run("ingest", "--dataset", "untouched", "--block", 16, tmp_path / "values.npy", check=False)
    assert load.returncode != 0 and "dlvr dataset copy untouched" in load.stderr
    assert ready_times(cluster) == [1]
    cluster.run("dataset delete", "noise")
    Noise(cluster, side=1, seed=2).put_all()


def test_a_sealed_dataset_is_repaired_and_takes_its_own_bytes_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    volume = Noise(cluster, side=1).put_all()
    lose_catalog(cluster)
    cluster.run("recover")
    for wiped in cluster.holders[:1], cluster.holders:
        for step in Node.wipe, Node.restart:
            for holder in wiped:
                step(holder)
        cluster.wait_until_serving()
        if wiped == cluster.holders:
            wait_for(lambda: is_saved(volume.put(0)), "the upload")
        wait_for(lambda: all(map(block_bytes_on, cluster.holders)), "three copies")
        volume.assert_reads_back()


def test_a_holders_sign_seals_only_its_dataset_and_needs_no_operator(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    concerned, other = Noise(cluster, side=2), Noise(cluster, side=1, name="other")
    take_images(cluster)
    assert is_saved(concerned.put(0))
    put_images_back(cluster, cluster.holders)
    wait_for(lambda: not status_of(cluster)["recovering"], "the recovery to end by itself")
    concerned.assert_reads_back([0])
    assert is_sealed(concerned, 1)
    other.put_all()


@pytest.mark.parametrize("known_from", ["a sign", "the operator"])
def test_a_write_off_after_old_images_seals_every_dataset(start_cluster: StartCluster, known_from: str) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
    if known_from == "a sign":
        Noise(cluster, side=1, name="sign")
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    put_images_back(cluster, cluster.holders[3:])
    cluster.run("recover", check=False)
    write_off(cluster, cluster.holders[:3], "--power-cut" if known_from == "a sign" else "--went-back")
    assert is_sealed(other, 0)
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: saved.get(0).body == saved.cut(0), "the block to come back")


@pytest.mark.parametrize("options", [["--went-back"], []])
def test_images_of_an_unfinished_recovery_reopen_no_newer_dataset(
    start_cluster: StartCluster, options: list[str]
) -> None:
    cluster = start_cluster(*NO_REPAIR)
    unreadable, damaged = Noise(cluster, side=1, name="unreadable"), cluster.holders[0]
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    unreadable.put_all()
    for holder in cluster.holders[1:3]:
        holder.wipe()
    damaged.kill()
    flip_bits(files([damaged], ".blocks"), start=4000, step=1 << 30)
    restore(cluster, cluster.holders)
    cluster.run("recover", check=False)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    assert status_of(cluster)["recovering"]
    take_images(cluster)
    only_these_run(cluster, cluster.holders[3:])
    saved.put_all()

    put_images_back(cluster, cluster.holders[:3])
    write_off(cluster, [damaged, *cluster.holders[3:]], *options)
    assert is_sealed(other, 0)


@pytest.mark.parametrize("first_up", ["ended", "was interrupted"])
def test_up_names_the_recovery_that_a_restored_cluster_awaits(start_cluster: StartCluster, first_up: str) -> None:
    cluster = start_cluster(holders=3)
    cluster.back_up(cluster.dir / "old.db")
    cluster.down()
    cluster.restore(cluster.dir / "old.db")
    if first_up == "was interrupted":
        (cluster.dir / "config/founded").unlink()
    assert f"`dlvr recover --dir {cluster.dir}`" in cluster.run("up").stderr


def test_holders_that_return_after_a_write_off_bring_no_second_loss(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    older = Noise(cluster, side=1)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    unknown = Noise(cluster, side=1, name="unknown").put_all()
    older.put_all()
    restore(cluster, cluster.holders[3:])
    write_off(cluster, cluster.holders[:3])
    token, newer = cluster.run("token create", "ada").stdout.strip(), Noise(cluster, side=1, name="newer")
    only_these_run(cluster, cluster.holders)
    for volume in older, unknown:
        wait_for(lambda volume=volume: volume.get(0).body == volume.cut(0), "the block to come back")
    newer.put_all()
    assert verdicts_on(cluster, token) == [200]


def test_a_gateway_that_starts_late_brings_no_second_loss(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    take_images(cluster)
    Noise(cluster, side=6).put_all()  # Its memory must be further on than the catalog gets afterwards.
    for number in range(40):
        assert cluster.call("PUT", f"/v1/datasets/filler{number}", SERIES, gateway=1).status < 300
        assert cluster.call("POST", f"/v1/datasets/filler{number}/timesteps", {"times": [1]}, gateway=1).status < 300
    go_back(cluster, "old images")
    await_recovery(cluster)
    newer = Noise(cluster, side=1, name="newer")
    cluster.gateways[1].restart()
    cluster.wait_until_serving()
    assert "has gone back in time" in cluster.gateways[1].log.read_text()
    newer.put_all(gateway=1)


def test_a_gateway_notices_images_of_a_catalog_that_it_never_ran_on(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    volume, token = Noise(cluster, side=1), cluster.run("token create", "ada").stdout.strip()
    take_images(cluster)
    go_back(cluster, "all emptied")
    cluster.run("recover")
    await_memory(cluster)
    go_back(cluster, "old images")
    await_recovery(cluster)
    assert is_sealed(volume, 0) and verdicts_on(cluster, token) == [401]


def test_a_holder_that_is_not_on_the_list_stays_out_until_it_is(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster("--set", "repair_grace_s=0", holders=4)
    unlisted, hosts = cluster.holders[0], tmp_path / "hosts.txt"
    lines = [f"{holder.id}.example.org {holder.group} holder" for holder in cluster.holders[1:]]
    hosts.write_text("\n".join(["a.example.org g0 gateway,catalog", *lines]))
    only_these_run(cluster, cluster.holders[:3])
    volume = Noise(cluster, side=1).put_all()
    cluster.holders[1].wipe()
    cluster.holders[2].wipe()
    cluster.gateways[0].kill()
    only_these_run(cluster, cluster.holders)
    go_back(cluster, "emptied")

    done = cluster.run("recover", "--hosts", hosts, check=False)
    assert done.returncode == 3 and "--also h0" in done.stdout and not status_of(cluster)["recovering"]
    stored = block_bytes_on(unlisted)
    newer = Noise(cluster, name="newer").put_all()
    assert block_bytes_on(unlisted) == stored and volume.get(0).status == 404

    cluster.run("recover", "--hosts", hosts, "--also", "h0", check=False)
    wait_for(lambda: volume.get(0).body == volume.cut(0), "its block")
    newer.assert_reads_back()
