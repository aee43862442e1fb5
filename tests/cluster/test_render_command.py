"""`dlvr render` and `dlvr manifest`, on a real cluster."""

from __future__ import annotations

import contextlib
import itertools
import json
import os
import struct
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest

from dlvr import Client, Frame, Refused, orbit, save_movie
from harness import DLVR, Cluster, StartCluster, dlvr, manifest_of, wait_for
from test_api import Stream

SMALL = ("--dataset", "nova", "--width", 64)
PATIENT = (*SMALL, "--limit-ms", 30_000)


@pytest.fixture
def cluster(start_cluster: StartCluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> Cluster:
    monkeypatch.chdir(tmp_path)
    cluster = start_cluster("--set", "repair_grace_s=600", "--set", "cluster_edge=1", gateways=2)
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 16, "--wait", 0)
    return cluster


def test_options_files_and_saved_frames_all_make_requests(cluster: Cluster) -> None:
    options = (*PATIENT, "--colormap", "viridis_r", "--layers", 3, "--azimuth", -20, "--range", "0.1,20")
    Path("view.json").write_bytes(b"\xef\xbb\xbf" + cluster.run("render", *options, "--resolve").stdout.encode())
    cluster.run("render", *options, "-o", "options.png")
    cluster.run("render", "view.json", "-o", "file.png")
    report = json.loads(cluster.run("render", "file.png", "--full-detail", "--json", "-o", "paper.png").stdout)

    request = manifest_of(Path("options.png").read_bytes())["request"]
    assert json.loads(dlvr("manifest", "file.png", "--request").stdout) == request
    paper = json.loads(dlvr("manifest", "paper.png", "--json").stdout)
    assert paper["request"] == {**request, "full_detail": True, "limit_ms": 600_000}
    assert set(paper["blocks"]["level"]) == {0}
    assert report["at_level"] == [len(paper["blocks"]["id"]), 0, 0, 0]

    # Each change to a saved frame leaves its other settings alone.
    cluster.run("render", "file.png", "--zoom", 2, "-o", "closer.png")
    cluster.run("render", "closer.png", "--colormap", "grey", "-o", "grey.png")
    expected = json.loads(Path("view.json").read_text(encoding="utf-8-sig"))
    expected["camera"] |= {"zoom": 2, "azimuth_deg": 5}
    expected["transfer"]["colormap"] = "grey"
    expected["background"] = [0, 0, 0]
    assert json.loads(cluster.run("render", "grey.png", "--azimuth", 5, "--resolve").stdout) == expected

    for arguments, code, named in (
        ((*SMALL, "--colormap", "jet"), 2, "transfer.colormap"),
        (("absent.json",), 2, "absent.json"),
        (("--dataset", "absent", "--limit-ms", 30_000), 1, "absent"),
    ):
        done = cluster.run("render", *arguments, check=False)
        assert done.returncode == code
        assert named in done.stderr


def test_saving_leaves_the_whole_new_file_or_the_whole_old_one(cluster: Cluster) -> None:
    def render(output: str, before: str = "", stdout: object = subprocess.PIPE) -> subprocess.CompletedProcess[bytes]:
        words = [DLVR, "render", "--dir", cluster.dir, *PATIENT, "-o", output]
        return subprocess.run(["sh", "-c", f'{before} exec "$@"', "-", *map(str, words)], stdout=stdout, check=False)

    Path("out").mkdir()
    old, link = Path("out/old.png"), Path("out/link.png")
    old.write_bytes(b"old")
    old.chmod(0o604)
    link.symlink_to("old.png")
    for output in "out/old.png", "out/link.png", "out/new.png":
        assert render(output, "trap '' XFSZ; ulimit -f 1;").returncode == 1
        assert (old.read_bytes(), sorted(os.listdir("out"))) == (b"old", ["link.png", "old.png"])

    assert render("out/link.png").returncode == 0
    assert manifest_of(old.read_bytes()) and link.is_symlink() and old.stat().st_mode & 0o777 == 0o604
    old.unlink()
    assert render("out/link.png", "umask 027;").returncode == 0
    assert manifest_of(old.read_bytes()) and link.is_symlink() and old.stat().st_mode & 0o777 == 0o640

    pictures = [render("/dev/stdout").stdout]
    for output, before in ("/dev/stdout", ""), ("/dev/fd/3", "exec 3>&1 >/dev/null;"):
        with tempfile.TemporaryFile(dir="out") as file:
            assert render(output, before, stdout=file).returncode == 0
            file.seek(0)
            pictures.append(file.read())
    assert [(png[:4], png[-8:-4]) for png in pictures] == [(b"\x89PNG", b"IEND")] * 3
    assert sorted(os.listdir("out")) == ["link.png", "old.png"]


