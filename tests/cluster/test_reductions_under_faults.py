"""A reduction has the same bits whoever answers, says what it lacks, and ends when it is no longer wanted."""

import http.client
import json
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import numpy as np
import pytest

import dlvr
from dlvr.reduction_call import _Call
from harness import DLVR, pause_together, wait_for
from uploads import status_of

RANDOM = np.random.default_rng(5)
FIELDS = {name: RANDOM.lognormal(0, 9, (2, 90, 100, 110)).astype(np.float32) for name in ("first", "second")}
FIELDS["first"][RANDOM.random(FIELDS["first"].shape) < 0.1] = np.nan
LONG = {"kind": "histogram", "dataset": "first", "weight": "second", "timesteps": [0, 1] * 20_000, "progress": True}


def loaded(cluster):
    with dlvr.Client.local(cluster.dir) as client:
        for name, values in FIELDS.items():
            client.upload(name, *values, progress=False, block=16)
    return cluster


@pytest.fixture
def cluster(start_cluster):
    return loaded(start_cluster(holders=9, gateways=2))


def answers(client):
    return [
        client.statistics("first").answer,
        client.profile("first", weight="second", timestep=1).answer,
        client.phase("first", "second", 300, scale="log", weight="second").answer,
        client.project("first", "x").values.tobytes(),
        client.project("first", (1, -2, 3), "mean", weight="second").values.tobytes(),
        client.slice("first", (1, -2, 3)).values.tobytes(),
    ]


def begin(cluster, request, token=None):
    """Gives the connection, and the answer once its first line is there."""
    connection = http.client.HTTPConnection(cluster.gateways[0].url.removeprefix("http://"), timeout=60)
    connection.request(
        "POST", "/v1/reductions", json.dumps(request), {"Authorization": f"Bearer {token or cluster.token}"}
    )
    return connection, connection.getresponse()


def homes_of(cluster, name, timestep):
    """Those of its first block."""
    homes = cluster.call("GET", f"/v1/datasets/{name}/timesteps/{timestep}/blocks/0/holders").json()
    return [cluster.node(home["holder"]) for home in homes]


def gateway_in_use(cluster, client):
    return next(gateway for gateway in cluster.gateways if gateway.url == client._gateways.urls[0])


def is_idle(cluster):
    return not any(holder.metrics()["dlvr_holder_reductions"] for holder in cluster.holders)


def test_the_bits_are_the_same_whichever_holders_are_killed_paused_or_slow(cluster):
    client = dlvr.Client.local(cluster.dir)
    sound = answers(client)
    assert sound[0]["max"] == np.nanmax(FIELDS["first"][0])
    groups = [[holder for holder in cluster.holders if holder.group == each.group] for each in cluster.holders[:3]]
    for holder in groups[0]:
        cluster.fault("slow", holder, 300)
    assert answers(client) == sound
    for holder in groups[0]:
        holder.kill()
    pause_together(groups[1])
    assert answers(client) == sound


def test_frames_that_never_pause_let_reductions_end(cluster):
    client = dlvr.Client.local(cluster.dir)
    sound = client.statistics("first").answer
    client.render("second", width=64, full_detail=True)
    with ThreadPoolExecutor() as threads:
        series = threads.submit(client.statistics, "first", timesteps=[0] * 10)
        while not series.done():
            client.render("second", width=64, full_detail=True, camera={"azimuth_deg": RANDOM.uniform(0, 360)})
    assert series.result().mean.tolist() == [sound["mean"]] * 10


def test_holders_and_a_gateway_may_fail_in_the_middle(cluster):
    client = dlvr.Client.local(cluster.dir)
    options = {"scale": "log", "weight": "second", "timesteps": [0, 1]}
    sound = client.histogram("first", **options)
    for holder in cluster.holders:
        cluster.fault("slow", holder, 20)
    homes = homes_of(cluster, "first", 0)
    pause_together(homes)  # So that it cannot end before the faults have come.
    faults, shares = [homes[0].kill, gateway_in_use(cluster, client).kill, homes[1].resume], []

    def progress(done):
        shares.append(done)
        if faults:
            faults.pop(0)()

    found = client.histogram("first", progress=progress, **options)
    assert not faults and shares == sorted(shares) and shares[-1] == 1
    assert found.edges.tolist() == sound.edges.tolist() and found.weight.tolist() == sound.weight.tolist()


def test_a_series_goes_on_at_another_gateway_with_the_same_edges(cluster, monkeypatch):
    client = dlvr.Client.local(cluster.dir)
    sound = client.histogram("first", scale="log", timesteps="all")
    gateway, take, timesteps = gateway_in_use(cluster, client), _Call.take, []

    def take_until_it_dies(call, text):
        take(call, text)
        if (line := json.loads(text))["status"] == "ok":
            timesteps.append(line["timestep"])
        if timesteps and gateway.running:
            gateway.kill()
            raise ConnectionResetError  # The rest may have arrived already.

    monkeypatch.setattr(_Call, "take", take_until_it_dies)
    found = client.histogram("first", scale="log", timesteps="all")
    assert timesteps == [0, 1]
    assert found.edges.tolist() == sound.edges.tolist() and found.count.tolist() == sound.count.tolist()


