"""What a merge takes of matters, members and partly lost files."""

import shutil
import signal

import pytest
from library.test_library_outages import stop_and_await_nodes
from library_support import LibraryUser
from local_cluster import wait_until
from review_support import MatterEditor

from backups.restore_support import run_refused_restore, stop_nodes


def restore_cluster(start_cluster, name, archive_path, *users):
    cluster = start_cluster("--restore", archive_path, name=name, node_count=2)
    cluster.run_command("keys", "confirm", "--all")
    for user in users:
        user.node = cluster.nodes[0]
    return cluster


def test_merges_keep_the_order_of_a_source_that_ran_after_the_restore(start_cluster, tmp_path):
    first = start_cluster(name="first", node_count=2)
    ana, ben = LibraryUser(first, "Ana"), LibraryUser(first, "Ben")
    matter_id = ana.create_matter()
    first.run_command("backup", "--output", tmp_path / "first.backup")
    source = restore_cluster(start_cluster, "source", tmp_path / "first.backup", ana)
    target = restore_cluster(start_cluster, "target", tmp_path / "first.backup", ben)
    for role, expected_ids in (("read", {matter_id}), (None, set())):
        ana.set_member(matter_id, ben, role)
        source.run_command("backup", "--output", tmp_path / f"{role}.backup")
        target.run_command("merge", tmp_path / f"{role}.backup")
        assert ben.list_matter_ids() == expected_ids
    target.run_command("merge", tmp_path / "read.backup")
    assert ben.list_matter_ids() == set()


def test_merge_brings_the_settings_that_the_new_cluster_has_not_changed(start_cluster, tmp_path):
    old = start_cluster(name="old", node_count=2)
    ana = LibraryUser(old, "Ana")
    matter_id = ana.create_matter(expires_after={"anchor": "last_active_at", "days": 30})
    path = f"/v1/vector_stores/{matter_id}"
    old.run_command("backup", "--output", tmp_path / "office.backup")
    ana.request_json("POST", path, {"name": "Old name", "expires_after": None})
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "office.backup", ana)
    ana.request_json("POST", path, {"name": "New name"})
    for merged_path in (old.directory, tmp_path / "office.backup"):
        new.run_command("merge", merged_path)
        matter = ana.request_json("GET", path)
        assert (matter["name"], matter["expires_after"]) == ("New name", None)


def test_deleted_file_returns_in_no_version_of_the_old_cluster(start_cluster, tmp_path):
    old = start_cluster(name="old", node_count=2)
    editor = MatterEditor(LibraryUser(old, "Ana"))
    own_id = editor.user.upload_file(None, b"Attached in both clusters")["id"]
    first_ids = {name: editor.upload_file(name, "Version 0") for name in ("deleted", "kept")}
    old.run_command("backup", "--output", tmp_path / "office.backup")
    editor.request_json("POST", editor.files_path, {"file_id": own_id})
    for name, file_id in first_ids.items():
        for version in (1, 2):
            file_id = editor.upload_file(name, f"Version {version}", file_id)
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "office.backup", editor.user)
    editor.request_json("POST", editor.files_path, {"file_id": own_id})
    for file_id in (own_id, first_ids["deleted"]):
        editor.user.delete_file(editor.matter_id, file_id)
    new.run_command("merge", old.directory)
    (file,) = editor.list_files()
    assert (file["filename"], editor.user.download_file(file["id"])) == ("kept", b"Version 2")


def test_shorter_audit_period_of_an_earlier_cluster_is_left_out(start_cluster, tmp_path):
    def get_period(cluster):
        return cluster.nodes[0].request_json("/v1/admin/settings")["audit_retention_days"]

    old = start_cluster(name="old", node_count=2)
    old.run_command("settings", "audit_retention_days=100")
    old.run_command("backup", "--output", tmp_path / "first.backup")
    for day_count in (1, 200):
        old.run_command("settings", f"audit_retention_days={day_count}")
        old.run_command("backup", "--output", tmp_path / f"{day_count}.backup")
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "first.backup")
    new.run_command("backup", "--output", tmp_path / "new.backup")
    new.run_command("merge", tmp_path / "1.backup")
    assert get_period(new) == 100
    new.run_command("merge", tmp_path / "200.backup")
    assert get_period(new) == 200
    stop_nodes(new)
    paths = [tmp_path / "new.backup", tmp_path / "1.backup"]
    assert get_period(start_cluster("--restore", *paths, name="both", node_count=2)) == 100


