"""Records what users send and get back, and which nodes were out meanwhile. promises.py judges the record."""

from __future__ import annotations

import contextlib
import http.client
import json
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from functools import cached_property

import websocket

from harness import Cluster, Json, Node, manifest_of, wait_for


@dataclass
class Message:
    at: float  # Seconds of the wall clock, which nodes' logs use too.
    body: bytes | str

    @cached_property
    def fields(self) -> Json:
        """A notice, or a manifest with the status "final" or "preview"."""
        if isinstance(self.body, str):
            return dict(json.loads(self.body))
        manifest = manifest_of(self.body)
        return {**manifest, "status": "final" if manifest["final"] else "preview"}

    @property
    def status(self) -> str:
        return str(self.fields["status"])


@dataclass
class Exchange:
    request: Json
    gateway: Node
    sent_at: float = field(default_factory=time.time)
    answers: list[Message] = field(default_factory=list)

    @property
    def due(self) -> float:
        return self.sent_at + (int(self.request["limit_ms"]) + 200) / 1000

    @property
    def frames(self) -> list[Message]:
        return [answer for answer in self.answers if isinstance(answer.body, bytes)]

    @property
    def ending(self) -> Message | None:
        return next((answer for answer in self.answers if answer.status != "preview"), None)


@dataclass
class Outage:
    node: Node
    kind: str
    began: float = field(default_factory=time.time)
    ended: float = float("inf")


class User:
    """One WebSocket. Answers are only timed as they come, and read later, so that the recorder adds little delay."""

    def __init__(self, gateway: Node, token: str) -> None:
        self.gateway = gateway
        self.exchanges: list[Exchange] = []
        self.messages: list[Message] = []
        self.hung_up_at: float | None = None
        self._filed = 0
        url = gateway.url.replace("http", "ws") + "/v1/stream"
        self._socket = websocket.create_connection(url, subprotocols=["dlvr", token], skip_utf8_validation=True)
        threading.Thread(target=self._listen, daemon=True).start()

    def _listen(self) -> None:
        with contextlib.suppress(OSError, websocket.WebSocketException):
            while body := self._socket.recv():
                self.messages.append(Message(time.time(), body))
        self.hung_up_at = time.time()

    def send(self, request: Json) -> Exchange:
        frame = websocket.ABNF.create_frame(json.dumps({**request, "seq": len(self.exchanges)}), 1).format()
        self.exchanges.append(Exchange(request, self.gateway))
        self._socket.sock.sendall(frame)
        return self.exchanges[-1]

    def wait_for_endings(self) -> None:
        def have_ended() -> bool:
            for message in self.messages[self._filed :]:
                self.exchanges[message.fields["seq"]].answers.append(message)
                self._filed += 1
            return all(exchange.ending or time.time() > exchange.due + 5 for exchange in self.exchanges)

        wait_for(have_ended, "the last endings")

    def close(self) -> None:
        self.wait_for_endings()
        self._socket.abort()


class Record:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.users: list[User] = []
        self.posts: list[Exchange] = []
        self.outages: list[Outage] = []

    @property
    def exchanges(self) -> list[Exchange]:
        return [*self.posts, *(exchange for user in self.users for exchange in user.exchanges)]

    @contextlib.contextmanager
    def user(self, gateway: int = 0, token: str = "") -> Iterator[User]:
        with contextlib.closing(User(self.cluster.gateways[gateway], token or self.cluster.token)) as user:
            self.users.append(user)
            yield user

    def post(self, request: Json, gateway: int = 0) -> Exchange:
        exchange = Exchange(request, self.cluster.gateways[gateway])
        self.posts.append(exchange)
        with contextlib.suppress(OSError, http.client.HTTPException):
            answer = self.cluster.call("POST", "/v1/frames", request, gateway=gateway)
            exchange.answers.append(Message(time.time(), answer.body if answer.status == 200 else answer.body.decode()))
        return exchange

    @contextlib.contextmanager
    def outage(self, kind: str, *nodes: Node) -> Iterator[None]:
        """`kind` is "kill", "wipe", "pause", "cut" or "slow"."""
        with contextlib.ExitStack() as undo:
            for node in nodes:
                outage = Outage(node, kind)
                self.outages.append(outage)
                self._begin(outage)
                undo.callback(self._end, outage)
            yield

    def _begin(self, outage: Outage) -> None:
        if outage.kind == "cut":
            self.cluster.fault("cut", outage.node)
        elif outage.kind == "slow":
            self.cluster.fault("slow", outage.node, 20)
        else:
            getattr(outage.node, outage.kind)()

    def _end(self, outage: Outage) -> None:
        if outage.kind == "cut":
            self.cluster.fault("heal", outage.node)
        elif outage.kind == "slow":
            self.cluster.fault("slow", outage.node, 1)
        elif outage.kind == "pause":
            outage.node.resume()
        else:
            outage.node.restart()
        outage.ended = time.time()
