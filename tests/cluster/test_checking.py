"""`dlvr verify` and `dlvr bench` pass a sound cluster, and catch wrong answers."""

from __future__ import annotations

import contextlib
import json
import socket
import socketserver
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, Json, StartCluster, dlvr, wait_for
from uploads import move_copies_off

TRAFFIC = ("--dataset", "nova", "--users", 8, "--rate", 2, "--seconds", 8, "--size", 128, "--drags", 0.2, "--json")

pytestmark = [pytest.mark.no_sharing, pytest.mark.timed]


def load(cluster: Cluster) -> Cluster:
    cluster.run("synth", "--dataset", "nova", "--shape", 96, "--block", 16, "--timesteps", 2)
    return cluster


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    return load(start_module_cluster(holders=9))


def result_of(done: subprocess.CompletedProcess[str]) -> Json:
    assert done.stdout, done.stderr
    result: Json = json.loads(done.stdout)
    assert done.returncode == bool(result["violations"])
    return result


def kinds_in(result: Json) -> set[str]:
    return {violation["kind"] for violation in result["violations"]}


def test_verify_passes_a_frame_against_the_true_voxels_alone(cluster: Cluster, tmp_path: Path) -> None:
    frame = tmp_path / "frame.png"
    request = "--dataset", "nova", "--timestep", 1, "--width", 96, "--limit-ms", 10_000, "--every-ray"
    cluster.run("render", *request, "-o", frame)
    formula = ("verify", frame, "--json", "--synth", "nova", "--shape", 96, "--block", 16)

    result = result_of(cluster.run("verify", frame, "--json"))
    assert (result["pixels"], result["quality_db"], result["violations"]) == (96 * 96, 48, [])
    assert result_of(dlvr(*formula, "--pixels", 50)) == {**result, "pixels": 50}
    assert "picture.pixels" in kinds_in(result_of(dlvr(*formula, "--synth-seed", 2, check=False)))
    assert dlvr("verify", frame, check=False).returncode == 2


def test_bench_passes_with_stragglers_churn_and_a_flood(cluster: Cluster) -> None:
    result = result_of(cluster.run("bench", *TRAFFIC, "--stragglers", 2, "--churn", "--flood", 4, check=False))
    assert result["violations"] == []
    assert result["settled"] == 16
    assert result["headline_db"] > 15
    assert result["flood"]["frames_checked"] > 0
    assert "bench-flood" not in cluster.call("GET", "/v1/tokens").body.decode()


def test_bench_parts_share_out_the_users(cluster: Cluster, tmp_path: Path) -> None:
    settled = 0
    for part in range(2):
        log = tmp_path / f"part-{part}.jsonl"
        result = result_of(cluster.run("bench", *TRAFFIC, "--part", f"{part}/2", "--log", log))
        requests = [json.loads(line) for line in log.read_text().splitlines()]
        assert len(requests) == result["requests"]
        assert {request["user"] % 2 for request in requests} == {part}
        settled += sum("quality_db" in request for request in requests)
    assert settled == 16


def test_bench_catches_pictures_of_other_voxels(cluster: Cluster, tmp_path: Path) -> None:
    done = cluster.run("bench", *TRAFFIC, "--synth", "nova", "--synth-seed", 2, "--evidence", tmp_path, check=False)
    assert "picture.pixels" in kinds_in(result_of(done))
    assert list(tmp_path.glob("*.png"))


def test_bench_excuses_only_the_nodes_that_it_is_told_will_fail(start_cluster: StartCluster) -> None:
    cluster = load(start_cluster("--set", "region_copies=0,0,0", gateways=2))
    for holder in cluster.holders[1:]:
        holder.kill()
    brief = *TRAFFIC, "--synth", "nova", "--close-views", 0.5, "--sweeps", 0.5
    assert kinds_in(result_of(cluster.run("bench", *brief, check=False))) == {"order.event"}
    victim, other = cluster.gateways
    with ThreadPoolExecutor() as pool:
        bench = pool.submit(cluster.run, "bench", *brief, "--gateways-may-fail", other.url, check=False)
        wait_for(lambda: victim.metrics()["dlvr_client_streams"] > 0, "a stream")
        victim.kill()
        assert "stream.broke" in kinds_in(result_of(bench.result()))


def test_bench_does_not_excuse_a_gateway_that_is_up_and_ignores_a_stream(cluster: Cluster) -> None:
    def pass_on(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                sink.sendall(data)
                if b"upgrade: websocket" in data.lower() and data.startswith(b"GET"):
                    while source.recv(65536):
                        pass
            sink.shutdown(socket.SHUT_RDWR)

    class DropsStreamsRequests(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with socket.create_connection(("127.0.0.1", int(cluster.gateways[0].url.rpartition(":")[2]))) as inner:
                threading.Thread(target=pass_on, args=(inner, self.request), daemon=True).start()
                pass_on(self.request, inner)

    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), DropsStreamsRequests) as proxy:
        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{proxy.server_address[1]}"
        (token := cluster.dir / "bench-token").write_text(cluster.token)
        traffic = "--dataset", "nova", "--users", 2, "--rate", 0.8, "--seconds", 4, "--drags", 0, "--json"
        done = dlvr("bench", "--url", url, "--token-file", token, *traffic, "--gateways-may-fail", url, check=False)
        proxy.shutdown()
    assert "time.no_ending" in kinds_in(result_of(done))


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_bench_users_leave_a_failed_gateway(start_cluster: StartCluster, fault: str) -> None:
    cluster = load(start_cluster(gateways=2))
    victim = cluster.gateways[0]
    with ThreadPoolExecutor() as pool:
        bench = pool.submit(
            cluster.run, "bench", *TRAFFIC, "--synth", "nova", "--gateways-may-fail", victim.url, check=False
        )
        wait_for(lambda: victim.metrics()["dlvr_effort_ordered"] > 0, "a frame")
        getattr(victim, fault)()
        result = result_of(bench.result())
    assert result["violations"] == []
    assert result["settled"] >= 12, "each of the gateway's four users loses one settled request at most"
    assert result["refused_share"] == 0


def test_bench_does_not_hold_a_later_repair_against_true_events(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", "--set", "repair_grace_s=600")
    homes, others = cluster.holders[:3], cluster.holders[3:]
    for holder in others:
        holder.kill()
    load(cluster)
    for holder in others:
        holder.restart()
    for holder in homes:
        holder.kill()
    traffic = "--dataset", "nova", "--synth", "nova", "--seconds", 15, "--size", 128, "--holders-may-fail", "--json"
    with ThreadPoolExecutor() as pool:
        bench = pool.submit(cluster.run, "bench", *traffic, check=False)
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_client_streams"] > 1, "frames without their holders")
        for holder in homes:
            holder.restart()
        cluster.wait_until_serving()
        for holder in homes:
            move_copies_off(cluster, holder)
    assert "order.event" not in kinds_in(result_of(bench.result()))