def test_merge_reports_no_loss_of_a_file_that_the_cluster_has_deleted(start_cluster, tmp_path):
    cluster = start_cluster(node_count=5)
    editor, node = MatterEditor(LibraryUser(cluster, "Ana")), cluster.nodes[4]
    # The node has the manifest and lacks a part of about half of these files.
    file_ids = [editor.upload_file(f"{index}.txt", "Text") for index in range(24)]
    node.stop(signal.SIGTERM)
    shutil.copytree(node.data_dir, tmp_path / "store")
    cluster.start_node(node)
    for file_id in file_ids:
        editor.user.delete_file(editor.matter_id, file_id)
    result = cluster.run_command("merge", tmp_path / "store")
    assert "left out" not in result.stdout + result.stderr
    assert editor.list_files() == []


def test_survivor_adds_only_whole_files_and_names_the_others(start_cluster, tmp_path):
    old = start_cluster(name="old", node_count=6)
    editor = MatterEditor(LibraryUser(old, "Ana"))
    archived_id = editor.upload_file("archived.txt", "Text")
    old.run_command("backup", "--output", tmp_path / "office.backup")
    # A record's third copy is on this node with a probability of 1/4.
    survivor = old.nodes[5]
    file_ids = [editor.upload_file(f"{index}.txt", "Text", node=old.nodes[1]) for index in range(4)]
    for file_id in [archived_id, *file_ids]:
        editor.set_file_state(file_id, "signed", node=survivor)
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "office.backup", editor.user)
    warnings = new.run_command("merge", survivor.data_dir).stderr
    files = {file["filename"]: file for file in editor.list_files()}
    for name in ["archived.txt", *(f"{index}.txt" for index in range(4))]:
        assert (name in files) != (f'"{name}" of {editor.matter_id} is left out' in warnings)
    assert "archived.txt" in files
    for file in files.values():
        assert editor.user.download_file(file["id"]) == b"Text"
        assert file["attributes"] == {"state": "signed"}


def test_merge_spares_the_new_directory_of_another_merge(cluster, tmp_path, monkeypatch):
    (tmp_path / "temporary/seqsplit-merge-0").mkdir(parents=True)
    monkeypatch.setenv("TMPDIR", str(tmp_path / "temporary"))
    cluster.run_command("backup", "--output", tmp_path / "office.backup")
    cluster.run_command("merge", tmp_path / "office.backup")
    assert [path.name for path in (tmp_path / "temporary").iterdir()] == ["seqsplit-merge-0"]


