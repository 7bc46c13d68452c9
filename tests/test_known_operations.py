"""The known issues in README.md that concern backups and `doctor`."""

import resource
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_support import create_key
from known_issues import check_known_issue, mark_known_issue, run_disabled_test
from local_cluster import run_seqsplit, wait_until
from store_support import wait_for_record_key


def check_catalog_test(test_name, failure_message):
    output = run_disabled_test("catalog_test", test_name)
    assert "1 test from" in output, output
    assert failure_message in output or "[  FAILED  ]" not in output, output
    check_known_issue(failure_message not in output, output)


@mark_known_issue("members take no catalog entry from a removed node")
def test_change_that_only_removed_nodes_stored_outlasts_their_removal():
    check_catalog_test("ChangeThatOnlyRemovedNodesStoredOutlastsTheirRemoval", "change is lost")


@mark_known_issue("only the removed nodes have the key's votes")
def test_key_gets_no_second_response_during_a_late_handover():
    check_catalog_test("KeyOfARecordOnRemovedNodesGetsNoSecondResponse", "has a second response")


@mark_known_issue("an unknown disk ID can be evidence of a disk snapshot")
def test_restarted_majority_serves_when_a_laptop_knows_a_later_disk():
    check_catalog_test("RestartedMajorityServesWhenALaptopKnowsADisk*", "has stopped")


@mark_known_issue("the history with the latest join prevails")
def test_join_to_a_lone_restored_founder_leaves_the_running_membership():
    check_catalog_test("JoinToALoneRestoredFounder*", "membership is replaced")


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
