#!/usr/bin/python3
"""Upgrades a cluster of 0.2.0 while holders are killed in mid-conversion, and then loses and recovers its catalog.

Users read, upload and draw throughout. No answer may be wrong, and no acknowledged block may be lost.

PYTHONPATH=tests/cluster bench/audit_keeping.py SEED PROGRAM_OF_0.2.0
"""

from __future__ import annotations

import contextlib
import http.client
import random
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from unittest.mock import patch

import numpy as np

import harness
from catalog_records import lose_catalog
from harness import Cluster, wait_for
from promises import check_pictures
from recording import Record
from traffic import Traffic, some_request
from uploads import Noise, in_parallel, is_saved, meanwhile

CLUSTER = "--holders 9 --gateways 2 --groups 3 --faults --slowdown 3:10 --set orphan_age_s=1"
VOLUME = "--shape", "300,257,193", "--block", 64
NO_ANSWER = OSError, http.client.HTTPException
TRAFFIC = Traffic(limits_ms=(1000, 2000), sizes=((97, 61), (256, 256)))


class AnyBits(Noise):
    """Every bit pattern of a float, beside smooth stretches, whole numbers and zeros of both signs."""

    def __init__(self, cluster: Cluster, name: str, seed: int, side: int, block: int) -> None:
        super().__init__(cluster, side, block, name, seed)
        chance, voxels = np.random.default_rng(seed), self._voxels
        voxels.view(np.uint32)[:, :, :37] = chance.integers(1 << 32, size=(*voxels.shape[:2], 37), dtype=np.uint32)
        voxels[:21] = chance.integers(-300, 300, size=voxels[:21].shape)
        voxels[:, -19:] = chance.choice(np.float32([0.0, -0.0, 1e-45, -3.4028235e38, np.inf]), voxels[:, -19:].shape)
        voxels[-23:] = np.linspace(-1, 1, voxels[-23:].size).reshape(voxels[-23:].shape)


class Users:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.record, self.dice = Record(cluster), random.Random(f"{seed} users")
        self.saved: list[tuple[Noise, int]] = []
        self.unsaved: list[tuple[Noise, int]] = []
        self.counts = Counter[str]()
        self.wrong: list[str] = []

    def upload(self, turn: int) -> None:
        if self.unsaved:
            noise, block = self.unsaved[-1]
            self.counts[f"upload {(status := noise.put(block, turn % 2))}"] += 1
            if is_saved(status):
                self.saved.append(self.unsaved.pop())
            time.sleep(0.05)

    def read(self, turn: int) -> None:
        noise, block = self.dice.choice(self.saved)
        with contextlib.suppress(*NO_ANSWER):
            answer = noise.get(block, turn % 2)
            self.counts[f"read {answer.status}"] += 1
            if answer.status == 200 and answer.body != noise.cut(block):
                self.wrong.append(f"{noise.name}, block {block} came back changed")

    def draw(self, turn: int) -> None:
        self.record.post(some_request(self.dice, TRAFFIC), turn % 2)
        time.sleep(0.1)

    @contextlib.contextmanager
    def at_work(self) -> Iterator[None]:
        with meanwhile(self.upload), meanwhile(self.read), meanwhile(self.draw):
            yield

    def expect_all_there(self, stage: str) -> None:
        self.record.cluster.wait_until_serving()
        in_parallel(lambda n: self.saved[n][0].wait_until_whole([self.saved[n][1]], n % 2), range(len(self.saved)))
        print(f"{stage}: {len(self.saved)} blocks are whole; {dict(self.counts)}")
        self.counts.clear()


def convert_under_faults(cluster: Cluster, users: Users, dice: random.Random) -> None:
    """Only stops and restarts, which lose nothing, so any number of holders may be hit."""
    packs = [path for holder in cluster.holders for path in holder.dir.glob("*.blocks")]
    cluster.up("--set", "set_aside_s=0")
    left, end = [], time.time() + 20
    with users.at_work():
        while time.time() < end:
            left.append(sum(path.exists() for path in packs))
            victims = dice.sample(cluster.holders, dice.choice([2, 4, 9])) + dice.sample(cluster.catalog, 1)
            with users.record.outage("kill", *victims):
                pass
            time.sleep(dice.uniform(0.1, 1.2) if left[-1] else 3)
    wait_for(lambda: not any(path.exists() for path in packs), "the conversion", timeout_s=180)
    print(f"packs of floats at each round of kills, of {len(packs)}: {left}")


def recover_under_faults(cluster: Cluster, users: Users, dice: random.Random) -> None:
    lose_catalog(cluster, restart_holders=dice.random() < 0.5)
    with meanwhile(users.read), meanwhile(users.draw):
        for kind in dice.sample(["kill", "pause", "cut"], 3):
            command = [str(harness.DLVR), "recover", "--dir", str(cluster.dir)]
            with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as recovery:
                time.sleep(dice.uniform(0.1, 2))
                victims = *dice.sample(cluster.holders, 2), dice.choice(cluster.gateways), dice.choice(cluster.catalog)
                with users.record.outage(kind, *victims):
                    time.sleep(dice.uniform(0.5, 2))
                    recovery.kill()
            cluster.wait_until_serving()
        done = cluster.run("recover", check=False)
    print(f"dlvr recover exited with {done.returncode}: {done.stdout}{done.stderr}".strip())


def audit(cluster: Cluster, seed: int, released: Path) -> Iterator[str]:
    dice, users = random.Random(seed), Users(cluster, seed)
    with patch.object(harness, "DLVR", released):
        cluster.up(*CLUSTER.split(), "--seed", seed)
        cluster.run("synth", "--dataset", "nova", "--timesteps", 2, "--threads", 4, *VOLUME)
        for name, side, block in ("small", 4, 16), ("large", 3, 64), ("gone", 2, 32):
            noise = AnyBits(cluster, name, seed, side, block).put_all()
            users.saved += [(noise, block) for block in noise.blocks if name != "gone"]
        noise = AnyBits(cluster, "growing", seed, 6, 32)
        users.unsaved += [(noise, block) for block in noise.blocks]
        for turn in range(40):
            users.upload(turn)
        cluster.down()

    convert_under_faults(cluster, users, dice)
    users.expect_all_there("upgraded")
    with users.record.outage("kill", *dice.sample(cluster.holders, 2)):
        cluster.run("dataset delete", "gone")
    cluster.wait_until_serving()
    with users.at_work(), users.record.outage("wipe", *dice.sample(cluster.holders, 2)):
        datasets = cluster.call("GET", "/v1/datasets").json()
    recover_under_faults(cluster, users, dice)
    users.expect_all_there("recovered")
    for before, after in zip(datasets, cluster.call("GET", "/v1/datasets").json(), strict=True):
        if before != after and before["name"] != "growing":
            yield f"{before} was recovered as {after}"
    print(f"{sum(len(exchange.frames) for exchange in users.record.exchanges)} frames")
    yield from users.wrong
    yield from check_pictures(users.record, "--synth", "nova", "--threads", 1, *VOLUME, pixels=256)


def main() -> int:
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder))
        try:
            broken = list(audit(cluster, int(sys.argv[1]), Path(sys.argv[2])))
        finally:
            cluster.down()
    print(*broken, sep="\n")
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
