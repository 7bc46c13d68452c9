"""A stop string that never matches must not change the thinking or the answer."""

import pytest
from api_support import CHAT_PATH
from local_cluster import LocalCluster
from tiny_checkpoints import build_tokenizer

TEMPLATE = "{% for m in messages %}{{ m.content }}{% endfor %}<|channel>thought"


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    """A model whose thinking ends with a control token, as that of Gemma 4 does."""
    directory = tmp_path_factory.mktemp("thinking")
    tokenizer = build_tokenizer()
    tokenizer.add_special_tokens({"eos_token": "</s>"})
    tokenizer.add_tokens(["<|channel>", "<channel|>"], special_tokens=True)
    tokenizer.chat_template = TEMPLATE
    tokenizer.save_pretrained(directory / "tokenizer")
    model = f"random:tiny,tokenizer={directory / 'tokenizer'}"
    with LocalCluster(directory / "cluster", node_count=2, model=model) as cluster:
        yield cluster.nodes[0]


def complete_chat(node, seed, **fields):
    """Returns the thinking and the answer."""
    body = {"messages": [{"role": "user", "content": "Hi"}], "seed": seed, "temperature": 1}
    body |= {"min_tokens": 100, "max_tokens": 100, "accuracy_floor": 1}
    message = node.request_json(CHAT_PATH, body | fields)["choices"][0]["message"]
    return message.get("reasoning_content", ""), message["content"]


def find_answer(node):
    """Returns a seed whose thinking ends with a letter or digit, that thinking and the answer."""
    for seed in range(500):
        thinking, answer = complete_chat(node, seed)
        if answer and thinking[-1:].isascii() and thinking[-1:].isalnum():
            return seed, thinking, answer
    pytest.fail("no seed below 500 ends the thinking with a letter or digit")


def test_stop_string_that_starts_as_the_thinking_ends_changes_nothing(node):
    seed, thinking, answer = find_answer(node)
    result = complete_chat(node, seed, stop=[thinking[-1] + " never matches"])
    assert result == (thinking, answer)


def test_unrelated_stop_string_changes_nothing(node):
    seed, thinking, answer = find_answer(node)
    assert complete_chat(node, seed, stop=["§ never matches"]) == (thinking, answer)
