"""The known issues in README.md that concern backups and `doctor`."""

import json
import resource
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_support import create_key
from known_issues import check_known_issue, mark_known_issue
from local_cluster import run_seqsplit, wait_until
from store_support import wait_for_record_key
from test_majority import run_only
from test_peer_trust import join_node, remove_node


def create_response(node):
    """Returns the response's ID, or None if `node` refuses the request."""
    with node.open_url("/v1/responses", {"input": "Hi", "max_output_tokens": 16}) as reply:
        return json.load(reply).get("id")


def read_record_status(node, response_id):
    """Returns the HTTP status, or None if it is 503."""
    with node.open_url(f"/v1/records/{response_id}") as reply:
        return None if reply.status == 503 else reply.status


@mark_known_issue("the backup's ca.key has the same file name")
def test_backup_from_before_create_ca_leaves_the_current_authority_key(create_machine, tmp_path):
    machine = create_machine("first")
    run_seqsplit("init", *machine.flags, "--model", "random:tiny")
    data = machine.directory / "data"
    shutil.copytree(data, tmp_path / "backup")
    run_seqsplit("create-ca", *machine.config, "--replace")
    key = (data / "ca.key").read_bytes()
    shutil.copytree(tmp_path / "backup", data, dirs_exist_ok=True)
    run_seqsplit("restore", *machine.config)
    is_kept = any(key in path.read_bytes() for path in data.glob("ca.*"))
    check_known_issue(is_kept, "no file has the current CA's key")


@mark_known_issue("the later member's removals take effect without a handover")
def test_record_from_after_a_restore_survives_the_return_of_a_later_member(start_cluster, tmp_path):
    cluster = start_cluster()
    founder, *removed_nodes = restored_nodes = list(cluster.nodes)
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
    run_only(cluster, [*restored_nodes, survivor])
    time.sleep(3)  # The record's holders connect.
    status = wait_until(lambda: read_record_status(founder, response_id))
    check_known_issue(status == 200, f"status {status}")


@mark_known_issue("no peer has pulled the purge's markers yet", is_strict=False)
def test_records_purged_on_a_full_disk_just_before_a_crash_are_not_reported(start_cluster):
    cluster = start_cluster()
    other_node, _, node = cluster.nodes
    node.stop()
    node.command = ["sh", "-c", 'trap "" XFSZ && exec "$@"', "sh", *node.command]
    cluster.start_node(node)
    key = create_key(cluster, "Ana")
    body = {"input": "Hi", "max_output_tokens": 16}
    response_id = other_node.request_json("/v1/responses", body, api_key=key["api_key"])["id"]
    record_key = wait_for_record_key(node, response_id)
    wait_until(lambda: other_node.request_json("/v1/cluster")["storage"]["record_count"] == 1)
    key_path = Path(node.data_dir, "records.db-keys")
    # Writes to the write-ahead log fail, and the first key slots can still be overwritten.
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (1024, 1024))
    with ThreadPoolExecutor() as executor:
        executor.submit(cluster.run_command, "people", "purge", key["id"])
        deadline = time.monotonic() + 30
        while record_key in key_path.read_bytes():  # wait_until polls too slowly.
            assert time.monotonic() < deadline
        node.stop()
    cluster.start_node(node)
    time.sleep(3)  # The audit's two passes.
    output = cluster.run_command("doctor", check=False).stdout
    check_known_issue("no copy on any node" not in output, output)
