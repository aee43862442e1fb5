"""A wide-area network between network namespaces: it carries their IP packets, late or not at all."""

from __future__ import annotations

import heapq
import itertools
import multiprocessing
import os
import random
import select
import time
from dataclasses import dataclass

MTU = 1500


@dataclass(frozen=True)
class Weather:
    loss: float = 0  # Of the packets between sites.
    cuts: frozenset[tuple[int, int]] = frozenset()  # Nothing gets from the first site to the second.


def address_of(site: int, machine: int) -> str:
    return f"192.168.{site}.{machine}"


def round_trip_s(site: int, other: int) -> float:
    return 0 if site == other else 0.04 + 0.01 * ((site + other) % 5)


class Wires:
    """Forwards packets, in a process of its own, between TUN devices that are given by address."""

    def __init__(self, devices: dict[str, int]) -> None:
        self._devices = {bytes(map(int, address.split("."))): device for address, device in devices.items()}
        self._news, self._announcer = multiprocessing.Pipe(duplex=False)
        self._weather = Weather()
        self._in_flight: list[tuple[float, int, int, bytes]] = []
        self._order = itertools.count()
        self._dice = random.Random(1)
        multiprocessing.get_context("fork").Process(target=self._forward, daemon=True).start()

    def set_weather(self, weather: Weather) -> None:
        self._announcer.send(weather)

    def _forward(self) -> None:
        os.nice(-10)
        poller = select.epoll()
        for source in (*self._devices.values(), self._news.fileno()):
            poller.register(source, select.EPOLLIN)
        while True:
            wait_s = max(0, self._in_flight[0][0] - time.monotonic()) if self._in_flight else None
            for source, _ in poller.poll(wait_s):
                if source == self._news.fileno():
                    self._weather = self._news.recv()
                else:
                    self._launch(os.read(source, MTU))
            while self._in_flight and self._in_flight[0][0] <= time.monotonic():
                _, _, device, packet = heapq.heappop(self._in_flight)
                os.write(device, packet)

    def _launch(self, packet: bytes) -> None:
        device = self._devices.get(packet[16:20])
        origin, target = packet[14], packet[18]
        if device is None or (origin, target) in self._weather.cuts:
            return
        if origin == target or self._dice.random() >= self._weather.loss:
            due = time.monotonic() + round_trip_s(origin, target) / 2
            heapq.heappush(self._in_flight, (due, next(self._order), device, packet))
