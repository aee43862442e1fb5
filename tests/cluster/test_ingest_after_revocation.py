"""A load that is under way sends a revoked holder nothing more."""

import signal
import subprocess
import time

import numpy as np

from harness import DLVR, wait_for
from read_back import noise, read_back

TERMS_LIFETIME_S = 4


def test_a_running_load_learns_of_a_revoked_holder(start_cluster, tmp_path):
    cluster = start_cluster("--link-mbit", 100, holders=4, groups=4)
    stolen = cluster.holders[3]
    np.save(path := tmp_path / "a.npy", values := noise(256, 256, 256))

    def stored():
        return int(subprocess.run(["du", "-sb", stolen.dir], capture_output=True).stdout.split()[0])

    empty = stored()
    options = "--dir", cluster.dir, "--dataset", "d", "--memory-mb", "1", "--wait", "0"
    with subprocess.Popen([DLVR, "ingest", *options, path]) as loader:
        wait_for(lambda: stored() > empty + 100_000, "its first blocks")
        loader.send_signal(signal.SIGSTOP)
        try:
            assert cluster.call("PUT", f"/v1/holders/{stolen.id}/revoked").status < 300
            time.sleep(TERMS_LIFETIME_S)
            before = stored()
        finally:
            loader.send_signal(signal.SIGCONT)
    assert loader.returncode == 0
    assert stored() - before < values.nbytes / 3, "at most one batch was on its way"
    np.testing.assert_array_equal(read_back(cluster, "d"), values)
