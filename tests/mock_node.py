"""Scripted mock nodes on loopback, for the tests of the failover clients."""

import contextlib
import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

TEXTS = ["Min", "", "ne歪", "sota"]
DONE = b'data: {"id":"resp_1","choices":[],"usage":{"completion_tokens":4}}\n\ndata: [DONE]\n\n'
COMMENT = b": keep-alive\n"


def format_tokens(begin, end):
    events = ""
    for index in range(begin, end):
        choice = {
            "delta": {"content": TEXTS[index]},
            "finish_reason": "stop" if index == len(TEXTS) - 1 else None,
        }
        fields = {"plan_id": "p", "index": index, "token_id": 100 + index, "logits_hash": "00"}
        chunk = {"id": "resp_1", "choices": [choice], "seqsplit": fields}
        events += f"id: resp_1:{index}\ndata: {json.dumps(chunk, ensure_ascii=False)}\n\n"
    return events.encode()


def format_error(code):
    return json.dumps({"error": {"code": code, "message": "text"}}).encode()


class MockHandler(BaseHTTPRequestHandler):
    """Runs the server's next script. Its steps are a status, bytes, a delay or "freeze"."""

    def do_GET(self):
        server = self.server
        if self.path == "/health":
            server.probe_count += 1
            delay_s = server.first_probe_delay_s * (server.probe_count == 1)
            steps = ["freeze"] if server.is_frozen else [delay_s, server.health_status]
        elif self.command == "OPTIONS":
            steps = [204]
        elif self.path in server.files:
            steps = [200, server.files[self.path]]
        else:
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            server.requests.append((self.command, self.path, self.headers, body))
            steps = server.scripts.pop(0)
            if callable(steps):
                steps = steps(body)
        for step in steps:
            if step == "freeze":
                server.is_frozen = True
                server.is_stopped.wait()
            elif isinstance(step, int):
                self.send_response(step)
                self.send_header("Retry-After", "1")
                self.send_header("Access-Control-Allow-Origin", "*")
                self.send_header("Access-Control-Allow-Headers", "Authorization, Idempotency-Key")
                is_script = self.path.endswith(".js")
                self.send_header("Content-Type", "text/javascript" if is_script else "text/html")
                self.end_headers()
            elif isinstance(step, float):
                time.sleep(step)
            else:
                self.wfile.write(step)

    do_POST = do_DELETE = do_OPTIONS = do_GET

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def run_mock_nodes():
    """Yields a function that starts a node with one script for each request.

    A script can be a function that returns the steps for the request's body.
    """
    servers = []

    def start_server(*scripts, tls_context=None):
        server = ThreadingHTTPServer(("127.0.0.1", 0), MockHandler)
        server.scripts, server.requests, server.files = list(scripts), [], {}
        server.probe_count, server.first_probe_delay_s, server.health_status = 0, 0.0, 200
        server.is_frozen, server.is_stopped = False, threading.Event()
        server.url = f"http{'s' if tls_context else ''}://127.0.0.1:{server.server_port}"
        if tls_context:
            server.socket = tls_context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        servers.append(server)
        return server

    yield start_server
    for server in servers:
        server.is_stopped.set()
        server.shutdown()
        server.server_close()
