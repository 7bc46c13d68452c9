"""Each read of a matter's file or record has an audit entry, with its true matter and name."""

import contextlib
import http.client
import json
import resource
import signal
import time
import urllib.parse
from pathlib import Path

import pytest
from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, create_openai_client, read_events
from audit_support import AUDIT_PATH, list_entries, select_fields, wait_for_entries
from backups.restore_support import start_nodes
from library_support import LibraryUser, build_file_question
from local_cluster import wait_until

NAMES = ("matter_name", "target_name")


@pytest.fixture
def ana(cluster):
    return LibraryUser(cluster, "Ana")


def wait_for_names(user, action, entry_count=1):
    entries = wait_for_entries(user.node, entry_count, person=user.id, action=action)
    return sorted(select_fields(entries, *NAMES))


@pytest.mark.parametrize("reader", ["copy", "review"])
def test_indirect_read_of_a_file_is_logged(ana, reader):
    file_id = ana.upload_file(ana.create_matter(), b"The rent is 5.")["id"]
    if reader == "copy":
        path = f"/v1/vector_stores/{ana.create_matter('Own')}/file_batches"
        ana.request_json("POST", path, {"files": [{"file_id": file_id}]})
    else:
        body = {"documents": [{"file_id": file_id}], "question": "Rent?"}
        ana.request_json("POST", "/v1/reviews", body)
    assert wait_for_names(ana, "file.read") == [("Acme", "a.txt")]


@pytest.mark.parametrize("reader", ["cancel", "follow-up"])
def test_indirect_read_of_a_record_is_logged(ana, reader):
    options = {"matter_id": ana.create_matter()}
    record_id = ana.request_json("POST", CHAT_PATH, build_chat_body(), **options)["id"]
    if reader == "cancel":
        ana.request_json("POST", f"/v1/records/{record_id}/cancel", {}, **options)
    else:
        body = {"input": "Term?", "previous_response_id": record_id, "max_output_tokens": 1}
        ana.request_json("POST", "/v1/responses", body, **options)
    entries = wait_for_entries(ana.node, 1, person=ana.id, action="record.read")
    assert select_fields(entries, "matter_name", "target_id") == [("Acme", record_id)]


def test_entries_name_the_matters_of_the_copies_that_were_used(ana):
    matter_id, other_id = ana.create_matter(), ana.create_matter("Other")
    file_id = ana.upload_file(matter_id, b"The rent is 5.")["id"]
    ana.download_file(file_id, matter_id=other_id)
    ana.create_matter("Newer", file_ids=[file_id])
    ana.request_json("POST", CHAT_PATH, build_file_question(file_id), matter_id=matter_id)
    ana.request_json("DELETE", f"/v1/files/{file_id}", matter_id=other_id)
    assert wait_for_names(ana, "file.download") == [("Acme", "a.txt")]
    assert wait_for_names(ana, "file.read", 2) == 2 * [("Acme", "a.txt")]
    assert wait_for_names(ana, "file.delete") == [("Acme", "a.txt"), ("Newer", "a.txt")]


def test_entry_has_the_name_of_a_file_that_is_deleted_at_once(ana):
    matter_id = ana.create_matter()
    file_ids = [ana.upload_file(matter_id, b"Rent")["id"] for _ in range(8)]
    for file_id in file_ids:
        ana.download_file(file_id)
        ana.delete_file(matter_id, file_id)
    assert wait_for_names(ana, "file.download", 8) == 8 * [("Acme", "a.txt")]


def test_follow_up_of_a_removed_member_is_no_read_of_the_file(cluster, ana):
    ben, matter_id = LibraryUser(cluster, "Ben"), ana.create_matter()
    ana.set_member(matter_id, ben, "read")
    file_id = ana.upload_file(matter_id, b"Rent")["id"]
    record_id = ben.request_json("POST", CHAT_PATH, build_file_question(file_id))["id"]
    ana.set_member(matter_id, ben, None)
    body = {"input": "Term?", "previous_response_id": record_id, "max_output_tokens": 1}
    ben.request_json("POST", "/v1/responses", body)
    # The node writes its entries in order.
    ben.request_json("GET", "/v1/me")
    wait_for_names(ben, "account.open")
    assert len(list_entries(ben.node, person=ben.id, action="file.read")) == 1


def test_stream_is_logged_while_it_is_open(start_cluster):
    ana = LibraryUser(start_cluster(node_count=2, model=SLOW_MODEL), "Ana")
    options = {"matter_id": ana.create_matter()}
    body = build_chat_body(token_count=30000, stream=True)
    with ana.open_url("POST", CHAT_PATH, body, **options) as response:
        path = f"/v1/streams/{next(read_events(response))['id']}"
        with ana.open_url("GET", path, **options) as replay:
            next(read_events(replay))
            assert wait_for_names(ana, "record.read") == [("Acme", None)]


def test_refused_batch_logs_only_its_first_file_ids(ana):
    path = f"/v1/vector_stores/{ana.create_matter()}/file_batches"
    stored_ids = 17 * [ana.upload_file(None, b"Rent")["id"]]
    unknown_ids = [f"file-{number:024}" for number in range(2000)]
    ana.request_json("POST", path, {"file_ids": unknown_ids}, 404)
    ana.request_json("POST", path, {"file_ids": stored_ids})
    entries = list_entries(ana.node, person=ana.id, action="file.add_batch")
    assert [entry["details"] for entry in entries] == [
        {"file_ids": unknown_ids[:16], "file_id_count": 2000},
        {"file_ids": stored_ids},
    ]


