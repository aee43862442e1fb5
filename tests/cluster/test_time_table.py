"""bench/time_table.py can still read what the nodes log, and `dlvr bench` reports their processor time."""

from __future__ import annotations

import json
import subprocess
import sys
from pathlib import Path

import pytest

from harness import StartCluster

SCRIPT = Path(__file__).parents[2] / "bench" / "time_table.py"
TRAFFIC = ("--dataset", "nova", "--users", 4, "--rate", 1, "--seconds", 4, "--size", 256, "--limit-ms", 3000)


def time_table(*arguments: object) -> str:
    return subprocess.run(
        [sys.executable, SCRIPT, *map(str, arguments)], check=True, stdout=subprocess.PIPE, text=True
    ).stdout


def test_the_tables_account_for_every_frame(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster = start_cluster("--set", "log_level=timing", "--slowdown", "1:2", holders=3, gateways=1)
    cluster.run("synth", "--dataset", "nova", "--shape", 128, "--block", 32)
    requests = tmp_path / "requests.jsonl"
    done = cluster.run("bench", *TRAFFIC, "--drags", 0, "--pixels", 16, "--log", requests, "--json", check=False)
    figures = json.loads(done.stdout)
    cluster.down()
    assert min(figures["processor_ms_per_frame"].values()) > 0

    tables = time_table("frames", "--requests", requests, "--logs", cluster.dir / "logs")
    rows = {cells[0]: cells[1:] for line in tables.splitlines() if (cells := line.strip("| ").split(" | "))}
    assert rows["requests; settled; traced to the end"] == [f"4; 4; {figures['outcomes']['final']}"]
    assert float(rows["frames under 30 dB"][0].rstrip("%")) == 100 * figures["poor_share"]
    phases = tables[tables.index("| admit") : tables.index("| **the whole request**")].splitlines()
    means = [float(line.split(" | ")[3].replace(",", "")) for line in phases]
    assert min(means) >= 0
    assert sum(means) == pytest.approx(float(rows["**the whole request**"][2].replace(",", "")), abs=len(means))
    assert float(rows["computing: rays and packing"][1].rstrip("%")) > 0

    (digests := tmp_path / "digests").mkdir()
    for log in (cluster.dir / "logs").iterdir():
        (digests / log.name).write_text(time_table("digest", log) if log.name.startswith("h") else log.read_text())
    from_digests = time_table("frames", "--requests", requests, "--logs", digests)
    assert from_digests.split("\n\n")[-1] == tables.split("\n\n")[-1]
