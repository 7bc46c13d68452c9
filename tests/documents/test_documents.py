"""POST /v1/documents on text, mail and HTML files; its progress and refusals."""

import contextlib
import json
import os
import signal
import subprocess
from email.message import EmailMessage
from pathlib import Path

import pytest
from api_support import build_pdf
from document_support import build_docx, build_paragraph, build_zip, encode_image, scan_first_page
from local_cluster import BINARY_PATH, wait_until
from PIL import Image

OLE_SIGNATURE = bytes.fromhex("d0cf11e0a1b11ae1")
TEXT = "§ 1 “Fee”: €5\nSecond line"


@pytest.fixture
def convert(cluster):
    def convert_bytes(file_bytes, expected_status=200, query=""):
        return cluster.nodes[0].request_json("/v1/documents" + query, file_bytes, expected_status)

    return convert_bytes


def build_scan(image, page_count):
    return encode_image(image, "PDF", save_all=True, append_images=[image] * (page_count - 1))


def test_stream_has_the_progress_of_ocr_and_then_the_result(cluster):
    scan = build_scan(scan_first_page(build_pdf(["The fee is $7,250."])), 2)
    with cluster.nodes[0].open_url("/v1/documents?stream=true", scan) as response:
        *reports, result = [json.loads(line[5:]) for line in response if line.startswith(b"data:")]
    assert {report["page_count"] for report in reports} == {2}
    assert result["text"] == "The fee is $7,250.\n\fThe fee is $7,250."
    assert result["warnings"][0].endswith("pages: 1-2.")


def test_mail_has_its_body_once_and_its_attachments(convert):
    message = EmailMessage()
    message["From"], message["Subject"] = "ana@example.com", "Gebühr"
    message.set_content("Fee: €40", charset="windows-1252", cte="quoted-printable")
    message.add_alternative(
        "<p>Fee: <b>€40</b>", subtype="html", charset="windows-1252", cte="base64"
    )
    attachments = {
        "a.pdf": build_pdf(["Term"]),
        "b.docx": build_docx(build_paragraph("Price")),
        "c.bin": b"\0\1",
    }
    for name, content in attachments.items():
        message.add_attachment(content, "application", "octet-stream", filename=name)
    document = convert(message.as_bytes())
    assert [line for line in document["text"].splitlines() if line] == [
        "From: ana@example.com",
        "Subject: Gebühr",
        "Fee: €40",
        "[attachment: a.pdf]",
        "Term",
        "[attachment: b.docx]",
        "Price",
        "[not read: c.bin]",
    ]
    assert 'do not cover "c.bin"' in document["warnings"][0]


@pytest.mark.parametrize("line_end", [b"\r\n", b"\r", b" \n"])
def test_mail_is_decoded_with_any_line_ends(convert, line_end):
    header = b"From: a@example.com" + line_end + b"Content-Transfer-Encoding: quoted-printable"
    mail = header + line_end + line_end.strip(b" ") + b"Fee: 1=" + line_end + b"2"
    assert convert(mail)["text"].endswith("Fee: 12")


def test_html_reads_as_displayed(convert):
    html = """<!DOCTYPE html><meta charset="windows-1252"><script>let fee;</script>
        <ol type="a" start="2"><li>Pay <del>€5</del> €7<sup>1</sup>
        <span style="display: none">never</span><li><input type="checkbox" checked> Renew</ol>
        <table><tr><td rowspan="2">Fee<td colspan="2">0<tr><td><td>9</table>"""
    assert convert(html.encode("windows-1252"))["text"].splitlines() == [
        "b. Pay [deleted: €5] €7^1",
        "c. ☒ Renew",
        "| Fee | 0 | 0 |",
        "| Fee |  | 9 |",
    ]


def test_multipart_upload_is_refused(cluster):
    headers = {"Content-Type": "multipart/form-data; boundary=x"}
    reply = cluster.nodes[0].request_json("/v1/documents", b"--x", 415, headers=headers)
    assert "--data-binary" in reply["error"]["message"]


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_text_with_a_byte_order_mark_and_crlf_equals_clean_text(convert, encoding):
    file_bytes = ("\ufeff" + TEXT + "\n").replace("\n", " \r\n").encode(encoding)
    assert convert(file_bytes) == convert(TEXT.encode())
    assert convert(file_bytes)["text"] == TEXT


@pytest.mark.parametrize("encoding", ["windows-1252", "windows-1251", "gb18030"])
def test_named_code_page_does_not_garble_utf8_text(convert, encoding):
    text = "Zoë Lefèvre-Šimek pays €900."
    assert convert(text.encode(), query=f"?encoding={encoding}")["text"] == text


def test_ansi_text_is_read_once_its_code_page_is_named(convert):
    file_bytes = ("Title\n" + TEXT).encode("windows-1252")
    assert "Line 2 " in convert(file_bytes, 422)["error"]["message"]
    assert convert(file_bytes, query="?encoding=windows-1252")["text"] == "Title\n" + TEXT


@pytest.mark.parametrize(
    ("build_file", "status", "cause"),
    [
        (lambda: build_pdf(["", ""]), 415, "scan"),
        (lambda: build_pdf(["Text"], encrypt="secret"), 415, "encrypted"),
        (lambda: build_pdf(["Text"])[:200], 422, "damaged"),
        (lambda: OLE_SIGNATURE + bytes(600), 415, ".doc"),
        (lambda: OLE_SIGNATURE + "EncryptedPackage".encode("utf-16-le"), 415, "encrypted"),
        (lambda: b"\xff\xd8\xff\xe0", 422, "image is damaged"),
        (lambda: build_scan(Image.new("1", (1700, 2200), 1), 301), 413, "limit is 300"),
        (lambda: build_pdf([""] * 2001), 413, "limit is 2000"),
        (lambda: b"\x7fELF\x02\x00\x00", 415, "zero bytes"),
        (lambda: b" \r\n", 422, "no text"),
        (lambda: build_zip({"content.xml": "<a/>"}), 415, "not a Word document"),
        (lambda: build_docx(build_paragraph("Text"))[:-30], 422, "damaged"),
        (lambda: build_docx("<w:p>"), 422, "damaged"),
        (lambda: build_docx("<w:sdt>" * 200_000 + "</w:sdt>" * 200_000), 422, "damaged"),
        (lambda: build_docx(" " * (129 << 20)), 413, "128 MiB"),
        (lambda: b"a" * (3 << 20), 413, "2 MiB"),
        (lambda: b"a" * (33 << 20), 413, "33554432 bytes"),
    ],
)
def test_refusal_names_the_cause(convert, build_file, status, cause):
    assert cause in convert(build_file(), status)["error"]["message"]
    assert convert(b"The node still works.")["token_count"] > 0


def find_child_process(parent_id):
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):  # The process has exited.
            if f"PPid:\t{parent_id}\n" in (path / "status").read_text():
                return int(path.name)
    return None


@pytest.mark.parametrize(
    ("signal_number", "expected_prefix"),
    [
        (signal.SIGSEGV, "The file is damaged"),
        (signal.SIGKILL, "The document converter was killed by SIGKILL"),
    ],
)
def test_converter_distinguishes_a_crashed_parser_from_a_killed_one(signal_number, expected_prefix):
    command = [BINARY_PATH.with_name("seqsplit-convert")]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as converter:
        # The parser is a child process, which waits for the file.
        os.kill(wait_until(lambda: find_child_process(converter.pid)), signal_number)
        output, _ = converter.communicate()
    assert converter.returncode == 1
    assert json.loads(output)["message"].startswith(expected_prefix)
