#!/usr/bin/python3
"""Holders leave out the bits that a view cannot show. This draws fields and ramps that make those bits matter, one
view after another from the same caches, and holds every pixel against the reference.

PYTHONPATH=tests/cluster bench/audit_precision.py SEED [FRAMES_OF_EACH_FIELD] [FOLDER_TO_KEEP_THEM_IN]
"""

from __future__ import annotations

import json
import random
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

from harness import Cluster, Json, temporary_cluster

SHAPE = 137, 100, 130  # z, y, x


def fields(seed: int) -> dict[str, Any]:
    z, y, x = np.indices(SHAPE)
    noise, wave = np.random.default_rng(seed).normal(size=SHAPE), np.sin(x / 9) * np.cos(y / 13) + np.sin(z / 17)
    return {
        "offset": 1000 + 0.01 * wave + 0.001 * noise,
        "plateaus": (1 + np.round(wave)) * 0.7 * (1 + 3e-5 * noise),
        "signed": wave**3 * 10 ** (3 * np.sin(z / 11)) + 1e-4 * noise,
        "holed": np.where(noise > 3, np.nan, np.where(noise < -3.7, 1e30, np.exp(8 * wave))),
        "constant": np.array([0, -0.0, 1, 1.1, -3, np.nan, 1e-42])[(x // 50 + 3 * (y // 47) + z // 41) % 7],
        "counts": np.round(1.2 * wave),
        "binade": 2 + 2e-4 * (wave + 0.3 * noise),
    }


def some_request(name: str, values: Any, dice: random.Random) -> Json:
    """Its corners lie on values that the field has, or next to them."""
    found = [float(value) for value in (values.flat[dice.randrange(values.size)] for _ in range(9)) if value < 1e30]
    corners = set(found[: dice.randint(1, 6)])
    corners |= {value * (1 + 10 ** dice.uniform(-6.5, -1)) for value in sorted(corners) if dice.random() < 0.7}
    opacity = 10 ** dice.uniform(-1, 3)
    points = [[value, *(dice.randint(0, 1) for _ in "rgb"), dice.choice([0, opacity])] for value in sorted(corners)]
    scale = dice.choice(["linear", "log"]) if points[0][0] > 0 else "linear"
    camera = {
        "azimuth_deg": dice.choice([0, 45, 200]),
        "elevation_deg": dice.choice([0, 30]),
        "zoom": dice.choice([1.5, 6]),
    }
    return {
        "dataset": name,
        "limit_ms": 20_000,
        "width": 64,
        "height": 64,
        "camera": camera | {"lens": dice.choice(["perspective", "orthographic"])},
        "transfer": {"scale": scale, "unit_length": dice.choice([4, 100]), "points": points},
        "background": dice.choice([[0, 0, 0], [1, 1, 1]]),
    }


def audit(cluster: Cluster, seed: int, frames: int, folder: Path) -> Iterator[str]:
    dice = random.Random(seed)
    for name, field in fields(seed).items():
        values, volume = field.astype("f4"), folder / f"{name}.npy"
        np.save(volume, values)
        cluster.run("ingest", "--dataset", name, "--block", 64, "--threads", 4, volume)
        for number in range(frames):
            answer = cluster.call("POST", "/v1/frames", some_request(name, values, dice))
            assert answer.status == 200, answer
            (frame := folder / f"{name}-{number}.png").write_bytes(answer.body)
            done = cluster.run("verify", frame, "--volume", volume, "--threads", 4, "--json", check=False)
            yield from (f"{frame.name}: {violation}" for violation in json.loads(done.stdout)["violations"])


def main() -> int:
    seed, frames = int(sys.argv[1]), int(sys.argv[2]) if sys.argv[2:] else 40
    with temporary_cluster("--holders", 4, "--groups", 3, "--slowdown", "1:1") as cluster:
        broken = list(audit(cluster, seed, frames, Path(sys.argv[3]) if sys.argv[3:] else cluster.dir))
    print(*broken, f"{len(broken)} violations in {frames} frames of each field", sep="\n")
    return int(bool(broken))


if __name__ == "__main__":
    sys.exit(main())
