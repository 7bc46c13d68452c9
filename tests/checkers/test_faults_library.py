"""The fault checker reports each planted defect of matters, files, tables and checklists."""

import pytest
from faults.history import build_history
from faults.library import check_library

NODE_URLS = {f"node{index}": "" for index in range(6)}


def build_event(event_type, start_time_s, status=200, **fields):
    times = {"start_time_s": start_time_s, "time_s": start_time_s + 1}
    fields = {"node_id": "node0", "kind": "file", "key": "a", **times, **fields}
    return {"type": f"library_{event_type}", "status": status, **fields}


def list_broken_promises(*events, faults=()):
    """The file `a` is created at 10 s, updated at 20 s and deleted at 30 s; `b` is unconfirmed."""
    writes = [
        build_event("write", 10, value="first"),
        build_event("write", 20, value="second"),
        build_event("write", 30, value=None),
        build_event("write", 40, status=0, key="b", value="first", node_id="node5"),
    ]
    settings = {"type": "settings", "time_s": 0, "node_urls": NODE_URLS}
    history = build_history([settings, *writes[: 3 if faults else 4], *events])
    history.faults = list(faults)
    return [violation.promise for violation in check_library(history)]


@pytest.mark.parametrize(
    ("time_s", "labels", "is_correct"),
    [
        (5, [], True),
        (5, ["a first"], False),
        (15, ["a first"], True),
        (15, [], False),
        (15, ["a failed"], False),
        (15, ["a first", "a first"], False),
        (15, ["a first", "unknown first"], False),
        (20.5, ["a first"], True),
        (20.5, ["a second"], True),
        (20.5, [], False),
        (25, ["a first"], False),
        (35, ["a second"], False),
        (50, [], True),
        (50, ["b first"], True),
    ],
)
def test_list_has_the_latest_confirmed_or_an_unconfirmed_value(time_s, labels, is_correct):
    promises = list_broken_promises(build_event("list", time_s, labels=labels))
    assert promises == ([] if is_correct else ["library"])


@pytest.mark.parametrize(
    ("event", "is_correct"),
    [
        (build_event("download", 15, is_intact=True), True),
        (build_event("download", 15, is_intact=False), False),
        (build_event("download", 15, status=404), False),
        (build_event("download", 30, status=404), True),
        (build_event("list", 15, status=404), False),
        (build_event("write", 50, status=500, key="c", value="first"), False),
    ],
)
def test_request_has_its_content_and_status(event, is_correct):
    assert list_broken_promises(event) == ([] if is_correct else ["library"])


@pytest.mark.parametrize(
    ("labels", "is_correct"), [(["a first"], True), (["a second"], True), ([], False)]
)
def test_restored_cluster_has_a_value_from_the_time_of_the_backup(labels, is_correct):
    promises = list_broken_promises(build_event("list", 50, labels=labels, backup_window=[15, 25]))
    assert promises == ([] if is_correct else ["backup"])


@pytest.mark.parametrize(
    ("time_s", "fault_fields", "is_excused"),
    [
        (90, {}, False),
        (110, {}, True),
        (102, {"stopped_node_ids": ["node1"]}, True),
        (110, {"stopped_node_ids": ["node1", "node2"]}, False),
        (110, {"minority_node_ids": ["node1"]}, False),
        (110, {"stopped_node_ids": ["node0"]}, True),
        (110, {"stopped_node_ids": ["node1", "node2", "node3"]}, True),
        (125, {"stopped_node_ids": ["node1"]}, True),
        (140, {"stopped_node_ids": ["node1"]}, False),
    ],
)
def test_only_a_fault_beyond_the_guarantee_excuses_a_503(time_s, fault_fields, is_excused):
    fault = {"start_time_s": 100, "time_s": 120, **fault_fields}
    promises = list_broken_promises(build_event("list", time_s, status=0), faults=[fault])
    assert promises == ([] if is_excused else ["availability"])


def test_final_list_needs_a_reply_without_a_fault_log():
    assert list_broken_promises(build_event("list", 50, status=0)) == []
    assert list_broken_promises(build_event("list", 50, status=0, is_final=True)) == [
        "availability"
    ]
