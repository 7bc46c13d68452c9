"""The known issues in README.md that give the model a wrong text."""

import pytest
from document_support import convert, draw_pdf
from known_issues import check_known_issue, mark_known_issue
from test_documents_html import build_page, convert_to_lines
from test_documents_mail import HEADER, build_part
from test_documents_ordinary_files import draw_adjacent_cells
from test_documents_pdf import convert_paragraph
from test_documents_pdf_drawing import draw_lines, read_words
from test_documents_visible_text import FULL_LINE


@mark_known_issue("a color does not show whether it marks a deletion or an insertion")
def test_deletion_shown_only_by_color_is_marked():
    reply = convert_paragraph(
        "Notice is <font color=red>thirty</font> <font color=blue>ninety</font> days."
    )
    assert "ninety days" in reply["text"]
    check_known_issue("[deleted: thirty]" in reply["text"], reply["text"])


@mark_known_issue("the converter neither applies every rule nor lets a fixed box escape a clip")
@pytest.mark.parametrize(
    "style_sheet",
    [
        "p {display: none} div:has(p) p {display: block}",
        "@layer base {p {display: block !important}} p {display: none}",
        "div {position: absolute; height: 0; overflow: hidden} p {position: fixed; top: 4em}",
    ],
)
def test_html_text_that_a_later_rule_displays_is_read(style_sheet):
    text = convert_to_lines(build_page(style_sheet, "A<div><p>Fee"))
    check_known_issue(text == "A\nFee", text)


@mark_known_issue("a gap below a quarter of the font size is letter spacing too")
def test_pdf_four_digits_of_narrow_cells_are_not_joined():
    cells = [(text, "black") for text in ("Ana", "2", "3", "4", "5")]
    text = read_words(lambda canvas: draw_adjacent_cells(canvas, cells, 2.5))
    check_known_issue(text == "Ana 2 3 4 5", text)


@mark_known_issue("a gap below the font size is a word space too")
def test_pdf_row_of_narrow_cells_without_inner_rules_keeps_its_columns():
    def paint(canvas):
        canvas.grid([72, 100, 128], [715, 695])
        canvas.grid([72, 128], [695, 675])
        draw_lines(canvas, ["100", "300"], x=76, pitch=20)
        draw_lines(canvas, ["200", "400"], x=104, pitch=20)

    text = read_words(paint)
    assert text.startswith("| 100 | 200 |")
    check_known_issue(text.endswith("| 300 | 400 |"), text)


@mark_known_issue("a merged cell with a gap resembles a row of totals without inner rules")
def test_pdf_merged_cell_with_a_label_and_an_amount_is_not_divided():
    def paint(canvas):
        canvas.grid([72, 150, 250, 350], [715, 695])
        canvas.grid([72, 150, 350], [695, 675])
        for x, texts in [(76, ["Item", "Rent"]), (154, ["2027", "Net"]), (310, ["2028", "500"])]:
            draw_lines(canvas, texts, x=x, pitch=20)

    text = read_words(paint)
    assert text.startswith("| Item | 2027 | 2028 |")
    check_known_issue(text.endswith("| Rent | Net 500 | Net 500 |"), text)


@mark_known_issue("a full page of numbered lines resembles a page with line numbers")
def test_pdf_column_of_numbers_beside_unpunctuated_full_lines_stays():
    def paint(canvas):
        draw_lines(canvas, map(str, range(1, 25)), x=57, pitch=20)
        draw_lines(canvas, [FULL_LINE] * 24, x=100, pitch=20)

    text = read_words(paint)
    check_known_issue("24" in text.split(), text)


@mark_known_issue("a wavy line resembles a signature")
def test_pdf_text_under_a_wavy_line_is_deleted():
    def paint(canvas):
        canvas.drawString(72, 700, "Rent is 500")
        path = canvas.beginPath()
        path.moveTo(72, 704)
        for x in range(72, 132, 10):
            path.curveTo(x + 5, 712, x + 5, 696, x + 10, 704)
        canvas.drawPath(path)

    text = convert(draw_pdf(paint))["text"]
    check_known_issue("[deleted:" in text, text)


@mark_known_issue("a line far past both ends of a text resembles the line of a chart")
def test_pdf_text_under_a_much_longer_line_is_deleted():
    def paint(canvas):
        canvas.drawString(120, 700, "Parking $500")
        canvas.line(72, 704, 250, 704)

    document = convert(draw_pdf(paint))
    assert document["warnings"]
    check_known_issue("[deleted:" in document["text"], document["text"])


@mark_known_issue("the converter does not compute which box or rule paints behind a text")
@pytest.mark.parametrize(
    "style_sheet", ["img {position: absolute; top: 9em}", "b:has(i) {background: gray}"]
)
def test_html_white_text_is_left_out_despite_an_unrelated_paint(style_sheet):
    document = convert(build_page("p {color: white}" + style_sheet, "A<p>Fee</p><img src=a.png>"))
    assert "colour of its background" in str(document["warnings"])
    check_known_issue("Fee" not in document["text"], document["text"])


@mark_known_issue("any fill that LibreOffice drops counts as a background of the whole file")
def test_rtf_white_text_on_a_white_fill_is_left_out():
    document = convert(rb"{\rtf1{\colortbl;\red255\green255\blue255;}\cb1 A {\cf1 Fee}\par}")
    assert document["warnings"]
    check_known_issue(document["text"] == "A", document["text"])


@mark_known_issue("the bytes are also those of a correct mail")
@pytest.mark.parametrize(
    "part",
    [
        build_part("text/plain", b"The fee is $500\r\nunless it is waived.")[:-22],
        build_part("text/plain; charset=iso-8859-1", "Opłata 500 zł".encode("iso-8859-2")),
    ],
    ids=["cut at a line end", "other Latin code page"],
)
def test_damaged_mail_has_a_warning(part):
    reply = convert(HEADER + part)
    check_known_issue(reply["warnings"], reply["text"])
