"""The folder of a cluster that `dlvr up` started."""

from __future__ import annotations

import json
import os
import socket
import struct
from pathlib import Path
from urllib.parse import urlsplit

from .errors import BadSetup
from .frame import Json

_FLOCK = struct.Struct("hhqqi4x")


def _is_unlocked(pid_file: Path) -> bool:
    """A node keeps its pid file locked while it runs. Taking the lock could keep one from starting."""
    try:
        with pid_file.open("rb") as file:
            import fcntl  # Windows has none, and no local clusters.

            lock = fcntl.fcntl(file, fcntl.F_GETLK, _FLOCK.pack(fcntl.F_WRLCK, os.SEEK_SET, 0, 0, 0))
    except OSError:
        return False
    return bool(_FLOCK.unpack(lock)[0] == fcntl.F_UNLCK)


def _is_listening(url: str) -> bool:
    parts = urlsplit(url)
    try:
        socket.create_connection((parts.hostname, parts.port or 0), timeout=1).close()
    except OSError:
        return False
    return True


def read_cluster(folder: Path) -> Json:
    """Its cluster.json. A copy of the folder has the same URLs and token, and must not act on the original."""
    cluster: Json = json.loads((folder / "cluster.json").read_text())
    gateways = {folder / "run" / f"{node['id']}.pid": node["url"] for node in cluster.get("nodes", []) if "url" in node}
    for url in gateways.values():
        # Twice, since one of its own may be starting or stopping.
        if all(all(map(_is_unlocked, gateways)) and _is_listening(url) for _ in range(2)):
            raise BadSetup(f"the cluster in {folder} is not running, and another one answers at {url}")
    return cluster