def test_question_that_is_closed_before_its_first_token_is_logged(ana):
    matter_id = ana.create_matter()
    contents = (30 * f"Secret {index}. ".encode() for index in range(40))
    file_ids = [ana.upload_file(matter_id, content)["id"] for content in contents]
    start_time = time.monotonic()
    ana.count_cached_tokens(file_ids.pop())
    reply_time_s = time.monotonic() - start_time
    address = urllib.parse.urlsplit(ana.node.url).netloc
    # Some of the close times are between the record's creation and its first token.
    for index, file_id in enumerate(file_ids):
        body = json.dumps(build_file_question(file_id, metadata={"file_id": file_id}))
        with contextlib.closing(http.client.HTTPConnection(address)) as connection:
            connection.request("POST", CHAT_PATH, body, {"Authorization": f"Bearer {ana.api_key}"})
            time.sleep(reply_time_s * index / len(file_ids))
        time.sleep(0.03)
    records = ana.request_json("GET", "/v1/records?limit=1000")["data"]
    stored_ids = {record["metadata"]["file_id"] for record in records if record["metadata"]}

    def list_logged_ids():
        entries = list_entries(ana.node, person=ana.id, action="file.read")
        return {entry["target_id"] for entry in entries}

    wait_until(lambda: stored_ids <= list_logged_ids())


def test_deletion_of_the_own_copy_keeps_the_matters_and_names_no_matter(ana):
    matter_id = ana.create_matter()
    files = create_openai_client(ana.node, ana.api_key).vector_stores.files
    file_id = files.upload_and_poll(vector_store_id=matter_id, file=("a.txt", b"Rent")).id
    ana.request_json("DELETE", f"/v1/me/files/{file_id}")
    assert wait_for_names(ana, "file.delete") == [(None, "a.txt")]
    ana.request_json("DELETE", f"/v1/me/files/{file_id}", None, 404)
    assert (ana.list_file_ids(None), ana.list_file_ids(matter_id)) == (set(), {file_id})
    assert ana.request_json("GET", f"/v1/files/{file_id}/text")["text"] == "Rent"


def test_reads_just_before_a_crash_are_logged(start_cluster):
    cluster = start_cluster()
    ana, node = LibraryUser(cluster, "Ana"), cluster.nodes[2]
    file_id = ana.upload_file(None, b"The rent is 900.")["id"]
    ana.node = node
    ana.request_json("POST", CHAT_PATH, build_file_question(file_id))
    for _ in range(10):
        ana.download_file(file_id)
    node.stop()
    spool_id = Path(node.data_dir, "audit-spool-id").read_text()
    spool_paths = list(Path("/dev/shm").glob(f"seqsplit-audit-{spool_id}-*"))
    for path in spool_paths:  # An incomplete last write.
        path.write_bytes(path.read_bytes() + b"\x40\0\0\0\x08")
    cluster.start_node(node)
    assert wait_for_names(ana, "file.download", 10) == 10 * [(None, "a.txt")]
    assert wait_for_names(ana, "file.read") == [(None, "a.txt")]
    wait_until(lambda: not any(path.exists() for path in spool_paths))


def test_reads_with_full_disks_are_logged_after_a_reboot(start_cluster):
    cluster = start_cluster(node_count=2)
    stopped_node, crashed_node = cluster.nodes
    ana = LibraryUser(cluster, "Ana")
    file_id = ana.upload_file(None, b"The rent is 900.", purpose="seqsplit.data")["id"]

    def list_spool_paths(node):
        spool_id = Path(node.data_dir, "audit-spool-id").read_text()
        return list(Path("/dev/shm").glob(f"seqsplit-audit-{spool_id}-*"))

    def has_reserved_entries(node):
        return any(Path(node.data_dir, "audit-reserve").read_bytes())

    def has_confirmed_all_entries(node):
        return not list_spool_paths(node) and not has_reserved_entries(node)

    def wait_for_actions(action, entry_count):
        def list_complete_page():
            with stopped_node.open_url(f"{AUDIT_PATH}?action={action}") as response:
                page = json.load(response)
            return page.get("is_complete") and len(page["data"]) >= entry_count and page["data"]

        return wait_until(list_complete_page, 120)

    wait_for_actions("node.start", 2)
    for node in cluster.nodes:
        node.stop(signal.SIGTERM)
        node.command = ["sh", "-c", 'trap "" XFSZ && exec "$@"', "sh", *node.command]
    start_nodes(cluster)
    wait_for_actions("node.start", 4)
    wait_until(lambda: all(map(has_confirmed_all_entries, cluster.nodes)), 120)
    for node in cluster.nodes:  # Only writes to the start of a file succeed, so no store's do.
        resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (1024, 1024))
    ana.download_file(file_id, node=crashed_node)
    wait_until(lambda: has_reserved_entries(crashed_node), 120)
    ana.download_file(file_id, node=stopped_node)
    stopped_node.stop(signal.SIGTERM)
    crashed_node.stop()
    for path in [*list_spool_paths(stopped_node), *list_spool_paths(crashed_node)]:
        path.unlink()  # As a reboot does.
    start_nodes(cluster)
    assert select_fields(wait_for_actions("file.download", 2), *NAMES) == 2 * [(None, "a.txt")]
    wait_until(lambda: all(map(has_confirmed_all_entries, cluster.nodes)), 120)
