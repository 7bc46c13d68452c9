"""The official `openai` client and LangChain, unchanged, against a real cluster."""

import base64

import openai
import pytest
from api_support import build_pdf, create_openai_client, read_events, read_prompt
from langchain_openai import ChatOpenAI
from local_cluster import wait_until

MODEL = "random:tiny"
MESSAGES = [
    {"role": "system", "content": "Answer briefly."},
    {"role": "user", "content": "Hi"},
    {"role": "assistant", "content": "Hello."},
    {"role": "user", "content": "Who pays?"},
]


@pytest.fixture
def client(cluster):
    return create_openai_client(cluster.nodes[0])


@pytest.fixture
def other_client(cluster):
    return create_openai_client(cluster.nodes[1])


def create_completion(client, token_count=40, **options):
    defaults = {"model": MODEL, "messages": MESSAGES, "seed": 7}
    limits = {"max_completion_tokens": token_count, "extra_body": {"min_tokens": token_count}}
    return client.chat.completions.create(**{**defaults, **limits, **options})


def build_response_options(token_count=20, **options):
    extra_body = {"min_tokens": token_count, "seed": 7}
    defaults = {"model": MODEL, "input": "Hi", "max_output_tokens": token_count}
    return {**defaults, "extra_body": extra_body, **options}


def get_text(completion):
    return completion.choices[0].message.content


def join_deltas(chunks):
    return "".join(chunk.choices[0].delta.content for chunk in chunks if chunk.choices)


def test_streamed_answer_equals_unstreamed_answer(client, other_client):
    completion = create_completion(client)
    chunks = list(create_completion(other_client, stream=True))
    assert join_deltas(chunks) == get_text(completion) != ""
    assert [chunk.seqsplit["logits_hash"] for chunk in chunks] == [
        token["logits_hash"] for token in completion.seqsplit["tokens"]
    ]


def test_seed_selects_the_answer(client):
    texts = [
        get_text(create_completion(client, seed=seed, temperature=1))
        for seed in (1, 1, 2, None, None)
    ]
    assert texts[0] == texts[1]
    assert len(set(texts)) == 4


def test_five_tokens_then_a_usage_chunk(client):
    options = {"stream": True, "stream_options": {"include_usage": True}}
    *token_chunks, usage_chunk = create_completion(client, 5, **options)
    assert [chunk.choices[0].finish_reason for chunk in token_chunks] == [None] * 4 + ["length"]
    assert usage_chunk.choices == []
    assert usage_chunk.usage.completion_tokens == 5


def test_stop_string_that_spans_tokens_is_not_sent(client):
    options = {"max_completion_tokens": 200, "extra_body": {}}
    text = get_text(create_completion(client, **options))
    stop = next(text[i : i + 3] for i in range(2, len(text) - 3) if text[i : i + 3].isascii())
    completion = create_completion(client, stop=stop, **options)
    assert completion.choices[0].finish_reason == "stop"
    assert get_text(completion) == text[: text.index(stop)]
    chunks = create_completion(client, stop=[stop], stream=True, **options)
    assert join_deltas(chunks) == get_text(completion)


def test_logprobs_describe_each_token(client):
    completion = create_completion(client, 6, temperature=0, logprobs=True, top_logprobs=3)
    entries = completion.choices[0].logprobs.content
    assert len(entries) == 6
    assert bytes(byte for entry in entries for byte in entry.bytes).decode(errors="replace") == (
        get_text(completion)
    )
    for entry in entries:
        values = [top.logprob for top in entry.top_logprobs]
        assert len(values) == 3
        assert values == sorted(values, reverse=True)
        assert entry.logprob == values[0] <= 0


def test_text_parts_equal_a_string(client):
    def generate_tokens(content):
        messages = [{"role": "user", "content": content}]
        return create_completion(client, messages=messages).seqsplit["tokens"]

    assert generate_tokens([{"type": "text", "text": "Hi"}]) == generate_tokens("Hi")


def test_stream_helper_accumulates_the_answer(client):
    options = {"model": MODEL, "messages": MESSAGES, "seed": 7, "max_tokens": 9}
    with client.chat.completions.stream(**options) as stream:
        stream.until_done()
        text = get_text(stream.current_completion_snapshot)
    assert text == get_text(client.chat.completions.create(**options))


def test_errors_become_the_clients_exceptions(client, cluster):
    with pytest.raises(openai.BadRequestError, match="logit_bias") as refusal:
        create_completion(client, logit_bias={"1": 5})
    assert (refusal.value.code, refusal.value.param) == (
        "unsupported_parameter",
        "logit_bias",
    )
    with pytest.raises(openai.AuthenticationError):
        create_openai_client(cluster.nodes[0], "sk-wrong").models.list()
    with pytest.raises(openai.NotFoundError):
        client.responses.retrieve("resp_" + "0" * 32)


