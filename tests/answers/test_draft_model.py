"""The draft model: its way to a node without internet, its memory, and what it makes selectable."""

import itertools
import json
import signal
from pathlib import Path

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body, read_events
from local_cluster import reserve_port, run_seqsplit, wait_until
from models.test_model_change import save_chat_model
from recovery.test_full_cache import WIDE_MODEL, build_body, open_admitted_request
from tiny_checkpoints import build_model

MODEL = "random:tiny,positions=16384"
DRAFT_WEIGHT_BIT_COUNT = 4  # kDraftWeightBitCount.
ENCODER_FLAGS = ("--encoder", "random:tiny")
SUPPLY_AGREEMENT = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()


def write_table(tmp_path, model):
    """Returns the flags of a cluster whose table names a draft model that no hub has."""
    task = {"task": "lookup", "question_count": 100, "whole_document_score": 1, "score": 1}
    step = {"name": "passages", "share": 0.12, "prompt_token_count": 50000, "score": 1}
    table = {
        "format_version": 4,
        "numerics_version": 2,
        "model_hash": json.loads(run_seqsplit("model", "--model", model).stdout)["model_hash"],
        "draft_model": "example/draft",
        "head_scores": [],
        "ladder": [],
        "selection_steps": [step | {"compression_name": "lossless", "tasks": [task]}],
    }
    (tmp_path / "table.json").write_text(json.dumps(table))
    return ("--calibration-file", tmp_path / "table.json", "--selection-floor", 0.85)


@pytest.fixture
def offline_flags(tmp_path, monkeypatch):
    monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{reserve_port()}")
    return (*write_table(tmp_path, MODEL), *ENCODER_FLAGS)


@pytest.fixture
def draft_directory(tmp_path):
    model = build_model("llama", max_position_embeddings=8192)
    return save_chat_model(tmp_path / "draft", model=model)


def wait_for_draft_state(node, state):
    """Returns the node's `draft_model`, with its `memory_budget_bytes`."""

    def read_draft_model():
        status = node.request_json("/v1/cluster")
        [entry] = [entry for entry in status["nodes"] if entry["id"] == node.id]
        draft_model = status["draft_model"] or {}
        budget = {"memory_budget_bytes": entry["memory_budget_bytes"]}
        return draft_model.get("state") == state and draft_model | budget

    return wait_until(read_draft_model, 300)


def test_draft_model_is_copied_from_a_peer_and_repaired(
    start_cluster, offline_flags, draft_directory
):
    cluster = start_cluster(*offline_flags, model=MODEL, node_count=2)
    assert "no peer offers" in wait_for_draft_state(cluster.nodes[0], "failed")["failure"]
    assert "without the draft model" in cluster.run_command("doctor").stdout
    body = build_chat_body(f"{SUPPLY_AGREEMENT}\n\nQuestion: Which law governs?", scope="passages")
    # The only step was scored with the draft model, and the whole contract exceeds the context.
    refusal = cluster.nodes[0].request_json(CHAT_PATH, body, expected_status=400)
    assert refusal["error"]["code"] == "context_length_exceeded"

    source = cluster.describe_new_node("source", *ENCODER_FLAGS, "--draft-model", draft_directory)
    cluster.start_node(source)
    wait_for_draft_state(source, "loaded")
    joiner = cluster.describe_new_node("joiner", *ENCODER_FLAGS)
    cluster.start_node(joiner)
    wait_for_draft_state(joiner, "loaded")
    reply = joiner.request_json(CHAT_PATH, body)
    assert reply["seqsplit"]["read_share"] < 1
    cluster.verify_response(reply["id"])

    joiner.stop(signal.SIGINT)
    [weights_path] = Path(joiner.data_dir).glob("draft-model/*/model.safetensors")
    weights = weights_path.read_bytes()
    weights_path.write_bytes(weights[:-7] + b"bit rot")
    cluster.start_node(joiner)
    wait_for_draft_state(joiner, "loaded")
    assert weights_path.read_bytes() == weights


def test_draft_model_takes_its_memory_from_a_budget_that_is_large_enough(
    start_cluster, offline_flags, draft_directory
):
    cluster = start_cluster(*offline_flags, model=MODEL, node_count=2)

    def start_node(node_id, draft_model, budget_mb, expected_state):
        flags = ("--draft-model", draft_model, "--memory-budget-mb", budget_mb)
        node = cluster.describe_new_node(node_id, *flags)
        cluster.start_node(node)
        return wait_for_draft_state(node, expected_state)

    failed = start_node("failed", draft_directory / "missing", 512, "failed")
    loaded = start_node("loaded", draft_directory, 512, "loaded")
    assert failed["memory_budget_bytes"] == loaded["memory_budget_bytes"]
    small = start_node("small", draft_directory, 128, "insufficient_memory")
    assert small["memory_budget_bytes"] > small["memory_bytes"] > 0


