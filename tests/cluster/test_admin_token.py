"""The admin token belongs to the catalog's authority, so no old folder brings a replaced one back."""

from __future__ import annotations

import contextlib
import hashlib
import http.client
import shutil
import ssl
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from catalog_records import LOST, LOST_TOKENS, records
from harness import Cluster, Node, StartCluster, dlvr, wait_for
from recording import User
from test_certificates import openssl
from test_deploy import Site, site
from test_recovery import write_off
from test_sessions import settle, status_for, token_known_everywhere, wait_until_noted_as_lost, wait_until_started
from uploads import Noise, status_of

__all__ = ["site"]

NEW = "a-new-secret"
OTHER_AUTHORITY = "has keys of another authority"


def remove_terms(authorities: Path) -> None:
    """Signs the catalog authority's certificate again, as releases up to 0.3.0 made it."""
    certificate, extensions = authorities / "catalog-ca.pem", authorities / "extensions"
    extensions.write_text("basicConstraints=critical,CA:TRUE\nkeyUsage=critical,keyCertSign")
    signer = "-key", certificate.with_suffix(".key"), "-clrext", "-extfile", extensions
    certificate.write_text(openssl("x509", "-in", certificate, *signer))


def status_at(site: Site, number: int, token: str) -> int | None:
    """None if it hangs up."""
    tls = ssl.create_default_context(cafile=site.secrets / "cluster-ca.pem")
    connection = http.client.HTTPSConnection(site.host(number), 7443, context=tls, timeout=60)
    try:
        connection.request("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse().status
    except OSError:
        return None
    finally:
        connection.close()


def test_an_old_folder_serves_nobody_whatever_the_catalog_and_the_holders_know(
    site: Site, capfd: pytest.CaptureFixture[str]
) -> None:
    """The holders are down while the token is replaced, and the old folder is copied afresh each time."""
    lines = [site.line(0, "gateway"), site.line(1, "gateway"), site.line(2, "catalog")]
    site.hosts.write_text("".join(lines + [site.line(n, "holder") for n in range(3, 6)]))
    site.keys("init", "--hosts", site.hosts)
    current, stale, member = site.config(0, "gateway"), site.config(1, "gateway"), site.config(2, "catalog")
    old, back_up = (site.secrets / "admin-token").read_text(), site.folder / "old.db"
    for number in range(3):
        site.install(site.host(number))
    wait_for(lambda: status_at(site, 0, old) == status_at(site, 1, old) == 200, "the gateways")
    old_folder = shutil.copytree(stale.parent, site.folder / "old")
    dlvr("backup", "--config", member, back_up)

    (site.secrets / "admin-token").write_text(NEW + "\n")
    assert "new authority" in site.keys("renew", "--hosts", site.hosts).stdout
    assert "new authority" not in site.keys("renew", "--hosts", site.hosts).stdout
    for number in 2, 0, 1:
        site.install(site.host(number))
    wait_for(lambda: status_at(site, 0, NEW) == status_at(site, 1, NEW) == 200, "the new token")

    for catalog in "kept", "restored", "lost", "lost with the gateways' disks":
        for config in current, stale, member:
            site.stop(config)
        if catalog != "kept":
            shutil.rmtree(site.folder / "data/catalog2")
            for number in range(3, 6):
                site.install(site.host(number))
        if catalog == "restored":
            dlvr("restore", "--config", member, back_up)
        for folder in site.folder.glob("data/gateway*") if "disks" in catalog else []:
            shutil.rmtree(folder)
        shutil.copytree(old_folder, stale.parent, copy_function=shutil.copy, dirs_exist_ok=True)
        site.start(member)
        wait_for(lambda: site.ask(2, "get", "x").returncode == 0, "the catalog")
        capfd.readouterr()
        site.start(stale)
        wait_for(lambda: OTHER_AUTHORITY in capfd.readouterr().err, "the old folder to be turned away", pause_s=0.5)
        assert status_at(site, 1, old) is None, catalog
        site.start(current)
        assert wait_for(lambda: status_at(site, 0, NEW), "the other gateway") == 200, catalog
        assert (status_at(site, 0, old), status_at(site, 1, old)) == (401, None), catalog


def test_a_gateway_does_not_start_with_another_token_or_with_keys_of_an_earlier_release(site: Site) -> None:
    site.hosts.write_text(site.line(0, "gateway") + site.line(1, "catalog"))
    site.keys("init", "--hosts", site.hosts)
    folder = site.secrets / "machines" / site.host(0) / "gateway"

    def complaint() -> str:
        done = dlvr("gateway", "--config", folder / "node.toml", check=False, timeout_s=60)
        assert done.returncode != 0 and "dlvr keys renew" in done.stderr
        return done.stderr

    (folder / "keys/admin-token").write_text("an-old-secret")
    assert "is not the admin token" in complaint()
    remove_terms(site.secrets)
    for name in "admin-token", "catalog-ca.pem":
        shutil.copy(site.secrets / name, folder / "keys")
    assert "0.3.0 or earlier" in complaint()


def test_a_revoked_gateway_cannot_reach_the_catalog(site: Site) -> None:
    site.hosts.write_text(site.line(0, "catalog") + site.line(1, "gateway=lost") + site.line(2, "gateway"))
    site.keys("init", "--hosts", site.hosts)
    keys = shutil.copytree(site.secrets / "machines" / site.host(1) / "gateway/keys", site.folder / "lost")
    with_lost_keys = f"--cert={keys}/catalog.pem", f"--key={keys}/catalog.key", "--command-timeout=2s", "get", "x"
    site.install(site.host(0))
    wait_for(lambda: site.ask(0, *with_lost_keys).returncode == 0, "the catalog")
    shared = site.secrets / "shared.toml"
    shared.write_text('revoked = ["lost"]\n' + shared.read_text())
    assert "lost is in `revoked`" in site.keys("renew", "--hosts", site.hosts, check=False).stderr
    issue = "--role", "gateway", "--name", "lost", "--group", "g1", "--host", site.host(1), "-o", site.folder / "new"
    assert "lost is in `revoked`" in site.keys("issue", *issue, check=False).stderr
    site.hosts.write_text(site.line(0, "catalog") + site.line(2, "gateway"))
    site.keys("renew", "--hosts", site.hosts)
    site.install(site.host(0))
    wait_for(lambda: site.ask(0, "get", "x").returncode == 0, "the catalog")
    assert site.ask(0, *with_lost_keys).returncode != 0


def test_only_a_site_that_0_3_0_made_is_renewed(site: Site) -> None:
    site.hosts.write_text(site.line(0, "gateway") + site.line(1, "catalog"))
    site.keys("init", "--hosts", site.hosts)
    remove_terms(site.secrets)
    before = {file.name: file.read_text() for file in site.secrets.iterdir() if file.is_file()}

    def changed() -> set[str]:
        return {name for name, text in before.items() if (site.secrets / name).read_text() != text}

    renew = "renew", "--hosts", site.hosts
    assert "make a new site" in site.keys(*renew, "--made-by-0.3.0", check=False).stderr
    (site.secrets / "admin-token.date").touch()  # 0.3.0 leaves it in any site that it has renewed.
    assert "add --made-by-0.3.0" in site.keys(*renew, check=False).stderr
    assert changed() == set()
    assert "new authority" in site.keys(*renew, "--made-by-0.3.0").stdout
    assert changed() == {"catalog-ca.pem", "catalog-ca.key", "former-authorities"}
    site.keys(*renew)


def test_up_renews_the_keys_of_an_earlier_release_and_keeps_all_tokens(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    noise, admin, user = Noise(cluster, side=1).put_all(), cluster.token, token_known_everywhere(cluster, "ada")
    remove_terms(cluster.dir / "keys/authorities")
    keys = {file: file.read_text() for file in cluster.dir.glob("keys/*/*")}
    assert "dlvr down --dir" in cluster.run("up", check=False).stderr
    assert keys == {file: file.read_text() for file in keys}
    cluster.down()
    cluster.up()
    assert [status_for(token, cluster.gateways[0]) for token in (admin, user)] == [200, 200]
    noise.assert_reads_back()


def test_a_gateway_that_runs_on_with_old_keys_hears_of_the_replacement(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=3)
    _, running, stalled = cluster.gateways
    old, noise = cluster.token, Noise(cluster, side=1).put_all()
    for gateway in running, stalled:  # So that `dlvr up` overlooks them.
        gateway.kill()
        elsewhere = gateway.dir.rename(cluster.dir / gateway.id)
        (elsewhere / "node.toml").write_text(gateway.config_file.read_text().replace(str(gateway.dir), str(elsewhere)))
        gateway.config_file.unlink()
        gateway.command[-1] = str(elsewhere / "node.toml")
        gateway.restart()
    user, thief = token_known_everywhere(cluster, "ada"), User(running, old)
    token_known_everywhere(cluster, "bob")
    stalled.pause()
    for node in cluster.gateways[0], *cluster.catalog:
        node.kill()
    (cluster.dir / "keys/admin-token").write_text(NEW)
    cluster.up()
    settle(cluster, "DELETE", "/v1/tokens/bob")  # A later revocation holds.

    assert [status_for(token, running) for token in (old, user)] == [401, 200]
    exchange = thief.send(noise.request())
    thief.close()
    assert exchange.ending is not None and exchange.ending.fields.get("reason") == "bad_token"
    with contextlib.closing(http.client.HTTPConnection(stalled.url.removeprefix("http://"), timeout=60)) as connection:
        connection.request("GET", "/v1/datasets", headers={"Authorization": f"Bearer {old}"})
        stalled.resume()
        with contextlib.suppress(ConnectionError):
            assert connection.getresponse().status == 401

    for token, status in (old, 401), (NEW, 200):
        cluster.down()
        (cluster.dir / "keys/admin-token").write_text(token)
        cluster.up()
        assert status_for(token, cluster.gateways[0]) == status, "a replaced token cannot be put back"


def install_token(cluster: Cluster, token: str) -> None:
    cluster.down()
    (cluster.dir / "keys/admin-token").write_text(token)
    cluster.up()


def replace_and_put_back(cluster: Cluster, unaware: int = 0) -> str:
    """Leaves all nodes down, with keys for the old token, and gives that. The first holders miss it all."""
    old = cluster.token
    Noise(cluster, side=1).put_all()
    cluster.back_up(cluster.dir / "old.db")
    for holder in cluster.holders[:unaware]:
        holder.snapshot()
    install_token(cluster, NEW)
    wait_until_noted_as_lost(cluster.holders, hashlib.sha256(old.encode()).hexdigest())
    install_token(cluster, old)
    cluster.down()
    for holder in cluster.holders[:unaware]:
        holder.roll_back()
    return old


def start_without_the_catalog(cluster: Cluster, loss: str, holders: list[Node]) -> None:
    for node in cluster.catalog + (cluster.gateways if "gateway" in loss else []):
        node.wipe()
    if "restored" in loss:
        cluster.restore(cluster.dir / "old.db")
    for node in cluster.catalog + cluster.gateways + holders:
        node.restart()
    wait_until_started(cluster, cluster.gateways[0])


LOSSES = "restored", "restored, with an emptied gateway", "lost", "lost, with an emptied gateway"


@pytest.mark.parametrize("loss", LOSSES)
def test_a_replaced_token_that_is_put_back_stays_out_though_the_catalog_has_forgotten_it(
    start_cluster: StartCluster, loss: str
) -> None:
    """Two holders of five have missed the replacement, and start first."""
    cluster = start_cluster("--set", "repair_grace_s=600", holders=5)
    old, witness = replace_and_put_back(cluster, unaware=2), cluster.holders[2]
    start_without_the_catalog(cluster, loss, cluster.holders[:2])
    wait_for(
        lambda: len(status_of(cluster)["holders"]) == 5 and LOST in records(cluster.catalog[0], LOST),
        "the loss to show",
    )
    cluster.wait_until_serving()
    calls = [
        ("POST", "/v1/tokens", {"name": "thief", "rights": "admin"}),
        ("PUT", "/v1/datasets/new", {"shape": [16, 16, 16], "block": 16, "timesteps": 1}),
        ("DELETE", "/v1/datasets/noise"),
        ("PUT", f"/v1/holders/{witness.id}/revoked"),
        ("GET", "/v1/datasets"),
    ]
    with ThreadPoolExecutor(len(calls)) as pool:
        answers = list(pool.map(lambda call: cluster.call(*call), calls))
    assert {(answer.status, answer.json()["reason"]) for answer in answers} == {(503, "too_few_holders")}

    witness.restart()
    assert wait_for(lambda: {status_for(old, cluster.gateways[0])} - {None, 503}, "a verdict") == {401}
    assert cluster.call("GET", "/v1/status").status == 401
    wait_for(lambda: records(cluster.catalog[0], LOST_TOKENS), "the catalog to know it again")
    witness.kill()
    cluster.gateways[0].restart()
    assert wait_for(lambda: status_for(old, cluster.gateways[0]), "an answer") == 401

    install_token(cluster, "a-third-secret")
    cluster.run("recover")
    Noise(cluster, side=1).assert_reads_back()


def test_what_a_replaced_token_did_before_any_holder_had_joined_is_void(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    old = replace_and_put_back(cluster)
    start_without_the_catalog(cluster, "lost, with an emptied gateway", [])
    made = cluster.call("POST", "/v1/tokens", {"name": "thief", "rights": "admin"}).json().get("token", "")
    for holder in cluster.holders:
        holder.restart()
    wait_for(
        lambda: status_for(old, cluster.gateways[0]) == status_for(made, cluster.gateways[0]) == 401, "both to end"
    )


def test_a_new_token_recovers_a_lost_catalog_from_the_last_holder(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    old, noise = cluster.token, Noise(cluster, side=1).put_all()
    wait_for(lambda: all((holder.dir / "holders").exists() for holder in cluster.holders), "the lists of holders")
    for holder in cluster.holders:
        holder.snapshot()
    install_token(cluster, NEW)
    cluster.down()
    for holder in cluster.holders:  # As if they had stayed down while the keys were made.
        holder.roll_back()
    start_without_the_catalog(cluster, "lost", cluster.holders[:1])
    cluster.wait_until_serving()
    assert "no answer from: h1, h2" in cluster.run("recover", check=False).stdout
    write_off(cluster, cluster.holders[1:])
    noise.assert_reads_back()
    assert status_for(old, cluster.gateways[0]) == 401
