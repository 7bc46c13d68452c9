"""Seeded edits, outages, backups, restores and merges of the library, compared with a model.

SEQSPLIT_LIBRARY_SEED_COUNT sets the number of seeds.
"""

import collections
import contextlib
import os
import random
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from library.test_library_outages import stop_and_await_nodes
from library_support import LibraryUser
from local_cluster import BINARY_PATH, wait_until
from review_support import MatterEditor

from backups.restore_support import copy_directories, start_nodes, stop_nodes

SEED_COUNT = int(os.environ.get("SEQSPLIT_LIBRARY_SEED_COUNT", "2"))
OBJECT_COUNT = 5  # Of each kind.


class LibraryModel:
    """`histories` has the confirmed values of each key. The last is None after a deletion.

    The keys are (kind, index). A "verdict" belongs to the "table", and a "state" to the "file"
    with its index. Each edit of a "synced" file replaces it.
    """

    def __init__(self, editor, seed):
        self.editor, self.generator = editor, random.Random(seed)
        self.histories = collections.defaultdict(list)
        self.edit_count, self.tables, self.file_ids = 0, {}, {}
        for index in range(OBJECT_COUNT):
            self.file_ids["state", index] = editor.upload_file(f"state {index}", "Text")
            for kind in ("checklist", "table", "verdict", "state", "synced"):
                self.edit_object(kind, index)

    def get_values(self):
        return {key: history[-1] for key, history in self.histories.items() if history[-1]}

    def edit_object(self, kind, index, **options):
        self.edit_count += 1
        editor, key, value = self.editor, (kind, index), f"value {self.edit_count}"
        if kind == "checklist":
            editor.write_checklist(f"chk_{index}", value, **options)
        elif kind == "table":
            self.tables[index] = editor.write_table(f"rev_{index}", value, **options)
        elif kind == "verdict":
            # Several at once reach the number of result files at which they are merged.
            for verdict in self.generator.choices(["pass", "fail"], k=3):
                reply = editor.write_verdict(self.tables[index], 0, verdict, **options)
                self.histories[key].append((verdict, reply["revision"]))
            return
        elif kind == "state":
            editor.set_file_state(self.file_ids[key], value, **options)
        else:
            replaced_id = self.file_ids.get(key)
            self.file_ids[key] = editor.upload_file(
                f"synced {index}", value, replaced_id, **options
            )
        self.histories[key].append(value)

    def delete_object(self, kind, index, **options):
        if kind in ("table", "verdict"):
            path, keys = f"/v1/reviews/rev_{index}", [("table", index), ("verdict", index)]
        elif kind == "checklist":
            path, keys = f"/v1/checklists/chk_{index}", [(kind, index)]
        else:
            path, keys = f"{self.editor.files_path}/{self.file_ids[kind, index]}", [(kind, index)]
        self.editor.request_json("DELETE", path, **options)
        for key in keys:
            self.histories[key].append(None)

    def change_objects(self, nodes, edit_count, deletion_count=0, excluded_keys=()):
        changes = [self.edit_object] * edit_count + [self.delete_object] * deletion_count
        self.generator.shuffle(changes)
        for change in changes:
            key = self.generator.choice(sorted(self.get_values().keys() - set(excluded_keys)))
            change(*key, node=self.generator.choice(nodes))

    def list_versions(self, node):
        """Returns a (key, value) pair for each visible version."""
        editor, versions = self.editor, []
        editor.user.node = node
        for object_id, name in editor.list_names("checklists").items():
            versions.append((("checklist", int(object_id[4:])), name))
        for object_id, name in editor.list_names("reviews").items():
            index = int(object_id[4:])
            versions.append((("table", index), name))
            for result in editor.read_verdicts(object_id).values():
                versions.append((("verdict", index), (result["verdict"], result["revision"])))
        for file in editor.list_files():
            kind, index = file["filename"].split()
            text = editor.user.download_file(file["id"]).decode()
            value = text if kind == "synced" else file["attributes"]["state"]
            versions.append(((kind, int(index)), value))
        return versions

    def read_values(self, node):
        versions = self.list_versions(node)
        assert len(dict(versions)) == len(versions), versions
        return dict(versions)


