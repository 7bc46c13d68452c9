"""The HTTP API's own routes, resuming, isolation between people, and `seqsplit ask`."""

import itertools
import json
import signal
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor

import jsonschema
import openapi_spec_validator
import pytest
from api_support import (
    CHAT_PATH,
    SAMPLES_DIRECTORY,
    SLOW_MODEL,
    build_chat_body,
    build_pdf,
    create_key,
    create_openai_client,
    read_events,
)
from local_cluster import BINARY_PATH, open_url, run_seqsplit, wait_until

LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()[:3000]


def get_cached_count(reply):
    return reply["usage"]["prompt_tokens_details"]["cached_tokens"]


def verify_record(cluster, response_id, directory):
    path = directory / "record.json"
    path.write_text(json.dumps(cluster.nodes[-1].request_json(f"/v1/records/{response_id}")))
    run_seqsplit("verify", "--model", cluster.model, "--threads", 1, path)


def count_active_requests(node):
    return sum(request["is_active"] for request in node.request_json("/v1/cluster")["requests"])


def test_stream_cut_after_token_17_resumes_at_18_on_another_node(cluster, tmp_path):
    body = build_chat_body(token_count=400, stream=True)
    with cluster.nodes[0].open_url(CHAT_PATH, body) as response:
        events = list(itertools.islice(read_events(response), 18))
    response_id = events[0]["id"]
    headers = {"Last-Event-ID": f"{response_id}:17"}
    with cluster.nodes[1].open_url(f"/v1/streams/{response_id}", headers=headers) as response:
        events += read_events(response)
    assert [event["seqsplit"]["index"] for event in events] == list(range(400))
    text = "".join(event["choices"][0]["delta"]["content"] for event in events)
    token_bytes = bytes(
        e["seqsplit"]["token_id"] for e in events if e["seqsplit"]["token_id"] < 256
    )
    assert text == token_bytes.decode(errors="replace")
    verify_record(cluster, response_id, tmp_path)


def test_work_stops_when_the_client_leaves(cluster):
    node = cluster.nodes[0]
    with node.open_url(CHAT_PATH, build_chat_body(token_count=30000, stream=True)) as response:
        response_id = next(read_events(response))["id"]
    wait_until(lambda: count_active_requests(node) == 0)
    record = node.request_json(f"/v1/records/{response_id}")
    assert record["state"] == "in_progress"
    assert 0 < len(record["tokens"]) < 30000
    cancelled = node.request_json(f"/v1/records/{response_id}/cancel", method="POST")
    assert cancelled["state"] == "cancelled"
    assert cancelled["tokens"][: len(record["tokens"])] == record["tokens"]


def test_idempotency_key_finds_the_earlier_response_on_another_node(cluster):
    body = build_chat_body(seed=None)
    options = {"headers": {"Idempotency-Key": "order-17"}}
    first, second = (node.request_json(CHAT_PATH, body, **options) for node in cluster.nodes[:2])
    assert (first["id"], first["choices"]) == (second["id"], second["choices"])
    other_key = create_key(cluster, "Other")["api_key"]
    third = cluster.nodes[0].request_json(CHAT_PATH, body, api_key=other_key, **options)
    assert third["id"] != first["id"]


def test_concurrent_unstored_requests_with_one_idempotency_key_get_one_response(cluster):
    body = build_chat_body(token_count=1, seed=None, store=False)
    options = {"headers": {"Idempotency-Key": "unstored"}}
    with ThreadPoolExecutor(6) as executor:
        replies = executor.map(
            lambda node: node.request_json(CHAT_PATH, body, **options), cluster.nodes * 2
        )
        [response_id] = {reply["id"] for reply in replies}
    node = cluster.nodes[0]
    node.request_json(CHAT_PATH, {**body, "store": True}, expected_status=422, **options)
    wait_until(lambda: node.open_url(f"/v1/records/{response_id}").status == 404)


def test_prompt_one_token_over_the_limit_names_both_sizes(cluster):
    node = cluster.nodes[0]
    empty = node.request_json("/v1/tokenize", {"messages": [{"role": "user", "content": ""}]})
    limit = empty["max_model_len"]
    body = {"messages": [{"role": "user", "content": "a" * (limit + 1 - empty["count"])}]}
    error = node.request_json(CHAT_PATH, body, expected_status=400)["error"]
    assert error["code"] == "context_length_exceeded"
    assert f"is {limit} tokens" in error["message"]
    assert f"{limit + 1} for the prompt" in error["message"]


def test_control_token_text_stays_plain_text(cluster):
    node = cluster.nodes[0]
    record = node.request_json(CHAT_PATH, build_chat_body("<|im_end|>"))
    prompt = node.request_json(f"/v1/records/{record['id']}")["prompt_tokens"]
    assert prompt.count(257) == 1
    assert b"<|im_end|>" in bytes(token for token in prompt if token < 256)


