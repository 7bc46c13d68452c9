"""A rule for a special layout leaves an ordinary file that resembles it unchanged."""

import pytest
from document_support import build_docx, build_paragraph, convert, draw_pdf

from documents.test_documents_html import build_page, convert_to_lines
from documents.test_documents_mail import HEADER, build_part, run_converter
from documents.test_documents_office import WHITE, build_table, wrap_run
from documents.test_documents_pdf import convert_paragraph
from documents.test_documents_pdf_drawing import CLAUSE, draw_lines, read_words
from documents.test_documents_visible_text import FULL_LINE


def draw_adjacent_cells(canvas, cells, gap):
    x = 72
    for text, color in cells:
        canvas.setFillColor(color)
        canvas.drawString(x, 700, text)
        x += canvas.stringWidth(text) + gap


@pytest.mark.parametrize(
    ("texts", "gap"),
    [
        (["Tier 1", "5 %"], 3),
        (["Tier 1", "5 days"], 2.5),
        (["Week 1", "2", "3", "4"], 6),
        (["1", "2", "3", "4 rooms"], 3),
        (["Fee", "2", "-", "3", "3"], 2.5),
    ],
)
def test_pdf_digits_of_adjacent_cells_are_not_joined(texts, gap):
    cells = [(text, "black") for text in texts]
    assert read_words(lambda canvas: draw_adjacent_cells(canvas, cells, gap)) == " ".join(texts)


@pytest.mark.parametrize(
    "texts",
    [
        ["Rent", " ", "100", "200"],
        ["2026", "100", " 5"],
        ["10", "20", " "],
        ["Ana", "Y", "N", "x", " ", "1", "2"],
    ],
)
def test_pdf_cells_beside_a_cell_with_a_space_are_not_joined(texts):
    cells = [(text, "black") for text in texts]
    text = read_words(lambda canvas: draw_adjacent_cells(canvas, cells, 3))
    assert text.split() == " ".join(texts).split()


def test_pdf_strike_through_a_value_and_its_padding_spaces_deletes_it():
    prefix, value = "Notice is ", "30".center(18)

    def paint(canvas):
        canvas.drawString(72, 700, prefix + value + " 90.")
        x = 72 + canvas.stringWidth(prefix)
        canvas.line(x, 704, x + canvas.stringWidth(value), 704)

    assert read_words(paint) == "Notice is [deleted: 30] 90."


def test_pdf_letter_spaced_number_with_a_kerned_pair_is_not_divided():
    def paint(canvas):
        x = 72
        for part in ("11", "7", " ", "d", "ay", "s"):
            canvas.drawString(x, 700, part)
            x += canvas.stringWidth(part) + 2

    assert read_words(paint) == "117 days"


@pytest.mark.parametrize(
    "template",
    [
        "Owed and paid {}1,250{}<br/>{}3,400{} so far",
        "The instalments are {}$500,{} {}$700{} and $900.",
        "The loss was {}500.{} {}2027{} was better.",
        "The checks gave {}3{}{}/5{} in total.",
        "The price is {}$19{}{}.99{} a month.",
        "The fee fell by {}5%{} {}$700{} in all.",
        "Votes against and for: {}12{} {}30{} in all.",
        "Net change {}500{} {}12,000{}",
    ],
)
def test_red_number_that_nothing_replaces_is_current(template):
    markup = template.format("<font color=red>", "</font>", "<font color=green>", "</font>")
    for document in (convert_paragraph(markup), convert(build_page("", markup))):
        expected_text = template.format("", "", "", "").replace("<br/>", " ")
        assert " ".join(document["text"].split()).endswith(expected_text)


def test_red_number_that_touches_a_blue_one_is_deleted_outside_a_sentence():
    page = build_page("", "Rent: <font color=red>500</font><font color=blue>600</font>")
    assert convert(page)["text"] == "Rent: [deleted: 500] [inserted: 600]"


def test_red_number_beside_a_colored_cell_is_current():
    cells = [("Acme owes", "black"), ("500", "red"), ("700", "green"), ("in all", "black")]
    red_run = wrap_run("<t>500</t>", '<color val="FF0000"/>')
    green_run = wrap_run("<t>700</t>", '<color val="008000"/>')
    body = "<p>Acme owes <font color=red>500</font><font color=green>700</font> in all"
    for file_bytes in (
        draw_pdf(lambda canvas: draw_adjacent_cells(canvas, cells, 5)),
        build_docx(
            build_paragraph("Acme owes ", red_run, wrap_run("<tab/>"), green_run, " in all")
        ),
        build_page("p {display: flex; gap: 4em}", body),
    ):
        assert " ".join(convert(file_bytes)["text"].split()) == "Acme owes 500 700 in all"


