"""Narrow and merged cells, numbers in a margin, and curved or long strike lines of PDF files."""

import io

import pytest
from document_support import convert, draw_pdf
from PIL import Image
from reportlab.lib.utils import ImageReader
from reportlab.pdfbase.pdfdoc import PDFArray, PDFDictionary, PDFName
from reportlab.pdfgen.canvas import Canvas

from documents.test_documents_ordinary_files import draw_adjacent_cells
from documents.test_documents_pdf_drawing import draw_lines, read_words
from documents.test_documents_visible_text import FULL_LINE


def draw_spaced_text(canvas, characters, gap, y=700):
    """Draws one text object with a move before each character, as a browser does."""
    text_object = canvas.beginText(72, y)
    for character in characters:
        text_object.textOut(character)
        text_object.moveCursor(canvas.stringWidth(character) + gap, 0)
    canvas.drawText(text_object)


def test_digits_of_separate_text_objects_are_not_joined():
    cells = [(text, "black") for text in ("Ana", "2", "3", "4", "5")]
    document = convert(draw_pdf(lambda canvas: draw_adjacent_cells(canvas, cells, 2.5)))
    assert document["text"] == "Ana 2 3 4 5"
    assert "one number or several" in str(document["warnings"])


def test_letter_spaced_numbers_above_each_other_are_no_table():
    def paint(canvas):
        draw_spaced_text(canvas, "2345", 2.5)
        draw_spaced_text(canvas, "6789", 2.5, y=686)

    document = convert(draw_pdf(paint))
    assert (document["text"].split(), document["warnings"]) == (["2345", "6789"], [])


@pytest.mark.parametrize("gap", [2.5, 6])
def test_table_of_narrow_cells_without_rules_keeps_its_columns(gap):
    rows = [["Fee", "2", "3", "4", "5"], ["Fee", "6", "7", "8", "9"], ["Fee", "1", "", "0", "2"]]

    def paint(canvas):
        canvas.drawString(72, 720, "The counts of the four weeks follow.")
        for index, row in enumerate(rows):
            x = 72
            for text, heading in zip(row, rows[0], strict=True):
                canvas.drawString(x, 700 - 16 * index, text)
                x += canvas.stringWidth(heading) + gap

    lines = convert(draw_pdf(paint))["text"].splitlines()
    assert lines[1:] == [f"| {' | '.join(row)} |" for row in rows]


def test_letter_spaced_number_in_a_narrow_cell_stays_whole():
    def paint(canvas):
        for y in (700, 686):
            canvas.saveState()
            for text in ("Tier 1", "5 %", "10"):
                draw_spaced_text(canvas, text, 2, y=y)
                canvas.translate(canvas.stringWidth(text) + 2 * len(text) + 3, 0)
            canvas.restoreState()

    assert read_words(paint).startswith("| Tier 1 | 5 % | 10 |")


def test_padded_code_in_aligned_lines_of_prose_is_no_table():
    def paint(canvas):
        canvas.setFont("Courier", 12)
        for x, words in [(72, ["next", "step"]), (104, [", n", ", s"]), (129, [": go", ": in"])]:
            draw_lines(canvas, words, x=x)

    assert "|" not in read_words(paint)


def test_aligned_words_of_a_file_without_space_characters_are_no_table():
    def paint(canvas):
        canvas.setFont("Courier", 12)
        for x, words in [(72, ["pay", "the"]), (101, ["all", "new"]), (130, ["tax", "fee"])]:
            draw_lines(canvas, words, x=x)

    assert read_words(paint) == "pay all tax the new fee"


@pytest.mark.parametrize("is_one_text_object", [False, True])
def test_row_of_narrow_cells_without_inner_rules_keeps_its_columns(is_one_text_object):
    def paint(canvas):
        canvas.grid([72, 100, 128], [715, 695])
        canvas.grid([72, 128], [695, 675])
        canvas.drawString(76, 700, "100")
        canvas.drawString(104, 700, "200")
        if is_one_text_object:
            canvas.translate(4, 0)
            draw_spaced_text(canvas, ["300", "400"], 8, y=680)
        else:
            canvas.drawString(76, 680, "300")
            canvas.drawString(104, 680, "400")

    assert read_words(paint) == "| 100 | 200 | | 300 | 400 |"


