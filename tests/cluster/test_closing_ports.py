"""Neither a firewall that is switched on before running holders, nor a stalled relay, keeps them from each other."""

from __future__ import annotations

import contextlib
import re
import socket
import threading
from collections.abc import Callable, Iterator
from functools import partial

import pytest

import dlvr
from harness import Cluster, Node, StartCluster, wait_for
from loopback_server import serving
from test_dialling_out import close_ports
from uploads import Noise, block_bytes_on, status_of


@contextlib.contextmanager
def through_proxies(
    cluster: Cluster, holders: list[Node], route: Callable[[int, socket.socket], None]
) -> Iterator[None]:
    """`route` gets a holder's port, and a call for it. The gateway has made its calls when this begins."""
    with contextlib.ExitStack() as stack:
        addresses = set()
        for holder in holders:
            address = stack.enter_context(serving(partial(route, int(holder.config["listen"].rpartition(":")[2]))))
            rest = re.sub(r"(?m)^advertise = .*\n", "", holder.config_file.read_text())
            holder.config_file.write_text(f"advertise = '{address}'\n{rest}")
            holder.restart()
            addresses.add(address)
        wait_for(lambda: addresses <= {entry["address"] for entry in status_of(cluster)["holders"]}, "the addresses")
        cluster.wait_until_serving()
        wait_for(lambda: cluster.gateways[0].metrics()["dlvr_holders_calling"] == 0, "the gateway to dial them")
        yield


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)


@contextlib.contextmanager
def behind(firewall: str, cluster: Cluster, walled: list[Node]) -> Iterator[threading.Event]:
    closed = threading.Event()

    def route(port: int, near: socket.socket) -> None:
        if closed.is_set():
            while firewall == "drops" and near.recv(1 << 16):
                pass
            return
        with socket.create_connection(("127.0.0.1", port)) as far:
            threading.Thread(target=carry, args=(far, near), daemon=True).start()
            carry(near, far)

    with through_proxies(cluster, walled, route):
        yield closed


@pytest.mark.parametrize("firewall", ["rejects", "drops"])
def test_repair_and_loads_get_past_ports_that_have_closed(start_cluster: StartCluster, firewall: str) -> None:
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=3)
    wiped, *walled = cluster.holders
    with behind(firewall, cluster, walled) as closed:
        Noise(cluster, side=2).put_all()
        stored = block_bytes_on(wiped)
        closed.set()
        wiped.wipe()
        wiped.restart()
        wait_for(lambda: block_bytes_on(wiped) == stored, "the copies to be made again")
        cluster.run("synth", "--dataset", "nova", "--shape", 32, "--block", 16, "--wait", 0)


# Shares follow measured speeds. A holder that finds many idle cores, while its group's others find none, would get
# nearly every block of both fields. So each has one core.
APART = "--set", "region_copies=0,0,0", "--set", "cluster_edge=1", "--slowdown", "1:1"


def load_apart(cluster: Cluster) -> None:
    first, second = (Noise(cluster, side=5, name=name).put_all() for name in ("dens", "temp"))
    assert any(not {one.id for one in first.holders(n)} & {one.id for one in second.holders(n)} for n in range(125))


def test_colours_get_past_ports_that_have_closed(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*APART, holders=9)
    with behind("drops", cluster, cluster.holders) as closed, dlvr.Client.local(cluster.dir) as client:
        load_apart(cluster)
        closed.set()
        assert client.render("dens", colour_by="temp", width=32, full_detail=True, limit_ms=60_000).is_full_detail


def test_holders_leave_a_stalled_relay(start_cluster: StartCluster) -> None:
    cluster = start_cluster(*APART, holders=9, gateways=2)
    close_ports(cluster, cluster.holders)
    load_apart(cluster)

    def weighs(gateway: int) -> bool:
        request = {"kind": "statistics", "dataset": "dens", "weight": "abs(temp)", "timestep": 0}
        return b'"mean"' in cluster.call("POST", "/v1/reductions", request, gateway=gateway).body

    assert all(weighs(0) for _ in range(6))
    cluster.gateways[0].pause()
    wait_for(lambda: weighs(1), "a reduction through the other gateway", 90)
