"""Two members miss some writes, two come back as old images, and the fifth is away when the catalog starts."""

from __future__ import annotations

import pytest

from catalog_records import HOMES
from harness import Cluster, StartCluster, dlvr, etcdctl, wait_for
from uploads import Noise, status_of


@pytest.fixture(scope="module")
def outvoted(start_module_cluster: StartCluster) -> tuple[Noise, str]:
    cluster = start_module_cluster(holders=4)
    images, laggards = cluster.catalog[1:3], cluster.catalog[3:]
    Noise(cluster, side=1, name="deleted").put_all()
    for member in images:
        member.snapshot()
    for member in laggards:
        member.kill()
    wait_for(lambda: cluster.call("DELETE", "/v1/datasets/deleted").status in (200, 404), "the deletion")
    noise = Noise(cluster, side=2).put_all()
    token = cluster.run("token create", "ada").stdout.strip()
    cluster.run("drain", "h3")
    for node in cluster.gateways + cluster.catalog:
        node.kill()
    for member in images:
        member.roll_back()
        dlvr("catalog", "--config", member.config_file, "--trust-disk")
    for node in images + laggards + cluster.gateways:
        node.restart()
    cluster.wait_until_serving()
    cluster.list_holders()
    return noise, token


def test_a_drain_is_kept(outvoted: tuple[Noise, str]) -> None:
    holders = status_of(outvoted[0].cluster)["holders"]
    assert [holder["name"] for holder in holders if holder["draining"]] == ["h3"]


def test_blocks_datasets_and_deletions_come_back(outvoted: tuple[Noise, str]) -> None:
    noise, _ = outvoted
    wait_for(lambda: all(noise.get(block).status == 200 for block in noise.blocks), "the blocks")
    noise.wait_until_whole()
    assert [dataset["name"] for dataset in noise.cluster.call("GET", "/v1/datasets").json()] == ["noise"]


def test_a_forgotten_token_can_be_made_again(outvoted: tuple[Noise, str]) -> None:
    noise, token = outvoted
    assert noise.cluster.call("GET", "/v1/user", token=token).status == 401
    token = noise.cluster.run("token create", "ada").stdout.strip()
    assert noise.cluster.call("GET", "/v1/user", token=token).status == 200


def go_back_under_a_stalled_gateway(cluster: Cluster) -> None:
    cluster.gateways[0].pause()
    for member in cluster.catalog:
        member.kill()
    for member in cluster.catalog:
        member.roll_back()
        member.restart()
    for _ in range(20):  # Its revision passes the one that the gateway has seen.
        wait_for(lambda: etcdctl(cluster.catalog[0], "put", "filler", "").returncode == 0, "a write")
    cluster.gateways[0].resume()


def test_a_running_gateway_notices_that_the_catalog_has_forgotten_a_token(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    gateway = cluster.gateways[0]
    older = cluster.run("token create", "bob").stdout.strip()
    for member in cluster.catalog:
        member.snapshot()
    cluster.run("token create", "ada")
    go_back_under_a_stalled_gateway(cluster)
    wait_for(lambda: "restored" in gateway.log.read_text(), "the gateway to notice", timeout_s=30)
    wait_for(lambda: cluster.call("GET", "/v1/user", token=older).status == 401, "tokens to be void", timeout_s=30)


def test_a_running_gateway_does_not_follow_a_catalog_that_has_gone_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    gateway = cluster.gateways[0]
    revoked = cluster.run("token create", "eve").stdout.strip()
    for member in cluster.catalog:
        member.snapshot()
    wait_for(lambda: cluster.call("DELETE", "/v1/tokens/eve").status in (200, 404), "the revocation")
    go_back_under_a_stalled_gateway(cluster)
    wait_for(lambda: "restored" in gateway.log.read_text(), "the gateway to notice")
    gateway.restart()
    cluster.wait_until_serving()
    assert cluster.call("GET", "/v1/user", token=revoked).status == 401


def test_a_gateway_brings_back_nothing_that_was_undone_in_its_absence(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4, gateways=2)
    token = cluster.run("token create", "ada").stdout.strip()
    cluster.run("drain", "--no-wait", "h3")
    absent = cluster.gateways[1]
    assert cluster.call("GET", "/v1/user", token=token, gateway=1).status == 200
    absent.kill()
    cluster.run("token revoke", "ada")
    cluster.run("drain", "--cancel", "h3")
    cluster.run("recover")  # So the catalog may have lost writes, for all that the absent gateway knows.
    absent.restart()
    cluster.wait_until_serving()
    assert cluster.call("GET", "/v1/user", token=token, gateway=1).status == 401
    assert not any(holder["draining"] for holder in status_of(cluster, gateway=1)["holders"])


@pytest.mark.parametrize("left_on", [["h0"], ["h0", "h3", "h1"]], ids=["one copy", "two groups"])
def test_what_a_refused_upload_left_does_not_become_saved(start_cluster: StartCluster, left_on: list[str]) -> None:
    """The catalog loses the record of a block, and its copies lie where a refused upload would have left them."""
    cluster = start_cluster(holders=4)
    noise, member = Noise(cluster, side=1).put_all(), cluster.catalog[1]
    for node in cluster.gateways + cluster.holders:
        node.kill()
    [pack] = cluster.node("h2").dir.glob("*.blocks")
    content = pack.read_bytes()
    for holder in cluster.holders:
        for stale in *holder.dir.glob("*.blocks"), *holder.dir.glob("*.receipts"):
            stale.unlink()
        if holder.id in left_on:
            (holder.dir / pack.name).write_bytes(content)
    wait_for(lambda: etcdctl(member, "del", "--prefix", HOMES).returncode == 0, "the record to go")
    for node in cluster.catalog:
        node.kill()
    for node in cluster.catalog[1:] + cluster.gateways + cluster.holders:
        node.restart()
    wait_for(lambda: "recovering: noise" in cluster.gateways[0].log.read_text() or is_ready(noise), "the recovery")
    cluster.wait_until_serving()
    assert not is_ready(noise)
    Noise(cluster, side=1, seed=2).put_all().assert_reads_back()


def is_ready(noise: Noise) -> bool:
    return bool(noise.cluster.call("GET", f"/v1/datasets/{noise.name}").json().get("ready"))
