"""SIGHUP, which a node gets when its terminal closes."""

import signal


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
