"""A storage node that survives a restore brings removals back, and no record is lost."""

import json
import shutil

from local_cluster import run_seqsplit, wait_until
from operations.test_peer_trust import join_node, read_secret, remove_node
from records.test_majority import get_storage_status, run_only, wait_for_refusal


def create_response(node):
    """Returns the response's ID, or None if `node` refuses the request."""
    with node.open_url("/v1/responses", {"input": "Hi", "max_output_tokens": 16}) as reply:
        return json.load(reply).get("id")


def read_record_status(node, response_id):
    """Returns the HTTP status, or None if it is 503."""
    with node.open_url(f"/v1/records/{response_id}") as reply:
        return None if reply.status == 503 else reply.status


def test_record_from_after_a_restore_survives_the_return_of_a_later_member(start_cluster, tmp_path):
    cluster = start_cluster()
    founder, *removed_nodes = restored_nodes = list(cluster.nodes)
    old_secret = read_secret(cluster, founder)
    run_only(cluster, [])
    for node in restored_nodes:
        shutil.copytree(node.data_dir, tmp_path / node.id)
    run_only(cluster, restored_nodes)
    wait_until(lambda: all(node.is_ready() for node in restored_nodes))
    survivor = join_node(cluster, "survivor", founder)
    for node in removed_nodes:
        remove_node(cluster, founder, node)
    survivor.stop()

    run_only(cluster, [])
    for node in restored_nodes:
        shutil.copytree(tmp_path / node.id, node.data_dir, dirs_exist_ok=True)
        run_seqsplit("restore", "--data-dir", node.data_dir)
    run_only(cluster, restored_nodes)
    wait_until(lambda: all(node.is_ready() for node in restored_nodes))
    run_only(cluster, removed_nodes)
    response_id = wait_until(lambda: create_response(removed_nodes[0]))
    run_only(cluster, [founder, survivor])
    wait_until(founder.is_ready)
    founder.request_json(f"/v1/records/{response_id}", expected_status=503)
    result = cluster.run_command("doctor", check=False)
    assert result.returncode == 1 and "removed nodes node1, node2" in result.stdout

    run_only(cluster, [*restored_nodes, survivor])
    assert wait_until(lambda: read_record_status(founder, response_id)) == 200
    wait_until(lambda: not get_storage_status(founder)["pending_handovers"])
    assert sorted(founder.get_members()) == ["node0", "survivor"]
    for node in removed_nodes:
        wait_for_refusal(node, "was removed from its cluster")
        assert read_secret(cluster, node) == old_secret
    run_only(cluster, [founder, survivor])
    survivor.request_json(f"/v1/records/{response_id}")
    survivor.request_json("/v1/records/resp_" + "0" * 32, expected_status=404)


def test_removal_of_the_third_lost_store_starts_a_late_handover(start_cluster, tmp_path):
    cluster = start_cluster()
    founder = cluster.nodes[0]
    for index in range(3, 8):
        join_node(cluster, f"node{index}", founder)
    nodes = list(cluster.nodes)
    survivors, restored_nodes, (lost_node, removed_node) = nodes[:4], nodes[4:6], nodes[6:]
    run_only(cluster, [])
    for node in [*restored_nodes, removed_node]:
        shutil.copytree(node.data_dir, tmp_path / node.id)
    run_only(cluster, nodes)
    wait_until(lambda: all(node.is_ready() for node in nodes))
    remove_node(cluster, founder, removed_node)

    run_only(cluster, survivors)
    for node in [*restored_nodes, removed_node]:
        shutil.copytree(tmp_path / node.id, node.data_dir, dirs_exist_ok=True)
        run_seqsplit("restore", "--data-dir", node.data_dir)
    run_only(cluster, [*survivors, *restored_nodes])
    wait_until(lambda: all(node.is_ready() for node in restored_nodes))
    arguments = ["remove", lost_node.id, "--accept-loss"]
    wait_until(lambda: cluster.run_command(*arguments, check=False).returncode == 0)
    wait_until(lambda: removed_node.id in get_storage_status(founder)["pending_handovers"])
    run_only(cluster, [*survivors, *restored_nodes, removed_node])
    wait_until(lambda: removed_node.id not in get_storage_status(founder)["pending_handovers"])
