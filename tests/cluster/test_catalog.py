"""The catalog's five members, killed, wiped, rolled back and restored."""

from __future__ import annotations

import itertools
import json
import random
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, Node, StartCluster, dlvr, etcdctl, wait_for


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    return start_cluster(holders=3)


def put(member: Node, key: str) -> None:
    wait_for(lambda: etcdctl(member, "put", f"test/{key}", "1").returncode == 0, f"{member} to take a write")


def keys_in(done: subprocess.CompletedProcess[str]) -> set[str]:
    return {key.removeprefix("test/") for key in done.stdout.split()}


def first_answer(member: Node) -> set[str]:
    """The keys in the first answer that the member gives."""

    def ask() -> subprocess.CompletedProcess[str] | None:
        done = etcdctl(member, "get", "--prefix", "--keys-only", "test/")
        return done if done.returncode == 0 else None

    return keys_in(wait_for(ask, f"{member} to answer"))


def voters(member: Node) -> dict[str, int]:
    done = etcdctl(member, "member", "list", "--write-out=json")
    seats = json.loads(done.stdout)["members"] if done.returncode == 0 else []
    return {seat["name"]: seat["ID"] for seat in seats if "name" in seat and not seat.get("isLearner")}


def wait_for_five_voters(cluster: Cluster) -> None:
    wait_for(lambda: all(Path(f"/proc/{m.pid}/comm").read_text() == "etcd\n" for m in cluster.catalog), "five etcds")
    wait_for(lambda: len(voters(cluster.catalog[0])) == 5, "five voters")


def wait_until_whole(cluster: Cluster, keys: set[str]) -> None:
    for member in cluster.catalog:
        assert first_answer(member) == keys
    wait_for_five_voters(cluster)


@pytest.mark.parametrize("loss", ["wipe", "roll_back"])
def test_two_members_that_lost_data_are_replaced(cluster: Cluster, loss: str) -> None:
    losers, others = cluster.catalog[:2], cluster.catalog[2:]
    for member in losers:
        member.snapshot()
    put(others[0], "before")
    old_ids = voters(others[0])
    for member in losers:
        getattr(member, loss)()
    put(others[0], "during")
    for member in losers:
        member.restart()
    wait_until_whole(cluster, {"before", "during"})

    new_ids = voters(others[0])
    assert [name for name in sorted(new_ids) if new_ids[name] != old_ids[name]] == [member.id for member in losers]
    for member in others[:2]:
        member.kill()
    put(losers[0], "after")
    assert first_answer(losers[1]) == {"before", "during", "after"}


def test_no_acknowledged_write_is_lost_while_pairs_of_members_keep_failing(cluster: Cluster) -> None:
    chance, stop = random.Random(1), threading.Event()

    def write(member: Node) -> set[str]:
        keys = (f"{member}-{n}" for n in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()))
        return {key for key in keys if etcdctl(member, "put", f"test/{key}", "1").returncode == 0}

    for member in cluster.catalog:
        member.snapshot()
    with ThreadPoolExecutor(5) as pool:
        writers = [pool.submit(write, member) for member in cluster.catalog]
        try:
            for _ in range(4):
                pair = chance.sample(cluster.catalog, 2)
                for _ in range(2):  # The second blow lands in the middle of rejoining.
                    for member in pair:
                        chance.choice([member.kill, member.wipe, member.roll_back])()
                        member.restart()
                    time.sleep(chance.uniform(0.1, 1))
                wait_for_five_voters(cluster)
        finally:
            stop.set()
    acknowledged = set.union(*(writer.result() for writer in writers))
    assert len(acknowledged) > 10
    for member in cluster.catalog:
        assert acknowledged <= first_answer(member)


def test_a_member_waits_for_its_last_learner_to_let_go_of_the_port(cluster: Cluster) -> None:
    member = cluster.catalog[0]
    member.kill()
    port = int(member.config["catalog"]["peers"][0].rpartition(":")[2])
    with socket.create_server(("127.0.0.1", port)):
        member.restart()
        wait_for(lambda: "cannot listen" in member.log.read_text(), "the member to find its port taken")
    put(member, "after")


def test_a_learner_that_died_does_not_keep_others_out(cluster: Cluster) -> None:
    lost, returning, other = cluster.catalog[:3]
    lost.kill()
    seat = f"{voters(other)[lost.id]:x}"
    wait_for(lambda: etcdctl(other, "member", "remove", seat) and lost.id not in voters(other), "the removal")
    address = lost.config["catalog"]["peers"][0].partition("=")[2]
    add = "member", "add", lost.id, "--learner", f"--peer-urls=https://{address}"
    wait_for(lambda: etcdctl(other, *add) and address in etcdctl(other, "member", "list").stdout, "the learner")
    returning.restart()
    put(returning, "after")


def test_the_whole_cluster_comes_back_after_being_killed_at_once(cluster: Cluster) -> None:
    dataset = {"shape": [16, 16, 16], "block": 16, "timesteps": 1}
    assert cluster.call("PUT", "/v1/datasets/kept", dataset).status < 300
    put(cluster.catalog[0], "before")
    for node in cluster.nodes:
        node.pause()
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        node.restart()
    wait_until_whole(cluster, {"before"})
    cluster.wait_until_serving()
    assert cluster.call("GET", "/v1/datasets/kept").status == 200


def test_a_write_that_one_disk_alone_still_has_survives_a_cold_start(cluster: Cluster) -> None:
    """Two members miss a write, and two more forget it. Those four could outvote the fifth, which starts last."""
    witness, *others = cluster.catalog
    for member in others[:2]:
        member.snapshot()
    for member in others[2:]:
        member.kill()
    put(witness, "rare")
    witness.kill()
    for member in others[:2]:
        member.roll_back()
    for member in others:
        member.restart()
    assert etcdctl(others[0], "get", "test/rare").returncode != 0
    witness.restart()
    wait_until_whole(cluster, {"rare"})


def test_a_cold_start_goes_on_without_two_members(cluster: Cluster) -> None:
    put(cluster.catalog[0], "before")
    for member in cluster.catalog:
        member.kill()
    for member in cluster.catalog[2:]:
        member.restart()
    assert first_answer(cluster.catalog[2]) == {"before"}


def test_a_backup_restores_a_catalog_that_was_lost(cluster: Cluster, tmp_path: Path) -> None:
    voxels = bytes(range(64)) * 256
    block = "/v1/datasets/kept/timesteps/0/blocks/0"
    assert cluster.call("PUT", "/v1/datasets/kept", {"shape": [16, 16, 16], "block": 16, "timesteps": 1}).status < 300
    assert cluster.call("PUT", block, voxels).status < 300
    put(cluster.catalog[0], "before")
    cluster.back_up(tmp_path / "catalog.db")
    put(cluster.catalog[0], "after")

    cluster.down()
    for member in cluster.catalog:
        assert dlvr("restore", "--config", member.config_file, tmp_path / "catalog.db", check=False).returncode == 1
        member.wipe()
        dlvr("restore", "--config", member.config_file, tmp_path / "catalog.db")
    cluster.up()
    wait_until_whole(cluster, {"before"})
    assert cluster.call("GET", block).body == voxels
