"""Revocations hold whatever drains, restores and replaced machines do, and lost keys stay out."""

from __future__ import annotations

import contextlib
import http.client
import os
import re
import shutil
import signal
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import node_protocol
from harness import DLVR, Cluster, Node, StartCluster, etcdctl, http_call, wait_for
from uploads import Noise, is_saved, status_of


def status_for(token: str, gateway: Node) -> int | None:
    """None if it hangs up."""
    try:
        return http_call(gateway.url, "GET", "/v1/user", token=token).status
    except ConnectionError:
        return None


def token_known_everywhere(cluster: Cluster, user: str) -> str:
    token = cluster.run("token create", user).stdout.strip()
    wait_for(lambda: all(status_for(token, node) == 200 for node in cluster.gateways if node.running), "the token")
    return token


def revoke(cluster: Cluster, user: str) -> int:
    return cluster.call("DELETE", f"/v1/tokens/{user}").status


def holds_on_every_gateway(cluster: Cluster, path: str) -> bool:
    """Deletes this while too few holders are up to confirm it."""
    answer = cluster.call("DELETE", path).json()
    assert answer["reason"] == "unsettled"
    return "is in force" in answer["message"]


def settle(cluster: Cluster, method: str, path: str, gateway: int = 0, token: str | None = None) -> None:
    """Makes a revocation that must outwait a silent gateway. A machine that stalls for 5 s leaves it `unsettled`."""
    answer = cluster.call(method, path, gateway=gateway, token=token)
    if answer.status == 200:
        return
    assert answer.json()["reason"] == "unsettled"
    statuses = wait_for(lambda: {cluster.call(method, path, gateway=gateway, token=token).status} - {503}, path)
    assert statuses == {404 if method == "DELETE" else 200}


def wait_until_started(cluster: Cluster, gateway: Node) -> None:
    """On a new catalog, most other calls also need the holders."""
    wait_for(lambda: http_call(gateway.url, "GET", "/v1/gateways", token=cluster.token).status == 200, "the gateway")


def wait_until_noted_as_lost(holders: list[Node], name_or_hash: str) -> None:
    def has_noted(holder: Node) -> bool:
        return any(name_or_hash.encode() in note.read_bytes() for note in holder.dir.rglob("lost-tokens"))

    wait_for(lambda: all(map(has_noted, holders)), "the holders' notes")


def restart_after_restore(cluster: Cluster, members: list[Node]) -> None:
    cluster.gateways[0].kill()
    cluster.restore(cluster.dir / "old.db")
    for node in *members, cluster.gateways[0]:
        node.restart()
    wait_until_started(cluster, cluster.gateways[0])
    cluster.list_holders()


def sessions_on_record(cluster: Cluster) -> list[str]:
    return etcdctl(
        cluster.catalog[0], "get", "--prefix", "--keys-only", "dlvr/1/live/directory/session/"
    ).stdout.split()


def listen_at_another_address(gateway: Node) -> None:
    gateway.config_file.write_text(re.sub(r"(http_listen = .127\.0\.0)\.1", r"\1.2", gateway.config_file.read_text()))
    gateway.url = gateway.url.replace("127.0.0.1", "127.0.0.2")


def test_a_drain_does_not_make_a_majority_out_of_half_of_the_holders(start_cluster: StartCluster) -> None:
    """For all that the first gateway knows, the silent nodes are serving users beyond a partition."""
    cluster = start_cluster("--set", "repair_grace_s=600", gateways=2)
    token_known_everywhere(cluster, "ada")
    for node in cluster.gateways[1], *cluster.holders[3:]:
        node.pause()
    assert cluster.call("PUT", f"/v1/holders/{cluster.holders[5].id}/drain").status == 200
    refusal = cluster.call("DELETE", "/v1/tokens/ada").json()
    assert refusal.get("reason") == "unsettled"
    assert cluster.gateways[1].id in refusal["message"]

    cluster.run("retire", "--write-off", cluster.gateways[1].id)
    assert revoke(cluster, "ada") == 404


