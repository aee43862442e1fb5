"""Changes to a running site that keep its data: moving a member, and making new keys."""

from __future__ import annotations

import os
import re
import shutil
import subprocess
from pathlib import Path

import pytest
import tomllib

from harness import wait_for
from test_deploy import Site, site

__all__ = ["site"]


def test_a_member_moves_back_to_a_machine_that_still_has_its_old_disk(site: Site) -> None:
    def install(verb: str, members: list[int]) -> None:
        site.hosts.write_text("".join(site.line(n, "catalog") for n in members) + site.line(9, "gateway"))
        site.keys(verb, "--hosts", site.hosts)
        for number in members:
            site.install(site.host(number))
        for number in members:
            wait_for(lambda number=number: votes(number), f"machine {number} to vote")

    def process_on(number: int) -> subprocess.Popen[bytes]:
        return site.running[site.folder / site.host(number) / "etc/dlvr/catalog/node.toml"]

    def votes(number: int) -> bool:
        keys = site.secrets / "machines" / site.host(number) / "catalog/keys"
        access = f"--cacert={keys}/catalog-ca.pem", f"--cert={keys}/catalog.pem", f"--key={keys}/catalog.key"
        read = "etcdctl", f"--endpoints=https://{site.host(number)}:7420", *access, "get", "x"
        is_etcd = Path(f"/proc/{process_on(number).pid}/comm").read_text() == "etcd\n"
        return is_etcd and subprocess.run(read, capture_output=True, check=False).returncode == 0

    install("init", [0, 1, 2])
    for old, new in (0, 3), (3, 0):
        process_on(old).kill()
        process_on(old).wait()
        install("renew", [new, 1, 2])
    assert list(site.folder.glob("data/catalog0/set-aside/*/member"))


def test_new_keys_drop_no_setting(site: Site) -> None:
    host, old = site.host(0), site.secrets
    members = [f"{site.host(n)} g{n} catalog data_dir={site.folder}/data/catalog{n}\n" for n in range(3)]
    others = [f"{host} g0 holder status_listen=\n", site.line(9, "gateway")]
    site.hosts.write_text("".join(members + others))
    site.keys("init", "--hosts", site.hosts, "--set", f"data_dir={site.folder}/data", "--set", "holder.disk_mb=77")
    site.install(host)
    installed = site.folder / host / "etc/dlvr"

    def files(pattern: str) -> dict[Path, bytes]:
        return {file: file.read_bytes() for file in installed.rglob(pattern)}

    configs, keys = files("*.toml"), files("*.key")
    site.secrets = site.folder / "without-the-settings"
    site.keys("init", "--hosts", site.hosts)
    with pytest.raises(subprocess.CalledProcessError):
        site.install(host)
    assert (files("*.toml"), files("*.key")) == (configs, keys)

    site.secrets = site.folder / "with-the-settings"
    site.secrets.mkdir()
    shutil.copy(old / "shared.toml", site.secrets)
    site.hosts.write_text("".join(members[::-1] + others))
    site.keys("init", "--hosts", site.hosts)
    holder = installed / "holder/node.toml"
    holder.write_text('revoked = [\n  "stolen"\n]\n' + holder.read_text())
    site.install(host)
    assert files("*.toml") == configs and not set(files("*.key").values()) & set(keys.values())


@pytest.mark.parametrize(
    ("line", "is_understood"),
    [
        ('data_dir = "{}"  # The big disk.', True),
        ("  data_dir='{}'", True),
        ("data_dir = '../../../../data/holder0'", False),
        ("\"data_dir\" = '''{}'''", False),
    ],
)
def test_installing_leaves_no_data_behind_a_line_that_was_edited_by_hand(
    site: Site, monkeypatch: pytest.MonkeyPatch, line: str, is_understood: bool
) -> None:
    host, old = site.host(0), site.folder / "data/holder0"
    lines = site.line(0, "holder") + site.line(1, "catalog") + site.line(2, "gateway")
    monkeypatch.setattr(site, "start", lambda _config: None)
    site.hosts.write_text(lines)
    site.keys("init", "--hosts", site.hosts)
    site.install(host)
    (old / "identity").touch()
    config = site.folder / host / "etc/dlvr/holder/node.toml"
    config.write_text(edited := re.sub(r"(?m)^data_dir = .*", line.format(old), config.read_text()))
    assert (config.parent / tomllib.loads(edited)["data_dir"]).samefile(old)

    site.hosts.write_text(lines.replace(str(old), str(site.folder / "data/elsewhere")))
    site.keys("renew", "--hosts", site.hosts)
    with pytest.raises(subprocess.CalledProcessError):
        site.install(host)
    assert config.read_text() == edited
    if is_understood:
        site.hosts.write_text(lines)
        site.keys("renew", "--hosts", site.hosts)
        site.install(host)


