"""The known issues in README.md that concern keys and erasure."""

from api.test_stated_limits import get_key_status, roll_back_revocation
from api_support import create_key, read_prompt
from known_issues import check_known_issue, mark_known_issue
from local_cluster import wait_until

KEYS_PATH = "/v1/admin/keys"


@mark_known_issue("the admin receives the rotated key, which opens the person's records")
def test_admin_cannot_read_records_by_rotating_their_key(cluster):
    node = cluster.nodes[0]
    key = create_key(cluster, "Ana")
    reply = node.request_json(
        "/v1/responses", {"input": "Hi", "max_output_tokens": 16}, api_key=key["api_key"]
    )
    path = f"/v1/records/{reply['id']}"
    node.request_json(path, expected_status=404)
    new_key = node.request_json(f"{KEYS_PATH}/{key['id']}/rotate", {})
    status = node.open_url(path, api_key=new_key["api_key"]).status
    check_known_issue(status == 404, f"status {status}")


@mark_known_issue("each turn's record holds the whole conversation so far")
def test_deleted_turn_is_erased_from_later_turns(cluster):
    node = cluster.nodes[0]
    body = {"input": "The code is 4711.", "max_output_tokens": 16}
    first_id = node.request_json("/v1/responses", body)["id"]
    body |= {"input": "And then?", "previous_response_id": first_id}
    second_id = node.request_json("/v1/responses", body)["id"]
    node.request_json(f"/v1/records/{first_id}", method="DELETE")
    is_deleted = node.open_url(f"/v1/records/{second_id}").status == 404
    check_known_issue(is_deleted or "4711" not in read_prompt(cluster, second_id), "it is readable")


@mark_known_issue("no running node has a trace of the revocation")
def test_revocation_survives_an_unannounced_disk_snapshot(start_cluster, tmp_path):
    cluster = start_cluster()
    key = roll_back_revocation(cluster, tmp_path)
    wait_until(cluster.nodes[0].is_ready)
    status = get_key_status(cluster.nodes[0], key)
    check_known_issue(status == 401, f"status {status}")
