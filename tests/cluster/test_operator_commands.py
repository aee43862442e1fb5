"""The operator's commands claim no success that they have not had, and refuse no documented step."""

from __future__ import annotations

import os
import subprocess
from pathlib import Path

import pytest

from harness import DLVR, StartCluster, dlvr, pause_together, wait_for
from test_deploy import Site, site

__all__ = ["site"]

LABEL = b"density-of-the-run"
CHECKSUM_TAG = b"\xf9\xff\xff\xff\x00"


def test_a_backup_passes_over_damaged_members(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(holders=3)
    description = {"shape": [16] * 3, "block": 16, "timesteps": 1, "field": LABEL.decode()}
    assert cluster.call("PUT", "/v1/datasets/run", description).status < 300
    cluster.gateways[0].kill()  # Or it would find the damage first.
    databases = [member.dir / "etcd/member/snap/db" for member in cluster.catalog]
    wait_for(lambda: all(LABEL in file.read_bytes() for file in databases), "the record on each disk")
    content = databases[0].read_bytes()
    record = content[(start := content.index(LABEL)) : content.index(CHECKSUM_TAG, start) + 1]

    def flip(file: Path, offset: int) -> None:
        with file.open("r+b") as disk:
            content, at = disk.read(), -1
            while (at := content.find(record, at + 1)) >= 0:
                disk.seek(at + offset)
                disk.write(bytes([record[offset] ^ 1]))

    pause_together(cluster.catalog)
    flip(databases[0], 0)
    flip(databases[1], len(record) - 1)  # It then seems to have no checksum.
    for member in cluster.catalog:
        member.resume()
    (link := tmp_path / "latest").symlink_to("catalog.db")
    back_up = "backup", "--config", cluster.gateways[0].config_file
    wait_for(lambda: "is damaged" in dlvr(*back_up, link, check=False).stderr, "a back-up that meets the damage")
    good = (tmp_path / "catalog.db").read_bytes()
    assert link.is_symlink() and record in good

    pause_together(cluster.catalog)
    for file in databases:
        with file.open("r+b") as disk:
            disk.write(file.read_bytes().replace(LABEL, LABEL.upper()))
    for member in cluster.catalog:
        member.resume()
    assert dlvr(*back_up, link, check=False).returncode == 1
    assert link.read_bytes() == good
    assert dlvr(*back_up, tmp_path, check=False).returncode == 2


def test_commands_claim_no_false_success(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    for words in ["token", "create", "ada"], ["status"], ["status", "--json"]:
        with Path("/dev/full").open("w") as full:
            command = DLVR, *words, "--dir", cluster.dir
            done = subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, check=False)
        assert done.returncode == 1 and "No space left" in done.stderr
    done = cluster.run("keys revoke", cluster.catalog[1].id, check=False)
    assert done.returncode == 1 and "is a catalog member" in done.stderr


def test_an_admin_token_of_several_words_is_refused(site: Site) -> None:
    site.hosts.write_text(site.line(0, "catalog") + site.line(1, "gateway"))
    site.keys("init", "--hosts", site.hosts)
    (site.secrets / "admin-token").write_text("a long phrase\n")
    assert "must be one word" in site.keys("renew", "--hosts", site.hosts, check=False).stderr


def test_a_member_refuses_another_series_of_etcd(site: Site, monkeypatch: pytest.MonkeyPatch) -> None:
    site.hosts.write_text(site.line(0, "catalog") + site.line(1, "gateway"))
    site.keys("init", "--hosts", site.hosts)
    (etcd := site.folder / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.3.25\n")
    etcd.chmod(0o700)
    monkeypatch.setenv("PATH", str(site.folder), prepend=os.pathsep)
    done = dlvr("catalog", "--config", site.secrets / "machines" / site.host(0) / "catalog/node.toml", check=False)
    assert done.returncode == 1 and "needs etcd 3.4" in done.stderr
    assert not any((site.folder / "data/catalog0").iterdir())


def test_installing_takes_the_sites_own_changes_and_settings_that_are_defaults(
    site: Site, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(site, "start", lambda _config: None)
    site.hosts.write_text(site.line(0, "catalog") + site.line(0, "gateway"))
    site.keys("init", "--hosts", site.hosts, "--set", "log_level=debug")
    site.install(site.host(0))
    shared = site.secrets / "shared.toml"
    shared.write_text(shared.read_text().replace("log_level = 'debug'", ""))
    (site.secrets / "admin-token").write_text("another")
    assert "new authority" in site.keys("renew", "--hosts", site.hosts).stdout
    site.install(site.host(0))
    config = site.config(0, "gateway")
    assert "log_level" not in config.read_text()

    config.write_text("log_level = 'info'\n" + config.read_text())  # As a release with another default wrote it.
    site.secrets = site.folder / "another"
    site.keys("init", "--hosts", site.hosts)
    assert "systemctl restart dlvr@gateway" in site.install(site.host(0))


def test_a_renewal_removes_only_what_it_has_issued(site: Site) -> None:
    lines = site.line(0, "catalog") + site.line(1, "gateway") + site.line(2, "holder")
    site.hosts.write_text(lines + site.line(3, "holder") + site.line(4, "gateway"))
    site.keys("init", "--hosts", site.hosts)
    machines = [site.secrets / "machines" / site.host(number) for number in range(5)]
    (machines[3] / "data").mkdir()
    kept = machines[2] / "holder/node.limits", machines[3] / "data/identity"
    for file in kept:
        file.touch()
    site.hosts.write_text(lines)
    assert "3 nodes on 3 machines" in site.keys("renew", "--hosts", site.hosts).stdout
    assert all(file.exists() for file in kept)
    assert list(machines[3].iterdir()) == [machines[3] / "data"] and not machines[4].exists()
