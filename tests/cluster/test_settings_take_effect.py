"""What an operator sets takes effect, or is refused."""

from __future__ import annotations

import time

import tomllib

from harness import StartCluster, dlvr, wait_for
from test_deploy import Site, site
from uploads import Noise, block_bytes_on, copies_on, status_of

__all__ = ["site"]


def test_an_endless_grace_period_starts_no_repair(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=1e10", holders=4, groups=4)
    absent = Noise(cluster, side=1).put_all().holders(0)[0]
    absent.kill()
    wait_for(lambda: status_of(cluster)["repair"]["blocks_short"] or not copies_on(cluster, absent), "its absence")
    time.sleep(5)
    assert copies_on(cluster, absent) == 1


def test_up_keeps_a_data_dir_that_lies_elsewhere(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    Noise(cluster, side=1).put_all()
    cluster.down()
    holder = cluster.holders[-1]
    moved = holder.dir.rename(cluster.dir / "other-disk")
    holder.config_file.write_text(holder.config_file.read_text().replace(str(holder.dir), str(moved)))
    cluster.up("--holders", 4)
    assert [node.id for node in cluster.holders if node.dir == moved] == [holder.id]
    assert block_bytes_on(cluster.node(holder.id)) > 0


def list_hosts(site: Site, roles: str) -> None:
    members = "".join(site.line(n, "catalog") for n in range(3))
    site.hosts.write_text(f"{members}{site.host(9)} g0 {roles} status_listen=\n")


def test_install_stops_a_role_that_is_no_longer_listed(site: Site) -> None:
    def stopped() -> list[str]:
        return [call for call in site.install(site.host(9)) if "disable --now dlvr" in call]

    list_hosts(site, "gateway,holder")
    site.keys("init", "--hosts", site.hosts, "--set", f"data_dir={site.folder}/data")
    assert stopped() == []
    list_hosts(site, "gateway")
    site.keys("renew", "--hosts", site.hosts)
    assert stopped() == ["systemctl disable --now dlvr@holder"]


def test_a_nodes_own_key_in_the_shared_file_is_refused(site: Site) -> None:
    list_hosts(site, "gateway")
    site.keys("init", "--hosts", site.hosts)
    with (site.secrets / "shared.toml").open("a") as shared:
        shared.write("[gateway]\ntls_certificate = '/etc/ssl/ours.pem'\n")
    renewal = dlvr("keys", "renew", "--site", site.secrets, "--hosts", site.hosts, check=False)
    assert renewal.returncode != 0 and "gateway.tls_certificate cannot be shared" in renewal.stderr


def test_a_site_keeps_an_endless_period_as_it_was_given(site: Site) -> None:
    """Or `install` would take it for a setting that a new site drops."""
    list_hosts(site, "gateway")
    site.keys("init", "--hosts", site.hosts, "--set", "policy.set_aside_s=1e9")
    issued = site.secrets / "machines" / site.host(9) / "gateway/node.toml"
    assert tomllib.loads(issued.read_text())["policy"]["set_aside_s"] == 1e9


def test_revoking_an_unknown_name_claims_nothing_of_gateways(start_cluster: StartCluster) -> None:
    assert "If it is a gateway, its keys STILL WORK" in start_cluster(holders=3).run("keys revoke", "gw7").stderr
