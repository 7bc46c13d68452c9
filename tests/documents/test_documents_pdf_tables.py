"""Rows and columns of PDF tables: from tags, or else with each printed line kept together."""

import subprocess
import textwrap

import pytest
from document_support import convert, draw_pdf

from documents.test_documents_pdf import draw_rows, format_table
from documents.test_documents_pdf_drawing import draw_lines, read_words
from documents.test_documents_pdf_layout import read_lines

MEANING = ["the share of the costs that is allotted to the", "Premises by the Managing Agent;"]


def export_tagged_pdf(tmp_path, producer, html):
    source_path, pdf_path = tmp_path / "table.html", tmp_path / "table.pdf"
    source_path.write_text(html)
    export_filter = 'pdf:writer_pdf_Export:{"UseTaggedPDF":{"type":"boolean","value":"true"}}'
    if producer == "chromium":
        command = ["chromium", "--headless", "--no-sandbox", "--disable-background-networking"]
        command += [f"--user-data-dir={tmp_path / 'profile'}", "--no-pdf-header-footer"]
        command += [f"--print-to-pdf={pdf_path}"]
    else:
        command = ["soffice", f"-env:UserInstallation={(tmp_path / 'profile').as_uri()}"]
        command += ["--headless", "--convert-to", export_filter, "--outdir", tmp_path]
    subprocess.run([*command, source_path], check=True, capture_output=True, timeout=120)
    return pdf_path.read_bytes()


def test_labels_and_dates_in_the_lines_of_two_tagged_cells_stay_together(tmp_path):
    html = (
        "<!DOCTYPE html><table width=100%><tr><td>Invoice date:<br>Due date:"
        "<td>April 1, 2027<br>May 1, 2027</table>"
    )
    text = convert(export_tagged_pdf(tmp_path, "libreoffice", html))["text"]
    assert text == format_table([["Invoice date:", "April 1, 2027"], ["Due date:", "May 1, 2027"]])


@pytest.mark.parametrize("producer", ["chromium", "libreoffice"])
def test_tags_give_the_rows_columns_and_spans_of_a_table(tmp_path, producer):
    html = (
        "<!DOCTYPE html><table width=100% cellpadding=0 cellspacing=0>"
        "<tr><th>Site<th>Fee<th>Payer<th>Note"
        "<tr><td rowspan=2>North<td align=right>$71<td>Acme<br>Holdings<td>"
        "<tr><td><td>Beta<td>Due<br>Monday"
        "<tr><td>South<td colspan=2>Waived<td>None</table>"
    )
    rows = [["Site", "Fee", "Payer", "Note"], ["North", "$71", "Acme Holdings", ""]]
    rows += [["North", "", "Beta", "Due Monday"], ["South", "Waived", "Waived", "None"]]
    document = convert(export_tagged_pdf(tmp_path, producer, html))
    assert document == {"text": format_table(rows), "warnings": []}


def test_amounts_stay_with_their_labels_above_columns_of_notes():
    def paint(canvas):
        note = "usage in this period is billed on the next date and can differ. " * 8
        draw_lines(canvas, ["Hosting", "Storage", "Support"])
        draw_lines(canvas, textwrap.wrap(note, 45), y=560)
        draw_lines(canvas, ["$410.00", "$302.15", "$100.25"], x=500)
        draw_lines(canvas, ["Harlow Hosting Services Inc.", "4 Kiln Road North"], x=400, y=560)

    text = read_words(paint)
    assert "| Storage | $302.15 |" in text
    assert text.count("usage in this period is billed on the next date and can differ.") == 8


def test_amounts_stay_with_items_that_have_further_lines():
    def paint(canvas):
        draw_lines(canvas, ["Repair", "Part: fan", "Tax: none", "Visit", "Part: none", "Tax: none"])
        draw_lines(canvas, ["$120", "", "", "$75", "", "", "Paid: no", "Due: May"], x=400)

    assert "| Visit | $75 |" in read_lines(paint)


@pytest.mark.parametrize("is_drawn_by_line", [False, True])
@pytest.mark.parametrize(
    ("term_lines", "offset"),
    [(["Service", "Charge"], 0), (["Service Charge"], 7), (["Service Charge"], 14)],
    ids=["wrapped", "centered", "bottom"],
)
def test_term_is_in_the_row_of_its_wrapped_meaning(term_lines, offset, is_drawn_by_line):
    texts = [(72, 730, "Term"), (200, 730, "Meaning")]
    for top in (700, 660, 620):
        texts += [(72, top - offset - 14 * index, line) for index, line in enumerate(term_lines)]
        texts += [(200, top - 14 * index, line) for index, line in enumerate(MEANING)]
    if is_drawn_by_line:
        texts.sort(key=lambda text: -text[1])
    lines = read_lines(lambda canvas: [canvas.drawString(*text) for text in texts])
    assert lines[1:] == [f"| Service Charge | {' '.join(MEANING)} |"] * 3


