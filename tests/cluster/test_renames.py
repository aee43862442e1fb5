"""No file takes its name before its bytes are synced, or a power cut could leave it empty."""

import os
import subprocess
import sys
from pathlib import Path

from harness import DLVR, wait_for

CHECK_RENAMES = DLVR.parents[1] / "tests/libcheck_renames.so"
SAVE = """
import dlvr, sys
frame = dlvr.Frame.load(sys.argv[1])
frame.save("again.png")
dlvr.save_movie([frame], "movie/")
"""


def test_nodes_commands_and_python_sync_what_they_rename(start_cluster, tmp_path, monkeypatch):
    assert CHECK_RENAMES.exists(), "run scripts/build all"
    log = tmp_path / "renames"
    monkeypatch.setenv("LD_PRELOAD", str(CHECK_RENAMES))
    monkeypatch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0")
    monkeypatch.setenv("RENAMES", str(log))
    cluster = start_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    (tmp_path / "request.json").write_text('{"dataset": "nova", "width": 64, "height": 64, "limit_ms": 20000}')
    cluster.run("render", tmp_path / "request.json", "-o", tmp_path / "frame.png")
    python = {"PYTHONPATH": str(Path(__file__).parents[2] / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
    subprocess.run([sys.executable, "-c", SAVE, "frame.png"], cwd=tmp_path, env=os.environ | python, check=True)
    wait_for(lambda: str(cluster.gateways[0].dir) in log.read_text(), "a gateway's notes")
    cluster.back_up(tmp_path / "catalog.db")
    cluster.restore(tmp_path / "catalog.db")

    lines = [line.split(" ", 1) for line in log.read_text().splitlines()]
    assert {"cluster.json", "frame.png", "again.png", "00000.png", "catalog.db"} <= {Path(to).name for _, to in lines}
    # A back-up moves each snapshot within its own draft.
    assert [to for state, to in lines if state != "synced" and ".part-" not in to] == []
