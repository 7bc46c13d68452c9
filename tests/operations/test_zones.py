"""Zones that real nodes measure or are given, as `doctor` and `capacity` report them."""

import json
import os

import pytest
from local_cluster import wait_until
from recovery.test_links import get_node, start_testbed
from testbed import Link, Location

from operations.test_capacity import MACHINES, read_report


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_survey_finds_the_nodes_of_one_channel():
    with start_testbed("random:tiny", 2, starts_nodes=False) as testbed:
        # At these rates, even a busy host is not the bottleneck.
        for name in ("node0", "node1"):
            testbed.set_link(name, rate_mbit=80)
        testbed.restart_nodes("node0", "node1")
        testbed.wait_until_ready()
        stations = [
            testbed.add_node(
                Link(rate_mbit=80),
                serve_arguments=flags,
                location=Location(channel=1, channel_mbit=40, is_behind_nat=bool(flags)),
            )
            for flags in ([], ["--lend-only"])
        ]
        testbed.wait_until_ready()

        def read_channels():
            with get_node(testbed, 0).open_url("/v1/cluster") as response:
                status = json.load(response)
            nodes = status.get("nodes", []) + status.get("workers", [])
            zones = [node["zones"] for node in nodes if node["machine_id"] in stations]
            channels = [entry["channel"] for entry in zones if entry["source"] == "measured"]
            return channels if len(channels) == 2 else None

        first, second = wait_until(read_channels, 90)
        assert first["name"] == second["name"]
        assert max(first["bits_per_second"], second["bits_per_second"]) < 60e6


def test_configured_zones_reach_doctor_and_capacity(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    node = cluster.describe_new_node("far", "--zone", "wifi:east=2", "--zone", "floor2=1000")
    cluster.start_node(node)
    wait_until(
        lambda: all(peer.get_members().get("far", {}).get("is_reachable") for peer in cluster.nodes)
    )
    output = cluster.run_command("doctor", check=False).stdout
    assert "ok    zone east (one channel of 2 Mbit/s: far)" in output
    assert "ok    zone floor2 (one uplink of 1000 Mbit/s: far)" in output
    status = json.loads(cluster.run_command("status", "--json").stdout)
    for entry in status["nodes"]:
        entry |= {"operations_per_second": 2e12, "memory_budget_bytes": 0}
        entry |= {"send_bits_per_second": 9e8, "receive_bits_per_second": 9e8}
    path = tmp_path / "status.json"
    path.write_text(json.dumps(status))
    assert len(read_report("--cluster-status", path, "--no-search")["tasks"]) == 2


def test_capacity_counts_a_described_channel():
    options = [*MACHINES, "--link-mbit", "300", "--machines", "8", "--no-search"]
    own_links, one_channel = (
        read_report(*options, "--zones", zones)["idle_first_token_seconds"]
        for zones in ("none", "floor2+wifi:east=30")
    )
    assert one_channel > 1.2 * own_links
