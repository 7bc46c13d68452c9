"""Spacing, headings, icons, initials and page margins as other programs print them."""

import pytest
from document_support import convert, draw_pdf, export_with_libreoffice
from reportlab.pdfgen.canvas import Canvas

from documents.test_documents_pdf_drawing import CLAUSE, draw_lines, read_words


def read_lines(*page_painters):
    return convert(draw_pdf(*page_painters))["text"].splitlines()


def draw_drop_cap(canvas, initial, rest, gap=0, y=700):
    canvas.setFont("Helvetica", 36)
    canvas.drawString(72, y - 14, initial)
    x = 72 + canvas.stringWidth(initial) + gap
    canvas.setFont("Helvetica", 12)
    draw_lines(canvas, [rest, CLAUSE[0]], x=x, y=y)


def draw_tick_between_lines(canvas):
    draw_lines(canvas, ["Flood", "and storm"], pitch=24)
    path = canvas.beginPath()
    path.moveTo(150, 692)
    path.lineTo(153, 688)
    path.lineTo(159, 696)
    canvas.drawPath(path)


@pytest.mark.parametrize("spacing", [12, 54])
def test_character_spacing_that_moves_to_the_next_cell_joins_nothing(spacing):
    def paint(canvas):
        canvas.setFont("Helvetica", 10)
        rest = " ".join(f"{spacing * 100} ({character})" for character in ",248")
        for y in (700, 686):
            canvas.drawString(72, y, "Shop")
            canvas.addLiteral(f"BT {spacing} Tc 150 {y} Td [(12) {rest}] TJ 0 Tc ET")

    assert read_lines(paint) == ["| Shop | 1 | 2,248 |"] * 2


def test_character_spacing_of_one_pair_is_a_tab():
    def paint(canvas):
        x = 72 + canvas.stringWidth("4.13") + 12
        canvas.addLiteral(f"BT 72 700 Td (4.) Tj 12 Tc (13) Tj 0 Tc {x - 72} 0 Td (0 days) Tj ET")

    assert read_words(paint) == "4.1 30 days"


def test_character_spacing_of_a_whole_text_divides_nothing():
    assert read_words(lambda canvas: canvas.drawString(72, 700, "Fee 25", charSpace=8)) == "Fee 25"


@pytest.mark.parametrize(
    ("heading_alignment", "value_alignment", "rows"),
    [
        (0.5, 0, [["Unit", "Rent", "Fee"], ["A", "$10", "$3"], ["B", "$12", "$4"]]),
        (0.5, 0, [["", "Rent", "Fee"], ["A", "$10", "$3"], ["B", "$12", "$4"]]),
        (0.5, 1, [["Unit", "Rent", "Fee"], ["A", "", "$3"], ["B", "", "$4"]]),
        (0, 1, [["Unit", "Rent", "Fee"], ["A", "$10", "$3"], ["B", "$12", "$4"]]),
        (0, 0, [["", "Rent", "Fee"], ["A", "", "$3"], ["B", "", "$4"]]),
    ],
)
def test_value_is_under_a_heading_that_it_does_not_overlap(
    heading_alignment, value_alignment, rows
):
    def paint(canvas):
        for row_index, row in enumerate(rows):
            for index, text in enumerate(row):
                alignment = value_alignment * (index > 0) if row_index else heading_alignment
                x = 72 + 150 * index + alignment * (138 - canvas.stringWidth(text))
                canvas.drawString(x, 700 - 20 * row_index, text)

    assert read_lines(paint) == [f"| {' | '.join(row)} |" for row in rows]


def test_mark_in_a_banded_row_without_inner_rules_keeps_its_column():
    def paint(canvas):
        for top, rules in [
            (715, [72, 150, 250, 350]),
            (695, [72, 350]),
            (675, [72, 150, 250, 350]),
        ]:
            canvas.grid(rules, [top, top - 20])
        draw_lines(canvas, ["Duty", "Doors", "Roof"], x=76, pitch=20)
        draw_lines(canvas, ["Landlord", "", "X"], x=154, pitch=20)
        draw_lines(canvas, ["Tenant", "X"], x=254, pitch=20)

    assert read_lines(paint)[1] == "| Doors |  | X |"