def build_gapped_row_pdf(cell_indexes=None):
    """`cell_indexes` are the tagged table cells of "Net" and "500", which no rule separates."""
    canvas = Canvas(io.BytesIO())
    canvas.grid([72, 150, 250, 350], [715, 695])
    canvas.grid([72, 150, 350], [695, 675])
    for x, text in [(76, "Item"), (154, "2027"), (310, "2028")]:
        canvas.drawString(x, 700, text)
    canvas.drawString(76, 680, "Rent")
    for content_id, (x, text) in enumerate([(154, "Net"), (310, "500")]):
        canvas.addLiteral(f"/P <</MCID {content_id}>> BDC")
        canvas.drawString(x, 680, text)
        canvas.addLiteral("EMC")
    canvas.showPage()
    if cell_indexes:
        pdf = canvas._doc
        cells = [pdf.Reference(PDFDictionary({"S": PDFName("TD")})) for _ in range(2)]
        paragraphs = [
            pdf.Reference(PDFDictionary({"S": PDFName("P"), "P": cells[index]}))
            for index in cell_indexes
        ]
        leaf = {"Limits": PDFArray([0, 0]), "Nums": PDFArray([0, PDFArray(paragraphs)])}
        tree = PDFDictionary({"Kids": PDFArray([PDFDictionary(leaf)])})
        pdf.Catalog.StructTreeRoot = PDFDictionary({"ParentTree": tree})
        page = pdf.Pages.pages[0]
        page.__NoDefault__ = [*page.__NoDefault__, "StructParents"]
        page.StructParents = 0
    return canvas.getpdfdata()


@pytest.mark.parametrize(
    ("cell_indexes", "expected_row"),
    [([0, 0], "| Rent | Net 500 | Net 500 |"), ([0, 1], "| Rent | Net | 500 |")],
)
def test_tags_decide_whether_a_cell_with_a_gap_is_merged(cell_indexes, expected_row):
    document = convert(build_gapped_row_pdf(cell_indexes))
    assert (document["text"].splitlines()[1], document["warnings"]) == (expected_row, [])


def test_division_of_an_untagged_cell_has_a_warning():
    assert "may be one merged cell" in str(convert(build_gapped_row_pdf())["warnings"])


def test_numbers_beside_unpunctuated_full_lines_stay_with_their_lines():
    def paint(canvas):
        draw_lines(canvas, map(str, range(1, 25)), x=57, pitch=20)
        draw_lines(canvas, [FULL_LINE] * 24, x=100, pitch=20)

    document = convert(draw_pdf(paint))
    assert document["text"].splitlines() == [f"| {row} | {FULL_LINE} |" for row in range(1, 25)]
    assert "may be line numbers" in str(document["warnings"])


def test_numbers_beside_unpunctuated_lines_are_left_out_before_a_page_with_line_numbers():
    def paint(canvas, last_line):
        draw_lines(canvas, [FULL_LINE] * 23 + [last_line], x=100)
        draw_lines(canvas, map(str, range(1, 25)), x=46)

    text = read_words(
        lambda canvas: paint(canvas, FULL_LINE), lambda canvas: paint(canvas, "risk.")
    )
    assert text == " ".join([FULL_LINE] * 47 + ["risk."])


def draw_wave(canvas, periods, control_height=8):
    path = canvas.beginPath()
    x = 72
    path.moveTo(x, 704)
    for period in periods:
        middle, x = x + period / 2, x + period
        path.curveTo(middle, 704 + control_height, middle, 704 - control_height, x, 704)
    canvas.drawPath(path)


def draw_zigzag(canvas):
    path = canvas.beginPath()
    path.moveTo(72, 699)
    for index in range(1, 16):
        path.lineTo(72 + 4 * index, 708 if index % 2 else 699)
    canvas.drawPath(path)


def draw_picture_strip(canvas):
    """Chromium prints a wavy line as a strip of a transparent picture of the page's size."""
    path = canvas.beginPath()
    path.rect(72, 702, 61, 4)
    canvas.clipPath(path, stroke=0)
    picture = ImageReader(Image.new("RGBA", (8, 8), (0, 0, 0, 128)))
    canvas.drawImage(picture, 0, 0, 595, 842, mask="auto")


