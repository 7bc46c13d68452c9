"""The Testbed class: starts nodes and injects faults."""

import contextlib
import dataclasses
import itertools
import json
import os
import secrets
import shutil
import signal
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

from testbed import network
from testbed.nodes import (
    build_cluster_description,
    check_node_ready,
    create_cluster,
    create_node,
    download_model,
    select_cpus,
    spawn_node,
)
from testbed.profiles import PROFILES, Link, Location, Profile
from testbed.state import (
    CLIENT,
    CLIENT_ADDRESS,
    Host,
    State,
    get_state_path,
    lock_file,
    read_state,
    write_state,
)
from testbed.system import (
    Process,
    TestbedError,
    enter_namespace,
    wait_until,
    write_file_atomically,
)

DEFAULT_MODEL = "ibm-granite/granite-4.0-350m"
DEFAULT_BINARY_DIRECTORY = Path(__file__).resolve().parents[2] / "build/bin"


class Testbed:
    """A handle on the running testbed with this name. Any thread or process can hold one.

    Hosts are named "client", "node0", "node1" and so on. Methods raise TestbedError. As a context
    manager, it stops the testbed on exit.
    """

    __test__ = False  # Not a pytest class.

    def __init__(self, name: str = "default") -> None:
        self.name = name

    @classmethod
    def start(
        cls,
        name: str = "default",
        *,
        profile_name: str = "office-local",
        model: str = DEFAULT_MODEL,
        node_count: int | None = None,
        thread_count: int | None = None,
        data_directory: Path | None = None,
        serve_arguments: Sequence[str] = (),
        pins_cpus: bool = True,
        congestion_control: str | None = None,
        binary_directory: Path = DEFAULT_BINARY_DIRECTORY,
        starts_nodes: bool = True,
        timeout_s: float = 600,
    ) -> "Testbed":
        """Returns once every node is ready. Without `data_directory`, stop() deletes the data."""
        if os.geteuid() != 0:
            raise TestbedError("the testbed creates network namespaces, so it must run as root")
        profile = PROFILES[profile_name]
        node_count = len(profile.node_links) if node_count is None else node_count
        thread_count = thread_count or profile.thread_count
        congestion_control = (
            congestion_control or network.CONGESTION_CONTROL_PATH.read_text().strip()
        )
        if Path(model).exists():
            model = str(Path(model).resolve())
        if starts_nodes:
            download_model(binary_directory, model)
        with lock_file("start"):
            if get_state_path(name).exists():
                raise TestbedError(f"testbed {name!r} is running; stop it or choose another name")
            directory = data_directory or Path(tempfile.mkdtemp(prefix="testbed-", dir="/var/tmp"))
            directory.mkdir(parents=True, exist_ok=True)
            support_cpus, node_cpus = (
                select_cpus(node_count * thread_count) if pins_cpus else ([], [])
            )
            write_state(
                State(
                    name=name,
                    data_directory=directory.resolve(),
                    removes_data_directory=data_directory is None,
                    binary_directory=binary_directory.resolve(),
                    model=model,
                    thread_count=thread_count,
                    serve_arguments=list(serve_arguments),
                    congestion_control=congestion_control,
                    support_cpus=support_cpus,
                    spare_cpus=node_cpus,
                )
            )
        testbed = cls(name)
        try:
            testbed._create_hosts(profile, node_count, starts_nodes)
            if starts_nodes:
                testbed.wait_until_ready(timeout_s=timeout_s)
        except BaseException:
            testbed.stop()
            raise
        return testbed

    def __enter__(self) -> "Testbed":
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    @contextlib.contextmanager
    def _modify_state(self) -> Iterator[State]:
        with lock_file(get_state_path(self.name).with_suffix(".lock").name):
            state = read_state(self.name)
            try:
                yield state
            finally:
                write_state(state)
            if (state.data_directory / "cluster.json").exists():
                self._write_cluster_file(state)

    def _write_cluster_file(self, state: State) -> None:
        description = json.dumps(build_cluster_description(state), indent=2)
        write_file_atomically(state.data_directory / "cluster.json", description + "\n")

    def _create_hosts(self, profile: Profile, node_count: int, starts_nodes: bool) -> None:
        (read_state(self.name).data_directory / "cluster.json").unlink(missing_ok=True)
        with self._modify_state() as state:
            for file_name in ("secret", "api-key"):
                if not (path := state.data_directory / file_name).exists():
                    write_file_atomically(path, secrets.token_hex(24))
            network.create_switch(state)
            state.hosts[CLIENT] = Host(
                CLIENT,
                CLIENT_ADDRESS,
                profile.client_link,
                state.support_cpus,
                profile.client_location,
            )
            network.connect_host(state, state.hosts[CLIENT])
            links = itertools.cycle(profile.node_links)
            locations = itertools.cycle(profile.node_locations)
            nodes = [
                create_node(state, next(links), next(locations), state.thread_count)
                for _ in range(node_count)
            ]
            create_cluster(state, nodes[0])
            for node in nodes if starts_nodes else []:
                spawn_node(state, node)

    def stop(self) -> None:
        """Kills every process in the testbed's namespaces and deletes them. Idempotent."""
        lock_path = get_state_path(self.name).with_suffix(".lock")
        with lock_file(lock_path.name):
            if get_state_path(self.name).exists():
                state = read_state(self.name)
                for host in state.hosts.values():
                    for process in filter(None, [host.process, host.relay, *host.cpu_load]):
                        process.stop()
                network.delete_namespaces(state)
                if state.removes_data_directory:
                    shutil.rmtree(state.data_directory, ignore_errors=True)
                get_state_path(self.name).unlink()
            lock_path.unlink()

    def wait_until_ready(self, *node_ids: str, timeout_s: float = 600) -> None:
        """Waits for status 200 from /health on these nodes (default: all that were not killed)."""
        state = read_state(self.name)
        nodes = [state.get_node(node_id) for node_id in node_ids]
        nodes = nodes or [node for node in state.list_nodes() if node.process]
        wait_until(
            lambda: all([check_node_ready(state, node) for node in nodes]),
            timeout_s,
            f"{', '.join(node.name for node in nodes)} are ready",
        )
        with self._modify_state() as state:
            self._write_cluster_file(state)

    def get_state(self) -> State:
        """Returns a snapshot. Changing it has no effect."""
        return read_state(self.name)

    def get_cluster_path(self) -> Path:
        """Returns the path of cluster.json. Each node's log, NODE_ID.log, is beside it."""
        return self.get_state().data_directory / "cluster.json"

    def describe_cluster(self) -> dict[str, Any]:
        """Returns the contents of cluster.json. Its URLs work only inside the namespaces."""
        return build_cluster_description(self.get_state())

    def enter_host(self, host_name: str = CLIENT) -> contextlib.AbstractContextManager[None]:
        """Moves the calling thread, and the threads that it then starts, to the host's network."""
        state = self.get_state()
        return enter_namespace(state.get_namespace(state.get_host(host_name).name))

    def build_command(self, arguments: Sequence[str], host_name: str = CLIENT) -> list[str]:
        """Returns a command that runs `arguments` on the host's network and CPUs."""
        state = self.get_state()
        variable = f"SEQSPLIT_CLUSTER={self.get_cluster_path()}"
        cpus = state.get_host(host_name).cpus
        return state.build_command(host_name, cpus, "env", variable, *arguments)

    def read_link_bytes(self) -> dict[str, dict[str, int]]:
        """Returns each host's cumulative "sent_bytes" and "received_bytes"."""
        state = self.get_state()
        byte_counts = network.read_byte_counts(state)
        return {host_name: byte_counts[host_name] for host_name in state.hosts}

    def set_link(self, host_name: str, **changes: float) -> Link:
        """Changes the named fields of the host's Link and returns its previous value."""
        with self._modify_state() as state:
            host = state.get_host(host_name)
            previous_link = host.link
            network.apply_link(state, host, dataclasses.replace(host.link, **changes))
        return previous_link

    def partition_network(self, *sides: Sequence[str], is_one_way: bool = False) -> None:
        """Replaces the last partition. A host on no side reaches every side.

        With `is_one_way`, only what a side sends to the sides after it is dropped.
        """
        pair_sides = itertools.combinations if is_one_way else itertools.permutations
        with self._modify_state() as state:
            state.blocked_pairs = [
                (state.get_host(sender).name, state.get_host(receiver).name)
                for senders, receivers in pair_sides(sides, 2)
                for sender, receiver in itertools.product(senders, receivers)
            ]
            network.apply_packet_filter(state)

    def heal_network(self) -> None:
        """Ends the partition. Link settings stay, and killed nodes stay silent."""
        self.partition_network()

    def kill_nodes(self, *node_ids: str, resets_connections: bool = False) -> None:
        """Sends SIGKILL. By default the hosts go silent first, as on a power loss.

        Unlike a power loss, this keeps writes that were not synced.
        """
        with self._modify_state() as state:
            nodes = [state.get_node(node_id) for node_id in node_ids]
            for node in nodes:
                node.is_isolated = not resets_connections
            network.apply_packet_filter(state)
            processes = [node.process for node in nodes if node.process]
            for process in processes:
                process.send_signal(signal.SIGKILL)
            for node in nodes:
                node.process = None
        for process in processes:
            process.stop()

    def signal_node(self, node_id: str, number: signal.Signals) -> None:
        """SIGSTOP pauses the node, SIGCONT resumes it, and SIGTERM makes it leave gracefully."""
        process = self.get_state().get_node(node_id).process
        if not process or not process.is_running():
            raise TestbedError(f"{node_id} is not running")
        process.send_signal(number)

    def restart_nodes(self, *node_ids: str, empties_disk: bool = False) -> None:
        """Kills those that still run and starts all. Returns before they are ready."""
        self.kill_nodes(*node_ids)
        with self._modify_state() as state:
            for node_id in node_ids:
                if empties_disk and (state.data_directory / node_id).exists():
                    shutil.rmtree(state.data_directory / node_id)
                state.hosts[node_id].is_isolated = False
            network.apply_packet_filter(state)
            for node_id in node_ids:
                spawn_node(state, state.hosts[node_id])

    def add_node(
        self,
        link: Link,
        thread_count: int | None = None,
        serve_arguments: Sequence[str] = (),
        location: Location | None = None,
    ) -> str:
        """Starts one more node and returns its ID before it is ready."""
        with self._modify_state() as state:
            node = create_node(
                state,
                link,
                location or Location(),
                thread_count or state.thread_count,
                serve_arguments,
            )
            spawn_node(state, node)
        return node.name

    def set_cpu_load(self, node_id: str, processes_per_cpu: int) -> None:
        """Runs this many busy loops on each of the node's CPUs. 0 ends the load."""
        with self._modify_state() as state:
            node = state.get_node(node_id)
            if processes_per_cpu and not node.cpus:
                raise TestbedError(f"{node_id} is not pinned, so it has no CPUs of its own to load")
            while node.cpu_load:
                node.cpu_load.pop().stop()
            for cpu in node.cpus * processes_per_cpu:
                command = state.build_command(node_id, [cpu], "sh", "-c", "while :; do :; done")
                node.cpu_load.append(Process.spawn(command, Path(os.devnull)))
