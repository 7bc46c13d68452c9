"""`seqsplit extract` and the flex service tier, on real nodes."""

import contextlib
import csv
import http.client
import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from email.message import EmailMessage

import pytest
from api_support import CHAT_PATH, SLOW_MODEL, build_chat_body, build_pdf, create_openai_client
from document_support import build_docx, build_paragraph, encode_image, scan_first_page
from local_cluster import BINARY_PATH, LocalCluster, run_seqsplit, wait_until
from mock_node import DONE, format_error, run_mock_nodes

# Random weights can give only this value, so its page is known.
SCHEMA = {
    "properties": {"landlord": {"enum": ["=Acme GmbH"]}, "is_signed": {"type": "boolean"}},
    "required": ["landlord"],
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("extraction") / "cluster"
    with LocalCluster(directory, node_count=2, model="random:tiny,positions=6144") as cluster:
        yield cluster


@pytest.fixture
def documents(tmp_path):
    (tmp_path / "schema.json").write_text(json.dumps(SCHEMA))
    (tmp_path / "documents/2026").mkdir(parents=True)
    return tmp_path / "documents"


def extract_fields(cluster, documents, *options, check=True):
    arguments = ["extract", documents, "--schema", "schema.json", *options]
    return cluster.run_command(*arguments, cwd=documents.parent, check=check)


def count_answers(cluster):
    return sum(node.get_metric("seqsplit_http_first_token_seconds_count") for node in cluster.nodes)


def read_csv_rows(path):
    with path.open(encoding="utf-8-sig", newline="") as file:
        return {row["file"]: row for row in csv.DictReader(file)}


def test_every_format_gets_a_row_and_a_second_run_reads_only_changed_files(cluster, documents):
    (documents / "lease.pdf").write_bytes(build_pdf(["Lease", "The landlord is Acme GmbH."]))
    word_file = build_docx(build_paragraph("Acme GmbH lets the office."))
    (documents / "2026/Büro, neu.docx").write_bytes(word_file)
    (documents / "long.txt").write_text("Acme GmbH lets it.\n" + "The rent is due.\n" * 400)
    (documents / "broken.pdf").write_bytes(b"%PDF-1.7 truncated")
    (documents / "~$lock.docx").write_bytes(b"\x05")

    result = extract_fields(cluster, documents, check=False)
    assert result.returncode == 1
    assert "1 of 4 files failed" in result.stderr
    rows = read_csv_rows(documents.parent / "extracted.csv")
    assert rows.pop("broken.pdf")["error"]
    pages = {
        name: (row["landlord"], row["landlord page"], row["error"]) for name, row in rows.items()
    }
    assert pages == {
        "2026/Büro, neu.docx": ("'=Acme GmbH", "1", ""),
        "lease.pdf": ("'=Acme GmbH", "2", ""),
        "long.txt": ("'=Acme GmbH", "1", ""),
    }
    assert cluster.nodes[0].request_json("/v1/records")["data"] == []

    answer_count = count_answers(cluster)
    (documents / "broken.pdf").write_bytes(build_pdf(["Repaired by Acme GmbH."]))
    second_result = extract_fields(cluster, documents)
    # Each of one file's two fields has a request, and at most a retry and a verdict.
    assert 2 <= count_answers(cluster) - answer_count <= 6
    assert "1/1 files" in second_result.stderr
    assert read_csv_rows(documents.parent / "extracted.csv").items() > rows.items()

    answer_count = count_answers(cluster)
    extract_fields(cluster, documents)
    assert count_answers(cluster) == answer_count


def test_file_is_read_again_once_its_ocr_language_is_installed(cluster, documents):
    script = 'mount -t tmpfs none /usr/share/tesseract-ocr && exec "$@"'
    namespace_command = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
    if subprocess.run([*namespace_command, "true"]).returncode != 0:
        pytest.skip("cannot mount in a namespace")
    scan = scan_first_page(build_pdf(["The landlord of the whole building is Acme GmbH."]))
    mail = EmailMessage()
    mail["From"], mail["Subject"] = "ana@example.com", "Lease"
    mail.set_content("Please see the attached scan.")
    mail.add_attachment(encode_image(scan, "PNG"), "image", "png", filename="scan.png")
    (documents / "scan.eml").write_bytes(mail.as_bytes())
    command = [BINARY_PATH, "extract", documents, "--schema", "schema.json"]
    command += ["--cluster", cluster.cluster_file]
    subprocess.run([*namespace_command, *command], cwd=documents.parent, check=True)
    output_path = documents.parent / "extracted.csv"
    assert read_csv_rows(output_path)["scan.eml"]["landlord page"] == ""

    extract_fields(cluster, documents)
    assert read_csv_rows(output_path)["scan.eml"]["landlord page"] != ""


def test_equal_text_of_a_changed_file_needs_no_request(cluster, documents):
    (documents / "lease.txt").write_text("Acme GmbH lets it.")
    extract_fields(cluster, documents)
    answer_count = count_answers(cluster)
    (documents / "lease.txt").write_text("Acme GmbH lets it.", encoding="utf-16")
    assert "1/1 files" in extract_fields(cluster, documents).stderr
    assert count_answers(cluster) == answer_count


def test_row_without_values_has_a_warning(cluster, documents):
    (documents / "lease.txt").write_text("Lease")
    (documents.parent / "schema.json").write_text('{"properties": {"rent": {"type": "null"}}}')
    extract_fields(cluster, documents)
    assert "no value" in read_csv_rows(documents.parent / "extracted.csv")["lease.txt"]["warnings"]


def test_field_can_refer_to_the_schema_of_another_field(cluster, documents):
    (documents / "lease.txt").write_text("Lease of Acme GmbH")
    properties = {"landlord": {"$ref": "#/$defs/party"}, "owner": {"$ref": "#/properties/landlord"}}
    schema = {"properties": properties, "required": ["owner"]}
    schema["$defs"] = {"party": {"enum": ["Acme GmbH"]}}
    (documents.parent / "schema.json").write_text(json.dumps(schema))
    extract_fields(cluster, documents)
    assert read_csv_rows(documents.parent / "extracted.csv")["lease.txt"]["owner"] == "Acme GmbH"


def test_killed_run_continues(cluster, documents):
    file_count = 8
    for index in range(file_count):
        (documents / f"{index}.txt").write_text(f"Lease {index} of Acme GmbH")
    output_path = documents / "rows.jsonl"
    command = [BINARY_PATH, "extract", documents, "--schema", "schema.json", "--jobs", "1"]
    command += ["--output", output_path, "--cluster", cluster.cluster_file]
    with subprocess.Popen(command, cwd=documents.parent) as process:
        wait_until(output_path.exists)
        process.send_signal(signal.SIGKILL)
    result = extract_fields(cluster, documents, "--output", output_path)
    assert f"{file_count} files" not in result.stderr
    rows = list(map(json.loads, output_path.read_text().splitlines()))
    assert [(list(row["values"]), row["error"]) for row in rows] == file_count * [
        (["landlord", "is_signed"], None)
    ]


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ([], "--fields"),
        (["--fields", "rent,rent"], "repeated"),
        (["--fields", "rent", "-o", "rows.xlsx"], ".csv or .jsonl"),
        (["--fields", "rent", "-o", "budget.csv"], "not from an earlier run"),
        (["--fields", "rent", "--api-key", "wrong"], "401"),
        (["--schema", "unsupported.json"], "uniqueItems"),
    ],
)
def test_bad_options_are_refused(cluster, documents, options, expected_message):
    (documents / "lease.txt").write_text("Lease")
    (documents.parent / "budget.csv").write_text("precious")
    schema = {"properties": {"rooms": {"type": "array", "uniqueItems": True}}}
    (documents.parent / "unsupported.json").write_text(json.dumps(schema))
    result = cluster.run_command("extract", documents, *options, cwd=documents.parent, check=False)
    assert result.returncode != 0
    assert expected_message in result.stderr
    assert (documents.parent / "budget.csv").read_text() == "precious"


