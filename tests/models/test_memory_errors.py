"""A flipped bit in a node's weights never reaches a client, and the node repairs itself."""

import contextlib
import json
import os
import re
import struct
from pathlib import Path

import pytest
import xxhash
from answers.test_draft_model import ENCODER_FLAGS, wait_for_draft_state
from local_cluster import wait_until
from tiny_checkpoints import build_model, save_checkpoint
from worker_support import start_worker

CACHE_MARKER = b"seqsplit weights 1\n"
CACHE_CHUNK_BYTE_COUNT = 2 << 20
# Counted from the end of the weights. It is inside a matrix of the last layer.
WEIGHT_OFFSET = -300_000


@pytest.fixture
def start_model_cluster(start_cluster, tmp_path, monkeypatch):
    monkeypatch.setenv("SEQSPLIT_CACHE_DIR", str(tmp_path / "cache"))
    model = save_checkpoint(build_model("llama", max_position_embeddings=16384), tmp_path / "model")
    (model / "chat_template.jinja").write_text("{{ messages[0].content }}")
    return lambda node_count, *flags: start_cluster(*flags, model=str(model), node_count=node_count)


def read_cached_weights(cache_directory):
    (path,) = (path for path in (cache_directory / "weights").iterdir() if not path.suffix)
    contents = path.read_bytes().removesuffix(CACHE_MARKER)
    chunk_count = -(-len(contents) // (CACHE_CHUNK_BYTE_COUNT + 8))
    return path, bytearray(contents[: -8 * chunk_count])


def write_cached_weights(path, weights):
    seed = xxhash.xxh3_64_intdigest(path.name.encode())
    checksums = [
        xxhash.xxh3_64_intdigest(weights[offset : offset + CACHE_CHUNK_BYTE_COUNT], seed + index)
        for index, offset in enumerate(range(0, len(weights), CACHE_CHUNK_BYTE_COUNT))
    ]
    path.write_bytes(weights + struct.pack(f"<{len(checksums)}Q", *checksums) + CACHE_MARKER)


def find_addresses(pid, pattern):
    """Returns the address of each copy of `pattern` in the heap of one of this test's nodes."""
    addresses = []
    maps = Path(f"/proc/{pid}/maps").read_text()
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for bounds in re.findall(r"^(\w+)-(\w+) rw-p \w+ 00:00", maps, re.MULTILINE):
            begin, end = (int(bound, 16) for bound in bounds)
            with contextlib.suppress(OSError):  # The node can unmap a region meanwhile.
                region = os.pread(memory.fileno(), end - begin, begin)
                addresses += [begin + m.start() for m in re.finditer(re.escape(pattern), region)]
    assert addresses
    return addresses


def verify_answer_of_each_node(cluster, nodes):
    for node in nodes:
        cluster.verify_response(node.complete_chat(f"A question to {node.id}")["id"], node)


def wait_for_repair(cluster, log_text):
    """Waits until a node has started after logging `log_text`, and every node computes."""
    wait_until(lambda: "listens for peers" in cluster.log_path.read_text().partition(log_text)[2])

    def count_computing_members(node):
        members = node.get_members().values()
        return sum(m["is_reachable"] and m["can_compute"] and not m["is_draining"] for m in members)

    nodes = cluster.nodes
    wait_until(
        lambda: all(
            node.is_ready() and count_computing_members(node) == len(nodes) for node in nodes
        ),
        90,
    )


@pytest.mark.skipif(os.geteuid() != 0, reason="root owns a node's files in /proc")
def test_weight_flipped_in_memory_moves_the_stream_and_reloads_the_node(
    start_model_cluster, tmp_path
):
    cluster = start_model_cluster(3)
    _, weights = read_cached_weights(tmp_path / "cache")
    pattern = bytes(weights[WEIGHT_OFFSET:][:32])
    addresses = {node.id: find_addresses(node.pid, pattern) for node in cluster.nodes}
    gateway = cluster.nodes[0]

    def list_owners():
        members = gateway.get_members()
        return [node for node in cluster.nodes if members[node.id]["generating_session_count"]]

    body = {"model": "any", "messages": [{"role": "user", "content": "Hello"}], "stream": True}
    body |= {"min_tokens": 8000, "max_tokens": 8000}
    with gateway.open_url("/v1/chat/completions", body) as stream:
        (owner,) = wait_until(list_owners)
        with open(f"/proc/{owner.pid}/mem", "r+b", buffering=0) as memory:
            for address in addresses[owner.id]:
                os.pwrite(memory.fileno(), bytes([pattern[0] ^ 0x40]), address)
        chunks = [json.loads(line[6:]) for line in stream if line.startswith(b"data: {")]
    assert chunks[-1]["choices"][0]["finish_reason"] == "length"
    wait_for_repair(cluster, "loads the model again")
    cluster.verify_response(chunks[-1]["id"])
    verify_answer_of_each_node(cluster, cluster.nodes)


@pytest.mark.skipif(os.geteuid() != 0, reason="root owns a node's files in /proc")
def test_weight_flipped_in_memory_reloads_a_worker(start_model_cluster, tmp_path):
    cluster = start_model_cluster(2)
    for node in cluster.nodes:  # Only the worker has the memory for the prompt.
        node.stop()
        node.command[node.command.index("--memory-budget-mb") + 1] = 4
        cluster.start_node(node)
    worker = start_worker(cluster, "laptop", "--memory-budget-mb", 512, "--model", cluster.model)
    _, weights = read_cached_weights(tmp_path / "cache")
    pattern = bytes(weights[WEIGHT_OFFSET:][:32])
    with open(f"/proc/{worker.pid}/mem", "r+b", buffering=0) as memory:
        for address in find_addresses(worker.pid, pattern):
            os.pwrite(memory.fileno(), bytes([pattern[0] ^ 0x40]), address)

    def request_response_id():
        body = {"prompt": list(range(3, 73)) * 100, "max_tokens": 4}
        with cluster.nodes[0].open_url("/v1/completions", body) as response:
            return json.load(response).get("id")

    cluster.verify_response(wait_until(request_response_id, 90))
    assert re.search(r"\[laptop\].* loads the model again", cluster.log_path.read_text())


@pytest.mark.skipif(os.geteuid() != 0, reason="root owns a node's files in /proc")
def test_weight_flipped_in_memory_reloads_the_draft_model(start_model_cluster, tmp_path):
    cluster = start_model_cluster(2, *ENCODER_FLAGS, "--draft-model", tmp_path / "model")
    for node in cluster.nodes:
        wait_for_draft_state(node, "loaded")
    paths = [path for path in (tmp_path / "cache" / "weights").iterdir() if not path.suffix]
    draft_weights = min((path.read_bytes() for path in paths), key=len)  # They have 4 bits.
    pattern = draft_weights[WEIGHT_OFFSET // 2 :][:32]
    for node in cluster.nodes:
        with open(f"/proc/{node.pid}/mem", "r+b", buffering=0) as memory:
            for address in find_addresses(node.pid, pattern):
                os.pwrite(memory.fileno(), bytes([pattern[0] ^ 0x40]), address)

    def generate_and_find_node(matches_status):
        body = {"prompt": [3, 4, 5], "min_tokens": 200, "max_tokens": 200}
        cluster.verify_response(cluster.nodes[0].request_json("/v1/completions", body)["id"])
        return next(
            (n for n in cluster.nodes if matches_status(n.request_json("/v1/cluster"))), None
        )

    def has_memory_error(status):
        return "memory error" in status["draft_model"].get("failure", "")

    def has_drafted(status):
        return status["speculation"]["drafted_token_count"] > 0

    node = wait_until(lambda: generate_and_find_node(has_memory_error))
    assert re.search("memory error.* loads the draft model again", cluster.log_path.read_text())
    wait_for_draft_state(node, "loaded")
    wait_until(lambda: generate_and_find_node(has_drafted), 90)


def test_bit_planted_in_the_cache_is_converted_again_before_the_node_serves(
    start_model_cluster, tmp_path
):
    cluster = start_model_cluster(2)
    path, weights = read_cached_weights(tmp_path / "cache")
    expected_contents = path.read_bytes()
    weights[WEIGHT_OFFSET] ^= 0x40
    write_cached_weights(path, weights)
    cluster.nodes[1].stop()
    cluster.start_node(cluster.nodes[1])
    wait_for_repair(cluster, "was written with a wrong weight")
    assert path.read_bytes() == expected_contents
    verify_answer_of_each_node(cluster, cluster.nodes)


@pytest.mark.parametrize("node_count", [2, 3])
def test_wrong_weights_that_pass_every_checksum_lose_to_the_peers_digest(
    start_model_cluster, tmp_path, node_count
):
    cluster = start_model_cluster(node_count)
    path, weights = read_cached_weights(tmp_path / "cache")
    expected_contents = path.read_bytes()
    words = slice(WEIGHT_OFFSET, WEIGHT_OFFSET + 8)
    weights[words] = weights[words][4:] + weights[words][:4]  # The sum of the words stays equal.
    write_cached_weights(path, weights)
    cluster.nodes[0].stop()
    cluster.start_node(cluster.nodes[0], wait_until_ready=False)
    wait_for_repair(cluster, "differs from another node's")
    assert path.read_bytes() == expected_contents
    verify_answer_of_each_node(cluster, cluster.nodes)
