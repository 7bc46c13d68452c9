"""A synced file keeps its identity through moves, other clients' changes and an upgrade."""

import hashlib
import json
import os
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest
from library_support import LibraryUser, encode_form
from local_cluster import wait_until
from sync_support import SyncedDirectory

RUSSIAN_TEXT = "Договор аренды"


@pytest.fixture
def directory(cluster, tmp_path):
    return SyncedDirectory(cluster, tmp_path / "contracts")


@pytest.fixture
def other_file_system(tmp_path):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as path:
        if os.stat(path).st_dev == tmp_path.stat().st_dev:
            pytest.skip("the temporary directory is on /dev/shm")
        yield Path(path)


def test_renamed_file_keeps_its_id_text_and_attributes(directory):
    directory.write_files("old/b.txt")
    (directory.path / "draft.txt").write_bytes(RUSSIAN_TEXT.encode("cp1251"))
    directory.run_sync("--encoding", "windows-1251")
    ids, texts = directory.map_paths_to_ids(), directory.list_texts()
    matter_path = f"/v1/vector_stores/{directory.get_matter_id()}"
    file_path = f"{matter_path}/files/{ids['draft.txt']}"
    directory.user.request_json("POST", file_path, {"attributes": {"client": "acme"}})
    (directory.path / "draft.txt").rename(directory.path / "zenith.txt")
    (directory.path / "old").rename(directory.path / "new")
    assert directory.run_sync().stdout == "2 files: 0 uploaded, 2 moved, 0 deleted, 0 failed\n"
    assert directory.map_paths_to_ids() == {
        "zenith.txt": ids["draft.txt"],
        "new/b.txt": ids["old/b.txt"],
    }
    assert directory.list_texts() == texts
    assert directory.user.request_json("GET", file_path)["attributes"]["client"] == "acme"
    for query, names in [("zenith", ["zenith.txt"]), ("draft", [])]:
        body = {"query": query, "ranking_options": {"ranker": "none"}}
        hits = directory.user.request_json("POST", f"{matter_path}/search", body)["data"]
        assert [hit["filename"] for hit in hits] == names


def test_another_key_of_the_person_continues_the_sync(directory):
    directory.write_files("a.txt", "b.txt")
    directory.run_sync()
    file_id = directory.map_paths_to_ids()["a.txt"]
    path = f"/v1/admin/keys/{directory.user.id}/rotate"
    key = directory.user.node.request_json(path, {"hand_over_records": True})
    directory.user.api_key = directory.arguments[-1] = key["api_key"]
    (directory.path / "a.txt").rename(directory.path / "c.txt")
    (directory.path / "b.txt").unlink()
    assert directory.run_sync().stdout == "1 files: 0 uploaded, 1 moved, 1 deleted, 0 failed\n"
    assert directory.map_paths_to_ids() == {"c.txt": file_id}


def test_version_with_text_follows_its_renamed_successor(directory):
    directory.write_files("a.txt", "b.txt")
    directory.run_sync()
    (directory.path / "a.txt").write_bytes(RUSSIAN_TEXT.encode("cp1251"))
    directory.run_sync()
    (directory.path / "a.txt").rename(directory.path / "c.txt")
    directory.run_sync()
    assert directory.list_paths() == ["b.txt", "c.txt", "c.txt"]


def test_version_with_text_does_not_follow_an_empty_file_with_another_name(directory):
    directory.write_files("Acme/other.txt", "Acme/lease.txt")
    directory.run_sync()
    (directory.path / "Acme/lease.txt").write_text("")
    directory.run_sync()
    (directory.path / "Acme/lease.txt").rename(directory.path / "New Text Document.txt")
    directory.run_sync()
    assert directory.list_paths() == ["Acme/other.txt", "New Text Document.txt"]


def test_corrected_encoding_converts_only_the_files_that_depend_on_it(directory):
    directory.write_files("a.txt")
    (directory.path / "b.txt").write_bytes(RUSSIAN_TEXT.encode("cp1251"))
    directory.run_sync("--encoding", "windows-1252")
    assert "1 uploaded" in directory.run_sync("--encoding", "windows-1251").stdout
    assert "0 uploaded" in directory.run_sync("--encoding", "windows-1251").stdout
    assert "b.txt" in directory.run_sync("--encoding", "utf-8", check=False).stderr
    assert directory.list_texts() == ["Contract 'a.txt'", RUSSIAN_TEXT]


