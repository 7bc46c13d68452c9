"""Reads and changes of the library stay right and available beside other changes and faults."""

import contextlib
import http.client
import json
import os
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor, wait
from types import SimpleNamespace

import pytest
from known_issues import poll_until
from library_support import LibraryUser, encode_form
from local_cluster import BINARY_PATH, LocalNode, wait_until
from review_support import MatterEditor
from testbed import Testbed

from library.test_library_outages import count_records, stop_and_await_nodes


def create_editor(cluster):
    user = LibraryUser(cluster, "Ana")
    user.validate_reply = lambda *arguments: None  # It would take longer than the races last.
    return MatterEditor(user)


def test_attachment_keeps_the_attributes_of_a_simultaneous_one(cluster):
    editor, attributes = create_editor(cluster), {"state": "signed"}

    def attach_file(body, node):
        editor.request_json("POST", editor.files_path, body, node=node)

    with ThreadPoolExecutor(2) as executor:
        for _ in range(8):
            body = {"file_id": editor.user.upload_file(None, b"Rent")["id"]}
            list(
                executor.map(attach_file, [body | {"attributes": attributes}, body], cluster.nodes)
            )
    assert [file["attributes"] for file in editor.list_files()] == [attributes] * 8


def test_overlapping_repeat_of_a_keyed_batch_gets_the_same_batch(cluster):
    editor = create_editor(cluster)
    body = {"file_ids": [editor.user.upload_file(None, b"Rent")["id"] for _ in range(3)]}
    path = f"/v1/vector_stores/{editor.matter_id}/file_batches"

    def create_batch(node):
        return editor.request_json("POST", path, body, headers={"Idempotency-Key": "a"}, node=node)

    with ThreadPoolExecutor() as executor:
        assert len({batch["id"] for batch in executor.map(create_batch, cluster.nodes)}) == 1


def test_upload_that_overlaps_the_deletion_of_its_equal_file_succeeds(cluster):
    editor, attributes = create_editor(cluster), json.dumps({"path": "lease.txt"})

    def upload_file(node):
        return editor.upload_file("lease.txt", "Rent", attributes=attributes, node=node)

    with ThreadPoolExecutor(1) as executor:
        for index in range(10):
            file_id = upload_file(cluster.nodes[0])
            upload = executor.submit(upload_file, cluster.nodes[1])
            time.sleep(index * 0.0003)
            editor.user.delete_file(editor.matter_id, file_id)
            expected_ids = {upload.result()} - {file_id}
            assert editor.user.list_file_ids(editor.matter_id) == expected_ids


def test_complete_search_has_a_version_of_a_file_that_is_replaced_meanwhile(cluster):
    editor = create_editor(cluster)
    file_id = editor.upload_file("lease.txt", "The indemnity is 100.")
    path = f"/v1/vector_stores/{editor.matter_id}/search"
    body = {"query": "indemnity", "ranking_options": {"ranker": "none"}}
    for version in range(3):
        # The search waits until this file is indexed.
        editor.upload_file("long.txt", " ".join(f"Word{index}." for index in range(150_000)))
        with ThreadPoolExecutor() as executor:
            search = executor.submit(editor.user.open_url, "POST", path, body)
            time.sleep(0.03)
            file_id = editor.upload_file("lease.txt", f"The indemnity is {version}.", file_id)
        with search.result() as response:
            reply = response.read()
        assert b"The indemnity is" in reply or b"index_incomplete" in reply, reply


def test_first_list_has_the_tables_that_are_edited_during_it(cluster):
    editor, table_count = create_editor(cluster), 16
    # Unlike a matter's files, a person's are in a node's memory only once it has used them.
    user, editor.matter_id = editor.user, None
    for index in range(table_count):
        editor.write_table(f"rev_{index}", "Draft")
    with ThreadPoolExecutor(6) as executor:
        # A page of a list has 64 KiB of manifests, so these files make many pages.
        fields = {"purpose": "seqsplit.test", "filename": "a" * 500}
        list(executor.map(lambda _: user.upload_file(None, b"Text", **fields), range(400)))
        for first_index, node in enumerate(cluster.nodes[1:]):
            edits = [
                executor.submit(editor.write_table, f"rev_{index}", "Final")
                for index in range(first_index, table_count, 2)
            ]
            wait(edits[:1])
            assert len(editor.list_names("reviews", node=node)) == table_count
            for edit in edits:
                edit.result()


