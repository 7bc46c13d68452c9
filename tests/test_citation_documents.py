"""The citation check looks only in the document that the answer names."""

from api_support import CHAT_PATH


def test_amount_that_the_answer_ascribes_to_the_lease_is_not_found_in_its_amendment(start_cluster):
    node = start_cluster(node_count=2, model="random:tiny,positions=16384").nodes[0]
    filler = "The parties agree to these terms. " * 70
    texts = [f"Document: lease.txt\n\n{filler}", f"Document: amendment.txt\n\nPets: $75. {filler}"]
    schema = {"name": "answer", "schema": {"const": " The lease sets a fee of $75 for pets "}}
    body = {
        "messages": [{"role": "user", "content": text} for text in [*texts, "What is the fee?"]],
        "response_format": {"type": "json_schema", "json_schema": schema},
    }
    record_id = node.request_json(CHAT_PATH, body)["id"]
    [citation] = node.request_json(f"/v1/records/{record_id}/sources")["citations"]
    assert citation["match"] is None
