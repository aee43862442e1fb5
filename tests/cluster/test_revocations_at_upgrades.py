"""Revocations while some gateways run 0.2.0, and just after a restore."""

from __future__ import annotations

import contextlib
import hashlib
import os
import re
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import pytest

from catalog_records import lose_catalog
from harness import Cluster, Node, StartCluster, etcdctl, http_call, pause_together, wait_for
from test_sessions import (
    restart_after_restore,
    restart_with_new_admin_token,
    revoke,
    sessions_on_record,
    settle,
    status_for,
    token_known_everywhere,
    wait_until_noted_as_lost,
    wait_until_started,
)
from uploads import Noise, status_of

DIRECTORY = "dlvr/1/live/directory/"


def ask_etcd(cluster: Cluster, *arguments: str) -> str:
    def attempt():
        result = etcdctl(cluster.catalog[-1], *arguments)
        return result.returncode == 0 and result

    return wait_for(attempt, "etcd").stdout


def sessions_in(cluster: Cluster) -> list[str]:
    return ask_etcd(cluster, "get", "--prefix", "--keys-only", DIRECTORY + "session/").split()


def make_catalog_as_of_0_2_0(cluster: Cluster) -> None:
    """Kills the gateways, and removes the records that 0.2.0 lacks, with the gateways' notes of their tokens."""
    for gateway in cluster.gateways:
        gateway.kill()
        (gateway.dir / "seen-1/admin-token/admin-token").unlink(missing_ok=True)
    for table in "session/", "admin", "identity", "origin":
        ask_etcd(cluster, "del", "--prefix", DIRECTORY + table)


def start(cluster: Cluster, gateway: Node) -> None:
    gateway.restart()
    wait_until_started(cluster, gateway)


def stand_in_for(cluster: Cluster, gateway: Node) -> list[str]:
    lines = ask_etcd(cluster, "get", "--write-out=fields", f"{DIRECTORY}session/{gateway.id}").splitlines()
    return [line for line in lines if line.startswith('"Value"')]


def token_is_noted(token: str, gateway: Node) -> bool:
    return hashlib.sha256(token.encode()).hexdigest() in (gateway.dir / "seen-1/admin-token/admin-token").read_text()


def wait_until_holders_know_each_other(cluster: Cluster) -> None:
    wait_for(lambda: all(any(holder.dir.rglob("holders")) for holder in cluster.holders), "the lists of holders")


def assert_admin_token_waits_for_holders(cluster: Cluster) -> None:
    for method, path, body in [
        ("POST", "/v1/tokens", {"name": "thief", "rights": "admin"}),
        ("PUT", "/v1/datasets/new", {"shape": [16, 16, 16], "block": 16, "timesteps": 1}),
        ("PUT", f"/v1/holders/{cluster.holders[-1].id}/revoked", None),
    ]:
        answer = wait_for(lambda call=(method, path, body): cluster.call(*call), "an answer")
        assert (answer.status, answer.json().get("reason")) == (503, "too_few_holders")


def test_revocations_wait_for_a_gateway_of_0_2_0_after_a_drain_too(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=5, gateways=3)
    upgraded, old, dead = cluster.gateways
    token_known_everywhere(cluster, "ada")
    make_catalog_as_of_0_2_0(cluster)
    start(cluster, upgraded)
    start(cluster, dead)
    dead.kill()  # The end of its session shows when the roll call is over.
    before, sessions = stand_in_for(cluster, old), set(wait_for(lambda: sessions_on_record(cluster), "the sessions"))
    assert cluster.call("PUT", f"/v1/holders/{cluster.holders[4].id}/drain").status == 200
    wait_for(lambda: set() < set(sessions_on_record(cluster)) < sessions, "the roll call")
    assert stand_in_for(cluster, old) == before
    for holder in cluster.holders[:3]:
        holder.kill()
    assert cluster.call("DELETE", "/v1/tokens/ada").json().get("reason") == "unsettled"


