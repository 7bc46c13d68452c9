"""Real nodes with emptied, corrupt and full disks."""

import contextlib
import errno
import json
import shutil
import signal
import sqlite3
import subprocess
from pathlib import Path

import pytest
from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, remove_new_fields
from local_cluster import wait_until
from store_support import (
    has_stored_bytes,
    read_store_version,
    wait_for_later_position,
    wait_for_record_key,
)


def get_storage_status(node):
    return node.request_json("/v1/cluster")["storage"]


def get_database_files(node):
    return list(Path(node.data_dir).glob("records.db*"))


def create_records(cluster, record_count):
    """Returns each record's JSON by response ID."""
    nodes = cluster.nodes
    ids = [nodes[index % len(nodes)].complete_chat()["id"] for index in range(record_count)]
    return {key: nodes[0].request_json(f"/v1/records/{key}") for key in ids}


def assert_records_equal(node, records):
    for response_id, record in records.items():
        assert node.request_json(f"/v1/records/{response_id}") == record


def test_records_survive_the_loss_of_every_disk_in_turn(start_cluster):
    cluster = start_cluster(node_count=4)
    records = create_records(cluster, 8)
    for node in cluster.nodes:
        node.stop()
        for path in get_database_files(node):
            path.unlink()
        cluster.start_node(node)
        wait_until(lambda node=node: get_storage_status(node)["is_restored"])
    assert_records_equal(cluster.nodes[0], records)


def test_store_of_release_0_1_0_opens_whole(start_cluster, tmp_path):
    """That release wrote records.db as node0 of three, and gave the replies in replies.json."""
    release_directory = Path(__file__).parents[1] / "data/release-0.1.0"
    expected = json.loads((release_directory / "replies.json").read_text())
    (tmp_path / "cluster/node0").mkdir(parents=True)
    shutil.copy(release_directory / "records.db", tmp_path / "cluster/node0")
    (tmp_path / "cluster/admin.key").write_text("test-key-of-release-0.1.0")
    cluster = start_cluster()
    for node in cluster.nodes:
        wait_until(lambda node=node: get_storage_status(node)["is_restored"])
        assert get_storage_status(node)["record_count"] == 2
        for path, reply in expected["replies"].items():
            assert remove_new_fields(node.request_json(path), reply) == reply
        node.request_json(f"/v1/records/{expected['deleted_id']}", expected_status=404)


def test_copies_that_replaced_an_absent_node_are_released(start_cluster):
    cluster = start_cluster("--retention-days", 0.007, node_count=4)
    records = create_records(cluster, 8)
    assert cluster.nodes[0].request_json("/v1/cluster")["retention_days"] == 0.007

    def count_copies(nodes):
        return sum(get_storage_status(node)["record_count"] for node in nodes)

    cluster.nodes[0].stop()
    wait_until(lambda: count_copies(cluster.nodes[1:]) == 3 * len(records))
    cluster.start_node(cluster.nodes[0])
    wait_until(lambda: count_copies(cluster.nodes) == 3 * len(records))
    assert_records_equal(cluster.nodes[0], records)


