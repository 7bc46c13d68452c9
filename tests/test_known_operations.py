"""The known issues in README.md that concern backups and `doctor`."""

import resource
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_support import create_key
from known_issues import check_known_issue, mark_known_issue
from local_cluster import run_seqsplit, wait_until
from store_support import wait_for_record_key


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
