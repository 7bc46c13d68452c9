"""`seqsplit serve` and `seqsplit up`: configuration, admission, failure detection and shutdown."""

import contextlib
import os
import re
import shutil
import signal
import socket
import stat
import subprocess
import time
from pathlib import Path

import pytest
from local_cluster import LocalCluster, reserve_port, run_seqsplit, wait_until
from seqsplit_client import Client
from worker_support import create_enrolment, list_usable_workers


def list_reachable(node):
    return sorted(name for name, member in node.get_members().items() if member["is_reachable"])


def open_stream(node, token_count):
    messages = [{"role": "user", "content": "The parties agree. " * 60}]
    return Client([node.url], node.api_key).stream_chat(
        messages, min_tokens=token_count, max_tokens=token_count, temperature=1
    )


def test_up_says_that_it_counts_nodes_as_machines(cluster):
    assert "Each counts as a machine" in cluster.log_path.read_text()
    assert len({member["machine_id"] for member in cluster.nodes[0].get_members().values()}) == 3


def test_files_are_private(cluster):
    cluster.nodes[0].complete_chat()
    for path in [cluster.directory, *cluster.directory.rglob("*")]:
        assert path.stat().st_mode & (stat.S_IRWXG | stat.S_IRWXO) == 0, path


def test_metrics_report_the_process_and_its_links(cluster):
    for name in [
        "process_resident_memory_bytes",
        "process_open_fds",
        "seqsplit_data_directory_bytes",
        "seqsplit_link_sent_bytes_total",
        "seqsplit_peer_reachable",
    ]:
        wait_until(lambda name=name: cluster.nodes[0].get_metric(name) > 0)


def test_node_without_the_secret_cannot_join(cluster, tmp_path):
    secret_file = tmp_path / "secret"
    secret_file.write_text("not the secret of this cluster")
    non_member = cluster.describe_new_node("non-member", secret_file=secret_file)
    result = run_seqsplit(*non_member.command[1:], check=False)
    assert result.returncode == 1
    assert "secret is wrong" in result.stderr
    assert "non-member" not in cluster.nodes[0].get_members()


def test_peer_port_survives_other_protocols(cluster):
    host, port = cluster.nodes[0].get_option("--peer-listen").split(":")
    with socket.create_connection((host, int(port)), timeout=10) as connection:
        connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
    cluster.nodes[0].complete_chat()
    assert len(list_reachable(cluster.nodes[0])) == 3


def test_data_directory_has_one_user(cluster):
    result = run_seqsplit(*cluster.nodes[1].command[1:], check=False)
    assert "another process uses the data directory" in result.stderr
    result = run_seqsplit(*cluster.command[1:], check=False)
    assert "another process uses the data directory" in result.stderr
    assert cluster.cluster_file.exists()


