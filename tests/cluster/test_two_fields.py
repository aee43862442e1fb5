"""Frames that are coloured by a second field, which lies beside the first or apart from it."""

from functools import partial

import numpy as np
import pytest

import dlvr
from harness import afresh, wait_for
from promises import broken_promises
from recording import Record
from test_borrowing import REQUEST, borrowers_of, load_on_slow_holders
from test_cuts_and_surfaces import violations
from test_derived import loaded
from test_reductions import FIELDS
from test_unheard_holders import NO_REPAIR
from traffic import Traffic, run, trouble
from uploads import status_of

SOLID = {"surfaces": [{"value": 0.3, "fill": "above"}], "cut": "octant"}
VIEW = {"timestep": 1, "width": 120, "height": 90, "limit_ms": 20_000}


def homes_of(cluster, name, block):
    homes = cluster.call("GET", f"/v1/datasets/{name}/timesteps/1/blocks/{block}/holders").json()
    return {cluster.node(home["holder"]) for home in homes}


def assert_whole_and_right(cluster, client, colours):
    for figure in {}, SOLID:
        frames = list(client.progressive("density", colour_by=colours, **afresh(VIEW), **figure))
        assert frames[-1].image.std() > 5 and set(frames[-1].manifest["blocks"]["level"]) == {0}
        assert [kind for frame in frames for kind in violations(cluster, frame.png)] == []


def test_colours_cross_no_link_if_they_lie_beside_and_are_fetched_if_not(start_cluster):
    # Repair, or a move for balance, would give the lost block a fourth copy.
    cluster = start_cluster("--set", "policy.schedule=borrow:1e9", *NO_REPAIR, holders=12)
    client = loaded(cluster, timesteps=2)
    client.derive("entropy", "log10(heat / density**(5/3))")
    wait_for(lambda: (regions := status_of(cluster)["regions"])["copies"] == regions["wanted"], "the regions")
    for colours in "heat", "entropy", "density":
        assert_whole_and_right(cluster, client, colours)
    assert not borrowers_of(cluster)
    assert_whole_and_right(cluster, client, "speed")
    assert borrowers_of(cluster)

    # A block with no holder in common loses two holders of its colours, and then the third.
    visible = client.render("density", **VIEW).manifest["blocks"]["id"]
    block = min(visible, key=lambda each: len(homes_of(cluster, "density", each) & homes_of(cluster, "speed", each)))
    killed, paused, last = homes_of(cluster, "speed", block)
    killed.kill()
    paused.pause()
    assert_whole_and_right(cluster, client, "speed")
    paused.kill()
    last.kill()
    cluster.wait_until_serving()
    request = afresh({"dataset": "density", "colour_by": "speed"} | VIEW)
    frame = dlvr.Frame(cluster.call("POST", "/v1/frames", request).body)
    levels = dict(zip(frame.manifest["blocks"]["id"], frame.manifest["blocks"]["level"], strict=True))
    lost = {each for each in visible if not (homes_of(cluster, "speed", each) and homes_of(cluster, "density", each))}
    assert {each for each in visible if levels[each] != 0} == lost >= {block}
    last.restart()
    cluster.wait_until_serving()
    assert violations(cluster, frame.png) == []


def test_a_frame_names_its_colours_and_refuses_those_that_do_not_fit(start_cluster):
    cluster = start_cluster(holders=3)
    client = loaded(cluster, timesteps=2)
    client.upload("early", FIELDS["heat"][0], beside="density", timesteps=2, progress=False)
    client.upload("elsewhere", *FIELDS["heat"], block=16, progress=False)
    for colours, status, words in ("nothing", 404, "nothing"), ("early", 409, "saved"), ("elsewhere", 400, "origin"):
        with pytest.raises(dlvr.Refused, match=f"colour_by: .*{words}") as refusal:
            client.render("density", colour_by=colours, **VIEW)
        assert refusal.value.status == status

    client.upload("early", FIELDS["heat"][1] * 1e9, beside="density", first_timestep=1, progress=False)
    one, both = (client.resolve("density", colour_by="early", for_timesteps=some) for some in ([0], [0, 1]))
    assert both["colour_by"]["range"][1] > 1e6 * one["colour_by"]["range"][1]

    before = client.render("density", colour_by="early", **VIEW).manifest
    cluster.run("dataset delete", "early")
    again = client.upload("early", *FIELDS["heat"][:2], beside="density", progress=False)
    after, twin = (client.render("density", colour_by=name, **VIEW).manifest for name in ("early", "heat"))
    assert before["data"] != after["data"] == twin["data"]
    assert before["colour_dataset_id"] != after["colour_dataset_id"] == again["id"]


@pytest.mark.timed
def test_idle_holders_borrow_both_fields_for_a_close_view(start_cluster):
    cluster = start_cluster("--set", "region_copies=0,0,0", holders=7)
    homes = load_on_slow_holders(cluster, seed=1)
    cluster.run("synth", "--dataset", "web", "--kind", "web", "--shape", 64, "--beside", "hot")
    frame = dlvr.Client.local(cluster.dir).render(REQUEST, colour_by="web", camera={"zoom": 2})
    assert frame.manifest["blocks"]["level"] == [0] and set(borrowers_of(cluster)) - set(homes)
    frame.save(cluster.dir / "frame.png")
    cluster.run("verify", cluster.dir / "frame.png", "--pixels", 4000)


@pytest.mark.parametrize("place", [("--beside", "nova"), ()], ids=["beside", "apart"])
@pytest.mark.timed
def test_they_keep_their_promises_while_holders_fail(start_cluster, place):
    cluster = start_cluster("--set", "log_level=debug", "--slowdown", "4:40", "--rtt-ms", 20, holders=9)
    volume = "--shape", 64, "--block", 16
    np.save(colours := cluster.dir / "colours.npy", np.sin(np.indices([64] * 3, "f4") / 3).sum(axis=0))
    cluster.run("synth", "--dataset", "nova", *volume)
    cluster.run("ingest", "--dataset", "waves", "--block", 16, *place, colours)
    record, traffic = Record(cluster), Traffic(timesteps=1, change=lambda _: {"colour_by": "waves"})
    run(record, traffic, 10, 1, partial(trouble, record, ["pause", "kill", "cut", "slow"], 2))
    assert broken_promises(record, "--synth", "nova", *volume, "--colour-volume", colours) == []
    assert any(0 in frame.fields["blocks"]["level"] for one in record.exchanges for frame in one.frames)
