"""Files have the guarantees of records: repair, erasure, backups, restores and merges."""

import contextlib
import random
import shutil
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, read_events
from backups.restore_support import stop_nodes
from library_support import LibraryUser
from local_cluster import wait_until
from store_support import find_record_key, has_stored_bytes

DATA_PURPOSE = "seqsplit.data"


def count_records(node):
    return node.request_json("/v1/cluster")["storage"]["record_count"]


def wait_for_record_count(nodes, expected_count):
    wait_until(
        lambda: all(node.is_ready() and count_records(node) == expected_count for node in nodes), 60
    )


def list_record_keys(stopped_node, directory):
    shutil.copytree(stopped_node.data_dir, directory)
    with contextlib.closing(sqlite3.connect(directory / "records.db")) as database:
        rows = database.execute("SELECT key FROM record_summaries").fetchall()
    return [find_record_key(stopped_node, key.decode()) for (key,) in rows]


def test_files_are_repaired_encrypted_and_erased_on_a_node_that_was_away(start_cluster, tmp_path):
    cluster = start_cluster()
    ana, absent_node = LibraryUser(cluster, "Ana"), cluster.nodes[2]
    kept_matter_id, erased_matter_id = ana.create_matter(), ana.create_matter("Project Falcon")
    file_ids = [
        ana.upload_file(owner_id, b"The secret rent is 5.", filename="merger.txt")["id"]
        for owner_id in (kept_matter_id, erased_matter_id, None)
    ]
    ana.count_cached_tokens(file_ids[1], "Rent? " * 30, matter_id=erased_matter_id)
    absent_node.stop()
    for path in Path(absent_node.data_dir).glob("records.db*"):
        path.unlink()
    cluster.start_node(absent_node)
    wait_for_record_count(cluster.nodes, 10)  # Each file has a manifest, bytes and text.
    absent_node.stop()
    keys = list_record_keys(absent_node, tmp_path / "copy")
    assert len(keys) == 10 and has_stored_bytes(absent_node, *keys)
    assert not has_stored_bytes(absent_node, b"secret rent", b"merger.txt")

    ana.delete_file(kept_matter_id, file_ids[0])
    ana.request_json("DELETE", f"/v1/vector_stores/{erased_matter_id}")
    cluster.start_node(absent_node)
    wait_for_record_count(cluster.nodes, 3)
    wait_until(
        lambda: not any(node.request_json("/v1/cluster")["cache_bytes"] for node in cluster.nodes)
    )
    cluster.run_command("people", "purge", ana.id)
    wait_for_record_count(cluster.nodes, 0)
    wait_until(lambda: not has_stored_bytes(absent_node, b"Falcon", *keys))


def test_parts_of_an_upload_that_a_crash_interrupts_are_erased(start_cluster):
    cluster = start_cluster()
    ana, (gateway, *other_nodes) = LibraryUser(cluster, "Ana"), cluster.nodes
    matter_id = ana.create_matter()
    with ThreadPoolExecutor(1) as executor:
        upload = executor.submit(ana.upload_file, matter_id, bytes(32 << 20), purpose=DATA_PURPOSE)
        while count_records(other_nodes[0]) == 0 and not upload.done():
            time.sleep(0.02)
        gateway.stop()
    cluster.start_node(gateway)

    def is_whole_or_erased():
        """The upload can have ended just before the crash."""
        states = {
            (len(ana.request_json("GET", path, node=node)["data"]), count_records(node))
            for node in cluster.nodes
        }
        return states in ({(0, 0)}, {(1, 129)})

    path = f"/v1/vector_stores/{matter_id}/files?purpose={DATA_PURPOSE}"
    wait_until(is_whole_or_erased, 60)


