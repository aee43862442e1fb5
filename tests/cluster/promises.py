"""Judges a record against docs/promises.md. Each check yields one line for each broken promise."""

from __future__ import annotations

import itertools
import json
import re
import tempfile
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime

from harness import Json, Node, dlvr
from recording import Exchange, Message, Record, User
from uploads import in_parallel

REFUSAL_S = 0.2
COMEBACK_S = 3.0  # A node that is back needs a moment to be dialled and heard again.
TRANSIT_S = 1.0  # From a client to a holder's log, at most.
ROUNDING_S = 0.005
COPIES = 3
GRACE_MS = 200
STALL_MS = 250  # A frame may keep this long for a send that stalls, besides twice what its delivery takes.
HOPELESS = 2  # Times the time that was left, for an idle holder at its best.


@dataclass
class Task:
    """As its holder logged it."""

    gateway: str
    timestep: int
    blocks: set[str]  # "ID@LEVEL", or "ID.PART@LEVEL"
    asked_at: float
    hopeless: bool
    answer: str = ""  # "declined" or "absent"
    answered_at: float = 0


def tasks_logged_by(holder: Node) -> list[Task]:
    """Needs log_level=debug."""
    tasks: list[Task] = []
    latest: dict[tuple[str, str], Task] = {}
    line = r"(\S+) \S+ debug: (asked|declined|absent) (\S+) (frame \d+ task \d+)"
    line += r"(?: of (\d+) ms within (\d+) ms timestep (\d+):(.*))?"
    whole_lines = holder.log.read_text().rpartition("\n")[0]  # The holder may be in the middle of one.
    for stamp, verb, gateway, name, needs_ms, left_ms, timestep, blocks in re.findall(line, whole_lines):
        at = datetime.fromisoformat(stamp).timestamp()
        if verb == "asked":
            tasks.append(
                Task(gateway, int(timestep), set(blocks.split()), at, int(needs_ms) >= HOPELESS * int(left_ms))
            )
            latest[gateway, name] = tasks[-1]
        else:
            latest[gateway, name].answer, latest[gateway, name].answered_at = verb, at
    return tasks


def was_out(record: Record, node: Node, began: float, ended: float, *kinds: str) -> bool:
    return any(
        outage.node is node and outage.kind in kinds and outage.began <= ended and began <= outage.ended + COMEBACK_S
        for outage in record.outages
    )


def hears_from(record: Record, holder: Node, sent_at: float) -> float:
    """What is sent to or by a holder that is paused or cut off, or is about to be, arrives only when it is back."""
    held = (outage for outage in record.outages if outage.node is holder and outage.kind in ("pause", "cut"))
    return max([sent_at, *(outage.ended for outage in held if outage.began <= sent_at + TRANSIT_S)])


def lost_with_gateway(record: Record, exchange: Exchange) -> bool:
    return any(
        outage.node is exchange.gateway and outage.began <= exchange.due and exchange.sent_at <= outage.ended + 1
        for outage in record.outages
    )


def describe(exchange: Exchange) -> str:
    request = exchange.request
    stamp = datetime.fromtimestamp(exchange.sent_at).time()
    return f"{stamp} {exchange.gateway} {request['width']}x{request['height']} in {request['limit_ms']} ms"


def check_time(record: Record) -> Iterator[str]:
    for exchange in record.exchanges:
        ending = exchange.ending
        if ending and ending is not exchange.answers[-1]:
            yield f"{describe(exchange)}: something followed its ending"
        if lost_with_gateway(record, exchange):
            continue
        if not ending:
            yield f"{describe(exchange)}: no ending"
        elif ending.at > (exchange.sent_at + REFUSAL_S if ending.status == "refused" else exchange.due):
            yield f"{describe(exchange)}: {ending.status} after {1000 * (ending.at - exchange.sent_at):.0f} ms"
        elif (
            ending.fields.get("reason") == "no_time" and ending.fields["retry_limit_ms"] <= exchange.request["limit_ms"]
        ):
            yield f"{describe(exchange)}: refused with no better limit: {ending.fields}"