def test_flex_requests_wait_where_others_are_refused(start_cluster):
    node = start_cluster(node_count=2, model=SLOW_MODEL, deadline_ms=1).nodes[0]
    node.request_json(CHAT_PATH, build_chat_body("Lease " * 50), expected_status=422)
    client = create_openai_client(node)

    def request_tier(index):
        messages = [{"role": "user", "content": f"Lease {index} " * 50}]
        return client.chat.completions.create(
            model="any", messages=messages, max_tokens=4, service_tier="flex"
        ).service_tier

    with ThreadPoolExecutor(12) as pool:
        assert list(pool.map(request_tier, range(12))) == 12 * ["flex"]


def test_flex_queue_is_bounded_for_each_person(start_cluster):
    node = start_cluster(node_count=2, model=SLOW_MODEL).nodes[0]
    body = build_chat_body("Lease " * 900, 500, service_tier="flex", stream=True)
    with contextlib.ExitStack() as stack:
        for _ in range(80):
            connection = http.client.HTTPConnection(node.url.removeprefix("http://"))
            stack.callback(connection.close)
            headers = {"Authorization": f"Bearer {node.api_key}"}
            connection.request("POST", CHAT_PATH, json.dumps(body), headers)
        wait_until(lambda: node.get_metric("seqsplit_http_errors_total", code="flex_queue_full"))
        node.complete_chat()


