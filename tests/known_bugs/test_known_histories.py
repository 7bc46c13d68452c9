"""The known issues that concern two histories of one cluster."""

import signal

from api.test_stated_limits import get_key_status
from known_issues import check_known_issue, mark_known_issue
from local_cluster import wait_until
from records.test_majority import create_key, run_only


@mark_known_issue("a restored cluster never dials the nodes that it has replaced")
def test_replaced_majority_that_reaches_no_successor_accepts_no_revoked_key(start_cluster):
    old = start_cluster()
    *lost_nodes, survivor = old.nodes
    key = create_key(survivor)
    survivor.stop(signal.SIGTERM)
    run_only(old, [])
    new = start_cluster("--restore", survivor.data_dir, name="new", node_count=2)
    new.run_command("keys", "revoke", key["id"])
    for node in lost_nodes:
        old.start_node(node, wait_until_ready=False)
    wait_until(lost_nodes[0].is_ready)
    status = get_key_status(lost_nodes[0], key)
    check_known_issue(status != 200, f"status {status}")
