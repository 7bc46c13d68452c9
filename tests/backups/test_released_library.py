"""Files, tables and checklists stay as the program of release 0.3.0 confirmed them."""

import json
import os
import re
import signal
import subprocess
import time

import local_cluster
import pytest
from audit_support import list_entries
from clock_support import restart_with_clock_offset, wait_for_clock_offset
from library.test_library_outages import count_records, stop_and_await_nodes
from library_support import LibraryUser
from local_cluster import run_seqsplit, wait_until
from operations.test_lost_majority import start_successor
from records.test_majority import run_only
from review_support import MatterEditor
from sync_support import SyncedDirectory

from backups.restore_support import stop_nodes
from backups.test_library_merges import restore_cluster
from backups.test_library_released_nodes import upgrade_nodes
from backups.test_library_sequences import has_first_page
from backups.test_merged_files import merge_own_archive

RELEASED_BINARY_PATH = os.environ.get("SEQSPLIT_RELEASED_BINARY")
pytestmark = pytest.mark.skipif(
    not RELEASED_BINARY_PATH, reason="SEQSPLIT_RELEASED_BINARY must name the program of 0.3.0"
)


@pytest.fixture
def start_released_cluster(start_cluster, monkeypatch):
    def start_cluster_with_editor(**options):
        with monkeypatch.context() as patch:
            patch.setattr(local_cluster, "BINARY_PATH", RELEASED_BINARY_PATH)
            cluster = start_cluster(name="old", **options)
        editor = MatterEditor(LibraryUser(cluster, "Ana"))
        editor.user.validate_reply = lambda *arguments: None  # The two releases' schemas differ.
        return cluster, editor

    return start_cluster_with_editor


def run_released_sync(directory):
    subprocess.run([RELEASED_BINARY_PATH, *directory.build_command()[1:]], check=True)


def write_archive_during_table_edits(cluster, editor, table_ids, path):
    for table_id in table_ids:
        editor.write_table(table_id, "Draft")
    editor.user.upload_file(None, bytes(24 << 20), purpose="seqsplit.data")
    binary_path = cluster.nodes[0].command[0]
    command = [binary_path, "backup", "--output", path, "--cluster", cluster.cluster_file]

    def edit_tables_after_first_page():
        """Returns false if the pause came too late."""
        with subprocess.Popen(command) as backup:
            while backup.poll() is None and not has_first_page(path):
                time.sleep(0.001)
            backup.send_signal(signal.SIGSTOP)
            try:
                # The first page has the manifests, and precedes most parts.
                paths = path.parent.glob(f"{path.name}*.partial")
                is_early = any(path.stat().st_size < 6 << 20 for path in paths)
                for table_id in table_ids if is_early else []:
                    editor.write_table(table_id, "Final")
            finally:
                backup.send_signal(signal.SIGCONT)
        assert backup.returncode == 0
        return is_early

    wait_until(edit_tables_after_first_page, 60)


def test_released_node_treats_a_replaced_file_as_deleted(start_released_cluster, tmp_path):
    cluster, editor = start_released_cluster()
    user, old_node = editor.user, cluster.nodes[2]
    upgrade_nodes(cluster, cluster.nodes[:2])

    def upload_version(content, replaced_id=None, node=None):
        fields = {"filename": "lease.txt", "attributes": '{"path": "lease.txt"}'}
        file_id = user.upload_file(editor.matter_id, content, node=node, **fields)["id"]
        if replaced_id:
            path = f"{editor.files_path}/{replaced_id}?replaced_by={file_id}"
            editor.request_json("DELETE", path, node=node)
        return file_id

    first_id = upload_version(b"Version 1")
    cluster.run_command("backup", "--output", tmp_path / "office.backup")
    second_id = upload_version(b"Version 2", first_id)
    assert user.list_file_ids(editor.matter_id, node=old_node) == {second_id}
    reverted_id = upload_version(b"Version 1", second_id, old_node)

    source = json.dumps({"id": "laptop", "path": "a.txt"})
    synced_id = user.upload_file(editor.matter_id, b"Synced", sync_source=source)["id"]
    editor.set_file_state(synced_id, "signed", node=old_node)
    upgrade_nodes(cluster, [old_node])
    for node in cluster.nodes:
        synced, reverted = editor.list_files(node=node)
        assert (reverted["id"], synced["attributes"]) == (reverted_id, {"state": "signed"})
        assert [source["id"] for source in synced["sync_sources"]] == ["laptop"]


