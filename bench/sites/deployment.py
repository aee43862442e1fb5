"""Six sites, deployed by the steps of docs/operating/deploying.md. This process is the users' machine, at a seventh."""

from __future__ import annotations

import ctypes
import json
import os
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from list_hosts import slowdowns
from machine import Machine, run
from wires import Wires

SITES, HOLDERS_A_SITE, CATALOG_MEMBERS = 6, 3, 5
USERS_SITE = SITES
SLOWDOWNS = (3, 30)
DAMAGE = ("blocks_short", "blocks_unreadable")


class Deployment:
    def __init__(self, root: Path, dlvr: Path) -> None:
        self.root, self.dlvr, self.site = root, dlvr, root / "site"
        run("mount", "-t", "tmpfs", "none", "/run")
        self.gateways = [Machine(root, dlvr, site, 1, 1000) for site in range(SITES)]
        self.holders = [Machine(root, dlvr, site, 2 + n, 100) for site in range(SITES) for n in range(HOLDERS_A_SITE)]
        self.machines = self.gateways + self.holders
        users = Machine(root, dlvr, USERS_SITE, 1, 1000)
        self.wires = Wires({machine.address: machine.device for machine in (*self.machines, users)})
        if ctypes.CDLL(None).setns(os.open(f"/run/netns/{users.address}", os.O_RDONLY), 0) != 0:
            raise OSError("cannot enter the users' network namespace")
        self.access = [f"--url=https://{gateway.address}:7443" for gateway in self.gateways]
        self.access += [f"--token-file={self.site}/admin-token", f"--ca-file={self.site}/cluster-ca.pem"]

    def install(self) -> None:
        lines = [self.enlist(machine, "gateway", f"gw{n}") for n, machine in enumerate(self.gateways)]
        lines += [
            self.enlist(machine, "catalog", f"cat{n}") for n, machine in enumerate(self.gateways[:CATALOG_MEMBERS])
        ]
        for n, (machine, slowdown) in enumerate(
            zip(self.holders, slowdowns(len(self.holders), *SLOWDOWNS), strict=True)
        ):
            lines.append(self.enlist(machine, "holder", f"h{n}") + f" injected.slowdown={slowdown}")
        hosts = self.root / "hosts.txt"
        hosts.write_text("\n".join(lines))
        run(self.dlvr, "keys", "init", "--site", self.site, "--hosts", hosts, "--set=policy.repair_grace_s=20")
        for machine in self.machines:
            shutil.copytree(self.site / "machines" / machine.address, machine.folder, dirs_exist_ok=True)
        self.boot()

    @staticmethod
    def enlist(machine: Machine, role: str, name: str) -> str:
        """Gives the node's line in the list of hosts."""
        machine.nodes[role] = name
        named = role if role == "catalog" else f"{role}={name}"
        return f"{machine.address} s{machine.site} {named} data_dir={machine.disk / role}"

    def boot(self) -> None:
        for machine in self.machines:
            machine.boot()

    def halt(self) -> None:
        for machine in self.machines:
            machine.halt()

    def ask(self, command: str, *options: object) -> dict[str, Any]:
        """What a command prints as JSON, or nothing if it failed without a result."""
        words = [str(word) for word in (self.dlvr, command, *self.access, "--json", *options)]
        done = subprocess.run(words, capture_output=True, text=True, check=False)
        return dict(json.loads(done.stdout)) if done.stdout else {"error": done.stderr.strip()}

    def wait_until_whole(self, patience_s: float = 120) -> float:
        """Gives the seconds until every holder is up, the catalog serves, and every block has three copies."""
        began = time.monotonic()
        while time.monotonic() < began + patience_s:
            status = self.ask("status")
            up = sum(holder["state"] != "down" for holder in status.get("holders", []))
            if up == len(self.holders) and status["catalog_up"] and not any(map(status["repair"].get, DAMAGE)):
                return time.monotonic() - began
            time.sleep(1)
        raise TimeoutError(f"the cluster is not whole: {status | {'holders': up}}")
