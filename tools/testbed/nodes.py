"""The CPUs, command line and readiness of `seqsplit serve` processes."""

import contextlib
import http.client
import json
import os
import shutil
import subprocess
import tempfile
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from testbed import network
from testbed.profiles import Link, Location
from testbed.state import SUBNET, SWITCH, Host, State, list_testbed_names, read_state
from testbed.system import Process, TestbedError, enter_namespace

HTTP_PORT = 8080
PEER_PORT = 7070
MAX_NODE_COUNT = 250
WORKER_FLAG = "--lend-only"
MIN_SUPPORT_CPU_COUNT = 2
MAX_SUPPORT_CPU_COUNT = 4
LOG_TAIL_LINE_COUNT = 10


def download_model(binary_directory: Path, model: str) -> None:
    """Fills the model cache, because the namespaces have no route to a model hub."""
    for name in ("seqsplit", "link_relay"):
        if not (binary_directory / name).exists():
            raise TestbedError(f"{binary_directory / name} does not exist; run scripts/build")
    command = [str(binary_directory / "seqsplit"), "tokenize", "--model", model, os.devnull]
    if subprocess.run(command, stdout=subprocess.DEVNULL).returncode != 0:
        raise TestbedError(f"cannot load model {model}")


def select_cpus(node_cpu_count: int) -> tuple[list[int], list[int]]:
    """Returns the support CPUs and the node CPUs, or two empty lists if too few are free."""
    available = os.sched_getaffinity(0)
    for name in list_testbed_names():
        with contextlib.suppress(TestbedError):  # That testbed has just stopped.
            state = read_state(name)
            available -= {cpu for host in state.hosts.values() for cpu in host.cpus}
    cpus = sorted(available)
    support_count = min(len(cpus) - node_cpu_count, MAX_SUPPORT_CPU_COUNT)
    if support_count < MIN_SUPPORT_CPU_COUNT:
        return [], []
    return cpus[-support_count:], cpus[:-support_count]


def list_storage_nodes(state: State) -> list[Host]:
    return [node for node in state.list_nodes() if WORKER_FLAG not in node.command]


def request_json(state: State, path: str, body: object = None) -> dict[str, Any]:
    """Returns the reply of the first storage node that answers with status 200, or else {}."""
    headers = {"Authorization": f"Bearer {(state.data_directory / 'api-key').read_text()}"}
    method, data = ("GET", None) if body is None else ("POST", json.dumps(body))
    for node in filter(lambda node: node.process, list_storage_nodes(state)):
        connection = http.client.HTTPConnection(node.address, HTTP_PORT, timeout=5)
        with (
            enter_namespace(state.get_namespace(SWITCH)),
            contextlib.closing(connection),
            contextlib.suppress(OSError, http.client.HTTPException),
        ):
            connection.request(method, path, data, headers)
            if (response := connection.getresponse()).status == 200:
                return dict(json.load(response))
    return {}


def find_worker_id(state: State, name: str) -> str | None:
    """Returns the full ID of the worker `name` if it is reachable."""
    for worker in request_json(state, "/v1/cluster").get("workers", []):
        if worker["is_reachable"] and worker["id"].startswith(f"{name}@"):
            return str(worker["id"])
    return None


