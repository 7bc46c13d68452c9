"""Checks that the audit log has an entry for every change that the cluster has confirmed."""

from collections import Counter
from collections.abc import Iterator

from faults.history import Event, History, Violation
from faults.recorder import Recorder

PROMISE = "audit entry"
RECORDED_FIELD_NAMES = ("id", "action", "outcome", "target_id", "details")


def record_audit_log(recorder: Recorder) -> None:
    """Writes the log as each node returns it."""
    key_ids = [key["id"] for key in recorder.keys]
    for url_index in range(len(recorder.node_urls)):
        client = recorder.create_client(recorder.admin_key, url_index=url_index)
        with recorder.record_event("audit_log", entries=[], created_key_ids=key_ids) as fields:
            page: Event = {"has_more": True, "last_id": ""}
            while page["has_more"]:
                path = f"/v1/admin/audit-log?limit=1000&after={page['last_id']}"
                page = client.request_json("GET", path)
                fields["entries"] += [
                    {name: entry[name] for name in RECORDED_FIELD_NAMES} for entry in page["data"]
                ]


def identify_change(entry: Event) -> tuple[str, object]:
    return entry["action"], entry["target_id"] or entry["details"].get("accuracy_floor")


def list_confirmed_changes(history: History) -> Iterator[tuple[str, object]]:
    """Yields the results of identify_change that the log must have."""
    for event in history.list_events("revocation"):
        is_purge = event["path"].startswith("/v1/admin/people/")
        if not is_purge:  # The key of a purge is from a rotation.
            yield "key.create", event["key_id"]
        if event["status"] == 200 and is_purge:
            yield "person.purge", event["path"].rpartition("/")[2]
        elif event["status"] == 200:
            action = "key.rotate" if event["path"].endswith("/rotate") else "key.revoke"
            yield action, event["key_id"]
    for event in history.list_events("setting_write"):
        if event["status"] == 200:
            yield "settings.update", event["value"]
    for event in history.list_events("delete"):
        if event["status"] == 200:
            yield "record.delete", event["reply"]["id"]


def check_audit_log(history: History) -> Iterator[Violation]:
    for log in history.list_events("audit_log"):
        if log["status"] != 200:
            yield Violation(PROMISE, None, f"the audit log was not read: {log['message']}")
            continue
        for entry_id, count in Counter(entry["id"] for entry in log["entries"]).items():
            if count > 1:
                yield Violation(PROMISE, None, f"entry {entry_id} is listed {count} times")
        logged_changes = Counter(
            identify_change(entry) for entry in log["entries"] if entry["outcome"] != "refused"
        )
        creations = [("key.create", key_id) for key_id in log["created_key_ids"]]
        for action, target in [*creations, *list_confirmed_changes(history)]:
            change = action, target
            if action == "key.create" and not logged_changes[change]:
                change = action, None  # An entry with an unknown outcome has no new ID.
            logged_changes[change] -= 1
            if logged_changes[change] < 0:
                yield Violation(PROMISE, None, f"the confirmed {action} of {target} has no entry")
