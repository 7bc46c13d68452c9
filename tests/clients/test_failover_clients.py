"""One table of failures, run against `seqsplit ask`, the Python client and the page's client."""

import json
from pathlib import Path

import pytest
from local_cluster import run_seqsplit
from mock_node import COMMENT, DONE, TEXTS, format_error, format_tokens, run_mock_nodes
from seqsplit_client import ApiError, Client, UnavailableError

WEB_DIRECTORY = Path(__file__).parents[2] / "src/api/web"
REFUSED = "refused"
ANSWER = "".join(TEXTS)
PROXY_PAGE = b"<html>Error</html>"
# A range stands for those tokens, and "end" for the final events, in the client's format.
START, REST, WHOLE = [200, range(2)], [200, range(2, 4), "end"], [200, range(4), "end"]


def format_error_event(code):
    return b"data: " + format_error(code) + b"\n\n"


# The scripts of the first node, those of the second, and the expected result.
SCENARIOS = {
    "closed before the reply": ([[]], [WHOLE], ANSWER),
    "frozen before the reply": ([["freeze"]], [WHOLE], ANSWER),
    "slow but alive before the reply": ([[1.5, *WHOLE]], [], ANSWER),
    "closed in the stream": ([START], [REST], ANSWER),
    "closed inside an event": ([[*START, b'data: {"id"']], [REST], ANSWER),
    "frozen in the stream": ([[*START, "freeze"]], [REST], ANSWER),
    "paused with comments": ([[*START, *[0.2, COMMENT] * 7, *REST[1:]]], [], ANSWER),
    "draining": ([[*START, b": draining\n", *[0.2, COMMENT] * 25]], [REST], ANSWER),
    "gap": ([[*START, range(3, 4), "end"]], [REST], ANSWER),
    "duplicate": ([[*START, range(1, 4), "end"]], [REST], ANSWER),
    "malformed event": ([[*START, b"data: {]\n\n", *REST[1:]]], [REST], ANSWER),
    "unavailable": ([[503, format_error("unavailable")]], [WHOLE], ANSWER),
    "unavailable in the stream": ([[*START, format_error_event("unavailable")]], [REST], ANSWER),
    "too many connections": ([[503, format_error("too_many_connections")]], [WHOLE], ANSWER),
    "busy": ([[503, format_error("busy")], WHOLE], [], ANSWER),
    "busy event": ([[200, format_error_event("busy")], WHOLE], [], ANSWER),
    "internal error": ([[500, format_error("internal_error")]], [], REFUSED),
    "invalid key": ([[401, format_error("invalid_api_key")]], [], REFUSED),
    "proxy 403": ([[403, PROXY_PAGE]], [], REFUSED),
    "proxy 429": ([[429, PROXY_PAGE], WHOLE], [], ANSWER),
    "proxy 500": ([[500, PROXY_PAGE]], [WHOLE], ANSWER),
    "proxy 502": ([[502, PROXY_PAGE]], [WHOLE], ANSWER),
    "other node is silent": ([START, REST], None, ANSWER),
}

PAGE_SCRIPT = """
const { ApiError, ClusterClient } = await import("/client.js");
const client = new ClusterClient("key", () => {});
await client.readCluster();
let text = "";
const onEvent = ({ delta }) => (text += delta ?? "");
const options = { body: {}, onEvent, onRetry() {}, onBusy() {} };
const describeError = (error) => (error instanceof ApiError ? arguments[0] : error.stack);
return client.streamResponse(options).then(() => text, describeError);
"""


def format_chat_step(step):
    return DONE if step == "end" else format_tokens(step.start, step.stop)


def format_responses_step(step):
    response = {"id": "resp_1", "status": "completed" if step == "end" else "in_progress"}
    events = [
        {"sequence_number": index, "delta": [*TEXTS, ""][index], "response": response}
        for index in ([len(TEXTS)] if step == "end" else step)
    ]
    return "".join(f"data: {json.dumps(event)}\n\n" for event in events).encode()


def build_page_files(nodes):
    return {
        "/": b'<link rel="icon" href="data:,">',
        "/v1/cluster": json.dumps({"nodes": [{"url": n.url} for n in nodes]}).encode(),
        "/v1/records/resp_1/sources?limit=3": b"{}",
        "/v1/me": b"{}",
        **{f"/{path.name}": path.read_bytes() for path in WEB_DIRECTORY.glob("*.js")},
    }


