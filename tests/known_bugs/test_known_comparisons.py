"""The known issues of `compare` and `check`."""

import json
from collections.abc import Callable

import pytest
from document_support import build_docx, build_paragraph, draw_pdf
from known_issues import check_known_issue, mark_known_issue
from local_cluster import run_seqsplit


@pytest.fixture
def run_report(tmp_path):
    """Returns a function that runs a command on files with `contents`, and parses its JSON."""

    def run_command(command, *contents):
        paths = [tmp_path / str(index) for index in range(len(contents))]
        for path, content in zip(paths, contents, strict=True):
            path.write_bytes(content.encode() if isinstance(content, str) else content)
        return json.loads(run_seqsplit(command, "--json", *paths).stdout)

    return run_command


@mark_known_issue("a PDF's signature blocks are read by columns, and a Word table by rows")
def test_pdf_with_signature_blocks_equals_its_word_file(run_report):
    rows = [("LANDLORD", "TENANT"), ("By: ________", "By: ________"), ("Name: Al", "Name: Bo")]
    rows_xml = "".join(
        f"<w:tr>{''.join(f'<w:tc>{build_paragraph(cell)}</w:tc>' for cell in row)}</w:tr>"
        for row in rows
    )

    def paint(canvas):
        for index, (left_text, right_text) in enumerate(rows):
            canvas.drawString(60, 700 - 14 * index, left_text)
            canvas.drawString(320, 700 - 14 * index, right_text)

    docx = build_docx(f"<w:tbl>{rows_xml}</w:tbl>")
    changes = run_report("compare", docx, draw_pdf(paint))["changes"]
    check_known_issue(changes == [], changes)


@mark_known_issue("a label's width can explain a row's tabs")
def test_value_in_another_column_than_its_tabs_is_a_change(
    run_report: Callable[..., dict],
) -> None:
    tabs = "Item\tLandlord\tTenant\nRoof\t$500"
    report = run_report("compare", tabs, "| Item | Landlord | Tenant |\n| Roof |  | $500 |")
    check_known_issue(report["changes"], report)


@mark_known_issue("a repeated heading has the same text")
def test_copy_of_a_first_row_at_the_top_of_a_page_is_a_change(run_report):
    row = "| Cleaning | Tenant |\n"
    table = f"{row}| Roof | Landlord |\n\f"
    report = run_report("compare", f"{table}| Gas | Bank |", f"{table}{row}| Gas | Bank |")
    assert "Cleaning" in str(report)
    check_known_issue(report["changes"], report)
