"""The command line and Python, against stand-ins for gateways that fail in ways that a test can order exactly."""

import contextlib
import http.server
import json
import subprocess
import threading

import numpy as np
import pytest

import dlvr
from harness import DLVR, http_call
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
    def by_command(*urls):
        command = [DLVR, "render", "--url", ",".join(urls), "-o", tmp_path / "frame.png", "-"]
        done = subprocess.run(command, input=json.dumps(REQUEST), env={"DLVR_TOKEN": "t"}, text=True, check=False)
        assert done.returncode == 0
        return 200, (tmp_path / "frame.png").read_bytes()

    return by_command if request.param == "command" else lambda *urls: (200, dlvr.Client(urls, "t").render(REQUEST).png)


def test_a_gateway_that_has_restarted_is_asked_again(render, stand_in, frame):
    assert render(stand_in(answering(HANG_UP, HANG_UP, frame)), stand_in(answering(HANG_UP))) == frame


@pytest.mark.parametrize("page", [b"<h1>Bad Gateway</h1>", b'{"error": "no upstream"}'])
def test_a_proxy_whose_gateway_is_down_is_passed_over(render, stand_in, frame, page):
    assert render(stand_in(lambda *call: (502, page)), stand_in(answering(frame))) == frame


def test_a_second_gateways_refusal_does_not_beat_the_first_ones_frame(render, stand_in, frame):
    """The first is well, but so far away that it seems stalled."""
    has_refused = threading.Event()

    def far(method, path, body):
        has_refused.wait(60)
        return frame if method == "POST" else HANG_UP

    def near(method, path, body):
        if method == "POST":
            threading.Timer(0.1, has_refused.set).start()
        return NO_TIME if method == "POST" else (200, b"[]")

    assert render(stand_in(far), stand_in(near)) == frame


def test_python_never_gives_the_frame_of_another_request(stand_in, frame):
    with pytest.raises(dlvr.DlvrError, match="another request"):
        dlvr.Client(stand_in(answering(frame)), "t").render(REQUEST, timestep=1)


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
