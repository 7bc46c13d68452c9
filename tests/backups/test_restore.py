"""`init --restore` and `up --restore` create a new cluster with all that their inputs have."""

import contextlib
import json
import os
import re
import shutil
import signal
import sqlite3
import ssl
import subprocess
import time
from pathlib import Path

import pytest
from api_support import CHAT_PATH, build_chat_body, remove_new_fields
from local_cluster import (
    BINARY_PATH,
    LocalCluster,
    open_url,
    reserve_port,
    run_seqsplit,
    wait_until,
)
from machine import parse_join_arguments
from records.test_majority import create_key, get_storage_status, revoke_key

from backups.restore_support import (
    add_vocabulary_file,
    back_up_directories,
    copy_directories,
    create_record,
    create_records,
    delete_resource,
    get_key_state,
    get_settings,
    hash_files,
    list_record_ids,
    rotate_key,
    run_refused_restore,
    stop_nodes,
)

DATA_DIRECTORY = Path(__file__).parents[1] / "data"
OTHER_MODEL = "random:tiny,layers=1"


@pytest.fixture(scope="module")
def stopped_cluster(tmp_path_factory):
    """Returns the directory of two stopped nodes, and their records' IDs."""
    with LocalCluster(tmp_path_factory.mktemp("stopped") / "cluster", node_count=2) as cluster:
        response_ids = create_records(cluster.nodes[0], 8)
    return cluster.directory, response_ids


def test_restore_merges_directories_that_each_missed_changes(start_cluster):
    old = start_cluster()
    first, stale, last = old.nodes
    ann, ben, eve, dan = (create_key(first, name=name) for name in ("Ann", "Ben", "Eve", "Dan"))
    retry_headers = {"Idempotency-Key": "retry"}
    retried_id, deleted_id = create_record(old, headers=retry_headers), create_record(old)
    ben_id = create_record(old, ben)
    create_record(old, dan)
    wait_until(lambda: get_storage_status(stale)["record_count"] == 4)
    stale.stop()
    late_id = create_record(old)
    delete_resource(old, f"/v1/records/{deleted_id}")
    delete_resource(old, f"/v1/admin/people/{dan['id']}")
    revoke_key(first, eve)
    rotated = rotate_key(old, ben)
    old.run_command("settings", "retention_days=90", "time_zone=Asia/Tokyo", "calibration=none")
    settings, cluster_id = get_settings(old), get_storage_status(first)["cluster_id"]
    record = first.request_json(f"/v1/records/{late_id}")
    stop_nodes(old)
    hashes = hash_files(old.directory)

    new = start_cluster("--restore", stale.data_dir, last.data_dir, name="new", node_count=4)
    assert hash_files(old.directory) == hashes
    assert "No input is from node0." in new.log_path.read_text()
    assert get_storage_status(new.nodes[0])["cluster_id"] != cluster_id
    assert (new.directory / "secret").read_text() != (old.directory / "secret").read_text()
    assert get_settings(new) == settings
    assert list_record_ids(new) == {retried_id, late_id}
    assert create_record(new, headers=retry_headers) == retried_id
    assert "Dan" not in new.run_command("people", "list").stdout

    error = new.nodes[1].request_json("/v1/models", None, 401, api_key=ann["api_key"])["error"]
    assert f"seqsplit keys confirm {ann['id']}" in error["message"]
    for arguments in ([], ["Ann", "Eve"], ["Ann", "--all"]):
        assert new.run_command("keys", "confirm", *arguments, check=False).returncode != 0
    assert new.run_command("keys", "list").stdout.count("disabled") == 2
    new.run_command("keys", "confirm", "Ann")
    assert [get_key_state(new, key["api_key"]) for key in (ann, rotated)] == ["valid", "disabled"]
    new.run_command("keys", "confirm", "--all")
    assert list_record_ids(new, rotated) == {ben_id}
    for api_key in (old.api_key, ben["api_key"], eve["api_key"], dan["api_key"]):
        assert get_key_state(new, api_key) == "invalid"

    wait_until(lambda: sum(get_storage_status(node)["record_count"] for node in new.nodes) == 9)
    new.nodes[0].stop()
    assert new.nodes[1].request_json(f"/v1/records/{late_id}") == record


