"""Starts requests that a test abandons during their prefill."""

import contextlib
import http.client
import json

from local_cluster import wait_until


@contextlib.contextmanager
def send_unread_request(node, path, body):
    """Closes the request's connection at the end of the block."""
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
    with contextlib.closing(connection):
        headers = {"Authorization": f"Bearer {node.api_key}"}
        connection.request("POST", path, json.dumps(body), headers)
        yield


def list_requests(node):
    return node.request_json("/v1/cluster")["requests"]


def wait_for_started_prefill(node):
    """Returns once an active request without a first token has completed a layer."""
    wait_until(
        lambda: any(
            task["completed_layer_count"] > 0
            for request in list_requests(node)
            if request["is_active"] and not request["first_token_ms"]
            for task in request["tasks"]
        ),
        120,
    )