def test_records_missing_from_a_backup_are_restored(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[1]
    create_records(cluster, 1)
    node.stop()
    backup = {path: path.read_bytes() for path in get_database_files(node)}
    backup_version = read_store_version(node)
    cluster.start_node(node)
    create_records(cluster, 3)
    wait_until(lambda: get_storage_status(node)["record_count"] == 4)
    wait_for_later_position(cluster.nodes[::2], node, backup_version)
    node.stop()
    for path, content in backup.items():
        path.write_bytes(content)
    cluster.start_node(node)
    wait_until(lambda: get_storage_status(node)["record_count"] == 4)
    assert "older than" in cluster.log_path.read_text()


def test_corrupt_database_is_set_aside_and_loses_nothing(start_cluster):
    cluster = start_cluster()
    records = create_records(cluster, 3)
    node = cluster.nodes[1]
    node.stop(signal.SIGINT)
    database_path = Path(node.data_dir) / "records.db"
    database_path.write_bytes(b"\xa5" * database_path.stat().st_size)
    contents = {path.name: path.read_bytes() for path in get_database_files(node)}
    cluster.start_node(node, wait_until_ready=False)

    (directory,) = wait_until(lambda: list(Path(node.data_dir).glob("set-aside/2*")))
    assert {name: (directory / name).read_bytes() for name in contents} == contents
    wait_until(lambda: node.is_ready() and get_storage_status(node)["record_count"] == 3)
    assert_records_equal(node, records)
    cluster.verify_response(node.complete_chat()["id"], node)
    report = cluster.run_command("doctor").stdout
    assert f"{database_path} is corrupt" in report and f"seqsplit merge {directory}" in report
    shutil.rmtree(directory)
    wait_until(lambda: "aside" not in cluster.run_command("doctor").stdout)


def test_store_is_set_aside_when_a_read_finds_a_corrupt_row(start_cluster):
    cluster = start_cluster(node_count=2)
    records = create_records(cluster, 1)
    node = cluster.nodes[0]
    node.stop(signal.SIGINT)
    path = Path(node.data_dir, "records.db")
    with contextlib.closing(sqlite3.connect(path)) as database:
        (value,) = database.execute("SELECT value FROM record_headers").fetchone()
    with path.open("r+b") as file:
        file.seek(file.read().index(value[:32]))
        file.write(bytes([value[0] ^ 1]))
    cluster.start_node(node)
    node.open_url(f"/v1/records/{next(iter(records))}").close()
    wait_until(lambda: list(Path(node.data_dir).glob("set-aside/2*")))
    wait_until(lambda: node.is_ready() and get_storage_status(node)["record_count"] == 1)
    assert_records_equal(node, records)


def test_deletion_erases_the_files_of_a_node_that_was_off(start_cluster):
    cluster = start_cluster()
    (response_id,) = create_records(cluster, 1)
    keys = {node.id: wait_for_record_key(node, response_id) for node in cluster.nodes}

    def has_prompt(node):
        # The byte tokenizer's IDs are stored as one-byte varints.
        return has_stored_bytes(node, keys[node.id], b"Hello")

    assert all(map(has_prompt, cluster.nodes))
    node = cluster.nodes[2]
    node.stop()
    cluster.nodes[0].request_json(f"/v1/records/{response_id}", method="DELETE")
    assert [has_prompt(other) for other in cluster.nodes] == [False, False, True]
    cluster.start_node(node)
    node.request_json(f"/v1/records/{response_id}", expected_status=404)
    wait_until(lambda: not has_prompt(node))


def fill_file_system(path):
    with pytest.raises(OSError) as raised, path.open("wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))
    assert raised.value.errno == errno.ENOSPC


def restart_on_small_file_system(cluster, node):
    """Returns the path of a new file on the 8 MiB tmpfs that is then `node.data_dir`."""
    namespace_command = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*namespace_command, "true"]).returncode != 0:
        pytest.skip("this host does not allow user namespaces")
    node.stop()
    mount_script = 'mount -t tmpfs -o size=8m tmpfs "$0" && exec "$@"'
    node.command = [*namespace_command, "sh", "-c", mount_script, node.data_dir, *node.command]
    cluster.start_node(node)
    return Path(f"/proc/{node.pid}/root{node.data_dir}/filler")


def test_full_disk_ends_storage_duty_until_it_has_space(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[2]
    filler_path = restart_on_small_file_system(cluster, node)
    records = create_records(cluster, 3)

    fill_file_system(filler_path)
    wait_until(lambda: node.complete_chat() and not get_storage_status(node)["storage_duty"])
    assert "disk is full" in get_storage_status(node)["storage_failure"]
    assert_records_equal(node, records)
    cluster.verify_response(node.complete_chat()["id"], node)

    filler_path.unlink()
    wait_until(lambda: get_storage_status(node)["storage_duty"])
    record_count = get_storage_status(cluster.nodes[0])["record_count"]
    wait_until(lambda: get_storage_status(node)["record_count"] == record_count)


def iterate_events(response):
    assert response.status == 200, response.read()
    return (json.loads(line[6:]) for line in response if line.startswith(b"data: {"))


def test_stream_ends_with_an_error_while_a_full_disk_blocks_its_commits(start_cluster):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    gateway, full_node = cluster.nodes
    filler_path = restart_on_small_file_system(cluster, full_node)
    wait_until(gateway.is_ready)
    with gateway.open_url(CHAT_PATH, build_chat_body("Hi", 20000, stream=True)) as response:
        events = iterate_events(response)
        response_id = next(events)["id"]
        fill_file_system(filler_path)
        error = list(events)[-1]["error"]
    assert error["code"] == "unavailable"
    assert "full or have failed: node1" in error["message"]

    filler_path.unlink()
    wait_until(gateway.is_ready)
    token_count = len(gateway.request_json(f"/v1/records/{response_id}")["tokens"])
    with gateway.open_url(f"/v1/streams/{response_id}?starting_after={token_count}") as response:
        assert next(iterate_events(response))["id"] == response_id
