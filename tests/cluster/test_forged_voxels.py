"""Voxels that a holder has forged to match a block's fingerprint are neither read nor copied."""

from __future__ import annotations

import struct
from pathlib import Path

import numpy as np
import pytest
import xxhash

from catalog_records import HOMES, lose_catalog, records, rewrite
from harness import Node, StartCluster, wait_for
from node_protocol import field, without

BLOCK = "/v1/datasets/true/timesteps/0/blocks/0"
TABLE_BYTES = 48 + 56
HASHES = 3  # A field of record::ReplicasPage.


def voxels(shift: int) -> np.ndarray:
    """XXH3 only adds up a word whose low half is that of its secret. These floats vanish in the coarser levels."""
    values = np.full(16**3, 1e30, np.float32)
    values.view(np.uint32)[[0, 1, 16, 17]] = 0x396CFEB8, 0x3F800000 + shift, 0x2C81017C, 0x3F800000 - shift
    return values.reshape(16, 16, 16)


def packs_of(holder: Node, dataset: bytes) -> list[Path]:
    return [pack for pack in holder.dir.rglob("*.blocks") if pack.read_bytes()[16:24] == dataset]


@pytest.mark.parametrize("route", ["put", "ingest", "copy", "derive", "an earlier release", "a recovery"])
def test_a_forged_copy_is_neither_read_nor_spread(start_cluster: StartCluster, tmp_path: Path, route: str) -> None:
    true, forged = voxels(0), voxels(1 << 23)
    assert xxhash.xxh3_64_digest(true.tobytes()) == xxhash.xxh3_64_digest(forged.tobytes())
    cluster, ids = start_cluster("--set", "region_copies=0,0,0", holders=3), {}
    for name, values in ("true", true), ("forged", forged):
        first_name = f"{name}_source" if route in ("copy", "derive") else name
        if route == "ingest":
            np.save(tmp_path / "a.npy", values)
            cluster.run("ingest", "--dataset", name, "--block", 16, "--wait", 0, tmp_path / "a.npy")
        else:
            cluster.call("PUT", f"/v1/datasets/{first_name}", {"shape": [16] * 3, "block": 16, "timesteps": 1})
            assert cluster.call("PUT", BLOCK.replace("true", first_name), values.tobytes()).status == 200
        if route == "copy":
            cluster.run("dataset copy", first_name, name)
        if route == "derive":
            cluster.run("derive", "--dataset", name, first_name)
        ids[name] = struct.pack("<Q", int(cluster.call("GET", f"/v1/datasets/{name}").json()["id"], 16))

    hostile, wiped, honest = cluster.holders
    for holder in cluster.holders:
        holder.kill()
    (victim,), (source,) = packs_of(hostile, ids["true"]), packs_of(hostile, ids["forged"])
    pack = bytearray(source.read_bytes())
    pack[16:24] = ids["true"]
    pack[:8] = struct.pack("<Q", xxhash.xxh3_64_intdigest(bytes(pack[8:TABLE_BYTES])))
    victim.unlink()
    victim.with_name(victim.name.split(".")[0] + ".blocks").write_bytes(pack)
    victim.with_name("listing").unlink(missing_ok=True)
    hostile.restart()
    if route in ("an earlier release", "a recovery"):  # The forged copy is one of the three that are read.
        cluster.gateways[0].kill()
        rewrite(cluster.catalog[0], HOMES, lambda page: without(page, HASHES))
        for node in wiped, honest, cluster.gateways[0]:
            node.restart()
        if route == "a recovery":
            lose_catalog(cluster, restart_holders=True)
            cluster.run("recover")
            assert all(field(page, HASHES) for page in records(cluster.catalog[0], HOMES).values())
        wait_for(lambda: all(field(page, HASHES) for page in records(cluster.catalog[0], HOMES).values()), "hashes", 30)
        honest.kill()
    wiped.wipe()
    wiped.restart()

    wait_for(lambda: packs_of(wiped, ids["true"]) or "forged voxels" in wiped.log.read_text(), "an attempt at repair")
    assert not packs_of(wiped, ids["true"])
    assert cluster.call("GET", BLOCK).status == 503
    honest.restart()
    wait_for(lambda: cluster.call("GET", BLOCK).body == true.tobytes(), "the honest holder's copy")
