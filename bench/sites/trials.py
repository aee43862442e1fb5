"""Strikes a six-site cluster with one fault after another, under load, and checks every answer.

As root:  unshare --net --mount /usr/bin/python3 bench/sites/trials.py build/bin/dlvr [TRIAL ...]
It needs iproute2, e2fsprogs and libfaketime, about four cores and 2 GB of disk. See docs/separate-machines.md.
"""

from __future__ import annotations

import argparse
import json
import signal
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from deployment import SITES, USERS_SITE, Deployment
from machine import Machine, run
from wires import Weather

from uploads import Uploads

RUN_S, LEAD_IN_S, FAULT_S = 30, 6, 15
VOLUME = ("--dataset=nova", "--shape=256", "--block=16")
TRAFFIC = ("--dataset=nova", "--synth=nova", "--users=18", "--rate=4", f"--seconds={RUN_S}")
CHECKS = ("--rtt-ms=80", "--pixels=512", "--check-pixels=128", "--threads=4")


def power_cycle(machines: list[Machine]) -> None:
    for machine in machines:
        machine.cut_power()
    with ThreadPoolExecutor(len(machines)) as pool:
        list(pool.map(Machine.recover_disk, machines))
    for machine in machines:
        machine.boot()


def cuts(origins: range | list[int], targets: range | list[int], both_ways: bool = True) -> Weather:
    pairs = {(origin, target) for origin in origins for target in targets}
    return Weather(cuts=frozenset(pairs | {pair[::-1] for pair in pairs if both_ways}))


@dataclass
class Faults:
    cluster: Deployment
    uploads: Uploads

    def weather(self, weather: Weather) -> None:
        self.cluster.wires.set_weather(weather)
        time.sleep(FAULT_S)
        self.cluster.wires.set_weather(Weather())

    def power_of_three(self) -> None:
        if self.uploads.put_one(0) != "200":
            raise RuntimeError("the block was not saved")
        names = self.uploads.holders_of(self.uploads.acknowledged[-1])
        power_cycle([machine for machine in self.cluster.holders if machine.nodes["holder"] in names])

    def stalling_disks(self) -> None:
        """Two holders' disks and a catalog member's take writes for 50 ms in each second."""
        disks = [machine.disk for machine in (*self.cluster.holders[::9], self.cluster.gateways[1])]
        for _ in range(FAULT_S):
            for option, seconds in (("--freeze", 0.95), ("--unfreeze", 0.05)):
                for disk in disks:
                    run("fsfreeze", option, disk)
                time.sleep(seconds)

    def clocks(self) -> None:
        """Restarts the holders one by one, up to six hours out, and then loads a volume. The clocks stay so."""
        for n, machine in enumerate(self.cluster.holders):
            machine.clock_hours = 3 * (n % 5 - 2)
            machine.halt()
            machine.boot()
            time.sleep(0.7)
        self.cluster.wait_until_whole()
        run(self.cluster.dlvr, "synth", *self.cluster.access, "--dataset=late", "--shape=128", "--block=16", "--wait=0")

    def replace(self, machine: Machine) -> None:
        machine.replace_disk()
        time.sleep(5)
        machine.boot()


@dataclass
class Trial:
    strike: Callable[[Faults], None]
    gateways_fail: bool = False  # Users lose their gateway, so streams may break.
    size: int = 384
    cut_off: tuple[int, ...] = ()  # Sites whose gateways lose their lease, and so must hang up on their users.

    def forgives(self, violation: dict[str, str], cluster: Deployment) -> bool:
        on_cut_off = any(f"//{cluster.gateways[site].address}:" in violation["detail"] for site in self.cut_off)
        return on_cut_off and violation["kind"] in ("stream.broke", "time.no_ending")


