"""What a catalog that has gone back remembers of holders and edits does not count against what happened since."""

from __future__ import annotations

import shutil
import ssl
from pathlib import Path

import numpy as np
import pytest

from catalog_records import lose_catalog, records
from harness import Cluster, StartCluster, dlvr, wait_for
from node_protocol import call, field
from record_release import DRAINED
from test_forgetful_catalog import (
    SERIES,
    append,
    append_and_save,
    only_these_run,
    pass_images_off_as_a_power_cut,
    put_images_back,
    ready_times,
    restore,
    take_images,
)
from test_recovery import await_recovery, write_off
from test_unheard_holders import NO_REPAIR
from test_upgrade import RELEASES, expect_all_blocks, fill_holders
from test_void_tokens import verdicts_on
from uploads import Noise, copies_on, status_of


def memory_of(cluster: Cluster) -> bytes:
    return (cluster.gateways[0].dir / "seen-1/revision/revision").read_bytes()


def await_memory(cluster: Cluster) -> None:
    """Until the gateway's disk has all that has happened so far."""
    for user in "first", "second":
        before = wait_for(lambda: memory_of(cluster), "the gateway's note")
        cluster.run("token create", user)
        wait_for(lambda before=before: memory_of(cluster) != before, "the gateway's next note")


def has_newcomers(cluster: Cluster) -> bool:
    return any(field(record, 30) for record in records(cluster.catalog[0], "dlvr/1/live/directory/holder/").values())


def remark_of(cluster: Cluster) -> str:
    return cluster.call("GET", "/v1/status").json().get("recovering_remark", "")


def assert_awaits_the_first_three(cluster: Cluster, saved: Noise, other: Noise) -> None:
    assert cluster.run("recover", check=False).returncode == 3
    assert status_of(cluster)["awaited_holders"] == ["h0", "h1", "h2"]
    assert (saved.get(0).status, other.put(0)) == (409, 503)
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    saved.assert_reads_back()


@pytest.mark.parametrize("loss", ["restored", "old images"])
def test_write_offs_that_had_ended_do_not_come_back(start_cluster: StartCluster, loss: str) -> None:
    cluster = start_cluster(*NO_REPAIR)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    only_these_run(cluster, cluster.holders[3:])
    write_off(cluster, cluster.holders[:3], "--power-cut")
    cluster.back_up(cluster.dir / "old.db") if loss == "restored" else take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    (restore if loss == "restored" else put_images_back)(cluster, cluster.holders[3:])
    assert_awaits_the_first_three(cluster, saved, other)


@pytest.mark.parametrize("gateway_is", ["intact", "wiped"])
def test_holders_take_uploads_only_once_older_ones_know_them(start_cluster: StartCluster, gateway_is: str) -> None:
    cluster = start_cluster(*NO_REPAIR)
    for node in cluster.nodes:
        node.wipe()
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    only_these_run(cluster, cluster.holders[3:])
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:3])
    assert saved.put(0) == 503
    only_these_run(cluster, cluster.holders[:5])
    wait_for(lambda: not has_newcomers(cluster), "the older holders to note the new ones")
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    await_memory(cluster)
    if gateway_is == "wiped":
        cluster.gateways[0].wipe()
    restore(cluster, cluster.holders[3:])
    assert_awaits_the_first_three(cluster, saved, other)


def test_one_emptied_holder_ends_no_recovery(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    saved = Noise(cluster, side=1).put_all()
    await_memory(cluster)
    cluster.gateways[0].kill()
    cluster.holders[0].wipe()
    only_these_run(cluster, cluster.holders[:1])
    lose_catalog(cluster)
    assert cluster.run("recover", check=False).returncode == 3
    assert saved.get(0).status != 404
    assert cluster.call("PUT", "/v1/datasets/noise", SERIES).status == 503
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    saved.assert_reads_back()


@pytest.mark.parametrize("gateway_is", ["intact", "wiped"])
def test_revoked_holders_that_start_first_after_a_restore_stay_out(
    start_cluster: StartCluster, gateway_is: str
) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=7)
    noise = Noise(cluster, side=1)
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[4:])
    for holder in cluster.holders[:4]:
        cluster.run("drain", "--no-wait", holder.id)
    for holder in cluster.holders[:4]:
        cluster.run("keys revoke", holder.id)
    await_memory(cluster)
    if gateway_is == "wiped":
        cluster.gateways[0].wipe()
    restore(cluster, cluster.holders[:4])
    cluster.run("recover", check=False)
    assert gateway_is == "wiped" or cluster.revoked() == ["h0", "h1", "h2", "h3"]
    assert (noise.put(0), cluster.call("PUT", "/v1/datasets/run", SERIES).status) == (503, 503)
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    assert cluster.revoked() == ["h0", "h1", "h2", "h3"]


