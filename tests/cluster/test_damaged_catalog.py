"""No record of the catalog, flipped, missing or old, costs a block or changes a picture."""

from __future__ import annotations

import itertools
import re
import time
from functools import partial

import pytest

from catalog_records import HOMES, SUMMARIES, database_of, flip_in, has_started, put, records
from harness import Cluster, Json, Node, StartCluster, etcdctl, manifest_of, wait_for
from uploads import Noise, block_bytes_on, in_parallel, is_saved, status_of

BLOCK = 21
CHECKSUM_BYTES = 13


def set_aside_on(holder: Node) -> float:
    return holder.metrics()['dlvr_stored_bytes{kind="set_aside"}']


def forget_passing_marks(cluster: Cluster) -> None:
    """An audit that meets an upload under way sets its copies aside for a moment. Such marks are only in memory."""
    for holder in cluster.holders:
        holder.kill()
    cluster.wait_until_serving()
    for holder in cluster.holders:
        holder.restart()
    cluster.wait_until_serving()


def saved_bytes(cluster: Cluster) -> float:
    """On each of three holders, after an upload."""
    forget_passing_marks(cluster)
    return block_bytes_on(cluster.holders[0])


def state_of(cluster: Cluster, member: Node) -> str:
    state: str = status_of(cluster)["catalog_members"][member.config["listen"]]
    return state


def ranking_of(noise: Noise, gateway: int = 0) -> Json:
    """Of a frame at level 0. A coarser one before it must have the same ranking, no hole and no failure."""
    rankings: list[Json] = []

    def is_fine() -> bool:
        answer = noise.fresh_frame(gateway)
        assert answer.status == 200, answer
        manifest = manifest_of(answer.body)
        levels = set(manifest["blocks"].pop("level"))
        rankings.append(manifest["blocks"])
        assert -1 not in levels and rankings[-1] == rankings[0]
        assert levels == {0} or all(event["kind"] != "failure" for event in manifest["events"])
        return levels == {0}

    wait_for(is_fine, "a frame at level 0")
    return rankings[0]


def damage(cluster: Cluster, member: Node, part: str) -> None:
    """Flips one bit in the member's copy of the only page, and restarts it and the gateways."""
    ((key, page),) = records(member, SUMMARIES if part.startswith("summary") else HOMES).items()
    wait_for(lambda: page in database_of(member).read_bytes(), "the page to reach the disk")
    for node in *cluster.gateways, member:
        node.kill()
    stored, offset, bit = {
        "fingerprint": (page, 3 + 8 * BLOCK, 0),
        "summary": (page, 192 * BLOCK + 7, 7),  # The sign of its highest value.
        "checksum's tag": (page, len(page) - CHECKSUM_BYTES, 0),
        "key": (key.encode(), 7, 1),  # The page is no longer found.
        "summary's key": (key.encode(), 7, 1),
    }[part]
    assert flip_in(member, stored, offset, bit)
    member.restart()
    wait_for(lambda: has_started(member) and records(member, "dlvr/"), "the member")
    for gateway in cluster.gateways:
        gateway.restart()
    cluster.wait_until_serving()


@pytest.mark.parametrize("part", ["fingerprint", "summary", "checksum's tag", "key", "summary's key"])
def test_a_flipped_bit_costs_nothing_and_its_member_is_replaced(start_cluster: StartCluster, part: str) -> None:
    cluster = start_cluster("--set", "orphan_age_s=1", holders=3, gateways=3)
    noise, member = Noise(cluster).put_all(), cluster.catalog[4]
    ranking, stored = ranking_of(noise), saved_bytes(cluster)
    damage(cluster, member, part)

    def expect_whole() -> None:
        for gateway in range(3):
            noise.assert_reads_back(gateway=gateway)
            assert ranking_of(noise, gateway) == ranking
        assert [(block_bytes_on(holder), set_aside_on(holder)) for holder in cluster.holders] == [(stored, 0)] * 3

    expect_whole()
    wait_for(lambda: f"{member.config['listen']} is damaged" in cluster.run("status").stdout, "the report")
    wait_for(lambda: not member.running, "the member to be removed")
    member.restart()
    wait_for(lambda: state_of(cluster, member) == "up", "the member to join afresh")
    wait_for(lambda: not records(cluster.catalog[0], "dlvr/1/stored/in-time"), "the last change's lease to end")
    assert records(member, "dlvr/1/stored/") == records(cluster.catalog[0], "dlvr/1/stored/")
    assert records(member, HOMES) == records(cluster.catalog[0], HOMES)
    expect_whole()


def test_a_record_without_a_checksum_needs_a_majority_and_then_gets_one(start_cluster: StartCluster) -> None:
    """As 0.2.0 wrote it. A member that joins afresh can inherit another's flipped bit, so two have it here."""
    cluster = start_cluster(holders=3)
    noise, gateway = Noise(cluster).put_all(), cluster.gateways[0]
    ranking = ranking_of(noise)
    ((key, page),) = records(cluster.catalog[0], SUMMARIES).items()
    gateway.kill()
    # Its last byte is spare. Setting it tells this value from the earlier one on disk.
    unchecked = page[: -CHECKSUM_BYTES - 1] + b"\x01"
    put(cluster.catalog[0], key, unchecked)
    for member in cluster.catalog[:2]:
        wait_for(partial(flip_in, member, unchecked, 192 * BLOCK + 7, 7), "the page to reach the disk")
    gateway.restart()
    cluster.wait_until_serving()
    wait_for(lambda: gateway.metrics()["dlvr_timesteps_in_memory"], "the summaries")
    assert ranking_of(noise) == ranking
    wait_for(lambda: records(cluster.catalog[4], SUMMARIES)[key][:-CHECKSUM_BYTES] == unchecked, "the checksum")


