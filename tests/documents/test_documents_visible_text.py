"""Visible text that resembles a line number, a deletion, hidden text or markup is kept."""

import time

import pytest
from document_support import build_docx, build_paragraph, convert, export_with_libreoffice

from documents.test_documents_html import build_page, convert_to_lines
from documents.test_documents_mail import ENVELOPE, HEADER, build_part
from documents.test_documents_office import build_field, build_rtf
from documents.test_documents_pdf_drawing import draw_lines, read_words

DUTY = "keep the premises in good and tenantable repair"
FULL_LINE = f"{DUTY}, and insure all of them against any"


@pytest.mark.parametrize(
    ("numbers", "x", "text", "context"),
    [
        (range(1, 7), 57, DUTY, None),
        (range(1, 7), 57, FULL_LINE + ";", None),
        (range(1, 7), 57, FULL_LINE, "rules"),
        (range(1, 7), 57, FULL_LINE, "prose"),
        (range(2027, 2033), 57, DUTY, None),
        (range(30, 181, 30), 57, FULL_LINE, None),
        (range(5, 31, 5), 545, FULL_LINE, None),
    ],
    ids=["short_items", "long_items", "ruled", "after_prose", "years", "days", "amounts"],
)
def test_pdf_column_of_numbers_near_the_margin_stays(numbers, x, text, context):
    def paint(canvas):
        draw_lines(canvas, map(str, numbers), x=x, pitch=20)
        draw_lines(canvas, [text] * 6, x=100, pitch=20)
        if context == "rules":
            canvas.grid([52, 95, 560], list(range(714, 593, -20)))
        if context == "prose":
            canvas.drawString(57, 730, "The tenant has each of the following duties:")

    assert set(map(str, numbers)) <= set(read_words(paint).split())


@pytest.mark.parametrize("numbered_line", [1, 2])
def test_pdf_number_at_the_middle_or_bottom_of_an_unruled_row_stays(numbered_line):
    def paint(canvas):
        for row in range(6):
            draw_lines(canvas, [FULL_LINE] * 3, x=100, y=700 - 50 * row)
            canvas.drawString(57, 700 - 50 * row - 14 * numbered_line, str(2027 + row))

    assert set(map(str, range(2027, 2033))) <= set(read_words(paint).split())


@pytest.mark.parametrize(("first_number", "heading"), [(101, ""), (1, "Unit"), (1, "")])
def test_pdf_numbers_of_an_unruled_list_with_empty_rows_stay(first_number, heading):
    numbers = [str(first_number + row) for row in range(24)]

    def paint(canvas):
        canvas.drawString(57, 720, heading)
        draw_lines(canvas, numbers, x=57, pitch=20)
        draw_lines(canvas, ["Acme Ltd", "", "Beta LLC"] * 8, x=100, pitch=20)

    assert set(numbers) <= set(read_words(paint).split())


def test_pdf_numbers_of_items_that_end_with_a_comma_stay():
    def paint(canvas):
        draw_lines(canvas, "123456", x=57, pitch=20)
        draw_lines(canvas, [FULL_LINE + ","] * 6, x=100, pitch=20)

    assert set("123456") <= set(read_words(paint).split())


