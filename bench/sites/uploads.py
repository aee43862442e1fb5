"""Uploads blocks while faults strike, and reads back each one that was acknowledged."""

from __future__ import annotations

import array
import http.client
import json
import random
import ssl
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

# In a grid of 32^3 blocks of 16^3, those with a whole margin, which makes them 32^3.
INNER_BLOCKS = [x + 32 * (y + 32 * z) for z in range(1, 31) for y in range(1, 31) for x in range(1, 31)]


def voxels_of(block: int) -> bytes:
    dice = random.Random(block)
    return array.array("f", [dice.random() for _ in range(1031)] * 32)[: 32**3].tobytes()


def without_margin(voxels: bytes) -> bytes:
    starts = (4 * ((z * 32 + y) * 32 + 8) for z in range(8, 24) for y in range(8, 24))
    return b"".join(voxels[start : start + 64] for start in starts)


class Uploads:
    def __init__(self, gateways: list[str], site: Path) -> None:
        self.acknowledged: list[int] = []
        self._gateways = gateways
        self._tls = ssl.create_default_context(cafile=site / "cluster-ca.pem")
        self._headers = {"Authorization": "Bearer " + (site / "admin-token").read_text()}
        self._unsent = random.Random(1).sample(INNER_BLOCKS, len(INNER_BLOCKS))
        dataset = {"name": "uploads", "shape": [512] * 3, "block": 16, "timesteps": 1}
        self._call(0, "PUT", "", json.dumps(dataset).encode())

    def put_one(self, gateway: int) -> str:
        block = self._unsent.pop()
        status, _ = self._call(gateway, "PUT", f"/timesteps/0/blocks/{block}", voxels_of(block))
        if status == "200":
            self.acknowledged.append(block)
        return status

    def put_for(self, seconds: float) -> Counter[str]:
        """Through every gateway at once. Counts the answers."""
        end = time.monotonic() + seconds

        def put_through(gateway: int) -> Counter[str]:
            answers: Counter[str] = Counter()
            while time.monotonic() < end:
                answers[self.put_one(gateway)] += 1
                time.sleep(0.3)
            return answers

        with ThreadPoolExecutor(len(self._gateways)) as pool:
            return sum(pool.map(put_through, range(len(self._gateways))), Counter())

    def holders_of(self, block: int) -> list[str]:
        _, body = self._call(0, "GET", f"/timesteps/0/blocks/{block}/holders")
        return [entry["holder"] for entry in json.loads(body)]

    def unreadable(self, blocks: list[int]) -> list[str]:
        def problem(block: int) -> str:
            status, body = self._call(block, "GET", f"/timesteps/0/blocks/{block}")
            return "" if body == without_margin(voxels_of(block)) else f"block {block}: {status} {body[:100]!r}"

        with ThreadPoolExecutor(32) as pool:
            return [found for found in pool.map(problem, blocks) if found]

    def _call(self, gateway: int, method: str, path: str, body: bytes | None = None) -> tuple[str, bytes]:
        host = self._gateways[gateway % len(self._gateways)]
        connection = http.client.HTTPSConnection(host, 7443, context=self._tls, timeout=10)
        try:
            connection.request(method, "/v1/datasets/uploads" + path, body, self._headers)
            answer = connection.getresponse()
            return str(answer.status), answer.read()
        except (OSError, http.client.HTTPException):
            return "no answer", b""
        finally:
            connection.close()
