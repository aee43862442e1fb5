"""A back-up is not taken from a member or a catalog that lacks something."""

from __future__ import annotations

import re
import struct
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import xxhash

from catalog_records import database_of, put
from harness import StartCluster, dlvr, etcdctl, pause_together, wait_for


def checksum(key: bytes, value: bytes = b"") -> bytes:
    return b"\xf9\xff\xff\xff\x00" + struct.pack("<Q", xxhash.xxh3_64_intdigest(value, xxhash.xxh3_64_intdigest(key)))


def test_a_back_up_passes_over_a_member_that_lacks_a_record(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("token create", "ada")
    cluster.run("token revoke", "ada")
    cluster.gateways[0].kill()  # Or it would find the damage first.
    member, listing = cluster.catalog[0], ("get", "--keys-only", "--prefix", "dlvr/1/live/directory/lost-token/")
    key = wait_for(lambda: etcdctl(member, *listing).stdout.split(), "the revocation's record")[0].encode()
    database, foreign = member.dir / "etcd/member/snap/db", key.replace(b"dlvr/", b"else/")
    wait_for(lambda: checksum(key, b"ada") in database.read_bytes(), "the record on its disk")

    pause_together([member])
    with database.open("r+b") as disk:
        moved = database.read_bytes().replace(key, foreign)
        disk.write(moved.replace(checksum(key, b"ada"), checksum(foreign, b"ada")))
    member.resume()
    back_up = "backup", "--config", cluster.gateways[0].config_file, tmp_path / "catalog.db"
    wait_for(lambda: dlvr(*back_up, check=False).returncode == 0, "a back-up")
    assert (tmp_path / "catalog.db").read_bytes().count(key) > 0


@pytest.mark.parametrize("others", [0, 1100])
def test_a_back_up_passes_over_a_member_that_lacks_a_newest_version(
    start_cluster: StartCluster, tmp_path: Path, others: int
) -> None:
    cluster = start_cluster(holders=3)
    cluster.gateways[0].kill()
    member, key, foreign = cluster.catalog[0], b"dlvr/1/twice", b"else/1/twice"
    with ThreadPoolExecutor(16) as threads:  # They fill the first page of keys.
        list(threads.map(lambda n: put(member, f"dlvr/1/{n}", checksum(b"dlvr/1/%d" % n)), range(others)))
    for value in b"older", b"newer":
        put(member, key.decode(), value + checksum(key, value))
    database, newest = database_of(member), b"newer" + checksum(key, b"newer")
    wait_for(lambda: newest in database.read_bytes(), "the record on its disk")
    cluster.back_up(tmp_path / "sound.db")  # So it has none of it left to write.

    pause_together([member])
    stored = re.compile(key + b"(.{0,16})" + re.escape(newest), re.S)
    with database.open("r+b") as disk:
        disk.write(
            stored.sub(lambda at: foreign + at[1] + b"newer" + checksum(foreign, b"newer"), database.read_bytes())
        )
    member.resume()
    assert newest not in database.read_bytes()
    back_up = "backup", "--config", cluster.gateways[0].config_file, tmp_path / "catalog.db"
    wait_for(lambda: dlvr(*back_up, check=False).returncode == 0, "a back-up")
    assert (tmp_path / "catalog.db").read_bytes().count(newest) > 0


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_catalog_that_no_gateway_has_met_replaces_no_back_up(
    start_cluster: StartCluster, tmp_path: Path, is_restored: bool
) -> None:
    cluster, file = start_cluster(holders=3), tmp_path / "catalog.db"
    cluster.back_up(file)
    before = file.read_bytes()
    cluster.gateways[0].kill()
    for member in cluster.catalog:
        member.wipe()
    if is_restored:
        cluster.restore(file)
    for member in cluster.catalog:
        member.restart()
    back_up = "backup", "--config", cluster.gateways[0].config_file
    wait_for(lambda: dlvr(*back_up, tmp_path / "new.db", check=False).returncode == 0, "the new catalog")
    assert "replaces no earlier backup" in dlvr(*back_up, file, check=False).stderr
    assert file.read_bytes() == before
