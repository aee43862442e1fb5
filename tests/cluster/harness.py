"""Starts, faults and calls a real cluster, through `dlvr` and cluster.json alone."""

from __future__ import annotations

import contextlib
import http.client
import itertools
import json
import os
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import time
import zlib
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import tomllib

Json = dict[str, Any]
T = TypeVar("T")

DLVR = Path(os.environ.get("DLVR", Path(__file__).parents[2] / "build/bin/dlvr")).absolute()
# For asking for one view again and again, to make load. A later --set takes this back.
NO_SHARING = "--set", "gateway.recent_frames_mb=0"
_TINTS = itertools.count(1)


def dlvr(*arguments: object, check: bool = True, timeout_s: float = 600) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([DLVR, *map(str, arguments)], capture_output=True, text=True, timeout=timeout_s, check=False)
    assert not check or done.returncode == 0, f"dlvr {arguments} exited with {done.returncode}: {done.stderr}"
    return done


def wait_for(condition: Callable[[], T | None], what: str, timeout_s: float = 90, pause_s: float = 0.05) -> T:
    """Polls until `condition` gives something true, and returns that. A connection that fails counts as false."""
    give_up = time.monotonic() + timeout_s
    while True:
        with contextlib.suppress(OSError):
            if result := condition():
                return result
        assert time.monotonic() < give_up, f"gave up waiting for {what}"
        time.sleep(pause_s)


def afresh(view: Json) -> Json:
    """The same picture, as a view that no recent frame can stand in for. So the holders must draw it."""
    return view | {"background": [0, 0, next(_TINTS) * 1e-12]}


def manifest_of(png: bytes) -> Json:
    offset = 8
    while True:
        length, kind = struct.unpack_from(">I4s", png, offset)
        if kind == b"maNF":
            manifest: Json = json.loads(zlib.decompress(png[offset + 8 : offset + 8 + length]))
            return manifest
        offset += length + 12


def with_manifest(png: bytes, manifest: Json) -> bytes:
    start = png.index(b"maNF") - 4
    end = start + 12 + int.from_bytes(png[start : start + 4], "big")
    chunk = b"maNF" + zlib.compress(json.dumps(manifest).encode())
    return png[:start] + struct.pack(">I", len(chunk) - 4) + chunk + struct.pack(">I", zlib.crc32(chunk)) + png[end:]


@dataclass
class Answer:
    status: int
    body: bytes

    def json(self) -> Any:
        return json.loads(self.body)


def http_call(url: str, method: str, path: str, body: bytes | None = None, token: str = "") -> Answer:
    with contextlib.closing(http.client.HTTPConnection(url.removeprefix("http://"), timeout=120)) as connection:
        connection.request(method, path, body, {"Authorization": f"Bearer {token}"} if token else {})
        response = connection.getresponse()
        return Answer(response.status, response.read())


