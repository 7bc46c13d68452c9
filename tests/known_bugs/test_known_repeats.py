"""The README's known issue that concerns the SDK's retries without an Idempotency-Key."""

import contextlib

import openai
from api_support import create_openai_client
from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser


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
