"""File systems that answer a holder's checks from their caches. A preloaded library only renames the real one."""

import ctypes
import mmap
from pathlib import Path

import numpy as np
import pytest

from harness import DLVR, wait_for
from test_failing_disks import NO_REGIONS, packs
from uploads import Noise

LIBRARY = DLVR.parents[1] / "tests/libother_file_system.so"
ZFS, BTRFS = 0x2FC12FC1, 0x9123683E


def seeming(file_system):
    assert LIBRARY.exists(), "run scripts/build all"
    return {
        "LD_PRELOAD": str(LIBRARY),
        "ASAN_OPTIONS": "verify_asan_link_order=0",
        "DLVR_FILE_SYSTEM": str(file_system),
    }


def is_cached(path):
    pages = np.memmap(path, np.uint8, "r")
    resident = (ctypes.c_ubyte * -(-pages.size // mmap.PAGESIZE))()
    assert ctypes.CDLL(None).mincore(ctypes.c_void_p(pages.ctypes.data), ctypes.c_size_t(pages.size), resident) == 0
    return any(page & 1 for page in resident[1:])  # A starting holder reads the first.


@pytest.mark.skipif(Path("/sys/module/zfs/version").exists(), reason="it needs a ZFS of no known version")
def test_a_holder_on_old_zfs_starts_only_if_it_is_told_to_trust_the_cache(start_cluster):
    cluster = start_cluster(holders=3)
    noise, holder = Noise(cluster, side=1).put_all(), cluster.holders[0]
    holder.restart(seeming(ZFS))
    wait_for(lambda: "holder.trusts_cache" in holder.log.read_text() and not holder.running, "the refusal", 30)
    holder.config_file.write_text(holder.config_file.read_text().replace("[holder]", "[holder]\ntrusts_cache = true"))
    holder.restart(seeming(ZFS))
    noise.wait_until_whole()


@pytest.mark.on_disk
def test_a_scrub_on_btrfs_drops_the_cached_bytes(start_cluster):
    cluster = start_cluster("--set", "scrub_period_s=2", *NO_REGIONS, holders=3)
    Noise(cluster, side=1, block=64).put_all()
    holder = cluster.holders[0]
    holder.kill()
    (pack,) = packs(holder)
    assert pack.read_bytes() and is_cached(pack)
    holder.restart(seeming(BTRFS))
    wait_for(lambda: not is_cached(pack), "the scrub to go past the cache", 30)
