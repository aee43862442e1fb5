"""A series stays whole while holders and gateways come and go."""

import json
import os
import subprocess
import threading

import numpy as np
import pytest

import dlvr
from dlvr.reduction_call import _Call
from harness import DLVR
from test_reductions_under_faults import gateway_in_use, homes_of

STEPS = 300


@pytest.mark.parametrize("gateway_fails", [False, True])
def test_blocks_that_return_after_the_bins_were_chosen_stay_listed(start_cluster, monkeypatch, gateway_fails):
    cluster = start_cluster(holders=9, gateways=2)
    client, other = dlvr.Client.local(cluster.dir), dlvr.Client.local(cluster.dir)
    values = np.random.default_rng(1).random((64, 64, 64), "f4")
    values[:16, :16, :16] += 100
    client.upload("core", values, values, block=16)
    away = homes_of(cluster, "core", 0)
    for holder in away:
        holder.kill()
    gateway, take = gateway_in_use(cluster, client), _Call.take

    def take_and_interfere(call, text):
        take(call, text)
        line = json.loads(text)
        if (line["status"] == "ok" or (not gateway_fails and line["done"] >= 0.5)) and not away[0].running:
            for holder in away:
                holder.restart()
            other.statistics("core")
            if gateway_fails:
                gateway.kill()
                raise ConnectionResetError

    monkeypatch.setattr(_Call, "take", take_and_interfere)
    with pytest.warns(dlvr.MissingBlocksWarning):
        found = client.histogram("core", timesteps=[1, 0], allow_missing=True)
    assert away[0].running and 0 in found.missing_blocks[1]
    assert found.count.sum(axis=1).tolist() == [values.size - 16**3 * len(blocks) for blocks in found.missing_blocks]


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster(holders=3, gateways=2)
    dlvr.Client.local(cluster.dir).upload("steps", *np.arange(4.0).reshape(-1, 1, 1, 1))
    return cluster


def restart(cluster, gateway):
    gateway.kill()
    gateway.restart()
    cluster.wait_until_serving()


def test_the_command_outlasts_a_rolling_restart_from_one_url(cluster):
    """Its lines are so long that the pipe holds it back."""
    timesteps = [step % 4 for step in range(STEPS)]
    arguments = (
        "profile",
        "--dataset",
        "steps",
        "--timesteps",
        ",".join(map(str, timesteps)),
        "--bins",
        "8192",
        "--json",
    )
    access = os.environ | {"DLVR_URL": cluster.gateways[0].url, "DLVR_TOKEN": cluster.token}
    with subprocess.Popen([DLVR, *arguments], stdout=subprocess.PIPE, env=access) as command:
        lines = [command.stdout.readline()]
        for gateway in cluster.gateways:
            restart(cluster, gateway)
            lines += [command.stdout.readline() for _ in range(STEPS // 3)]
        lines += command.stdout
    assert command.returncode == 0 and [json.loads(line)["timestep"] for line in lines] == timesteps


def test_python_outlasts_a_rolling_restart_from_one_url(cluster, monkeypatch):
    client, take = dlvr.Client(cluster.gateways[0].url, cluster.token), _Call.take
    turn = threading.Lock()  # The next gateway can answer, on another thread, before the last is seen to be dead.

    def take_one_result(call, text):
        take(call, text)
        if json.loads(text).get("timestep", 3) < 3:
            with turn:
                for gateway in cluster.gateways:
                    if not gateway.running:
                        restart(cluster, gateway)
                gateway_in_use(cluster, client).kill()
            raise ConnectionResetError

    monkeypatch.setattr(_Call, "take", take_one_result)
    assert client.statistics("steps", timesteps="all").max.tolist() == [0, 1, 2, 3]
    turn.acquire()  # A thread that is left over must not restart a gateway of a stopped cluster.
