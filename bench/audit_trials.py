"""Faults and clients that audit.py runs beside its traffic. Each yields the promises of its own that broke."""

from __future__ import annotations

import contextlib
import ctypes
import itertools
import json
import random
import subprocess
import sys
import time
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

sys.path.append(str(Path(__file__).parents[1] / "python"))

import dlvr
from harness import Cluster, Node, etcdctl, http_call, wait_for
from promises import COMEBACK_S, check_manifests, check_pictures, check_time, describe
from recording import Exchange, Message, Outage, Record
from traffic import Traffic, some_request
from uploads import Noise, in_parallel, is_saved, meanwhile

Trial = Callable[[Record, random.Random, float], Iterator[str]]

VOLUME = "--shape", 192, "--block", 16
TRUTH = "--synth", "nova", *VOLUME
MODEST = Traffic(limits_ms=(300, 700, 2000, 2000, 4000), sizes=((97, 61), (512, 512)))
CLONE_NEWNET = 0x40000000


def slow_spells(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    """Holders that had every core are all throttled until they hand back even level 3."""
    cluster = record.cluster

    def slow_all(factor: int) -> None:
        in_parallel(lambda n: cluster.fault("slow", cluster.holders[n], factor), range(len(cluster.holders)))

    while time.time() < end:
        time.sleep(dice.uniform(3, 6))
        record.outages.append(spell := Outage(cluster.holders[0], "slow"))
        slow_all(dice.choice([100, 1000]))
        time.sleep(dice.uniform(1, 3))
        slow_all(1)
        spell.ended = time.time()
    yield from ()


def needless_holes(record: Record) -> Iterator[str]:
    """Level 3 is never given up, so a frame whose last 3 s are free of spells has none of it missing for an event."""
    for exchange in record.exchanges:
        calm_from, ending = exchange.due - 3, exchange.ending
        spoilt = any(spell.began < exchange.due and calm_from < spell.ended for spell in record.outages)
        if spoilt or calm_from < exchange.sent_at or not ending or ending.status != "final":
            continue
        blocks = ending.fields["blocks"]
        missing = {block for block, level in zip(blocks["id"], blocks["level"], strict=True) if level == -1}
        if holes := missing & {block for event in ending.fields["events"] for block in event["blocks"]}:
            yield f"{describe(exchange)}: {len(holes)} holes, though the holders had long recovered"


def follow_advice(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    """One request at a time on a healthy cluster. Each is whole or refused, and a refusal's suggested limit works."""
    sizes = (64, 64), (512, 512), (1024, 768), (2048, 2048)
    traffic = Traffic(limits_ms=(100, 150, 200, 300, 450, 700, 1000), sizes=sizes)
    while time.time() < end:
        request, gateway = some_request(dice, traffic), dice.randrange(len(record.cluster.gateways))
        exchange = record.post(request, gateway)
        if exchange.ending and (limit_ms := exchange.ending.fields.get("retry_limit_ms")):
            time.sleep(0.3)
            exchange = record.post(request | {"limit_ms": limit_ms}, gateway)
            if exchange.ending and exchange.ending.status == "refused":
                yield f"{describe(exchange)}: refused at the suggested limit: {exchange.ending.fields}"
        for frame in exchange.frames:
            levels = frame.fields["blocks"]["level"]
            if -1 in levels:
                yield f"{describe(exchange)}: admitted, and {levels.count(-1)} of {len(levels)} blocks are missing"
        time.sleep(0.3)


def link_mbit(gateway: Node) -> float:
    return round(gateway.metrics()["dlvr_link_bytes_per_second"] * 8e-6)


def stutter(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    """Short stalls make every holder's answers late, as a choked link does."""
    cluster, gateway = record.cluster, record.cluster.gateways[0]
    figures = []
    while time.time() < end:
        time.sleep(dice.uniform(0.05, 0.5) if len(figures) % 8 else 4)
        with record.outage("pause", *dice.choice([cluster.holders, cluster.holders, [gateway]])):
            time.sleep(dice.uniform(0.12, 0.6))
        figures.append(link_mbit(gateway))
    if figures[-1] < max(figures) / 2:
        yield f"stalls were taken for a choked link: {figures} Mbit/s"


def enter_own_network() -> None:
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) != 0:
        sys.exit("a network namespace needs root")
    subprocess.run(["ip", "link", "set", "lo", "up", "mtu", "9000"], check=True)


def choke(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    """For 12 s all that the holders send shares 40 Mbit/s. It shapes the loopback device: enter_own_network() first."""

    def tc(words: str) -> None:
        subprocess.run(["tc", *words.split()], check=True)

    def note_figures_until(moment: float) -> None:
        while time.time() < moment:
            figures.append([link_mbit(gateway) for gateway in record.cluster.gateways])
            time.sleep(2)

    figures: list[list[float]] = []
    note_figures_until(time.time() + dice.uniform(4, 6))
    tc("qdisc add dev lo root handle 1: htb direct_qlen 100000")
    try:
        tc("class add dev lo parent 1: classid 1:1 htb rate 40mbit quantum 9000")
        tc("qdisc add dev lo parent 1:1 bfifo limit 1500000")
        for holder in record.cluster.holders:
            port = holder.config["listen"].rpartition(":")[2]
            tc(f"filter add dev lo parent 1: prio 1 u32 match ip sport {port} 0xffff flowid 1:1")
        note_figures_until(time.time() + 12)
    finally:
        tc("qdisc del dev lo root")
    note_figures_until(end)
    print(f"(links in Mbit/s, every 2 s: {figures})")
    yield from ()


def save(record: Record, dice: random.Random, _: float) -> Iterator[str]:
    """Uploads go on while two holders of the newest block are out. Wipes come last, so repair need not keep up."""
    noise, statuses = Noise(record.cluster, side=8), dict[int, int]()

    def upload(block: int) -> None:
        if block in noise.blocks:
            statuses[block] = noise.put(block, block % 2)

    def saved() -> list[int]:
        return [block for block, status in statuses.copy().items() if is_saved(status)]

    with meanwhile(upload):
        for kind in "pause", "kill", "cut", "wipe":
            time.sleep(COMEBACK_S)
            blocks = wait_for(saved, "a saved block")[-20:]
            holders = noise.holders(blocks[-1], blocks[-1] % 2)
            if len({holder.group for holder in holders}) < 3:
                yield f"block {blocks[-1]} was acknowledged on {holders}"
            with record.outage(kind, *dice.sample(holders, 2)):
                noise.assert_reads_back(blocks, dice.randrange(2))
                time.sleep(dice.uniform(1, 3))
    noise.wait_until_whole(saved())
    print(f"(uploads by status: {dict(Counter(statuses.values()))})")
    if len(saved()) < len(statuses):
        yield "uploads were refused, though 16 holders were healthy"


def leader_of(cluster: Cluster) -> Node | None:
    for member in cluster.catalog:
        for answer in json.loads(etcdctl(member, "endpoint", "status", "-w", "json").stdout or "null") or []:
            if answer["Status"].get("leader") == answer["Status"]["header"]["member_id"]:
                return member
    return None


def pause_leader(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    """A dataset is deleted while the catalog's leader and one gateway sleep. They wake together."""
    cluster = record.cluster
    for turn in itertools.takewhile(lambda _: time.time() < end, itertools.count()):
        noise = Noise(cluster, side=1, name=f"noise{turn}", seed=turn)
        for gateway in 0, 1:
            if not any(is_saved(noise.put(0, gateway)) for _ in range(5)):
                yield f"turn {turn}: gateway {gateway} refuses uploads"
        noise.assert_reads_back(gateway=1)
        delete = partial(cluster.call, "DELETE", f"/v1/datasets/{noise.name}")
        with record.outage("pause", cluster.gateways[1], wait_for(partial(leader_of, cluster), "a leader")):
            time.sleep(dice.uniform(0, 2))
            while delete().status == 503:
                pass
        with contextlib.suppress(ConnectionError):
            if (status := noise.frame(gateway=1).status) != 404:
                yield f"turn {turn}: the deleted dataset got a {status}"
        time.sleep(dice.uniform(1, 3))


def retire(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    """The last gateway is retired and restarted. It must finish what it has begun, and answer nothing in between."""
    cluster, gateway = record.cluster, record.cluster.gateways[2]
    begun, turns = Record(cluster), 0
    while time.time() < end:
        requests = [some_request(dice, MODEST) | {"limit_ms": 2000} for _ in range(6)]
        with ThreadPoolExecutor(len(requests)) as pool, begun.user(2) as user:
            for request in requests[1:]:
                pool.submit(begun.post, request, 2)
            user.send(requests[0])
            time.sleep(dice.uniform(0.3, 0.8))
            record.outages.append(outage := Outage(gateway, "retire"))
            cluster.run("retire", gateway.id)
            if Record(cluster).post(requests[0], 2).answers:
                yield f"turn {turns}: the retired gateway answered"
        time.sleep(dice.uniform(1, 4))
        if Record(cluster).post(requests[0], 2).answers:
            yield f"turn {turns}: the retired gateway answered later"
        gateway.restart()
        wait_for(lambda: http_call(gateway.status_url, "GET", "/healthz").status == 200, "the gateway")
        outage.ended, turns = time.time(), turns + 1
        time.sleep(1)
    print(f"({turns} retirements, with {len(begun.exchanges)} requests begun before them)")
    yield from check_time(begun)
    yield from check_pictures(begun, *TRUTH, pixels=16)


def fail_gateways(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    """One at a time and each in turn, since clients stay with the one that they moved to."""
    time.sleep(2)
    for gateway in itertools.takewhile(lambda _: time.time() < end, itertools.cycle(record.cluster.gateways)):
        with record.outage(dice.choice(["pause", "cut", "kill"]), gateway):
            time.sleep(dice.uniform(1, 4))
        time.sleep(dice.uniform(1.5, 3))
    yield from ()


def python_user(streams: bool, record: Record, dice: random.Random, end: float) -> Iterator[str]:
    warnings.simplefilter("ignore", dlvr.MissingBlocksWarning)
    cluster, shown, endings = record.cluster, Record(record.cluster), Counter[str]()
    urls = [gateway.url for gateway in cluster.gateways]
    with dlvr.Client(urls if streams else urls[::-1], cluster.token) as client, client.stream() as stream:
        while time.time() < end:
            for _ in range(dice.choice([0, 0, 8]) * streams):
                stream.render(some_request(dice, MODEST))
                time.sleep(0.1)
            request, ending, frames = some_request(dice, MODEST), "final", []
            exchange = Exchange(request, cluster.gateways[0])
            try:
                frames.extend(stream.render(request) if streams else [client.render(request)])
            except dlvr.DlvrError as error:
                ending = type(error).__name__
            endings[ending] += 1
            if (now := time.time()) > exchange.due or ending not in ("final", "Late", "Refused"):
                yield f"Python, {describe(exchange)}: {ending} after {1000 * (now - exchange.sent_at):.0f} ms"
            # A stall shows after up to 0.3 of the limit. Then the grace, and 0.4 s to draw, must be left.
            last_chance = exchange.due - 0.3 * request["limit_ms"] / 1000 - 0.6
            struck_late = any(
                outage.node.role == "gateway" and last_chance < outage.began < exchange.due for outage in record.outages
            )
            if ending == "Late" and request["limit_ms"] >= 2000 and not struck_late:
                yield f"Python, {describe(exchange)}: late, though another gateway had time"
            for frame in frames:  # After a failover the limit is what was left.
                shown.posts.append(Exchange(request | {"limit_ms": frame.request["limit_ms"]}, exchange.gateway))
                shown.posts[-1].answers.append(Message(now, frame.png))
            time.sleep(dice.uniform(0, 0.3))
    print(f"(Python: {dict(endings)})")
    time.sleep(max(0, end + 5 - time.time()))  # Checking must not disturb the others' timing.
    yield from check_manifests(shown)
    yield from check_pictures(shown, *TRUTH, pixels=16)


def bench_users(record: Record, dice: random.Random, end: float) -> Iterator[str]:
    options = f"--dataset nova --synth nova --users 6 --rate 2 --size 256 --drags 0.3 --seed {dice.randrange(10**6)}"
    options += f" --seconds {end - time.time():.0f} --pixels 64 --check-pixels 16 --holders-may-fail"
    options += "".join(f" --gateways-may-fail {gateway.url}" for gateway in record.cluster.gateways)
    done = record.cluster.run("bench", *options.split(), "--json", check=False)
    assert done.stdout, done.stderr
    report = json.loads(done.stdout)
    print(f"(dlvr bench: {report['outcomes']})")
    if done.returncode:
        yield f"dlvr bench: {dict(Counter(violation['kind'] for violation in report['violations']))}"


CLIENTS: list[Trial] = [*(partial(python_user, streams) for streams in (True, True, False, False)), bench_users]