def start_time_of(pid: int) -> int | None:
    """In clock ticks, or None if the process has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return None
    state, threads, started = fields[0], int(fields[17]), int(fields[19])
    return started if state not in "ZX" or threads > 1 else None


class Node:
    """One entry of cluster.json."""

    def __init__(self, entry: Json, cluster_dir: Path) -> None:
        self.id: str = entry["id"]
        self.role: str = entry["role"]
        self.group: str = entry["group"]
        self.pid: int = entry["pid"]
        self.url: str = entry.get("url", "")
        self.status_url: str = entry.get("status_url", "")
        self.slowdown: float | None = entry.get("slowdown")
        self.command: list[str] = entry["command"]
        self.dir = Path(entry["dir"])
        self.config_file = Path(self.command[-1])
        self.log = cluster_dir / "logs" / f"{self.id}.log"
        self._snapshots = cluster_dir / "snapshots" / self.id
        self._child: subprocess.Popen[bytes] | None = None
        self._started = start_time_of(self.pid)  # Once it has ended, its id may go to another test's process.

    def __repr__(self) -> str:
        return self.id

    @property
    def config(self) -> Json:
        return tomllib.loads(self.config_file.read_text())

    @property
    def running(self) -> bool:
        if self._child:
            return self._child.poll() is None
        return self._started is not None and start_time_of(self.pid) == self._started

    def keep_first(self, key: str) -> None:
        """Cuts a list in its config file down to the first entry."""
        self.config_file.write_text(re.sub(rf"({key} = \[\s*[^,]+),[^\]]*\]", r"\1]", self.config_file.read_text()))

    def kill(self) -> None:
        if self.running:
            with contextlib.suppress(ProcessLookupError):  # It may just have ended.
                os.kill(self.pid, signal.SIGKILL)
        wait_for(lambda: not self.running, f"{self.id} to die")

    def pause(self) -> None:
        pause_together([self])

    def resume(self) -> None:
        os.kill(self.pid, signal.SIGCONT)

    def restart(self, environment: dict[str, str] | None = None) -> None:
        """Kills it first if it runs. Does not wait until it serves."""
        self.kill()
        with self.log.open("ab") as log:
            self._child = subprocess.Popen(
                self.command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,  # As in `dlvr up`. Linux shares cores out among sessions first.
                env={**os.environ, **(environment or {})},
            )
        self.pid = self._child.pid

    def wipe(self) -> None:
        """Kills it, and empties its folder."""
        self.kill()
        # A member's learner outlives it for a moment, and may still add or rename a file.
        wait_for(lambda: shutil.rmtree(self.dir) is None, f"{self.id}'s folder to go")
        self.dir.mkdir()

    def snapshot(self, label: str = "") -> None:
        """Copies its folder, for roll_back()."""
        shutil.rmtree(self._snapshots / f"image-{label}", ignore_errors=True)
        self.pause()
        try:
            shutil.copytree(self.dir, self._snapshots / f"image-{label}")
        finally:
            self.resume()

    def roll_back(self, label: str = "") -> None:
        """Kills it, and puts the snapshot in place of its folder."""
        self.wipe()
        shutil.copytree(self._snapshots / f"image-{label}", self.dir, dirs_exist_ok=True)

    def metrics(self) -> dict[str, float]:
        """By name, with any labels as they are written: 'dlvr_holders{state="live"}'."""
        lines = http_call(self.status_url, "GET", "/metrics").body.decode().splitlines()
        return {line.rpartition(" ")[0]: float(line.rpartition(" ")[2]) for line in lines if not line.startswith("#")}


def pause_together(nodes: list[Node]) -> None:
    """Returns once they have stopped. A process runs on while the thread that has its signal waits for the disk."""

    def have_stopped() -> bool:
        threads = (file for node in nodes for file in Path(f"/proc/{node.pid}/task").glob("*/stat"))
        return all(file.read_text().rpartition(")")[2].split()[0] in "TZX" for file in threads)

    for node in nodes:
        os.kill(node.pid, signal.SIGSTOP)
    wait_for(have_stopped, f"{nodes} to stop", pause_s=0.001)


def etcdctl(member: Node, *arguments: str, keys: list[Path] | None = None) -> subprocess.CompletedProcess[str]:
    """Calls one catalog member, with its own keys unless `keys` gives another certificate and key."""
    config = member.config
    own = Path(config["keys_dir"])
    certificate, key = keys or [own / "catalog.pem", own / "catalog.key"]
    access = f"--cacert={own / 'catalog-ca.pem'}", f"--cert={certificate}", f"--key={key}"
    command = "etcdctl", f"--endpoints=https://{config['listen']}", *access, "--command-timeout=2s", *arguments
    return subprocess.run(command, capture_output=True, text=True, check=False)


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.dir = folder
        self.token = ""
        self.nodes: list[Node] = []

    def up(self, *options: object) -> None:
        self.run("up", *options)
        description = json.loads((self.dir / "cluster.json").read_text())
        self.token = description["token"]
        self.nodes = [Node(entry, self.dir) for entry in description["nodes"]]

    def down(self) -> None:
        self.run("down")

    def back_up(self, file: Path) -> None:
        dlvr("backup", "--config", self.gateways[0].config_file, file)

    def restore(self, file: Path) -> None:
        """Kills every catalog member, and puts the back-up in place of its folder."""
        for member in self.catalog:
            member.wipe()
            dlvr("restore", "--config", member.config_file, file)

    def run(self, command: str, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        """Runs a command that takes --dir. `command` may be two words, such as "token add"."""
        return dlvr(*command.split(), "--dir", self.dir, *arguments, check=check)

    @property
    def holders(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "holder"]

    @property
    def gateways(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "gateway"]

    @property
    def catalog(self) -> list[Node]:
        return [node for node in self.nodes if node.role == "catalog"]

    def node(self, name: str) -> Node:
        return next(node for node in self.nodes if node.id == name)

    def fault(self, action: str, node: Node, *factor: float) -> None:
        """`action` is "slow", "cut" or "heal"."""
        self.run("fault", action, node.id, *factor)

    def call(
        self, method: str, path: str, body: bytes | Json | None = None, *, gateway: int = 0, token: str | None = None
    ) -> Answer:
        """A deletion that is refused for not saying what it means is repeated as the refusal advises."""
        data = json.dumps(body).encode() if isinstance(body, dict) else body
        answer = http_call(self.gateways[gateway].url, method, path, data, self.token if token is None else token)
        if answer.status == 400 and (pin := re.search(rb"add (\?\w+=\w+) for the present one", answer.body)):
            return self.call(method, path + pin[1].decode(), body, gateway=gateway, token=token)
        return answer

    def revoked(self, gateway: Node | None = None) -> list[str]:
        """The holders that the gateway has shut out, as at the end of their drains."""
        status = http_call((gateway or self.gateways[0]).url, "GET", "/v1/status", token=self.token)
        holders = status.json()["holders"] if status.status == 200 else []
        return sorted(holder["name"] for holder in holders if holder.get("revoked"))

    def list_holders(self) -> None:
        """Tells a catalog that was lost which holders there are, as `dlvr recover` does, but waits for no recovery."""
        gateway = next(number for number, node in enumerate(self.gateways) if node.running)
        holders = {"holders": [holder.id for holder in self.holders]}
        wait_for(lambda: self.call("POST", "/v1/recovery/holders", holders, gateway=gateway).status < 500, "the list")

    def wait_until_serving(self) -> None:
        """Waits until each running gateway is healthy, and sees exactly the running holders that are not revoked."""

        def serves(gateway: Node) -> bool:
            if http_call(gateway.status_url, "GET", "/healthz").status != 200:
                return False
            ready, running = gateway.metrics()["dlvr_holders_ready"], {node.id for node in self.holders if node.running}
            return ready == len(running) or ready == len(running.difference(self.revoked(gateway)))

        wait_for(lambda: all(serves(gateway) for gateway in self.gateways if gateway.running), "the gateways to serve")


@contextlib.contextmanager
def temporary_cluster(*options: object) -> Iterator[Cluster]:
    """For scripts. Tests have the fixtures of conftest.py, which keep the logs."""
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(Path(folder))
        cluster.up(*NO_SHARING, *options)
        try:
            yield cluster
        finally:
            cluster.down()


StartCluster = Callable[..., Cluster]
