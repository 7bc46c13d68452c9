"""JSON formats and tools. The weights are random, so only the grammar makes an answer valid."""

import datetime
import itertools
import json
from typing import Annotated, Literal

import jsonschema
import openai
import pydantic
import pytest
from api_support import CHAT_PATH, SLOW_MODEL, create_openai_client, read_events, read_prompt
from langchain_openai import ChatOpenAI
from local_cluster import wait_until

MESSAGES = [{"role": "user", "content": "Hi"}]
# It compiles quickly, but its parser states grow with each character of the answer.
AMBIGUOUS_SCHEMA = {
    "anyOf": [
        {"type": "array", "items": {"$ref": "#"}, "minItems": 1, "maxItems": 5 + index}
        for index in range(200)
    ]
}
AMBIGUOUS_STRING = {
    "anyOf": [
        {"type": "string", "minLength": 200 + index, "maxLength": 5000} for index in range(100)
    ]
}
# Each digit of an item continues 1,050 alternatives.
AMBIGUOUS_INTEGERS = {
    "type": "array",
    "minItems": 10,
    "maxItems": 10,
    "items": {"anyOf": [{"anyOf": [{"$ref": f"#/$defs/{index}"} for index in range(7)]}] * 150},
}
MULTIPLES = {str(index): {"type": "integer", "multipleOf": 2 + index} for index in range(7)}


class Fixed(pydantic.BaseModel):
    kind: Literal["fixed"]
    end: datetime.date


class Rolling(pydantic.BaseModel):
    kind: Literal["rolling"]
    notice_days: Annotated[int, pydantic.Field(ge=7, le=90)] | None


class Lease(pydantic.BaseModel):
    """The terms of a lease."""

    tenant: str = pydantic.Field(min_length=2, max_length=6, description="Who rents")
    codes: list[Annotated[str, pydantic.Field(pattern=r"^[A-Zé]\d{2}$")]] = pydantic.Field(
        max_length=2
    )
    term: Fixed | Rolling = pydantic.Field(discriminator="kind")


FUNCTIONS = [
    {"name": model.__name__, "parameters": model.model_json_schema(), "strict": True}
    for model in (Fixed, Rolling)
]
CHAT_TOOLS = [{"type": "function", "function": function} for function in FUNCTIONS]
RESPONSE_TOOLS = [{"type": "function", **function} for function in FUNCTIONS]


@pytest.fixture
def node(cluster):
    return cluster.nodes[0]


@pytest.fixture
def client(node):
    return create_openai_client(node)


def build_format(schema):
    return {"type": "json_schema", "json_schema": {"name": "answer", "schema": schema}}


def validate_call(call):
    {"Fixed": Fixed, "Rolling": Rolling}[call.name].model_validate_json(call.arguments)


def test_every_sampled_answer_matches_its_schema(cluster, client):
    reply = client.chat.completions.parse(
        model="m", messages=MESSAGES, response_format=Lease, n=12, temperature=1.5, seed=1
    )
    for choice in reply.choices:
        answer = json.loads(choice.message.content)
        jsonschema.validate(answer, Lease.model_json_schema())
        assert list(answer) == ["tenant", "codes", "term"]
    assert {choice.message.parsed.term.kind for choice in reply.choices} == {"fixed", "rolling"}
    cluster.verify_response(reply.id)


def test_prompt_shows_the_schema_outside_the_stored_message(cluster, client):
    response = client.responses.parse(model="m", input="Hi", text_format=Lease, temperature=1)
    assert isinstance(response.output_parsed, Lease)
    assert response.text.format.name == "Lease"
    assert "Who rents" in read_prompt(cluster, response.id)
    assert client.responses.input_items.list(response.id).data[0].content[0].text == "Hi"


@pytest.mark.parametrize("method", ["json_schema", "function_calling"])
def test_langchain_returns_the_model(node, method):
    model = ChatOpenAI(
        model="default", base_url=node.url + "/v1", api_key=node.api_key, temperature=1, seed=1
    )
    assert isinstance(model.with_structured_output(Rolling, method=method).invoke("Hi"), Rolling)


def test_json_object_starts_an_object(client):
    reply = client.chat.completions.create(
        model="m", messages=MESSAGES, response_format={"type": "json_object"}, max_tokens=1
    )
    assert (reply.choices[0].message.content, reply.choices[0].finish_reason) == ("{", "length")


