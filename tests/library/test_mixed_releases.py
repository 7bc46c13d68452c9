"""Requests about a matter keep their guarantees while some nodes still run release 0.3.0."""

import json
import os
import secrets
import signal

import local_cluster
import pytest
from api_support import CHAT_PATH, build_chat_body
from library_support import LibraryUser, build_file_question
from local_cluster import BINARY_PATH, wait_until
from worker_support import list_usable_workers, start_worker, wait_for_worker

RELEASED_BINARY_PATH = os.environ.get("SEQSPLIT_RELEASED_BINARY")
pytestmark = pytest.mark.skipif(
    not RELEASED_BINARY_PATH, reason="SEQSPLIT_RELEASED_BINARY must name the program of 0.3.0"
)


def upgrade_node(cluster, node):
    node.stop(signal.SIGTERM)
    node.command[0] = BINARY_PATH
    cluster.start_node(node)
    wait_until(lambda: all(member.is_ready() for member in cluster.nodes))


def test_idempotency_key_in_a_matter_has_one_response(start_cluster, monkeypatch):
    monkeypatch.setattr(local_cluster, "BINARY_PATH", RELEASED_BINARY_PATH)
    cluster = start_cluster()
    first, second, third = cluster.nodes
    upgrade_node(cluster, first)
    ana, ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
    matter_id = ana.create_matter()
    ana.set_member(matter_id, ben, "edit")

    def get_response_id(user, node):
        options = {"headers": {"Idempotency-Key": "row-1"}, "matter_id": matter_id, "node": node}
        return user.request_json("POST", CHAT_PATH, build_chat_body(seed=None), **options)["id"]

    ana_id = get_response_id(ana, first)
    assert [get_response_id(ana, node) for node in (second, first)] == [ana_id, ana_id]
    ben_id = get_response_id(ben, first)
    assert ben_id != ana_id
    upgrade_node(cluster, second)
    upgrade_node(cluster, third)
    assert [get_response_id(user, third) for user in (ana, ben)] == [ana_id, ben_id]
    wait_until(lambda: "has_earlier_release" not in first.request_json("/v1/cluster"))


def test_private_question_is_split_with_a_worker_of_an_earlier_parent(start_cluster, monkeypatch):
    monkeypatch.setattr(local_cluster, "BINARY_PATH", RELEASED_BINARY_PATH)
    # On a fast host, a split gains less with random:tiny than the planner charges for two tasks.
    # On a busy one, the worker's low priority can make it predict half a minute.
    model = "random:tiny,feed_forward=8192"
    cluster = start_cluster(node_count=2, model=model, deadline_ms=300_000)
    # Only the worker then has the memory for an answer.
    cluster.restart_with_memory_budget(8)
    monkeypatch.setattr(local_cluster, "BINARY_PATH", BINARY_PATH)
    start_worker(cluster, "laptop", "--memory-budget-mb", 512)
    wait_for_worker(cluster.nodes, "laptop")
    parent_id = list_usable_workers(cluster.nodes[0])["laptop"]["parent"]
    (gateway,) = [node for node in cluster.nodes if node.id != parent_id]
    upgrade_node(cluster, gateway)
    wait_for_worker(cluster.nodes, "laptop")
    ana = LibraryUser(cluster, "Ana")
    matter_id = ana.create_matter()

    def is_idle_and_measured():
        status = gateway.request_json("/v1/cluster")
        return all(
            node["send_bits_per_second"]
            and node["receive_bits_per_second"]
            and node["memory_reserved_bytes"] < 1 << 20
            for node in status["nodes"] + status["workers"]
        )

    task_counts = []
    for _ in range(40):
        file_id = ana.upload_file(matter_id, secrets.token_hex(3500).encode())["id"]
        body = build_file_question(file_id)
        # A system message makes every block private.
        body["messages"].insert(0, {"role": "system", "content": "Answer briefly."})
        wait_until(is_idle_and_measured, 120)
        with gateway.open_url(CHAT_PATH, body, api_key=ana.api_key, timeout_s=300) as response:
            reply = json.load(response)
        assert "no chunk arrives" not in cluster.log_path.read_text()
        # The worker's audit can take the parent's memory at any time.
        if response.status == 503 and "capacity" in reply["error"]["message"]:
            continue
        assert response.status == 200, reply
        requests = gateway.request_json("/v1/cluster")["requests"]
        (request,) = [entry for entry in requests if entry["response_id"] == reply["id"]]
        task_counts.append(len({task["node"] for task in request["tasks"]}))
        if sum(count > 1 for count in task_counts) == 3:
            return
    pytest.fail(f"fewer than 3 requests were split; their node counts are {task_counts}")
