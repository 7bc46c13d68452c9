"""An integer of 2^64 or more keeps its digits in POST /v1/exports and in `extract`."""

import io
import json
import re
import zipfile

import pytest
from local_cluster import run_seqsplit
from mock_node import DONE, run_mock_nodes

ACCOUNT_NUMBER = 40817810099910004312
FORMATS = ["csv", "docx", "xlsx"]


def export_value(cluster, file_format, value):
    """Returns the text of the exported file, or of all its ZIP entries."""
    body = {"format": file_format, "rows": [["Account"], [value]]}
    with cluster.nodes[0].open_url("/v1/exports", body) as response:
        content = response.read()
        assert response.status == 200, content
    if file_format == "csv":
        return content.decode()
    archive = zipfile.ZipFile(io.BytesIO(content))
    return "".join(archive.read(name).decode() for name in archive.namelist())


def extract_integer(directory, value):
    """Returns the CSV of an integer field, if the model gives `value`."""
    (directory / "documents").mkdir()
    (directory / "documents/invoice.txt").write_text(f"Pay to account {value}.")
    (directory / "schema.json").write_text('{"properties": {"account": {"type": "integer"}}}')
    delta = {"content": json.dumps({"verbatim_quote": "", "value": value})}
    chunk = {"id": "resp_1", "choices": [{"delta": delta}], "seqsplit": {"index": 0}}
    with run_mock_nodes() as start_node:
        node = start_node([200, f"data: {json.dumps(chunk)}\n\n".encode(), DONE])
        node.files = {"/v1/models/default": b"{}", "/v1/cluster": b"{}"}
        arguments = ["extract", "documents", "--schema", "schema.json", "--url", node.url]
        run_seqsplit(*arguments, "--api-key", "key", cwd=directory)
    return (directory / "extracted.csv").read_text()


@pytest.mark.parametrize("file_format", FORMATS)
def test_export_keeps_an_integer_of_20_digits(cluster, file_format):
    text = export_value(cluster, file_format, ACCOUNT_NUMBER)
    assert str(ACCOUNT_NUMBER) in text, re.findall(r"4\.08[\d.e+]+", text)


@pytest.mark.parametrize("file_format", FORMATS)
def test_export_keeps_an_integer_of_19_digits(cluster, file_format):
    value = ACCOUNT_NUMBER // 10
    assert str(value) in export_value(cluster, file_format, value)


def test_extract_keeps_an_integer_of_20_digits(tmp_path):
    text = extract_integer(tmp_path, ACCOUNT_NUMBER)
    assert str(ACCOUNT_NUMBER) in text, text


def test_extract_keeps_an_integer_of_19_digits(tmp_path):
    assert str(ACCOUNT_NUMBER // 10) in extract_integer(tmp_path, ACCOUNT_NUMBER // 10)
