"""Runs a small cluster in the testbed, as its users do."""

import json
import os
import signal
import subprocess
import uuid
from pathlib import Path

import openai
import pytest
from seqsplit_client import Client
from testbed import Link, Testbed
from testbed.state import list_testbed_names

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")

ROOT_DIRECTORY = Path(__file__).parents[2]
MODEL = "random:tiny"
CONTRACT = (ROOT_DIRECTORY / "samples/office-lease.txt").read_text()[:4000]
MESSAGES = [{"role": "user", "content": CONTRACT}]


@pytest.fixture
def testbed():
    with Testbed.start(
        f"test-{uuid.uuid4().hex}",
        model=MODEL,
        node_count=3,
        thread_count=1,
        pins_cpus=False,
        serve_arguments=["--deadline-ms=60000"],
        timeout_s=60,
    ) as running_testbed:
        yield running_testbed


def create_client(testbed, *node_indices):
    cluster = testbed.describe_cluster()
    return Client([cluster["nodes"][index]["url"] for index in node_indices], cluster["api_key"])


def compute_reference(record, directory):
    (directory / "record.json").write_text(json.dumps(record))
    command = [ROOT_DIRECTORY / "build/bin/seqsplit", "reference", "--model", MODEL, "--threads=1"]
    output = subprocess.check_output([*command, directory / "record.json"], text=True)
    return [json.loads(line) for line in output.splitlines()]


def test_openai_client_streams_the_reference_tokens(testbed, tmp_path):
    cluster = json.loads(testbed.get_cluster_path().read_text())
    with (
        testbed.enter_host(),
        openai.OpenAI(
            base_url=cluster["nodes"][1]["url"] + "/v1",
            api_key=cluster["api_key"],
            http_client=openai.DefaultHttpxClient(trust_env=False),
        ) as client,
    ):
        options = {"max_completion_tokens": 20, "extra_body": {"min_tokens": 20}, "stream": True}
        chunks = list(client.chat.completions.create(model=MODEL, messages=MESSAGES, **options))
        record = create_client(testbed, 2).get_record(chunks[0].id)
    expected_tokens = compute_reference(record, tmp_path)
    assert len(expected_tokens) == 20
    for chunk, expected_token in zip(chunks, expected_tokens, strict=True):
        assert expected_token.items() <= chunk.seqsplit.items()


def test_record_survives_silent_kill_and_empty_disk(testbed):
    with testbed.enter_host():
        tokens = list(create_client(testbed, 0).stream_chat(MESSAGES, max_tokens=8, min_tokens=8))
        testbed.kill_nodes("node0")
        assert json.loads(testbed.get_cluster_path().read_text())["nodes"][0]["pid"] is None
        testbed.restart_nodes("node0", empties_disk=True)
        assert testbed.add_node(Link(rate_mbit=100)) == "node3"
        testbed.wait_until_ready(timeout_s=60)
        testbed.signal_node("node1", signal.SIGSTOP)
        for node_index in (0, 3):
            stream = create_client(testbed, 1, node_index).resume_stream(tokens[0].response_id)
            assert [token.token_id for token in stream] == [token.token_id for token in tokens]
            assert stream.failovers


def test_up_runs_load_generator_and_cleans_up(tmp_path):
    name = f"test-{uuid.uuid4().hex}"
    up_options = f"--name {name} --model {MODEL} --nodes 3 --threads 1 --no-pin"
    load_options = "--arrivals sequential --requests 2 --think-time-s 0 --tokens 2000"
    command = [ROOT_DIRECTORY / "scripts/testbed", "up", *up_options.split(), "--"]
    command += [ROOT_DIRECTORY / "scripts/loadgen", *load_options.split(), "--deadline-ms=60000"]
    subprocess.run([*command, "--json", tmp_path / "report.json"], check=True, timeout=120)
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["headline_share"] == 1
    assert report["link_bytes"]["client"]["sent_bytes"] > 4000
    assert name not in list_testbed_names()