def test_models_lists_the_clusters_model(client):
    assert [model.id for model in client.models.list()] == [MODEL]
    assert client.models.retrieve("some/name").id == MODEL


def test_response_stream_equals_the_stored_response(client, other_client):
    options = build_response_options(metadata={"matter": "17"}, temperature=0.7, top_logprobs=2)
    with client.responses.stream(**options) as stream:
        events = list(stream)
    text = "".join(event.delta for event in events if event.type == "response.output_text.delta")
    stored = other_client.responses.retrieve(events[0].response.id)
    assert stored.output_text == text != ""
    assert (stored.status, stored.incomplete_details.reason) == ("incomplete", "max_output_tokens")
    assert (stored.metadata, stored.temperature) == ({"matter": "17"}, 0.7)
    assert len(stored.output[0].content[0].logprobs) == stored.usage.output_tokens == 20


def test_response_resumes_after_any_sequence_number(client, other_client):
    events = list(client.responses.create(**build_response_options(3, stream=True)))
    assert [event.sequence_number for event in events] == list(range(11))
    for number in (0, 3, 5, 9, 10):
        rest = other_client.responses.retrieve(
            events[0].response.id, stream=True, starting_after=number
        )
        assert [(event.type, getattr(event, "delta", None)) for event in rest] == [
            (event.type, getattr(event, "delta", None)) for event in events[number + 1 :]
        ]


def test_background_response_finishes_without_a_connection(client, other_client):
    response = client.responses.create(**build_response_options(300, background=True))
    assert (response.status, response.background) == ("in_progress", True)
    wait_until(lambda: other_client.responses.retrieve(response.id).status != "in_progress")
    expected = client.responses.create(**build_response_options(300))
    assert other_client.responses.retrieve(response.id).output_text == expected.output_text


def test_cancel_keeps_delivered_tokens_and_delete_removes_them(client, other_client):
    events = client.responses.create(**build_response_options(30000, background=True, stream=True))
    text = ""
    for event in events:
        if event.sequence_number == 0:
            response_id = event.response.id
        if event.sequence_number == 30:
            assert other_client.responses.cancel(response_id).status == "cancelled"
        text += getattr(event, "delta", "")
    assert event.response.status == "cancelled"
    assert other_client.responses.retrieve(response_id).output_text.startswith(text)
    other_client.responses.delete(response_id)
    with pytest.raises(openai.NotFoundError):
        client.responses.retrieve(response_id)


def test_previous_response_supplies_the_messages_but_not_the_instructions(client, cluster):
    first = client.responses.create(**build_response_options(input="One", instructions="Old rule"))
    second = client.responses.create(
        **build_response_options(
            input="Two", previous_response_id=first.id, instructions="New rule"
        )
    )
    items = client.responses.input_items.list(second.id, order="asc", limit=2)
    assert [(item.role, item.content[0].text) for item in items] == [
        ("user", "One"),
        ("assistant", first.output_text),
        ("user", "Two"),
    ]
    prompt = read_prompt(cluster, second.id)
    assert "New rule" in prompt
    assert "Old rule" not in prompt
    replay = [{"role": "user", "content": "One"}, *first.output, {"role": "user", "content": "Two"}]
    third = client.responses.create(**build_response_options(input=replay, instructions="New rule"))
    assert read_prompt(cluster, third.id) == prompt


def test_unstored_response_is_deleted(client, cluster):
    response = client.responses.create(**build_response_options(store=False))
    wait_until(lambda: cluster.nodes[1].open_url(f"/v1/records/{response.id}").status == 404)


@pytest.mark.parametrize("uses_responses_api", [False, True])
def test_langchain_invokes_and_streams(cluster, uses_responses_api):
    model = ChatOpenAI(
        model=MODEL,
        base_url=cluster.nodes[2].url + "/v1",
        api_key=cluster.api_key,
        temperature=0,
        max_tokens=12,
        use_responses_api=uses_responses_api,
    )
    messages = [("system", "Answer briefly."), ("human", "Hi")]
    reply = model.invoke(messages)
    assert reply.usage_metadata["output_tokens"] == 12
    assert "".join(chunk.text for chunk in model.stream(messages)) == reply.text
    follow_up = model.invoke([*messages, reply, ("human", "Why?")])
    assert follow_up.usage_metadata["input_tokens"] > reply.usage_metadata["input_tokens"]


