"""Which holders must note a joining, a deletion or a revocation. journal/generations.md explains the open cases."""

from __future__ import annotations

import pytest

from harness import Cluster, Node, StartCluster, wait_for
from test_forgetful_catalog import only_these_run, put_images_back, restore, take_images
from test_generations import await_memory
from test_part_time import declare
from test_recovery import await_recovery, write_off
from test_sessions import status_for
from test_unheard_holders import NO_REPAIR
from test_void_tokens import verdicts_on
from uploads import Noise, status_of


def open_case(reason: str) -> pytest.MarkDecorator:
    """Only expect() may fail, and no step of the set-up."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=reason)


def expect(got: object, wanted: object) -> None:
    if got != wanted:
        pytest.fail(f"{got}, and not {wanted}")


def begin_with(cluster: Cluster, holders: list[Node]) -> None:
    """The others have keys, but have never joined."""
    for step in Node.kill, Node.wipe:
        for node in cluster.nodes:
            step(node)
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    only_these_run(cluster, holders)
    await_recovery(cluster)


def assert_is_not_served(cluster: Cluster, deleted: Noise) -> None:
    assert cluster.run("recover", check=False).returncode == 3
    assert (deleted.get(0).status, cluster.call("GET", "/v1/datasets").status) == (409, 409)


def test_the_replacements_of_two_lost_holders_take_uploads(start_cluster: StartCluster) -> None:
    """And the block outlasts old images, though the recovery at first ends without anyone who knows of them."""
    cluster = start_cluster(*NO_REPAIR)
    h0, h1, h2, h3, *new = cluster.holders
    begin_with(cluster, [h0, h1, h2, h3])
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
    only_these_run(cluster, [h0, h3, *new])
    wait_for(lambda: b"h4" in (names := (h3.dir / "holders").read_bytes()) and b"h5" in names, "h3's list")
    only_these_run(cluster, [h0, *new])
    saved.put_all()

    put_images_back(cluster, [h1, h2])
    cluster.run("recover", check=False)
    only_these_run(cluster, [h1, h2, h3])
    assert other.put(0) == 503
    wait_for(lambda: status_of(cluster)["awaited_holders"] == ["h0", "h4", "h5"], "the forgotten holders")
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    saved.assert_reads_back()


def test_no_block_goes_to_a_holder_that_three_groups_may_overlook(start_cluster: StartCluster) -> None:
    """Most older holders know the new one, but they lie in two groups, which a recovery can do without."""
    cluster = start_cluster(*NO_REPAIR, holders=8)
    unaware, new = cluster.holders[:3], cluster.holders[5]
    begin_with(cluster, [holder for holder in cluster.holders if holder is not new])
    first, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    take_images(cluster)
    only_these_run(cluster, cluster.holders[3:])
    answer = first.put(0)
    put_images_back(cluster, unaware)
    cluster.run("recover", check=False)
    assert sorted([answer, other.put(0)]) == [200, 503]


def test_most_holders_settle_a_change_whatever_their_hours(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=5)
    declare(cluster, cluster.holders[2:])
    Noise(cluster, side=1)
    cluster.run("token create", "eve")
    only_these_run(cluster, cluster.holders[2:])
    cluster.run("dataset delete", "noise")
    only_these_run(cluster, cluster.holders[3:])
    assert "repeat the call: h0, h1, h2" in cluster.run("token revoke", "eve", check=False).stderr


def test_part_time_holders_that_slept_through_a_deletion_do_not_undo_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=0")
    declare(cluster, cluster.holders, unseen=True)
    noise = Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    wait_for(lambda: cluster.call("DELETE", "/v1/datasets/noise").status in (200, 404), "the deletion to settle")
    cluster.gateways[0].wipe()
    restore(cluster, cluster.holders[3:])
    assert_is_not_served(cluster, noise)


@pytest.mark.parametrize("gateway_is", ["intact", "wiped"])
def test_holders_that_were_written_off_do_not_undo_a_deletion(start_cluster: StartCluster, gateway_is: str) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    noise, gateway = Noise(cluster, side=1).put_all(), cluster.gateways[0]
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:2])
    write_off(cluster, cluster.holders[2:])
    assert cluster.call("DELETE", "/v1/datasets/noise").json()["reason"] == "unsettled"
    await_memory(cluster)
    if gateway_is == "wiped":
        gateway.wipe()
    restore(cluster, cluster.holders[2:])
    cluster.run("recover", check=False)
    assert noise.get(0).status == 409
    await_memory(cluster)
    gateway.restart()
    cluster.wait_until_serving()
    assert_is_not_served(cluster, noise)
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    assert noise.get(0).status == 404


@open_case("no running node could tell a later recovery of the new holders")
def test_new_holders_take_uploads_while_older_ones_of_three_groups_are_down(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    begin_with(cluster, cluster.holders[:3])
    noise = Noise(cluster, side=1)
    only_these_run(cluster, cluster.holders[3:])
    expect(noise.put(0), 200)


def test_a_new_dataset_loads_after_a_restore_with_three_groups_written_off(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    cluster.back_up(cluster.dir / "old.db")
    restore(cluster, cluster.holders[:4])
    write_off(cluster, cluster.holders[4:])
    Noise(cluster, side=1).put_all()


def test_a_backup_from_before_any_dataset_overlooks_no_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    begin_with(cluster, cluster.holders[:3])
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[3:])
    noise = Noise(cluster, side=1).put_all()
    cluster.gateways[0].wipe()
    restore(cluster, cluster.holders[:3])
    cluster.run("recover", check=False)
    meanwhile = noise.get(0).status
    only_these_run(cluster, cluster.holders)
    cluster.run("recover")
    noise.assert_reads_back()
    assert meanwhile == 409


def test_old_images_revive_no_token_while_all_who_noted_its_end_are_away(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    token = cluster.run("token create", "eve").stdout.strip()
    take_images(cluster)
    only_these_run(cluster, cluster.holders[3:])
    cluster.run("token revoke", "eve")
    put_images_back(cluster, cluster.holders[:3])
    cluster.run("recover", check=False)
    assert status_for(token, cluster.gateways[0]) is None
    only_these_run(cluster, cluster.holders)
    assert verdicts_on(cluster, token) == [401]


def test_a_write_off_does_not_settle_a_revocation(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=4)
    cluster.run("token create", "eve")
    only_these_run(cluster, cluster.holders[:2])
    write_off(cluster, cluster.holders[2:])
    assert cluster.call("DELETE", "/v1/tokens/eve").json()["reason"] == "unsettled"


def test_users_are_served_after_a_power_cut_while_most_holders_sleep(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    declare(cluster, cluster.holders[3:])
    token = cluster.run("token create", "ada").stdout.strip()
    await_memory(cluster)
    for node in cluster.nodes:
        node.kill()
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    only_these_run(cluster, cluster.holders[:3])
    assert verdicts_on(cluster, token) == [200] and status_of(cluster)["recovering"]
