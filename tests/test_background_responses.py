"""A background response runs to its end although nobody reads it."""

import time

from api_support import SLOW_MODEL, create_key
from local_cluster import wait_until

BODY = {"input": "Hi", "background": True, "temperature": 1, "seed": 1}
BODY |= {"min_tokens": 30000, "max_output_tokens": 30000}


def count_sessions(node):
    """Unlike a read of the response, this does not continue it."""
    members = node.get_members().values()
    return sum(member["generating_session_count"] for member in members if member["is_reachable"])


def test_response_continues_after_all_nodes_restart_until_it_is_cancelled(start_cluster):
    cluster = start_cluster()
    response_id = cluster.nodes[2].request_json("/v1/responses", BODY)["id"]
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes[:2]:
        cluster.start_node(node, wait_until_ready=False)
    node = cluster.nodes[0]
    wait_until(lambda: count_sessions(node) > 0, 60)
    node.request_json(f"/v1/responses/{response_id}/cancel", {})
    wait_until(lambda: count_sessions(node) == 0)


def test_response_stops_from_a_revocation_until_a_rotation(start_cluster):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    node, key = cluster.nodes[0], create_key(cluster, "Ada")
    node.request_json("/v1/responses", BODY, api_key=key["api_key"])
    wait_until(lambda: count_sessions(node) > 0)
    node.request_json(f"/v1/admin/keys/{key['id']}", method="DELETE")
    wait_until(lambda: count_sessions(node) == 0, 3)
    end_time = time.monotonic() + 7  # A replica polls a stalled response within 6 s.
    while time.monotonic() < end_time:
        assert count_sessions(node) == 0
        time.sleep(0.1)
    node.request_json(f"/v1/admin/keys/{key['id']}/rotate", {})
    wait_until(lambda: count_sessions(node) > 0)