TRIALS = {
    "calm": Trial(lambda faults: None),
    "power-of-three": Trial(Faults.power_of_three),
    "power-everywhere": Trial(lambda faults: power_cycle(faults.cluster.machines), gateways_fail=True),
    "partition": Trial(lambda faults: faults.weather(cuts(range(2), range(2, SITES))), cut_off=(0, 1)),
    "one-way-out": Trial(lambda faults: faults.weather(cuts([0], range(1, SITES), both_ways=False)), cut_off=(0,)),
    "one-way-in": Trial(lambda faults: faults.weather(cuts(range(1, SITES), [1], both_ways=False)), cut_off=(1,)),
    "packet-loss": Trial(lambda faults: faults.weather(Weather(loss=0.01))),
    "stalling-disks": Trial(Faults.stalling_disks),
    "new-holder-disk": Trial(lambda faults: faults.replace(faults.cluster.holders[4])),
    "new-gateway-disk": Trial(lambda faults: faults.replace(faults.cluster.gateways[2]), gateways_fail=True),
    "site-lost": Trial(lambda faults: faults.weather(cuts([3], range(USERS_SITE + 1))), gateways_fail=True),
    "large-frames": Trial(lambda faults: None, size=1024),
    "large-frames-lossy": Trial(lambda faults: faults.weather(Weather(loss=0.01)), size=1024),
    "clocks": Trial(Faults.clocks),
}


def hold_trial(name: str, cluster: Deployment, uploads: Uploads) -> bool:
    """Prints one line of JSON, and tells whether every promise was kept."""
    trial, acknowledged_before = TRIALS[name], len(uploads.acknowledged)
    options = [f"--size={trial.size}", f"--log={cluster.root}/{name}.jsonl", f"--evidence={cluster.root}/{name}"]
    options += ["--gateways-may-fail"] if trial.gateways_fail else []
    with ThreadPoolExecutor() as pool:
        frames = pool.submit(cluster.ask, "bench", *TRAFFIC, *CHECKS, *options)
        answers = pool.submit(uploads.put_for, RUN_S)
        time.sleep(LEAD_IN_S)
        trial.strike(Faults(cluster, uploads))
    result = {"trial": name, "uploads": answers.result(), "whole_after_s": cluster.wait_until_whole()}
    unreadable = uploads.unreadable(uploads.acknowledged[acknowledged_before:])
    crashed = [node for machine in cluster.machines for node in machine.crashed()]
    print(json.dumps(result | frames.result() | {"unreadable": unreadable, "crashed": crashed}), flush=True)
    if "violations" not in frames.result():
        return False
    broken = [violation for violation in frames.result()["violations"] if not trial.forgives(violation, cluster)]
    # A request that never ended on one gateway counts as late unless another has answered it in time.
    return not (broken or frames.result()["outcomes"]["late"] or unreadable or crashed)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("dlvr", type=Path)
    parser.add_argument("trials", nargs="*", default=list(TRIALS), help=", ".join(TRIALS))
    arguments = parser.parse_args()
    if any(device["ifname"] != "lo" and "UP" in device["flags"] for device in json.loads(run("ip", "-j", "link"))):
        parser.error("run this under `unshare --net --mount`")
    cluster = Deployment(Path(tempfile.mkdtemp(prefix="dlvr-sites-")), arguments.dlvr.resolve())
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    try:
        cluster.install()
        cluster.wait_until_whole()
        print(json.dumps({"folder": str(cluster.root), "load": cluster.ask("synth", *VOLUME)}), flush=True)
        uploads = Uploads([gateway.address for gateway in cluster.gateways], cluster.site)
        kept = [hold_trial(name, cluster, uploads) for name in arguments.trials]
        unreadable = uploads.unreadable(uploads.acknowledged)
        print(json.dumps({"acknowledged": len(uploads.acknowledged), "unreadable": unreadable}))
        return 0 if all(kept) and not unreadable else 1
    finally:
        cluster.halt()
        for image in cluster.root.glob("*/disk.img"):
            image.unlink()


if __name__ == "__main__":
    raise SystemExit(main())
