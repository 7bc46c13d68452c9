"""The bodies of all people's requests, and their parsing, fit the 256 MB beside the budget."""

import base64
import contextlib
import json
import re
import select
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from api_support import CHAT_PATH, build_chat_body, create_key

ALLOWANCE_BYTES = 256 << 20
TEXT_BYTE_COUNT = 2_000_000  # The test model has a token for each byte.


def read_memory_bytes(node, field_name):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(rf"{field_name}:\s*(\d+)", status)[1]) << 10


def create_keys(cluster, count):
    return [create_key(cluster, f"person{index}")["api_key"] for index in range(count)]


def send_header(stack, node, api_key, byte_count, path=CHAT_PATH):
    """Returns a connection on which the node replies 100 once it has admitted the body."""
    url = urlsplit(node.url)
    connection = stack.enter_context(socket.create_connection((url.hostname, url.port), 120))
    connection.sendall(
        f"POST {path} HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\n"
        f"Authorization: Bearer {api_key}\r\nContent-Length: {byte_count}\r\n\r\n".encode()
    )
    return connection


def read_status(connection):
    with connection.makefile("rb", buffering=0) as reply:
        status = int(reply.readline().split()[1])
        while reply.readline().strip():
            pass
    return status


def build_file_body(file_bytes, **parameters):
    part = {"type": "file", "file": {"file_data": base64.b64encode(file_bytes).decode()}}
    return build_chat_body([part], 1, **parameters)


LARGE_REQUESTS = {
    "flex_file": lambda: build_file_body(b"\0" * 3_000_000, service_tier="flex"),
    "text": lambda: build_chat_body("word " * (TEXT_BYTE_COUNT // 5), 1),
}


@pytest.mark.parametrize("kind", LARGE_REQUESTS)
def test_burst_of_large_bodies_stays_within_the_allowance(start_cluster, kind):
    cluster = start_cluster(node_count=2)
    node, keys = cluster.nodes[0], create_keys(cluster, 6)
    body = json.dumps(LARGE_REQUESTS[kind]()).encode()

    def send_request(index):
        with contextlib.ExitStack() as stack:
            connection = send_header(stack, node, keys[index % len(keys)], len(body))
            if (status := read_status(connection)) != 100:
                return status
            connection.sendall(body)
            return read_status(connection)

    start_bytes = read_memory_bytes(node, "VmRSS")
    with ThreadPoolExecutor(72) as executor:
        statuses = set(executor.map(send_request, range(72)))
    growth_bytes = read_memory_bytes(node, "VmHWM") - start_bytes
    assert growth_bytes < ALLOWANCE_BYTES
    expected = {"flex_file": {415, 429}, "text": {400, 503}}[kind]
    assert min(expected) in statuses and statuses <= expected


@pytest.mark.parametrize(
    "byte_count, request_count, max_byte_count",
    [(4 << 20, 16, 104 << 20), (128 << 10, 80, 24 << 20)],
)
def test_bodies_of_all_people_share_a_quota_with_room_for_a_newcomer(
    start_cluster, byte_count, request_count, max_byte_count
):
    cluster = start_cluster(node_count=2)
    node, (newcomer_key, *keys) = cluster.nodes[0], create_keys(cluster, 5)
    with contextlib.ExitStack() as stack:
        connections = [
            send_header(stack, node, key, byte_count, "/v1/tokenize")
            for _ in range(request_count)
            for key in keys
        ]
        statuses = [read_status(connection) for connection in connections]
        assert set(statuses) == {100, 503}
        assert statuses.count(100) * byte_count <= max_byte_count
        assert (
            read_status(send_header(stack, node, newcomer_key, byte_count, "/v1/tokenize")) == 100
        )


def test_held_uploads_leave_memory_for_other_requests(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.restart_with_memory_budget(64)
    node, (newcomer_key, *keys) = cluster.nodes[0], create_keys(cluster, 5)
    # The log probabilities of this unread stream take 70 of the 128 MiB beside the budget.
    parameters = {"n": 8, "stream": True, "logprobs": True, "top_logprobs": 20}
    body = build_chat_body("Hello", 3900, **parameters)
    with contextlib.ExitStack() as stack:
        assert stack.enter_context(node.open_url(CHAT_PATH, body)).status == 200
        for byte_count, request_count in ((1 << 20, 26), (128 << 10, 44)):
            connections = [
                send_header(stack, node, key, byte_count, "/v1/tokenize")
                for key in keys * request_count
            ]
            assert 100 in [read_status(connection) for connection in connections]
        for index in range(20):
            node.request_json(CHAT_PATH, build_chat_body(f"Hello {index}"), api_key=newcomer_key)


def test_flex_request_waits_for_the_memory_of_its_converted_file(start_cluster):
    cluster = start_cluster(node_count=2)
    node, (flex_key, *keys) = cluster.nodes[0], create_keys(cluster, 3)
    body = json.dumps(build_file_body(b"word " * 300_000, service_tier="flex")).encode()
    with contextlib.ExitStack() as flex_stack:
        connection = send_header(flex_stack, node, flex_key, len(body))
        assert read_status(connection) == 100
        with contextlib.ExitStack() as stack:
            # With the flex request's body, these leave less than its text needs.
            for index in range(23):
                assert read_status(send_header(stack, node, keys[index % 2], 4 << 20)) == 100
            assert read_status(send_header(stack, node, keys[0], 2_000_000)) == 100
            connection.sendall(body)
            assert select.select([connection], [], [], 4)[0] == []
        assert read_status(connection) == 400  # The text exceeds the context.


def test_request_beyond_the_quota_is_refused_behind_stalled_uploads(start_cluster):
    node = start_cluster(node_count=2).nodes[0]

    def send_request(tier, padding_byte_count, is_chunked=False):
        # The tier is the last parameter, and the text of a message cannot state it.
        fields = json.dumps(build_chat_body('"service_tier": "flex"', 1, service_tier=tier))
        body = b" " * padding_byte_count + fields.encode()
        with contextlib.closing(HTTPConnection(urlsplit(node.url).netloc, timeout=30)) as client:
            headers = {"Authorization": f"Bearer {node.api_key}"}
            client.request("POST", CHAT_PATH, [body] if is_chunked else body, headers)
            response = client.getresponse()
            return response.status, json.load(response).get("error", {}).get("code")

    with contextlib.ExitStack() as stack, ThreadPoolExecutor() as executor:
        for _ in range(16):  # One person's share.
            assert read_status(send_header(stack, node, node.api_key, 4 << 20)) == 100
        body = json.dumps(build_chat_body(service_tier="flex")).encode() + b" " * (200 << 10)
        connection = send_header(stack, node, node.api_key, len(body))
        assert read_status(connection) == 100

        # A flex request waits for an upload that is slow but makes progress.
        waiting_request = executor.submit(send_request, "flex", 1 << 20)
        for offset in range(0, len(body), 10 << 10):
            connection.sendall(body[offset : offset + (10 << 10)])
            time.sleep(0.2)
        assert read_status(connection) == 200
        assert waiting_request.result() == (200, None)

        assert read_status(send_header(stack, node, node.api_key, 4 << 20)) == 100
        requests = [("default", 1 << 20), ("flex", 1 << 20), ("default", 0, True)]
        results = list(executor.map(lambda request: send_request(*request), requests))
        assert results == [(503, "busy"), (429, "flex_queue_full"), (200, None)]
