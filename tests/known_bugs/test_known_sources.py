"""The README's known issues of a clone after an upgrade, and of a program key's slot in a merge."""

import shutil
import subprocess

import pytest
import sync_support
from directory_support import LocalDirectory, get_key_status, sign_in
from known_issues import check_known_issue, mark_known_issue
from library.test_mixed_releases import RELEASED_BINARY_PATH

from library import test_sync_media as media

directory = media.directory


@pytest.mark.skipif(not RELEASED_BINARY_PATH, reason="SEQSPLIT_RELEASED_BINARY must be set")
@pytest.mark.skipif(not shutil.which("mkfs.ext4"), reason="mkfs.ext4 is missing")
@mark_known_issue("release 0.3.0 stored only the file system's ID, which a clone shares")
def test_clone_deletes_no_file_that_release_0_3_0_synced(directory, tmp_path, monkeypatch):
    directory.write_files("a.txt")
    image, clone = tmp_path / "first.img", tmp_path / "clone.img"
    subprocess.run(["mkfs.ext4", "-q", "-d", directory.path, image, "2M"], check=True)
    shutil.copy(image, clone)
    with monkeypatch.context() as patch:
        patch.setattr(sync_support, "BINARY_PATH", RELEASED_BINARY_PATH)
        media.run_mounted(directory, f"mount -o loop {image}", 'echo 1 >first.txt; "$@"')
    media.run_mounted(directory, f"mount -o loop {clone}", '"$@"')
    check_known_issue("first.txt" in directory.list_paths(), directory.list_paths())


@mark_known_issue("both clusters have put a key into the same slot")
def test_merge_keeps_a_later_program_key_of_each_cluster(start_cluster, tmp_path):
    def create_key(cluster):
        node = cluster.nodes[0]
        token = sign_in(node, account.username)["api_key"]
        return node.request_json("/v1/me/keys", {"name": "Script"}, api_key=token)

    with LocalDirectory(tmp_path) as accounts:
        old, account = start_cluster(node_count=2), accounts.create_account()
        accounts.configure_cluster(old)
        sign_in(old.nodes[0], account.username)
        old.run_command("backup", "--output", tmp_path / "archive")
        old_key = create_key(old)
        for node in old.nodes:
            node.stop()
        new = start_cluster("--restore", tmp_path / "archive", name="new", node_count=2)
        accounts.configure_cluster(new)
        new.run_command("keys", "confirm", "--all")
        create_key(new)
        new.run_command("merge", old.directory)
        errors = new.run_command("keys", "confirm", old_key["id"], check=False).stderr
        check_known_issue(get_key_status(new.nodes[0], old_key["api_key"]) == 200, errors)
