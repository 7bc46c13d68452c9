"""scripts/run-tests on planted test files, and the helpers that bound reads and processes."""

import fcntl
import http.server
import json
import os
import signal
import subprocess
import sys
import threading
from pathlib import Path

import local_cluster
import pytest
from local_cluster import open_url, wait_until
from test_runner.jobs import ROOT_DIRECTORY, Job, read_requirements
from test_runner.sandbox import can_create_namespaces
from test_runner.schedule import run_jobs

# Every process that the file starts inherits the locked descriptor, so a free lock proves that all
# have exited. PIDs would not: they belong to another namespace.
HANGING_FILE = """
import fcntl, os, subprocess, threading
from pathlib import Path

def test_hangs(tmp_path):
    directory = Path(__file__).parent
    lock = open(directory / "lock", "w")
    fcntl.flock(lock, fcntl.LOCK_EX)
    command = ["sh", "-c", "trap '' INT TERM HUP; sleep 600 & kill -STOP $$"]
    subprocess.Popen(command, pass_fds=[lock.fileno()], start_new_session={starts_session})
    (tmp_path / "cluster.log").write_text("the last line of a node")
    with open(directory / "starts", "a") as starts:
        print(os.environ["TMPDIR"], file=starts)
    threading.Event().wait()
"""
# Replaces the wait of HANGING_FILE, so that the test does not depend on pytest's start-up time.
EXPIRE_DEADLINE = "os.kill(os.getppid(), 14)  # SIGALRM is the timer of `timeout`.\n    "
NAMESPACE_MODES = [
    pytest.param(
        True,
        marks=pytest.mark.skipif(not can_create_namespaces(), reason="namespaces are not allowed"),
        id="namespaces",
    ),
    pytest.param(False, id="process_group"),
]


def build_runner_command(directory, uses_namespaces=True):
    flags = [] if uses_namespaces else ["--no-namespaces"]
    return [ROOT_DIRECTORY / "scripts/run-tests", directory, *flags]


def run_runner(command):
    result = subprocess.run(command, capture_output=True, text=True, timeout=300)
    print(result.stdout, result.stderr)
    return result


def is_unlocked(path):
    with open(path) as file:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
    return True


@pytest.mark.parametrize("uses_namespaces", NAMESPACE_MODES)
def test_a_hang_fails_once_and_leaves_no_process(tmp_path, uses_namespaces):
    source = HANGING_FILE.format(starts_session=uses_namespaces)
    source = source.replace("threading.Event()", EXPIRE_DEADLINE + "threading.Event()")
    (tmp_path / "test_hang.py").write_text(source)
    (tmp_path / "test_other.py").write_text("def test_passes():\n    assert True\n")
    result = run_runner(build_runner_command(tmp_path, uses_namespaces))

    assert result.returncode == 1
    assert result.stdout.splitlines()[-1] == "1 passed, 1 failed, 0 skipped"
    assert "test_hang.py::test_hangs - the file exceeded its deadline" in result.stdout
    assert "in test_hangs" in result.stdout
    assert "the last line of a node" in result.stdout
    (temporary_directory,) = (tmp_path / "starts").read_text().splitlines()
    assert not Path(temporary_directory).exists()
    wait_until(lambda: is_unlocked(tmp_path / "lock"))


def test_the_deadline_covers_a_hang_before_the_first_test(tmp_path):
    (tmp_path / "test_hang.py").write_text("import threading\nthreading.Event().wait()\n")
    result = run_runner([*build_runner_command(tmp_path), "--timeout-s=1"])
    assert result.returncode == 1
    assert "test_hang.py - the file exceeded its deadline of 1 s" in result.stdout


@pytest.mark.skipif(not can_create_namespaces(), reason="namespaces are not allowed")
@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_a_stopped_runner_leaves_no_process(tmp_path, signal_number):
    (tmp_path / "test_hang.py").write_text(HANGING_FILE.format(starts_session=True))
    with subprocess.Popen(build_runner_command(tmp_path)) as runner:
        wait_until((tmp_path / "starts").exists, 120)
        runner.send_signal(signal_number)
        assert runner.wait(60) != 0
    wait_until(lambda: is_unlocked(tmp_path / "lock"))


