"""Loads the outputs of a simulation as refined datasets, one for each field, on all cores."""

from __future__ import annotations

import contextlib
import gc
import itertools
import logging
import math
import re
import sys
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, fields
from functools import partial
from typing import Any

import numpy as np
from tqdm.auto import tqdm

from .errors import BadVolume, Refused
from .following import follow_outputs
from .frame import Json
from .gateways import Gateways
from .leaves import LeafSnapshot
from .processes import in_processes, usable_cores
from .readers.outputs import listed
from .readers.yt_run import Header, Output, Reading
from .room import outputs_at_once
from .series import as_given, as_stated, as_volumes, describe, describe_appended, require_chosen_grid_fits
from .tiers import Tiers, shared_zeros
from .tree import Tree
from .upload import Progress, Upload, find_dataset, make_room, require_fit, understood
from .volume import Volume

_DESCRIPTION_KEYS = "block", "beside", "field", "time_units", "times"
_LEAST_SENDERS = 4  # A timestep's calls mostly wait for the holders' disks.
_CALLS_A_CORE, _MOST_CALLS = 2, 24  # For one output.
_OBJECTS_BETWEEN_COLLECTIONS = 1_000_000
_BAR = "{desc}: {percentage:3.0f}%|{bar}| {n:.1f} of {total} outputs [{elapsed}<{remaining}]"


def _names(name: str, arrays: Sequence[Any]) -> list[str]:
    words = (it.split("/", 1)[-1] if isinstance(it, str) else getattr(it, "name", it)[-1] for it in arrays)
    names = [f"{name}_{re.sub(r'[^A-Za-z0-9._-]+', '_', word).strip('_')}" for word in words]
    if len(set(names)) < len(names):
        raise BadVolume(f"two of the arrays would have the same name among {names}. Load them one at a time.")
    return names if len(names) > 1 else [name]


def _reading(arrays: Any, options: dict[str, Any]) -> Reading:
    """Takes its own out of the `options`."""
    arrays = arrays if isinstance(arrays, list) else [arrays]
    if len(arrays) != 1 and (not arrays or options.keys() & {"field", "scale", "offset"}):
        raise BadVolume("name at least one array, and only one with --field, --scale or --offset")
    units = options.pop("units", [None] * len(arrays))
    if len(units := [units] if isinstance(units, str) else units) != len(arrays):
        raise BadVolume(f"give units for each of the {len(arrays)} arrays. An empty one keeps its array's own.")
    if options.keys() & {"scale", "offset"} and units[0]:  # Then they are what the scale leads to.
        options["units"], units = units[0], [None]
    own = {
        key.name: options.pop(key.name) for key in fields(Reading) if key.name in options.keys() - {"arrays", "units"}
    }
    if strays := options.keys() - {"units", *_DESCRIPTION_KEYS}:
        raise BadVolume(f"the outputs of a simulation code are loaded without {', '.join(sorted(strays))}")
    return Reading(arrays, units, **own)


@contextlib.contextmanager
def _quiet_yt() -> Iterator[None]:
    try:
        import yt
    except ImportError as error:
        raise BadVolume(
            f"reading the outputs of simulation codes needs yt ({error}). `{sys.executable} -m pip install yt` adds "
            "it, as does the system's python3-yt."
        ) from error
    level = yt.mylog.level
    yt.mylog.setLevel(max(level, logging.ERROR))
    try:
        yield
    finally:
        yt.mylog.setLevel(level)


@contextlib.contextmanager
def _rare_collections() -> Iterator[None]:
    """yt makes millions of objects that last. Searching them for garbage took a third of its time to open an output."""
    thresholds = gc.get_threshold()
    gc.set_threshold(thresholds[0] and _OBJECTS_BETWEEN_COLLECTIONS, *thresholds[1:])
    try:
        yield
    finally:
        gc.set_threshold(*thresholds)


