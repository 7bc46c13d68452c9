"""Sampling defaults, thinking, loops, dates and `verify`, with a model of scripted answers."""

import base64
import copy
import itertools
import json
from pathlib import Path

import pytest
import torch
from api_support import CHAT_PATH, create_openai_client, read_events
from local_cluster import LocalCluster, run_seqsplit
from tiny_checkpoints import build_model, build_tokenizer

# Like Llama 3's and Qwen3's, it trims messages and drops earlier thinking. Like Granite's, it
# prints the date, and its switch is named `thinking`.
TEMPLATE = (
    "{{ strftime_now('%Y-%m-%d') }}{% for m in messages %}|{{ m.role }}|"
    "{{ m.content.split('</think>')[-1] | trim }}{% endfor %}"
    "{{ last_token | default('?' if thinking else ':') }}"
)
# In each script, a token is followed by the next one. "!" is the second choice after every token.
SCRIPTS = [
    ["?", "<think>", "\n", "H", "m", "</think>", " ", "Y", "e", "s.", "<eos>"],
    [":", "Y"],
    ["a", "b", "c", "a"],
    ["!", "<eos>"],
]
LOOP_FIELDS = {"chat_template_kwargs": {"last_token": "c"}, "max_tokens": 300}


def save_scripted_model(directory):
    tokenizer = build_tokenizer()
    tokenizer.add_tokens(["<think>", "</think>", "s."])
    tokenizer.add_special_tokens({"eos_token": "<eos>"})
    tokenizer.chat_template = TEMPLATE
    model = build_model("llama", max_position_embeddings=4096)
    for parameter in model.parameters():
        parameter.zero_()
    model.model.norm.weight.fill_(1)
    model.lm_head.weight[tokenizer.encode("!")] = 0.5
    pairs = [pair for script in SCRIPTS for pair in itertools.pairwise(script)]
    for channel, (token, next_token) in enumerate(pairs):
        model.model.embed_tokens.weight[tokenizer.encode(token), channel] = 1
        model.lm_head.weight[tokenizer.encode(next_token), channel] = 1
    model.to(torch.bfloat16).save_pretrained(directory)
    tokenizer.save_pretrained(directory)
    defaults = {"do_sample": True, "temperature": 0.5, "top_k": 1, "min_p": 0.25}
    defaults["repetition_penalty"] = 1.125
    (directory / "generation_config.json").write_text(json.dumps(defaults))
    return directory


@pytest.fixture(scope="module")
def scripted_cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("scripted")
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("SEQSPLIT_CACHE_DIR", str(directory / "cache"))
        model = save_scripted_model(directory / "model")
        with LocalCluster(directory / "cluster", model=model) as cluster:
            yield cluster


@pytest.fixture
def node(scripted_cluster):
    return scripted_cluster.nodes[0]


def complete_chat(node, messages=({"role": "user", "content": "Hi"},), headers=None, **fields):
    return node.request_json(CHAT_PATH, {"messages": messages, **fields}, headers=headers)


def read_record(node, reply):
    return node.request_json(f"/v1/records/{reply['id']}")


def read_input_texts(node, reply):
    items = node.request_json(f"/v1/responses/{reply['id']}/input_items?order=asc")["data"]
    return [item["content"][0]["text"] for item in items]


def test_default_sampling_is_the_models_or_else_greedy(node, cluster):
    expected = {"temperature": 0.5, "top_k": 1, "min_p": 0.25, "repetition_penalty": 1.125}
    assert read_record(node, complete_chat(node))["sampling"].items() >= expected.items()
    overrides = {"temperature": 0.25, "top_k": 5, "min_p": 0.5, "repetition_penalty": 1.25}
    record = read_record(node, complete_chat(node, **overrides))
    assert record["sampling"].items() >= overrides.items()
    record = read_record(cluster.nodes[0], complete_chat(cluster.nodes[0], max_tokens=1))
    assert record["sampling"]["temperature"] == 0


@pytest.mark.parametrize(
    ("fields", "expected_thinking"),
    [
        ({}, None),
        ({"reasoning_effort": "none"}, None),
        ({"reasoning_effort": "high"}, "Hm"),
        ({"chat_template_kwargs": {"enable_thinking": True}}, "Hm"),
        ({"chat_template_kwargs": {"thinking": True}}, "Hm"),
        ({"chat_template_kwargs": {"thinking": False}, "reasoning_effort": "high"}, None),
    ],
)
def test_chat_returns_thinking_apart_and_only_on_request(
    fields, expected_thinking, scripted_cluster
):
    node, other_node, _ = scripted_cluster.nodes
    reply = complete_chat(node, logprobs=True, **fields)
    [choice] = reply["choices"]
    assert choice["message"]["content"] == "Yes."
    assert choice["message"].get("reasoning_content") == expected_thinking
    assert [entry["token"] for entry in choice["logprobs"]["content"]] == ["Y", "e", "s."]
    events = read_events(other_node.open_url(f"/v1/streams/{reply['id']}"))
    deltas = [event["choices"][0]["delta"] for event in events]
    assert "".join(delta["content"] for delta in deltas) == "Yes."
    thinking = "".join(delta.get("reasoning_content", "") for delta in deltas)
    assert thinking == (expected_thinking or "")
    scripted_cluster.verify_response(reply["id"])


