"""A background response runs to its end although nobody reads it."""

import json
import re
import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from api_support import SLOW_MODEL, create_key
from local_cluster import wait_until

BODY = {"input": "Hi", "background": True, "temperature": 1, "seed": 1}
BODY |= {"min_tokens": 30000, "max_output_tokens": 30000}


def count_sessions(node):
    """Unlike a read of the response, this does not continue it."""
    members = node.get_members().values()
    return sum(member["generating_session_count"] for member in members if member["is_reachable"])


def test_response_continues_after_all_nodes_restart_until_it_is_cancelled(start_cluster):
    cluster = start_cluster()
    response_id = cluster.nodes[2].request_json("/v1/responses", BODY)["id"]
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes[:2]:
        cluster.start_node(node, wait_until_ready=False)
    node = cluster.nodes[0]
    wait_until(lambda: count_sessions(node) > 0, 60)
    node.request_json(f"/v1/responses/{response_id}/cancel", {})
    wait_until(lambda: count_sessions(node) == 0)


def test_response_stops_from_a_revocation_until_a_rotation(start_cluster):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    node, key = cluster.nodes[0], create_key(cluster, "Ada")
    node.request_json("/v1/responses", BODY, api_key=key["api_key"])
    wait_until(lambda: count_sessions(node) > 0)
    node.request_json(f"/v1/admin/keys/{key['id']}", method="DELETE")
    wait_until(lambda: count_sessions(node) == 0, 3)
    end_time = time.monotonic() + 7  # A replica polls a stalled response within 6 s.
    while time.monotonic() < end_time:
        assert count_sessions(node) == 0
        time.sleep(0.1)
    node.request_json(f"/v1/admin/keys/{key['id']}/rotate", {"expected_rotation_count": 1})
    wait_until(lambda: count_sessions(node) > 0)


def test_request_that_is_refused_during_its_first_commit_does_not_run(start_cluster):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    node, replica = cluster.nodes  # The founder alone is a majority, but cannot commit.
    cluster.run_command("drain", replica.id)

    def is_refused_during_commit():
        wait_until(node.is_ready)
        node.complete_chat()
        replica.send_signal(signal.SIGSTOP)
        try:
            with node.open_url("/v1/responses", BODY | {"deadline_ms": 1000}) as response:
                message = json.load(response)["error"]["message"]
        finally:
            replica.send_signal(signal.SIGCONT)
        assert response.status == 503
        assert (response.headers["x-should-retry"] == "false") == ("can still run" in message)
        return re.search("not stored by|can store the answer", message)

    assert "can still run" in wait_until(is_refused_during_commit).string
    end_time = time.monotonic() + 8  # A replica polls a stalled response within 6 s.
    wait_until(lambda: count_sessions(node) == 0, 2)
    while time.monotonic() < end_time:
        assert count_sessions(node) == 0
        time.sleep(0.1)


def test_request_waits_past_its_deadline_for_its_first_commit(start_cluster):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    node, replica = cluster.nodes  # The founder alone is a majority, but cannot commit.
    cluster.run_command("drain", replica.id)

    def post_during_pause():
        """Returns false if the request was refused before its record was written."""
        wait_until(node.is_ready)
        node.complete_chat()
        replica.send_signal(signal.SIGSTOP)
        with ThreadPoolExecutor(1) as pool:
            future = pool.submit(node.open_url, "/v1/responses", BODY | {"deadline_ms": 1000})
            wait([future], timeout=3)
            replica.send_signal(signal.SIGCONT)
        with future.result() as response:
            error = json.load(response).get("error") or {}
        assert not re.search("not stored by|can store the answer", error.get("message", ""))
        return response.status == 200

    wait_until(post_during_pause)


def test_response_continues_while_all_its_holders_are_drained(start_cluster):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    laptop = cluster.describe_new_node("laptop")
    cluster.start_node(laptop)
    for holder in cluster.nodes[:2]:
        cluster.run_command("drain", holder.id)
    laptop.request_json("/v1/responses", BODY)
    laptop.stop()
    shutil.rmtree(laptop.data_dir)
    cluster.start_node(laptop)
    wait_until(lambda: laptop.get_members()[laptop.id]["generating_session_count"] > 0)


@pytest.mark.parametrize("cancels", [False, True])
def test_repeated_request_returns_the_ended_response(cluster, cancels):
    node, headers = cluster.nodes[0], {"Idempotency-Key": f"ended-{cancels}"}
    body = BODY if cancels else BODY | {"min_tokens": 8, "max_output_tokens": 8}
    first_reply = node.request_json("/v1/responses", body, headers=headers)
    assert first_reply["status"] == "in_progress"
    path = f"/v1/responses/{first_reply['id']}"
    if cancels:
        node.request_json(f"{path}/cancel", {})
    wait_until(lambda: node.request_json(path)["status"] != "in_progress")
    for reader in cluster.nodes:
        assert reader.request_json("/v1/responses", body, headers=headers) == node.request_json(
            path
        )