def test_table_is_readable_during_verdicts_with_two_of_five_nodes_off(start_cluster):
    cluster = start_cluster(node_count=5)
    editor = create_editor(cluster)
    table = editor.write_table("rev_1", "Leases")
    nodes = stop_and_await_nodes(cluster, cluster.nodes[3:])

    def write_verdicts():
        for _ in range(36):  # Every ninth result file replaces the earlier eight.
            editor.write_verdict(table, 0, "pass")

    def read_table(node):
        while not writer.done():
            with editor.user.open_url(
                "GET", "/v1/reviews/rev_1", None, editor.matter_id, node=node
            ) as reply:
                assert reply.status in (200, 429), reply.read()

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_verdicts)
        list(executor.map(read_table, nodes[1:] * 2))
        writer.result()


@pytest.mark.parametrize("restarts_node", [False, True])
def test_edit_takes_over_the_lock_of_a_crashed_node(start_cluster, restarts_node):
    cluster = start_cluster()
    editor, fault_event = create_editor(cluster), threading.Event()

    def repeat_edit(checklist_id):
        with contextlib.suppress(OSError):
            while True:
                editor.write_checklist(checklist_id, "Before", node=cluster.nodes[2])
        start_time = time.monotonic()
        fault_event.wait()
        editor.write_checklist(checklist_id, "After")
        return time.monotonic() - start_time

    with ThreadPoolExecutor(4) as executor:
        durations_s = executor.map(repeat_edit, [f"chk_{index}" for index in range(4)])
        wait_until(lambda: len(editor.list_names("checklists")) == 4)
        try:
            cluster.nodes[2].stop()
            if restarts_node:
                cluster.start_node(cluster.nodes[2])
        finally:
            fault_event.set()
    assert max(durations_s) < 14  # A lock lasts 15 s.


def test_waiting_deletions_delay_no_read(start_cluster):
    cluster = start_cluster()
    editor, paused_node = create_editor(cluster), cluster.nodes[2]
    editor.write_checklist("chk_1", "Leases")
    paused_node.send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor(12) as executor:
        try:
            # The first holds the lock until the lease of the paused node has expired.
            request = ("DELETE", "/v1/checklists/chk_1", None, editor.matter_id)
            deletions = [executor.submit(editor.user.open_url, *request) for _ in range(12)]
            time.sleep(0.2)
            assert editor.user.list_matter_ids() == {editor.matter_id}
            assert not any(deletion.done() for deletion in deletions)
        finally:
            paused_node.send_signal(signal.SIGCONT)
    assert [deletion.result().status for deletion in deletions] == [200] * 12


@pytest.fixture
def network(request):
    """Returns a testbed, its nodes and an editor. The parameter is the node count, by default 3."""
    if os.geteuid() != 0:
        pytest.skip("network namespaces need root")
    options = {"model": "random:tiny", "thread_count": 1, "pins_cpus": False}
    options["node_count"] = getattr(request, "param", 3)
    options |= {"profile_name": "wired", "binary_directory": BINARY_PATH.parent}
    with Testbed.start(f"test-{uuid.uuid4().hex}", **options) as testbed, testbed.enter_host():
        description = testbed.describe_cluster()
        nodes = [LocalNode(**node, api_key=description["api_key"]) for node in description["nodes"]]
        yield testbed, nodes, create_editor(SimpleNamespace(nodes=nodes))


def test_upload_that_a_crash_leaves_unannounced_is_listed_and_stored_once(network):
    testbed, nodes, editor = network
    body, headers = encode_form(b"Rent")
    request, headers = ("POST", editor.files_path, body), headers | {"Idempotency-Key": "first"}
    assert editor.list_files() == editor.list_files(node=nodes[1]) == []
    # The delay leaves time for the crash between the manifest and its announcement.
    testbed.set_link("node2", delay_ms=150)
    with ThreadPoolExecutor() as executor:
        executor.submit(editor.user.request_json, *request, headers=headers, node=nodes[2])
        wait_until(lambda: count_records(nodes[:1]) >= 3)
        testbed.kill_nodes("node2", resets_connections=True)
    (listed,) = wait_until(lambda: editor.list_files(node=nodes[1]), 30)
    assert editor.user.request_json(*request, headers=headers)["id"] == listed["id"]
    assert editor.user.list_file_ids(editor.matter_id) == {listed["id"]}


