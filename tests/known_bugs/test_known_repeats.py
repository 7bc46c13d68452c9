"""The known issues that concern repeated requests and reused IDs."""

import contextlib

import openai
from api_support import create_openai_client
from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser
from review_support import COLUMNS, MatterEditor


@mark_known_issue("a retry after a failed connection cannot be told from one after a lost reply")
def test_retry_of_an_upload_that_never_arrived_stores_its_file(cluster):
    user = LibraryUser(cluster, "Ana")
    files = create_openai_client(cluster.nodes[0], user.api_key).files
    files.create(file=("a.txt", b"Rent"), purpose="assistants")
    with contextlib.suppress(openai.ConflictError):
        headers = {"x-stainless-retry-count": "1"}
        files.create(file=("a.txt", b"Rent"), purpose="assistants", extra_headers=headers)
    file_ids = user.list_file_ids(None)
    check_known_issue(len(file_ids) == 2, file_ids)


@mark_known_issue("the deletion's marker covers the steps of every review with that ID")
def test_review_with_the_id_of_a_deleted_one_runs(cluster):
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    editor.write_table("rev_weekly", "First")
    editor.request_json("DELETE", "/v1/reviews/rev_weekly")
    editor.write_table("rev_weekly", "Second")
    path = "/v1/reviews/rev_weekly/run"
    with editor.user.open_url("POST", path, {}, editor.matter_id) as response:
        check_known_issue(response.status != 404, response.read())


@mark_known_issue("these routes do not read the Idempotency-Key")
def test_repeated_post_of_a_checklist_with_a_key_makes_one(cluster):
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    body, headers = {"name": "Rules", "columns": COLUMNS}, {"Idempotency-Key": "rules"}
    ids = {
        editor.request_json("POST", "/v1/checklists", body, headers=headers)["id"] for _ in range(2)
    }
    check_known_issue(len(ids) == 1, ids)
