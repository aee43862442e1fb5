"""A catalog goes through each etcd in build/etcd/, where scripts/unpack-etcd puts Debian 12's and 13's.

DLVR_ETCDS names another such folder. To run any other test on one of them, put it first on the PATH.
"""

from __future__ import annotations

import json
import os
import random
import ssl
import time
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path

import pytest

import test_catalog
import test_rejoining
import test_upgrade
from catalog_records import LOST, has_started, records
from harness import Cluster, Node, StartCluster, dlvr, etcdctl, wait_for
from test_catalog import first_answer, put, set_aside, voters, wait_for_five_voters
from test_catalog_chaos import Users, catalog_is_whole
from uploads import Noise, is_saved, meanwhile, status_of

FOLDER = Path(os.environ.get("DLVR_ETCDS", Path(__file__).parents[2] / "build/etcd"))
ETCDS = sorted(FOLDER.glob("3.*"), key=lambda folder: [int(part) for part in folder.name.split(".")])
Install = Callable[[Path], None]

pytestmark = pytest.mark.skipif(len(ETCDS) < 2, reason="scripts/unpack-etcd has not unpacked two versions")


@pytest.fixture
def install(monkeypatch: pytest.MonkeyPatch) -> Install:
    """Whatever is started afterwards finds the etcd in that folder."""
    path = os.environ["PATH"]
    return lambda folder: monkeypatch.setenv("PATH", f"{folder}:{path}")


def series_of(etcd: Path) -> str:
    return etcd.name.rpartition(".")[0]


def catalog_has_risen(cluster: Cluster, etcd: Path) -> bool:
    def versions(member: Node) -> object:
        keys = Path(member.config["keys_dir"])
        tls = ssl.create_default_context(cafile=keys / "catalog-ca.pem")
        tls.load_cert_chain(keys / "catalog.pem", keys / "catalog.key")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls))
        with opener.open(f"https://{member.config['listen']}/version", timeout=10) as answer:
            said = json.load(answer)
        return said["etcdserver"], said["etcdcluster"]

    return all(versions(member) == (etcd.name, series_of(etcd) + ".0") for member in cluster.catalog)


def refusal_of(member: Node) -> str:
    """Starts it, and checks that it has touched none of its files."""

    def files() -> dict[Path, tuple[int, int]]:
        return {path: (path.stat().st_ino, path.stat().st_ctime_ns) for path in member.dir.rglob("*")}

    member.kill()
    before = files()
    done = dlvr(*member.command[1:], check=False, timeout_s=90)
    assert done.returncode == 1 and files() == before, done.stderr
    return done.stderr


def test_an_upgrade_loses_nothing_though_members_are_killed_in_its_midst(
    start_cluster: StartCluster, install: Install
) -> None:
    install(ETCDS[0])
    cluster, chance = start_cluster(holders=3, gateways=2), random.Random(1)
    users, wiped = Users(cluster), cluster.catalog[1]
    kept, revoked = (cluster.run("token create", name).stdout.strip() for name in ("kept", "revoked"))
    cluster.run("token revoke", "revoked")

    def settle(noise: Noise) -> None:
        wait_for_five_voters(cluster)
        saved = len(users.saved[noise])
        wait_for(lambda: len(users.saved[noise]) > saved or saved == len(noise.blocks), "another upload")

    for etcd in ETCDS[1:]:
        noise = Noise(cluster, side=8, name=f"under-{etcd.name}")
        users.saved[noise] = set()
        paths = {member: {"PATH": os.environ["PATH"]} for member in cluster.catalog}
        install(etcd)
        with meanwhile(partial(users.upload, noise, 0)), meanwhile(users.read):
            for member in cluster.catalog:
                paths[member] = {"PATH": os.environ["PATH"]}
                if member is wiped:
                    member.wipe()
                    member.restart()
                    settle(noise)
                member.restart()
                time.sleep(chance.random())  # The kills come before, while or after the new etcd opens the old files.
                is_power_cut = member is cluster.catalog[2]
                victims = cluster.catalog if is_power_cut else {member, chance.choice(cluster.catalog)}
                for victim in victims:
                    victim.kill()
                for victim in victims:
                    victim.restart(paths[victim])
                settle(noise)
        wait_for(partial(catalog_has_risen, cluster, etcd), f"the catalog to be of {etcd.name}")
        wait_for(lambda: catalog_is_whole(cluster) and not status_of(cluster)["recovering"], "a whole catalog")

    for gateway in cluster.gateways:  # Or they could answer from memory.
        gateway.restart()
    cluster.wait_until_serving()
    users.expect_all_there()
    assert [cluster.call("GET", "/v1/datasets", token=token).status for token in (kept, revoked)] == [200, 401]
    for noise in users.saved:
        assert is_saved(noise.put(noise.blocks[-1])), "it is not sealed"
    assert LOST not in records(wiped, LOST) and len(voters(wiped)) == 5
    assert [member for member in cluster.catalog if set_aside(member)] == []


