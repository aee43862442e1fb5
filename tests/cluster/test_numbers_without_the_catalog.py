"""Reductions and derivations on a gateway whose link to the catalog stalls."""

import os
import subprocess

import numpy as np

import dlvr
from catalog_link import catalog_link
from harness import DLVR, wait_for
from test_without_the_catalog import CUT, create, save


def test_the_first_ready_timestep_is_not_guessed(start_cluster):
    cluster = start_cluster(holders=3, gateways=2)
    call = "POST", "/v1/reductions", {"kind": "statistics", "dataset": "run"}
    with catalog_link(cluster, cluster.gateways[CUT]) as flows:
        create(cluster, "run")
        save(cluster, "run", 1)
        assert cluster.call(*call, gateway=CUT).json()["timestep"] == 1
        flows.clear()
        save(cluster, "run", 0)
        assert cluster.call(*call, gateway=CUT).json().get("reason") == "from_memory"


def test_the_command_carries_a_derivation_on_at_another_gateway(start_cluster):
    cluster = start_cluster(holders=3, gateways=2)
    dlvr.Client.local(cluster.dir).upload("run", *np.ones((60, 16, 16, 16), "f4"))
    access = os.environ | {"DLVR_URL": cluster.gateways[CUT].url, "DLVR_TOKEN": cluster.token}

    def ready():
        return cluster.call("GET", "/v1/datasets/twice").json().get("ready")

    with (
        catalog_link(cluster, cluster.gateways[CUT]) as flows,
        subprocess.Popen([DLVR, "derive", "--dataset", "twice", "2 * run"], env=access) as command,
    ):
        wait_for(ready, "its first timestep")
        flows.clear()
    assert (command.returncode, ready()) == (0, list(range(60)))
