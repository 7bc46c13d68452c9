"""What a stopped node's files hold, and which files `init` and `serve` refuse."""

import contextlib
import os
import signal
import sqlite3
from pathlib import Path

import pytest
from local_cluster import run_seqsplit, wait_until
from records.test_majority import get_storage_status


def test_stopping_node_first_receives_the_records_of_its_outage(start_cluster):
    cluster = start_cluster()
    node, other_node, _ = cluster.nodes
    node.stop()
    wait_until(lambda: not other_node.get_members().get(node.id, {}).get("is_reachable", True))
    wait_until(other_node.is_ready)
    body = {"model": "any", "messages": [{"role": "user", "content": "Hello"}], "max_tokens": 1}
    for _ in range(40):
        other_node.request_json("/v1/chat/completions", {**body, "n": 16, "temperature": 1})
    cluster.start_node(node)
    node.stop(signal.SIGTERM)
    with contextlib.closing(sqlite3.connect(Path(node.data_dir, "records.db"))) as database:
        query = "SELECT COUNT(DISTINCT key) FROM record_headers"
        assert database.execute(query).fetchone() == (640,)


def test_doctor_reports_records_with_too_few_copies(start_cluster):
    cluster = start_cluster(node_count=2)
    node, other_node = cluster.nodes
    node.complete_chat()
    cluster.run_command("remove", other_node.id, "--force", "--accept-loss")
    expected = "1 of its records have too few copies"
    wait_until(lambda: expected in cluster.run_command("doctor", check=False).stdout)


def test_node_refuses_a_data_directory_that_the_converter_can_read(tmp_path):
    # Nothing can be created under this file.
    data_directory = "/usr/share/dict/american-english/data"
    (tmp_path / "secret").write_text("0123456789abcdef")
    flags = ["--data-dir", data_directory, "--secret-file", tmp_path / "secret"]
    result = run_seqsplit("serve", *flags, "--model", "random:tiny", check=False)
    assert "the file converter can read" in result.stderr


def test_setup_refuses_a_data_directory_that_the_converter_can_read(tmp_path):
    flags = ["--data-dir", "/usr/share/dict/american-english/data", "--config", tmp_path / "toml"]
    for command in (["init"], ["join", "127.0.0.1:1", "0123456789abcdef"]):
        result = run_seqsplit(*command, *flags, "--model", "random:tiny", check=False)
        assert "the file converter can read" in result.stderr


def test_refused_init_keeps_the_owner_of_a_state_file_that_it_migrates(create_machine):
    if os.geteuid() != 0:
        pytest.skip("only root changes a file's owner")
    machine = create_machine("first")
    flags = [*machine.flags, "--model", "random:tiny"]
    run_seqsplit("init", *flags)
    path = machine.directory / "data/state"
    path.write_bytes(b"\x08\x01")  # format_version: 1
    for owned_path in (path, path.parent):
        os.chown(owned_path, 999, 999)
    assert "already set up" in run_seqsplit("init", *flags, check=False).stderr
    assert path.stat().st_uid == 999


def test_store_that_failed_to_open_is_tried_again(start_cluster, tmp_path):
    cluster = start_cluster()
    node = cluster.nodes[2]
    node.stop()
    key_path = Path(node.data_dir, "records.db-keys")
    key_path.rename(tmp_path / "keys")
    key_path.symlink_to(tmp_path / "absent/keys")
    cluster.start_node(node)
    assert "records.db-keys" in get_storage_status(node)["storage_failure"]
    node.complete_chat()

    (tmp_path / "keys").replace(key_path)
    wait_until(lambda: node.is_ready() and get_storage_status(node)["record_count"] == 1)
    assert get_storage_status(node)["storage_duty"]