def test_changed_output_is_never_replaced(cluster, documents):
    (documents / "lease.txt").write_text("Lease")
    extract_fields(cluster, documents)
    output_path = documents.parent / "extracted.csv"
    output_path.write_text("reviewed")
    assert "was changed" in extract_fields(cluster, documents, check=False).stderr
    assert output_path.read_text() == "reviewed"


def test_linked_directory_is_read_once_despite_a_cycle(cluster, documents):
    archive = documents.parent / "archive"
    archive.mkdir()
    (archive / "old.txt").write_text("Lease")
    (archive / "current").symlink_to(documents)
    (documents / "archive").symlink_to(archive)
    (documents / "new.txt").write_text("Lease")
    extract_fields(cluster, documents)
    assert set(read_csv_rows(documents.parent / "extracted.csv")) == {"archive/old.txt", "new.txt"}


def test_other_weights_under_the_same_name_are_another_model(start_cluster, documents):
    cluster = start_cluster("--weight-bits", 4, node_count=2)
    (documents / "lease.txt").write_text("Lease")
    extract_fields(cluster, documents)
    cluster.run_command("set-model", cluster.model, "--weight-bits", 8)
    wait_until(lambda: all(node.is_ready() for node in cluster.nodes))
    assert count_answers(cluster) == 0
    extract_fields(cluster, documents)
    assert count_answers(cluster) > 0


def test_answer_of_another_model_than_the_runs_is_not_stored(documents):
    (documents / "lease.txt").write_text("Lease")
    answer = {"value": None, "verbatim_quote": ""}
    chunk = {"id": "resp_1", "choices": [{"delta": {"content": json.dumps(answer)}}]}
    chunk["seqsplit"] = {"index": 0, "model_hash": "new"}
    with run_mock_nodes() as start_node:
        node = start_node([200, f"data: {json.dumps(chunk)}\n\n".encode(), DONE])
        node.files = {"/v1/models/default": b'{"model_hash": "old"}', "/v1/cluster": b"{}"}
        arguments = ["extract", documents, "--fields", "landlord", "--url", node.url]
        result = run_seqsplit(*arguments, "--api-key", "key", cwd=documents.parent, check=False)
    assert result.returncode == 1 and "model has changed" in result.stderr