@pytest.mark.parametrize(
    ("schema", "expected_code", "expected_text"),
    [
        ({"type": "array", "uniqueItems": True}, "unsupported_schema", "'uniqueItems' at #"),
        ({"$ref": "other.json"}, "invalid_schema", "'$ref'"),
        ({"enum": list(range(3000))}, "schema_too_large", "2048"),
        ({"description": "a" * 200_000}, "schema_too_large", "131072 bytes"),
        (AMBIGUOUS_SCHEMA, "schema_too_large", "alternatives"),
        (
            {
                "type": "object",
                "required": list("abcdefghijklmnopqrstuvwx"),
                "additionalProperties": {"const": "=" * 100_000},
            },
            "schema_too_large",
            "memory",
        ),
    ],
)
def test_refusal_names_the_cause(node, schema, expected_code, expected_text):
    body = {"messages": MESSAGES, "response_format": build_format(schema)}
    error = node.request_json(CHAT_PATH, body, expected_status=400)["error"]
    assert error["code"] == expected_code
    assert expected_text in error["message"]
    assert error["param"].startswith("response_format")


def test_text_to_tokenize_is_not_limited_as_a_schema(node):
    assert node.request_json("/v1/tokenize", {"text": "a " * 100_000})["count"] == 200_000


@pytest.mark.parametrize("ambiguous_schema", [AMBIGUOUS_STRING, AMBIGUOUS_INTEGERS])
def test_answer_passes_an_ambiguity_that_the_trial_does_not_reach(
    cluster, client, ambiguous_schema
):
    prefix = {"const": " ".join(map(str, range(200)))}
    schema = {"type": "array", "prefixItems": [prefix, ambiguous_schema], "minItems": 2}
    schema["$defs"] = MULTIPLES
    reply = client.chat.completions.create(
        model="m", messages=MESSAGES, response_format=build_format(schema), temperature=1, seed=1
    )
    assert reply.choices[0].finish_reason == "stop"
    jsonschema.validate(json.loads(reply.choices[0].message.content), schema)
    cluster.verify_response(reply.id)


@pytest.mark.parametrize(("stop", "is_complete"), [("here", False), ("}", False), ("absent", True)])
def test_stop_string_inside_json_or_a_call_ends_it_as_incomplete(node, stop, is_complete):
    schema = {"type": "object", "properties": {"a": {"const": "up to here"}}, "required": ["a"]}
    function = {"name": "send", "parameters": schema}
    body = {"stop": [stop], "seed": 1, "temperature": 1}
    call_fields = {"tool_choice": "required", "parallel_tool_calls": False}
    for fields, complete_reason in [
        ({"response_format": build_format(schema)}, "stop"),
        ({"tools": [{"type": "function", "function": function}], **call_fields}, "tool_calls"),
    ]:
        request = {"messages": MESSAGES, **body, **fields}
        expected_reason = complete_reason if is_complete else "length"
        assert (
            node.request_json(CHAT_PATH, request)["choices"][0]["finish_reason"] == expected_reason
        )
        with node.open_url(CHAT_PATH, request | {"stream": True}) as stream:
            assert list(read_events(stream))[-1]["choices"][0]["finish_reason"] == expected_reason
    request = {"input": "Hi", "tools": [{"type": "function", **function}], **body, **call_fields}
    reply = node.request_json("/v1/responses", request)
    expected_status = "completed" if is_complete else "incomplete"
    assert reply["status"] == reply["output"][-1]["status"] == expected_status


def test_stop_string_after_a_whole_call_or_in_free_text_is_a_normal_end(node):
    tools = [
        {"type": "function", "function": {"name": "send", "parameters": Fixed.model_json_schema()}}
    ]
    body = {"messages": MESSAGES, "tools": tools, "seed": 1, "temperature": 1}
    reply = node.request_json(
        CHAT_PATH, body | {"tool_choice": "required", "stop": ["</tool_call>"]}
    )
    assert reply["choices"][0]["finish_reason"] == "tool_calls"
    reply = node.request_json(CHAT_PATH, body | {"stop": list("abcdefghijklmnop")})
    assert reply["choices"][0]["finish_reason"] == "stop"


