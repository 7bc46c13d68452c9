"""The README's known issues that concern keys and erasure."""

from api.test_stated_limits import get_key_status, roll_back_revocation
from directory_support import LocalDirectory, sign_in
from known_issues import check_known_issue, mark_known_issue
from local_cluster import wait_until


@mark_known_issue("no running node has a trace of the revocation")
def test_revocation_survives_an_unannounced_disk_snapshot(start_cluster, tmp_path):
    cluster = start_cluster()
    key = roll_back_revocation(cluster, tmp_path)
    wait_until(cluster.nodes[0].is_ready)
    status = get_key_status(cluster.nodes[0], key)
    check_known_issue(status == 401, f"status {status}")


@mark_known_issue("the backup lacks the revocation, and no command lists program keys")
def test_revoked_program_key_stays_revoked_after_a_restore(start_cluster, tmp_path):
    with LocalDirectory(tmp_path) as directory:
        old = start_cluster(node_count=2)
        directory.configure_cluster(old)
        node = old.nodes[0]
        token = sign_in(node, directory.create_account().username)["api_key"]
        key = node.request_json("/v1/me/keys", {"name": "Mail"}, api_key=token)
        old.run_command("backup", "--output", tmp_path / "archive")
        node.request_json(f"/v1/me/keys/{key['id']}", method="DELETE", api_key=token)
        new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
        directory.configure_cluster(new)
        new.run_command("keys", "confirm", "--all")
        with new.nodes[0].open_url("/v1/me", api_key=key["api_key"]) as response:
            check_known_issue(response.status == 401, f"status {response.status}")