def run_ask(request, nodes):
    url_options = [option for node in nodes for option in ("--url", node.url)]
    result = run_seqsplit("ask", __file__, "Law?", *url_options, "--api-key", "key", check=False)
    return REFUSED if result.returncode else result.stdout.strip()


def run_python_client(request, nodes):
    try:
        return Client([node.url for node in nodes], "key").stream_chat([]).read_text()
    except ApiError:
        return REFUSED


def run_page_client(request, nodes):
    browser = request.getfixturevalue("browser")
    browser.get(nodes[0].url)
    return browser.execute_script(PAGE_SCRIPT, REFUSED)


@pytest.mark.parametrize("scenario", SCENARIOS)
@pytest.mark.parametrize("run_client", [run_ask, run_python_client, run_page_client])
def test_client_follows_the_scenario(request, run_client, scenario):
    *node_scripts, expected = SCENARIOS[scenario]
    format_step = format_responses_step if run_client is run_page_client else format_chat_step

    def format_script(script):
        return [format_step(s) if s == "end" or isinstance(s, range) else s for s in script]

    with run_mock_nodes() as start_node:
        nodes = [start_node(*map(format_script, scripts or [])) for scripts in node_scripts]
        for node, scripts in zip(nodes, node_scripts, strict=True):
            node.is_frozen = scripts is None
            node.files = build_page_files(nodes)
        assert run_client(request, nodes) == expected
    assert [len(node.requests) for node in nodes] == [len(s or []) for s in node_scripts]
    requests = nodes[0].requests + nodes[1].requests
    [key] = {headers["Idempotency-Key"] for method, _, headers, _ in requests if method == "POST"}
    assert key
    assert all(
        path.endswith("starting_after=1") for method, path, *_ in requests if method == "GET"
    )


def ask_with_timeout(nodes):
    options = [option for node in nodes for option in ("--url", node.url)]
    options += ["--api-key", "key", "--retry-timeout-s", 1]
    result = run_seqsplit("ask", __file__, "Law?", *options, check=False)
    return result.stderr if result.returncode else result.stdout.strip()


def stream_with_timeout(nodes):
    client = Client([node.url for node in nodes], "key", failover_timeout_s=1)
    try:
        return client.stream_chat([]).read_text()
    except UnavailableError as error:
        return str(error)


@pytest.mark.parametrize("run_client", [ask_with_timeout, stream_with_timeout])
def test_timeout_ends_a_stream_that_stays_paused(run_client):
    pause = [b": draining\n", *[0.2, COMMENT] * 25]
    with run_mock_nodes() as start_node:
        nodes = [start_node([200, format_tokens(0, 2), *pause, format_tokens(2, 4), DONE])]
        nodes.append(start_node())
        nodes[1].health_status = 503
        assert "progress for 1 s" in run_client(nodes)


@pytest.mark.parametrize("run_client", [ask_with_timeout, stream_with_timeout])
def test_wait_in_a_queue_does_not_count_as_a_failure(run_client):
    queued = [200, *[0.2, COMMENT] * 7]
    with run_mock_nodes() as start_node:
        nodes = [start_node(queued, [200, format_tokens(0, 4), DONE]), start_node(queued)]
        nodes[0].files = {"/v1/records/resp_1/sources?limit=3": b"{}", "/v1/me": b"{}"}
        assert run_client(nodes) == ANSWER


def test_page_does_not_count_a_wait_in_a_queue_as_a_failure(browser):
    # The page's timeout of 15 s passes in 1 s.
    script = "const now = performance.now.bind(performance); performance.now = () => 15 * now();"
    queued = [200, *[0.2, COMMENT] * 7]
    answer = [200, format_responses_step(range(4)), format_responses_step("end")]
    with run_mock_nodes() as start_node:
        nodes = [start_node(queued, answer), start_node(queued)]
        for node in nodes:
            node.files = build_page_files(nodes)
        browser.get(nodes[0].url)
        assert browser.execute_script(script + PAGE_SCRIPT, REFUSED) == ANSWER
