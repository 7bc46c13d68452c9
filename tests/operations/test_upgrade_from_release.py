"""Upgrades a running cluster of release 0.3.1, whose `seqsplit` is at SEQSPLIT_BINARY_0_3_1."""

import contextlib
import json
import operator
import os
import re
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import local_cluster
import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, SLOW_MODEL, build_chat_body
from backups.restore_support import stop_nodes
from backups.test_library_merges import restore_cluster
from backups.test_library_sequences import LibraryModel, has_restored_stores
from library.test_library_outages import stop_and_await_nodes
from library_support import LibraryUser, build_file_question
from loadgen.verification import verify_records
from local_cluster import BINARY_PATH, run_seqsplit, wait_until
from review_support import MatterEditor
from seqsplit_client import Client
from worker_support import start_worker, wait_for_worker

from operations.test_rolling_upgrade import StreamReader, install_binary

PREVIOUS_BINARY_PATH = os.environ.get("SEQSPLIT_BINARY_0_3_1")
pytestmark = pytest.mark.skipif(
    not PREVIOUS_BINARY_PATH, reason="SEQSPLIT_BINARY_0_3_1 must name the program of 0.3.1"
)

# One for each client. They differ, so that the streams do not all complete during one restart.
STREAM_TOKEN_COUNTS = [4000 + 900 * index for index in range(6)]
# The scheduler is the first node, so it is either the only new node or the only old one.
parametrize_order = pytest.mark.parametrize(
    "order", [iter, reversed], ids=["scheduler_first", "scheduler_last"]
)


@pytest.fixture
def start_previous_cluster(start_cluster, monkeypatch):
    def start(*flags, **options):
        with monkeypatch.context() as patch:
            patch.setattr(local_cluster, "BINARY_PATH", PREVIOUS_BINARY_PATH)
            cluster = start_cluster(*flags, **options)
            worker = start_worker(cluster, "laptop")
        assert "Release 0.3.1" in cluster.run_command("status").stdout
        return cluster, worker

    return start


def upgrade_node(cluster, node):
    install_binary(cluster, node, BINARY_PATH)
    wait_until(lambda: all(member.is_ready() for member in cluster.nodes))
    wait_until(lambda: has_restored_stores(cluster))


def check_records(cluster, records):
    assert "malformed message" not in cluster.log_path.read_text()
    command = [str(BINARY_PATH), "verify", "--model", cluster.model]
    assert verify_records({record["id"]: record for record in records}, command) == []


@parametrize_order
def test_streams_span_the_upgrade(start_previous_cluster, order):
    cluster, _ = start_previous_cluster(model=SLOW_MODEL)
    urls = [node.url for node in cluster.nodes]
    readers, is_stopping = [], threading.Event()
    with ThreadPoolExecutor(len(STREAM_TOKEN_COUNTS)) as pool, contextlib.ExitStack() as stack:
        stack.callback(is_stopping.set)
        for index, token_count in enumerate(STREAM_TOKEN_COUNTS):
            client = Client(urls[index % 3 :] + urls[: index % 3], cluster.api_key)
            readers.append(StreamReader(pool, client, f"Hi {index}", token_count, is_stopping))
        streams_before = [reader.wait_for_token() for reader in readers]
        response_ids = []
        user = LibraryUser(cluster, "Ana")
        user.validate_reply = lambda *arguments: None  # The two releases' schemas differ.
        model = LibraryModel(MatterEditor(user), seed=0)
        for node in order(cluster.nodes):
            upgrade_node(cluster, node)
            streams_after = [reader.wait_for_token() for reader in readers]
            assert any(map(operator.is_, streams_before, streams_after)), (
                f"no stream spanned the restart of {node.id}"
            )
            model.change_objects(cluster.nodes, edit_count=10, deletion_count=2)
            for gateway in cluster.nodes:
                response_ids.append(gateway.complete_chat()["id"])
                assert model.read_values(gateway) == model.get_values()
            streams_before = [reader.wait_for_token() for reader in readers]
    assert [reader.future.exception() for reader in readers] == [None] * len(readers)
    records = [client.get_record(response_id) for response_id in response_ids]
    for tokens in (tokens for reader in readers for tokens in reader.token_lists if tokens):
        records.append(client.get_record(tokens[0].response_id))
        stored_ids = [token["token_id"] for token in records[-1]["tokens"]]
        assert [token.token_id for token in tokens] == stored_ids[: len(tokens)]
    check_records(cluster, records)


