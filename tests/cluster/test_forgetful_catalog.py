"""What is loaded into a restored or emptied catalog is right, or is refused."""

from __future__ import annotations

import contextlib
import fcntl
import os
import resource
import signal
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from catalog_records import lose_catalog
from harness import Answer, Cluster, Node, StartCluster, dlvr, etcdctl, wait_for
from node_protocol import BULK_LANE, call
from read_back import noise, read_back
from test_recovery import lose_catalog_and_take_name, write_off
from uploads import Noise, block_bytes_on, is_saved, status_of

SERIES = {"shape": [16, 16, 16], "block": 16, "timesteps": 1, "times": [0]}


def only_these_run(cluster: Cluster, holders: list[Node]) -> None:
    for holder in cluster.holders:
        if holder not in holders:
            holder.kill()
    for holder in holders:
        if not holder.running:
            holder.restart()
    cluster.wait_until_serving()


def restore(cluster: Cluster, holders: list[Node]) -> None:
    """Follows the manual, but does not wait for the recovery. Only these holders are started."""
    for node in cluster.gateways + cluster.holders:
        node.kill()
    cluster.restore(cluster.dir / "old.db")
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    only_these_run(cluster, holders)
    cluster.list_holders()


def restore_without_the_others(cluster: Cluster, holders: list[Node]) -> None:
    restore(cluster, holders)
    write_off(cluster, [holder for holder in cluster.holders if holder not in holders])


def take_images(cluster: Cluster, label: str = "") -> None:
    for member in cluster.catalog:
        member.snapshot(label)


def put_images_back(cluster: Cluster, holders: list[Node], label: str = "") -> None:
    """They look intact, and the gateways are wiped, so only holders can know. Only these are started."""
    for gateway in cluster.gateways:
        gateway.wipe()
    for holder in cluster.holders:
        holder.restart() if holder in holders else holder.kill()
    for member in cluster.catalog:
        member.roll_back(label)
        dlvr("catalog", "--config", member.config_file, "--trust-disk")
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    cluster.wait_until_serving()


def pass_images_off_as_a_power_cut(cluster: Cluster, holders: list[Node]) -> None:
    """Only on this false word of the operator's does a catalog take again what it has forgotten."""
    put_images_back(cluster, holders)
    write_off(cluster, [holder for holder in cluster.holders if holder not in holders], "--power-cut")


def is_refused_as_sealed(answer: Answer) -> bool:
    return (answer.status, answer.json().get("reason")) == (409, "sealed")


@contextlib.contextmanager
def held_up(files: list[Path]) -> Iterator[None]:
    """A lease holds up whoever opens the file."""
    with contextlib.ExitStack() as stack:
        for path in files:
            file = stack.enter_context(path.open("rb"))
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            wait_for(lambda file=file: fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK) == 0, "a lease")
        yield


def append(cluster: Cluster, time: float) -> Answer:
    return cluster.call("POST", "/v1/datasets/run/timesteps", {"times": [time]})


def append_and_save(cluster: Cluster, time: float) -> None:
    """Its voxels all have the value of its time."""
    timestep = wait_for(lambda: (answer := append(cluster, time)).status != 503 and answer, "holders").json()
    path = f"/v1/datasets/run/timesteps/{timestep['first_timestep']}/blocks/0"
    assert is_saved(cluster.call("PUT", path, np.full(16**3, time, np.float32).tobytes()).status)


def ready_times(cluster: Cluster) -> list[float]:
    """Also checks that each has its own voxels."""
    dataset = cluster.call("GET", "/v1/datasets/run").json()
    for timestep in dataset["ready"]:
        assert (read_back(cluster, "run", timestep) == dataset["times"][timestep]).all()
    return [dataset["times"][timestep] for timestep in dataset["ready"]]