def test_backup_needs_no_confirmed_change(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    MatterEditor(LibraryUser(cluster, "Ana")).write_checklist("chk_1", "Leases")
    stop_and_await_nodes(cluster, cluster.nodes[1:])
    # The command's final report to `doctor` is a change, and fails until this timeout.
    flags = ["--output", tmp_path / "office.backup", "--retry-timeout-s", 3]
    result = cluster.run_command("backup", *flags)
    assert ": 2 records" in result.stdout


@pytest.mark.parametrize("contents", [b"", bytes(4096)], ids=["empty", "zeroed"])
def test_restore_refuses_a_directory_with_a_damaged_archive(cluster, tmp_path, contents):
    (tmp_path / "share").mkdir()
    cluster.run_command("backup", "--output", tmp_path / "share/seqsplit-Mon.backup")
    (tmp_path / "share/seqsplit-Tue.backup").write_bytes(contents)
    assert (
        "seqsplit-Tue.backup"
        in run_refused_restore(tmp_path / "new", tmp_path / "share").splitlines()[-1]
    )


def test_earlier_archive_removes_no_file_of_the_latest(start_cluster, tmp_path):
    first = start_cluster(name="first", node_count=2)
    editor = MatterEditor(LibraryUser(first, "Ana"))
    draft_id = editor.upload_file("lease.txt", "Draft")
    first.run_command("backup", "--output", tmp_path / "Mon.backup")
    editor.upload_file("lease.txt", "Signed", draft_id)
    first.run_command("backup", "--output", tmp_path / "Tue.backup")
    stop_nodes(first)
    second = restore_cluster(start_cluster, "second", tmp_path / "Mon.backup", editor.user)
    duplicate_id = editor.upload_file("lease.txt", "Signed", draft_id)
    second.run_command("merge", tmp_path / "Tue.backup")
    editor.user.delete_file(editor.matter_id, duplicate_id)
    (file,) = editor.list_files()
    # The latest archive is larger, so the scan of the earlier one finds the file first.
    editor.user.upload_file(None, bytes(8 << 20), purpose="seqsplit.data")
    (tmp_path / "share").mkdir()
    second.run_command("backup", "--output", tmp_path / "share/Wed.backup")
    stop_nodes(second)
    (tmp_path / "Tue.backup").rename(tmp_path / "share/Tue.backup")
    restore_cluster(start_cluster, "third", tmp_path / "share", editor.user)
    assert editor.user.list_file_ids(editor.matter_id) == {file["id"]}
    assert editor.user.download_file(file["id"]) == b"Signed"


def test_restored_cluster_reuses_no_revision(start_cluster, tmp_path):
    old = start_cluster(name="old", node_count=2)
    editor = MatterEditor(LibraryUser(old, "Ana"))
    archived = editor.write_checklist("chk_1", "Archived")
    old.run_command("backup", "--output", tmp_path / "office.backup")
    lost = editor.write_checklist("chk_1", "After the backup")
    stop_nodes(old)
    restore_cluster(start_cluster, "new", tmp_path / "office.backup", editor.user)
    query = "?expected_revision={revision}"
    current = editor.write_checklist("chk_1", "Colleague's edit", query.format_map(archived))
    editor.write_checklist("chk_1", "Outdated", query.format_map(lost), expected_status=409)
    editor.write_checklist("chk_1", "Current", query.format_map(current))


def test_deletion_of_a_surplus_version_spares_the_latest(start_cluster, tmp_path):
    old = start_cluster(name="old", node_count=2)
    editor = MatterEditor(LibraryUser(old, "Ana"))
    first_id, second_id = (editor.upload_file("lease.txt", f"Version {n}") for n in (1, 2))
    # The backup is between the two requests of a replacement, so it has both versions.
    old.run_command("backup", "--output", tmp_path / "old.backup")
    editor.request_json("DELETE", f"{editor.files_path}/{first_id}?replaced_by={second_id}")
    latest_id = editor.upload_file("lease.txt", "Version 3", second_id)
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "old.backup", editor.user)
    editor.user.delete_file(editor.matter_id, first_id)
    new.run_command("backup", "--output", old.directory / "new.backup")
    new.run_command("merge", *(node.data_dir for node in old.nodes))
    assert editor.user.list_file_ids(editor.matter_id) == {latest_id}
    assert editor.user.download_file(latest_id) == b"Version 3"
    stop_nodes(new)
    restore_cluster(start_cluster, "third", old.directory, editor.user)
    assert editor.user.list_file_ids(editor.matter_id) == {latest_id}
    assert editor.user.download_file(latest_id) == b"Version 3"


