"""Views and faults for audit.py that aim at borrowers and lenders."""

from __future__ import annotations

import contextlib
import itertools
import random
import time
from collections.abc import Iterator

from harness import Json, Node
from promises import check_pictures, check_time
from recording import Record
from traffic import Traffic, some_request

KINDS = "kill", "pause", "cut", "slow", "kill", "pause"
REMADE = "--shape", 128, "--block", 128


def close_view(dice: random.Random) -> Json:
    """A few features, so that borrowed tiles are drawn again under other angles and transfer functions."""
    focus = dice.choice([[128, 128, 128], [90, 100, 160], [170, 127, 80]])
    camera = {"focus": focus, "zoom": dice.choice([4, 8, 20]), "azimuth_deg": dice.choice([0, 10, 95])}
    return {"camera": camera, "timestep": 0}


def readings(nodes: list[Node], metric: str) -> dict[Node, float]:
    found = {}
    for node in nodes:
        with contextlib.suppress(OSError):
            found[node] = node.metrics()[metric]
    return found


def fail_busy(record: Record, metrics: list[str], dice: random.Random, end: float) -> None:
    """Takes out one or two holders just as one of these figures rises on them."""
    struck = 0
    while time.time() < end:
        time.sleep(dice.uniform(0.5, 1.5))
        metric, busy = dice.choice(metrics), list[Node]()
        before, give_up = readings(record.cluster.holders, metric), time.time() + 3
        while not busy and time.time() < give_up:
            time.sleep(0.1)
            busy = [node for node, now in readings(list(before), metric).items() if now > before[node]]
        if busy:
            struck += 1
            with record.outage(dice.choice(KINDS), *dice.sample(busy, min(len(busy), dice.randint(1, 2)))):
                time.sleep(dice.uniform(0.3, 2.5))
    print(f"({struck} outages of holders whose {' or '.join(metrics)} was rising)")


def fail_loans(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    fail_busy(record, ["dlvr_holder_borrowed_bytes", "dlvr_holder_lent_bytes"], dice, end)
    yield from ()


def remake(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    """A dataset of one block is drawn closely, deleted, and made again from other voxels."""
    cluster, generations = record.cluster, list[Record]()
    request = {"dataset": "hot", "timestep": 0, "limit_ms": 3000, "width": 768, "height": 768, "camera": {"zoom": 3}}
    for seed in itertools.takewhile(lambda _: time.time() < end, itertools.count(2)):
        cluster.run("synth", "--dataset", "hot", *REMADE, "--seed", seed, "--wait", 0, "--threads", 2)
        generations.append(Record(cluster))
        generations[-1].post(request, dice.randrange(2))
        cluster.run("dataset delete", "hot")
        if (status := cluster.call("POST", "/v1/frames", request, gateway=dice.randrange(2)).status) != 404:
            yield f"the deleted dataset got a {status}"
    time.sleep(max(0, end + 5 - time.time()))  # Checking must not disturb the others' timing.
    print(f"({len(generations)} generations, with {sum(len(one.posts[0].frames) for one in generations)} frames)")
    for seed, generation in enumerate(generations, 2):
        yield from check_time(generation)
        yield from check_pictures(generation, "--synth", "nova", "--synth-seed", seed, *REMADE, pixels=512)


def remake_hot(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    """The same, but each generation is drawn under many ramps until holders keep it decoded, and on after that."""
    cluster, generations, kept_mb = record.cluster, list[Record](), list[int]()
    traffic = Traffic(limits_ms=(2000,), sizes=((96, 96), (160, 100)))
    for seed in itertools.takewhile(lambda _: time.time() < end, itertools.count(2)):
        cluster.run("synth", "--dataset", "hot", *REMADE, "--seed", seed, "--wait", 0, "--threads", 2)
        generations.append(Record(cluster))
        for _ in range(24):
            camera = {"zoom": dice.choice([2, 5]), "azimuth_deg": dice.randrange(360)}
            request = some_request(dice, traffic) | {"dataset": "hot", "timestep": 0, "camera": camera}
            generations[-1].post(request, dice.randrange(2))
        kept_mb.append(round(sum(readings(cluster.holders, "dlvr_holder_cache_decoded_bytes").values()) / 1e6))
        cluster.run("dataset delete", "hot")
    finest = sum(frame.fields["blocks"]["level"] == [0] for one in generations for p in one.posts for frame in p.frames)
    print(f"({finest} frames at level 0. MB kept decoded in each generation: {kept_mb})")
    for seed, generation in enumerate(generations, 2):
        yield from check_time(generation)
        yield from check_pictures(generation, "--synth", "nova", "--synth-seed", seed, *REMADE, pixels=128)
