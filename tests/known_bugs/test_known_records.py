"""The known issues that concern lists, deletions and absent machines."""

from known_issues import check_known_issue, mark_known_issue, run_disabled_test


@mark_known_issue("the positions of erased records are only in memory")
def test_list_continues_after_a_deleted_record_whose_holders_have_restarted():
    output = run_disabled_test("replication_test", "DeletedRecordWhoseHoldersHaveRestarted")
    check_known_issue("kNotFound" not in output, output)
    assert "PASSED  ] 1 test" in output


@mark_known_issue("a store of 0.3.0 does not report the times of its restored records")
def test_bulk_deletion_during_an_upgrade_keeps_later_records_of_a_predecessor():
    output = run_disabled_test("replication_test", "MarkerOfAnUnfinishedUpgradeKeepsLaterRecords")
    check_known_issue("the later record is erased" not in output, output)
    assert "PASSED  ] 1 test" in output


@mark_known_issue("one decision has all registry entries that a merge adds")
def test_merge_adds_more_entries_than_a_frame_holds():
    output = run_disabled_test("catalog_test", "MergeAddsMoreEntriesThanAFrameHolds")
    check_known_issue("a message exceeds a frame" not in output, output)
    assert "PASSED  ] 1 test" in output


@mark_known_issue("one request has all registry entries of a merge's input")
def test_merge_sends_a_registry_that_exceeds_a_request():
    output = run_disabled_test("restore_test", "BatchesOfALargeRegistryFitAMergeRequest")
    check_known_issue("a batch exceeds a request" not in output, output)
    assert "PASSED  ] 1 test" in output
