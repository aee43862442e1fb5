"""build/portable/dlvr, the one file that runs on any Linux. `scripts/build portable` makes it."""

from __future__ import annotations

import subprocess
from pathlib import Path

import numpy as np

import dlvr
import harness
from read_back import read_back

PORTABLE = Path(__file__).parents[2] / "build/portable/dlvr"
VIEW = {"dataset": "nova", "width": 200, "height": 150, "limit_ms": 60_000, "full_detail": True}


def test_it_loads_no_library():
    headers = subprocess.check_output(["readelf", "--program-headers", "--dynamic", PORTABLE], text=True)
    assert "LOAD" in headers
    assert "INTERP" not in headers
    assert "NEEDED" not in headers


def test_it_leaves_out_the_plug_ins_of_the_machines_openssl(tmp_path, monkeypatch):
    settings = tmp_path / "openssl.cnf"
    engine = "[engines]\nafalg = afalg\n[afalg]\ndefault_algorithms = ALL\n"
    settings.write_text("openssl_conf = start\n[start]\nengines = engines\n" + engine)
    monkeypatch.setenv("OPENSSL_CONF", str(settings))
    hosts = "--catalog", "127.0.0.1", "--gateways", "127.0.0.1"
    subprocess.run([PORTABLE, "keys", "init", "--site", tmp_path / "site", *hosts], check=True)
    assert "CERTIFICATE" in (tmp_path / "site/cluster-ca.pem").read_text()


def test_it_takes_over_a_cluster_of_the_ordinary_program_and_gives_the_same_bits(start_cluster, monkeypatch):
    cluster = start_cluster(holders=3)

    def picture():
        with dlvr.Client.local(cluster.dir) as client:
            return client.render(VIEW).image

    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 64)
    voxels, image = read_back(cluster, "nova"), picture()
    assert len(np.unique(image)) > 10
    cluster.down()

    monkeypatch.setattr(harness, "DLVR", PORTABLE)
    cluster.up()
    assert {node.command[0] for node in cluster.nodes} == {str(PORTABLE.resolve())}
    assert read_back(cluster, "nova").tobytes() == voxels.tobytes()
    np.testing.assert_array_equal(picture(), image)
    cluster.run("synth", "--dataset", "again", "--shape", 64, "--block", 64)
    assert read_back(cluster, "again").tobytes() == voxels.tobytes()

    by_name = cluster.gateways[0].url.replace("127.0.0.1", "localhost")
    monkeypatch.setenv("DLVR_TOKEN", cluster.token)
    assert "again" in harness.dlvr("dataset", "list", "--url", by_name).stdout
