"""The Python client returns every choice of a request, also across the loss of its node."""

import pytest
from api_support import SLOW_MODEL
from seqsplit_client import ApiError, Client

MESSAGES = [{"role": "user", "content": "Which law governs?"}]
TOKEN_COUNT = 150
CHOICE_COUNT = 3


def test_choices_are_complete_and_unique_after_a_failover(start_cluster):
    cluster = start_cluster(model=SLOW_MODEL)
    client = Client([node.url for node in cluster.nodes], cluster.api_key)
    parameters = {"max_tokens": TOKEN_COUNT, "min_tokens": TOKEN_COUNT, "logprobs": True}
    stream = client.stream_chat(MESSAGES, n=CHOICE_COUNT, **parameters)
    tokens = []
    for token in stream:
        tokens.append(token)
        if len(tokens) == 2:
            next(node for node in cluster.nodes if node.url == token.node_url).stop()
    assert stream.failovers
    assert [(token.choice_index, token.index) for token in tokens] == [
        divmod(index, TOKEN_COUNT) for index in range(CHOICE_COUNT * TOKEN_COUNT)
    ]
    assert stream.usage["completion_tokens"] == len(tokens)
    assert len({choice.response_id for choice in stream.choices}) == CHOICE_COUNT
    for index, choice in enumerate(stream.choices):
        expected_ids = [token.token_id for token in client.resume_stream(choice.response_id)]
        assert [token.token_id for token in tokens if token.choice_index == index] == expected_ids
        assert choice.finish_reason == "length"


def test_choice_that_is_erased_before_a_failover_gives_not_found(start_cluster):
    cluster = start_cluster(model=SLOW_MODEL)
    client = Client([node.url for node in cluster.nodes], cluster.api_key, failover_timeout_s=15)
    stream = client.stream_chat(MESSAGES, n=2, max_tokens=2000, min_tokens=2000)
    token = next(stream)
    next(node for node in cluster.nodes if node.url == token.node_url).stop()
    client.delete_record(token.response_id)
    with pytest.raises(ApiError) as failure:
        stream.read_text()
    assert (failure.value.status, failure.value.code) == (404, "not_found")
