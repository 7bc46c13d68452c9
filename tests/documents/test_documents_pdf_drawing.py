"""Lines, check boxes, table rules and margins of PDF files, as a reader interprets them."""

import pytest
from api_support import build_pdf
from document_support import convert, draw_pdf, scan_first_page
from reportlab.lib.utils import ImageReader

CLAUSE = ["The tenant may end this lease on one month's notice and", "owes no rent after that day."]


def draw_lines(canvas, lines, x=72, y=700, pitch=14):
    for index, line in enumerate(lines):
        canvas.drawString(x, y - pitch * index, line)


def read_words(*page_painters):
    return " ".join(convert(draw_pdf(*page_painters))["text"].split())


@pytest.mark.parametrize("leader", ["." * 40, ". " * 20, "…" * 11, "-" * 33])
@pytest.mark.parametrize("value", ["12.75", "10-15", "1 250.00"])
def test_value_on_a_leader_keeps_its_punctuation(leader, value):
    def paint(canvas):
        canvas.drawString(72, 700, f"Rate: {leader} percent.")
        canvas.drawString(130, 701, value)

    assert read_words(paint) == f"Rate: {value} percent."


def paint_low_field(canvas):
    canvas.line(72, 703, 105, 703)
    canvas.acroForm.textfield(
        name="rent", value="$450", x=72, y=694, height=18, borderWidth=0, fillColor=None
    )


def paint_low_value(canvas):
    canvas.line(60, 703, 250, 703)
    canvas.drawString(72, 700, "$450")


def paint_covered_line(canvas):
    canvas.line(72, 704, 100, 704)
    canvas.setFillGray(1)
    canvas.rect(70, 695, 40, 16, stroke=0, fill=1)
    canvas.setFillGray(0)
    canvas.drawString(72, 700, "$450")


def paint_white_line(canvas):
    canvas.setStrokeGray(1)
    canvas.line(72, 704, 100, 704)
    canvas.drawString(72, 700, "$450")


def paint_highlighter_stroke(canvas):
    canvas.drawString(72, 700, "$450")
    canvas.setLineWidth(12)
    canvas.setStrokeColorRGB(1, 1, 0, alpha=0.4)
    canvas.line(72, 704, 100, 704)


@pytest.mark.parametrize(
    "paint",
    [
        paint_low_field,
        paint_low_value,
        paint_covered_line,
        paint_white_line,
        paint_highlighter_stroke,
    ],
)
def test_line_that_is_no_strike_through_deletes_nothing(paint):
    assert read_words(paint) == "$450"


@pytest.mark.parametrize(
    "strike",
    [
        lambda canvas: canvas.lines([(70, 712, 380, 682), (70, 682, 380, 712)]),
        lambda canvas: canvas.lines([(120, 712, 200, 682), (120, 682, 200, 712)]),
        lambda canvas: canvas.line(70, 682, 380, 712),
        lambda canvas: [canvas.rect(72, y, 310, 3.6, stroke=0, fill=1) for y in (701.5, 687.5)],
    ],
    ids=["cross", "narrow_cross", "diagonal", "thick_bars"],
)
def test_crossed_out_clause_is_deleted(strike):
    def paint(canvas):
        draw_lines(canvas, [*CLAUSE, "Rent is due."])
        strike(canvas)

    assert read_words(paint) == f"[deleted: {' '.join(CLAUSE)}] Rent is due."


def draw_large_check_mark(canvas):
    path = canvas.beginPath()
    path.moveTo(74, 690)
    path.lineTo(77, 686.5)
    path.lineTo(92, 712)
    canvas.drawPath(path)


@pytest.mark.parametrize(
    ("draw_box", "draw_mark"),
    [
        (lambda canvas, y: canvas.rect(72, y, 10, 10), draw_large_check_mark),
        (lambda canvas, y: canvas.roundRect(72, y, 10, 10, 2), draw_large_check_mark),
        (
            lambda canvas, y: canvas.circle(77, y + 5, 5),
            lambda canvas: canvas.circle(77, 690, 3, fill=1),
        ),
        (
            lambda canvas, y: canvas.circle(77, y + 5, 5),
            lambda canvas: canvas.circle(77, 690, 5, stroke=0, fill=1),
        ),
    ],
    ids=["square", "rounded", "radio_dot", "radio_filled"],
)
def test_drawn_choice_is_read(draw_box, draw_mark):
    def paint(canvas):
        draw_lines(canvas, ["Monthly", "Yearly"], x=95)
        draw_box(canvas, 699)
        draw_box(canvas, 685)
        draw_mark(canvas)

    assert read_words(paint) == "☐ Monthly ☒ Yearly"


def test_list_box_gives_its_selection():
    def paint(canvas):
        canvas.drawString(72, 700, "Law:")
        options = ["Ohio", "Utah", "Iowa"]
        canvas.acroForm.listbox(name="law", value="Utah", options=options, x=110, y=660, height=50)

    assert read_words(paint) == "Law: Utah"


def test_scan_with_an_invisible_tag_gets_ocr():
    def paint(canvas):
        canvas.drawImage(
            ImageReader(scan_first_page(build_pdf(["Rent is $4,500."]))), 0, 0, 595, 842
        )
        canvas.drawString(400, 30, "/signer1/", mode=3)

    assert read_words(paint) == "Rent is $4,500."


