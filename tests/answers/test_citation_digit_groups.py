"""Citations of numbers whose separator has two possible meanings."""

import pytest
from api_support import CHAT_PATH
from local_cluster import LocalCluster


@pytest.fixture(scope="module")
def node(tmp_path_factory):
    directory = tmp_path_factory.mktemp("citations") / "cluster"
    with LocalCluster(directory, node_count=2, model="random:tiny,positions=16384") as cluster:
        yield cluster.nodes[0]


@pytest.mark.parametrize(
    ("answer", "passage", "expects_match"),
    [("$250", "$250 180 days after closing", True), ("€1,859", "€1.859 per litre", False)],
)
def test_separator_before_three_digits_is_read_by_its_context(node, answer, passage, expects_match):
    text = "The parties agree to the terms of this lease. " * 50
    text += f"\n\nThe fee is {passage}.\n\nQuestion: What is the fee?"
    schema = {"name": "answer", "strict": True, "schema": {"const": f" It is {answer} in all "}}
    request = {
        "messages": [{"role": "user", "content": text}],
        "response_format": {"type": "json_schema", "json_schema": schema},
        "max_tokens": 80,
    }
    record_id = node.request_json(CHAT_PATH, request)["id"]
    [citation] = node.request_json(f"/v1/records/{record_id}/sources")["citations"]
    assert bool(citation["match"]) == expects_match, citation
