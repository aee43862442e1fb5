"""Calls a node as another node would, following docs/internals/formats.md."""

from __future__ import annotations

import socket
import ssl
import struct
from pathlib import Path

import xxhash

from harness import Node

CALL, REPLY, FAULT = 1, 2, 3
BULK_LANE = 3


class CallFault(Exception):
    """Its argument is the fault's reason."""


def _varint(data: bytes, at: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        value, shift, at = value | (data[at] & 0x7F) << shift, shift + 7, at + 1
        if data[at - 1] < 0x80:
            return value, at


def _field_at(message: bytes, at: int) -> tuple[int, int, int]:
    """Its number, and where its bytes start and end."""
    key, at = _varint(message, at)
    if key & 7 == 0:
        size = _varint(message, at)[1] - at
    elif key & 7 == 2:
        size, at = _varint(message, at)
    else:
        size = 8 if key & 7 == 1 else 4
    return key >> 3, at, at + size


def field(message: bytes, number: int) -> bytes:
    """The bytes of a protobuf message's first field with this number. Empty if it has none."""
    at = 0
    while at < len(message):
        key, start, at = _field_at(message, at)
        if key == number:
            return message[start:at]
    return b""


def without(message: bytes, number: int) -> bytes:
    """The protobuf message, less its fields with this number."""
    kept, at = b"", 0
    while at < len(message):
        key, _, end = _field_at(message, at)
        kept += b"" if key == number else message[at:end]
        at = end
    return kept


def connect(to: Node, keys_of: Node | None, version: str = "dlvr/8") -> ssl.SSLSocket:
    context = ssl.create_default_context(cafile=Path(to.config["keys_dir"]) / "cluster-ca.pem")
    context.check_hostname = False
    context.set_alpn_protocols([version])
    if keys_of:
        keys = Path(keys_of.config["keys_dir"])
        context.load_cert_chain(keys / "cluster.pem", keys / "cluster.key")
    host, _, port = to.config["listen"].rpartition(":")
    return context.wrap_socket(socket.create_connection((host, port), timeout=60))


def call(to: Node, keys_of: Node | None, name: str, body: bytes = b"", reply_lane: int | None = None) -> bytes:
    """Gives the reply's body. Raises CallFault, or an OSError if the node hangs up."""
    kind = xxhash.xxh3_64_intdigest(f"dlvr.wire.{name}".encode()) & 0xFFFFFFFF
    packet = struct.pack("<5I", CALL, kind, 1, len(body), 0) + body
    with connect(to, keys_of) as connection, connection.makefile("rb") as stream:
        connection.sendall(struct.pack("<I", len(packet)) + packet)
        lanes: dict[int, bytes] = {}  # A read's reply takes the bulk lane.
        while header := stream.read(4):
            lane = header[3]
            lanes[lane] = lanes.get(lane, b"") + stream.read(int.from_bytes(header[:3], "little"))
            while len(came := lanes[lane]) >= 20 and len(came) >= (
                end := 20 + sum(struct.unpack_from("<2I", came, 12))
            ):
                packet, lanes[lane] = came[:end], came[end:]
                if packet[0] == FAULT:
                    raise CallFault(field(packet[20:], 2).decode())
                if packet[0] == REPLY:
                    assert reply_lane in (None, lane)
                    return packet[20:]
    raise ConnectionResetError
