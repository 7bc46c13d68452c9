"""The text of PDF files and scans."""

import pytest
from api_support import build_pdf
from document_support import convert, draw_pdf, encode_image, scan_first_page
from reportlab.lib.pdfencrypt import StandardEncryption
from reportlab.lib.styles import ParagraphStyle
from reportlab.lib.utils import ImageReader
from reportlab.pdfbase import pdfdoc, pdfmetrics
from reportlab.pdfbase.ttfonts import TTFont
from reportlab.platypus import Paragraph

pdfmetrics.registerFont(TTFont("DejaVu", "/usr/share/fonts/truetype/dejavu/DejaVuSans.ttf"))
TABLE = [["Service", "Buyer", "Seller"], ["Freight", "$410", ""], ["Customs duty", "", "$95"]]


def read_pages(*page_painters):
    return convert(draw_pdf(*page_painters))["text"]


def draw_rows(canvas, rows, column_width=150):
    for row_index, row in enumerate(rows):
        for column_index, text in enumerate(row):
            canvas.drawString(55 + column_width * column_index, 700 - 18 * row_index, text)


def draw_ruled_table(canvas):
    draw_rows(canvas, TABLE)
    canvas.grid([50, 200, 350, 500], [713, 695, 677, 659])


def format_table(rows):
    return "\n".join(f"| {' | '.join(row)} |" for row in rows)


def test_pages_are_separated_by_form_feeds():
    document = convert(build_pdf(["§ 1 “Fee”: €5", "", "Last page"]))
    assert document["text"] == "§ 1 “Fee”: €5\n\f\fLast page"
    assert document["warnings"] == ["These pages have no text: 2."]


def test_sentence_that_wraps_is_one_line():
    sentence = "the tenant shall pay " * 20 + "rent."
    assert convert(build_pdf([sentence])) == {"text": sentence, "warnings": []}


def test_pdf_that_opens_without_a_password_is_read():
    encryption = StandardEncryption("", "owner", canModify=0)
    assert convert(build_pdf(["Signed"], encrypt=encryption))["text"] == "Signed"


def test_filled_in_values_and_check_boxes_are_in_their_lines():
    def paint(canvas):
        canvas.setFont("Times-Roman", 12)
        canvas.drawString(50, 700, "Tenant name:")
        canvas.drawString(
            50, 650, "The deposit is ____________ and the rent is ____________ a month."
        )
        for index, label in enumerate(["Pets", "Signs", "Gas", "Water"]):
            canvas.drawString(70, 600 - 20 * index, label)
        canvas.setFont("Courier", 10)
        canvas.drawString(125, 651, "$6,000")
        canvas.drawString(270, 651, "$900")
        canvas.acroForm.textfield(name="tenant", value="Acme LLC", x=150, y=695, height=18)
        canvas.acroForm.checkbox(name="pets", x=50, y=597, size=14, checked=True)
        canvas.acroForm.checkbox(name="signs", x=50, y=577, size=14)
        canvas.rect(50, 559, 10, 10)
        canvas.rect(50, 539, 10, 10)
        canvas.lines([(50, 539, 60, 549), (50, 549, 60, 539)])

    assert [" ".join(line.split()) for line in read_pages(paint).replace("_", "").splitlines()] == [
        "Tenant name: Acme LLC",
        "The deposit is $6,000 and the rent is $900 a month.",
        "☒ Pets",
        "☐ Signs",
        "☐ Gas",
        "☒ Water",
    ]


@pytest.mark.parametrize("rotation_degrees", [0, 90, 180, 270])
@pytest.mark.parametrize("draw_table", [draw_ruled_table, lambda canvas: draw_rows(canvas, TABLE)])
def test_table_keeps_its_empty_cells(draw_table, rotation_degrees):
    def paint(canvas):
        canvas.setPageSize((800, 800))
        canvas.setPageRotation(rotation_degrees)
        draw_table(canvas)

    assert read_pages(paint) == format_table(TABLE)


def test_columns_that_are_drawn_row_by_row_follow_each_other():
    rows = [
        ["7. Buyer shall inspect", "8. Seller shall not"],
        ["the goods on arrival.", "change the price list."],
    ]
    assert read_pages(lambda canvas: draw_rows(canvas, rows)).splitlines() == [
        "7. Buyer shall inspect the goods on arrival.",
        "8. Seller shall not change the price list.",
    ]


