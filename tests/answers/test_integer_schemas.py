"""A model that reads the type "integer" drops decimal points, so no prompt has that type."""

import json

import pytest
from api_support import CHAT_PATH

PROPERTIES = {
    "rents": {"type": "array", "items": {"type": ["integer", "null"]}, "maxItems": 0},
    "type": {"type": "integer", "minimum": 1, "maximum": 9},
    "example": {"const": {"type": "integer"}},
}
SCHEMA = {"type": "object", "properties": PROPERTIES, "required": list(PROPERTIES)}
TOOL = {"type": "function", "function": {"name": "save", "parameters": SCHEMA}}


@pytest.mark.parametrize(
    "fields",
    [
        {"response_format": {"type": "json_schema", "json_schema": {"schema": SCHEMA}}},
        {"tools": [TOOL], "tool_choice": "required", "parallel_tool_calls": False},
    ],
)
@pytest.mark.parametrize("amount", ["$975.50", "1.975,50 €"])
def test_prompt_states_an_integer_as_a_multiple_of_one(cluster, fields, amount):
    node = cluster.nodes[0]
    body = {"messages": [{"role": "user", "content": f"{amount}?"}], "max_tokens": 900, **fields}
    reply = node.request_json(CHAT_PATH, body)
    record = node.request_json(f"/v1/records/{reply['id']}")
    prompt = bytes(token_id for token_id in record["prompt_tokens"] if token_id < 256)
    assert (prompt.count(b'"multipleOf"'), prompt.count(b'"integer"')) == (2, 1)
    assert prompt.count(b"1.975,50 = 1975.50.") == ("€" in amount)
    del body["max_tokens"]
    assert record["prompt_tokens"] in node.request_json("/v1/tokenize", body).values()
    assert record["sampling"]["grammar"]["number_rule_version"] == 2
    message = reply["choices"][0]["message"]
    value = json.loads(message["content"] or message["tool_calls"][0]["function"]["arguments"])
    assert isinstance(value["type"], int)
    cluster.verify_response(reply["id"])
