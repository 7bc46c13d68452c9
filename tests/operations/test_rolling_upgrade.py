"""Upgrades a running cluster to a build with the next release number and protocol version."""

import re
import signal
import subprocess

import pytest
from fault_support import check_workload, wait_for_progress
from faults.workload import WorkloadOptions
from local_cluster import BINARY_PATH, wait_until
from patched_build import ROOT_DIRECTORY, compile_patched_copy, link_program

VERSION_SOURCE = (ROOT_DIRECTORY / "src/net/protocol_version.cc").read_text()
VERSION = int(re.search(r"kMaxProtocolVersion = (\d+)", VERSION_SOURCE)[1])
NEXT_RELEASE = "99.0.0"
MODEL = "random:tiny"

# The next version frames each write of tokens with a zero byte, which this one cannot parse.
MESSAGE_PATCH = {
    "{message.SerializeAsString(),": f"""
        {{std::string(message.envelope().replication().has_write_request() &&
                          transport_->GetProtocolVersion(peer) > {VERSION}, '\\0') +
             message.SerializeAsString(),""",
    "if (!message.ParseFromString(frame.header))": """
        const bool is_new_format = frame.header.starts_with('\\0');
        static bool is_logged = false;
        if (is_new_format && !std::exchange(is_logged, true)) spdlog::info("new write format");
        if (!message.ParseFromString(frame.header.substr(is_new_format)))""",
}
VERSION_PATCH = {
    f"kMaxProtocolVersion = {VERSION}": f"kMaxProtocolVersion = {VERSION + 1}",
    "SEQSPLIT_VERSION": f'"{NEXT_RELEASE}"',
}


@pytest.fixture(scope="module")
def next_binary_path(tmp_path_factory):
    directory = tmp_path_factory.mktemp("next_release")
    object_paths = [
        compile_patched_copy("net/protocol_version.cc", VERSION_PATCH, directory),
        compile_patched_copy("node/peers/peer_network.cc", MESSAGE_PATCH, directory),
    ]
    return link_program("seqsplit", object_paths)


def install_binary(cluster, node, binary_path):
    if node.pid:
        node.stop(signal.SIGTERM)
    node.command[0] = binary_path
    cluster.start_node(node)


def get_active_version(node):
    return node.request_json("/v1/cluster")["protocol"]["active_version"]


def wait_for_activation(nodes):
    wait_until(lambda: {get_active_version(node) for node in nodes} == {VERSION + 1})


def test_six_nodes_are_upgraded_in_turn_under_25_streams(start_cluster, next_binary_path, tmp_path):
    cluster = start_cluster(node_count=6, model=MODEL)
    urls = [node.url for node in cluster.nodes]
    options = WorkloadOptions(session_count=25, session_token_count=10000, rate_per_hour=0)
    with check_workload(urls, cluster.api_key, tmp_path, options, MODEL) as workload:
        for node in cluster.nodes:
            assert get_active_version(node) == VERSION
            assert "new write format" not in cluster.log_path.read_text()
            install_binary(cluster, node, next_binary_path)
            wait_for_progress(workload)
        wait_for_activation(cluster.nodes)
        wait_until(lambda: "new write format" in cluster.log_path.read_text())
        wait_for_progress(workload)
        outcomes = {call.outcome for call in workload.recorder.calls if call.kind == "session"}
        assert outcomes <= {None, "completed"}
    assert "malformed message" not in cluster.log_path.read_text()


def test_activation_awaits_storage_nodes_and_rejects_old_nodes(start_cluster, next_binary_path):
    cluster = start_cluster()
    first, second, third = cluster.nodes
    laptop = cluster.describe_new_node("laptop", "--lend-only")
    cluster.start_node(laptop)
    third.stop()
    for node in (first, second):
        install_binary(cluster, node, next_binary_path)
    with pytest.raises(AssertionError, match="timeout"):
        wait_until(lambda: get_active_version(first) > VERSION, timeout_s=5)
    assert "an upgrade is unfinished" in cluster.run_command("doctor").stdout
    install_binary(cluster, second, BINARY_PATH)  # A downgrade works until the activation.
    second.complete_chat()

    for node in (third, second):
        install_binary(cluster, node, next_binary_path)
    wait_for_activation(cluster.nodes)
    remedy = f"upgrade laptop to seqsplit {NEXT_RELEASE}"
    wait_until(lambda: re.search(rf"\[laptop\].*{remedy}", cluster.log_path.read_text()))
    assert "until they are upgraded: laptop" in cluster.run_command("doctor").stdout
    install_binary(cluster, laptop, next_binary_path)
    laptop.complete_chat()
    summary = f"Release {NEXT_RELEASE}, peer protocol {VERSION + 1}."
    wait_until(lambda: summary in cluster.run_command("status").stdout)

    third.stop(signal.SIGTERM)
    for command, expected_error in [
        ([BINARY_PATH, *third.command[1:]], f"has activated peer protocol version {VERSION + 1}"),
        (cluster.describe_new_node("joiner").command, f"upgrade joiner to seqsplit {NEXT_RELEASE}"),
    ]:
        result = subprocess.run(map(str, command), capture_output=True, text=True, timeout=60)
        assert (result.returncode, expected_error in result.stderr) == (1, True), result.stderr
