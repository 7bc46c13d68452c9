"""The deletion of a table or checklist covers the earlier versions that a backup holds."""

from library_support import LibraryUser
from review_support import MatterEditor

from backups.restore_support import stop_nodes
from backups.test_library_merges import restore_cluster


def test_deletion_covers_a_held_version_of_a_merged_cluster(start_cluster, tmp_path):
    def write_objects(name):
        editor.write_checklist("chk_1", name)
        editor.write_table("rev_1", name)

    old = start_cluster(name="old", node_count=2)
    editor = MatterEditor(LibraryUser(old, "Ana"))
    old.run_command("backup", "--output", tmp_path / "old.backup")
    write_objects("Old")
    stop_nodes(old)
    new = restore_cluster(start_cluster, "new", tmp_path / "old.backup", editor.user)
    write_objects("New")
    new.run_command("merge", old.directory)
    new.run_command("backup", "--output", tmp_path / "new.backup")
    write_objects("Edited")
    for kind, object_id in [("checklists", "chk_1"), ("reviews", "rev_1")]:
        editor.request_json("DELETE", f"/v1/{kind}/{object_id}")
        assert [editor.list_names(kind, node=node) for node in new.nodes] == [{}, {}]
