"""Learns which parts of its stores and files an array of xarray or Dask reads, by watching it being computed.

Their graphs and lazy indices say so too, but in a form that changes with every release.
"""

from __future__ import annotations

import contextlib
import itertools
import sys
import threading
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from ..pieces import Box

_MOST_COMPONENTS = 9
_WATCHING = threading.RLock()  # Threads that load one array must not undo each other's classes.


class Reads:
    """What was asked of an array of Zarr, or of xarray's wrapper around a stored one."""

    def __init__(self, source: Any, keys: Iterable[Any] = ()) -> None:
        self.source = source
        self.keys = list(keys)

    def _indices(self, key: Any) -> list[list[int]]:
        cuts = list(itertools.takewhile(lambda cut: cut is not ..., np.index_exp[getattr(key, "tuple", key)]))
        cuts += [slice(None)] * len(self.source.shape)
        return [np.unique(np.arange(n)[cut]).tolist() for n, cut in zip(self.source.shape, cuts, strict=False)]

    def boxes(self) -> list[Box]:
        """For each volume that was read, the box around the reads. Time comes first, and components may be last."""
        if not (reads := list(filter(all, map(self._indices, self.keys)))):
            return []
        along = [sorted(set().union(*some)) for some in zip(*reads, strict=True)]
        of_space = [axis for axis, some in enumerate(along) if len(some) > 1]
        if len(of_space) > 3 and self.source.shape[of_space[-1]] <= _MOST_COMPONENTS:
            of_space.pop()
        cuts = (
            [slice(some[0], some[-1] + 1)] if axis in of_space[-3:] else [slice(at, at + 1) for at in some]
            for axis, some in enumerate(along)
        )
        return list(itertools.product(*cuts))


@contextlib.contextmanager
def _noted_in(reads: Reads) -> Iterator[None]:
    def read(source: Any, key: Any) -> Any:
        reads.keys.append(key)
        return kind.__getitem__(source, key)

    kind = type(reads.source)
    watched = type(kind.__name__, (kind,), {"__slots__": (), "__module__": kind.__module__, "__getitem__": read})
    object.__setattr__(reads.source, "__class__", watched)  # Some are frozen.
    try:
        yield
    finally:
        object.__setattr__(reads.source, "__class__", kind)


@contextlib.contextmanager
def watching(sources: list[Reads]) -> Iterator[None]:
    """Meanwhile, Dask computes in this process."""
    with _WATCHING, contextlib.ExitStack() as stack:
        if dask := sys.modules.get("dask"):
            stack.enter_context(dask.config.set(scheduler="threads"))
        for reads in sources:
            stack.enter_context(_noted_in(reads))
        yield