def ingest(
    gateways: Gateways,
    name: str,
    outputs: Any,
    arrays: Any,
    *,
    append: bool = False,
    follow: bool | float = False,
    part: tuple[int, int] = (0, 1),
    threads: int | None = None,
    progress: bool | Progress = True,
    compare_all: bool = True,
    **options: Any,
) -> list[Json]:
    """See Client.ingest."""
    reading = _reading(arrays, options := as_given(options))
    if not 0 <= part[0] < part[1] or (threads is not None and threads < 1):
        raise BadVolume("a part is I of N, with I from 0 to N - 1, and there is at least one thread")
    if follow and (part[1] > 1 or "times" in options):
        raise BadVolume("--follow takes neither --part nor --times")
    names, cores = _names(name, reading.arrays), threads or usable_cores()
    run = _Run(gateways, names, reading, options, part, cores, progress, compare_all, append)
    with _rare_collections(), _quiet_yt():
        if follow:
            follow_outputs(outputs, run.load, partial(run.load, is_again=True), math.inf if follow is True else follow)
        else:
            run.load(listed(outputs))
    return [dataset for dataset in run.find_datasets() if dataset]


@dataclass
class _Step:
    output: Any
    header: Header
    volumes: list[Volume]


@dataclass
class _Run:
    gateways: Gateways
    names: list[str]
    reading: Reading
    stated: Json
    part: tuple[int, int]
    cores: int
    progress: bool | Progress
    compare_all: bool
    may_append: bool
    has_begun: bool = False

    def find_datasets(self) -> list[Json | None]:
        return [find_dataset(self.gateways, name, may_be_new=True) for name in self.names]

    def load(self, outputs: Sequence[Any], *, is_again: bool = False) -> None:
        """`is_again` says that they have been saved, and written again since."""
        try:
            self._load(outputs, is_again)
        except Refused as refusal:
            if is_again and refusal.status == 409:
                raise _replaced(outputs[0]) from refusal
            raise
        finally:
            gc.collect()  # yt's datasets are cycles, and keep their files open and locked.

    def _load(self, outputs: Sequence[Any], is_again: bool) -> None:
        """The last output is read first. It chooses the block, and shows most mistakes before a dataset is made."""
        if not outputs:
            raise BadVolume("there is no output to load")
        known = self.find_datasets()
        headers = in_processes(partial(Header.of, reading=self.reading), outputs, self.cores)
        if "times" not in self.stated:
            headers, outputs = _in_order_of_time(headers, outputs)
        last = Output(outputs[-1], headers[-1], self.reading)
        last.share_grid_with(headers, known[0])
        host = known[0] or (
            "beside" in self.stated and find_dataset(self.gateways, self.stated["beside"], may_be_new=False)
        )
        tree = last.tree(host["block"] if host else self.stated.get("block"))
        steps = self._steps(outputs, headers, last, tree.block)
        counts = [self._count_repeated(steps, field, dataset) for field, dataset in enumerate(known)]
        if is_again and min(counts) < len(steps):
            raise _replaced(outputs[0])
        self._require_fields_in_step(steps, known, counts)

        with _Bar(
            self.names[0] + f" and {len(self.names) - 1} more" * (len(self.names) > 1), len(steps), self.progress
        ) as bar:
            bar.say(f"{headers[-1].name}: {len(tree):,} leaves, down to tier {tree.finest_tier}")
            saver, repeated = _Saver(self, last, tree, steps, bar), max(counts)
            # A dataset never shrinks, so timesteps that are saved are compared before any field gets more.
            if repeated > min(counts):
                ahead = [field for field, count in enumerate(counts) if count == repeated]
                saver.save(range(repeated - 1, repeated), self._make_room([steps[repeated - 1]], ahead))
            for numbers in filter(None, [range(repeated), range(repeated, len(steps))]):
                datasets = self._make_room([steps[number] for number in numbers], range(len(self.names)))
                for field, it in () if self.has_begun else datasets.items():
                    timesteps = range(it["first_timestep"], it["first_timestep"] + len(numbers))
                    bar.say(understood(it, steps[numbers[0]].volumes[field], timesteps))
                self.has_begun = True
                saver.save(numbers, datasets)

    def _steps(self, outputs: Sequence[Any], headers: Sequence[Header], last: Output, block: int) -> list[_Step]:
        by_field = zip(*(last.volumes(block, header) for header in headers), strict=True)
        series = [as_volumes(volumes, self.stated) for volumes in by_field]
        if len(self.stated.get("times", headers)) != len(headers):
            raise BadVolume(f"give a time for each of the {len(headers)} outputs")
        steps = []
        for number, (output, header, *volumes) in enumerate(zip(outputs, headers, *series, strict=True)):
            if "times" in self.stated:
                volumes = [
                    volume.dated(self.stated["times"][number], self.stated.get("time_units", "")) for volume in volumes
                ]
            steps.append(_Step(output, header, volumes))
        return steps

    def _stated_for(self, field: int) -> Json:
        beside = {"beside": self.names[0]} if field else {}
        return beside | {key: value for key, value in self.stated.items() if key != "times"}

    def _count_repeated(self, steps: Sequence[_Step], field: int, dataset: Json | None) -> int:
        """How many of them, from the first on, have timesteps already. Raises if the dataset cannot take them."""
        if not dataset:
            return 0
        volumes = [step.volumes[field] for step in steps]
        request = describe_appended(volumes, None, self._stated_for(field))
        require_chosen_grid_fits(volumes[0], request, dataset)
        # Like the gateway, it allows a time to be one bit off.
        times = {math.nextafter(time, way) for time in dataset["times"] for way in (-math.inf, time, math.inf)}
        count = len(list(itertools.takewhile(times.__contains__, (volume.time for volume in volumes))))
        if not (count or self.may_append or self.has_begun):
            raise BadVolume(
                f"{dataset['name']} exists, and has no timestep at the time of {volumes[0].name}. To add to it, "
                "give --append (append=True). Otherwise choose another name."
            )
        require_fit(
            self.gateways, dataset, request | {"times": request["times"][:count] or dataset["times"][-1:] or [0]}
        )
        return count

    def _require_fields_in_step(
        self, steps: Sequence[_Step], known: Sequence[Json | None], counts: Sequence[int]
    ) -> None:
        """The gateway would refuse the field that lags only when the others had grown."""
        earlier = [_count_before(it, steps[0].volumes[0].time, count) for it, count in zip(known, counts, strict=True)]
        if min(earlier) < max(earlier):
            ahead, behind = (self.names[earlier.index(end)] for end in (max(earlier), min(earlier)))
            raise BadVolume(
                f"{ahead} has {max(earlier)} timesteps before {steps[0].header.name}, but {behind} has {min(earlier)}. "
                "Name the earlier outputs too, so that all the arrays have the same times."
            )

    def _make_room(self, steps: Sequence[_Step], fields: Sequence[int]) -> dict[int, Json]:
        datasets, known = {}, self.find_datasets()
        # The longest is the first to refuse a time.
        for field in sorted(fields, key=lambda field: -(known[field] or {}).get("timesteps", 0)):
            name, volumes, stated = self.names[field], [step.volumes[field] for step in steps], self._stated_for(field)
            new = None if known[field] else as_stated(describe(name, volumes, 0, stated), stated)
            datasets[field] = make_room(self.gateways, describe_appended(volumes, None, stated), new, name)
        return datasets


