"""Stops, restarts and repeated set-up commands keep what the operator has configured."""

import json
import os
import shutil
import signal
import threading
import time
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from answers.test_passages import create_cluster
from local_cluster import LocalCluster, run_seqsplit, wait_until
from machine import parse_join_arguments
from models.test_model_change import save_chat_model


def test_drain_waits_for_an_open_conversion(start_cluster):
    cluster = start_cluster()
    node = cluster.nodes[0]
    connection = HTTPConnection(urlsplit(node.url).netloc, timeout=30)
    stopper = threading.Thread(target=node.stop, args=(signal.SIGTERM,))

    def send_parts():
        yield b"The tenant "
        # The node sends this interim reply once the handler reads the body.
        assert connection.sock.recv(4096).startswith(b"HTTP/1.1 100 ")
        stopper.start()
        wait_until(lambda: "draining before a stop" in cluster.log_path.read_text())
        time.sleep(3)
        yield b"is Ada."

    headers = {"Authorization": f"Bearer {node.api_key}", "Expect": "100-continue"}
    connection.request("POST", "/v1/documents", send_parts(), headers)
    assert "The tenant is Ada." in json.load(connection.getresponse())["text"]
    stopper.join()


@pytest.mark.parametrize("command", ["drain", "remove"])
def test_up_starts_after_a_node_was_taken_out(tmp_path, command):
    with LocalCluster(tmp_path / "cluster") as cluster:
        cluster.run_command(command, "node2")
    # The new node's join takes longer than the restarted node2 takes to learn of its drain.
    restarted = LocalCluster(tmp_path / "cluster", node_count=4 if command == "drain" else 3)
    restarted.command = ["timeout", "--foreground", 60, *restarted.command]
    with restarted:
        assert len(restarted.nodes) == (4 if command == "drain" else 2)
        restarted.nodes[0].complete_chat()


def test_up_adds_a_node_after_a_removal(tmp_path):
    with LocalCluster(tmp_path / "cluster") as cluster:
        cluster.run_command("remove", "node2")
    for _ in range(2):
        restarted = LocalCluster(tmp_path / "cluster", node_count=4)
        restarted.command = ["timeout", "--foreground", 60, *restarted.command]
        with restarted:
            assert restarted.nodes[-1].id == "node3"
            restarted.nodes[-1].complete_chat()


def test_up_adds_a_node_after_a_change_of_the_model(tmp_path):
    with LocalCluster(tmp_path / "cluster", node_count=2) as cluster:
        cluster.run_command("set-model", "random:tiny,seed=2")
    for _ in range(2):
        with LocalCluster(tmp_path / "cluster", node_count=3) as cluster:
            assert cluster.nodes[2].complete_chat()["model"] == "random:tiny,seed=2"


def test_relative_model_path_starts_at_the_configuration_file(create_machine, monkeypatch):
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    machine = create_machine("first")
    model = save_chat_model(machine.directory / "models" / "local")
    run_seqsplit("init", *machine.flags, "--model", model)
    config_path = machine.config[1]
    config_path.write_text(config_path.read_text().replace(str(model), "models/local"))
    machine.start_node(cwd="/")
    wait_until(lambda: str(model) in run_seqsplit("status", *machine.config, check=False).stdout)


@pytest.mark.parametrize("is_old_model_deleted", [True, False])
def test_relative_model_path_does_not_override_set_model(
    start_cluster, tmp_path, monkeypatch, is_old_model_deleted
):
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    monkeypatch.chdir(tmp_path)
    model = save_chat_model(tmp_path / "models" / "local")
    cluster = start_cluster(node_count=2, model=model)
    node = cluster.nodes[1]
    index = node.command.index("--model")
    config_path = tmp_path / "seqsplit.toml"
    config_path.write_text('model = "models/local"\n')
    if not is_old_model_deleted:
        # The state then has the path as it is written, like a state of 0.2.0.
        node.stop()
        node.command[index + 1] = "models/local"
        cluster.start_node(node)
    cluster.run_command("set-model", "random:tiny")
    node.stop()
    if is_old_model_deleted:
        shutil.rmtree(model)
    node.command[index : index + 2] = ["--config", config_path]
    process = cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: process.poll() is not None or node.is_ready())
    assert node.complete_chat()["model"] == "random:tiny"


