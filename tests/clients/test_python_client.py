"""Tests of the Python client against scripted mock nodes on loopback."""

import json
import socket
import ssl
import subprocess

import pytest
from mock_node import COMMENT, DONE, TEXTS, format_error, format_tokens, run_mock_nodes
from seqsplit_client import ApiError, BusyError, Client, ProtocolError, UnavailableError
from seqsplit_client.failover import NodePool

MESSAGES = [{"role": "user", "content": "Which law governs?"}]


@pytest.fixture
def start_node():
    with run_mock_nodes() as start_server:
        yield start_server


def test_stream_returns_tokens_and_usage(start_node):
    node = start_node([200, format_tokens(0, 2), COMMENT, format_tokens(2, 4), DONE])
    stream = Client(node.url + "/v1/", "key").stream_chat(MESSAGES, max_tokens=9)
    tokens = list(stream)
    assert [token.text for token in tokens] == TEXTS
    assert [token.token_id for token in tokens] == [100, 101, 102, 103]
    assert stream.start_time_s <= tokens[0].arrival_time_s <= tokens[3].arrival_time_s
    assert (stream.response_id, stream.finish_reason) == ("resp_1", "stop")
    assert stream.usage == {"completion_tokens": 4}
    method, path, headers, body = node.requests[0]
    assert (method, path) == ("POST", "/v1/chat/completions")
    assert headers["Authorization"] == "Bearer key"
    assert json.loads(body)["max_tokens"] == 9


def test_lost_syn_is_no_failure_of_the_node(start_node, monkeypatch):
    create_connection = socket.create_connection

    def time_out_once(address, timeout, *arguments):
        monkeypatch.setattr(socket, "create_connection", create_connection)
        assert timeout < 0.5
        raise TimeoutError

    node = start_node([200, format_tokens(0, 4), DONE])
    monkeypatch.setattr(socket, "create_connection", time_out_once)
    stream = Client(node.url, "key", failover_timeout_s=0).stream_chat(MESSAGES)
    assert stream.read_text() == "".join(TEXTS)
    assert not stream.failovers


@pytest.mark.parametrize(
    "failure",
    [
        [],
        ["freeze"],
        [format_tokens(2, 3)[:-1]],
        [b"data: " + format_error("unavailable") + b"\n\n"],
    ],
    ids=["closed", "silent", "unterminated_event", "error_event"],
)
def test_broken_stream_resumes_by_id(start_node, failure):
    first = start_node([200, format_tokens(0, 2), *failure])
    second = start_node([200, format_tokens(2, 4), DONE])
    stream = Client([first.url, second.url], "key").stream_chat(MESSAGES)
    assert [token.index for token in stream] == [0, 1, 2, 3]
    assert second.requests[0][:2] == ("GET", "/v1/streams/resp_1?starting_after=1")
    assert [failover.node_url for failover in stream.failovers] == [first.url]


@pytest.mark.parametrize("failure", [[], ["freeze"], [503, format_error("unavailable")], [502]])
def test_failure_before_first_token_repeats_the_idempotency_key(start_node, failure):
    first = start_node(failure)
    second = start_node([200, format_tokens(0, 4), DONE], [200, b"{}"])
    client = Client([first.url, second.url], "key")
    assert client.stream_chat(MESSAGES).read_text() == "".join(TEXTS)
    assert first.requests[0][2]["Idempotency-Key"] == second.requests[0][2]["Idempotency-Key"]
    client.get_record("resp_1")
    assert len(first.requests) == 1


def test_failover_skips_a_second_frozen_node(start_node):
    first, second = start_node([200, format_tokens(0, 2)]), start_node()
    third = start_node([200, format_tokens(2, 4), DONE])
    second.is_frozen = True
    stream = Client([first.url, second.url, third.url], "key").stream_chat(MESSAGES)
    assert [token.index for token in stream] == [0, 1, 2, 3]
    assert second.requests == []


@pytest.mark.parametrize("health_status", [200, 503])
def test_stream_leaves_a_draining_node_only_for_a_ready_one(start_node, health_status):
    first = start_node([200, format_tokens(0, 2), b": draining\n", format_tokens(2, 4), DONE])
    second = start_node([200, format_tokens(2, 4), DONE])
    second.health_status = health_status
    stream = Client([first.url, second.url], "key").stream_chat(MESSAGES)
    last_url = second.url if health_status == 200 else first.url
    assert [token.node_url for token in stream] == [first.url] * 2 + [last_url] * 2


def test_retries_are_paced_while_every_node_fails(start_node):
    nodes = [start_node(*[[]] * 4) for _ in range(3)]
    stream = Client([node.url for node in nodes], "key", failover_timeout_s=1).stream_chat(MESSAGES)
    with pytest.raises(UnavailableError):
        list(stream)
    assert len(stream.failovers) <= 6


def test_long_prefill_one_late_probe_and_a_pause_with_comments_are_not_failures(start_node):
    pause = [0.2, COMMENT] * 7
    node = start_node([2.0, 200, format_tokens(0, 1), *pause, format_tokens(1, 4), DONE])
    node.first_probe_delay_s = 1.5
    stream = Client(node.url, "key").stream_chat(MESSAGES)
    assert len(list(stream)) == 4
    assert stream.failovers == []


def test_busy_refusal_is_retried_after_the_stated_time(start_node):
    node = start_node([503, format_error("busy")], [200, format_tokens(0, 4), DONE])
    stream = Client(node.url, "key").stream_chat(MESSAGES)
    assert next(stream).arrival_time_s - stream.start_time_s >= 1
    stream.close()


