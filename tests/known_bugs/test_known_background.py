"""The known issues that concern background responses."""

import os

import pytest
from api_support import SLOW_MODEL
from backups.restore_support import start_nodes, stop_nodes
from directory_support import LocalDirectory, get_key_status, sign_in
from known_issues import check_known_issue, mark_known_issue, poll_until
from local_cluster import wait_until
from records.test_majority import get_storage_status
from workers.test_faulty_workers import corrupt_program


@pytest.mark.skipif(os.geteuid() != 0, reason="root owns a node's files in /proc")
@mark_known_issue("nothing marks the record as failed, so its holders resume it")
def test_background_response_with_a_wrong_token_fails(start_cluster):
    cluster = start_cluster(model=SLOW_MODEL, node_count=2)
    reader = cluster.nodes[0]
    for node in cluster.nodes:
        corrupt_program(node.pid)
    body = {"input": "Hi", "background": True, "min_tokens": 3000, "max_output_tokens": 3000}
    response_id = reader.request_json("/v1/responses", body)["id"]
    wait_until(lambda: reader.request_json(f"/v1/records/{response_id}")["tokens"])
    for node in cluster.nodes:
        node.stop()
    start_nodes(cluster)

    def get_status():
        return reader.request_json(f"/v1/responses/{response_id}")["status"]

    def count_mismatches():
        return cluster.log_path.read_text().count("differ from its stored logits_hash")

    wait_until(lambda: get_status() == "failed" or count_mismatches() >= 2)
    check_known_issue(poll_until(lambda: get_status() == "failed", 2), get_status())


@mark_known_issue("a read fixes the failed response's final length, at which a merge cuts it")
def test_merge_extends_a_response_that_was_read_as_failed(start_cluster):
    old = start_cluster(model=SLOW_MODEL)
    node, stale, survivor = old.nodes
    body = {"input": "Hi", "background": True, "min_tokens": 20000, "max_output_tokens": 20000}
    response_id = node.request_json("/v1/responses", body)["id"]

    def count_tokens(reader):
        return len(reader.request_json(f"/v1/records/{response_id}")["tokens"])

    wait_until(lambda: get_storage_status(stale)["record_count"] == 1)
    stale.stop()
    expected_count = wait_until(lambda: count_tokens(node)) + 40
    wait_until(lambda: count_tokens(node) >= expected_count, 120)
    stop_nodes(old)
    new = start_cluster("--restore", stale.data_dir, name="new", node_count=2)  # Another model.
    reader = new.nodes[0]
    wait_until(lambda: reader.request_json(f"/v1/responses/{response_id}")["status"] == "failed")
    assert count_tokens(reader) < expected_count
    new.run_command("merge", survivor.data_dir)
    check_known_issue(count_tokens(reader) >= expected_count, count_tokens(reader))


@mark_known_issue("the check of a response's author ignores the key of its credential's account")
def test_response_stops_when_a_hand_over_ends_its_program_key(start_cluster, tmp_path):
    cluster = start_cluster(model=SLOW_MODEL, node_count=2)
    node = cluster.nodes[0]

    def count_sessions():
        return sum(member["generating_session_count"] for member in node.get_members().values())

    with LocalDirectory(tmp_path) as directory:
        directory.configure_cluster(cluster)
        session = sign_in(node, directory.create_account().username)
        key = node.request_json("/v1/me/keys", {"name": "Script"}, api_key=session["api_key"])
        body = {"input": "Hi", "background": True, "min_tokens": 30000, "max_output_tokens": 30000}
        node.request_json("/v1/responses", body, api_key=key["api_key"])
        wait_until(count_sessions)
        cluster.run_command("keys", "rotate", session["person_id"], "--hand-over-records")
        assert get_key_status(node, key["api_key"]) == 401
        check_known_issue(poll_until(lambda: count_sessions() == 0, 3), "it still generates")
