"""A conversation that is continued by ID has the prompt tokens of the same one sent whole."""

import pytest
from api_support import CHAT_PATH
from gemma_tokenizers import CHAT_TEMPLATES
from local_cluster import LocalCluster
from tiny_checkpoints import build_tokenizer
from tokenizers import normalizers

# Each has the parts of its family's template that omit, move or rewrite a message.
TEMPLATES = {
    # Trims messages, and prints a tool's result as a JSON string.
    "llama3": (
        "Environment: ipython\n{{ tools | tojson }}\n{% for m in messages %}<{{ m.role }}>"
        "{% if 'tool_calls' in m %}{{ m.tool_calls[0].function | tojson }}"
        "{% elif m.role == 'tool' %}{{ m.content | tojson }}"
        "{% else %}{{ m.content | trim }}{% endif %}<eot>{% endfor %}<assistant>"
    ),
    # Prints the system message only before a final user message, and no text beside a call.
    "mistral": (
        "{{ tools | tojson }}{% for m in messages if m.role != 'system' %}"
        "{% if m.role == 'user' %}[INST]{% if loop.last and messages[0].role == 'system' %}"
        "{{ messages[0].content + '\n\n' }}{% endif %}{{ m.content }}[/INST]"
        "{% elif m.tool_calls is defined %}[TOOL_CALLS]{{ m.tool_calls[0].function | tojson }}"
        "{% else %}{{ m.content }}{% endif %}{% endfor %}"
    ),
    # Keeps the thinking of the last message only. Its tokenizer normalizes to NFC.
    "qwen3": (
        "{{ tools | tojson }}{% for m in messages %}<{{ m.role }}>"
        "{% if m.role == 'assistant' and not loop.last %}"
        "{{ m.content.split('</think>')[-1].lstrip('\n') }}{% else %}{{ m.content }}{% endif %}"
        "{% for c in m.tool_calls or [] %}<tool_call>{{ c.function | tojson }}{% endfor %}"
        "<end>{% endfor %}<assistant>{{ '<think></think>' if not enable_thinking }}"
    ),
    # Removes flags from the system message.
    "smollm3": (
        "{% for m in messages %}<{{ m.role }}>{% if m.role == 'system' %}"
        "{{ 'Mode: fast. ' if '/no_think' in m.content }}"
        "{{ m.content.replace('/no_think', '').rstrip() }}{{ tools | tojson }}<tool_call>"
        "{% else %}{{ m.content }}{% endif %}<end>{% endfor %}<assistant>"
    ),
    # Has no tools, so that calls and results become message content.
    "gemma3": CHAT_TEMPLATES[3],
    "gemma4": CHAT_TEMPLATES[4],
}
GRANITE_TOKENIZERS = {
    "granite3": "ibm-granite/granite-3.3-2b-instruct",
    "granite4": "ibm-granite/granite-4.0-350m",
}
SYSTEM = {"role": "system", "content": " Never /no_think disclose the price.\n"}
QUESTION = {"role": "user", "content": "  Who is Rene\u0301e?\n\n"}
PREFIX = {"role": "assistant", "content": "<think>Hm.</think>\nShe is "}
CALL = {"type": "function_call", "call_id": "1", "name": "find", "arguments": '{"a": "b"}'}
RESULT = {"type": "function_call_output", "call_id": "1", "output": '{"tenant": "A\\B"}\n'}
FORCED_CALL = {"tool_choice": "required", "parallel_tool_calls": False, "max_output_tokens": 300}
NO_TOOLS = {"tool_choice": "none"}
NEW_TURN = {"continue_final_message": False}
# Each turn has its input items and further parameters.
CONVERSATIONS = {
    "tool_result": [([SYSTEM, QUESTION, CALL, RESULT], {}), ([QUESTION], {}), ([QUESTION], {})],
    "continued_answer": [([SYSTEM, QUESTION, PREFIX], {}), ([QUESTION], {}), ([QUESTION], {})],
    "new_assistant_turn": [([QUESTION, PREFIX], NEW_TURN), ([QUESTION], {})],
    "generated_call": [([SYSTEM, QUESTION], FORCED_CALL), ([RESULT], {}), ([QUESTION], {})],
    "changed_tool_choice": [([QUESTION], NO_TOOLS), ([CALL, RESULT], {}), ([QUESTION], NO_TOOLS)],
    "supplied_call": [([SYSTEM, QUESTION], {}), ([CALL, RESULT], {}), ([QUESTION], {})],
}


