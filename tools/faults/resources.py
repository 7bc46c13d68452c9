"""Judges the samples of each node's memory, open files and disk use."""

import copy
import statistics
from collections import defaultdict
from collections.abc import Iterator, Sequence

from faults.history import Event, History, Violation
from faults.retention import get_retention_s

RESIDENT_MEMORY = "process_resident_memory_bytes"
ALLOCATED_MEMORY = "seqsplit_allocated_memory_bytes"
OPEN_FILES = "process_open_fds"
DISK_USE = "seqsplit_data_directory_bytes"
SPAN_FILES = "span_file_bytes"
JUDGED_NAMES = (RESIDENT_MEMORY, OPEN_FILES, DISK_USE)
REPORTED_NAMES = (
    *JUDGED_NAMES,
    SPAN_FILES,
    "cache_bytes",
    "record_count",
    "under_replicated_record_count",
)

BUFFER_ALLOWANCE_BYTES = 256 << 20
SPAN_FILE_LIMIT_PER_BUDGET = 2
# The first third of a run fills the caches, so it must be at least this long.
MIN_WARM_UP_S = 600
MIN_JUDGED_DURATION_S = 3 * MIN_WARM_UP_S
MAX_GROWTH_FACTOR = 1.1
UNCACHED_MEMORY = "allocated bytes without spans"
MAX_IDLE_INCREASES = {UNCACHED_MEMORY: 64 << 20, OPEN_FILES: 4}


def group_values_by_node(samples: Sequence[Event], name: str) -> dict[str, list[float]]:
    values_by_node = defaultdict(list)
    for sample in samples:
        if name in sample["values"]:
            values_by_node[sample["node_id"]].append(sample["values"][name])
    return values_by_node


def check_memory_limit(history: History) -> Iterator[Violation]:
    """A node's first sample stands for its memory at the start."""
    values_by_node = group_values_by_node(history.list_events("sample"), RESIDENT_MEMORY)
    for budget in history.list_events("memory_budget"):
        for node_id, values in values_by_node.items():
            limit_bytes = values[0] + budget["byte_count"] + BUFFER_ALLOWANCE_BYTES
            if max(values) > limit_bytes:
                message = f"{node_id} had {max(values):.0f} resident bytes; limit {limit_bytes:.0f}"
                yield Violation("memory", None, message)


def check_span_files(history: History) -> Iterator[Violation]:
    """After the purge of the run's people, only files from before the run may remain."""
    values_by_node = group_values_by_node(history.list_events("sample"), SPAN_FILES)
    for budget in history.list_events("memory_budget"):
        for node_id, values in values_by_node.items():
            if max(values) > SPAN_FILE_LIMIT_PER_BUDGET * budget["byte_count"]:
                yield Violation("span_files", None, f"{node_id} had {SPAN_FILES} = {max(values)}")
    for sample in history.list_events("purged_sample"):
        node_id, byte_count = sample["node_id"], sample["values"][SPAN_FILES]
        if byte_count > values_by_node[node_id][0]:
            message = f"{node_id} has {SPAN_FILES} = {byte_count} after the purge"
            yield Violation("erasure", None, message)


def split_into_thirds(history: History) -> tuple[float, list[list[Event]]]:
    """Returns the duration of a third of the run in seconds, and the samples of each third."""
    samples = history.list_events("sample")
    duration_s = max((sample["time_s"] for sample in samples), default=0) / 3
    thirds: list[list[Event]] = [[], [], []]
    for sample in samples:
        thirds[sum(sample["time_s"] > count * duration_s for count in (1, 2))].append(sample)
    return duration_s, thirds


def compute_largest_median(samples: Sequence[Event], name: str) -> float:
    """Returns the largest of the nodes' medians. A restart or a burst hardly changes it."""
    return max(map(statistics.median, group_values_by_node(samples, name).values()), default=0)


def is_growth_judged(history: History, name: str, warm_up_s: float) -> bool:
    """Disk use grows until the first records expire."""
    min_warm_up_s = max(MIN_WARM_UP_S, get_retention_s(history) if name == DISK_USE else 0)
    return name in JUDGED_NAMES and warm_up_s >= min_warm_up_s


def check_growth(history: History) -> Iterator[Violation]:
    warm_up_s, thirds = split_into_thirds(history)
    for name in JUDGED_NAMES:
        middle_value, last_value = (compute_largest_median(third, name) for third in thirds[1:])
        if is_growth_judged(history, name, warm_up_s) and (
            last_value > MAX_GROWTH_FACTOR * middle_value
        ):
            message = f"{name} rose from {middle_value:.0f} to {last_value:.0f} in the last third"
            yield Violation("growth", None, message)


def list_idle_values(history: History) -> Iterator[tuple[str, str, float, float]]:
    """Yields a node ID, a key of MAX_IDLE_INCREASES, and its values before and after the load."""
    samples = copy.deepcopy(history.list_events("idle_sample"))
    for values in (sample["values"] for sample in samples):
        values[UNCACHED_MEMORY] = values[ALLOCATED_MEMORY] - values["cache_bytes"]
    for name in MAX_IDLE_INCREASES:
        for node_id, values in group_values_by_node(samples, name).items():
            if len(values) > 1:
                yield node_id, name, values[0], values[-1]


def check_leaks(history: History) -> Iterator[Violation]:
    for node_id, name, first_value, last_value in list_idle_values(history):
        if last_value > first_value + MAX_IDLE_INCREASES[name]:
            message = f"{name} of idle {node_id} rose from {first_value:.0f} to {last_value:.0f}"
            yield Violation("leak", None, message)


def check_resources(history: History) -> Iterator[Violation]:
    for check in (check_memory_limit, check_span_files, check_growth, check_leaks):
        yield from check(history)


def describe_resources(history: History) -> list[str]:
    warm_up_s, thirds = split_into_thirds(history)
    headings = "".join(f"{h:>16}" for h in ("first third", "second", "last", "maximum"))
    lines = [f"{'largest median of a node':<32}{headings}"]
    for name in REPORTED_NAMES:
        values_by_node = group_values_by_node(history.list_events("sample"), name)
        values = [compute_largest_median(third, name) for third in thirds]
        values.append(max(map(max, values_by_node.values()), default=0))
        remark = "" if is_growth_judged(history, name, warm_up_s) else "  not judged"
        lines.append(f"{name:<32}" + "".join(f"{value:>16,.0f}" for value in values) + remark)
    return lines + [
        f"idle {node_id}, {name}: {first_value:,.0f} before the load, {last_value:,.0f} after it"
        for node_id, name, first_value, last_value in list_idle_values(history)
    ]
