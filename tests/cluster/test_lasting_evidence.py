"""What a recovery relies on is still there when it is needed."""

from __future__ import annotations

import re
import shutil
import struct
import time
from functools import partial
from pathlib import Path

import xxhash

from harness import Cluster, StartCluster, wait_for
from node_protocol import field
from test_certificates import openssl
from test_forgetful_catalog import only_these_run, restore
from test_recovery import await_recovery, write_off
from test_unheard_holders import NO_REPAIR
from uploads import Noise, block_bytes_on, is_saved

LIFETIME_S = 60


def end_at(certificate: Path, end: float, cluster: Cluster, folder: Path) -> None:
    """Only `openssl ca` takes a time finer than days."""
    authority, request = cluster.dir / "keys/authorities/cluster-ca.pem", folder / "request"
    (folder / "index").touch()
    settings = f"database={folder}/index\nserial={folder}/serial\nnew_certs_dir={folder}\ncopy_extensions=copy"
    (config := folder / "ca.cnf").write_text(
        f"[own]\n{settings}\npolicy=any\n[any]\nO=optional\nOU=optional\nCN=optional"
    )
    key = "-key", certificate.with_suffix(".key")
    openssl("x509", "-x509toreq", "-in", certificate, *key, "-copy_extensions", "copy", "-out", request)
    signer = "-cert", authority, "-keyfile", authority.with_suffix(".key"), "-md", "sha256", "-rand_serial"
    dates = "-startdate", "20200101000000Z", "-enddate", time.strftime("%Y%m%d%H%M%SZ", time.gmtime(end))
    openssl(
        "ca",
        "-batch",
        "-notext",
        "-config",
        config,
        "-name",
        "own",
        *signer,
        *dates,
        "-in",
        request,
        "-out",
        certificate,
    )


def test_deletions_and_revocations_outlast_the_certificate_that_signed_them(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    noise, gateway = Noise(cluster, side=1).put_all(), cluster.gateways[0]
    cluster.back_up(cluster.dir / "old.db")
    only_these_run(cluster, cluster.holders[:2])
    certificate, end = Path(gateway.config["keys_dir"]) / "cluster.pem", time.time() + LIFETIME_S
    lasting = certificate.read_bytes()
    end_at(certificate, end, cluster, tmp_path)
    gateway.restart()
    cluster.wait_until_serving()
    assert cluster.call("DELETE", "/v1/datasets/noise").json()["reason"] == "unsettled"
    assert cluster.call("PUT", "/v1/holders/stranger/revoked").status == 200
    gateway.wipe()
    certificate.write_bytes(lasting)
    wait_for(lambda: time.time() > end + 1, "the certificate's end")

    restore(cluster, cluster.holders)
    cluster.run("recover", check=False)
    assert noise.get(0).status == 404
    wait_for(lambda: cluster.revoked() == ["stranger"], "the revocation")


def test_a_holder_with_an_old_disk_counts_towards_a_loss(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=5)
    saved, other = Noise(cluster, side=1, seed=1), Noise(cluster, side=1, seed=2)
    cluster.back_up(cluster.dir / "old.db")
    cluster.holders[2].snapshot()
    only_these_run(cluster, cluster.holders[:3])
    saved.put_all()
    cluster.holders[2].roll_back()
    restore(cluster, cluster.holders[2:])
    write_off(cluster, cluster.holders[:2])
    assert not is_saved(other.put(0))


def test_a_deletion_outlasts_the_revocation_of_the_gateway_that_signed_it(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3, gateways=2)
    noise, (successor, signer) = Noise(cluster, side=1).put_all(), cluster.gateways
    cluster.back_up(cluster.dir / "old.db")
    successor.kill()
    only_these_run(cluster, cluster.holders[:2])
    delete = partial(cluster.call, "DELETE", "/v1/datasets/noise", gateway=1)
    wait_for(lambda: b"the change is in force" in delete().body, "the deletion")
    wait_for(lambda: not any(map(block_bytes_on, cluster.holders[:2])), "the two holders to note it")
    signer.kill()
    cluster.restore(cluster.dir / "old.db")
    settings = re.sub(r"(?m)^revoked = .*$", "", successor.config_file.read_text())
    successor.config_file.write_text(f'revoked = ["{signer.id}"]\n{settings}')
    for node in *cluster.catalog, *cluster.holders, successor:
        node.restart()
    cluster.wait_until_serving()
    await_recovery(cluster)
    assert noise.get(0).status == 404


def bytes_field(number: int, value: bytes) -> bytes:
    """Of under 16 kB."""
    return bytes([number << 3 | 2, len(value) & 0x7F | 0x80, len(value) >> 7]) + value


def test_a_gateways_expired_key_destroys_nothing(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    noise, holder = Noise(cluster, side=1).put_all(), cluster.holders[0]
    keys = shutil.copytree(cluster.gateways[0].config["keys_dir"], tmp_path / "keys")
    end_at(keys / "cluster.pem", time.time() - 3600, cluster, tmp_path)
    holder.kill()
    (path,) = holder.dir.glob("*.dataset")
    described = path.read_bytes()[16:]
    dataset, stamp = b"\x09" + field(described, 1), field(described, 10)
    terms = bytes_field(1, b"dlvr.record.Deletion") + bytes_field(2, dataset + bytes_field(3, stamp))
    (tmp_path / "terms").write_bytes(b"dlvr grant 1\n" + terms)
    openssl("dgst", "-sha256", "-sign", keys / "cluster.key", "-out", tmp_path / "signature", tmp_path / "terms")
    parts = terms, (keys / "cluster.pem").read_bytes(), (tmp_path / "signature").read_bytes()
    proof = b"".join(bytes_field(number, part) for number, part in enumerate(parts, 1))
    note = dataset + b"\x20\x01" + bytes_field(9, proof) + bytes_field(10, stamp)
    path.write_bytes(b"DLVN" + struct.pack("<IQ", len(note), xxhash.xxh3_64_intdigest(note)) + note)
    only_these_run(cluster, cluster.holders)
    cluster.run("recover", check=False)
    await_recovery(cluster)
    cluster.run("hidden keep", "noise")
    noise.wait_until_whole()