@pytest.mark.parametrize(
    ("strokes", "expected_text"),
    [
        ([[(0, 4), (3, 0), (9, 8)]], "Flood ✓"),
        ([[(0, 0), (8, 8)], [(0, 8), (8, 0)]], "Flood ✗"),
        ([[(0, 6), (4, 0), (8, 6)]], "Flood"),
        ([[(0, 4), (8, 0), (16, 9)]], "Flood"),
        ([[(0, 0), (8, 8)], [(0, 8), (8, 0)], [(20, 40), (28, 48)], [(20, 48), (28, 40)]], "Flood"),
    ],
    ids=["tick", "cross", "chevron", "line_chart", "scatter_chart"],
)
def test_drawn_icon_is_read_or_has_a_warning(strokes, expected_text):
    def paint(canvas):
        canvas.drawString(72, 700, "Flood")
        path = canvas.beginPath()
        for points in strokes:
            for index, (x, y) in enumerate(points):
                (path.lineTo if index else path.moveTo)(120 + x, 700 + y)
        canvas.drawPath(path)

    document = convert(draw_pdf(paint))
    assert document["text"] == expected_text
    assert ("small pictures" in str(document["warnings"])) == (expected_text == "Flood")


@pytest.mark.parametrize(
    ("initial", "gap", "rest", "expected_start"),
    [
        ("N", 2, "o pets", "No pets"),
        ("1", 0, "5 days", "15 days"),
        ("$", 0, "500 fees", "$500 fees"),
        ("A", 0, "bout ten", "About ten"),
        ("A", 0, "tenant and pets", "A tenant and pets"),
        ("1", 6, "30 days", "1 30 days"),
        ("B", 3, "Pets of guests", "B Pets of guests"),
        ("C", 6, "small pets", "C small pets"),
        ("Q", 6, "WHAT pets", "Q WHAT pets"),
        ("M", 6, "MORGAN pets", "M MORGAN pets"),
        ("S", 6, "mall pets", "Small pets"),
        ("S", 1, "pain and pets", "Spain and pets"),
        ("S", 3, "pain and pets", "[large letter: S] pain and pets"),
        ("L", 3, "LOYD pets", "LLOYD pets"),
    ],
)
def test_drop_cap_starts_the_first_line(initial, gap, rest, expected_start):
    def paint(canvas):
        draw_drop_cap(canvas, initial, f"{rest} are allowed.", gap=gap)

    assert read_words(paint) == f"{expected_start} are allowed. {CLAUSE[0]}"


@pytest.mark.parametrize(
    ("rest", "separator"), [("12 months run.", " "), ("$500 is due.", " "), (".99 is due.", "")]
)
def test_consecutive_large_digits_are_step_numbers(rest, separator):
    def paint(canvas):
        draw_drop_cap(canvas, "3", rest)
        draw_drop_cap(canvas, "4", rest, y=640)

    assert read_words(paint) == " ".join(f"{digit}{separator}{rest} {CLAUSE[0]}" for digit in "34")


def test_large_digit_that_touches_a_number_has_a_warning():
    document = convert(draw_pdf(lambda canvas: draw_drop_cap(canvas, "1", "5 days are allowed.")))
    assert "one number or several" in str(document["warnings"])


@pytest.mark.parametrize("page_count", [1, 3])
def test_header_and_footer_of_a_browser_are_no_body_text(page_count):
    def paint(canvas):
        draw_lines(canvas, CLAUSE, x=35)
        canvas.setFont("Helvetica", 8)
        canvas.drawString(25, 820, "1/8/27, 6:21 PM")
        canvas.drawString(300, 820, "Lease")
        canvas.drawString(25, 18, "https://example.com/lease")
        canvas.drawString(560, 18, f"{canvas.getPageNumber()}/{page_count}")

    margins = ["[header: 1/8/27, 6:21 PM Lease]", "[footer: https://example.com/lease]"]
    assert read_words(*[paint] * page_count) == " ".join(margins + CLAUSE * page_count)


def test_rows_beside_a_shorter_table_stay_separate():
    def paint(canvas):
        for x, rows in [
            (72, [("Rent", "500"), ("Fee", "20"), ("Tax", "3")]),
            (300, [("Gas", "7")]),
        ]:
            for index, (label, value) in enumerate(rows):
                canvas.drawString(x, 700 - 14 * index, label)
                canvas.drawString(x + 80, 700 - 14 * index, value)

    assert read_lines(paint) == [
        "| Rent | 500 | Gas | 7 |",
        "| Fee | 20 |  |  |",
        "| Tax | 3 |  |  |",
    ]