def check_refusals(record: Record) -> Iterator[str]:
    """For traffic that is valid, and within its user's limits. A refusal was needless if the same view, asked for
    just then with a longer limit, had a whole picture well within the refused one."""

    def view_of(exchange: Exchange) -> tuple[str, Json]:
        return exchange.gateway.id, {**exchange.request, "limit_ms": 0}

    for exchange in record.exchanges:
        ending = exchange.ending
        if ending and ending.status == "refused" and ending.fields["reason"] != "no_time":
            yield f"{describe(exchange)}: {ending.fields}"
        elif ending and ending.status == "refused":
            soon_after = (other for other in record.exchanges if 0 <= other.sent_at - exchange.sent_at < REFUSAL_S / 2)
            for other in (other for other in soon_after if other.frames and view_of(other) == view_of(exchange)):
                took_ms = 1000 * (other.frames[0].at - other.sent_at)
                if took_ms < exchange.request["limit_ms"] / 2 and -1 not in other.frames[0].fields["blocks"]["level"]:
                    yield f"{describe(exchange)}: refused, though that view was drawn in {took_ms:.0f} ms just then"


def check_stream(record: Record, user: User) -> Iterator[str]:
    shown = [message.fields["seq"] for message in user.messages if isinstance(message.body, bytes)]
    if shown != sorted(shown):
        yield f"frames went backwards: {shown}"
    relief = [message.at for message in user.messages if message.status != "superseded"]
    for exchange, newer in itertools.zip_longest(user.exchanges, user.exchanges[1:]):
        if not exchange.ending or exchange.ending.status != "superseded":
            continue
        if not newer or newer.sent_at > exchange.ending.at:
            yield f"{describe(exchange)}: superseded by nothing"
        if not any(exchange.sent_at <= at <= exchange.due for at in relief) and not lost_with_gateway(record, exchange):
            yield f"{describe(exchange)}: its stream got no picture in its time"


def check_manifests(record: Record) -> Iterator[str]:
    rankings: dict[str, tuple[object, ...]] = {}
    for exchange in record.exchanges:
        for frame in exchange.frames:
            echo, blocks = frame.fields["request"], frame.fields["blocks"]
            if any(echo[key] != exchange.request[key] for key in ("dataset", "timestep", "limit_ms", "width")):
                yield f"{describe(exchange)}: the manifest is of another request"
            ranking = blocks["id"], blocks.get("part"), blocks["score"]
            if rankings.setdefault(json.dumps({**echo, "limit_ms": 0}), ranking) != ranking:
                yield f"{describe(exchange)}: another frame of this view has other scores"


def check_pictures(record: Record, *truth: object, pixels: int) -> Iterator[str]:
    """The pixels, the listing, the holes and the order rule. `truth` is what `dlvr verify` needs to know the voxels."""
    frames = [(exchange, frame) for exchange in record.exchanges for frame in exchange.frames]

    def verify(number: int) -> list[str]:
        exchange, frame = frames[number]
        with tempfile.NamedTemporaryFile(suffix=".png") as file:
            assert isinstance(frame.body, bytes)
            file.write(frame.body)
            file.flush()
            done = dlvr("verify", file.name, "--json", "--pixels", pixels, "--seed", number, *truth, check=False)
        assert done.stdout, done.stderr
        return [f"{describe(exchange)}: {violation}" for violation in json.loads(done.stdout)["violations"]]

    return itertools.chain.from_iterable(in_parallel(verify, range(len(frames))))


def logged_names(manifest: Json, event: Json) -> set[str]:
    """The blocks and parts that an event is about, as a holder logs them."""
    ids, whole = manifest["blocks"]["id"], itertools.repeat(-1)
    named = set(zip(event["blocks"], event.get("parts", whole), strict=False))
    return {
        f"{block}@{event['level']}" if part < 0 else f"{block}.{part}@{event['level']}"
        for block, part in zip(ids, manifest["blocks"].get("part", whole), strict=False)
        if (block, part) in named or (block, -1) in named
    }