def test_draft_model_is_unloaded_for_a_session_and_returns(
    start_cluster, draft_directory, monkeypatch
):
    monkeypatch.setenv("HF_ENDPOINT", f"http://127.0.0.1:{reserve_port()}")
    flags = ("--borrow-calibration", "--selection-floor", 0.85, "--accuracy-floor", 1)
    cluster = start_cluster(
        *flags, *ENCODER_FLAGS, "--memory-budget-mb", 256, model=WIDE_MODEL, node_count=2
    )
    node = cluster.describe_new_node(
        "large", *ENCODER_FLAGS, "--draft-model", draft_directory, "--memory-budget-mb", 256
    )
    cluster.start_node(node)
    wait_for_draft_state(node, "loaded")
    wait_until(node.is_ready)
    token_limit = node.request_json("/v1/models")["data"][0]["max_model_len"]
    with open_admitted_request(node, build_body(0, token_limit - 64, 64)) as response:
        assert json.load(response)["usage"]["completion_tokens"] == 64
    assert "the draft model is unloaded" in cluster.log_path.read_text()
    wait_for_draft_state(node, "loaded")


def test_drafted_answer_is_exact_after_its_owner_is_killed(start_cluster, offline_flags):
    """The draft model is the main model with 4-bit weights, so it agrees with many tokens."""
    token_count = 3000
    cluster = start_cluster(*offline_flags, "--draft-model", MODEL, model=MODEL)

    def get_speculation(node):
        return node.request_json("/v1/cluster")["speculation"]

    wait_until(lambda: all(get_speculation(node)["memory_bytes"] for node in cluster.nodes), 120)
    body = build_chat_body(token_count=token_count, top_k=3, logprobs=True, stream=True)
    with cluster.nodes[0].open_url(CHAT_PATH, body) as response:
        chunks = list(itertools.islice(read_events(response), 20))
        [owner, *_] = wait_until(
            lambda: [node for node in cluster.nodes if get_speculation(node)["correct_token_count"]]
        )
        owner.stop()
    survivor = next(node for node in cluster.nodes if node is not owner)

    def resume_stream():
        with survivor.open_url(f"/v1/streams/{chunks[0]['id']}?starting_after=19") as response:
            return response.status == 200 and list(read_events(response))

    chunks += wait_until(resume_stream, 120)
    assert [chunk["seqsplit"]["index"] for chunk in chunks] == list(range(token_count))
    cluster.verify_response(chunks[0]["id"], survivor)


def test_expansion_finds_the_clause_for_a_german_request_but_selects_nothing(
    start_cluster, tmp_path
):
    """The smallest model that follows the examples stands in for the shipped draft model."""
    model = "random:tiny,positions=65536"  # It can read the whole contract.
    flags = write_table(tmp_path, model)
    cluster = start_cluster(*flags, "--draft-model", "none", model=model, node_count=2)
    question = "Welche Versicherungen muss der Lieferant abschließen?"
    body = build_chat_body(f"{SUPPLY_AGREEMENT}\n\nQuestion: {question}", scope="passages")

    def has_clause_among_sources(node, response_id):
        wait_until(lambda: "embedding_cache_bytes" in node.request_json("/v1/cluster"), 300)
        sources = node.request_json(f"/v1/records/{response_id}/sources")["data"]
        # That is the share which the table's step would read.
        assert sum(len(source["text"]) for source in sources) < 0.12 * len(SUPPLY_AGREEMENT)
        return any("additional insured" in source["text"] for source in sources)

    node = cluster.describe_new_node("expander", "--draft-model", "ibm-granite/granite-4.0-350m")
    cluster.start_node(node)
    wait_for_draft_state(node, "loaded")
    wait_until(lambda: "embedding_cache_bytes" in node.request_json("/v1/cluster"), 300)
    # No score covers a search by the draft model's headings alone.
    long_body = body | {"max_tokens": 40000}  # Only passages would leave room for this limit.
    assert (
        node.request_json(CHAT_PATH, long_body, 400)["error"]["code"] == "context_length_exceeded"
    )
    reply = node.request_json(CHAT_PATH, body)
    assert "read_share" not in reply["seqsplit"]
    assert has_clause_among_sources(node, reply["id"])
    assert not has_clause_among_sources(cluster.nodes[0], reply["id"])


def test_shipped_steps_name_the_hash_of_their_draft_model():
    table_directory = Path(__file__).parents[2] / "src/plan/calibration_tables"
    table = json.loads((table_directory / "granite-3.3-8b-instruct.json").read_text())
    flags = ("--model", table["draft_model"], "--weight-bits", DRAFT_WEIGHT_BIT_COUNT)
    model_hash = json.loads(run_seqsplit("model", *flags).stdout)["model_hash"]
    rankings = [step["ranking"] for step in table["selection_steps"]]
    hashes = {ranking["draft_model_hash"] for ranking in rankings if ranking["uses_draft_model"]}
    assert hashes == {model_hash}