@pytest.mark.parametrize("has_source", [False, True], ids=["uploaded", "synced elsewhere"])
def test_another_encoding_replaces_no_file_of_another_origin(directory, has_source):
    directory.write_files("a.txt")
    content = RUSSIAN_TEXT.encode("cp1251")
    (directory.path / "b.txt").write_bytes(content)
    matter_id = directory.user.create_matter()

    def upload_file(encoding, **fields):
        body, headers = encode_form(content, "b.txt", **fields)
        path = f"/v1/vector_stores/{matter_id}/files?encoding={encoding}"
        return directory.user.request_json("POST", path, body, headers=headers)["id"]

    fields = {"sync_source": '{"id": "first", "path": "b.txt"}'} if has_source else {}
    file_id = upload_file("windows-1251", attributes='{"path": "b.txt"}', **fields)
    for _ in range(2):
        assert f"b.txt ({file_id})" in directory.run_sync("--encoding", "windows-1252").stderr
    # The node does not rely on the client's plan.
    assert upload_file("windows-1252", sync_source='{"id": "second", "path": "b.txt"}') == file_id
    assert directory.list_texts() == ["Contract 'a.txt'", RUSSIAN_TEXT]


def test_rename_of_a_shared_file_deletes_no_text_of_another_encoding(cluster, directory, tmp_path):
    other = SyncedDirectory(cluster, tmp_path / "other", directory.user)
    encodings = {directory: "windows-1251", other: "windows-1252"}
    for synced, encoding in encodings.items():
        synced.write_files("a.txt")
        (synced.path / "b.txt").write_bytes(RUSSIAN_TEXT.encode("cp1251"))
        synced.run_sync("--encoding", encoding)
    for synced, encoding in reversed(encodings.items()):
        (synced.path / "a.txt").rename(synced.path / "c.txt")
        (synced.path / "b.txt").rename(synced.path / "d.txt")
        synced.run_sync("--encoding", encoding)
    assert "b.txt" in directory.run_sync().stderr
    assert directory.list_paths() == ["b.txt", "c.txt", "d.txt"]
    wrong_id = directory.map_paths_to_ids()["d.txt"]
    directory.user.request_json("DELETE", f"/v1/files/{wrong_id}")
    directory.run_sync()
    assert directory.list_paths() == ["c.txt", "d.txt"]
    assert directory.list_texts() == ["Contract 'a.txt'", RUSSIAN_TEXT]


def test_other_clients_do_not_end_the_tracking_of_a_file(cluster, directory):
    directory.write_files("attached.txt", "dropped.txt", "kept.txt", "tagged.txt")
    directory.run_sync()
    ids, matter_id = directory.map_paths_to_ids(), directory.get_matter_id()
    colleague = LibraryUser(cluster, "Ben")
    directory.user.set_member(matter_id, colleague, "edit")
    path = f"/v1/vector_stores/{matter_id}/files"
    colleague.request_json("POST", f"{path}/{ids['tagged.txt']}", {"attributes": {"a": 1}})
    colleague.request_json("POST", path, {"file_id": ids["attached.txt"], "attributes": {}})
    content = (directory.path / "dropped.txt").read_bytes()
    attributes = '{"path": "dropped.txt"}'
    colleague.upload_file(matter_id, content, filename="dropped.txt", attributes=attributes)
    (directory.path / "tagged.txt").write_text("Amended")
    (directory.path / "attached.txt").unlink()
    (directory.path / "dropped.txt").unlink()
    directory.run_sync()
    assert directory.list_texts() == ["Amended", "Contract 'kept.txt'"]


def test_file_of_two_directories_stays_until_both_lack_it(cluster, directory, tmp_path):
    signed = SyncedDirectory(cluster, tmp_path / "signed", directory.user)
    directory.write_files("lease.txt", "notes.txt")
    signed.write_files("deed.txt")
    directory.run_sync()
    (directory.path / "lease.txt").rename(signed.path / "lease.txt")
    signed.run_sync()
    assert "lease.txt" in directory.run_sync().stderr
    assert directory.list_paths() == ["deed.txt", "lease.txt", "notes.txt"]
    (signed.path / "lease.txt").unlink()
    signed.run_sync()
    assert directory.list_paths() == ["deed.txt", "notes.txt"]


