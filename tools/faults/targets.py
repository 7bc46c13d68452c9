"""Computes each trial's figures from the history, and compares them with their targets."""

import bisect
import math
import statistics
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from faults.history import Event, History, Request
from faults.injection import GENERATING_WINDOW_S

REQUIRED_SESSION_COUNT = 25
BLOCK_TOKEN_COUNT = 64
# Witnesses are left out of the timings, because they read their record before they resume.
TIMED_KINDS = ("session", "new", "probe")
# A plan has not adapted to a loaded node if that node computes this much longer than predicted.
MAX_COMPUTE_OVERRUN = 1.33
DEFAULT_GAP_LIMITS = {"move_gap_s": 0.5, "crash_gap_s": 1.5}


class Figure(NamedTuple):
    name: str
    value: float | None  # None if the trial did not produce the case.
    comparison: str = ""  # "<=" or ">="; empty for a figure without a target.
    limit: float = 0

    def is_missed(self) -> bool:
        if self.value is None or not self.comparison:
            return False
        return self.value > self.limit if self.comparison == "<=" else self.value < self.limit


def get_gap_limit(history: History, name: str) -> float:
    limits = [DEFAULT_GAP_LIMITS, *history.list_events("gap_limits")]
    return float(limits[-1][name])


def count_tokens_until(request: Request, time_s: float) -> int:
    return bisect.bisect_right(request.tokens, time_s, key=lambda token: token.time_s)


def list_open_streams(history: History, time_s: float, *kinds: str) -> list[Request]:
    """Returns the requests that had delivered a token and had not ended."""
    return [
        request
        for request in history.list_requests(*kinds)
        if count_tokens_until(request, time_s)
        and (request.end is None or request.tokens[-1].time_s > time_s or is_broken(request))
    ]


def is_broken(request: Request) -> bool:
    return request.get_outcome() not in ("completed", "abandoned")


def count_generating_sessions(history: History, time_s: float) -> int:
    return sum(
        count_tokens_until(request, time_s)
        > count_tokens_until(request, time_s - GENERATING_WINDOW_S)
        for request in list_open_streams(history, time_s, "session")
    )


def measure_longest_gap(request: Request, start_time_s: float, end_time_s: float) -> float:
    """Counts every gap that overlaps the window. A stream that never continues has infinity."""
    first_index = max(0, count_tokens_until(request, start_time_s) - 1)
    tokens = request.tokens[first_index : count_tokens_until(request, end_time_s) + 1]
    times_s = [max(token.time_s, start_time_s) for token in tokens]
    if is_broken(request) and request.tokens[-1].time_s <= end_time_s:
        return math.inf
    return max((b - a for a, b in zip(times_s, times_s[1:], strict=False)), default=0)


def measure_trial_gap(requests: Sequence[Request], trial: Event) -> float | None:
    gaps = [measure_longest_gap(r, trial["start_time_s"], trial["time_s"]) for r in requests]
    return max(gaps, default=None)


def list_timed_streams(history: History, trial: Event) -> list[Request]:
    return list_open_streams(history, trial["start_time_s"], *TIMED_KINDS)


def split_by_gateway(history: History, trial: Event) -> tuple[list[Request], list[Request]]:
    """Returns the streams that came through another node, and those through a faulty one."""
    groups: tuple[list[Request], list[Request]] = ([], [])
    for request in list_timed_streams(history, trial):
        token = request.tokens[count_tokens_until(request, trial["start_time_s"]) - 1]
        groups[token.node_id in trial["node_ids"]].append(request)
    return groups


def measure_median_rate(history: History, start_time_s: float, end_time_s: float) -> float:
    """A long session's successive responses count as one stream."""
    token_counts: dict[str, int] = {}
    for request in history.list_requests("session"):
        count = count_tokens_until(request, end_time_s) - count_tokens_until(request, start_time_s)
        name = request.sent["prompt_name"]
        token_counts[name] = token_counts.get(name, 0) + count
    return statistics.median(token_counts.values()) / (end_time_s - start_time_s)


def list_on_time_flags(history: History, start_time_s: float, end_time_s: float) -> list[bool]:
    """Returns one flag for each unseen contract offered in the window. A refusal is a miss."""
    return [
        (request.get_first_token_time() or math.inf) * 1000 <= history.settings["deadline_ms"]
        for request in history.list_requests("new")
        if start_time_s <= request.sent["time_s"] < end_time_s
    ]


