"""Gives one run's figures, as JSON, from the logs of its parts (`dlvr bench --part I/N --log FILE`)."""

from __future__ import annotations

import argparse
import json
import math
from collections import Counter
from pathlib import Path
from statistics import fmean
from typing import Any

LEVELS = ("0", "1", "2", "3", "missing")


def percentiles(values: list[float], *percents: int) -> dict[str, float]:
    """By nearest rank, as in `dlvr bench`."""
    ranked = sorted(values)
    return {f"p{p}": round(ranked[math.ceil(p * len(ranked) / 100) - 1], 1) for p in percents if ranked}


def figures_of(requests: list[dict[str, Any]]) -> dict[str, Any]:
    settled = [request for request in requests if request["settled"] and request["outcome"] != "lost"]
    finals = [request for request in settled if request["outcome"] == "final"]
    shown = [request for request in settled if request["pictures_ms"]]
    qualities = sorted(request["quality_db"] for request in settled)
    blocks = [sum(request["blocks"][level] for request in finals) for level in range(len(LEVELS))]
    return {
        "outcomes": Counter(request["outcome"] for request in requests),
        "settled_outcomes": Counter(request["outcome"] for request in requests if request["settled"]),
        "finals_with_missing_blocks": sum(request["blocks"][-1] > 0 for request in finals),
        "first_picture_ms": percentiles([r["pictures_ms"][0] - r["sent_ms"] for r in shown], 50, 95),
        "final_frame_ms": percentiles([r["pictures_ms"][-1] - r["sent_ms"] for r in finals], 50, 95, 100),
        "level_share": {name: round(n / max(sum(blocks), 1), 3) for name, n in zip(LEVELS, blocks, strict=True)},
        "quality_db": percentiles(qualities, 5, 50),
        "poor_share": round(fmean([quality < 30 for quality in qualities] or [0]), 3),
        "headline_db": round(fmean(qualities[: math.ceil(len(qualities) / 20)] or [0]), 1),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("logs", nargs="+", type=Path)
    parser.add_argument("--between", nargs=2, type=float, default=(0, math.inf), help="seconds into the run")
    arguments = parser.parse_args()
    first_s, last_s = arguments.between
    requests = [json.loads(line) for log in arguments.logs for line in log.read_text().splitlines()]
    print(json.dumps(figures_of([request for request in requests if first_s <= request["sent_ms"] / 1000 < last_s])))


if __name__ == "__main__":
    main()
