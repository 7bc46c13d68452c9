"""A repeated Idempotency-Key gets its first response, or 503, whatever was lost since."""

import functools
import json
from pathlib import Path

import pytest
from api_support import CHAT_PATH, build_chat_body, read_events
from local_cluster import wait_until
from store_support import has_copy

KEYS = [f"key{index}" for index in range(6)]


def get_storage_status(node):
    """Returns an empty object while the node has no lease."""
    with node.open_url("/v1/cluster") as response:
        return json.load(response).get("storage", {})


def post_chat(node, key):
    """Returns the ID of the key's response, or None after a 503."""
    with node.open_url(CHAT_PATH, build_chat_body(), headers={"Idempotency-Key": key}) as response:
        assert response.status in (200, 503), response.read()
        return json.load(response).get("id")


def test_key_gets_no_second_response_after_the_loss_of_a_disk(start_cluster):
    cluster = start_cluster(node_count=6)
    absent_nodes, voters = cluster.nodes[:2], cluster.nodes[2:]
    wait_until(lambda: all(get_storage_status(node).get("is_restored") for node in cluster.nodes))
    for node in absent_nodes:
        node.stop()
    response_ids = {key: wait_until(functools.partial(post_chat, voters[0], key)) for key in KEYS}
    for node in voters:
        node.stop()
    # A slow replica gets a substitute, so some responses can be on all four voters.
    key = min(
        reversed(KEYS), key=lambda key: all(has_copy(node, response_ids[key]) for node in voters)
    )
    first_id = response_ids[key]
    # A node without a copy does not send its vote to the emptied one.
    voters.sort(key=lambda node: has_copy(node, first_id))
    witness, emptied_node = voters[:2]
    assert not has_copy(witness, first_id)
    for path in Path(emptied_node.data_dir).glob("records.db*"):
        path.unlink()
    for node in [*absent_nodes, witness, emptied_node]:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: get_storage_status(emptied_node).get("is_voting"))
    witness.stop()
    founder = absent_nodes[0]
    wait_until(lambda: not founder.get_members().get(witness.id, {}).get("is_reachable", True))
    second_id = post_chat(founder, key)
    assert second_id in (None, first_id)


@pytest.mark.parametrize("fields", [{}, {"instructions": "Be brief."}, {"store": False}])
def test_retry_finds_its_response_after_the_previous_one_is_deleted(cluster, fields):
    node, path = cluster.nodes[0], "/v1/responses"
    body = {"input": "Hi", "max_output_tokens": 16}
    previous_id = node.request_json(path, body)["id"]
    body |= {"previous_response_id": previous_id, **fields}
    headers = {"Idempotency-Key": previous_id}
    expected = node.request_json(path, body, headers=headers)
    node.request_json(f"/v1/records/{previous_id}", method="DELETE")
    node = cluster.nodes[1]
    reply = node.request_json(path, body, headers=headers)
    assert (reply["id"], reply["output"]) == (expected["id"], expected["output"])
    events = list(read_events(node.open_url(path, body | {"stream": True}, headers=headers)))
    assert events[-1]["response"]["id"] == expected["id"]
    node.request_json(path, body | {"input": "Why?"}, 422, headers=headers)
    node.request_json(path, body | {"previous_response_id": "resp_0"}, 404, headers=headers)
    for other_headers in ({}, {"Idempotency-Key": "unused"}):
        reply = node.request_json(path, body, 404, headers=other_headers)
        assert reply["error"]["param"] == "previous_response_id"