def test_granite_end_marker_stays_in_json_and_tool_arguments(start_cluster):
    model = "random:tiny,tokenizer=ibm-granite/granite-3.3-2b-instruct"
    value = "<response> <status>ok</status> </response>"
    node = start_cluster(node_count=2, model=model).nodes[0]
    schema = {"type": "object", "properties": {"xml": {"const": value}}, "required": ["xml"]}
    body = {"messages": MESSAGES, "reasoning_effort": "low"}
    body |= {"max_tokens": 300, "n": 8, "temperature": 1, "seed": 1}
    tool = {"type": "function", "function": {"name": "send", "parameters": schema}}
    call_fields = {"tools": [tool], "tool_choice": "required", "parallel_tool_calls": False}
    for fields in ({"response_format": build_format(schema)}, call_fields):
        choices = node.request_json(CHAT_PATH, body | fields)["choices"]
        messages = [choice["message"] for choice in choices if choice["finish_reason"] != "length"]
        assert messages
        for message in messages:
            text = message["content"] or message["tool_calls"][0]["function"]["arguments"]
            assert json.loads(text) == {"xml": value}


def test_unsupported_keyword_of_a_tool_is_a_warning_unless_it_is_strict(node):
    parameters = {"properties": {"é\r\nX": {"type": "array", "uniqueItems": True}}}
    function = {"name": "f", "parameters": parameters}
    tools = [{"type": "function", "function": function}]
    body = {"messages": MESSAGES, "max_tokens": 1, "tools": tools}
    with node.open_url(CHAT_PATH, body) as response:
        assert "'uniqueItems' at #/properties/????X" in response.headers["Seqsplit-Warning"]
    function["strict"] = True
    error = node.request_json(CHAT_PATH, body, expected_status=400)["error"]
    assert error["param"] == "tools[0].function.parameters"


def test_chat_streams_the_calls_of_its_body_and_takes_their_results(cluster, client):
    options = {"model": "m", "tools": CHAT_TOOLS, "temperature": 1, "seed": 3}
    required = {"messages": MESSAGES, "tool_choice": "required", "n": 6, **options}
    reply = client.chat.completions.create(**required)
    with client.chat.completions.stream(**required) as stream:
        streamed = stream.get_final_completion()
    for choice, streamed_choice in zip(reply.choices, streamed.choices, strict=True):
        assert (choice.finish_reason, choice.message.content) == ("tool_calls", None)
        calls = zip(choice.message.tool_calls, streamed_choice.message.tool_calls, strict=True)
        for call, streamed_call in calls:
            validate_call(streamed_call.function)
            assert streamed_call.function.arguments == call.function.arguments
    cluster.verify_response(reply.id)

    message = next(item.message for item in reply.choices if len(item.message.tool_calls) > 1)
    results = [
        {"role": "tool", "tool_call_id": call.id, "content": "ok"} for call in message.tool_calls
    ]
    follow_up = client.chat.completions.create(
        messages=[*MESSAGES, message, *results], tool_choice="none", max_tokens=4, **options
    )
    assert follow_up.choices[0].message.tool_calls is None
    prompt = read_prompt(cluster, follow_up.id)
    assert message.tool_calls[1].function.arguments in prompt
    assert prompt.count("<tool_response>\nok\n") == len(results)


def test_responses_stream_calls_and_continue_with_their_outputs(cluster, client):
    options = {"model": "m", "tools": RESPONSE_TOOLS, "temperature": 1, "extra_body": {"seed": 1}}
    choice = {"type": "function", "name": "Rolling"}
    with client.responses.stream(input="Hi", tool_choice=choice, **options) as stream:
        events = list(stream)
        response = stream.get_final_response()
    [call] = response.output
    assert (call.name, call.status) == ("Rolling", "completed")
    validate_call(call)
    assert [name for name, _ in itertools.groupby(event.type for event in events[2:])] == [
        "response.output_item.added",
        "response.function_call_arguments.delta",
        "response.function_call_arguments.done",
        "response.output_item.done",
        "response.completed",
    ]
    deltas = [event.delta for event in events if event.type.endswith(".delta")]
    assert ("".join(deltas), len(deltas)) == (call.arguments, response.usage.output_tokens)

    path = f"/v1/responses/{response.id}?stream=true"
    with cluster.nodes[1].open_url(path, headers={"Last-Event-ID": f"{response.id}:2"}) as resumed:
        assert next(read_events(resumed))["seqsplit"]["index"] == 3

    output = {"type": "function_call_output", "call_id": call.call_id, "output": "ok"}
    options["max_output_tokens"] = 1
    chained = client.responses.create(input=[output], previous_response_id=response.id, **options)
    repeated = client.responses.create(input=[*MESSAGES, call, output], **options)
    assert read_prompt(cluster, chained.id) == read_prompt(cluster, repeated.id)
    items = client.responses.input_items.list(chained.id, order="asc").data
    assert [item.type for item in items] == ["message", "function_call", "function_call_output"]


