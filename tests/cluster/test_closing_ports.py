"""A firewall that is switched on before running holders keeps their open connections, and stops no copy or load."""

from __future__ import annotations

import contextlib
import re
import socket
import threading
from functools import partial

import pytest

from harness import StartCluster, wait_for
from loopback_server import serving
from uploads import Noise, block_bytes_on, status_of


@pytest.mark.parametrize("firewall", ["rejects", "drops"])
def test_repair_and_loads_get_past_ports_that_have_closed(start_cluster: StartCluster, firewall: str) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3)
    wiped, *walled = cluster.holders
    closed = threading.Event()

    def carry(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    def route(port: int, near: socket.socket) -> None:
        if closed.is_set():
            while firewall == "drops" and near.recv(1 << 16):
                pass
            return
        with socket.create_connection(("127.0.0.1", port)) as far:
            threading.Thread(target=carry, args=(far, near), daemon=True).start()
            carry(near, far)

    with contextlib.ExitStack() as stack:
        addresses = set()
        for holder in walled:
            address = stack.enter_context(serving(partial(route, int(holder.config["listen"].rpartition(":")[2]))))
            rest = re.sub(r"(?m)^advertise = .*\n", "", holder.config_file.read_text())
            holder.config_file.write_text(f"advertise = '{address}'\n{rest}")
            holder.restart()
            addresses.add(address)
        wait_for(lambda: addresses < {entry["address"] for entry in status_of(cluster)["holders"]}, "the addresses")
        cluster.wait_until_serving()
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_holders_calling"] == 0, "the gateway to dial them")
        Noise(cluster, side=2).put_all()
        stored = block_bytes_on(wiped)
        closed.set()
        wiped.wipe()
        wiped.restart()
        wait_for(lambda: block_bytes_on(wiped) == stored, "the copies to be made again")
        cluster.run("synth", "--dataset", "nova", "--shape", 32, "--block", 16, "--wait", 0)
