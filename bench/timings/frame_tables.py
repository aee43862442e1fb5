"""The tables of a run of frames."""

from __future__ import annotations

import math
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from .markdown import figure, mean, percentile, share, table
from .run import DECLINED, Frame, Order, Run
from .tails import COMPUTING, Finish, finishes_of, first_nine_tenths, spent_until_nine_tenths, why_last

POOR_DB = 30
UNSEEN_ERROR = 0.5
SPENT_ON = {
    "march": "computing: rays and packing",
    "decode": "computing: decoding voxels",
    "read": "computing: reading and checksums",
    "disk": "on disk",
    "sending": "sending: both links' queues, and both loops",
    "trip": "waiting: the round trip",
    "unordered": "waiting: for its order",
    "others": "waiting: for other orders' computing",
    "others_disk": "waiting: for other orders' reads",
    "loan": "waiting: for a loan",
    "rest": "waiting: for its own loop or a core",
    "done": "waiting: done, for the other holders",
}


@dataclass
class Hardware:
    disk_mb_per_s: float
    holder_mbit: float
    gateway_mbit: float


def phases_of(frame: Frame) -> dict[str, float]:
    """In milliseconds. They follow one another, and add up to the request's whole time."""
    picture, steps = frame.kept[-1], frame.steps
    assert picture.composed
    sketched, ordered = frame.passes[min(frame.passes)][0].sent, frame.orders_of(picture)[0].sent
    plans = [line.at - line.number("took") for line in steps["plan"] if line.at <= ordered]
    composing_s = picture.composed.number("took")
    encoding_s = composing_s * picture.composed.number("encoding") / picture.composed.number("work")
    marks = {
        "admit: parse, resolve and queue": steps["start"][-1].at,
        "rank": steps["ranked"][-1].at,
        "admit: plan the sketch, and decide": sketched,
        "the sketch and any earlier passes": max(plans[-1], sketched) if plans else ordered,
        "plan the pass that is shown": ordered,
        "holders' tasks": picture.taken.at,
        "blend": picture.composed.at - encoding_s,
        "encode": picture.composed.at,
        "held while a better pass is tried": steps["leave"][-1].at,
        "send, and the request's way in": frame.arrived + whole_ms(frame) / 1000,
    }
    begins = [frame.arrived, *marks.values()]
    return {name: 1000 * (end - begin) for (name, end), begin in zip(marks.items(), begins, strict=False)}


def what_was_shown(frame: Frame) -> str:
    taken = frame.kept[-1].taken
    if taken.fields["pass"] == "0":
        return "the sketch: " + ("no pass was worth its price" if len(frame.passes) == 1 else "its passes were lost")
    return "a pass, " + ("with coarser backups" if taken.number("added_error") > UNSEEN_ERROR else "as planned")


def whole_ms(frame: Frame) -> float:
    return float(frame.request["pictures_ms"][-1] - frame.request["sent_ms"])


def cpu_s(orders: list[Order]) -> float:
    return sum(order.cpu_ms.total() for order in orders) / 1000