def test_library_reads_the_same_after_each_step_of_an_upgrade(start_released_cluster):
    cluster, editor = start_released_cluster()
    file_id = editor.upload_file("lease.txt", "The rent is 900.")
    entry_ids = {entry["id"] for entry in list_entries(cluster.nodes[0])}
    assert entry_ids

    def edit_objects(value, node):
        editor.set_file_state(file_id, value, node=node)
        editor.write_checklist("chk_1", value, node=node)
        table = editor.write_table("rev_1", value, node=node)
        return editor.write_verdict(table, 0, "pass", node=node)["revision"]

    def check_objects(value, verdict_revision):
        for node in cluster.nodes:
            assert editor.list_files(node=node)[0]["attributes"] == {"state": value}
            assert editor.user.download_file(file_id, node=node) == b"The rent is 900."
            assert editor.list_names("checklists", node=node) == {"chk_1": value}
            assert editor.list_names("reviews", node=node) == {"rev_1": value}
            assert editor.read_verdicts("rev_1", node=node)[0]["revision"] == verdict_revision
            assert entry_ids <= {entry["id"] for entry in list_entries(node)}

    for index, upgraded in enumerate(cluster.nodes):
        revision = edit_objects(f"before {index}", upgraded)
        upgrade_nodes(cluster, [upgraded])
        wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
        check_objects(f"before {index}", revision)
        check_objects(f"after {index}", edit_objects(f"after {index}", upgraded))


def test_log_has_the_entries_of_a_released_node_with_a_late_clock(start_released_cluster, tmp_path):
    cluster, _ = start_released_cluster(node_count=2)
    node, late_node = cluster.nodes
    restart_with_clock_offset(cluster, tmp_path / "offset", [late_node])
    (tmp_path / "offset").write_text("-3y")
    wait_for_clock_offset([late_node], -3 * 365)
    record_count = count_records([node])
    late_node.request_json("/v1/admin/keys", {"name": "In a segment"})
    wait_until(lambda: count_records([node]) > record_count)  # Such a batch is due at once.
    upgrade_nodes(cluster, [node])
    late_node.request_json("/v1/admin/keys", {"name": "In a batch"})

    def list_key_names():
        return {entry["target_name"] for entry in list_entries(node, action="key.create")}

    wait_until(lambda: list_key_names() == {"Ana", "In a segment", "In a batch"}, 10)


def test_survivor_erases_no_edited_object(start_released_cluster, start_cluster, tmp_path):
    old, editor = start_released_cluster(node_count=5)
    table_ids, checklist_ids = ["rev_1", "rev_2"], ["chk_1", "chk_2"]

    def write_objects(name):
        for table_id, checklist_id in zip(table_ids, checklist_ids, strict=True):
            table = editor.write_table(table_id, name)
            editor.write_checklist(checklist_id, name)
        return table

    table = write_objects("Archived")
    editor.write_verdict(table, 0, "fail")
    editor.write_table("rev_deleted", "Archived")
    file_id = editor.upload_file("deleted.txt", "Text")
    old.run_command("backup", "--output", tmp_path / "office.backup")
    # The survivor gets the markers when it returns, but few of the new records.
    survivor = old.nodes[4]
    stop_and_await_nodes(old, [survivor])
    write_objects("Edited")
    for _ in range(8):  # The ninth result file replaces the earlier eight.
        editor.write_verdict(table, 1, "pass")
    editor.request_json("DELETE", "/v1/reviews/rev_deleted")
    editor.user.delete_file(editor.matter_id, file_id)
    old.start_node(survivor)
    editor.write_checklist("chk_last", "Synced with the survivor's catalog", node=survivor)
    stop_nodes(old)

    def check_objects():
        assert sorted(editor.list_names("reviews")) == table_ids
        assert sorted(editor.list_names("checklists").keys() - {"chk_last"}) == checklist_ids
        assert editor.read_verdicts(table["id"])[0]["verdict"] == "fail"
        assert editor.list_files() == []

    merged = restore_cluster(start_cluster, "merged", tmp_path / "office.backup", editor.user)
    assert "version is kept" in merged.run_command("merge", survivor.data_dir).stderr
    check_objects()
    merged.run_command("merge", old.directory)
    assert set(editor.list_names("reviews").values()) == {"Edited"}
    stop_nodes(merged)
    inputs = [tmp_path / "office.backup", survivor.data_dir]
    restored = start_cluster("--restore", *inputs, name="restored", node_count=2)
    restored.run_command("keys", "confirm", "--all")
    editor.user.node = restored.nodes[0]
    check_objects()


