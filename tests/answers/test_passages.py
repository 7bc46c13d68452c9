"""Selected and repeated passages, and sources, on a running cluster with the real encoder."""

import base64
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body, create_key, read_events
from local_cluster import LocalCluster, run_seqsplit, wait_until
from models.test_model_change import save_chat_model
from tiny_checkpoints import build_model

# Each byte is a token. The lease fits the context, and the supply agreement does not.
MODEL = "random:tiny,positions=16384"
LEASE = (SAMPLES_DIRECTORY / "office-lease.txt").read_text()
SUPPLY_AGREEMENT = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
LAW_QUESTION = "Which state's law governs this contract?"
CONDITION_SCORES = {"follow-up": 0.88, "schema": 0.87}


def create_cluster(directory, scored_token_count=50000, condition_scores=CONDITION_SCORES):
    model = json.loads(run_seqsplit("model", "--model", MODEL).stdout)
    task = {"task": "lookup", "question_count": 100, "whole_document_score": 1}
    steps = [
        {
            "name": f"passages-{share}",
            "share": share,
            "prompt_token_count": scored_token_count,
            "compression_name": "lossless",
            "score": score,
            "tasks": [{**task, "score": score}],
            "conditions": [{"condition": c, "score": s} for c, s in condition_scores.items()],
        }
        for share, score in ((0.06, 0.9), (0.12, 0.95))
    ]
    table = {"format_version": 2, "numerics_version": 2, "head_scores": [], "ladder": []}
    table_path = directory / "table.json"
    table_path.write_text(
        json.dumps({**table, "model_hash": model["model_hash"], "selection_steps": steps})
    )
    flags = ("--calibration-file", table_path, "--selection-floor", 0.85)
    return LocalCluster(directory / "cluster", *flags, model=MODEL)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with create_cluster(tmp_path_factory.mktemp("passages")) as shared_cluster:
        yield shared_cluster


def build_question(document, question=LAW_QUESTION, scope="passages", **fields):
    """Random weights have no routing probe, so the request states its scope."""
    return build_chat_body(f"{document}\n\nQuestion: {question}", scope=scope, **fields)


def read_record(cluster, reply):
    return cluster.nodes[1].request_json(f"/v1/records/{reply['id']}")


def decode_kept_text(record):
    ranges = record["plan"]["kept_ranges"]
    tokens = [
        token for kept in ranges for token in record["prompt_tokens"][kept["begin"] : kept["end"]]
    ]
    return bytes(token for token in tokens if token < 256).decode()


@pytest.mark.parametrize(
    "layout", ["{document}\n\nQuestion: {question}", "{question}\n\n{document}"]
)
def test_document_beyond_the_context_is_answered_from_its_passages(cluster, layout):
    content = layout.format(document=SUPPLY_AGREEMENT, question=LAW_QUESTION)
    reply = cluster.nodes[0].request_json(CHAT_PATH, build_chat_body(content, scope="passages"))
    assert reply["seqsplit"]["selection_score"] == 0.95
    assert 0.08 < reply["seqsplit"]["read_share"] <= 0.12
    assert reply["seqsplit"]["read_kind"] == "passages" and "read_reason" not in reply["seqsplit"]
    record = read_record(cluster, reply)
    assert len(record["prompt_tokens"]) == reply["usage"]["prompt_tokens"] > len(content)
    assert LAW_QUESTION in decode_kept_text(record)
    assert "governed by" in " ".join(decode_kept_text(record).split())
    cluster.verify_response(reply["id"])


@pytest.mark.parametrize(
    "fields",
    [
        {"scope": "auto"},
        {"accuracy_floor": 0.5},
        {"scope": "whole"},
        {"scope": "passages", "accuracy_floor": 0},
    ],
)
def test_prompt_that_may_not_be_selected_is_never_cut(cluster, fields):
    body = build_question(SUPPLY_AGREEMENT, **fields)
    reply = cluster.nodes[0].request_json(CHAT_PATH, body, expected_status=400)
    assert reply["error"]["code"] == "context_length_exceeded"