@pytest.mark.parametrize("part", ["fingerprint", "summary"])
def test_a_gateway_that_has_only_a_damaged_record_refuses(start_cluster: StartCluster, part: str) -> None:
    cluster = start_cluster(holders=3)
    noise, gateway = Noise(cluster).put_all(), cluster.gateways[0]
    member = cluster.catalog[0]
    ((key, page),) = records(member, HOMES if part == "fingerprint" else SUMMARIES).items()
    gateway.kill()
    for good_copy in gateway.dir.glob("summaries-1/*"):
        good_copy.unlink()

    def is_flipped() -> bool:
        """Any write of etcd's may move the page, and put another record in its place."""
        member.pause()
        flip_in(member, page, 3 + 8 * BLOCK, 0)
        member.resume()
        return records(member, key)[key] != page

    wait_for(is_flipped, "the member to have the damaged page")
    config = gateway.config_file.read_text()
    gateway.keep_first("endpoints")
    gateway.restart()
    cluster.wait_until_serving()

    def names_the_cure() -> bool:
        began, answer = time.monotonic(), noise.frame()
        assert answer.status == 503
        if answer.json()["reason"] == "no_time":  # A frame gives a silent catalog 130 ms.
            assert time.monotonic() - began > 0.1
            return False
        assert "dlvr recover" in answer.json()["message"]
        return True

    wait_for(names_the_cure, "a frame that hears from the catalog")

    gateway.config_file.write_text(config)
    gateway.restart()
    cluster.wait_until_serving()
    noise.wait_until_whole()


def test_copies_whose_record_is_missing_are_set_aside_and_taken_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "orphan_age_s=1", "--set", "set_aside_s=0", holders=3)
    noise = Noise(cluster, side=2).put_all()
    stored = saved_bytes(cluster)
    for holder in cluster.holders:  # Or the blocks would be recovered.
        holder.kill()
        for receipts in holder.dir.glob("*.receipts"):
            receipts.unlink()
        holder.restart()
    assert etcdctl(cluster.catalog[0], "del", "--prefix", HOMES).returncode == 0
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    wait_for(lambda: status_of(cluster)["repair"]["copies_unrecorded"] == 3 * 8, "the copies to be set aside")
    assert re.search("24 copies .* `dlvr recover`", cluster.run("status").stdout)
    assert [(block_bytes_on(holder), set_aside_on(holder)) for holder in cluster.holders] == [(0, stored)] * 3

    noise.put_all()
    wait_for(lambda: not any(map(set_aside_on, cluster.holders)), "the copies to be taken back")
    assert [block_bytes_on(holder) for holder in cluster.holders] == [stored] * 3


def test_content_that_was_saved_once_is_never_dropped(start_cluster: StartCluster) -> None:
    """The catalog loses its record without a sign, and other content takes its place. 0.2.0 left no receipts."""
    cluster = start_cluster("--set", "orphan_age_s=1", "--set", "set_aside_s=0", holders=3)
    assert is_saved(Noise(cluster, side=1, seed=1).put(0))
    stored = saved_bytes(cluster)
    assert etcdctl(cluster.catalog[0], "del", "--prefix", HOMES).returncode == 0
    for holder in cluster.holders:
        for receipts in holder.dir.glob("*.receipts"):
            receipts.unlink()
        holder.restart()
    cluster.gateways[0].restart()
    cluster.wait_until_serving()
    later = Noise(cluster, side=1, seed=2).put_all()
    wait_for(lambda: all((holder.dir / "set-aside").exists() for holder in cluster.holders), "the marks")
    forget_passing_marks(cluster)
    assert [set_aside_on(holder) for holder in cluster.holders] == [stored] * 3
    later.wait_until_whole()


def test_the_loser_of_a_race_is_kept_for_its_time(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "orphan_age_s=1", holders=3, gateways=2)
    for race in itertools.count():  # Until the loser has got as far as the holders.
        rivals = [Noise(cluster, side=1, name=f"race{race}", seed=seed) for seed in (1, 2)]
        statuses = in_parallel(lambda n, rivals=rivals: rivals[n].put(0, gateway=n), (0, 1))
        assert 409 in statuses and race < 100
        if all((holder.dir / "set-aside").exists() for holder in cluster.holders):
            break
    forget_passing_marks(cluster)
    assert all(map(set_aside_on, cluster.holders))

    cluster.down()
    cluster.up("--set", "set_aside_s=1")
    wait_for(lambda: not any(map(set_aside_on, cluster.holders)), "the loser to go")
    rivals[statuses[0] == 409].wait_until_whole()
