"""A cluster of `seqsplit up`, and the means to call, kill and restart its nodes."""

import contextlib
import functools
import json
import os
import select
import signal
import socket
import subprocess
import time
import urllib.error
import urllib.request
import weakref
from dataclasses import dataclass
from pathlib import Path

DEFAULT_BINARY_PATH = Path(__file__).parent.parent / "build/bin/seqsplit"
BINARY_PATH = Path(os.environ.get("SEQSPLIT_BINARY", DEFAULT_BINARY_PATH))
RESPONSE_TIMEOUT_S = 300
# For a cluster without --memory-budget-mb. conftest.py sets it; None leaves the program's default.
default_memory_budget_mb = None


def wait_until(get_result, timeout_s=30):
    """Returns the first true result. A connection error counts as a false one."""
    deadline = time.monotonic() + timeout_s
    while True:
        try:
            result = get_result()
        except (urllib.error.URLError, ConnectionError, TimeoutError) as error:
            result = None
            description = repr(error)
        else:
            description = repr(result)
        if result:
            return result
        assert time.monotonic() < deadline, f"timeout after {timeout_s} s with {description}"
        time.sleep(0.05)


def reserve_port():
    """The port stays bound until this process exits. A server with SO_REUSEADDR can listen."""
    reservation = socket.socket()
    reservation.bind(("", 0))  # Some nodes listen on every address.
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    port = reservation.getsockname()[1]
    reservation.detach()
    return port


@functools.cache
def start_watchdog():
    """Returns a process that kills its process group when this process exits, even on SIGKILL.

    PR_SET_PDEATHSIG would also fire when the starting thread exits.
    """
    command = ["sh", "-c", "trap '' HUP; read line; kill -KILL 0"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, process_group=0)


def start_child_process(command, **options):
    """Like Popen, but neither the process nor its children outlive this process."""
    return subprocess.Popen(list(map(str, command)), process_group=start_watchdog().pid, **options)


def run_seqsplit(*arguments, check=True, **options):
    command = [BINARY_PATH, *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, timeout=120, **options)
    assert not check or result.returncode == 0, result.stderr
    return result


def set_read_deadline(response, timeout_s):
    """Makes reads of `response` fail after `timeout_s` from now, even while keep-alives arrive."""
    deadline = time.monotonic() + timeout_s
    # A strong reference would be a cycle, and keep the socket of a dropped response open.
    read_into = weakref.WeakMethod(response.fp.raw.readinto)

    def read_before_deadline(buffer):
        assert time.monotonic() < deadline, f"the response did not end within {timeout_s} s"
        return read_into()(buffer)

    response.fp.raw.readinto = read_before_deadline
    return response


def open_url(url, api_key, body=None, method=None, headers=None, timeout_s=60, tls_context=None):
    """Returns the response, for an error status too. It has `status`, and iterates over lines.

    `timeout_s` limits each read. The larger of it and RESPONSE_TIMEOUT_S limits the whole body.
    """
    request = urllib.request.Request(
        url,
        data=body if body is None or isinstance(body, bytes) else json.dumps(body).encode(),
        method=method,
        headers={"Content-Type": "application/json", **(headers or {})},
    )
    if api_key:
        request.add_header("Authorization", f"Bearer {api_key}")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context)
    )
    try:
        response = opener.open(request, timeout=timeout_s)
    except urllib.error.HTTPError as error:
        return error
    return set_read_deadline(response, max(timeout_s, RESPONSE_TIMEOUT_S))


