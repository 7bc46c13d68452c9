"""A survivor that has the deletion of a moved file, but not its copy, erases no archived file."""

import contextlib
import re
import signal
import sqlite3
from pathlib import Path

import pytest
from library_support import LibraryUser
from review_support import MatterEditor
from sync_support import SyncedDirectory

from backups.test_library_merges import restore_cluster


@pytest.fixture
def old_cluster(start_cluster):
    return start_cluster(name="old", node_count=4)


@pytest.fixture(params=["restore", "merge"])
def add_survivor(request, start_cluster, old_cluster, tmp_path):
    """Returns a function that combines the archive with one survivor, which has no file's parts.

    That function returns the new cluster, and the names of the files in the warnings.
    """

    def combine_inputs(*users):
        for node in reversed(old_cluster.nodes):
            node.stop(signal.SIGINT)
        survivor, archive = old_cluster.nodes[-1], tmp_path / "archive"
        delete_stored_parts(survivor)
        if request.param == "merge":
            cluster = restore_cluster(start_cluster, "new", archive, *users)
            output = cluster.run_command("merge", survivor.data_dir).stderr
        else:
            cluster = start_cluster("--restore", archive, survivor.data_dir, name="new")
            cluster.run_command("keys", "confirm", "--all")
            output = cluster.log_path.read_text()
        for user in users:
            user.node = cluster.nodes[0]
        assert "was deleted after the backup" not in output
        cluster.run_command("merge", survivor.data_dir)  # A repeat changes nothing.
        return cluster, sorted(
            re.findall('the file "(.*)" .file-.* moved .*after the backup', output)
        )

    return combine_inputs


def delete_stored_parts(node):
    with contextlib.closing(sqlite3.connect(Path(node.data_dir, "records.db"))) as database:
        for table in ("record_headers", "record_summaries"):  # Only parts have such IDs.
            database.execute(f"DELETE FROM {table} WHERE key >= ?", [b"resp_1"])
        database.commit()


def attach_file(editor, file_id):
    editor.request_json("POST", editor.files_path, {"file_id": file_id})


def move_file(source, target, file_id):
    attach_file(target, file_id)
    source.user.delete_file(source.matter_id, file_id)


def read_texts(editor):
    return sorted(editor.user.download_file(file["id"]).decode() for file in editor.list_files())


def test_moves_lose_no_file_and_deletions_hold(old_cluster, add_survivor, tmp_path):
    ana, ben = LibraryUser(old_cluster, "Ana"), LibraryUser(old_cluster, "Ben")
    source, target, erased = (MatterEditor(ana) for _ in range(3))
    other = MatterEditor(ben)
    moved_names = ["edited first", "moved", "moved twice", "uploaded by another"]
    deleted_names = ["copy archived", "copy deleted", "deleted", "everywhere", "matter deleted"]
    ids = {name: source.upload_file(name, name) for name in moved_names + deleted_names}
    source.set_file_state(ids["moved"], "privileged")
    own_id = ana.upload_file(None, b"own", filename="own")["id"]
    attach_file(target, ids["copy archived"])
    old_cluster.run_command("backup", "--output", tmp_path / "archive")

    move_file(source, target, source.upload_file("edited first", "Edit", ids["edited first"]))
    for name in ("moved", "moved twice", "copy deleted"):
        move_file(source, target, ids[name])
    target.set_file_state(ids["moved"], "signed")
    third = MatterEditor(ana)
    move_file(target, third, ids["moved twice"])
    ana.delete_file(target.matter_id, ids["copy deleted"])
    other_id = other.upload_file("other name", "uploaded by another")
    for name in ("uploaded by another", "copy archived", "deleted"):
        ana.delete_file(source.matter_id, ids[name])
    attach_file(target, ids["everywhere"])
    ana.request_json("DELETE", f"/v1/files/{ids['everywhere']}")
    move_file(source, erased, ids["matter deleted"])
    ana.request_json("DELETE", f"/v1/vector_stores/{erased.matter_id}")
    attach_file(target, own_id)
    ana.request_json("DELETE", f"/v1/me/files/{own_id}")

    cluster, warned_names = add_survivor(ana, ben)
    assert read_texts(source) == ["edited first"]
    assert read_texts(target) == ["copy archived", "moved", "own"]
    assert (read_texts(third), read_texts(other)) == (["moved twice"], ["uploaded by another"])
    assert [file["attributes"] for file in target.list_files()] == [{}] * 3
    assert ana.request_json("GET", f"/v1/files/{ids['moved']}/text")["text"] == "moved"
    assert ana.list_file_ids(None) == set()
    assert warned_names == sorted([*moved_names, "own"])

    ana.delete_file(target.matter_id, own_id)
    cluster.run_command("merge", *(node.data_dir for node in old_cluster.nodes))
    assert read_texts(source) == []
    assert read_texts(target) == ["Edit", "copy archived", "moved"]
    moved_file = target.request_json("GET", f"{target.files_path}/{ids['moved']}")
    assert moved_file["attributes"] == {"state": "signed"}
    assert (read_texts(third), ben.list_file_ids(other.matter_id)) == (["moved twice"], {other_id})


