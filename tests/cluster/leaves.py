"""A refined timestep of scrambled voxels that is uploaded leaf by leaf, and what must hold for its saved leaves."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterable, Iterator

import numpy as np

from harness import Answer, Cluster, Node, wait_for
from uploads import MARGIN, in_parallel

Place = tuple[int, ...]
Rule = Callable[[int, Place], bool]
BLOCK = 16


def towards_the_corner(tiers: int) -> Rule:
    return lambda tier, at: tier < tiers and not any(at)


class Leaves:
    """Each tier has voxels of its own, so seams hold within a tier, and no two leaves are alike."""

    def __init__(
        self,
        cluster: Cluster,
        is_split: Rule,
        name: str = "mesh",
        timestep: int = 0,
        shape: Place = (40, 32, 20),
        seed: int = 1,
    ) -> None:
        self.cluster, self.name, self.shape, self.seed = cluster, name, shape, seed
        self.step = f"/v1/datasets/{name}/timesteps/{timestep}"
        rising = (range(-(-side // BLOCK)) for side in reversed(shape))
        blocks = [block for at in itertools.product(*rising) for block in self._walk(is_split, 0, at[::-1])]
        self.split = "".join(str(int(is_split(*block))) for block in blocks)
        self.leaves = [block for block in blocks if not is_split(*block)]
        self.ids = range(len(self.leaves))

    def _sides(self, tier: int) -> list[int]:
        return [side << tier if side > 1 else 1 for side in self.shape]

    def _walk(self, is_split: Rule, tier: int, at: Place) -> Iterator[tuple[int, Place]]:
        if any(place * BLOCK >= side for place, side in zip(at, self._sides(tier), strict=True)):
            return
        yield tier, at
        for n in range(8 if is_split(tier, at) else 0):
            yield from self._walk(is_split, tier + 1, tuple(2 * at[axis] + (n >> axis & 1) for axis in range(3)))

    def create(self, **more: object) -> Leaves:
        description = {"shape": self.shape, "block": BLOCK, "timesteps": 1, "refined": True} | more
        created = self.cluster.call("PUT", f"/v1/datasets/{self.name}", description)
        assert created.status == 200, created
        return self

    def cut(self, leaf: int, margin: int = 0) -> bytes:
        tier, at = self.leaves[leaf]
        x, y, z = (
            np.arange(max(place * BLOCK - margin, 0), min((place + 1) * BLOCK + margin, side))
            for place, side in zip(at, self._sides(tier), strict=True)
        )
        mixed = (x * 7919 + y[:, None] * 104729 + z[:, None, None] * 1299709 + tier * 31 + self.seed * 977) % 65521
        return (mixed * mixed % 65521 / 65521).astype("<f4").tobytes()

    def put_tree(self, gateway: int = 0) -> Answer:
        return self.cluster.call("PUT", f"{self.step}/leaves", {"split": self.split}, gateway=gateway)

    def get_tree(self, gateway: int = 0) -> Answer:
        return self.cluster.call("GET", f"{self.step}/leaves", gateway=gateway)

    def put(self, leaf: int, gateway: int = 0) -> Answer:
        return self.cluster.call("PUT", f"{self.step}/blocks/{leaf}", self.cut(leaf, MARGIN), gateway=gateway)

    def put_run(self, ids: range) -> Answer:
        body = b"".join(self.cut(leaf, MARGIN) for leaf in ids)
        return self.cluster.call("PUT", f"{self.step}/blocks/{ids[0]}/to/{ids[-1]}", body)

    def put_all(self, count: int | None = None) -> Leaves:
        answers = [self.put_tree(), *(self.put_run(self.ids[:count][at : at + 256]) for at in self.ids[:count:256])]
        assert [answer for answer in answers if answer.status != 200] == []
        return self

    def saved(self) -> list[int]:
        saved: list[int] = self.cluster.call("GET", self.step).json()["saved"]
        return saved

    def holders(self, leaf: int) -> list[Node]:
        answer = self.cluster.call("GET", f"{self.step}/blocks/{leaf}/holders")
        return [self.cluster.node(entry["holder"]) for entry in answer.json()] if answer.status == 200 else []

    def assert_reads_back(self, ids: Iterable[int] | None = None, gateway: int = 0) -> None:
        def check(leaf: int) -> None:
            answer = self.cluster.call("GET", f"{self.step}/blocks/{leaf}", gateway=gateway)
            assert answer.status == 200, f"leaf {leaf}: {answer}"
            assert answer.body == self.cut(leaf), f"leaf {leaf} came back changed"

        assert self.get_tree(gateway).json() == {"split": self.split}
        in_parallel(check, self.ids if ids is None else ids)

    def wait_until_whole(self) -> None:
        def wait(leaf: int) -> None:
            wait_for(lambda: len({node.group for node in self.holders(leaf)}) == 3, f"leaf {leaf}'s copies")

        in_parallel(wait, self.ids)
        self.assert_reads_back()
