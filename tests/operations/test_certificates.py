"""The cluster CA's name constraints, and the renewal of a node's certificate."""

import hashlib
import json
import os
import shutil
import ssl
import subprocess
from pathlib import Path

import pytest
from local_cluster import open_url, run_seqsplit, wait_until
from machine import parse_join_arguments


def is_accepted_for(machine, subject_name):
    """Signs a certificate with the machine's ca.key, and returns whether it verifies."""
    data = machine.directory / "data"
    command = ["openssl", "req", "-x509", "-key", data / "https.key", "-subj", "/CN=test server"]
    command += ["-CA", data / "ca.crt", "-CAkey", data / "ca.key"]
    certificate = subprocess.check_output([*command, "-addext", f"subjectAltName={subject_name}"])
    command = ["openssl", "verify", "-CAfile", data / "ca.crt"]
    return subprocess.run(command, input=certificate).returncode == 0


def wait_until_trusted(machine, authority_file):
    trust = ssl.create_default_context(cafile=authority_file)
    wait_until(lambda: open_url(machine.url + "/ca.crt", None, tls_context=trust).status == 200)


def test_authority_signs_only_for_private_and_listed_names(create_machine):
    first, second = create_machine("first"), create_machine("second")
    flags = [*first.flags, "--model", "random:tiny", "--ca-name", "office.example"]
    join = parse_join_arguments(run_seqsplit("init", *flags).stdout)
    for name in ["DNS:pc2.office.example", "DNS:pc2.local", "IP:192.168.1.2"]:
        assert is_accepted_for(first, name), name
    for name in ["DNS:bank.example", "IP:203.0.113.1", "IP:2001:db8::1"]:
        assert not is_accepted_for(first, name), name

    first.start_node()
    second.flags[second.flags.index("--url") + 1] = "https://pc2.branch.example"
    error = run_seqsplit(*join, *second.flags, check=False).stderr
    assert "create-ca --replace --ca-name pc2.branch.example" in error
    run_seqsplit("create-ca", *first.config, "--replace", "--ca-name", "pc2.branch.example")
    run_seqsplit(*join, *second.flags)
    wait_until_trusted(first, second.directory / "data/ca.crt")


def test_new_authority_keeps_the_names_of_the_previous_one(create_machine):
    first, second = create_machine("first"), create_machine("second")
    names = ["--ca-name", "office.example", "--ca-name", "192.0.2.7", "--ca-name", "2001:db8::7"]
    output = run_seqsplit("init", *first.flags, "--model", "random:tiny", *names).stdout
    first.start_node()
    run_seqsplit(*parse_join_arguments(output), *second.flags)
    run_seqsplit("create-ca", *second.config, "--ca-name", "branch.example")
    for name in ["DNS:pc.office.example", "DNS:branch.example", "IP:192.0.2.9", "IP:2001:db8::9"]:
        assert is_accepted_for(second, name), name
    for name in ["DNS:bank.example", "IP:192.0.3.1", "IP:2001:db8:1::1"]:
        assert not is_accepted_for(second, name), name