class FrameTables:
    def __init__(self, run: Run, hardware: Hardware) -> None:
        self.run, self.hardware = run, hardware
        self.frames = sorted(filter(Frame.is_whole, run.frames), key=lambda frame: frame.request["quality_db"])
        self.worst = self.frames[: math.ceil(len(self.frames) / 20)]
        self.seconds = run.lines("second")
        self.slowdowns = {holder: lines[0].number("slowdown") for holder, lines in self.seconds.items()}
        self.cores = sum(1 / slowdown for slowdown in self.slowdowns.values())
        self.settled = [request for request in run.requests if request["settled"] and request["outcome"] != "lost"]
        self.span_s = run.end - run.begin

    def text(self) -> str:
        parts = [self.result, self.shown, self.limit, self.phases, self.tails, self.spending, self.causes]
        parts += [self.fleet, self.work]
        return "\n".join(part() for part in parts)

    def result(self) -> str:
        qualities = sorted(request["quality_db"] for request in self.settled)
        outcomes = Counter(request["outcome"] for request in self.run.requests)
        holders_s = sum(line.number("cpu") for lines in self.seconds.values() for line in lines)
        gateways = self.run.lines("gateway").values()
        gateways_s = sum(lines[-1].number("cpu") - lines[0].number("cpu") for lines in gateways)
        rows = {
            "holders, and the whole cores that they amount to": f"{len(self.slowdowns)}, {figure(self.cores)}",
            "requests; settled; traced to the end": f"{outcomes.total():,}; {len(qualities):,}; {len(self.frames):,}",
            "late; refused; lost": f"{outcomes['late']}; {outcomes['refused']}; {outcomes['lost']}",
            "sent on to a second gateway": str(sum(request.get("gateways", 0) > 1 for request in self.run.requests)),
            "headline, dB": f"{mean(qualities[: math.ceil(len(qualities) / 20)]):.1f}",
            "that, of the frames that were traced": f"{mean(f.request['quality_db'] for f in self.worst):.1f}",
            "median, dB": f"{percentile(qualities, 50):.1f}",
            f"frames under {POOR_DB} dB": share(sum(quality < POOR_DB for quality in qualities), len(qualities)),
            "holders' processor time for a settled frame, ms": 1000 * holders_s / len(qualities),
            "gateways' processor time for a settled frame, ms": 1000 * gateways_s / len(qualities),
        }
        return table(["result", ""], rows.items())

    def shown(self) -> str:
        poor = [frame for frame in self.frames if frame.request["quality_db"] < POOR_DB]
        columns = [Counter(map(what_was_shown, frames)) for frames in (self.frames, poor)]
        rows = [[name, *(share(column[name], column.total()) for column in columns)] for name in sorted(columns[0])]
        return table(["what was shown", "all frames", f"those under {POOR_DB} dB"], rows)

    def spread(self, name: str, of: Callable[[Frame], float]) -> list[object]:
        values = [of(frame) for frame in self.frames]
        return [name, percentile(values, 50), percentile(values, 99), mean(values), mean(values[: len(self.worst)])]

    def spreads(self, head: str, rows: dict[str, Callable[[Frame], float]]) -> str:
        heads = [head, "typical", "slowest 1%", "mean", "mean of the worst 5% by quality"]
        return table(heads, [self.spread(name, of) for name, of in rows.items()])

    def least_ms(self, frame: Frame) -> dict[str, float]:
        """What the shown pass's work needs of each resource, if it has the fleet to itself and is spread evenly."""
        orders, hardware, holders = frame.orders_of(frame.kept[-1]), self.hardware, len(self.slowdowns)
        result_bits = 8 * sum(order.result_bytes for order in orders)
        return {
            "all processors": 1000 * cpu_s(orders) / self.cores,
            "all disks": sum(order.bytes_read for order in orders) / (1000 * hardware.disk_mb_per_s * holders),
            "all holders' links": result_bits / (1000 * hardware.holder_mbit * holders),
            "the gateway's link": result_bits / (1000 * hardware.gateway_mbit),
        }

    def limit_ms(self, frame: Frame) -> float:
        trip_ms = 1000 * max(order.trip_s for order in frame.orders_of(frame.kept[-1]))
        png_ms = 8 * frame.steps["leave"][-1].number("bytes") / (1000 * self.hardware.gateway_mbit)
        return max(self.least_ms(frame).values()) + trip_ms + png_ms

    def limit(self) -> str:
        rows = {name: lambda frame, name=name: self.least_ms(frame)[name] for name in self.least_ms(self.frames[0])}
        rows["**the limit**: the longest of those, a round trip, and the PNG's bytes"] = self.limit_ms
        return self.spreads("the shown picture's work, ms", {**rows, "**the request took**": whole_ms})

    def phases(self) -> str:
        rows = {name: lambda frame, name=name: phases_of(frame)[name] for name in phases_of(self.frames[0])}
        rows["**the whole request**"] = whole_ms
        rows["the first picture, from the request"] = lambda f: f.request["pictures_ms"][0] - f.request["sent_ms"]
        return self.spreads("phase, ms", rows)

    def passes(self) -> dict[str, list[tuple[list[Finish], list[Order]]]]:
        def finishes(frames: list[Frame], index: int) -> list[tuple[list[Finish], list[Order]]]:
            pictures = [(frame.orders_of(frame.kept[index]), frame.kept[index]) for frame in frames]
            pairs = [(finishes_of(orders, picture), orders) for orders, picture in pictures if orders]
            return [pair for pair in pairs if pair[0]]

        return {
            "first picture": finishes(self.frames, 0),
            "shown pass": finishes(self.frames, -1),
            "shown pass of the worst 5%": finishes(self.worst, -1),
        }

    def tails(self) -> str:
        measures: dict[str, Callable[[list[Finish]], float]] = {
            "holders": len,
            "half had finished": lambda finishes: percentile((finish.ms for finish in finishes), 50),
            "90% had": lambda finishes: first_nine_tenths(finishes)[-1].ms,
            "the last had": lambda finishes: finishes[-1].ms,
            "the long tail": lambda finishes: finishes[-1].ms - first_nine_tenths(finishes)[-1].ms,
        }
        rows = []
        for name, passes in self.passes().items():
            columns = [[measure(finishes) for finishes, _ in passes] for measure in measures.values()]
            rows.append([name, *(f"{figure(percentile(c, 50))} / {figure(percentile(c, 99))}" for c in columns)])
        return table(["ms from the first order: typical / slowest 1%", *measures], rows)

    def spending(self) -> str:
        columns = {}
        for name, passes in self.passes().items():
            columns[name] = sum((spent_until_nine_tenths(finishes) for finishes, _ in passes), Counter[str]())
        shown = self.passes()["shown pass"]
        columns["the shown pass's last holder"] = sum((finishes[-1].spent_ms for finishes, _ in shown), Counter[str]())
        rows = [[name, *(share(c[key], c.total()) for c in columns.values())] for key, name in SPENT_ON.items()]
        return table(["a frame's holders, until 90% had finished", *columns], rows)

    def causes(self) -> str:
        columns = {
            name: Counter(why_last(finishes, orders, self.slowdowns) for finishes, orders in passes)
            for name, passes in self.passes().items()
        }
        causes = sorted({cause for column in columns.values() for cause in column})
        rows = [[cause, *(share(c[cause], c.total()) for c in columns.values())] for cause in causes]
        return table(["why the last holder was last", *columns], rows)

    def fleet(self) -> str:
        sent, read = Counter[str](), Counter[str]()
        for order in self.orders():
            sent[order.holder] += order.result_bytes
            read[order.holder] += order.bytes_read

        def busy(holder: str, key: str) -> float:
            lines = self.seconds[holder]
            slowed = [line.number("slowdown") * line.number("straggling") if key == "cpu" else 1 for line in lines]
            used = sum(min(x.number(key) * factor, x.number("took")) for x, factor in zip(lines, slowed, strict=True))
            return 100 * used / sum(line.number("took") for line in lines)

        ranked = sorted(self.slowdowns, key=self.slowdowns.__getitem__)
        third = math.ceil(len(ranked) / 3)
        rows = []
        for name, holders in {"all": ranked, "fastest third": ranked[:third], "slowest third": ranked[-third:]}.items():
            columns = [
                [busy(holder, "cpu") for holder in holders],
                [busy(holder, "disk") for holder in holders],
                [read[holder] / 1e6 / self.span_s for holder in holders],
                [8e-4 * sent[holder] / self.span_s / self.hardware.holder_mbit for holder in holders],
            ]
            rows.append([name, *(f"{figure(mean(column))} / {figure(max(column))}" for column in columns)])
        heads = ["holders over the run: mean / busiest", "computing, %", "on disk, %", "MB/s read", "link, %"]
        loops = [
            100 * (lines[-1].number("loop_cpu") - lines[0].number("loop_cpu")) / self.span_s
            for lines in self.run.lines("gateway").values()
        ]
        return table(heads, rows) + f"\nGateways' loops were {figure(min(loops))} to {figure(max(loops))}% busy.\n"

    def orders(self) -> list[Order]:
        return [order for frame in self.run.frames for orders in frame.passes.values() for order in orders]

    def work(self) -> str:
        kinds: dict[str, list[Order]] = {name: [] for name in ("shown", "sketches", "bettered", "lost")}
        for frame in self.run.frames:
            kept = [int(picture.taken.fields["pass"]) for picture in frame.kept]
            for number, orders in frame.passes.items():
                kind = "shown" if number in kept[-1:] else "bettered" if number in kept else "lost"
                kinds["sketches" if number == 0 else kind] += orders
        names = ["passes that were shown", "sketches", "passes that a later one bettered", "passes given up or lost"]
        rows: list[list[object]] = []
        count = len(self.settled)
        for name, orders in zip(names, kinds.values(), strict=True):
            tasks = [task for order in orders for task in order.tasks]
            rows.append(
                [
                    name,
                    len(tasks) / count,
                    share(sum(task.ending == DECLINED for task in tasks), len(tasks)),
                    *(sum(order.cpu_ms[doing] for order in orders) / count for doing in COMPUTING),
                    sum(order.bytes_read for order in orders) / 1e6 / count,
                    sum(order.result_bytes for order in orders) / 1e6 / count,
                ]
            )
        heads = ["tasks", "handed back", "rays, core-ms", "decoding", "reading", "MB read", "MB sent"]
        return table(["holders' work for each settled frame", *heads], rows)
