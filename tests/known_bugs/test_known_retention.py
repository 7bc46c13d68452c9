"""The README's known issues in which text outlasts its deletion."""

from api_support import create_openai_client
from known_issues import check_known_issue, mark_known_issue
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
