"""Runs one holder on its own machine, and makes it a straggler or kills it now and then.

It stands in for `dlvr bench --stragglers --churn`, which reaches only a local cluster. Each machine draws its own
troubles, so the shares hold on average. The holder needs `injected.fault_key`. SIGTERM stops both.
"""

from __future__ import annotations

import argparse
import contextlib
import random
import signal
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

import tomllib

TROUBLE_S = (3, 8)
STRAGGLER_FACTOR = 10


def slow_down(config: dict[str, Any], factor: float) -> None:
    headers = {"Authorization": "Bearer " + config["injected"]["fault_key"]}
    request = urllib.request.Request(f"http://{config['status_listen']}/fault", f"slow {factor}".encode(), headers)
    with contextlib.suppress(OSError):  # It may still be starting.
        urllib.request.urlopen(request, timeout=5).close()


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dlvr")
    parser.add_argument("config", type=Path)
    parser.add_argument("--slow", type=float, default=30 / 600, help="the share of the time that it is a straggler")
    parser.add_argument("--down", type=float, default=1 / 600, help="the share of the time that it is dead")
    parser.add_argument("--calm", action="store_true", help="make no trouble until SIGUSR1, as while data is loaded")
    arguments = parser.parse_args()
    config = tomllib.loads(arguments.config.read_text())
    dice = random.Random(config["name"])
    troubled = arguments.slow + arguments.down
    mean_well_s = sum(TROUBLE_S) / 2 * (1 - troubled) / troubled
    command = [arguments.dlvr, "holder", "--config", arguments.config]

    signal.signal(signal.SIGTERM, signal.default_int_handler)
    holder = subprocess.Popen(command)
    try:
        if arguments.calm:
            signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
            signal.sigwaitinfo([signal.SIGUSR1])
        while True:
            with contextlib.suppress(subprocess.TimeoutExpired):
                return holder.wait(dice.expovariate(1 / mean_well_s))
            if dice.random() < arguments.slow / troubled:
                slow_down(config, STRAGGLER_FACTOR)
                time.sleep(dice.uniform(*TROUBLE_S))
                slow_down(config, 1)
            else:
                holder.kill()
                holder.wait()
                time.sleep(dice.uniform(*TROUBLE_S))
                holder = subprocess.Popen(command)
    except KeyboardInterrupt:
        holder.terminate()
        return holder.wait()


if __name__ == "__main__":
    raise SystemExit(main())
