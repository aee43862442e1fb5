"""Reads files for `dlvr ingest`, which carries a copy of this package, and sends the voxels to the holders itself.

The files are the arguments, and standard input is a socket. Each message is a line of JSON. The first has the options,
and is answered with the description. Each other asks for a box, whose float32 values follow the answer, or is "afresh",
before a second reading. A timestep that is described as raw bytes is read by the program itself, on all its threads.

Before the description may come a question for the times of the dataset that the files are appended to. In its
place may come word that they are meshes. The program then hands its command line over to `python3 -m dlvr`.
"""

from __future__ import annotations

import json
import os
import select
import signal
import socket
import sys
import threading
import warnings
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from .errors import BadVolume
from .readers.assembled import open_files
from .readers.mosaic import forget_small_pieces
from .readers.outputs import are_meshes
from .series import as_volumes, describe
from .volume import Volume


def _open(paths: list[str], request: dict[str, Any]) -> list[Volume]:
    options = request["options"] | {"fill_values": [float(fill) for fill in request["fills"]]}
    return open_files(paths, first_axis_is_time=request["first_axis_is_time"], **options)


def _end_with(link: socket.socket) -> None:
    hanging_up = select.poll()
    hanging_up.register(link, select.POLLHUP)
    hanging_up.poll()
    os._exit(0)


def main() -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    warnings.formatwarning = lambda message, *_: f"dlvr: warning: {message}\n"
    link = socket.socket(fileno=0)
    threading.Thread(target=_end_with, args=(link,)).start()
    requests = map(json.loads, link.makefile("rb"))

    def answer(**message: Any) -> None:
        link.sendall(json.dumps(message, ensure_ascii=False).encode(errors="replace") + b"\n")

    def earlier_times() -> list[float]:
        answer(question="earlier_times")
        return list(next(requests))

    try:
        stated = (request := next(requests))["stated"]
        if "spherical" not in request["options"] and are_meshes(sys.argv[1:]):
            return answer(are_meshes=True)
        volumes = as_volumes(_open(sys.argv[1:], request), stated, earlier_times, needs_times=request["needs_times"])
        dataset = describe("files", volumes, 0, stated | ({"times": []} if "times" in stated else {}))
        for volume in volumes:
            volume.survey()
    except BadVolume as error:
        return answer(refusal=str(error))
    answer(dataset=dataset, axes=volumes[0].orientation, raw=[volume.as_raw() for volume in volumes])

    # Two timesteps overlap as they are sent, and each thread keeps one file open.
    threads = ThreadPoolExecutor(1), ThreadPoolExecutor(1)
    for request in requests:
        if request == "afresh":
            forget_small_pieces()
            answer()
            continue
        timestep, low, high = request
        try:
            values = threads[timestep % 2].submit(volumes[timestep].read, tuple(map(slice, low, high))[::-1]).result()
        except BadVolume as error:
            answer(refusal=str(error))
        else:
            answer()
            link.sendall(values.data)
