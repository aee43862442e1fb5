"""Holders read the next timestep of a playback before it is asked for."""

from harness import dlvr, wait_for


def test_playback_has_its_next_timestep_read_and_that_frame_is_right(start_cluster, tmp_path):
    cluster = start_cluster()
    cluster.run("synth", "--dataset", "nova", "--shape", 128, "--block", 64, "--timesteps", 3)

    def draw(timestep):
        answer = cluster.call("POST", "/v1/frames", {"dataset": "nova", "timestep": timestep, "limit_ms": 60_000})
        assert answer.status == 200
        return answer.body

    def bytes_ahead():
        return sum(holder.metrics()["dlvr_holder_read_ahead_bytes"] for holder in cluster.holders)

    draw(0)
    assert bytes_ahead() == 0
    draw(1)
    wait_for(bytes_ahead, "the third timestep to be read")
    (tmp_path / "third.png").write_bytes(draw(2))
    dlvr("verify", tmp_path / "third.png", "--dir", cluster.dir, "--synth", "nova", "--pixels", 2000)