def test_documents_longer_than_the_scored_ones_are_not_selected(cluster):
    node = cluster.nodes[0]
    token_limit = node.request_json("/v1/models/default")["selection_token_limit"]
    assert len(SUPPLY_AGREEMENT) < token_limit < 2 * len(SUPPLY_AGREEMENT)
    one_turn = build_question(2 * SUPPLY_AGREEMENT)
    two_turns = build_question(SUPPLY_AGREEMENT)
    two_turns["messages"] += [{"role": "assistant", "content": "Ohio."}, *two_turns["messages"]]
    for body in (one_turn, two_turns):
        reply = node.request_json(CHAT_PATH, body, expected_status=400)
        assert reply["error"]["code"] == "context_length_exceeded"


def test_step_of_another_ranking_or_encoder_is_not_used(start_cluster, tmp_path):
    model_hash = json.loads(run_seqsplit("model", "--model", MODEL).stdout)["model_hash"]
    ranking = {"version": 1, "uses_draft_model": False}
    step = {"prompt_token_count": 50000, "compression_name": "lossless", "tasks": []}
    steps = [
        step | {"name": name, "share": share, "score": score, "ranking": ranking | fields}
        for name, share, score, fields in (
            ("current", 0.06, 0.9, {}),
            ("other-encoder", 0.1, 0.98, {"encoder_hash": "00"}),
            ("other-version", 0.12, 0.99, {"version": 0}),
        )
    ]
    table = {"format_version": 4, "numerics_version": 2, "head_scores": [], "ladder": []}
    table_path = tmp_path / "table.json"
    table_path.write_text(json.dumps(table | {"model_hash": model_hash, "selection_steps": steps}))
    flags = ("--calibration-file", table_path, "--selection-floor", 0.85)
    # The draft model must not rule out a step that was scored without it.
    cluster = start_cluster(*flags, "--draft-model", MODEL, model=MODEL, node_count=2)
    node = cluster.nodes[0]
    wait_until(
        lambda: (node.request_json("/v1/cluster")["draft_model"] or {}).get("state") == "loaded"
    )
    reply = node.request_json(CHAT_PATH, build_question(SUPPLY_AGREEMENT, deadline_ms=3_600_000))
    assert reply["seqsplit"]["selection_score"] == 0.9


def test_scope_selects_without_a_probe_and_rejects_other_values(cluster):
    body = build_question(SUPPLY_AGREEMENT, "Summarize this contract.", scope="passages")
    assert cluster.nodes[0].request_json(CHAT_PATH, body)["seqsplit"]["read_share"] <= 0.12
    reply = cluster.nodes[0].request_json(CHAT_PATH, body | {"scope": "part"}, expected_status=400)
    assert reply["error"]["param"] == "scope"


def test_small_schema_is_kept_with_the_question(cluster):
    description = "The state whose law governs. " * 30
    properties = {"state": {"enum": ["Ohio", "Utah"], "description": description}}
    response_format = {"type": "json_schema", "json_schema": {"schema": {"properties": properties}}}
    body = build_chat_body(
        f"{SUPPLY_AGREEMENT}\n\n{LAW_QUESTION}",
        scope="passages",
        min_tokens=0,
        response_format=response_format,
    )
    reply = cluster.nodes[0].request_json(CHAT_PATH, body)
    kept_text = decode_kept_text(read_record(cluster, reply))
    assert description in kept_text.partition(LAW_QUESTION)[2]
    assert reply["seqsplit"]["selection_score"] == CONDITION_SCORES["schema"]
    cluster.verify_response(reply["id"])


def test_verify_fails_if_dropped_text_or_sampling_is_changed(cluster, tmp_path):
    reply = cluster.nodes[0].request_json(CHAT_PATH, build_question(SUPPLY_AGREEMENT))
    record = read_record(cluster, reply)

    def verify_record():
        (tmp_path / "record.json").write_text(json.dumps(record))
        return run_seqsplit(
            "verify", "--model", MODEL, tmp_path / "record.json", check=False
        ).stdout

    record["prompt_tokens"][record["plan"]["kept_ranges"][0]["end"]] += 1
    assert "is not the hash of its header" in verify_record()
    record["sampling"]["typical_p"] = 0.5
    assert "sampling.typical_p is unknown" in verify_record()


def test_document_that_meets_the_deadline_is_read_whole(cluster):
    reply = cluster.nodes[0].request_json(CHAT_PATH, build_question(LEASE, deadline_ms=3_600_000))
    assert "read_share" not in reply["seqsplit"]
    assert "kept_ranges" not in read_record(cluster, reply)["plan"]


