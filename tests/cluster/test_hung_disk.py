"""A holder whose disk takes no writes holds up no upload or gateway for long."""

from __future__ import annotations

import time
from pathlib import Path

from harness import DLVR, StartCluster, http_call, wait_for
from test_sessions import status_for
from uploads import Noise, meanwhile

HANG_SYNCS = DLVR.parents[1] / "tests/libhang_syncs.so"


def test_a_put_passes_over_a_holder_that_only_reads(start_cluster: StartCluster, tmp_path: Path) -> None:
    assert HANG_SYNCS.exists(), "run scripts/build all"
    cluster, hang = start_cluster(holders=4, groups=4), tmp_path / "hang"
    preload = {"LD_PRELOAD": str(HANG_SYNCS), "ASAN_OPTIONS": "verify_asan_link_order=0"}
    cluster.holders[0].restart(preload | {"DLVR_HANG_FILE": str(hang)})
    cluster.wait_until_serving()
    old, new = Noise(cluster, name="old").put_all(), Noise(cluster, side=2, name="new")
    hang.touch()
    with meanwhile(lambda turn: old.get(turn % len(old.blocks))):
        began = time.monotonic()
        new.put_all()
        assert time.monotonic() - began < 20  # The holder gives its disk up after 30 s.
    hang.unlink()
    new.assert_reads_back()


def test_a_gateway_with_a_new_admin_token_starts_beside_it(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, hang = start_cluster(gateways=2), tmp_path / "hang"
    hung, (first, rebuilt) = cluster.holders[0], cluster.gateways
    hung.restart(
        {"LD_PRELOAD": str(HANG_SYNCS), "ASAN_OPTIONS": "verify_asan_link_order=0", "DLVR_HANG_FILE": str(hang)}
    )
    cluster.wait_until_serving()
    rebuilt.wipe()
    (tmp_path / "token").write_text("a-new-secret")
    config = rebuilt.config_file.read_text()
    rebuilt.config_file.write_text(config.replace(rebuilt.config["gateway"]["admin_token_file"], f"{tmp_path}/token"))
    hang.touch()
    Noise(cluster, side=1)  # Its note holds up the holder's other notes.
    rebuilt.restart()
    wait_for(lambda: status_for(cluster.token, first) == 401, "the old token to be revoked")
    assert http_call(hung.status_url, "GET", "/healthz").status == 200  # It gives its disk up after 30 s.
