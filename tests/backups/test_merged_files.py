"""Restores and merges apply the deletions and replacements of files, and nothing else."""

import re
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from directory_support import LocalDirectory
from library.test_library_outages import count_records
from library_support import LibraryUser
from local_cluster import run_seqsplit, wait_until
from review_support import MatterEditor

from backups.restore_support import stop_nodes
from backups.test_library_merges import restore_cluster


@pytest.fixture
def old_cluster(start_cluster):
    return start_cluster(name="old", node_count=2)


def test_merge_brings_no_copy_that_a_deletion_would_have_erased(
    old_cluster, start_cluster, tmp_path
):
    ana, ben = LibraryUser(old_cluster, "Ana"), LibraryUser(old_cluster, "Ben")
    shared = MatterEditor(ana)
    ana.set_member(shared.matter_id, ben, "read")
    file_id = shared.upload_file("lease.txt", "The rent is 900.")
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    editors = [MatterEditor(ana), MatterEditor(ben)]
    ben.set_member(editors[1].matter_id, ana, "read")
    for editor in editors:
        editor.request_json("POST", editor.files_path, {"file_id": file_id})
    stop_nodes(old_cluster)
    new_cluster = restore_cluster(start_cluster, "new", tmp_path / "archive", ana, ben)
    ana.request_json("DELETE", f"/v1/files/{file_id}")
    new_cluster.run_command("merge", old_cluster.directory)
    assert [len(editor.list_files()) for editor in (shared, *editors)] == [0, 0, 1]
    assert ben.download_file(file_id) == b"The rent is 900."


def test_erasure_of_a_matter_leaves_no_damaged_file(old_cluster, start_cluster, tmp_path):
    editor = MatterEditor(LibraryUser(old_cluster, "Ana"))
    file_id = editor.upload_file("lease.txt", "The rent is 900.")
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    editor.user.request_json("DELETE", f"/v1/vector_stores/{editor.matter_id}")
    stop_nodes(old_cluster)
    new_cluster = restore_cluster(start_cluster, "new", tmp_path / "archive", editor.user)
    editor.set_file_state(file_id, "signed")
    new_id = editor.upload_file("new.txt", "The term is 5 years.")
    new_cluster.run_command("backup", "--output", old_cluster.directory / "new.backup")
    new_cluster.run_command("merge", *(node.data_dir for node in old_cluster.nodes))
    assert editor.user.list_file_ids(editor.matter_id) == {new_id}
    stop_nodes(new_cluster)
    restore_cluster(start_cluster, "third", old_cluster.directory, editor.user)
    assert editor.user.list_file_ids(editor.matter_id) == {new_id}
    assert editor.user.download_file(new_id) == b"The term is 5 years."


def test_merge_during_a_backup_hold_erases_no_replaced_version(
    old_cluster, start_cluster, tmp_path
):
    editor = MatterEditor(LibraryUser(old_cluster, "Ana"))
    file_id = editor.upload_file("lease.txt", "Version 1")
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    for version in (2, 3):
        file_id = editor.upload_file("lease.txt", f"Version {version}", file_id)
    stop_nodes(old_cluster)
    new_cluster = restore_cluster(start_cluster, "new", tmp_path / "archive", editor.user)

    def count_archived_records():
        output = new_cluster.run_command("backup", "--output", tmp_path / "new.backup").stdout
        return int(re.search(r"(\d+) records", output)[1])

    record_count = count_archived_records()
    new_cluster.run_command("merge", old_cluster.directory)
    assert editor.user.list_file_ids(editor.matter_id) == {file_id}
    # Version 3 has two parts and two manifests.
    assert count_archived_records() >= record_count + 4


def test_replacement_by_a_file_with_an_earlier_time_is_held_and_final(old_cluster, tmp_path):
    editor = MatterEditor(LibraryUser(old_cluster, "Ana"))
    # A clock that was set back gives a later version the earlier time.
    new_id, old_id = (editor.upload_file("lease.txt", f"Version {n}") for n in (2, 1))
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    record_count = count_records(old_cluster.nodes)
    editor.request_json("DELETE", f"{editor.files_path}/{old_id}?replaced_by={new_id}")
    assert editor.user.list_file_ids(editor.matter_id) == {new_id}
    assert count_records(old_cluster.nodes) > record_count
    editor.user.delete_file(editor.matter_id, new_id)
    assert editor.list_files() == []
    wait_until(lambda: count_records(old_cluster.nodes) == 0)


def test_restore_creates_an_admin_if_the_first_one_is_none_any_more(
    old_cluster, create_machine, tmp_path
):
    with LocalDirectory(tmp_path) as directory:
        directory.configure_cluster(old_cluster)
        node = old_cluster.nodes[0]
        first_admin_id = node.request_json("/v1/admin/people")["data"][0]["id"]
        api_key = node.request_json("/v1/admin/keys", {"name": "IT", "admin": True})["api_key"]
        username = directory.create_account().username  # It is in no admin group.
        old_cluster.run_command("people", "link", first_admin_id, username)
        old_cluster.run_command("backup", "--output", tmp_path / "archive", "--api-key", api_key)
        stop_nodes(old_cluster)
    machine = create_machine("new")
    run_seqsplit("init", *machine.flags, "--restore", tmp_path / "archive")
    machine.start_node()
    arguments = ["keys", "confirm", "--all", *machine.config]
    wait_until(lambda: run_seqsplit(*arguments, check=False).returncode == 0, 30)


def test_merged_expiry_counts_from_the_merge(old_cluster, start_cluster, tmp_path):
    period_s, editor = 5, MatterEditor(LibraryUser(old_cluster, "Ana"))
    path = f"/v1/vector_stores/{editor.matter_id}"
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    policy = {"anchor": "last_active_at", "days": period_s / 86400}
    editor.user.request_json("POST", path, {"expires_after": policy})
    stop_nodes(old_cluster)
    new_cluster = restore_cluster(start_cluster, "new", tmp_path / "archive", editor.user)
    editor.upload_file("first.txt", "Text")
    time.sleep(period_s * 1.2)
    editor.upload_file("second.txt", "Text")
    merge_time = time.monotonic()
    new_cluster.run_command("merge", old_cluster.directory)
    wait_until(lambda: not editor.user.list_matter_ids())
    assert time.monotonic() - merge_time >= period_s


def merge_own_archive(old_cluster, tmp_path):
    def delete_conversations(user):
        for index in range(75):
            user.request_json("DELETE", f"/v1/records/conversations/{index}")

    # With these markers, a joining node gets the catalog in several pages.
    users = [LibraryUser(old_cluster, f"Person {index}") for index in range(20)]
    with ThreadPoolExecutor(len(users)) as executor:
        list(executor.map(delete_conversations, users))
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    old_cluster.run_command("merge", tmp_path / "archive")


def test_join_after_the_merge_of_an_own_archive_stops_no_member(old_cluster, tmp_path):
    merge_own_archive(old_cluster, tmp_path)
    nodes = list(old_cluster.nodes)
    for index in range(3):
        nodes.append(old_cluster.describe_new_node(f"spare{index}"))
        old_cluster.start_node(nodes[-1], wait_until_ready=False)
        wait_until(lambda: all(node.is_ready() for node in nodes))
    assert "a restore has replaced" not in old_cluster.log_path.read_text()
