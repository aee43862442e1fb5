"""An upload that has ended before any commit leaves copies on holders. No recovery may save those."""

from __future__ import annotations

import http.server
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from catalog_records import lose_catalog
from harness import Cluster, Node, StartCluster, dlvr, pause_together, wait_for
from node_protocol import call, field
from test_forgetful_catalog import only_these_run
from test_recovery import await_recovery, write_off
from test_unheard_holders import NO_REPAIR
from uploads import Noise, block_bytes_on


def restart_without(cluster: Cluster, absent: list[Node]) -> None:
    for node in cluster.nodes:
        node.kill()
    for node in cluster.nodes:
        if node not in absent:
            node.restart()
    cluster.wait_until_serving()
    await_recovery(cluster)


def has_withdrawn_copies(cluster: Cluster, holder: Node) -> bool:
    return bool(field(call(holder, cluster.gateways[0], "SetAside"), 5))


def refuse_for_want_of_holders(cluster: Cluster) -> Noise:
    """Only the first holder gets a copy. The others are down afterwards."""
    noise = Noise(cluster, side=1)
    for holder in cluster.holders[1:]:
        holder.pause()
    assert noise.put(0) == 503
    for holder in cluster.holders[1:]:
        holder.kill()
    return noise


def test_a_restart_saves_no_upload_that_had_too_few_holders(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    noise = refuse_for_want_of_holders(cluster)
    restart_without(cluster, cluster.holders[1:])
    assert noise.get(0).status == 404
    only_these_run(cluster, cluster.holders)
    Noise(cluster, side=1, seed=2).put_all().assert_reads_back()


def test_an_unconfirmed_upload_that_nothing_marks_is_ready_only_on_three_holders(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    noise, (first, *others) = Noise(cluster, side=1), cluster.holders
    pause_together(others)
    with ThreadPoolExecutor() as threads:
        status = threads.submit(noise.put, 0)
        wait_for(lambda: block_bytes_on(first), "its first copy", pause_s=0.005)
        cluster.gateways[0].kill()
    assert status.result() == 0
    restart_without(cluster, others)
    assert cluster.call("GET", "/v1/datasets/noise").json()["ready"] == []
    assert cluster.call("GET", "/v1/datasets/noise/timesteps/0").json()["saved"] == []
    assert noise.frame().json()["reason"] == "not_ready"
    noise.assert_reads_back()

    only_these_run(cluster, cluster.holders)
    wait_for(lambda: cluster.call("GET", "/v1/datasets/noise").json()["ready"] == [0], "repair")
    assert len(noise.holders(0)) == 3
    wait_for(noise.draws_whole, "a frame")


def test_the_same_bytes_count_once_they_are_saved_though_no_receipt_is_left(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    noise, (first, *others) = refuse_for_want_of_holders(cluster), cluster.holders
    only_these_run(cluster, cluster.holders)
    noise.put_all()
    for node in cluster.gateways + cluster.holders:
        node.kill()
    (receipts,) = first.dir.glob("*.receipts")
    receipts.unlink()
    first.restart()
    lose_catalog(cluster)
    write_off(cluster, others, "--prefer", first.id)
    noise.assert_reads_back()


@pytest.mark.parametrize("then", ["a restart", "the loss of the catalog"])
def test_no_recovery_saves_what_a_revoked_loader_has_left(
    start_cluster: StartCluster, tmp_path: Path, then: str
) -> None:
    cluster = start_cluster(*NO_REPAIR, holders=3)
    noise, token = Noise(cluster, side=1), cluster.run("token create", "ada", "--rights", "write").stdout.strip()

    class RevokesAtTheCommit(http.server.BaseHTTPRequestHandler):
        def relay(self) -> None:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            if self.path.startswith("/v1/ingest/commit"):
                cluster.run("token revoke", "ada", check=False)
            answer = cluster.call(self.command, self.path, body, token=token)
            self.send_response_only(answer.status)
            self.send_header("Content-Length", str(len(answer.body)))
            self.end_headers()
            self.wfile.write(answer.body)

        do_GET = do_PUT = do_POST = relay

    (tmp_path / "token").write_text(token)
    np.save(tmp_path / "t.npy", np.ones((16, 16, 16), np.float32))
    with http.server.HTTPServer(("127.0.0.1", 0), RevokesAtTheCommit) as server:
        threading.Thread(target=server.serve_forever, args=[0.05]).start()
        try:
            through = "--url", f"http://127.0.0.1:{server.server_port}", "--token-file", tmp_path / "token"
            loaded = dlvr("ingest", *through, "--dataset", "noise", "--block", 16, tmp_path / "t.npy", check=False)
        finally:
            server.shutdown()
    assert loaded.returncode != 0 and all(list(holder.dir.glob("*.blocks")) for holder in cluster.holders)
    wait_for(lambda: all(has_withdrawn_copies(cluster, holder) for holder in cluster.holders), "the marks")
    if then == "a restart":
        restart_without(cluster, [])
    else:
        lose_catalog(cluster)
        cluster.run("recover", check=False)
    assert noise.get(0).status == 404
    if then == "a restart":
        noise.put_all().assert_reads_back()
