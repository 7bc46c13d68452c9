"""The values that a real model writes under a schema for numbers with points."""

import json

import pytest
from api_support import CHAT_PATH
from local_cluster import LocalCluster

MODEL = "ibm-granite/granite-4.0-350m"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("numbers") / "cluster"
    with LocalCluster(directory, model=MODEL, node_count=2) as cluster:
        yield cluster


def request_value(cluster, text, name, value_type, uses_tool):
    properties = {name: {"type": value_type}, "amount": {"type": "number"}}
    schema = {"type": "object", "properties": properties, "required": list(properties)}
    body = {"messages": [{"role": "user", "content": text}], "temperature": 0, "max_tokens": 80}
    if uses_tool:
        tool = {"type": "function", "function": {"name": "record_answer", "parameters": schema}}
        body |= {"tools": [tool], "tool_choice": "required", "parallel_tool_calls": False}
    else:
        body["response_format"] = {"type": "json_schema", "json_schema": {"schema": schema}}
    message = cluster.nodes[0].request_json(CHAT_PATH, body)["choices"][0]["message"]
    return json.loads(message["content"] or message["tool_calls"][0]["function"]["arguments"])[name]


@pytest.mark.parametrize("uses_tool", [False, True], ids=["format", "tool"])
@pytest.mark.parametrize(
    ("text", "name", "expected"),
    [
        ("Die Miete beträgt 1.975,50 €. Wie hoch ist die Miete?", "miete", 1975.5),
        ("The rent is 1.975,50 €. The index is 104.125. What is the index?", "index", 104.125),
        ("Miete: 1.250 €\nWie hoch ist die Miete?", "miete", 1250),
        ("borrower,rate,months\nAcme,4.125,36\n\nWhat is Acme's rate?", "rate", 4.125),
        ("O contrato é regido pela Lei 8.245. Qual é a lei?", "lei", "Lei 8.245"),
    ],
)
def test_answer_has_the_value_of_the_text(cluster, text, name, expected, uses_tool):
    value_type = "string" if isinstance(expected, str) else "number"
    assert request_value(cluster, text, name, value_type, uses_tool) == expected


def test_identifier_with_a_leading_zero_keeps_its_digits(cluster):
    text = "The address is 5 Main St, Newark, NJ 07102. What is the zip code?"
    assert request_value(cluster, text, "zip_code", "number", uses_tool=True) == 7102
