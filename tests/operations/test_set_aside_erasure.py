"""Deletions reach a set-aside store, and leave the rest of it for a merge."""

import contextlib
import os
import signal
import sqlite3
from pathlib import Path

import pytest
from backups.restore_support import stop_nodes
from backups.test_library_merges import restore_cluster
from library_support import LibraryUser
from local_cluster import wait_until
from store_support import has_stored_bytes, wait_for_record_key


def read_all_rows(database_content, directory):
    """Returns each row of a database file, preceded by the name of its table."""
    (directory / "copy.db").write_bytes(database_content)
    with contextlib.closing(sqlite3.connect(directory / "copy.db")) as database:
        tables = database.execute("SELECT name FROM sqlite_schema WHERE type = 'table'").fetchall()
        return {
            (name, *row) for (name,) in tables for row in database.execute(f"SELECT * FROM {name}")
        }


@pytest.mark.parametrize("damage", ["truncated log", "changed row"])
def test_deletion_erases_only_its_record_in_a_set_aside_store(start_cluster, tmp_path, damage):
    cluster = start_cluster()
    node, peer = cluster.nodes[2], cluster.nodes[0]
    ana, ben = LibraryUser(cluster, "Ana"), LibraryUser(cluster, "Ben Okafor")
    cluster.run_command("keys", "rotate", ben.id)
    ana.create_matter("Kept matter")
    metadata = {f"party {index}": "Zenith " * 70 for index in range(12)}  # It exceeds a page.
    matter_id = ana.create_matter("Zenith merger", description="Zenith", metadata=metadata)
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
    wait_until(lambda: not any(key in key_path.read_bytes() for key in erased_keys), 120)
    assert read_other_files() == files

    database = key_path.with_name("records.db")
    names = (b"Zenith", b"Okafor")
    assert all(name in files[database] for name in names)
    ana.request_json("DELETE", f"/v1/vector_stores/{matter_id}")
    cluster.run_command("people", "purge", ben.id)
    wait_until(lambda: not any(name in database.read_bytes() for name in names), 120)
    assert kept_key in key_path.read_bytes() and b"Kept matter" in database.read_bytes()
    assert read_other_files() | {database: files[database]} == files
    changed_rows = read_all_rows(files[database], tmp_path) ^ read_all_rows(
        database.read_bytes(), tmp_path
    )
    assert {(table, key.split(b"/")[1]) for table, key, *_ in changed_rows} == {
        ("catalog", prefix) for prefix in (b"matter", b"api_key", b"revoked_key")
    }
    assert len(changed_rows) == 6
    wait_until(node.is_ready, 120)
    cluster.run_command("merge", key_path.parent, "--accept-loss")
    assert {item["id"] for item in peer.request_json("/v1/records")["data"]} == {*response_ids[1:]}
    assert [matter["name"] for matter in ana.request_json("GET", "/v1/vector_stores")["data"]] == [
        "Kept matter"
    ]


def test_redacted_matter_and_person_keep_their_names_in_a_restored_cluster(start_cluster, tmp_path):
    old = start_cluster(name="old")
    ana, ben, node = LibraryUser(old, "Ana"), LibraryUser(old, "Ben Okafor"), old.nodes[2]
    matter_id = ana.create_matter("Acme")
    path = f"/v1/vector_stores/{matter_id}"
    old.run_command("backup", "--output", tmp_path / "archive")
    old.run_command("keys", "rotate", ben.id)
    ana.request_json("POST", path, {"name": "Zenith"})
    wait_until(lambda: has_stored_bytes(node, b"Zenith"))
    node.stop(signal.SIGINT)
    database = Path(node.data_dir, "records.db")
    database.write_bytes(database.read_bytes().replace(b"Administrator", b"Bdministrator"))
    old.start_node(node, wait_until_ready=False)
    (database,) = wait_until(lambda: list(Path(node.data_dir).glob("set-aside/2*/records.db")), 120)
    wait_until(lambda: ana.open_url("DELETE", path).status in (200, 404), 120)
    wait_until(node.is_ready, 120)
    old.run_command("people", "purge", ben.id)
    names = (b"Zenith", b"Okafor")
    wait_until(lambda: not any(name in database.read_bytes() for name in names), 120)
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "archive", ana)
    ana.upload_file(matter_id, b"The rent is 900.")
    new.run_command("merge", database.parent, "--accept-loss")
    assert ana.request_json("GET", path)["name"] == "Acme"

    def list_key_names(cluster):
        keys = cluster.nodes[0].request_json("/v1/admin/keys")["data"]
        return [key["name"] for key in keys if key["person_id"] == ben.id]

    assert list_key_names(new) == ["Ben Okafor"]
    stop_nodes(new)
    # A restore reads the later input first, so the catalog has the empty name before the other.
    flags = ["--restore", tmp_path / "archive", database.parent, "--accept-loss"]
    assert list_key_names(start_cluster(*flags, name="both", node_count=2)) == ["Ben Okafor"]