@pytest.mark.parametrize(("has_cells", "expected_end"), [(True, "1 3 5"), (False, "135")])
def test_spaced_digits_are_cells_where_character_spacing_moves_to_cells(has_cells, expected_end):
    def paint(canvas):
        canvas.setFont("Helvetica", 10)
        canvas.drawString(72, 700, "Shop")
        if has_cells:
            canvas.addLiteral("BT 12 Tc 150 700 Td [(12) 1200 (4)] TJ 0 Tc ET")
        canvas.drawString(72, 686, "Yard")
        canvas.addLiteral("BT 12 Tc 150 686 Td (135) Tj 0 Tc ET")

    assert " ".join(read_words(paint).replace("|", "").split()).endswith("Yard " + expected_end)


@pytest.mark.parametrize(("shape_count", "has_warning"), [(5, True), (2, False)])
def test_watermark_of_polygons_has_a_warning(shape_count, has_warning):
    def paint(canvas):
        canvas.setFillGray(0.8)
        path = canvas.beginPath()
        for left in range(100, 100 + 80 * shape_count, 80):
            path.moveTo(left, 400)
            for x, y in [(60, 0), (60, 15), (15, 15), (15, 90), (0, 90)]:
                path.lineTo(left + x, 400 + y)
            path.close()
        canvas.drawPath(path, stroke=0, fill=1)
        canvas.setFillGray(0)
        draw_lines(canvas, CLAUSE)

    assert ("watermark" in str(convert(draw_pdf(paint))["warnings"])) == has_warning


def test_row_above_the_page_number_of_one_page_keeps_its_values():
    def paint(canvas):
        draw_lines(canvas, CLAUSE)
        for x, text in [(30, "Parcels"), (200, "1"), (300, "250.00")]:
            canvas.drawString(x, 38, text)
        canvas.drawString(500, 22, "1 of 1")

    assert read_lines(paint)[-1] == "| Parcels | 1 | 250.00 |"


@pytest.mark.parametrize("value_x", [200, 550])
def test_fraction_in_the_last_row_of_one_page_is_no_page_number(value_x):
    def paint(canvas):
        draw_lines(canvas, CLAUSE)
        for y, label, value in [(38, "Parcels", "1"), (22, "Share", "1/1")]:
            canvas.drawString(30, y, label)
            canvas.drawString(value_x, y, value)

    assert read_lines(paint)[-1] == "| Share | 1/1 |"


@pytest.mark.parametrize(
    ("label", "font_size"), [("about:blank", 12), ("http://a.test/", 12), ("Invoice", 8)]
)
def test_footer_close_below_a_table_is_not_its_row(label, font_size):
    def paint(canvas):
        draw_lines(canvas, CLAUSE)
        rows = [(54, 12, "Rent", "500"), (38, 12, "Total", "520"), (17, font_size, label, "1/1")]
        for y, size, left_text, right_text in rows:
            canvas.setFont("Helvetica", size)
            canvas.drawString(30, y, left_text)
            canvas.drawRightString(565, y, right_text)

    assert read_lines(paint)[-1] == "| Total | 520 |"


def test_tick_between_two_lines_has_a_warning():
    assert "small pictures" in str(convert(draw_pdf(draw_tick_between_lines))["warnings"])


def test_narrow_cells_below_columns_do_not_make_the_columns_a_table():
    lines = ["keeps the rooms", "in a good state of repair", "and pays for any damage."]

    def paint(canvas):
        for x, party in [(72, "tenant"), (300, "landlord")]:
            draw_lines(canvas, [f"The {party} {lines[0]}", *lines[1:]], x=x)
        for y in (640, 626):
            for x in range(72, 420, 32):
                canvas.drawString(x, y, "1200")

    clause, row = " ".join(lines), "| 1200 " * 11 + "|"
    assert read_words(paint) == f"The tenant {clause} The landlord {clause} {row} {row}"


def export_watermarks(tmp_path, cases):
    """Returns a PDF of two pages for each of `cases`, a text and its rotation in degrees."""
    paths = [tmp_path / f"{index}.rtf" for index in range(len(cases))]
    for path, (text, degrees) in zip(paths, cases, strict=True):
        values = {"shapeType": 136, "gtextUNICODE": text, "fGtext": 1, "fLine": 0}
        values |= {"fillColor": 0xC0C0C0, "rotation": degrees << 16}
        shape = "".join(rf"{{\sp{{\sn {name}}}{{\sv {value}}}}}" for name, value in values.items())
        box = r"\shpleft0\shptop3000\shpright8000\shpbottom6000\shpwr3"
        page = rf"{{\shp{{\*\shpinst{box}{shape}}}}}The rent is 500.\par"
        path.write_text(rf"{{\rtf1 {page}\page {page}}}")
    return export_with_libreoffice(paths, "pdf")


