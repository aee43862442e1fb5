"""Times close views on a running local cluster, and grades each against the same view in full detail.

    PYTHONPATH=python /usr/bin/python3 bench/hot_spots.py CLUSTER_FOLDER DATASET lone crowd scattered moving

lone       one user, and a new feature for every view
crowd      all users turn one feature
scattered  each user turns a feature of their own
moving     as crowd, but the feature changes every few seconds
"""

from __future__ import annotations

import argparse
import json
import math
import random
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

import dlvr

Json = dict[str, Any]

# A place in the range of values, red, green, blue and opacity.
FOG = [(0, 0.1, 0.1, 0.35, 0.015), (0.3, 0.15, 0.45, 0.85, 0.1), (0.6, 0.85, 0.35, 0.55, 0.35), (1, 1, 0.95, 0.7, 2)]
PEAKS = [(0.25, 0.25, 0.45, 1, 3), (0.48, 0.25, 0.85, 0.45, 6), (0.72, 1, 0.55, 0.15, 13), (0.95, 1, 1, 0.85, 28)]
SHELLS = [(at + 0.015 * side, *rest[:3], 0 if side else rest[3]) for at, *rest in PEAKS for side in (-1, 0, 1)]
BEST_DB = 48
MOVE_EVERY_S = 6


@dataclass
class Shot:
    transfer: str
    seconds: float
    frame: dlvr.Frame | None  # None if it was refused or late.


class Bench:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        cluster = json.loads((options.cluster / "cluster.json").read_text())
        self.clients = [dlvr.Client(url, cluster["token"]) for url in cluster["gateways"]]
        self.shape = self.clients[0].dataset(options.dataset)["shape"]
        self.style = self.clients[0].resolve(options.dataset)["transfer"]

    def feature(self, *names: object) -> list[float]:
        """A fifth of the way out from the centre, where the synthetic volumes have most structure."""
        rng = random.Random(repr((self.options.seed, names)))
        direction = [rng.gauss(0, 1) for _ in range(3)]
        return [side * (0.5 + 0.21 * d / math.hypot(*direction)) for side, d in zip(self.shape, direction, strict=True)]

    def request(self, feature: list[float], azimuth: float, transfer: str) -> Json:
        side, (low, high) = self.options.side, self.style["range"]
        is_log = self.style["scale"] == "log"
        points = [
            [low * (high / low) ** at if is_log else low + (high - low) * at, *rest]
            for at, *rest in (FOG if transfer == "fog" else SHELLS)
        ]
        offset = 1.7 * side * math.cos(azimuth), 1.7 * side * math.sin(azimuth), 0.6 * side
        position = [at + by for at, by in zip(feature, offset, strict=True)]
        return {
            "dataset": self.options.dataset,
            "camera": {"position": position, "target": feature, "up": [0, 0, 1], "fov_deg": 30},
            "clip": {"min": [at - side / 2 for at in feature], "max": [at + side / 2 for at in feature]},
            "transfer": {"scale": "log" if is_log else "linear", "unit_length": side / 5, "points": points},
        }

    def user(self, case: str, number: int) -> list[Shot]:
        rng = random.Random(repr((self.options.seed, case, number)))
        period_s = 2.3 if case == "lone" else self.options.users / self.options.rate
        began, azimuth, shots = time.monotonic(), rng.uniform(0, math.tau), []
        with self.clients[number % len(self.clients)].stream() as stream:
            for step, at_s in enumerate(np.arange(rng.uniform(0, period_s), self.options.seconds, period_s)):
                time.sleep(max(began + at_s - time.monotonic(), 0))
                which = {"lone": step, "crowd": 0, "scattered": number, "moving": int(at_s // MOVE_EVERY_S)}[case]
                transfer = ("fog", "shells")[(number + (step if case == "lone" else 0)) % 2]
                azimuth += math.radians(rng.uniform(5, 30))
                sent = time.monotonic()
                try:
                    *_, frame = stream.render(self.request(self.feature(case, which), azimuth, transfer))
                    shots.append(Shot(transfer, time.monotonic() - sent, frame))
                except dlvr.DlvrError:
                    shots.append(Shot(transfer, time.monotonic() - sent, None))
        return shots

    def quality_db(self, frame: dlvr.Frame | None) -> float:
        if frame is None or frame.is_full_detail:
            return BEST_DB if frame else 0
        truth = self.clients[0].render(frame, full_detail=True).image.astype(float)
        errors = frame.image - truth
        foreground = truth.any(axis=2) | (np.abs(errors) > 1).any(axis=2)
        return min(BEST_DB, 10 * math.log10(255**2 / max(np.square(errors[foreground]).mean(), 1e-9)))

    def run(self, case: str) -> None:
        users = 1 if case == "lone" else self.options.users
        with ThreadPoolExecutor(users) as pool:
            shots = [shot for some in pool.map(lambda number: self.user(case, number), range(users)) for shot in some]
        for transfer in "fog", "shells":
            some = [shot for shot in shots if shot.transfer == transfer]
            with ThreadPoolExecutor(4) as pool:
                quality = sorted(pool.map(self.quality_db, (shot.frame for shot in some)))
            finest = sum(shot.frame is not None and shot.frame.is_full_detail for shot in some)
            seconds = [shot.seconds for shot in some]
            print(
                f"{case:9} {transfer:6} {finest:3} of {len(some):3} at level 0; "
                f"dB: mean {np.mean(quality):.1f}, worst 5% {np.mean(quality[: math.ceil(len(some) / 20)]):.1f}; "
                f"seconds: median {np.median(seconds):.2f}, most {max(seconds):.2f}",
                flush=True,
            )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cluster", type=Path)
    parser.add_argument("dataset", help="with a spacing of 1 and its origin at 0")
    parser.add_argument("cases", nargs="+", choices=["lone", "crowd", "scattered", "moving"])
    parser.add_argument("--side", type=int, default=64, help="of the view's clip box, in voxels")
    parser.add_argument("--users", type=int, default=40)
    parser.add_argument("--rate", type=float, default=10, help="views a second, over all users")
    parser.add_argument("--seconds", type=float, default=24)
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    bench = Bench(options)
    for case in options.cases:
        bench.run(case)


if __name__ == "__main__":
    main()
