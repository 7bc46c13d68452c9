"""Documents named for calibration are erased after the retention period."""

import os
import time
import uuid
from pathlib import Path

import pytest
from local_cluster import BINARY_PATH, LocalNode, wait_until
from testbed import Testbed

from models.test_self_calibration import SETTINGS_PATH, SHORT_CONTEXT_MODEL, TABLE_PATH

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


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_expiry_does_not_overwrite_a_change_that_crosses_a_slow_link():
    testbed = Testbed.start(
        f"test-{uuid.uuid4().hex}",
        profile_name="unshaped",
        model="random:tiny,positions=1024",
        node_count=3,
        thread_count=1,
        pins_cpus=False,
        binary_directory=BINARY_PATH.parent,
    )
    with testbed, testbed.enter_host():
        cluster = testbed.describe_cluster()
        node = LocalNode("node0", cluster["nodes"][0]["url"], None, "", [], cluster["api_key"])
        old_setting = {"documents": [f"{index}. {TEXT * 50}" for index in range(3)]}
        new_setting = {"documents": [f"{index}. {TEXT * 2600}" for index in range(9)]}
        node.request_json(SETTINGS_PATH, {"retention_days": RETENTION_DAYS})
        node.request_json(SETTINGS_PATH, {"calibration": old_setting})
        expiry_time = time.monotonic() + RETENTION_DAYS * 86400
        for node_id in ("node1", "node2"):
            testbed.set_link(node_id, rate_mbit=6)

        # The old documents expire while the new ones are sent, which takes over 0.6 s.
        time.sleep(expiry_time - 0.3 - time.monotonic())
        node.request_json(SETTINGS_PATH, {"calibration": new_setting})
        time.sleep(3)
        assert node.request_json(SETTINGS_PATH)["calibration"] == "measured"
