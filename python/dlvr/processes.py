"""Shares work among forked processes, which inherit all that it needs."""

from __future__ import annotations

import gc
import multiprocessing
import os
import signal
import threading
import warnings
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_EXCEPTION, ProcessPoolExecutor, wait
from concurrent.futures.process import BrokenProcessPool
from typing import Any, TypeVar

from .errors import DlvrError

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")

_WATCH_S = 0.1
_job: Callable[[int], Any]  # In a child.


def usable_cores() -> int:
    return len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count() or 1


def _begin(job: Callable[[int], Any]) -> None:
    global _job
    _job = job
    gc.freeze()  # Or a collection would copy every page of the parent's.
    signal.signal(signal.SIGINT, signal.SIG_DFL)

    def end_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
        os._exit(1)

    threading.Thread(target=end_with_parent, daemon=True).start()


def _run(number: int) -> tuple[Any, list[Any]]:
    with warnings.catch_warnings(record=True) as caught:
        return _job(number), [each.message for each in caught]


def in_processes(
    job: Callable[[_Item], _Result], items: Sequence[_Item], count: int, watch: Callable[[], None] | None = None
) -> list[_Result]:
    """Gives the results in order, or raises the first error. `watch` is called now and then, in this process."""
    if not items or (min(count, len(items)) == 1 and not watch):
        return list(map(job, items))
    context = multiprocessing.get_context("fork")
    pool = ProcessPoolExecutor(min(count, len(items)), context, _begin, (lambda number: job(items[number]),))
    try:
        calls = [pool.submit(_run, number) for number in range(len(items))]
        waiting = set(calls)
        while waiting:
            done, waiting = wait(waiting, _WATCH_S, FIRST_EXCEPTION)
            for call in done:
                for message in call.result()[1]:
                    warnings.warn(message, stacklevel=1)
            if watch:
                watch()
        return [call.result()[0] for call in calls]
    except BrokenProcessPool as error:
        raise DlvrError(
            "a process of the load was killed. If memory ran out, give fewer --threads, or threads=."
        ) from error
    finally:
        pool.shutdown(cancel_futures=True)