def test_justified_term_is_one_cell():
    def paint(canvas):
        for top in (700, 660):
            for x, y, word in [(72, top, "Shared"), (145, top, "Service"), (72, top - 14, "Fee")]:
                canvas.drawString(x, y, word)
            draw_lines(canvas, MEANING, x=200, y=top)

    assert read_lines(paint) == [f"| Shared Service Fee | {' '.join(MEANING)} |"] * 2


def test_centered_label_starts_its_clause():
    def paint(canvas):
        canvas.drawString(72, 693, "(B)")
        draw_lines(canvas, MEANING, x=92)

    assert read_words(paint) == " ".join(["(B)", *MEANING])


def test_statement_that_is_drawn_by_column_has_each_amount_once_under_its_year():
    def paint(canvas):
        draw_lines(canvas, ["Fees", "Tax", "Rent"], y=686)
        for right, year in [(430, "2026"), (530, "2025")]:
            canvas.drawRightString(right - 36, 700, year)
            for index, amount in enumerate(["184,250", "85", "24,000"]):
                canvas.drawRightString(right, 686 - 14 * index, amount)
            canvas.drawString(right - 84, 686, "$")

    assert read_lines(paint)[:3] == [
        "|  | 2026 | 2025 |",
        "| Fees | $ 184,250 | $ 184,250 |",
        "| Tax | 85 | 85 |",
    ]


def test_values_between_two_headings_are_under_neither():
    rows = [["Unit", "Rent", "", "Fee"], ["Shop", "", "$10", ""], ["Yard", "", "$12", ""]]
    document = convert(draw_pdf(lambda canvas: draw_rows(canvas, rows, column_width=80)))
    assert document["text"] == format_table(rows)
    assert "may belong to either" in str(document["warnings"])


def test_ruled_row_of_paragraphs_that_is_drawn_by_line_is_one_row():
    rows = [["The Tenant may leave on October", "Neither party may leave before"]]
    rows += [["1, 2028, under the office policy.", "Review Day of the fifth year."]]

    def paint(canvas):
        canvas.grid([50, 300, 550], [715, 670])
        draw_rows(canvas, rows, column_width=250)

    assert read_words(paint) == format_table([map(" ".join, zip(*rows, strict=True))])


@pytest.mark.parametrize(("left", "width", "mark"), [(200, 150, "[shaded]"), (50, 450, "")])
def test_shaded_empty_cell_is_marked_unless_its_row_is_shaded(left, width, mark):
    def paint(canvas):
        canvas.setFillGray(0.7)
        canvas.rect(left, 677, width, 18, stroke=0, fill=1)
        canvas.setFillGray(0)
        canvas.grid([50, 200, 350, 500], [713, 695, 677, 659])
        draw_rows(canvas, [["Task", "Q1", "Q2"], ["Survey"], ["Handover"]])

    assert read_lines(paint)[1] == f"| Survey | {mark} |  |"


def test_columns_whose_footnotes_are_drawn_first_are_no_table():
    lines = textwrap.wrap("the tenant shall keep each part in good repair and " * 8, 26)

    def paint(canvas):
        for font_size, y, texts in [(7, 400, lines[:4]), (12, 700, lines)]:
            canvas.setFontSize(font_size)
            for x in (45, 225, 405):
                draw_lines(canvas, texts, x=x, y=y)

    assert read_words(paint).count(" ".join(lines)) == 3


@pytest.mark.parametrize(
    "rows",
    [
        [
            ["rent of the second floor", f"paid by the tenant in {month}"]
            for month in ("May", "June", "July")
        ],
        [
            ["Rent", "500", "The tenant keeps the rooms"],
            ["Fee", "20", "in a good state of repair."],
        ],
    ],
    ids=["lower_case_phrases", "prose_beside_a_table"],
)
def test_uncertain_columns_keep_their_printed_lines(rows):
    assert read_lines(lambda canvas: draw_rows(canvas, rows)) == format_table(rows).splitlines()


def test_value_beside_an_empty_column_is_under_its_heading():
    def paint(canvas):
        for x, heading in [(260, "Rent"), (410, "Fee")]:
            canvas.drawString(x, 700, heading)
        for y in (680, 660):
            canvas.drawString(72, y, "Shop")
            canvas.drawString(200, y, "$10")

    assert read_lines(paint)[:2] == ["|  | Rent | Fee |", "| Shop | $10 |  |"]


def test_form_fields_whose_borders_touch_keep_their_labels():
    values = {"Tenant:": "Acme Ltd", "Rent:": "4000", "Security deposit:": "8000", "Fee:": "75"}

    def paint(canvas):
        for index, (label, value) in enumerate(values.items()):
            x, y = 76 + canvas.stringWidth(label), 700 - 24 * index
            canvas.drawString(72, y, label)
            canvas.rect(x, y, 144, 24)
            canvas.acroForm.textfield(
                name=label, value=value, x=x + 2, y=y + 2, width=140, height=20
            )

    assert read_lines(paint) == [f"{label} {value}" for label, value in values.items()]
