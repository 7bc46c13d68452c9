"""What every fault trial needs: the cluster's state before and after, and recovery."""

import contextlib
import itertools
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor

from seqsplit_client import ClientError
from testbed import Testbed
from testbed.system import wait_until

from faults.history import Event
from faults.recorder import Call
from faults.workload import Workload

RECOVERY_TIMEOUT_S = 240
PLACEMENT_TIMEOUT_S = 8
VIEW_POLL_INTERVAL_S = 0.2
PLACEMENT_FIELD_NAMES = ("owner", "standby", "is_standby_ready", "moves", "rebuilt_tasks")
# A session counts as generating if it has had a token within this time.
GENERATING_WINDOW_S = 1.0


def wait_for_reply(call: Call) -> None:
    wait_until(lambda: bool(call.texts or call.outcome), RECOVERY_TIMEOUT_S, "a probe has a reply")


class Injector:
    """Runs trials on one testbed. Use it from a thread inside the client's namespace."""

    def __init__(
        self,
        testbed: Testbed,
        workload: Workload,
        slow_link_duration_s: float,
        settling_time_s: float,
    ) -> None:
        self.testbed = testbed
        self.workload = workload
        self.writer = workload.recorder.writer
        self.slow_link_duration_s = slow_link_duration_s
        self.settling_time_s = settling_time_s
        self.node_ids = list(workload.recorder.node_urls)
        self.idle_first_token_s = 0.0
        self.row_name = ""
        self.trial_index = 0

    def list_other_nodes(self, *node_ids: str) -> list[str]:
        return [node_id for node_id in self.node_ids if node_id not in node_ids]

    def read_view(self, *excluded_node_ids: str) -> Event:
        node_id = self.list_other_nodes(*excluded_node_ids)[0]
        return self.workload.recorder.admin_clients[node_id].request_json("GET", "/v1/cluster")

    def read_placements(self, *excluded_node_ids: str) -> dict[str, Event]:
        """Returns each gateway's own entries by response ID. An active one replaces the others."""

        def read_own_entries(node_id: str) -> list[Event]:
            view = self.workload.recorder.admin_clients[node_id].request_json("GET", "/v1/cluster")
            return [entry for entry in view["requests"] if entry["gateway"] == node_id]

        with ThreadPoolExecutor(len(self.node_ids)) as executor:
            groups = executor.map(read_own_entries, self.list_other_nodes(*excluded_node_ids))
        entries = sorted(itertools.chain(*groups), key=lambda entry: entry["is_active"])
        return {entry["response_id"]: entry for entry in entries}

    def read_active_placements(self, *excluded_node_ids: str) -> dict[str, Event]:
        return {
            response_id: {name: entry[name] for name in PLACEMENT_FIELD_NAMES}
            for response_id, entry in self.read_placements(*excluded_node_ids).items()
            if entry["is_active"]
        }

    def wait_for_placement(
        self, call: Call, condition: Callable[[Event], bool], excluded: Sequence[str] = ()
    ) -> Event | None:
        """Returns the call's entry of /v1/cluster, or None if the call has no such entry."""
        wait_for_reply(call)
        deadline_s = time.monotonic() + PLACEMENT_TIMEOUT_S
        while call.response_id and time.monotonic() < deadline_s:
            entry = self.read_placements(*excluded).get(call.response_id)
            if entry and condition(entry):
                return entry
            time.sleep(VIEW_POLL_INTERVAL_S)
        return None

    def measure_view_delay(
        self, node_id: str, condition: Callable[[Event], bool], timeout_s: float
    ) -> float | None:
        """Returns the time until another node's entry for `node_id` meets `condition`."""
        start_time_s = time.monotonic()
        while time.monotonic() < start_time_s + timeout_s:
            with contextlib.suppress(ClientError):
                view = self.read_view(node_id)
                nodes = view["nodes"] + view.get("workers", [])
                if any(node["id"] == node_id and condition(node) for node in nodes):
                    return time.monotonic() - start_time_s
            time.sleep(VIEW_POLL_INTERVAL_S)
        return None

    def wait_until_generating(self) -> None:
        """Waits until each long session has had a token since this call, and a recent one."""
        start_time_s = self.writer.get_time()

        def are_all_generating() -> bool:
            cutoff_s = max(start_time_s, self.writer.get_time() - GENERATING_WINDOW_S / 2)
            calls = list(self.workload.session_calls.values())
            return all(call.last_token_time_s > cutoff_s and not call.outcome for call in calls)

        wait_until(are_all_generating, RECOVERY_TIMEOUT_S, "every long session generates")

    def wait_for_recovery(self) -> None:
        self.testbed.wait_until_ready(timeout_s=RECOVERY_TIMEOUT_S)
        self.wait_until_generating()
        time.sleep(self.settling_time_s)
        self.wait_until_generating()

    @contextlib.contextmanager
    def record_trial(self, *node_ids: str) -> Iterator[Event]:
        """The block injects the fault first, and may add fields to the "trial" event."""
        trial: Event = {
            "row": self.row_name,
            "node_ids": node_ids,
            "is_complete": False,
            "placements": self.read_active_placements(),
            "start_unix_s": time.time(),
            "start_time_s": self.writer.get_time(),
        }
        try:
            yield trial
            trial["is_complete"] = True
        finally:
            self.writer.append_event("trial", **trial)
