"""The viewer and both clients through tunnels, proxies and slow links."""

from __future__ import annotations

import ssl
from pathlib import Path

import numpy as np
import pytest

import dlvr as python
from browser import Browser
from distance import far_from
from harness import Cluster, StartCluster, dlvr, wait_for
from reverse_proxy import Proxy

PREFIX = "/user/ada%40lab/proxy/7443"
VIEW = "/#dataset=noise&limit_ms=30000"
SLOW_BYTES_PER_S = 1e6 / 8


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster(holders=3)
    python.Client.local(cluster.dir).upload("noise", np.random.default_rng(1).random((16, 16, 16)), progress=False)
    return cluster


def render(url: str, cluster: Cluster, folder: Path, *options: object) -> tuple[int, str]:
    (token := folder / "token").write_text(cluster.token)
    request = "--dataset", "noise", "--width", 32, "--limit-ms", 30_000, "-o", folder / "frame.png"
    done = dlvr("render", "--url", url, "--token-file", token, *request, *options, check=False)
    return done.returncode, done.stderr


def test_all_work_over_https_under_a_path_from_far_away(browser: Browser, cluster: Cluster, tmp_path: Path) -> None:
    """The proxy rewrites Host, and shows a gateway's own certificate at localhost, as the end of a tunnel would."""
    (tmp_path / "hosts.txt").write_text("gw0.invalid oslo holder,gateway,catalog")
    dlvr("keys", "init", "--site", tmp_path / "site", "--hosts", tmp_path / "hosts.txt")
    authority, keys = tmp_path / "site/cluster-ca.pem", tmp_path / "site/machines/gw0.invalid/gateway/keys"
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys / "cluster.pem", keys / "cluster.key")
    proxy = Proxy(cluster.gateways[0].url, PREFIX, rewrites_host=True, tls=tls)
    with proxy.serving() as address, far_from(address, 0.08) as distant:
        url = f"https://localhost:{distant.rpartition(':')[2]}{PREFIX}"
        client = python.Client(url, cluster.token, ca_file=authority)
        assert client.render("noise", width=32, limit_ms=30_000).is_full_detail
        with client.stream() as stream:
            assert list(stream.render("noise", width=32, limit_ms=30_000))[-1].is_full_detail
        assert render(url, cluster, tmp_path, "--ca-file", authority)[0] == 0

        browser.driver.execute_cdp_cmd("Security.setIgnoreCertificateErrors", {"ignore": True})
        browser.sign_in(url + VIEW, cluster.token)
        first = browser.wait_for_frame()
        assert first["url"] == f"wss{url.removeprefix('https')}/v1/stream"
        browser["from-z"].click()
        browser.wait_for_frame(first["seq"])
        assert browser.copy_link().startswith(f"{url}/#dataset=noise")
        browser.driver.refresh()
        browser["token"].send_keys(cluster.token + "\n")
        assert browser.wait_for_frame()["camera"]["elevation_deg"] == 90
        browser.set("mode", 2)
        browser.wait_for_slice("z = 8.5")
        browser["show-cluster"].click()
        wait_for(lambda: "cannot be checked from this address" in browser["cluster-cards"].text, "the cards")
        assert browser["alarms"].text == ""


def test_a_proxy_that_is_set_up_wrongly_is_never_called_late(
    browser: Browser, cluster: Cluster, tmp_path: Path
) -> None:
    proxy = Proxy(cluster.gateways[0].url, PREFIX, passes_websockets=False)
    with proxy.serving() as address:
        code, complaint = render(f"http://{address}/elsewhere", cluster, tmp_path)
        assert (code, "something other than a gateway answered" in complaint) == (1, True)
        with pytest.raises(python.BadSetup):
            python.Client(f"http://{address}/elsewhere", cluster.token).render("noise", limit_ms=30_000)

        browser.sign_in(f"http://{address}{PREFIX}/#dataset=noise&limit_ms=100", cluster.token)
        wait_for(lambda: "must pass WebSockets" in browser["problem"].text, "word of the proxy")
        browser.set("limit", 30)
        browser.wait_for_state("unconnected")
        assert "late" not in browser.states
        proxy.passes_websockets = True
        browser.wait_for_frame()

        proxy.rewrites_host, proxy.forwards_host = True, False
        browser["automatic"].click()
        wait_for(lambda: "X-Forwarded-Host" in browser["problem"].text, "word of the header")


def test_a_slow_link_gets_a_smaller_picture_until_the_limit_allows_more(browser: Browser, cluster: Cluster) -> None:
    with Proxy(cluster.gateways[0].url, bytes_per_s=SLOW_BYTES_PER_S).serving() as address:
        browser.sign_in(f"http://{address}/#dataset=noise&limit_ms=10000", cluster.token)
        small = browser.wait_for_frame()
        assert small["width"] * small["height"] < SLOW_BYTES_PER_S * 10 / 2
        assert "Smaller, for a link of" in browser["slow-link"].text
        browser.driver.save_screenshot(str(browser.folder / "slow.png"))
        browser.set("limit", 600)
        assert browser.wait_for_frame(small["seq"])["width"] == browser["stage"].size["width"] > small["width"]
        assert browser["slow-link"].text == ""
