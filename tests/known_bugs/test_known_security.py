"""The README's known issues that concern keys and erasure."""

from api.test_stated_limits import get_key_status, roll_back_revocation
from known_issues import check_known_issue, mark_known_issue
from local_cluster import wait_until


@mark_known_issue("no running node has a trace of the revocation")
def test_revocation_survives_an_unannounced_disk_snapshot(start_cluster, tmp_path):
    cluster = start_cluster()
    key = roll_back_revocation(cluster, tmp_path)
    wait_until(cluster.nodes[0].is_ready)
    status = get_key_status(cluster.nodes[0], key)
    check_known_issue(status == 401, f"status {status}")
