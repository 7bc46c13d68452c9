"""Documents named for calibration are erased after the retention period."""

import time
from pathlib import Path

from local_cluster import wait_until
from test_self_calibration import SETTINGS_PATH, SHORT_CONTEXT_MODEL, TABLE_PATH

RETENTION_DAYS = 0.0007
TEXT = "Clause 4711 applies. "


def has_stored_text(node):
    paths = Path(node.data_dir).glob("records.db*")
    return any(TEXT.encode() in path.read_bytes() for path in paths)


def test_documents_expire_and_their_table_stays(start_cluster):
    cluster = start_cluster(model=SHORT_CONTEXT_MODEL, node_count=2)
    node = cluster.nodes[0]
    documents = [f"{index}. {TEXT * 50}" for index in range(3)]
    start_time = time.monotonic()
    node.request_json(SETTINGS_PATH, {"calibration": {"documents": documents}})
    assert all(map(has_stored_text, cluster.nodes))
    wait_until(lambda: node.open_url(TABLE_PATH).status == 200, 300)

    node.request_json(SETTINGS_PATH, {"retention_days": RETENTION_DAYS})
    wait_until(lambda: node.request_json(SETTINGS_PATH)["calibration"] == "uploaded", 90)
    assert time.monotonic() - start_time >= RETENTION_DAYS * 86400
    assert node.request_json(TABLE_PATH)["ladder"]
    wait_until(lambda: not any(map(has_stored_text, cluster.nodes)))