def test_members_know_who_votes_after_each_upgrade(start_cluster: StartCluster, install: Install) -> None:
    """etcd replays a megabyte of its log at a time. 3.6 loses track if the members change in a later one."""
    install(ETCDS[0])
    cluster = start_cluster(holders=3)
    for etcd in ETCDS[1:]:
        for _ in range(12):
            wait_for(lambda: etcdctl(cluster.catalog[0], "put", "x", "x" * 100_000).returncode == 0, "a write")
        cluster.catalog[0].wipe()
        cluster.catalog[0].restart()
        wait_for_five_voters(cluster)
        install(etcd)
        for _ in range(2):
            for node in cluster.nodes:
                node.kill()
            cluster.up()
            wait_for(partial(catalog_has_risen, cluster, etcd), f"the catalog to be of {etcd.name}")
        for member in cluster.catalog[3:]:  # The others now need the vote of the one that has a new seat.
            member.kill()
        for member in cluster.catalog[:3]:
            put(member, etcd.name)
            assert etcd.name in first_answer(member)
        cluster.up()


def test_a_member_goes_back_only_until_all_have_the_new_etcd(
    start_cluster: StartCluster, install: Install, tmp_path: Path
) -> None:
    old, new = ETCDS[:2]
    install(old)
    cluster = start_cluster(holders=3)
    member, other = cluster.catalog[:2]
    for etcd in new, old:
        install(etcd)
        member.restart()
        wait_for(lambda: has_started(member), f"etcd {etcd.name}")
        put(member, etcd.name)
    install(new)
    cluster.down()
    cluster.up()
    wait_for(lambda: catalog_has_risen(cluster, new), "the catalog to rise")
    cluster.back_up(tmp_path / "new.db")
    cluster.down()  # Now their databases have the new version too.
    cluster.up()
    member, other = cluster.catalog[:2]
    assert first_answer(member) == {old.name, new.name} and not set_aside(member)

    install(old)
    seats, advice = voters(other), f"install {series_of(new)} here"
    assert advice in refusal_of(member)
    member.wipe()
    assert advice in refusal_of(member)
    assert advice in dlvr("restore", "--config", member.config_file, tmp_path / "new.db", check=False).stderr
    assert voters(other) == seats and not any(member.dir.iterdir())


def test_a_member_skips_no_series(start_cluster: StartCluster, install: Install, tmp_path: Path) -> None:
    install(ETCDS[0])
    cluster = start_cluster(holders=3)
    member, other = cluster.catalog[:2]
    seats = voters(other)
    (tmp_path / "etcd").write_text("#!/bin/sh\necho etcd Version: 3.6.5\n")
    (tmp_path / "etcd").chmod(0o700)
    install(tmp_path)
    assert "this member's disk is of etcd 3.4, and this machine has 3.6.5" in refusal_of(member)
    member.wipe()
    assert "first run all members on 3.5" in refusal_of(member)
    assert voters(other) == seats


class TestOnTheNewestEtcd:
    """One test of each thing that a member does with etcd's own files and tools."""

    @pytest.fixture(autouse=True)
    def _newest(self, install: Install) -> None:
        install(ETCDS[-1])

    def test_a_back_up_of_etcd_3_4_restores(self, start_cluster: StartCluster, tmp_path: Path) -> None:
        test_upgrade.test_a_releases_back_up_restores_whole(start_cluster, tmp_path, "0.5.0")

    def test_its_own_back_up_restores(self, start_cluster: StartCluster, tmp_path: Path) -> None:
        test_catalog.test_a_backup_restores_a_catalog_that_was_lost(start_cluster(holders=3), tmp_path)

    def test_old_disks_are_replaced(self, start_cluster: StartCluster) -> None:
        test_catalog.test_two_members_that_lost_data_are_replaced(start_cluster(holders=3), "roll_back")

    def test_old_images_outvote_no_write(self, start_cluster: StartCluster) -> None:
        test_catalog.test_old_images_that_look_intact_do_not_outvote_the_one_disk_that_has_a_write(
            start_cluster(holders=3)
        )

    def test_a_learner_votes_after_a_power_cut(self, start_cluster: StartCluster) -> None:
        test_rejoining.test_a_learner_that_had_caught_up_votes_after_a_power_cut(start_cluster)