def create_node(
    state: State,
    link: Link,
    location: Location,
    thread_count: int,
    serve_arguments: Sequence[str] = (),
) -> Host:
    """Adds a connected host, with its command, to `state`."""
    index = len(state.list_nodes())
    if index >= MAX_NODE_COUNT:
        raise TestbedError(f"a testbed has at most {MAX_NODE_COUNT} nodes")
    cpus = state.spare_cpus[:thread_count] if len(state.spare_cpus) >= thread_count else []
    del state.spare_cpus[: len(cpus)]
    node = Host(f"node{index}", f"{SUBNET}.{index + 1}", link, cpus, location)
    secret_path = state.data_directory / "secret"
    if WORKER_FLAG in serve_arguments:
        secret_path = state.data_directory / "enrolment-token"
        if not secret_path.exists():
            enrolment = request_json(state, "/v1/admin/workers/enrolments", {"name": "Testbed"})
            if not enrolment:
                raise TestbedError(f"no storage node can enrol {node.name}")
            secret_path.write_text(enrolment["token"])
    options = {
        "--node-id": node.name,
        "--machine-id": node.name,
        "--data-dir": state.data_directory / node.name,
        "--peer-listen": f"{node.address}:{PEER_PORT}",
        "--http-listen": f"{node.address}:{HTTP_PORT}",
        "--secret-file": secret_path,
        "--initial-api-key-file": state.data_directory / "api-key",
        "--model": state.model,
        "--threads": thread_count,
    }
    node.command = state.build_command(
        *(node.name, cpus, str(state.binary_directory / "seqsplit"), "serve", "--plain-http"),
        *(str(argument) for option in options.items() for argument in option),
        *state.serve_arguments,
        *serve_arguments,
    )
    state.hosts[node.name] = node
    network.connect_host(state, node)
    return node


def create_cluster(state: State, founder: Host) -> None:
    """Gives `founder` the store of a new cluster, unless some node has a store."""
    if any(state.data_directory.glob("*/records.db")):
        return
    with tempfile.TemporaryDirectory() as directory:
        command = [str(state.binary_directory / "seqsplit"), "init", "--model=random:tiny"]
        command += [f"--config={directory}/node.toml", f"--data-dir={directory}", "--plain-http"]
        command += [f"--node-id={founder.name}", f"--machine-id={founder.name}"]
        command += [f"--peer-listen={founder.address}:{PEER_PORT}"]
        result = subprocess.run(command, capture_output=True, text=True)
        if result.returncode != 0:
            raise TestbedError(f"cannot create the cluster: {result.stderr}")
        (state.data_directory / founder.name).mkdir(exist_ok=True)
        for path in Path(directory).glob("records.db*"):
            shutil.move(path, state.data_directory / founder.name)


def build_node_command(state: State, node: Host) -> list[str]:
    """Every other node is a seed, so that a node with an empty disk finds any survivor."""
    peers = [peer for peer in list_storage_nodes(state) if peer is not node]
    return node.command + [f"--seed={peer.address}:{PEER_PORT}" for peer in peers]


def spawn_node(state: State, node: Host) -> None:
    log_path = state.data_directory / f"{node.name}.log"
    node.process = Process.spawn(build_node_command(state, node), log_path)


def check_node_ready(state: State, node: Host) -> bool:
    """Raises TestbedError, with the end of the node's log, if its process has exited."""
    if not node.process or not node.process.is_running():
        lines = (state.data_directory / f"{node.name}.log").read_text(errors="replace").splitlines()
        raise TestbedError("\n".join([f"{node.name} has exited:", *lines[-LOG_TAIL_LINE_COUNT:]]))
    if WORKER_FLAG in node.command:
        return find_worker_id(state, node.name) is not None
    connection = http.client.HTTPConnection(node.address, HTTP_PORT, timeout=2)
    with enter_namespace(state.get_namespace(SWITCH)), contextlib.closing(connection):
        try:
            connection.request("GET", "/health")
            return connection.getresponse().status == 200
        except (OSError, http.client.HTTPException):
            return False


def build_cluster_description(state: State) -> dict[str, Any]:
    """Returns the format of `seqsplit up`, plus the testbed's name. A killed node's pid is null."""
    return {
        "api_key": (state.data_directory / "api-key").read_text(),
        "testbed": state.name,
        "nodes": [
            {
                "id": node.name,
                "url": f"http://{node.address}:{HTTP_PORT}",
                "pid": node.process.pid if node.process else None,
                "data_dir": str(state.data_directory / node.name),
                "command": build_node_command(state, node),
            }
            for node in list_storage_nodes(state)
        ],
    }