@pytest.fixture(scope="module", params=[*TEMPLATES, *GRANITE_TOKENIZERS])
def node(request, tmp_path_factory):
    directory = tmp_path_factory.mktemp(request.param)
    source = GRANITE_TOKENIZERS.get(request.param, directory / "tokenizer")
    if request.param in TEMPLATES:
        tokenizer = build_tokenizer()
        tokenizer.add_special_tokens({"eos_token": "</s>"})
        tokenizer.chat_template = TEMPLATES[request.param]
        if request.param == "qwen3":
            tokenizer.backend_tokenizer.normalizer = normalizers.NFC()
        tokenizer.save_pretrained(source)
    model = f"random:tiny,tokenizer={source}"
    with LocalCluster(directory / "cluster", node_count=2, model=model) as cluster:
        yield cluster.nodes[0]


def create_response(node, **fields):
    """Returns the response and its prompt tokens."""
    defaults = {"tools": [{"type": "function", "name": "find"}], "temperature": 0}
    response = node.request_json("/v1/responses", defaults | {"max_output_tokens": 2} | fields)
    return response, node.request_json(f"/v1/records/{response['id']}")["prompt_tokens"]


@pytest.mark.parametrize("name", CONVERSATIONS)
def test_prompt_equals_that_of_the_whole_conversation(node, name):
    items, response_id = [], None
    for new_items, fields in CONVERSATIONS[name]:
        items += new_items
        response, tokens = create_response(
            node, input=new_items, previous_response_id=response_id, **fields
        )
        assert tokens == create_response(node, input=items, **fields)[1]
        response_id, output = response["id"], response["output"]
        if items[-1] == PREFIX and fields != NEW_TURN:
            items[-1] = PREFIX | {"content": PREFIX["content"] + output[0]["content"][0]["text"]}
        else:
            items += output


def test_prompt_lists_the_tools_by_default(node):
    _, tokens = create_response(node, input=[SYSTEM, QUESTION])
    assert len(tokens) > len(create_response(node, input=[SYSTEM, QUESTION], **NO_TOOLS)[1])


def test_input_items_and_instructions_are_returned_as_sent(node):
    instructions = SYSTEM["content"]
    response, _ = create_response(node, input=[QUESTION, CALL, RESULT], instructions=instructions)
    assert response["instructions"] == instructions
    items = node.request_json(f"/v1/responses/{response['id']}/input_items?order=asc")["data"]
    assert items[0]["content"][0]["text"] == QUESTION["content"]
    assert items[2]["output"] == RESULT["output"]


def test_record_has_no_second_copy_of_a_trimmed_document(node):
    body = {"messages": [{"role": "user", "content": " " + "Clause. " * 200}], "max_tokens": 1}
    record = node.request_json(f"/v1/records/{node.request_json(CHAT_PATH, body)['id']}")
    assert "Clause" not in record["api_metadata"]


def test_text_completion_cannot_be_continued(cluster):
    node = cluster.nodes[0]
    completion = node.request_json("/v1/completions", {"prompt": "Hi", "max_tokens": 1})
    body = {"input": "Why?", "previous_response_id": completion["id"], "max_output_tokens": 1}
    error = node.request_json("/v1/responses", body, 400)["error"]
    assert error["param"] == "previous_response_id"
