"""A dataset of random voxels that is uploaded block by block, and what must hold for its saved blocks."""

from __future__ import annotations

import contextlib
import http.client
import itertools
import threading
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import numpy as np

from harness import Answer, Cluster, Json, Node, afresh, manifest_of, wait_for

MARGIN = 8


class Noise:
    """A cube of `side` blocks. Different seeds give the same description, and other voxels."""

    def __init__(self, cluster: Cluster, side: int = 3, block: int = 16, name: str = "noise", seed: int = 1) -> None:
        self.cluster, self.side, self.block, self.name = cluster, side, block, name
        self.blocks = range(side**3)
        self._voxels = np.random.default_rng(seed).random((side * block,) * 3, dtype=np.float32)
        description = {"shape": [side * block] * 3, "block": block, "timesteps": 1}
        created = cluster.call("PUT", f"/v1/datasets/{name}", description)
        assert created.status in (200, 201), created

    def path(self, block: int) -> str:
        return f"/v1/datasets/{self.name}/timesteps/0/blocks/{block}"

    def cut(self, block: int, margin: int = 0) -> bytes:
        corner = (block // self.side**2, block // self.side % self.side, block % self.side)
        box = tuple(slice(max(0, at * self.block - margin), (at + 1) * self.block + margin) for at in corner)
        return self._voxels[box].tobytes()

    def put(self, block: int, gateway: int = 0) -> int:
        """The status, or 0 if the gateway gave none."""
        try:
            return self.cluster.call("PUT", self.path(block), self.cut(block, MARGIN), gateway=gateway).status
        except (OSError, http.client.HTTPException):
            return 0

    def put_all(self, gateway: int = 0) -> Noise:
        assert all(map(is_saved, in_parallel(lambda block: self.put(block, gateway), self.blocks)))
        return self

    def get(self, block: int, gateway: int = 0) -> Answer:
        return self.cluster.call("GET", self.path(block), gateway=gateway)

    def holders(self, block: int, gateway: int = 0) -> list[Node]:
        answer = self.cluster.call("GET", self.path(block) + "/holders", gateway=gateway)
        return [self.cluster.node(entry["holder"]) for entry in answer.json()] if answer.status == 200 else []

    def request(self) -> Json:
        extent = self.side * self.block
        return {
            "dataset": self.name,
            "timestep": 0,
            "limit_ms": 10_000,
            "width": 32,
            "height": 32,
            "camera": {"position": [4 * extent] * 3, "target": [extent / 2] * 3, "up": [0, 0, 1], "fov_deg": 30},
            "transfer": {"scale": "linear", "unit_length": extent, "points": [[0, 1, 1, 1, 0.5]]},
        }

    def frame(self, gateway: int = 0) -> Answer:
        return self.cluster.call("POST", "/v1/frames", self.request(), gateway=gateway)

    def fresh_frame(self, gateway: int = 0) -> Answer:
        return self.cluster.call("POST", "/v1/frames", afresh(self.request()), gateway=gateway)

    def draws_whole(self, gateway: int = 0) -> bool:
        """Both the usual view, for which the gateway may have a recent picture, and one that must be drawn."""
        return self._is_whole(self.frame(gateway)) and self._is_whole(self.fresh_frame(gateway))

    def _is_whole(self, answer: Answer) -> bool:
        if answer.status != 200:
            return False
        levels = manifest_of(answer.body)["blocks"]["level"]
        return len(levels) == len(self.blocks) and -1 not in levels

    def assert_reads_back(self, blocks: Iterable[int] | None = None, gateway: int = 0) -> None:
        def check(block: int) -> None:
            answer = self.get(block, gateway)
            assert answer.status == 200, f"block {block}: {answer}"
            assert answer.body == self.cut(block), f"block {block} came back changed"

        in_parallel(check, self.blocks if blocks is None else blocks)

    def wait_until_whole(self, blocks: Iterable[int] | None = None, gateway: int = 0) -> None:
        """Waits until each has live copies in three groups, and then reads it back."""
        wanted = list(self.blocks if blocks is None else blocks)

        def wait(block: int) -> None:
            wait_for(lambda: len({node.group for node in self.holders(block, gateway)}) == 3, f"block {block}'s copies")

        in_parallel(wait, wanted)
        self.assert_reads_back(wanted, gateway)


def is_saved(status: int) -> bool:
    return 200 <= status < 300


def in_parallel(work: Callable[[int], Any], items: Iterable[int]) -> list[Any]:
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(work, items))


@contextlib.contextmanager
def meanwhile(step: Callable[[int], object]) -> Iterator[None]:
    """Calls step(0), step(1), ... on another thread, and passes on its failure."""
    done = threading.Event()

    def repeat() -> None:
        for turn in itertools.count():
            step(turn)
            if done.wait(0.02):
                return

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(repeat)
        try:
            yield
        finally:
            done.set()
        future.result()


def status_of(cluster: Cluster, gateway: int = 0) -> Json:
    answer = cluster.call("GET", "/v1/status", gateway=gateway)
    assert answer.status == 200, answer
    status: Json = answer.json()
    return status


def copies_on(cluster: Cluster, holder: Node, gateway: int = 0) -> int:
    """By the catalog's record."""
    copies: int = next(
        entry["copies"] for entry in status_of(cluster, gateway)["holders"] if entry["name"] == holder.id
    )
    return copies


def move_copies_off(cluster: Cluster, holder: Node) -> None:
    """Leaves its drain unfinished."""
    cluster.run("drain", "--no-wait", holder.id)
    wait_for(lambda: copies_on(cluster, holder) == 0, "the copies to move")


def drain_as_far_as_it_goes(cluster: Cluster, holder: Node) -> None:
    """Waits until the drain has ended, or awaits nothing but the end of a recovery."""
    drain = f"/v1/holders/{holder.id}/drain"
    assert cluster.call("PUT", drain).status == 200

    def has_stopped() -> bool:
        progress = cluster.call("POST", f"{drain}/check").json()
        return bool(progress.get("done")) or "recovery" in progress.get("remark", "")

    wait_for(has_stopped, f"the drain of {holder.id}")


def block_bytes_on(holder: Node) -> float:
    """By its own disk."""
    return holder.metrics()['dlvr_stored_bytes{kind="blocks"}']


def director_of(cluster: Cluster) -> Node:
    return cluster.node(wait_for(lambda: status_of(cluster)["repair"]["director"], "a director"))