@pytest.mark.parametrize(
    ("fields", "expected_reason"),
    [
        ({}, "the deadline left time"),
        ({"scope": "whole"}, "asks for the whole text"),
        ({"scope": "auto"}, "no routing probe"),
        ({"accuracy_floor": 0.5}, "accuracy_floor"),
    ],
)
def test_whole_reading_states_its_reason_on_any_node(cluster, fields, expected_reason):
    body = build_question(LEASE, deadline_ms=3_600_000, **fields)
    reply = cluster.nodes[0].request_json(CHAT_PATH, body)
    stored_reply = cluster.nodes[1].request_json(f"/v1/responses/{reply['id']}")
    for extension in (reply["seqsplit"], stored_reply["seqsplit"]):
        assert extension["read_kind"] == "whole" and expected_reason in extension["read_reason"]


def test_short_prompt_is_read_whole_without_a_reason(cluster):
    extension = cluster.nodes[0].complete_chat()["seqsplit"]
    assert extension["read_kind"] == "whole" and "read_reason" not in extension


def test_refusal_of_a_whole_document_request_names_the_deadline_to_send(cluster):
    body = build_question(f"Unseen.\n{LEASE}", "Summarize this contract.", "auto", deadline_ms=1)
    error = cluster.nodes[0].request_json(CHAT_PATH, body, expected_status=422)["error"]
    assert f'"deadline_ms": {error["suggested_deadline_ms"]}' in error["message"]
    assert "no routing probe" in error["message"]


def test_follow_up_on_another_node_appends_its_passages(cluster):
    fields = {"min_tokens": 8, "max_output_tokens": 8, "scope": "passages"}
    body = {"input": f"{SUPPLY_AGREEMENT}\n\nQuestion: Which company is the Supplier?", **fields}
    first = cluster.nodes[0].request_json("/v1/responses", body)
    body = {"input": LAW_QUESTION, "previous_response_id": first["id"], **fields}
    second = cluster.nodes[2].request_json("/v1/responses", body)
    first_text, second_text = (decode_kept_text(read_record(cluster, r)) for r in (first, second))
    assert second_text.startswith(first_text)
    assert "governed by" in " ".join(second_text.split())
    cluster.verify_response(second["id"])


def test_long_conversation_drops_the_passages_of_earlier_turns(cluster):
    body = build_question(SUPPLY_AGREEMENT, "Which company is the Supplier?")
    for section in range(2, 14):
        question = f"What does Section {section}.1 say?" if section < 13 else LAW_QUESTION
        body["messages"] += [
            {"role": "assistant", "content": f"Answer {section}."},
            {"role": "user", "content": question},
        ]
    reply = cluster.nodes[0].request_json(CHAT_PATH, body)
    text = decode_kept_text(read_record(cluster, reply))
    assert all(message["content"] in text for message in body["messages"][1:])
    assert "Minnesota" in text
    assert reply["seqsplit"]["selection_score"] == CONDITION_SCORES["follow-up"]


def test_request_is_not_selected_without_a_score_for_its_conditions(cluster, tmp_path):
    def is_selected(node, is_follow_up, has_schema):
        body = build_question(SUPPLY_AGREEMENT, min_tokens=0)
        if is_follow_up:
            body["messages"].append({"role": "assistant", "content": "Minnesota."})
            body["messages"].append({"role": "user", "content": "Who is the Supplier?"})
        if has_schema:
            body["response_format"] = {"type": "json_schema", "json_schema": {"schema": {}}}
        with node.open_url(CHAT_PATH, body) as response:
            reply = json.load(response)
        assert response.status == 200 or reply["error"]["code"] == "context_length_exceeded"
        return response.status == 200

    assert is_selected(cluster.nodes[0], is_follow_up=False, has_schema=True)
    assert not is_selected(cluster.nodes[0], is_follow_up=True, has_schema=True)
    with create_cluster(tmp_path, condition_scores={"schema": 0.8}) as other_cluster:
        node = other_cluster.nodes[0]
        assert is_selected(node, is_follow_up=False, has_schema=False)
        assert not is_selected(node, is_follow_up=True, has_schema=False)
        assert not is_selected(node, is_follow_up=False, has_schema=True)


def test_repeated_passages_drop_nothing(cluster):
    body = build_question(LEASE, repeat_passages=True, accuracy_floor=0)
    reply = cluster.nodes[0].request_json(CHAT_PATH, body)
    record = read_record(cluster, reply)
    assert "kept_ranges" not in record["plan"]
    assert record["plan"]["slices"][-1]["end"] > len(record["prompt_tokens"])
    cluster.verify_response(reply["id"])


