"""A restore from the survivors' directories replaces a lost majority, whose nodes then stop."""

import contextlib
import json
import signal
import threading
import time

import pytest
from backups.restore_support import get_key_state, list_record_ids
from local_cluster import run_seqsplit, wait_until
from machine import parse_join_arguments
from records.test_majority import create_key, get_storage_status, revoke_key, run_only

from operations.test_peer_trust import join_node, remove_node


def start_successor(machine, source, replaced_node):
    """Restores `source` at the peer address of `replaced_node`. Returns the join arguments."""
    machine.flags[-1] = replaced_node.get_option("--peer-listen")
    output = run_seqsplit("init", *machine.flags, "--restore", source.data_dir).stdout
    machine.start_node()
    wait_until(lambda: run_seqsplit("status", *machine.config, check=False).returncode == 0)
    return parse_join_arguments(output)


def test_lost_majority_stops_for_good_on_contact_and_can_be_merged(start_cluster, create_machine):
    cluster = start_cluster()
    *lost_nodes, survivor = cluster.nodes
    survivor.stop(signal.SIGTERM)
    lost_nodes[0].complete_chat()
    run_only(cluster, [])
    processes = [cluster.start_node(node, wait_until_ready=False) for node in lost_nodes]
    wait_until(lost_nodes[0].is_ready)

    successor, joiner = create_machine("successor"), create_machine("joiner")
    join_arguments = start_successor(successor, survivor, replaced_node=survivor)
    assert [process.wait(30) for process in processes] == [1, 1]
    assert f"seqsplit merge {lost_nodes[0].data_dir}" in cluster.log_path.read_text()
    run_seqsplit(*join_arguments, *joiner.flags)
    joiner.start_node()
    status_command = ["status", "--json", *successor.config]
    wait_until(
        lambda: len(json.loads(run_seqsplit(*status_command).stdout)["storage"]["voters"]) == 2
    )
    output = run_seqsplit("merge", lost_nodes[0].data_dir, *successor.config).stdout
    assert "1 records: 1 are new" in output
    for process in successor.processes:
        process.kill()
    for node in lost_nodes:
        result = run_seqsplit(*node.command[1:], check=False)
        assert "a restore has replaced its cluster" in result.stderr


@pytest.mark.parametrize("is_successor_slow", [False, True])
def test_returning_majority_accepts_no_key_that_its_successor_revoked(
    start_cluster, create_machine, is_successor_slow
):
    cluster = start_cluster()
    *lost_nodes, survivor = cluster.nodes
    key = create_key(survivor)
    wait_until(lambda: survivor.request_json("/v1/me", api_key=key["api_key"]))
    survivor.stop(signal.SIGTERM)
    run_only(cluster, [])
    successor = create_machine("successor")
    start_successor(successor, survivor, replaced_node=survivor)
    run_seqsplit("keys", "revoke", key["id"], *successor.config)
    if is_successor_slow:
        successor.processes[0].send_signal(signal.SIGSTOP)
    start_time = time.monotonic()
    processes = [cluster.start_node(node, wait_until_ready=False) for node in lost_nodes]
    # The first dials last 3 s. A member that refuses the connection is awaited for only 1 s.
    resumption = threading.Timer(
        start_time + 2.2 - time.monotonic(), successor.processes[0].send_signal, [signal.SIGCONT]
    )
    resumption.start()

    def have_all_exited():
        for node in lost_nodes:
            with (
                contextlib.suppress(OSError),
                node.open_url("/v1/me", api_key=key["api_key"]) as response,
            ):
                assert response.status != 200
        return all(process.poll() == 1 for process in processes)

    wait_until(have_all_exited, 12)
    resumption.join()
    assert key["id"] not in run_seqsplit("keys", "list", *successor.config).stdout


def test_restore_of_a_removed_machine_stops_only_a_node_without_a_majority(
    start_cluster, create_machine
):
    cluster = start_cluster(node_count=4)
    first, second, absent, removed = cluster.nodes
    removed.stop(signal.SIGTERM)
    remove_node(cluster, first, removed)
    run_only(cluster, [first])
    process = cluster.start_node(second)
    start_successor(create_machine("successor"), removed, replaced_node=absent)
    wait_until(lambda: cluster.log_path.read_text().count("which a restore has replaced") >= 2)
    time.sleep(1)  # A stop would follow within 0.2 s.
    second.complete_chat()

    first.stop()
    assert process.wait(30) == 1
    assert f"seqsplit merge {second.data_dir}" in cluster.log_path.read_text()
    cluster.start_node(first, wait_until_ready=False)
    cluster.start_node(second)


def test_survivor_that_joined_while_another_was_off_contributes_everything(start_cluster):
    cluster = start_cluster()
    first, _, stale = cluster.nodes
    key = create_key(first)
    stale.stop(signal.SIGTERM)
    newer = join_node(cluster, "newer", first)
    revoke_key(first, key)
    response_ids = {newer.complete_chat(f"Question {index}")["id"] for index in range(10)}
    wait_until(lambda: get_storage_status(newer)["record_count"] == 10)
    run_only(cluster, [])
    restored = start_cluster("--restore", stale.data_dir, newer.data_dir, name="restored")
    assert list_record_ids(restored) == response_ids
    assert get_key_state(restored, key["api_key"]) == "invalid"


def test_cluster_of_two_is_restored_without_its_dead_founder(start_cluster):
    cluster = start_cluster(node_count=2)
    survivor = cluster.nodes[1]
    path = f"/v1/records/{survivor.complete_chat()['id']}"
    record = survivor.request_json(path)
    run_only(cluster, [])
    restored = start_cluster("--restore", survivor.data_dir, name="restored", node_count=2)
    assert restored.nodes[1].request_json(path) == record
    restored.verify_response(restored.nodes[1].complete_chat()["id"])
