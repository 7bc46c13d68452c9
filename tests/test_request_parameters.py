"""What a request's parameters do to its prompt, its reply and the node's memory."""

import base64
import re
from pathlib import Path

import pytest
from api_support import CHAT_PATH, build_chat_body, create_openai_client
from document_support import build_docx, build_run
from tiny_checkpoints import build_tokenizer
from tokenizers import processors
from transformers import PreTrainedTokenizerFast

QUESTION = {"role": "user", "content": "Who?"}
PREFIX = {"role": "assistant", "content": "It is"}


def read_prompt_tokens(node, reply):
    return node.request_json(f"/v1/records/{reply['id']}")["prompt_tokens"]


def read_memory_mib(node, field_name):
    status = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(rf"{field_name}:\s+(\d+)", status)[1]) // 1024


@pytest.mark.parametrize("top_k", [2**24 + 1, 2**31 - 1])
def test_large_top_k_is_no_limit(cluster, top_k):
    node = cluster.nodes[0]
    expected = node.request_json(CHAT_PATH, build_chat_body(top_k=0))["choices"]
    assert node.request_json(CHAT_PATH, build_chat_body(top_k=top_k))["choices"] == expected


@pytest.mark.parametrize(
    "fields",
    [{}, {"continue_final_message": False}, {"response_format": {"type": "json_object"}}],
)
def test_tokenize_gives_the_prompt_after_an_assistant_message(cluster, fields):
    node, body = cluster.nodes[0], {"messages": [QUESTION, PREFIX], **fields}
    expected = read_prompt_tokens(node, node.request_json(CHAT_PATH, body | {"max_tokens": 1}))
    assert node.request_json("/v1/tokenize", body)["tokens"] == expected


def test_stream_helper_gets_each_log_probability_once(cluster):
    options = {"model": "m", "messages": [QUESTION], "n": 3, "logprobs": True, "seed": 1}
    options |= {"temperature": 1, "max_tokens": 4, "extra_body": {"min_tokens": 4}}
    with create_openai_client(cluster.nodes[0]).chat.completions.stream(**options) as stream:
        choices = stream.until_done().current_completion_snapshot.choices
    assert [len(choice.logprobs.content) for choice in choices] == [4] * 3
    assert [choice.message.role for choice in choices] == ["assistant"] * 3


def test_text_completion_has_the_special_tokens_of_the_post_processor(start_cluster, tmp_path):
    tokenizer = build_tokenizer()
    tokenizer.add_special_tokens({"bos_token": "<s>", "eos_token": "</s>"})
    tokenizer.chat_template = "{{ messages[0].content }}"
    template = processors.TemplateProcessing(
        single="<s> $A", special_tokens=[("<s>", tokenizer.bos_token_id)]
    )
    # Llama 3 has this sequence.
    steps = [processors.ByteLevel(), template]
    tokenizer.backend_tokenizer.post_processor = processors.Sequence(steps)
    tokenizer.save_pretrained(tmp_path / "tokenizer")
    tokenizer = PreTrainedTokenizerFast.from_pretrained(tmp_path / "tokenizer")
    model = f"random:tiny,tokenizer={tmp_path / 'tokenizer'}"
    node = start_cluster(node_count=2, model=model).nodes[0]
    reply = node.request_json("/v1/completions", {"prompt": "Who?", "max_tokens": 1})
    assert read_prompt_tokens(node, reply) == tokenizer.encode("Who?")
    assert tokenizer.encode("Who?")[0] == tokenizer.bos_token_id
    expected = tokenizer.apply_chat_template([QUESTION], return_dict=False)
    assert node.request_json("/v1/tokenize", {"messages": [QUESTION]})["tokens"] == expected


def test_text_of_files_counts_against_the_body_limit(cluster):
    document = build_docx(f"<w:p>{build_run('1 ' * 1000)}</w:p>" * 750)
    part = {"type": "file", "file": {"file_data": base64.b64encode(document).decode()}}
    body = {"messages": [{"role": "user", "content": [part] * 3}]}
    error = cluster.nodes[0].request_json("/v1/tokenize", body, 413)["error"]
    assert (error["code"], error["param"]) == ("body_too_large", "messages[0].content[2]")


@pytest.mark.parametrize(("choice_count", "token_count"), [(1, 17_000), (16, 5000)])
def test_too_many_log_probabilities_are_refused(cluster, choice_count, token_count):
    fields = {"n": choice_count, "max_tokens": token_count, "stop": ["A"], "min_tokens": 0}
    body = build_chat_body(logprobs=True, top_logprobs=20, **fields)
    assert cluster.nodes[0].request_json(CHAT_PATH, body, 400)["error"]["param"] == "top_logprobs"


def test_log_probabilities_take_a_few_times_the_memory_of_their_text(start_cluster):
    node = start_cluster(node_count=2).nodes[0]
    body = build_chat_body(token_count=1024, n=16, logprobs=True, top_logprobs=20)
    # The node's start has a peak of its own, which "5" clears.
    node.request_json(CHAT_PATH, body | {"top_logprobs": 0})
    Path(f"/proc/{node.pid}/clear_refs").write_text("5")
    initial_mib = read_memory_mib(node, "VmRSS")
    with node.open_url(CHAT_PATH, body, timeout_s=200) as response:
        body_mib = len(response.read()) / 2**20
    assert body_mib > 15
    assert read_memory_mib(node, "VmHWM") - initial_mib < 6 * body_mib
