"""A text of very many pages that release 0.3.0 stored is read without its page ranges."""

from pathlib import Path

from api.test_request_memory import read_memory_bytes
from api.test_working_memory import send_concurrently
from backups import test_released_library
from backups.test_library_released_nodes import upgrade_nodes
from local_cluster import wait_until

pytestmark = test_released_library.pytestmark
start_released_cluster = test_released_library.start_released_cluster


def test_stored_ranges_take_no_memory(start_released_cluster):
    cluster, editor = start_released_cluster(node_count=2)
    user, text = editor.user, "a" + "\fa" * 999_999
    file_id = user.upload_file(editor.matter_id, text.encode())["id"]
    upgrade_nodes(cluster, cluster.nodes)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
    path = f"{editor.files_path}/{file_id}/content"
    assert "".join(part["text"] for part in user.request_json("GET", path)["data"]) == text
    Path(f"/proc/{user.node.pid}/clear_refs").write_text("5")  # Resets VmHWM.
    resident_bytes = read_memory_bytes(user.node, "VmRSS")
    assert send_concurrently(user, 8, path) == {200}
    assert read_memory_bytes(user.node, "VmHWM") - resident_bytes < 128 << 20