def test_the_command_goes_on_at_another_gateway_too(start_cluster):
    cluster = start_cluster(holders=9, gateways=2)
    dlvr.Client.local(cluster.dir).upload("steps", *np.arange(30.0).reshape(-1, 1, 1, 1), progress=False)
    homes = [set(homes_of(cluster, "steps", timestep)) for timestep in range(30)]
    awaited = next(holders for holders in homes if holders != homes[0])
    pause_together(list(awaited))
    arguments = "statistics", "--dir", cluster.dir, "--dataset", "steps", "--timesteps", "all", "--json"
    with subprocess.Popen([DLVR, *arguments], stdout=subprocess.PIPE) as command:
        first = command.stdout.readline()
        cluster.gateways[0].kill()
        for holder in awaited:
            holder.resume()
        assert [json.loads(line)["max"] for line in [first, *command.stdout]] == list(range(30))
    assert command.returncode == 0


def test_a_block_without_a_live_copy_is_awaited_and_then_named(cluster):
    client = dlvr.Client.local(cluster.dir)
    sound = client.statistics("first").answer
    holders = homes_of(cluster, "first", 0)
    pause_together(holders)
    assert client.statistics("first", progress=lambda _: holders[0].resume()).answer == sound

    for holder in holders:
        holder.kill()
    with pytest.raises(dlvr.Refused, match=r"no live copy \(0\b") as refusal:
        client.statistics("first")
    assert (refusal.value.status, refusal.value.reason) == (503, "no_live_copy")
    with pytest.warns(dlvr.MissingBlocksWarning):
        partial = client.statistics("first", allow_missing=True)
    z, y, x = np.indices(FIELDS["first"].shape[1:]) // 16
    rest = FIELDS["first"][0][~np.isin(x + 7 * (y + 7 * z), partial.missing_blocks)].astype(float)
    assert 0 in partial.missing_blocks and partial.count == np.isfinite(rest).sum()
    assert partial.integral == pytest.approx(np.nansum(rest), rel=1e-12)


def test_holders_that_restart_are_awaited_though_blocks_may_be_missing(start_cluster):
    cluster = start_cluster(holders=3)
    client = dlvr.Client.local(cluster.dir)
    client.upload("ones", np.ones((16,) * 3), progress=False)
    for holder in cluster.holders:
        holder.kill()
    comeback = threading.Timer(3, cluster.holders[0].restart)
    comeback.start()
    found = client.statistics("ones", allow_missing=True)
    comeback.join()
    assert (found.count, found.missing_blocks) == (16**3, [])


@pytest.mark.filterwarnings("ignore::dlvr.MissingBlocksWarning")
def test_flaky_holders_that_lack_a_block_are_not_awaited_for_ever(start_cluster):
    cluster = start_cluster(holders=3)
    client = dlvr.Client.local(cluster.dir)
    client.upload("ones", np.ones((16,) * 3), progress=False)
    for holder in cluster.holders:
        holder.kill()
    for holder in cluster.holders:
        holder.wipe()
        holder.restart()
    cluster.wait_until_serving()

    def is_up(holder):
        return any(entry["name"] == holder.id and entry["state"] == "up" for entry in status_of(cluster)["holders"])

    def stall(holder):
        holder.pause()
        wait_for(lambda: not is_up(holder), "its absence")

    away, other = cluster.holders[:2]
    stall(away)
    with ThreadPoolExecutor() as pool:
        call = pool.submit(client.statistics, "ones", allow_missing=True, progress=False)
        try:
            for _ in range(20):  # One of the two is always away, and never for 10 s.
                if wait([call], timeout=3).done:
                    break
                stall(other)
                away.resume()
                away, other = other, away
            assert call.done()
        finally:
            away.resume()
            other.resume()
    assert call.result().missing_blocks == [0]


def test_damaged_copies_change_nothing(start_cluster):
    cluster = start_cluster(holders=3)
    client = dlvr.Client.local(cluster.dir)
    for name, values in FIELDS.items():
        client.upload(name, *values, progress=False, block=64)
    sound = answers(client)
    for pack in (file for holder in cluster.holders[:2] for file in holder.dir.rglob("*.blocks")):
        data = np.memmap(pack, np.uint8, "r+")
        data[len(data) // 3 : len(data) // 2 : 5000] ^= 1
        data.flush()
    assert pack and answers(client) == sound


def test_hanging_up_or_losing_the_token_ends_the_work(cluster):
    for holder in cluster.holders:
        cluster.fault("slow", holder, 100)
    connection, response = begin(cluster, LONG)
    assert json.loads(response.readline())["status"] == "running"
    wait_for(lambda: not is_idle(cluster), "the holders to work")
    response.close()
    connection.close()
    wait_for(lambda: all(is_idle(cluster) for _ in range(20)), "the holders to stop")

    token = cluster.call("POST", "/v1/tokens", {"name": "reader", "rights": "read"}).json()["token"]
    begun = [begin(cluster, LONG, token) for _ in range(17)]
    assert [response.status for _, response in begun] == [200] * 16 + [429]
    assert cluster.call("DELETE", "/v1/tokens/reader").status == 200
    assert {json.loads(response.read().splitlines()[-1])["http_status"] for _, response in begun[:16]} == {401}
    wait_for(lambda: is_idle(cluster), "the holders to stop")
