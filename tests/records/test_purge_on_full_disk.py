"""`doctor` after a purge that a full disk could not commit."""

import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_support import create_key
from local_cluster import wait_until
from store_support import wait_for_record_key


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
    assert "no copy on any node" not in output
