"""What a request's parameters do to its prompt, its reply and the node's memory."""

import base64
import json
import os
import re
from pathlib import Path

import pytest
from api_support import CHAT_PATH, build_chat_body, create_openai_client, read_events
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


@pytest.mark.parametrize(
    ("choice_count", "token_count", "expected_limit"), [(1, 17_000, 16_666), (16, 5000, 4166)]
)
def test_log_probabilities_lower_the_token_limit(
    cluster, choice_count, token_count, expected_limit
):
    node = cluster.nodes[0]
    fields = {"n": choice_count, "max_tokens": token_count, "min_tokens": 0}
    body = build_chat_body(logprobs=True, top_logprobs=20, stop=list("abcdefghijklmnop"), **fields)
    with node.open_url(CHAT_PATH, body) as response:
        assert f"token limit is {expected_limit}" in response.headers["Seqsplit-Warning"]
        record = node.request_json(f"/v1/records/{json.load(response)['id']}")
    assert record["sampling"]["max_tokens"] == expected_limit
    body["min_tokens"] = expected_limit + 1
    assert node.request_json(CHAT_PATH, body, 400)["error"]["param"] == "min_tokens"


def test_text_offset_is_the_character_in_which_a_token_starts(cluster):
    node = cluster.nodes[0]
    body = {"prompt": "Hi", "logprobs": 0, "seed": 1, "temperature": 1, "stop": ["no such text"]}
    body |= {"min_tokens": 400, "max_tokens": 400}
    reply = node.request_json("/v1/completions", body)
    text_bytes, expected_offsets = b"", []
    for token in reply["seqsplit"]["tokens"]:
        is_byte = token["token_id"] < 256
        text_bytes += bytes([token["token_id"]]) if is_byte else b""
        expected_offsets.append(len(text_bytes.decode(errors="replace")) - 1 if is_byte else None)
    [choice] = reply["choices"]
    assert len(choice["text"]) < len(text_bytes), "no character has several bytes"
    offsets = choice["logprobs"]["text_offset"]
    assert offsets == sorted(offsets) and offsets[-1] <= len(choice["text"])
    assert all(
        expected in (None, offset)
        for expected, offset in zip(expected_offsets, offsets, strict=True)
    )
    with node.open_url("/v1/completions", body | {"stream": True}) as stream:
        lists = [event["choices"][0]["logprobs"]["text_offset"] for event in read_events(stream)]
    assert [offset for values in lists for offset in values] == offsets


@pytest.mark.skipif(os.geteuid() != 0, reason="root owns a node's files in /proc")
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
