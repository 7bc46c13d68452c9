"""Checks the matters, files, tables and checklists of a history."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from faults.history import Event, History, Violation
from faults.stored_state import LEASE_DURATION_S
from faults.timeline import RECOVERY_WINDOW_S

EVENT_TYPES = ("library_write", "library_list", "library_download")


def list_permitted_values(writes: list[Event], read: Event) -> set[str | None]:
    """`writes` are those of one object, in order. None stands for its absence.

    A read of a restored cluster counts as made during the backup.
    """
    start_time_s, end_time_s = read.get("backup_window", (read["start_time_s"], read["time_s"]))
    values: set[str | None] = {None}
    for write in writes:
        if write["status"] == 200 and write["time_s"] < start_time_s:
            values.clear()
        if write["start_time_s"] <= end_time_s:
            values.add(write["value"])
    return values


def get_promise(read: Event) -> str:
    return "backup" if "backup_window" in read else "library"


def check_reads(history: History) -> Iterator[Violation]:
    """Yields at most one violation for each object and promise."""
    writes_by_key = defaultdict(list)
    for write in history.list_events("library_write"):
        writes_by_key[write["key"]].append(write)
    messages: dict[tuple[str, str], str] = {}
    for read in history.list_events("library_list"):
        if read["status"] != 200:
            continue
        pairs = [label.split() for label in read["labels"]]
        values, counts = dict(pairs), Counter(key for key, _ in pairs)
        keys = {key for key, writes in writes_by_key.items() if writes[0]["kind"] == read["kind"]}
        for key in keys | values.keys():
            permitted_values = list_permitted_values(writes_by_key.get(key, []), read)
            if values.get(key) not in permitted_values or counts[key] > 1:
                messages.setdefault(
                    (get_promise(read), key),
                    f"the list of {read['node_id']} at {read['time_s']} s has {key} {counts[key]}"
                    f" times, with value {values.get(key)}; permitted are {permitted_values}",
                )
    for read in history.list_events("library_download"):
        may_be_absent = None in list_permitted_values(writes_by_key.get(read["key"], []), read)
        if read.get("is_intact") is False or (read["status"] == 404 and not may_be_absent):
            messages.setdefault((get_promise(read), read["key"]), f"the download failed: {read}")
    for (promise, _), message in messages.items():
        yield Violation(promise, None, message)


def may_be_unavailable(history: History, event: Event) -> bool:
    """Without a fault log, any request before the final ones can have met a fault."""
    if event.get("is_final"):
        return False
    if not history.faults:
        return True
    absent_node_ids: set[str] = set()
    for fault in history.faults:
        if (
            event["time_s"] < fault["start_time_s"]
            or event["start_time_s"] > fault["time_s"] + RECOVERY_WINDOW_S
        ):
            continue
        node_ids = [*fault.get("minority_node_ids", []), *fault.get("stopped_node_ids", [])]
        is_settled = (
            event["start_time_s"] > fault["start_time_s"] + LEASE_DURATION_S
            and event["time_s"] < fault["time_s"]
        )
        if not node_ids or not is_settled:
            return True
        absent_node_ids.update(node_ids)
    node_count = len(history.settings["node_urls"])
    tolerated_count = 2 if node_count >= 5 else 1 if node_count >= 3 else 0
    return event["node_id"] in absent_node_ids or len(absent_node_ids) > tolerated_count


def check_statuses(history: History) -> Iterator[Violation]:
    for event_type in EVENT_TYPES:
        for event in history.list_events(event_type):
            if event["status"] == 0 and not may_be_unavailable(history, event):
                yield Violation("availability", None, f"a request got no result: {event}")
            elif event["status"] not in (0, 200, 404 if event_type == "library_download" else 200):
                yield Violation(get_promise(event), None, f"a request failed: {event}")


def check_library(history: History) -> Iterator[Violation]:
    yield from check_reads(history)
    yield from check_statuses(history)
