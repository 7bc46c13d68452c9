"""POST /v1/documents on PDF, DOCX and text files."""

import io
import zipfile

import pytest
from api_support import build_pdf
from reportlab.lib.pdfencrypt import StandardEncryption
from reportlab.pdfgen.canvas import Canvas

WORD_NAMESPACE = "http://schemas.openxmlformats.org/wordprocessingml/2006/main"
RELATIONSHIP_PREFIX = "http://schemas.openxmlformats.org/officeDocument/2006/relationships/"
OLE_SIGNATURE = bytes.fromhex("d0cf11e0a1b11ae1")
TEXT = "§ 1 “Fee”: €5\nSecond line"


@pytest.fixture
def convert(cluster):
    def convert_bytes(file_bytes, expected_status=200, query=""):
        return cluster.nodes[0].request_json("/v1/documents" + query, file_bytes, expected_status)

    return convert_bytes


def build_zip(entries):
    output = io.BytesIO()
    with zipfile.ZipFile(output, "w", zipfile.ZIP_DEFLATED, compresslevel=1) as archive:
        for name, content in entries.items():
            archive.writestr(name, content)
    return output.getvalue()


def build_relationships(targets):
    lines = [
        f'<Relationship Type="{RELATIONSHIP_PREFIX}{kind}" Target="{target}"/>'
        for kind, target in targets.items()
    ]
    return f"<Relationships>{''.join(lines)}</Relationships>"


def build_docx(body, **parts):
    entries = {
        f"word/{name}.xml": f'<w:{name} xmlns:w="{WORD_NAMESPACE}" xmlns:mc="mc">{xml}</w:{name}>'
        for name, xml in {"document": f"<w:body>{body}</w:body>", **parts}.items()
    }
    entries["_rels/.rels"] = build_relationships({"officeDocument": "/word/document.xml"})
    entries["word/_rels/document.xml.rels"] = build_relationships({n: f"{n}.xml" for n in parts})
    return build_zip(entries)


def build_run(text):
    return f'<w:r><w:t xml:space="preserve">{text}</w:t></w:r>'


def build_paragraph(*runs, properties=""):
    content = "".join(run if run.startswith("<") else build_run(run) for run in runs)
    return f"<w:p><w:pPr>{properties}</w:pPr>{content}</w:p>"


def build_list_properties(list_id, level_index):
    return f'<w:numPr><w:ilvl w:val="{level_index}"/><w:numId w:val="{list_id}"/></w:numPr>'


def build_level(index, number_format, text, extra=""):
    return (
        f'<w:lvl w:ilvl="{index}"><w:start w:val="1"/><w:numFmt w:val="{number_format}"/>'
        f'<w:lvlText w:val="{text}"/>{extra}</w:lvl>'
    )


NUMBERING = f"""
<w:abstractNum w:abstractNumId="7">
  {build_level(0, "upperRoman", "Article %1", '<w:pStyle w:val="Heading1"/>')}
  {build_level(1, "decimalZero", "%1.%2", '<w:pStyle w:val="Heading2"/><w:isLgl/>')}
  {build_level(2, "lowerLetter", "(%3)")}
  {build_level(3, "lowerRoman", "(%4)", '<w:lvlRestart w:val="0"/>')}
</w:abstractNum>
<w:num w:numId="1"><w:abstractNumId w:val="7"/></w:num>
<w:num w:numId="2"><w:abstractNumId w:val="7"/>
  <w:lvlOverride w:ilvl="0"><w:startOverride w:val="9"/></w:lvlOverride></w:num>
"""
STYLES = """
<w:style w:styleId="Heading1"><w:pPr><w:numPr><w:numId w:val="1"/></w:numPr></w:pPr></w:style>
<w:style w:styleId="Heading2"><w:basedOn w:val="Heading1"/></w:style>
<w:style w:styleId="Cycle"><w:basedOn w:val="Cycle"/></w:style>
"""


