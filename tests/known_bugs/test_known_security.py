"""The known issues that concern keys and erasure."""

import time

from api.test_stated_limits import get_key_status, roll_back_revocation
from clock_support import restart_with_clock_offset
from directory_support import LocalDirectory, sign_in
from known_issues import check_known_issue, mark_known_issue
from local_cluster import wait_until
from operations.test_initial_key_marker import roll_back_revocation_of_initial_key
from records.test_majority import run_only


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


@mark_known_issue("only a running process measures a session's age without a wall clock")
def test_restart_does_not_extend_a_session_from_a_clock_that_was_ahead(start_cluster, tmp_path):
    cluster, offset_path, lifetime_s = start_cluster(node_count=2), tmp_path / "offset", 5
    node = cluster.nodes[0]
    with LocalDirectory(tmp_path) as directory:
        restart_with_clock_offset(cluster, offset_path, [node])
        # No node then looks at the sessions again before it stops.
        directory.configure_cluster(cluster, session_lifetime_s=lifetime_s, sync_interval_s=120)
        username = directory.create_account().username
        offset_path.write_text("+2h")

        def sign_in_ahead():
            session = sign_in(node, username)
            return session["expires_at"] > time.time() + 3600 and session

        session = wait_until(sign_in_ahead)
        run_only(cluster, [])
        offset_path.write_text("+0")
        time.sleep(lifetime_s)
        run_only(cluster, cluster.nodes)
        wait_until(node.is_ready)
        status = get_key_status(node, session)
    check_known_issue(status == 401, f"status {status}")
