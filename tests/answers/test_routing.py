"""What a request needs and where it is, as the default model's routing probe decides."""

import itertools
import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body
from local_cluster import LocalCluster, wait_until
from routing_benchmark.layouts import LAYOUTS, build_page_content, find_selection_obstacle
from seqsplit_client import Client

MODEL = "ibm-granite/granite-4.0-350m"
TABLE_DIRECTORY = Path(__file__).parents[2] / "src/plan/calibration_tables"
CONTRACT = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
LAW_QUESTION = "Which state's law governs this contract?"
LEDGER = "invoice,customer,note,amount,status\n" + "".join(
    f"INV-{1000 + index},Customer {index % 37},Fee for the review of a lease and advice on the"
    f" terms,{100 + index * 17},{'overdue' if index % 5 == 0 else 'paid'}\n"
    for index in range(300)
)


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("routing")
    # Tests force selection with documents beyond the context limit, which no shipped score covers.
    table = json.loads((TABLE_DIRECTORY / "granite-4.0-350m.json").read_text())
    for step in table["selection_steps"]:
        step["max_prompt_token_count"] = 40000
    (directory / "table.json").write_text(json.dumps(table))
    flags = ("--calibration-file", directory / "table.json", "--selection-floor", 0.5)
    with LocalCluster(directory / "cluster", *flags, model=MODEL, node_count=3) as cluster:
        yield cluster


def find_obstacle(cluster, *contents, system_text=None):
    """`contents` are the user's messages."""
    messages = [{"role": "system", "content": system_text}] if system_text else []
    for content in contents:
        messages += [{"role": "user", "content": content}, {"role": "assistant", "content": "Yes."}]
    return find_selection_obstacle(Client(cluster.nodes[0].url, cluster.api_key), messages[:-1])


@pytest.mark.parametrize("layout", LAYOUTS)
@pytest.mark.parametrize(
    "question",
    ["Explain section 10.4", "What are the payment terms?", "late payment interest rate"],
)
def test_ordinary_request_about_a_clause_is_selected(cluster, layout, question):
    assert find_obstacle(cluster, LAYOUTS[layout](CONTRACT, question)) is None


@pytest.mark.parametrize(
    "template", ["Good morning! {}", "{} See attached.", "{}\n\nBest regards,\nMaria"]
)
def test_sentence_that_requests_nothing_does_not_prevent_selection(cluster, template):
    request = template.format("What is the warranty period?")
    assert find_obstacle(cluster, build_page_content(CONTRACT, request)) is None


@pytest.mark.parametrize(
    "question",
    [
        "Summarize this contract.",
        "Summarize the supply contract in under 100 words.",
        "Would this hold up in court?",
        "Will this survive a legal challenge?",
        "Where is the supplier's wiggle room?",
        "Does Section 5 conflict with anything else?",
        "Apart from Section 4, where else is notice required?",
        "What needs the other side's approval?",
        "What documents must we keep or deliver?",
        "When can they suspend or refuse performance?",
        "What ways are there to end up in default?",
        "When is silence treated as consent?",
        f"{LAW_QUESTION} Would this hold up in court?",
        "Who is the supplier? Thanks, also summarize the contract.",
    ],
)
def test_request_about_the_whole_contract_is_not_selected(cluster, question):
    assert "whole document" in find_obstacle(cluster, build_page_content(CONTRACT, question))


def test_count_reads_every_row_and_a_lookup_does_not(cluster):
    for question in ("How many invoices are there?", "How many invoices are overdue?"):
        assert "whole document" in find_obstacle(cluster, build_page_content(LEDGER, question))
    content = build_page_content(LEDGER, "What is the amount of invoice INV-1017?")
    assert find_obstacle(cluster, content) is None
    assert find_obstacle(cluster, content, "Same for March.")
    for request in ("What is the balance of Customer 12?", "Write a reminder email to Customer 3."):
        assert find_obstacle(cluster, build_page_content(LEDGER, request))


def test_continuation_inherits_the_scope_and_a_new_question_does_not(cluster):
    listing = build_page_content(CONTRACT, "List every duty of the supplier.")
    lookup = build_page_content(CONTRACT, "What is the supplier's liability cap?")
    for request in ("and for the buyer?", "Keep going from Article 9", "Section 10 and after"):
        assert "whole document" in find_obstacle(cluster, listing, request)
    assert find_obstacle(cluster, listing, LAW_QUESTION) is None
    assert find_obstacle(cluster, lookup, "and for the buyer?") is None
    assert "whole document" in find_obstacle(cluster, lookup, "Now summarize the contract.")


def test_scope_overrides_the_probe_and_a_large_schema(cluster):
    properties = {name: {"const": 0} for name in "abcde"}
    response_format = {"type": "json_schema", "json_schema": {"schema": {"properties": properties}}}
    node = cluster.nodes[0]
    for question, fields in [
        ("Summarize it.", {}),
        (LAW_QUESTION, {"response_format": response_format}),
    ]:
        body = build_chat_body(
            build_page_content(3 * CONTRACT, question), 1, min_tokens=0, **fields
        )
        assert node.request_json(CHAT_PATH, body, 400)["error"]["code"] == "context_length_exceeded"
        reply = node.request_json(CHAT_PATH, body | {"scope": "passages", "deadline_ms": 1}, 422)
        assert "no passages" not in reply["error"]["message"]