def test_docx_has_clause_numbers(convert):
    heading1, heading2 = '<w:pStyle w:val="Heading1"/>', '<w:pStyle w:val="Heading2"/>'
    cases = [
        (heading1, "Article I "),
        (heading2, "1.01 "),
        (build_list_properties(1, 2), "(a) "),
        (build_list_properties(1, 3), "(i) "),
        (build_list_properties(1, 2), "(b) "),
        (heading1 + build_list_properties(0, 0), ""),
        ('<w:pStyle w:val="Cycle"/>', ""),
        (heading1, "Article II "),
        (heading2, "2.01 "),
        (build_list_properties(1, 2), "(a) "),
        (build_list_properties(1, 3), "(ii) "),
        (build_list_properties(2, 0), "Article IX "),
        (build_list_properties(2, 0), "Article X "),
    ]
    body = "".join(build_paragraph("x", properties=properties) for properties, _ in cases)
    text = convert(build_docx(body, numbering=NUMBERING, styles=STYLES))["text"]
    assert text.splitlines() == [label + "x" for _, label in cases]


def test_docx_has_every_tracked_change_accepted(convert):
    numbered = build_list_properties(1, 2)
    deleted_run = "<w:del><w:r><w:delText>30</w:delText></w:r></w:del>"
    body = "".join(
        [
            build_paragraph("Pay in ", deleted_run, f"<w:ins>{build_run('60')}</w:ins>", " days"),
            build_paragraph(deleted_run, properties=numbered + "<w:rPr><w:del/></w:rPr>"),
            build_paragraph("Joined", properties="<w:rPr><w:del/></w:rPr>"),
            build_paragraph(" ", "clause", properties=numbered),
            build_paragraph(f"<w:moveFrom>{build_run('old')}</w:moveFrom>", "kept"),
            build_paragraph("<w:r><w:rPr><w:vanish/></w:rPr><w:t>hidden</w:t></w:r>", "shown"),
            build_paragraph("<w:r><w:instrText>REF _a</w:instrText></w:r>", "4.2"),
        ]
    )
    text = convert(build_docx(body, numbering=NUMBERING))["text"]
    assert text == "Pay in 60 days\n(a) Joined clause\nkept\nshown\n4.2"


def test_docx_lacks_text_that_is_struck_through_or_hidden_by_a_style(convert):
    def build_styled_run(text, properties):
        return f"<w:r><w:rPr>{properties}</w:rPr><w:t>{text}</w:t></w:r>"

    styles = (
        '<w:style w:styleId="Struck"><w:rPr><w:strike/></w:rPr></w:style>'
        '<w:style w:styleId="Deletion"><w:basedOn w:val="Struck"/></w:style>'
        '<w:style w:styleId="Note"><w:rPr><w:vanish/></w:rPr></w:style>'
    )
    deletion = '<w:rStyle w:val="Deletion"/>'
    body = build_paragraph(
        "$",
        build_styled_run("5", "<w:strike/>"),
        build_styled_run("4", "<w:dstrike/>"),
        build_styled_run("3", deletion),
        build_styled_run("6", deletion + '<w:strike w:val="0"/>'),
    ) + build_paragraph("Would accept $2", properties='<w:pStyle w:val="Note"/>')
    document = convert(build_docx(body, styles=styles))
    assert document["text"] == "$6"
    assert "struck through" in document["warnings"][0]


def test_docx_has_tables_notes_and_text_boxes(convert):
    def build_row(*texts, properties=""):
        cells = "".join(f"<w:tc>{build_paragraph(text)}</w:tc>" for text in texts)
        return f"<w:tr><w:trPr>{properties}</w:trPr>{cells}</w:tr>"

    rows = build_row("Item", "Fee") + build_row("Old", "1", properties="<w:del/>")
    box = f"<w:txbxContent>{build_paragraph('Boxed')}</w:txbxContent>"
    alternatives = f"<mc:Choice>{box}</mc:Choice><mc:Fallback>{box}</mc:Fallback>"
    body = (
        build_paragraph("Fees", '<w:r><w:footnoteReference w:id="5"/></w:r>')
        + f"<w:tbl>{rows}{build_row('', '2')}</w:tbl>"
        + build_paragraph(
            "See", f"<w:r><mc:AlternateContent>{alternatives}</mc:AlternateContent></w:r>"
        )
    )
    footnotes = f'<w:footnote w:id="5">{build_paragraph("Before tax.")}</w:footnote>'
    lines = convert(build_docx(body, footnotes=footnotes))["text"].splitlines()
    expected = ["Fees[1]", "| Item | Fee |", "|  | 2 |", "See", "Boxed", "[1] Before tax."]
    assert [line for line in lines if line] == expected


