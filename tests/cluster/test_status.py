"""What `dlvr status` tells of blocks, datasets, the policy and certificates."""

from __future__ import annotations

import math
import re
import time
from pathlib import Path

from harness import Cluster, Node, StartCluster, wait_for
from test_certificates import DAY_S, sign_again
from uploads import Noise, status_of


def shown(cluster: Cluster, pattern: str) -> None:
    wait_for(lambda: re.search(pattern, cluster.run("status").stdout, re.M), f"the status to show {pattern}")


def test_status_tells_each_datasets_disk_use_and_coarse_copies(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 16)
    assert cluster.call("PUT", "/v1/datasets/later", {"shape": [16] * 3, "block": 16, "timesteps": 3}).status == 200
    shown(cluster, r"^nova +1 of 1 .* done$")

    def is_exact() -> bool:
        metrics = [holder.metrics() for holder in cluster.holders]
        stored = sum(value for each in metrics for name, value in each.items() if name.startswith("dlvr_stored_bytes"))
        nova = status_of(cluster)["datasets_by_name"]["nova"]
        return bool(nova["disk_bytes"] == stored > 0 and nova["coarse_copies"] == nova["coarse_copies_wanted"] > 0)

    wait_for(is_exact, "the holders' reports", pause_s=0.5)
    shown(cluster, r"^later +0 of 3 +0.0 kB +wait for a whole timestep$")


def shorten_certificate(cluster: Cluster, node: Node, days: int) -> None:
    certificate = Path(node.config["keys_dir"]) / "cluster.pem"
    sign_again(certificate, cluster.dir / "keys/authorities/cluster-ca.pem", "-days", days)


def test_status_tells_the_policy_and_warns_of_certificates_until_they_are_renewed(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "orphan_age_s=77", holders=3, gateways=2)
    shown(cluster, r"^policy .* orphan_age_s=77 ")
    expiries = wait_for(lambda: len(found := status_of(cluster)["certificates_expire"]) == 9 and found, "every node")
    assert all(820 * DAY_S < at - time.time() < 825 * DAY_S for at in expiries.values())
    assert "WARNING" not in cluster.run("status").stdout

    holder, gateway = cluster.holders[1], cluster.gateways[1]
    gateway.config_file.write_text(gateway.config_file.read_text().replace("= 77.0", "= 78.0"))
    for node, days in (holder, 10), (gateway, 80):
        shorten_certificate(cluster, node, days)
        node.restart()
    shown(cluster, r"expires on .* \(h1\)\n +WARNING: 2 of 10 ")
    shown(cluster, r"has another policy: .* orphan_age_s=7[78] ")
    assert 9 * DAY_S < cluster.gateways[0].metrics()["dlvr_certificate_seconds_left"] <= 10 * DAY_S
    wait_for(lambda: "run `dlvr keys renew`" in gateway.log.read_text(), "the gateway's warning")

    cluster.down()
    cluster.up()
    assert "WARNING" not in cluster.run("status").stdout


def test_without_the_catalog_no_figure_claims_that_all_is_well(start_cluster: StartCluster) -> None:
    cluster = start_cluster()
    gateway, homes = cluster.gateways[0], Noise(cluster, side=1).put_all().holders(0)
    wait_for(lambda: gateway.metrics()["dlvr_blocks_unreadable"] == 0, "the director's report")
    for member in cluster.catalog:
        member.kill()
    wait_for(lambda: math.isnan(gateway.metrics()["dlvr_blocks_unreadable"]), "the figure to be withheld")
    shown(cluster, r"\? short of copies, \? with no live copy\nrepair +waiting for the catalog")
    for holder in homes:
        holder.kill()
    wait_for(lambda: gateway.metrics()["dlvr_blocks_unreadable"] == 1, "the gateway's own count")
    shown(cluster, "1 or more with no live copy")
