"""A flex request waits at a node's quotas, where another request is refused as busy."""

import base64
import contextlib
import json
import mmap
import select
import time
from concurrent.futures import ThreadPoolExecutor
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, build_pdf, read_events
from document_support import scan_first_page
from documents.test_documents import build_scan

BODY_BYTE_COUNT = 4 << 20
UPLOAD_COUNT = 16  # Together they have one person's share of the quota for large bodies.
CONVERSION_COUNT = 3  # One person's share.


def test_flex_request_passes_the_quota_for_large_bodies(cluster):
    node = cluster.nodes[0]
    headers = {"Authorization": f"Bearer {node.api_key}", "Content-Length": BODY_BYTE_COUNT}
    with contextlib.ExitStack() as stack:
        for _ in range(UPLOAD_COUNT):
            connection = stack.enter_context(
                contextlib.closing(HTTPConnection(urlsplit(node.url).netloc, timeout=30))
            )
            connection.request("POST", CHAT_PATH, None, headers | {"Expect": "100-continue"})
            assert b" 100 " in connection.sock.recv(100)
        for tier, status in (("flex", 200), ("default", 503)):
            body = json.dumps(build_chat_body(service_tier=tier)).encode() + b" " * (129 << 10)
            node.request_json(CHAT_PATH, body, status)


def test_flex_request_waits_for_the_quota_of_log_probabilities(start_cluster):
    node = start_cluster(node_count=2, model=SLOW_MODEL).nodes[0]
    body = build_chat_body(token_count=16_000, stream=True, logprobs=True, top_logprobs=20)
    with ThreadPoolExecutor() as executor:
        with node.open_url(CHAT_PATH, body | {"n": 4}) as response:
            next(read_events(response))
            flex = executor.submit(node.open_url, CHAT_PATH, body | {"service_tier": "flex"})
            for _ in range(2):
                assert node.request_json(CHAT_PATH, body, 503)["error"]["code"] == "busy"
            assert not flex.done()
        with flex.result() as response:
            assert "error" not in next(read_events(response))


def test_flex_request_waits_for_the_quota_of_conversions(cluster):
    node = cluster.nodes[0]
    scan = build_scan(scan_first_page(build_pdf(["The fee is $7,250. " * 100])), 30)

    def build_file_body(file_bytes, tier):
        part = {"type": "file", "file": {"file_data": base64.b64encode(file_bytes).decode()}}
        return build_chat_body([part], 1, service_tier=tier)

    with ThreadPoolExecutor() as executor:
        with contextlib.ExitStack() as stack:
            for _ in range(CONVERSION_COUNT):
                stream = stack.enter_context(node.open_url("/v1/documents?stream=true", scan))
                next(read_events(stream))
            flex = executor.submit(node.request_json, CHAT_PATH, build_file_body(b"Fee", "flex"))
            for _ in range(2):
                node.request_json(CHAT_PATH, build_file_body(b"Fee", "default"), 503)
            assert not flex.done()
        assert flex.result()["service_tier"] == "flex"


def read_resident_bytes(node):
    return int(Path(f"/proc/{node.pid}/statm").read_text().split()[1]) * mmap.PAGESIZE


def test_waiting_flex_request_holds_its_file_once(start_cluster):
    node = start_cluster(node_count=2).nodes[0]
    scan = build_scan(scan_first_page(build_pdf(["The fee is $7,250. " * 100])), 30)
    part = {"type": "file", "file": {"file_data": "QUFB" * 1_000_000}}
    body = json.dumps(build_chat_body([part], 1, service_tier="flex"))
    with contextlib.ExitStack() as stack:
        for _ in range(CONVERSION_COUNT):
            next(read_events(stack.enter_context(node.open_url("/v1/documents?stream=true", scan))))

        def send_request():
            connection = stack.enter_context(
                contextlib.closing(HTTPConnection(urlsplit(node.url).netloc, timeout=30))
            )
            connection.request("POST", CHAT_PATH, body, {"Authorization": f"Bearer {node.api_key}"})
            time.sleep(0.1)  # Concurrent parses would raise the allocator's peak.
            return connection

        start_bytes = read_resident_bytes(node)
        connections = [send_request() for _ in range(UPLOAD_COUNT)]
        assert read_resident_bytes(node) - start_bytes < 2.3 * UPLOAD_COUNT * len(body)
        # One is refused. A busy node need not admit them in the order of their arrival.
        connections.append(send_request())
        sockets = [connection.sock for connection in connections]
        ready_sockets, _, _ = select.select(sockets, [], [], 60)
        [response] = [item.getresponse() for item in connections if item.sock in ready_sockets]
        assert response.status == 429
        assert json.load(response)["error"]["code"] == "flex_queue_full"
