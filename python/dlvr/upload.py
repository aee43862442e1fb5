"""Sends blocks to the gateways, many at once, within a fixed amount of memory."""

from __future__ import annotations

import contextlib
import itertools
import math
import sys
import threading
import time
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence, Set
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from functools import partial
from typing import Any, TypeVar

import numpy as np
from tqdm.auto import tqdm

from .changes import as_of_now
from .errors import BadSetup, DlvrError, Refused, Unreachable, printable
from .frame import Json
from .gateways import USUAL_TIMEOUT_S, Gateways, dataset_path
from .leaves import LeafSnapshot
from .quantities import units_of
from .snapshot import AnySnapshot
from .volume import Volume

Progress = Callable[[int, int], None]
_Answer = TypeVar("_Answer")

_SAMPLED_PIECES = 16
_STRANGERS = 400, 401, 403, 404  # How another cluster, or a gateway under the wrong scheme, refuses.

_MEMORY_BYTES = 512 << 20
_MOST_CALLS = 24

# Calls that take longer than this only queue behind one another, so fewer are made at once. A large one also needs time
# to go from holder to holder.
_FIRST_CALLS = 4
_SLOW_CALL_S = 8.0
_PASSING_BYTES_PER_S = 6e6

# Long enough for a catalog election. A block's call may be silent while the gateway passes it on over slow links.
_PATIENCE_S = 15.0
_PAUSE_S = 0.25
_SLOWEST_BYTES_PER_S = 500e3

# A gateway is asked for a sign of life after a short silence, and gets no blocks after a long one.
_SHORT_SILENCE_S, _LONG_SILENCE_S = 3.0, 10.0


def _patiently(call: Callable[[], _Answer], last_success: Callable[[], float] = lambda: -math.inf) -> _Answer:
    """Outlasts a gateway's restart or a catalog election, and keeps trying for as long as other calls succeed."""
    first_failure = math.inf
    while True:
        try:
            return call()
        except (Refused, Unreachable) as error:
            first_failure = min(first_failure, time.monotonic())
            may_pass = error.status in (429, 503) if isinstance(error, Refused) else not isinstance(error, BadSetup)
            if not may_pass or time.monotonic() > max(first_failure, last_success()) + _PATIENCE_S:
                raise
        time.sleep(_PAUSE_S)


def call_patiently(gateways: Gateways, method: str, path: str, body: object = None) -> Json:
    return dict(_patiently(lambda: gateways.call(method, path, body)))


def create_dataset(gateways: Gateways, name: str, description: Json) -> Json:
    return as_of_now(lambda query: call_patiently(gateways, "PUT", dataset_path(name) + query, description))


def find_dataset(gateways: Gateways, name: str, *, may_be_new: bool) -> Json | None:
    try:
        return call_patiently(gateways, "GET", dataset_path(name))
    except Refused as refusal:
        if refusal.reason not in ("no_such_dataset", "not_recovered", "from_memory") or not may_be_new:
            raise
    return None


def times_of(gateways: Gateways, name: str) -> list[float]:
    """A dataset that is yet to be made has none."""
    return list((find_dataset(gateways, name, may_be_new=True) or {}).get("times", []))


def with_time_units(gateways: Gateways, name: str, stated: Json) -> Json:
    """Times that carry their units are brought to those of the dataset that they are appended to."""
    known = find_dataset(gateways, name, may_be_new=True) if units_of(stated.get("times")) else None
    return {"time_units": known["time_units"]} | stated if known and known["time_units"] else stated


def make_room(gateways: Gateways, request: Json, new_dataset: Json | None, name: str) -> Json:
    """Appends timesteps to a dataset, which it first creates if it is new. Gives it, with `first_timestep`."""
    try:
        if new_dataset:
            create_dataset(gateways, name, new_dataset)
    except Refused as refusal:
        if refusal.reason != "dataset_exists":  # Another loader came first.
            raise
    # A stalled gateway may carry the call out when another dataset has the name.
    meant = call_patiently(gateways, "GET", dataset_path(name))["id"]
    return call_patiently(gateways, "POST", f"{dataset_path(name)}/timesteps?dataset_id={meant}", request)


def require_fit(gateways: Gateways, dataset: Json, repeated: Json) -> int:
    """Makes an append of timesteps that the dataset has, which changes nothing. Gives the first of them."""
    conversion = {key: value for key, value in repeated["conversion"].items() if key != "fills"}  # Those go on record.
    path = f"{dataset_path(dataset['name'])}/timesteps?dataset_id={dataset['id']}"
    return int(call_patiently(gateways, "POST", path, repeated | {"conversion": conversion})["first_timestep"])


