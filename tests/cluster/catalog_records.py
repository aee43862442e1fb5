"""Reads and damages the catalog's records behind the gateways' backs."""

from __future__ import annotations

import base64
import contextlib
import http.client
import json
import re
import ssl
import struct
from collections.abc import Callable
from pathlib import Path

import xxhash

from harness import Cluster, Node, etcdctl, wait_for
from node_protocol import field

HOMES, SUMMARIES = "dlvr/1/live/homes/", "dlvr/1/stored/summaries/"
RECOVERING, LOST = "dlvr/1/live/directory/recovering", "dlvr/1/live/directory/lost"
DATASETS = "dlvr/1/live/directory/dataset/"
CHECKSUM_TAG = b"\xf9\xff\xff\xff\x00"
LOST_TOKENS = "dlvr/1/live/directory/lost-token/"


def records(member: Node, prefix: str) -> dict[str, bytes]:
    """As they are stored, with their checksums."""
    answer = wait_for(lambda: etcdctl(member, "get", "--prefix", "--write-out=json", prefix).stdout, f"{member}")
    entries = json.loads(answer).get("kvs", [])
    return {base64.b64decode(entry["key"]).decode(): base64.b64decode(entry["value"]) for entry in entries}


def put(member: Node, key: str, value: bytes) -> None:
    keys = Path(member.config["keys_dir"])
    tls = ssl.create_default_context(cafile=keys / "catalog-ca.pem")
    tls.load_cert_chain(keys / "catalog.pem", keys / "catalog.key")
    body = {"key": base64.b64encode(key.encode()).decode(), "value": base64.b64encode(value).decode()}
    with contextlib.closing(http.client.HTTPSConnection(member.config["listen"], context=tls)) as connection:
        connection.request("POST", "/v3/kv/put", json.dumps(body))
        assert connection.getresponse().status == 200


def rewrite(member: Node, prefix: str, change: Callable[[bytes], bytes]) -> None:
    """Changes the records under the prefix, and gives them their checksums."""
    for key, stored in records(member, prefix).items():
        value = change(stored[:-8].removesuffix(CHECKSUM_TAG))
        checksum = xxhash.xxh3_64_intdigest(value, xxhash.xxh3_64_intdigest(key.encode()))
        put(member, key, value + CHECKSUM_TAG + struct.pack("<Q", checksum))


def has_started(member: Node) -> bool:
    """Whether it has made its disk fit, and has become etcd."""
    return Path(f"/proc/{member.pid}/comm").read_text() == "etcd\n"


def leads(member: Node) -> bool:
    status = json.loads(etcdctl(member, "endpoint", "status", "--write-out=json").stdout)[0]["Status"]
    return bool(status["leader"] == status["header"]["member_id"])


def database_of(member: Node) -> Path:
    return member.dir / "etcd/member/snap/db"


def flip(file: Path, offset: int, bit: int) -> None:
    """In place, so that a running member sees it too."""
    with file.open("r+b") as stream:
        stream.seek(offset)
        byte = stream.read(1)[0]
        stream.seek(offset)
        stream.write(bytes([byte ^ 1 << bit]))


def flip_in(member: Node, stored: bytes, offset: int, bit: int) -> bool:
    """Flips a bit of these bytes, wherever the member's database has them. False if it does not."""
    places = [found.start() for found in re.finditer(re.escape(stored), database_of(member).read_bytes())]
    for place in places:
        flip(database_of(member), place + offset, bit)
    return bool(places)


def lose_catalog(cluster: Cluster, restart_holders: bool = False) -> None:
    """Wipes every member, and brings the cluster back with an empty catalog. It does not wait for the recovery."""
    for node in cluster.gateways + cluster.catalog:
        node.wipe() if node.role == "catalog" else node.kill()
    for node in cluster.catalog + cluster.gateways + (cluster.holders if restart_holders else []):
        node.restart()
    cluster.wait_until_serving()
    cluster.list_holders()


def planned_holders(cluster: Cluster, dataset: str) -> list[list[str]]:
    """The three of each cube, in all its timesteps' layouts. It takes holders' ids to be one byte long."""
    member, dataset_id = cluster.catalog[0], cluster.call("GET", f"/v1/datasets/{dataset}").json()["id"]
    holders = records(member, "dlvr/1/live/directory/holder/")
    names = {int.from_bytes(field(record, 1), "little"): key.rpartition("/")[2] for key, record in holders.items()}
    ids = b"".join(field(layout, 1) for layout in records(member, f"dlvr/1/stored/layout/{dataset_id}/").values())
    return [[names[holder] for holder in ids[at : at + 3]] for at in range(0, len(ids), 3)]
