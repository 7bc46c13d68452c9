"""People, their keys and roles: rotation, purges, groups, and the checks when a change applies."""

import http.client
import json
import re
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body, create_key
from local_cluster import LocalCluster, wait_until
from store_support import has_stored_bytes, wait_for_record_key

KEYS_PATH = "/v1/admin/keys"
LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:3000]


def complete_chat(cluster, api_key, content="Hi"):
    return cluster.nodes[1].request_json(CHAT_PATH, build_chat_body(content), api_key=api_key)


def get_cached_count(reply):
    return reply["usage"]["prompt_tokens_details"]["cached_tokens"]


def test_rotated_key_keeps_the_records_even_after_a_revocation(cluster):
    node = cluster.nodes[2]
    first_key = create_key(cluster, "Ana")
    response_id = complete_chat(cluster, first_key["api_key"])["id"]
    second_key = cluster.run_command("keys", "rotate", first_key["id"]).stdout.strip()
    node.request_json("/v1/me", api_key=first_key["api_key"], expected_status=401)
    second_id = node.request_json("/v1/me", api_key=second_key)["id"]
    node.request_json(f"{KEYS_PATH}/{first_key['id']}", method="DELETE", expected_status=404)
    cluster.run_command("keys", "revoke", second_id)
    people = cluster.run_command("people", "list").stdout
    assert re.search(f'{first_key["id"]} +revoked +"Ana"', people) and second_id not in people

    third_key = cluster.run_command(
        "keys", "rotate", second_id, "--group", "tax", "--hand-over-records"
    ).stdout.strip()
    person = node.request_json("/v1/me", api_key=third_key)
    assert (person["person_id"], person["group"]) == (first_key["id"], "tax")
    records = node.request_json("/v1/records", api_key=third_key)["data"]
    assert [record["id"] for record in records] == [response_id]
    namesake_key = create_key(cluster, "Ana")["api_key"]
    assert node.request_json("/v1/records", api_key=namesake_key)["data"] == []
    node.request_json(f"/v1/records/{response_id}", method="DELETE", api_key=third_key)


def test_purge_erases_a_persons_records_on_every_node(start_cluster):
    cluster = start_cluster()
    key = create_key(cluster, "Ana")
    kept_id = complete_chat(cluster, cluster.api_key)["id"]
    purged_id = complete_chat(cluster, key["api_key"], "PURGED-TEXT " + LEASE)["id"]
    record_keys = {node.id: wait_for_record_key(node, purged_id) for node in cluster.nodes}

    def has_text(node):
        return has_stored_bytes(node, record_keys[node.id], b"PURGED-TEXT")

    def count_records(node):
        return node.request_json("/v1/cluster")["storage"]["record_count"]

    wait_until(lambda: all(count_records(node) == 2 for node in cluster.nodes))
    cluster.nodes[2].stop()
    cluster.run_command("people", "purge", key["id"])
    cluster.start_node(cluster.nodes[2])
    for node in cluster.nodes:
        node.request_json("/v1/records", api_key=key["api_key"], expected_status=401)
        node.request_json(f"/v1/records/{kept_id}")
        wait_until(lambda node=node: count_records(node) == 1 and not has_text(node))
        wait_until(lambda node=node: node.request_json("/v1/cluster")["cache_bytes"] == 0)
    assert key["id"] not in cluster.run_command("people", "list").stdout
    cluster.nodes[0].request_json(f"{KEYS_PATH}/{key['id']}/rotate", {}, 404)


def test_last_admin_can_be_rotated_but_not_purged(start_cluster):
    node = start_cluster(node_count=2).nodes[0]
    key_id = node.request_json("/v1/me")["id"]
    refusal = node.request_json(f"/v1/admin/people/{key_id}", method="DELETE", expected_status=400)
    assert refusal["error"]["code"] == "last_admin_key"
    new_key = node.request_json(f"{KEYS_PATH}/{key_id}/rotate", method="POST")["api_key"]
    node.request_json(KEYS_PATH, expected_status=401)
    assert len(node.request_json(KEYS_PATH, api_key=new_key)["data"]) == 1


def test_up_restarts_after_the_first_admin_key_is_rotated(tmp_path):
    with LocalCluster(tmp_path / "cluster", node_count=2) as cluster:
        [key] = cluster.nodes[0].request_json("/v1/admin/keys")["data"]
        rotated = cluster.nodes[0].request_json(f"/v1/admin/keys/{key['id']}/rotate", {})
    with LocalCluster(tmp_path / "cluster", node_count=2) as cluster:
        assert "admin.key is revoked" in cluster.log_path.read_text()
        cluster.nodes[1].request_json("/v1/me", api_key=rotated["api_key"])


def test_two_admins_cannot_revoke_each_other(cluster):
    def revoke_key(node, own_key, other_key):
        path = f"{KEYS_PATH}/{other_key['id']}"
        with node.open_url(path, method="DELETE", api_key=own_key["api_key"]) as response:
            return response.status

    for _ in range(10):
        body = {"name": "Admin", "admin": True}
        keys = [cluster.nodes[0].request_json(KEYS_PATH, body) for _ in range(2)]
        with ThreadPoolExecutor() as pool:
            assert sorted(pool.map(revoke_key, cluster.nodes, keys, keys[::-1])) == [200, 401]


