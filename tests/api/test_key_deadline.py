"""A key's deadline for whole-document requests, for clients that cannot send `deadline_ms`."""

from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body, create_key
from local_cluster import wait_until

LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()


def test_key_deadline_admits_a_whole_document_and_counts_it_as_late(start_cluster):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    key = create_key(cluster, "Mail merge")
    cluster.run_command("settings", "deadline_ms=1")

    def request_answer(expected_status, content=f"{LEASE[:3000]}\n\nSummarize it.", **fields):
        body = build_chat_body(content, 2, **fields)
        node.request_json(CHAT_PATH, body, api_key=key["api_key"], expected_status=expected_status)

    request_answer(422)
    cluster.run_command("keys", "update", key["id"], "--whole-document-deadline-ms", 120_000)
    assert "120000 ms" in cluster.run_command("keys", "list").stdout
    key = node.request_json(f"/v1/admin/keys/{key['id']}/rotate", {})
    request_answer(422, deadline_ms=1)
    request_answer(422, LEASE[:900])
    request_answer(200)
    wait_until(lambda: node.request_json("/v1/cluster")["totals"]["late_count"] == 1)
    assert node.request_json("/v1/cluster")["totals"]["on_time_count"] == 0

    path = f"/v1/admin/keys/{key['id']}"
    body = {"whole_document_deadline_ms": 0}
    node.request_json(path, body, api_key=key["api_key"], expected_status=403)
    node.request_json(path, {"whole_document_deadline_ms": -1}, expected_status=400)
    node.request_json("/v1/admin/keys/key_0", body, expected_status=404)
    node.request_json(path, body)
    request_answer(422, f"{LEASE[3000:6000]}\n\nSummarize it.")
