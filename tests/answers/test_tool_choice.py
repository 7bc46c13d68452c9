"""The prompt offers the model only the tools among which `tool_choice` lets it choose."""

import pytest
from api_support import CHAT_PATH, build_chat_body

NAMES = ["get_rent", "end_lease", "list_units"]


def build_functions(names):
    return [{"type": "function", "function": {"name": name}} for name in names]


def allow_tools(mode, names):
    details = {"mode": mode, "tools": build_functions(names)}
    return {"type": "allowed_tools", "allowed_tools": details}


@pytest.mark.parametrize(
    "tool_choice, shown_names",
    [
        ("none", []),
        (allow_tools("auto", NAMES[1:2]), NAMES[1:2]),
        (allow_tools("required", NAMES[1:]), NAMES[1:]),
        (build_functions(NAMES)[0], NAMES),
    ],
)
def test_prompt_is_that_of_a_request_with_only_the_shown_tools(cluster, tool_choice, shown_names):
    node = cluster.nodes[0]

    def read_prompt_tokens(names, **fields):
        body = build_chat_body(min_tokens=0, tools=build_functions(names), **fields)
        record_id = node.request_json(CHAT_PATH, body)["id"]
        return node.request_json(f"/v1/records/{record_id}")["prompt_tokens"]

    assert read_prompt_tokens(NAMES, tool_choice=tool_choice) == read_prompt_tokens(shown_names)


@pytest.mark.parametrize(
    "fields, expected_count",
    [
        ({"tools": build_functions(NAMES), "tool_choice": "none"}, 1),
        ({}, 1),
        ({"tools": build_functions(NAMES)}, 0),
    ],
)
def test_prompt_after_a_call_states_that_no_tool_is_left(cluster, fields, expected_count):
    node = cluster.nodes[0]
    call = {"id": "a", "type": "function", "function": {"name": NAMES[0], "arguments": "{}"}}
    messages = [
        {"role": "user", "content": "Rent?"},
        {"role": "assistant", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "a", "content": "975"},
    ]
    reply = node.request_json(CHAT_PATH, {"messages": messages, "max_tokens": 1, **fields})
    prompt_tokens = node.request_json(f"/v1/records/{reply['id']}")["prompt_tokens"]
    prompt = bytes(token_id for token_id in prompt_tokens if token_id < 256)
    assert prompt.count(b"No further tool call is possible") == expected_count