def build_memory_options(flags, node_count=1):
    """Returns the option for 1 / `node_count` of the default budget, unless `flags` has one."""
    if default_memory_budget_mb is None or any("--memory-budget-mb" in str(f) for f in flags):
        return []
    return ["--memory-budget-mb", default_memory_budget_mb // node_count]


@dataclass
class LocalNode:
    id: str
    url: str
    pid: int | None
    data_dir: str
    command: list
    api_key: str

    def open_url(self, path, body=None, **options):
        return open_url(self.url + path, options.pop("api_key", self.api_key), body, **options)

    def request_json(self, path, body=None, expected_status=200, **options):
        with self.open_url(path, body, **options) as response:
            reply = json.load(response)
            assert response.status == expected_status, reply
            return reply

    def is_ready(self):
        with self.open_url("/health", timeout_s=2) as response:
            return response.status == 200

    def get_members(self):
        """Returns the entries of /v1/cluster by node ID, or none while the node has no lease."""
        with self.open_url("/v1/cluster") as response:
            return {node["id"]: node for node in json.load(response).get("nodes", [])}

    def get_metric(self, name, **labels):
        """Returns the sum of the samples of `name` that have these labels."""
        with self.open_url("/metrics") as response:
            samples = [line.decode().rsplit(" ", 1) for line in response]
        return sum(
            float(value)
            for series, value in samples
            if series.split("{")[0] == name
            and all(f'{key}="{label}"' in series for key, label in labels.items())
        )

    def complete_chat(self, content="Hello", token_count=8):
        messages = [{"role": "user", "content": content}]
        body = {"model": "any", "messages": messages, "min_tokens": token_count}
        return self.request_json("/v1/chat/completions", {**body, "max_tokens": token_count})

    def get_option(self, name):
        return self.command[self.command.index(name) + 1]

    def send_signal(self, signal_number):
        os.kill(self.pid, signal_number)

    def stop(self, signal_number=signal.SIGKILL):
        """Sends the signal and waits for the process to exit."""
        with open(os.pidfd_open(self.pid)) as process:
            self.send_signal(signal_number)
            assert select.select([process], [], [], 60)[0], f"{self.id} did not exit"
        self.pid = None  # Another process may get the PID.


class LocalCluster:
    """Runs `seqsplit up` with `flags` inside a `with` block. All nodes log to `log_path`."""

    def __init__(self, directory, *flags, node_count=3, model="random:tiny", deadline_ms=60000):
        self.directory = Path(directory)
        self.cluster_file = self.directory / "cluster.json"
        self.log_path = self.directory.with_suffix(".log")
        self.model = model
        self.command = [BINARY_PATH, "up", "--data-dir", directory, "--port", 0, "--model", model]
        self.command += ["--nodes", node_count, "--deadline-ms", deadline_ms, *flags]
        if "--threads" not in flags:
            self.command += ["--threads", 1]
        self.command += build_memory_options(flags)
        self.processes = []

    def __enter__(self):
        with contextlib.ExitStack() as stack:
            stack.push(self)
            self.cluster_file.unlink(missing_ok=True)
            supervisor = self.start_process(self.command)
            wait_until(lambda: self.cluster_file.exists() or supervisor.poll() is not None, 600)
            description = json.loads(self.cluster_file.read_text())
            stack.pop_all()
        self.api_key = description["api_key"]
        self.nodes = [LocalNode(**node, api_key=self.api_key) for node in description["nodes"]]
        return self

    def __exit__(self, *exception):
        for process in self.processes:
            process.send_signal(signal.SIGINT)
            process.send_signal(signal.SIGCONT)
        try:
            for process in self.processes:
                process.wait(timeout=30)
        finally:
            for process in self.processes:
                process.kill()
            print(self.log_path.read_text())

    def start_process(self, command):
        with self.log_path.open("a") as log:
            process = start_child_process(command, stdout=log, stderr=log)
        self.processes.append(process)
        return process

    def start_node(self, node, wait_until_ready=True):
        """Starts a stopped node again, or a node from describe_new_node."""
        process = self.start_process(node.command)
        node.pid = process.pid
        if wait_until_ready:
            wait_until(node.is_ready, 120)
        return process

    def restart_with_memory_budget(self, budget_mb):
        """Gives each node a budget, which can be below the minimum of `seqsplit up`."""
        for node in self.nodes:
            node.stop()
            node.command[node.command.index("--memory-budget-mb") + 1] = budget_mb
            self.start_node(node)
        wait_until(lambda: all(node.is_ready() for node in self.nodes))

    def describe_new_node(self, node_id, *flags, secret_file=None):
        """Returns a node that joins through nodes[0]. Without --model, it copies the model."""
        http_address = f"127.0.0.1:{reserve_port()}"
        data_directory = str(self.directory / node_id)
        command = [BINARY_PATH, "serve", "--node-id", node_id, "--machine-id", node_id]
        command += ["--data-dir", data_directory, "--threads", 1, "--http-listen", http_address]
        command += ["--peer-listen", f"127.0.0.1:{reserve_port()}"]
        command += ["--seed", self.nodes[0].get_option("--peer-listen")]
        command += ["--deadline-ms", self.nodes[0].get_option("--deadline-ms")]
        command += build_memory_options(flags, node_count=len(self.nodes))
        command += ["--secret-file", secret_file or self.directory / "secret", *flags]
        return LocalNode(
            node_id, f"http://{http_address}", None, data_directory, command, self.api_key
        )

    def run_command(self, *arguments, **options):
        """Runs a subcommand that calls this cluster's HTTP API."""
        return run_seqsplit(*arguments, "--cluster", self.cluster_file, **options)

    def verify_response(self, response_id, node=None):
        """Checks the stored response against a single-process run of its plan."""
        path = self.directory.parent / f"{response_id}.json"
        record = (node or self.nodes[0]).request_json(f"/v1/records/{response_id}")
        path.write_text(json.dumps(record))
        run_seqsplit("verify", "--model", self.model, "--threads", 1, path)
