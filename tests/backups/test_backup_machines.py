"""Backups of machines that `init` and `join` have set up, after an administrator's changes."""

import shutil

import pytest
from local_cluster import run_seqsplit, wait_until
from machine import parse_join_arguments


def wait_until_healthy(machine):
    def is_healthy():
        report = run_seqsplit("doctor", *machine.config, check=False).stdout
        return "storage on 3 machines" in report and not any(
            text in report for text in ("FAIL", "being restored")
        )

    wait_until(is_healthy, 60)


def stop_process(process):
    process.terminate()
    process.wait()


@pytest.fixture
def machines(create_machine):
    first, second, third = map(create_machine, ["first", "second", "third"])
    output = run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout
    first.start_node()
    for machine in (second, third):
        run_seqsplit(*parse_join_arguments(output), *machine.flags)
        machine.start_node()
    wait_until_healthy(first)
    return first, second


def test_backup_finds_the_admin_key_in_a_moved_data_directory(machines, tmp_path):
    machine = machines[0]
    stop_process(machine.processes[0])
    original, moved = machine.directory / "data", machine.directory / "moved"
    shutil.copytree(original, moved)
    config_text = machine.config[1].read_text()
    assert f'"{original}"' in config_text
    machine.config[1].write_text(config_text.replace(f'"{original}"', f'"{moved}"'))
    machine.start_node()
    wait_until_healthy(machine)
    assert str(original) not in run_seqsplit("doctor", *machine.config).stdout
    shutil.rmtree(original)
    run_seqsplit("backup", *machine.config, "--output", tmp_path / "archive")


def test_archive_without_the_key_keeps_a_restore_from_using_a_replaced_authority(
    machines, create_machine, tmp_path
):
    def read_authority(machine):
        return (machine.directory / "data/ca.crt").read_text()

    first, second = machines
    archive_paths = [tmp_path / "monday", tmp_path / "tuesday"]
    run_seqsplit("backup", *first.config, "--output", archive_paths[0])
    replaced_authority = read_authority(first)
    stop_process(second.processes[1])
    run_seqsplit("create-ca", *second.config, "--replace")
    second.start_node()
    wait_until(lambda: read_authority(first) == read_authority(second))
    wait_until_healthy(first)
    second.processes[-1].kill()
    run_seqsplit("backup", *first.config, "--output", archive_paths[1])
    restored = create_machine("restored")
    result = run_seqsplit("init", *restored.flags, "--restore", *archive_paths)
    assert read_authority(restored) != replaced_authority
    assert "no input has the key of the current CA" in result.stderr