ROWS = [
    ["Item", "Who pays", "When"],
    ["Roof", "Landlord", "Yearly"],
    ["Cleaning", "Tenant", "Monthly"],
    ["Snow", "Tenant", "Daily"],
    ["Tax", "Landlord", "Once"],
]


@pytest.mark.parametrize(
    ("rule_indexes", "divider_top"), [([1], 700), ([1, 3, 4], 700), ([1, 2, 3, 4], 680)]
)
def test_table_with_missing_rules_keeps_its_cells(rule_indexes, divider_top):
    def paint(canvas):
        canvas.rect(72, 600, 360, 100)
        canvas.lines([(72, 700 - 20 * index, 432, 700 - 20 * index) for index in rule_indexes])
        canvas.lines([(x, divider_top, x, 600) for x in (192, 312)])
        for row_index, row in enumerate(ROWS):
            for column_index, text in enumerate(row):
                canvas.drawString(78 + 120 * column_index, 686 - 20 * row_index, text)

    assert read_words(paint) == " ".join(f"| {' | '.join(row)} |" for row in ROWS)


def test_wrapped_cell_stays_in_its_row_without_row_rules():
    def paint(canvas):
        canvas.grid([72, 150, 250], [715, 640])
        draw_lines(canvas, ["Windows"], x=76)
        draw_lines(canvas, ["Landlord"], x=154)
        draw_lines(canvas, ["Cleaning of", "all common", "areas"], x=76, y=682)
        draw_lines(canvas, ["Tenant"], x=154, y=668)

    assert read_words(paint) == "| Windows | Landlord | | Cleaning of all common areas | Tenant |"


@pytest.mark.parametrize("angle_degrees", [90, 270])
def test_rotated_headings_stay_in_their_cells(angle_degrees):
    def paint(canvas):
        canvas.grid([72, 250, 310, 370], [720, 640, 620, 600])
        draw_lines(canvas, ["Duty", "Roof", "Snow"], x=76, y=646, pitch=20)
        for x, y, heading in ((280, 626, "Landlord"), (340, 606, "Tenant")):
            canvas.drawString(x, y, "X")
            canvas.saveState()
            canvas.translate(x, 680)
            canvas.rotate(angle_degrees)
            canvas.drawCentredString(0, 0, heading)
            canvas.restoreState()

    assert read_words(paint) == "| Duty | Landlord | Tenant | | Roof | X | | | Snow | | X |"


def test_boxed_form_is_not_multiplied():
    def paint(canvas):
        draw_lines(canvas, CLAUSE * 20, x=42, y=728)
        draw_lines(canvas, [f"Field {index}" for index in range(24)], x=436, y=724, pitch=24)
        canvas.grid([430, 576], list(range(740, 163, -24)))
        canvas.grid(list(range(36, 430, 16)), [100, 124])
        canvas.grid([36, 430, 576], [124, 740])

    text = read_words(paint)
    assert "Field 23" in text
    assert 20 <= text.count("notice") <= 40


def test_hyphen_between_two_words_stays_at_a_line_end():
    lines = ["If the tenant leaves early, the landlord may re-", "lease the premises."]
    assert "may re-lease the" in read_words(lambda canvas: draw_lines(canvas, lines))


def test_last_body_line_that_two_pages_share_is_no_footer():
    def create_painter(name, amount):
        def paint(canvas):
            canvas.drawString(72, 700, f"{name} guarantees the rent.")
            canvas.drawString(72, 80, f"Cap: {amount}")
            canvas.drawString(72, 30, "Book 412, Page 88")

        return paint

    guarantors = [("Ames", "$75"), ("Bell", "$50"), ("Cole", "$50")]
    text = read_words(*(create_painter(*guarantor) for guarantor in guarantors))
    assert text.count("Cap: $50") == 2
    assert text.count("[footer: Book 412, Page 88]") == 1


def test_line_numbers_are_left_out_and_row_numbers_stay():
    def create_painter(lines, number_count):
        def paint(canvas):
            draw_lines(canvas, lines, x=80)
            draw_lines(canvas, map(str, range(1, number_count + 1)), x=46)

        return paint

    assert read_words(create_painter(CLAUSE, 25)) == " ".join(CLAUSE)
    assert "6" in read_words(create_painter(["Rent is due on the first day."] * 6, 6))


@pytest.mark.parametrize(
    "colored_texts", [[("red", "SALE"), ("green", "DEED")], [("gray", "SALE"), ("blue", "DEED")]]
)
def test_replaced_heading_gives_a_warning(colored_texts):
    def paint(canvas):
        draw_lines(canvas, CLAUSE)
        for index, (color, text) in enumerate(colored_texts):
            canvas.setFillColor(color)
            canvas.drawString(72 + 38 * index, 600, text)

    assert "color marks a deletion" in str(convert(draw_pdf(paint))["warnings"])


def test_two_columns_of_values_with_an_empty_cell_give_a_warning():
    def paint(canvas):
        for index, row in enumerate(
            [("Year", "Rent"), ("2031", "$5"), ("2032", ""), ("2033", "$9")]
        ):
            canvas.drawString(72, 700 - 18 * index, row[0])
            canvas.drawString(222, 700 - 18 * index, row[1])

    assert "Merged" in str(convert(draw_pdf(paint))["warnings"])