def test_sources_give_the_text_and_page_to_the_owner_only(cluster):
    document = LEASE.replace("\n\n", "\n\f\n", 2)
    reply = cluster.nodes[0].request_json(CHAT_PATH, build_question(document))
    path = f"/v1/records/{reply['id']}/sources"
    best = cluster.nodes[2].request_json(path)["data"][0]
    assert "govern" in best["text"].lower()
    assert best["page"] == 3
    tokens = read_record(cluster, reply)["prompt_tokens"][best["begin"] : best["end"]]
    assert bytes(tokens).decode().strip() == best["text"]
    other_key = create_key(cluster, "colleague")["api_key"]
    cluster.nodes[2].request_json(path, expected_status=404, api_key=other_key)


def test_only_the_people_of_a_group_share_embeddings(cluster):
    node = cluster.nodes[0]
    added_byte_counts = []
    for fields in ({}, {}, {"group": "legal"}, {"group": "legal"}):
        name = f"reader {len(added_byte_counts)}"
        api_key = node.request_json("/v1/admin/keys", {"name": name, **fields})["api_key"]
        byte_count = node.request_json("/v1/cluster").get("embedding_cache_bytes", 0)
        node.request_json(CHAT_PATH, build_question(SUPPLY_AGREEMENT), api_key=api_key)
        added_byte_counts.append(
            node.request_json("/v1/cluster")["embedding_cache_bytes"] - byte_count
        )
    assert [count > 0 for count in added_byte_counts] == [True, True, True, False]


def test_selected_answer_survives_a_crash_and_the_floor_applies_live(tmp_path):
    with create_cluster(tmp_path) as cluster:
        body = build_question(SUPPLY_AGREEMENT, token_count=2000, stream=True)
        with cluster.nodes[2].open_url(CHAT_PATH, body) as response:
            first = next(read_events(response))
            cluster.nodes[2].stop()
        assert first["seqsplit"]["read_share"] < 1

        def resume_stream():
            path = f"/v1/streams/{first['id']}?starting_after=0"
            with cluster.nodes[0].open_url(path) as response:
                return response.status == 200 and list(read_events(response))

        tokens = [event["seqsplit"] for event in wait_until(resume_stream)]
        assert [token["index"] for token in tokens] == list(range(1, 2000))
        assert {token["plan_id"] for token in tokens} == {first["seqsplit"]["plan_id"]}
        cluster.verify_response(first["id"])

        cluster.run_command("settings", "selection_floor=0.96")
        body = build_question(SUPPLY_AGREEMENT, scope="passages")
        cluster.nodes[1].request_json(CHAT_PATH, body, expected_status=400)


def test_page_shows_what_a_selected_answer_read_and_offers_the_whole_text(page, staff_key):
    page.drop_file("supply.txt", SUPPLY_AGREEMENT.encode())
    page.wait_for_text(".length-notices", "You can ask about single clauses")
    wait_until(lambda: page.get_texts(".document-status") == [""])
    page.find(".scope-choice").send_keys("Passages")
    page.ask_question(LAW_QUESTION)
    page.wait_for_answers(1)
    page.ask_question("Which company is the Supplier?")
    answers = page.wait_for_answers(2)
    page.browser.refresh()
    wait_until(lambda: len(page.get_texts(".checked .scope .notice")) == 2)
    assert "10% of the text" in page.get_texts(".scope")[0]
    page.find(".show-read").click()
    read_text = "".join(page.get_texts(".document-text .read"))
    assert "governed by" in " ".join(read_text.split())
    assert 0.08 < len(read_text) / len(SUPPLY_AGREEMENT) < 0.12
    page.find(".turn:last-child .ask-whole").click()
    page.wait_for_text(".notices", "too long for this request")
    assert page.wait_for_answers(2) == answers


def test_page_says_why_it_read_the_whole_text(page, staff_key):
    page.drop_file("lease.txt", LEASE.encode())
    page.ask_question("Who is the tenant?")
    page.wait_for_answers(1)
    expected_text = "Answered from the whole text, because the model has no routing probe"
    assert page.get_texts(".scope")[0].startswith(expected_text)
    page.browser.refresh()
    page.wait_for_text(".scope", expected_text)


