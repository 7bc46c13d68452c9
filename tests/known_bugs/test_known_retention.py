"""The known issues in which text outlasts its deletion, or expires early."""

from api_support import create_openai_client
from known_issues import check_known_issue, mark_known_issue, run_disabled_test
from library_support import LibraryUser


@mark_known_issue("the SDK uploads a personal file, and then attaches a copy")
def test_file_of_upload_and_poll_ends_with_its_matter(cluster):
    ana = LibraryUser(cluster, "Ana")
    matter_id = ana.create_matter()
    files = create_openai_client(ana.node, ana.api_key).vector_stores.files
    files.upload_and_poll(vector_store_id=matter_id, file=("a.txt", b"The rent is 900."))
    ana.request_json("DELETE", f"/v1/vector_stores/{matter_id}")
    file_ids = ana.list_file_ids(None)
    check_known_issue(not file_ids, file_ids)


@mark_known_issue("the wall clock must also show that the period has passed")
def test_matter_expires_after_a_clock_is_corrected():
    output = run_disabled_test(
        "library_test", "ActivityWithAClockThatWasAheadDoesNotPostponeTheExpiry"
    )
    check_known_issue("the matter outlasts its period" not in output, output)
    assert "PASSED  ] 1 test" in output


@mark_known_issue("a node takes its own clock that is behind for a creator's that was ahead")
def test_jump_of_cluster_time_erases_nothing_on_a_clock_that_is_behind():
    output = run_disabled_test("replication_test", "JumpOfClusterTimeErasesNothing*")
    check_known_issue("a copy expired early" not in output, output)
    assert "PASSED  ] 1 test" in output
