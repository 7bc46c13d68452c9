"""The state of a running testbed, in a file that the commands of several processes share."""

import contextlib
import fcntl
import pickle
import re
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

from testbed.profiles import Link, Location
from testbed.system import Process, TestbedError

# Only root can write here, and it is emptied at boot, as the namespaces are.
STATE_DIRECTORY = Path("/run/seqsplit-testbed")
CLIENT = "client"
SWITCH = "switch"
SUBNET = "10.213.0"
SWITCH_ADDRESS = f"{SUBNET}.254"
CLIENT_ADDRESS = f"{SUBNET}.253"


@dataclass
class Host:
    """A namespace with one link to the switch: a node or the client."""

    name: str
    address: str
    link: Link
    cpus: list[int]  # Empty if the host is not pinned.
    location: Location = Location()
    is_isolated: bool = False
    command: list[str] = field(default_factory=list)
    process: Process | None = None
    relay: Process | None = None
    cpu_load: list[Process] = field(default_factory=list)


@dataclass
class State:
    name: str
    data_directory: Path
    removes_data_directory: bool
    binary_directory: Path
    model: str
    thread_count: int
    serve_arguments: list[str]
    congestion_control: str
    support_cpus: list[int]  # For the relays and the client.
    spare_cpus: list[int]  # For nodes that are added later.
    hosts: dict[str, Host] = field(default_factory=dict)
    blocked_pairs: list[tuple[str, str]] = field(default_factory=list)  # (sender, receiver)

    def get_namespace(self, host_name: str) -> str:
        return f"seqsplit.{self.name}.{host_name}"

    def get_host(self, host_name: str) -> Host:
        if host_name not in self.hosts:
            raise TestbedError(f"unknown host {host_name!r}; the hosts are {', '.join(self.hosts)}")
        return self.hosts[host_name]

    def get_node(self, node_id: str) -> Host:
        if node_id == CLIENT:
            raise TestbedError(f"{CLIENT} is not a node")
        return self.get_host(node_id)

    def list_nodes(self) -> list[Host]:
        return [host for host in self.hosts.values() if host.name != CLIENT]

    def build_command(self, host_name: str, cpus: list[int], *arguments: str) -> list[str]:
        """Returns a command that runs `arguments` in a namespace and on `cpus`, with one PID."""
        pinning = ["taskset", "-c", ",".join(map(str, cpus))] if cpus else []
        return ["ip", "netns", "exec", self.get_namespace(host_name), *pinning, *arguments]


def get_state_path(name: str) -> Path:
    if not re.fullmatch(r"[A-Za-z0-9_-]{1,64}", name):
        raise TestbedError(f"name must be 1 to 64 letters, digits, '_' or '-', got {name!r}")
    return STATE_DIRECTORY / f"{name}.state"


def list_testbed_names() -> list[str]:
    return sorted(path.stem for path in STATE_DIRECTORY.glob("*.state"))


def read_state(name: str) -> State:
    try:
        state: State = pickle.loads(get_state_path(name).read_bytes())
    except FileNotFoundError:
        raise TestbedError(f"no testbed named {name!r} is running") from None
    return state


def write_state(state: State) -> None:
    temporary_path = get_state_path(state.name).with_suffix(".tmp")
    temporary_path.write_bytes(pickle.dumps(state))
    temporary_path.replace(get_state_path(state.name))


@contextlib.contextmanager
def lock_file(name: str) -> Iterator[None]:
    """Excludes other threads and processes that lock `name` in the state directory."""
    STATE_DIRECTORY.mkdir(mode=0o700, exist_ok=True)
    with open(STATE_DIRECTORY / name, "w") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield
