"""A derivation beside lost and damaged copies, a deletion, and a caller that hangs up."""

import http.client
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import dlvr
from catalog_records import DATASETS, rewrite
from harness import pause_together, wait_for
from node_protocol import without

VALUES = np.random.default_rng(1).random((48, 48, 48), "f4")


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(holders=3)


@pytest.fixture
def client(cluster):
    client = dlvr.Client.local(cluster.dir)
    client.upload("rho", VALUES, block=16)
    return client


def as_if_0_4_0_had_derived(cluster, name, expression, source):
    """Rewrites fields 14 to 16 of its record: the expression, the input's id, and the version of the arithmetic."""
    source_id = int(cluster.call("GET", f"/v1/datasets/{source}").json()["id"], 16).to_bytes(8, "little")
    derived = bytes([14 << 3 | 2, len(expression)]) + expression.encode() + bytes([15 << 3 | 1]) + source_id
    cluster.gateways[0].kill()
    rewrite(cluster.catalog[0], DATASETS + name, lambda record: without(without(record, 15), 16) + derived)
    cluster.gateways[0].restart()
    cluster.wait_until_serving()


def test_a_repeat_restores_blocks_that_have_lost_all_their_copies(cluster, client):
    client.derive("twice", "2 * rho")
    for holder in cluster.holders:
        holder.wipe()
    for holder in cluster.holders:
        holder.restart()
    cluster.wait_until_serving()
    with pytest.raises(dlvr.Refused, match="could not be made"):
        client.derive("twice", "2 * rho")
    client.upload("rho", VALUES, block=16)
    client.derive("twice", "2 * rho")
    np.testing.assert_array_equal(client.voxels("twice"), 2 * VALUES)


def test_a_derived_dataset_has_only_its_expressions_values(cluster, client):
    for step in 1, 2:
        client.append("rho", step + VALUES, first_timestep=step)
    client.derive("twice", "2 * rho", timesteps=[0])
    other = cluster.call("PUT", "/v1/datasets/twice/timesteps/1/blocks/0", np.full((24, 24, 24), 7, "f4").tobytes())
    assert other.status == 409 and "derived as 2 * rho" in other.json()["message"]
    with pytest.raises(dlvr.Refused, match="derived as"):
        client.append("twice", dlvr.Volume(VALUES, fill_values=[np.nan]), first_timestep=3)
    assert client.derive("twice", "2 * rho")["timesteps"] == 3
    np.testing.assert_array_equal(client.voxels("twice", timestep=1), 2 * (1 + VALUES))


def test_what_an_earlier_release_derived_takes_only_its_recorded_bytes(cluster, client):
    client.append("rho", VALUES, first_timestep=1)
    client.derive("twice", "2 * rho", timesteps=[0])
    as_if_0_4_0_had_derived(cluster, "twice", "2 * rho", "rho")
    own, other = (2 * VALUES[:24, :24, :24]).tobytes(), np.full((24, 24, 24), 7, "f4").tobytes()
    for step, body, status in (1, other, 409), (1, own, 409), (0, other, 409), (0, own, 200):
        assert cluster.call("PUT", f"/v1/datasets/twice/timesteps/{step}/blocks/0", body).status == status
    assert cluster.call("POST", "/v1/datasets/twice/timesteps", {"first_timestep": 2}).status == 409
    client.derive("twice", "2 * rho")
    np.testing.assert_array_equal(client.voxels("twice", timestep=1), 2 * VALUES)


def test_lost_blocks_are_not_restored_with_other_bits_than_an_earlier_release_gave_them(cluster, client):
    ones, path = np.ones((16, 16, 16), "f4"), "/v1/datasets/ten"
    client.upload("one", ones, block=16)
    cluster.call("PUT", path, {"shape": ones.shape, "block": 16, "timesteps": 1, "beside": "one", "field": "10**one"})
    assert cluster.call("PUT", f"{path}/timesteps/0/blocks/0", np.nextafter(10 * ones, ones).tobytes()).status < 300
    as_if_0_4_0_had_derived(cluster, "ten", "10**one", "one")
    for holder in cluster.holders:
        holder.wipe()
    for holder in cluster.holders:
        holder.restart()
    cluster.wait_until_serving()
    client.upload("one", ones, block=16)
    with pytest.raises(dlvr.Refused, match="under a new name"):
        client.derive("ten", "10**one")


def test_only_this_releases_logarithms_are_carried_on(cluster, client):
    rho = cluster.call("GET", "/v1/datasets/rho").json()
    for name, expression in ("old", "log10(rho)"), ("square", "rho**2"):  # Their records name no arithmetic.
        begun = {"beside": "rho", "timesteps": 1, "expression": expression, "inputs": [rho["id"]]}
        assert cluster.call("PUT", f"/v1/datasets/{name}", begun).status < 300
    client.derive("new", "log10(rho)")
    client.append("rho", VALUES, first_timestep=1)
    with pytest.raises(dlvr.Refused, match="another release"):
        client.derive("old", "log10(rho)")
    for name, expression in ("new", "log10(rho)"), ("square", "rho**2"):
        client.derive(name, expression)
        np.testing.assert_array_equal(client.voxels(name, timestep=1), client.voxels(name, timestep=0))


def test_a_repeat_does_not_outlive_a_deletion(cluster, client):
    client.derive("twice", "2 * rho")
    client.append("rho", VALUES, first_timestep=1)
    pause_together(cluster.holders)
    deletions = []

    def progress(_):
        if not deletions:
            deletions.append(threads.submit(cluster.run, "dataset delete", "twice"))
            wait_for(lambda: b'"twice"' not in cluster.call("GET", "/v1/datasets").body, "the deletion")
            for holder in cluster.holders:
                holder.resume()

    with ThreadPoolExecutor() as threads, pytest.raises(dlvr.Refused, match="twice"):
        client.derive("twice", "2 * rho", progress=progress)
    deletions[0].result()
    assert cluster.call("GET", "/v1/datasets/twice").status == 404


def test_one_that_was_given_up_in_a_stalled_gateway_makes_nothing(cluster, client):
    gateway = cluster.gateways[0]
    pause_together([gateway])
    connection = http.client.HTTPConnection(gateway.url.removeprefix("http://"))
    headers = {"Authorization": f"Bearer {cluster.token}"}
    connection.request("POST", "/v1/datasets/unwanted/derive", '{"expression": "2 * rho"}', headers)
    connection.close()
    gateway.resume()
    client.derive("wanted", "3 * rho")
    assert cluster.call("GET", "/v1/datasets/unwanted").status == 404


def test_a_holder_with_damaged_inputs_takes_them_from_its_peers(cluster, client):
    for pack in cluster.holders[0].dir.rglob("*.blocks"):
        data = np.memmap(pack, np.uint8, "r+")
        data[len(data) // 8 : -len(data) // 8 : 1000] ^= 1
        data.flush()
    client.derive("twice", "2 * rho")
    np.testing.assert_array_equal(client.voxels("twice"), 2 * VALUES)