def test_group_shares_cached_context_but_no_record(start_cluster):
    cluster = start_cluster()
    ana, bo, cy = (
        cluster.run_command("keys", "create", name, "--group", group).stdout.strip()
        for name, group in [("Ana", "leases"), ("Bo", "leases"), ("Cy", "tax")]
    )
    assert '"Bo" in group "leases"' in cluster.run_command("keys", "list").stdout
    path = "/v1/records/" + complete_chat(cluster, ana, LEASE + " Rent?")["id"]
    assert get_cached_count(complete_chat(cluster, bo, LEASE + " Term?")) > 2000
    cluster.nodes[0].request_json(path, api_key=bo, expected_status=404)
    cluster.nodes[0].request_json(path, method="DELETE", api_key=ana)
    for node in cluster.nodes:
        wait_until(lambda node=node: node.request_json("/v1/cluster")["cache_bytes"] == 0)

    body = {"messages": [{"role": "user", "content": LEASE}]}
    cluster.nodes[1].request_json("/v1/prefill", body, api_key=ana)
    assert get_cached_count(complete_chat(cluster, cy, LEASE + " Term?")) == 0
    assert get_cached_count(complete_chat(cluster, cluster.api_key, LEASE + " Term?")) == 0
    assert get_cached_count(complete_chat(cluster, bo, LEASE + " Deposit?")) > 2000


@pytest.mark.parametrize(
    ("path", "body"),
    [
        (KEYS_PATH, {"name": "Late", "admin": True}),
        ("/v1/admin/settings", {"accuracy_floor": 0}),
        (CHAT_PATH, build_chat_body(token_count=1)),
    ],
)
def test_key_that_is_revoked_before_its_body_arrives_is_refused(cluster, path, body):
    node = cluster.nodes[1]
    key = node.request_json(KEYS_PATH, {"name": "Slow", "admin": True})
    payload = json.dumps(body).encode()
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=30)
    headers = {"Authorization": f"Bearer {key['api_key']}", "Expect": "100-continue"}
    connection.request("POST", path, headers={**headers, "Content-Length": len(payload)})
    assert connection.sock.recv(100).startswith(b"HTTP/1.1 100")  # The key was accepted.
    cluster.nodes[0].request_json(f"{KEYS_PATH}/{key['id']}", method="DELETE")
    connection.send(payload)
    assert connection.getresponse().status == 401
    connection.close()
    assert "Late" not in cluster.run_command("keys", "list").stdout


def test_metrics_need_their_role_and_a_majority(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[2]
    user_key = create_key(cluster, "Ana")["api_key"]
    metrics_key = cluster.run_command("keys", "create", "Prometheus", "--metrics").stdout.strip()
    node.request_json(CHAT_PATH, build_chat_body(), 403, api_key=metrics_key)
    node.request_json(KEYS_PATH, expected_status=403, api_key=metrics_key)
    keys = [cluster.api_key, metrics_key, user_key, "sk-unknown"]
    assert [node.open_url("/metrics", api_key=key).status for key in keys] == [200, 200, 403, 401]
    for other_node in cluster.nodes[:2]:
        other_node.stop()
    node.request_json("/metrics", expected_status=503, api_key=metrics_key)


def test_unknown_deleted_and_foreign_records_give_the_same_reply(cluster):
    node = cluster.nodes[0]
    foreign_id = complete_chat(cluster, create_key(cluster, "Ana")["api_key"])["id"]
    deleted_id = complete_chat(cluster, cluster.api_key)["id"]
    node.request_json(f"/v1/records/{deleted_id}", method="DELETE")
    replies = set()
    for path, operations in node.request_json("/openapi.json")["paths"].items():
        if not re.match("/v1/(records|responses|streams|chat/completions)/{id}", path):
            continue
        for method in operations:
            for response_id in (foreign_id, deleted_id, "resp_" + 32 * "0"):
                target = path.format(id=response_id)
                reply = node.request_json(target, method=method.upper(), expected_status=404)
                replies.add(json.dumps(reply).replace(response_id, "ID"))
    assert len(replies) == 1, replies


def test_list_pages_through_only_the_persons_records(cluster):
    node, api_key = cluster.nodes[0], create_key(cluster, "Ana")["api_key"]
    ids = [complete_chat(cluster, api_key)["id"] for _ in range(5)][::-1]
    for index, response_id in enumerate(ids):
        page = node.request_json(f"/v1/records?limit=2&after={response_id}", api_key=api_key)
        assert [record["id"] for record in page["data"]] == ids[index + 1 : index + 3]
        assert page["has_more"] == (index + 3 < len(ids))
    for cursor in (complete_chat(cluster, cluster.api_key)["id"], "unknown", "%ff"):
        node.request_json(f"/v1/records?after={cursor}", api_key=api_key, expected_status=400)