def test_deletion_of_the_first_matter_can_end_a_move(old_cluster, add_survivor, tmp_path):
    source = MatterEditor(LibraryUser(old_cluster, "Ana"))
    user, middle, target = source.user, MatterEditor(source.user), MatterEditor(source.user)
    texts = {"attached": "Clause. " * 50000, "moved": "Lease", "moved twice": "Memo"}
    ids = {name: source.upload_file(name, text) for name, text in texts.items()}
    deleted_id = source.upload_file("deleted", "Draft")
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    attach_file(target, ids["attached"])
    move_file(source, target, ids["moved"])
    attach_file(middle, ids["moved twice"])
    user.request_json("DELETE", f"/v1/vector_stores/{source.matter_id}")
    attach_file(target, ids["moved twice"])
    user.request_json("DELETE", f"/v1/vector_stores/{middle.matter_id}")

    _, warned_names = add_survivor(user)
    assert user.list_matter_ids() == {target.matter_id}
    assert read_texts(target) == sorted(texts.values())
    assert warned_names == sorted(texts)
    user.request_json("GET", f"/v1/files/{deleted_id}", expected_status=404)


def test_replaced_and_moved_file_of_a_deleted_matter_is_named(old_cluster, add_survivor, tmp_path):
    source = MatterEditor(LibraryUser(old_cluster, "Ana"))
    user, target = source.user, MatterEditor(source.user)
    draft_id = source.upload_file("draft", "The rent is 900.")
    source.upload_file("deleted", "The term is 5 years.")
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    final_id = source.upload_file("final", "The rent is 950.")
    user.delete_file(source.matter_id, f"{draft_id}?replaced_by={final_id}")
    attach_file(target, final_id)
    user.request_json("DELETE", f"/v1/vector_stores/{source.matter_id}")

    _, warned_names = add_survivor(user)
    assert warned_names == ["draft"]


def test_sync_loses_no_renamed_and_edited_file(old_cluster, add_survivor, tmp_path):
    directory = SyncedDirectory(old_cluster, tmp_path / "contracts")
    directory.write_files("deleted.txt", "kept.txt", "one.txt", "two.txt")
    directory.run_sync()
    old_cluster.run_command("backup", "--output", tmp_path / "archive")
    (directory.path / "deleted.txt").unlink()
    directory.run_sync()
    for name in ("one.txt", "two.txt"):
        (directory.path / name).unlink()
        directory.write_files(f"signed/{name}")
    directory.run_sync()

    directory.cluster, warned_names = add_survivor(directory.user)
    assert directory.list_paths() == ["kept.txt", "one.txt", "two.txt"]
    assert directory.list_texts() == [f"Contract {name!a}" for name in directory.list_paths()]
    assert warned_names == ["one.txt", "two.txt"]
    directory.run_sync()
    assert directory.list_paths() == ["kept.txt", "signed/one.txt", "signed/two.txt"]


def test_deletion_refuses_an_invalid_can_be_renamed(start_cluster):
    editor = MatterEditor(LibraryUser(start_cluster(node_count=2), "Ana"))
    path = f"{editor.files_path}/{editor.upload_file('a.txt', 'Text')}?can_be_renamed=1"
    assert "can_be_renamed" in editor.request_json("DELETE", path, None, 400)["error"]["message"]
    assert len(editor.list_files()) == 1
