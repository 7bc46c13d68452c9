"""The known issues that concern the library beside the program of release 0.3.0."""

from backups import test_released_library
from backups.restore_support import stop_nodes
from backups.test_library_merges import restore_cluster
from backups.test_library_released_nodes import upgrade_nodes
from known_issues import check_known_issue, mark_known_issue
from library.test_library_outages import stop_and_await_nodes
from records.test_record_safety import wait_until_restored
from sync_support import SyncedDirectory

pytestmark = test_released_library.pytestmark
start_released_cluster = test_released_library.start_released_cluster


@mark_known_issue("a node of 0.3.0 takes the replaced blob for the attached copy")
def test_released_node_attaches_a_replaced_file_again(start_released_cluster, tmp_path):
    cluster, editor = start_released_cluster(node_count=2)
    upgrade_nodes(cluster, cluster.nodes[:1])
    body = {"file_id": editor.user.upload_file(None, b"Version 1")["id"]}
    editor.request_json("POST", editor.files_path, body)
    cluster.run_command("backup", "--output", tmp_path / "office.backup")
    editor.upload_file("lease.txt", "Version 2", body["file_id"])
    editor.request_json("POST", editor.files_path, body, node=cluster.nodes[1])
    file_ids = editor.user.list_file_ids(editor.matter_id)
    check_known_issue(body["file_id"] in file_ids, file_ids)


@mark_known_issue("0.3.0 writes the same marker for a checklist's edit and for its deletion")
def test_survivor_deletes_a_checklist(start_released_cluster, start_cluster, tmp_path):
    old, editor = start_released_cluster(node_count=4)
    editor.write_checklist("chk_1", "Leases")
    old.run_command("backup", "--output", tmp_path / "office.backup")
    editor.request_json("DELETE", "/v1/checklists/chk_1")
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "office.backup", editor.user)
    new.run_command("merge", old.nodes[0].data_dir)
    names = editor.list_names("checklists")
    check_known_issue(names == {}, names)


@mark_known_issue("0.3.0 writes the same marker for a synced file's replacement and its deletion")
def test_survivor_deletes_a_synced_file(start_released_cluster, start_cluster, tmp_path):
    old, editor = start_released_cluster(node_count=4)
    directory = SyncedDirectory(old, tmp_path / "contracts", editor.user)
    directory.write_files("lease.txt", "memo.txt")
    test_released_library.run_released_sync(directory)
    old.run_command("backup", "--output", tmp_path / "office.backup")
    (directory.path / "memo.txt").unlink()
    test_released_library.run_released_sync(directory)
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "office.backup", editor.user)
    new.run_command("merge", old.nodes[0].data_dir)
    paths = directory.list_paths()
    assert "lease.txt" in paths
    check_known_issue(paths == ["lease.txt"], paths)


@mark_known_issue("a node of 0.3.0 does not report the members that were off during its handover")
def test_backup_works_after_the_removal_of_a_released_node(start_released_cluster, tmp_path):
    cluster, _ = start_released_cluster(node_count=4)
    absent, removed = cluster.nodes[2:]
    upgrade_nodes(cluster, cluster.nodes[:3])
    wait_until_restored(cluster.nodes)
    stop_and_await_nodes(cluster, [absent])
    cluster.run_command("remove", removed.id)
    flags = ["--output", tmp_path / "office.backup", "--retry-timeout-s", 3]
    result = cluster.run_command("backup", *flags, check=False)
    check_known_issue(result.returncode == 0, result.stderr)


@mark_known_issue("0.3.0 erases the earlier version, and the backup has passed the later one")
def test_archive_has_a_table_that_was_edited_during_it(
    start_released_cluster, start_cluster, tmp_path
):
    old, editor = start_released_cluster(node_count=2)
    path, table_ids = tmp_path / "office.backup", {f"rev_{index}" for index in range(8)}
    test_released_library.write_archive_during_table_edits(old, editor, table_ids, path)
    stop_nodes(old)
    restore_cluster(start_cluster, "new", path, editor.user)
    names = editor.list_names("reviews")
    check_known_issue(names.keys() == table_ids, names)
