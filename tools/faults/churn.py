"""Random faults of storage nodes, while workers sleep, crash, leave and return."""

import contextlib
import os
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from testbed import Link, Testbed
from testbed.nodes import WORKER_FLAG, request_json
from testbed.system import wait_until

from faults.history import HistoryWriter

WORKER_FAULT_NAMES = ("pause", "pause", "power-loss", "kill", "leave")
STORAGE_FAULT_NAMES = ("pause", "power-loss", "kill", "leave", "partition")
FAULT_DURATION_RANGE_S = (0.5, 10)
WORKER_UPTIME_RANGE_S = (5, 60)
STORAGE_FAULT_INTERVAL_S = 10


def list_reachable_workers(testbed: Testbed) -> set[str]:
    workers = request_json(testbed.get_state(), "/v1/cluster").get("workers", [])
    return {worker["id"].partition("@")[0] for worker in workers if worker["is_reachable"]}


def wait_for_workers(testbed: Testbed, worker_ids: list[str]) -> None:
    wait_until(
        lambda: list_reachable_workers(testbed) >= set(worker_ids), 120, "all workers attach"
    )


def start_workers(testbed: Testbed, worker_count: int) -> list[str]:
    worker_ids = [
        testbed.add_node(Link(), serve_arguments=[WORKER_FLAG]) for _ in range(worker_count)
    ]
    wait_for_workers(testbed, worker_ids)
    return worker_ids


class ChurnInjector:
    def __init__(self, testbed: Testbed, log_path: Path, duration_s: float, seed: int) -> None:
        self.testbed = testbed
        self.log_path = log_path
        self.end_time_s = time.monotonic() + duration_s
        self.seed = seed

    def inject_faults(self, storage_ids: list[str], worker_ids: list[str]) -> int:
        """Returns the number of worker faults, once every node is ready again."""
        with ThreadPoolExecutor(len(worker_ids) + 1) as executor:
            executor.submit(self._reset_thread_priorities)
            fault_counts = executor.map(self._inject_worker_faults, worker_ids)
            self._inject_storage_faults(storage_ids)
        wait_for_workers(self.testbed, worker_ids)
        return sum(fault_counts)

    def _reset_thread_priorities(self) -> None:
        """A worker would otherwise yield its shared CPUs to the storage nodes, and get no work."""
        while time.monotonic() < self.end_time_s:
            for process in filter(
                None, (node.process for node in self.testbed.get_state().list_nodes())
            ):
                with contextlib.suppress(OSError):
                    for thread_id in os.listdir(f"/proc/{process.pid}/task"):
                        if os.getpriority(os.PRIO_PROCESS, int(thread_id)) > 0:
                            os.setpriority(os.PRIO_PROCESS, int(thread_id), 0)
            time.sleep(1)

    def _interrupt_node(self, node_id: str, fault_name: str, duration_s: float) -> None:
        if fault_name == "pause":
            self.testbed.signal_node(node_id, signal.SIGSTOP)
            time.sleep(duration_s)
            self.testbed.signal_node(node_id, signal.SIGCONT)
            return
        # SIGCONT raises an error if the node has crashed by itself, which a restart would hide.
        self.testbed.signal_node(
            node_id, signal.SIGTERM if fault_name == "leave" else signal.SIGCONT
        )
        if fault_name != "leave":
            self.testbed.kill_nodes(node_id, resets_connections=fault_name == "kill")
        time.sleep(duration_s)
        self.testbed.restart_nodes(node_id)

    def _inject_worker_faults(self, worker_id: str) -> int:
        generator = random.Random(f"{self.seed}/{worker_id}")
        fault_count = 0
        while True:
            uptime_s = generator.uniform(*WORKER_UPTIME_RANGE_S)
            if time.monotonic() + uptime_s > self.end_time_s:
                return fault_count
            time.sleep(uptime_s)
            duration_s = generator.uniform(*FAULT_DURATION_RANGE_S)
            self._interrupt_node(worker_id, generator.choice(WORKER_FAULT_NAMES), duration_s)
            fault_count += 1

    def _inject_storage_faults(self, storage_ids: list[str]) -> None:
        generator = random.Random(self.seed)
        writer = HistoryWriter(self.log_path)
        while time.monotonic() + STORAGE_FAULT_INTERVAL_S < self.end_time_s:
            time.sleep(STORAGE_FAULT_INTERVAL_S)
            name = generator.choice(STORAGE_FAULT_NAMES)
            duration_s = generator.uniform(*FAULT_DURATION_RANGE_S)
            node_ids = generator.sample(storage_ids, len(storage_ids))
            minority_ids = node_ids[: (len(node_ids) - 1) // 2] if name == "partition" else []
            if minority_ids:
                self.testbed.partition_network(minority_ids, node_ids[len(minority_ids) :])
            start_unix_s = time.time()
            if minority_ids:
                time.sleep(duration_s)
            else:
                self._interrupt_node(node_ids[0], name, duration_s)
            writer.append_event(
                "fault",
                name=name,
                start_unix_s=start_unix_s,
                end_unix_s=time.time(),
                minority_node_ids=minority_ids,
                stopped_node_ids=[] if minority_ids else node_ids[:1],
            )
            self.testbed.heal_network()
            self.testbed.wait_until_ready(*storage_ids)
