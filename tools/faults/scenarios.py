"""One function for each fault. Each injects it, records a trial and undoes it."""

import contextlib
import itertools
import shutil
import signal
import socket
import subprocess
import time
from collections import Counter
from collections.abc import Callable, Iterator

from testbed.nodes import WORKER_FLAG, find_worker_id
from testbed.profiles import build_wifi_link
from testbed.state import SWITCH, SWITCH_ADDRESS
from testbed.system import enter_namespace, wait_until

from faults.history import Event
from faults.injection import RECOVERY_TIMEOUT_S, VIEW_POLL_INTERVAL_S, Injector

SLOW_LINK_MBIT = 20
LAPTOP_LINK_MBIT = 300
REPLAN_LIMIT_S = 3
# With one busy loop on each CPU the node keeps about half; its reported rate must fall below this.
LOADED_RATE_SHARE = 0.75
OUTAGE_DURATION_S = 4.5
SATURATION_DURATION_S = 20
SPIKE_MS = 250
SPIKE_INTERVAL_MS = 2000
SLICE_LOSS_TOKEN_COUNT = 300
MAX_PROBE_ATTEMPT_COUNT = 5
BULK_DIRECTIONS = (True, True, False, False)  # Two uploads and two downloads on each link.


def run_slow_link(injector: Injector, node_id: str) -> None:
    """A control window without the fault comes first, with the same arrivals."""
    seed = injector.workload.options.seed + injector.trial_index
    injector.workload.restart_arrivals(seed)
    control_start_time_s = injector.writer.get_time()
    time.sleep(injector.slow_link_duration_s)
    control_window = [control_start_time_s, injector.writer.get_time()]
    injector.wait_until_generating()
    with injector.record_trial(node_id) as trial:
        link = injector.testbed.set_link(node_id, rate_mbit=SLOW_LINK_MBIT)
        injector.workload.restart_arrivals(seed)
        trial["control_window"] = control_window
        time.sleep(injector.slow_link_duration_s)
    injector.testbed.set_link(node_id, rate_mbit=link.rate_mbit)


def has_first_token(entry: Event) -> bool:
    return bool(entry["first_token_ms"])


def record_replanning(
    injector: Injector, trial: Event, node_id: str, is_reflected: Callable[[Event], bool]
) -> None:
    """Records when /v1/cluster shows the change, and the plan of a request at the limit."""
    limit_time_s = time.monotonic() + REPLAN_LIMIT_S
    trial["view_delay_s"] = injector.measure_view_delay(node_id, is_reflected, REPLAN_LIMIT_S)
    time.sleep(max(0, limit_time_s - time.monotonic()))
    probe = injector.workload.start_probe("probe")
    excluded = [node_id] if trial["row"] == "leave" else []
    trial["probe_placement"] = injector.wait_for_placement(probe, has_first_token, excluded)
    trial["later_placements"] = injector.read_active_placements(*excluded)


def run_laptop(injector: Injector, _node_id: str) -> None:
    link = build_wifi_link(LAPTOP_LINK_MBIT)
    with injector.record_trial() as trial:
        node_id = injector.testbed.add_node(link, serve_arguments=[WORKER_FLAG])
        trial["node_ids"] = [node_id]
        injector.testbed.wait_until_ready(node_id, timeout_s=RECOVERY_TIMEOUT_S)
        worker_id = find_worker_id(injector.testbed.get_state(), node_id) or node_id
        trial["node_ids"] = [worker_id]
        record_replanning(injector, trial, worker_id, lambda node: node["can_compute"])
        time.sleep(OUTAGE_DURATION_S)
        injector.testbed.signal_node(node_id, signal.SIGTERM)
        wait_for_exit(injector, node_id)
    injector.testbed.kill_nodes(node_id)


def run_cpu_load(injector: Injector, node_id: str) -> None:
    [before] = [node for node in injector.read_view()["nodes"] if node["id"] == node_id]
    rate_limit = LOADED_RATE_SHARE * before["operations_per_second"]
    with injector.record_trial(node_id) as trial:
        injector.testbed.set_cpu_load(node_id, 1)
        record_replanning(
            injector, trial, node_id, lambda node: node["operations_per_second"] < rate_limit
        )
    injector.testbed.set_cpu_load(node_id, 0)


def wait_for_exit(injector: Injector, node_id: str) -> None:
    process = injector.testbed.get_state().get_node(node_id).process
    wait_until(lambda: not (process and process.is_running()), RECOVERY_TIMEOUT_S, "a node exits")


def run_leave(injector: Injector, node_id: str) -> None:
    with injector.record_trial(node_id) as trial:
        injector.testbed.signal_node(node_id, signal.SIGTERM)
        record_replanning(
            injector, trial, node_id, lambda node: node["is_draining"] or not node["is_reachable"]
        )
        wait_for_exit(injector, node_id)
        time.sleep(1)
    injector.testbed.restart_nodes(node_id)