def test_removal_of_a_member_ends_their_stream(start_cluster):
    cluster = start_cluster(model=SLOW_MODEL, node_count=2)
    ana, ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
    matter_id = ana.create_matter()
    ana.set_member(matter_id, ben, "edit")
    body = build_chat_body(token_count=10000, stream=True)
    with ben.open_url("POST", CHAT_PATH, body, matter_id, node=cluster.nodes[1]) as response:
        events = read_events(response)
        response_id = next(events)["id"]
        ana.set_member(matter_id, ben, None)
        *_, last_event = events
    assert "no longer a member" in last_event["error"]["message"]
    ben.request_json("GET", f"/v1/streams/{response_id}", None, 404, matter_id=matter_id)
    assert ana.request_json("GET", f"/v1/records/{response_id}", matter_id=matter_id)["tokens"]


def test_removal_ends_a_stream_about_the_files_of_several_matters(start_cluster):
    cluster = start_cluster(model=SLOW_MODEL, node_count=2)
    ana, ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben")
    matter_ids, parts = [ana.create_matter(), ben.create_matter()], []
    for user, matter_id in zip((ana, ben), matter_ids, strict=True):
        parts.append({"type": "input_file", "file_id": user.upload_file(matter_id, b"Rent")["id"]})
    tool = {"type": "file_search", "vector_store_ids": matter_ids}
    for body in (
        {"input": [{"role": "user", "content": parts}]},
        {"input": "Rent?", "tools": [tool | {"ranking_options": {"ranker": "none"}}]},
    ):
        ana.set_member(matter_ids[0], ben, "read")
        body |= {"model": "any", "stream": True, "min_tokens": 10000, "max_output_tokens": 10000}
        with ben.open_url("POST", "/v1/responses", body) as response:
            response.readline()
            ana.set_member(matter_ids[0], ben, None)
            assert b"no longer a member" in response.read()[-2000:]


def test_restore_has_the_library_and_a_merge_adds_its_later_changes(start_cluster, tmp_path):
    old = start_cluster()
    ana, ben = LibraryUser(old, "Ana"), LibraryUser(old, "Ben")
    matter_id, erased_id, continued_id = (ana.create_matter() for _ in range(3))
    ana.set_member(matter_id, ben, "read")
    content = random.Random(1).randbytes(300_000).hex(" ", 4).encode()
    kept_id, deleted_id = (ana.upload_file(matter_id, content)["id"] for _ in range(2))
    own_id = ana.upload_file(None, b"Own")["id"]
    ana.upload_file(continued_id, b"Before the backup")
    record_id = ana.request_json("POST", CHAT_PATH, build_chat_body(), matter_id=matter_id)["id"]
    text = ana.request_json("GET", f"/v1/files/{kept_id}/text")
    old.run_command("backup", "--output", tmp_path / "archive")
    later_id = ana.upload_file(matter_id, b"After the backup")["id"]
    ana.delete_file(matter_id, deleted_id)
    ana.set_member(matter_id, ben, None)
    for deleted_matter_id in (erased_id, continued_id):
        ana.request_json("DELETE", f"/v1/vector_stores/{deleted_matter_id}")
    stop_nodes(old)

    new = start_cluster("--restore", tmp_path / "archive", name="new")
    assert new.nodes[0].request_json("/v1/admin/orphaned_matters")["data"] == []
    new.run_command("keys", "confirm", "--all")
    ana.node, ben.node = new.nodes[1:]
    assert ben.list_file_ids(matter_id) == {kept_id, deleted_id}
    assert ben.download_file(kept_id) == content
    assert ben.request_json("GET", f"/v1/files/{kept_id}/text") == text
    ben.request_json("GET", f"/v1/records/{record_id}", matter_id=matter_id)
    assert ana.download_file(own_id) == b"Own"
    new_id = ana.upload_file(continued_id, b"After the restore")["id"]

    new.run_command("merge", *(node.data_dir for node in old.nodes))
    assert ben.list_matter_ids() == set()
    for ana.node in new.nodes:
        assert ana.list_matter_ids() == {matter_id, continued_id}
        assert ana.list_file_ids(matter_id) == {kept_id, later_id}
        assert ana.list_file_ids(continued_id) == {new_id}
        assert ana.download_file(later_id) == b"After the backup"
    assert (
        ana.download_file(ana.upload_file(continued_id, b"After the merge")["id"])
        == b"After the merge"
    )
