"""Every finished answer to a random schema is valid under `jsonschema`, an independent validator.

The weights are random, so only the grammar makes an answer valid.
"""

import copy
import json
import math
import random
import re

import jsonschema
import pytest
from api_support import CHAT_PATH
from local_cluster import LocalCluster
from tiny_checkpoints import build_tokenizer

SCHEMA_COUNT = 40  # For each kind of request.
# Selects the thinking markers of Granite 3.3, and a syntax of tool calls.
TEMPLATES = {
    "json": "{# <think> </response> tools tool_calls <|tool_call|> #}",
    "gemma": "{# tools tool_calls <|tool_call> #}",
}
BOUNDS = [0, 1, 7, 1e-9, 1e-7, 0.1234567, 0.1234569, 2.5, 99.999, 1e15, 2**53 + 2, 2**53 + 3, 1e19]
CONSTANTS = [None, True, 0.1, -3, 2**53 + 1, "", 'a"\\\n', "é😸", "a </response>", [1, {"b": "}"}]]
NAMES = ["a", "b", "type", "enum", "x-number-range", "é", 'q"', "</response>"]
ATOMS = ["a", "é", ".", r"\d", r"\w", r"\.", '"', r"\\", "[^a]", "[ -~]", "[a-cé]", r"[\t\n ]"]
ATOMS += [r"\@", r"[\^b]", r"[\]\-_]", r"\x41", r"\u00f1", "[+-]", "/", r"[\w.\,]"]
QUANTIFIERS = ["", "", "?", "{2}", "{0,3}", "{1,2}?"]
FORMATS = ["date", "date-time", "time", "email", "hostname", "ipv4", "ipv6", "uuid"]
FORMAT_CHECKER = copy.deepcopy(jsonschema.Draft202012Validator.FORMAT_CHECKER)


@FORMAT_CHECKER.checks("hostname")
def is_hostname(value):
    label = r"[a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?"
    return not isinstance(value, str) or re.fullmatch(rf"(?=.{{,253}}$){label}(\.{label})*", value)


def draw_pattern(generator, depth=0):
    def draw_operand():
        if depth == 2 or generator.random() < 0.7:
            return generator.choice(ATOMS)
        alternatives = [draw_pattern(generator, depth + 1) for _ in range(generator.randint(1, 2))]
        return generator.choice(["(", "(?:"]) + "|".join(alternatives) + ")"

    count = generator.randint(1, 2)
    return "".join(draw_operand() + generator.choice(QUANTIFIERS) for _ in range(count))


def draw_number_schema(generator):
    type_name = generator.choice(["number", "number", "integer", ["number", "null"]])
    index, sign = generator.randrange(len(BOUNDS) - 1), generator.choice([1, -1])
    bounds = sorted(sign * bound for bound in BOUNDS[index : index + 2])
    if type_name == "integer":
        bounds = [math.floor(bounds[0]), math.ceil(bounds[1])]
    keywords = [["minimum", "exclusiveMinimum"], ["maximum", "exclusiveMaximum"]]
    pairs = zip(map(generator.choice, keywords), bounds, strict=True)
    return {"type": type_name} | {name: bound for name, bound in pairs if generator.random() < 0.85}


def draw_string_schema(generator, notation):
    constraints = [
        {"pattern": f"^{draw_pattern(generator)}$"},
        {"format": generator.choice(FORMATS)},
    ]
    if notation == "json":
        minimum = generator.choice([0, 2, 129])
        constraints.append({"minLength": minimum, "maxLength": minimum + generator.randint(0, 20)})
    return {"type": "string", **generator.choice(constraints)}


def draw_object_schema(generator, notation, depth):
    names = generator.sample(NAMES, generator.randint(1, 3))
    properties = {name: draw_schema(generator, notation, depth + 1) for name in names}
    return {"type": "object", "properties": properties, "required": names[:2]}


def draw_schema(generator, notation, depth):
    match generator.randrange(5 if depth >= 2 else 8):
        case 0 | 1:
            return draw_number_schema(generator)
        case 2 | 3:
            return draw_string_schema(generator, notation)
        case 4:
            return {"enum": generator.sample(CONSTANTS, 2)}
        case 5:
            items = [draw_schema(generator, notation, depth + 1) for _ in range(2)]
            counts = {"minItems": generator.randint(0, 2), "maxItems": 3}
            return {"type": "array", "prefixItems": items[:1], "items": items[1], **counts}
        case 6:
            alternatives = [draw_schema(generator, notation, depth + 1) for _ in range(2)]
            return {generator.choice(["anyOf", "anyOf", "oneOf"]): alternatives}
        case _:
            return draw_object_schema(generator, notation, depth)


@pytest.fixture(scope="module")
def nodes(tmp_path_factory):
    def start_cluster(notation):
        directory = tmp_path_factory.mktemp(notation)
        tokenizer = build_tokenizer()
        tokenizer.add_special_tokens({"eos_token": "</s>"})
        tokenizer.chat_template = TEMPLATES[notation] + "{{ messages[0].content[:200] }}"
        tokenizer.save_pretrained(directory / "tokenizer")
        model = f"random:tiny,tokenizer={directory / 'tokenizer'}"
        return LocalCluster(directory / "cluster", node_count=2, model=model)

    with start_cluster("json") as json_cluster, start_cluster("gemma") as gemma_cluster:
        yield {"json": json_cluster.nodes[0], "gemma": gemma_cluster.nodes[0]}


def request_answers(node, schema, uses_tool, seed):
    """Returns the JSON text of each finished answer, or nothing if the schema is refused."""
    body = {"messages": [{"role": "user", "content": "Hi"}], "max_tokens": 400}
    body |= {"n": 4, "temperature": 2, "seed": 4 * seed}
    details = {"name": "f", "strict": True}
    if uses_tool:
        body["tools"] = [{"type": "function", "function": {**details, "parameters": schema}}]
        body |= {"tool_choice": "required", "parallel_tool_calls": False}
    else:
        details["schema"] = schema
        body["response_format"] = {"type": "json_schema", "json_schema": details}
    with node.open_url(CHAT_PATH, body) as response:
        reply = json.load(response)
    if response.status == 400 and reply["error"]["code"].endswith("_schema"):
        return []
    assert response.status == 200, reply
    messages = [each["message"] for each in reply["choices"] if each["finish_reason"] != "length"]
    if uses_tool:
        return [message["tool_calls"][0]["function"]["arguments"] for message in messages]
    return [message["content"] for message in messages]


@pytest.mark.parametrize(("notation", "uses_tool"), [("json", 0), ("json", 1), ("gemma", 1)])
def test_finished_answer_is_valid(nodes, notation, uses_tool):
    answer_count = 0
    for seed in range(SCHEMA_COUNT):
        schema = draw_object_schema(random.Random(f"{notation}{uses_tool}{seed}"), notation, 0)
        validator = jsonschema.Draft202012Validator(schema, format_checker=FORMAT_CHECKER)
        for text in request_answers(nodes[notation], schema, uses_tool, seed):
            assert validator.is_valid(json.loads(text)), (seed, schema, text)
            answer_count += 1
    assert answer_count > SCHEMA_COUNT