@contextlib.contextmanager
def record_crash(injector: Injector, node_id: str) -> Iterator[None]:
    """The block crashes the node while a probe is in prefill."""
    probe = injector.workload.start_probe("probe")
    time.sleep(injector.idle_first_token_s / 2)
    with injector.record_trial(node_id) as trial:
        yield
        time.sleep(OUTAGE_DURATION_S)
        trial["probe_request_id"] = probe.request_id
        trial["probe_placement"] = injector.wait_for_placement(probe, has_first_token, [node_id])
        trial["later_placements"] = injector.read_active_placements(node_id)


def run_kill(injector: Injector, node_id: str) -> None:
    with record_crash(injector, node_id):
        injector.testbed.kill_nodes(node_id)
    injector.testbed.restart_nodes(node_id)


def run_pause(injector: Injector, node_id: str) -> None:
    with record_crash(injector, node_id):
        injector.testbed.signal_node(node_id, signal.SIGSTOP)
    injector.testbed.signal_node(node_id, signal.SIGCONT)


def run_slice_loss(injector: Injector, _node_id: str) -> None:
    """Only the owner and the standby of a new session hold its open slice.

    The connections are reset, so that the gap is the rebuild without the failure detection.
    """
    for _ in range(MAX_PROBE_ATTEMPT_COUNT):  # The cluster may be busy.
        probe = injector.workload.start_probe("probe", SLICE_LOSS_TOKEN_COUNT)
        if before := injector.wait_for_placement(probe, lambda entry: entry["is_standby_ready"]):
            break
        time.sleep(injector.idle_first_token_s)
    node_ids = [before["owner"], before["standby"]] if before else []
    with injector.record_trial(*node_ids) as trial:
        injector.testbed.kill_nodes(*node_ids, resets_connections=True)
        trial.update(probe_request_id=probe.request_id, placement_before=before)
        injector.wait_until_generating()
        trial["probe_placement"] = injector.wait_for_placement(
            probe, lambda entry: bool(entry["rebuilt_tasks"]), node_ids
        )
    injector.testbed.restart_nodes(*node_ids)


def run_double_kill(injector: Injector, node_id: str) -> None:
    """Kills the node and the one that most often shares a session with it."""
    partner_counts = Counter(injector.list_other_nodes(node_id))
    for entry in injector.read_placements().values():
        pair = {entry["owner"], entry["standby"]}
        if entry["is_active"] and node_id in pair:
            partner_counts.update(pair & partner_counts.keys())
    node_ids = [node_id, partner_counts.most_common(1)[0][0]]
    with injector.record_trial(*node_ids):
        injector.testbed.kill_nodes(*node_ids)
        time.sleep(OUTAGE_DURATION_S)
    injector.testbed.restart_nodes(*node_ids)


def run_restart_all(injector: Injector, _node_id: str) -> None:
    with injector.record_trial(*injector.node_ids):
        injector.testbed.restart_nodes(*injector.node_ids)


def run_empty_disk(injector: Injector, node_id: str) -> None:
    """Waits for the repair, because no promise covers the loss of more disks before it."""
    client = injector.workload.recorder.admin_clients[node_id]

    def is_restored() -> bool:
        time.sleep(VIEW_POLL_INTERVAL_S)
        return bool(client.request_json("GET", "/v1/cluster")["storage"]["is_restored"])

    with injector.record_trial(node_id) as trial:
        trial["record_count"] = client.request_json("GET", "/v1/cluster")["storage"]["record_count"]
        injector.testbed.restart_nodes(node_id, empties_disk=True)
        wait_until(is_restored, RECOVERY_TIMEOUT_S, f"the records of {node_id} are restored")


def run_outdated_copy(injector: Injector, node_id: str) -> None:
    """Copies the node's store, lets the node run, and then puts the copy back."""
    testbed = injector.testbed
    client = injector.workload.recorder.admin_clients[node_id]
    data_directory = testbed.get_state().data_directory / node_id

    def has_rejoined() -> bool:
        time.sleep(VIEW_POLL_INTERVAL_S)
        status = client.request_json("GET", "/v1/cluster")
        return bool(status["set_aside_stores"] and status["storage"]["is_restored"])

    testbed.signal_node(node_id, signal.SIGTERM)
    wait_for_exit(injector, node_id)
    contents = {path: path.read_bytes() for path in data_directory.glob("records.db*")}
    testbed.restart_nodes(node_id)
    time.sleep(OUTAGE_DURATION_S)
    injector.wait_for_recovery()
    with injector.record_trial(node_id) as trial:
        trial["record_count"] = client.request_json("GET", "/v1/cluster")["storage"]["record_count"]
        testbed.kill_nodes(node_id)
        for path, content in contents.items():
            path.write_bytes(content)
        testbed.restart_nodes(node_id)
        wait_until(has_rejoined, RECOVERY_TIMEOUT_S, f"{node_id} has replaced its store")
    shutil.rmtree(data_directory / "set-aside")


