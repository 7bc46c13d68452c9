"""The README's known issues that concern keys and erasure."""

from api.test_stated_limits import get_key_status, roll_back_revocation
from known_issues import check_known_issue, mark_known_issue
from local_cluster import wait_until
from operations.test_initial_key_marker import roll_back_revocation_of_initial_key


@mark_known_issue("no running node has a trace of the revocation")
def test_revocation_survives_an_unannounced_disk_snapshot(start_cluster, tmp_path):
    cluster = start_cluster()
    key = roll_back_revocation(cluster, tmp_path)
    wait_until(cluster.nodes[0].is_ready)
    status = get_key_status(cluster.nodes[0], key)
    check_known_issue(status == 401, f"status {status}")


@mark_known_issue("the copy has the key's file without its marker, and so resembles a move")
def test_revocation_of_a_key_in_the_data_directory_survives_copies_of_all_nodes(start_cluster):
    cluster = start_cluster(node_count=2)
    status = roll_back_revocation_of_initial_key(cluster, is_key_in_data_directory=True)
    check_known_issue(status == 401, f"status {status}")
