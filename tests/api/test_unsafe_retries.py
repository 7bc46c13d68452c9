"""A reply to a request that can still run tells clients not to repeat it."""

import json
import os
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, HTTPServer

import pytest
from local_cluster import BINARY_PATH, LocalNode
from seqsplit_client import ApiError, Client
from testbed import Testbed


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_background_request_that_runs_after_a_503_forbids_a_retry():
    options = {"model": "random:tiny", "node_count": 3, "thread_count": 1, "pins_cpus": False}
    options |= {"profile_name": "wired", "binary_directory": BINARY_PATH.parent}
    with Testbed.start(f"test-{uuid.uuid4().hex}", **options) as testbed, testbed.enter_host():
        cluster = testbed.describe_cluster()
        *peers, gateway = [
            LocalNode(**node, api_key=cluster["api_key"]) for node in cluster["nodes"]
        ]
        testbed.set_link(gateway.id, delay_ms=40)

        def post_request(index):
            body = {"input": "Hi", "background": True, "max_output_tokens": 1}
            body["metadata"] = {"index": str(index)}
            with gateway.open_url("/v1/responses", body) as response:
                return json.load(response).get("error"), response.headers["x-should-retry"]

        with ThreadPoolExecutor(101) as pool:
            futures = []
            for index in range(100):
                futures.append(pool.submit(post_request, index))
                if index == 60:
                    pool.submit(testbed.partition_network, [gateway.id], [n.id for n in peers])
                time.sleep(0.02)
        for item in peers[0].request_json("/v1/records?limit=100")["data"]:
            error, should_retry = futures[int(item["metadata"]["index"])].result()
            if error and peers[0].request_json(f"/v1/records/{item['id']}")["tokens"]:
                assert error["code"] == "unavailable", error
                assert f"{item['id']} can still run" in error["message"]
                assert should_retry == "false"


def test_reply_that_forbids_a_retry_is_not_repeated():
    paths = []

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self):
            paths.append(self.path)
            self.send_response(503)
            self.send_header("x-should-retry", "false")
            self.end_headers()
            self.wfile.write(b'{"error": {"code": "unavailable", "message": "can still run"}}')

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        client = Client(f"http://127.0.0.1:{server.server_port}", "key", failover_timeout_s=1)
        with pytest.raises(ApiError, match="can still run"):
            client.request_json("POST", "/v1/responses")
        server.shutdown()
    assert paths == ["/v1/responses"]