def test_survivor_knows_the_replacements_during_a_backup_hold(start_cluster, tmp_path):
    old = start_cluster(name="old", node_count=5)
    editor, survivor = MatterEditor(LibraryUser(old, "Ana")), old.nodes[4]
    draft_ids = [editor.upload_file(f"{index}.txt", "Draft") for index in range(6)]
    old.run_command("backup", "--output", tmp_path / "office.backup")
    # A gateway has a copy of each of its records, and a third of those of another gateway.
    signed_ids = [editor.upload_file(f"{n}.txt", "Signed", node=survivor) for n in range(6)]
    for draft_id, signed_id in zip(draft_ids, signed_ids, strict=True):
        path = f"{editor.files_path}/{draft_id}?replaced_by={signed_id}"
        editor.request_json("DELETE", path, node=old.nodes[1])
    survivor.stop(signal.SIGTERM)
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "office.backup", editor.user)
    assert editor.user.list_file_ids(editor.matter_id) == set(draft_ids)
    new.run_command("merge", survivor.data_dir)
    assert editor.user.list_file_ids(editor.matter_id) == set(signed_ids)


def test_merge_erases_no_file_that_nobody_deleted(start_cluster, tmp_path):
    """One matter expires in the idle old cluster. In another, the clusters replace the versions of
    two files by each other, the second during a backup's hold."""
    old = start_cluster(name="old", node_count=2)
    ana = LibraryUser(old, "Ana")
    editor, idle_editor, unused_id = MatterEditor(ana), MatterEditor(ana), ana.create_matter()
    pairs = [
        [editor.upload_file(name, name + text) for text in "12"] for name in ("a.txt", "b.txt")
    ]
    idle_file_id = idle_editor.upload_file("lease.txt", "The rent is 900.")
    run_backup = ["backup", "--output", tmp_path / "archive"]
    old.run_command(*run_backup)

    def replace_file(file_id, successor_id):
        editor.request_json("DELETE", f"{editor.files_path}/{file_id}?replaced_by={successor_id}")

    for pair in pairs:
        replace_file(*pair)
    policy = {"expires_after": {"anchor": "last_active_at", "days": 0.00001}}
    for matter_id in (idle_editor.matter_id, unused_id):
        ana.request_json("POST", f"/v1/vector_stores/{matter_id}", policy)
    new = restore_cluster(start_cluster, "new", tmp_path / "archive")
    wait_until(lambda: ana.list_matter_ids() == {editor.matter_id})
    stop_nodes(old)
    ana.node = new.nodes[0]
    ana.request_json("POST", f"{idle_editor.files_path}/{idle_file_id}", {"attributes": {"a": 1}})
    for pair in pairs:
        replace_file(*reversed(pair))
        new.run_command(*run_backup)
    new.run_command("merge", old.directory)
    assert ana.list_matter_ids() == {editor.matter_id, idle_editor.matter_id}
    assert ana.list_file_ids(editor.matter_id) == {pair[0] for pair in pairs}
    assert ana.download_file(idle_file_id) == b"The rent is 900."


def test_merge_of_a_restore_from_an_older_backup_undoes_no_change_of_a_matter(
    start_cluster, tmp_path
):
    old = start_cluster(name="old", node_count=2)
    ana = LibraryUser(old, "Ana")
    policy = {"anchor": "last_active_at", "days": 30}
    matter_ids = [ana.create_matter(expires_after=policy) for _ in range(2)]
    deleted_path, changed_path = (f"/v1/vector_stores/{matter_id}" for matter_id in matter_ids)
    old.run_command("backup", "--output", tmp_path / "Mon.backup")
    ana.request_json("DELETE", deleted_path)
    ana.request_json("POST", changed_path, {"name": "Legal hold", "expires_after": None})
    old.run_command("backup", "--output", tmp_path / "Tue.backup")
    stop_nodes(old)
    first = restore_cluster(start_cluster, "first", tmp_path / "Mon.backup", ana)
    for path in (deleted_path, changed_path):
        ana.request_json("POST", path, {"description": "Wednesday"})
    stop_nodes(first)
    second = restore_cluster(start_cluster, "second", tmp_path / "Tue.backup", ana)
    for _ in range(2):
        second.run_command("merge", first.directory)
        (matter,) = ana.request_json("GET", "/v1/vector_stores")["data"]
        settings = [matter[name] for name in ("name", "expires_after", "description")]
        assert settings == ["Legal hold", None, "Wednesday"]
