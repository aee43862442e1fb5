"""A deletion that the catalog has forgotten is repeated, unless something was saved in its dataset since."""

from __future__ import annotations

import pytest

from catalog_records import lose_catalog
from harness import Cluster, StartCluster, wait_for
from test_forgetful_catalog import only_these_run, restore, restore_without_the_others
from test_recovery import await_recovery, datasets_of, write_off
from test_unheard_holders import NO_REPAIR
from uploads import Noise, block_bytes_on, status_of


def save_after_a_forgotten_deletion(cluster: Cluster) -> Noise:
    """The first three holders know of the deletion, and the others have the blocks."""
    volume = Noise(cluster, side=1)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    cluster.run("dataset delete", "noise", check=False)  # It cannot tell most holders.
    notes = [note for holder in cluster.holders[:3] for note in holder.dir.glob("*.dataset")]
    wait_for(lambda: all(b"noise" not in note.read_bytes() for note in notes), "the notes")
    restore_without_the_others(cluster, cluster.holders[3:])
    return volume.put_all()


def test_a_write_off_lets_no_old_deletion_through(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, gateways=2)
    volume = save_after_a_forgotten_deletion(cluster)
    only_these_run(cluster, cluster.holders[3:5])
    write_off(cluster, cluster.holders[5:])
    only_these_run(cluster, cluster.holders[:5])
    note = next(cluster.holders[0].dir.glob("*.dataset"))
    wait_for(lambda: b"noise" in note.read_bytes() or volume.get(0).status == 404, "a verdict")
    await_recovery(cluster)
    volume.assert_reads_back()

    for gateway in cluster.gateways:
        gateway.restart()
    cluster.wait_until_serving()
    assert "so it is kept" in cluster.run("recover", check=False).stdout
    cluster.run("recover")


def test_a_deletion_that_was_repeated_spares_the_holders_of_a_later_upload(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    volume = save_after_a_forgotten_deletion(cluster)
    cluster.gateways[0].kill()
    only_these_run(cluster, cluster.holders[:3])
    lose_catalog(cluster)
    write_off(cluster, cluster.holders[3:], "--accept-loss")
    assert volume.get(0).status == 404

    only_these_run(cluster, cluster.holders)
    assert "so it is kept" in cluster.run("recover", check=False).stdout
    volume.wait_until_whole()


@pytest.mark.parametrize("third_holder", ["missed it", "is late", "is written off"])
def test_a_deletion_holds_and_the_successor_gets_its_name(start_cluster: StartCluster, third_holder: str) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    *others, third = cluster.holders
    Noise(cluster, side=2, seed=1).put_all()
    deleted_bytes = block_bytes_on(third)
    cluster.back_up(cluster.dir / "old.db")
    if third_holder == "missed it":
        third.snapshot()
    cluster.run("dataset delete", "noise")
    successor = Noise(cluster, side=1, seed=2).put_all()
    if third_holder == "missed it":
        third.roll_back()
    restore(cluster, cluster.holders if third_holder == "missed it" else others)
    if third_holder == "is written off":
        write_off(cluster, [third])

    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    assert datasets_of(cluster).keys() == {"noise"} and status_of(cluster)["blocks"] == 1
    successor.assert_reads_back()
    wait_for(lambda: block_bytes_on(third) < deleted_bytes, "the deleted blocks to go")


def test_a_deletion_spares_the_uploads_of_a_generation_that_it_never_knew(start_cluster: StartCluster) -> None:
    """However late its own edits are by the clock, which may be fast."""
    cluster = start_cluster(*NO_REPAIR)
    volume = Noise(cluster, side=2)
    cluster.back_up(cluster.dir / "old.db")
    restore_without_the_others(cluster, cluster.holders[:3])
    assert volume.put(0) == 200
    restore_without_the_others(cluster, cluster.holders[3:])
    assert volume.put(1) == 200
    cluster.run("dataset delete", "noise", check=False)  # It cannot tell most holders.
    assert volume.get(1).status == 404
    only_these_run(cluster, cluster.holders)
    assert "so it is kept" in cluster.run("recover", check=False).stdout
    volume.assert_reads_back([0])


def test_a_deletion_is_signed_anew_once_any_gateway_is_revoked(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    Noise(cluster, side=1).put_all()
    cluster.run("dataset delete", "noise")
    (note,), gateway = cluster.holders[0].dir.glob("*.dataset"), cluster.gateways[0]
    signed = wait_for(lambda: b"noise" not in (text := note.read_bytes()) and text, "the note")
    lines = [line for line in gateway.config_file.read_text().splitlines() if not line.startswith("revoked")]
    gateway.config_file.write_text("\n".join(["revoked = ['stolen']", *lines]))
    gateway.restart()
    wait_for(lambda: note.read_bytes() != signed, "a new signature")
