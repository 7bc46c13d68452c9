"""An Idempotency-Key returns its response only to the request that created it."""

import signal

import pytest
from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, read_events


def build_format(*property_names):
    schema = {"type": "object", "properties": {name: {"const": 1} for name in property_names}}
    return {"type": "json_schema", "json_schema": {"name": "answer", "schema": schema}}


CHANGED_FIELDS = {
    "seed": ({}, {"seed": 2}),
    "omitted_seed": ({}, {"seed": None}),
    "accuracy_floor": ({}, {"accuracy_floor": 1}),
    "zero_accuracy_floor": ({}, {"accuracy_floor": 0}),
    "temperature": ({}, {"temperature": 0.5}),
    "max_tokens": ({}, {"max_tokens": 9}),
    "stop": ({}, {"stop": "x"}),
    "logprobs": ({}, {"logprobs": True}),
    "store": ({}, {"store": False}),
    "n": ({}, {"n": 2}),
    "metadata": ({}, {"metadata": {"title": "Lease"}}),
    "repeat_passages": ({}, {"repeat_passages": True}),
    "include_usage": ({}, {"stream_options": {"include_usage": True}}),
    "property_order": (
        {"response_format": build_format("a", "b"), "min_tokens": 0},
        {"response_format": build_format("b", "a"), "min_tokens": 0},
    ),
}


@pytest.mark.parametrize("name", CHANGED_FIELDS)
def test_changed_parameter_is_refused(cluster, name):
    first_fields, second_fields = CHANGED_FIELDS[name]
    headers = {"Idempotency-Key": name}
    cluster.nodes[0].request_json(CHAT_PATH, build_chat_body(**first_fields), headers=headers)
    body = build_chat_body(**second_fields)
    reply = cluster.nodes[1].request_json(CHAT_PATH, body, 422, headers=headers)
    assert reply["error"]["code"] == "idempotency_key_reused"


def test_retry_may_change_its_serialization_and_delivery(cluster):
    headers = {"Idempotency-Key": "delivery"}
    body = build_chat_body()
    expected_id = cluster.nodes[0].request_json(CHAT_PATH, body, headers=headers)["id"]
    retry = dict(reversed(body.items())) | {"messages": [{"content": "Hi", "role": "user"}]}
    retry |= {"stop": None, "deadline_ms": 90_000, "stream": True, "include_progress": True}
    with cluster.nodes[1].open_url(CHAT_PATH, retry, headers=headers) as stream:
        assert {event["id"] for event in read_events(stream)} == {expected_id}


def test_retry_may_state_defaults(cluster):
    headers = {"Idempotency-Key": "defaults"}
    body = build_chat_body(seed=None)
    expected_id = cluster.nodes[0].request_json(CHAT_PATH, body, headers=headers)["id"]
    body |= {"temperature": 1.0, "top_p": 1, "presence_penalty": 0, "logprobs": False, "stop": []}
    body |= {"n": 1, "store": True, "tools": [], "max_completion_tokens": body["max_tokens"]}
    assert cluster.nodes[1].request_json(CHAT_PATH, body, headers=headers)["id"] == expected_id


def test_choices_of_different_attempts_have_consecutive_seeds(cluster):
    node, body = cluster.nodes[0], build_chat_body(n=2, seed=None)

    def list_choice_ids(key):
        reply = node.request_json(CHAT_PATH, body, headers={"Idempotency-Key": key})
        return [choice["seqsplit"]["id"] for choice in reply["choices"]]

    def read_seed(response_id):
        return node.request_json(f"/v1/records/{response_id}")["sampling"]["seed"]

    # The retry then has to start the second choice, as after a failure between the two.
    node.request_json(f"/v1/records/{list_choice_ids('seeds')[1]}", method="DELETE")
    first_seed, second_seed = map(read_seed, list_choice_ids("seeds"))
    assert second_seed == first_seed + 1
    assert read_seed(list_choice_ids("other seeds")[0]) != first_seed


def test_retry_during_a_pause_of_the_first_gateway_gets_the_same_response(start_cluster):
    cluster = start_cluster("--memory-budget-mb", 3072, model=SLOW_MODEL)
    _, paused_node, other_node = cluster.nodes
    body, headers = build_chat_body("clause " * 800, 2), {"Idempotency-Key": "paused"}
    stream_body = body | {"stream": True, "include_progress": True}
    with paused_node.open_url(CHAT_PATH, stream_body, headers=headers) as response:
        response.readline()
        paused_node.send_signal(signal.SIGSTOP)
        try:
            response_id = other_node.request_json(CHAT_PATH, body, headers=headers)["id"]
        finally:
            paused_node.send_signal(signal.SIGCONT)
        assert next(read_events(response))["id"] == response_id


def test_retry_may_state_or_omit_each_neutral_parameter(cluster):
    chat_body = {"messages": [{"role": "user", "content": "Hello"}], "max_tokens": 2}
    prefill_body = chat_body | {
        "messages": [*chat_body["messages"], {"role": "assistant", "content": "Good"}]
    }
    cases = [
        (CHAT_PATH, chat_body, {"reasoning_effort": "none", "chat_template_kwargs": {}}, 200),
        (
            CHAT_PATH,
            chat_body,
            {"add_generation_prompt": True, "continue_final_message": False},
            200,
        ),
        (CHAT_PATH, chat_body, {"modalities": ["text"], "verbosity": "medium"}, 200),
        (CHAT_PATH, chat_body, {"functions": [], "function_call": "none"}, 200),
        (CHAT_PATH, chat_body, {"reasoning_effort": "high"}, 422),
        (CHAT_PATH, prefill_body, {"continue_final_message": True}, 200),
        (CHAT_PATH, prefill_body, {"add_generation_prompt": True}, 422),
        ("/v1/completions", {"prompt": "a"}, {"best_of": 1, "suffix": ""}, 200),
        (
            "/v1/responses",
            {"input": "a", "max_output_tokens": 2},
            {"reasoning": {"effort": "none"}},
            200,
        ),
    ]
    for case_index, (path, body, parameters, expected_status) in enumerate(cases):
        bodies = [body, body | parameters]
        for first_index in range(2):
            headers = {"Idempotency-Key": f"neutral-{case_index}-{first_index}"}
            first = cluster.nodes[0].request_json(path, bodies[first_index], headers=headers)
            retry = cluster.nodes[1].request_json(
                path, bodies[1 - first_index], expected_status, headers=headers
            )
            assert expected_status == 422 or retry["id"] == first["id"]
