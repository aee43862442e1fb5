"""A script may read its stream only while it waits for an answer, and so answer pings only after its next request."""

from __future__ import annotations

import itertools
import json
import select
import socket
import time
from collections.abc import Callable, Iterator

import pytest
import websocket

from harness import Cluster, Json, StartCluster, manifest_of

# On the slowest link, its picture would need a fifth of its limit.
FRAME: Json = {"dataset": "nova", "width": 720, "height": 720, "limit_ms": 4000}
PAUSE_S = 5

pytestmark = [pytest.mark.no_sharing, pytest.mark.timed]


class Script:
    def __init__(self, cluster: Cluster, address: str) -> None:
        url = cluster.gateways[0].url
        sock = socket.create_connection(("127.0.0.1", int(url.rpartition(":")[2])), 60, (address, 0))
        url = url.replace("http", "ws") + "/v1/stream"
        self.stream = websocket.create_connection(url, 60, subprotocols=["dlvr", cluster.token], socket=sock)
        self.seq = 0

    def ask(self, request: Json) -> str:
        """Gives "final", or the reason of the refusal."""
        self.seq += 1
        self.stream.send(json.dumps(request | {"seq": self.seq}))
        while isinstance(message := self.stream.recv(), bytes):
            if manifest_of(message)["final"]:
                return "final"
        return str(json.loads(message)["reason"])

    def answer_pings(self) -> None:
        while select.select([self.stream.sock], [], [], 0.5)[0]:
            assert self.stream.recv_data(control_frame=True)[0] == websocket.ABNF.OPCODE_PING


@pytest.fixture(scope="module")
def cluster(start_module_cluster: StartCluster) -> Cluster:
    cluster = start_module_cluster(holders=3)
    cluster.run("synth", "--dataset", "nova", "--shape", 32)
    return cluster


@pytest.fixture
def connect(cluster: Cluster) -> Iterator[Callable[[str], Script]]:
    scripts: list[Script] = []

    def add(address: str) -> Script:
        scripts.append(Script(cluster, address))
        return scripts[-1]

    yield add
    for script in scripts:
        script.stream.shutdown()


def test_a_pause_after_a_frame_is_not_taken_for_a_narrow_link(
    cluster: Cluster, connect: Callable[[str], Script]
) -> None:
    scripts = [connect("127.0.0.2"), connect("127.0.0.3")]
    for pause_s in 0, PAUSE_S, PAUSE_S:
        time.sleep(pause_s)
        assert [script.ask(FRAME) for script in scripts] == ["final"] * 2
        assert cluster.gateways[0].metrics()["dlvr_client_link_narrowed"] == 0


def test_nor_is_a_pause_that_ends_before_the_next_request(connect: Callable[[str], Script]) -> None:
    script = connect("127.0.0.1")
    for pause_s in PAUSE_S, PAUSE_S, 0:
        assert script.ask(FRAME) == "final"
        time.sleep(pause_s)
        script.answer_pings()


def test_a_pause_after_a_refusal_is_not_taken_for_the_round_trip(connect: Callable[[str], Script]) -> None:
    script = connect("127.0.0.1")
    time.sleep(1)
    assert script.ask(FRAME | {"timestep": 9}) != "final"
    for _ in range(2):
        time.sleep(PAUSE_S)
        assert script.ask(FRAME | {"width": 64, "height": 64}) == "final"


def test_a_round_of_pings_behind_a_picture_grows_no_faster_than_any_other(connect: Callable[[str], Script]) -> None:
    """The picture leaves far sooner than the gateway expects of a link that it has not timed yet."""
    stream = connect("127.0.0.4").stream
    stream.send(json.dumps(FRAME | {"seq": 1, "width": 400, "height": 400}))
    rounds, unanswered, has_picture = [0], [], False
    while len(rounds) < 4:
        frame = stream.recv_frame()
        if frame.opcode != websocket.ABNF.OPCODE_PING:
            has_picture = True
        elif not frame.data.strip():
            rounds[-1] += 1
        else:  # Numbered pings mark a round's ends.
            unanswered.append(frame.data)
            if int(frame.data) % 2 and rounds[-1]:
                rounds.append(0)
        while has_picture and unanswered:
            stream.pong(unanswered.pop(0))
    assert all(later <= 4 * earlier + 4 for earlier, later in itertools.pairwise(rounds)), rounds