@pytest.mark.parametrize(
    ("rules", "texts"),
    [
        ([72, 350], ["Subtotal", "USD 510", "USD 610"]),
        ([72, 350], ["Subtotal", "", "USD 610"]),
        ([72, 350], ["Ana", "Partner", "Paris"]),
        ([72, 150, 350], ["Total", "n/a", "610"]),
        ([72, 150, 350], ["Total", "12 h", "5 h"]),
        ([72, 150, 350], ["Total", "5 days", "-"]),
    ],
)
def test_pdf_row_of_values_without_inner_rules_keeps_its_columns(rules, texts):
    def paint(canvas):
        for top, row_rules, row in [
            (715, [72, 150, 250, 350], ["Item", "2027", "2028"]),
            (695, rules, texts),
            (675, [72, 150, 250, 350], ["Tax", "$1", "$2"]),
        ]:
            canvas.grid(row_rules, [top, top - 20])
            for x, text in zip((76, 154, 254), row, strict=True):
                canvas.drawString(x, top - 15, text)

    assert convert(draw_pdf(paint))["text"].splitlines()[1] == f"| {' | '.join(texts)} |"


def test_pdf_gutter_that_a_line_of_the_body_crosses_repeats_no_text():
    def paint(canvas):
        canvas.grid([72, 250, 300], [715, 695, 610])
        draw_lines(canvas, ["Item", "Fee", "Tax", "Gas", "Rent of the two shops"], x=76, pitch=20)
        draw_lines(canvas, ["Units", "1", "2", "3"], x=180, pitch=20)
        draw_lines(canvas, ["Sum", "10", "20", "30", "40"], x=254, pitch=20)

    assert read_words(paint).count("Fee") == 1


@pytest.mark.parametrize("first_row_text", ["Terms", ""])
def test_pdf_schedule_inside_a_ruled_cell_keeps_each_amount_with_its_label(first_row_text):
    def paint(canvas):
        canvas.grid([72, 150, 350], [735, 715, 650])
        draw_lines(canvas, ["Rent", "", ""], x=76, pitch=20)
        draw_lines(canvas, ["Year 1", "Year 2", "Year 3"], x=154, pitch=20)
        draw_lines(canvas, ["500", "600", "700"], x=300, pitch=20)
        canvas.drawString(76, 720, "Clause")
        canvas.drawString(154, 720, first_row_text)

    assert read_words(paint).endswith("| Rent | Year 1 500 Year 2 600 Year 3 700 |")


@pytest.mark.parametrize("sign", ["-", "-£", "USD", "R$"])
def test_pdf_sign_or_unit_at_the_left_of_a_cell_stays_with_its_amount(sign):
    def paint(canvas):
        canvas.grid([72, 150, 300], range(715, 654, -20))
        for x, texts in [(76, ["Fee"] * 3), (154, [sign] * 3), (260, ["500", "600", "700"])]:
            draw_lines(canvas, texts, x=x, pitch=20)

    assert read_words(paint).startswith(f"| Fee | {sign} 500 |")


@pytest.mark.parametrize("amount", ["£12m", "EUR 12 m"])
def test_pdf_footnote_of_an_amount_in_millions_is_no_exponent(amount):
    markup = f"The cap is {amount}<super><font size=8>2</font></super> in total."
    text = convert_paragraph(markup + "<br/><font size=8>2 After tax.</font>")["text"]
    assert f"{amount}[2]" in text


def test_pdf_line_numbers_that_continue_on_the_next_page_are_left_out():
    lines = [FULL_LINE + ";"] + [FULL_LINE] * 47

    def paint(canvas, first_number):
        draw_lines(canvas, lines[first_number - 1 :][:24], x=100)
        draw_lines(canvas, map(str, range(first_number, first_number + 24)), x=46)

    text = read_words(lambda canvas: paint(canvas, 1), lambda canvas: paint(canvas, 25))
    assert text == " ".join(lines)


@pytest.mark.parametrize(
    ("footer", "expected_prefix"), [("- {}", ""), ("100% paper Page {}", "[footer: 100% paper] ")]
)
def test_pdf_footer_with_a_page_number_is_no_body_text(footer, expected_prefix):
    def paint(canvas):
        draw_lines(canvas, CLAUSE)
        canvas.drawString(72, 30, footer.format(canvas.getPageNumber()))

    assert read_words(paint, paint, paint) == expected_prefix + " ".join(CLAUSE * 3)


def test_long_cell_that_spans_columns_is_in_each_row_once():
    terms = "The tenant repairs the roof. " * 100
    html = f"<table><tr>{'<td>1' * 10}<tr><td>2<td colspan=9 rowspan=2>{terms}<tr><td>3"
    value, span = ("", build_paragraph("1")), '<gridSpan val="9"/>'
    table = build_table(
        [value] * 10,
        [value, (span + '<vMerge val="restart"/>', build_paragraph(terms))],
        [value, (span + "<vMerge/>", "")],
    )
    for file_bytes in (build_page("", html), build_docx(table)):
        rows = convert(file_bytes)["text"].splitlines()
        assert [row.count("roof") for row in rows] == [0, 100, 100]


