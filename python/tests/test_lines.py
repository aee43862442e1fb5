"""Answers that come in lines, with bytes between them."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest

import dlvr
from dlvr.gateways import Gateways


@contextlib.contextmanager
def answering(body):
    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            self.rfile.read(int(self.headers["Content-Length"]))
            self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: application/x-ndjson\r\n\r\n" + body)

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        yield Gateways([f"http://127.0.0.1:{server.server_port}"], "token", None)


@pytest.mark.parametrize("lacking", [0, 1, 300_000])
def test_a_part_is_read_whole_or_not_at_all(lacking):
    values = bytes(range(256)) * 1200
    answer = b"part\n" + values + b"last\n"
    with answering(answer[: -5 - lacking] if lacking else answer) as gateways:
        lines, room = [], bytearray(len(values))

        def take(line):
            lines.append(line)
            return memoryview(room) if line == b"part" else None

        if lacking:
            with pytest.raises(dlvr.Unreachable):
                gateways.exchange(gateways.urls[0], "POST", "/", on_line=take)
        else:
            gateways.exchange(gateways.urls[0], "POST", "/", on_line=take)
            assert (lines, room) == ([b"part", b"last"], values)


def test_an_error_in_the_progress_function_is_not_blamed_on_the_gateway():
    def give_up(done):
        raise TimeoutError("the user's own")

    with answering(b'{"status": "running", "done": 0.5}\n') as gateways, pytest.raises(TimeoutError, match="own"):
        dlvr.Client(gateways.urls[0], "token").statistics("any", progress=give_up)
