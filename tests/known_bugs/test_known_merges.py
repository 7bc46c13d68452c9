"""The README's known issues that concern the library's files in a merge."""

import pytest
from backups.restore_support import stop_nodes
from backups.test_library_merges import restore_cluster
from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser
from review_support import MatterEditor


@pytest.fixture
def old_cluster(start_cluster):
    return start_cluster(name="old", node_count=2)


@mark_known_issue("the deletion of a file covers only the owners that the new cluster knows")
def test_merge_brings_no_copy_of_a_deleted_file(old_cluster, start_cluster, tmp_path):
    editor = MatterEditor(LibraryUser(old_cluster, "Ana"))
    file_id = editor.user.upload_file(None, b"The rent is 900.")["id"]
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    editor.request_json("POST", editor.files_path, {"file_id": file_id})
    stop_nodes(old_cluster)
    new_cluster = restore_cluster(start_cluster, "new", tmp_path / "archive", editor.user)
    editor.user.request_json("DELETE", f"/v1/files/{file_id}")
    new_cluster.run_command("merge", old_cluster.directory)
    files = editor.list_files()
    check_known_issue(files == [], files)


@mark_known_issue("the old cluster's markers erase the file's parts, but not its new manifest")
def test_merged_deletion_of_a_matter_leaves_no_damaged_file(old_cluster, start_cluster, tmp_path):
    editor = MatterEditor(LibraryUser(old_cluster, "Ana"))
    file_id = editor.upload_file("lease.txt", "The rent is 900.")
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    editor.user.request_json("DELETE", f"/v1/vector_stores/{editor.matter_id}")
    stop_nodes(old_cluster)
    new_cluster = restore_cluster(start_cluster, "new", tmp_path / "archive", editor.user)
    editor.set_file_state(file_id, "signed")
    new_cluster.run_command("merge", old_cluster.directory)
    with editor.user.open_url("GET", f"/v1/files/{file_id}/content") as response:
        check_known_issue(response.status != 500, response.read())
