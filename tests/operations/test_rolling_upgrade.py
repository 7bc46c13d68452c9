"""Upgrades a running cluster to a build with the next release number and protocol version."""

import contextlib
import operator
import re
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
from api_support import SLOW_MODEL
from loadgen.verification import verify_records
from local_cluster import BINARY_PATH, wait_until
from patched_build import ROOT_DIRECTORY, compile_patched_copy, link_program
from seqsplit_client import Client
from worker_support import list_usable_workers, start_worker, wait_for_worker

VERSION_SOURCE = (ROOT_DIRECTORY / "src/net/protocol_version.cc").read_text()
VERSION = int(re.search(r"kMaxProtocolVersion = (\d+)", VERSION_SOURCE)[1])
NEXT_RELEASE = "99.0.0"
# One for each client. They differ, so that the streams do not all complete during one restart.
STREAM_TOKEN_COUNTS = [10000 + 900 * index for index in range(25)]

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


class StreamReader:
    """Reads streams of `token_count` tokens, one after another, until `is_stopping` is set."""

    def __init__(self, pool, client, prompt, token_count, is_stopping):
        self.token_count = token_count
        self.token_lists = [[]]  # One for each stream.
        self.future = pool.submit(self.read_streams, client, prompt, is_stopping)

    def read_streams(self, client, prompt, is_stopping):
        limits = {"min_tokens": self.token_count, "max_tokens": self.token_count}
        while True:
            with client.stream_chat([{"role": "user", "content": prompt}], **limits) as stream:
                for token in stream:  # The client raises an error at any gap.
                    self.token_lists[-1].append(token)
                    if is_stopping.is_set():
                        return
            assert (len(self.token_lists[-1]), stream.finish_reason) == (self.token_count, "length")
            self.token_lists.append([])

    def wait_for_token(self):
        """Waits for another token, and returns the token list of its stream."""
        initial_count = sum(map(len, self.token_lists))
        wait_until(
            lambda: sum(map(len, self.token_lists)) > initial_count or self.future.done(), 120
        )
        assert not self.future.done(), self.future.result()
        return next(tokens for tokens in reversed(self.token_lists) if tokens)


def test_six_nodes_are_upgraded_in_turn_under_25_streams(start_cluster, next_binary_path):
    cluster = start_cluster(node_count=6, model=SLOW_MODEL)
    urls = [node.url for node in cluster.nodes]
    readers, is_stopping = [], threading.Event()
    with ThreadPoolExecutor(len(STREAM_TOKEN_COUNTS)) as pool, contextlib.ExitStack() as stack:
        stack.callback(is_stopping.set)
        for index, token_count in enumerate(STREAM_TOKEN_COUNTS):
            client = Client(urls[index % 6 :] + urls[: index % 6], cluster.api_key)
            readers.append(StreamReader(pool, client, f"Hi {index}", token_count, is_stopping))
        streams_before = [reader.wait_for_token() for reader in readers]
        for node in cluster.nodes:
            assert get_active_version(node) == VERSION
            assert "new write format" not in cluster.log_path.read_text()
            install_binary(cluster, node, next_binary_path)
            streams_after = [reader.wait_for_token() for reader in readers]
            # read_streams has checked that each replaced stream delivered all its tokens.
            assert any(map(operator.is_, streams_before, streams_after)), (
                f"no stream spanned the restart of {node.id}"
            )
            streams_before = streams_after
        wait_for_activation(cluster.nodes)
        wait_until(lambda: "new write format" in cluster.log_path.read_text())
        for reader in readers:
            reader.wait_for_token()
    assert [reader.future.exception() for reader in readers] == [None] * len(readers)
    assert "malformed message" not in cluster.log_path.read_text()
    records = {}
    for tokens in (tokens for reader in readers for tokens in reader.token_lists):
        record = client.request_json("GET", f"/v1/records/{tokens[0].response_id}")
        stored_ids = [token["token_id"] for token in record["tokens"]]
        assert [token.token_id for token in tokens] == stored_ids[: len(tokens)]
        records[record["id"]] = record
    assert verify_records(records, [str(BINARY_PATH), "verify", "--model", SLOW_MODEL]) == []


def test_activation_awaits_storage_nodes_and_rejects_old_nodes(start_cluster, next_binary_path):
    cluster = start_cluster()
    first, second, third = cluster.nodes
    laptop = start_worker(cluster, "laptop")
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
    remedy = rf"upgrade laptop@\w+ to seqsplit {NEXT_RELEASE}"
    wait_until(lambda: re.search(rf"\[laptop\].*{remedy}", cluster.log_path.read_text()))
    wait_until(lambda: not list_usable_workers(first))
    wait_until(lambda: "until they are upgraded: laptop" in cluster.run_command("doctor").stdout)
    laptop.stop()
    laptop.command[0] = next_binary_path
    cluster.start_node(laptop, wait_until_ready=False)
    wait_for_worker(cluster.nodes, "laptop")
    first.complete_chat()
    summary = f"Release {NEXT_RELEASE}, peer protocol {VERSION + 1}."
    wait_until(lambda: summary in cluster.run_command("status").stdout)

    third.stop(signal.SIGTERM)
    for command, expected_error in [
        ([BINARY_PATH, *third.command[1:]], f"has activated peer protocol version {VERSION + 1}"),
        (cluster.describe_new_node("joiner").command, f"upgrade joiner to seqsplit {NEXT_RELEASE}"),
    ]:
        result = subprocess.run(map(str, command), capture_output=True, text=True, timeout=60)
        assert (result.returncode, expected_error in result.stderr) == (1, True), result.stderr