def test_repeated_join_keeps_flags_that_are_false(create_machine):
    first, second = create_machine("first"), create_machine("second")
    output = run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout
    first.start_node()
    run_seqsplit(*parse_join_arguments(output), *second.flags)
    config_path = second.config[1]
    lines = ["\nplain_http = false", "\nlend_only = false"]
    config_path.write_text(config_path.read_text() + "".join(lines))
    run_seqsplit(*parse_join_arguments(output), *second.flags)
    assert all(line in config_path.read_text() for line in lines)


def test_member_starts_without_its_initial_calibration_file(tmp_path):
    with create_cluster(tmp_path) as cluster:
        node = cluster.nodes[0]
        node.stop()
        (tmp_path / "table.json").unlink()
        cluster.start_node(node, wait_until_ready=False)
        assert wait_until(lambda: node.is_ready() and node.request_json("/v1/models/any"))[
            "selects_passages"
        ]


def test_removed_machine_joins_again_as_its_error_says(create_machine):
    first, second, third = (create_machine(name) for name in ("first", "second", "third"))
    join = parse_join_arguments(run_seqsplit("init", *first.flags, "--model", "random:tiny").stdout)
    first.start_node()
    for machine in (second, third):
        run_seqsplit(*join, *machine.flags, "--node-id", machine.directory.name)
        machine.start_node()
    wait_until(lambda: "third" in run_seqsplit("status", *first.config, check=False).stdout)
    wait_until(lambda: run_seqsplit("remove", "third", *first.config, check=False).returncode == 0)
    first.processes[2].kill()
    first.processes[2].wait()
    join = parse_join_arguments(run_seqsplit("join-command", *first.config).stdout)
    shutil.rmtree(third.directory / "data")
    error = run_seqsplit(*join, *third.flags, check=False).stderr
    assert "erase its data directory and configuration file" in error
    shutil.rmtree(third.directory)
    run_seqsplit(*join, *third.flags)


def test_up_keeps_the_clusters_model_despite_another_option(tmp_path):
    model = "random:tiny,layers=3"
    with LocalCluster(tmp_path / "cluster") as cluster:
        cluster.run_command("set-model", model)
    cluster.log_path.unlink()
    with LocalCluster(tmp_path / "cluster", model="random:tiny,layers=5") as cluster:
        log = cluster.log_path.read_text()
        assert "runs random:tiny,layers=5" not in log
        assert f"chose {model}, which takes precedence" in log
        assert [node.complete_chat()["model"] for node in cluster.nodes] == [model] * 3


def test_up_does_not_name_the_model_of_a_removed_node(tmp_path):
    model = "random:tiny,seed=3"
    with LocalCluster(tmp_path / "cluster") as cluster:
        cluster.run_command("set-model", "random:tiny,seed=2")
        node = cluster.nodes[1]
        options = ["--url", node.url, "--api-key", node.api_key]
        run_seqsplit("remove", "node0", *options)
        run_seqsplit("set-model", model, *options)
    cluster.log_path.unlink()
    with LocalCluster(tmp_path / "cluster") as cluster:
        assert f"chose {model}, which takes precedence" in cluster.log_path.read_text()


def test_node_with_a_hung_disk_exits_on_sigterm(start_cluster):
    cluster = start_cluster()
    node, other_node, _ = cluster.nodes
    path = Path(node.data_dir, "ca.replaced")
    os.mkfifo(path)
    other_node.stop()
    cluster.start_node(other_node, wait_until_ready=False)  # Each new connection causes a read.
    with path.open("w"):  # The node's read has begun, and ends when this is closed.
        path.unlink()
        node.stop(signal.SIGTERM)
    assert "check the disk" in cluster.log_path.read_text()
    cluster.start_node(node)
    node.complete_chat()