def test_survivor_erases_no_replaced_file(start_released_cluster, start_cluster, tmp_path):
    old, editor = start_released_cluster(node_count=4)
    directory, survivor = SyncedDirectory(old, tmp_path / "files", editor.user), old.nodes[3]
    directory.write_files("lease.txt", "memo.txt")
    run_released_sync(directory)
    file_ids = directory.map_paths_to_ids()
    old.run_command("backup", "--output", tmp_path / "office.backup")
    # The survivor gets the markers when it returns, but no record of the new version.
    stop_and_await_nodes(old, [survivor])
    (directory.path / "lease.txt").write_text("Amended")
    run_released_sync(directory)
    survivor.command[0] = local_cluster.BINARY_PATH
    old.start_node(survivor)
    # The marker of this release shows that the file has no successor.
    editor.user.delete_file(directory.get_matter_id(), file_ids["memo.txt"], node=survivor)
    survivor.stop(signal.SIGINT)
    stop_nodes(old)
    # A repair can have copied the new version to the survivor.
    expected_texts = (["Contract 'lease.txt'"], ["Amended"])

    inputs = [tmp_path / "office.backup", survivor.data_dir]
    restored = start_cluster("--restore", *inputs, name="restored", node_count=2)
    restored.run_command("keys", "confirm", "--all")
    editor.user.node = restored.nodes[0]
    texts = directory.list_texts()
    assert texts in expected_texts
    stop_nodes(restored)
    merged = restore_cluster(start_cluster, "merged", tmp_path / "office.backup", editor.user)
    output = merged.run_command("merge", survivor.data_dir).stderr
    assert directory.list_texts() == texts
    assert ('synced file "lease.txt"' in output) == (texts != ["Amended"])
    merged.run_command("merge", old.directory)
    assert directory.list_texts() == ["Amended"]


@pytest.mark.parametrize("upgraded_index", [0, 1], ids=["released_editor", "released_backup"])
def test_archive_names_the_tables_that_edits_erased_from_it(
    start_released_cluster, start_cluster, tmp_path, upgraded_index
):
    old, editor = start_released_cluster(node_count=2)
    upgrade_nodes(old, [old.nodes[upgraded_index]])
    editor.user.node = old.nodes[1]
    path, table_ids = tmp_path / "office.backup", {f"rev_{index}" for index in range(8)}
    write_archive_during_table_edits(old, editor, table_ids, path)
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", path, editor.user)
    lost_ids = table_ids - editor.list_names("reviews").keys()
    assert lost_ids
    outputs = [run_seqsplit("backup", "--verify", path), new.run_command("merge", path)]
    for output in outputs:
        assert set(re.findall('can lack a change of "(rev_.)"', output.stderr)) == lost_ids


def test_released_node_that_joins_after_its_merge_stops_no_member(start_released_cluster, tmp_path):
    cluster, _ = start_released_cluster(node_count=3)
    merge_own_archive(cluster, tmp_path)
    upgrade_nodes(cluster, cluster.nodes)
    for index in range(3):
        joiner = cluster.describe_new_node(f"spare{index}")
        joiner.command[0] = RELEASED_BINARY_PATH
        cluster.start_node(joiner, wait_until_ready=False)
        wait_until(lambda: joiner.is_ready() or has_rejection(cluster))  # noqa: B023
        if has_rejection(cluster):
            break
    upgrade_nodes(cluster, [joiner])
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes))


def has_rejection(cluster):
    return "which a restore has replaced" in cluster.log_path.read_text()


def test_cluster_that_merged_its_own_archive_stops_for_its_successor(
    start_released_cluster, create_machine, tmp_path
):
    cluster, _ = start_released_cluster(node_count=3)
    *lost_nodes, survivor = cluster.nodes
    cluster.run_command("backup", "--output", tmp_path / "archive")
    cluster.run_command("merge", tmp_path / "archive")
    survivor.stop(signal.SIGTERM)
    run_only(cluster, [])
    start_successor(create_machine("successor"), survivor, replaced_node=survivor)
    for node in lost_nodes:
        node.command[0] = local_cluster.BINARY_PATH
    processes = [cluster.start_node(node, wait_until_ready=False) for node in lost_nodes]
    wait_until(lambda: all(process.poll() == 1 for process in processes))
