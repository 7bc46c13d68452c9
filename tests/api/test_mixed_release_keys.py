"""Keys keep their guarantees through an upgrade from release 0.3.0."""

import signal
from pathlib import Path

import local_cluster
import pytest
from api_support import CHAT_PATH, build_chat_body
from directory_support import LocalDirectory, get_key_status, sign_in
from library.test_mixed_releases import RELEASED_BINARY_PATH, upgrade_node
from library_support import LibraryUser
from local_cluster import wait_until

pytestmark = pytest.mark.skipif(
    not RELEASED_BINARY_PATH, reason="SEQSPLIT_RELEASED_BINARY must name the program of 0.3.0"
)


def test_restarted_node_knows_the_release_of_an_absent_one(start_cluster, monkeypatch):
    monkeypatch.setattr(local_cluster, "BINARY_PATH", RELEASED_BINARY_PATH)
    cluster = start_cluster()
    first, second, third = cluster.nodes
    upgrade_node(cluster, first)
    upgrade_node(cluster, second)
    ana = LibraryUser(cluster, "Ana")
    matter_id = ana.create_matter()

    def get_response_id(node):
        options = {"headers": {"Idempotency-Key": "row-1"}, "matter_id": matter_id, "node": node}
        return ana.request_json("POST", CHAT_PATH, build_chat_body(seed=None), **options)["id"]

    def restart_first_without_third():
        third.stop()
        first.stop(signal.SIGTERM)
        cluster.start_node(first)
        wait_until(lambda: first.is_ready() and second.is_ready())

    restart_first_without_third()
    response_id = get_response_id(first)
    cluster.start_node(third)
    assert [get_response_id(third), get_response_id(first)] == [response_id, response_id]
    upgrade_node(cluster, third)
    assert get_response_id(third) == response_id
    restart_first_without_third()
    assert "has_earlier_release" not in first.request_json("/v1/cluster")


def test_upgrade_erases_the_credential_names_of_a_purged_person(
    start_cluster, monkeypatch, tmp_path
):
    def has_name(node):
        paths = Path(node.data_dir).glob("records.db*")
        return any(b"Purged script" in path.read_bytes() for path in paths)

    monkeypatch.setattr(local_cluster, "BINARY_PATH", RELEASED_BINARY_PATH)
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    with LocalDirectory(tmp_path) as directory:
        directory.configure_cluster(cluster)
        for name in ("Kept script", "Purged script"):
            session = sign_in(node, directory.create_account().username)
            key = node.request_json("/v1/me/keys", {"name": name}, api_key=session["api_key"])
            if name == "Kept script":
                kept_key = key["api_key"]
        cluster.run_command("people", "purge", session["person_id"])
        assert all(map(has_name, cluster.nodes))
        upgrade_node(cluster, node)
        wait_until(lambda: not any(map(has_name, cluster.nodes)))
        assert get_key_status(node, kept_key) == 200