def test_response_has_a_reasoning_item_and_resumes_at_every_event(scripted_cluster):
    node, other_node, _ = scripted_cluster.nodes
    client = create_openai_client(node)
    with client.responses.stream(model="m", input="Hi", reasoning={"effort": "low"}) as stream:
        response = stream.get_final_response()
    assert (response.output[0].content[0].text, response.output_text) == ("Hm", "Yes.")
    assert response.usage.output_tokens_details.reasoning_tokens == 6

    path = f"/v1/responses/{response.id}?stream=true"
    events = list(read_events(node.open_url(path)))
    assert [event["sequence_number"] for event in events] == list(range(4 + 10 + 5 + 4))
    for number, event in enumerate(events):
        expected = events[number + 1 :]
        assert list(read_events(other_node.open_url(f"{path}&starting_after={number}"))) == expected
        if "seqsplit" in event:
            headers = {"Last-Event-ID": f"{response.id}:{event['seqsplit']['index']}"}
            assert list(read_events(other_node.open_url(path, headers=headers))) == expected

    question = {"role": "user", "content": "Why"}
    for body in [
        {"input": [question], "previous_response_id": response.id},
        {"input": [{"role": "user", "content": "Hi"}, *events[-1]["response"]["output"], question]},
    ]:
        assert read_input_texts(node, node.request_json("/v1/responses", body)) == [
            "Hi",
            "Yes.",
            "Why",
        ]


def test_thinking_without_a_switch_gets_a_warning(cluster):
    body = {"input": "Hi", "reasoning": {"effort": "low"}, "max_output_tokens": 1}
    with cluster.nodes[0].open_url("/v1/responses", body) as response:
        assert "no thinking switch" in response.headers["Seqsplit-Warning"]


def test_loop_ends_the_answer_unless_min_tokens_overrides_it(scripted_cluster, node):
    reply = complete_chat(node, **LOOP_FIELDS)
    assert reply["choices"][0]["message"]["content"] == ("abc" * 43)[:128]
    assert reply["choices"][0]["finish_reason"] == "length"
    assert reply["seqsplit"]["finish_reason"] == "repetition"
    scripted_cluster.verify_response(reply["id"])
    other_node = scripted_cluster.nodes[1]
    [event] = read_events(other_node.open_url(f"/v1/streams/{reply['id']}?starting_after=126"))
    assert event["seqsplit"]["finish_reason"] == "repetition"
    response = create_openai_client(other_node).responses.retrieve(reply["id"])
    assert (response.status, response.seqsplit["finish_reason"]) == ("incomplete", "repetition")

    reply = complete_chat(node, min_tokens=300, **LOOP_FIELDS)
    assert reply["choices"][0]["message"]["content"] == "abc" * 100
    assert "finish_reason" not in reply["seqsplit"]


# The next token of a script has the logit 16, and "!" has 8.
@pytest.mark.parametrize(
    ("penalties", "expected"),
    [
        ({"repetition_penalty": 1, "frequency_penalty": 1.5}, "abc" * 6 + "!"),
        ({"repetition_penalty": 1.8, "presence_penalty": 2}, "abc!"),
        ({"repetition_penalty": 3}, "ab!"),
    ],
)
def test_penalties_break_a_loop(penalties, expected, scripted_cluster, node):
    reply = complete_chat(node, **penalties, **LOOP_FIELDS)
    assert reply["choices"][0]["message"]["content"] == expected
    scripted_cluster.verify_response(reply["id"])


@pytest.mark.parametrize(
    ("stop", "expected"), [("es", ["Y"]), (".", ["Y", "e", "s"]), ("es.x", ["Y", "e", "s."])]
)
def test_logprobs_lack_every_part_of_a_stop_string(stop, expected, node):
    reply = complete_chat(node, stop=stop, logprobs=True)
    for chunks in [[reply], read_events(node.open_url(f"/v1/streams/{reply['id']}"))]:
        entries = [
            entry for chunk in chunks for entry in chunk["choices"][0]["logprobs"]["content"]
        ]
        assert [entry["token"] for entry in entries] == expected