def test_up_fails_if_its_port_is_taken(tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as server:
        port = server.getsockname()[1]
        flags = ["--model", "random:tiny", "--nodes", 2, "--threads", 1, "--port", port]
        result = run_seqsplit("up", "--data-dir", tmp_path, *flags, check=False)
    assert result.returncode == 1
    assert str(port) in result.stderr


@pytest.mark.parametrize(
    ("text", "expected_message"),
    [
        ("threads = 2\nthreds = 4", ':2: unknown key "threds"'),
        ('threads = "many"', ":1: --threads"),
        ("accuracy_floor = 95", ":1: --accuracy-floor"),
        ('seed = ["office-pc"]', "HOST:PORT"),
        ('model = "unterminated', ":1:"),
        ('data_dir = "data"', "seqsplit init"),
    ],
)
def test_invalid_configuration_names_the_cause(text, expected_message, tmp_path):
    (tmp_path / "node.toml").write_text(text)
    result = run_seqsplit("serve", "--config", tmp_path / "node.toml", check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr


def test_configuration_saved_on_windows_with_a_flag_on_top(start_cluster, tmp_path):
    cluster = start_cluster(node_count=2)
    node = cluster.describe_new_node("configured")
    secret = create_enrolment(cluster)["token"] + "\n"
    (tmp_path / "secret.txt").write_text(secret, encoding="utf-8-sig", newline="\r\n")
    text = f"""node_id = "configured"
        data_dir = "configured-data"
        secret_file = "secret.txt"
        seed = ["{node.get_option("--seed")}"]
        http_listen = "{node.get_option("--http-listen")}"
        peer_listen = "127.0.0.1:{reserve_port()}"
        lend_only = true
        threads = 3"""
    (tmp_path / "node.toml").write_text(text, encoding="utf-8-sig", newline="\r\n")
    node.command = [*node.command[:2], "--config", tmp_path / "node.toml", "--threads", 1]
    cluster.start_node(node, wait_until_ready=False)
    member = wait_until(lambda: list_usable_workers(cluster.nodes[0]).get("configured"), 120)
    assert (member["thread_count"], member["stores_records"]) == (1, False)
    assert (tmp_path / "configured-data").is_dir()


def test_frozen_node_is_down_within_two_seconds_and_recovers(start_cluster):
    cluster = start_cluster()
    frozen, observer, _ = cluster.nodes
    frozen.send_signal(signal.SIGSTOP)
    wait_until(lambda: list_reachable(observer) == ["node1", "node2"], timeout_s=2)
    cluster.verify_response(observer.complete_chat()["id"], observer)
    status_lines = cluster.run_command("status").stdout.splitlines()
    assert ["node0", "DOWN"] in [line.split()[:2] for line in status_lines]
    frozen.send_signal(signal.SIGCONT)
    wait_until(lambda: all(len(list_reachable(node)) == 3 for node in cluster.nodes))


def test_pause_of_the_whole_host_declares_no_node_dead(start_cluster):
    cluster = start_cluster()
    for signal_number in (signal.SIGSTOP, signal.SIGCONT):
        for node in cluster.nodes:
            node.send_signal(signal_number)
        time.sleep(1.2)
    assert "unreachable" not in cluster.log_path.read_text()


def test_members_are_remembered_across_a_restart(start_cluster):
    cluster = start_cluster(node_count=2)
    joiner = cluster.describe_new_node("joiner")
    cluster.start_node(joiner)
    wait_until(lambda: "joiner" in cluster.nodes[1].get_members())
    for node in [*cluster.nodes, joiner]:
        node.stop()
    for node in cluster.nodes:
        cluster.start_node(node, wait_until_ready=False)
    wait_until(lambda: "joiner" in cluster.nodes[1].get_members())
    assert list_reachable(cluster.nodes[1]) == ["node0", "node1"]


def test_emptied_node_rejoins_under_its_name(start_cluster):
    cluster = start_cluster()
    response_id = cluster.nodes[0].complete_chat()["id"]
    cluster.nodes[0].stop()
    shutil.rmtree(cluster.nodes[0].data_dir)
    cluster.start_node(cluster.nodes[0])
    cluster.verify_response(response_id)


def test_two_nodes_of_one_machine_are_not_two_copies(start_cluster):
    cluster = start_cluster(node_count=2)
    twin = cluster.describe_new_node("twin")
    twin.command[twin.command.index("--machine-id") + 1] = "node0"
    cluster.start_node(twin)
    cluster.nodes[1].stop()
    wait_until(lambda: not twin.is_ready())


def test_sigterm_completes_open_streams_first(start_cluster):
    cluster = start_cluster()
    with open_stream(cluster.nodes[1], 3000) as stream:
        tokens = iter(stream)
        next(tokens)
        cluster.nodes[1].send_signal(signal.SIGTERM)
        assert sum(1 for _ in tokens) == 2999
    assert not stream.failovers
    wait_until(lambda: "node1 has exited with status 0" in cluster.log_path.read_text())
    cluster.verify_response(stream.response_id)


def test_up_logs_the_signal_that_ends_a_node_and_keeps_its_ports(start_cluster):
    cluster = start_cluster(node_count=2)
    cluster.nodes[1].stop()
    wait_until(lambda: "node1 has exited on signal 9" in cluster.log_path.read_text())
    for option in ("--http-listen", "--peer-listen"):
        host, port = cluster.nodes[1].get_option(option).split(":")
        with socket.socket() as other, pytest.raises(OSError, match="already in use"):
            other.bind((host, int(port)))


def test_up_survives_a_hangup_under_nohup(tmp_path):
    cluster = LocalCluster(tmp_path / "cluster", node_count=2)
    cluster.command.insert(0, "nohup")
    with cluster:
        [supervisor] = cluster.processes
        # Of two pending signals, the one with the lower number is delivered first.
        supervisor.send_signal(signal.SIGHUP)
        supervisor.send_signal(signal.SIGTERM)
        assert supervisor.wait(60) == 0
    assert "Stopping the nodes on SIGTERM" in cluster.log_path.read_text()


def test_idle_node_reports_that_other_programs_take_its_cpu(start_cluster):
    cluster = start_cluster(node_count=2)
    node = cluster.nodes[1]
    processor = max(os.sched_getaffinity(0))
    for thread_id in os.listdir(f"/proc/{node.pid}/task"):
        with contextlib.suppress(ProcessLookupError):  # The node starts short-lived threads.
            os.sched_setaffinity(int(thread_id), {processor})
    log_line = re.search(r"\[node1\].* prefill at ([\d.]+) TOP/s", cluster.log_path.read_text())
    with subprocess.Popen(["sh", "-c", "while :; do :; done"]) as busy_loop:
        try:
            os.sched_setaffinity(busy_loop.pid, {processor})
            wait_until(
                lambda: (
                    cluster.nodes[0].get_members()["node1"]["operations_per_second"]
                    < 0.6e12 * float(log_line[1])
                )
            )
        finally:
            busy_loop.kill()


def test_cluster_that_cannot_meet_its_deadline_says_so(start_cluster):
    cluster = start_cluster(node_count=2, deadline_ms=1)
    warning = wait_until(
        lambda: cluster.nodes[0].request_json("/v1/cluster").get("deadline_warning")
    )
    assert "deadline" in warning
    assert warning in cluster.run_command("status").stdout
    assert warning in cluster.log_path.read_text()


def test_cluster_forms_if_the_only_seed_of_a_node_is_its_own_host_name(start_cluster):
    cluster = start_cluster(node_count=2)
    for node in cluster.nodes:
        node.stop()
    for path in Path(cluster.nodes[1].data_dir).glob("records.db*"):
        path.unlink()
    seed = cluster.nodes[0].get_option("--peer-listen").replace("127.0.0.1", "localhost")
    for node in cluster.nodes:
        node.command[node.command.index("--seed") + 1] = seed
        cluster.start_node(node, wait_until_ready=False)
    for node in cluster.nodes:
        wait_until(node.is_ready, 120)