def test_stored_chat_completion_is_read_and_deleted(client, other_client):
    completion = create_completion(client, 5)
    assert other_client.chat.completions.retrieve(completion.id).choices == completion.choices
    assert other_client.chat.completions.delete(completion.id).deleted
    with pytest.raises(openai.NotFoundError):
        client.chat.completions.retrieve(completion.id)


def test_file_part_becomes_the_text_of_its_file(cluster, client):
    file_data = base64.b64encode(build_pdf(["Rent is 5.", ""])).decode()
    file = {"filename": "lease.pdf", "file_data": "data:application/pdf;base64," + file_data}
    content = [{"type": "file", "file": file}, {"type": "text", "text": "Rent?"}]
    completion = create_completion(client, 1, messages=[{"role": "user", "content": content}])
    assert "Rent is 5.\n\nRent?" in read_prompt(cluster, completion.id)

    content = [{"type": "input_file", "file_data": file_data}]
    options = build_response_options(1, input=[{"role": "user", "content": content}])
    reply = client.responses.with_raw_response.create(**options)
    assert "Rent is 5." in read_prompt(cluster, reply.parse().id)
    assert "pages have no text: 2" in reply.headers["Seqsplit-Warning"]


@pytest.mark.parametrize(
    ("files", "cause"),
    [
        ([{"file_url": "lease.pdf"}], "base64"),
        (["lease.pdf"], "an object"),
        ([{"file_data": "not base64!"}], "base64"),
        ([{"file_data": "UmVu-dA=="}], "base64"),
        ([{"file_data": ""}], "no text"),
        ([{"file_data": base64.b64encode(b"\0\1").decode()}], "zero bytes"),
        ([{"file_data": "UmVudA=="}] * 9, "limit is 8"),
    ],
)
def test_refusal_of_a_file_part_names_the_cause(client, files, cause):
    content = [{"type": "file", "file": file} for file in files]
    with pytest.raises(openai.APIStatusError, match=cause):
        create_completion(client, messages=[{"role": "user", "content": content}])


def test_each_choice_is_the_response_of_the_next_seed(client):
    options = {"temperature": 1, "n": 3, "extra_headers": {"Idempotency-Key": "choices"}}
    reply = create_completion(client, 10, **options)
    texts = [choice.message.content for choice in reply.choices]
    singles = [create_completion(client, 10, temperature=1, seed=seed) for seed in (7, 8, 9)]
    assert texts == list(map(get_text, singles))
    assert reply.usage.total_tokens == singles[0].usage.prompt_tokens + 30
    assert get_text(client.chat.completions.retrieve(reply.choices[2].seqsplit["id"])) == texts[2]

    chunks = list(create_completion(client, 10, stream=True, **options))
    assert {chunk.id for chunk in chunks} == {reply.id}
    for choice in reply.choices:
        own_chunks = [chunk for chunk in chunks if chunk.choices[0].index == choice.index]
        assert join_deltas(own_chunks) == choice.message.content
        assert own_chunks[0].seqsplit["id"] == choice.seqsplit["id"]


def test_final_assistant_message_is_continued(cluster, client):
    reply = create_completion(client, messages=MESSAGES[:3])
    assert read_prompt(cluster, reply.id).endswith("assistant\nHello.")
    reply = create_completion(
        client, messages=MESSAGES[:3], extra_body={"continue_final_message": False}
    )
    assert read_prompt(cluster, reply.id).endswith("Hello.\nassistant\n")
    with pytest.raises(openai.BadRequestError, match="continue_final_message"):
        create_completion(client, extra_body={"continue_final_message": True})


def test_text_completion_continues_each_prompt_without_a_template(cluster, client):
    options = {"model": MODEL, "seed": 1, "temperature": 1, "extra_body": {"min_tokens": 16}}
    reply = client.completions.create(prompt=["a<|im_end|>", "b"], logprobs=2, **options)
    assert read_prompt(cluster, reply.id) == "a<|im_end|>"
    assert (reply.usage.prompt_tokens, reply.usage.completion_tokens) == (12, 32)
    assert len(reply.choices[1].logprobs.token_logprobs) == 16
    body = {"prompt": [ord("b")], "seed": 1, "temperature": 1, "min_tokens": 16, "stream": True}
    with cluster.nodes[1].open_url("/v1/completions", body) as response:
        texts = [chunk["choices"][0]["text"] for chunk in read_events(response)]
    assert "".join(texts) == reply.choices[1].text
    cluster.verify_response(reply.id)
    with pytest.raises(openai.BadRequestError, match="prompt"):
        client.completions.create(prompt=[10**6], **options)