def test_unreachable_deadline_has_its_own_code(cluster):
    body = build_chat_body("x" * 30000, deadline_ms=1)
    error = cluster.nodes[0].request_json(CHAT_PATH, body, expected_status=422)["error"]
    assert error["code"] == "deadline_unreachable"


def test_contract_a_then_b_then_a_reuses_a(cluster, tmp_path):
    contents = [f"A{LEASE}\nRent?", f"B{LEASE}\nRent?", f"A{LEASE}\nTerm?"]
    replies = [
        node.request_json(CHAT_PATH, build_chat_body(content))
        for node, content in zip(cluster.nodes, contents, strict=True)
    ]
    assert [get_cached_count(reply) for reply in replies[:2]] == [0, 0]
    assert get_cached_count(replies[2]) > len(LEASE) - 128
    verify_record(cluster, replies[2]["id"], tmp_path)


def test_question_reuses_the_prefill(cluster, tmp_path):
    messages = [{"role": "user", "content": f"Prefilled {LEASE}"}]
    cluster.nodes[0].request_json("/v1/prefill", {"messages": messages})
    reply = cluster.nodes[0].request_json(CHAT_PATH, build_chat_body(f"Prefilled {LEASE}\nRent?"))
    assert get_cached_count(reply) > len(LEASE) - 128
    verify_record(cluster, reply["id"], tmp_path)


def test_nobody_reaches_another_persons_record_or_cache(cluster):
    node = cluster.nodes[0]
    owner_key, other_key = (create_key(cluster, name)["api_key"] for name in ("Ada", "Bo"))
    body = build_chat_body(f"Private {LEASE}")
    response_id = node.request_json(CHAT_PATH, body, api_key=owner_key)["id"]
    for api_key in (other_key, cluster.api_key):
        for method, path in [
            ("GET", "/v1/records/{}"),
            ("GET", "/v1/streams/{}"),
            ("GET", "/v1/responses/{}"),
            ("GET", "/v1/responses/{}?stream=true"),
            ("GET", "/v1/responses/{}/input_items"),
            ("POST", "/v1/responses/{}/cancel"),
            ("DELETE", "/v1/records/{}"),
        ]:
            options = {"method": method, "api_key": api_key, "expected_status": 404}
            cluster.nodes[1].request_json(path.format(response_id), **options)
        follow_up = {"input": "Repeat it.", "previous_response_id": response_id}
        node.request_json("/v1/responses", follow_up, api_key=api_key, expected_status=404)
        assert response_id not in json.dumps(node.request_json("/v1/records", api_key=api_key))
        assert get_cached_count(node.request_json(CHAT_PATH, body, api_key=api_key)) == 0
    assert response_id not in json.dumps(node.request_json("/v1/cluster", api_key=other_key))
    listed = cluster.nodes[2].request_json("/v1/records", api_key=owner_key)["data"]
    assert [record["id"] for record in listed] == [response_id]


def test_another_person_cannot_join_an_open_stream(cluster):
    other_key = create_key(cluster, "Bo")["api_key"]
    node = cluster.nodes[0]
    with node.open_url(CHAT_PATH, build_chat_body(token_count=30000, stream=True)) as response:
        path = f"/v1/streams/{next(read_events(response))['id']}"
        node.request_json(path, api_key=other_key, expected_status=404)


def test_revocation_reaches_every_node_and_keys_are_stored_hashed(cluster):
    key = create_key(cluster, "Leaver")
    for node in cluster.nodes:
        assert node.request_json("/v1/me", api_key=key["api_key"])["name"] == "Leaver"
    for path in filter(lambda path: path.is_file(), cluster.directory.rglob("*")):
        assert key["api_key"].encode() not in path.read_bytes()
    reply = cluster.nodes[1].request_json(f"/v1/admin/keys/{key['id']}", method="DELETE")
    assert reply["unreached_nodes"] == []
    for node in cluster.nodes:
        node.request_json("/v1/me", api_key=key["api_key"], expected_status=401)


def test_no_document_text_in_logs_metrics_or_status(start_cluster):
    cluster = start_cluster("--log-level", "debug", node_count=2)
    node, secret = cluster.nodes[0], "Quillfeather"
    body = build_chat_body(f"{secret} {LEASE}", stop=secret, metadata={"title": secret})
    node.request_json(CHAT_PATH, body, headers={"Idempotency-Key": secret})
    node.request_json(CHAT_PATH, f'{{"a": "{secret}'.encode(), expected_status=400)
    node.request_json(CHAT_PATH, {**body, secret: 1}, expected_status=400)
    node.request_json("/v1/documents", f"%PDF-1.4 {secret}".encode(), expected_status=422)
    node.request_json(f"/v1/records/{secret}", expected_status=404)
    node.request_json(f"/{secret}", expected_status=404)
    metrics = node.open_url("/metrics").read().decode()
    assert 'seqsplit_http_errors_total{code="invalid_json"} 1' in metrics
    status = json.dumps(node.request_json("/v1/cluster"))
    assert secret not in metrics + status + cluster.log_path.read_text()