def flaw_of(record: Record, exchange: Exchange, frame: Message, event: Json, logged: list[Task]) -> str:
    holder, request = record.cluster.node(event["holder"]), exchange.request
    sent_at = exchange.sent_at + (event["sent_ms"] or 0) / 1000 - ROUNDING_S
    blocks = logged_names(frame.fields, event)
    asked_by = hears_from(record, holder, sent_at) + TRANSIT_S
    tasks = [
        task
        for task in logged
        if sent_at <= task.asked_at <= asked_by
        and (task.gateway, task.timestep) == (exchange.gateway.id, request["timestep"])
        and blocks <= task.blocks
    ]
    ended_at = exchange.sent_at + event["ended_ms"] / 1000
    is_out = was_out(record, holder, exchange.sent_at, frame.at, "kill", "wipe", "pause", "cut")
    if event["kind"] == "failure":
        is_cut_off = was_out(record, exchange.gateway, exchange.sent_at, frame.at, "cut")
        lacked = any(task.answer == "absent" and task.answered_at <= frame.at for task in tasks)
        return "" if is_out or is_cut_off or lacked else "its holder was well"
    if not tasks and not is_out:
        return "its holder was never asked"
    if tasks and all(
        task.answer == "absent" and hears_from(record, holder, task.answered_at) + TRANSIT_S < ended_at
        for task in tasks
    ):
        return "its holder had said that it lacks them"
    hopeful = [task for task in tasks if not task.hopeless]
    if tasks and not hopeful:
        return "it was hopeless when it was sent"
    declined = any(task.answer == "declined" and task.answered_at <= frame.at for task in hopeful)
    delivery_ms = 1000 * (frame.at - ended_at)
    earliest_ms = request["limit_ms"] + GRACE_MS - STALL_MS - 2 * delivery_ms
    ran_out = frame.status == "final" and event["ended_ms"] >= earliest_ms
    return "" if ran_out or declined else "there was time left, and its holder did not decline"


def has_moved_copies(record: Record) -> bool:
    """Repair also moves them with no outage at all, to fill a holder that has under half its share."""
    return any(gateway.metrics()["dlvr_repair_bytes_total"] for gateway in record.cluster.gateways)


def check_unsent(record: Record, frame: Message) -> Iterator[str]:
    """Work that was never sent names the holders of the block or its colours. Repair may have moved copies since."""
    blamed: dict[int, set[str]] = {}
    for event in frame.fields["events"]:
        for block in event["blocks"] if event["sent_ms"] is None else []:
            blamed.setdefault(block, set()).add(event["holder"])
    request = frame.fields["request"]
    datasets = [each["dataset"] for each in (request, request.get("colour_by")) if each]
    for block, names in itertools.islice(blamed.items(), 4):
        paths = (f"/v1/datasets/{name}/timesteps/{request['timestep']}/blocks/{block}/holders" for name in datasets)
        homes = [{home["holder"] for home in record.cluster.call("GET", path).json()} for path in paths]
        if len(names) < COPIES or any(len(live) != COPIES or live <= names for live in homes):
            continue
        if not (any(names & live for live in homes) and has_moved_copies(record)):
            yield f"unsent work on block {block} is blamed on {sorted(names)}, and its holders are {homes}"


def check_events(record: Record) -> Iterator[str]:
    logs = {holder.id: tasks_logged_by(holder) for holder in record.cluster.holders}
    for exchange in record.exchanges:
        if lost_with_gateway(record, exchange):
            continue
        for frame in exchange.frames:
            for event in frame.fields["events"]:
                logged = logs.get(event["holder"])
                flaw = "it names no holder" if logged is None else flaw_of(record, exchange, frame, event, logged)
                if flaw:
                    yield f"{describe(exchange)}: {flaw}: { {**event, 'blocks': event['blocks'][:3]} }"
                    break
            else:
                yield from (f"{describe(exchange)}: {flaw}" for flaw in check_unsent(record, frame))


def broken_promises(record: Record, *truth: object, pixels: int = 16) -> list[str]:
    streams = (line for user in record.users for line in check_stream(record, user))
    checks = check_time, check_refusals, check_manifests, check_events
    pictures = check_pictures(record, *truth, pixels=pixels)
    return [*streams, *(line for check in checks for line in check(record)), *pictures]
