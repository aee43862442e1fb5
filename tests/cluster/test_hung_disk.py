"""A holder whose disk takes no writes holds up no upload or gateway for long."""

from __future__ import annotations

import time
from concurrent import futures
from pathlib import Path

from harness import DLVR, Node, StartCluster, http_call, wait_for
from test_sessions import status_for
from uploads import Noise, block_bytes_on, meanwhile

HANG_SYNCS = DLVR.parents[1] / "tests/libhang_syncs.so"


def restart_with_a_disk_that_can_hang(node: Node, hang: Path) -> None:
    """Its syncs wait while that file exists."""
    assert HANG_SYNCS.exists(), "run scripts/build all"
    preload = {"LD_PRELOAD": str(HANG_SYNCS), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    node.restart(preload | {"DLVR_HANG_FILE": str(hang)})


def test_a_put_passes_over_a_holder_that_only_reads(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, hang = start_cluster(holders=4, groups=4), tmp_path / "hang"
    restart_with_a_disk_that_can_hang(cluster.holders[0], hang)
    cluster.wait_until_serving()
    old, new = Noise(cluster, name="old").put_all(), Noise(cluster, side=2, name="new")
    hang.touch()
    with meanwhile(lambda turn: old.get(turn % len(old.blocks))):
        began = time.monotonic()
        new.put_all()
        assert time.monotonic() - began < 20  # The holder gives its disk up after 30 s.
    hang.unlink()
    new.assert_reads_back()


def test_a_gateway_starts_beside_it_after_a_power_cut(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, hang = start_cluster(), tmp_path / "hang"
    hung, gateway = cluster.holders[0], cluster.gateways[0]
    restart_with_a_disk_that_can_hang(hung, hang)
    cluster.wait_until_serving()
    token = cluster.run("token create", "ada").stdout.strip()
    hang.touch()
    noise = Noise(cluster, side=1)  # Its note holds up the holder's other notes.
    gateway.wipe()
    for member in cluster.catalog:
        member.kill()
    for node in *cluster.catalog, gateway:
        node.restart()
    wait_for(lambda: status_for(token, gateway) == 200, "the gateway")
    cluster.run("token revoke", "ada")
    assert status_for(token, gateway) == 401
    assert http_call(hung.status_url, "GET", "/healthz").status == 200  # It gives its disk up after 30 s.
    hang.unlink()
    noise.put_all().assert_reads_back()


def test_its_audit_does_not_hide_that_another_holder_was_wiped(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, hang = start_cluster(holders=3), tmp_path / "hang"
    hung, wiped, _ = cluster.holders
    restart_with_a_disk_that_can_hang(hung, hang)
    cluster.wait_until_serving()
    for name in "kept", "deleted":
        Noise(cluster, side=1, name=name).put_all()
    stored = block_bytes_on(wiped)
    hang.touch()
    with futures.ThreadPoolExecutor(1) as pool:
        # It takes effect at once, but its answer waits for the hung holder's group to note it.
        deletion = pool.submit(cluster.run, "dataset delete", "deleted", check=False)
        # All holders are audited together, and one cannot drop its copy.
        wait_for(lambda: block_bytes_on(wiped) < stored, "the audit")
        wiped.wipe()
        wiped.restart()
        log = cluster.gateways[0].log
        wait_for(lambda: f"holder {wiped.id} has lost 1 copies" in log.read_text(), "the loss to show")
        assert http_call(hung.status_url, "GET", "/healthz").status == 200  # It gives its disk up after 30 s.
        hang.unlink()
    assert deletion.result().returncode == 0 or "the change is in force" in deletion.result().stderr


def test_a_derivation_waits_for_a_holder_that_an_upload_would_pass_over(
    start_cluster: StartCluster, tmp_path: Path
) -> None:
    cluster, hang = start_cluster(holders=4, groups=4), tmp_path / "hang"
    busy = Noise(cluster, side=1).put_all().holders(0)[0]
    restart_with_a_disk_that_can_hang(busy, hang)
    cluster.wait_until_serving()
    hang.touch()
    with futures.ThreadPoolExecutor(1) as pool:
        derived = pool.submit(cluster.run, "derive", "--dataset", "twice", "2 * noise")
        is_early = futures.wait([derived], timeout=7).done
        hang.unlink()
    assert not is_early
    assert derived.result().returncode == 0