def measure_slow_link(history: History, trial: Event) -> Iterator[Figure]:
    control_rate = measure_median_rate(history, *trial["control_window"])
    rate = measure_median_rate(history, trial["start_time_s"], trial["time_s"])
    yield Figure("median tokens/s without the fault", control_rate)
    yield Figure(
        "median rate, share of that", rate / control_rate if control_rate else 0, ">=", 0.9
    )
    gap_s = measure_trial_gap(split_by_gateway(history, trial)[0], trial)
    yield Figure("gap (s), client on another node", gap_s, "<=", 1)


def measure_slow_link_admission(history: History, trials: Sequence[Event]) -> Iterator[Figure]:
    """One window has too few arrivals for a share, so this pools the trials."""
    control_flags, fault_flags = [], []
    for trial in trials:
        control_flags += list_on_time_flags(history, *trial["control_window"])
        fault_flags += list_on_time_flags(history, trial["start_time_s"], trial["time_s"])
    yield Figure("new requests under the fault", len(fault_flags))
    if control_flags and fault_flags:
        control_percent = 100 * statistics.mean(control_flags)
        yield Figure("on time without the fault (%)", control_percent)
        percent = 100 * statistics.mean(fault_flags)
        yield Figure("on time under the fault (%)", percent, ">=", control_percent - 5)


def measure_membership_change(history: History, trial: Event) -> Iterator[Figure]:
    yield Figure("/v1/cluster shows it after (s)", trial["view_delay_s"] or math.inf, "<=", 3)
    placement = trial["probe_placement"]
    tasks = [
        task for task in (placement or {}).get("tasks", []) if task["node"] in trial["node_ids"]
    ]
    token_count = sum(task["end"] - task["begin"] for task in tasks) if placement else None
    comparison = "<=" if trial["row"] == "leave" else ""
    yield Figure("its tokens in a plan made at 3 s", token_count, comparison, 0)
    if trial["row"] == "cpu-load":
        overruns = [task["compute_ms"] / task["predicted_compute_ms"] for task in tasks]
        overrun = max(overruns, default=0) if placement else None
        yield Figure("its compute time over that plan's", overrun, "<=", MAX_COMPUTE_OVERRUN)
    moved_count = sum(
        trial["later_placements"].get(response_id, before)["owner"] != before["owner"]
        for response_id, before in trial["placements"].items()
    )
    yield Figure("sessions moved", moved_count)
    limit_s = get_gap_limit(history, "move_gap_s")
    streams, own_streams = split_by_gateway(history, trial)
    yield Figure(
        "gap (s), client on another node", measure_trial_gap(streams, trial), "<=", limit_s
    )
    yield Figure(
        "gap (s), client on that node", measure_trial_gap(own_streams, trial), "<=", limit_s
    )


def get_median_first_token_time(requests: Sequence[Request]) -> float:
    times_s = [time_s for request in requests if (time_s := request.get_first_token_time())]
    return statistics.median(times_s) if times_s else math.nan


def measure_crash(history: History, trial: Event) -> Iterator[Figure]:
    other_gateway_streams, slow_streams = split_by_gateway(history, trial)
    fast_streams: list[Request] = []
    for request in other_gateway_streams:
        placement = trial["placements"].get(request.tokens[0].response_id)
        lacks_standby = not placement or (
            placement["owner"] in trial["node_ids"] and not placement["is_standby_ready"]
        )
        (slow_streams if lacks_standby else fast_streams).append(request)
    yield Figure(
        "gap (s)",
        measure_trial_gap(fast_streams, trial),
        "<=",
        get_gap_limit(history, "crash_gap_s"),
    )
    yield Figure(
        "gap (s), gateway lost or no standby", measure_trial_gap(slow_streams, trial), "<=", 4
    )
    probe = history.requests[trial["probe_request_id"]]
    end_time_s = (
        probe.tokens[0].time_s if probe.tokens else (probe.end or {}).get("time_s", math.inf)
    )
    delay_s = None
    if end_time_s > trial["start_time_s"]:  # Else it was answered or refused before the fault.
        usual_time_s = get_median_first_token_time(history.list_requests("loaded"))
        delay_s = (probe.get_first_token_time() or math.inf) - usual_time_s
    idle_time_s = get_median_first_token_time(history.list_requests("idle"))
    yield Figure("first token of a prefill, delay (s)", delay_s, "<=", idle_time_s + 1)


