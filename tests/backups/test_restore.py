"""A cluster serves after a store that failed to open."""

from pathlib import Path

from local_cluster import wait_until
from records.test_majority import (
    get_storage_status,
)


def test_store_that_failed_to_open_is_tried_again(start_cluster, tmp_path):
    cluster = start_cluster()
    node = cluster.nodes[2]
    node.stop()
    key_path = Path(node.data_dir, "records.db-keys")
    key_path.rename(tmp_path / "keys")
    key_path.symlink_to(tmp_path / "absent/keys")
    cluster.start_node(node)
    assert "records.db-keys" in get_storage_status(node)["storage_failure"]
    node.complete_chat()

    (tmp_path / "keys").replace(key_path)
    wait_until(lambda: node.is_ready() and get_storage_status(node)["record_count"] == 1)
    assert get_storage_status(node)["storage_duty"]