@pytest.mark.parametrize(
    "style_sheet",
    [
        "body {-webkit-text-stroke-width: 0px}",
        "body {-webkit-text-fill-color: currentcolor}",
        "body {animation: fade 1s} @keyframes fade {from {opacity: 0}}",
        "body {text-shadow: 0 1px 0 #fff}",
        "body {text-shadow: 0 1px 0 black} p {text-shadow: none}",
    ],
)
def test_html_white_text_with_a_neutral_effect_is_left_out(style_sheet):
    assert convert_to_lines(build_page("p {color: white}" + style_sheet, "A<p>Fee")) == "A"


def test_docx_white_text_with_an_empty_shadow_is_left_out():
    for distance, expected_text in [(0, "A"), (38100, "A Fee")]:
        shadow = f'<shadow blurRad="0" dist="{distance}"><srgbClr val="000000"/></shadow>'
        paragraph = build_paragraph("A ", wrap_run("<t>Fee</t>", WHITE + shadow))
        assert convert(build_docx(paragraph))["text"] == expected_text


def test_rtf_redaction_is_left_out_beside_a_shaded_row():
    colors = r"{\colortbl;\red0\green0\blue0;\red220\green220\blue220;}"
    body = r"\trowd\trcbpat2\cellx4000\pard\intbl Fees\cell\row\pard Price {\cf1\highlight1 $9}\par"
    assert convert(rf"{{\rtf1\ansi{colors}{body}}}".encode())["text"].endswith("Price")


def test_html_positioned_text_above_a_later_box_is_read():
    style_sheet = "div {position: absolute; left: 0; top: 0; width: 30em; height: 4em}"
    body = (
        "<div><b style='position: relative; z-index: 1'>A</b></div><div style='background: #eee'>B"
    )
    assert convert_to_lines(build_page(style_sheet, body)) == "A\nB"


def test_html_positioned_right_to_left_words_keep_their_order():
    body = "<b style='left: 90px'>שכר</b><b style='left: 0'>דירה</b>"
    assert convert_to_lines(build_page("b {position: absolute; top: 0}", body)) == "שכר דירה"


@pytest.mark.parametrize(
    ("style_sheet", "body"),
    [
        ("div, p {position: relative} div {left: -9999px} p {left: 9999px}", "<div>Tax<p>Fee"),
        ("div {position: absolute; top: -9999px} p {position: fixed; top: 0}", "<div>Tax<p>Fee"),
        ("div {margin-left: -9999px} p {position: absolute; left: 0}", "<div>Tax<p>Fee"),
        ("div {margin-left: 2000px} p {margin-left: -2000px}", "<div><p>Fee"),
        ("div {text-indent: -9999px} b {display: inline-block; text-indent: 0}", "Fee<div><b>Tax"),
        ("div {margin-left: -1000px} p {padding-left: 20px}", "Fee<div><p>Tax"),
        ("div {text-indent: -9999px}", "<div>Tax<br>Fee<p>Tax"),
        ("div {text-indent: -9999px}", "<div><p>Tax</p>Fee"),
        ("div {text-indent: -9999px}", "<div>Tax<table><tr><td>Fee"),
        ("p {--Ink: Black; --ink: White; color: var(--Ink)} b {color: var(--ink)}", "<p>Fee<b>Tax"),
    ],
)
def test_html_text_is_read_only_where_it_is_on_the_screen(style_sheet, body):
    assert convert_to_lines(build_page(style_sheet, body)) == "Fee"


@pytest.mark.parametrize("text", ["3×£500", "3×€500", "Maß\xa0500", "Ø½"])  # noqa: RUF001
def test_windows_1252_text_that_is_valid_utf8_is_read_in_its_code_page(text):
    assert run_converter(text.encode("windows-1252"), "windows-1252")["text"] == text


@pytest.mark.parametrize(
    ("source", "expected_text"),
    [
        (r"\\server\共有\2027年度", r"\\server\共有\2027年度"),
        (r"C:\資料\2027。単価\500", r"C:\資料\2027。単価¥500"),
        (r"<style>p::before {content: '\2460 '}</style>\500", "①¥500"),
    ],
)
def test_backslash_of_a_japanese_path_or_an_escape_is_no_yen_sign(source, expected_text):
    part = build_part("text/html; charset=shift_jis", f"<p>{source}</p>".encode("shift_jis"))
    assert convert(HEADER + part)["text"].endswith(expected_text)
