"""Sends blocks to the gateways, many at once, within a fixed amount of memory."""

from __future__ import annotations

import contextlib
import itertools
import math
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass

import numpy as np
from tqdm.auto import tqdm

from .errors import Refused, Unreachable
from .frame import Json
from .gateways import USUAL_TIMEOUT_S, Gateways, dataset_path
from .volume import Box, Volume, boxes

Progress = Callable[[int, int], None]

_MARGIN = 8
_SAMPLED_PIECES = 16

# In voxels along z, y and x, unless a block is larger. Long rows suit files on disk.
_PIECE_SHAPE = (64, 64, 256)

_MEMORY_BYTES = 512 << 20
_MOST_CALLS = 24

# Calls that take longer than this only queue behind one another, so fewer are made at once.
_FIRST_CALLS = 4
_SLOW_CALL_S = 8.0

# Long enough for a catalog election. A block's call may be silent while the gateway passes it on over slow links.
_PATIENCE_S = 15.0
_PAUSE_S = 0.25
_SLOWEST_BYTES_PER_S = 500e3


@dataclass(frozen=True)
class Piece:
    """A box of blocks that goes in one call."""

    blocks: list[int]  # Rising.
    voxels: Box  # With the margin.


def pieces_of(shape: Sequence[int], block: int) -> list[Piece]:
    grid = [math.ceil(n / block) for n in shape]
    ids = np.arange(math.prod(grid)).reshape(grid)

    def with_margin(cut: slice, size: int) -> slice:
        return slice(max(cut.start * block - _MARGIN, 0), min(cut.stop * block + _MARGIN, size))

    sides = [max(1, side // block) for side in _PIECE_SHAPE]
    return [Piece(ids[box].ravel().tolist(), tuple(map(with_margin, box, shape))) for box in boxes(grid, sides)]


def make_room(gateways: Gateways, request: Json, new_dataset: Callable[[], Json], name: str) -> Json:
    """Appends timesteps to a dataset, which it first creates if need be. Gives its description and `first_timestep`."""
    try:
        return dict(gateways.call("POST", dataset_path(name) + "/timesteps", request))
    except Refused as refusal:
        if refusal.reason != "no_such_dataset":
            raise
    try:
        gateways.call("PUT", dataset_path(name), new_dataset())
    except Refused as refusal:
        if refusal.reason != "dataset_exists":  # Another loader came first.
            raise
    return dict(gateways.call("POST", dataset_path(name) + "/timesteps", request))


class Upload:
    """Fills a dataset that a gateway has described. It reads arrays on the caller's thread, as files require."""

    def __init__(self, gateways: Gateways, dataset: Json, progress: bool | Progress) -> None:
        self._gateways, self._dataset, self._progress = gateways, dataset, progress
        self._path = dataset_path(dataset["name"])
        self._query = f"?dataset_id={dataset['id']}"  # So that nothing lands in a later dataset of the same name.
        self._failed_urls: set[str] = set()
        self._turns = itertools.count()
        self._calls_at_once = _FIRST_CALLS
        self._last_saved = -math.inf

    def run(self, volumes: Mapping[int, Volume], compare_all: bool) -> Json:
        """Gives the dataset's description, once every block is saved in it."""
        self._gateways.probe(self._gateways.urls[0], USUAL_TIMEOUT_S)
        pieces = pieces_of(self._dataset["shape"][::-1], self._dataset["block"])
        with self._counter(sum(len(piece.blocks) for piece in pieces) * len(volumes)) as count:
            for timestep, volume in volumes.items():
                known = self._gateways.call("GET", f"{self._path}/timesteps/{timestep}{self._query}&check_copies")
                saved = set(known["saved"])
                whole = saved.difference(known["lacking_copies"])
                done = [piece for piece in pieces if whole.issuperset(piece.blocks)]
                compared = done if compare_all else done[:: math.ceil(len(done) / _SAMPLED_PIECES) or 1]
                begun = [p for p in pieces if not (whole.issuperset(p.blocks) or saved.isdisjoint(p.blocks))]
                self._send(timestep, volume, compared + begun, count)
                count(sum(len(piece.blocks) for piece in done) - sum(len(piece.blocks) for piece in compared))
                self._send(timestep, volume, [piece for piece in pieces if saved.isdisjoint(piece.blocks)], count)
        return dict(self._gateways.call("GET", self._path + self._query))

    @contextlib.contextmanager
    def _counter(self, total: int) -> Iterator[Callable[[int], None]]:
        saved = 0

        def count(blocks: int) -> None:
            nonlocal saved
            saved += blocks
            bar.update(blocks)
            if callable(self._progress):
                self._progress(saved, total)

        with tqdm(total=total, desc=self._dataset["name"], unit="block", disable=self._progress is not True) as bar:
            yield count

    def _send(self, timestep: int, volume: Volume, pieces: list[Piece], count: Callable[[int], None]) -> None:
        piece_bytes = 4 * math.prod(max(side, self._dataset["block"]) + 2 * _MARGIN for side in _PIECE_SHAPE)
        most_calls = min(_MOST_CALLS, _MEMORY_BYTES // piece_bytes)
        calls: dict[Future[float], Piece] = {}

        def wait_until_fewer_than(limit: int) -> None:
            while len(calls) >= min(limit, self._calls_at_once):
                for call in wait(calls, return_when=FIRST_COMPLETED).done:
                    step = 1 if call.result() < _SLOW_CALL_S else -1
                    self._calls_at_once = min(max(self._calls_at_once + step, 2), most_calls)
                    count(len(calls.pop(call).blocks))

        with ThreadPoolExecutor(most_calls) as pool:
            for piece in pieces:
                wait_until_fewer_than(most_calls)
                path = f"{self._path}/timesteps/{timestep}/blocks/{piece.blocks[0]}/to/{piece.blocks[-1]}"
                body = np.ascontiguousarray(volume.read(piece.voxels)).data.cast("B")
                calls[pool.submit(self._put, path + self._query, body)] = piece
            wait_until_fewer_than(1)

    def _put(self, path: str, body: memoryview) -> float:
        """Gives the seconds that it took. It keeps trying for as long as other calls succeed."""
        began, first_failure = time.monotonic(), math.inf
        while True:
            urls = [url for url in self._gateways.urls if url not in self._failed_urls] or self._gateways.urls
            url = urls[next(self._turns) % len(urls)]
            try:
                timeout_s = USUAL_TIMEOUT_S + len(body) / _SLOWEST_BYTES_PER_S
                self._gateways.exchange(url, "PUT", path, body, timeout_s=timeout_s)
                self._last_saved = time.monotonic()
                return self._last_saved - began
            except (Refused, Unreachable) as error:
                first_failure = min(first_failure, time.monotonic())
                give_up = max(first_failure, self._last_saved) + _PATIENCE_S
                if (isinstance(error, Refused) and error.status not in (429, 503)) or time.monotonic() > give_up:
                    raise
                if isinstance(error, Unreachable):
                    self._failed_urls.add(url)
            time.sleep(_PAUSE_S)