def test_an_append_never_takes_the_number_of_a_forgotten_timestep(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    cluster.back_up(cluster.dir / "old.db")
    append_and_save(cluster, 10)
    restore(cluster, holders=[])
    assert append(cluster, 20).status == 503
    only_these_run(cluster, cluster.holders)
    assert is_refused_as_sealed(append(cluster, 20))
    assert ready_times(cluster) == [10]


def test_blocks_never_come_back_under_another_time(start_cluster: StartCluster) -> None:
    """The holders that know of the forgotten timestep are all down while its number is given out again."""
    cluster = start_cluster("--set", "repair_grace_s=600")
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    append_and_save(cluster, 10)
    pass_images_off_as_a_power_cut(cluster, cluster.holders[3:])
    wait_for(lambda: append(cluster, 20).status == 200, "the append")
    append_and_save(cluster, 30)
    only_these_run(cluster, cluster.holders)
    assert "--prefer HOLDER" in cluster.run("recover", check=False).stdout and ready_times(cluster) == []
    done = cluster.run("recover", "--prefer", "h3", check=False)
    assert ready_times(cluster) == [30]
    assert done.returncode == 3 and "timestep 1 has the time 20 on h3, h4, h5, but 10 on h0, h1, h2" in done.stdout


def test_nothing_is_saved_in_a_dataset_that_a_recovery_would_delete(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(holders=3)
    values = noise(16, 16, 16)
    np.save(tmp_path / "values.npy", values)
    load = "ingest", "--dataset", "run", "--block", 16, "--wait", 0, tmp_path / "values.npy"
    cluster.run(*load)
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("dataset delete", "run")
    wait_for(lambda: all(b"run" not in note.read_bytes() for note in cluster.dir.glob("data/*/*.dataset")), "the notes")
    wait_for(lambda: not any(map(block_bytes_on, cluster.holders)), "the blocks to go")
    restore(cluster, cluster.holders)

    put = cluster.call("PUT", "/v1/datasets/run/timesteps/0/blocks/0", values.tobytes())
    assert (put.status, put.json()["reason"]) in ((404, "no_such_dataset"), (409, "not_recovered"))
    assert "0 blocks in 0 datasets" in cluster.run("recover").stdout
    cluster.run(*load)
    cluster.run("recover")
    assert (read_back(cluster, "run", 0) == values).all()


@pytest.mark.parametrize("holders_are", ["up", "late"])
def test_a_load_into_a_dataset_whose_deletion_was_forgotten_is_refused_or_kept(
    start_cluster: StartCluster, tmp_path: Path, holders_are: str
) -> None:
    cluster, values = start_cluster(holders=3), noise(16, 16, 16)
    np.save(tmp_path / "values.npy", values)
    load = "ingest", "--dataset", "run", "--block", 16, "--wait", 0, tmp_path / "values.npy"
    assert cluster.call("PUT", "/v1/datasets/run", {"shape": [16] * 3, "block": 16, "timesteps": 1}).status < 300
    deleted = cluster.call("GET", "/v1/datasets/run").json()["id"]
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("dataset delete", "run")
    wait_for(lambda: all(b"run" not in note.read_bytes() for note in cluster.dir.glob("data/*/*.dataset")), "the notes")
    restore(cluster, cluster.holders if holders_are == "up" else [])
    with ThreadPoolExecutor(1) as pool:
        loading = pool.submit(cluster.run, *load, check=False)
        only_these_run(cluster, cluster.holders)
    cluster.run("recover")
    if loading.result().returncode != 0:
        assert not list(cluster.dir.glob("data/*/*.receipts")), "nothing was saved"
        cluster.run(*load)
    assert cluster.call("GET", "/v1/datasets/run").json()["id"] != deleted
    cluster.run("recover")
    assert (read_back(cluster, "run", 0) == values).all()


def test_nothing_is_saved_in_a_dataset_whose_deletion_only_written_off_holders_know(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    volume = Noise(cluster, side=2)
    cluster.back_up(cluster.dir / "old.db")
    aware = cluster.holders[:3]
    only_these_run(cluster, aware)
    cluster.run("dataset delete", "noise", check=False)  # It cannot tell a majority of the holders.
    notes = [note for holder in aware for note in holder.dir.glob("*.dataset")]
    wait_for(lambda: all(b"noise" not in note.read_bytes() for note in notes), "the notes")
    restore_without_the_others(cluster, cluster.holders[3:])
    assert not is_saved(volume.put(0))
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: cluster.call("GET", "/v1/datasets/noise").status == 404, "the deletion")


def test_other_bytes_are_refused_for_a_block_that_a_restore_has_forgotten(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    saved = Noise(cluster, side=1, seed=1)
    cluster.back_up(cluster.dir / "old.db")
    saved.put_all()
    restore(cluster, cluster.holders)
    assert Noise(cluster, side=1, seed=2).put(0) == 409
    saved.assert_reads_back()


def test_a_load_after_a_restore_meets_the_forgotten_blocks(start_cluster: StartCluster, tmp_path: Path) -> None:
    """Each block has one copy left. The same file goes in again, and another does not."""
    cluster = start_cluster("--set", "repair_grace_s=600", holders=3)
    values = noise(32, 32, 32)
    np.save(tmp_path / "saved.npy", values)
    np.save(tmp_path / "other.npy", values + 1)
    load = "ingest", "--dataset", "run", "--block", 16, "--wait", 0
    assert cluster.call("PUT", "/v1/datasets/run", {"shape": [32] * 3, "block": 16, "timesteps": 1}).status < 300
    cluster.back_up(cluster.dir / "old.db")
    cluster.run(*load, tmp_path / "saved.npy")
    for holder in cluster.holders[1:]:
        holder.wipe()
    restore(cluster, cluster.holders)
    assert cluster.run(*load, tmp_path / "other.npy", check=False).returncode != 0
    cluster.run(*load, tmp_path / "saved.npy")
    assert (read_back(cluster, "run", 0) == values).all()


def test_a_dataset_whose_record_is_rewritten_after_a_restore_is_still_searched(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, values = start_cluster(holders=3), noise(16, 16, 16)

    def loads(array: np.ndarray, timestep: int, *fills: str) -> bool:
        np.save(tmp_path / "values.npy", array)
        where = "--dataset", "run", "--block", 16, "--wait", 0, "--timesteps", 3, "--first-timestep", timestep
        return cluster.run("ingest", *where, *fills, tmp_path / "values.npy", check=False).returncode == 0

    assert loads(values, 0, "--fill=-9")
    cluster.back_up(cluster.dir / "old.db")
    assert loads(values, 1, "--fill=-9")
    restore(cluster, cluster.holders)
    assert not loads(values, 2, "--fill=-9", "--fill=-8")
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    assert not loads(values + 1, 1, "--fill=-9", "--fill=-8")
    assert (read_back(cluster, "run", 1) == values).all()


@pytest.mark.parametrize("loss", ["restored", "emptied"])
def test_a_fill_value_that_a_later_load_added_comes_back(
    start_cluster: StartCluster, tmp_path: Path, loss: str
) -> None:
    cluster = start_cluster(holders=3)
    np.save(tmp_path / "values.npy", noise(16, 16, 16))
    load = "ingest", "--dataset", "run", "--block", 16, "--wait", 0, "--timesteps", 3, tmp_path / "values.npy"
    cluster.run(*load, "--first-timestep", 0)
    cluster.back_up(cluster.dir / "old.db")
    cluster.run(*load, "--first-timestep", 1, "--fill=-888")
    described = cluster.call("GET", "/v1/datasets/run").json()
    restore(cluster, cluster.holders) if loss == "restored" else lose_catalog(cluster)
    cluster.run("recover")
    assert cluster.call("GET", "/v1/datasets/run").json() == described
    assert "fill" in cluster.run(*load, "--first-timestep", 2, check=False).stderr


@pytest.mark.parametrize("holder_is", ["back", "still down"])
def test_other_bytes_are_refused_after_a_recovery_that_missed_the_last_copy(
    start_cluster: StartCluster, holder_is: str
) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    for holder in cluster.holders[1:3]:
        holder.wipe()
    restore(cluster, cluster.holders[1:])
    assert f"no answer from: {cluster.holders[0].id}" in cluster.run("recover", check=False).stdout
    if holder_is == "back":
        only_these_run(cluster, cluster.holders)
    assert not is_saved(other.put(0))


def test_blocks_that_a_recovery_missed_come_back_with_their_holder(start_cluster: StartCluster) -> None:
    """Its newest receipt is of a block that the recovery has found elsewhere, so that shows no loss."""
    cluster = start_cluster("--set", "repair_grace_s=600")
    saved, other = Noise(cluster, side=2, seed=1), Noise(cluster, side=2, seed=2)
    late, *emptied = cluster.holders[:3]
    cluster.back_up(cluster.dir / "old.db")
    for block, holders in enumerate([[late, *emptied], [late, *cluster.holders[4:]]]):
        only_these_run(cluster, holders)
        wait_for(lambda block=block: is_saved(saved.put(block)), "the upload")
    for holder in emptied:
        holder.wipe()
    restore(cluster, cluster.holders[1:])
    assert f"no answer from: {late.id}" in cluster.run("recover", check=False).stdout
    write_off(cluster, [late])
    saved.assert_reads_back([1])
    assert not is_saved(other.put(0))
    only_these_run(cluster, cluster.holders)
    assert not is_saved(other.put(0))
    wait_for(lambda: saved.get(0).body == saved.cut(0), "the block to come back")


def test_an_upload_waits_for_the_holders_that_may_have_its_block(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    saved, other = Noise(cluster, side=2, seed=1), Noise(cluster, side=2, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    assert is_saved(saved.put(0))
    restore(cluster, cluster.holders[3:])
    assert other.put(0) == 503
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).json()["reason"] == "recovering"
    only_these_run(cluster, cluster.holders[2:])
    assert (other.put(0), other.put(1), saved.get(0).status) == (503, 503, 409)
    only_these_run(cluster, cluster.holders)
    assert (other.put(0), other.put(1)) == (409, 409)
    saved.assert_reads_back([0])
    only_these_run(cluster, cluster.holders[3:])
    Noise(cluster, side=1, name="newer-than-the-restore").put_all()


@pytest.mark.parametrize("sign", ["the gateway has seen more", "the disks are copies"])
def test_other_bytes_are_refused_after_all_members_are_put_back(start_cluster: StartCluster, sign: str) -> None:
    cluster = start_cluster(holders=3)
    saved, gateway = Noise(cluster, side=2, seed=1), cluster.gateways[0]
    for member in cluster.catalog:
        member.snapshot()
    saved.put_all()
    seen = gateway.dir / "seen-1/revision/revision"
    if sign == "the gateway has seen more":
        before = seen.read_bytes()
        cluster.run("token create", "ada")
        wait_for(lambda: seen.read_bytes() != before, "the gateway to note its revision")
        gateway.kill()
    else:
        gateway.wipe()
    for member in cluster.catalog:
        member.roll_back()
        if sign == "the gateway has seen more":  # As whole images, they look intact.
            dlvr("catalog", "--config", member.config_file, "--trust-disk")
    for member in cluster.catalog:
        member.restart()
    gateway.restart()
    cluster.wait_until_serving()
    cluster.list_holders()
    assert Noise(cluster, side=2, seed=2).put(0) == 409
    saved.assert_reads_back()


def test_other_bytes_are_refused_after_a_loss_that_leaves_no_sign(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    saved = Noise(cluster, side=1, seed=1)
    take_images(cluster)
    saved.put_all()
    put_images_back(cluster, cluster.holders)
    assert Noise(cluster, side=1, seed=2).put(0) == 409


def test_one_copy_with_its_receipt_shows_a_loss_that_leaves_no_other_sign(start_cluster: StartCluster) -> None:
    """The upload is of an earlier timestep than the holder's newest receipt."""
    cluster = start_cluster("--set", "repair_grace_s=600")
    assert cluster.call("PUT", "/v1/datasets/run", {**SERIES, "timesteps": 2, "times": [10, 20]}).status < 300
    take_images(cluster)

    def put(timestep: int, value: float) -> int:
        path = f"/v1/datasets/run/timesteps/{timestep}/blocks/0"
        return cluster.call("PUT", path, np.full(16**3, value, np.float32).tobytes()).status

    only_these_run(cluster, cluster.holders[:3])
    assert is_saved(put(0, 10)) and is_saved(put(1, 20))
    put_images_back(cluster, cluster.holders[2:])
    assert put(0, 30) == 503
    wait_for(lambda: ready_times(cluster) == [10, 20], "the director to recover the other timestep")
    write_off(cluster, cluster.holders[:2])
    assert put(0, 30) == 409 and ready_times(cluster) == [10, 20]


def test_a_holder_starts_though_its_receipts_have_a_damaged_size(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    saved, holder = Noise(cluster, side=1).put_all(), cluster.holders[0]
    receipts = wait_for(lambda: next(holder.dir.glob("*.receipts"), None), "the receipt")
    holder.kill()
    os.truncate(receipts, 1 << 40)
    holder.restart()
    assert wait_for(lambda: block_bytes_on(holder) or not holder.running, "the holder") and holder.running
    saved.wait_until_whole()


def test_other_bytes_are_refused_after_the_restore_of_an_earlier_releases_backup(start_cluster: StartCluster) -> None:
    """It names no catalog. The block has two copies left."""
    cluster = start_cluster(holders=3)
    saved = Noise(cluster, side=1, seed=1)
    wait_for(lambda: etcdctl(cluster.catalog[0], "del", "dlvr/1/live/directory/identity").returncode == 0, "the edit")
    cluster.back_up(cluster.dir / "old.db")
    saved.put_all()
    cluster.holders[0].wipe()
    restore(cluster, cluster.holders)
    assert Noise(cluster, side=1, seed=2).put(0) == 409


@pytest.mark.parametrize("then", ["recover", "upload"])
def test_a_block_comes_back_beside_what_a_refused_upload_left(start_cluster: StartCluster, then: str) -> None:
    """The refused upload has left two copies, and the saved one has lost two."""
    cluster = start_cluster("--set", "repair_grace_s=600")
    refused, saved = Noise(cluster, side=2, seed=1), Noise(cluster, side=2, seed=2)
    early, late = cluster.holders[:3], cluster.holders[3:]
    only_these_run(cluster, early)
    assert all(is_saved(saved.put(block)) for block in saved.blocks[1:])
    cluster.back_up(cluster.dir / "old.db")
    early[2].command = ["sh", "-c", 'trap "" XFSZ; exec "$@"', "sh", *early[2].command]
    early[2].restart()
    wait_for(lambda: len(saved.holders(1)) == 3 and block_bytes_on(early[2]), "the holder")
    resource.prlimit(early[2].pid, resource.RLIMIT_FSIZE, (0, 0))
    wait_for(lambda: refused.put(0) == 503 and min(map(block_bytes_on, early[:2])) > block_bytes_on(early[2]), "copies")
    only_these_run(cluster, late)
    assert is_saved(saved.put(0))
    for holder in late[1:]:
        holder.wipe()
    restore(cluster, cluster.holders)
    if then == "recover":
        cluster.run("recover")
    assert refused.put(0) == 409
    saved.assert_reads_back()


def test_a_busy_holder_holds_up_no_upload_after_a_restore(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=4)
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, cluster.holders)
    small, large, slow = Noise(cluster, side=1), Noise(cluster, side=2, block=128, name="large"), cluster.holders[0]
    assert is_saved(large.put(0))
    only_these_run(cluster, cluster.holders[:3])
    cluster.fault("slow", slow, 2000)
    with ThreadPoolExecutor(len(large.blocks)) as pool:
        for block in large.blocks[1:]:
            pool.submit(large.put, block)
        try:
            wait_for(lambda: len(list(cluster.holders[1].dir.glob("*.blocks"))) >= 5, "blocks to queue on the slow one")
            only_these_run(cluster, cluster.holders)
            assert is_saved(small.put(0))
        finally:
            cluster.gateways[0].kill()


def test_a_holders_receipts_give_way_to_frames(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    dataset = int(cluster.call("GET", f"/v1/datasets/{Noise(cluster, side=1).put_all().name}").json()["id"], 16)
    question = b"\x0a\x09\x09" + dataset.to_bytes(8, "little")
    assert call(cluster.holders[0], cluster.gateways[0], "ReadReceipts", question, reply_lane=BULK_LANE)


def test_other_bytes_are_refused_while_a_recovery_is_unfinished(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    saved = Noise(cluster, side=2, seed=1).put_all()
    packs = [pack for holder in cluster.holders for pack in holder.dir.glob("*.blocks")]
    with held_up(packs):
        lose_catalog(cluster)
        wait_for(lambda: cluster.call("GET", "/v1/datasets/noise").status == 200, "the dataset")
        cluster.gateways[0].kill()
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    assert Noise(cluster, side=2, seed=2).put(0) == 409
    saved.assert_reads_back()


@pytest.mark.parametrize("loss", ["restored", "emptied"])
def test_a_forgotten_datasets_name_is_not_given_out_again(start_cluster: StartCluster, loss: str) -> None:
    cluster = start_cluster(holders=3)
    cluster.back_up(cluster.dir / "old.db")
    saved = Noise(cluster, side=1).put_all()
    restore(cluster, cluster.holders) if loss == "restored" else lose_catalog(cluster)
    created = cluster.call("PUT", "/v1/datasets/noise", {"shape": [32] * 3, "block": 16, "timesteps": 1})
    assert (created.status, created.json()["reason"]) == (409, "dataset_exists")
    Noise(cluster, side=1, name="another").put_all()
    cluster.run("recover")
    saved.assert_reads_back()


def test_a_recovery_needs_no_third_group(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=3)
    volume = Noise(cluster, side=2).put_all()
    only_these_run(cluster, cluster.holders[1:])
    lose_catalog(cluster)
    assert f"no answer from: {cluster.holders[0].id}" in write_off(cluster, cluster.holders[:1])
    assert volume.draws_whole()
    volume.assert_reads_back()
    only_these_run(cluster, cluster.holders)
    volume.wait_until_whole()


def test_a_write_off_puts_no_refused_upload_in_place_of_a_saved_block(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", "--set", "set_aside_s=0")
    early, late = cluster.holders[:3], cluster.holders[3:]
    refused, saved = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    only_these_run(cluster, early)
    take_images(cluster)
    refused.put_all()
    for receipts in cluster.dir.glob("data/*/*.receipts"):  # As when it reaches its holders, and then finds no catalog.
        receipts.unlink()
    pass_images_off_as_a_power_cut(cluster, late)
    saved.put_all()
    for holder in late:
        holder.kill()
    cluster.gateways[0].kill()
    for holder in early:
        holder.restart()
    lose_catalog(cluster)

    done = cluster.run("recover", check=False)
    answer = saved.get(0)
    assert answer.status == 409 and answer.json()["reason"] == "not_recovered"
    assert done.returncode == 3 and status_of(cluster)["awaited_holders"] == sorted(holder.id for holder in late)

    assert "nothing proves that 1 blocks were saved" in write_off(cluster, late)
    assert (saved.get(0).status, refused.put(0)) == (404, 409)
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: saved.get(0).status == 200, "the block")
    saved.assert_reads_back()


def test_a_revoked_name_hides_no_absent_holder_from_a_recovery(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600")
    cluster.run("keys revoke", "a-holder-that-never-joined")
    saved = Noise(cluster, side=1).put_all()
    lists = [holder.dir / "holders" for holder in cluster.holders]
    wait_for(lambda: all(b"never-joined" in note.read_bytes() for note in lists), "the lists of holders")
    late = wait_for(lambda: len(homes := saved.holders(0)) == 3 and homes, "three holders")
    for holder in late:
        holder.kill()
    lose_catalog(cluster)
    done = cluster.run("recover", check=False)
    assert done.returncode == 3 and status_of(cluster)["awaited_holders"] == sorted(holder.id for holder in late)


def test_a_name_that_a_recovery_gave_outlasts_the_next_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    old = Noise(cluster, side=1, seed=1).put_all()
    new = lose_catalog_and_take_name(old)
    assert cluster.run("recover", check=False).returncode == 3
    new.put_all()
    (old.name,) = {entry["name"] for entry in cluster.call("GET", "/v1/datasets").json()} - {"noise"}
    notes = [note for note in cluster.dir.glob("data/*/*.dataset") if note.stem in old.name]
    wait_for(lambda: all(old.name.encode() in note.read_bytes() for note in notes), "the notes")
    lose_catalog(cluster)
    assert f"{old.name}: it was named noise" in cluster.run("recover", check=False).stdout
    old.assert_reads_back()
    new.assert_reads_back()
