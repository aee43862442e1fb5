"""The manifest in a saved figure reads its slice again."""

import numpy as np

import dlvr


def test_an_oblique_slice_is_read_again(start_cluster, tmp_path):
    chosen = {"at": (9, 8, 7), "up": (1, 0, 0), "width": 12, "pixels": 9, "timestep": 1, "level": 1, "low": (4, 0, 0)}
    with dlvr.Client.local(start_cluster(holders=3).dir) as client:
        client.upload("v", *np.random.default_rng(1).random((2, 16, 16, 16), "f4"))
        for options in {}, chosen, {"sphere": ((8, 8, 8), 5), "where": {"v": (0.3, None)}}:
            (first := client.slice("v", (1, 1, 0), **options)).figure().savefig(tmp_path / "a.png")
            (manifest,) = dlvr.load_manifests(tmp_path / "a.png")
            np.testing.assert_array_equal(client.slice(**manifest["slice"]).values, first.values)
