"""Sends blocks to the gateways, many at once, within a fixed amount of memory."""

from __future__ import annotations

import contextlib
import itertools
import math
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass
from urllib.parse import quote

import numpy as np
from tqdm.auto import tqdm

from .errors import BadVolume, Refused, Unreachable
from .frame import Json
from .gateways import USUAL_TIMEOUT_S, Gateways
from .volume import Box, Volume, boxes

Progress = Callable[[int, int], None]

_MARGIN = 8
_USUAL_MOST_BLOCKS = 32768
_SAMPLED_PIECES = 16

# In voxels along z, y and x, unless a block is larger. Long rows suit files on disk.
_PIECE_SHAPE = (64, 64, 256)

_MEMORY_BYTES = 512 << 20
_MOST_CALLS = 24

# Long enough for a catalog election. A block's call may be silent while the gateway passes it on over slow links.
_PATIENCE_S = 15.0
_PAUSE_S = 0.25
_SLOWEST_BYTES_PER_S = 500e3


def _grid(shape: Sequence[int], block: int) -> list[int]:
    return [math.ceil(n / block) for n in shape]


def describe(name: str, volumes: Sequence[Volume], first_timestep: int, stated: Json) -> Json:
    """The dataset that these timesteps belong to. What is `stated` overrides what they say themselves."""
    if not volumes:
        raise BadVolume("there is no array to upload")

    def facts(volume: Volume) -> Json:
        place = {"origin": volume.origin, "spacing": volume.spacing}
        known = {key: [float(x) for x in value] for key, value in place.items() if value is not None}
        return {"shape": list(volume.shape[::-1]), "units": volume.units} | known | stated

    first = volumes[0]
    for number, volume in enumerate(volumes):
        if facts(volume) != facts(first):
            raise BadVolume(f"array {number} has {facts(volume)}, but the first has {facts(first)}")
    block = next((b for b in (32, 64, 128) if math.prod(_grid(first.shape, b)) <= _USUAL_MOST_BLOCKS), 256)
    dataset: Json = {"name": name, "block": block, "timesteps": first_timestep + len(volumes), "field": first.field}
    dataset |= facts(first)
    if first_timestep + len(volumes) > dataset["timesteps"]:
        raise BadVolume(f"timesteps={dataset['timesteps']} is too few for these arrays")
    times = [volume.time for volume in volumes]
    if len(times) == dataset["timesteps"] and None not in times:
        dataset.setdefault("times", times)
    return dataset


@dataclass(frozen=True)
class Piece:
    """A box of blocks that goes in one call."""

    blocks: list[int]  # Rising.
    voxels: Box  # With the margin.


def pieces_of(shape: Sequence[int], block: int) -> list[Piece]:
    grid = _grid(shape, block)
    ids = np.arange(math.prod(grid)).reshape(grid)

    def with_margin(cut: slice, size: int) -> slice:
        return slice(max(cut.start * block - _MARGIN, 0), min(cut.stop * block + _MARGIN, size))

    sides = [max(1, side // block) for side in _PIECE_SHAPE]
    return [Piece(ids[box].ravel().tolist(), tuple(map(with_margin, box, shape))) for box in boxes(grid, sides)]


class Upload:
    """One call of Client.upload. Arrays are read on the caller's thread alone, as most file libraries require."""

    def __init__(self, gateways: Gateways, dataset: Json, progress: bool | Progress) -> None:
        self._gateways, self._dataset, self._progress = gateways, dataset, progress
        self._path = f"/v1/datasets/{quote(dataset['name'], safe='')}"
        self._failed_urls: set[str] = set()
        self._turns = itertools.count()

    def run(self, volumes: Mapping[int, Volume], compare_all: bool) -> None:
        self._gateways.call("PUT", self._path, self._dataset)
        self._gateways.probe(self._gateways.urls[0], USUAL_TIMEOUT_S)
        pieces = pieces_of(self._dataset["shape"][::-1], self._dataset["block"])
        with self._counter(sum(len(piece.blocks) for piece in pieces) * len(volumes)) as count:
            for timestep, volume in volumes.items():
                saved = set(self._gateways.call("GET", f"{self._path}/timesteps/{timestep}")["saved"])
                done = [piece for piece in pieces if saved.issuperset(piece.blocks)]
                compared = done if compare_all else done[:: math.ceil(len(done) / _SAMPLED_PIECES) or 1]
                begun = [piece for piece in pieces if 0 < len(saved.intersection(piece.blocks)) < len(piece.blocks)]
                self._send(timestep, volume, compared + begun, count)
                count(sum(len(piece.blocks) for piece in done) - sum(len(piece.blocks) for piece in compared))
                self._send(timestep, volume, [piece for piece in pieces if saved.isdisjoint(piece.blocks)], count)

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
        calls: dict[Future[None], Piece] = {}

        def wait_until_fewer_than(limit: int) -> None:
            while len(calls) >= limit:
                for call in wait(calls, return_when=FIRST_COMPLETED).done:
                    call.result()
                    count(len(calls.pop(call).blocks))

        with ThreadPoolExecutor(most_calls) as pool:
            for piece in pieces:
                wait_until_fewer_than(most_calls)
                path = f"{self._path}/timesteps/{timestep}/blocks/{piece.blocks[0]}/to/{piece.blocks[-1]}"
                body = np.ascontiguousarray(volume.read(piece.voxels)).data.cast("B")
                calls[pool.submit(self._put, path, body)] = piece
            wait_until_fewer_than(1)

    def _put(self, path: str, body: memoryview) -> None:
        give_up = math.inf
        while True:
            urls = [url for url in self._gateways.urls if url not in self._failed_urls] or self._gateways.urls
            url = urls[next(self._turns) % len(urls)]
            try:
                timeout_s = USUAL_TIMEOUT_S + len(body) / _SLOWEST_BYTES_PER_S
                self._gateways.exchange(url, "PUT", path, body, timeout_s=timeout_s)
                return
            except (Refused, Unreachable) as error:
                give_up = min(give_up, time.monotonic() + _PATIENCE_S)
                if (isinstance(error, Refused) and error.status not in (429, 503)) or time.monotonic() > give_up:
                    raise
                if isinstance(error, Unreachable):
                    self._failed_urls.add(url)
            time.sleep(_PAUSE_S)