def test_docx_has_check_boxes(convert):
    box = '<w:checkBox><w:default w:val="1"/><w:checked w:val="0"/></w:checkBox>'
    field = f"<w:r><w:fldChar><w:ffData>{box}</w:ffData></w:fldChar></w:r>"
    symbol = '<w:r><w:sym w:font="Wingdings" w:char="F0FE"/></w:r>'
    body = build_paragraph(field, " Monthly ", symbol, " Yearly")
    assert convert(build_docx(body))["text"] == "☐ Monthly ☒ Yearly"


def test_pdf_has_its_pages_in_order_and_names_scanned_pages(convert):
    document = convert(build_pdf(["§ 1 “Fee”: €5", "", "Last page"]))
    assert document["text"] == "§ 1 “Fee”: €5\n\f\fLast page"
    assert document["warnings"] == [
        "These pages are blank or scanned, so answers do not cover them: 2."
    ]


def test_pdf_names_a_scanned_page_that_has_only_a_stamp(convert):
    document = convert(build_pdf(["The tenant pays rent. " * 20, "Envelope ID: 1234"]))
    assert document["warnings"] == [
        "These pages have very little text. If they are scans, answers do not cover them: 2."
    ]


def test_pdf_value_that_was_filled_in_has_its_label(convert):
    output = io.BytesIO()
    canvas = Canvas(output)
    canvas.setFont("Times-Roman", 12)
    canvas.drawString(50, 700, "Tenant name:")
    canvas.drawString(50, 650, "The deposit is ____________ and the rent is ____________ a month.")
    canvas.drawString(50, 600, "Pets are allowed.")
    canvas.setFont("Courier", 10)
    canvas.drawString(125, 651, "$6,000")
    canvas.drawString(270, 651, "$900")
    canvas.drawString(50, 400, "Signed")
    canvas.acroForm.textfield(name="tenant", value="Acme LLC", x=150, y=695, height=18)
    canvas.save()
    text = convert(output.getvalue())["text"]
    for expected in ("The deposit is $6,000", "and the rent is $900", "Tenant name: Acme LLC"):
        assert expected in text


def test_pdf_second_column_gets_no_label(convert):
    output = io.BytesIO()
    canvas = Canvas(output)
    for left, lines in (
        (50, ["Rent is due.", "Notice goes to:"]),
        (300, ["No pets.", "No signs."]),
    ):
        for index, line in enumerate(lines):
            canvas.drawString(left, 700 - 14 * index, line)
    canvas.save()
    assert convert(output.getvalue())["text"].endswith("to:\nNo pets.\nNo signs.")


def test_multipart_upload_is_refused(cluster):
    headers = {"Content-Type": "multipart/form-data; boundary=x"}
    reply = cluster.nodes[0].request_json("/v1/documents", b"--x", 415, headers=headers)
    assert "--data-binary" in reply["error"]["message"]


def test_pdf_sentence_that_wraps_is_one_line(convert):
    sentence = "the tenant shall pay " * 20 + "rent."
    assert convert(build_pdf([sentence]))["text"] == sentence


def test_pdf_that_opens_without_a_password_is_read(convert):
    encryption = StandardEncryption("", "owner", canModify=0)
    assert convert(build_pdf(["Signed"], encrypt=encryption))["text"] == "Signed"


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_text_with_a_byte_order_mark_and_crlf_equals_clean_text(convert, encoding):
    file_bytes = ("\ufeff" + TEXT + "\n").replace("\n", " \r\n").encode(encoding)
    assert convert(file_bytes) == convert(TEXT.encode())
    assert convert(file_bytes)["text"] == TEXT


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
        (lambda: b"{\\rtf1 Text}", 415, "RTF"),
        (lambda: b"\xff\xd8\xff\xe0", 415, "image"),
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
