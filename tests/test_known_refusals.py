"""The known issues in README.md that concern refusals."""

import contextlib
import json
from http.client import HTTPConnection
from urllib.parse import urlsplit

from api_support import CHAT_PATH, build_chat_body
from known_issues import check_known_issue, mark_known_issue

BODY_BYTE_COUNT = 4 << 20
UPLOAD_COUNT = 16  # Together they have one person's share of the quota for large bodies.


@mark_known_issue("the quota for large bodies applies before the tier is known")
def test_large_flex_request_is_never_refused_as_busy(start_cluster):
    node = start_cluster(node_count=2).nodes[0]
    headers = {"Authorization": f"Bearer {node.api_key}", "Content-Length": BODY_BYTE_COUNT}
    with contextlib.ExitStack() as stack:
        for _ in range(UPLOAD_COUNT):
            connection = stack.enter_context(
                contextlib.closing(HTTPConnection(urlsplit(node.url).netloc, timeout=30))
            )
            connection.request("POST", CHAT_PATH, None, headers | {"Expect": "100-continue"})
            assert b" 100 " in connection.sock.recv(100)
        body = json.dumps(build_chat_body(service_tier="flex")).encode() + b" " * (129 << 10)
        with node.open_url(CHAT_PATH, body) as response:
            assert response.status in (200, 503)
            check_known_issue(response.status == 200, response.read())
