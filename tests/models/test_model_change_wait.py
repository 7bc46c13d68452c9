"""The nodes that `seqsplit set-model` waits for, against a mock of their HTTP API."""

import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from local_cluster import run_seqsplit

MODEL_NAME = "random:tiny"


class MockNodeHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        body = json.dumps(self.server.status).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def do_POST(self):
        request = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        if not request["dry_run"]:
            self.server.status["nodes"].append(self.server.joining_node)
        self.do_GET()


def start_mock_node(node_id, model_change):
    server = ThreadingHTTPServer(("127.0.0.1", 0), MockNodeHandler)
    url = f"http://127.0.0.1:{server.server_port}"
    server.node = {"id": node_id, "url": url, "is_reachable": True}
    server.status = {
        "self": node_id,
        "nodes": [server.node],
        "model_dry_run": {"model": MODEL_NAME, "state": "completed", "current": {}, "new": {}},
        "model_change": {"model": MODEL_NAME, **model_change},
    }
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def test_failure_of_a_node_that_joins_during_the_change_is_reported(tmp_path):
    source = start_mock_node("source", {"state": "completed"})
    laptop = start_mock_node("laptop", {"state": "failed", "error": "the disk is full"})
    source.joining_node = laptop.node
    cluster_file = tmp_path / "cluster.json"
    cluster_file.write_text(json.dumps({"api_key": "key", "nodes": [source.node]}))
    try:
        result = run_seqsplit("set-model", MODEL_NAME, "--cluster", cluster_file, check=False)
    finally:
        for server in (source, laptop):
            server.shutdown()
            server.server_close()
    assert result.returncode == 1
    assert "laptop keeps its model: the disk is full" in result.stderr
