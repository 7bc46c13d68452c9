"""The README's known issues in which text outlasts its deletion, or an entry or key is lost."""

from api_support import create_openai_client
from audit_support import list_entries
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


@mark_known_issue("no reply waits for the entry of a read", is_strict=False)
def test_audit_log_has_a_read_just_before_a_crash(start_cluster):
    cluster = start_cluster()
    ana = LibraryUser(cluster, "Ana")
    file_id = ana.upload_file(None, b"The rent is 900.")["id"]
    ana.node = cluster.nodes[2]
    ana.download_file(file_id)
    ana.node.stop()
    cluster.start_node(ana.node)
    actions = [entry["action"] for entry in list_entries(ana.node)]
    check_known_issue("file.download" in actions, actions)