def extract_from_halves(directory, first_values, second_values, schema=None):
    """Returns the row of a document that a mock node refuses whole, and answers in halves."""
    (directory / "documents").mkdir(exist_ok=True)
    (directory / "documents/lease.txt").write_text(
        "First\n" + "Acme and Bolt sign this lease.\n" * 40 + "Last"
    )
    properties = {name: {} for name in first_values}
    (directory / "schema.json").write_text(json.dumps(schema or {"properties": properties}))

    def answer_request(body):
        document, question = (part["text"] for part in json.loads(body)["messages"][0]["content"])
        if "First" in document and "Last" in document:
            return [400, format_error("context_length_exceeded")]
        values = first_values if "First" in document else second_values
        answer = {"value": values[question.split()[1]], "verbatim_quote": ""}
        chunk = {"id": "resp_1", "choices": [{"delta": {"content": json.dumps(answer)}}]}
        chunk["seqsplit"] = {"index": 0}
        return [200, f"data: {json.dumps(chunk)}\n\n".encode(), DONE]

    with run_mock_nodes() as start_node:
        node = start_node(*[answer_request] * 3 * len(first_values))
        node.files = {"/v1/models/default": b"{}", "/v1/cluster": b"{}"}
        arguments = ["extract", "documents", "--schema", "schema.json", "--output", "rows.jsonl"]
        run_seqsplit(*arguments, "--url", node.url, "--api-key", "key", cwd=directory)
    row = json.loads((directory / "rows.jsonl").read_text())
    for name in first_values:  # The answers have no quotes.
        row["warnings"].remove(f"No passage confirms the value of '{name}'. Check it.")
    return row


def test_field_with_different_values_in_two_halves_has_a_warning(tmp_path):
    first_values = {"rent": "900", "law": None, "term": "1 year"}
    row = extract_from_halves(tmp_path, first_values, first_values | {"rent": "950", "law": "AT"})
    assert row["values"] == {"rent": "900", "law": "AT", "term": "1 year"}
    [warning] = row["warnings"]
    assert "different values for 'rent'" in warning


def test_extracted_list_has_the_items_of_both_halves(tmp_path):
    first_values = {"parties": ["Acme", "Bolt"], "fees": [5, 5], "site": {"id": None, "units": [1]}}
    second_values = {"parties": ["Bolt", "Cole"], "fees": [7], "site": {"id": "A", "units": [2]}}
    properties = {
        "parties": {"anyOf": [{"$ref": "#/$defs/names"}, {"type": "null"}]},
        "fees": {"type": "array"},
        "site": {"type": "object"},
    }
    schema = {"properties": properties, "$defs": {"names": {"type": "array", "maxItems": 3}}}
    row = extract_from_halves(tmp_path, first_values, second_values, schema)
    assert row["values"] == {
        "parties": ["Acme", "Bolt", "Cole"],
        "fees": [5, 5, 7],
        "site": {"id": "A", "units": [1, 2]},
    }
    assert ["joins the lists" in warning for warning in row["warnings"]] == [True] * 3
    # A second run uses the stored result, and not these answers.
    assert extract_from_halves(tmp_path, first_values, first_values, schema) == row


@pytest.mark.parametrize(
    "value_schema, first_value, second_value",
    [
        ({"maxItems": 1}, [1], [2]),
        ({"prefixItems": [{}, {}]}, ["EUR", 1], ["USD", 2]),
        ({"enum": [[1], [2]]}, [1], [2]),
        ({"anyOf": [{"items": {"type": "number"}}, {"items": {"type": "string"}}]}, [1], ["a"]),
        ({"properties": {"units": {"maxItems": 1}}}, {"units": [1]}, {"units": [2]}),
        ({}, {"id": "A", "units": [1]}, {"id": "B", "units": [2]}),
    ],
)
def test_lists_are_not_joined_against_the_schema_or_across_different_objects(
    tmp_path, value_schema, first_value, second_value
):
    schema = {"properties": {"site": {"$ref": "#/$defs/site"}}, "$defs": {"site": value_schema}}
    row = extract_from_halves(tmp_path, {"site": first_value}, {"site": second_value}, schema)
    assert row["values"] == {"site": first_value}
    [warning] = row["warnings"]
    assert "different values for 'site'" in warning