@pytest.mark.parametrize("node_ids", [["node0", "node1", "node2"], ["node1"]], ids=["all", "one"])
@pytest.mark.parametrize("schema_version", [1, 2, 3, 4])
def test_directories_of_an_earlier_release_restore_whole(
    start_cluster, tmp_path, schema_version, node_ids
):
    backup = tmp_path / "backup"
    shutil.unpack_archive(DATA_DIRECTORY / f"schema-{schema_version}.tar.xz", backup)
    expected = json.loads((backup / "expected.json").read_text())
    hashes = hash_files(backup)
    cluster = start_cluster("--restore", *(backup / node_id for node_id in node_ids), node_count=2)
    cluster.run_command("keys", "confirm", "--all")
    assert " 0 are new or longer" in cluster.run_command("merge", backup / "node1").stdout
    assert hash_files(backup) == hashes
    # Release 0.1.0 has the period only in its configuration files.
    assert (get_settings(cluster)["retention_days"] == 0) == (schema_version <= 2)

    node = cluster.nodes[1]
    node.api_key = expected["keys"]["Ana"]["api_key"]
    for path, reply in expected["replies"].items():
        # test_upgrade.py covers how an unfinished response of another numerics version ends.
        if reply.get("status") != "in_progress" or schema_version > 2:
            assert remove_new_fields(node.request_json(path), reply) == reply, path
    node.request_json(f"/v1/records/{expected['ids']['deleted']}", expected_status=404)
    assert get_key_state(cluster, expected["keys"]["Revoked"]["api_key"]) == "invalid"
    body, headers = expected["bodies"]["sampled"], {"Idempotency-Key": "sampled"}
    assert node.request_json(CHAT_PATH, body, headers=headers)["id"] == expected["ids"]["sampled"]


@pytest.mark.parametrize("was_started", [False, True])
def test_unfinished_upgrade_restores_the_keys_that_only_one_node_has(
    start_cluster, tmp_path, was_started
):
    backup = tmp_path / "backup"
    shutil.unpack_archive(DATA_DIRECTORY / "schema-2.tar.xz", backup)
    expected = json.loads((backup / "expected.json").read_text())
    key = expected["keys"]["Ana"]
    with contextlib.closing(sqlite3.connect(backup / "node0/records.db")) as database, database:
        key_prefix = key["id"].replace("key_", "api_key/").encode()
        assert database.execute("DELETE FROM catalog WHERE instr(key, ?)", [key_prefix]).rowcount
    if was_started:
        address = f"127.0.0.1:{reserve_port()}"
        command = [BINARY_PATH, "serve", "--node-id", "node1", "--machine-id", "node1"]
        command += ["--data-dir", backup / "node1", "--model", "random:tiny", "--threads", "1"]
        command += ["--http-listen", address, "--peer-listen", f"127.0.0.1:{reserve_port()}"]
        (backup / "node1/secret").write_text("a secret of sufficient length")
        with subprocess.Popen(command) as process:
            try:
                wait_until(lambda: open_url(f"http://{address}/health", None)).close()
            finally:
                process.send_signal(signal.SIGINT)
    cluster = start_cluster("--restore", backup / "node0", backup / "node1", node_count=2)
    cluster.run_command("keys", "confirm", "--all")
    assert expected["ids"]["sampled"] in list_record_ids(cluster, key)
    assert get_key_state(cluster, expected["keys"]["Revoked"]["api_key"]) == "invalid"


def test_encrypted_archive_restores_only_whole_and_with_its_passphrase(start_cluster, tmp_path):
    old = start_cluster(node_count=2)
    vocabulary_name = add_vocabulary_file(old)
    response_ids = create_records(old.nodes[0], 2)
    archive, damaged, passphrase = (
        tmp_path / name for name in ("archive", "damaged", "passphrase")
    )
    passphrase.write_text("correct horse battery staple\n")
    flags = ["--passphrase-file", passphrase]
    old.run_command("backup", "--output", archive, *flags)
    stop_nodes(old)

    assert "passphrase" in run_refused_restore(tmp_path / "new", archive)
    damaged.write_bytes(archive.read_bytes()[:-1])
    assert str(damaged) in run_refused_restore(tmp_path / "new", damaged, *flags).splitlines()[-1]
    flip_byte(shutil.copy(archive, damaged), -100)
    assert "damaged" in run_refused_restore(
        tmp_path / "new", damaged, *flags, "--accept-loss"
    ).replace(str(damaged), "")
    assert list((tmp_path / "new").iterdir()) == []
    new = start_cluster("--restore", archive, *flags, name="new", node_count=2)
    assert list_record_ids(new) == response_ids
    wait_until(Path(new.nodes[1].data_dir, vocabulary_name).exists)


