"""What a holder cannot read, or has lost, does not count as something that never was."""

from __future__ import annotations

import contextlib
from collections.abc import Iterator
from pathlib import Path

import pytest

from catalog_records import HOMES, flip
from harness import StartCluster, wait_for
from test_forgetful_catalog import only_these_run, put_images_back, take_images
from test_recovery import await_recovery, write_off
from test_revocations_at_upgrades import ask_etcd
from test_sessions import status_for
from test_unheard_holders import NO_REPAIR
from test_void_tokens import verdicts_on
from uploads import Noise


@contextlib.contextmanager
def unreadable(files: list[Path]) -> Iterator[None]:
    """Reading a folder gives an error."""
    assert files
    for file in files:
        file.rename(f"{file}.away")
        file.mkdir()
    yield
    for file in files:
        file.rmdir()
        Path(f"{file}.away").rename(file)


def test_a_recovery_waits_for_a_last_copy_that_cannot_be_read(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    saved.put_all()
    last, *emptied = cluster.holders
    for holder in emptied:
        holder.wipe()
    cluster.gateways[0].kill()
    cluster.restore(cluster.dir / "old.db")
    with unreadable(list(last.dir.glob("*.blocks"))):
        for node in cluster.catalog + cluster.gateways + emptied:
            node.restart()
        done = wait_for(lambda: (one := cluster.run("recover", check=False)).returncode != 1 and one, "a report")
        assert done.returncode == 3 and f"--write-off {last.id}`" in done.stdout
        assert other.put(0) == 503
        last.kill()
    last.restart()
    await_recovery(cluster)
    saved.assert_reads_back()


@pytest.mark.parametrize("receipt_is", ["missing", "damaged"])
def test_a_copy_without_its_receipt_is_not_replaced(start_cluster: StartCluster, receipt_is: str) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    (receipts,) = cluster.holders[2].dir.glob("*.receipts")
    receipts.unlink() if receipt_is == "missing" else flip(receipts, 0, 0)
    put_images_back(cluster, cluster.holders[2:])
    assert other.put(0) == 409
    saved.assert_reads_back()


def test_a_sound_catalog_records_no_copies_that_cannot_have_been_saved(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    refused = Noise(cluster, side=1).put_all()
    cluster.gateways[0].kill()
    ask_etcd(cluster, "del", "--prefix", HOMES)
    for receipts in cluster.dir.glob("data/*/*.receipts"):
        receipts.unlink()
    cluster.holders[2].wipe()
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    cluster.run("recover", check=False)
    assert refused.get(0).status == 404


def test_writing_off_the_holder_beside_two_emptied_ones_must_be_accepted(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    for holder in cluster.holders[1:3]:
        holder.wipe()
    put_images_back(cluster, cluster.holders[1:])
    assert "--power-cut" in write_off(cluster, cluster.holders[:1])
    assert other.put(0) == 503
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    saved.assert_reads_back()


@pytest.mark.parametrize("notes_are", ["unreadable", "lost with the disk"])
def test_holders_without_their_notes_vouch_for_no_token(start_cluster: StartCluster, notes_are: str) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    Noise(cluster, side=1).put_all()
    token, witnesses = cluster.run("token create", "eve").stdout.strip(), cluster.holders[:2]
    take_images(cluster)
    cluster.run("token revoke", "eve")
    notes = [holder.dir / "lost-tokens" for holder in cluster.holders]
    wait_for(lambda: all(note.exists() for note in notes), "the notes")
    with contextlib.ExitStack() as faults:
        if notes_are == "unreadable":
            faults.enter_context(unreadable(notes[:2]))
        else:
            for holder in witnesses:
                holder.wipe()
        put_images_back(cluster, witnesses)
        cluster.run("recover", check=False)
        assert status_for(token, cluster.gateways[0]) != 200
    only_these_run(cluster, cluster.holders)
    assert verdicts_on(cluster, token) == [401]
