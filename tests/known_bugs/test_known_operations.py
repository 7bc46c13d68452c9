"""The known issues in README.md that concern restores and membership."""

import time

from known_issues import check_known_issue, mark_known_issue, run_disabled_test
from local_cluster import run_seqsplit, wait_until
from machine import parse_join_arguments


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


@mark_known_issue("a node's key is recorded at its first start, and a removal replaces its secret")
def test_node_is_admitted_after_a_removal_between_its_join_and_its_start(create_machine):
    founder, removed, joiner = map(create_machine, ["founder", "removed", "joiner"])
    output = run_seqsplit("init", *founder.flags, "--model", "random:tiny").stdout
    _, address, secret = parse_join_arguments(output)

    def count_running_nodes():
        return run_seqsplit("status", *founder.config, check=False).stdout.count(" up ")

    founder.start_node()
    run_seqsplit("join", address, secret, *removed.flags, "--lend-only", "--node-id", "removed")
    removed.start_node()
    wait_until(lambda: count_running_nodes() == 2)
    run_seqsplit("join", address, secret, *joiner.flags)
    run_seqsplit("remove", "removed", "--force", *founder.config)
    wait_until(lambda: count_running_nodes() == 1)
    joiner.start_node()
    deadline = time.monotonic() + 10
    while count_running_nodes() < 2 and time.monotonic() < deadline:
        time.sleep(0.2)
    check_known_issue(count_running_nodes() == 2, "the joined node is not admitted")