def compare_repeated(
    gateways: Gateways,
    dataset: Json,
    request: Json,
    snapshots: Sequence[AnySnapshot],
    progress: bool | Progress,
    compare_all: bool,
) -> dict[int, Any]:
    """A dataset never shrinks. So an append that begins with timesteps that it has compares those before it adds any.

    Gives their saved blocks.
    """
    if "times" in request:
        # Like the gateway, it allows a time to be one bit off.
        first = request["times"][0]
        count = len(list(itertools.dropwhile(lambda time: math.nextafter(time, first) != first, dataset["times"])))
        repeated = request | {"times": request["times"][:count]}
    else:
        count = dataset["timesteps"] - request["first_timestep"]
        repeated = request | {"count": count}
    if not 0 < count < len(snapshots):
        return {}
    first = require_fit(gateways, dataset, repeated)
    upload = Upload(gateways, dataset, progress is True)
    return upload.compare(dict(enumerate(snapshots[:count], first)), compare_all)


def _in_turns(unsaved: Set[int], is_untouched: bool) -> list[Set[int]]:
    """Another loader may be saving another array in this timestep. One block in the middle goes first, which stops the
    loser before it has saved anything. The last block goes last, so that a mixture can never become ready.
    """
    rising = sorted(unsaved)
    first, last = {rising[len(rising) // 2]} if is_untouched else set(), set(rising[-1:])
    return [first - last, unsaved - first - last, last]


def understood(dataset: Json, volume: Volume, timesteps: Sequence[int]) -> str:
    """As `dlvr ingest` says it."""

    def lengths(key: str, default: int) -> str:
        is_default = getattr(volume, key) is None and dataset[key] == [default] * 3
        shown = f"{key} {','.join(f'{x:g}' for x in dataset[key])} {dataset['length_units']}"
        return shown.rstrip() + " (default)" * is_default

    ends = dict.fromkeys(f"{dataset['times'][timesteps[n]]:g}" for n in (0, -1) if dataset["times"])
    times = f"time {' to '.join(ends)} {dataset['time_units']}".rstrip() if ends else "no times"
    voxels = f"{' x '.join(map(str, dataset['shape']))} voxels of {dataset['field'] or 'an unnamed field'}"
    layout = (
        f"that is tier 0, refined in blocks of {dataset['block']}"
        if volume.source.refinement
        else f"axes {volume.orientation}"
    )
    return printable(
        f"{dataset['name']}: {voxels}, in {dataset['units'] or 'no units'}; {layout}; "
        f"{lengths('origin', 0)}; {lengths('spacing', 1)}; {times}"
    )


class _Rota:
    """Deals blocks among the gateways that have lately answered, since a silent one keeps a block's call for long."""

    def __init__(self, gateways: Gateways) -> None:
        self._gateways = gateways
        self.failed: set[str] = set()
        self._turns = itertools.count()
        self._news = threading.Condition()
        self._asked_at: defaultdict[str, float] = defaultdict(lambda: -math.inf)
        self._heard_at = self._asked_at.copy()

    def next_url(self) -> str:
        if len(urls := self._gateways.urls) == 1:
            return urls[0]
        with self._news:
            now = time.monotonic()
            for url in urls:
                if now > max(self._asked_at[url], self._heard_at[url]) + _SHORT_SILENCE_S:
                    self._asked_at[url] = now
                    threading.Thread(target=self._ask, args=(url,), daemon=True).start()
            since = now - _LONG_SILENCE_S
            live = self._news.wait_for(lambda: [url for url in urls if self._heard_at[url] > since], _SHORT_SILENCE_S)
            best = (
                [url for url in live if url not in self.failed] or live or [max(urls, key=self._heard_at.__getitem__)]
            )
        return best[next(self._turns) % len(best)]

    def hear(self, url: str) -> None:
        with self._news:
            self._heard_at[url] = time.monotonic()
            self._news.notify_all()

    def _ask(self, url: str) -> None:
        with contextlib.suppress(Refused, Unreachable):
            self._gateways.exchange(url, "GET", "/v1/gateways", timeout_s=_LONG_SILENCE_S)
            self.hear(url)


class Upload:
    """Fills a dataset that a gateway has described. It reads arrays on the caller's thread, as files require."""

    def __init__(
        self, gateways: Gateways, dataset: Json, progress: bool | Progress, most_calls: int = _MOST_CALLS
    ) -> None:
        self._gateways, self._dataset, self._progress, self._most_calls = gateways, dataset, progress, most_calls
        self._path = dataset_path(dataset["name"])
        self._query = f"?dataset_id={dataset['id']}"  # So that nothing lands in a later dataset of the same name.
        self._rota = _Rota(gateways)
        self._calls_at_once = _FIRST_CALLS
        self._last_saved = -math.inf

    def compare(self, snapshots: Mapping[int, AnySnapshot], compare_all: bool) -> dict[int, Any]:
        """Gives each timestep's saved blocks, and raises Refused if any has other values."""
        with self._counter(snapshots) as count:
            return {number: self._compare(number, snapshots[number], compare_all, count) for number in snapshots}

    def run(self, snapshots: Mapping[int, AnySnapshot], compare_all: bool, compared: Mapping[int, Any] = {}) -> Json:
        """Gives the dataset's description, once every block is saved in it. `compared` is what compare() gave."""
        if self._progress is True:
            print(understood(self._dataset, next(iter(snapshots.values())).volume, list(snapshots)), file=sys.stderr)
            for number, snapshot in snapshots.items():
                print(f"timestep {number}: {snapshot.shares}", file=sys.stderr)
        with self._counter(snapshots) as count:
            saved = dict(compared)
            if saved:
                count(sum(map(len, saved.values())))
            for number in sorted(snapshots.keys() - saved.keys()):
                saved[number] = self._compare(number, snapshots[number], compare_all, count)
            for number, snapshot in snapshots.items():
                *turns, last = _in_turns(
                    set(snapshot.blocks).difference(saved[number].tolist()), not saved[number].size
                )
                for turn in turns:
                    self._send(number, snapshot, turn, count)
                snapshot.require_kept_parts_unchanged()
                self._send(number, snapshot, last, count)
        dataset = call_patiently(self._gateways, "GET", self._path + self._query)
        if unready := sorted(snapshots.keys() - dataset["ready"]):
            raise DlvrError(f"every block was sent, but timestep {unready[0]} is not ready. The same call carries on.")
        return dataset

    def _compare(self, timestep: int, snapshot: AnySnapshot, compare_all: bool, count: Callable[[int], None]) -> Any:
        """Gives the saved blocks. It sends them again, which a gateway refuses if they differ, and saves no other."""
        path = f"{self._path}/timesteps/{timestep}"
        if isinstance(snapshot, LeafSnapshot):
            try:
                call_patiently(self._gateways, "PUT", f"{path}/leaves{self._query}", {"split": snapshot.tree.split})
            except Refused as refusal:
                if refusal.reason == "other_tree":
                    refusal.args = (f"{refusal}. Was it loaded from another run, or with another --max-tier?",)
                raise
        known = call_patiently(self._gateways, "GET", f"{path}{self._query}&check_copies")
        compared = saved = set(known["saved"])
        if not compare_all:
            begun = [group for group in snapshot.groups() if not saved.isdisjoint(group)]
            sample = begun[:: math.ceil(len(begun) / _SAMPLED_PIECES) or 1]
            doubtful = {*known["lacking_copies"], *known.get("unchecked", ())}
            compared = saved & doubtful.union(*sample)
        self._send(timestep, snapshot, compared, count)
        count(len(saved) - len(compared))
        return np.fromiter(saved, np.uint32)

    @contextlib.contextmanager
    def _counter(self, snapshots: Mapping[int, AnySnapshot]) -> Iterator[Callable[[int], None]]:
        saved, total = 0, sum(len(snapshot.blocks) for snapshot in snapshots.values())

        def count(blocks: int) -> None:
            nonlocal saved
            saved += blocks
            if bar is not None:
                bar.update(blocks)
            if callable(self._progress):
                self._progress(saved, total)

        # Even a disabled bar takes a lock, which a forked process may have inherited as held.
        show = partial(tqdm, total=total, desc=self._dataset["name"], unit="block")
        with show() if self._progress is True else contextlib.nullcontext() as bar:
            yield count

    def _send(self, timestep: int, snapshot: AnySnapshot, blocks: Set[int], count: Callable[[int], None]) -> None:
        most_calls = min(self._most_calls, _MEMORY_BYTES // snapshot.most_call_bytes)
        calls: dict[Future[bool], int] = {}  # With the number of blocks.

        def wait_until_fewer_than(limit: int) -> None:
            while len(calls) >= min(limit, self._calls_at_once):
                for call in wait(calls, return_when=FIRST_COMPLETED).done:
                    step = 1 if call.result() else -1
                    self._calls_at_once = min(max(self._calls_at_once + step, 2), most_calls)
                    count(calls.pop(call))

        with ThreadPoolExecutor(most_calls) as pool:
            for ids, body in snapshot.bodies(blocks):
                wait_until_fewer_than(most_calls)
                path = f"{self._path}/timesteps/{timestep}/blocks/{ids[0]}/to/{ids[-1]}{self._query}"
                calls[pool.submit(self._put, f"{path}&crc32={zlib.crc32(body)}", body)] = len(ids)
            wait_until_fewer_than(1)

    def _put(self, path: str, body: memoryview) -> bool:
        """Tells whether it was prompt."""

        def attempt() -> None:
            url, timeout_s = self._rota.next_url(), USUAL_TIMEOUT_S + len(body) / _SLOWEST_BYTES_PER_S
            try:
                self._gateways.exchange(url, "PUT", path, body, timeout_s=timeout_s)
            except (Refused, Unreachable) as failure:
                # Through a tunnel or a proxy, an address that a gateway has named may be something else's.
                if isinstance(failure, Refused) and (url in self._gateways.given or failure.status not in _STRANGERS):
                    raise
                self._rota.failed.add(url)
                raise Unreachable(str(failure)) from failure  # Another gateway may be set up rightly.
            self._rota.failed.discard(url)
            self._rota.hear(url)

        began = time.monotonic()
        _patiently(attempt, lambda: self._last_saved)
        self._last_saved = time.monotonic()
        return self._last_saved - began < _SLOW_CALL_S + len(body) / _PASSING_BYTES_PER_S
