"""Members start from images that are a few writes old, under a gateway that runs on."""

from __future__ import annotations

import contextlib

import pytest

from harness import StartCluster, wait_for
from test_forgetful_catalog import take_images
from test_outvoted_writes import go_back_under_a_stalled_gateway
from test_recovery import await_recovery
from uploads import Noise, is_saved


@pytest.mark.parametrize("forgotten", ["a page", "a block of a page", "a deletion"])
def test_a_running_gateway_hides_no_rollback(start_cluster: StartCluster, forgotten: str) -> None:
    cluster = start_cluster(holders=3)
    saved, other, gateway = Noise(cluster, side=2, seed=1), Noise(cluster, side=2, seed=2), cluster.gateways[0]
    deleted = Noise(cluster, side=1, name="deleted").put_all()
    if forgotten != "a page":
        assert is_saved(saved.put(0 if forgotten == "a deletion" else 2))
    take_images(cluster)
    if forgotten == "a deletion":
        cluster.run("dataset delete", deleted.name)
    else:
        assert is_saved(saved.put(0))
    go_back_under_a_stalled_gateway(cluster)

    wait_for(lambda: "restored" in gateway.log.read_text() or is_saved(saved.put(1)), "the gateway to decide")
    assert not is_saved(other.put(0))
    with contextlib.suppress(OSError):
        assert saved.get(0).status != 404
    cluster.wait_until_serving()
    await_recovery(cluster)
    assert other.put(0) == 409
    saved.assert_reads_back([0])
    assert deleted.get(0).status == (404 if forgotten == "a deletion" else 200)
