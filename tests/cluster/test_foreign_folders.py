"""A machine that has served another cluster brings nothing of it along."""

from __future__ import annotations

import shutil

import pytest

from harness import StartCluster, wait_for
from test_generations import await_memory
from uploads import Noise, status_of


@pytest.mark.parametrize("names_authority", [True, False], ids=["current", "as 0.4.0 left it"])
def test_folders_of_another_cluster_change_nothing(start_cluster: StartCluster, names_authority: bool) -> None:
    trial, cluster = start_cluster(holders=5), start_cluster(holders=4)
    trial.run("keys revoke", "h0")
    Noise(trial, side=1, name="theirs").put_all()
    wait_for(lambda: list(trial.node("h3").dir.glob("*.dataset")), "its note")
    await_memory(trial)
    trial.down()
    if not names_authority:
        (trial.node("h3").dir / "cluster").unlink()
        Noise(cluster, side=1, name="ours")
        cluster.run("dataset delete", "ours")
    token = cluster.run("token create", "ada").stdout.strip()
    holder, gateway = cluster.node("h3"), cluster.gateways[0]
    for node in holder, gateway:
        node.wipe()
        shutil.copytree(trial.node(node.id).dir, node.dir, dirs_exist_ok=True)
        node.restart()

    wait_for(lambda: not holder.running or cluster.call("GET", "/v1/datasets/theirs").status == 200, "a verdict")
    assert not holder.running and "has the data of another cluster" in holder.log.read_text()
    cluster.wait_until_serving()
    cluster.run("recover")
    assert cluster.call("GET", "/v1/datasets", token=token).json() == []
    assert len(status_of(cluster)["holders"]) == 4 and cluster.revoked() == []
    assert list(holder.dir.glob("*.blocks")), "its files are left alone"
    Noise(cluster, side=1).put_all()


def test_a_folder_that_names_no_authority_stays_out_until_it_is_adopted(start_cluster: StartCluster) -> None:
    """In a cluster that was never used, it looks like an own folder after the loss of all else."""
    trial, cluster = start_cluster(holders=3), start_cluster(holders=3)
    theirs = Noise(trial, side=1, name="theirs").put_all()
    trial.down()
    (trial.node("h2").dir / "cluster").unlink()
    holder = cluster.node("h2")
    holder.wipe()
    shutil.copytree(trial.node("h2").dir, holder.dir, dirs_exist_ok=True)
    holder.restart()
    wait_for(lambda: "--adopt h2" in holder.log.read_text(), "its refusal")
    assert "`dlvr recover --adopt h2`" in cluster.run("recover", check=False).stdout
    assert cluster.call("GET", "/v1/datasets").json() == []

    cluster.run("recover", "--adopt", "h2", check=False)
    cluster.wait_until_serving()
    cluster.run("recover")
    assert cluster.call("GET", theirs.path(0)).body == theirs.cut(0)
