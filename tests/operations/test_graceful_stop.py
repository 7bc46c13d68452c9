"""SIGTERM while a request with several choices, or a long reply, is open."""

import json
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, read_events
from local_cluster import wait_until

# Its prefill outlasts the delivery of a signal.
PROMPT = "The fee is due in May. " * 100


def count_answer_tokens(node, path, body):
    with node.open_url(path, body, timeout_s=120) as response:
        if body["stream"]:
            events = list(read_events(response))
            assert [event for event in events if "error" in event] == []
            return len(events)
        reply = json.load(response)
        assert response.status == 200, reply
        return reply["usage"]["completion_tokens"]


def test_later_choices_start_on_a_draining_gateway(start_cluster):
    gateway = start_cluster(model=SLOW_MODEL).nodes[2]
    limits = {"min_tokens": 4, "max_tokens": 4}
    requests = [
        (CHAT_PATH, build_chat_body(PROMPT, 4, n=2, stream=True)),
        ("/v1/completions", {"prompt": [PROMPT, "Hi"], "stream": False, **limits}),
    ]

    def count_planned_requests():
        return sum(bool(row["tasks"]) for row in gateway.request_json("/v1/cluster")["requests"])

    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(count_answer_tokens, gateway, *request) for request in requests]
        wait_until(lambda: count_planned_requests() >= len(requests))
        gateway.stop(signal.SIGTERM)
        assert [future.result() for future in futures] == [8, 8]


def test_drain_waits_for_a_client_that_reads_its_reply_slowly(start_cluster):
    node = start_cluster().nodes[2]
    # The reply exceeds the sockets' buffers, and is short enough to have a Content-Length.
    body = json.dumps(build_chat_body(token_count=380, n=16, logprobs=True, top_logprobs=20))
    address = urlsplit(node.url)
    with socket.create_connection((address.hostname, address.port), timeout=120) as connection:
        header = f"POST {CHAT_PATH} HTTP/1.0\r\nAuthorization: Bearer {node.api_key}\r\n"
        connection.sendall(f"{header}Content-Length: {len(body)}\r\n\r\n{body}".encode())
        reader = connection.makefile("rb")
        assert b" 200 " in reader.readline()
        node.send_signal(signal.SIGTERM)
        time.sleep(2)
        reply = json.loads(reader.read().split(b"\r\n\r\n", 1)[1])
    assert reply["usage"]["completion_tokens"] == 16 * 380