def test_certificate_from_a_clock_that_was_ahead_is_reissued(create_machine, tmp_path):
    machine = create_machine("first")
    offset_file = tmp_path / "clock-offset"
    offset_file.write_text("+2y")
    environment = os.environ | {
        "LD_PRELOAD": next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")),
        "FAKETIME_TIMESTAMP_FILE": offset_file,
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    run_seqsplit("init", *machine.flags, "--model", "random:tiny", env=environment)
    machine.start_node(env=environment)
    status = ["status", *machine.config]
    wait_until(lambda: "not yet valid" in run_seqsplit(*status, check=False).stderr)
    offset_file.write_text("+0")
    wait_until_trusted(machine, machine.directory / "data/ca.crt")


def test_only_the_latest_authority_signs(create_machine):
    first, second = create_machine("first"), create_machine("second")
    output = run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout
    first.start_node()
    run_seqsplit(*parse_join_arguments(output), *second.flags)
    run_seqsplit("create-ca", *second.config, "--replace")
    (first.directory / "data/https.crt").unlink()
    second.start_node()
    wait_until_trusted(first, second.directory / "data/ca.crt")
    assert not (first.directory / "data/ca.key").exists()


def test_new_authority_replaces_both_of_two_earlier_ones(create_machine):
    first, second = create_machine("first"), create_machine("second")
    output = run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout
    first.start_node()
    run_seqsplit(*parse_join_arguments(output), *second.flags)
    run_seqsplit("create-ca", *second.config, "--replace")
    (second.directory / "data/ca.replaced").unlink()  # Release 0.2.0 did not write it.
    shutil.rmtree(second.directory / "data/ca.copies")
    second.start_node()
    trust = ssl.create_default_context(cafile=second.directory / "data/ca.crt")
    wait_until(lambda: open_url(second.url + "/health", None, tls_context=trust).status == 200)
    run_seqsplit("create-ca", *second.config, "--replace")
    wait_until_trusted(first, second.directory / "data/ca.crt")
    assert not (first.directory / "data/ca.key").exists()


def start_two_machines(create_machine):
    first, second = create_machine("first"), create_machine("second")
    output = run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout
    first.start_node()
    run_seqsplit(*parse_join_arguments(output), *second.flags)
    return first, second


def test_member_with_a_new_address_starts_despite_a_rejection(create_machine, cluster):
    first, second = start_two_machines(create_machine)
    first.processes[0].kill()
    first.processes[0].wait()
    url = second.url.replace("127.0.0.1", "127.0.0.2")
    second.config += ["--url", url, "--seed", cluster.nodes[0].get_option("--peer-listen")]
    second.start_node()
    wait_until_trusted(second, second.directory / "data/ca.crt")


def test_later_of_two_concurrent_authorities_replaces_the_other(create_machine):
    first, second = start_two_machines(create_machine)
    first.processes[0].kill()
    first.processes[0].wait()
    for machine in (first, second):
        run_seqsplit("create-ca", *machine.config, "--replace")
    first.start_node()
    second.start_node()
    wait_until_trusted(first, second.directory / "data/ca.crt")
    assert not (first.directory / "data/ca.key").exists()


def test_copy_of_the_authority_key_does_not_replace_its_own_authority(create_machine):
    first, second = start_two_machines(create_machine)
    first.processes[0].kill()
    first.processes[0].wait()
    run_seqsplit("create-ca", *first.config, "--replace")
    first_data, second_data = first.directory / "data", second.directory / "data"
    for name in ("ca.key", "ca.crt"):
        shutil.copy(first_data / name, second_data)
    first.start_node()
    second.start_node()
    # A node writes ca.peers first when it merges an announcement, and then ca.replaced.
    wait_until((second_data / "ca.peers").exists)
    wait_until((second_data / "ca.replaced").exists)
    certificate_hash = hashlib.sha256((first_data / "ca.crt").read_bytes()).hexdigest()
    assert certificate_hash not in (second_data / "ca.replaced").read_text()
    assert (second_data / "ca.key").exists()


def test_authority_certificate_is_served_without_a_read_of_the_disk(create_machine):
    machine = create_machine("first")
    run_seqsplit("init", *machine.flags, "--model", "random:tiny")
    machine.start_node()
    path = machine.directory / "data/ca.crt"
    wait_until_trusted(machine, path)
    certificate = path.read_bytes()
    trust = ssl.create_default_context(cafile=path)
    path.unlink()
    os.mkfifo(path)  # Each read hangs.
    assert open_url(machine.url + "/ca.crt", None, tls_context=trust).read() == certificate


def test_earlier_certificate_from_a_backup_does_not_delete_the_authority_key(create_machine):
    first, second = start_two_machines(create_machine)
    data = second.directory / "data"
    backup = {path: path.read_bytes() for path in (data / "ca.crt", data / "https.crt")}
    run_seqsplit("create-ca", *second.config, "--replace")
    authority_file = second.directory / "new-ca.crt"
    authority_file.write_bytes((data / "ca.crt").read_bytes())
    for path, contents in backup.items():
        path.write_bytes(contents)
    second.start_node()
    for machine in (second, first):
        wait_until_trusted(machine, authority_file)
    assert (data / "ca.key").exists()


def list_files_with_key(machine, key):
    paths = (machine.directory / "data").rglob("ca.*")
    return [path for path in paths if path.is_file() and key in path.read_bytes()]


@pytest.mark.parametrize("earlier_replacement_count", [0, 1])
def test_backup_from_before_create_ca_leaves_the_current_authority_key(
    create_machine, tmp_path, earlier_replacement_count
):
    first, second = create_machine("first"), create_machine("second")
    output = run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout
    data = first.directory / "data"
    for _ in range(earlier_replacement_count):
        run_seqsplit("create-ca", *first.config, "--replace")
    shutil.copytree(data, tmp_path / "backup")
    replaced_key = (data / "ca.key").read_bytes()
    run_seqsplit("create-ca", *first.config, "--replace")
    key = (data / "ca.key").read_bytes()
    authority_file = shutil.copy(data / "ca.crt", tmp_path)
    shutil.copytree(tmp_path / "backup", data, dirs_exist_ok=True)
    first.start_node()
    wait_until_trusted(first, authority_file)
    assert (data / "ca.key").read_bytes() == key
    assert not list_files_with_key(first, replaced_key)
    run_seqsplit(*parse_join_arguments(output), *second.flags)
    assert (second.directory / "data/ca.crt").read_bytes() == Path(authority_file).read_bytes()


def test_no_copy_of_a_replaced_or_moved_authority_key_remains(create_machine):
    first, second = start_two_machines(create_machine)
    keys = []
    for machine in (first, second):
        run_seqsplit("create-ca", *machine.config, "--replace")
        keys.append((machine.directory / "data/ca.key").read_bytes())
    (second.directory / "data/ca.key").rename(second.directory / "ca.key")
    run_seqsplit("create-ca", *second.config)
    assert not list_files_with_key(second, keys[1])
    second.start_node()
    wait_until_trusted(first, second.directory / "data/ca.crt")
    assert not list_files_with_key(first, keys[0])


def test_hung_read_of_a_certificate_file_does_not_block_the_node(start_cluster):
    cluster = start_cluster()
    node, other_node, _ = cluster.nodes
    path = Path(node.data_dir, "ca.replaced")
    os.mkfifo(path)
    other_node.stop()
    cluster.start_node(other_node, wait_until_ready=False)  # Each new connection causes a read.
    with path.open("w"):  # The node's read has begun, and ends when this is closed.
        try:
            wait_until(node.is_ready)
            node.complete_chat()
        finally:
            path.unlink()


def test_removal_reports_the_authority_key_only_for_its_machine(create_machine):
    first, second, third = (create_machine(name) for name in ("first", "second", "third"))
    flags = [*first.flags, "--node-id", "first", "--model", "random:tiny"]
    join = parse_join_arguments(run_seqsplit("init", *flags).stdout)
    first.start_node()
    for machine in (second, third):
        run_seqsplit(*join, *machine.flags, "--node-id", machine.directory.name)
        machine.start_node()
    status = ["status", "--json", *first.config]
    wait_until(lambda: "third" in run_seqsplit(*status, check=False).stdout)
    wait_until(lambda: len(json.loads(run_seqsplit(*status).stdout)["storage"]["voters"]) == 3)
    remove = ["remove", "--force", "--accept-loss", *first.config]
    assert "ca.key" not in run_seqsplit(*remove, "third").stdout
    api_key = (first.directory / "data/admin.key").read_text().strip()
    doctor = ["doctor", *second.config, "--api-key", api_key]
    assert "ok    key of the CA" in run_seqsplit(*doctor, check=False).stdout
    assert "first has ca.key" in run_seqsplit(*remove, "first").stdout
    wait_until(lambda: "no running node has ca.key" in run_seqsplit(*doctor, check=False).stdout)


def test_failed_init_leaves_no_authority_for_a_later_join(create_machine):
    first, second = create_machine("first"), create_machine("second")
    output = run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout
    first.start_node()
    assert run_seqsplit("init", *second.flags, "--model", "random:none", check=False).returncode
    run_seqsplit(*parse_join_arguments(output), *second.flags)
    assert not (second.directory / "data/ca.key").exists()
    second.start_node()
    wait_until_trusted(second, first.directory / "data/ca.crt")
