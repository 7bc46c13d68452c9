"""Idle nodes compute the contexts of filed documents, and keep them on disk."""

import dataclasses
import json
import signal
import time
import uuid
from pathlib import Path

import pytest
import torch
from api_support import CHAT_PATH, SAMPLES_DIRECTORY
from library_support import LibraryUser, build_file_question
from local_cluster import LocalCluster, wait_until
from models.test_coarse_summaries import has_measured_links, write_table
from tiny_checkpoints import build_model, build_tokenizer

LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:1500]
MIN_CACHED_TOKEN_COUNT = 1400
DATED_TEMPLATE = (
    "{{ strftime_now('%Y-%m-%d') }}{% for m in messages %}|{{ m.content }}{% endfor %}:"
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("stored")
    tokenizer = build_tokenizer()
    tokenizer.chat_template = DATED_TEMPLATE
    tokenizer.save_pretrained(directory / "model")
    model = build_model("llama", max_position_embeddings=4096)
    model.to(torch.bfloat16).save_pretrained(directory / "model")
    flags = ["--context-disk-mb", 1, "--encoder", "random:tiny"]
    with LocalCluster(directory / "cluster", *flags, model=directory / "model") as started_cluster:
        started_cluster.run_command("settings", "calibration=none")
        yield started_cluster


@pytest.fixture
def ana(cluster):
    # It is noon in this zone, so the date does not change during a test.
    cluster.run_command("settings", f"time_zone=Etc/GMT{time.gmtime().tm_hour - 12:+}")
    user = LibraryUser(cluster, "Ana")
    user.matter_id = user.create_matter()
    yield user
    user.request_json("DELETE", f"/v1/vector_stores/{user.matter_id}")
    wait_until(lambda: not list_span_files(cluster.nodes) and count_contexts(cluster) == 0)


def upload_lease(user):
    return user.upload_file(user.matter_id, f"{uuid.uuid4()} {LEASE}".encode())["id"]


def list_span_files(nodes):
    return {path for node in nodes for path in Path(node.data_dir).glob("spans/*")}


def list_statuses(cluster):
    return [node.request_json("/v1/cluster") for node in cluster.nodes]


def count_contexts(cluster, name="stored_count"):
    return sum(status["stored_contexts"][name] for status in list_statuses(cluster))


def store_lease(cluster, user):
    file_id = upload_lease(user)
    wait_until(lambda: count_contexts(cluster) == 1, 120)
    return file_id


def restart_all_nodes(cluster):
    for node in cluster.nodes:
        node.send_signal(signal.SIGSTOP)
    for node in cluster.nodes:
        node.stop()
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)


def test_colleague_finds_the_context_after_a_deleted_conversation_and_a_restart(cluster, ana):
    file_id = store_lease(cluster, ana)
    paths = list_span_files(cluster.nodes)
    reply = ana.request_json("POST", CHAT_PATH, build_file_question(file_id))
    ana.request_json("DELETE", f"/v1/records/{reply['id']}")
    ben = LibraryUser(cluster, "Ben")
    ana.set_member(ana.matter_id, ben, "read")
    restart_all_nodes(cluster)
    wait_until(lambda: count_contexts(cluster) == 1)
    assert list_span_files(cluster.nodes) == paths
    assert all(status["span_file_written_bytes"] == 0 for status in list_statuses(cluster))

    reply = ben.request_json("POST", CHAT_PATH, build_file_question(file_id, "Summarize it."))
    assert reply["usage"]["prompt_tokens_details"]["cached_tokens"] > MIN_CACHED_TOKEN_COUNT
    cluster.verify_response(reply["id"], dataclasses.replace(ben.node, api_key=ben.api_key))

    stranger = LibraryUser(cluster, "Cy")
    copy_id = stranger.upload_file(None, ana.download_file(file_id))["id"]
    assert stranger.count_cached_tokens(copy_id) == 0


def test_node_that_was_off_erases_the_context_of_a_deleted_file(cluster, ana):
    file_id = store_lease(cluster, ana)
    (holder,) = [node for node in cluster.nodes if list_span_files([node])]
    holder.stop(signal.SIGTERM)
    ana.node = next(node for node in cluster.nodes if node is not holder)
    ana.delete_file(ana.matter_id, file_id)
    cluster.start_node(holder)
    wait_until(lambda: not list_span_files(cluster.nodes))


def test_context_is_replaced_when_the_date_changes(cluster, ana):
    # These zones are 24 hours apart, and neither is about to reach midnight.
    offset_hours = 12 if time.gmtime().tm_hour < 11 else 10
    cluster.run_command("settings", f"time_zone=Etc/GMT{offset_hours:+}")
    file_id = store_lease(cluster, ana)
    paths = list_span_files(cluster.nodes)
    cluster.run_command("settings", f"time_zone=Etc/GMT{offset_hours - 24:+}")
    wait_until(lambda: list_span_files(cluster.nodes) - paths and count_contexts(cluster) == 1, 120)
    assert not list_span_files(cluster.nodes) & paths
    assert ana.count_cached_tokens(file_id) > MIN_CACHED_TOKEN_COUNT


def test_newest_documents_displace_older_ones_within_the_disk_limit(cluster, ana):
    store_lease(cluster, ana)
    oldest_paths = list_span_files(cluster.nodes)

    def upload_until_displaced():
        for status in list_statuses(cluster):
            assert status["stored_context_bytes"] <= 1 << 20
        if count_contexts(cluster, "document_count") < 100:
            upload_lease(ana)
        return not list_span_files(cluster.nodes) & oldest_paths

    wait_until(upload_until_displaced, 120)
    wait_until(lambda: 0 < count_contexts(cluster) < count_contexts(cluster, "document_count"))


def test_stored_context_is_replaced_after_its_step_falls_below_the_floor(start_cluster, tmp_path):
    model = "random:tiny,layers=6,hidden=256,feed_forward=8192,positions=16384"
    table_path = write_table(tmp_path / "table.json", model)
    flags = ("--calibration-file", table_path, "--context-disk-mb", 200, "--encoder", "random:tiny")
    cluster = start_cluster(*flags, model=model, deadline_ms=600_000)
    wait_until(lambda: all(map(has_measured_links, cluster.nodes)), 120)
    user = LibraryUser(cluster, "Ana")
    file_id = user.upload_file(
        user.create_matter(), (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:4000].encode()
    )["id"]
    wait_until(lambda: count_contexts(cluster), 300)
    paths = list_span_files(cluster.nodes)
    reply = user.request_json("POST", CHAT_PATH, build_file_question(file_id))
    plan = user.request_json("GET", f"/v1/records/{reply['id']}")["plan"]
    table = json.loads(table_path.read_text())
    for measurement in table["ladder"][0]["measurements"]:
        measurement.update(accuracy=0.91, accuracy_lower_bound=0.9, accuracy_upper_bound=0.92)
    cluster.nodes[0].request_json("/v1/admin/settings", {"calibration": table})
    # The planner can also store a lossless context, which stays valid.
    if plan["compression"].get("coarse_heads"):
        wait_until(lambda: not paths & list_span_files(cluster.nodes), 60)
        wait_until(lambda: list_span_files(cluster.nodes) and count_contexts(cluster), 300)
    wait_until(lambda: user.count_cached_tokens(file_id, "Who pays?"))
