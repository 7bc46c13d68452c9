"""The README's known issues that concern keys and erasure."""

from api.test_stated_limits import get_key_status, roll_back_revocation
from known_issues import check_known_issue, mark_known_issue, poll_until
from local_cluster import wait_until
from operations.test_copied_stores import save_copy, switch_to_copy
from records.test_majority import run_only


@mark_known_issue("no running node has a trace of the revocation")
def test_revocation_survives_an_unannounced_disk_snapshot(start_cluster, tmp_path):
    cluster = start_cluster()
    key = roll_back_revocation(cluster, tmp_path)
    wait_until(cluster.nodes[0].is_ready)
    status = get_key_status(cluster.nodes[0], key)
    check_known_issue(status == 401, f"status {status}")


@mark_known_issue("copies of all nodes resemble a move, which keeps the initial key enabled")
def test_revocation_of_the_initial_key_survives_copies_of_all_nodes(start_cluster):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[0]
    [initial_key] = node.request_json("/v1/admin/keys")["data"]
    admin_key = node.request_json("/v1/admin/keys", {"name": "Ana", "admin": True})["api_key"]

    def restart_all_nodes(change_directory):
        run_only(cluster, [])
        for member in cluster.nodes:
            change_directory(member)
        run_only(cluster, cluster.nodes)
        wait_until(lambda: all(member.is_ready() for member in cluster.nodes), 120)

    restart_all_nodes(save_copy)
    path = f"/v1/admin/keys/{initial_key['id']}"
    wait_until(lambda: node.open_url(path, method="DELETE", api_key=admin_key).status != 503)
    assert get_key_status(node, {"api_key": cluster.api_key}) != 200
    restart_all_nodes(switch_to_copy)
    is_accepted = poll_until(lambda: get_key_status(node, {"api_key": cluster.api_key}) == 200, 60)
    check_known_issue(not is_accepted, "the revoked initial key is accepted")