@pytest.mark.parametrize("flags", [[], ["--prune"]])
def test_other_drive_in_a_subdirectory_deletes_nothing(directory, other_file_system, flags):
    directory.write_files("letter.txt")
    (directory.path / "scans").symlink_to(other_file_system)
    directory.write_files("scans/index.txt", "scans/template.txt", "scans/2024/will.txt")
    directory.run_sync()
    ids = set(directory.map_paths_to_ids().values())
    (directory.path / "scans").unlink()
    directory.write_files("scans/template.txt")
    (directory.path / "scans/index.txt").write_text("Another index")
    errors = [directory.run_sync(*flags).stderr for _ in range(2)]
    assert {file["id"] for file in directory.list_files()} > ids
    assert "scans/index.txt" in errors[-1] and "scans/2024/will.txt" in errors[-1]


def test_other_directory_with_a_common_file_deletes_nothing(directory, tmp_path):
    directory.write_files("template.txt", "will.txt")
    directory.run_sync()
    directory.path.rename(tmp_path / "first")
    directory.write_files("template.txt")
    for _ in range(2):
        assert "will.txt" in directory.run_sync().stderr
    assert directory.list_paths() == ["template.txt", "will.txt"]


def compute_legacy_attributes(path):
    """Returns the attributes with which release 0.3.0 identified the directory `path`."""
    machine_id_path = Path("/etc/machine-id")
    machine_id = machine_id_path.read_text().strip() if machine_id_path.exists() else ""
    device = path.stat().st_dev
    uuids = [
        link.name for link in Path("/dev/disk/by-uuid").glob("*") if link.stat().st_rdev == device
    ]
    file_system_id = uuids[0] if uuids else os.statvfs(path).f_fsid
    if file_system_id == 0:
        pytest.skip("the file system has no ID")
    identity = f"sync/{machine_id or os.uname().nodename}/{file_system_id}"
    parents = [parent for parent in path.resolve().parents if parent.stat().st_dev == device]
    return {
        "directory": str(path),
        "source_id": "0123456789abcdef",
        "volume_id": hashlib.sha256(identity.encode()).hexdigest(),
        "mount_point": str(parents[-1]),
    }


def is_on_another_drive(path):
    """Returns whether `path` is on a block device that shares no drive with the root directory."""

    def list_drives(target):
        command = ["findmnt", "--noheadings", "--nofsroot", "--output=SOURCE", "--target", target]
        source = subprocess.check_output(command, text=True).split()[-1]
        if not source.startswith("/dev/"):
            return set()
        command = ["lsblk", "--inverse", "--list", "--noheadings", "--output=NAME", source]
        names = subprocess.run(command, capture_output=True, text=True).stdout.split()
        return {names[-1] if names else source}

    return bool(list_drives(path) - list_drives("/"))


def test_files_of_release_0_3_0_stay_tracked(directory):
    names = ["#recycle/old.txt", "amended.txt", "deleted.txt", "kept.txt", "moved.txt"]
    directory.write_files(*names)
    matter_id, attributes = (
        directory.user.create_matter(),
        compute_legacy_attributes(directory.path),
    )
    for name in names:
        directory.user.upload_file(
            matter_id,
            (directory.path / name).read_bytes(),
            filename=Path(name).name,
            attributes=json.dumps(attributes | {"path": name}),
        )
    ids = directory.map_paths_to_ids()
    file_path = f"/v1/vector_stores/{matter_id}/files/{ids['deleted.txt']}"
    directory.user.request_json("POST", file_path, {"attributes": None})
    (directory.path / "amended.txt").write_text("Amended")
    (directory.path / "deleted.txt").unlink()
    (directory.path / "moved.txt").rename(directory.path / "new.txt")
    result, new_ids = directory.run_sync(), directory.map_paths_to_ids()
    assert new_ids["kept.txt"] == ids["kept.txt"]
    if is_on_another_drive(directory.path):  # It can be a clone.
        assert result.stdout == "3 files: 2 uploaded, 0 deleted, 0 failed\n"
        assert "kept 4 files whose drive release 0.3.0 did not identify" in result.stderr
    else:
        assert result.stdout == "3 files: 1 uploaded, 1 moved, 3 deleted, 0 failed\n"
        assert new_ids["new.txt"] == ids["moved.txt"]


