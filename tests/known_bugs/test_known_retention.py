"""The README's known issues in which text outlasts its deletion, or an entry or key is lost."""

import signal
from pathlib import Path

from api_support import create_openai_client
from audit_support import list_entries
from known_issues import check_known_issue, mark_known_issue, poll_until
from library_support import LibraryUser
from local_cluster import wait_until
from store_support import wait_for_record_key


@mark_known_issue("no deletion reaches a set-aside store")
def test_deletion_erases_the_record_in_a_set_aside_store(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[2]
    response_id = node.complete_chat()["id"]
    path, record_key = f"/v1/records/{response_id}", wait_for_record_key(node, response_id)
    node.stop(signal.SIGINT)  # Moves the write-ahead log's record into the database.
    cluster.start_node(node)
    wait_for_record_key(node, node.complete_chat()["id"])
    node.stop()
    Path(node.data_dir, "records.db-wal").unlink()
    cluster.start_node(node, wait_until_ready=False)

    def list_set_aside_files():
        return list(Path(node.data_dir).glob("set-aside/2*/records.db*"))

    wait_until(list_set_aside_files, 120)
    wait_until(lambda: cluster.nodes[0].open_url(path, method="DELETE").status in (200, 404), 120)
    is_erased = poll_until(
        lambda: not any(record_key in file.read_bytes() for file in list_set_aside_files()), 3
    )
    check_known_issue(is_erased, "the set-aside store has the record's key")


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
