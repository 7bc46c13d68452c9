"""A deletion covers the writes that a crashed node has left unconfirmed."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from library_support import LibraryUser
from local_cluster import wait_until
from review_support import MatterEditor

from library.test_library_outages import count_records, stop_and_await_nodes

MAX_CRASH_COUNT = 12
# A restarted node ends its logged writes once a second, and no route shows them.
RECOVERY_TIME_S = 2


def interrupt_creation(cluster, user, gateway):
    """Kills `gateway` after a table's manifest and before its announcement. Returns the editor."""
    for _ in range(MAX_CRASH_COUNT):
        editor = MatterEditor(user)
        assert editor.list_names("reviews") == editor.list_names("reviews", node=gateway) == {}
        record_count = count_records([user.node])
        with ThreadPoolExecutor(1) as executor:
            creation = executor.submit(editor.write_table, "rev_1", "First attempt", node=gateway)
            while not creation.done() and count_records([user.node]) < record_count + 2:
                pass
            stop_and_await_nodes(cluster, [gateway])
        if not editor.list_names("reviews") and count_records([user.node]) >= record_count + 2:
            return editor
        cluster.start_node(gateway)
    pytest.skip(f"None of {MAX_CRASH_COUNT} crashes was between the two steps.")


def test_deleted_table_stays_deleted_after_an_interrupted_creation(start_cluster):
    cluster = start_cluster()
    gateway = cluster.nodes[2]
    editor = interrupt_creation(cluster, LibraryUser(cluster, "Ana"), gateway)
    editor.write_table("rev_1", "Retry")
    editor.request_json("DELETE", "/v1/reviews/rev_1")
    cluster.start_node(gateway)
    time.sleep(RECOVERY_TIME_S)
    for node in cluster.nodes:
        assert editor.list_names("reviews", node=node) == {}
    editor.write_table("rev_1", "Created again")
    assert editor.list_names("reviews") == {"rev_1": "Created again"}


def test_file_is_deleted_while_the_node_that_copied_it_is_off(start_cluster):
    cluster = start_cluster()
    editor, gateway = MatterEditor(LibraryUser(cluster, "Ana")), cluster.nodes[2]
    file_id = editor.user.upload_file(None, b"\0\1\2" + os.urandom(15 << 20))["id"]
    wait_until(lambda: count_records(cluster.nodes) >= 3 * 62)
    record_count = count_records([gateway])
    with ThreadPoolExecutor(1) as executor:
        body = {"file_id": file_id}
        executor.submit(editor.request_json, "POST", editor.files_path, body, node=gateway)
        wait_until(lambda: count_records([gateway]) > record_count)
        stop_and_await_nodes(cluster, [gateway])
    editor.user.request_json("DELETE", f"/v1/files/{file_id}")
    editor.user.request_json("DELETE", f"/v1/files/{file_id}", expected_status=404)
    cluster.start_node(gateway)
    time.sleep(RECOVERY_TIME_S)
    assert editor.list_files() == editor.list_files(node=gateway) == []
