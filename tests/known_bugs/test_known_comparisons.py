"""The README's known issues of `compare` and `check`."""

import json

import pytest
from document_support import build_docx, build_paragraph, draw_pdf
from known_issues import check_known_issue, mark_known_issue
from local_cluster import run_seqsplit

CONTRACT = "1. Supply. The Seller ships bolts.\n2. Price. It is fixed. {}\n3. Law. It applies.\n"


@pytest.fixture
def run_report(tmp_path):
    """Returns a function that runs a command on files with `contents`, and parses its JSON."""

    def run_command(command, *contents):
        paths = [tmp_path / str(index) for index in range(len(contents))]
        for path, content in zip(paths, contents, strict=True):
            path.write_bytes(content.encode() if isinstance(content, str) else content)
        return json.loads(run_seqsplit(command, "--json", *paths).stdout)

    return run_command


def list_finding_types(run_report, sentence):
    return [item["type"] for item in run_report("check", CONTRACT.format(sentence))["findings"]]


@mark_known_issue("the patterns of references omit these forms")
@pytest.mark.parametrize(
    "sentence, expected_type",
    [
        ("It is subject to Sections 3 (Law) and 19 (Audit).", "missing_section"),
        ("It ends under Section 3 or 19.", "missing_section"),
        ("It gives notice under Section 19 of any defect.", "missing_section"),
        ("It ends under Section\n\f19 without notice.", "missing_section"),
        ("The prices are in Exhibit C-1.", "missing_attachment"),
    ],
)
def test_check_reports_a_broken_reference(run_report, sentence, expected_type):
    assert list_finding_types(run_report, "It ends under Section 19.") == ["missing_section"]
    finding_types = list_finding_types(run_report, sentence)
    check_known_issue(expected_type in finding_types, finding_types)


@mark_known_issue("the patterns of definitions and plurals omit these forms")
@pytest.mark.parametrize(
    "sentence, expected_types",
    [
        ("‘Affiliate’ means a company under common control.", ["unused_term"]),
        ("It owns a company (hereinafter called “Affiliate”).", ["unused_term"]),
        ("“Bonus” means a yearly payment. All Bonuses are paid in March.", []),
    ],
)
def test_check_reports_exactly_the_unused_terms(run_report, sentence, expected_types):
    assert list_finding_types(run_report, "“Affiliate” means a company.") == ["unused_term"]
    finding_types = list_finding_types(run_report, sentence)
    check_known_issue(finding_types == expected_types, finding_types)


@mark_known_issue("a DOCX without recorded page breaks counts as one page")
def test_change_at_the_end_of_a_long_docx_is_not_on_page_1(run_report):
    filler = "".join(build_paragraph(f"Each party bears cost {index}.") for index in range(200))
    files = [build_docx(filler + build_paragraph(f"The fee is ${fee}.")) for fee in (50, 90)]
    report = run_report("compare", *files)
    [change] = report["changes"]
    check_known_issue(change.get("new_page") != 1 or report["warnings"], report)


@mark_known_issue("only a bare page number is recognized as a footer")
def test_footer_with_a_title_and_a_page_number_is_no_change(run_report):
    lines = [f"The Supplier shall perform task {index} with care." for index in range(60)]

    def build_pages(line_count):
        def create_painter(page_index):
            def paint(canvas):
                text = canvas.beginText(60, 790)
                text.textLines(lines[page_index * line_count :][:line_count])
                canvas.drawText(text)
                canvas.drawString(250, 30, f"Supply Agreement - {page_index + 1}")

            return paint

        return draw_pdf(*map(create_painter, range(3)))

    changes = run_report("compare", build_pages(20), build_pages(23))["changes"]
    check_known_issue(changes == [], changes)


@mark_known_issue("only English quotation marks are normalized")
def test_style_of_german_quotation_marks_is_no_change(run_report):
    changes = run_report("compare", 'Die "Ware" kommt.', "Die „Ware“ kommt.")["changes"]
    check_known_issue(changes == [], changes)


@mark_known_issue("tabs count as spacing")
def test_value_that_a_tab_moves_to_another_column_is_a_change(run_report):
    texts = [f"Item\tBuyer\tSeller\nFreight{cells}\n" for cells in ("\t$500\t", "\t\t$500")]
    check_known_issue(run_report("compare", *texts)["changes"], "no change is listed")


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
