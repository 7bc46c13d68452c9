"""Replies with many log probabilities are formatted while they are sent."""

import contextlib

import pytest
from api_support import CHAT_PATH, build_chat_body, read_events
from local_cluster import wait_until

from api.test_request_memory import (
    ALLOWANCE_BYTES,
    create_keys,
    read_memory_bytes,
    read_status,
    send_header,
)

TOKEN_COUNT = 600  # With 20 alternatives each, these exceed the 8,192 values of a buffered array.


def test_largest_unstreamed_reply_stays_within_the_allowance(start_cluster):
    choice_count, token_count = 16, 4096
    node = start_cluster(node_count=2).nodes[0]
    start_bytes = read_memory_bytes(node, "VmRSS")
    body = build_chat_body(token_count=token_count, n=choice_count, logprobs=True, top_logprobs=20)
    with node.open_url(CHAT_PATH, body, timeout_s=900) as response:
        assert response.status == 200
        assert response.read().count(b'"logprob":') >= choice_count * token_count * 21
    # The budget pays for the answers' keys and values, which take at most 1 KiB for each token.
    context_bytes = choice_count * token_count << 10
    growth_bytes = read_memory_bytes(node, "VmHWM") - start_bytes - context_bytes
    assert growth_bytes < ALLOWANCE_BYTES


def test_uploads_beside_log_probabilities_take_their_excess_from_the_budget(start_cluster):
    cluster = start_cluster(node_count=2)
    node, keys = cluster.nodes[0], create_keys(cluster, 4)
    choice_count, token_count = 16, 4096
    start_bytes = read_memory_bytes(node, "VmRSS")
    body = build_chat_body(token_count=token_count, n=choice_count, logprobs=True, top_logprobs=20)

    def read_reserved_bytes():
        return wait_until(node.get_members)[node.id]["memory_reserved_bytes"]

    # The node holds the unread reply, and each upload that lacks its last byte.
    with node.open_url(CHAT_PATH, body, timeout_s=900) as reply, contextlib.ExitStack() as stack:
        assert reply.status == 200
        for byte_count, request_count in ((4 << 20, 24), (128 << 10, 170)):
            for index in range(request_count):
                connection = send_header(stack, node, keys[index % len(keys)], byte_count)
                assert read_status(connection) == 100
                connection.sendall(b" " * (byte_count - 1))
        wait_until(lambda: read_reserved_bytes() > 128 << 20)
        budget_bytes = read_reserved_bytes() + (choice_count * token_count << 10)
        assert read_memory_bytes(node, "VmHWM") - start_bytes <= budget_bytes + ALLOWANCE_BYTES
    wait_until(lambda: read_reserved_bytes() == 0)


@pytest.mark.parametrize("path", [CHAT_PATH, "/v1/completions"])
def test_long_reply_has_the_log_probabilities_of_its_stream(cluster, path):
    node = cluster.nodes[0]
    body = build_chat_body(token_count=TOKEN_COUNT, n=2, logprobs=True, top_logprobs=20)
    if path != CHAT_PATH:
        del body["messages"]
        body.update(prompt="Hi", logprobs=body.pop("top_logprobs"))
    expected = [{}, {}]
    with node.open_url(path, {**body, "stream": True}) as response:
        for event in read_events(response):
            (choice,) = event["choices"]
            for name, values in (choice["logprobs"] or {}).items():
                expected[choice["index"]].setdefault(name, []).extend(values or [])
    for choice, lists in zip(node.request_json(path, body)["choices"], expected, strict=True):
        assert max(map(len, lists.values())) == TOKEN_COUNT
        assert {name: values or [] for name, values in choice["logprobs"].items()} == lists


def test_last_event_of_a_long_response_has_the_log_probabilities_of_its_record(cluster):
    node = cluster.nodes[0]
    body = {
        "input": "Hi",
        "min_tokens": TOKEN_COUNT,
        "max_output_tokens": TOKEN_COUNT,
        "temperature": 1,
        "include": ["message.output_text.logprobs"],
        "top_logprobs": 20,
        "stream": True,
    }
    with node.open_url("/v1/responses", body) as stream:
        response = list(read_events(stream))[-1]["response"]
    assert len(response["output"][0]["content"][0]["logprobs"]) == TOKEN_COUNT
    assert response["output"] == node.request_json(f"/v1/responses/{response['id']}")["output"]
