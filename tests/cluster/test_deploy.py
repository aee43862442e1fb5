"""The steps of docs/operating/deploying.md, with a loopback address standing in for each machine."""

from __future__ import annotations

import contextlib
import os
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import tomllib

from harness import DLVR, dlvr, manifest_of, wait_for


class Site:
    def __init__(self, folder: Path, stack: contextlib.ExitStack) -> None:
        self.folder, self._stack = folder, stack
        self._network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self.secrets, self.hosts = folder / "site", folder / "hosts.txt"
        self.untrusting = "--url", f"https://{self.host(0)}:7443", "--token-file", self.secrets / "admin-token"
        self.access = *self.untrusting, "--ca-file", self.secrets / "cluster-ca.pem"
        self.running: dict[Path, subprocess.Popen[bytes]] = {}

    def host(self, number: int) -> str:
        return f"{self._network}.{number + 1}"

    def keys(self, verb: str, *options: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        return dlvr("keys", verb, "--site", self.secrets, *options, check=check)

    def line(self, number: int, role: str) -> str:
        return f"{self.host(number)} g{number} {role} data_dir={self.folder}/data/{role}{number} status_listen=\n"

    def config(self, number: int, role: str) -> Path:
        """Once it is installed."""
        return self.folder / self.host(number) / "etc/dlvr" / role / "node.toml"

    def ask(self, number: int, *arguments: str) -> subprocess.CompletedProcess[str]:
        """Calls that machine's catalog member."""
        keys = self.config(number, "catalog").with_name("keys")
        access = f"--cacert={keys}/catalog-ca.pem", f"--cert={keys}/catalog.pem", f"--key={keys}/catalog.key"
        command = "etcdctl", f"--endpoints=https://{self.host(number)}:7420", *access, "--write-out=json", *arguments
        return subprocess.run(command, capture_output=True, text=True, check=False)

    def stop(self, config: Path) -> None:
        if process := self.running.get(config):
            process.kill()
            process.wait()

    def start(self, config: Path) -> None:
        self.stop(config)
        role = tomllib.loads(config.read_text())["role"]
        self.running[config] = self._stack.enter_context(subprocess.Popen([DLVR, role, "--config", config]))
        self._stack.callback(self.running[config].kill)

    def install(self, host: str) -> list[str]:
        """Runs a machine's script, with stand-ins for the system's tools. Gives the calls that those got."""
        tools, root = self.folder / "tools", self.folder / host
        tools.mkdir(exist_ok=True)
        for tool in "apt-get", "chown", "dpkg", "systemctl":
            (tools / tool).write_text(f'#!/bin/sh\necho {tool} "$@"\n[ {tool} != dpkg ]\n')
            (tools / tool).chmod(0o700)
        environment = {"PATH": f"{tools}:{os.environ['PATH']}", "DESTDIR": str(root)}
        calls = subprocess.check_output([self.secrets / "machines" / host / "install"], env=environment, text=True)
        for call in calls.splitlines():
            if call.startswith("systemctl restart"):
                self.start(root / "etc/dlvr" / call.partition("@")[2] / "node.toml")
        return calls.splitlines()

    def load(self) -> None:
        synth = "synth", *self.access, "--dataset", "nova", "--shape", 32
        wait_for(lambda: dlvr(*synth, check=False).returncode == 0, "ingest")

    def draws(self) -> bool:
        request, frame = self.folder / "request.json", self.folder / "frame.png"
        request.write_text('{"dataset": "nova", "width": 64, "height": 64, "limit_ms": 20000}')
        assert dlvr("render", *self.untrusting, request, "-o", frame, check=False).returncode != 0
        done = dlvr("render", *self.access, request, "-o", frame, check=False)
        return done.returncode == 0 and min(manifest_of(frame.read_bytes())["blocks"]["level"]) >= 0


@pytest.fixture
def site(tmp_path: Path) -> Iterator[Site]:
    with contextlib.ExitStack() as stack:
        yield Site(tmp_path, stack)


def test_a_list_of_hosts_makes_a_cluster_that_can_grow_and_be_renewed(site: Site) -> None:
    lines = [site.line(0, "gateway"), *(site.line(n, role) for n in range(3) for role in ("catalog", "holder"))]
    site.hosts.write_text("".join(lines))
    (package := site.folder / "any.deb").write_text("a package")
    site.keys("init", "--hosts", site.hosts, "--package", package)
    for number in range(3):
        calls = site.install(site.host(number))
        assert {"apt-get install -y --no-install-recommends ./dlvr.deb", "systemctl disable --now etcd"} <= set(calls)
        unit = site.folder / site.host(number) / "etc/systemd/system/dlvr@holder.service.d/dlvr-mounts.conf"
        assert f'RequiresMountsFor="{site.folder}/data/holder{number}"' in unit.read_text()
        assert f'[Service]\nReadWritePaths="{site.folder}/data/holder{number}"' in unit.read_text()
        assert f"chown dlvr: {site.folder}/data/holder{number}" in calls
    site.load()
    assert site.draws()

    certificate = site.folder / site.host(0) / "etc/dlvr/gateway/keys/cluster.pem"
    old = certificate.read_text()
    site.hosts.write_text("".join([*lines, site.line(3, "holder=extra")]))
    site.keys("renew", "--hosts", site.hosts)
    assert not any("apt-get" in call for call in site.install(site.host(3)))
    site.install(site.host(0))  # The other two machines keep their old certificates.
    assert certificate.read_text() != old
    wait_for(site.draws, "a frame")
    wait_for(lambda: "4 up" in dlvr("status", *site.access).stdout, "the new holder")


def test_installing_replaces_no_admin_token_that_was_changed_by_hand(site: Site) -> None:
    site.hosts.write_text("".join([site.line(0, "gateway"), site.line(1, "catalog"), site.line(2, "holder")]))
    site.keys("init", "--hosts", site.hosts)
    site.install(site.host(0))
    installed = site.folder / site.host(0) / "etc/dlvr/gateway/keys/admin-token"
    installed.write_text("instead-of-the-stolen-one\n")
    site.keys("renew", "--hosts", site.hosts)
    with pytest.raises(subprocess.CalledProcessError):
        site.install(site.host(0))
    assert installed.read_text() == "instead-of-the-stolen-one\n"

    for token in "instead-of-the-stolen-one", "the-next":
        (site.secrets / "admin-token").write_text(token)
        site.keys("renew", "--hosts", site.hosts)
        site.install(site.host(0))
        assert installed.read_text() == token


def test_members_keep_their_names_in_any_order_of_the_list(site: Site) -> None:
    def names_after(verb: str, hosts: str) -> dict[str, str]:
        site.hosts.write_text("".join(f"{host}.org {host} catalog,gateway\n" for host in hosts))
        site.keys(verb, "--hosts", site.hosts)
        files = {host: site.secrets / f"machines/{host}.org/catalog/node.toml" for host in hosts}
        configs = {host: tomllib.loads(file.read_text()) for host, file in files.items()}
        for host, config in configs.items():
            assert f"{config['name']}={host}.org:7421" in config["catalog"]["peers"]
        return {host: config["name"] for host, config in configs.items()}

    names = names_after("init", "abcde")
    assert names_after("renew", "edcba") == names
    names["x"] = names.pop("b")
    assert names_after("renew", "acdex") == names


def test_installing_starts_no_role_that_has_been_taken_off_the_line(site: Site) -> None:
    site.hosts.write_text("".join([site.line(0, "gateway"), site.line(0, "catalog")]))
    site.keys("init", "--hosts", site.hosts)
    stale = site.secrets / "machines" / site.host(0) / "catalog"
    kept = stale.rename(site.folder / "kept")
    site.hosts.write_text("".join([site.line(0, "gateway"), site.line(1, "catalog")]))
    site.keys("renew", "--hosts", site.hosts)
    kept.rename(stale)  # As rsync leaves it.
    assert [call for call in site.install(site.host(0)) if "restart" in call] == ["systemctl restart dlvr@gateway"]


def test_nodes_can_be_issued_one_at_a_time(site: Site) -> None:
    def issue(role: str, name: str, number: int, *, check: bool = True) -> subprocess.CompletedProcess[str]:
        host = () if name in ("h2", "gw9") else ("--host", site.host(number))  # Such a holder opens no port.
        identity = "--role", role, "--name", name, "--group", f"g{number}", *host
        local = "--set", f"data_dir={site.folder / 'data' / name}", "--set", "status_listen="
        return site.keys("issue", *identity, *local, "-o", site.folder / "out", check=check)

    site.keys("init", "--catalog", site.host(0), "--gateways", site.host(0))
    key = (site.secrets / "cluster-ca.key").read_text()
    assert site.keys("init", "--catalog", "a", "--gateways", "b", check=False).returncode != 0
    assert (site.secrets / "cluster-ca.key").read_text() == key
    assert "name" in issue("holder", "../h1", 0, check=False).stderr
    assert "--host" in issue("gateway", "gw9", 0, check=False).stderr
    assert "catalog.peers" in issue("catalog", "cat9", 0, check=False).stderr
    for role, name, number in (
        ("gateway", "gw0", 0),
        ("catalog", "cat0", 0),
        *(("holder", f"h{n}", n) for n in range(3)),
    ):
        issue(role, name, number)
        site.start((site.folder / "out").rename(site.folder / name) / "node.toml")
    assert "listen" not in tomllib.loads((site.folder / "h2/node.toml").read_text())
    site.load()
    assert site.draws()


def test_a_shared_setting_reaches_every_node_or_is_refused(site: Site) -> None:
    site.hosts.write_text("a.org oslo holder,gateway,catalog\n")
    assert "cannot be shared" in site.keys("init", "--hosts", site.hosts, "--set", "listen=a:1", check=False).stderr
    site.keys("init", "--hosts", site.hosts, "--set", 'revoked=["gw9"]', "--set", "data_dir=/srv/big")
    for role in "holder", "gateway", "catalog":
        config = tomllib.loads((site.secrets / "machines/a.org" / role / "node.toml").read_text())
        assert (config["revoked"], config["data_dir"]) == (["gw9"], f"/srv/big/{role}")


def test_a_list_as_an_editor_saves_it_gives_each_machine_only_its_own_secrets(site: Site) -> None:
    lines = ["# host group roles", "", *(f"c{n}.example.org\ts{n} gateway,catalog # fast" for n in range(5))]
    lines += [f"h{n}.example.org s{n % 6} holder holder.cache_mb={n + 1}" for n in range(95)]
    site.hosts.write_text("\r\n".join(lines), encoding="utf-8-sig")
    assert "105 nodes on 100 machines" in site.keys("init", "--hosts", site.hosts, "--set", "orphan_age_s=7").stdout
    machine = site.secrets / "machines/h17.example.org"
    files = {file.name for file in machine.rglob("*") if file.is_file()}
    assert files == {"install", "node.toml", "cluster-ca.pem", "cluster.pem", "cluster.key"}
    config = tomllib.loads((machine / "holder/node.toml").read_text())
    assert (config["name"], config["group"], config["advertise"]) == ("h17", "s5", "h17.example.org:7400")
    assert (config["holder"]["cache_mb"], len(config["holder"]["gateways"])) == (18, 5)
    assert config["policy"] == {"orphan_age_s": 7}

    site.hosts.write_text("\n".join(lines[:2] + lines[3:]))
    assert "5 members" in site.keys("renew", "--hosts", site.hosts, check=False).stderr
    assert machine.exists()


@pytest.mark.parametrize(
    ("line", "named"),
    [
        ("b.org oslo", "a host, a group and roles"),
        ("b.org oslo holdr", "'holdr' is no role"),
        ("../b oslo holder=b", "host"),
        ("a.org oslo holder", "a.org is a holder already"),
        ("a.com oslo holder", "holder=NAME"),
        ("b.org oslo holder cache=1", "cache"),
        ("b.org oslo holder,gateway data_dir=/data", "its own data_dir"),
    ],
)
def test_a_mistake_in_the_list_is_named_and_makes_nothing(site: Site, line: str, named: str) -> None:
    site.hosts.write_text(f"a.org oslo holder,gateway,catalog\n{line}\n")
    done = site.keys("init", "--hosts", site.hosts, check=False)
    assert done.returncode == 2
    assert "line 2" in done.stderr
    assert named in done.stderr
    assert not site.secrets.exists()
