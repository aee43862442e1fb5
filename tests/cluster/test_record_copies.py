"""The catalog goes back to old images, and every gateway loses its disk. Holders still know of tokens."""

from __future__ import annotations

import hashlib
import subprocess

from catalog_records import records
from harness import Cluster, Node, StartCluster, dlvr, wait_for
from node_protocol import field
from test_forgetful_catalog import only_these_run, restore

SECRET = "dlvr/1/live/directory/secret"
LOST = "dlvr/1/live/directory/lost-token/"


def go_back(cluster: Cluster, holders: list[Node]) -> None:
    for node in cluster.nodes:
        node.wipe() if node.role == "gateway" else node.kill()
    for member in cluster.catalog:
        member.roll_back()
        dlvr("catalog", "--config", member.config_file, "--trust-disk")
    for node in cluster.catalog + cluster.gateways:
        node.restart()
    only_these_run(cluster, holders)


def create_token(cluster: Cluster, user: str) -> str:
    return cluster.run("token create", user).stdout.strip()


def takes(cluster: Cluster, token: str) -> bool:
    return cluster.call("GET", "/v1/user", token=token).status == 200


def copy_on(cluster: Cluster, holder: Node) -> bytes:
    """Deciphered."""
    note = holder.dir / "records"
    copy = field(note.read_bytes()[16:], 1) if note.exists() else b""
    key = hashlib.sha256(records(cluster.catalog[0], SECRET)[SECRET][:64]).hexdigest()
    command = "openssl", "enc", "-d", "-aes-256-ctr", "-K", key, "-iv", copy[:16].hex()
    return copy and subprocess.check_output(command, input=copy[16:])


def wait_until_noted(cluster: Cluster, holders: list[Node], user: bytes) -> None:
    """The call waits for that too, but not for long."""
    wait_for(lambda: any(user in copy_on(cluster, holder) for holder in holders), "a holder's copy")


def test_tokens_come_back(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=4)
    replaced = create_token(cluster, "ada")
    for member in cluster.catalog:
        member.snapshot()
    cluster.run("token revoke", "ada")
    tokens = [create_token(cluster, user) for user in ("ada", "robert")]
    wait_until_noted(cluster, cluster.holders, b"robert")
    go_back(cluster, cluster.holders)
    wait_for(lambda: all(takes(cluster, token) for token in tokens), "the tokens")
    assert not takes(cluster, replaced)


def test_a_stale_copy_brings_back_nothing_that_was_undone(start_cluster: StartCluster) -> None:
    """Its holder is alone at first."""
    cluster = start_cluster("--set", "repair_grace_s=600", holders=6)
    stale, *others = cluster.holders
    for member in cluster.catalog:
        member.snapshot()
    revoked, kept = create_token(cluster, "eve"), create_token(cluster, "robert")
    wait_until_noted(cluster, [stale], b"robert")
    stale.kill()
    cluster.run("token revoke", "eve")
    newest = create_token(cluster, "newest")
    wait_until_noted(cluster, others, b"newest")
    wait_for(lambda: all((holder.dir / "lost-tokens").exists() for holder in others), "the notes of the revocation")
    go_back(cluster, [stale])
    assert not takes(cluster, revoked)
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: takes(cluster, kept) and takes(cluster, newest), "the tokens")
    assert not takes(cluster, revoked)


def test_what_is_undone_before_a_copy_is_read_stays_undone(start_cluster: StartCluster) -> None:
    cluster = start_cluster("--set", "repair_grace_s=600", holders=6)
    create_token(cluster, "robert")
    cluster.run("token revoke", "robert")
    for member in cluster.catalog:
        member.snapshot()
    revoked = [create_token(cluster, user) for user in ("eve", "bob", "robert")]
    cluster.run("token revoke", "robert")
    kept = create_token(cluster, "robert")
    create_token(cluster, "newest")
    wait_until_noted(cluster, cluster.holders, b"newest")
    for node in cluster.nodes:
        node.kill()
    for holder in cluster.holders[3:]:  # One may have stood in for a keeper.
        (holder.dir / "records").unlink(missing_ok=True)
    go_back(cluster, cluster.holders[3:])
    assert wait_for(lambda: {cluster.call("DELETE", "/v1/tokens/eve").status} - {503}, "an answer") == {404}
    create_token(cluster, "bob")
    cluster.run("token revoke", "bob")
    only_these_run(cluster, cluster.holders)
    wait_for(lambda: takes(cluster, kept), "the copy to be read")
    hashes = [hashlib.sha256(token.encode()).hexdigest() for token in revoked[:2]]  # The copy lacks the third.
    wait_for(lambda: all(records(cluster.catalog[0], LOST + digest) for digest in hashes), "them to be lost", 30)
    assert not any(takes(cluster, token) for token in revoked)


def test_a_copy_shows_its_holder_no_hash_and_does_not_outlast_a_restore(start_cluster: StartCluster) -> None:
    cluster = start_cluster(holders=3)
    holder = cluster.holders[0]
    cluster.back_up(cluster.dir / "old.db")
    token = create_token(cluster, "mallory")
    wait_until_noted(cluster, [holder], b"mallory")
    token_hash = hashlib.sha256(token.encode()).hexdigest().encode()
    assert token_hash in copy_on(cluster, holder) and token_hash not in (holder.dir / "records").read_bytes()
    restore(cluster, cluster.holders)
    wait_for(lambda: not copy_on(cluster, holder), "the copy to be replaced")
    assert not takes(cluster, token)