def test_columns_of_short_sentences_follow_each_other():
    def paint(canvas):
        for left, lines in (
            (50, ["Rent is due.", "Notice goes to:"]),
            (300, ["No pets.", "No signs."]),
        ):
            for index, line in enumerate(lines):
                canvas.drawString(left, 700 - 14 * index, line)

    assert read_pages(paint).endswith("to:\nNo pets.\nNo signs.")


def test_only_visible_text_is_read_and_overprinted_text_once():
    def paint(canvas):
        canvas.drawString(50, 700, "Fee: $100")
        canvas.setFillGray(1)
        canvas.rect(75, 696, 60, 16, stroke=0, fill=1)
        canvas.drawString(50, 650, "white on white")
        canvas.setFillGray(0)
        canvas.drawString(50, -50, "outside the page")
        for offset in (0, 0.4):
            canvas.drawString(77 + offset, 700, "$1,100")
        canvas.rect(45, 595, 200, 18, fill=1)
        canvas.drawString(150, 600, "redacted")
        canvas.drawString(50, 550, "Highlighted")
        canvas.setFillGray(1)
        canvas.drawString(50, 600, "White on black")
        canvas.setFillColorRGB(1, 1, 0, alpha=0.4)
        canvas.rect(45, 545, 200, 18, stroke=0, fill=1)

    document = convert(draw_pdf(paint))
    assert document["text"] == "Fee: $1,100\nWhite on black\nHighlighted"
    assert "covered or invisible" in document["warnings"][0]


def test_annotations_and_drawn_lines_delete_text_and_underlines_do_not():
    def paint(canvas):
        def annotate(subtype, rectangle, **entries):
            entries |= {"Subtype": pdfdoc.PDFName(subtype), "Rect": pdfdoc.PDFArray(rectangle)}
            canvas._addAnnotation(pdfdoc.PDFDictionary(entries))

        draw_rows(canvas, [["Fee: $100"], ["No refunds"], ["Underlined"]])
        canvas.lines([(55, 686, 120, 686), (55, 662, 120, 662)])
        corners = pdfdoc.PDFArray([81, 710, 110, 710, 81, 697, 110, 697])
        annotate("StrikeOut", [81, 697, 110, 710], QuadPoints=corners)
        annotate("Caret", [106, 695, 114, 703], Contents=pdfdoc.PDFString("$250"))
        annotate("Text", [400, 660, 420, 676], Contents=pdfdoc.PDFString("Why?"))

    document = convert(draw_pdf(paint))
    assert document["text"].splitlines() == [
        "Fee: [deleted: $100] [inserted: $250]",
        "[deleted: No refunds]",
        "Underlined [comment: Why?]",
    ]
    assert "redline" in document["warnings"][0]


def test_large_word_between_two_lines_does_not_interleave_them():
    def paint(canvas):
        draw_rows(canvas, [["Buyer pays $5."], ["Seller pays $7."]])
        canvas.setFontSize(30)
        canvas.drawString(140, 691, "Signed")

    assert read_pages(paint) == "Buyer pays $5. Signed\nSeller pays $7."


def test_hyphen_at_a_line_end_stays_only_in_a_compound():
    rows = [
        ["Seller shall defend and also indem-"],
        ["nify Buyer against each of the third-"],
        ["party claims."],
    ]
    assert read_pages(lambda canvas: draw_rows(canvas, rows)) == (
        "Seller shall defend and also indemnify Buyer against each of the third-party claims."
    )


def test_font_without_a_unicode_map_gets_ocr():
    def paint(canvas):
        canvas.setFont("DejaVu", 12)
        canvas.drawString(50, 700, "The annual fee is $48,300 for Suite 17.")

    pdfmetrics.getFont("DejaVu")._asciiReadable = False  # Codes count up from 1.
    document = convert(draw_pdf(paint).replace(b"/ToUnicode", b"/NoUnicode"))
    assert document["text"] == "The annual fee is $48,300 for Suite 17."
    assert "OCR" in document["warnings"][0]