@pytest.mark.parametrize("kind", ["linked", "another's"])
def test_saving_keeps_a_files_other_names_and_its_owner(cluster: Cluster, kind: str) -> None:
    (old := Path("old.png")).write_bytes(b"old")
    if kind == "linked":
        os.link(old, "other.png")
    elif os.geteuid() == 0:
        os.chown(old, 1000, 1001)
    else:
        pytest.skip("only root can give a file away")
    before = old.stat()
    cluster.run("render", *PATIENT, "-o", old)
    assert manifest_of(old.read_bytes())
    assert (old.stat().st_uid, old.stat().st_gid, old.stat().st_nlink) == (
        before.st_uid,
        before.st_gid,
        before.st_nlink,
    )


@pytest.mark.parametrize("saver", ["command", "python"])
@pytest.mark.parametrize(("holder", "kind"), [("out/old.png", "access"), ("out", "default")])
def test_saving_neither_drops_an_acl_nor_adds_one(cluster: Cluster, saver: str, holder: str, kind: str) -> None:
    Path("out").mkdir()
    (old := Path("out/old.png")).write_bytes(b"old")
    entries = (1, 7, -1), (2, 6, os.getuid()), (4, 0, -1), (16, 6, -1), (32, 0, -1)  # A named user, and not the group.
    acl = struct.pack("<I", 2) + b"".join(struct.pack("<HHi", *entry) for entry in entries)
    try:
        os.setxattr(holder, f"system.posix_acl_{kind}", acl)
    except OSError as error:
        pytest.skip(f"this file system takes no ACL: {error}")

    def rights() -> object:
        return old.stat().st_mode, {name: os.getxattr(old, name) for name in os.listxattr(old)}

    before = rights()
    cluster.run("render", *PATIENT, "-o", old if saver == "command" else "frame.png")
    if saver == "python":
        Frame.load("frame.png").save(old)
    assert manifest_of(old.read_bytes())
    assert (rights(), os.listdir("out")) == (before, ["old.png"])


@pytest.mark.timed
def test_missing_blocks_warn_and_fail_a_figure(cluster: Cluster) -> None:
    for holder in cluster.holders:
        holder.kill()
    assert "missing" in cluster.run("render", *SMALL, "--limit-ms", 3000).stderr
    assert "missing" in dlvr("manifest", "frame.png").stderr
    assert dlvr("manifest", "frame.png").stdout.endswith("Holders that have more detail have failed.\n")
    assert (
        cluster.run("render", *SMALL, "--full-detail", "--limit-ms", 3000, "-o", "paper.png", check=False).returncode
        == 4
    )
    assert not Path("paper.png").exists()


def test_it_moves_on_from_a_stalled_or_dead_gateway_and_is_late_without_any(cluster: Cluster) -> None:
    cluster.gateways[0].pause()
    assert drawn_request(cluster)["limit_ms"] < 10_000
    cluster.gateways[0].kill()
    drawn_request(cluster)
    cluster.gateways[1].pause()
    done = cluster.run("render", *SMALL, "--limit-ms", 300, "--json", check=False)
    assert (done.returncode, json.loads(done.stdout)["status"]) == (3, "late")


def drawn_request(cluster: Cluster) -> dict[str, int]:
    cluster.run("render", *SMALL, "--limit-ms", 10_000)
    return dict(manifest_of(Path("frame.png").read_bytes())["request"])


