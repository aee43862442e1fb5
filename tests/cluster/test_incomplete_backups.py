"""A back-up is not taken from a member that lacks a record."""

from __future__ import annotations

import struct
from pathlib import Path

import xxhash

from harness import StartCluster, dlvr, etcdctl, pause_together, wait_for


def checksum(key: bytes) -> bytes:
    """Of an empty value."""
    return struct.pack("<Q", xxhash.xxh3_64_intdigest(b"", xxhash.xxh3_64_intdigest(key)))


def test_a_back_up_passes_over_a_member_that_lacks_a_record(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(holders=3)
    cluster.run("token create", "ada")
    cluster.run("token revoke", "ada")
    cluster.gateways[0].kill()  # Or it would find the damage first.
    member, listing = cluster.catalog[0], ("get", "--keys-only", "--prefix", "dlvr/1/live/directory/lost-token/")
    key = wait_for(lambda: etcdctl(member, *listing).stdout.split(), "the revocation's record")[0].encode()
    database, foreign = member.dir / "etcd/member/snap/db", key.replace(b"dlvr/", b"else/")
    wait_for(lambda: checksum(key) in database.read_bytes(), "the record on its disk")

    pause_together([member])
    with database.open("r+b") as disk:
        disk.write(database.read_bytes().replace(key, foreign).replace(checksum(key), checksum(foreign)))
    member.resume()
    back_up = "backup", "--config", cluster.gateways[0].config_file, tmp_path / "catalog.db"
    wait_for(lambda: dlvr(*back_up, check=False).returncode == 0, "a back-up")
    assert (tmp_path / "catalog.db").read_bytes().count(key) > 0
