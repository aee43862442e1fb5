#!/usr/bin/python3
"""Upgrades a cluster node by node, in a random order, under load, and then checks all that was confirmed.

PYTHONPATH=tests/cluster bench/rolling_upgrade.py EARLIER_PROGRAM SEED...
"""

from __future__ import annotations

import http.client
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from harness import DLVR, Answer, Cluster, Json, Node, wait_for

BOX = {"shape": [16] * 3, "block": 16, "timesteps": 1}


def voxels_of(name: str, timestep: int) -> bytes:
    return np.random.default_rng([timestep, *name.encode()]).random(16**3, np.float32).tobytes()


class User:
    """Keeps a series and a token, and makes and deletes others of each. Each call goes to a random gateway."""

    def __init__(self, cluster: Cluster, name: str, dice: random.Random) -> None:
        self.cluster, self.name, self.dice = cluster, name, dice
        self.periodic: dict[str, str] = {}  # Of each dataset that must be there.
        self.saved: set[tuple[str, int]] = set()
        self.deleted: set[str] = set()
        self.tokens: dict[str, int] = {}  # The status that each must get.
        self.faults: list[str] = []

    def call(self, method: str, path: str, body: bytes | Json | None = None, token: str | None = None) -> Answer:
        gateway = self.dice.randrange(len(self.cluster.gateways))
        try:
            return self.cluster.call(method, "/v1/" + path, body, gateway=gateway, token=token)
        except (OSError, http.client.HTTPException):
            return Answer(503, b"{}")

    def save(self, name: str, timestep: int) -> None:
        if timestep and self.call("POST", f"datasets/{name}/timesteps", {"first_timestep": timestep}).status != 200:
            return
        if self.call("PUT", f"datasets/{name}/timesteps/{timestep}/blocks/0", voxels_of(name, timestep)).status == 200:
            self.saved.add((name, timestep))

    def create(self, name: str) -> None:
        for more in {"periodic": "xz"}, {}:  # 0.5.0 refuses the first.
            if (answer := self.call("PUT", f"datasets/{name}", BOX | more)).status == 200:
                self.periodic[name] = more.get("periodic", "")
                self.save(name, 0)
            if answer.status != 400:
                return

    def delete(self, name: str) -> None:
        del self.periodic[name]
        if self.call("DELETE", f"datasets/{name}").status == 200:
            self.deleted.add(name)

    def make_token(self, user: str) -> None:
        if token := self.call("POST", "tokens", {"name": user, "rights": "read"}).json().get("token"):
            if self.dice.random() < 0.5:
                self.tokens[token] = 200
            elif self.call("DELETE", f"tokens/{user}").status == 200:
                self.tokens[token] = 401

    def act(self, turn: int) -> None:
        name, roll = self.dice.choice([*self.periodic, ""]), self.dice.random()
        if not name or roll < 0.2:
            self.create(f"{self.name}-{turn}")
        elif roll < 0.35:
            self.delete(name)
        elif roll < 0.5:
            self.make_token(f"{self.name}-{turn}")
        elif roll < 0.8:
            self.save(name, next(step for step in itertools.count() if (name, step) not in self.saved))
        elif self.deleted and self.call("GET", f"datasets/{(name := max(self.deleted))}").status == 200:
            self.faults.append(f"the deleted {name} was served")

    def run(self, done: threading.Event) -> None:
        for turn in itertools.count():
            if done.wait(0.1):
                return
            self.act(turn)

    def check(self) -> Iterator[str]:
        def settled(method: str, path: str, body: Json | None = None, token: str | None = None) -> Answer:
            return wait_for(lambda: [it for it in [self.call(method, path, body, token)] if it.status != 503], path)[0]

        yield from self.faults
        listed = {dataset["name"]: dataset for dataset in settled("GET", "datasets").json()}
        yield from (f"the deleted {name} is back" for name in listed if name.partition("~")[0] in self.deleted)
        for name, periodic in self.periodic.items():
            if name not in listed or listed[name].get("periodic", "") != periodic:
                yield f"{name} is described as {listed.get(name)}"
            elif (
                grown := settled("POST", f"datasets/{name}/timesteps", {"first_timestep": listed[name]["timesteps"]})
            ).status != 200:
                yield f"{name} takes no timestep: {grown}"
        for name, timestep in self.saved:
            path = f"datasets/{name}/timesteps/{timestep}/blocks/0"
            if name in self.periodic and settled("GET", path).body != voxels_of(name, timestep):
                yield f"timestep {timestep} of {name} is lost"
        for token, wanted in self.tokens.items():
            if (status := settled("GET", "user", token=token).status) != wanted:
                yield f"a token gets {status}, not {wanted}"


def restart(node: Node, program: str) -> None:
    os.kill(node.pid, signal.SIGTERM)
    wait_for(lambda: not node.running, f"{node} to stop")
    node.command[0] = program
    node.restart()


def roll(cluster: Cluster, earlier: str, seed: int) -> list[str]:
    dice, done = random.Random(seed), threading.Event()
    users = [User(cluster, f"user{n}", random.Random(dice.random())) for n in range(4)]
    waiting = dice.sample(cluster.nodes, len(cluster.nodes))
    print(f"seed {seed}:", *waiting, flush=True)
    with ThreadPoolExecutor() as pool:
        runs = [pool.submit(user.run, done) for user in users]
        try:
            time.sleep(4)
            while waiting:
                restart(waiting.pop(0), str(DLVR))
                time.sleep(dice.uniform(2, 5))
                if (holders := [node for node in waiting if node.role == "holder"]) and dice.random() < 0.2:
                    restart(dice.choice(holders), earlier)
            cluster.wait_until_serving()
        finally:
            done.set()
        for run in runs:
            run.result()
    counts = (sum(len(getattr(user, key)) for user in users) for key in ("saved", "deleted", "tokens"))
    print("  confirmed: {} blocks, {} deletions, {} tokens".format(*counts))
    return [fault for user in users for fault in user.check()]


def main() -> int:
    earlier, faults = sys.argv[1], 0
    for seed in map(int, sys.argv[2:]):
        with tempfile.TemporaryDirectory() as folder:
            cluster = Cluster(Path(folder))
            subprocess.run([earlier, "up", "--dir", folder, "--gateways", "3"], check=True, capture_output=True)
            described = json.loads((cluster.dir / "cluster.json").read_text())
            cluster.token, cluster.nodes = described["token"], [Node(it, cluster.dir) for it in described["nodes"]]
            try:
                found = roll(cluster, earlier, seed)
            finally:
                for node in cluster.nodes:
                    node.kill()
        print(f"  {len(found)} faults", *found[:5], sep="\n  ", flush=True)
        faults += len(found)
    return int(faults > 0)


if __name__ == "__main__":
    sys.exit(main())
