"""Behind a narrow link, holders blend a gateway's frames: to the same picture, and through their own faults."""

from __future__ import annotations

import pytest

from harness import Json, Node, StartCluster, wait_for
from promises import broken_promises
from recording import Exchange, Record

VOLUME = "--shape", 128, "--block", 16
TRUTH = "--synth", "nova", *VOLUME
# Its height ends inside a stripe, and its partial images need several seconds of the gateway's link.
VIEW: Json = {
    "dataset": "nova",
    "timestep": 0,
    "limit_ms": 5000,
    "width": 800,
    "height": 613,
    "camera": {"zoom": 2.5},
    "transfer": {"layers": 6},
    "background": [0.1, 0, 0.2],
}
HOLDERS = 6


def start_blending(start_cluster: StartCluster, *options: str, mbit: int = 20) -> Record:
    cluster = start_cluster(
        *options,
        "--set",
        "log_level=debug",
        "--set",
        "policy.schedule=blenders:8",
        "--gateway-mbit",
        mbit,
        "--slowdown",
        "4:4",
        holders=HOLDERS,
    )
    cluster.run("synth", "--dataset", "nova", "--timesteps", 2, *VOLUME)
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_blenders_ready"] == HOLDERS, "the blenders")
    wait_for(lambda: (got := cluster.call("GET", "/v1/status").json()["regions"])["copies"] == got["wanted"], "regions")
    return Record(cluster)


@pytest.fixture
def record(start_cluster: StartCluster) -> Record:
    return start_blending(start_cluster)


def counted(record: Record, what: str) -> float:
    return record.cluster.gateways[0].metrics()[f"dlvr_{what}_total"]


def levels_of(exchange: Exchange) -> list[int]:
    assert exchange.ending
    return list(exchange.ending.fields["blocks"]["level"])


def test_a_blended_picture_equals_the_reference_and_spares_the_gateways_link(record: Record) -> None:
    frame = record.post(VIEW)
    assert counted(record, "pictures_blended") == 1
    assert 0 in levels_of(frame)
    assert sum(holder.metrics()["dlvr_holder_bands_blended_total"] for holder in record.cluster.holders) > 1
    record.post(VIEW | {"width": 32, "height": 32})
    assert counted(record, "pictures_sealed") == 1, "a small picture does not pay for it"
    assert broken_promises(record, *TRUTH, pixels=2000) == []


def test_bands_that_wait_for_the_gateways_own_link_are_left_to_their_blenders(start_cluster: StartCluster) -> None:
    """The finished bands need about half a second of this link, and their parts would need ten times that."""
    record = start_blending(start_cluster, mbit=8)
    wait_for(lambda: record.post(VIEW) and counted(record, "pictures_sealed"), "a frame with a finer pass")
    assert counted(record, "pictures_blended") == 1
    assert counted(record, "bands_taken_over") <= HOLDERS / 2
    assert broken_promises(record, *TRUTH, pixels=500) == []


def frame_during_which_a_blender_fails(record: Record, kind: str, among: list[Node]) -> Exchange:
    with record.user() as user:
        frame = user.send(VIEW)
        owner = wait_for(
            lambda: next((one for one in among if one.metrics()["dlvr_holder_band_parts"] > 0), None),
            "parts at a blender",
            timeout_s=10,
            pause_s=0.005,
        )
        with record.outage(kind, owner):
            user.wait_for_endings()
    assert counted(record, "bands_taken_over") >= 1
    assert broken_promises(record, *TRUTH, pixels=500) == []
    return frame


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_the_gateway_takes_over_the_band_of_a_blender_that_fails(start_cluster: StartCluster, kind: str) -> None:
    """It is new, with nothing to draw, so every part of its band can be sent again. Its speed makes it an owner."""
    stays_empty = "--set", f"region_copies=3,{HOLDERS},{HOLDERS}", "--set", "repair_grace_s=600"
    record = start_blending(start_cluster, *stays_empty)
    cluster = record.cluster
    cluster.up("--holders", HOLDERS + 1, "--slowdown", "2:2")
    wait_for(lambda: cluster.gateways[0].metrics()["dlvr_blenders_ready"] == HOLDERS + 1, "the new blender")
    frame = frame_during_which_a_blender_fails(record, kind, cluster.holders[-1:])
    assert counted(record, "pictures_blended") == 1
    assert 0 in levels_of(frame)


@pytest.mark.parametrize("kind", ["kill", "pause"])
def test_a_frame_is_whole_though_a_blender_fails_that_has_drawn_parts_too(record: Record, kind: str) -> None:
    """What it has finished for its own band is lost with it, and then the floor is sent."""
    assert -1 not in levels_of(frame_during_which_a_blender_fails(record, kind, record.cluster.holders))
