#!/usr/bin/python3
"""Reads a workload's JSON, and prints it with a holder wiped every few seconds, so that repair hardly rests."""

from __future__ import annotations

import json
import random
import sys

EVERY_MS = 3000
AWAY_MS = 200


def main() -> None:
    workload = json.load(sys.stdin)
    touched = {fault["node"] for fault in workload["faults"]}
    untouched = [node for n in range(workload["cluster"]["holders"]) if (node := f"holder:{n}") not in touched]
    random.Random(workload["cluster"]["seed"]).shuffle(untouched)
    end_ms = max(request["at_ms"] for request in workload["requests"])
    for at_ms, node in zip(range(0, int(end_ms), EVERY_MS), untouched, strict=False):
        steps = (at_ms, "kill"), (at_ms, "wipe"), (at_ms + AWAY_MS, "restart")
        workload["faults"] += [{"at_ms": at, "do": action, "node": node} for at, action in steps]
    workload["faults"].sort(key=lambda fault: fault["at_ms"])
    json.dump(workload, sys.stdout)


if __name__ == "__main__":
    main()
