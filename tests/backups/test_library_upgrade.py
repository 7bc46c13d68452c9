"""The library of release 0.3.0 reads the same after an upgrade and after a restore of its archive.

create_library_archive.py wrote the fixture with the build of 8a0513f2.
"""

import json
import shutil

from audit_support import list_entries
from library_support import LibraryUser
from local_cluster import wait_until
from review_support import MatterEditor

from backups.restore_support import start_nodes
from backups.test_upgrade import DATA_DIRECTORY, unpack_cluster

FIXTURE_NAME = "library-0.3.0"


def connect_editor(cluster, expected):
    cluster.run_command("keys", "confirm", "--all")
    user = LibraryUser(cluster, "Unused")
    user.api_key = expected["api_key"]
    return MatterEditor(user, expected["matter_id"])


def check_stored_objects(cluster, editor, expected):
    for path, expected_reply in expected["replies"].items():
        reply = editor.request_json("GET", path)
        assert {name: reply[name] for name in expected_reply} == expected_reply
    assert editor.list_names("checklists") == {"chk_kept": "Checklist 2"}
    assert editor.request_json("GET", "/v1/reviews/rev_forged")["results"] == []
    entries = {entry["id"]: entry for entry in list_entries(cluster.nodes[0])}
    for expected_entry in expected["audit_entries"]:
        assert expected_entry.items() <= entries[expected_entry["id"]].items()


def check_later_edits(cluster, editor, archive_path):
    """The merge of the archive brings every replaced and deleted version again."""
    (file_id,) = [file["id"] for file in editor.list_files() if file["filename"] == "lease.txt"]
    editor.set_file_state(file_id, "signed")
    editor.write_verdict(editor.write_table("rev_kept", "Edited"), 0, "fail")
    editor.write_checklist("chk_kept", "Edited")
    editor.request_json("DELETE", "/v1/reviews/rev_forged")
    cluster.run_command("merge", archive_path)
    assert editor.list_names("reviews") == {"rev_kept": "Edited"}
    assert editor.list_names("checklists") == {"chk_kept": "Edited"}
    verdicts = editor.read_verdicts("rev_kept")
    assert (verdicts[0]["verdict"], verdicts[1]["verdict"]) == ("fail", "pass")
    file = editor.request_json("GET", f"{editor.files_path}/{file_id}")
    assert file["attributes"] == {"state": "signed"}


def test_upgraded_cluster_has_the_library_and_reports_its_damaged_file(tmp_path):
    with unpack_cluster(tmp_path, FIXTURE_NAME) as (cluster, expected):
        start_nodes(cluster)
        editor, damaged_id = connect_editor(cluster, expected), expected["damaged_file_id"]
        check_stored_objects(cluster, editor, expected)
        hits = editor.request_json("POST", "/v1/search", {"query": "rent"})["data"]
        assert [hit["filename"] for hit in hits] == ["lease.txt"]
        file = editor.request_json("GET", f"{editor.files_path}/{damaged_id}")
        assert (file["status"], file["last_error"]["code"]) == ("failed", "server_error")
        assert damaged_id in cluster.run_command("doctor", check=False).stdout
        editor.user.delete_file(editor.matter_id, damaged_id)
        wait_until(lambda: cluster.nodes[1].request_json("/v1/admin/backup")["damaged_files"] == [])
        check_later_edits(cluster, editor, tmp_path / "office.backup")


def test_restored_archive_has_the_library_without_its_damaged_file(start_cluster, tmp_path):
    shutil.unpack_archive(DATA_DIRECTORY / f"{FIXTURE_NAME}.tar.xz", tmp_path / "fixture")
    expected = json.loads((tmp_path / "fixture/expected.json").read_text())
    cluster = start_cluster("--restore", tmp_path / "fixture/office.backup", node_count=2)
    editor = connect_editor(cluster, expected)
    check_stored_objects(cluster, editor, expected)
    assert [file["filename"] for file in editor.list_files()] == ["lease.txt"]
    check_later_edits(cluster, editor, tmp_path / "fixture/office.backup")
