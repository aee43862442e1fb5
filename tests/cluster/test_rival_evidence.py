"""Where holders disagree after a loss of the catalog, what was confirmed prevails."""

from __future__ import annotations

from catalog_records import lose_catalog
from harness import StartCluster, wait_for
from test_forgetful_catalog import SERIES, append, append_and_save, held_up, only_these_run, ready_times, restore
from test_recovery import await_recovery, datasets_of, write_off
from test_recovery_quorums import expect, open_case
from test_unheard_holders import NO_REPAIR
from uploads import Noise, status_of


def test_a_write_off_that_needs_accepting_lets_no_unconfirmed_copy_in(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    stray, *homes = cluster.holders
    refused, saved = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    for holder in homes:
        holder.snapshot()
    only_these_run(cluster, cluster.holders[:3])
    refused.put_all()
    # One copy with no receipt is what an upload leaves that is cut short.
    stray.kill()
    (receipts,) = stray.dir.glob("*.receipts")
    receipts.unlink()
    for holder in homes:
        holder.roll_back()
    restore(cluster, homes)
    write_off(cluster, [stray])
    saved.put_all()

    cluster.gateways[0].kill()
    only_these_run(cluster, [stray])
    lose_catalog(cluster)
    assert "--accept-loss" in write_off(cluster, homes)
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    saved.assert_reads_back()


def test_no_description_is_guessed_while_a_holder_may_have_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    noise, first = Noise(cluster, side=1).put_all(), cluster.holders[0]
    for node in cluster.gateways + cluster.holders:
        node.kill()
    (note,) = first.dir.glob("*.dataset")
    note.write_bytes(note.read_bytes().replace(b"noise", b"noisy"))
    first.restart()
    lose_catalog(cluster)
    assert cluster.run("recover", check=False).returncode == 3
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    assert datasets_of(cluster).keys() == {"noise"}
    noise.assert_reads_back()


def test_times_with_no_block_give_way_to_a_saved_timestep(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    assert [append(cluster, time).status for time in (1, 2)] == [200, 200]
    restore(cluster, cluster.holders[3:])
    write_off(cluster, cluster.holders[:3], "--accept-loss")
    append_and_save(cluster, 3)
    cluster.gateways[0].kill()
    only_these_run(cluster, cluster.holders)
    lose_catalog(cluster)
    cluster.run("recover", check=False)
    assert ready_times(cluster) == [3]


def test_an_unconfirmed_copy_does_not_outweigh_a_saved_timestep(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    assert append(cluster, 1).status == 200
    append_and_save(cluster, 2)
    restore(cluster, cluster.holders[3:])
    for holder in cluster.holders[:3]:  # As an upload leaves them that is cut short.
        (receipts,) = holder.dir.glob("*.receipts")
        receipts.unlink()
    write_off(cluster, cluster.holders[:3], "--accept-loss")
    append_and_save(cluster, 3)
    cluster.gateways[0].kill()
    only_these_run(cluster, cluster.holders)
    lose_catalog(cluster)
    cluster.run("recover", check=False)
    assert ready_times(cluster) == [3]


@open_case("a recovery does not question the blocks that a back-up has on record")
def test_a_restore_brings_back_no_block_whose_loss_was_accepted(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    given_up, saved = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    homes = given_up.put_all().holders(0)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, [holder for holder in cluster.holders if holder not in homes])
    lose_catalog(cluster)
    write_off(cluster, homes, "--accept-loss")
    saved.put_all()
    restore(cluster, cluster.holders)
    cluster.run("recover", check=False)
    expect(saved.get(0).body == given_up.cut(0), False)


def test_a_deletion_in_a_recovery_waits_for_the_holders_of_an_older_upload(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    noise = Noise(cluster, side=1)
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, cluster.holders)
    await_recovery(cluster)
    only_these_run(cluster, cluster.holders[4:])
    noise.put_all()
    restore(cluster, cluster.holders[:4])
    cluster.run("recover", check=False)
    assert cluster.call("DELETE", "/v1/datasets/noise").json().get("reason") == "recovering"
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    noise.assert_reads_back()
    cluster.run("dataset delete", "noise")
    restore(cluster, cluster.holders)
    await_recovery(cluster)
    assert noise.get(0).status == 404


def test_a_guessed_description_yields_to_the_true_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    noise, (first, *others) = Noise(cluster, side=1).put_all(), cluster.holders
    for node in cluster.gateways + cluster.holders:
        node.kill()
    (note,) = first.dir.glob("*.dataset")
    note.unlink()
    first.restart()
    lose_catalog(cluster)
    write_off(cluster, others, "--accept-loss")
    (guessed,) = datasets_of(cluster)
    assert guessed.startswith("recovered-")
    only_these_run(cluster, cluster.holders)
    cluster.run("recover")
    assert datasets_of(cluster).keys() == {"noise"}
    noise.assert_reads_back()
    assert noise.draws_whole()


def test_a_deletion_does_not_wait_until_a_recovery_has_read_the_blocks(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    unwanted, kept = Noise(cluster, side=1, name="unwanted"), Noise(cluster, side=1, name="kept")
    cluster.back_up(cluster.dir / "old.db")
    kept.put_all()
    receipts = [path for holder in cluster.holders for path in holder.dir.glob("*.receipts")]
    unwanted.put_all()
    cluster.gateways[0].kill()
    cluster.restore(cluster.dir / "old.db")
    for member in cluster.catalog:
        member.restart()
    with held_up(receipts):
        cluster.gateways[0].restart()
        wait_for(lambda: cluster.call("GET", "/v1/datasets/unwanted").status == 200, "the datasets")
        assert cluster.call("DELETE", "/v1/datasets/unwanted").status == 200
        assert status_of(cluster)["recovering"]
    await_recovery(cluster)
    assert datasets_of(cluster).keys() == {"kept"}


@open_case("nothing orders two lines of timesteps but their lengths")
def test_timesteps_that_were_given_up_do_not_outweigh_a_later_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    append_and_save(cluster, 1)
    append_and_save(cluster, 2)
    restore(cluster, cluster.holders[3:])
    write_off(cluster, cluster.holders[:3], "--accept-loss")
    append_and_save(cluster, 3)
    cluster.gateways[0].kill()
    only_these_run(cluster, cluster.holders)
    lose_catalog(cluster)
    cluster.run("recover", check=False)
    expect(ready_times(cluster), [3])