def test_page_explains_a_disabled_key_and_lets_an_admin_confirm_it(start_cluster, page):
    old = start_cluster(node_count=2)
    api_key = create_key(old.nodes[0])["api_key"]
    stop_nodes(old)
    new = start_cluster("--restore", old.directory, name="new", node_count=2)
    page.sign_in(new.nodes[0].url, api_key)
    page.wait_for_text("#sign-in-notices", "restored from a backup")
    page.sign_in(new.nodes[1].url + "/#keys", new.api_key)
    page.wait_for_text("#keys", "Confirm")
    page.browser.find_element("xpath", "//button[.='Confirm']").click()
    page.browser.switch_to.alert.accept()
    wait_until(lambda: get_key_state(new, api_key) == "valid")


def test_directories_that_are_copied_in_turn_have_every_record(start_cluster, tmp_path):
    old = start_cluster(node_count=4)
    response_ids = set().union(*(create_records(node, 5) for node in old.nodes))
    for index, node in enumerate(old.nodes):
        body = build_chat_body(token_count=30000, stream=True, store=False)
        with node.open_url(CHAT_PATH, body) as stream:
            assert stream.status == 200 and stream.readline()
            if index % 2:
                old.run_command("drain", node.id)
            node.send_signal(signal.SIGTERM)
            # The stream keeps the node draining for longer than the delay of a repair.
            deadline = time.monotonic() + 4
            while time.monotonic() < deadline and stream.readline():
                pass
        wait_until(lambda pid=node.pid: not Path(f"/proc/{pid}").exists(), 60)
        copy_directories([node], tmp_path / "backup")
        old.start_node(node, wait_until_ready=False)
        wait_until(node.get_members)
        old.run_command("drain", "--undo", node.id)
        wait_until(node.is_ready)
    stop_nodes(old)
    new = start_cluster("--restore", tmp_path / "backup", name="new", node_count=2)
    assert list_record_ids(new) == response_ids


def test_directory_of_a_drained_node_has_every_record(start_cluster):
    old = start_cluster()
    drained = old.nodes[0]
    old.run_command("drain", drained.id)
    response_ids = create_records(old.nodes[1], 2)
    drained.stop(signal.SIGTERM)
    stop_nodes(old)
    new = start_cluster("--restore", drained.data_dir, name="new", node_count=2)
    assert list_record_ids(new) == response_ids
    new.nodes[0].complete_chat()


@pytest.mark.parametrize("is_archive", [True, False], ids=["archive", "symlink"])
def test_every_input_under_a_directory_is_restored(start_cluster, tmp_path, is_archive):
    old = start_cluster(node_count=2)
    deleted_id = create_record(old)
    backup = back_up_directories(old, tmp_path / "backup")
    delete_resource(old, f"/v1/records/{deleted_id}")
    late_id = create_record(old)
    if is_archive:
        old.run_command("backup", "--output", backup / "monday")
        (backup / "tuesday.partial").write_bytes((backup / "monday").read_bytes()[:100])
    else:
        (backup / "survivor").symlink_to(old.nodes[0].data_dir)
        (backup / "cycle").symlink_to(backup)
    stop_nodes(old)
    new = start_cluster("--restore", backup, name="new", node_count=2)
    assert list_record_ids(new) == {late_id}


def flip_byte(path, offset):
    contents = bytearray(path.read_bytes())
    contents[offset] ^= 1
    path.write_bytes(contents)


def damage_row(directory, table):
    path = directory / "records.db"
    with contextlib.closing(sqlite3.connect(path)) as database, database:
        database.execute(f"UPDATE {table} SET checksum = checksum + 1 WHERE rowid = 64")


