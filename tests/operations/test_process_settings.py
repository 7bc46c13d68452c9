"""A node dumps no core, and a converter's lack of memory does not stop it."""

import os
import subprocess
from pathlib import Path

import pytest
from local_cluster import BINARY_PATH, wait_until


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the group needs root")
def test_program_is_not_dumpable():
    """The kernel gives root the /proc files of a process that is not dumpable."""
    command = [BINARY_PATH, "verify", "/dev/stdin"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, group=65534) as process:
        wait_until(lambda: Path(f"/proc/{process.pid}/fd/3").is_fifo())
        assert Path(f"/proc/{process.pid}/status").stat().st_gid == 0
        assert process.poll() is None


def test_oom_killer_prefers_the_converter():
    command = [BINARY_PATH.with_name("seqsplit-convert")]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as process:
        list_children = ["ps", "-o", "pid=", "--ppid", str(process.pid)]
        child_id = int(
            wait_until(lambda: subprocess.run(list_children, capture_output=True).stdout)
        )
        adjustment_path = Path(f"/proc/{child_id}/oom_score_adj")
        assert wait_until(lambda: int(adjustment_path.read_text()) == 1000)


def test_service_outlives_a_killed_converter():
    unit = (Path(__file__).parents[2] / "packaging/seqsplit.service").read_text()
    assert "OOMPolicy=continue" in unit.splitlines()
