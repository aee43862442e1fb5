"""`dlvr join` and `dlvr leave` report only what they have seen, and touch only what is the holder's."""

from __future__ import annotations

import fcntl
import os
import shutil
import subprocess

import pytest

from harness import DLVR, dlvr, wait_for
from test_deploy import site
from test_lending_without_root import CRONTAB, SYSTEMCTL, Owner, owner, start_the_others

__all__ = ["owner", "site"]


def pause(owner: Owner) -> None:
    """So that a join need not wait for a cluster."""
    dlvr("pause", "--config", owner.folder / "node.toml")


@pytest.mark.parametrize("name", ["identity", "notes.txt"])
@pytest.mark.parametrize("options", [(), ("--foreground",), ("--no-autostart",)])
def test_a_folder_with_the_owners_files_is_refused(owner: Owner, name: str, options: tuple[str, ...]) -> None:
    (owner.data / "lost+found").mkdir(parents=True)
    (owner.data / name).write_text("mine")
    done = dlvr("join", owner.folder, "--data", owner.data, *options, check=False, timeout_s=60)
    assert done.returncode == 1 and "new or empty folder" in done.stderr
    assert (owner.data / name).read_text() == "mine" and len(list(owner.data.iterdir())) == 2
    (owner.data / name).unlink()
    pause(owner)
    assert "It is paused" in owner.join("--data", owner.data).stdout


def test_a_name_never_becomes_a_line_of_the_crontab(owner: Owner) -> None:
    owner.has(crontab=CRONTAB)
    config = owner.folder / "node.toml"
    config.write_text(config.read_text().replace("name = 'lent'", 'name = "lent\\n* * * * * true"'))
    assert "config key name" in owner.join("--data", owner.data, check=False).stderr
    assert not (owner.home / "table").exists()


@pytest.mark.parametrize("starter", ["systemd", "cron"])
def test_a_namesake_keeps_its_autostart(owner: Owner, starter: str) -> None:
    owner.has(loginctl=f"exit {int(starter == 'cron')}", systemctl=SYSTEMCTL, crontab=CRONTAB)
    pause(owner)
    namesake = shutil.copytree(owner.folder, owner.home / "other keys")

    def arranged() -> list[str]:
        return [file.read_text() for file in [*owner.home.glob(".config/systemd/user/*"), *owner.home.glob("table")]]

    owner.join("--data", owner.data)
    before, pid = arranged(), owner.pid()
    try:
        assert f"{starter} starts it again" in dlvr("join", namesake, "--data", owner.home / "other data").stdout
    finally:
        dlvr("leave", namesake)
    assert (arranged(), owner.pid()) == (before, pid)


@pytest.mark.parametrize(("starter", "tool"), [("systemd", "systemctl"), ("cron", "crontab")])
def test_leaving_fails_if_the_holder_would_be_started_again(owner: Owner, starter: str, tool: str) -> None:
    tools = {"loginctl": f"exit {int(starter == 'cron')}", "systemctl": SYSTEMCTL, "crontab": CRONTAB}
    owner.has(**tools)
    pause(owner)
    owner.join("--data", owner.data)
    owner.has(**{tool: "exit 1"})
    done = dlvr("leave", owner.folder, check=False)
    assert done.returncode == 1 and f"{starter} may start lent again" in done.stderr
    owner.has(**tools)
    dlvr("leave", owner.folder)
    assert owner.pid() is None


@pytest.mark.parametrize("starter", ["systemd", "cron"])
def test_only_the_user_who_joined_can_leave(owner: Owner, starter: str) -> None:
    owner.has(loginctl=f"exit {int(starter == 'cron')}", systemctl=SYSTEMCTL, crontab=CRONTAB)
    pause(owner)
    owner.join("--data", owner.data)
    mark = owner.folder / "node.autostart"
    mark.write_text(mark.read_text().replace(f" {os.getuid()} ", f" {os.getuid() + 1} "))
    done = dlvr("leave", owner.folder, check=False)
    assert done.returncode == 1 and f"{starter} may start lent again" in done.stderr and owner.pid()
    mark.unlink()
    dlvr("leave", owner.folder)
    assert owner.pid() is None


def test_a_holder_out_of_reach_is_neither_called_stopped_nor_moved(owner: Owner) -> None:
    owner.has(crontab=CRONTAB)
    pause(owner)
    owner.join("--data", owner.data)
    owner.crash()
    kept = [owner.home / "table", owner.folder / "node.limits"]
    before = [file.read_text() for file in kept]
    with (owner.folder / "node.pid").open("w") as file:
        # Like another container's or machine's lock, this kind has no process id.
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, bytes([fcntl.F_WRLCK]).ljust(32, b"\0"))
        for done in dlvr("leave", owner.folder, check=False), owner.join("--data", owner.home / "new", check=False):
            assert done.returncode == 1 and "another container" in done.stderr
    assert [file.read_text() for file in kept] == before


def test_leaving_works_without_the_file_of_limits(owner: Owner) -> None:
    owner.has(crontab=CRONTAB)
    pause(owner)
    owner.join("--data", owner.data)
    owner.crash()
    (owner.folder / "node.limits").unlink()
    dlvr("leave", owner.folder)
    assert (owner.home / "table").read_text() == ""


def test_a_holder_that_the_cluster_refuses_is_not_said_to_run(owner: Owner) -> None:
    owner.has(crontab=CRONTAB)
    start_the_others(owner)
    owner.join("--data", owner.data)
    owner.site.load()
    dlvr("leave", owner.folder)
    identity = "--role", "holder", "--name", "lent", "--group", "another", "--set", "status_listen="
    owner.site.keys("issue", *identity, "-o", regrouped := owner.home / "regrouped")
    shutil.copytree(regrouped, owner.folder, dirs_exist_ok=True)

    def is_refused() -> bool:
        """On a busy machine, the command can end before the holder has asked, and then says so."""
        done = owner.join(check=False)
        assert "cannot change its group" in done.stderr or "has not been seen to join" in done.stdout
        return done.returncode == 1

    wait_for(is_refused, "the refusal")
    assert owner.pid() is None and (owner.home / "table").read_text() == ""


def test_a_paused_job_exits_with_0_at_sigterm(owner: Owner) -> None:
    pause(owner)
    command = DLVR, "join", owner.folder, "--data", owner.data, "--foreground"
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as job:
        assert "paused" in job.stderr.readline()
        job.terminate()
        assert job.wait(60) == 0
