"""Seeded users and faults, as uneven as the API allows."""

from __future__ import annotations

import itertools
import random
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from harness import Json
from recording import Record


@dataclass
class Traffic:
    users: int = 4
    posters: int = 1
    limits_ms: Sequence[int] = (1000, 2000, 6000)
    sizes: Sequence[tuple[int, int]] = ((1, 1), (97, 61), (256, 256), (3, 700))
    drag_steps_s: Sequence[float] = (0.02, 0.1, 0.25)
    timesteps: int = 2
    change: Callable[[random.Random], Json] = lambda _: {}  # Gives keys that replace the request's own.


def some_transfer(dice: random.Random) -> Json:
    comb = [[0.01 * 1.01**n, n % 2, n % 3 / 2, n % 5 / 4, 3 * (n % 7 == 0)] for n in range(1024)]
    wall = [[dice.uniform(0.5, 0.99), 1, 0, 0, 0], [1, 0, 1, 1, 1e6]]
    fog = [[1, 1, 1, 1, dice.uniform(1e-3, 1)]]
    points = ({"scale": "log", "unit_length": 16, "points": points} for points in (comb, wall, fog))
    return dice.choice([*points, {}, {}, {"layers": 6}, {"opacity": 30}])


def some_request(dice: random.Random, traffic: Traffic) -> Json:
    width, height = dice.choice(traffic.sizes)
    camera = {
        "azimuth_deg": dice.randrange(0, 360, 45) + dice.choice([0, 17]),
        "elevation_deg": dice.choice([0, 25, -60, 90]),
        "zoom": dice.choice([1, 1, 2.5, 12]),
        "lens": dice.choice(["perspective", "orthographic"]),
    }
    return {
        "dataset": "nova",
        "timestep": dice.randrange(traffic.timesteps),
        "limit_ms": dice.choice(traffic.limits_ms),
        "width": width,
        "height": height,
        "camera": camera,
        "transfer": some_transfer(dice),
    } | traffic.change(dice)


def explore(record: Record, traffic: Traffic, gateway: int, dice: random.Random, end: float) -> None:
    """Single views, drags, and the same view again under another limit."""
    with record.user(gateway) as user:
        while time.time() < end:
            request, step_s = some_request(dice, traffic), dice.choice(traffic.drag_steps_s)
            for turn in range(dice.choice([1, 1, 1, 4, 12])):
                camera = dict(request["camera"])
                if "azimuth_deg" in camera:
                    camera["azimuth_deg"] += turn // 2
                exchange = user.send({**request, "camera": camera, "limit_ms": dice.choice(traffic.limits_ms)})
                time.sleep(step_s)
            time.sleep(max(0, min(exchange.due - time.time(), dice.uniform(0.3, 3))))


def post(record: Record, traffic: Traffic, gateway: int, dice: random.Random, end: float) -> None:
    while time.time() < end:
        record.post(some_request(dice, traffic), gateway)
        time.sleep(dice.uniform(0, 1))


def trouble(record: Record, kinds: Sequence[str], most: int, dice: random.Random, end: float) -> None:
    """Takes up to `most` holders out at a time, in each of these ways in turn."""
    for kind in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(kinds)):
        time.sleep(dice.uniform(0.5, 2))
        with record.outage(kind, *dice.sample(record.cluster.holders, dice.randint(1, most))):
            time.sleep(dice.uniform(0.3, 3.5))


def run(record: Record, traffic: Traffic, seconds: float, seed: int, *also: Callable[..., None]) -> None:
    """Each of `also` runs meanwhile, and is given its own dice and the time to stop."""
    end, gateways = time.time() + seconds, len(record.cluster.gateways)
    roles = [explore] * traffic.users + [post] * traffic.posters
    with ThreadPoolExecutor(len(roles) + len(also)) as pool:
        dice = (random.Random(f"{seed} {n}") for n in itertools.count())
        running = [pool.submit(role, record, traffic, n % gateways, next(dice), end) for n, role in enumerate(roles)]
        running += [pool.submit(other, next(dice), end) for other in also]
    for one in running:
        one.result()
