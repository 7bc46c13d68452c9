"""Answers from digests, with a routing probe whose heads are constants."""

import json

import pytest
from api_support import CHAT_PATH, SAMPLES_DIRECTORY, build_chat_body, read_events
from local_cluster import LocalCluster, run_seqsplit, wait_until
from routing_benchmark.layouts import DIGEST_NOTE, build_page_content

from answers.test_passages import decode_kept_text, read_record

# Each byte is a token, and the supply agreement exceeds the context.
MODEL = "random:tiny,positions=16384"
CONTRACT = (SAMPLES_DIRECTORY / "supply-agreement.txt").read_text()
SCORED_TOKEN_COUNT = 50000
SUMMARY_HEAD, RISK_REVIEW_HEAD, EVERY_WORD_HEAD = 0, 1, 6


def build_constant_probe(hidden_size, kind_head_index):
    """Every request is about the whole document, and every line is a document's."""

    def build_heads(head_count, positive_index, feature_count):
        weights = {"weight_scale": 0, "weights": "0000" * feature_count}
        return [{"bias": 9 if i == positive_index else -9, **weights} for i in range(head_count)]

    fields = {"layer_count": 1, "threshold": 1, "true_positive_rate": 1, "false_positive_rate": 0}
    return {
        "feature_version": 2,
        "request_probe": {
            **fields,
            "heads": build_heads(6, None, 2 * hidden_size),
            "whole_document_heads": build_heads(7, kind_head_index, 2 * hidden_size),
        },
        "line_probe": {**fields, "heads": build_heads(2, 0, hidden_size)},
    }


def create_cluster(directory, kind_head_index=SUMMARY_HEAD):
    model = json.loads(run_seqsplit("model", "--model", MODEL).stdout)
    task = {"task": "summary", "question_count": 100, "whole_document_score": 1}
    steps = [
        {
            "name": f"digest-{share}",
            "share": share,
            "prompt_token_count": SCORED_TOKEN_COUNT,
            "compression_name": "lossless",
            "score": score,
            "tasks": [{**task, "score": score}],
        }
        for share, score in ((0.08, 0.99), (0.16, 0.96))
    ]
    table = {
        "format_version": 4,
        "numerics_version": 2,
        "model_hash": model["model_hash"],
        "head_scores": [],
        "ladder": [],
        "digest_steps": steps,
        "routing_probe": build_constant_probe(model["hidden_size"], kind_head_index),
    }
    (directory / "table.json").write_text(json.dumps(table))
    flags = ("--calibration-file", directory / "table.json", "--selection-floor", 0.95)
    return LocalCluster(directory / "cluster", *flags, model=MODEL)


def build_request(document=CONTRACT, **fields):
    return build_chat_body(build_page_content(document, "Summarize it."), **fields)


def test_largest_permitted_digest_is_read_and_scope_reads_everything(tmp_path):
    with create_cluster(tmp_path) as cluster:
        node = cluster.nodes[0]

        def read_digest():
            reply = node.request_json(CHAT_PATH, build_request(deadline_ms=60000))
            assert reply["seqsplit"]["read_kind"] == "digest"
            return decode_kept_text(read_record(cluster, reply))

        digest = read_digest()
        assert 0.14 * SCORED_TOKEN_COUNT < len(digest) <= 0.16 * SCORED_TOKEN_COUNT
        assert CONTRACT[:200] in digest
        assert "Summarize it." in digest
        error = node.request_json(CHAT_PATH, build_request(scope="whole"), 400)["error"]
        assert error["code"] == "context_length_exceeded"
        error = node.request_json(CHAT_PATH, build_request(deadline_ms=1), 422)["error"]
        assert DIGEST_NOTE in error["message"]
        cluster.run_command("settings", "selection_floor=0.98")
        wait_until(lambda: len(read_digest()) <= 0.08 * SCORED_TOKEN_COUNT)


def test_answer_from_a_digest_survives_a_crash_and_verifies(tmp_path):
    with create_cluster(tmp_path) as cluster:
        body = build_request(token_count=2000, stream=True, deadline_ms=60000)
        with cluster.nodes[2].open_url(CHAT_PATH, body) as response:
            first = next(read_events(response))
            cluster.nodes[2].stop()
        assert first["seqsplit"]["read_share"] < 0.2

        def resume_stream():
            path = f"/v1/streams/{first['id']}?starting_after=0"
            with cluster.nodes[0].open_url(path) as response:
                return response.status == 200 and list(read_events(response))

        tokens = [event["seqsplit"] for event in wait_until(resume_stream)]
        assert [token["index"] for token in tokens] == list(range(1, 2000))
        cluster.verify_response(first["id"])


@pytest.mark.parametrize(
    ("kind_head_index", "reason"),
    [(EVERY_WORD_HEAD, "needs every word"), (RISK_REVIEW_HEAD, "risk review")],
)
def test_request_without_a_digest_or_its_score_is_never_cut(tmp_path, kind_head_index, reason):
    with create_cluster(tmp_path, kind_head_index) as cluster:
        node = cluster.nodes[0]
        error = node.request_json(CHAT_PATH, build_request(), 400)["error"]
        assert error["code"] == "context_length_exceeded"
        body = build_request(CONTRACT[:14000], deadline_ms=1)
        assert reason in node.request_json(CHAT_PATH, body, 422)["error"]["message"]
