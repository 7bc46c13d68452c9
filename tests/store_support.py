"""Searches of a node's records.db files. See "Erasure" in docs/internals/replication.md."""

import contextlib
import re
import shutil
import sqlite3
import subprocess
import tempfile
from pathlib import Path

from local_cluster import wait_until

SOURCE_DIRECTORY = Path(__file__).resolve().parents[1] / "src"
SLOT_BYTE_COUNT = 32
KEY_BYTE_COUNT = 16
CHECKSUM_OFFSET = 24


def has_stored_bytes(node, *values):
    """Returns whether any of `values` occurs in the raw files."""
    contents = [path.read_bytes() for path in Path(node.data_dir).glob("records.db*")]
    return any(value in content for value in values for content in contents)


def read_rows(node, table, response_id):
    """Returns a record's rows in `table` and the key file, from a copy of the node's files."""
    with tempfile.TemporaryDirectory() as directory:
        for path in Path(node.data_dir).glob("records.db*"):
            shutil.copy(path, directory)
        with contextlib.closing(sqlite3.connect(Path(directory) / "records.db")) as database:
            query = f"SELECT value FROM {table} WHERE key = ?"
            rows = database.execute(query, [response_id.encode()]).fetchall()
        return rows, (Path(directory) / "records.db-keys").read_bytes()


def has_copy(node, response_id):
    return bool(read_rows(node, "record_headers", response_id)[0])


def find_record_key(node, response_id):
    """Returns the key with which the node has encrypted its copy or its vote, or None."""
    rows, slots = read_rows(node, "record_summaries", response_id)
    for offset in range(0, len(slots), SLOT_BYTE_COUNT):
        slot = slots[offset : offset + SLOT_BYTE_COUNT]
        if rows and slot[CHECKSUM_OFFSET:] in rows[0][0]:
            return slot[:KEY_BYTE_COUNT]
    return None


def wait_for_record_key(node, response_id):
    return wait_until(lambda: find_record_key(node, response_id))


def read_store_state(node):
    """Returns the node's saved wire.StoreState in text format, or "" if a write tore the copy."""
    try:
        rows, _ = read_rows(node, "state", "state")
    except (sqlite3.DatabaseError, FileNotFoundError):
        return ""
    command = ["protoc", "--decode=seqsplit.wire.StoreState", "cluster/replication.proto"]
    value = b"".join(value for (value,) in rows)
    return subprocess.check_output(command, input=value, cwd=SOURCE_DIRECTORY).decode()


def read_store_version(stopped_node):
    return int(re.search(r"^version: (\d+)", read_store_state(stopped_node), re.MULTILINE)[1])


def wait_for_later_position(peers, node, version):
    """Returns once each of `peers` has saved a position of `node`'s store beyond `version`."""
    pattern = rf'peer_positions {{\s*key: "{node.id}"\s*value {{[^}}]*version: (\d+)'

    def has_later_position(peer):
        match = re.search(pattern, read_store_state(peer))
        return match and int(match[1]) > version

    wait_until(lambda: all(map(has_later_position, peers)))
