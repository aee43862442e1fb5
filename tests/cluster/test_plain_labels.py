"""One user's text never commands another's terminal."""

import numpy as np
import pytest

import dlvr
from catalog_records import DATASETS, rewrite

SMALL = {"shape": [16] * 3, "block": 16, "timesteps": 1}


def test_a_new_description_has_no_control_character(start_cluster):
    cluster = start_cluster(holders=3)
    for key in "field", "units", "length_units", "time_units":
        for character in "\x1b\n\0\x7f\x9b":
            refusal = cluster.call("PUT", "/v1/datasets/odd", SMALL | {key: f"g{character}"})
            assert refusal.status == 400 and refusal.json()["message"].startswith(f'{key}: "g\\x{ord(character):02x}"')
    assert cluster.call("PUT", "/v1/datasets/odd", SMALL | {"units": "µg/m³ ⊙"}).status == 200


def test_those_of_an_older_dataset_are_printed_as_text(start_cluster, tmp_path, capsys):
    cluster, ones = start_cluster(holders=3), np.ones((16, 16, 16), "f4")
    np.save(tmp_path / "ones.npy", ones)
    dlvr.Client.local(cluster.dir).upload("old", ones, units="gQQQ[2J", length_units="cm", block=16, progress=False)
    cluster.gateways[0].kill()
    rewrite(cluster.catalog[0], DATASETS, lambda record: record.replace(b"QQQ", b"\xc2\x9b\x1b"))
    cluster.gateways[0].restart()
    cluster.wait_until_serving()

    client, same = dlvr.Client.local(cluster.dir), {"units": "g\x9b\x1b[2J", "length_units": "cm"}
    load = "ingest", "--dataset", "old", "--block", 16, "--length-units", "cm", tmp_path / "ones.npy"
    printed = [cluster.run("statistics", "--dataset", "old").stderr, cluster.run(*load, check=False).stderr]
    printed.append(cluster.run(*load, "--units", same["units"], check=False).stderr)
    with pytest.raises(dlvr.Refused) as refusal:
        client.upload("old", ones, block=16)
    client.upload("old", ones, block=16, **same)
    for text in *printed, str(refusal.value), capsys.readouterr().err:
        assert "g\\x9b" in text and not set(text) & set("\x9b\x1b")
    cluster.run("dataset copy", "old", "twin")