def measure_slice_loss(history: History, trial: Event) -> Iterator[Figure]:
    before, after = trial["placement_before"], trial["probe_placement"]
    yield Figure("a new session had a ready standby", bool(before), ">=", 1)
    if not before:
        return
    tasks = after["rebuilt_tasks"] if after else []
    # A summary also survives on the node of any later slice.
    surviving_end = max(
        (task["end"] for task in before["tasks"] if task["node"] not in trial["node_ids"]),
        default=0,
    )
    lost_begin = min(surviving_end, before["slices"][-1]["begin"])
    extra_count = sum(max(0, min(task["end"], lost_begin) - task["begin"]) for task in tasks)
    yield Figure("tokens rebuilt", sum(task["end"] - task["begin"] for task in tasks))
    yield Figure("tokens rebuilt of surviving slices", extra_count, "<=", 0)
    last_block_begin = before["prompt_token_count"] // BLOCK_TOKEN_COUNT * BLOCK_TOKEN_COUNT
    # An earlier standby can still hold the slice. Then only the latest tokens are replayed.
    has_copy = tasks and min(task["begin"] for task in tasks) >= last_block_begin
    node_count = None if has_copy else len({task["node"] for task in tasks})
    yield Figure("nodes that shared the rebuild", node_count, ">=", 2)
    gap_s = measure_trial_gap([history.requests[trial["probe_request_id"]]], trial)
    idle_time_s = get_median_first_token_time(history.list_requests("idle"))
    yield Figure("its gap (s)", gap_s, "<=", idle_time_s)
    yield count_orphaned_sessions(trial)


def count_orphaned_sessions(trial: Event) -> Figure:
    pairs = [{entry["owner"], entry["standby"]} for entry in trial["placements"].values()]
    count = sum(pair <= set(trial["node_ids"]) for pair in pairs)
    return Figure("streams that lost owner and standby", count)


def measure_resumption(history: History, trial: Event) -> Iterator[Figure]:
    """The window extends from the fault until every long session generates again."""
    if "record_count" in trial:
        yield Figure("records on the emptied disk", trial["record_count"])
        yield Figure("restored after (s)", trial["time_s"] - trial["start_time_s"])
    times_s = [event["time_s"] for event in history.list_events("recovery")]
    end_time_s = min((t for t in times_s if t >= trial["time_s"]), default=history.end_time_s)
    trial = {**trial, "time_s": end_time_s}
    streams = list_open_streams(history, trial["start_time_s"], *TIMED_KINDS, "witness")
    stopped_count = sum(measure_trial_gap([stream], trial) == math.inf for stream in streams)
    yield Figure("streams that did not resume", stopped_count, "<=", 0)
    yield Figure("gap (s)", measure_trial_gap(list_timed_streams(history, trial), trial))
    if trial["row"] == "double-kill":
        yield count_orphaned_sessions(trial)


def measure_saturation(history: History, trial: Event) -> Iterator[Figure]:
    yield Figure("lowest link utilization", min(trial["link_utilizations"]))
    yield Figure("median link utilization", statistics.median(trial["link_utilizations"]))
    yield Figure("nodes declared dead (log lines)", len(trial["death_log_lines"]), "<=", 0)
    yield Figure("gap (s)", measure_trial_gap(list_timed_streams(history, trial), trial))


MEASUREMENTS = {
    "slow-link": measure_slow_link,
    "saturation": measure_saturation,
    **dict.fromkeys(("cpu-load", "leave", "laptop"), measure_membership_change),
    **dict.fromkeys(("kill", "pause"), measure_crash),
    "slice-loss": measure_slice_loss,
}


def measure_trial(history: History, trial: Event) -> list[Figure]:
    session_count = count_generating_sessions(history, trial["start_time_s"])
    figures = [Figure("sessions generating", session_count, ">=", REQUIRED_SESSION_COUNT)]
    if not trial["is_complete"]:
        return [*figures, Figure("the trial ended", 0, ">=", 1)]
    return [*figures, *MEASUREMENTS.get(trial["row"], measure_resumption)(history, trial)]