@pytest.mark.parametrize("deletes_file", [True, False], ids=["deletion", "update"])
def test_slow_upload_undoes_no_change_of_the_file_of_its_repeat(network, deletes_file):
    testbed, nodes, editor = network
    attributes = json.dumps({"path": "a.txt", "state": "draft"})
    body, headers = encode_form(os.urandom(6 << 20), attributes=attributes)
    request = ("POST", editor.files_path, body)

    def send_first_upload():
        with testbed.enter_host("node2"):
            return editor.user.request_json(*request, headers=headers, node=nodes[2])

    testbed.set_link("node2", rate_mbit=10)
    with ThreadPoolExecutor() as executor:
        first = executor.submit(send_first_upload)
        wait_until(lambda: count_records(nodes[:2]) > 0)
        file_id = editor.user.request_json(*request, headers=headers)["id"]
        if deletes_file:
            editor.user.delete_file(editor.matter_id, file_id)
        else:
            editor.set_file_state(file_id, "signed")
        assert not first.done()
        testbed.set_link("node2", rate_mbit=1000)
    assert first.result()["id"] == file_id
    for node in nodes:
        listed_attributes = [file["attributes"] for file in editor.list_files(node=node)]
        assert listed_attributes == ([] if deletes_file else [{"state": "signed"}])


def test_overlapping_uploads_to_one_path_both_add_their_attributes(network):
    testbed, nodes, editor = network
    content = os.urandom(5 << 20)

    def upload_file(index, **attributes):
        attributes = json.dumps({"path": "a.txt", **attributes})
        with testbed.enter_host(f"node{index}"):
            editor.user.upload_file(
                editor.matter_id, content, node=nodes[index], attributes=attributes
            )

    for index in (1, 2):
        testbed.set_link(f"node{index}", rate_mbit=10)
    with ThreadPoolExecutor() as executor:
        first = executor.submit(upload_file, 1, client="Acme")
        time.sleep(3)  # The second upload then takes the lock over, and ends later.
        upload_file(2, state="signed")
        first.result()
    (file,) = editor.list_files()
    assert file["attributes"].keys() == {"path", "client", "state"}


@pytest.mark.parametrize("network", [5], indirect=True)
def test_abandoned_batch_restores_no_file_that_was_deleted_after_its_repeat(network):
    testbed, nodes, editor = network
    file_ids = [editor.user.upload_file(None, os.urandom(size))["id"] for size in (4, 12 << 20)]
    path, body = f"/v1/vector_stores/{editor.matter_id}/file_batches", {"file_ids": file_ids}
    headers = {"Idempotency-Key": "first", "Authorization": f"Bearer {editor.user.api_key}"}
    testbed.set_link("node4", rate_mbit=10)
    connection = http.client.HTTPConnection(nodes[4].url.removeprefix("http://"))
    connection.request("POST", path, json.dumps(body), headers)
    wait_until(editor.list_files)
    time.sleep(1)  # The node is reading the parts of the large file that it lacks.
    connection.close()
    editor.request_json("POST", path, body, headers=headers)
    editor.user.delete_file(editor.matter_id, file_ids[1])
    testbed.set_link("node4", rate_mbit=1000)
    assert not poll_until(lambda: file_ids[1] in editor.user.list_file_ids(editor.matter_id), 5)


def test_edits_beside_a_broken_link_succeed_and_a_cut_off_one_is_called_unconfirmed(network):
    testbed, nodes, editor = network
    table = editor.write_table("rev_1", "Leases")
    file_ids = [editor.upload_file("lease.txt", "Text") for _ in range(8)]
    testbed.partition_network(["node1"], ["node2"])
    with ThreadPoolExecutor(len(file_ids) + 1) as executor:
        wait_until(lambda: nodes[1].request_json("/v1/cluster")["storage"]["missing_nodes"])
        # The first file is edited through both ends of the link.
        edits = [(file_ids[0], nodes[2]), *((file_id, nodes[1]) for file_id in file_ids)]
        list(
            executor.map(
                lambda edit: editor.set_file_state(edit[0], edit[1].id, node=edit[1]), edits
            )
        )
        testbed.heal_network()
        wait_until(lambda: not nodes[2].request_json("/v1/cluster")["storage"]["missing_nodes"])

        # The delay leaves time to cut the node off between the manifest and its announcement.
        testbed.set_link("node2", delay_ms=150)
        record_count = count_records(nodes[:1])
        verdict = executor.submit(
            editor.write_verdict, table, 0, "pass", node=nodes[2], expected_status=503
        )
        wait_until(lambda: count_records(nodes[:1]) >= record_count + 2)
        time.sleep(0.15)
        testbed.partition_network(["node2"], ["node0", "node1"])
    assert "can still take effect" in verdict.result()["error"]["message"]