def erase_summary_page(directory):
    path = directory / "records.db"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.execute("VACUUM")  # The row then occurs once in the file.
        (value,) = database.execute(
            "SELECT value FROM record_summaries WHERE rowid = 64"
        ).fetchone()
    with path.open("r+b") as file:
        file.seek(file.read().index(value) // 4096 * 4096)
        file.write(bytes(4096))


@pytest.mark.parametrize(
    ("damage_store", "max_lost_count"),
    [
        (lambda directory: damage_row(directory, "record_headers"), 1),
        (lambda directory: damage_row(directory, "record_summaries"), 1),
        (lambda directory: flip_byte(directory / "records.db-keys", 0), 1),
        (erase_summary_page, 20),
    ],
    ids=["header", "summary", "key", "page"],
)
def test_damaged_directory_is_refused_or_loses_only_the_damaged_records(
    stopped_cluster, start_cluster, tmp_path, damage_store, max_lost_count
):
    directory, response_ids = stopped_cluster
    backup = shutil.copytree(directory / "node0", tmp_path / "backup")
    damage_store(backup)
    message = run_refused_restore(tmp_path / "cluster", backup)
    assert str(backup) in message and "--accept-loss" in message
    assert list((tmp_path / "cluster").iterdir()) == []

    cluster = start_cluster("--restore", backup, "--accept-loss", node_count=2)
    assert 1 <= len(response_ids - list_record_ids(cluster)) <= max_lost_count
    cluster.run_command("merge", directory / "node1")
    assert list_record_ids(cluster) == response_ids


def test_missing_write_ahead_log_is_refused_and_set_aside(start_cluster, tmp_path):
    cluster = start_cluster()
    response_ids = create_records(cluster.nodes[2], 2)
    cluster.nodes[2].stop()
    directory = Path(cluster.nodes[2].data_dir)
    (directory / "records.db-wal").unlink()
    for message in (
        run_refused_restore(tmp_path / "new", directory),
        cluster.run_command("merge", directory, check=False).stderr,
    ):
        assert "records.db-wal is missing or damaged" in message and "--accept-loss" in message
    cluster.run_command("merge", directory, "--accept-loss")

    cluster.start_node(cluster.nodes[2])
    wait_until(lambda: list(directory.glob("set-aside/2*/records.db")))
    wait_until(cluster.nodes[2].is_ready)
    assert list_record_ids(cluster) == response_ids


def test_unusable_inputs_are_refused_before_anything_is_written(
    stopped_cluster, start_cluster, tmp_path
):
    def assert_refusal(path, expected_text):
        assert expected_text in run_refused_restore(tmp_path / "new", stopped_cluster[0], path)
        assert list((tmp_path / "new").iterdir()) == []

    backup = tmp_path / "backup"
    assert_refusal(backup, "No such file")
    backup.mkdir()
    assert_refusal(backup, "has no records.db")
    (backup / "records.db").touch()
    assert_refusal(backup, "records.db is empty")
    shutil.copytree(stopped_cluster[0] / "node0", backup, dirs_exist_ok=True)
    assert_refusal(backup / "records.db", "archive")
    (backup / "records.db").write_bytes((backup / "records.db").read_bytes()[:-8192])
    assert_refusal(backup, "--accept-loss")
    unrelated = start_cluster(node_count=2)
    assert_refusal(unrelated.directory, "stop that node")
    stop_nodes(unrelated)
    assert "unrelated" in run_refused_restore(
        tmp_path / "new", stopped_cluster[0], unrelated.directory
    )
    assert list((tmp_path / "new").rglob("records.db*")) == []


def test_restore_keeps_an_existing_cluster_unchanged(stopped_cluster, tmp_path):
    directory, _ = stopped_cluster
    hashes = hash_files(directory)
    assert f"move {directory} away" in run_refused_restore(directory, directory)
    flags = ["--config", tmp_path / "seqsplit.toml", "--data-dir", directory / "node0"]
    result = run_seqsplit("init", *flags, "--restore", directory / "node0", check=False)
    assert f"move {directory / 'node0'} away" in result.stderr
    assert hash_files(directory) == hashes


@pytest.mark.parametrize("last_path", ["restore.tmp/inputs", "restore.tmp/output", "records.db"])
def test_interrupted_restore_can_be_repeated(stopped_cluster, create_machine, last_path):
    directory, response_ids = stopped_cluster
    machine = create_machine("first")
    arguments = ["init", *map(str, machine.flags), "--restore", directory]
    with subprocess.Popen([BINARY_PATH, *arguments]) as process:
        while process.poll() is None and not (machine.directory / "data" / last_path).exists():
            pass
        process.kill()
    if not machine.config[1].exists():
        assert "was interrupted" in run_seqsplit("init", *machine.flags, check=False).stderr
        assert f"Restored {len(response_ids)} records" in run_seqsplit(*arguments).stdout
        assert not (machine.directory / "data/restore.tmp").exists()
    with contextlib.closing(sqlite3.connect(machine.directory / "data/records.db")) as database:
        rows = database.execute("SELECT key FROM record_headers").fetchall()
    assert {key.decode() for (key,) in rows} == response_ids


def test_restore_that_ends_after_its_configuration_file_can_be_repeated(
    stopped_cluster, create_machine
):
    directory, response_ids = stopped_cluster
    machine = create_machine("first")
    arguments = ["init", *map(str, machine.flags), "--restore", directory]
    read_descriptor, write_descriptor = os.pipe()
    os.set_blocking(write_descriptor, False)
    with contextlib.suppress(BlockingIOError):
        while True:
            os.write(write_descriptor, b"x")
    os.set_blocking(write_descriptor, True)
    # The pipe is full, so the command stops where it first flushes its output.
    with subprocess.Popen([BINARY_PATH, *arguments], stdout=write_descriptor) as process:
        try:
            wait_until(machine.config[1].exists)
        finally:
            process.kill()
    os.close(read_descriptor)
    os.close(write_descriptor)
    output = run_seqsplit(*arguments).stdout
    assert f"Restored {len(response_ids)} records" in output
    assert (machine.directory / "data/admin.key").read_text().strip() in output
    assert "has an earlier one" in run_seqsplit(*arguments, check=False).stderr


def test_up_restores_once_and_keeps_the_model_of_its_inputs(start_cluster, tmp_path):
    old = start_cluster(node_count=2)
    path = f"/v1/records/{create_record(old)}"
    expected_text = old.nodes[0].request_json(path)["text"]
    old.run_command("set-model", OTHER_MODEL)
    stop_nodes(old)
    restore_flags = ["--restore", old.directory]
    for start_index, flags in enumerate([restore_flags, restore_flags, []]):
        new = LocalCluster(tmp_path / "new", *flags, node_count=2)
        new.command = [item for item in new.command if item not in ("--model", new.model)]
        with new:
            assert new.nodes[0].request_json("/v1/cluster")["model"] == OTHER_MODEL
            assert new.nodes[0].request_json(path)["text"] == expected_text
            assert len(list_record_ids(new)) == 1 + start_index
            create_record(new)


def test_init_restores_the_latest_ca_and_replicates_to_the_machines_that_join(create_machine):
    def request_json(machine, path, body=None):
        with open_url(machine.url + path, api_key, body, tls_context=tls_context) as response:
            return json.load(response) if response.status == 200 else None

    def join_machine(name, init_output):
        machine = create_machine(name)
        run_seqsplit(*parse_join_arguments(init_output), *machine.flags)
        machine.start_node()
        return machine

    old = create_machine("old")
    output = run_seqsplit("init", *old.flags, "--model", OTHER_MODEL).stdout
    api_key = re.search(r"sk-\w+", output)[0]
    shutil.copytree(old.directory / "data", old.directory / "earlier")
    run_seqsplit("create-ca", *old.config, "--replace")
    tls_context = ssl.create_default_context(cafile=old.directory / "data/ca.crt")
    old.start_node()
    join_machine("old-peer", output)
    response_id = wait_until(lambda: request_json(old, CHAT_PATH, build_chat_body()))["id"]
    for process in old.processes:
        process.kill()
        process.wait()

    new = create_machine("new")
    output = run_seqsplit("init", *new.flags, "--restore", old.directory).stdout
    api_key = re.search(r"sk-\w+", output)[0]
    new.start_node()

    def run_doctor():
        return run_seqsplit("doctor", *new.config, check=False).stdout

    wait_until(lambda: "1 of its records have too few copies" in run_doctor())
    result = run_seqsplit("merge", old.directory, *new.config, check=False)
    assert result.returncode == 1 and "Join another one" in result.stderr
    peer = join_machine("new-peer", output)
    wait_until(lambda: request_json(peer, "/health"))
    wait_until(lambda: "too few copies" not in run_doctor())
    status = request_json(peer, "/v1/cluster")
    assert (status["model"], status["storage"]["record_count"]) == (OTHER_MODEL, 1)
    assert request_json(peer, f"/v1/records/{response_id}")