def test_scan_with_unaligned_columns_has_one_after_the_other():
    columns = [
        [f"the {party} shall pay ${100 + index} for goods and" for index in range(10)]
        for party in ("buyer", "seller")
    ]

    def paint(canvas):
        for column, lines in enumerate(columns):
            for index, line in enumerate(lines):
                canvas.drawString(60 + 240 * column, 700 - 14 * index - 6 * column, line)

    text = convert(encode_image(scan_first_page(draw_pdf(paint)), "PNG"))["text"]
    assert text.split() == " ".join(columns[0] + columns[1]).split()


def test_scan_with_a_stamp_has_both_texts():
    def paint(canvas):
        canvas.drawImage(ImageReader(scan_first_page(draw_pdf(draw_ruled_table))), 0, 0, 595, 842)
        canvas.drawString(20, 820, "Envelope ID: 0O1l")

    document = convert(draw_pdf(paint))
    assert document["text"] == "Envelope ID: 0O1l\n" + format_table(TABLE)
    assert "OCR" in document["warnings"][0]


@pytest.mark.parametrize(
    ("image_format", "angle_degrees"),
    [("PDF", 2), ("PDF", 180), ("PNG", 90), ("JPEG", 0), ("TIFF", 0)],
)
def test_skewed_or_rotated_scan_is_read(image_format, angle_degrees):
    sentence = "Buyer shall not pay more than $12,480 before March 3, 2031, " * 4 + "or later."
    image = scan_first_page(build_pdf([sentence])).rotate(angle_degrees, expand=True, fillcolor=255)
    assert convert(encode_image(image, image_format))["text"] == sentence


def convert_paragraph(markup):
    def paint(canvas):
        draw_rows(
            canvas, [["The tenant pays the rent on the first day of each month of the term."]]
        )
        paragraph = Paragraph(markup, ParagraphStyle("body", fontSize=12, leading=15))
        paragraph.wrapOn(canvas, 480, 100)
        paragraph.drawOn(canvas, 55, 600)

    return convert(draw_pdf(paint))


@pytest.mark.parametrize(
    ("markup", "expects_warning"),
    [
        ("Notice is <font color=red>30</font> <font color=blue>90</font> days.", True),
        ("Tenant may <font color=red>not</font> sublet.", True),
        ("<font color=red>No</font> Pets are allowed.", True),
        ("<font color=gray>Tenant shall indemnify the Landlord.</font>", False),
        ("<font color=navy>4. Repairs.</font> Tenant repairs the roof.", False),
        ("<font color=red>CONFIDENTIAL</font>", False),
        ("Tenant: <font color=blue>Acme LLC</font>", False),
        ('See <a color="blue" href="https://rules.example">the rules</a> for pets.', False),
    ],
)
def test_color_that_can_mark_a_deletion_gives_a_warning(markup, expects_warning):
    warnings = convert_paragraph(markup)["warnings"]
    assert ["color marks a deletion" in warning for warning in warnings] == [True] * expects_warning


@pytest.mark.parametrize(
    ("rows", "expects_warning"),
    [
        ([["Site", "Item", "Fee"], ["North", "Rent", "$10"], ["", "Tax", "$2"]], True),
        ([["Cost", "2031", "2032"], ["Rent", "$0", ""], ["Tax", "$1", "$2"]], True),
        ([["", "2031", "2032"], ["Rent", "$0", "$9"], ["Tax", "$1", "$2"]], False),
        ([["Task", "Buyer", "Seller"], ["Roof", "X", ""], ["Snow", "X", "X"]], False),
    ],
)
def test_table_without_borders_warns_about_a_cell_that_can_be_merged(rows, expects_warning):
    document = convert(draw_pdf(lambda canvas: draw_rows(canvas, rows)))
    assert document["text"] == format_table(rows)
    assert ["Merged" in warning for warning in document["warnings"]] == [True] * expects_warning


