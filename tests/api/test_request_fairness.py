"""One person's large or stalled requests leave the node's shared resources to the others."""

import contextlib
import socket
from urllib.parse import urlsplit

from api_support import CHAT_PATH, create_key


def test_body_with_too_many_values_is_refused(cluster):
    body = b'{"messages": [' + b"{}," * 1_000_000 + b"{}]}"
    assert cluster.nodes[0].request_json(CHAT_PATH, body, 400)["error"]["code"] == "json_too_large"


def test_stalled_uploads_use_only_their_owners_share(cluster):
    node = cluster.nodes[0]
    url = urlsplit(node.url)
    header = (
        "POST /v1/documents HTTP/1.1\r\nHost: test\r\nExpect: 100-continue\r\n"
        f"Authorization: Bearer {create_key(cluster, 'stalled')['api_key']}\r\n"
        f"Content-Length: {32 << 20}\r\n\r\n"
    )
    with contextlib.ExitStack() as stack:
        connections = [
            stack.enter_context(socket.create_connection((url.hostname, url.port), timeout=30))
            for _ in range(10)
        ]
        for connection in connections:
            connection.sendall(header.encode())
        statuses = [int(connection.recv(12, socket.MSG_WAITALL)[9:]) for connection in connections]
        assert sorted(statuses) == [100] * 2 + [503] * 8
        assert node.request_json("/v1/documents", b"Clause. " * 30_000)["token_count"] > 0