def test_previous_version_that_word_leaves_is_not_synced(directory):
    directory.write_files("lease.txt")
    directory.run_sync()
    (directory.path / "lease.txt").rename(directory.path / "~WRL0001.tmp")
    (directory.path / "lease.txt").write_text("Amended")
    directory.run_sync()
    assert directory.list_texts() == ["Amended"]


def test_page_and_sync_skip_the_same_files(directory, page):
    names = ["#recycle/a.txt", "$Recycle.Bin/a.txt", "b/@eaDir/a.txt", "~WRL0001.tmp", "~$a.txt"]
    directory.write_files(*names, "#snapshot/a.txt", "RECYCLER/a.txt", "b/~a.txt")
    directory.run_sync()
    user = directory.user
    page.sign_in(f"{user.node.url}/#matter/{directory.get_matter_id()}", user.api_key)
    picker = page.find(".upload-zone").find_element("css selector", "[webkitdirectory]")
    picker.send_keys(str(directory.path))
    page.find(".uploads .close")
    assert directory.list_paths() == ["b/~a.txt", "contracts/b/~a.txt"]


def test_concurrent_syncs_create_one_matter(directory):
    directory.write_files("a.txt")
    for index in range(3):
        processes = [directory.start_sync() for _ in range(4)]
        for process in processes:
            process.wait()
        directory.run_sync()
        matters = directory.user.request_json("GET", "/v1/vector_stores")["data"]
        assert len(matters) == index + 1
        # A matter that is renamed must not receive the next sync of its former name.
        for matter in matters:
            directory.user.request_json("POST", f"/v1/vector_stores/{matter['id']}", {"name": "B"})


def test_each_directory_is_read_once_and_no_recycle_bin(directory):
    directory.write_files("a/1.txt", "b/2.txt", "c/3.txt", "@Recycle/4.txt", "a/$Recycle.Bin/5.txt")
    for source in "abc":
        for target in "abc":
            (directory.path / source / f"0{target}").symlink_to(f"../{target}")
    directory.run_sync()
    assert directory.list_paths() == ["a/1.txt", "b/2.txt", "c/3.txt"]


def test_watch_stores_only_complete_versions_and_deletes_a_replaced_draft(directory):
    directory.write_files("index.txt", "smith/draft.txt")
    directory.run_sync()
    is_finished = threading.Event()

    def append_lines():
        with (directory.path / "growing.txt").open("w", buffering=1) as file:
            while file.write("A clause of the lease.\n") and not is_finished.wait(0.05):
                pass

    (directory.path / "smith/draft.txt").unlink()
    directory.write_files("smith/final.txt")
    writer = threading.Thread(target=append_lines)
    writer.start()
    watcher = directory.start_sync("--watch")
    try:
        wait_until(lambda: "smith/draft.txt" not in directory.list_paths(), 60)
        assert directory.list_paths() == ["index.txt", "smith/final.txt"]
        is_finished.set()
        wait_until(lambda: "growing.txt" in directory.list_paths(), 60)
    finally:
        is_finished.set()
        writer.join()
        watcher.terminate()


def test_watch_catches_up_after_an_outage_of_the_directory(directory, tmp_path):
    share = tmp_path / "share"
    share.mkdir()
    directory.path.symlink_to(share)
    paths = [f"{index:02}.txt" for index in range(60)]
    directory.write_files(*paths)
    log_path = directory.cluster.log_path
    watcher = directory.start_sync("--watch")
    try:
        wait_until(directory.list_paths, 60)
        share.rename(tmp_path / "absent")
        wait_until(
            lambda: f"cannot list the directory {directory.path}" in log_path.read_text(), 60
        )
        (tmp_path / "absent").rename(share)
        wait_until(lambda: directory.list_paths() == paths, 60)
    finally:
        watcher.terminate()


def test_watch_that_starts_during_an_outage_waits_for_the_cluster(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    directory = SyncedDirectory(cluster, tmp_path / "contracts")
    directory.write_files("a.txt")
    for node in cluster.nodes:
        node.stop()
    watcher = directory.start_sync("--watch")
    try:
        wait_until(lambda: "no node can answer" in cluster.log_path.read_text())
        for node in cluster.nodes:
            cluster.start_node(node, wait_until_ready=node is cluster.nodes[-1])
        assert watcher.poll() is None
        wait_until(lambda: directory.user.node.is_ready() and directory.list_paths(), 60)
    finally:
        watcher.terminate()
