"""One reduction's call, which outlasts the gateway that it began on."""

from __future__ import annotations

import contextlib
import json
import threading
import warnings
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

import numpy as np
from tqdm.auto import tqdm

from .changes import as_of_now
from .errors import MissingBlocksWarning, Refused, Unreachable
from .frame import Json
from .gateways import LONGEST_ROUND_TRIP_S, Gateways, OnLine, dataset_path, to_json
from .voxels import READ_TIMEOUT_S

# Gets the share of the work that is done, from 0 to 1.
ShareDone = Callable[[float], None]

_MOST_ROUNDS_WITHOUT_RESULT = 4


class _Bar:
    """On standard error, from the first news on. A quick call has none."""

    def __init__(self, name: str) -> None:
        self._name = name
        self._bar: Any = None

    def __call__(self, done: float) -> None:
        if self._bar is None and done < 1:
            self._bar = tqdm(total=1, desc=self._name, delay=1, bar_format="{l_bar}{bar}| {elapsed}<{remaining}")
        if self._bar is not None:
            self._bar.update(done - self._bar.n)

    def close(self) -> None:
        if self._bar is not None:
            self._bar.close()


class _CallersError(Exception):
    """Carries an error of the caller's function, which could pass for a failure of the connection."""


@contextlib.contextmanager
def _showing(name: str, progress: bool | ShareDone) -> Iterator[ShareDone]:
    def show(done: float) -> None:
        try:
            if progress:
                (bar if progress is True else progress)(done)
        except Exception as error:
            raise _CallersError(error) from None

    with contextlib.closing(_Bar(name)) as bar:
        try:
            yield show
        except _CallersError as carried:
            raise carried.args[0] from None


class _Picture:
    """Its parts are read straight into place, unless they are narrower than it."""

    def __init__(self, shape: list[int]) -> None:
        self._values = self._place = self._part = np.empty(shape, "<f8")

    def room_for(self, part: Json) -> memoryview:
        (top, left), (height, width) = part["first"], part["size"]
        self._place = self.whole()[top : top + height, left : left + width]
        self._part = np.ascontiguousarray(self._place)
        return self._part.data.cast("B")

    def whole(self) -> Any:
        if self._part is not self._place:
            self._place[:] = self._part
        return self._values


@dataclass
class _Series:
    """Results that belong together: they are of the same datasets, in the same bins or pixels."""

    first: Json
    results: dict[int, Json] = field(default_factory=dict)

    @property
    def timesteps(self) -> list[int]:
        return list(self.first.get("timesteps", [self.first["timestep"]]))

    @property
    def left(self) -> list[int]:
        return [timestep for timestep in self.timesteps if timestep not in self.results]

    def suits(self, line: Json) -> bool:
        keys = "input_ids", "bins", "voxel_volume", "shape", "tier", "plane", *("min", "max") * ("shape" in line)
        has_same_columns = ("volume" in line) == ("volume" in self.first)
        return has_same_columns and all(line.get(key) == self.first.get(key) for key in keys)


