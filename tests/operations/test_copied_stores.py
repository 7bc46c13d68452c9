"""Data directories that are moved, put back from a copy or damaged, beside a running cluster."""

import shutil
import signal
import time
from pathlib import Path

import pytest
from local_cluster import run_seqsplit, wait_until
from records.test_majority import (
    create_key,
    get_storage_status,
    revoke_key,
    run_only,
    wait_for_refusal,
)
from records.test_record_safety import create_records, list_record_ids, wait_until_restored
from store_support import read_store_version, wait_for_later_position
from worker_support import start_worker, wait_for_worker

from operations.test_peer_trust import join_node, read_secret, remove_node


def save_copy(node):
    shutil.copytree(node.data_dir, node.data_dir + ".copy")


def switch_to_copy(node):
    Path(node.data_dir).rename(node.data_dir + ".original")
    Path(node.data_dir + ".copy").rename(node.data_dir)


def restart_all_nodes(cluster, change_directory):
    run_only(cluster, [])
    for node in cluster.nodes:
        change_directory(node)
    run_only(cluster, cluster.nodes)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)


def start_from_copies(cluster):
    restart_all_nodes(cluster, switch_to_copy)
    wait_until(lambda: cluster.run_command("keys", "confirm", "--all", check=False).stdout)


def list_set_aside_stores(node):
    return list(Path(node.data_dir).glob("set-aside/2*"))


def wait_for_rejection(node, key):
    """Every reply until the first 401 must be a 503."""

    def is_rejected():
        with node.open_url("/v1/me", api_key=key["api_key"]) as response:
            assert response.status in (401, 503)
            return response.status == 401

    wait_until(is_rejected)


def test_all_directories_move_at_once_and_a_returning_original_is_set_aside(start_cluster):
    cluster = start_cluster(node_count=4)
    start_worker(cluster, "laptop")
    response_ids = create_records(cluster.nodes, 4)
    run_only(cluster, [])
    for node in cluster.nodes:
        save_copy(node)
        switch_to_copy(node)
    run_only(cluster, cluster.nodes)
    wait_until_restored(cluster.nodes)
    # The copies can lack the enrolment's revocation.
    (enrolment,) = cluster.nodes[0].request_json("/v1/admin/workers")["enrolments"]
    assert enrolment["expires_at"] == 0
    cluster.run_command("workers", "renew", enrolment["id"])
    wait_for_worker(cluster.nodes, "laptop")
    assert get_storage_status(cluster.nodes[0])["epoch"] > 0
    assert list_record_ids(cluster.nodes[0]) == response_ids
    assert "aside" not in cluster.run_command("doctor").stdout

    node = cluster.nodes[1]
    node.stop()
    shutil.rmtree(node.data_dir)
    Path(node.data_dir + ".original").rename(node.data_dir)
    cluster.start_node(node)
    assert len(list_set_aside_stores(node)) == 1
    assert list_record_ids(node) == response_ids


def test_copies_of_all_nodes_from_one_moment_enable_no_revoked_key(start_cluster):
    cluster = start_cluster()
    first = cluster.nodes[0]
    retained_key, revoked_key = create_key(first), create_key(first)
    revoked_admin_key = first.request_json("/v1/admin/keys", {"name": "Former", "admin": True})
    run_only(cluster, [])
    for node in cluster.nodes:
        save_copy(node)
    run_only(cluster, cluster.nodes)
    wait_until_restored(cluster.nodes)
    first.request_json("/v1/me", api_key=retained_key["api_key"])
    for key in (revoked_key, revoked_admin_key):
        revoke_key(first, key)

    run_only(cluster, [])
    for node in cluster.nodes:
        switch_to_copy(node)
    run_only(cluster, cluster.nodes)
    for node in cluster.nodes:
        for key in (revoked_admin_key, revoked_key, retained_key):
            wait_for_rejection(node, key)
    wait_until_restored(cluster.nodes)
    assert "3 are disabled" in cluster.run_command("doctor").stdout
    for key in (revoked_key, revoked_admin_key):
        revoke_key(first, key)
    cluster.run_command("keys", "confirm", "--all")
    for node in cluster.nodes:
        node.request_json("/v1/me", api_key=retained_key["api_key"])
        node.request_json("/v1/me", expected_status=401, api_key=revoked_key["api_key"])


