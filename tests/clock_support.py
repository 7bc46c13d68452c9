"""Nodes whose wall clocks a test can set."""

import time
from email.utils import parsedate_to_datetime
from pathlib import Path

from local_cluster import wait_until

DAY_S = 86400


def restart_with_clock_offset(cluster, offset_path, nodes=None):
    """Within 2 s, the nodes follow the offset in the file `offset_path`, such as "+20d"."""
    offset_path.write_text("+0")
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    variables = [f"LD_PRELOAD={library}", f"FAKETIME_TIMESTAMP_FILE={offset_path}"]
    variables += ["FAKETIME_CACHE_DURATION=1", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    for node in nodes or cluster.nodes:
        node.stop()
        node.command = ["env", *variables, *node.command]
        cluster.start_node(node)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)


def wait_for_clock_offset(nodes, offset_days):
    """Returns once each node's `Date` header is `offset_days` from the host's clock."""

    def get_offset_days(node):
        with node.open_url("/health") as response:
            node_time = parsedate_to_datetime(response.headers["Date"]).timestamp()
        return round((node_time - time.time()) / DAY_S)

    wait_until(lambda: all(get_offset_days(node) == offset_days for node in nodes))
