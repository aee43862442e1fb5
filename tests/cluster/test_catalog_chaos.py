"""Damages the catalog's members at random during uploads, repair and clean-up. No acknowledged block may be lost.

DLVR_CHAOS_SEEDS="1 2 3 4 5" DLVR_CHAOS_ROUNDS=40 makes a long run. The seed decides the faults, but not their timing.
"""

from __future__ import annotations

import contextlib
import http.client
import os
import random
import time
from collections import Counter
from collections.abc import Callable
from functools import partial

import pytest

from catalog_records import database_of, flip, flip_in, has_started, lose_catalog, records
from harness import Cluster, Node, StartCluster, wait_for
from member_proxy import MemberProxy, proxies_for
from uploads import Noise, is_saved, meanwhile, status_of

SEEDS = [int(seed) for seed in os.environ.get("DLVR_CHAOS_SEEDS", "1").split()]
ROUNDS = int(os.environ.get("DLVR_CHAOS_ROUNDS", "3"))
DAMAGES = "record bits", "file bits", "old disk", "empty disk", "stall"
NO_ANSWER = OSError, http.client.HTTPException
DATASETS_KEPT = 4


class Users:
    """Upload, read and delete through both gateways, and remember what was acknowledged."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.saved: dict[Noise, set[int]] = {}
        self.deleted: set[str] = set()
        self.uploads = 0

    def upload(self, noise: Noise, gateway: int, turn: int) -> None:
        block = (2 * turn + gateway) % len(noise.blocks)
        if block not in self.saved[noise] and is_saved(noise.put(block, gateway)):
            self.saved[noise].add(block)
            self.uploads += 1
            time.sleep(0.05)

    def read(self, turn: int) -> None:
        noise = random.choice(list(self.saved))
        with contextlib.suppress(*NO_ANSWER):
            block = turn % len(noise.blocks)
            answer = noise.get(block, gateway=turn % 2)
            assert answer.status != 200 or answer.body == noise.cut(block), f"{noise.name}, block {block} is wrong"

    def delete(self, noise: Noise) -> None:
        del self.saved[noise]
        with contextlib.suppress(*NO_ANSWER):
            if self.cluster.call("DELETE", f"/v1/datasets/{noise.name}").status < 300:
                self.deleted.add(noise.name)

    def expect_all_there(self) -> None:
        for gateway in 0, 1:
            listed = {entry["name"] for entry in self.cluster.call("GET", "/v1/datasets", gateway=gateway).json()}
            assert not listed & self.deleted
            for noise, blocks in self.saved.items():
                noise.wait_until_whole(blocks, gateway)


def damage(member: Node, kind: str, chance: random.Random, stored: dict[str, bytes]) -> None:
    if kind == "record bits":
        for key in chance.sample(sorted(stored), 5):
            target = chance.choice([key.encode(), stored[key], stored[key]])
            # Just past a key lie its revisions.
            flip_in(member, target, chance.randrange(len(target) + 6), chance.randrange(8))
    elif kind == "file bits":
        size = database_of(member).stat().st_size
        for _ in range(20):
            flip(database_of(member), int(chance.random() * size), chance.randrange(8))
    elif kind == "old disk":
        member.roll_back()
    elif kind == "empty disk":
        member.wipe()
    elif member.running:
        member.pause()
    if "disk" in kind or ("bits" in kind and chance.random() < 0.5):
        member.restart()


def holds_within(seconds: float, condition: Callable[[], bool]) -> bool:
    with contextlib.suppress(AssertionError):
        return wait_for(condition, "", timeout_s=seconds, pause_s=0.3)
    return False


def catalog_is_whole(cluster: Cluster) -> bool:
    """Starts the members that have stopped, as a service manager would."""
    for member in cluster.catalog:
        if not member.running:
            member.restart()
    with contextlib.suppress(*NO_ANSWER):
        if not all(map(has_started, cluster.catalog)):  # A gateway's view of the members is a second old.
            return False
        statuses = [status_of(cluster, gateway) for gateway in (0, 1)]
        return all(status["catalog_up"] and set(status["catalog_members"].values()) == {"up"} for status in statuses)
    return False


def recover(cluster: Cluster) -> bool:
    """It warns of the timesteps that the users have not finished."""
    return cluster.run("recover", check=False).returncode in (0, 3)


def play_round(cluster: Cluster, users: Users, proxies: list[MemberProxy], chance: random.Random, name: str) -> str:
    """Gives what it took to put the cluster right."""
    harm = {member: chance.choice(DAMAGES) for member in chance.sample(cluster.catalog, chance.randint(1, 5))}
    forgetful = [member for member, kind in harm.items() if kind != "stall"]
    stalled_gateway = chance.choice([None, *cluster.gateways])
    wiped_holder, skips, seconds = chance.choice(cluster.holders), chance.random() < 0.5, chance.choice([1, 2, 3, 8])
    streams = {member: random.Random(chance.random()) for member in harm}
    print(f"{name}: {harm}, {stalled_gateway} stalls, {wiped_holder} is wiped, skips {skips}, {seconds} s", flush=True)

    for member, kind in harm.items():
        if kind == "old disk":
            member.snapshot()
    noise = Noise(cluster, side=5, name=name, seed=chance.randrange(1 << 32))
    users.saved[noise] = set()
    uploaders = [meanwhile(partial(users.upload, noise, gateway)) for gateway in (0, 1)]
    with uploaders[0], uploaders[1], meanwhile(users.read):
        wait_for(lambda: len(users.saved[noise]) >= 4, "uploads to work")
        stored = records(cluster.catalog[0], "dlvr/")
        for proxy in proxies:
            proxy.skips = skips
        if len(users.saved) > DATASETS_KEPT:
            users.delete(next(iter(users.saved)))
        wiped_holder.wipe()
        wiped_holder.restart()
        if stalled_gateway:
            stalled_gateway.pause()
        for member, kind in harm.items():
            damage(member, kind, streams[member], stored)
        time.sleep(seconds)
        for proxy in proxies:
            proxy.skips = False
        for node in cluster.nodes:
            if node.running:
                node.resume()
        works = holds_within(60 if len(forgetful) <= 2 else 10, lambda: catalog_is_whole(cluster))
        time.sleep(1.5)  # For clean-up to act on what the catalog now says.

    rotten = any("bits" in kind for kind in harm.values())
    if len(forgetful) <= 2:
        assert works, "two damaged members have stopped the catalog"
        users.expect_all_there()
        for member in forgetful if rotten else []:  # Or unnoticed damage would add up from round to round.
            member.wipe()
        wait_for(lambda: catalog_is_whole(cluster), "five members")
        return "nothing"
    for gateway in cluster.gateways:
        gateway.restart()
    # Three members without a disk can never have a quorum again.
    is_kept = not rotten and holds_within(15, lambda: catalog_is_whole(cluster))
    if is_kept:
        cluster.wait_until_serving()
    else:
        lose_catalog(cluster)
    assert recover(cluster)
    wait_for(lambda: catalog_is_whole(cluster), "five members")
    users.expect_all_there()
    return "recover" if is_kept else "a new catalog and recover"


@pytest.mark.parametrize("seed", SEEDS)
def test_no_acknowledged_block_is_lost_whatever_befalls_the_catalog(start_cluster: StartCluster, seed: int) -> None:
    cluster = start_cluster("--set", "orphan_age_s=1", "--set", "set_aside_s=0", gateways=2)
    users, chance = Users(cluster), random.Random(seed)
    with proxies_for(cluster, cluster.gateways[1], cluster.catalog) as proxies:
        cures = Counter(play_round(cluster, users, proxies, chance, f"round{number}") for number in range(ROUNDS))
    print(f"seed {seed}: {users.uploads} blocks acknowledged, {len(users.deleted)} datasets deleted; {dict(cures)}")
