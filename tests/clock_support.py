"""Nodes whose wall clocks a test can set."""

from pathlib import Path

from local_cluster import wait_until


def restart_with_clock_offset(cluster, offset_path, nodes=None):
    """Within a second, the nodes follow the offset in the file `offset_path`, such as "+20d"."""
    offset_path.write_text("+0")
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    variables = [f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={offset_path}"]
    variables += ["FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    for node in nodes or cluster.nodes:
        node.stop()
        node.command = ["env", *variables, *node.command]
        cluster.start_node(node)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)
