"""A stand-in for a separate machine: a network namespace, and a file system that can lose power."""

from __future__ import annotations

import fcntl
import os
import signal
import struct
import subprocess
from pathlib import Path

from wires import MTU, address_of

TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001
EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH = 0x8004587D, 2
FAKETIME = "/usr/$LIB/faketime/libfaketimeMT.so.1"


def run(*command: object) -> str:
    return subprocess.run([str(word) for word in command], check=True, stdout=subprocess.PIPE, text=True).stdout


class Machine:
    def __init__(self, root: Path, dlvr: Path, site: int, number: int, link_mbit: int) -> None:
        self.site = site
        self.address = address_of(site, number)
        self.folder = root / self.address
        self.disk = self.folder / "disk"
        self.nodes: dict[str, str] = {}  # Each role's node's name.
        self.clock_hours = 0  # How far ahead the clock is, for nodes that start from now on.
        self._dlvr = dlvr
        self._image = self.folder / "disk.img"
        self._running: dict[str, subprocess.Popen[bytes]] = {}
        self.disk.mkdir(parents=True)
        self.device = self._plug_in(link_mbit)
        self._fit_new_disk()

    def inside(self, *command: object) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self.address}", *map(str, command)]

    def start(self, role: str) -> None:
        clock = [f"LD_PRELOAD={FAKETIME}", f"FAKETIME={self.clock_hours:+}h", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
        clock += ["FAKETIME_FORCE_MONOTONIC_FIX=0"]
        command = [self._dlvr, role, "--config", self.folder / role / "node.toml"]
        with (self.folder / f"{role}.log").open("ab") as log:
            self._running[role] = subprocess.Popen(
                self.inside("env", *(clock if self.clock_hours else []), *command),
                stdout=log,
                stderr=log,
                start_new_session=True,
            )

    def boot(self) -> None:
        for role in self.nodes.keys() - self._running.keys():
            self.start(role)

    def halt(self) -> None:
        for process in self._running.values():
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        self._running.clear()

    def crashed(self) -> list[str]:
        return [self.nodes[role] for role, process in self._running.items() if process.poll() is not None]

    def cut_power(self) -> None:
        """From here on nothing more reaches the disk. Follow it with `recover_disk`."""
        folder = os.open(self.disk, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", NO_LOG_FLUSH))
        os.close(folder)

    def recover_disk(self) -> None:
        self.halt()
        run("umount", self.disk)
        run("mount", "-o", "loop", self._image, self.disk)

    def replace_disk(self) -> None:
        self.halt()
        run("umount", self.disk)
        self._image.unlink()
        self._fit_new_disk()

    def _fit_new_disk(self) -> None:
        run("mkfs.ext4", "-q", "-J", "size=4", self._image, "2G")
        run("mount", "-o", "loop", self._image, self.disk)

    def _plug_in(self, link_mbit: int) -> int:
        device = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH", b"wan", IFF_TUN_NO_PI))
        run("ip", "netns", "add", self.address)
        run("ip", "link", "set", "wan", "netns", self.address)
        for command in (
            "ip link set lo up",
            f"ip address add {self.address}/16 dev wan",
            f"ip link set wan mtu {MTU} txqueuelen 10000 up",
            f"tc qdisc add dev wan root tbf rate {link_mbit}mbit burst 256k latency 50ms",
        ):
            run(*self.inside(*command.split()))
        return device