def run_partition(injector: Injector, node_id: str) -> None:
    """One side is the node and those after it. The client reaches both sides."""
    index = injector.node_ids.index(node_id)
    side = (injector.node_ids * 2)[index : index + len(injector.node_ids) // 2]
    with injector.record_trial(*side):
        injector.testbed.partition_network(side, injector.list_other_nodes(*side))
        time.sleep(OUTAGE_DURATION_S)
    injector.testbed.heal_network()


def run_one_way_partition(injector: Injector, node_id: str) -> None:
    """In alternate trials, the node's sent packets or its received packets are dropped."""
    sides = [[node_id], injector.list_other_nodes(node_id)]
    if injector.trial_index % 2:
        sides.reverse()
    with injector.record_trial(node_id):
        injector.testbed.partition_network(*sides, is_one_way=True)
        time.sleep(OUTAGE_DURATION_S)
    injector.testbed.heal_network()


@contextlib.contextmanager
def saturate_links(injector: Injector) -> Iterator[None]:
    """Runs TCP bulk transfers in both directions between each node's host and the switch.

    They run in processes, because threads would delay the clients in this interpreter.
    """
    with enter_namespace(injector.testbed.get_state().get_namespace(SWITCH)):
        server = socket.create_server((SWITCH_ADDRESS, 0))
    with server, contextlib.ExitStack() as stack:
        for node_id, is_upload in itertools.product(injector.node_ids, BULK_DIRECTIONS):
            with injector.testbed.enter_host(node_id):
                ends = [socket.create_connection(server.getsockname()), server.accept()[0]]
            sender, receiver = ends if is_upload else reversed(ends)
            for command, source, sink in [
                (["cat", "/dev/zero"], subprocess.DEVNULL, sender.fileno()),
                (["cat"], receiver.fileno(), subprocess.DEVNULL),
            ]:
                process = subprocess.Popen(
                    command, stdin=source, stdout=sink, stderr=subprocess.DEVNULL
                )
                stack.callback(stack.enter_context(process).kill)
            sender.close()
            receiver.close()
        yield


def read_death_log_lines(injector: Injector) -> list[str]:
    directory = injector.testbed.get_cluster_path().parent
    logs = [(directory / f"{node_id}.log").read_text() for node_id in injector.node_ids]
    return [line for log in logs for line in log.splitlines() if "is unreachable" in line]


def run_saturation(injector: Injector, _node_id: str) -> None:
    testbed = injector.testbed
    links = {name: testbed.get_state().hosts[name].link for name in injector.node_ids}
    wifi_node_ids = [name for name, link in links.items() if link.needs_relay()]
    earlier_lines = set(read_death_log_lines(injector))
    with injector.record_trial(*injector.node_ids) as trial:
        for name in wifi_node_ids:
            testbed.set_link(name, spike_ms=SPIKE_MS, spike_interval_ms=SPIKE_INTERVAL_MS)
        bytes_before = testbed.read_link_bytes()
        with saturate_links(injector):
            time.sleep(SATURATION_DURATION_S)
        bytes_after = testbed.read_link_bytes()
        trial["link_utilizations"] = [
            (bytes_after[name][counter] - bytes_before[name][counter])
            / (link.rate_mbit * 1e6 / 8 * SATURATION_DURATION_S)
            for name, link in links.items()
            for counter in ("sent_bytes", "received_bytes")
        ]
        trial["death_log_lines"] = sorted(set(read_death_log_lines(injector)) - earlier_lines)
    for name in wifi_node_ids:
        testbed.set_link(name, spike_ms=0)


# Each row's function, and its largest number of trials. None is one trial on each node.
ROWS: dict[str, tuple[Callable[[Injector, str], None], int | None]] = {
    "slow-link": (run_slow_link, None),
    "cpu-load": (run_cpu_load, None),
    "pause": (run_pause, None),
    "kill": (run_kill, None),
    "slice-loss": (run_slice_loss, 3),
    "saturation": (run_saturation, 1),
    "laptop": (run_laptop, 1),
    "leave": (run_leave, None),
    "double-kill": (run_double_kill, None),
    "empty-disk": (run_empty_disk, None),
    "outdated-copy": (run_outdated_copy, 2),
    "partition": (run_partition, 3),  # With six nodes, the other three give the same sides.
    "one-way": (run_one_way_partition, None),
    "restart-all": (run_restart_all, 1),
}
