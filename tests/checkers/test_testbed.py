"""Checks the testbed's links and faults. The bounds hold however slow the host is."""

import os
import random
import threading
import uuid

import pytest
from testbed import Testbed, TestbedError
from testbed.measure import connect_hosts, measure_delays_ms, measure_rate_mbit
from testbed.system import NAMESPACE_DIRECTORY

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


def start_network():
    name = f"test-{uuid.uuid4().hex}"
    return Testbed.start(
        name, profile_name="unshaped", node_count=3, pins_cpus=False, starts_nodes=False
    )


@pytest.fixture
def testbed():
    with start_network() as running_testbed:
        yield running_testbed


def can_reach(testbed, sender_name, receiver_name):
    return bool(measure_delays_ms(testbed, sender_name, receiver_name, 3, 0.001))


def test_rate_limit_applies_in_both_directions_and_changes_while_running(testbed):
    testbed.set_link("node0", rate_mbit=5)
    assert 0 < measure_rate_mbit(testbed, "node0", "node1", 0.5) < 6
    assert 0 < measure_rate_mbit(testbed, "node1", "node0", 0.5) < 6
    byte_counts = testbed.read_link_bytes()
    assert byte_counts["node0"]["sent_bytes"] > 100_000 > byte_counts["node2"]["received_bytes"]
    testbed.set_link("node0", rate_mbit=0)
    assert measure_rate_mbit(testbed, "node0", "node1", 0.5) > 6


def test_delay_jitter_and_spikes(testbed):
    testbed.set_link("node0", delay_ms=30)
    assert min(measure_delays_ms(testbed, "node0", "node1", 5, 0.001)) >= 30
    testbed.set_link("node0", delay_ms=0, jitter_ms=40)
    delays_ms = measure_delays_ms(testbed, "node1", "node0", 100, 0.001)
    assert len(delays_ms) == 100 and delays_ms[-1] > 30
    testbed.set_link("node0", jitter_ms=0, spike_ms=200, spike_interval_ms=20)
    assert max(measure_delays_ms(testbed, "node0", "node1", 100, 0.005)) > 100


def test_loss_rate(testbed):
    assert can_reach(testbed, "node0", "node1")  # Resolves the address before the loss starts.
    testbed.set_link("node0", loss_percent=20)
    # The expected count is 1,600, with a standard deviation of 18.
    assert 1500 < len(measure_delays_ms(testbed, "node0", "node1", 2000, 0.0002)) < 1700


def test_tcp_stream_is_intact_when_offload_frames_lose_segments(testbed):
    sender, receiver = connect_hosts(testbed, "node0", "node1")
    testbed.set_link("node0", loss_percent=1)
    payload = random.Random(0).randbytes(8 << 20)
    sender.settimeout(60)
    receiver.settimeout(60)
    with sender, receiver, receiver.makefile("rb") as reader:
        thread = threading.Thread(target=sender.sendall, args=(payload,))
        thread.start()
        is_intact = reader.read(len(payload)) == payload
        thread.join()
    assert is_intact


def test_partitions(testbed):
    testbed.partition_network(["node0"], ["node1"], is_one_way=True)
    assert not can_reach(testbed, "node0", "node1") and can_reach(testbed, "node1", "node0")
    testbed.partition_network(["node0"], ["node1", "node2"])
    assert not can_reach(testbed, "node2", "node0") and can_reach(testbed, "client", "node0")
    testbed.heal_network()
    assert can_reach(testbed, "node0", "node1")


def test_killed_node_sends_no_reset(testbed):
    client, server = connect_hosts(testbed, "client", "node0")
    testbed.kill_nodes("node0")
    server.close()
    with client, pytest.raises(TimeoutError):
        client.settimeout(0.3)
        client.recv(1)


def test_testbeds_are_independent_and_leave_nothing(testbed):
    with start_network() as other_testbed:
        other_testbed.set_link("node0", delay_ms=1)
        other_testbed.partition_network(["node0"], ["node1"])
        assert can_reach(testbed, "node0", "node1")
        state = other_testbed.get_state()
    assert not state.hosts["node0"].relay.is_running()
    assert not state.data_directory.exists()
    assert not list(NAMESPACE_DIRECTORY.glob(state.get_namespace("*")))


def test_invalid_requests_name_the_cause(testbed):
    with pytest.raises(TestbedError, match="is running"):
        Testbed.start(testbed.name, starts_nodes=False)
    with pytest.raises(TestbedError, match="unknown host 'node9'"):
        testbed.set_link("node9", rate_mbit=1)
    with pytest.raises(TestbedError, match="delay_ms"):
        testbed.set_link("node0", delay_ms=-1)
    assert can_reach(testbed, "node0", "node1")