def write_selection_table(model, path):
    scores = {"question_count": 10, "whole_document_score": 1, "score": 1}
    step = {"name": "passages-25", "share": 0.25, "score": 0.99, "compression_name": "lossless"}
    tasks = [scores | {"task": name} for name in ("lookup", "drafting")]
    table = {
        "format_version": 4,
        "numerics_version": 2,
        "model_hash": json.loads(run_seqsplit("model", "--model", model).stdout)["model_hash"],
        "head_scores": [],
        "ladder": [],
        "selection_steps": [step | {"prompt_token_count": 50000, "tasks": tasks}],
    }
    path.write_text(json.dumps(table))
    return path


@parametrize_order
def test_every_node_answers_about_documents_at_each_step(start_previous_cluster, tmp_path, order):
    model_name = "random:tiny,positions=16384"
    table_path = write_selection_table(model_name, tmp_path / "table.json")
    cluster, worker = start_previous_cluster(
        "--calibration-file", table_path, "--selection-floor", 0.9, model=model_name
    )
    editor = MatterEditor(LibraryUser(cluster, "Ana"))
    editor.user.validate_reply = lambda *arguments: None
    contract = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
    file_id = editor.upload_file("supply.txt", contract[:4000])
    response_ids = []

    def ask_each_node():
        for gateway in cluster.nodes:
            text = f"Copy {len(response_ids)}.\n{contract}\n\nQuestion: Which law governs?"
            bodies = [
                build_chat_body(text, scope="passages"),
                build_chat_body(text[:4000]),
                build_file_question(file_id, scope="whole"),
            ]
            replies = [editor.request_json("POST", CHAT_PATH, b, node=gateway) for b in bodies]
            assert replies[0]["seqsplit"]["read_share"] < 1
            response_ids.extend(reply["id"] for reply in replies)

    ask_each_node()
    for node in order(cluster.nodes):
        upgrade_node(cluster, node)
        wait_for_worker(cluster.nodes, worker.id)
        ask_each_node()
    check_records(cluster, [editor.request_json("GET", f"/v1/records/{i}") for i in response_ids])


@parametrize_order
def test_both_releases_list_the_same_files_during_a_backup_hold(
    start_previous_cluster, start_cluster, tmp_path, order
):
    cluster, _ = start_previous_cluster()
    user = LibraryUser(cluster, "Ana")
    user.validate_reply = lambda *arguments: None
    model = LibraryModel(MatterEditor(user), seed=1)
    cluster.run_command("backup", "--output", tmp_path / "archive")
    for node in order(cluster.nodes):
        upgrade_node(cluster, node)
        for index, gateway in enumerate(cluster.nodes):
            if ("synced", index) in model.get_values():
                model.edit_object("synced", index, node=gateway)
        model.change_objects(cluster.nodes, edit_count=10, deletion_count=2)
        for gateway in cluster.nodes:
            assert model.read_values(gateway) == model.get_values()
    cluster.run_command("backup", "--output", tmp_path / "later archive")
    inputs = [tmp_path / "archive", tmp_path / "later archive"]
    restored = start_cluster("--restore", *inputs, name="restored", node_count=2)
    restored.run_command("keys", "confirm", "--all")
    assert model.read_values(restored.nodes[0]) == model.get_values()


def test_survivor_of_the_previous_release_names_the_moved_file_that_it_erases(
    start_previous_cluster, start_cluster, tmp_path
):
    old, worker = start_previous_cluster(name="old", node_count=4)
    worker.stop()
    source = MatterEditor(LibraryUser(old, "Ana"))
    target, survivor, path = MatterEditor(source.user), old.nodes[-1], tmp_path / "archive"
    file_id = source.upload_file("lease.txt", "The rent is 900.")
    source.upload_file("memo.txt", "The term is 5 years.")
    old.run_command("backup", "--output", path)
    stop_and_await_nodes(old, [survivor])
    target.request_json("POST", target.files_path, {"file_id": file_id})
    old.start_node(survivor)
    source.user.delete_file(source.matter_id, file_id, node=survivor)
    survivor.stop(signal.SIGINT)
    stop_nodes(old)
    restored = start_cluster("--restore", path, survivor.data_dir, name="both", node_count=2)
    merged = restore_cluster(start_cluster, "merged", path, source.user)
    outputs = [restored.log_path.read_text(), merged.run_command("merge", survivor.data_dir).stderr]
    for output in outputs:
        assert re.findall('the file "(.*)" .file-.* was deleted after', output) == ["lease.txt"]