def has_first_page(archive_path):
    with contextlib.suppress(FileNotFoundError):
        paths = archive_path.parent.glob(f"{archive_path.name}*.partial")
        return any(path.stat().st_size > 256 << 10 for path in paths)
    return True  # The command has renamed the file.


def write_archive_under_edits(cluster, model, path):
    model.editor.user.upload_file(None, bytes(12 << 20), purpose="seqsplit.data")
    command = [BINARY_PATH, "backup", "--output", path, "--cluster", cluster.cluster_file]
    with subprocess.Popen(command) as backup:
        # The pause follows the first page, which has the manifests, and precedes most parts.
        while backup.poll() is None and not has_first_page(path):
            time.sleep(0.001)
        backup.send_signal(signal.SIGSTOP)
        try:
            model.change_objects(cluster.nodes, 10)
        finally:
            backup.send_signal(signal.SIGCONT)
        while backup.poll() is None:
            model.change_objects(cluster.nodes, 1)
    assert backup.returncode == 0


def check_restored_versions(model, versions, backup_indices):
    assert dict(versions).keys() == model.get_values().keys()
    # A replacement is an upload and a deletion, and the inputs can have only the upload.
    for key, count in collections.Counter(key for key, _ in versions).items():
        assert count <= (2 if key[0] == "synced" else 1), versions
    for key, value in versions:
        assert value in model.histories[key][backup_indices[key] :], key


def copy_stopped_directories(cluster, path):
    stop_nodes(cluster)
    copy_directories(cluster.nodes, path)
    start_nodes(cluster)


def has_restored_stores(cluster):
    return all(node.request_json("/v1/records")["is_complete"] for node in cluster.nodes)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_library_has_every_confirmed_change(start_cluster, tmp_path, seed):
    old = start_cluster(node_count=6, name="old")
    model = LibraryModel(MatterEditor(LibraryUser(old, "Ana")), seed)
    stopped_nodes = model.generator.sample(old.nodes, 2)
    running_nodes = stop_and_await_nodes(old, stopped_nodes)
    model.change_objects(running_nodes, 15, 1)
    assert model.read_values(running_nodes[0]) == model.get_values()
    for node in stopped_nodes:
        old.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in old.nodes) and has_restored_stores(old))
    assert model.read_values(stopped_nodes[0]) == model.get_values()

    # Replaced versions outlast a backup by minutes, so only the copies have their markers.
    backup_indices = {key: len(history) - 1 for key, history in model.histories.items()}
    if seed % 2 == 0:
        write_archive_under_edits(old, model, tmp_path / "backup")
        # The survivor below could make up for what the archive lacks.
        trial = start_cluster("--restore", tmp_path / "backup", name="trial", node_count=2)
        trial.run_command("keys", "confirm", "--all")
        check_restored_versions(model, model.list_versions(trial.nodes[0]), backup_indices)
        stop_nodes(trial)
    else:
        copy_stopped_directories(old, tmp_path / "backup")
        wait_until(lambda: has_restored_stores(old))
    model.change_objects(old.nodes, 30, 2)
    stop_nodes(old)

    # Every record has a copy on the founder, so another survivor lacks some.
    survivor = model.generator.choice(old.nodes[1:])
    new = start_cluster(
        "--restore", tmp_path / "backup", survivor.data_dir, name="new", node_count=2
    )
    new.run_command("keys", "confirm", "--all")
    restored_versions, old_values = model.list_versions(new.nodes[1]), model.get_values()
    check_restored_versions(model, restored_versions, backup_indices)

    # Two clusters' replacements of one file are two files.
    forked_keys = [
        key for key, value in restored_versions if key[0] == "synced" and value != old_values[key]
    ]
    model.change_objects(new.nodes, 8, 2, forked_keys)
    expected_keys = {key for key in model.get_values() if key[0] in ("checklist", "table")}
    with ThreadPoolExecutor(1) as executor:
        merge = executor.submit(new.run_command, "merge", old.directory)
        while not merge.done():
            object_ids = [
                *model.editor.list_names("checklists"),
                *model.editor.list_names("reviews"),
            ]
            assert len(object_ids) == len(expected_keys), object_ids
        assert "left out" not in merge.result().stderr
    for node in new.nodes:
        assert model.read_values(node) == model.get_values()
