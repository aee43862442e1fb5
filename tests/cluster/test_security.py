"""What a loaned holder's keys, or no keys, can do to a cluster."""

from __future__ import annotations

import contextlib
import random
import ssl
from pathlib import Path

import pytest

import node_protocol
from harness import Cluster, StartCluster, etcdctl, wait_for
from node_protocol import CallFault, call, field

BLOCK = "/v1/datasets/kept/timesteps/0/blocks/0"
VOXELS = bytes(range(64)) * 256


def with_one_block(cluster: Cluster) -> Cluster:
    assert cluster.call("PUT", "/v1/datasets/kept", {"shape": [16, 16, 16], "block": 16, "timesteps": 1}).status < 300
    assert cluster.call("PUT", BLOCK, VOXELS).status < 300
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return with_one_block(start_module_cluster(holders=3))


def test_only_a_gateway_can_delete_data(cluster: Cluster) -> None:
    gateway, (victim, loaned, _) = cluster.gateways[0], cluster.holders

    def stored_dataset() -> bytes:
        digest = field(call(victim, gateway, "TakeInventory"), 7)
        return field(field(digest, 1), 1)

    dataset = stored_dataset()
    drop = b"\x22\x08" + dataset
    for keys in loaned, victim, None:
        with pytest.raises(CallFault, match="wrong_role"):
            call(victim, keys, "DropData", drop)
    assert len(dataset) == 8
    assert stored_dataset() == dataset
    call(victim, gateway, "DropData", drop)


@pytest.mark.parametrize("name", ["PutBlocks", "ReadBlocks", "ReadRegion", "CutPart", "ReadBundle"])
def test_reading_and_writing_need_a_grant(cluster: Cluster, name: str) -> None:
    for keys in cluster.holders[1], None:
        with pytest.raises(CallFault, match=r"bad_grant|wrong_role"):
            call(cluster.holders[0], keys, name)


@pytest.mark.parametrize("name", ["TakeInventory", "FetchBlocks", "BuildRegion", "CopyRegion"])
def test_a_holder_cannot_give_orders(cluster: Cluster, name: str) -> None:
    with pytest.raises(CallFault, match="wrong_role"):
        call(cluster.holders[0], cluster.holders[1], name)


def test_a_holder_cannot_reach_the_catalog(cluster: Cluster) -> None:
    def write(keys: Path, stem: str) -> int:
        files = [keys / f"{stem}.pem", keys / f"{stem}.key"]
        return etcdctl(cluster.catalog[0], "put", "test/x", "1", keys=files).returncode

    assert write(Path(cluster.gateways[0].config["keys_dir"]), "catalog") == 0
    assert write(Path(cluster.holders[0].config["keys_dir"]), "cluster") != 0


def test_a_holder_has_nothing_to_act_as_a_user_with(cluster: Cluster) -> None:
    holder = cluster.holders[0]
    keys = sorted(Path(holder.config["keys_dir"]).iterdir())
    assert [file.name for file in keys] == ["cluster-ca.pem", "cluster.key", "cluster.pem"]
    holder.pause()  # It may be renaming a draft, since an earlier test has had its copy dropped.
    try:
        for file in (*keys, holder.config_file, holder.log, *holder.dir.rglob("*")):
            assert file.is_dir() or cluster.token.encode() not in file.read_bytes()
    finally:
        holder.resume()
    assert cluster.call("DELETE", "/v1/datasets/kept", token=holder.config["injected"]["fault_key"]).status == 401


def test_a_gateway_hangs_up_on_a_stranger(cluster: Cluster) -> None:
    assert call(cluster.gateways[0], cluster.holders[0], "Ping") == b""
    with pytest.raises((ConnectionError, ssl.SSLError)):
        call(cluster.gateways[0], None, "Ping")


@pytest.mark.parametrize("version", ["dlvr/2", "dlvr/3", "dlvr/4", "dlvr/5", "dlvr/6", "dlvr/7", "dlvr/9"])
def test_another_version_is_refused(cluster: Cluster, version: str) -> None:
    with pytest.raises(ssl.SSLError):
        node_protocol.connect(cluster.holders[0], cluster.gateways[0], version)


def test_noise_does_not_stop_a_node(cluster: Cluster) -> None:
    noise = random.Random(1)
    for node in cluster.holders[0], cluster.gateways[0]:
        for _ in range(20):
            with contextlib.suppress(OSError), node_protocol.connect(node, cluster.holders[1]) as connection:
                connection.sendall(b"\xff\xff\x00\x00" + bytes([noise.randrange(4), 0, 0, 0]) + noise.randbytes(5000))
            with pytest.raises(CallFault):
                call(node, cluster.holders[1], "Join" if node.role == "gateway" else "PutBlocks", noise.randbytes(50))
    assert all(node.running for node in cluster.nodes)
    assert cluster.call("GET", BLOCK).body == VOXELS


def test_a_revoked_holder_is_shut_out_and_its_copy_is_replaced(start_cluster: StartCluster) -> None:
    cluster = with_one_block(start_cluster("--set", "repair_grace_s=3600", holders=6, gateways=2))

    def holders(gateway: int) -> list[str]:
        answer = cluster.call("GET", f"{BLOCK}/holders", gateway=gateway)
        return [entry["holder"] for entry in answer.json()] if answer.status == 200 else []

    stolen = cluster.node(holders(0)[0])
    cluster.run("keys revoke", stolen.id)
    cluster.gateways[1].restart()
    stolen.restart()
    wait_for(
        lambda: all(len(now := holders(i)) == 3 and stolen.id not in now for i in (0, 1)), "the copy to be replaced"
    )
    for gateway in cluster.gateways:
        with pytest.raises((ConnectionError, ssl.SSLError)):
            call(gateway, stolen, "Ping")
    assert cluster.run("drain", "--cancel", stolen.id, check=False).returncode == 1
    assert cluster.call("GET", BLOCK).body == VOXELS
