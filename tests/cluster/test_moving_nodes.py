"""Gateways and holders come and go, and their names and addresses are used again."""

from __future__ import annotations

import re
import time
from pathlib import Path

import pytest

from catalog_link import catalog_link
from harness import Cluster, Node, StartCluster, wait_for
from test_certificates import openssl
from test_dialling_out import close_ports
from uploads import Noise, status_of


@pytest.fixture
def cluster(start_cluster: StartCluster) -> Cluster:
    return start_cluster(holders=3, gateways=3)


def move(node: Node, address: str) -> None:
    node.config_file.write_text(
        re.sub(r"(?m)^(listen|advertise) = .*", rf'\1 = "{address}"', node.config_file.read_text(), count=2)
    )
    node.restart()


def test_holders_call_a_gateway_at_anothers_former_address(cluster: Cluster) -> None:
    close_ports(cluster, cluster.holders)
    noise = Noise(cluster, side=1).put_all()
    first, second, spare = cluster.gateways
    former = first.config["listen"]
    spare.kill()
    move(first, spare.config["listen"])
    cluster.wait_until_serving()
    move(second, former)
    cluster.wait_until_serving()
    noise.assert_reads_back(gateway=1)


def test_holders_call_the_replacement_of_a_retired_gateway_that_still_runs(cluster: Cluster) -> None:
    close_ports(cluster, cluster.holders)
    noise = Noise(cluster, side=1).put_all()
    _, old, new = cluster.gateways
    unused = cluster.catalog[0].config["listen"]
    cluster.catalog[0].kill()
    new.kill()
    cluster.run("retire", old.id)
    text = new.config_file.read_text().replace(new.config["keys_dir"], old.config["keys_dir"])
    for key in "name", "group":
        text = re.sub(rf"(?m)^{key} = .*", f'{key} = "{old.config[key]}"', text)
    new.config_file.write_text(text)
    move(new, unused)
    wait_for(lambda: new.metrics()["dlvr_holders_ready"] == 3, "the holders' calls")
    wait_for(lambda: noise.get(0, gateway=2).body == noise.cut(0), "the block")


def test_a_restarted_holder_remembers_gateways_that_its_config_lacks(cluster: Cluster) -> None:
    for holder in cluster.holders:
        holder.keep_first("gateways")
    close_ports(cluster, cluster.holders)
    noise = Noise(cluster, side=1).put_all()
    last = cluster.gateways[-1].config["listen"]
    for holder in cluster.holders:
        assert holder.config["holder"]["gateways"] == [cluster.gateways[0].config["listen"]]
        wait_for(lambda h=holder: last in h.config_file.with_suffix(".gateways").read_text(), "its note")
    cluster.gateways[0].kill()
    for holder in cluster.holders:
        holder.restart()
    cluster.wait_until_serving()
    noise.assert_reads_back(gateway=1)


def test_a_join_that_failed_is_not_recorded_later(cluster: Cluster) -> None:
    holder, other, _ = cluster.holders

    def join_part_time(node: Node) -> None:
        node.config_file.write_text(node.config_file.read_text().replace("[holder]", "[holder]\npart_time = true"))
        node.restart()

    def part_timers() -> list[str]:
        return [entry["name"] for entry in status_of(cluster)["holders"] if entry["part_time"]]

    for gateway in cluster.gateways[1:]:
        gateway.kill()
    with catalog_link(cluster, cluster.gateways[0]) as link:
        link.clear()
        logged = len(holder.log.read_text())
        join_part_time(holder)
        wait_for(lambda: "the catalog is not" in holder.log.read_text()[logged:], "the join to fail")
        holder.kill()
        # This waits behind any further try that the holder had begun.
        assert cluster.call("POST", "/v1/tokens", {"name": "ada", "rights": "read"}).status == 503
        link.set()
        join_part_time(other)
        assert wait_for(part_timers, "the other's join") == [other.id]


def test_a_director_whose_certificate_expires_leaves_its_office(cluster: Cluster, tmp_path, monkeypatch) -> None:
    first, second, _ = cluster.gateways
    for gateway in cluster.gateways:
        gateway.kill()
    certificate, authority = (
        Path(first.config["keys_dir"]) / "cluster.pem",
        cluster.dir / "keys/authorities/cluster-ca.pem",
    )
    monkeypatch.chdir(tmp_path)
    Path("index").touch()
    settings = "database=index", "new_certs_dir=.", "rand_serial=yes", "default_md=sha256", "copy_extensions=copy"
    Path("config").write_text("\n".join(["[ca]", "default_ca=ca", *settings, "policy=any", "[any]"]))
    openssl(
        "x509",
        "-x509toreq",
        "-in",
        certificate,
        "-key",
        certificate.with_suffix(".key"),
        "-copy_extensions",
        "copy",
        "-out",
        "request",
    )
    end = time.strftime("%y%m%d%H%M%SZ", time.gmtime(time.time() + 25))
    signer = "-config", "config", "-cert", authority, "-keyfile", authority.with_suffix(".key")
    openssl("ca", "-batch", "-notext", "-preserveDN", *signer, "-in", "request", "-enddate", end, "-out", certificate)
    first.restart()
    cluster.wait_until_serving()
    wait_for(lambda: status_of(cluster)["repair"]["director"] == first.id, "its election")
    second.restart()
    cluster.wait_until_serving()
    wait_for(lambda: status_of(cluster, gateway=1)["repair"]["director"] == second.id, "the takeover")
