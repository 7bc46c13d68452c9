"""SIGHUP, which a node gets when its terminal closes."""

import json
import os
import re
import signal

from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, build_pdf, read_events
from document_support import scan_first_page
from documents.test_documents import build_scan
from local_cluster import wait_until


def test_hangup_is_logged_and_drains_unless_it_is_ignored(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[2]
    command = node.command
    node.stop()
    node.command = ["env", "--ignore-signal=HUP", *command]
    cluster.start_node(node)
    node.send_signal(signal.SIGHUP)
    node.complete_chat()
    assert "SIGHUP" not in cluster.log_path.read_text()

    node.stop()
    node.command = ["env", "--default-signal=HUP", *command]
    process = cluster.start_node(node)
    node.stop(signal.SIGHUP)
    assert process.wait() == 0
    assert "received SIGHUP" in cluster.log_path.read_text()


def test_conversion_ends_normally_after_a_hangup_of_the_process_group(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[2]
    node.stop()
    node.command = ["setsid", "env", "--default-signal=HUP", *node.command]
    cluster.start_node(node)
    scan = build_scan(scan_first_page(build_pdf(["The fee is $7,250."])), 2)
    with node.open_url("/v1/documents?stream=true", scan) as response:
        events = (json.loads(line[5:]) for line in response if line.startswith(b"data:"))
        assert "text" not in next(events)
        os.killpg(node.pid, signal.SIGHUP)
        *_, result = events
    assert result.get("text") == "The fee is $7,250.\n\fThe fee is $7,250.", result


def test_only_the_second_sigterm_ends_the_drain_after_a_hangup(start_cluster):
    cluster = start_cluster(model=SLOW_MODEL)
    node = cluster.nodes[2]
    node.stop()
    node.command = ["env", "--default-signal=HUP", *node.command]
    cluster.start_node(node)
    with node.open_url(CHAT_PATH, build_chat_body(token_count=3000, stream=True)) as response:
        events = read_events(response)
        next(events)
        node.send_signal(signal.SIGHUP)
        wait_until(lambda: "received SIGHUP" in cluster.log_path.read_text())
        node.send_signal(signal.SIGTERM)
        wait_until(lambda: re.search("received SIGTERM|on a signal", cluster.log_path.read_text()))
        assert "stopping on a signal" not in cluster.log_path.read_text()
        node.stop(signal.SIGTERM)
    assert "stopping on a signal" in cluster.log_path.read_text()