def test_new_keys_drop_no_setting_that_was_added_by_hand(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(site, "start", lambda _config: None)
    site.hosts.write_text(site.line(0, "holder") + site.line(1, "catalog") + site.line(2, "gateway"))
    site.keys("init", "--hosts", site.hosts)
    site.install(site.host(0))
    config = site.folder / site.host(0) / "etc/dlvr/holder/node.toml"
    config.write_text("log_level='debug'\n" + config.read_text())
    site.secrets = site.folder / "another"
    site.keys("init", "--hosts", site.hosts)
    with pytest.raises(subprocess.CalledProcessError):
        site.install(site.host(0))


def test_new_keys_let_a_gateway_in_whose_name_the_old_site_had_revoked(site: Site) -> None:
    site.hosts.write_text(site.line(0, "holder=h0") + site.line(1, "catalog") + site.line(2, "gateway=gw0"))
    site.keys("init", "--hosts", site.hosts)
    shared = site.secrets / "shared.toml"
    shared.write_text('revoked = ["gw0", "h0", "gone"]\n' + shared.read_text())
    old, site.secrets = site.secrets, site.folder / "another"
    site.secrets.mkdir()
    shutil.copy(old / "shared.toml", site.secrets)
    site.keys("init", "--hosts", site.hosts)
    holder = site.secrets / "machines" / site.host(0) / "holder/node.toml"
    assert tomllib.loads(holder.read_text())["revoked"] == ["h0", "gone"]


def test_installing_leaves_no_data_behind(site: Site) -> None:
    host, old, new = site.host(0), site.folder / "data/holder0", site.folder / "data/elsewhere"
    lines = site.line(0, "holder") + site.line(1, "catalog") + site.line(2, "gateway")
    site.hosts.write_text(lines)
    site.keys("init", "--hosts", site.hosts)
    site.install(host)
    wait_for((old / "identity").exists, "the holder to start")
    site.hosts.write_text(lines.replace(str(old), str(new)))
    site.keys("renew", "--hosts", site.hosts)
    with pytest.raises(subprocess.CalledProcessError):
        site.install(host)
    old.rename(new)
    assert "systemctl restart dlvr@holder" in site.install(host)


@pytest.mark.parametrize(
    ("v4", "v6", "interface"),
    [
        ("", "2001:db8::1", "[::]"),
        ("127.0.1.1", "2001:db8::1", "[::]"),
        ("127.0.1.1", "::ffff:127.0.1.1", "0.0.0.0"),
        ("192.0.2.1", "2001:db8::1", "0.0.0.0"),
        ("", "", "0.0.0.0"),
    ],
)
def test_a_name_that_has_only_an_ipv6_address_is_listened_on(
    site: Site, monkeypatch: pytest.MonkeyPatch, v4: str, v6: str, interface: str
) -> None:
    """No node starts, and a stand-in answers for the resolver."""
    site.hosts.write_text("a.example.org g0 gateway,catalog,holder\n")
    site.keys("init", "--hosts", site.hosts)
    (getent := site.folder / "tools/getent").parent.mkdir()
    getent.write_text(
        f'#!/bin/sh\nahostsv4={v4} ahostsv6={v6}\n[ "$2" = a.example.org ] && eval "echo \\$$1" | grep .\n'
    )
    getent.chmod(0o700)
    monkeypatch.setattr(site, "start", lambda _config: None)
    site.install("a.example.org")
    configs = [
        tomllib.loads(file.read_text()) for file in sorted(site.folder.glob("a.example.org/etc/dlvr/*/node.toml"))
    ]
    addresses = [config["listen"] for config in configs] + [configs[1]["gateway"]["http_listen"]]
    assert addresses == [f"{interface}:{port}" for port in (7420, 7410, 7400, 7443)]


@pytest.mark.parametrize(("role", "mark"), [("holder", "identity"), ("gateway", "seen-1"), ("catalog", "etcd/member")])
def test_a_folder_with_other_files_does_not_pass_for_a_nodes_data(site: Site, role: str, mark: str) -> None:
    roles = ["holder", "gateway", "catalog"]
    number, lines = roles.index(role), "".join(site.line(n, name) for n, name in enumerate(roles))
    host, old, copy = site.host(number), site.folder / f"data/{role}{number}", site.folder / "copy"
    site.hosts.write_text(lines)
    site.keys("init", "--hosts", site.hosts)
    for n in range(len(roles)):
        site.install(site.host(n))
    wait_for((old / mark).exists, "the node's data")
    for process in site.running.values():
        process.kill()
        process.wait()

    def install_with(data_dir: Path) -> None:
        site.hosts.write_text(lines.replace(str(old), str(data_dir)))
        site.keys("renew", "--hosts", site.hosts)
        site.install(host)

    with pytest.raises(subprocess.CalledProcessError):
        install_with(old.parent)
    shutil.copytree(old, copy)
    for file in copy.rglob("*"):
        os.utime(file, (0, 0))
    with pytest.raises(subprocess.CalledProcessError):
        install_with(copy)
    for file in old.rglob("*"):
        os.utime(file, (0, 0))
    install_with(copy)
