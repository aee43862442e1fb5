"""`dlvr join` and `dlvr leave`, with stand-ins for the user's systemd and cron."""

from __future__ import annotations

import contextlib
import fcntl
import os
import re
import signal
import socket
import struct
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness import DLVR, dlvr, start_time_of, wait_for
from test_deploy import Site, site

__all__ = ["site"]

OWN_LINE = "0 3 * * * my-backup # dlvr holder other\n"
CRONTAB = """[ "$1" != - ] || exec cat >"$HOME/table"
cat "$HOME/table" 2>/dev/null || { echo "no crontab for you" >&2; exit 1; }"""
# It runs the unit's command, and forgets it.
SYSTEMCTL = """echo "$@" >>"$HOME/calls"
[ "$2" = enable ] || exit 0
eval "setsid $(sed -n 's/^ExecStart=//p' "$HOME/.config/systemd/user/$4")" >/dev/null 2>&1 &"""


class Owner:
    def __init__(self, site: Site, home: Path) -> None:
        self.site, self.home, self.folder, self.data = site, home, home / "my keys", home / "big disk/dlvr"
        (home / "bin").mkdir(parents=True)
        self.has(loginctl="exit 1", systemctl="exit 1", crontab="exit 1")

    def has(self, **tools: str) -> None:
        for name, script in tools.items():
            (self.home / "bin" / name).write_text(f"#!/bin/sh\n{script}\n")
            (self.home / "bin" / name).chmod(0o700)

    def receive_keys(self, *settings: str) -> None:
        """Over those that are there. The config names the system's data_dir."""
        issued = self.site.folder / f"issued-{len(list(self.site.folder.glob('issued-*')))}"
        identity = "--role", "holder", "--name", "lent", "--group", "mine"
        self.site.keys("issue", *identity, "--set", "status_listen=", *settings, "-o", issued)
        subprocess.run(["cp", "-rT", issued, self.folder], check=True)

    def pid(self) -> int | None:
        with contextlib.suppress(FileNotFoundError), (self.folder / "node.pid").open() as file:
            asked = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)
            kind, *_, pid = struct.unpack("hhqqi4x", fcntl.fcntl(file, fcntl.F_GETLK, asked))
            return pid if kind != fcntl.F_UNLCK else None
        return None

    def crash(self) -> None:
        if pid := self.pid():
            os.kill(pid, signal.SIGKILL)
            wait_for(lambda: start_time_of(pid) is None, "the holder to die")

    def join(self, *options: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return dlvr("join", self.folder, *options, check=check)


@pytest.fixture
def owner(site: Site, monkeypatch: pytest.MonkeyPatch) -> Iterator[Owner]:
    owner = Owner(site, site.folder / "home")
    monkeypatch.setenv("HOME", str(owner.home))
    monkeypatch.delenv("XDG_CONFIG_HOME", raising=False)
    monkeypatch.setenv("PATH", str(owner.home / "bin"), prepend=os.pathsep)
    lines = site.line(0, "gateway"), site.line(0, "catalog"), site.line(1, "holder"), site.line(2, "holder")
    site.hosts.write_text("".join(lines))
    site.keys("init", "--hosts", site.hosts)
    owner.receive_keys()
    yield owner
    owner.crash()


def start_the_others(owner: Owner) -> list[Path]:
    """Gives the other two holders' configs. Nothing can be saved without a third."""
    configs = sorted(owner.site.secrets.glob("machines/*/*/node.toml"))
    for config in configs:
        owner.site.start(config)
    return [config for config in configs if config.parent.name == "holder"]


def test_cron_brings_a_holder_back_with_its_blocks(owner: Owner) -> None:
    others, table = start_the_others(owner), owner.home / "table"
    owner.has(crontab=CRONTAB)
    table.write_text(OWN_LINE)
    assert "cron starts it again" in owner.join("--data", owner.data).stdout
    owner.site.load()
    for config in others:
        owner.site.stop(config)

    first = owner.pid()
    owner.receive_keys()
    owner.join()
    assert owner.pid() not in (None, first)
    own, at_boot, regular = table.read_text().splitlines(keepends=True)
    command = at_boot.removeprefix("@reboot ")
    assert own == OWN_LINE and regular == "*/5 * * * * " + command

    owner.crash()
    subprocess.run(command, shell=True, check=True, cwd="/", env={})
    after_the_reboot = owner.pid()
    subprocess.run(command, shell=True, check=True, cwd="/", env={})
    assert owner.pid() == after_the_reboot is not None
    wait_for(owner.site.draws, "a frame from this holder alone")

    dlvr("leave", owner.folder)
    assert owner.pid() is None and table.read_text() == OWN_LINE and (owner.data / "identity").exists()


def test_systemd_gets_a_unit_for_this_machine_alone(owner: Owner) -> None:
    owner.has(loginctl='echo "$@" >>"$HOME/calls"', systemctl=SYSTEMCTL, crontab=CRONTAB)
    assert "systemd starts it again" in owner.join("--data", owner.data).stdout
    unit = owner.home / ".config/systemd/user/dlvr-lent.service"
    assert re.search(r"^ConditionHost=.*^Restart=always$.*^WantedBy=default.target$", unit.read_text(), re.M | re.S)
    assert owner.pid() and not (owner.home / "table").exists()
    dlvr("leave", owner.folder)
    assert owner.pid() is None and not unit.exists()
    assert (owner.home / "calls").read_text().splitlines() == [
        f"--no-ask-password enable-linger {os.getuid()}",
        "--user enable --now dlvr-lent.service",
        "--user disable --now dlvr-lent.service",
    ]


@pytest.mark.parametrize(("lingers", "starter"), [("yes", "systemd"), ("no", "cron")])
def test_root_decides_for_a_user_who_may_not_turn_lingering_on(owner: Owner, lingers: str, starter: str) -> None:
    owner.has(loginctl=f'[ "$1" = show-user ] && echo Linger={lingers}', systemctl=SYSTEMCTL, crontab=CRONTAB)
    assert f"{starter} starts it again" in owner.join("--data", owner.data).stdout


def test_a_crontab_that_cannot_be_read_is_not_replaced(owner: Owner) -> None:
    owner.has(crontab='[ "$1" != - ] || touch "$HOME/replaced"; echo "Input/output error" >&2; exit 1')
    assert "Nothing starts it again" in owner.join("--data", owner.data).stdout
    assert owner.pid() and not (owner.home / "replaced").exists()


def test_a_batch_job_serves_and_leaves_nothing_running(owner: Owner) -> None:
    start_the_others(owner)
    owner.has(crontab=CRONTAB)
    with subprocess.Popen([DLVR, "join", owner.folder, "--data", owner.data, "--foreground"]) as job:
        try:
            owner.site.load()
            second = owner.join("--data", owner.home / "second job", "--foreground", check=False)
            assert second.returncode == 1 and owner.pid() == job.pid
            assert "second job" not in (owner.folder / "node.limits").read_text()
            job.terminate()
            assert job.wait(60) == 0
        finally:
            job.kill()
    assert owner.pid() is None and not (owner.home / "table").exists()
    wait_for(lambda: "2 up" in dlvr("status", *owner.site.access).stdout, "the cluster to know")
    wait_for(owner.site.draws, "a frame without it")


def test_no_mistake_leaves_data_behind_or_a_holder_that_cannot_start(owner: Owner) -> None:
    owner.has(crontab=CRONTAB)
    assert "--data" in owner.join(check=False).stderr
    assert "not a holder's folder" in dlvr("join", owner.home, "--data", owner.data, check=False).stderr
    owner.join("--data", owner.data)
    wait_for((owner.data / "identity").exists, "its store")
    running = owner.pid()
    assert f"data is in {owner.data}" in owner.join("--data", owner.home / "other", check=False).stderr
    assert owner.pid() == running

    dlvr("leave", owner.folder)
    moved = owner.data.rename(owner.home / "other")
    assert str(moved) in owner.join("--data", moved).stdout

    with socket.create_server(("127.0.0.1", 0)) as taken:
        address = f"127.0.0.1:{taken.getsockname()[1]}"
        owner.receive_keys("--set", f"status_listen={address}")
        done = owner.join(check=False)
    assert done.returncode == 1 and "did not start" in done.stderr and address in done.stderr
    assert owner.pid() is None and (owner.home / "table").read_text() == ""

    quoted = owner.folder.rename(owner.home / "50%")
    assert "cannot be started after a reboot" in dlvr("join", quoted, check=False).stderr
