"""Writes that wait for disk space delay no other request, and no repeat confirms them."""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest
from library_support import LibraryUser, build_file_question
from local_cluster import wait_until
from review_support import MatterEditor

from library.test_library_outages import count_records


@pytest.fixture
def disk(tmp_path):
    path = tmp_path / "disk"
    path.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", path]).returncode != 0:
        pytest.skip("mounting a tmpfs needs root")
    yield path
    subprocess.run(["umount", "--lazy", path], check=True)


def test_question_and_deletion_precede_the_refusal_of_uploads(disk, start_cluster):
    cluster = start_cluster(name="disk/cluster")
    *uploaders, colleague = (LibraryUser(cluster, name) for name in ("Ana", "Ben", "Eve"))
    matter_id = colleague.create_matter()
    file_id = colleague.upload_file(matter_id, b"The rent is 100.")["id"]
    subprocess.run(["mount", "-o", "remount,size=900m", disk], check=True)
    with ThreadPoolExecutor(16) as executor:
        uploads = [
            executor.submit(uploader.upload_file, None, b"A letter.", 503)
            for uploader in uploaders * 8
        ]
        time.sleep(3)  # Until they are converted.
        colleague.request_json("POST", "/v1/chat/completions", build_file_question(file_id))
        colleague.delete_file(matter_id, file_id)
        assert not any(upload.done() for upload in uploads)
        for node in cluster.nodes:
            node.stop()


def test_repeated_update_is_not_confirmed_with_one_copy(disk, start_cluster):
    cluster = start_cluster(node_count=2)
    node, full_node = cluster.nodes
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    file_id = editor.upload_file("lease.txt", "The rent is 100.")
    full_node.stop()
    Path(full_node.data_dir).symlink_to(shutil.move(full_node.data_dir, disk))
    subprocess.run(["mount", "-o", "remount,size=900m", disk], check=True)
    cluster.start_node(full_node)
    record_count = count_records([node])
    with ThreadPoolExecutor(2) as executor:
        update = executor.submit(editor.set_file_state, file_id, "signed")
        wait_until(lambda: count_records([node]) > record_count)
        repeat = executor.submit(editor.set_file_state, file_id, "signed")
        confirmed_updates = wait([update, repeat], timeout=1).done
        subprocess.run(["mount", "-o", "remount,size=2g", disk], check=True)
    assert not confirmed_updates
    assert update.result()["attributes"] == repeat.result()["attributes"] == {"state": "signed"}
