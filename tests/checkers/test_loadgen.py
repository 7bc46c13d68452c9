"""Checks the load generator's workload, arithmetic and verification."""

import json
import subprocess
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest
from loadgen.documents import Document, resize_documents
from loadgen.report import build_report
from loadgen.runner import Result, send_request
from loadgen.verification import fetch_records, verify_records
from loadgen.workload import Workload, build_conversations
from local_cluster import BINARY_PATH
from seqsplit_client import Client, TokenEvent

LOADGEN_PATH = Path(__file__).parents[2] / "scripts/loadgen"
DOCUMENTS = [Document(f"{index}.txt", f"clause{index} " * 50) for index in range(4)]


def run_loadgen(cluster, tmp_path, options):
    command = [LOADGEN_PATH, "--cluster", cluster.directory / "cluster.json", *options.split()]
    command += ["--binary", BINARY_PATH, "--json", tmp_path / "report.json"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert (tmp_path / "report.json").exists(), process.stderr
    return process.returncode, json.loads((tmp_path / "report.json").read_text())


@pytest.mark.parametrize("arrivals", ["poisson", "burst"])
def test_workload_has_requested_rate_and_popularity(arrivals):
    workload = Workload(arrivals, rate_per_hour=20000, duration_s=3600, follow_up_probability=0.5)
    conversations = build_conversations(workload, DOCUMENTS, "run")
    assert len(conversations) == pytest.approx(20000, rel=0.05)
    counts = sorted(Counter(entry.document.name for entry in conversations).values(), reverse=True)
    assert [counts[0] / count for count in counts] == pytest.approx([1, 2, 3, 4], rel=0.1)
    assert sum(len(entry.questions) for entry in conversations) == pytest.approx(40000, rel=0.05)
    assert len({entry.first_line for entry in conversations}) == len(conversations)
    assert conversations == build_conversations(workload, DOCUMENTS, "run")


@pytest.mark.parametrize("token_count", [20, 1000])
def test_documents_are_cut_or_extended(token_count):
    documents = resize_documents(DOCUMENTS, token_count, lambda text: len(text.split()))
    assert [len(entry.text.split()) for entry in documents] == pytest.approx(
        [token_count] * 4, abs=2
    )
    assert documents[3].text.startswith("clause3")


def test_headline_counts_refusals_and_late_answers_as_misses():
    def build_result(outcome, *times_s, turn_index=0):
        tokens = [TokenEvent("id", 0, 0, "", "", "", None, None, "", time_s) for time_s in times_s]
        return Result(0, turn_index, "", 10, None, 10.25, outcome, "busy", tokens=tokens)

    results = [
        build_result("completed", 11, 11.5, 12),
        build_result("completed", 14.5),
        build_result("refused"),
        build_result("failed"),
        build_result("completed", 10.5, turn_index=1),
    ]
    report = build_report(results, origin_s=0, deadline_s=4)
    assert report["headline_share"] == 1 / 4
    assert report["refusals"] == {"busy": 1}
    assert report["distributions"]["first_token_s"]["p50"] == 1
    assert report["distributions"]["first_token_s"]["p99"] == 4.5
    assert report["distributions"]["tokens_per_second"]["max"] == 2
    assert report["distributions"]["refusal_latency_s"]["max"] == 0.25


def test_unseen_contracts_with_follow_ups(cluster, tmp_path):
    options = "--arrivals burst --requests 5 --rate-per-hour 90000 --tokens 1500 --max-tokens 8"
    options += " --follow-up-probability 0.5 --think-time-s 0 --deadline-ms 60000 --verify all"
    exit_status, report = run_loadgen(cluster, tmp_path, options)
    assert (exit_status, report["on_time_count"]) == (0, 5)
    assert report["verification"]["verified_count"] == 5 + report["follow_up_count"] > 5
    assert report["distributions"]["cached_tokens"]["max"] == 0
    assert 1500 < report["distributions"]["prompt_tokens"]["min"] < 1700
    assert report["distributions"]["predicted_over_measured"]["min"] > 0
    assert len(report["link_bytes"]) == 3


def test_refusal_is_a_miss_and_wrong_model_is_a_problem(cluster, tmp_path):
    options = "--arrivals sequential --requests 1 --max-tokens 4"
    exit_status, report = run_loadgen(
        cluster, tmp_path, f"{options} --tokens 30000 --deadline-ms 1"
    )
    assert (exit_status, report["headline_share"]) == (0, 0)
    assert report["refusals"] == {"deadline_unreachable": 1}
    options += " --tokens 100 --model random:tiny,seed=9"
    exit_status, report = run_loadgen(cluster, tmp_path, options)
    assert (exit_status, len(report["verification"]["problems"])) == (1, 1)


def test_verification_detects_changed_tokens(cluster):
    description = json.loads((cluster.directory / "cluster.json").read_text())
    client = Client(description["nodes"][0]["url"], description["api_key"])
    result = Result(0, 0, "", 0, client)
    send_request(result, [{"role": "user", "content": "Hi"}], {"max_tokens": 4, "min_tokens": 4})
    records, problems = fetch_records([result])
    command = [BINARY_PATH, "verify", "--model", "random:tiny", "--threads=1"]
    assert problems == verify_records(records, command) == []

    records[result.tokens[0].response_id]["tokens"][2]["token_id"] ^= 1
    assert len(verify_records(records, command)) == 1
    result.tokens[2] = replace(result.tokens[2], logits_hash="0" * 16)
    assert len(fetch_records([result])[1]) == 1
