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


# The outcome depends on which records the survivor holds.
@mark_known_issue("a backup's hold defers the marker that names the successor", is_strict=False)
def test_restore_with_one_survivor_has_one_version_of_each_file(start_cluster, tmp_path):
    old_cluster = start_cluster("--encoder", "random:tiny", name="old", node_count=5)
    editor = MatterEditor(LibraryUser(old_cluster, "Ana"))
    draft_ids = {name: editor.upload_file(name, "Draft") for name in map(str, range(20))}
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    for name, draft_id in draft_ids.items():
        editor.upload_file(name, "Signed", draft_id)
    stop_nodes(old_cluster)
    paths = [tmp_path / "archive", old_cluster.nodes[-1].data_dir]
    new_cluster = start_cluster("--restore", *paths, name="new", node_count=2)
    new_cluster.run_command("keys", "confirm", "--all")
    editor.user.node = new_cluster.nodes[0]
    names = sorted(file["filename"] for file in editor.list_files())
    check_known_issue(len(names) == len(set(names)), names)
