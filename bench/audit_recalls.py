#!/usr/bin/python3
"""Deletes and remakes a dataset, and revokes tokens, under load while gateways, catalog members and holders stall.

No request that is sent after an acknowledgement may see what was withdrawn.

PYTHONPATH=tests/cluster bench/audit_recalls.py SEED [SECONDS]
"""

from __future__ import annotations

import http.client
import io
import random
import sys
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from functools import partial

import numpy as np
from PIL import Image

from harness import Answer, Cluster, Json, Node, temporary_cluster
from recording import Record

# Two blocks, both filled with the number of their generation. The picture's red is four times that.
DATASET = "/v1/datasets/flat"
DESCRIPTION = {"shape": [32, 16, 16], "block": 16, "timesteps": 1}
REQUEST = {
    "dataset": "flat",
    "timestep": 0,
    "limit_ms": 1000,
    "width": 2,
    "height": 1,
    "camera": {"position": [16, -50, 8], "target": [16, 0, 8], "up": [0, 0, 1], "ortho_height": 16},
    "transfer": {"scale": "linear", "unit_length": 1, "points": [[0, 0, 0, 0, 9], [255 / 4, 1, 0, 0, 9]]},
}
GENERATIONS = 63


@dataclass
class Story:
    record: Record
    end: float
    tokens: list[str] = field(default_factory=list)  # One for each generation, from 1.
    deleted: int = 0  # The last generation whose deletion has been acknowledged.
    revoked: int = 0
    answers: Counter[int] = field(default_factory=Counter)

    def call(
        self, dice: random.Random, method: str, path: str, body: bytes | Json | None = None, token: str | None = None
    ) -> Answer:
        """On any gateway. The status is 0 if it hung up."""
        cluster = self.record.cluster
        try:
            return cluster.call(method, path, body, gateway=dice.randrange(len(cluster.gateways)), token=token)
        except (OSError, http.client.HTTPException):
            return Answer(0, b"")

    def insist(self, dice: random.Random, method: str, path: str, body: bytes | Json | None = None) -> Answer:
        while (answer := self.call(dice, method, path, body)).status in (0, 503):
            time.sleep(0.1)
        return answer


def administer(story: Story, dice: random.Random) -> Iterator[str]:
    for generation in range(1, GENERATIONS):
        if time.time() > story.end:
            return
        statuses = [story.insist(dice, "PUT", DATASET, DESCRIPTION).status]
        voxels = np.full(24 * 16 * 16, generation, np.float32).tobytes()
        statuses += [story.insist(dice, "PUT", f"{DATASET}/timesteps/0/blocks/{n}", voxels).status for n in (0, 1)]
        if max(statuses) >= 300:
            yield f"generation {generation} was not saved: {statuses}"
        made = story.insist(dice, "POST", "/v1/tokens", {"name": f"user{generation}", "rights": "read"})
        story.tokens.append(made.json().get("token", "lost with its answer"))
        time.sleep(dice.uniform(0.3, 1))
        assert story.insist(dice, "DELETE", f"/v1/tokens/user{generation}").status in (200, 204, 404)
        story.revoked = generation
        assert story.insist(dice, "DELETE", DATASET).status in (200, 204, 404)
        story.deleted = generation


def look(story: Story, dice: random.Random) -> Iterator[str]:
    while time.time() < story.end:
        time.sleep(dice.uniform(0, 0.05))
        deleted, revoked = story.deleted, story.revoked
        user = len(story.tokens) if dice.random() < 0.5 else 0
        answer = story.call(dice, "POST", "/v1/frames", REQUEST, story.tokens[user - 1] if user else None)
        story.answers[answer.status] += 1
        if 0 < user <= revoked and answer.status not in (0, 401):
            yield f"the revoked token of generation {user} got a {answer.status}"
        if answer.status == 200:
            shown = {round(red / 4) for red in np.asarray(Image.open(io.BytesIO(answer.body)))[0, :, 0]} - {0}
            if len(shown) > 1 or any(generation <= deleted for generation in shown):
                yield f"a frame showed generations {shown} after {deleted} had been deleted"


def stall(nodes: list[Node], most: int, kinds: list[str], story: Story, dice: random.Random) -> Iterator[str]:
    while time.time() < story.end:
        time.sleep(dice.uniform(0.5, 5))
        with story.record.outage(dice.choice(kinds), *dice.sample(nodes, dice.randint(1, most))):
            time.sleep(dice.uniform(0.3, 6))
    yield from ()


def audit(cluster: Cluster, seed: int, seconds: float) -> list[str]:
    story = Story(Record(cluster), time.time() + seconds)
    roles: list[Callable[[Story, random.Random], Iterator[str]]] = [
        administer,
        *[look] * 24,
        partial(stall, cluster.gateways, 1, ["pause", "cut"]),
        partial(stall, cluster.catalog, 3, ["pause"]),
        partial(stall, cluster.holders, 3, ["pause", "kill", "cut"]),
    ]
    with ThreadPoolExecutor(len(roles)) as pool:
        found = pool.map(list, (role(story, random.Random(f"{seed} {n}")) for n, role in enumerate(roles)))
    print(f"{story.deleted} deletions and revocations; answers by status: {dict(story.answers)}")
    return [line for lines in found for line in lines]


def main() -> int:
    with temporary_cluster("--holders", 9, "--gateways", 3, "--groups", 3, "--faults", "--rtt-ms", 20) as cluster:
        broken = audit(cluster, int(sys.argv[1]), float(sys.argv[2]) if sys.argv[2:] else 90)
    print(*broken, sep="\n")
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
