"""TCP may deliver a call long after its client has given up on it, and the closing of its connection later still."""

from __future__ import annotations

import re
import socket
import struct
from pathlib import Path

from harness import StartCluster, wait_for
from test_dialling_out import lose_all_packets
from uploads import Noise


def test_a_deletion_waits_for_a_sign_that_its_client_is_still_there(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    noise, gateway = Noise(cluster, side=1).put_all(), cluster.gateways[0]
    port = int(gateway.url.rpartition(":")[2])
    with socket.create_connection(("127.0.0.1", port)) as line:
        lose_all_packets(line)
        line.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        line.sendall(
            f"DELETE /v1/datasets/noise HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {cluster.token}\r\n\r\n".encode()
        )
        unacknowledged = re.compile(rf":{port:04X} \w+:{line.getsockname()[1]:04X} 01 (?!0{{8}})")
        wait_for(lambda: unacknowledged.search(Path("/proc/net/tcp").read_text()), "the gateway to send something")
    wait_for(lambda: gateway.metrics()["dlvr_client_connections"] == 0, "the call to end")
    noise.assert_reads_back()
