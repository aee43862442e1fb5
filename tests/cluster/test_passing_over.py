"""The command line and Python, against stand-ins for gateways that fail in ways that a test can order exactly."""

import contextlib
import http.server
import json
import re
import select
import socket
import ssl
import subprocess
import threading
import time
from urllib.parse import urlsplit

import numpy as np
import pytest

import dlvr
from harness import DLVR, http_call
from harness import dlvr as run_dlvr
from loopback_server import serving
from read_back import noise, read_back

REQUEST = {"dataset": "nova", "width": 32, "limit_ms": 10_000}
NO_TIME = 503, json.dumps({"status": "refused", "reason": "no_time", "message": "no time"}).encode()
HANG_UP = None


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(holders=3, gateways=2)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    return cluster


@pytest.fixture(scope="module")
def frame(cluster):
    return 200, cluster.call("POST", "/v1/frames", REQUEST | {"limit_ms": 60_000}).body


@pytest.fixture
def stand_in():
    """Gives the URL of a server whose answer, a status and a body, is `answer(method, path, body)`."""
    with contextlib.ExitStack() as servers:

        def start(answer):
            class Handler(http.server.BaseHTTPRequestHandler):
                def respond(self):
                    body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                    if outcome := answer(self.command, self.path, body):
                        self.send_response_only(outcome[0])
                        self.send_header("Content-Length", len(outcome[1]))
                        self.end_headers()
                        self.wfile.write(outcome[1])

                do_GET = do_POST = do_PUT = respond

            return "http://" + servers.enter_context(serving(lambda near: Handler(near, ("", 0), None)))

        yield start


def answering(*answers):
    """A gateway that is well, and gives these to its frames' requests in turn, and then the last again."""
    left = list(answers)
    return lambda method, path, body: (200, b"[]") if method == "GET" else left.pop(0) if left[1:] else left[0]


@pytest.fixture(params=["command", "python"])
def render(request, tmp_path):
    def by_command(*urls, request=REQUEST):
        command = [DLVR, "render", "--url", ",".join(urls), "-o", tmp_path / "frame.png", "-"]
        done = subprocess.run(command, input=json.dumps(request), env={"DLVR_TOKEN": "t"}, text=True, check=False)
        assert done.returncode == 0
        return 200, (tmp_path / "frame.png").read_bytes()

    def by_python(*urls, request=REQUEST):
        return 200, dlvr.Client(urls, "t").render(request).png

    return by_command if request.param == "command" else by_python


def test_a_gateway_that_has_restarted_is_asked_again(render, stand_in, frame):
    assert render(stand_in(answering(HANG_UP, HANG_UP, frame)), stand_in(answering(HANG_UP))) == frame


@pytest.mark.parametrize("page", [b"<h1>Bad Gateway</h1>", b'{"error": "no upstream"}'])
def test_a_proxy_whose_gateway_is_down_is_passed_over(render, stand_in, frame, page):
    assert render(stand_in(lambda *call: (502, page)), stand_in(answering(frame))) == frame


def test_a_second_gateways_refusal_does_not_beat_the_first_ones_frame(render, stand_in, frame):
    """The first is well, but so far away that it seems stalled."""
    has_refused = threading.Event()

    def far(method, path, body):
        if path.startswith("/v1/filler/"):
            return 200, b""
        has_refused.wait(60)
        return frame if method == "POST" else HANG_UP

    def near(method, path, body):
        if method == "POST":
            threading.Timer(0.1, has_refused.set).start()
        return NO_TIME if method == "POST" else (200, b"[]")

    assert render(stand_in(far), stand_in(near)) == frame


def test_one_url_is_enough_while_the_link_is_measured(render, stand_in, frame):
    other, has_listed = stand_in(answering(frame)), threading.Event()

    def dies_at_its_first_filler(method, path, body):
        if path == "/v1/gateways" and not has_died.is_set():
            has_listed.set()
            return 200, json.dumps([other]).encode()
        if path == "/v1/filler/0":
            return 200, b""
        has_listed.wait(1)
        has_died.set()
        return HANG_UP

    has_died = threading.Event()
    assert render(stand_in(dies_at_its_first_filler)) == frame


