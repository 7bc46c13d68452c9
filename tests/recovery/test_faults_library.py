"""`scripts/faults run` with the library in use, an outage, a backup and its restore."""

import json
import subprocess
import time

from faults.history import read_history
from local_cluster import BINARY_PATH, wait_until

from recovery.test_faults_network import SCRIPT_PATH


def test_library_and_its_backup_keep_their_promises_in_an_outage(start_cluster, tmp_path):
    cluster = start_cluster("--encoder", "random:tiny")
    history_path, fault_path = tmp_path / "history.jsonl", tmp_path / "faults.jsonl"
    archive_path, url_path = tmp_path / "archive", tmp_path / "restored_url"
    (tmp_path / "passphrase").write_text("a passphrase of this test")
    passphrase_flags = ("--passphrase-file", tmp_path / "passphrase")
    backup = [BINARY_PATH, "backup", "--cluster", cluster.directory, "--output", archive_path]
    command = [SCRIPT_PATH, "run", history_path, "--cluster", cluster.cluster_file]
    command += ["--duration-s=16", "--tokens=300", "--session-count=0", "--rate-per-hour=0"]
    command += ["--backup-command", subprocess.list2cmdline([*backup, *passphrase_flags])]
    command += ["--restore-command", f"until cat {url_path} 2>/dev/null; do sleep 0.2; done"]
    history_path.touch()
    fault_path.touch()
    command += ["--fault-log", fault_path]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            wait_until(lambda: "library_write" in history_path.read_text(), 60)
            node = cluster.nodes[2]
            fault = {"name": "kill", "start_unix_s": time.time(), "stopped_node_ids": [node.id]}
            node.stop()
            wait_until(archive_path.exists, 90)
            cluster.start_node(node)
            fault_path.write_text(json.dumps(fault | {"end_unix_s": time.time()}) + "\n")
            restored = start_cluster(
                "--restore", archive_path, *passphrase_flags, name="restored", node_count=2
            )
            restored.run_command("keys", "confirm", "--all")
            url_path.with_suffix(".new").write_text(restored.nodes[0].url)
            url_path.with_suffix(".new").rename(url_path)
            report = process.communicate(timeout=300)[0]
        finally:
            url_path.touch()
            process.kill()
    assert process.returncode == 0, report
    lists = read_history(history_path).list_events("library_list")
    assert any(event["labels"] for event in lists if "backup_window" in event)
