"""A catalog with years of revocations is read in pages."""

from __future__ import annotations

import base64
import contextlib
import http.client
import json
import struct

import xxhash

from harness import StartCluster, wait_for
from member_proxy import MemberProxy, proxies_for


def lost_token(number: int) -> dict:
    key = f"dlvr/1/live/directory/lost-token/{number:016x}{number:048x}".encode()
    value = b"\xf9\xff\xff\xff\x00" + struct.pack("<Q", xxhash.xxh3_64_intdigest(b"", xxhash.xxh3_64_intdigest(key)))
    return {"request_put": {"key": base64.b64encode(key).decode(), "value": base64.b64encode(value).decode()}}


def test_a_gateway_reads_a_long_directory_in_pages(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    token = cluster.run("token create", "ada").stdout.strip()  # Its record sorts after theirs.
    cluster.gateways[0].kill()
    with (
        MemberProxy(cluster.catalog[0]) as way,
        contextlib.closing(http.client.HTTPSConnection(way.member_address, context=way.client_tls)) as member,
    ):

        def add(first: int) -> bool:
            member.request("POST", "/v3/kv/txn", json.dumps({"success": [lost_token(first + n) for n in range(100)]}))
            return json.load(member.getresponse()).get("succeeded")

        for first in range(0, 10_000, 100):
            wait_for(lambda first=first: add(first), "the catalog to take records")

    with proxies_for(cluster, cluster.gateways[0], cluster.catalog) as proxies:
        wait_for(lambda: cluster.call("GET", "/v1/user", token=token).status == 200, "the last page's token to work")
        answers = [answer for proxy in proxies for answer in list(proxy.first_answers.values())]
        assert max(answer.count(b'"key"') for answer in answers) < 5000