def test_tool_choice_must_name_a_tool(client):
    choice = {"type": "function", "function": {"name": "missing"}}
    with pytest.raises(openai.BadRequestError, match="tool_choice"):
        client.chat.completions.create(
            model="m", messages=MESSAGES, tools=CHAT_TOOLS, tool_choice=choice
        )


def test_refused_request_caches_its_tools_for_a_retry(node):
    tools = [{"type": "function", "function": {"name": "f", "description": "Finds. " * 400}}]
    body = {"messages": MESSAGES, "tools": tools, "max_tokens": 1}
    with node.open_url(CHAT_PATH, {**body, "deadline_ms": 1}) as response:
        assert "cached for a retry" in json.load(response)["error"]["message"]

    def has_finished_prefill():
        requests = node.request_json("/v1/cluster")["requests"]
        return any(item["kind"] == "prefill" and not item["is_active"] for item in requests)

    wait_until(has_finished_prefill)
    usage = node.request_json(CHAT_PATH, body)["usage"]
    assert usage["prompt_tokens_details"]["cached_tokens"] > 2800


def test_refusal_names_a_changing_system_message_and_starts_no_prefill(start_cluster):
    node = start_cluster(node_count=2).nodes[0]
    tools = [{"type": "function", "function": {"name": "f", "description": "Lists. " * 400}}]

    def read_refusal(minute):
        messages = [{"role": "system", "content": f"It is 09:0{minute}."}, *MESSAGES]
        body = {"messages": messages, "tools": tools, "max_tokens": 1, "deadline_ms": 1}
        with node.open_url(CHAT_PATH, body) as response:
            return json.load(response)["error"]["message"]

    def count_prefills():
        requests = node.request_json("/v1/cluster")["requests"]
        return sum(item["kind"] == "prefill" and not item["is_active"] for item in requests)

    assert "cached for a retry" in read_refusal(0)
    for minute in (1, 2):
        message = read_refusal(minute)
        assert "the system message changes" in message and "for a retry" not in message
    assert "cached for a retry" in read_refusal(2)
    wait_until(lambda: count_prefills() >= 2)
    node.complete_chat()
    assert count_prefills() == 2


def test_answer_stays_valid_and_exact_when_its_node_is_lost(start_cluster):
    cluster = start_cluster(model=SLOW_MODEL)
    # Repeated keys make prompt lookup propose tokens.
    item = {"properties": {"section": {"enum": list(range(10))}}, "required": ["section"]}
    schema = {"type": "array", "items": item, "minItems": 12, "maxItems": 12}
    body = {"messages": MESSAGES, "response_format": build_format(schema), "stream": True}
    with cluster.nodes[0].open_url(CHAT_PATH, {**body, "temperature": 1, "seed": 1}) as response:
        chunks = list(itertools.islice(read_events(response), 20))
    response_id = chunks[0]["id"]
    [request] = cluster.nodes[0].request_json("/v1/cluster")["requests"]
    owner = next(node for node in cluster.nodes if node.id == request["owner"])
    owner.stop()
    survivor = next(node for node in cluster.nodes if node is not owner)
    assert survivor.request_json(f"/v1/records/{response_id}")["state"] == "in_progress"
    with survivor.open_url(f"/v1/streams/{response_id}?starting_after=19") as response:
        chunks += read_events(response)
    text = "".join(chunk["choices"][0]["delta"]["content"] for chunk in chunks)
    jsonschema.validate(json.loads(text), schema)
    cluster.verify_response(response_id, survivor)
