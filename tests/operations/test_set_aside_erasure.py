"""Deletions reach a set-aside store, and leave the rest of it for a merge."""

import os
import signal
from pathlib import Path

import pytest
from library_support import LibraryUser
from local_cluster import wait_until
from store_support import wait_for_record_key


@pytest.mark.parametrize("damage", ["truncated log", "changed row"])
def test_deletion_erases_only_its_record_in_a_set_aside_store(start_cluster, damage):
    cluster = start_cluster()
    node, peer = cluster.nodes[2], cluster.nodes[0]
    ana = LibraryUser(cluster, "Ana")
    matter_id = ana.create_matter()
    ana.upload_file(matter_id, b"The rent is 900.")
    response_ids = [node.complete_chat(f"Question {index}")["id"] for index in range(2)]
    deleted_key, kept_key = (wait_for_record_key(node, item) for item in response_ids)
    node.stop(signal.SIGINT)  # Moves the write-ahead log's records into the database.
    cluster.start_node(node)
    logged_id = node.complete_chat()["id"]
    erased_keys = [deleted_key, wait_for_record_key(node, logged_id)]
    response_ids.append(node.complete_chat("Last")["id"])
    wait_for_record_key(node, response_ids[-1])
    node.stop()
    database, log = (Path(node.data_dir, name) for name in ("records.db", "records.db-wal"))
    if damage == "truncated log":
        os.truncate(log, log.stat().st_size - 10000)
    else:
        database.write_bytes(database.read_bytes().replace(b"Administrator", b"Bdministrator"))
    cluster.start_node(node, wait_until_ready=False)
    (key_path,) = wait_until(
        lambda: list(Path(node.data_dir).glob("set-aside/2*/records.db-keys")), 120
    )

    def read_other_files():
        paths = (path for path in key_path.parent.iterdir() if path != key_path)
        return {path: content for path in paths if (content := path.read_bytes())}

    files = read_other_files()
    assert all(key in key_path.read_bytes() for key in erased_keys)
    for response_id in (response_ids[0], logged_id):
        path = f"/v1/records/{response_id}"
        wait_until(lambda path=path: peer.open_url(path, method="DELETE").status in (200, 404), 120)
    ana.request_json("DELETE", f"/v1/vector_stores/{matter_id}")
    wait_until(lambda: not any(key in key_path.read_bytes() for key in erased_keys), 120)
    assert kept_key in key_path.read_bytes()
    assert read_other_files() == files
    wait_until(node.is_ready, 120)
    cluster.run_command("merge", key_path.parent, "--accept-loss")
    assert {item["id"] for item in peer.request_json("/v1/records")["data"]} == {*response_ids[1:]}
