"""A stop string that cuts a later tool call short must give `length`, as it does for the first."""

from api_support import CHAT_PATH

SCHEMA = {"type": "object", "properties": {}, "additionalProperties": False}
TOOLS = [
    {"type": "function", "function": {"name": name, "parameters": SCHEMA, "strict": True}}
    for name in ["get_rent", "end_lease"]
]


def complete_chat(cluster, seed, **fields):
    body = {"messages": [{"role": "user", "content": "Hi"}], "seed": seed, "temperature": 1}
    body |= {"tools": TOOLS, "tool_choice": "required", "max_tokens": 2000, "accuracy_floor": 1}
    choice = cluster.nodes[0].request_json(CHAT_PATH, body | fields)["choices"][0]
    names = [call["function"]["name"] for call in choice["message"].get("tool_calls", [])]
    return names, choice["finish_reason"]


def find_seed(cluster):
    """Returns a seed whose answer starts with calls of get_rent and end_lease."""
    return next(
        seed
        for seed in range(200)
        if complete_chat(cluster, seed)[0][:2] == ["get_rent", "end_lease"]
    )


def test_stop_string_in_the_second_call_gives_length(cluster):
    names, finish_reason = complete_chat(cluster, find_seed(cluster), stop=["lease"])
    assert names == ["get_rent"]
    assert finish_reason == "length"


def test_stop_string_in_the_first_call_gives_length(cluster):
    assert complete_chat(cluster, find_seed(cluster), stop=["rent"]) == ([], "length")