def test_merged_cell_continues_after_a_page_break():
    def create_painter(rows):
        def paint(canvas):
            draw_rows(canvas, [["Site", "Item", "Fee"], *rows])
            canvas.grid([50, 200, 350, 500], [713, 695, 659])
            canvas.line(200, 677, 500, 677)

        return paint

    document = convert(
        draw_pdf(
            create_painter([["North", "Rent", "$10"], ["", "Tax", "$2"]]),
            create_painter([["", "Water", "$3"], ["", "Power", "$4"]]),
        )
    )
    assert document["text"].endswith("| North | Water | $3 |\n| North | Power | $4 |")
    assert document["warnings"][0].endswith("page break, on these pages: 2.")


def draw_fraction(canvas, left, numerator, denominator):
    width = max(map(canvas.stringWidth, (numerator, denominator)))
    canvas.drawCentredString(left + width / 2, 707, numerator)
    canvas.line(left, 703.5, left + width, 703.5)
    canvas.drawCentredString(left + width / 2, 693, denominator)


@pytest.mark.parametrize(
    ("prefix", "operands", "font_size", "expected_text"),
    [
        ("Price = ", ("A + B", "A + C"), 12, "Price = (A + B)/(A + C)"),
        ("Rate: 2", ("1", "2"), 8, "Rate: 2 1/2"),
    ],
)
def test_stacked_fraction_is_in_its_line(prefix, operands, font_size, expected_text):
    def paint(canvas):
        canvas.drawString(50, 700, prefix)
        left = 51 + canvas.stringWidth(prefix)
        canvas.setFontSize(font_size)
        draw_fraction(canvas, left, *operands)

    assert convert(draw_pdf(paint)) == {"text": expected_text, "warnings": []}


@pytest.mark.parametrize(
    "texts",
    [
        [(50, 700, 12, "S ∑ x"), (63, 712, 8, "n"), (63, 690, 8, "i")],
        [(50, 700, 12, "M = ["), (90, 707, 12, "1 2"), (90, 693, 12, "3 4"), (115, 700, 12, "]")],
        [(50, 700, 12, "2"), (58, 705, 8, "3"), (63, 709, 6, "4")],
        [],
    ],
)
def test_other_stacked_mathematics_gives_a_warning(texts):
    def paint(canvas):
        for x, y, font_size, text in texts:
            canvas.setFont("DejaVu", font_size)
            canvas.drawString(x, y, text)
        if not texts:
            draw_fraction(canvas, 200, "Premises", "Area of the Building")

    assert convert(draw_pdf(paint))["warnings"] == ["Equations may be misread on these pages: 1."]


def test_scripts_and_underlines_are_no_stacked_mathematics():
    document = convert_paragraph(
        "<u>Exhibit A</u><br/>Premises<br/>m<super>2</super> + CO<sub>2</sub> = 5"
    )
    assert document["warnings"] == []


def test_render_modes_show_only_text_that_is_painted():
    def paint(canvas):
        canvas.saveState()
        canvas.drawString(50, 700, "unpainted clip path", mode=7)
        canvas.restoreState()
        canvas.saveState()
        canvas.drawString(50, 650, "Painted", mode=7)
        canvas.rect(40, 640, 200, 30, stroke=0, fill=1)
        canvas.restoreState()
        canvas.setFillGray(1)
        canvas.drawString(50, 600, "Outlined", mode=2)
        canvas.setStrokeGray(1)
        canvas.drawString(50, 550, "white and bold", mode=2)

    assert read_pages(paint) == "Painted\nOutlined"


@pytest.mark.parametrize(
    "markup",
    [
        "{red}two</font> {blue}five</font>-year",
        "{red}two</font> {blue}five</font> year",
        "{red}2</font> {blue}5</font> year",
    ],
)
def test_red_count_before_a_colored_adjective_is_not_deleted(markup):
    markup = markup.format(red="<font color=red>", blue="<font color=blue>")
    sentence = f"The tenant has {markup} options."
    assert "[deleted" not in convert_paragraph(sentence)["text"]
    assert "[deleted" not in convert(f"<html><p>{sentence}</html>".encode())["text"]


def test_red_number_between_an_article_and_its_replacement_is_deleted():
    numbers = "<font color=red>three</font> <font color=blue>five</font>"
    text = convert(f"<html><p>It has a {numbers}-year term.</html>".encode())["text"]
    assert text == "It has a [deleted: three] five-year term."
