"""One gateway's view of the cluster does no harm to the users of another."""

from __future__ import annotations

import base64
import itertools
import json
import re

from harness import Node, StartCluster, dlvr, http_call, wait_for
from member_proxy import proxies_for
from test_sessions import wait_until_started

SESSIONS = base64.b64encode(b"dlvr/1/live/directory/session/")


def puts_a_session(txn: bytes) -> bool:
    keys = (step["request_put"]["key"] for step in json.loads(txn)["success"] if "request_put" in step)
    return any(key.encode().startswith(SESSIONS) for key in keys)


def test_a_gateway_serves_on_while_it_replaces_a_session_that_another_has_ended(start_cluster: StartCluster) -> None:
    """Only the first gateway's grace period ends, so it finds the other's witnesses out of date."""
    cluster = start_cluster("--set", "repair_grace_s=1", holders=7, gateways=2)
    patient = cluster.gateways[1]
    config = patient.config_file.read_text()
    patient.config_file.write_text(re.sub(r"(?m)^repair_grace_s = .*", "repair_grace_s = 600.0", config))

    def health() -> int:
        return http_call(patient.status_url, "GET", "/healthz").status

    with proxies_for(cluster, patient, cluster.catalog) as proxies:

        def health_without_a_session(holder: Node) -> int:
            for proxy in proxies:
                proxy.holds, proxy.held = SESSIONS, []
            holder.kill()
            wait_for(
                lambda: any(puts_a_session(txn) for proxy in proxies for txn in proxy.held),
                "it to ask for a new session",
            )
            status = health()
            wait_for(lambda: health() == 503, "its lease to run out")
            for proxy in proxies:
                proxy.holds = b""
            wait_for(lambda: health() == 200, "its new session")
            return status

        # A busy machine can use up the lease before the test looks. Without a lease, no look gets a 200.
        assert any(health_without_a_session(holder) == 200 for holder in cluster.holders[3:])


def test_a_gateway_that_outlives_its_catalog_voids_no_new_tokens_grants(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    restarted = cluster.gateways[0]
    for number in range(40):  # The new catalog's edition stays below the old one's.
        wait_for(
            lambda n=number: cluster.call("POST", "/v1/tokens", {"name": f"u{n}", "rights": "write"}).status != 503,
            "a token",
        )
    for member in cluster.catalog:
        member.wipe()
    for node in *cluster.catalog, restarted:
        node.restart()
    wait_until_started(cluster, restarted)
    wait_for(lambda: restarted.metrics()["dlvr_holders_ready"] == 3, "the holders")
    cluster.list_holders()
    users = ({"name": f"ada{n}", "rights": "write"} for n in itertools.count())  # A 503 may have used a name up.
    made = wait_for(lambda: (a := cluster.call("POST", "/v1/tokens", next(users))).status < 300 and a, "a token")
    (file := cluster.dir / "ada").write_text(made.json()["token"])
    file.chmod(0o600)
    dlvr("synth", "--url", restarted.url, "--token-file", file, "--dataset", "nova", "--shape", 32)


def test_a_frozen_gateway_keeps_no_holder_from_a_new_catalog(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    restarted, frozen = cluster.gateways
    frozen.pause()
    restarted.kill()
    for member in cluster.catalog:
        member.wipe()
    for node in *cluster.catalog, restarted:
        node.restart()
    wait_for(lambda: restarted.metrics()["dlvr_holders_ready"] == 3, "the holders")
