"""Waits until a dataset that is being loaded has a ready timestep and all its regions, and prints how it gets on."""

from __future__ import annotations

import argparse
import json
import subprocess
import time

PAUSE_S = 3


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("dataset")
    parser.add_argument("seconds", type=float, help="after which it gives up")
    parser.add_argument("status", nargs=argparse.REMAINDER, help="the command `dlvr status`, with its options")
    arguments = parser.parse_args()
    began = time.monotonic()
    while (waited := time.monotonic() - began) < arguments.seconds:
        answer = subprocess.run([*arguments.status, "--json"], stdout=subprocess.PIPE, check=False).stdout
        status = json.loads(answer or "{}")
        if dataset := status.get("datasets_by_name", {}).get(arguments.dataset):
            made, wanted = dataset["coarse_copies"], dataset["coarse_copies_wanted"]
            print(f"{waited:.0f} s: {status['blocks']} blocks, {made} of {wanted} regions", flush=True)
            if dataset["ready_timesteps"] and 0 < wanted <= made:
                return 0
        time.sleep(PAUSE_S)
    return 1


if __name__ == "__main__":
    raise SystemExit(main())
