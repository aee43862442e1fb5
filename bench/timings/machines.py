"""What the kernel says of a whole machine, once a second."""

from __future__ import annotations

import contextlib
import os
import subprocess
import sys
import time
from collections import Counter
from pathlib import Path

from .lines import make_line

SECTOR_BYTES = 512
TICKS_PER_S = os.sysconf("SC_CLK_TCK")


def totals(device: str, disk: str) -> Counter[str]:
    """Milliseconds and kilobytes since the machine started."""
    ticks = [1000 * int(word) // TICKS_PER_S for word in Path("/proc/stat").read_text().split()[1:9]]
    user, nice, system, idle, disk_wait, interrupts, soft_interrupts, stolen = ticks
    sectors = [int(word) * SECTOR_BYTES // 1000 for word in Path("/sys/block", disk, "stat").read_text().split()]
    traffic = Path("/sys/class/net", device, "statistics")
    return Counter(
        user=user + nice,
        kernel=system + interrupts + soft_interrupts,
        disk_wait=disk_wait,
        stolen=stolen,
        idle=idle,
        read=sectors[2],
        written=sectors[6],
        sent=int((traffic / "tx_bytes").read_text()) // 1000,
        received=int((traffic / "rx_bytes").read_text()) // 1000,
    )


def drop_from_page_cache(folder: Path) -> None:
    for parent, _, names in os.walk(folder):
        for name in names:
            with contextlib.suppress(FileNotFoundError), Path(parent, name).open("rb", buffering=0) as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def run_timed(node: str, phase: str, command: list[str]) -> int:
    began = time.time()
    status = subprocess.run(command, stdout=sys.stderr, check=False).returncode
    took, used = time.time() - began, os.times()
    cpu = used.children_user + used.children_system
    print(make_line(time.time(), phase, took=f"{took:.1f}", cpu=f"{cpu:.1f}", status=status).text(node))
    return status


def watch(node: str, device: str, disk: str, cold: Path | None) -> None:
    before = totals(device, disk)
    while True:
        time.sleep(1)
        if cold:
            drop_from_page_cache(cold)
        now = totals(device, disk)
        print(make_line(time.time(), "machine", **{key: now[key] - before[key] for key in now}).text(node), flush=True)
        before = now
