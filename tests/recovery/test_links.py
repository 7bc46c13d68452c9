"""What nodes report about shaped, saturated and cut links, in the testbed."""

import contextlib
import json
import os
import subprocess
import time
import uuid

import pytest
from local_cluster import BINARY_PATH, LocalNode, run_seqsplit, wait_until
from testbed import Testbed

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


@contextlib.contextmanager
def start_testbed(model, node_count, **options):
    options |= {"thread_count": 1, "pins_cpus": False, "binary_directory": BINARY_PATH.parent}
    name = f"test-{uuid.uuid4().hex}"
    with (
        Testbed.start(name, model=model, node_count=node_count, **options) as testbed,
        testbed.enter_host(),
    ):
        yield testbed


@pytest.fixture(scope="module")
def testbed():
    with start_testbed("random:tiny", 3) as running_testbed:
        yield running_testbed


def get_node(testbed, index):
    cluster = testbed.describe_cluster()
    node = cluster["nodes"][index]
    return LocalNode(node["id"], node["url"], node["pid"], "", [], cluster["api_key"])


def read_link_rates(testbed):
    """Returns the send and receive rates in Mbit/s that `seqsplit status` prints."""
    lines = run_seqsplit("status", "--cluster", testbed.get_cluster_path()).stdout.splitlines()
    rows = [line.split() for line in lines if line.startswith("node")]
    return {row[0]: (int(row[4]), int(row[5])) for row in rows}


def read_logs(testbed):
    return "".join(path.read_text() for path in testbed.get_cluster_path().parent.glob("node?.log"))


def test_status_names_a_degraded_link_and_its_recovery(testbed):
    wait_until(lambda: min(map(min, read_link_rates(testbed).values())) > 150)
    original = testbed.set_link("node1", rate_mbit=20)
    wait_until(lambda: all(14 <= rate <= 26 for rate in read_link_rates(testbed)["node1"]), 10)
    rates = read_link_rates(testbed)
    assert min(*rates["node0"], *rates["node2"]) > 60
    doctor = run_seqsplit("doctor", "--cluster", testbed.get_cluster_path()).stdout
    assert "node node1: its link sends only" in doctor
    testbed.set_link("node1", rate_mbit=original.rate_mbit)
    wait_until(lambda: min(read_link_rates(testbed)["node1"]) > 150, 10)


def test_one_way_partition_is_seen_at_both_ends_and_heals(testbed):
    def list_unreachable():
        views = [get_node(testbed, index).get_members() for index in range(3)]
        return [[name for name, node in view.items() if not node["is_reachable"]] for view in views]

    testbed.partition_network(["node0"], ["node2"], is_one_way=True)
    wait_until(lambda: list_unreachable() == [["node2"], [], ["node0"]], 5)
    # By now, TCP's own retransmissions would be over 3 s apart.
    time.sleep(4)
    testbed.heal_network()
    wait_until(lambda: list_unreachable() == [[], [], []], 2.5)


def test_model_copy_that_saturates_a_link_kills_no_node(tmp_path):
    with start_testbed("HuggingFaceTB/SmolLM2-135M-Instruct", 2) as testbed:
        for name in ("node0", "node1"):
            testbed.set_link(name, rate_mbit=20)
        directory = testbed.get_cluster_path().parent
        seed = testbed.describe_cluster()["nodes"][0]["command"]
        command = [BINARY_PATH, "serve", "--node-id", "joiner", "--data-dir", tmp_path / "data"]
        command += ["--cache-dir", tmp_path / "cache", "--secret-file", directory / "secret"]
        command += ["--seed", seed[seed.index("--peer-listen") + 1], "--threads", "1"]
        nodes = [get_node(testbed, index) for index in range(2)]

        def count_copied_bytes():
            name = "seqsplit_link_sent_bytes_total"
            return sum(node.get_metric(name, peer="joiner", lane="background") for node in nodes)

        joiner = subprocess.Popen(command)
        try:
            wait_until(lambda: count_copied_bytes() > 5e6)
            nodes[0].complete_chat()
            wait_until(lambda: count_copied_bytes() > 12e6)
        finally:
            joiner.kill()
            joiner.wait()
        assert "unreachable" not in read_logs(testbed)


def test_node_follows_a_change_of_its_address(tmp_path):
    with start_testbed("random:tiny", 2) as testbed:
        cluster = testbed.describe_cluster()
        seed = cluster["nodes"][0]["command"]
        command = [BINARY_PATH, "serve", "--node-id", "laptop", "--data-dir", tmp_path / "data"]
        command += ["--secret-file", testbed.get_cluster_path().parent / "secret", "--threads", "1"]
        command += ["--seed", seed[seed.index("--peer-listen") + 1]]
        command += ["--http-listen", "0.0.0.0:7400", "--plain-http"]

        def is_reachable_at(address):
            member = get_node(testbed, 1).get_members().get("laptop", {})
            return member.get("is_reachable") and member["url"] == f"http://{address}:7400"

        # The laptop runs on the client's host.
        interfaces = json.loads(subprocess.check_output(["ip", "-json", "-4", "address"]))
        [interface] = [entry for entry in interfaces if entry["ifname"] != "lo"]
        old_address = interface["addr_info"][0]["local"]
        new_address = old_address.rsplit(".", 1)[0] + ".200"
        laptop = subprocess.Popen(command)
        try:
            wait_until(lambda: is_reachable_at(old_address))
            for action, address in [("delete", old_address), ("add", new_address)]:
                arguments = [action, f"{address}/24", "dev", interface["ifname"]]
                subprocess.run(testbed.build_command(["ip", "address", *arguments]), check=True)
            wait_until(lambda: is_reachable_at(new_address))
        finally:
            laptop.kill()
            laptop.wait()


def test_node_serves_behind_a_path_that_drops_full_size_packets():
    with start_testbed("random:tiny", 3, profile_name="wired") as testbed:
        state = testbed.get_state()
        for host_name in state.hosts:  # The filter then sees the size of each packet.
            command = ["ip", "link", "set", "eth0", "gso_max_segs", "1"]
            subprocess.run(testbed.build_command(command, host_name), check=True)
        peers = ", ".join(state.hosts[name].address for name in ("node0", "node1"))
        address = state.hosts["node2"].address
        rule = "add rule bridge tunnel forward ip length > 1280"
        script = f"""
            add table bridge tunnel
            add chain bridge tunnel forward {{ type filter hook forward priority 0; }}
            {rule} ip saddr {address} ip daddr {{ {peers} }} drop
            {rule} ip daddr {address} ip saddr {{ {peers} }} drop
        """
        command = state.build_command("switch", [], "nft", "-f", "-")
        subprocess.run(command, input=script, text=True, check=True)
        node = get_node(testbed, 2)

        def complete_long_chat():
            body = {"messages": [{"role": "user", "content": uuid.uuid4().hex * 100}]}
            body |= {"max_tokens": 8, "deadline_ms": 30000}
            with node.open_url("/v1/chat/completions", body) as response:
                return response.status == 200

        wait_until(complete_long_chat, 120)
        assert all(complete_long_chat() for _ in range(10))
        assert "the path's MTU" in (testbed.get_cluster_path().parent / "node2.log").read_text()
