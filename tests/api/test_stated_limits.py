"""The cases under the manual's "Limits" headings. See docs/internals/faults.md."""

import shutil
import signal
from pathlib import Path

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body, read_events
from local_cluster import run_seqsplit, wait_until
from records import test_span_files as span_files
from records.test_majority import create_key, get_storage_status, revoke_key, run_only
from records.test_storage_faults import get_database_files
from worker_support import start_worker

ROW_BYTE_COUNT = 272  # Of span_files.MODEL.


def get_key_status(node, key):
    with node.open_url("/v1/me", api_key=key["api_key"]) as response:
        return response.status


def test_floor_of_one_reuses_no_compressed_context(start_cluster):
    # Below the default floor, a lossless plan may cost 5% more. Attention dominates this model,
    # so compression saves more than that, whichever CPU and link rates the nodes measure.
    model = "random:tiny,layers=8,heads=8,kv_heads=8,head_size=64,positions=16384"
    cluster = start_cluster("--borrow-calibration", "--accuracy-floor", 0.959, model=model)
    node = cluster.nodes[0]
    text = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:8000]

    def read_answer(**fields):
        reply = node.request_json(CHAT_PATH, build_chat_body(text, **fields))
        return node.request_json(f"/v1/records/{reply['id']}")

    def list_hashes(record):
        return [token["logits_hash"] for token in record["tokens"]]

    compressed = read_answer()
    assert compressed["calibrated_accuracy"] < 1
    node.request_json("/v1/admin/settings", {"accuracy_floor": 1})
    lossless = read_answer()
    assert lossless["calibrated_accuracy"] == 1
    assert list_hashes(lossless) != list_hashes(compressed)

    run_only(cluster, [])
    run_only(cluster, cluster.nodes[:2])
    wait_until(node.is_ready)
    resplit = read_answer()
    assert resplit["plan"]["slices"] != lossless["plan"]["slices"]
    assert list_hashes(resplit) == list_hashes(lossless)


def test_record_that_lost_every_copy_is_not_found_and_the_cluster_serves(start_cluster):
    cluster = start_cluster(node_count=4)
    response_id = cluster.nodes[0].complete_chat()["id"]

    def list_holders():
        return [node for node in cluster.nodes if get_storage_status(node)["record_count"]]

    holders = wait_until(lambda: len(nodes := list_holders()) == 3 and nodes)
    run_only(cluster, [])
    for path in (path for node in holders for path in get_database_files(node)):
        path.unlink()
    run_only(cluster, cluster.nodes)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes), 120)
    for node in cluster.nodes:
        wait_until(lambda node=node: get_storage_status(node)["is_restored"])
        node.request_json(f"/v1/streams/{response_id}", expected_status=404)
    cluster.verify_response(cluster.nodes[0].complete_chat()["id"])


