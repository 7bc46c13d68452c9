"""The known issues of merges."""

import signal
import time
from pathlib import Path

from backups.restore_support import start_nodes, stop_nodes
from backups.test_library_merges import restore_cluster
from backups.test_moved_files import delete_stored_parts
from directory_support import LocalDirectory, get_key_status, sign_in
from known_issues import check_known_issue, mark_known_issue
from library_support import LibraryUser
from local_cluster import wait_until
from operations.test_copied_stores import restart_all_nodes, save_copy, start_from_copies
from review_support import MatterEditor


@mark_known_issue("a program key is bound to the account key that the old cluster has revoked")
def test_merge_keeps_a_program_key_of_the_restored_cluster(start_cluster, tmp_path):
    (tmp_path / "slapd").mkdir()
    with LocalDirectory(tmp_path / "slapd") as directory:
        username = directory.create_account().username
        old = start_cluster(name="old", node_count=2)
        directory.configure_cluster(old)
        person_id = sign_in(old.nodes[0], username)["person_id"]
        old.run_command("backup", "--output", tmp_path / "archive")
        old.run_command("keys", "revoke", person_id)
        stop_nodes(old)
        new = restore_cluster(start_cluster, "new", tmp_path / "archive")
        directory.configure_cluster(new)
        node = new.nodes[0]
        token = sign_in(node, username)["api_key"]
        key = node.request_json("/v1/me/keys", {"name": "Billing"}, api_key=token)
        result = new.run_command("merge", old.directory)
        is_valid = get_key_status(node, key["api_key"]) == 200
    assert is_valid or 'program key "Billing"' in result.stdout + result.stderr
    check_known_issue(is_valid, "the merge has ended the program key")


@mark_known_issue("copies continue their own revision counter, and have no new restore version")
def test_edit_after_a_start_from_copies_prevails_in_a_merge(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    editor.write_checklist("chk_1", "Monday")
    restart_all_nodes(cluster, save_copy)
    for _ in range(3):
        editor.write_checklist("chk_1", "Tuesday")
    cluster.run_command("backup", "--output", tmp_path / "archive")
    start_from_copies(cluster)
    editor.write_checklist("chk_1", "Wednesday")
    cluster.run_command("merge", tmp_path / "archive")
    name = editor.list_names("checklists")["chk_1"]
    assert name in ("Tuesday", "Wednesday")
    check_known_issue(name == "Wednesday", "the merge has reverted the checklist")


@mark_known_issue("copies have no new restore version, which would limit the matter's purge")
def test_file_after_a_start_from_copies_outlasts_a_merged_deletion(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    restart_all_nodes(cluster, save_copy)
    editor.user.request_json("DELETE", f"/v1/vector_stores/{editor.matter_id}")
    cluster.run_command("backup", "--output", tmp_path / "archive")
    start_from_copies(cluster)
    editor.upload_file("lease.txt", "The rent is 900.")
    cluster.run_command("merge", tmp_path / "archive")
    check_known_issue(editor.user.list_matter_ids(), "the merge has erased the matter")


@mark_known_issue("the sibling's restore version caps the source's entries below its earlier ones")
def test_merge_after_that_of_a_sibling_brings_the_removal_of_a_member(start_cluster, tmp_path):
    first = start_cluster(name="first", node_count=2)
    ana, ben = LibraryUser(first, "Ana"), LibraryUser(first, "Ben")
    matter_id = ana.create_matter()
    first.run_command("backup", "--output", tmp_path / "Mon.backup")
    stop_nodes(first)
    start_time = time.monotonic()
    old = restore_cluster(start_cluster, "old", tmp_path / "Mon.backup", ana)
    max_lag_s = time.monotonic() - start_time  # Of its versions behind the wall clock.
    old.run_command("backup", "--output", tmp_path / "Tue.backup")
    sibling = restore_cluster(start_cluster, "sibling", tmp_path / "Tue.backup")
    stop_nodes(sibling)
    time.sleep(max_lag_s)  # The old cluster's versions pass the sibling's restore version.
    ana.set_member(matter_id, ben, "read")
    old.run_command("backup", "--output", tmp_path / "Wed.backup")
    ana.set_member(matter_id, ben, None)
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "Wed.backup", ben)
    for source in (sibling, old):
        new.run_command("merge", source.directory)
    check_known_issue(ben.list_matter_ids() == set(), "the removed member has the matter")


@mark_known_issue("the cluster has the purge marker of the expiry, which is permanent")
def test_merge_brings_a_used_matter_that_the_backup_has_as_expired(start_cluster, tmp_path):
    old = start_cluster(name="old", node_count=2)
    ana = LibraryUser(old, "Ana")
    matter_id = ana.create_matter()
    old.run_command("backup", "--output", tmp_path / "Mon.backup")
    policy = {"expires_after": {"anchor": "last_active_at", "days": 0.00001}}
    ana.request_json("POST", f"/v1/vector_stores/{matter_id}", policy)
    first = restore_cluster(start_cluster, "first", tmp_path / "Mon.backup")
    wait_until(lambda: not ana.list_matter_ids())
    old.run_command("backup", "--output", tmp_path / "Tue.backup")
    stop_nodes(old)
    ana.upload_file(matter_id, b"The rent is 900.", node=first.nodes[0])
    stop_nodes(first)
    second = restore_cluster(start_cluster, "second", tmp_path / "Tue.backup", ana)
    second.run_command("merge", first.directory)
    check_known_issue(ana.list_matter_ids() == {matter_id}, "the merge has left out the matter")


@mark_known_issue("a table's read fails if any of its result files lacks a part")
def test_table_with_a_lost_verdict_has_the_archived_ones(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    table = editor.write_table("rev_1", "Leases")
    editor.write_verdict(table, 0, "fail")
    cluster.run_command("backup", "--output", tmp_path / "archive")
    editor.write_verdict(table, 1, "pass")
    stop_nodes(cluster)
    for node in cluster.nodes:
        delete_stored_parts(node)
    start_nodes(cluster)
    cluster.run_command("merge", tmp_path / "archive")
    with editor.user.open_url("GET", "/v1/reviews/rev_1", matter_id=editor.matter_id) as response:
        assert response.status == 200 or b"is on no storage node" in response.read()
        check_known_issue(response.status == 200, response.status)


@mark_known_issue("only a common API key shows that two clusters are related")
def test_archive_merges_after_the_restore_of_a_store_without_its_key(start_cluster, tmp_path):
    old = start_cluster(name="old", node_count=2)
    old.run_command("backup", "--output", tmp_path / "archive")
    old.nodes[0].request_json("/v1/admin/keys", {"name": "After the backup"})
    for node in old.nodes:
        node.stop(signal.SIGINT)
    database = Path(old.nodes[0].data_dir, "records.db")
    database.write_bytes(database.read_bytes().replace(b"Administrator", b"Bdministrator"))
    new = start_cluster("--restore", database.parent, "--accept-loss", name="new", node_count=2)
    result = new.run_command("merge", tmp_path / "archive", check=False)
    assert result.returncode == 0 or "unrelated cluster" in result.stderr
    check_known_issue(result.returncode == 0, result.stderr)