def test_a_drain_that_0_3_0_ended_is_not_made_final_after_a_restore(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    """It may have been cancelled since the back-up."""
    shutil.unpack_archive(RELEASES / "0.3.0.tar.xz", tmp_path)
    cluster = start_cluster(*NO_REPAIR)
    cluster.down()
    fill_holders(cluster, tmp_path)
    shutil.copy(tmp_path / "catalog.db", cluster.dir / "old.db")
    restore(cluster, [holder for holder in cluster.holders if holder.id != DRAINED])
    assert f"--write-off {DRAINED}`" in cluster.run("recover", check=False).stdout
    only_these_run(cluster, cluster.holders)
    await_recovery(cluster)
    cluster.run("drain", "--cancel", DRAINED)
    assert cluster.revoked() == []
    expect_all_blocks(cluster, np.load(tmp_path / "values.npy"))


def test_a_holder_that_joined_since_the_backup_is_revoked_while_it_is_off(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.back_up(cluster.dir / "old.db")
    cluster.up("--holders", 4)
    *others, stolen = cluster.holders
    stolen.kill()
    cluster.run("keys revoke", stolen.id)
    restore(cluster, others)
    cluster.run("keys revoke", stolen.id)
    await_recovery(cluster)
    stolen.restart()
    with pytest.raises((ConnectionError, ssl.SSLError)):
        call(cluster.gateways[0], stolen, "Ping")
    Noise(cluster).put_all()
    assert copies_on(cluster, stolen) == 0


def test_a_catalog_that_was_left_behind_revives_no_token(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    token = cluster.run("token create", "ada").stdout.strip()
    take_images(cluster)
    lose_catalog(cluster)
    await_recovery(cluster)
    await_memory(cluster)
    cluster.down()
    for member in cluster.catalog:
        member.roll_back()
        dlvr("catalog", "--config", member.config_file, "--trust-disk")
    cluster.up()
    assert verdicts_on(cluster, token) == [401]


def test_a_repeated_description_is_no_sign_of_a_loss(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    token = cluster.run("token create", "ada").stdout.strip()
    for _ in range(2):
        assert cluster.call("PUT", "/v1/datasets/run", SERIES | {"conversion": {"fills": [9, 9]}}).status < 300
    cluster.holders[0].restart()
    cluster.wait_until_serving()
    cluster.run("recover")
    assert verdicts_on(cluster, token) == [200]


def test_an_edit_that_adds_nothing_outlasts_the_catalog(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    for name in "ab":
        Noise(cluster, side=1, name=name).put_all()
    cluster.run("dataset move", "b", "--beside", "a")
    lose_catalog(cluster)
    cluster.run("recover")
    assert cluster.call("GET", "/v1/datasets/b").json().get("beside") == "a"


def test_nothing_is_taken_away_for_good_until_most_holders_know(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=0", holders=4)
    volume, token = Noise(cluster, side=1), cluster.run("token create", "eve").stdout.strip()
    calls = ("DELETE", "/v1/tokens/eve"), ("DELETE", "/v1/datasets/noise"), ("PUT", "/v1/holders/stranger/revoked")
    only_these_run(cluster, cluster.holders[:2])
    assert [cluster.call(*call).json().get("reason") for call in calls] == ["unsettled"] * 3
    assert (verdicts_on(cluster, token), volume.get(0).status) == ([401], 404)
    only_these_run(cluster, cluster.holders[:3])
    assert [cluster.call(*call).status for call in calls] == [404, 404, 200]


def test_a_drain_files_no_block_under_another_time(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR)
    assert cluster.call("PUT", "/v1/datasets/run", SERIES).status < 300
    take_images(cluster)
    only_these_run(cluster, cluster.holders[:3])
    append_and_save(cluster, 10)
    pass_images_off_as_a_power_cut(cluster, cluster.holders[3:])
    assert append(cluster, 20).status == 200
    only_these_run(cluster, cluster.holders)
    cluster.run("recover", check=False)
    cluster.run("drain", "h0")
    cluster.run("recover", check=False)
    assert ready_times(cluster) == [10]


def test_a_retirement_outlasts_a_restore(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    staying, retired = cluster.gateways
    cluster.back_up(cluster.dir / "old.db")
    cluster.run("retire", retired.id)
    cluster.down()
    cluster.restore(cluster.dir / "old.db")
    for node in *cluster.catalog, *cluster.holders, staying:
        node.restart()
    cluster.wait_until_serving()
    await_recovery(cluster)
    assert len(records(cluster.catalog[0], "dlvr/1/live/directory/gateway/")) == 1


def test_one_group_does_not_settle_what_was_deleted(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=9)
    noise, unaware = Noise(cluster, side=1).put_all(), cluster.holders[::3]
    cluster.back_up(tmp_path / "backup")
    for holder in unaware:
        holder.kill()
    assert cluster.call("DELETE", "/v1/datasets/noise").json()["reason"] == "unsettled"
    for node in cluster.nodes:
        node.kill()
    cluster.restore(tmp_path / "backup")
    for node in cluster.catalog + cluster.gateways + unaware:
        node.restart()
    cluster.wait_until_serving()
    assert cluster.run("recover", check=False).returncode == 3 and remark_of(cluster).startswith("waiting for holders")
    for answer in noise.get(0), cluster.call("GET", "/v1/datasets"):
        assert answer.status == 409 and answer.json()["reason"] == "not_recovered"


def test_new_holders_do_not_prolong_a_cold_start(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=8)
    old, new, others = cluster.holders[:6], cluster.holders[6:], cluster.catalog + cluster.gateways
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.wipe()
    for node in others + old:
        node.restart()
    cluster.wait_until_serving()
    await_recovery(cluster)
    noise = Noise(cluster, side=2)
    assert noise.put(0) == 200
    for node in cluster.nodes:
        node.kill()
    for node in others + new:
        node.restart()
    cluster.wait_until_serving()
    for holder in old[:2] + old[3:]:
        holder.restart()
    cluster.wait_until_serving()
    assert noise.put(1) == 200