def test_task_in_the_system_message_decides(cluster):
    content = build_page_content(CONTRACT, LAW_QUESTION)
    assert find_obstacle(cluster, content, system_text="You are a careful paralegal.") is None
    system_text = "Summarize the whole document that the user sends."
    assert "system message" in find_obstacle(cluster, content, system_text=system_text)


@pytest.mark.parametrize(
    "layout",
    [
        "{document}\n\n{facts}\n\nQuestion: {question}",
        "{question}\n\n{facts}\n\n{document}\n\nQuestion: What is the price of the products?",
    ],
)
def test_plain_text_keeps_the_facts_and_serves_the_question(cluster, layout):
    facts = (
        "The parties signed a letter last week that replaces the choice of forum by Reno.\n\n"
        "The warehouse manager has written to the carrier twice and has had no reply so far. The"
        " finance team has meanwhile put the related invoice on hold until the matter is settled."
        "\n\nThe board meets on Thursday to discuss the matter with the auditors."
    )
    # The whole prompt exceeds the context, so only passages can be read.
    content = layout.format(document=3 * CONTRACT, facts=facts, question=LAW_QUESTION)
    node = cluster.nodes[0]
    reply = node.request_json(CHAT_PATH, build_chat_body(content, 1, scope="passages"))
    kept_ranges = node.request_json(f"/v1/records/{reply['id']}/sources")["kept_ranges"]
    for expected_text in (facts, LAW_QUESTION, "governed by"):
        assert any(expected_text in kept_range["text"] for kept_range in kept_ranges)


PASTED_CLAUSE = (
    "The Buyer shall pay each invoice within ninety days of its receipt. Late amounts shall bear"
    " no interest during the first month. The Supplier shall not suspend deliveries for late"
    " payment. Any set-off shall be notified in writing. Each party shall bear its own bank"
    " charges. The Supplier shall issue credit notes within ten days. Payments shall be made by"
    " wire transfer. No prepayment shall be required. The Buyer may withhold disputed amounts."
    " This Section shall survive termination."
)


@pytest.mark.parametrize(
    "layout",
    [
        "{document}\n\n{clause}\n\nDoes the clause above change the payment period?",
        "Does the following clause change the payment period?\n\n{clause}\n\n{document}",
        "{document}\n\nThey want us to accept this:\n\n{clause}\n\nWhat are the payment terms?",
    ],
)
def test_pasted_clause_is_never_cut(cluster, layout):
    content = layout.format(document=3 * CONTRACT, clause=PASTED_CLAUSE)
    node = cluster.nodes[0]
    body = build_chat_body(content, 1, scope="passages")
    if "accept this" not in layout:
        assert node.request_json(CHAT_PATH, body, 400)["error"]["code"] == "context_length_exceeded"
        return
    sources = node.request_json(f"/v1/records/{node.request_json(CHAT_PATH, body)['id']}/sources")
    assert any(PASTED_CLAUSE in kept_range["text"] for kept_range in sources["kept_ranges"])


def test_peers_run_probes_and_a_paused_one_changes_no_decision(cluster):
    space_counts = itertools.count(1)

    def check_decisions():
        # Spaces make a request new to the cache, and the probe ignores them.
        contents = [
            build_page_content(CONTRACT[:8000], question.replace(" ", " " * next(space_counts), 1))
            for question in 2 * [LAW_QUESTION, "Summarize this contract."]
        ]
        # Concurrent probes go to peers even if the gateway is the fastest node.
        with ThreadPoolExecutor(4) as pool:
            obstacles = pool.map(lambda content: find_obstacle(cluster, content), contents)
        assert list(obstacles) == 2 * [None, "the request is about the whole document"]

    def find_serving_peer():
        check_decisions()
        for peer in cluster.nodes[1:]:
            if peer.request_json("/v1/cluster")["served_selection_task_count"] > 0:
                return peer

    peer = wait_until(find_serving_peer, 120)
    os.kill(peer.pid, signal.SIGSTOP)
    try:
        check_decisions()
    finally:
        os.kill(peer.pid, signal.SIGCONT)


def read_table_without_probe(name):
    table = json.loads((TABLE_DIRECTORY / f"{name}.json").read_text())
    return {key: table[key] for key in table if key != "routing_probe"} | {"format_version": 3}


def test_cluster_fits_a_probe_for_a_table_of_format_3_and_keeps_it(start_cluster, tmp_path):
    step = read_table_without_probe("granite-4.0-350m")["selection_steps"][0]
    table = read_table_without_probe("smollm2-135m-instruct")
    table["selection_steps"] = [step | {"compression_name": "lossless"}]
    table_path = tmp_path / "table.json"
    table_path.write_text(json.dumps(table))
    model = "HuggingFaceTB/SmolLM2-135M-Instruct"
    cluster = start_cluster("--calibration-file", table_path, model=model, node_count=2)
    node = cluster.nodes[1]

    def get_probe_state():
        return (node.request_json("/v1/cluster")["routing_probe"] or {}).get("state")

    wait_until(lambda: get_probe_state() == "fitting")
    wait_until(lambda: get_probe_state() != "fitting", 600)
    # This model is too small for the held-out check.
    assert get_probe_state() == "rejected"
    assert "It is not used" in cluster.run_command("status").stdout
    node.stop()
    cluster.start_node(node)
    assert get_probe_state() == "rejected"
