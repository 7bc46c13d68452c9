"""The citation check looks only in the document that the answer names."""

from api_support import CHAT_PATH

FILLER = "The parties agree to these terms. " * 70


def find_citation_match(start_cluster, texts, answer):
    """Returns the match of the only citation of `answer`. Each of `texts` is a user message."""
    node = start_cluster(node_count=2, model="random:tiny,positions=16384").nodes[0]
    schema = {"name": "answer", "schema": {"const": f" {answer} "}}
    body = {
        "messages": [{"role": "user", "content": text} for text in [*texts, "What do we pay?"]],
        "response_format": {"type": "json_schema", "json_schema": schema},
    }
    record_id = node.request_json(CHAT_PATH, body)["id"]
    [citation] = node.request_json(f"/v1/records/{record_id}/sources")["citations"]
    return citation["match"]


def test_amount_that_the_answer_ascribes_to_the_lease_is_not_found_in_its_amendment(start_cluster):
    texts = [f"Document: lease.txt\n\n{FILLER}", f"Document: amendment.txt\n\nPets: $75. {FILLER}"]
    assert find_citation_match(start_cluster, texts, "The lease sets a fee of $75 for pets") is None


def test_changed_amount_that_is_called_unchanged_has_no_match(start_cluster):
    texts = [
        f"Document: lease.txt\n\nThe rent is $4,000. {FILLER}",
        f"Document: amendment.txt\n\nThe rent is $4,500. {FILLER}",
    ]
    answer = "The amendment keeps the rent at $4,000"
    assert find_citation_match(start_cluster, texts, answer) is None
