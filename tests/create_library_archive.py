"""Writes the library of release 0.3.0 and its replies, as a fixture for test_library_upgrade.py.

SEQSPLIT_BINARY=OLD/bin/seqsplit python tests/create_library_archive.py tests/data/NAME.tar.xz
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

from audit_support import list_entries
from library_support import LibraryUser
from local_cluster import LocalCluster, wait_until
from review_support import MatterEditor

NESTED_JSON = b'{"name": "Nested", "columns": ' + b"[" * 200 + b"]" * 200 + b"}"


def count_records(node):
    return node.request_json("/v1/cluster")["storage"]["record_count"]


def pack_audit_segment(node):
    """With a period of 3 minutes, batches move into a segment after 3 s."""
    record_count = count_records(node)
    node.request_json("/v1/admin/settings", {"audit_retention_days": 0.002})
    wait_until(lambda: count_records(node) > record_count)
    node.request_json("/v1/admin/settings", {"audit_retention_days": 0})


def create_objects(editor):
    """Returns the paths whose replies must stay the same."""
    file_id = editor.upload_file("lease.txt", "The rent is 900.")
    for version in range(3):
        editor.set_file_state(file_id, f"draft {version}")
        editor.write_checklist("chk_kept", f"Checklist {version}")
        table = editor.write_table("rev_kept", f"Table {version}")
    editor.request_json("POST", "/v1/reviews/rev_kept/run", {})
    for index in range(10):  # The result files are merged after eight.
        editor.write_verdict(table, index % 2, "pass")
    editor.upload_internal_file("seqsplit.checklist", "chk_nested", NESTED_JSON)
    editor.write_table("rev_forged", "Forged")
    for content in (b"no JSON", NESTED_JSON, b'{"a": {"status": 1}}'):
        editor.upload_internal_file("seqsplit.review_results", "rev_forged", content)
    paths = ["/v1/reviews/rev_kept", "/v1/reviews", f"{editor.files_path}/{file_id}"]
    return [*paths, f"/v1/files/{file_id}/text"]


def write_archive(output_path, directory):
    first_path = directory.with_name("first.backup")
    with LocalCluster(directory.with_name("first")) as first:
        editor = MatterEditor(LibraryUser(first, "Ana"))
        damaged_id = editor.upload_file("damaged.txt", "The deposit is 500.")
        first.run_command("backup", "--output", first_path)
        editor.user.delete_file(editor.matter_id, damaged_id)
    directory.mkdir()
    with LocalCluster(directory, "--restore", first_path) as cluster:
        node = editor.user.node = cluster.nodes[0]
        cluster.run_command("keys", "confirm", "--all")
        # Release 0.3.0 then erases the file's parts, and keeps this manifest.
        editor.set_file_state(damaged_id, "signed")
        cluster.run_command("merge", first.directory)
        pack_audit_segment(node)
        replies = {path: editor.request_json("GET", path) for path in create_objects(editor)}
        expected = {
            "api_key": editor.user.api_key,
            "matter_id": editor.matter_id,
            "damaged_file_id": damaged_id,
            "replies": replies,
            "audit_entries": list_entries(node),
            "peer_addresses": [node.get_option("--peer-listen") for node in cluster.nodes],
        }
        cluster.run_command("backup", "--output", directory / "office.backup")
    (directory / "expected.json").write_text(json.dumps(expected))
    patterns = ["expected.json", "admin.key", "office.backup", "*/records.db*", "*/state"]
    with tarfile.open(output_path, "w:xz") as archive:
        for pattern in [*patterns, "*/node.key"]:
            for path in sorted(directory.glob(pattern)):
                archive.add(path, path.relative_to(directory))


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_archive(sys.argv[1], Path(temporary_directory) / "cluster")