def test_names_reach_the_model_and_no_printed_text_reaches_the_metadata(node):
    file = {"filename": "secret\nlease.txt", "file_data": base64.b64encode(b"Rent").decode()}
    messages = [
        {"role": "user", "content": "\u00a0secret contract"},
        {"role": "assistant", "content": "<think>omitted thought</think> secret answer"},
        {"role": "user", "name": "Ann", "content": [{"type": "file", "file": file}]},
    ]
    reply = complete_chat(node, messages)
    file_text = "Ann: Document: secret lease.txt\n\nRent"
    expected = [messages[0]["content"], messages[1]["content"], file_text + "\n"]
    assert read_input_texts(node, reply) == expected
    record = read_record(node, reply)
    assert file_text in build_tokenizer().decode(record["prompt_tokens"])
    assert "secret" not in record["api_metadata"]
    # A follow-up needs the text that the template omits. Only the record's header has it.
    assert record["api_metadata"].count("omitted thought") == 1
    listing = json.dumps(node.request_json("/v1/records"))
    assert reply["id"] in listing
    assert "omitted thought" not in listing and "secret" not in listing


def test_verify_rejects_each_change_of_a_record(scripted_cluster, node, tmp_path):
    record = read_record(node, complete_chat(node, reasoning_effort="low", logprobs=True))
    changed_tokens = copy.deepcopy(record["tokens"])
    changed_tokens[2]["logprob"] = -3
    cases = [
        ({}, "OK"),
        ({"tokens": record["tokens"][:7], "text": "Y", "state": "cancelled"}, "OK"),
        ({"text": "No."}, '"text" is not'),
        ({"reasoning_text": "Ha"}, '"reasoning_text" is not'),
        ({"tokens": record["tokens"][:7], "text": "Y"}, "completed with 7 tokens"),
        ({"tokens": [], "text": "", "reasoning_text": ""}, "completed with 0 tokens"),
        ({"tokens": changed_tokens}, "logprob -3"),
    ]
    paths = [tmp_path / f"{index}.json" for index in range(len(cases))]
    for path, (changes, _) in zip(paths, cases, strict=True):
        path.write_text(json.dumps(record | changes))
    result = run_seqsplit(
        "verify", "--model", scripted_cluster.model, "--threads", 1, *paths, check=False
    )
    assert result.returncode == 1
    for line, (_, expected) in zip(result.stdout.splitlines(), cases, strict=True):
        assert expected in line and line.startswith("OK") == (expected == "OK")


def test_verify_names_the_release_for_numerics_version_1(tmp_path):
    replies = json.loads(
        (Path(__file__).parents[1] / "data/release-0.1.0/replies.json").read_text()
    )
    record = next(reply for reply in replies["replies"].values() if "plan" in reply)
    (tmp_path / "record.json").write_text(json.dumps(record))
    result = run_seqsplit("verify", "--model", "random:tiny", tmp_path / "record.json", check=False)
    assert result.returncode == 1
    assert "seqsplit 0.1.0, verifies it" in result.stdout


def test_conversation_and_retry_keep_their_date_when_the_clusters_date_changes(scripted_cluster):
    first_node, second_node, third_node = scripted_cluster.nodes

    def read_date(reply):
        return build_tokenizer().decode(read_record(first_node, reply)["prompt_tokens"][:10])

    # These zones are 26 hours apart, so their dates always differ.
    scripted_cluster.run_command("settings", "time_zone=Etc/GMT+12")
    messages = [{"role": "user", "content": "Clause. " * 200}]
    headers = {"Idempotency-Key": "midnight"}
    reply = complete_chat(first_node, messages, headers)
    scripted_cluster.run_command("settings", "time_zone=Etc/GMT-14")
    assert read_date(complete_chat(second_node)) > read_date(reply)

    assert complete_chat(third_node, messages, headers)["id"] == reply["id"]
    other_body = {"messages": [{"role": "user", "content": "Clause, " * 200}]}
    third_node.request_json(CHAT_PATH, other_body, 422, headers=headers)

    messages += [reply["choices"][0]["message"], {"role": "user", "content": "Why"}]
    follow_ups = [complete_chat(node, messages) for node in scripted_cluster.nodes]
    body = {"input": "Why", "previous_response_id": reply["id"]}
    for follow_up in [*follow_ups, second_node.request_json("/v1/responses", body)]:
        assert read_date(follow_up) == read_date(reply)
        assert read_record(first_node, follow_up)["cached_token_count"] > 1000


def test_schema_applies_after_the_thinking(scripted_cluster, node):
    response_format = {"type": "json_schema", "json_schema": {"schema": {"enum": ["No", "Yes."]}}}
    reply = complete_chat(node, reasoning_effort="high", response_format=response_format)
    message = reply["choices"][0]["message"]
    assert message["reasoning_content"] == "Hm"
    assert json.loads(message["content"]) in ("No", "Yes.")
    scripted_cluster.verify_response(reply["id"])
