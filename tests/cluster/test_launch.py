"""dlvr up, down and fault, and what every node process has."""

from __future__ import annotations

import contextlib
import http.client
import re
import shutil
import socket
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from dlvr import BadSetup, Client
from harness import Cluster, Node, StartCluster, dlvr, http_call, wait_for


def processes_of(cluster: Cluster) -> list[str]:
    found = []
    for file in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if f"{cluster.dir}/" in (command := file.read_text(errors="replace")):
                found.append(command)
    return found


def holders_in(gateway: Node, state: str) -> float:
    return gateway.metrics()[f'dlvr_holders{{state="{state}"}}']


def test_the_description_follows_the_options(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--slowdown", "1:3", "--seed", 7, holders=5, gateways=2, groups=4)
    assert [node.group for node in cluster.holders] == ["g0", "g1", "g2", "g3", "g0"]
    assert [node.group for node in cluster.gateways] == ["g0", "g1"]
    assert [Path(f"/proc/{node.pid}/comm").read_text() for node in cluster.catalog] == ["etcd\n"] * 5
    assert len({node.slowdown for node in cluster.holders if node.slowdown and 1 <= node.slowdown <= 3}) == 5
    for node in cluster.holders + cluster.gateways:
        assert http_call(node.status_url, "GET", "/healthz").status == 200
        assert node.metrics()["dlvr_node_connections"] >= 2
    assert dlvr("gateway", "--config", cluster.holders[0].config_file, check=False).returncode == 2
    assert "running already" in dlvr(*cluster.holders[0].command[1:], check=False).stderr
    logs = [node.log.read_text() for node in cluster.nodes]
    assert not any(cluster.token in text for text in processes_of(cluster) + logs)


def test_down_leaves_nothing_and_up_brings_the_same_cluster_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--slowdown", "1:3", holders=3)
    assert cluster.call("PUT", "/v1/datasets/kept", {"shape": [16, 16, 16], "block": 16, "timesteps": 1}).status < 300
    before = cluster.token, [(node.id, node.url, node.slowdown) for node in cluster.nodes]
    cluster.holders[0].restart()
    wait_for(lambda: cluster.holders[0].metrics(), "the holder to start")
    cluster.holders[1].pause()
    cluster.down()
    assert processes_of(cluster) == []

    assert cluster.run("up", "--holders", 2, check=False).returncode == 2
    cluster.up()
    assert (cluster.token, [(node.id, node.url, node.slowdown) for node in cluster.nodes]) == before
    assert cluster.call("GET", "/v1/datasets/kept").status == 200


def test_a_new_holder_goes_to_a_group_that_had_no_node(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=5, groups=6)
    cluster.up("--holders", 6)
    assert cluster.holders[5].group == "g5"


def test_a_running_cluster_gains_holders_that_take_copies(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "orphan_age_s=77", holders=3)
    block, voxels = "/v1/datasets/kept/timesteps/0/blocks/0", bytes(range(64)) * 256
    assert cluster.call("PUT", "/v1/datasets/kept", {"shape": [16, 16, 16], "block": 16, "timesteps": 1}).status < 300
    assert cluster.call("PUT", block, voxels).status < 300
    before = [node.pid for node in cluster.nodes]
    cluster.up("--holders", 5)
    assert [node.pid for node in cluster.nodes[:-2]] == before
    assert [(node.id, node.group) for node in cluster.holders[3:]] == [("h3", "g0"), ("h4", "g1")]
    assert cluster.holders[4].config["policy"]["orphan_age_s"] == 77
    cluster.run("drain", "h0")
    assert {entry["holder"] for entry in cluster.call("GET", f"{block}/holders").json()} >= {"h2", "h3"}
    assert cluster.call("GET", block).body == voxels


def test_up_starts_only_what_is_not_running(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    before = [node.pid for node in cluster.nodes]
    cluster.nodes[-1].kill()
    cluster.up()
    assert [node.pid for node in cluster.nodes[:-1]] == before[:-1]
    assert cluster.nodes[-1].running


@pytest.mark.parametrize(
    ("setting", "named"), [("log_level=loud", "log_level"), ("gateway.admin_token_file=/absent", "/absent")]
)
def test_a_failed_start_says_why_and_leaves_nothing(tmp_path: Path, setting: str, named: str) -> None:
    cluster = Cluster(tmp_path)
    done = cluster.run("up", "--set", setting, check=False)
    assert done.returncode != 0
    assert named in done.stderr
    assert processes_of(cluster) == []
    cluster.up()
    cluster.down()


def test_up_refuses_a_cluster_that_runs_another_release(start_cluster: StartCluster) -> None:
    """Python stands in for it: it holds the gateway's pid file, and tells another version."""
    cluster = start_cluster(holders=3)
    gateway = cluster.gateways[0]
    gateway.kill()
    hold = "import fcntl, sys; fcntl.lockf(file := open(sys.argv[1], 'a'), fcntl.LOCK_EX); print(flush=True); input()"
    command = sys.executable, "-c", hold, gateway.config["pid_file"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as other:
        other.stdout.readline()
        done = cluster.run("up", check=False)
        other.kill()
    assert done.returncode != 0 and "dlvr down --dir" in done.stderr
    cluster.up()


def test_a_copy_of_a_cluster_leaves_the_original_alone(start_cluster: StartCluster, tmp_path: Path) -> None:
    cluster, copy = start_cluster(holders=3), Cluster(tmp_path / "copy")
    assert cluster.call("PUT", "/v1/datasets/kept", {"shape": [16, 16, 16], "block": 16, "timesteps": 1}).status < 300
    shutil.copytree(cluster.dir, copy.dir, ignore=shutil.ignore_patterns("data"))
    try:
        assert "another program or cluster has that port" in copy.run("up", check=False).stderr
        assert "another one answers" in copy.run("dataset delete", "kept", check=False).stderr
        with pytest.raises(BadSetup, match="another one answers"):
            Client.local(copy.dir)
    finally:
        copy.down()
    assert cluster.call("GET", "/v1/datasets/kept").status == 200


def test_up_fails_if_a_members_port_is_taken(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    member = cluster.catalog[0]
    member.kill()
    with socket.create_server(("127.0.0.1", int(member.config["catalog"]["peers"][0].rpartition(":")[2]))):
        done = cluster.run("up", check=False)
    assert (done.returncode, "cat0 cannot listen" in done.stderr) == (1, True)


def test_up_leaves_the_others_running_if_a_holder_cannot_start(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    broken = cluster.node("h2")
    cluster.down()
    shutil.rmtree(broken.dir)
    broken.dir.touch()
    done = cluster.run("up", check=False)
    assert done.returncode == 1
    assert "Not a directory" in done.stderr and "without h2" in done.stderr
    wait_for(lambda: "3 up" in cluster.run("status", check=False).stdout, "the other holders to serve")


def test_up_goes_on_after_nodes_have_been_retired(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=5, gateways=2)
    retired, last = cluster.node("h1"), cluster.node("h4")
    cluster.run("retire", "gw1")
    assert cluster.call("GET", "/v1/gateways").json() == [cluster.gateways[0].url]
    cluster.run("drain", retired.id)
    retired.kill()
    last.kill()
    retired.config_file.unlink()
    assert "h1.toml is missing" in cluster.run("up", check=False).stderr
    shutil.rmtree(retired.dir)
    cluster.up("--holders", 5)
    assert [node.id for node in cluster.holders if node.running] == ["h0", "h2", "h3", "h4", "h5"]


def test_up_goes_on_with_the_nodes_of_a_first_up_that_was_interrupted(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    url, token = cluster.gateways[0].url, cluster.token
    cluster.holders[2].kill()
    for unwritten in "cluster.json", "config/founded":
        (cluster.dir / unwritten).unlink()
    cluster.up("--holders", 3)
    assert (cluster.gateways[0].url, cluster.token) == (url, token)


def test_the_description_has_the_admin_token_without_its_files_newline(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.down()
    (cluster.dir / "keys/admin-token").write_text("a-new-secret\n")
    cluster.up()
    assert cluster.token == "a-new-secret"
    assert cluster.call("GET", "/v1/tokens").status == 200


def test_two_ups_at_once_leave_one_cluster_running(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    cluster.down()
    with ThreadPoolExecutor() as pool:
        list(pool.map(cluster.run, ["up"] * 2))
    assert cluster.call("GET", "/v1/datasets").status == 200


def test_a_second_holder_of_one_name_waits_until_the_first_has_gone(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    first, second = cluster.holders[0], cluster.holders[3]
    second.wipe()
    config = second.config_file.read_text()
    second.config_file.write_text(re.sub(r"""(?m)^((name|keys_dir) = .*)h3(['"])$""", r"\1h0\3", config))
    second.restart()
    wait_for(lambda: b"another holder runs as h0" in http_call(second.status_url, "GET", "/healthz").body, "a refusal")
    first.kill()
    wait_for(lambda: http_call(second.status_url, "GET", "/healthz").status == 200, "it to take the other's place")


def test_clusters_can_start_side_by_side(start_cluster: StartCluster) -> None:
    with ThreadPoolExecutor() as pool:
        clusters = list(pool.map(lambda _: start_cluster(holders=3), range(3)))
    assert [cluster.call("GET", "/v1/datasets").status for cluster in clusters] == [200] * 3


def test_faults_are_off_by_default(tmp_path: Path) -> None:
    cluster = Cluster(tmp_path)
    try:
        cluster.up("--holders", 3)
        assert cluster.run("fault", "cut", "h0", check=False).returncode == 1
        assert http_call(cluster.holders[0].status_url, "POST", "/fault", b"cut").status == 403
    finally:
        cluster.down()


def test_a_cut_holds_traffic_until_it_heals(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    gateway, holder = cluster.gateways[0], cluster.holders[0]
    cluster.fault("cut", holder)
    wait_for(lambda: holders_in(gateway, "failed") == 1, "the gateway to miss the holder")
    cluster.fault("slow", holder, 1)
    cluster.fault("heal", holder)
    wait_for(lambda: holders_in(gateway, "live") == 3, "the holder to return")

    cluster.fault("cut", gateway)
    with contextlib.closing(http.client.HTTPConnection(gateway.url.removeprefix("http://"))) as client:
        client.request("GET", "/v1/datasets", headers={"Authorization": f"Bearer {cluster.token}"})
        client.sock.settimeout(3)
        with pytest.raises(TimeoutError):
            client.sock.recv(1)
        assert holders_in(gateway, "failed") == 0
        cluster.fault("heal", gateway)
        client.sock.settimeout(60)
        assert client.getresponse().status == 200


def test_a_missing_or_misspelt_command_gets_the_list_of_commands() -> None:
    for arguments, named in ((), "render"), (("rendr",), '"rendr"'), (("keys", "isue"), "revoke"):
        done = dlvr(*arguments, check=False)
        assert (done.returncode, named in done.stderr) == (2, True)


def test_status_shows_lost_catalog_members_and_gateways(start_cluster: StartCluster) -> None:
    def shows(*parts: str) -> None:
        wait_for(lambda: all(part in cluster.run("status").stdout for part in parts), f"the status to show {parts}")

    cluster = start_cluster(gateways=2)
    dead, stalled = cluster.catalog[:2]
    shows("up; 5 of 5 members")
    dead.kill()
    stalled.pause()
    cluster.gateways[1].kill()
    shows("up; 3 of 5 members", f"{stalled.config['listen']} is down", f"{cluster.gateways[1].url} does not answer")
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_catalog_members_up"] == 3, "the metric")
    stalled.resume()
    dead.restart()
    shows("up; 5 of 5 members", f"gw0 at {cluster.gateways[0].url}\n")


def test_status_names_gateways_and_leaves_out_retired_holders(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=11)
    cluster.run("drain", "h4")
    cluster.node("h4").kill()
    shown = wait_for(lambda: "1 retired" in (text := cluster.run("status").stdout) and text, "h4 to count as retired")
    assert f"gw0 at {cluster.gateways[0].url}" in str(shown) and "does not reach 1 holders" not in str(shown)
    assert re.findall(r"^h(\d+) ", str(shown), re.M) == [str(number) for number in range(11) if number != 4]


def test_up_returns_only_when_every_catalog_member_votes(
    start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """One member's etcd is slow to make its files, and the others do not need it."""
    (tmp_path / "etcd").write_text(
        f'#!/bin/sh\ncase "$*" in */cat1/*) sleep 8;; esac\nexec {shutil.which("etcd")} "$@"\n'
    )
    (tmp_path / "etcd").chmod(0o700)
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    cluster = start_cluster(holders=3)
    assert [member for member in cluster.catalog if not (member.dir / "etcd/member/wal").is_dir()] == []
