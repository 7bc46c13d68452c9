"""A prefill that nobody can use stops on every node, and background work is not "on time"."""

import uuid

import pytest
from api_support import CHAT_PATH, build_chat_body
from library_support import encode_form
from local_cluster import LocalCluster, wait_until
from prefill_support import list_requests, send_unread_request, wait_for_started_prefill

LAYER_COUNT = 64
MODEL = f"random:tiny,layers={LAYER_COUNT},hidden=256,feed_forward=4096"
PREFILL_PATH = "/v1/prefill"
COLUMNS = [{"question": "Rent?"}]


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    directory = tmp_path_factory.mktemp("reads") / "cluster"
    with LocalCluster(directory, "--memory-budget-mb", 4096, node_count=2, model=MODEL) as cluster:
        yield cluster.nodes[0]


def build_text(byte_count=16000):
    return "".join(f"{uuid.uuid4().hex[:15]} " for _ in range(byte_count // 16))


def upload_file(node):
    body, headers = encode_form(build_text().encode(), purpose="user_data")
    return node.request_json("/v1/files", body, headers=headers)["id"]


def create_table(node, document=None):
    body = {"documents": [document or {"name": "a.txt", "text": build_text()}], "columns": COLUMNS}
    return "/v1/reviews/" + node.request_json("/v1/reviews", body)["id"]


def wait_for_end(node):
    """Returns whether the latest request's prefill was completed, once every node is idle."""
    wait_until(lambda: not any(request["is_active"] for request in list_requests(node)), 300)
    wait_until(lambda: not any(m["prefill_backlog_ms"] for m in node.get_members().values()))
    tasks = list_requests(node)[0]["tasks"]
    return all(task["completed_layer_count"] > LAYER_COUNT * 3 // 4 for task in tasks)


def abandon_request(node, path, is_streamed):
    body = {"messages": [{"role": "user", "content": build_text(8000)}], "stream": is_streamed}
    if path == CHAT_PATH:
        body |= {"deadline_ms": 3_600_000, "max_tokens": 1}
    with send_unread_request(node, path, body):
        wait_for_started_prefill(node)


@pytest.mark.parametrize("path", [PREFILL_PATH, CHAT_PATH])
def test_prefill_stops_when_its_stream_is_closed(node, path):
    abandon_request(node, path, is_streamed=True)
    assert not wait_for_end(node)


def test_prefill_of_a_request_that_can_have_timed_out_is_completed(start_cluster):
    cluster = start_cluster("--memory-budget-mb", 4096, node_count=2, model=MODEL)
    node = cluster.nodes[0]
    cluster.run_command("drain", "node1")  # A re-split would end an abandoned prefill.
    wait_until(lambda: node.get_members()["node1"]["is_draining"])
    for path in (PREFILL_PATH, CHAT_PATH):
        abandon_request(node, path, is_streamed=False)
        assert wait_for_end(node)


def test_prefill_stops_when_its_file_is_deleted(node):
    file_id = upload_file(node)
    content = [{"type": "file", "file": {"file_id": file_id}}]
    with send_unread_request(
        node, PREFILL_PATH, {"messages": [{"role": "user", "content": content}]}
    ):
        wait_for_started_prefill(node)
        node.request_json(f"/v1/files/{file_id}", method="DELETE")
        assert not wait_for_end(node)


@pytest.mark.parametrize("is_streamed", [True, False])
def test_step_stops_when_its_review_is_closed(node, is_streamed):
    with send_unread_request(node, create_table(node) + "/run", {"stream": is_streamed}):
        wait_for_started_prefill(node)
    assert not wait_for_end(node)


@pytest.mark.parametrize("deleted_object", ["review", "row", "file"])
def test_step_of_an_open_run_stops_at_a_deletion(node, deleted_object):
    file_id = upload_file(node) if deleted_object == "file" else None
    path = create_table(node, file_id and {"file_id": file_id})
    with send_unread_request(node, path + "/run", {"stream": True}):
        wait_for_started_prefill(node)
        if deleted_object == "row":
            body = {"documents": [{"name": "b.txt", "text": "Rent: 5."}], "columns": COLUMNS}
            node.request_json(path, body, method="PUT")
        else:
            node.request_json(f"/v1/files/{file_id}" if file_id else path, method="DELETE")
        assert not wait_for_end(node)


def test_steps_and_flex_requests_count_only_their_tokens(cluster):
    node = cluster.nodes[0]
    node.request_json(create_table(node, {"name": "a.txt", "text": "Rent: 5."}) + "/run", {})
    node.request_json(CHAT_PATH, build_chat_body(service_tier="flex"))
    node.complete_chat()
    wait_until(lambda: not any(request["is_active"] for request in list_requests(node)))
    status = node.request_json("/v1/cluster")
    assert len(status["requests"]) >= 3
    assert status["totals"] == {
        "on_time_count": 1,
        "late_count": 0,
        "refused_count": 0,
        "prompt_token_count": sum(request["prompt_token_count"] for request in status["requests"]),
    }
