"""The fault checker reports a confirmed change that the audit log lacks."""

import pytest
from faults.audit_log import check_audit_log
from faults.history import build_history


@pytest.mark.parametrize(
    ("status", "outcomes", "expected_violation_count"),
    [
        (200, ["succeeded"], 0),
        (200, ["unknown"], 0),
        (200, ["refused"], 1),
        (200, [], 1),
        (200, ["succeeded", "unknown"], 1),
        (503, [], 0),
    ],
)
def test_confirmed_change_needs_one_entry(status, outcomes, expected_violation_count):
    entry = {"id": "audit_1", "action": "record.delete", "target_id": "resp_1", "details": {}}
    entries = [entry | {"outcome": outcome} for outcome in outcomes]
    events = [
        {"type": "delete", "status": status, "reply": {"id": "resp_1"}},
        {"type": "audit_log", "status": 200, "entries": entries, "created_key_ids": []},
    ]
    history = build_history(event | {"time_s": 1} for event in events)
    assert len(list(check_audit_log(history))) == expected_violation_count
