"""Replies that are large, or have many parts."""

import base64
import io
import zipfile
from concurrent.futures import ThreadPoolExecutor
from email.message import EmailMessage

from api_support import CHAT_PATH, build_chat_body, read_events


def test_input_items_have_distinct_ids_if_turns_share_a_call_id(cluster):
    turn = [
        {"role": "user", "content": "Who?"},
        {"type": "function_call", "call_id": "call_0", "name": "get", "arguments": "{}"},
        {"type": "function_call_output", "call_id": "call_0", "output": "5"},
    ]
    node = cluster.nodes[0]
    reply = node.request_json("/v1/responses", {"input": turn * 3, "max_output_tokens": 1})
    items = node.request_json(f"/v1/responses/{reply['id']}/input_items")["data"]
    assert len({item["id"] for item in items}) == 9


def test_warning_header_fits_the_buffer_of_a_proxy(cluster):
    sheet, mail = io.BytesIO(), EmailMessage()
    with zipfile.ZipFile(sheet, "w") as archive:
        archive.writestr("xl/workbook.xml", "<workbook/>")
    mail["From"] = "ann@example.com"
    mail.set_content("See the attachments.")
    for index in range(10):
        mail.add_attachment(
            sheet.getvalue(), "application", "octet-stream", filename=f"Rent roll {index}.xlsx"
        )
    part = {"type": "file", "file": {"file_data": base64.b64encode(bytes(mail)).decode()}}
    body = {"messages": [{"role": "user", "content": [part] * 3}]}
    with cluster.nodes[0].open_url("/v1/tokenize", body) as response:
        warning = response.headers["Seqsplit-Warning"]
    assert len(warning) < 2100 and "Rent roll 0" in warning
    assert warning.endswith("Further warnings are left out.")


def test_reads_of_log_probabilities_share_a_quota(cluster):
    node = cluster.nodes[0]
    body = {"input": "Hi", "temperature": 1, "seed": 1, "top_logprobs": 20}
    body |= {"min_tokens": 2000, "max_output_tokens": 2000}
    headers = {"Idempotency-Key": "quota"}
    response_id = node.request_json("/v1/responses", body, headers=headers)["id"]
    short_body = build_chat_body(
        max_tokens=4000, stop=list("abcdefghijklmnop"), logprobs=True, top_logprobs=20
    )
    short_id = node.request_json(CHAT_PATH, short_body)["id"]
    path = f"/v1/responses/{response_id}?stream=true"
    # Eight such streams fill the quota. Each exceeds the sockets' buffers, so it stays open.
    streams = [node.open_url(path) for _ in range(8)]
    assert [stream.status for stream in streams] == [200] * 8
    paths = [path, f"/v1/responses/{response_id}", f"/v1/records/{response_id}"]
    requests = [(read_path, None) for read_path in paths]
    requests += [("/v1/responses", body), (f"/v1/records/{response_id}/cancel", {})]
    with ThreadPoolExecutor(len(requests)) as executor:
        replies = list(
            executor.map(
                lambda request: node.request_json(*request, 503, headers=headers), requests
            )
        )
    # A resume's share depends on its stored tokens, and not on its token limit.
    with node.open_url(f"/v1/streams/{short_id}") as stream:
        assert list(read_events(stream))[-1]["choices"][0]["finish_reason"] == "stop"
    assert {reply["error"]["code"] for reply in replies} == {"busy"}
    for stream in streams:
        with stream:
            assert stream.read().endswith(b"\n\n")
    assert node.request_json(paths[1])["id"] == response_id


def test_choices_that_do_not_fit_together_run_in_turn(start_cluster):
    model = "random:tiny,positions=65536"
    node = start_cluster(
        "--memory-budget-mb", 400, model=model, node_count=2, deadline_ms=4000
    ).nodes[0]
    body = build_chat_body(n=6, min_tokens=8, max_tokens=60_000, stop=list("abcdefghijklmnop"))
    assert len(node.request_json(CHAT_PATH, body)["choices"]) == 6
    with node.open_url(CHAT_PATH, body | {"stream": True}) as stream:
        assert len({event["choices"][0]["index"] for event in read_events(stream)}) == 6
