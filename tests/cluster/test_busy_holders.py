"""A holder that is only busy is no reason for a refusal."""

from __future__ import annotations

import fcntl
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from harness import StartCluster, wait_for
from uploads import Noise


def test_an_append_waits_for_a_holder_that_is_slow_to_write_its_note(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    created = cluster.call("PUT", "/v1/datasets/run", {"shape": [16, 16, 16], "block": 16, "timesteps": 1})
    note = cluster.holders[0].dir / f"{created.json()['id']}.dataset"
    wait_for(note.exists, "the first note")
    draft = note.with_suffix(".dataset.unfinished")
    draft.touch()
    with ThreadPoolExecutor(1) as pool:
        with draft.open("rb") as file:  # A lease holds up whoever opens the file to write.
            fcntl.fcntl(file, fcntl.F_SETSIG, signal.SIGURG)
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
            append = pool.submit(cluster.call, "POST", "/v1/datasets/run/timesteps", {"first_timestep": 1})
            wait_for(lambda: fcntl.fcntl(file, fcntl.F_GETLEASE) == fcntl.F_UNLCK, "the holder to open it")
            time.sleep(2.5)  # Longer than a gateway waits for holders that it can do without.
        assert append.result().status == 200


def test_an_append_does_not_wait_behind_blocks(start_cluster: StartCluster) -> None:
    """The holder has minutes of blocks to check, and the append needs it for its third group."""
    cluster = start_cluster(holders=3)
    assert cluster.call("PUT", "/v1/datasets/run", {"shape": [16, 16, 16], "block": 16, "timesteps": 1}).status < 300
    noise, (quick, _, slow) = Noise(cluster, side=2, block=128), cluster.holders
    cluster.fault("slow", slow, 2000)
    with ThreadPoolExecutor(len(noise.blocks)) as pool:
        uploads = [pool.submit(noise.put, block) for block in noise.blocks]
        try:
            wait_for(lambda: len(list(quick.dir.glob("*.blocks"))) >= 4, "the blocks to reach the holders")
            append = cluster.call("POST", "/v1/datasets/run/timesteps", {"first_timestep": 1})
            assert append.status == 200, append
            assert not all(upload.done() for upload in uploads)
        finally:
            cluster.gateways[0].kill()