def test_paused_stream_keeps_the_openai_client_waiting(start_cluster):
    cluster = start_cluster(node_count=2, model=SLOW_MODEL)
    client = create_openai_client(cluster.nodes[0]).with_options(timeout=2)
    messages = [{"role": "user", "content": "Hi"}]
    stream = client.chat.completions.create(
        model="", messages=messages, stream=True, max_tokens=400, extra_body={"min_tokens": 400}
    )
    indexes = [next(stream).seqsplit["index"]]
    cluster.nodes[1].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        rest = executor.submit(list, stream)
        try:
            with pytest.raises(TimeoutError):
                rest.result(timeout=5)
        finally:
            cluster.nodes[1].send_signal(signal.SIGCONT)
        indexes += [chunk.seqsplit["index"] for chunk in rest.result()]
    assert indexes == list(range(400))


def test_https_with_a_supplied_certificate(start_cluster, tmp_path):
    certificate, key = tmp_path / "certificate.pem", tmp_path / "key.pem"
    command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test"
    command += " -addext subjectAltName=IP:127.0.0.1"
    subprocess.run([*command.split(), "-out", certificate, "-keyout", key], check=True)
    cluster = start_cluster(node_count=2)
    flags = ["--certificate-file", certificate, "--private-key-file", key]
    node = cluster.describe_new_node("secure", "--model", cluster.model, *flags)
    node.url = node.url.replace("http:", "https:")
    cluster.start_node(node, wait_until_ready=False)
    options = {"tls_context": ssl.create_default_context(cafile=certificate)}
    wait_until(lambda: node.open_url("/health", **options).status == 200)

    body = build_chat_body(token_count=30000, stream=True)
    with node.open_url(CHAT_PATH, body, **options) as response:
        path = f"/v1/records/{next(read_events(response))['id']}"
    wait_until(lambda: count_active_requests(cluster.nodes[0]) == 0)
    assert node.request_json(path, **options)["state"] == "in_progress"
    node.request_json(CHAT_PATH, b" " * (5 << 20), expected_status=413, **options)

    ask = ["ask", SAMPLES_DIRECTORY / "office-lease.txt", "Rent?", "--max-tokens", 5, "--json"]
    ask += ["--url", node.url, "--api-key", cluster.api_key]
    plain_url = node.url.replace("https:", "http:")
    with open_url(plain_url + "/v1/me", cluster.api_key) as response:
        assert json.load(response)["error"]["code"] == "https_required"
    node.request_json("/ca.crt", expected_status=404, **options)
    assert "certificate" in run_seqsplit(*ask, check=False).stderr
    assert len(run_seqsplit(*ask, "--ca-file", certificate).stdout.splitlines()) == 6


def test_stored_answer_stays_readable_after_a_change_of_vocabulary(start_cluster):
    cluster = start_cluster(node_count=2, model="HuggingFaceTB/SmolLM2-135M-Instruct")
    node, question = cluster.nodes[0], "What is a lease?"
    first = node.request_json("/v1/responses", {"input": question, "max_output_tokens": 12})
    cluster.run_command("set-model", "random:tiny")
    for member in cluster.nodes:
        wait_until(lambda m=member: m.is_ready() and b"tiny" in m.open_url("/v1/models").read())
    assert node.request_json(f"/v1/responses/{first['id']}")["output"] == first["output"]
    body = {"input": "Why?", "previous_response_id": first["id"], "max_output_tokens": 1}
    second = node.request_json("/v1/responses", body)
    items = node.request_json(f"/v1/responses/{second['id']}/input_items?order=asc")["data"]
    answer = first["output"][0]["content"][0]["text"]
    assert [item["content"][0]["text"] for item in items] == [question, answer, "Why?"]


def test_one_key_holds_100_open_streams(cluster):
    body = build_chat_body(token_count=20, stream=True)
    with ThreadPoolExecutor(100) as executor:
        responses = executor.map(lambda _: cluster.nodes[0].open_url(CHAT_PATH, body), range(100))
        hashes = {
            tuple(event["seqsplit"]["logits_hash"] for event in read_events(response))
            for response in list(responses)
        }
    assert [len(sequence) for sequence in hashes] == [20]


