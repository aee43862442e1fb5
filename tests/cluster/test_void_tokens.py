"""Users' tokens are void once the catalog is restored or has gone back, and outlast any restart."""

from __future__ import annotations

import hashlib

from harness import Cluster, StartCluster, dlvr, wait_for
from test_sessions import revoke, status_for, token_known_everywhere, wait_until_noted_as_lost, wait_until_started


def verdicts_on(cluster: Cluster, *tokens: str) -> list[int]:
    return [wait_for(lambda token=token: status_for(token, cluster.gateways[0]), "an answer") for token in tokens]


def test_a_restore_revives_no_token_though_no_survivor_saw_its_revocation(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    revoked, other = (token_known_everywhere(cluster, user) for user in ("eve", "ada"))
    cluster.back_up(cluster.dir / "old.db")
    for holder in cluster.holders:
        holder.kill()
    assert revoke(cluster, "eve") == 503 and verdicts_on(cluster, revoked) == [401]
    cluster.gateways[0].wipe()
    cluster.restore(cluster.dir / "old.db")
    cluster.up()
    assert verdicts_on(cluster, revoked, other) == [401, 401]
    assert "ask for a new one" in cluster.call("GET", "/v1/user", token=other).json()["message"]
    assert cluster.call("GET", "/v1/tokens").json() == []
    wait_for(lambda: "dlvr token create ada --rights read" in cluster.gateways[0].log.read_text(), "the advice")

    assert [revoke(cluster, "eve") for _ in range(2)] == [200, 404]
    new = token_known_everywhere(cluster, "ada")
    cluster.run("recover")
    cluster.down()
    cluster.up()
    assert verdicts_on(cluster, revoked, other, new) == [401, 401, 200]


def test_holders_show_that_the_catalog_has_gone_back_past_a_revocation(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=3)
    gateway = cluster.gateways[0]
    revoked, other = (token_known_everywhere(cluster, user) for user in ("eve", "ada"))
    for member in cluster.catalog:
        member.snapshot()
    assert wait_for(lambda: {revoke(cluster, "eve")} - {503}, "the revocation") <= {200, 404}
    wait_until_noted_as_lost(cluster.holders, hashlib.sha256(revoked.encode()).hexdigest())
    cluster.down()
    gateway.wipe()
    for member in cluster.catalog:
        member.roll_back()
        dlvr("catalog", "--config", member.config_file, "--trust-disk")
    for node in *cluster.catalog[1:], gateway:
        node.restart()
    wait_until_started(cluster, gateway)
    assert status_for(revoked, gateway) is None
    for holder in cluster.holders:
        holder.restart()
    assert verdicts_on(cluster, revoked) == [401]
    wait_for(lambda: status_for(other, gateway) == 401, "all tokens to be void")


def test_a_power_cut_keeps_tokens_with_a_member_a_holder_and_the_gateways_disk_gone(
    start_cluster: StartCluster,
) -> None:
    cluster = start_cluster(holders=3)
    revoked, kept = (token_known_everywhere(cluster, user) for user in ("eve", "ada"))
    assert revoke(cluster, "eve") == 200
    cluster.down()
    cluster.gateways[0].wipe()
    for node in cluster.catalog[1:] + cluster.holders[1:] + cluster.gateways:
        node.restart()
    assert verdicts_on(cluster, revoked, kept) == [401, 200]
    cluster.up()
    cluster.run("recover")
    assert verdicts_on(cluster, revoked, kept) == [401, 200]


def test_an_ordinary_restart_is_not_reported_as_a_loss(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=3)
    kept = token_known_everywhere(cluster, "ada")
    wait_for(lambda: all((one.dir / "seen-1/revision/revision").exists() for one in cluster.gateways), "their notes")
    for _ in range(2):
        cluster.down()
        cluster.up()
    assert verdicts_on(cluster, kept) == [200]
    assert not [gateway.id for gateway in cluster.gateways if "gone back" in gateway.log.read_text()]