def _in_order_of_time(headers: Sequence[Header], outputs: Sequence[Any]) -> tuple[list[Header], list[Any]]:
    if undated := [header.name for header in headers if header.time is None]:
        raise BadVolume(f"{undated[0]} does not state its time. Give --times (times=).")
    order = np.argsort(np.array([header.time for header in headers]), kind="stable")
    for earlier, later in itertools.pairwise(headers[n] for n in order):
        if earlier.time == later.time:
            raise BadVolume(f"{earlier.name} and {later.name} both state the time {later.time:g}. Leave one out.")
    return [headers[n] for n in order], [outputs[n] for n in order]


def _count_before(dataset: Json | None, time: Any, repeated: int) -> int:
    """The timesteps that a dataset has before that of this time."""
    times = dataset["times"] if dataset else []
    return int(np.argmin(np.abs(np.subtract(times, time)))) if repeated else len(times)


def _replaced(output: str) -> BadVolume:
    return BadVolume(
        f"{output} has been written again, and differs from the timestep that was saved from it. A dataset holds one "
        "history, so nothing more was added. Load the restarted run under another name."
    )


class _Saver:
    """Reads outputs and sends them, as many at once as the cores and the memory allow."""

    def __init__(self, run: _Run, last: Output, tree: Tree, steps: Sequence[_Step], bar: _Bar) -> None:
        self._run, self._last, self._steps, self._bar = run, last, steps, bar
        self._most_at_once = min(run.cores, outputs_at_once(tree, len(run.names)))
        self._last_fields = last.read(tree, run.cores)

    def save(self, numbers: range, datasets: Mapping[int, Json]) -> None:
        """`datasets` are by field, and each has room for these outputs from its `first_timestep` on."""
        run, first = self._run, next(iter(datasets.values()))

        def timestep(number: int, dataset: Json) -> int:
            return int(dataset["first_timestep"]) + number - numbers[0]

        def ready_in(known: Iterable[Json]) -> list[int]:
            pairs = list(zip(datasets.values(), known, strict=True))
            return [n for n in numbers if all(timestep(n, it) in now["ready"] for it, now in pairs)]

        ready = ready_in(datasets.values())
        share = [number for number in numbers if timestep(number, first) % run.part[1] == run.part[0]]
        own = [number for number in share if run.compare_all or number == share[-1] or number not in ready]
        self._bar.done[np.setdiff1d(numbers, own)] = 1

        def save_one(number: int, cores: int) -> None:
            fields = self._read(number, first["block"], cores)
            sent = [(self._steps[number].volumes[n], fields[n], it, timestep(number, it)) for n, it in datasets.items()]
            self._send(number, sent, cores)
            gc.collect()  # yt's datasets are cycles.

        def save_all(some: Sequence[int]) -> None:
            at_once = min(self._most_at_once, len(some) or 1)
            in_processes(partial(save_one, cores=-(-run.cores // at_once)), some, at_once, self._bar.show)

        # If another part reads another version of the run, its latest output shows that: before this part, or after.
        save_all(witness := [number for number in ready if number not in share][-1:])
        save_all(own)
        if run.part[1] > 1:
            known = run.find_datasets()
            others = [
                number for number in ready_in(known[n] or it for n, it in datasets.items()) if number not in share
            ]
            save_all([number for number in others[-1:] if number not in witness])

    def _read(self, number: int, block: int, cores: int) -> Sequence[Tiers]:
        step = self._steps[number]
        if step is self._steps[-1] and self._last_fields[0].tree.block == block:
            return self._last_fields
        output = Output(step.output, step.header, self._run.reading, self._last.cubes)
        for ours, theirs in zip(output.volumes(block), self._last.volumes(block), strict=True):
            if (ours.field, ours.units, ours.shape) != (theirs.field, theirs.units, theirs.shape):
                raise BadVolume(f"{ours.name} and {theirs.name} differ in the field, units or shape of {ours.field}")
        outputs_at_once(tree := output.tree(block), len(self._run.names))
        return output.read(tree, cores)

    def _send(self, number: int, fields: Sequence[tuple[Volume, Tiers, Json, int]], cores: int) -> None:
        saved, calls = [0] * len(fields), min(max(_CALLS_A_CORE * cores, _LEAST_SENDERS), _MOST_CALLS)

        def send(field: int) -> None:
            def count(blocks: int, total: int) -> None:
                saved[field] = blocks
                self._bar.done[number] = (1 + sum(saved) / (total * len(fields))) / 2 * 0.99

            volume, tiers, dataset, timestep = fields[field]
            upload = Upload(self._run.gateways, dataset, count, -(-calls // len(fields)))
            upload.run({timestep: LeafSnapshot(volume, tiers)}, self._run.compare_all)

        with ThreadPoolExecutor(max(cores, _LEAST_SENDERS)) as pool:
            list(pool.map(send, range(len(fields))))
        self._bar.done[number] = 1


class _Bar(contextlib.AbstractContextManager["_Bar"]):
    """Any process may say in `done` how much of an output is."""

    def __init__(self, name: str, outputs: int, progress: bool | Progress) -> None:
        self.done, self._progress = shared_zeros((outputs,), float), progress
        self._bar = tqdm(desc=name, total=outputs, bar_format=_BAR, disable=progress is not True, smoothing=0)

    def say(self, line: str) -> None:
        if self._progress is True:
            self._bar.write(line, sys.stderr)

    def show(self) -> None:
        if (done := float(self.done.sum())) > self._bar.n:
            self._bar.update(done - self._bar.n)
        if callable(self._progress):
            self._progress(np.count_nonzero(self.done == 1), len(self.done))

    def __exit__(self, *exception: object) -> None:
        self.show()
        self._bar.close()