def test_https_needs_the_right_certificate(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    for name in "right", "wrong":
        command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1"
        subprocess.run([*command.split(), "-keyout", f"{name}.key", "-out", f"{name}.pem"], check=True)
    gateway = cluster.gateways[0]
    keys = f'[gateway]\ntls_certificate = "{Path("right.pem").absolute()}"\ntls_key = "{Path("right.key").absolute()}"'
    gateway.config_file.write_text(gateway.config_file.read_text().replace("[gateway]", keys))
    gateway.restart()
    cluster.wait_until_serving()
    cluster.gateways[1].kill()

    monkeypatch.setenv("DLVR_TOKEN", cluster.token + "\n")
    url = gateway.url.replace("http", "https")

    def render(at: str, authority: str) -> subprocess.CompletedProcess[str]:
        return dlvr("render", "--url", at, "--ca-file", authority, *PATIENT, check=False)

    wait_for(lambda: render(url, "right.pem").returncode == 0, "a frame over HTTPS")
    assert "certificate" in render(url, "wrong.pem").stderr
    assert "certificate" in render(url.replace("127.0.0.1", "localhost"), "right.pem").stderr
    assert "gone.pem, which is not a file" in render(url, "gone.pem").stderr

    monkeypatch.setenv("DLVR_CA_FILE", "gone.pem")  # As after the loss of a site's folder.
    Path("hosts.txt").write_text("localhost oslo holder,gateway,catalog")
    dlvr("keys", "init", "--site", "site", "--hosts", "hosts.txt")


def test_measuring_a_link_does_not_get_a_users_frames_refused(cluster: Cluster) -> None:
    token = cluster.call("POST", "/v1/tokens", {"name": "ada", "rights": "read"}).json()["token"]
    url, request = cluster.gateways[0].url, {"dataset": "nova", "width": 64, "limit_ms": 30_000}
    Path("token").write_text(token)
    for _ in range(3):
        assert {cluster.call("GET", f"/v1/filler/{1 << 20}", token=token).status for _ in range(8)} <= {200, 429}
        assert cluster.call("POST", "/v1/frames", request, token=token).status == 200

    def render(number: int) -> None:
        dlvr("render", "--url", url, "--token-file", "token", *PATIENT, "-o", f"{number}.png")
        with Client(url, token) as client:
            client.render(request)

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(render, range(20)))


def test_a_user_past_a_limit_waits_unless_a_deadline_is_at_stake(cluster: Cluster) -> None:
    token = cluster.call("POST", "/v1/tokens", {"name": "ada", "rights": "read"}).json()["token"]
    Path("token").write_text(token)
    url = cluster.gateways[0].url
    command = "render", "--url", url, "--token-file", "token"
    with Client(url, token) as client, ThreadPoolExecutor(5) as pool:
        with contextlib.ExitStack() as streams:
            for _ in range(16):
                streams.enter_context(contextlib.closing(Stream(cluster, token)))
            waiting = [
                pool.submit(dlvr, *command, *SMALL, "--full-detail"),
                pool.submit(client.render, "nova", width=64, full_detail=True),
                pool.submit(list, client.progressive("nova", width=64, full_detail=True)),
                pool.submit(save_movie, orbit(client, "nova", 2, width=64, limit_ms=30_000), "orbit.gif"),
            ]
            with pytest.raises(Refused, match="16 streams"):
                client.render("nova", width=64, limit_ms=30_000)
            assert "16 streams" in dlvr(*command, *PATIENT, check=False).stderr
            assert not wait(waiting, timeout=1).done
        for call in waiting:
            call.result()
    assert Frame.load("frame.png").is_full_detail
    assert Path("orbit.gif").exists()


def test_calls_other_than_frames_wait_out_a_users_limits(tmp_path: Path) -> None:
    statuses = itertools.cycle([429, 429, 200])

    class Gateway(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.send_response(status := next(statuses) if self.path == "/v1/datasets" else 200)
            self.end_headers()
            self.wfile.write(b"[]" if status == 200 else b'{"reason": "too_many_calls", "message": "too many"}')

    (token := tmp_path / "token").write_text("token")
    with ThreadingHTTPServer(("127.0.0.1", 0), Gateway) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        url = f"http://127.0.0.1:{server.server_port}"
        dlvr("dataset", "list", "--url", url, "--token-file", token)
        with Client(url, "token") as client:
            assert client.datasets() == []
        server.shutdown()