def test_ask_prints_the_read_share_and_the_sources_of_each_file(cluster, tmp_path):
    paths = [tmp_path / "cover.txt", tmp_path / "supply.txt"]
    paths[0].write_text("Cover\n\fletter")
    paths[1].write_text(SUPPLY_AGREEMENT.replace("\n\n", "\n\f", 2))
    ask = ("ask", *paths, LAW_QUESTION, "--max-tokens", 4)
    notices = cluster.run_command(*ask, "--show-read", "--scope", "passages").stderr
    summary, passages = notices.split("The model read:\n")
    read_text, sources = passages.split("Sources:\n")
    assert "read 10% of the text" in summary
    assert "governed by" in read_text
    assert sources.startswith("- supply.txt, page 3: ")
    assert "context limit" in cluster.run_command(*ask, "--whole-document", check=False).stderr


def test_files_without_names_are_separate_documents(cluster):
    def build_file_part(text):
        return {"type": "file", "file": {"file_data": base64.b64encode(text.encode()).decode()}}

    amendment = "AMENDMENT NO. 2\n\n" + LEASE[1000:4000]
    content = [build_file_part(SUPPLY_AGREEMENT), build_file_part(amendment)]
    content.append({"type": "text", "text": LAW_QUESTION})
    reply = cluster.nodes[0].request_json(CHAT_PATH, build_chat_body(content, scope="passages"))
    assert "AMENDMENT NO. 2" in decode_kept_text(read_record(cluster, reply))


def test_wait_for_the_encoder_delays_no_short_request(start_cluster, tmp_path, monkeypatch):
    with socket.create_server(("127.0.0.1", 0)) as silent_hub, ThreadPoolExecutor(4) as executor:
        monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{silent_hub.getsockname()[1]}")
        monkeypatch.setenv("SEQSPLIT_CACHE_DIR", str(tmp_path / "cache"))
        monkeypatch.setenv("no_proxy", "*")
        cluster = start_cluster(node_count=2)
        node = cluster.nodes[0]
        requests = []
        for name in ("Ada", "Ben", "Cy", "Di"):
            key = create_key(cluster, name)["api_key"]
            reply = node.request_json(CHAT_PATH, build_chat_body(), api_key=key)
            requests.append((f"/v1/records/{reply['id']}/sources", key))
        waiting = [executor.submit(node.open_url, path, api_key=key) for path, key in requests]
        silent_hub.settimeout(30)
        with silent_hub.accept()[0]:
            node.complete_chat()
            assert not any(future.done() for future in waiting)
        node.stop()


def test_long_documents_of_several_people_delay_no_question_on_a_short_one(start_cluster):
    cluster = start_cluster("--selection-floor", 0.85, model=MODEL)
    node = cluster.nodes[0]
    question = build_question(LEASE[:6000], repeat_passages=True)
    node.request_json(CHAT_PATH, question)
    api_keys = [create_key(cluster, name)["api_key"] for name in ("Ana", "Ben")]
    with ThreadPoolExecutor(4) as executor:
        prefills = []
        for index in range(4):
            text = "".join(LEASE.replace(" the ", f" the {index}{copy} ") for copy in range(30))
            body = {"messages": [{"role": "user", "content": text}]}
            api_key = api_keys[index // 2]
            prefills.append(executor.submit(node.open_url, "/v1/prefill", body, api_key=api_key))
        time.sleep(1.5)  # No interface shows that the prefills have reached the encoder.
        try:
            node.request_json(CHAT_PATH, question)
            assert not wait(prefills, timeout=0.1).done
        finally:
            node.stop()


def test_line_index_counts_the_lines_that_the_template_trims(start_cluster, tmp_path):
    template = "{% for message in messages %}{{ message.content | trim }}{% endfor %}"
    model = save_chat_model(tmp_path / "m", template, build_model("llama", eos_token_id=2))
    node = start_cluster(node_count=2, model=model).nodes[0]
    response_format = {"type": "json_schema", "json_schema": {"schema": {"const": " It is $5"}}}
    body = build_chat_body("\n\nLease\nRent is $5.\n\nQuestion: Rent?", 40, min_tokens=0)
    reply = node.request_json(CHAT_PATH, body | {"response_format": response_format})
    (citation,) = node.request_json(f"/v1/records/{reply['id']}/sources")["citations"]
    assert citation["match"]["line_index"] == 3
