"""A change names the thing that it changes, and not just its name."""

from __future__ import annotations

import re
import subprocess

import numpy as np
import pytest

import dlvr
from harness import DLVR, http_call
from leaves import Leaves, towards_the_corner
from test_forgetful_catalog import only_these_run
from test_late_calls import recording, replay, run_and_record
from uploads import MARGIN, Noise

MESH = {"shape": [16] * 3, "block": 16, "timesteps": 1, "refined": True}


@pytest.fixture(scope="module")
def cluster(start_module_cluster):
    cluster = start_module_cluster(holders=3)
    Noise(cluster, side=1, name="source").put_all()
    return cluster


def plain_deletion(cluster, path):
    return http_call(cluster.gateways[0].url, "DELETE", path, token=cluster.token)


def revision_of(cluster):
    return cluster.call("PUT", "/v1/datasets/never?as_of=0", MESH).json()["revision"]


def exists(cluster, name):
    return cluster.call("GET", f"/v1/datasets/{name}").status == 200


def test_a_deletion_by_name_alone_is_refused_and_gives_the_id(cluster):
    noise = Noise(cluster, side=1, name="bare").put_all()
    refusal = plain_deletion(cluster, "/v1/datasets/bare")
    assert (refusal.status, refusal.json()["reason"]) == (400, "unpinned")
    noise.assert_reads_back()
    pin = "?dataset_id=" + cluster.call("GET", "/v1/datasets/bare").json()["id"]
    assert pin in refusal.json()["message"]
    assert [plain_deletion(cluster, "/v1/datasets/bare" + query).status for query in (pin, "")] == [200, 404]


def test_an_empty_id_or_revision_deletes_nothing(cluster):
    noise, token = Noise(cluster, side=1, name="spared").put_all(), cluster.run("token create", "bob").stdout.strip()
    assert cluster.run("dataset delete", "spared", "--id", "", check=False).returncode == 2
    assert cluster.run("token revoke", "bob", "--as-of", "", check=False).returncode == 2
    assert cluster.call("GET", noise.path(0), token=token).body == noise.cut(0)


def test_a_revocation_by_name_alone_is_refused_once_the_name_has_had_another_token(cluster):
    cluster.run("token create", "eve")
    assert plain_deletion(cluster, "/v1/tokens/eve").status == 200
    token = cluster.run("token create", "eve").stdout.strip()
    assert plain_deletion(cluster, "/v1/tokens/eve").json()["reason"] == "unpinned"
    assert cluster.call("GET", "/v1/user", token=token).status == 200
    cluster.run("token revoke", "eve")
    assert cluster.call("GET", "/v1/user", token=token).status == 401


def test_the_repeat_of_an_unsettled_change_spares_what_has_the_name_now(start_cluster):
    cluster = start_cluster(holders=6, gateways=2)
    Noise(cluster, side=1).put_all()
    cluster.run("token create", "ada")
    only_these_run(cluster, cluster.holders[:3])
    assert "repeat" in cluster.run("dataset delete", "noise", check=False).stderr
    (advice,) = re.findall(
        r"`dlvr token revoke (ada --as-of \d+)`", cluster.run("token revoke", "ada", check=False).stderr
    )
    new, token = Noise(cluster, side=1, seed=2).put_all(), cluster.run("token create", "ada").stdout.strip()
    assert "it is kept" in cluster.run("dataset delete", "noise", check=False).stderr
    cluster.gateways[0].kill()
    only_these_run(cluster, cluster.holders)

    for _ in range(2):
        (own,) = re.findall(r"--id (\w+)`", cluster.run("dataset delete", "noise", check=False).stderr)
    assert new.get(0, gateway=1).body == new.cut(0)
    cluster.run("token revoke", *advice.split())
    assert cluster.call("GET", "/v1/user", token=token, gateway=1).status == 200

    cluster.run("dataset delete", "noise", "--id", own)
    assert cluster.call("PUT", "/v1/datasets/noise", MESH, gateway=1).status == 200
    cluster.run("dataset delete", "noise")


@pytest.mark.parametrize(("how", "body"), [("copy", {"source": "source"}), ("derive", {"expression": "2 * source"})])
def test_a_late_copy_or_derivation_does_not_undo_a_deletion(cluster, how, body):
    path, as_of = f"/v1/datasets/{how}/{how}", f"?as_of={revision_of(cluster)}"
    assert cluster.call("POST", path + "?as_of=0", body).json()["revision"] > 0 and not exists(cluster, how)
    Noise(cluster, side=1, name="unrelated")
    cluster.run("dataset delete", "unrelated")
    by_id = "?dataset_id=" + cluster.call("POST", path + as_of, body).json()["dataset"]["id"]
    assert cluster.call("POST", path + by_id, body).status == 200
    cluster.run("dataset delete", how)
    assert [cluster.call("POST", path + pin, body).status for pin in (as_of, by_id)] == [409, 404]
    assert not exists(cluster, how)
    assert cluster.call("POST", path, body).status == 200
    assert [cluster.call("POST", path + pin, body).json()["reason"] for pin in (as_of, by_id)] == [
        "outdated",
        "dataset_replaced",
    ]


