"""The checker accepts valid structured answers, and reports planted invalid ones."""

import json

import pytest
from faults.history import build_history
from faults.structured import (
    SCHEMA_PARAMETERS,
    TOOL_NAME,
    TOOL_PARAMETERS,
    check_structured_answers,
)

VALUE = {"clauses": ["indemnity"] * 3, "notice_days": 365}
VALID_TEXT = json.dumps(VALUE)


def list_broken_promises(parameters, **record):
    request = {"type": "request", "kind": "structured", "parameters": parameters}
    read = {"type": "read", "status": 200, "record": {"state": "completed", "text": "", **record}}
    history = build_history({"time_s": 0, "request_id": 0, **event} for event in (request, read))
    return [violation.promise for violation in check_structured_answers(history)]


def build_tool_call(arguments=VALID_TEXT, name=TOOL_NAME):
    return {"function": {"name": name, "arguments": arguments}}


@pytest.mark.parametrize(
    ("text", "expected_promises"),
    [
        (VALID_TEXT, []),
        (VALID_TEXT[:-1], ["schema"]),
        (VALID_TEXT[:20] + VALID_TEXT, ["schema"]),  # A takeover that restarts the grammar.
        (json.dumps({**VALUE, "notice_days": 366}), ["schema"]),
        (json.dumps({**VALUE, "clauses": ["indemnity"] * 2}), ["schema"]),
        (json.dumps({**VALUE, "clauses": ["other"] * 3}), ["schema"]),
        (json.dumps({**VALUE, "other": 1}), ["schema"]),
        (json.dumps({"clauses": VALUE["clauses"]}), ["schema"]),
    ],
)
def test_answer_and_tool_arguments_must_match_the_schema(text, expected_promises):
    assert list_broken_promises(SCHEMA_PARAMETERS, text=text) == expected_promises
    tool_calls = [build_tool_call(text)]
    assert list_broken_promises(TOOL_PARAMETERS, tool_calls=tool_calls) == expected_promises


@pytest.mark.parametrize("tool_calls", [[], [build_tool_call()] * 2, [build_tool_call(name="x")]])
def test_required_tool_is_called_once(tool_calls):
    assert list_broken_promises(TOOL_PARAMETERS, tool_calls=tool_calls) == ["schema"]


def test_unfinished_answer_is_not_checked():
    assert list_broken_promises(SCHEMA_PARAMETERS, text="{", state="in_progress") == []