@pytest.mark.parametrize(
    "strike",
    [lambda canvas: draw_wave(canvas, [10] * 6), draw_zigzag, draw_picture_strip],
    ids=["wave", "zigzag", "picture"],
)
def test_text_under_a_wavy_line_is_deleted(strike):
    def paint(canvas):
        canvas.drawString(72, 700, "Rent is 500 600")
        strike(canvas)

    assert read_words(paint) == "[deleted: Rent is 500] 600"


@pytest.mark.parametrize(("periods", "control_height"), [([4, 25, 6, 25], 12), ([10] * 6, 40)])
def test_irregular_or_high_curve_deletes_nothing_and_has_a_warning(periods, control_height):
    def paint(canvas):
        canvas.drawString(72, 700, "Rent is 500")
        draw_wave(canvas, periods, control_height)

    document = convert(draw_pdf(paint))
    assert document["text"] == "Rent is 500"
    assert "A line crosses" in str(document["warnings"])


@pytest.mark.parametrize(("x", "text"), [(72, "Signed by Smith"), (50, "Jonathan Smith")])
def test_wave_that_ends_inside_a_word_deletes_nothing_and_has_a_warning(x, text):
    def paint(canvas):
        canvas.drawString(x, 700, text)
        draw_wave(canvas, [10] * 7)

    document = convert(draw_pdf(paint))
    assert document["text"] == text
    assert "A line crosses" in str(document["warnings"])


def test_long_line_through_the_cells_of_a_table_row_deletes_them():
    def paint(canvas):
        canvas.grid([72, 250, 430], [735, 715, 695])
        draw_lines(canvas, ["Rent", "Parking"], x=140, y=720, pitch=20)
        draw_lines(canvas, ["$900", "$500"], x=320, y=720, pitch=20)
        canvas.line(72, 704, 430, 704)

    assert read_words(paint) == "| Rent | $900 | | [deleted: Parking] | [deleted: $500] |"


def test_long_line_of_an_annotation_deletes_its_text():
    def paint(canvas):
        canvas.drawString(120, 700, "Parking $500")
        annotation = {
            "Subtype": PDFName("Line"),
            "Rect": PDFArray([70, 700, 252, 708]),
            "L": PDFArray([72, 704, 250, 704]),
            "C": PDFArray([1, 0, 0]),
        }
        canvas._addAnnotation(PDFDictionary(annotation))

    assert read_words(paint) == "[deleted: Parking $500]"


def draw_cells(canvas, rows, x_positions):
    for row_index, row in enumerate(rows):
        for x, text in zip(x_positions, row, strict=True):
            canvas.drawString(x, 700 - 18 * row_index, text)


@pytest.mark.parametrize(
    ("rows", "x_positions"),
    [
        (
            [
                ["Shop", "100", "", "110", "12"],
                ["Yard", "", "21", "", "22"],
                ["Barn", "300", "", "", "32"],
            ],
            [72, 150, 200, 250, 300],
        ),
        (
            [
                ["Date", "Details", "Credit", "Balance"],
                ["11 Mar", "Wire", "301.00", ""],
                ["12 Mar", "Check", "302.00", "9,100.00"],
                ["13 Mar", "Wire", "303.00", ""],
            ],
            [72, 150, 250, 293],
        ),
    ],
    ids=["amounts_in_the_first_row", "narrow_gap_in_alternate_rows"],
)
def test_values_of_sparse_rows_stay_in_their_columns(rows, x_positions):
    text = convert(draw_pdf(lambda canvas: draw_cells(canvas, rows, x_positions)))["text"]
    assert text.splitlines() == [f"| {' | '.join(row)} |" for row in rows]


def test_headings_that_almost_touch_keep_their_columns_above_sparse_rows():
    rows = [
        ("Date", "Money paid out", "Money paid in", "Balance"),
        ("1 May", "20.00", "", "80.00"),
        ("2 May", "", "35.00", "115.00"),
        ("3 May", "10.00", "", "105.00"),
    ]

    def paint_page(canvas):
        canvas.setFont("Helvetica", 10)
        right_edges = (100, 300, 304 + canvas.stringWidth(rows[0][2]), 480)
        for row_index, row in enumerate(rows):
            for right_edge, text in zip(right_edges, row, strict=True):
                canvas.drawRightString(right_edge, 700 - 14 * row_index, text)

    expected_lines = [f"| {' | '.join(row)} |" for row in rows]
    assert convert(draw_pdf(paint_page))["text"].splitlines() == expected_lines