def test_late_trees_blocks_and_appends_stay_out_of_a_later_dataset(cluster):
    mesh, noise = Leaves(cluster, towards_the_corner(1)), Noise(cluster, side=1, name="blocks")
    mesh.create()
    as_of = f"?as_of={revision_of(cluster)}"
    calls = [
        ("POST", "/v1/datasets/blocks/timesteps" + as_of, {"first_timestep": 1}),
        ("PUT", noise.path(0) + as_of, noise.cut(0, MARGIN)),
        ("PUT", f"{mesh.step}/leaves{as_of}", {"split": mesh.split}),
    ]
    assert [cluster.call(*call).status for call in calls] == [200] * 3
    for name in "mesh", "blocks":
        cluster.run("dataset delete", name)
    mesh, noise = Leaves(cluster, towards_the_corner(2)).create(), Noise(cluster, side=1, name="blocks", seed=2)
    refusals = [cluster.call(*call).json() for call in calls]
    assert [(refusal.get("reason"), "revision" in refusal) for refusal in refusals] == [("outdated", True)] * 3
    mesh.put_all(), noise.put_all()


@pytest.mark.parametrize(
    "call", ["DELETE /v1/tokens/x?dataset_id=1", "POST /v1/hidden-datasets/1/keep?as_of=1", "POST /v1/recovery?as_of=1"]
)
def test_a_key_that_a_call_would_ignore_is_refused(cluster, call):
    assert "cannot be given" in cluster.call(*call.split()).json()["message"]


def test_late_copies_of_our_own_clients_calls_do_not_undo_deletions(cluster, tmp_path):
    np.save(tmp_path / "ones.npy", ones := np.ones((16, 16, 16), "f4"))
    calls = run_and_record(cluster, "dataset", "copy", "source", "c1")
    calls += run_and_record(cluster, "derive", "--dataset", "d1", "2 * source")
    calls += run_and_record(cluster, "ingest", "--dataset", "u1", "--wait=0", str(tmp_path / "ones.npy"))
    with recording(cluster, calls) as url, dlvr.Client(url, cluster.token) as client:
        client.copy("source", "c2"), client.derive("d2", "2 * source"), client.upload("u2", ones, block=16)
        client.append("a2", ones, first_timestep=0), client.move("u2", beside="source")
    names = "c1", "d1", "u1", "c2", "d2", "u2", "a2"
    for name in names:
        cluster.run("dataset delete", name)
    replay(cluster, calls)
    assert [name for name in names if exists(cluster, name)] == []


def test_a_value_is_read_from_the_dataset_whose_timestep_was_chosen(cluster):
    Noise(cluster, side=1, name="read").put_all()

    def make_again(path):
        if "/value" in path:
            cluster.run("dataset delete", "read")
            Noise(cluster, side=1, name="read", seed=2).put_all()

    with recording(cluster, [], before=make_again) as url, pytest.raises(dlvr.Refused, match="made again"):
        dlvr.Client(url, cluster.token).value("read", (1, 1, 1))


@pytest.mark.parametrize("caller", ["command", "python"])
def test_a_copy_that_goes_on_at_another_gateway_does_not_undo_a_deletion(start_cluster, caller):
    """The first gateway's answer breaks off once the copy is made and deleted."""
    cluster = start_cluster(holders=3, gateways=2)
    Noise(cluster, side=1).put_all()

    def break_off(answer):
        if b'"dataset":' not in answer:
            return None
        cluster.run("dataset delete", "twin")
        return answer[: answer.rindex(b'{"dataset":')]

    with recording(cluster, [], cut=break_off) as url:
        urls = [url, cluster.gateways[1].url]
        if caller == "python":
            with pytest.raises(dlvr.Refused, match="deleted"):
                dlvr.Client(urls, cluster.token).copy("noise", "twin")
        else:
            access = "--url", ",".join(urls), "--token-file", cluster.dir / "keys/admin-token"
            done = subprocess.run([DLVR, "dataset", "copy", "noise", "twin", *access], capture_output=True, check=False)
            assert b"deleted" in done.stderr
    assert not exists(cluster, "twin")
