"""Where holders disagree after a loss of the catalog, what was confirmed prevails, or the admin chooses."""

from __future__ import annotations

import pytest

from catalog_records import lose_catalog
from harness import Cluster, StartCluster, wait_for
from test_forgetful_catalog import (
    SERIES,
    append,
    append_and_save,
    held_up,
    is_refused_as_sealed,
    only_these_run,
    pass_images_off_as_a_power_cut,
    ready_times,
    restore,
    restore_without_the_others,
    take_images,
)
from test_recovery import await_recovery, datasets_of, write_off
from test_unheard_holders import NO_REPAIR
from uploads import Noise, status_of


def lose_catalog_with_all_holders_up(cluster: Cluster) -> str:
    cluster.gateways[0].kill()
    only_these_run(cluster, cluster.holders)
    lose_catalog(cluster)
    return cluster.run("recover", check=False).stdout


def test_a_write_off_lets_no_unconfirmed_copy_in(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    stray, *homes = cluster.holders
    refused, saved = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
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
    pass_images_off_as_a_power_cut(cluster, homes)
    saved.put_all()

    cluster.gateways[0].kill()
    only_these_run(cluster, [stray])
    lose_catalog(cluster)
    assert "nothing proves" in write_off(cluster, homes)
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: saved.get(0).status == 200, "the block")
    saved.assert_reads_back()


def test_no_description_is_guessed_while_a_holder_may_have_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    noise, (first, *others) = Noise(cluster, side=1).put_all(), cluster.holders
    for node in cluster.gateways + cluster.holders:
        node.kill()
    (note,) = first.dir.glob("*.dataset")
    note.write_bytes(note.read_bytes().replace(b"noise", b"noisy"))
    first.restart()
    lose_catalog(cluster)
    assert cluster.run("recover", check=False).returncode == 3
    assert "--describe" in write_off(cluster, others)
    assert datasets_of(cluster) == {}
    only_these_run(cluster, cluster.holders)
    cluster.run("recover")
    assert datasets_of(cluster).keys() == {"noise"}
    noise.assert_reads_back()
    assert noise.draws_whole()


@pytest.mark.parametrize("left", ["no block", "a copy with no receipt"])
def test_times_with_no_saved_block_give_way_to_a_saved_timestep(start_cluster: StartCluster, left: str) -> None:
    cluster = start_cluster(*NO_REPAIR)
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    assert [append(cluster, time).status for time in (1, 2)] == [200, 200]
    if left != "no block":
        append_and_save(cluster, 2)
    pass_images_off_as_a_power_cut(cluster, cluster.holders[3:])
    for receipts in cluster.dir.glob("data/*/*.receipts"):  # As an upload leaves them that is cut short.
        receipts.unlink()
    append_and_save(cluster, 3)
    lose_catalog_with_all_holders_up(cluster)
    assert ready_times(cluster) == [3]


@pytest.mark.parametrize(("preferred", "times"), [("h0", [1, 2]), ("h3", [3])])
def test_the_admin_chooses_between_two_saved_timelines(
    start_cluster: StartCluster, preferred: str, times: list[float]
) -> None:
    cluster = start_cluster(*NO_REPAIR)
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    append_and_save(cluster, 1)
    append_and_save(cluster, 2)
    pass_images_off_as_a_power_cut(cluster, cluster.holders[3:])
    append_and_save(cluster, 3)
    assert "--prefer HOLDER" in lose_catalog_with_all_holders_up(cluster)
    assert cluster.call("GET", "/v1/datasets/run/timesteps/1/blocks/0").json()["reason"] == "not_recovered"
    cluster.run("recover", "--prefer", preferred, check=False)
    assert ready_times(cluster) == times and not status_of(cluster)["recovering"]


@pytest.mark.parametrize("preferred", [0, 3])
@pytest.mark.parametrize("met_by", ["an empty catalog", "the holders' return", "an older back-up"])
def test_the_admin_chooses_between_two_saved_contents(start_cluster: StartCluster, met_by: str, preferred: int) -> None:
    cluster = start_cluster(*NO_REPAIR)
    first, second = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    first.put_all()
    cluster.back_up(cluster.dir / "old.db")
    pass_images_off_as_a_power_cut(cluster, cluster.holders[3:])
    second.put_all()
    histogram = "/v1/datasets/noise/timesteps/0/histogram"
    of_second = cluster.call("GET", histogram).json()["counts"]
    if met_by == "an empty catalog":
        lose_catalog_with_all_holders_up(cluster)
    else:
        (restore if met_by == "an older back-up" else only_these_run)(cluster, cluster.holders)
    assert "as on h0, h1, h2 and on h3, h4, h5" in cluster.run("recover", check=False).stdout
    assert (first.get(0).json()["reason"], first.put(0)) == ("not_recovered", 503)
    assert "no holder is named h9" in cluster.run("recover", "--prefer", "h9", check=False).stderr
    cluster.run("recover", "--prefer", cluster.holders[preferred].id)
    (second if preferred else first).assert_reads_back()
    assert (cluster.call("GET", histogram).json()["counts"] == of_second) == bool(preferred)


def test_no_later_bytes_can_rival_a_block_that_was_written_off(start_cluster: StartCluster) -> None:
    """So an older back-up has nothing to bring back in their place."""
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    homes = saved.put_all().holders(0)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, [holder for holder in cluster.holders if holder not in homes])
    lose_catalog(cluster)
    write_off(cluster, homes)
    assert is_refused_as_sealed(cluster.call("PUT", other.path(0), other.cut(0)))
    restore(cluster, cluster.holders)
    cluster.run("recover")
    saved.assert_reads_back()


def test_no_later_time_can_rival_timesteps_that_were_written_off(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    append_and_save(cluster, 1)
    append_and_save(cluster, 2)
    restore_without_the_others(cluster, cluster.holders[3:])
    assert is_refused_as_sealed(append(cluster, 3))
    lose_catalog_with_all_holders_up(cluster)
    assert ready_times(cluster) == [1, 2]


def test_a_deletion_in_a_recovery_waits_for_the_holders_of_an_older_upload(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    noise = Noise(cluster, side=1)
    cluster.back_up(cluster.dir / "old.db")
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
        cluster.list_holders()
        wait_for(lambda: cluster.call("GET", "/v1/datasets/unwanted").status == 200, "the datasets")
        assert cluster.call("DELETE", "/v1/datasets/unwanted").status == 200
        assert status_of(cluster)["recovering"]
    await_recovery(cluster)
    assert datasets_of(cluster).keys() == {"kept"}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a choice between rivals is on no lasting record")
def test_a_choice_between_two_saved_contents_outlasts_the_catalog(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    first, second = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    first.put_all()
    pass_images_off_as_a_power_cut(cluster, cluster.holders[3:])
    second.put_all()
    lose_catalog_with_all_holders_up(cluster)
    cluster.run("recover", "--prefer", "h3")
    assert "rival contents" not in lose_catalog_with_all_holders_up(cluster)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="holders with blocks of another time take no copies")
def test_a_drain_can_use_the_holders_of_a_timeline_that_was_not_chosen(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    append_and_save(cluster, 1)
    pass_images_off_as_a_power_cut(cluster, cluster.holders[3:])
    append_and_save(cluster, 3)
    lose_catalog_with_all_holders_up(cluster)
    cluster.run("recover", "--prefer", "h3", check=False)
    cluster.run("drain", "--no-wait", "h3")
    wait_for(lambda: cluster.call("POST", "/v1/holders/h3/drain/check").json().get("done"), "the drain", 20, 1)
