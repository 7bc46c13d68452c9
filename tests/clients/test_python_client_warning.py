"""The Python client returns a node's Seqsplit-Warning header."""

from seqsplit_client import Client


def test_stream_has_the_warning_of_its_request(cluster):
    client = Client(cluster.nodes[0].url, cluster.api_key)
    messages = [{"role": "user", "content": "Hello"}]
    with client.stream_chat(messages, max_tokens=2, reasoning_effort="high") as stream:
        next(stream)
        assert "no thinking switch" in stream.warning
    with client.stream_chat(messages, max_tokens=2) as stream:
        stream.read_text()
        assert stream.warning is None