def test_no_revocation_waits_for_a_gateway_that_was_retired_through_0_2_0(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=4, gateways=3)
    first, last, retired = cluster.gateways
    token_known_everywhere(cluster, "ada")
    make_catalog_as_of_0_2_0(cluster)
    start(cluster, first)
    wait_for(lambda: stand_in_for(cluster, retired), "the stand-in")
    assert ask_etcd(cluster, "del", f"{DIRECTORY}gateway/{retired.id}").strip() == "1"
    start(cluster, last)
    wait_for(lambda: not stand_in_for(cluster, retired), "the stand-in to go")
    for holder in cluster.holders[:2]:
        holder.kill()
    assert revoke(cluster, "ada") == 200


def test_an_admin_token_that_is_replaced_at_an_upgrade_is_refused_by_all(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    first, second = cluster.gateways
    make_catalog_as_of_0_2_0(cluster)
    start(cluster, first)
    restart_with_new_admin_token(cluster, second)
    first.restart()
    assert wait_for(lambda: status_for(cluster.token, first), "the gateway with the old file") == 401


def test_an_admin_token_that_is_replaced_on_an_added_gateway_is_refused_by_all(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    first, added = cluster.gateways
    cluster.run("retire", added.id)
    added.wipe()
    ask_etcd(cluster, "del", f"{DIRECTORY}admin/{added.id}")
    restart_with_new_admin_token(cluster, added)
    wait_for(lambda: status_for(cluster.token, first) == 401, "the other gateway to hear of it")


@pytest.mark.parametrize("is_upgraded", [False, True])
def test_a_gateway_that_starts_with_the_older_admin_token_does_not_bring_it_back(
    start_cluster: StartCluster, is_upgraded: bool
) -> None:
    """A gateway that has had it on record loses it whatever the files' times say."""
    cluster = start_cluster(holders=3, gateways=2)
    first, late = cluster.gateways
    late.kill()
    if is_upgraded:
        first.kill()
        os.utime(late.config["gateway"]["admin_token_file"], (time.time() + 3600,) * 2)
        ask_etcd(cluster, "del", "--prefix", DIRECTORY + "admin")
        start(cluster, first)
    else:
        make_catalog_as_of_0_2_0(cluster)
    restart_with_new_admin_token(cluster, first)
    late.restart()
    assert wait_for(lambda: status_for(cluster.token, late), "the gateway with the old file") == 401
    assert status_for("a-new-secret", first) == 200


def test_a_stale_gateways_admin_token_does_not_revoke_the_newest_after_a_restore(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    current, stale = cluster.gateways
    Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    stale.kill()
    current.wipe()
    cluster.restore(cluster.dir / "old.db")
    for member in cluster.catalog:
        member.restart()
    for gateway, token, age_s in (current, "third-secret", 0), (stale, "second-secret", 3600):
        file = cluster.dir / token
        file.write_text(token)
        os.utime(file, (time.time() - age_s,) * 2)
        config = gateway.config_file.read_text()
        gateway.config_file.write_text(config.replace(gateway.config["gateway"]["admin_token_file"], str(file)))
        gateway.restart()
        wait_for(lambda gateway=gateway: "admin token, so" in gateway.log.read_text(), "its verdict on the token")
        wait_for(lambda: ask_etcd(cluster, "get", "--keys-only", DIRECTORY + "forgetful"), "the mark of the restore")
        digest, key = hashlib.sha256(token.encode()).hexdigest(), f"{DIRECTORY}admin/{gateway.id}"
        wait_for(lambda d=digest, k=key: d in ask_etcd(cluster, "get", "--write-out=fields", k), "its record")
    assert wait_for(lambda: status_for("third-secret", current), "an answer") == 200
    assert wait_for(lambda: status_for("second-secret", stale), "an answer") == 401


def test_a_second_replacement_of_the_admin_token_does_not_hang_on_clocks(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    first, second = cluster.gateways
    for gateway, token, clock_ahead_s in (first, "second-secret", 3600), (second, "third-secret", 0):
        gateway.kill()
        file = cluster.dir / token
        file.write_text(token)
        os.utime(file, (time.time() + clock_ahead_s,) * 2)
        config = gateway.config_file.read_text()
        gateway.config_file.write_text(config.replace(gateway.config["gateway"]["admin_token_file"], str(file)))
        gateway.restart()
        assert wait_for(lambda gateway=gateway, token=token: status_for(token, gateway), "an answer") == 200
    wait_for(lambda: status_for("second-secret", first) == 401, "the other gateway to hear of it")


LOOKS_NEW = pytest.mark.xfail(strict=True, raises=AssertionError, reason="that is how a token is replaced")


@pytest.mark.parametrize("was", ["upgraded", "never upgraded", pytest.param("left its data_dir", marks=LOOKS_NEW)])
@pytest.mark.parametrize("copy", [shutil.copy2, shutil.copy], ids=["old times", "new times"])
def test_a_machine_that_is_rebuilt_from_an_old_folder_keeps_the_admin_token(
    start_cluster: StartCluster, copy: Callable[..., object], was: str
) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    first, rebuilt = cluster.gateways
    make_catalog_as_of_0_2_0(cluster)
    its_config, keys = rebuilt.config_file.read_text(), Path(rebuilt.config["keys_dir"])
    token_file = rebuilt.config["gateway"]["admin_token_file"]
    its_folder = shutil.copytree(keys, cluster.dir / "kept")
    shutil.copy2(token_file, its_folder)
    for gateway in [first] if was == "never upgraded" else cluster.gateways:
        restart_with_new_admin_token(cluster, gateway)
    if was == "left its data_dir":
        wait_for(lambda: token_is_noted("a-new-secret", rebuilt), "its note of the new token")
    else:
        rebuilt.wipe()
    shutil.copytree(its_folder, keys, copy_function=copy, dirs_exist_ok=True)
    rebuilt.config_file.write_text(its_config.replace(token_file, str(keys / "admin-token")))
    rebuilt.restart()
    assert wait_for(lambda: status_for(cluster.token, rebuilt), "the rebuilt gateway") == 401
    assert status_for("a-new-secret", first) == 200


@LOOKS_NEW
def test_an_old_admin_token_that_is_copied_apart_from_the_keys_stays_out(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    first, rebuilt = cluster.gateways
    make_catalog_as_of_0_2_0(cluster)
    restart_with_new_admin_token(cluster, first)
    rebuilt.wipe()
    Path(rebuilt.config["gateway"]["admin_token_file"]).touch()
    rebuilt.restart()
    assert wait_for(lambda: status_for(cluster.token, rebuilt), "the rebuilt gateway") == 401


@pytest.mark.parametrize("starts_twice", [False, True])
def test_a_new_admin_token_that_is_copied_with_the_old_keys_replaces_the_old(
    start_cluster: StartCluster, starts_twice: bool
) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    first, second = cluster.gateways
    keys, config = Path(second.config["keys_dir"]), second.config_file.read_text()
    (keys / "admin-token").write_text("a-new-secret")
    for file in keys.iterdir():
        file.touch()
    second.config_file.write_text(config.replace(second.config["gateway"]["admin_token_file"], f"{keys}/admin-token"))
    wait_for(lambda: token_is_noted(cluster.token, second), "its note of the old token")
    if starts_twice:
        pause_together(cluster.catalog)
        second.restart()
        wait_for(lambda: second.metrics().get("dlvr_catalog_up") == 0, "it to find the catalog down")
        second.kill()
        for member in cluster.catalog:
            member.resume()
    second.restart()
    assert wait_for(lambda: status_for("a-new-secret", second), "an answer") == 200
    wait_for(lambda: status_for(cluster.token, first) == 401, "the other gateway to hear of it")


def restart_with_a_token_that_came_with_old_keys(cluster: Cluster, gateway: Node, holders: list[Node]) -> None:
    keys, config = Path(gateway.config["keys_dir"]), gateway.config_file.read_text()
    (keys / "admin-token").write_text("came-with-keys")
    for file in keys.iterdir():
        file.touch()
    gateway.config_file.write_text(config.replace(gateway.config["gateway"]["admin_token_file"], f"{keys}/admin-token"))
    gateway.restart()
    wait_until_noted_as_lost(holders, hashlib.sha256(cluster.token.encode()).hexdigest())


def start_until_it_has_seen_the_catalogs_token(gateway: Node) -> None:
    logged = gateway.log.stat().st_size
    gateway.restart()

    def has_seen() -> bool:
        return b"admin token, so" in gateway.log.read_bytes()[logged:] or gateway_is_healthy(gateway)

    wait_for(has_seen, "its start, or its word on the token")


def gateway_is_healthy(gateway: Node) -> bool:
    return http_call(gateway.status_url, "GET", "/healthz").status == 200


def verdict_on(token: str, gateway: Node) -> set[int | None]:
    return wait_for(lambda: {status_for(token, gateway)} - {None, 503}, "a verdict")


def test_a_restore_onto_an_emptied_gateway_keeps_an_admin_token_that_came_with_old_keys(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(holders=3)
    gateway = cluster.gateways[0]
    cluster.back_up(cluster.dir / "old.db")
    restart_with_a_token_that_came_with_old_keys(cluster, gateway, cluster.holders)
    for holder in cluster.holders:
        holder.kill()
    gateway.wipe()
    cluster.restore(cluster.dir / "old.db")
    for member in cluster.catalog:
        member.restart()
    start_until_it_has_seen_the_catalogs_token(gateway)
    for holder in cluster.holders:
        holder.restart()
    assert verdict_on("came-with-keys", gateway) == {200}
    assert status_for(cluster.token, gateway) == 401


@pytest.mark.parametrize("stale_starts", ["first", "second", "after the holders"])
def test_a_replaced_admin_token_with_the_later_date_revokes_no_other_on_a_catalog_founded_again(
    start_cluster: StartCluster, stale_starts: str
) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    current, stale = cluster.gateways
    restart_with_a_token_that_came_with_old_keys(cluster, current, cluster.holders)
    for holder in cluster.holders:
        holder.kill()
    for node in *cluster.gateways, *cluster.catalog:
        node.wipe()
    for member in cluster.catalog:
        member.restart()
    for gateway in {"first": [stale, current], "second": [current, stale]}.get(stale_starts, [current]):
        start_until_it_has_seen_the_catalogs_token(gateway)
    for holder in cluster.holders:
        holder.restart()
    if not stale.running:
        assert verdict_on("came-with-keys", current) == {200}
        stale.restart()
    assert verdict_on(cluster.token, stale) == {401}
    assert verdict_on("came-with-keys", current) == {200}


@pytest.mark.parametrize("holders_up", ["none, after the token was cleared", "two that missed the replacement"])
def test_too_few_holders_do_not_let_a_replaced_admin_token_revoke_the_good_one(
    start_cluster: StartCluster, holders_up: str
) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=5, gateways=2)
    (current, stale), late, others = cluster.gateways, cluster.holders[:2], cluster.holders[2:]
    Noise(cluster, side=1).put_all()
    wait_until_holders_know_each_other(cluster)
    for holder in late:
        holder.kill()
    restart_with_a_token_that_came_with_old_keys(cluster, current, others)
    for holder in others:
        holder.kill()
    for node in *cluster.gateways, *cluster.catalog:
        node.wipe()
    for node in *cluster.catalog, current, *late:
        node.restart()
    cluster.wait_until_serving()
    if holders_up.startswith("none"):
        for holder in others:
            holder.restart()
        assert verdict_on("came-with-keys", current) == {200}
        cluster.wait_until_serving()
        wait_for(lambda: cluster.call("POST", "/v1/recovery", token="came-with-keys").status < 300, "a recovery")
        wait_for(lambda: not ask_etcd(cluster, "get", "--keys-only", DIRECTORY + "forgetful"), "its end")
        for holder in cluster.holders:
            holder.kill()
    start_until_it_has_seen_the_catalogs_token(stale)
    for holder in cluster.holders:
        if not holder.running:
            holder.restart()
    assert verdict_on(cluster.token, stale) == {401}
    assert verdict_on("came-with-keys", current) == {200}


@pytest.mark.parametrize("has_dataset", [True, False])
def test_a_back_up_of_0_2_0_lets_no_revoked_token_in_before_the_holders(
    start_cluster: StartCluster, has_dataset: bool
) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=3, gateways=2)
    absent, witness = cluster.gateways
    if has_dataset:
        Noise(cluster, side=1).put_all()
    lost, kept = token_known_everywhere(cluster, "ada"), token_known_everywhere(cluster, "bob")
    make_catalog_as_of_0_2_0(cluster)
    cluster.back_up(cluster.dir / "old.db")
    start(cluster, witness)
    settle(cluster, "DELETE", "/v1/tokens/ada", gateway=1)
    for node in witness, *cluster.holders:
        node.kill()
    restart_after_restore(cluster, cluster.catalog)
    assert status_for(lost, absent) is None
    start(cluster, absent)  # It no longer remembers the other catalog.
    assert status_for(lost, absent) is None
    for holder in cluster.holders:
        holder.restart()
    assert wait_for(lambda: status_for(lost, absent), "an answer") == 401
    assert status_for(kept, absent) == 200


def restore_and_start_a_gateway_with_a_replaced_admin_token(
    start_cluster: StartCluster, has_back_up: bool = True, has_data_dir: bool = True
) -> Cluster:
    """The holders are left down."""
    cluster = start_cluster("--set", "repair_grace_s=600", holders=3, gateways=2)
    absent, witness = cluster.gateways
    token_known_everywhere(cluster, "ada")
    cluster.back_up(cluster.dir / "old.db")
    absent.kill()
    restart_with_new_admin_token(cluster, witness)
    settle(cluster, "DELETE", "/v1/tokens/ada", token="a-new-secret", gateway=1)
    wait_until_noted_as_lost(cluster.holders, hashlib.sha256(cluster.token.encode()).hexdigest())
    for node in witness, *cluster.holders:
        node.kill()
    for member in cluster.catalog:
        member.wipe()
    if not has_data_dir:
        absent.wipe()
    if has_back_up:
        cluster.restore(cluster.dir / "old.db")
    for node in *cluster.catalog, absent:
        node.restart()
    wait_for(lambda: http_call(absent.url, "GET", "/v1/status", token=cluster.token).status in (200, 401), "its start")
    return cluster


def test_a_replaced_admin_token_makes_no_token_after_a_restore(start_cluster: StartCluster) -> None:
    cluster = restore_and_start_a_gateway_with_a_replaced_admin_token(start_cluster)
    with contextlib.suppress(ConnectionError):
        assert cluster.call("POST", "/v1/tokens", {"name": "thief", "rights": "admin"}).status == 401
    for holder in cluster.holders:
        holder.restart()
    wait_for(lambda: status_for(cluster.token, cluster.gateways[0]) == 401, "the holders' word")


@pytest.mark.parametrize("has_back_up", [True, False])
def test_a_replaced_admin_token_is_refused_after_a_restore_before_the_holders(
    start_cluster: StartCluster, has_back_up: bool
) -> None:
    cluster = restore_and_start_a_gateway_with_a_replaced_admin_token(start_cluster, has_back_up)
    assert status_for(cluster.token, cluster.gateways[0]) in (401, None)
    for holder in cluster.holders:
        holder.restart()
    assert wait_for(lambda: status_for(cluster.token, cluster.gateways[0]), "an answer") == 401


def test_a_gateway_that_starts_twice_on_a_catalog_founded_again_still_waits_for_the_holders(
    start_cluster: StartCluster,
) -> None:
    cluster = restore_and_start_a_gateway_with_a_replaced_admin_token(start_cluster, has_back_up=False)
    gateway = cluster.gateways[0]
    origin = re.findall(r'"Value" : "(\d{12})', ask_etcd(cluster, "get", "--write-out=fields", DIRECTORY + "origin"))[0]
    wait_for(lambda: origin.encode() in (gateway.dir / "seen-1/records/records").read_bytes(), "it to note the catalog")
    start(cluster, gateway)
    assert status_for(cluster.token, gateway) is None
    for holder in cluster.holders:
        holder.restart()
    assert wait_for(lambda: status_for(cluster.token, gateway), "an answer") == 401


def test_a_gateway_with_an_empty_data_dir_takes_no_replaced_admin_token(start_cluster: StartCluster) -> None:
    cluster = restore_and_start_a_gateway_with_a_replaced_admin_token(
        start_cluster, has_back_up=False, has_data_dir=False
    )
    assert_admin_token_waits_for_holders(cluster)
    for holder in cluster.holders:
        holder.restart()
    assert wait_for(lambda: {status_for(cluster.token, cluster.gateways[0])} - {None, 503}, "an answer") == {401}


@pytest.mark.parametrize("late_holders", ["one", "two", "one, emptied"])
def test_a_few_holders_of_five_cannot_vouch_for_a_replaced_admin_token(
    start_cluster: StartCluster, late_holders: str
) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=5, gateways=2)
    (absent, witness), count = cluster.gateways, 2 if late_holders == "two" else 1
    late, others = cluster.holders[:count], cluster.holders[count:]
    Noise(cluster, side=1).put_all()
    wait_until_holders_know_each_other(cluster)
    for node in absent, *late:
        node.kill()
    restart_with_new_admin_token(cluster, witness)
    wait_until_noted_as_lost(others, hashlib.sha256(cluster.token.encode()).hexdigest())
    for node in witness, *others:
        node.kill()
    for node in *cluster.catalog, *(late if "emptied" in late_holders else []):
        node.wipe()
    for node in *cluster.catalog, absent, *late:
        node.restart()
    cluster.wait_until_serving()
    assert_admin_token_waits_for_holders(cluster)
    others[0].restart()
    assert wait_for(lambda: {status_for(cluster.token, absent)} - {None, 503}, "an answer") == {401}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="nothing that runs knows of the replacement")
def test_holders_that_all_missed_a_replacement_do_not_bring_the_admin_token_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    absent, witness = cluster.gateways
    for node in absent, *cluster.holders:
        node.kill()
    restart_with_new_admin_token(cluster, witness)
    witness.kill()
    for member in cluster.catalog:
        member.wipe()
    for node in *cluster.catalog, absent, *cluster.holders:
        node.restart()
    assert wait_for(lambda: {status_for(cluster.token, absent)} - {None, 503}, "an answer") == {401}


def test_a_new_admin_token_recovers_a_lost_catalog_from_the_last_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    gateway, noise = cluster.gateways[0], Noise(cluster, side=1).put_all()
    voxels = noise.get(0).body
    wait_until_holders_know_each_other(cluster)
    for node in gateway, *cluster.holders:
        node.kill()
    for member in cluster.catalog:
        member.wipe()
    for node in *cluster.catalog, gateway, cluster.holders[0]:
        node.restart()
    cluster.wait_until_serving()
    assert "write a new token" in wait_for(lambda: cluster.call("GET", "/v1/user"), "an answer").json()["message"]
    origin = re.findall(r'"Value" : "(\d{12})', ask_etcd(cluster, "get", "--write-out=fields", DIRECTORY + "origin"))[0]
    wait_for(lambda: origin.encode() in (gateway.dir / "seen-1/records/records").read_bytes(), "it to note the catalog")
    restart_with_new_admin_token(cluster, gateway)
    cluster.token = "a-new-secret"
    assert cluster.call("POST", "/v1/recovery").status < 300
    wait_for(lambda: noise.get(0).body == voxels, "the block")


def test_a_new_cluster_of_one_holder_takes_its_admin_token(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=1)
    assert Noise(cluster, side=1).put(0) == 503
    cluster.holders[0].kill()
    cluster.gateways[0].wipe()
    cluster.gateways[0].restart()
    assert wait_for(lambda: status_for(cluster.token, cluster.gateways[0]), "an answer") == 200


def test_a_replaced_admin_token_that_the_back_up_lacks_is_refused(start_cluster: StartCluster) -> None:
    """The holders are up, and answer before the gateway has put its token on record."""
    cluster = start_cluster(holders=3, gateways=2)
    absent, witness = cluster.gateways
    token_known_everywhere(cluster, "ada")
    make_catalog_as_of_0_2_0(cluster)
    cluster.back_up(cluster.dir / "old.db")
    start(cluster, witness)
    restart_with_new_admin_token(cluster, witness)
    settle(cluster, "DELETE", "/v1/tokens/ada", token="a-new-secret", gateway=1)
    witness.kill()
    cluster.restore(cluster.dir / "old.db")
    for node in *cluster.catalog, absent:
        node.restart()
    assert wait_for(lambda: status_for(cluster.token, absent), "an answer") == 401


def test_the_operator_can_repair_a_restored_cluster_that_has_lost_most_holders(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=7)
    cluster.back_up(cluster.dir / "old.db")
    for holder in cluster.holders:
        holder.kill()
    restart_after_restore(cluster, cluster.catalog)
    assert cluster.call("GET", "/v1/status").status == 200
    for holder in cluster.holders[:3]:
        holder.restart()
    wait_for(lambda: status_for(cluster.token, cluster.gateways[0]) == 200, "the three holders")
    cluster.wait_until_serving()
    for holder in cluster.holders[3:]:
        cluster.run("drain", "--no-wait", holder.id)
    cluster.run("recover")


def test_a_gateway_without_the_catalog_serves_on_when_a_holder_returns(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=4, gateways=2)
    cut_off, drain = cluster.gateways[1], f"/v1/holders/{cluster.holders[3].id}/drain"
    assert cluster.call("PUT", drain).status == 200
    cut_off.keep_first("endpoints")
    cut_off.restart()
    token = token_known_everywhere(cluster, "ada")
    cluster.catalog[0].kill()
    wait_for(lambda: cluster.call("DELETE", drain).status == 200, "the holder's return")
    watch_until = time.monotonic() + 60  # The roll call comes after 10 s.
    while time.monotonic() < watch_until:
        assert status_for(token, cut_off) == 200
        time.sleep(0.5)
    cut_off.kill()
    wait_for(lambda: len(sessions_in(cluster)) == 1, "its end")


def test_a_gateway_without_the_catalog_hangs_up_when_holders_that_it_lacks_are_filled(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(holders=6, gateways=2)
    cut_off, drains = cluster.gateways[1], [f"/v1/holders/{holder.id}/drain" for holder in cluster.holders[3:]]
    for drain in drains:
        assert cluster.call("PUT", drain).status == 200
    Noise(cluster).put_all()
    cut_off.keep_first("endpoints")
    cut_off.restart()
    token = token_known_everywhere(cluster, "ada")
    cluster.catalog[0].kill()
    for drain in drains:
        wait_for(lambda drain=drain: cluster.call("DELETE", drain).status == 200, "the holder's return")
    wait_for(lambda: len(sessions_in(cluster)) == 1, "the end of its session")
    wait_for(lambda: status_for(token, cut_off) is None, "it to hang up")
    assert status_for(token, cluster.gateways[0]) == 200
    cluster.catalog[0].restart()
    wait_for(lambda: status_for(token, cut_off) == 200, "it to serve again")


def test_a_cancelled_drain_stays_out_of_a_catalog_that_was_founded_again(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4, gateways=2)
    (first, absent), drain = cluster.gateways, f"/v1/holders/{cluster.holders[0].id}/drain"
    assert cluster.call("PUT", drain, gateway=1).status == 200
    absent.kill()
    assert cluster.call("DELETE", drain).status == 200
    for node in first, *cluster.holders:
        node.kill()
    for member in cluster.catalog:
        member.wipe()
    for member in cluster.catalog:
        member.restart()
    start(cluster, first)
    for holder in cluster.holders:
        holder.restart()
    wait_for(lambda: len(status_of(cluster)["holders"]) == 4, "the holders")
    start(cluster, absent)
    assert [entry["name"] for entry in status_of(cluster)["holders"] if entry["draining"]] == []


def test_a_drain_that_is_recorded_again_leaves_three_groups(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4, gateways=2)
    first, absent = cluster.gateways
    cluster.back_up(cluster.dir / "old.db")
    first.kill()
    assert cluster.call("PUT", "/v1/holders/h0/drain", gateway=1).status == 200
    wait_for(lambda: b"h0" in (absent.dir / "seen-1/records/records").read_bytes(), "the gateway to note it")
    absent.kill()
    restart_after_restore(cluster, cluster.catalog)
    cluster.wait_until_serving()
    wait_for(lambda: cluster.call("PUT", "/v1/holders/h3/drain").status == 200, "the drain of the group's other holder")
    start(cluster, absent)
    assert [entry["name"] for entry in status_of(cluster, gateway=1)["holders"] if entry["draining"]] == ["h3"]


def test_an_admin_token_that_is_replaced_while_the_catalog_is_lost_cannot_be_put_back(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(holders=3)
    gateway = cluster.gateways[0]
    file = Path(gateway.config["gateway"]["admin_token_file"])
    wait_for(lambda: token_is_noted(cluster.token, gateway), "its note of the old token")
    file.write_text("a-new-secret")
    lose_catalog(cluster)
    wait_until_noted_as_lost(cluster.holders, hashlib.sha256(cluster.token.encode()).hexdigest())
    for token, status in (cluster.token, 401), ("a-new-secret", 200):
        file.write_text(token)
        gateway.restart()
        assert wait_for(lambda token=token: status_for(token, gateway), "an answer") == status


@pytest.mark.xfail(strict=False, reason="the new catalog does not list the tokens that only holders know to be lost")
def test_an_old_admin_token_revokes_no_other_after_the_catalog_and_the_gateways_disks_are_lost(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    witness, stale = cluster.gateways
    old_config = stale.config_file.read_text()
    for gateway in cluster.gateways:
        restart_with_new_admin_token(cluster, gateway)
    wait_until_noted_as_lost(cluster.holders, hashlib.sha256(cluster.token.encode()).hexdigest())
    for node in *cluster.gateways, *cluster.catalog:
        node.wipe()
    for node in *cluster.catalog, *cluster.gateways:
        node.restart()
    wait_for(lambda: all(status_for("a-new-secret", one) == 200 for one in cluster.gateways), "the good token")
    wait_for(lambda: token_is_noted("a-new-secret", stale), "its note of the good token")
    stale.config_file.write_text(old_config)
    pause_together(cluster.holders)
    try:
        stale.restart()
        time.sleep(2)  # The holders answer late.
    finally:
        for holder in cluster.holders:
            holder.resume()
    wait_for(lambda: status_for(cluster.token, stale) == 401, "the old token to be refused")
    assert wait_for(lambda: status_for("a-new-secret", witness), "an answer") == 200