@pytest.mark.parametrize("line_pitch", [12, 24])
def test_pdf_numbers_of_pleading_paper_are_left_out(line_pitch):
    lines = [FULL_LINE] * (600 // line_pitch - 1) + [FULL_LINE + "."]

    def paint(canvas):
        draw_lines(canvas, map(str, range(1, 26)), x=46, pitch=24)
        draw_lines(canvas, lines, x=80, pitch=line_pitch)

    assert read_words(paint) == " ".join(lines)


@pytest.mark.parametrize("step", [1, 5])
def test_pdf_numbers_of_wrapped_lines_are_left_out(step):
    lines = [FULL_LINE] * 29 + [FULL_LINE + ("." if step == 1 else "")]

    def paint(canvas):
        draw_lines(canvas, lines, x=80)
        draw_lines(canvas, [str(line) if line % step == 0 else "" for line in range(1, 31)], x=46)

    assert read_words(paint) == " ".join(lines)


def test_pdf_cell_that_is_aligned_at_the_bottom_stays_in_its_row():
    def paint(canvas):
        canvas.grid([72, 150, 350, 420], [715, 660])
        draw_lines(canvas, ["Rent"], x=76, y=686)
        draw_lines(canvas, ["Shop", "Yard", "Cellar"], x=154)
        draw_lines(canvas, ["$5"], x=354, y=672)

    assert read_words(paint) == "| Rent | Shop Yard Cellar | $5 |"


def test_pdf_with_hyphenation_joins_words_that_start_with_re():
    lines = [
        "After the tenant has given notice, it shall re-",
        "main liable for the rent up to the day of termi-",
        "nation, and after that the landlord may re-",
        "lease the premises.",
    ]
    words = read_words(lambda canvas: draw_lines(canvas, lines)).split()
    assert {"remain", "termination,", "re-lease"} <= set(words)


def test_pdf_thin_highlight_deletes_nothing():
    def paint(canvas):
        canvas.drawString(72, 700, "$450")
        canvas.setFillColorRGB(1, 1, 0, alpha=0.4)
        canvas.rect(72, 700, 27, 6, stroke=0, fill=1)

    assert read_words(paint) == "$450"


def test_pdf_chart_line_deletes_nothing():
    def paint(canvas):
        canvas.drawString(72, 700, "Revenue 5,000")
        canvas.line(62, 697, 165, 711)

    assert read_words(paint) == "Revenue 5,000"


def test_pdf_merged_cell_with_a_gap_is_not_divided():
    def paint(canvas):
        canvas.grid([72, 150, 250, 350], [715, 695])
        canvas.grid([72, 150, 350], [695, 675])
        draw_lines(canvas, ["Item", "Rent"], x=76, pitch=20)
        draw_lines(canvas, ["2027", "$"], x=154, pitch=20)
        draw_lines(canvas, ["2028", "5,000"], x=310, pitch=20)

    assert read_words(paint).endswith("| Rent | $ 5,000 | $ 5,000 |")


def test_rtf_paragraph_does_not_get_the_label_of_its_footnote():
    body = r"{\listtext\pard\plain 2.\tab}\ilvl0\ls1 \pard\plain Fee\par"
    assert convert(build_rtf(body))["text"] == "Fee"


def test_docx_header_keeps_the_date_after_its_page_number():
    header = build_paragraph(build_field("PAGE", "1"), " / 12 March 2027")
    body = build_paragraph("Deed") + '<sectPr><headerReference id="header"/></sectPr>'
    assert "12 March 2027" in convert(build_docx(body, header=header))["text"]


def test_odt_white_text_in_a_dark_section_is_read(tmp_path):
    prefix = "urn:oasis:names:tc:opendocument:xmlns:"
    path = tmp_path / "lease.fodt"
    path.write_text(
        f'<?xml version="1.0"?><office:document xmlns:office="{prefix}office:1.0" '
        f'xmlns:t="{prefix}text:1.0" xmlns:s="{prefix}style:1.0" '
        f'xmlns:f="{prefix}xsl-fo-compatible:1.0" '
        'office:mimetype="application/vnd.oasis.opendocument.text"><office:automatic-styles>'
        '<s:style s:name="S" s:family="section">'
        '<s:section-properties f:background-color="#000080"/></s:style>'
        '<s:style s:name="P" s:family="paragraph"><s:text-properties f:color="#ffffff"/></s:style>'
        "</office:automatic-styles><office:body><office:text><t:p>Lease</t:p>"
        '<t:section t:name="A" t:style-name="S"><t:p t:style-name="P">Fee</t:p></t:section>'
        "</office:text></office:body></office:document>"
    )
    assert "Fee" in convert(export_with_libreoffice([path], "odt")[0])["text"]


@pytest.mark.parametrize(
    "style_sheet",
    [
        "p {color: initial; background-color: initial}",
        "p {color: revert; background: revert}",
        "p {display: table; width: 1px; height: 0; overflow: hidden}",
        "p {display: table}",
        "body {display: flex; flex-flow: column; height: 9em} p {flex: 1; height: 0;"
        "overflow: hidden}",
        "p {height: 0; padding: 0 0 50%; overflow: hidden}",
        "p {margin: 0 -9999px; padding: 0 9999px}",
        "body {font-size: 0} p {font: small Arial}",
        "body {font-size: 0} p {font: calc(1rem + 1px) Arial}",
        "p {opacity: 0; animation-name: reveal}",
        "p {display: none} @media (600px <= width < 2000px) {p {display: block}}",
        "p {display: none} @media (hover: hover) {p {display: block}}",
        "@media (2000px <= width), (900px > width), (1px < width < 900px) {p {display: none}}",
    ],
)
def test_html_style_that_displays_text_keeps_it(style_sheet):
    assert convert_to_lines(build_page(style_sheet, "<p>Pay $<b>5</b>,000")) == "Pay $5,000"


def test_html_button_has_its_own_font_and_colors():
    page = build_page("body {font-size: 0; color: white}", "<button>Pay</button>")
    assert convert_to_lines(page) == "Pay"


def test_html_white_text_on_a_dark_column_is_read():
    body = "<table><col style='background: navy'><tr><td style='color: white'>Fee<td>5"
    assert convert_to_lines(build_page("", body)) == "| Fee | 5 |"


@pytest.mark.parametrize("style", ["opacity: 0", "max-height: 0; overflow: hidden"])
def test_html_text_that_a_script_can_reveal_has_a_warning(style):
    page = build_page("", f"A<p style='{style}'>B</p><script>;</script>")
    assert "scripts" in str(convert(page)["warnings"])


@pytest.mark.parametrize(
    ("style_sheet", "element", "count"),
    [
        (".a div div div div div {color: red}", "<div>x ", 110),
        ("p:nth-child(even) {color: red}", "<p>x", 250_000),
        (":root {" + "".join(f"--v{index}: 0;" for index in range(5000)) + "}", "<p>x", 200_000),
        ("", "<font>x ", 8000),
    ],
    ids=["descendants", "siblings", "variables", "unclosed"],
)
def test_html_with_many_elements_is_read_within_the_time_limit(style_sheet, element, count):
    start_time = time.monotonic()
    assert convert(build_page(style_sheet, element * count))["text"].count("x") == count
    assert time.monotonic() - start_time < 20


def test_text_that_ends_with_an_address_is_no_html():
    text = "Use <b>bold</b> and <i>italics</i>.\nAna <ana@example.com>"
    assert convert(text.encode())["text"] == text


@pytest.mark.parametrize(
    ("label", "encoding", "text"),
    [
        ("gb2312", "gb2312", "500元"),
        ("windows-1252", "windows-1252", "CAFÉ’s fee"),
        ("gb2312", "utf-8", "500元"),
        ("gb2312", "utf-8", "£500"),
        ("windows-1252", "utf-8", "5 рублей"),
    ],
)
def test_mail_that_is_valid_in_two_encodings_has_the_probable_one(label, encoding, text):
    mail = HEADER + build_part(f"text/plain; charset={label}", text.encode(encoding))
    assert convert(mail)["text"].endswith(text)


def test_sentence_with_a_time_and_a_year_is_no_mbox_envelope():
    body = "From 9:00 on 1 March 2027\nRent: $500"
    mail = ENVELOPE + HEADER + build_part("text/plain", body.encode())
    assert convert(mail)["text"].endswith(body)


@pytest.mark.parametrize("sender", [b"ana at example.com", b'"Ana Ruiz"@example.com'])
def test_mbox_sender_with_spaces_starts_a_message(sender):
    envelope = b"From " + sender + b"  Mon Mar  1 10:00:00 2027\n"
    message = envelope + HEADER + build_part("text/plain", b"Rent: $500\n") + b"\n"
    text = convert(message * 2)["text"]
    assert text.count("Rent: $500") == 2
    assert "Content-Type" not in text


def test_mail_in_shift_jis_keeps_its_yen_sign():
    mail = HEADER + build_part("text/plain; charset=shift_jis", "契約 ¥500".encode("shift_jis"))
    assert convert(mail)["text"].endswith("¥500")


def test_html_text_of_one_pixel_that_is_scaled_up_is_read():
    body = "Fee <svg viewBox='0 0 20 2'><text y=1 style='font-size: 1px'>$500</text></svg>"
    assert convert_to_lines(build_page("", body)) == "Fee $500"


def test_html_fragment_that_ends_with_paragraphs_of_text_loses_its_tags():
    assert "<p>" not in convert(b"<p>Lease</p>\n\nFee &amp; costs\n\nEnd")["text"]