def test_outdated_copies_of_all_nodes_name_the_restore_and_stay_in_place(start_cluster):
    cluster = start_cluster()
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        save_copy(node)
        copy_version = read_store_version(node)
        cluster.start_node(node)
        peers = [peer for peer in cluster.nodes if peer is not node]
        wait_for_later_position(peers, node, copy_version)
    run_only(cluster, [])
    for node in cluster.nodes:
        switch_to_copy(node)
    run_only(cluster, cluster.nodes)
    for node in cluster.nodes:
        wait_for_refusal(node, "node0, node1 are outdated copies")
        wait_for_refusal(node, "seqsplit init --restore")
        assert not list_set_aside_stores(node)


@pytest.mark.parametrize("command", [["restore", "--accept-loss"], ["recover", "node1", "--yes"]])
def test_commands_of_earlier_releases_name_the_current_procedure(tmp_path, command):
    result = run_seqsplit(*command, "--data-dir", tmp_path, check=False)
    assert result.returncode == 1
    assert "seqsplit init --restore" in result.stderr and "seqsplit merge" in result.stderr
    assert not list(tmp_path.iterdir())


def copy_founder_before_joins(cluster, node_ids):
    """Returns the founder, and the nodes that join it after the copy."""
    first, removed = cluster.nodes
    remove_node(cluster, first, removed)
    run_only(cluster, [])
    save_copy(first)
    run_only(cluster, [first])
    wait_until(first.get_members)
    return [first, *(join_node(cluster, node_id, first) for node_id in node_ids)]


def test_copy_from_before_the_joins_does_not_vote_beside_a_stale_member(start_cluster):
    cluster = start_cluster(node_count=2)
    first, informed, stale = copy_founder_before_joins(cluster, ["informed", "stale"])
    key = create_key(first)
    path = f"/v1/records/{first.complete_chat()['id']}"
    stale.stop(signal.SIGTERM)
    revoke_key(first, key)
    first.request_json(path, method="DELETE")

    run_only(cluster, [])
    switch_to_copy(first)
    run_only(cluster, [first, stale])
    wait_for_refusal(first, "Switch on or reconnect: informed.", api_key=key["api_key"])
    time.sleep(6)  # Longer than a catch-up.
    for node in (first, stale):
        node.request_json(path, expected_status=503)
        node.request_json("/v1/me", expected_status=503, api_key=key["api_key"])
    cluster.start_node(informed)
    for node in (first, stale):
        wait_for_rejection(node, key)
        node.request_json(path, expected_status=404)


def test_members_stop_beside_a_copy_that_has_replaced_the_secret(start_cluster):
    cluster = start_cluster(node_count=2)
    key = create_key(cluster.nodes[0])
    first, *old_nodes = copy_founder_before_joins(cluster, ["old0", "old1"])
    run_only(cluster, [])
    switch_to_copy(first)
    run_only(cluster, [first])
    wait_until(first.get_members)
    remove_node(cluster, first, join_node(cluster, "removed", first))
    revoke_key(first, key)
    run_only(cluster, [first, *old_nodes])
    for node in old_nodes:
        wait_for_refusal(node, "node0, with a majority, does not count", api_key=key["api_key"])

    run_only(cluster, [first])
    Path(old_nodes[0].get_option("--secret-file")).write_text(read_secret(cluster, first))
    cluster.start_node(old_nodes[0], wait_until_ready=False)
    wait_until(lambda: not first.get_members())
    wait_for_refusal(first, "stop old0 and run `seqsplit merge`", api_key=key["api_key"])
    old_nodes[0].request_json("/v1/me", expected_status=503, api_key=key["api_key"])


def test_copy_and_a_removed_node_form_no_second_cluster(start_cluster):
    cluster = start_cluster(node_count=2)
    first, removed = cluster.nodes
    key = create_key(first)
    first.stop(signal.SIGTERM)
    save_copy(first)
    cluster.start_node(first)
    removed.stop()
    remove_node(cluster, first, removed)
    new_nodes = [join_node(cluster, node_id, first) for node_id in ("new1", "new2")]
    revoke_key(first, key)

    cluster.start_node(removed, wait_until_ready=False)
    first.stop()
    switch_to_copy(first)
    cluster.start_node(first, wait_until_ready=False)
    for node in (first, *new_nodes):
        wait_for_rejection(node, key)
    wait_for_refusal(removed, "was removed from its cluster", api_key=key["api_key"])
    assert len(list_set_aside_stores(first)) == 1