def test_watermark_of_libreoffice_is_read_once(tmp_path):
    cases = [("DRAFT", 315), ("VOID", 0), ("CONFIDENTIAL", 315), ("DO NOT COPY", 45)]
    for (text, _), pdf_bytes in zip(cases, export_watermarks(tmp_path, cases), strict=True):
        document = convert(pdf_bytes)
        assert document["text"].count(text) == 1, document
        assert document["warnings"] == []


@pytest.mark.parametrize(
    ("third_line_x", "start"), [(101, "[large letter: C] over"), (72, "Cover")]
)
def test_large_letter_before_a_hanging_indent_joins_no_word(third_line_x, start):
    def paint(canvas):
        canvas.setFontSize(36)
        canvas.drawString(72, 686, "C")
        canvas.setFontSize(12)
        canvas.drawString(101, 700, "over ten days after the first day")
        canvas.drawString(101, 686, "of each month of the term of this")
        canvas.drawString(third_line_x, 672, "lease is late.")

    assert convert(draw_pdf(paint))["text"].startswith(start)


def convert_justified_lines(lines: list[str], last_line: str) -> str:
    def paint(canvas: Canvas) -> None:
        for index, line in enumerate(lines):
            word_space = (170 - canvas.stringWidth(line)) / line.count(" ")
            x = 72.0
            for word in line.split():
                canvas.drawString(x, 700 - 14 * index, f"{word} ")
                x += canvas.stringWidth(f"{word} ") + word_space
        canvas.drawString(72, 700 - 14 * len(lines), last_line)

    return convert(draw_pdf(paint))["text"]


def test_justified_lines_of_few_words_are_no_table() -> None:
    lines = [
        "It is agreed that the courts in",
        "Edinburgh Has Exclusive",
        "Jurisdiction Concerning",
    ]
    text = convert_justified_lines(lines, "Subcontractors.")
    assert text.split() == [*" ".join(lines).split(), "Subcontractors."]


def test_table_at_the_right_edge_of_justified_prose_stays_a_table() -> None:
    text = convert_justified_lines(
        ["It is agreed that the fees are:", "Rent $900", "Heat $100"], "Signed."
    )
    assert "| Rent | $900 |\n| Heat | $100 |" in text


def test_table_below_justified_prose_keeps_a_first_row_with_a_long_label() -> None:
    lines = ["It is agreed that the fees are:", "Telecommunications $900", "Electricity $100"]
    text = convert_justified_lines([*lines, "Heat $200"], "Signed.")
    assert "| Telecommunications | $900 |" in text


def test_headings_at_the_right_edge_of_prose_stay_in_their_table() -> None:
    def paint(canvas: Canvas) -> None:
        canvas.drawString(72, 700, CLAUSE[0])
        right = 72 + canvas.stringWidth(f"{CLAUSE[0]} ")
        canvas.drawRightString(right - 60, 686, "2024 ")
        canvas.drawRightString(right, 686, "2023 ")
        canvas.drawString(72, 672, "Maintenance of the premises ")
        for y, label, offset in [(658, "Roof ", 60), (644, "Heat ", 0)]:
            canvas.drawString(72, y, label)
            canvas.drawRightString(right - offset, y, "X ")

    lines = read_lines(paint)
    assert "|  | 2024 | 2023 |" in lines
    assert lines[-2:] == ["| Roof | X |  |", "| Heat |  | X |"]


def test_fixed_width_table_as_wide_as_its_title_keeps_its_empty_cells() -> None:
    lines = ["Rents for the unit 12A", "Year  Rent  Heat  Fees", "2024  9000  1000  2000"]
    lines += ["2025        1100  2100", "2026  9200        2200"]

    def paint(canvas: Canvas) -> None:
        canvas.setFont("Courier", 10)
        for index, line in enumerate(lines):
            canvas.drawString(72, 700 - 12 * index, line)

    assert read_lines(paint)[-2:] == ["| 2025 |  | 1100 | 2100 |", "| 2026 | 9200 |  | 2200 |"]


@pytest.mark.parametrize("column_indexes", [[0, 1, 0], [1, 0, 0], [1, 1, 1]])
def test_lone_amounts_keep_their_column_below_two_headings(column_indexes: list[int]) -> None:
    def paint(canvas: Canvas) -> None:
        canvas.drawString(220, 700, "Debit")
        canvas.drawString(390, 700, "Credit")
        for row_index, column_index in enumerate(column_indexes):
            canvas.drawString(220 + 170 * column_index, 684 - 16 * row_index, "$900")

    rows = [["| $900 |  |", "|  | $900 |"][index] for index in column_indexes]
    assert read_lines(paint) == ["| Debit | Credit |", *rows]
