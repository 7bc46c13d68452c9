"""A worker that computes wrongly is excluded, and nothing that it worked on is used afterwards."""

import os
import re
import struct
import uuid
from pathlib import Path

import pytest
from api_support import CHAT_PATH, build_chat_body
from library_support import LibraryUser
from local_cluster import BINARY_PATH, wait_until
from worker_support import start_worker

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="root owns a node's files in /proc")

# Of the exponential function in src/kernels/simd/vector_math.h. No checksum covers it.
COEFFICIENT = 0.24022242
# It is slow enough that a prompt of 4,000 tokens is split among all nodes.
MODEL = "random:tiny,layers=4,hidden=256,feed_forward=4096"


def corrupt_program(pid):
    maps = Path(f"/proc/{pid}/maps").read_text()
    pattern = rf"^(\w+)-(\w+) r--p .* {re.escape(str(Path(BINARY_PATH).resolve()))}$"
    change_count = 0
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        for bounds in re.findall(pattern, maps, re.MULTILINE):
            begin, end = (int(bound, 16) for bound in bounds)
            region = os.pread(memory.fileno(), end - begin, begin)
            for match in re.finditer(re.escape(struct.pack("<f", COEFFICIENT)), region):
                os.pwrite(memory.fileno(), struct.pack("<f", 0.4), begin + match.start())
                change_count += 1
    assert change_count > 0


def start_faulty_worker(cluster):
    corrupt_program(start_worker(cluster, "laptop").pid)


def send_requests_until_exclusion(node):
    """The requests are not stored, so each audit has to outlast its record."""

    def is_excluded():
        prompt = f"{uuid.uuid4()} " * 110
        with node.open_url(CHAT_PATH, build_chat_body(prompt, store=False)):
            return node.request_json("/v1/admin/workers")["exclusions"]

    wait_until(is_excluded, 90)


def list_span_files(cluster):
    return {path for node in cluster.nodes for path in Path(node.data_dir).glob("spans/*")}


def count_stored_contexts(cluster):
    statuses = [node.request_json("/v1/cluster") for node in cluster.nodes]
    return sum(status["stored_contexts"]["stored_count"] for status in statuses)


def test_exclusion_replaces_stored_contexts(start_cluster):
    flags = ["--context-disk-mb", 20, "--encoder", "random:tiny"]
    cluster = start_cluster(*flags, model=MODEL, node_count=2)
    user = LibraryUser(cluster, "Ada")
    file_id = user.upload_file(user.create_matter(), b"The rent is due. " * 70)["id"]
    wait_until(lambda: count_stored_contexts(cluster) == 1, 60)
    earlier_paths = list_span_files(cluster)

    start_faulty_worker(cluster)
    send_requests_until_exclusion(cluster.nodes[0])
    wait_until(lambda: not list_span_files(cluster) & earlier_paths)
    wait_until(lambda: list_span_files(cluster) and count_stored_contexts(cluster) == 1, 60)
    wait_until(lambda: user.count_cached_tokens(file_id) > 1000)
