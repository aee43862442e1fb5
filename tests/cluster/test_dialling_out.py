"""Holders that take no calls, or change their address, are of as much use as any. See also relay_test.cpp."""

from __future__ import annotations

import contextlib
import ctypes
import re
import socket
import struct
import threading

from harness import Cluster, Node, StartCluster, http_call, wait_for
from loopback_server import serving
from uploads import Noise, block_bytes_on, copies_on, status_of

SO_ATTACH_FILTER = 26


def close_ports(cluster: Cluster, holders: list[Node]) -> None:
    for holder in holders:
        holder.config_file.write_text(re.sub(r"(?m)^(listen|advertise) = .*\n", "", holder.config_file.read_text()))
        holder.restart()
    for gateway in cluster.gateways:
        wait_for(lambda g=gateway: g.metrics()["dlvr_holders_calling"] == len(holders), "their calls")
    cluster.wait_until_serving()


def health(holder: Node) -> tuple[int, str]:
    answer = http_call(holder.status_url, "GET", "/healthz")
    return answer.status, answer.body.decode()


def relayed_by(nodes: list[Node]) -> float:
    return sum(node.metrics()["dlvr_relayed_bytes"] for node in nodes)


def lose_all_packets(line: socket.socket) -> None:
    keep_nothing = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
    line.setsockopt(socket.SOL_SOCKET, SO_ATTACH_FILTER, struct.pack("HP", 1, ctypes.addressof(keep_nothing)))


def test_holders_with_no_port_store_draw_and_repair_each_other(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    close_ports(cluster, cluster.holders)
    noise = Noise(cluster).put_all()
    assert noise.draws_whole(gateway=1)
    wiped, *others = cluster.holders
    stored = block_bytes_on(wiped)
    wiped.wipe()
    wiped.restart()
    wait_for(lambda: relayed_by(cluster.gateways) > 0, "a copy")
    noise.wait_until_whole()
    wait_for(lambda: block_bytes_on(wiped) >= stored, "all its copies")
    wait_for(lambda: (repair := status_of(cluster)["repair"])["current"] and not repair["blocks_short"], "the repair")
    for holder in others:
        holder.kill()
    noise.assert_reads_back()


def test_a_loader_reaches_them_through_a_holder_that_takes_calls(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    close_ports(cluster, cluster.holders[1:])
    cluster.run("synth", "--dataset", "nova", "--shape", 64, "--block", 16, "--wait", 60)
    assert [copies_on(cluster, holder) for holder in cluster.holders] == [64] * 3
    assert relayed_by(cluster.holders[:1]) > 0


def test_such_a_holder_finds_a_gateway_that_its_config_lacks(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3, gateways=2)
    cluster.holders[0].keep_first("gateways")
    close_ports(cluster, cluster.holders[:1])
    cluster.gateways[1].restart()
    cluster.wait_until_serving()


def test_a_holder_whose_connection_leads_nowhere_calls_again(start_cluster: StartCluster) -> None:
    """As when its address changes, or a router forgets it: nothing tells either end."""
    cluster = start_cluster(holders=3)
    holder, gateway = cluster.holders[0], cluster.gateways[0]
    lines: list[socket.socket] = []

    def carry(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)

    def route(near: socket.socket) -> None:
        host, _, port = own_address.rpartition(":")
        with socket.create_connection((host, int(port))) as far:
            lines.extend((near, far))
            threading.Thread(target=carry, args=(far, near), daemon=True).start()
            carry(near, far)

    # The holder may remember the first address, which must not lead past the router.
    first_address = gateway.config["listen"]
    own_address = first_address.replace("127.0.0.1", "127.0.0.2")
    with serving(route) as router:
        text = re.sub(r"(?m)^advertise = .*\n", "", gateway.config_file.read_text()).replace(first_address, own_address)
        gateway.config_file.write_text(f"advertise = '{router}'\n{text}")
        gateway.restart()
        holder.config_file.write_text(holder.config_file.read_text().replace(first_address, router))
        close_ports(cluster, [holder])
        noise = Noise(cluster, side=1).put_all()
        before = len(lines)
        for line in lines[:before]:
            with contextlib.suppress(OSError):
                lose_all_packets(line)
        wait_for(lambda: len(lines) > before, "another call")
        for other in cluster.holders[1:]:
            other.kill()
        wait_for(lambda: noise.get(0).body == noise.cut(0), "its copy to be read")
        holder.kill()


def test_a_holder_that_no_gateway_uses_says_so(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    holder, gateway = cluster.holders[0], cluster.gateways[0]
    assert health(holder) == (200, "ok\n")
    gateway.kill()
    wait_for(lambda: f"cannot reach {gateway.config['listen']}" in health(holder)[1], "the reason")
    assert health(holder)[0] == 503
    gateway.restart()
    cluster.wait_until_serving()
    assert health(holder)[0] == 200
    cluster.run("keys revoke", holder.id)
    wait_for(lambda: "no gateway is using this holder" in health(holder)[1], "it to be shut out")