def test_the_summary_counts_each_outcome_and_shows_a_failure(tmp_path):
    source = f"""
import os, pytest
def test_passes(): assert os.sched_getaffinity(0) <= {os.sched_getaffinity(0)}
def test_fails(): print("a" + "b"); assert 1 == 2
def test_skips(): pytest.skip("needs a printer")
@pytest.mark.xfail
def test_known_issue(): assert False
"""
    (tmp_path / "test_outcomes.py").write_text(source)
    (tmp_path / "test_import.py").write_text("import missing_module\n")
    result = run_runner(build_runner_command(tmp_path))
    assert result.returncode == 1
    lines = result.stdout.splitlines()
    assert lines[-1] == "1 passed, 2 failed, 1 skipped"
    assert lines[-2].endswith("1 expected failures")
    assert f"FAILED {tmp_path}/test_outcomes.py::test_fails - assert 1 == 2" in lines
    assert {"ab", "SKIPPED [1] needs a printer"} <= set(lines)


def test_a_run_without_tests_fails(tmp_path):
    (tmp_path / "test_empty.py").touch()
    assert run_runner(build_runner_command(tmp_path)).returncode == 1


@pytest.mark.parametrize("cpu_count", [1, 2, 7, 32])
def test_an_exclusive_job_shares_no_cpu(cpu_count):
    jobs = [Job(str(index), index, index % 3 == 0, False) for index in range(200)]
    cpus = list(range(100, 100 + cpu_count))
    running_jobs, started_jobs, lock = {}, [], threading.Lock()

    def run_job(job, cpu_set):
        with lock:
            assert set(cpu_set) <= set(cpus) and len(cpu_set) >= min(4, cpu_count)
            neighbors = [other for other, used in running_jobs.items() if set(used) & set(cpu_set)]
            assert not neighbors or not any(j.needs_exclusive_cpus for j in [job, *neighbors])
            running_jobs[job] = cpu_set
            started_jobs.append(job)
        subprocess.run(["true"])
        with lock:
            del running_jobs[job]

    run_jobs(jobs, cpus, run_job)
    assert sorted(started_jobs, key=lambda job: job.expected_duration_s) == jobs
    if cpu_count <= 2:
        shared_jobs = [job for job in started_jobs if not job.needs_exclusive_cpus]
        assert shared_jobs == [job for job in reversed(jobs) if not job.needs_exclusive_cpus]


def test_requirements_name_existing_files():
    names = [name for names in read_requirements().values() for name in names]
    assert [name for name in names if not (ROOT_DIRECTORY / name).is_file()] == []


def test_a_cluster_does_not_outlive_its_killed_parent(tmp_path):
    script = """
import sys, threading
from local_cluster import LocalCluster
cluster = LocalCluster(sys.argv[1], "--memory-budget-mb", 512, node_count=2).__enter__()
cluster.nodes[0].stop()
thread = threading.Thread(target=cluster.start_node, args=[cluster.nodes[0]])
thread.start()
thread.join()
assert cluster.nodes[0].is_ready()
print([cluster.processes[0].pid, *(node.pid for node in cluster.nodes)], flush=True)
input()
"""
    command = [sys.executable, "-c", script, tmp_path / "cluster"]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(command, cwd=ROOT_DIRECTORY / "tests", **pipes) as parent:
        pids = json.loads(parent.stdout.readline())
        assert all(Path(f"/proc/{pid}").exists() for pid in pids)
        parent.kill()
    wait_until(lambda: not any(Path(f"/proc/{pid}").exists() for pid in pids))


def test_keep_alives_do_not_extend_a_read_past_its_deadline(monkeypatch):
    is_finished = threading.Event()

    class KeepAliveHandler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            self.wfile.write(b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n")
            while not is_finished.wait(0.01):
                self.wfile.write(b"3\r\n:\n\n\r\n")

    monkeypatch.setattr(local_cluster, "RESPONSE_TIMEOUT_S", 0)
    with http.server.HTTPServer(("127.0.0.1", 0), KeepAliveHandler) as server:
        threading.Thread(target=server.handle_request).start()
        with open_url(f"http://127.0.0.1:{server.server_port}", None, timeout_s=5) as response:
            try:
                with pytest.raises(AssertionError, match="did not end within 5 s"):
                    response.read()
            finally:
                is_finished.set()