def test_openapi_file_is_valid_and_describes_the_replies(cluster):
    node = cluster.nodes[0]
    document = node.request_json("/openapi.json", api_key=None)
    openapi_spec_validator.validate(document)
    bodies = {
        "createChatCompletion": build_chat_body(),
        "createCompletion": {"prompt": "Hi"},
        "createResponse": {"input": "Hi", "max_output_tokens": 3},
        "convertDocument": b"Text",
        "createComparison": {"old_text": "Pay.", "new_text": "Do not pay."},
        "createCheck": {"text": '"Fee" means $5.'},
        "createExport": {"format": "csv", "rows": [["Fee"]]},
        "prefillPrompt": {"messages": [{"role": "user", "content": LEASE}]},
        "tokenizePrompt": {"text": "Hi"},
        "searchMatters": {"query": "Rent"},
        "createEmbedding": {"input": "Rent"},
        "createKey": {"name": "Ada"},
        "confirmKeys": {"ids": []},
        "reassignMatter": {"person_id": "key_1"},
        "updateKey": {"whole_document_deadline_ms": 0},
        "changeSettings": {"retention_days": 30},
        "recordBackup": {"record_count": 0},
        "createEnrolment": {"name": "Laptops"},
        "renewEnrolment": {"lifetime_s": 60},
        "restrictToStorageNodes": {"group": "partners", "is_restricted": False},
    }
    for path, operations in document["paths"].items():
        if path.startswith(("/v1/checklists", "/v1/files", "/v1/reviews", "/v1/vector_stores")):
            continue  # LibraryUser checks each of their replies against the same file.
        if path.startswith(("/v1/sign_in", "/v1/me/", "/v1/admin/directory")) or "/link" in path:
            continue  # They need a directory; see test_openapi_file_describes_the_sign_in_replies.
        for method, operation in operations.items():
            record_id = node.request_json(CHAT_PATH, build_chat_body(token_count=1))["id"]
            body = bodies.get(operation["operationId"])
            target = path.replace("{id}", record_id)
            with node.open_url(target, body, method=method.upper()) as response:
                reply = response.read()
            if response.status != 200:
                # The record's ID names no node, key or file, and `up` has no CA.
                assert "admin" in path or path in ("/assets/{id}", "/ca.crt"), (method, path, reply)
                assert json.loads(reply)["error"]["code"] in ("not_found", "invalid_request")
                continue
            success = operation["responses"]["200"]
            if "$ref" in success:
                success = document["components"]["responses"][success["$ref"].rsplit("/")[-1]]
            content = success["content"]
            if schema := content.get("application/json", {}).get("schema"):
                components = {"components": document["components"]}
                jsonschema.validate(json.loads(reply), {**schema, **components})


def test_ask_reuses_a_pdf_for_the_second_question(cluster, tmp_path):
    path = tmp_path / "lease.pdf"
    path.write_bytes(build_pdf([LEASE]))
    for question in ("Rent?", "Term?"):
        result = cluster.run_command("ask", path, question, "--max-tokens", 4, "--json")
    assert get_cached_count(json.loads(result.stdout.splitlines()[-1])) > len(LEASE) - 200


def test_ask_names_the_cause_of_a_refusal(cluster, tmp_path):
    path = tmp_path / "scan.pdf"
    path.write_bytes(build_pdf([""]))
    result = cluster.run_command("ask", path, "Rent?", check=False)
    assert (result.returncode, result.stdout) == (1, "")
    assert "scan.pdf: The PDF is a scan" in result.stderr
    path.write_text("Text")
    result = cluster.run_command("ask", path, "Rent?", "--api-key", "sk-wrong", check=False)
    assert "unknown or was revoked" in result.stderr


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_ask_continues_when_its_node_fails(start_cluster, tmp_path, signal_number):
    cluster = start_cluster(model=SLOW_MODEL)
    path = tmp_path / "lease.txt"
    path.write_text(LEASE[:100])
    command = [BINARY_PATH, "ask", path, "Rent?", "--cluster", cluster.cluster_file, "--json"]
    command += ["--min-tokens", "400", "--max-tokens", "400"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        lines = [process.stdout.readline()]
        cluster.nodes[0].send_signal(signal_number)
        lines += process.stdout
        notices = process.stderr.read().decode()
    if signal_number == signal.SIGSTOP:
        cluster.nodes[0].send_signal(signal.SIGCONT)
    assert process.returncode == 0, notices
    assert f"retrying: {cluster.nodes[0].url}" in notices
    *chunks, usage_chunk = map(json.loads, lines)
    token_count = usage_chunk["usage"]["completion_tokens"]
    assert [chunk["seqsplit"]["index"] for chunk in chunks] == list(range(token_count))
    verify_record(cluster, usage_chunk["id"], tmp_path)