def test_cluster_of_two_replaces_a_dead_machine(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    survivor, dead = cluster.nodes
    path = f"/v1/records/{survivor.complete_chat()['id']}"
    record = survivor.request_json(path)
    dead.stop()
    cluster.run_command("remove", dead.id, "--force")
    config_path = tmp_path / "survivor.toml"
    config_path.write_text(
        f'data_dir = "{survivor.data_dir}"\nsecret_file = "{cluster.directory}/secret"\n'
        f'peer_address = "{survivor.get_option("--peer-listen")}"\n'
    )
    output = run_seqsplit("join-command", "--config", config_path).stdout
    (tmp_path / "secret").write_text(output.split()[-1])
    replacement = cluster.describe_new_node("replacement", secret_file=tmp_path / "secret")
    cluster.start_node(replacement)
    wait_until(lambda: get_storage_status(replacement)["record_count"] == 1)
    assert replacement.request_json(path) == record
    cluster.verify_response(replacement.complete_chat()["id"], replacement)


def roll_back_revocation(cluster, tmp_path):
    """Returns a revoked key. Only nodes[1], which is stopped, still has the revocation.

    A hard link keeps the creation time of a file, as a snapshot of the whole disk does.
    """
    restored, informed, stale = cluster.nodes
    key = create_key(restored)
    run_only(cluster, [informed])
    shutil.copytree(restored.data_dir, tmp_path / "backup")
    (tmp_path / "backup/records.db-origin").unlink()
    (tmp_path / "backup/records.db-origin").hardlink_to(
        Path(restored.data_dir, "records.db-origin")
    )
    cluster.start_node(restored)
    revoke_key(restored, key)

    run_only(cluster, [])
    shutil.rmtree(restored.data_dir)
    (tmp_path / "backup").rename(restored.data_dir)
    run_only(cluster, [restored, stale])
    return key


def test_unnoticed_rollback_ends_when_an_informed_node_returns(start_cluster, tmp_path):
    cluster = start_cluster()
    restored, informed, _ = cluster.nodes
    key = roll_back_revocation(cluster, tmp_path)
    wait_until(lambda: get_key_status(restored, key) == 200)
    cluster.start_node(informed)
    assert get_key_status(informed, key) == 401
    wait_until(lambda: all(get_key_status(node, key) == 401 for node in cluster.nodes))


def test_lease_expires_while_its_node_is_suspended(start_cluster):
    first, _, suspended = start_cluster().nodes
    key = create_key(first)
    assert get_key_status(suspended, key) == 200
    suspended.send_signal(signal.SIGSTOP)
    try:
        assert revoke_key(first, key)["unreached_nodes"] == [suspended.id]
    finally:
        suspended.send_signal(signal.SIGCONT)
    assert get_key_status(suspended, key) in (401, 503)


def test_worker_stores_no_span_and_no_calibration_text(start_cluster):
    """The storage nodes erase that text when the setting changes."""
    cluster = start_cluster(model=span_files.MODEL, node_count=2)
    laptop = start_worker(cluster, "laptop")
    gateway = cluster.nodes[0]

    def list_nodes_with_text():
        return [
            node
            for node in [*cluster.nodes, laptop]
            if any(b"Confidential" in path.read_bytes() for path in get_database_files(node))
        ]

    documents = [f"Confidential clause {index}. " * 100 for index in range(3)]
    gateway.request_json("/v1/admin/settings", {"calibration": {"documents": documents}})
    assert list_nodes_with_text() == cluster.nodes
    gateway.request_json("/v1/admin/settings", {"calibration": "none"})
    wait_until(lambda: not list_nodes_with_text())

    body = build_chat_body(span_files.PROMPT, span_files.LONG_TOKEN_COUNT, stream=True)
    with gateway.open_url(CHAT_PATH, body) as stream:
        span_files.skip_events(read_events(stream), 200)
        wait_until(lambda: len(span_files.list_span_files(cluster.nodes)) > 4, 120)
    names = {path.name for path in Path(laptop.data_dir).iterdir()}
    assert names == {"node.key", "state"}


def test_span_file_has_no_rows_of_an_unstored_request_with_the_same_prefix(start_cluster):
    """The files are encrypted, so the test checks their sizes."""
    cluster = start_cluster(model=span_files.MODEL, node_count=2)
    node = cluster.nodes[0]
    cluster.run_command("drain", "node1")
    body = build_chat_body(span_files.PROMPT + "This is never stored. " * 130, store=False)
    node.request_json(CHAT_PATH, body, headers={"Idempotency-Key": "keeps-the-context-cached"})
    body = build_chat_body(span_files.PROMPT, span_files.LONG_TOKEN_COUNT, stream=True)
    with node.open_url(CHAT_PATH, body) as stream:
        span_files.skip_events(read_events(stream), 200)
        wait_until(lambda: span_files.count_written_bytes(node) > 1000 * ROW_BYTE_COUNT, 120)
        wait_until(lambda: len(span_files.list_span_files([node])) > 5, 120)
        byte_count = max(path.stat().st_size for path in span_files.list_span_files([node]))
    assert byte_count < (len(span_files.PROMPT) + 64) * ROW_BYTE_COUNT


@pytest.mark.parametrize(
    ("message_count", "header_byte_count", "status", "code"),
    [(2049, 1, 400, "invalid_value"), (1, 16 << 10, 431, "header_too_large")],
)
def test_request_past_a_limit_is_refused(cluster, message_count, header_byte_count, status, code):
    body = {"messages": [{"role": "user", "content": "a"}] * message_count}
    headers = {"X-Padding": "a" * header_byte_count}
    reply = cluster.nodes[0].request_json(CHAT_PATH, body, status, headers=headers)
    assert reply["error"]["code"] == code
