"""What a recovery relies on is still there when it is needed."""

from __future__ import annotations

import time
from pathlib import Path

from harness import Cluster, StartCluster, wait_for
from test_certificates import openssl
from test_forgetful_catalog import only_these_run, restore
from test_unheard_holders import NO_REPAIR
from uploads import Noise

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
    only_these_run(cluster, cluster.holders[:2])  # Too few to be believed without a signature.
    certificate, end = Path(gateway.config["keys_dir"]) / "cluster.pem", time.time() + LIFETIME_S
    lasting = certificate.read_bytes()
    end_at(certificate, end, cluster, tmp_path)
    gateway.restart()
    cluster.wait_until_serving()
    cluster.run("dataset delete", "noise")
    assert cluster.call("PUT", "/v1/holders/stranger/revoked").status == 200
    gateway.wipe()
    certificate.write_bytes(lasting)
    wait_for(lambda: time.time() > end + 1, "the certificate's end")

    restore(cluster, cluster.holders)
    cluster.run("recover", check=False)
    assert noise.get(0).status == 404
    wait_for(lambda: cluster.revoked() == ["stranger"], "the revocation")