def test_busy_refusal_is_raised_when_busy_timeout_is_zero(start_node):
    node = start_node([503, format_error("busy")])
    with pytest.raises(BusyError) as raised:
        list(Client(node.url, "key", busy_timeout_s=0).stream_chat(MESSAGES))
    assert raised.value.retry_after_s == 1


def test_other_refusals_are_not_retried(start_node):
    first, second = start_node([401, format_error("invalid_api_key")]), start_node()
    with pytest.raises(ApiError) as raised:
        list(Client([first.url, second.url], "key").stream_chat(MESSAGES))
    assert (raised.value.status, raised.value.code) == (401, "invalid_api_key")
    assert second.requests == []


@pytest.mark.parametrize("event", [format_tokens(0, 1), format_tokens(2, 3), b"data: {\n\n"])
def test_duplicate_gap_or_malformed_event_is_an_error(start_node, event):
    node = start_node([200, format_tokens(0, 1), event])
    stream = Client(node.url, "key", failover_timeout_s=0).stream_chat(MESSAGES)
    with pytest.raises(UnavailableError) as raised:
        list(stream)
    assert isinstance(raised.value.__cause__, ProtocolError)
    assert stream.last_index == 0


def test_failover_timeout_ends_the_call(start_node):
    nodes = [start_node([]), start_node([])]
    with pytest.raises(UnavailableError, match=nodes[1].url):
        Client([node.url for node in nodes], "key", failover_timeout_s=0).get_record("resp_1")


def test_record_calls_quote_the_id_and_use_the_nodes_in_turn(start_node):
    first, second = start_node([200, b'{"tokens":[]}']), start_node([200, b"{}"])
    client = Client([first.url, second.url], "key")
    assert client.get_record("a/b") == {"tokens": []}
    client.cancel_response("resp_1")
    assert first.requests[0][:2] == ("GET", "/v1/records/a%2Fb")
    assert second.requests[0][:2] == ("POST", "/v1/records/resp_1/cancel")


def create_tls_context(directory, name):
    """Returns a server's context, and the path of its self-signed certificate."""
    certificate, key = directory / f"{name}.crt", directory / f"{name}.key"
    options = "-x509 -newkey ed25519 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1"
    subprocess.run(
        ["openssl", "req", *options.split(), "-out", certificate, "-keyout", key],
        check=True,
        capture_output=True,
    )
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate, key)
    return context, certificate


def test_node_with_an_invalid_certificate_is_skipped(start_node, tmp_path):
    context, certificate = create_tls_context(tmp_path, "trusted")
    untrusted = start_node(tls_context=create_tls_context(tmp_path, "untrusted")[0])
    node = start_node([200, format_tokens(0, 4), DONE], tls_context=context)
    stream = Client([untrusted.url, node.url], "key", ca_file=str(certificate)).stream_chat(
        MESSAGES
    )
    assert stream.read_text() == "".join(TEXTS)
    assert [failover.node_url for failover in stream.failovers] == [untrusted.url]
    assert not untrusted.requests
    with pytest.raises(ssl.SSLCertVerificationError):
        list(Client([untrusted.url, node.url], "key").stream_chat(MESSAGES))


def test_https_needs_the_certificate_authority(start_node, tmp_path):
    context, certificate = create_tls_context(tmp_path, "trusted")
    frozen = start_node(["freeze"], tls_context=context)
    node = start_node([200, format_tokens(0, 4), DONE], tls_context=context)
    with pytest.raises(ssl.SSLCertVerificationError):
        list(Client(node.url, "key").stream_chat(MESSAGES))
    client = Client([frozen.url, node.url], "key", ca_file=str(certificate))
    assert client.stream_chat(MESSAGES).read_text() == "".join(TEXTS)


@pytest.mark.parametrize("urls", [[], ["pc1:8080"]])
def test_invalid_urls_are_rejected(urls):
    with pytest.raises(ValueError, match="URL"):
        Client(urls, "key")


def test_clients_of_one_node_fail_over_to_different_nodes():
    urls = [f"http://127.0.0.1:{port}" for port in range(1, 5)]
    assert {NodePool(urls).list_urls()[1] for _ in range(200)} == set(urls[1:])


def test_calls_of_one_node_fail_over_to_different_nodes():
    urls = [f"http://127.0.0.1:{port}" for port in range(1, 5)]
    pool = NodePool(urls)
    orders = [pool.list_urls() for _ in range(800)]
    assert {order[1] for order in orders if order[0] == urls[0]} == set(urls[1:])


def test_stream_returns_reasoning_and_tool_calls(start_node):
    call = {"index": 0, "id": "call_1", "function": {"name": "find", "arguments": '{"a"'}}
    rest = {"index": 0, "function": {"arguments": ": 1}"}}
    events = b""
    for index, delta in enumerate(
        [{"reasoning_content": "Hm"}, {"tool_calls": [call]}, {"tool_calls": [rest]}]
    ):
        chunk = json.loads(format_tokens(index, index + 1).partition(b"data: ")[2])
        chunk["choices"][0]["delta"] = delta
        events += f"data: {json.dumps(chunk)}\n\n".encode()
    stream = Client(start_node([200, events, DONE]).url, "key").stream_chat(MESSAGES)
    assert [token.reasoning_text for token in stream] == ["Hm", "", ""]
    assert stream.tool_calls == [call | {"function": {"name": "find", "arguments": '{"a": 1}'}}]
