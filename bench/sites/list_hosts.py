"""Prints a `hosts.txt` for the target's fleet: a gateway at each site, and holders slowed 1 to 10 times.

It reads a line for each machine: its host, its site, and `gateway` or `holder`. The first five gateways' machines
also keep the catalog.
"""

from __future__ import annotations

import random
import sys

CATALOG_MEMBERS, MOST_SLOWDOWN = 5, 10


def slowdowns(count: int, least: float, most: float) -> list[float]:
    """Evenly spread on a logarithmic scale, in an order that is always the same."""
    ranks = random.Random(1).sample(range(count), count)
    return [least * (most / least) ** ((rank + 0.5) / count) for rank in ranks]


def main() -> None:
    machines = [line.split() for line in sys.stdin]
    gateways = [(host, site) for host, site, role in machines if role == "gateway"]
    holders = [(host, site) for host, site, role in machines if role == "holder"]
    for n, (host, site) in enumerate(gateways):
        print(host, site, f"gateway=gw{n}" + (",catalog" if n < CATALOG_MEMBERS else ""))
    for n, ((host, site), slowdown) in enumerate(zip(holders, slowdowns(len(holders), 1, MOST_SLOWDOWN), strict=True)):
        print(host, site, f"holder=h{n} injected.slowdown={slowdown:.3f} holder.cache_mb=25")


if __name__ == "__main__":
    main()