class _Call:
    """Two gateways may answer at once, if the first seemed stalled. Each may then have begun a series of its own."""

    def __init__(self, request: Json, progress: ShareDone | None) -> None:
        self._request, self._progress = request | {"progress": True, "binary": True}, progress
        self._lock = threading.Lock()
        self._series: list[_Series] = []
        self._pictures: dict[threading.Thread, _Picture] = {}  # Two gateways may lack different blocks.
        self._done_before = self._done = 0.0

    def body(self) -> bytes:
        """Asks only for what has not come, of the same datasets and on the same grid."""
        with self._lock:
            if not self._series or not (left := self._series[0].left):
                return to_json(self._request).encode()
            self._done_before = self._done
            series = self._series[0]
            rest = {key: series.first.get(key) for key in ("input_ids", "bins", "left_out", "timesteps")}
            return to_json(self._request | rest | {"skip": series.timesteps.index(left[0])}).encode()

    def take(self, text: bytes) -> memoryview | None:
        line, thread = json.loads(text), threading.current_thread()
        with self._lock:
            if line["status"] == "running":
                self._done = max(self._done, self._done_before + (1 - self._done_before) * line["done"])
                if self._progress:
                    self._progress(self._done)
            elif line["status"] == "part":
                if line["first"] == [0, 0]:
                    self._pictures[thread] = _Picture(line["shape"])
                return self._pictures[thread].room_for(line)
            elif line["status"] == "ok":
                if "shape" in line:
                    line["values"] = self._pictures.pop(thread).whole()
                if not (series := next((each for each in self._series if each.suits(line)), None)):
                    self._series.append(series := _Series(line))
                series.results.setdefault(line["timestep"], line)
            else:
                raise Refused(line, line["http_status"])
        return None

    def results(self) -> list[Json]:
        with self._lock:
            if not (whole := next((series for series in self._series if not series.left), None)):
                raise Unreachable("the gateway's answer broke off")
            progress, self._progress = self._progress, None
            if progress:
                progress(1.0)
            return [whole.results[timestep] for timestep in whole.timesteps]

    def result_count(self) -> int:
        with self._lock:
            return sum(len(series.results) for series in self._series)


def _post_in_rounds(
    gateways: Gateways, path: str, body: bytes | Callable[[], bytes], take: OnLine, result_count: Callable[[], int]
) -> None:
    """A long call may outlast every gateway, as they restart in turn. So all are tried again if one has worked."""
    heard = threading.Event()

    def on_line(text: bytes) -> memoryview | None:
        if not heard.is_set() and not gateways.have_answered and len(gateways.urls) == 1:
            with contextlib.suppress(Unreachable):
                gateways.probe(gateways.urls[0], LONGEST_ROUND_TRIP_S)
        heard.set()
        return take(text)

    rounds: Counter[int] = Counter()
    while True:
        heard.clear()
        try:
            if last := gateways.call_for_bytes("POST", path, body, timeout_s=READ_TIMEOUT_S, on_line=on_line):
                take(last)
            return
        except Unreachable:
            rounds[results := result_count()] += 1
            if not heard.is_set() or rounds[results] == _MOST_ROUNDS_WITHOUT_RESULT:
                raise


def call_to_make(gateways: Gateways, name: str, how: str, request: Json, progress: bool | ShareDone) -> Json:
    """Has the holders make a dataset, and gives its description. `how` is "derive" or "copy"."""
    saved: Json = {}
    begun: list[str] = []  # Another gateway may only carry on with this dataset.
    with _showing(name, progress) as show:

        def take(text: bytes) -> None:
            line = json.loads(text)
            if line["status"] == "refused":
                raise Refused(line, line["http_status"])
            if "dataset_id" in line:
                begun.append(f"?dataset_id={line['dataset_id']}")
            saved.update(line.get("dataset", {}))
            show(line.get("done", 1.0))

        body, path = to_json(request | {"progress": True}).encode(), f"{dataset_path(name)}/{how}"
        as_of_now(lambda now: _post_in_rounds(gateways, path + (begun or [now])[0], body, take, lambda: len(saved)))
    if not saved:
        raise Unreachable("the gateway's answer broke off")
    return saved


def call_reduction(gateways: Gateways, request: Json, progress: bool | ShareDone) -> list[Json]:
    """Gives each timestep's answer."""
    with _showing(request["dataset"], progress) as show:
        call = _Call(request, show)
        _post_in_rounds(gateways, "/v1/reductions", call.body, call.take, call.result_count)
        answers = call.results()
    if missing := sum(len(answer["missing_blocks"]) for answer in answers):
        warnings.warn(
            f"{missing} blocks are missing from this result",
            MissingBlocksWarning,
            stacklevel=4 if request["kind"] == "projection" else 5,
        )
    return answers