def test_a_replacement_does_not_answer_for_the_gateway_that_had_its_name(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    old, twin = cluster.gateways[1], cluster.gateways[1].config_file.with_name("twin.toml")
    config = re.sub(r"(?m)^(\w*listen) = .*", r"\1 = '127.0.0.1:0'", old.config_file.read_text())
    config = re.sub(r"(?m)^(pid_file|data_dir) = (['\"])(.*)\2", r"\1 = '\3-twin'", config)
    twin.write_text(re.sub(r"(?m)^url = .*", "url = 'http://twin.invalid'", config))
    old.keep_first("endpoints")
    old.restart()
    token = token_known_everywhere(cluster, "ada")
    cluster.catalog[0].pause()
    with subprocess.Popen([DLVR, "gateway", "--config", twin]) as replacement:
        try:
            wait_for(lambda: "http://twin.invalid" in cluster.call("GET", "/v1/gateways").json(), "the replacement")
            assert revoke(cluster, "ada") == 200
            assert status_for(token, old) in (401, None)
            cluster.catalog[0].resume()
            wait_for(lambda: status_for(token, old) == 401, "the old one to be back on record")
        finally:
            replacement.kill()


@pytest.mark.parametrize("notices", [True, False])
def test_a_gateway_that_a_restore_has_left_out_serves_no_revoked_token(
    start_cluster: StartCluster, notices: bool
) -> None:
    cluster = start_cluster(gateways=2)
    added = cluster.gateways[1]
    token = token_known_everywhere(cluster, "ada")
    cluster.run("retire", added.id)
    cluster.back_up(cluster.dir / "old.db")
    added.keep_first("endpoints")
    added.restart()
    wait_for(lambda: status_for(token, added) == 200, "the gateway that the back-up lacks")
    restart_after_restore(cluster, cluster.catalog if notices else cluster.catalog[1:])
    assert wait_for(lambda: {revoke(cluster, "ada")} - {503}, "the revocation") <= {200, 404}
    assert status_for(token, added) in (401, None)


def test_later_revocations_do_not_hold_up_an_earlier_one(start_cluster: StartCluster) -> None:
    cluster = start_cluster(gateways=2)
    users = [f"user{number}" for number in range(12)]
    for user in users:
        token_known_everywhere(cluster, user)
    cluster.gateways[1].kill()
    with ThreadPoolExecutor(len(users)) as pool:
        calls = [pool.submit(revoke, cluster, users.pop())]
        while users and not wait([calls[0]], timeout=1).done:
            calls.append(pool.submit(revoke, cluster, users.pop()))
    assert {call.result() for call in calls} == {200}


def test_a_retired_gateway_hangs_up_on_the_admins_open_connection(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    retired, admin = cluster.gateways[1], {"Authorization": f"Bearer {cluster.token}"}
    with contextlib.closing(http.client.HTTPConnection(retired.url.removeprefix("http://"), timeout=60)) as connection:
        connection.request("GET", "/v1/user", headers=admin)
        connection.getresponse().read()
        cluster.run("retire", retired.id)
        connection.request("POST", "/v1/tokens", b'{"name": "late", "rights": "admin"}', admin)
        with pytest.raises(ConnectionError):
            connection.getresponse()
    assert cluster.call("GET", "/v1/tokens").json() == []


def test_a_restore_lets_no_lost_key_back_in(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    lost, other = token_known_everywhere(cluster, "ada"), token_known_everywhere(cluster, "bob")
    stolen = cluster.holders[3]
    cluster.back_up(cluster.dir / "old.db")
    assert revoke(cluster, "ada") == 200
    cluster.run("keys revoke", stolen.id)
    restart_after_restore(cluster, cluster.catalog)
    assert [status_for(token, cluster.gateways[0]) for token in (lost, other)] == [401, 401]
    wait_for(lambda: cluster.revoked() == [stolen.id], "the holders' word")
    with pytest.raises((ConnectionError, ssl.SSLError)):
        node_protocol.call(cluster.gateways[0], stolen, "Ping")


def test_other_holders_shut_a_revoked_one_out_whatever_grants_it_has(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    other, stolen = cluster.holders[0], cluster.holders[3]
    assert node_protocol.call(other, stolen, "Ping") == b""
    cluster.run("keys revoke", stolen.id)

    def is_shut_out() -> bool:
        try:
            node_protocol.call(other, stolen, "Ping")
        except (ConnectionError, ssl.SSLError):
            return True
        return False

    wait_for(is_shut_out, "the other holder to hang up", timeout_s=30)


def test_a_holder_that_has_never_joined_can_be_revoked(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    assert "h9 has never joined" in cluster.run("keys revoke", "h9").stderr
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    assert [entry["draining"] for entry in status_of(cluster)["holders"] if entry["name"] == "h9"] == [True]
    assert cluster.run("drain", "--cancel", "h9", check=False).returncode == 1
    assert is_saved(Noise(cluster).put(0))


def test_revoking_a_holder_never_shuts_out_a_gateway_of_that_name(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    noise, later = Noise(cluster, side=1).put_all(), cluster.gateways[1]
    assert "is a gateway" in cluster.run("keys revoke", later.id, check=False).stderr
    cluster.run("retire", later.id)
    later.wipe()
    record = f"dlvr/1/live/directory/admin/{later.id}"  # Without it, the gateway is yet to be added.
    wait_for(lambda: etcdctl(cluster.catalog[0], "del", record).returncode == 0, "etcd")
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    cluster.run("keys revoke", later.id)
    later.restart()
    wait_for(lambda: noise.get(0, gateway=1).status == 200, "a read through it", timeout_s=30)


def test_a_gateway_that_has_been_down_since_a_holder_was_revoked_shuts_it_out_after_a_restore(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(holders=4, gateways=2)
    absent, stolen = cluster.gateways[0], cluster.holders[3]
    cluster.back_up(cluster.dir / "old.db")
    absent.kill()
    settle(cluster, "PUT", f"/v1/holders/{stolen.id}/revoked", gateway=1)
    wait_until_noted_as_lost(cluster.holders[:3], stolen.id)
    cluster.gateways[1].kill()
    for holder in cluster.holders:
        holder.kill()
    restart_after_restore(cluster, [*cluster.catalog, *cluster.holders])
    wait_for(lambda: cluster.call("DELETE", "/v1/datasets/none").status == 404, "a call that needs the holders' word")
    with pytest.raises((ConnectionError, ssl.SSLError)):
        node_protocol.call(absent, stolen, "Ping")
    wait_for(lambda: [h["name"] for h in status_of(cluster)["holders"] if h["draining"]] == [stolen.id], "the catalog")


def test_a_majority_of_todays_holders_settles_a_revocation_without_a_dead_gateway(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=5, gateways=2)
    drains = [f"/v1/holders/{holder.id}/drain" for holder in cluster.holders[3:]]
    assert [cluster.call("PUT", drain, gateway=1).status for drain in drains] == [200, 200]
    token_known_everywhere(cluster, "ada")
    cluster.gateways[1].kill()
    assert [cluster.call("DELETE", drain).status for drain in drains] == [200, 200]
    # Until then, it and two of its three witnesses could be serving beyond a partition.
    wait_for(lambda: len(sessions_on_record(cluster)) == 1, "the roll call", timeout_s=60)
    for holder in cluster.holders[:2]:
        holder.kill()
    assert revoke(cluster, "ada") == 200


def test_a_gateway_that_has_moved_does_not_wait_for_its_own_old_session(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=4)
    gateway = cluster.gateways[0]
    token_known_everywhere(cluster, "ada")
    for node in gateway, *cluster.holders[:2]:
        node.kill()
    listen_at_another_address(gateway)
    gateway.restart()
    wait_for(lambda: status_for(cluster.token, gateway) == 200, "the gateway")
    assert holds_on_every_gateway(cluster, "/v1/tokens/ada")


@pytest.mark.parametrize("was_stopped", [True, False])
def test_a_copy_of_a_gateways_folder_proves_only_a_clean_stop(start_cluster: StartCluster, was_stopped: bool) -> None:
    """As after a reboot, neither the port nor the lock is that of the earlier run."""
    cluster = start_cluster("--set", "repair_grace_s=600", holders=4)
    gateway = cluster.gateways[0]
    token_known_everywhere(cluster, "ada")
    os.kill(gateway.pid, signal.SIGTERM if was_stopped else signal.SIGKILL)
    wait_for(lambda: not gateway.running, "the gateway to end")
    for holder in cluster.holders[:2]:
        holder.kill()
    shutil.copytree(gateway.dir.rename(cluster.dir / "original"), gateway.dir)
    listen_at_another_address(gateway)
    gateway.restart()
    wait_for(lambda: status_for(cluster.token, gateway) == 200, "the gateway")
    assert holds_on_every_gateway(cluster, "/v1/tokens/ada") == was_stopped


def test_gateways_on_ports_of_the_systems_choice_keep_each_others_sessions(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    before = set(sessions_on_record(cluster))
    for gateway in cluster.gateways:
        config = re.sub(r"(?m)^http_listen = .*", "http_listen = '127.0.0.1:0'", gateway.config_file.read_text())
        gateway.config_file.write_text(config)
        gateway.restart()
    wait_for(lambda: len(set(sessions_on_record(cluster)) - before) == 2, "a session for each", timeout_s=30)