@pytest.mark.parametrize("client", ["command", "post", "stream"])
def test_opening_a_connection_comes_off_the_limit(cluster, tmp_path, client):
    """A proxy hangs up on any connection that it has answered, and takes 300 ms over each new one's handshake."""
    (tmp_path / "hosts.txt").write_text("localhost oslo holder,gateway,catalog")
    run_dlvr("keys", "init", "--site", tmp_path / "site", "--hosts", tmp_path / "hosts.txt")
    authority, keys = tmp_path / "site/cluster-ca.pem", tmp_path / "site/machines/localhost/gateway/keys"
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(keys / "cluster.pem", keys / "cluster.key")
    gateway = urlsplit(cluster.gateways[0].url)

    def relay(plain):
        time.sleep(0.3)
        with tls.wrap_socket(plain, server_side=True) as near:
            call = near.recv(1 << 16)
            if not call.startswith((b"POST", b"GET /v1/stream")):
                return near.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\n[]")
            with socket.create_connection((gateway.hostname, gateway.port)) as far:
                far.sendall(call)
                while data := (end := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                    (far if end is near else near).sendall(data)

    request = REQUEST | {"limit_ms": 20_000}
    with serving(relay) as address:
        url = f"https://localhost:{address.rpartition(':')[2]}"
        python = dlvr.Client(url, cluster.token, ca_file=authority)
        if client == "command":
            command = [DLVR, "render", "--url", url, "--ca-file", authority, "-o", tmp_path / "a.png", "-"]
            subprocess.run(command, input=json.dumps(request), env={"DLVR_TOKEN": cluster.token}, text=True, check=True)
            drawn = dlvr.Frame((tmp_path / "a.png").read_bytes())
        else:
            drawn = python.render(request) if client == "post" else list(python.progressive(request))[-1]
    assert drawn.request["limit_ms"] <= 20_000 - 300


def test_a_suggested_limit_allows_for_opening_a_connection(stand_in, monkeypatch):
    def refuses(method, path, body):
        if method == "GET":
            return 200, b"[]"
        return 503, json.dumps({"reason": "no_time", "message": "try 11000 ms", "retry_limit_ms": 11_000}).encode()

    connect = socket.create_connection
    monkeypatch.setattr(socket, "create_connection", lambda *where: time.sleep(0.3) or connect(*where))
    with pytest.raises(dlvr.Refused) as refusal:
        dlvr.Client(stand_in(refuses), "t").render(REQUEST)
    assert refusal.value.retry_limit_ms >= 11_000 + 300
    assert f"try {refusal.value.retry_limit_ms} ms" in str(refusal.value)


def stated_mbit(render, frame, seconds_for, **settings):
    """What a client says of its link with its first frame's request, if a filler takes `seconds_for(its size)`."""
    stated = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def respond(self, body, seconds=0):
            self.send_response_only(200)
            self.send_header("Content-Length", len(body))
            self.end_headers()
            time.sleep(seconds)
            self.wfile.write(body)

        def do_GET(self):
            size = self.path.partition("/v1/filler/")[2]
            if size == "0":
                time.sleep(seconds_for(0))
            self.respond(bytes(int(size)), seconds_for(int(size)) * (size != "0")) if size else self.respond(b"[]")

        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            stated.append(float(self.headers.get("Dlvr-Link-Mbit", "nan")))
            self.respond(frame[1])

    with serving(lambda near: Handler(near, ("", 0), None)) as address:
        render(f"http://{address}", request={"dataset": "nova", "limit_ms": 10_000, **settings})
    return stated[0]


def test_a_shapers_burst_is_not_taken_for_the_link(render, frame):
    assert stated_mbit(render, frame, lambda size: 0 if size < 128 << 10 else size / 500e3) < 30


def test_the_link_is_stated_for_a_small_picture_too_since_its_manifest_may_be_large(render, frame):
    assert stated_mbit(render, frame, lambda size: size / 500e3, width=32) < 30


@pytest.mark.parametrize("render", ["command"], indirect=True)
def test_a_distant_link_is_measured(render, frame):
    """Slow start makes its first filler take longer than a fifth of the limit."""
    assert stated_mbit(render, frame, lambda size: 2.4 if size else 0.6) < 30


def slow_to_measure(answer, calls):
    def respond(method, path, body):
        calls.append(json.loads(body) if method == "POST" else path)
        if size := path.partition("/v1/filler/")[2]:
            time.sleep(1)
            return 200, bytes(int(size))
        return answer if method == "POST" else (200, b"[]")

    return respond


def test_measuring_a_distant_link_comes_off_the_limit_and_is_cut_short(render, stand_in, frame):
    render(stand_in(slow_to_measure(frame, calls := [])), request={"dataset": "nova", "limit_ms": 14_000})
    assert [call["limit_ms"] <= 13_000 for call in calls if isinstance(call, dict)] == [True]
    assert [call for call in calls if "/v1/filler/" in call] == ["/v1/filler/0"]


def test_a_second_gateway_suggests_no_shorter_limit_than_the_callers(stand_in, monkeypatch, tmp_path):
    def dying(method, path, body):
        time.sleep(method == "POST")
        return HANG_UP if method == "POST" else (200, b"[]")

    def refusing(method, path, body):
        if method == "GET":
            return 200, b"[]"
        ms = json.loads(body)["limit_ms"] + 100
        return 503, json.dumps({"reason": "no_time", "message": f"a limit of {ms} ms", "retry_limit_ms": ms}).encode()

    urls = [stand_in(dying), stand_in(refusing)]
    with pytest.raises(dlvr.Refused) as refused:
        dlvr.Client(urls, "t").render(REQUEST)
    assert refused.value.retry_limit_ms > REQUEST["limit_ms"]
    monkeypatch.setenv("DLVR_TOKEN", "t")
    options = "--url", ",".join(urls), "--dataset", "nova", "--limit-ms", 10_000, "-o", tmp_path / "frame.png"
    assert int(re.search(r"limit of (\d+) ms", run_dlvr("render", *options, check=False).stderr)[1]) > 10_000


def test_a_suggested_limit_allows_for_measuring_the_link(stand_in, monkeypatch, tmp_path):
    refusal = {"reason": "no_time", "message": "try a limit of 15000 ms", "retry_limit_ms": 15_000}
    gateway = stand_in(slow_to_measure((503, json.dumps(refusal).encode()), []))
    with pytest.raises(dlvr.Refused) as refused:
        dlvr.Client(gateway, "t").render("nova", limit_ms=14_000)
    assert refused.value.retry_limit_ms > 16_000
    monkeypatch.setenv("DLVR_TOKEN", "t")
    options = "--url", gateway, "--dataset", "nova", "--limit-ms", 14_000, "-o", tmp_path / "frame.png"
    assert int(re.search(r"limit of (\d+) ms", run_dlvr("render", *options, check=False).stderr)[1]) > 16_000


@pytest.mark.parametrize("client", ["command", "python"])
def test_a_call_leaves_the_last_gateway_for_one_that_has_restarted(stand_in, monkeypatch, client):
    calls, thawed = [], threading.Event()

    def restarting(method, path, body):
        calls.append(path)
        return HANG_UP if path == "/v1/datasets" and calls.count(path) == 1 else (200, b"[]")

    def frozen(*call):
        thawed.wait(100)

    urls = [stand_in(restarting), stand_in(frozen)]
    monkeypatch.setenv("DLVR_TOKEN", "t")
    try:
        dlvr.Client(urls).datasets() if client == "python" else run_dlvr("dataset", "list", "--url", ",".join(urls))
    finally:
        thawed.set()
    assert calls.count("/v1/datasets") == 2


def test_no_client_takes_what_a_recovery_has_found_so_far_for_all(cluster, stand_in, monkeypatch):
    short = cluster.call("GET", "/v1/datasets/nova").json() | {"timesteps": 3, "ready": [2], "recovering": True}
    url = stand_in(lambda method, path, body: (200, json.dumps(short if path.endswith("/nova") else []).encode()))
    monkeypatch.setenv("DLVR_TOKEN", "t")
    with pytest.raises(dlvr.Refused, match="recovering"):
        dlvr.Client(url).value("nova", (1, 1, 1))
    assert "recovering" in run_dlvr("value", "--url", url, "--dataset", "nova", "--at", "1,1,1", check=False).stderr


def test_python_never_gives_the_frame_of_another_request(stand_in, frame):
    with pytest.raises(dlvr.DlvrError, match="another request"):
        dlvr.Client(stand_in(answering(frame)), "t").render(REQUEST, timestep=1)


def test_reading_leaves_a_stalled_gateway_long_before_its_timeout(cluster, stand_in, tmp_path):
    is_over = threading.Event()
    urls = stand_in(lambda *call: is_over.wait(300) and HANG_UP), cluster.gateways[0].url
    command = [DLVR, "read", "--url", ",".join(urls), "--dataset", "nova", "-o", tmp_path / "a.npy"]
    try:
        subprocess.run(command, env={"DLVR_TOKEN": cluster.token}, check=True, timeout=29)
    finally:
        is_over.set()
    np.testing.assert_array_equal(np.load(tmp_path / "a.npy"), read_back(cluster, "nova"))


def test_ingest_needs_only_one_url(cluster, stand_in, tmp_path):
    def dies_at_the_first_commit(method, path, body):
        if path == "/v1/ingest/commit":
            has_died.set()
        if has_died.is_set():
            return HANG_UP
        answer = http_call(cluster.gateways[0].url, method, path, body, cluster.token)
        return answer.status, answer.body

    has_died = threading.Event()
    np.save(path := tmp_path / "a.npy", values := noise(40, 40, 40))
    command = [DLVR, "ingest", "--url", stand_in(dies_at_the_first_commit), "--dataset", "one", "--wait", "0", path]
    subprocess.run(command, env={"DLVR_TOKEN": cluster.token}, check=True)
    assert has_died.is_set()
    np.testing.assert_array_equal(read_back(cluster, "one"), values)
