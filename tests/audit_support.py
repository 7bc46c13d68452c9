"""Reads the audit log."""

import urllib.parse

from local_cluster import wait_until

AUDIT_PATH = "/v1/admin/audit-log"


def list_entries(node, **parameters):
    """Returns the entries of all pages, oldest first."""
    entries = []
    while True:
        page = node.request_json(f"{AUDIT_PATH}?{urllib.parse.urlencode(parameters)}")
        assert page["is_complete"]
        entries += page["data"]
        if not page["has_more"]:
            return entries[::-1]
        parameters["after"] = page["last_id"]


def wait_for_entries(node, entry_count, **parameters):
    """No reply waits for the entry of a read."""
    wait_until(lambda: len(list_entries(node, **parameters)) >= entry_count)
    return list_entries(node, **parameters)


def select_fields(entries, *field_names):
    return [tuple(entry[name] for name in field_names) for entry in entries]
