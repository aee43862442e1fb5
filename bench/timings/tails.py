"""When a pass's holders finished, what they did until then, and why the last were last."""

from __future__ import annotations

import math
from collections import Counter
from dataclasses import dataclass

from .markdown import percentile
from .run import DECLINED, DRAWN, Order, Picture

COMPUTING = ("march", "decode", "read")


@dataclass
class Finish:
    """Of one holder, by its order that ended last."""

    order: Order
    ms: float  # From the pass's first order.
    spent_ms: Counter[str]


def finishes_of(orders: list[Order], picture: Picture) -> list[Finish]:
    """The earliest first. Work that was withdrawn was not waited for, and work that was cut off ends with the cut."""
    taken, begin = picture.taken.at, orders[0].sent
    last_of: dict[str, tuple[float, Order]] = {}
    for order in orders:
        ends = [task.ended for task in order.tasks if task.ending and task.ended and task.ended <= taken]
        if picture.taken.fields["cut"] == "1" and any((task.ended or math.inf) > taken for task in order.tasks):
            ends.append(taken)
        if ends and order.sent <= taken and max(ends) >= last_of.get(order.holder, (0, order))[0]:
            last_of[order.holder] = (max(ends), order)
    finishes = []
    for end, order in sorted(last_of.values(), key=lambda pair: pair[0]):
        out_ms, there_ms = 1000 * (end - order.sent), order.ms.total()
        trip_ms = min(1000 * order.trip_s, out_ms)
        scale = min((out_ms - trip_ms) / there_ms, 1) if there_ms else 0
        spent = Counter({doing: scale * ms for doing, ms in order.ms.items()})
        spent.update(unordered=1000 * (order.sent - begin), trip=trip_ms, sending=out_ms - trip_ms - scale * there_ms)
        finishes.append(Finish(order, 1000 * (end - begin), spent))
    return finishes


def first_nine_tenths(finishes: list[Finish]) -> list[Finish]:
    return finishes[: math.ceil(0.9 * len(finishes))]


def spent_until_nine_tenths(finishes: list[Finish]) -> Counter[str]:
    early = first_nine_tenths(finishes)
    spent = sum((finish.spent_ms for finish in early), Counter[str]())
    spent.update(done=sum(early[-1].ms - finish.ms for finish in early))
    return spent


def cause_of_second_try(order: Order, orders: list[Order]) -> str | None:
    places = {task.place for task in order.tasks}
    first_tries = [
        task
        for earlier in orders
        for task in earlier.tasks
        if task.place in places and task.ending != DRAWN and earlier.sent + earlier.trip_s + 0.005 < order.sent
    ]
    if not first_tries:
        return None
    if any(task.order.is_straggling or not (task.ending or task.order.ms) for task in first_tries):
        return "a fault: it redrew the work of a straggler or a dead holder"
    if any(task.ending == DECLINED for task in first_tries):
        return "waiting: it redrew work that a healthy holder had handed back"
    return "waiting: it redrew work that was overdue on a healthy holder"


def why_last(finishes: list[Finish], orders: list[Order], slowdowns: dict[str, float]) -> str:
    """Names what the last holder spent most on, beyond what the median holder of its pass did."""
    last = finishes[-1]
    if last.order.is_straggling:
        return "a fault: it was a straggler"
    if cause := cause_of_second_try(last.order, orders):
        return cause

    def excess(*doings: str) -> float:
        spent = [sum(finish.spent_ms[doing] for doing in doings) for finish in finishes]
        return spent[-1] - percentile(spent, 50)

    work = [finish.order.cpu_ms.total() + 0.1 for finish in finishes]
    slowness = [slowdowns.get(finish.order.holder, 1) for finish in finishes]
    is_slower = slowness[-1] / percentile(slowness, 50) > work[-1] / percentile(work, 50)
    causes = {
        "a slower machine" if is_slower else "more work: computing": excess(*COMPUTING),
        "more work: its disk": excess("disk"),
        "waiting: for other orders' computing": excess("others", "rest"),
        "waiting: for other orders' reads": excess("others_disk"),
        "waiting: for a loan": excess("loan"),
        "waiting: for the links or the gateway's loop": excess("sending", "trip"),
        "waiting: for its order": excess("unordered"),
    }
    return max(causes, key=causes.__getitem__)
