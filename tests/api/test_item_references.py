"""An `item_reference` in a Responses request equals its item, for its owner only."""

import pytest
from api_support import create_key, read_prompt

PATH = "/v1/responses"
QUESTION = {"role": "user", "content": "Which days is the office open?"}
FOLLOW_UP = {"role": "user", "content": "And in August?"}
TOOL = {"type": "function", "name": "get_hours", "strict": True, "parameters": {}}


def create_response(node, items, fields=None, **options):
    body = {"input": items, "max_output_tokens": 100, **(fields or {"min_tokens": 16})}
    return node.request_json(PATH, body, **options)


def build_reference(item):
    return {"type": "item_reference", "id": item["id"]}


def read_prompt_of(cluster, items, fields=None):
    return read_prompt(cluster, create_response(cluster.nodes[1], items, fields)["id"])


def test_references_to_messages_give_the_prompt_of_the_items(cluster):
    first = create_response(cluster.nodes[0], [QUESTION])
    [answer] = first["output"]
    [question] = cluster.nodes[0].request_json(f"{PATH}/{first['id']}/input_items")["data"]
    expected_prompt = read_prompt_of(cluster, [QUESTION, answer, FOLLOW_UP])
    for items in (
        [QUESTION, build_reference(answer)],
        [QUESTION, {"id": answer["id"]}],
        [build_reference(question), build_reference(answer)],
    ):
        assert read_prompt_of(cluster, [*items, FOLLOW_UP]) == expected_prompt


def test_reference_to_a_function_call_gives_the_prompt_of_the_item(cluster):
    fields = {"tools": [TOOL], "tool_choice": "required", "parallel_tool_calls": False}
    [call] = create_response(cluster.nodes[0], [QUESTION], fields)["output"]
    result = {"type": "function_call_output", "call_id": call["call_id"], "output": "9 to 5"}
    prompt = read_prompt_of(cluster, [QUESTION, build_reference(call), result], fields)
    assert prompt == read_prompt_of(cluster, [QUESTION, call, result], fields)


def test_unknown_foreign_and_deleted_items_get_the_same_404(cluster):
    node = cluster.nodes[0]
    first = create_response(node, [{"role": "user", "content": "Who has the keys?"}])
    item_id = first["output"][0]["id"]

    def read_error(referenced_id, **options):
        items = [QUESTION, build_reference({"id": referenced_id}), FOLLOW_UP]
        return create_response(node, items, expected_status=404, **options)["error"]

    expected_error = read_error(item_id, api_key=create_key(cluster, "Ben")["api_key"])
    assert expected_error["param"] == "input[1]"
    for unknown_id in ("", "msg_", item_id + "_9", item_id.replace("msg_", "rs_")):
        assert read_error(unknown_id) == expected_error
    node.request_json(f"{PATH}/{first['id']}", method="DELETE")
    assert read_error(item_id) == expected_error


def test_deletion_treats_a_referring_request_as_a_later_turn(cluster):
    node, question = cluster.nodes[0], {"role": "user", "content": "The code is 4711."}
    first = create_response(node, [question])
    second = create_response(node, [question, build_reference(first["output"][0]), FOLLOW_UP])
    reply = node.request_json(f"{PATH}/{first['id']}", method="DELETE")
    assert reply["later_turns"]["ids"] == [second["id"]]


@pytest.mark.parametrize("name", ["input_tokens", "compact"])
def test_unsupported_path_is_named(cluster, name):
    reply = cluster.nodes[0].request_json(f"{PATH}/{name}", {"input": "Hi"}, expected_status=404)
    assert f"{PATH}/{name} is not supported" in reply["error"]["message"]


@pytest.mark.parametrize(
    ("name", "neutral_value", "other_value"),
    [
        ("defer_loading", False, True),
        ("async", False, True),
        ("allowed_callers", ["direct"], ["programmatic"]),
    ],
)
def test_tool_accepts_only_the_neutral_value(cluster, name, neutral_value, other_value):
    node = cluster.nodes[0]
    create_response(node, [QUESTION], {"tools": [TOOL | {name: neutral_value}]})
    fields = {"tools": [TOOL | {name: other_value}]}
    error = create_response(node, [QUESTION], fields, expected_status=400)["error"]
    assert (error["code"], error["param"]) == ("unsupported_parameter", f"tools[0].{name}")
