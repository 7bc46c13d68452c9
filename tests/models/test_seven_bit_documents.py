"""A cluster gives only documents 7 bits, reuses their context, and equals its reference."""

import json

import pytest
from api_support import CHAT_PATH, build_chat_body
from local_cluster import LocalCluster

from models.test_coarse_summaries import FASTEST_PLAN_FLAGS, LEASE, write_table

MODEL = "random:tiny,layers=6,hidden=256,feed_forward=8192,positions=8192"
DOCUMENT_BYTE_COUNT = 2400
QUESTION = "\n\nQuestion: Who pays the rent?"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("seven-bits")
    table_path = write_table(directory / "table.json", MODEL)
    table = json.loads(table_path.read_text())
    [step] = table["ladder"]
    step["seven_bit_documents"] = True
    for measurement in step["measurements"]:
        measurement["accuracy_lower_bound"] = 0.97
    table_path.write_text(json.dumps(table | {"format_version": 4}))
    flags = ("--calibration-file", table_path, *FASTEST_PLAN_FLAGS)
    with LocalCluster(directory / "cluster", *flags, model=MODEL, node_count=2) as running_cluster:
        yield running_cluster


def request_record(cluster, contents, **fields):
    """Returns the verified record of a chat whose messages alternate between the two roles."""
    messages = [
        {"role": ("user", "assistant")[index % 2], "content": content}
        for index, content in enumerate(contents)
    ]
    node = cluster.nodes[0]
    reply = node.request_json(CHAT_PATH, build_chat_body() | {"messages": messages} | fields)
    cluster.verify_response(reply["id"])
    return node.request_json(f"/v1/records/{reply['id']}")


def list_seven_bit_texts(record):
    """A token of the model is a byte."""
    return [
        bytes(record["prompt_tokens"][token_range["begin"] : token_range["end"]])
        for token_range in record["plan"].get("seven_bit_ranges", [])
    ]


def cut_document(index):
    return f"Document: {index}.txt\n" + LEASE[index * DOCUMENT_BYTE_COUNT :][:DOCUMENT_BYTE_COUNT]


def test_second_question_and_later_turn_reuse_the_document(cluster):
    document = cut_document(1)
    first = request_record(cluster, [document + QUESTION])
    [text] = list_seven_bit_texts(first)
    assert text in document.encode() and len(text) > DOCUMENT_BYTE_COUNT / 2
    assert first["calibrated_accuracy"] == 0.97
    for contents in ([document + "\n\nQuestion: When?"], [document + QUESTION, "Ana.", "Why?"]):
        record = request_record(cluster, contents)
        assert record["cached_token_count"] > 0
        assert list_seven_bit_texts(record) == [text]


def test_question_reuses_a_prefilled_document(cluster):
    document = cut_document(2)
    body = {"messages": [{"role": "user", "content": document}]}
    with cluster.nodes[0].open_url("/v1/prefill", body) as response:
        response.read()
    record = request_record(cluster, [document + QUESTION])
    assert record["cached_token_count"] > 0
    [text] = list_seven_bit_texts(record)
    assert text in document.encode()


def test_request_above_the_measured_accuracy_reuses_no_seven_bit_row(cluster):
    contents = [cut_document(3) + QUESTION]
    assert list_seven_bit_texts(request_record(cluster, contents))
    record = request_record(cluster, contents, accuracy_floor=0.98)
    assert (record["cached_token_count"], record["calibrated_accuracy"]) == (0, 1)
    assert not list_seven_bit_texts(record)
