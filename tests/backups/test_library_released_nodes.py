"""The library with nodes of release 0.3.0, whose `seqsplit` is at SEQSPLIT_RELEASED_BINARY."""

import os
import signal

import local_cluster
import pytest
from library_support import LibraryUser
from review_support import MatterEditor

from backups.restore_support import stop_nodes
from backups.test_library_merges import restore_cluster

RELEASED_BINARY_PATH = os.environ.get("SEQSPLIT_RELEASED_BINARY")
pytestmark = pytest.mark.skipif(not RELEASED_BINARY_PATH, reason="It needs release 0.3.0")


def upgrade_nodes(cluster, nodes):
    for node in nodes:
        node.stop(signal.SIGTERM)
        node.command[0] = local_cluster.BINARY_PATH
        cluster.start_node(node)


@pytest.mark.parametrize("deletes_successor", [False, True], ids=["update", "deletion"])
def test_replaced_file_stays_deleted(start_cluster, monkeypatch, tmp_path, deletes_successor):
    with monkeypatch.context() as patch:
        patch.setattr(local_cluster, "BINARY_PATH", RELEASED_BINARY_PATH)
        cluster = start_cluster()
    editor, old_node = MatterEditor(LibraryUser(cluster, "Ana")), cluster.nodes[2]
    editor.user.validate_reply = lambda *arguments: None  # The two releases' schemas differ.
    upgrade_nodes(cluster, cluster.nodes[:2])
    draft_id = editor.upload_file("lease.txt", "Draft")
    cluster.run_command("backup", "--output", tmp_path / "office.backup")
    signed_id = editor.upload_file("lease.txt", "Signed", draft_id)
    if deletes_successor:
        editor.user.delete_file(editor.matter_id, signed_id, node=old_node)
    else:
        editor.set_file_state(signed_id, "final", node=old_node)
    upgrade_nodes(cluster, [old_node])
    for node in cluster.nodes:
        file_ids = [file["id"] for file in editor.list_files(node=node)]
        assert file_ids == ([] if deletes_successor else [signed_id])


def test_upgrade_keeps_a_merged_verdict(start_cluster, monkeypatch, tmp_path):
    with monkeypatch.context() as patch:
        patch.setattr(local_cluster, "BINARY_PATH", RELEASED_BINARY_PATH)
        old = start_cluster(name="old", node_count=2)
        editor = MatterEditor(LibraryUser(old, "Ana"))
        table = editor.write_table("rev_1", "Leases")
        editor.write_verdict(table, 0, "pass")
        old.run_command("backup", "--output", tmp_path / "office.backup")
        editor.write_verdict(table, 0, "fail")
        stop_nodes(old)
        new = restore_cluster(start_cluster, "new", tmp_path / "office.backup", editor.user)
        for _ in range(8):  # The ninth result file replaces the earlier eight.
            editor.write_verdict(table, 1, "pass")
        new.run_command("merge", old.directory)
    upgrade_nodes(new, new.nodes)
    assert editor.read_verdicts("rev_1")[0]["verdict"] == "fail"
    editor.write_verdict(table, 0, "pass")
    assert editor.read_verdicts("rev_1")[0]["verdict"] == "pass"
