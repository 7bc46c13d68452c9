"""Where a PDF has two readings, its text stays, with a warning if the meaning can change."""

import pytest
from document_support import convert, draw_pdf

from documents.test_documents_pdf_cells import draw_wave
from documents.test_documents_pdf_drawing import draw_lines, read_words
from documents.test_documents_pdf_layout import draw_drop_cap
from documents.test_documents_visible_text import FULL_LINE


@pytest.mark.parametrize(("step", "x"), [(3, 46), (5, 46), (1, 100)])
def test_sparse_or_indented_line_numbers_are_no_table(step, x):
    lines = ["To " + FULL_LINE] + [FULL_LINE] * 10 + ["risk."]

    def paint(canvas):
        draw_lines(canvas, lines, x=x + 25)
        draw_lines(canvas, ["" if line % step else str(line) for line in range(1, 13)], x=x)

    assert read_words(paint) == " ".join(lines)


@pytest.mark.parametrize(
    ("y", "page_numbers"), [(765, [1, 2, 3, 4, 5, 6]), (80, [1, 2, 3, 4, 5, 6]), (795, [3, 5])]
)
def test_repeated_line_that_can_be_body_text_is_on_each_of_its_pages(y, page_numbers):
    def paint(canvas):
        if canvas.getPageNumber() in page_numbers:
            canvas.drawString(72, y, "Inspection failed")
        canvas.drawString(72, 730, f"Crane {canvas.getPageNumber()} was tested.")

    pages = convert(draw_pdf(*[paint] * 6))["text"].split("\f")
    assert [number for number, page in enumerate(pages, 1) if "failed" in page] == page_numbers


@pytest.mark.parametrize("label", ["Share", ""])
def test_fraction_in_the_corner_of_the_only_page_stays(label):
    def paint(canvas):
        canvas.drawString(72, 700, "The owner holds the parcel.")
        canvas.drawString(30, 22, label)
        canvas.drawRightString(565, 22, "1/1")

    assert f"{label} 1/1" in read_words(paint)


@pytest.mark.parametrize(
    ("initial", "gap", "rest", "expected_warning"),
    [
        ("C", 3, "over ten days.", "may be a label"),
        ("S", 7, "pain is large.", "may be a label"),
        ("4", 0, "12 months run.", "one number or several"),
        ("T", 3, "he rent is due.", "[]"),
    ],
)
def test_initial_with_two_readings_has_a_warning(initial, gap, rest, expected_warning):
    document = convert(draw_pdf(lambda canvas: draw_drop_cap(canvas, initial, rest, gap=gap)))
    assert expected_warning in str(document["warnings"])


def test_consecutive_large_letters_are_labels():
    def paint(canvas):
        draw_drop_cap(canvas, "B", "rent is due.", gap=3)
        draw_drop_cap(canvas, "C", "over ten days.", gap=3, y=640)

    text = read_words(paint)
    assert text.startswith("B rent is due.")
    assert "C over ten days." in text


def test_name_under_a_wavy_signature_is_current():
    def paint(canvas):
        canvas.drawString(72, 700, "John Smith")
        draw_wave(canvas, [10] * 6)

    document = convert(draw_pdf(paint))
    assert document["text"] == "John Smith"
    assert "A line crosses" in str(document["warnings"])


@pytest.mark.parametrize(
    ("initial", "rest", "expected_start"),
    [
        ("B", "rent is due.", "[large letter: B] rent is due."),
        ("D", "fees are due.", "[large letter: D] fees are due."),
        ("B", "RENT AND FEES", "[large letter: B] RENT AND FEES"),
        ("S", "pain taxes rent in Spain.", "Spain taxes"),
    ],
)
def test_large_letter_joins_a_word_only_with_evidence(initial, rest, expected_start):
    text = read_words(lambda canvas: draw_drop_cap(canvas, initial, rest, gap=3))
    assert text.startswith(expected_start)


def convert_options(draw_shape):
    def paint(canvas):
        canvas.drawString(72, 700, "Pets:")
        canvas.drawString(131, 700, "Yes  /  No")
        draw_shape(canvas)

    return convert(draw_pdf(paint))


@pytest.mark.parametrize(
    ("draw_shape", "has_warning"),
    [
        (lambda canvas: canvas.ellipse(126, 694, 156, 714), True),
        (lambda canvas: canvas.circle(141, 704, 9.5), True),
        (lambda canvas: canvas.arc(126, 694, 156, 714, 20, 330), True),
        (lambda canvas: canvas.roundRect(126, 694, 90, 20, 4), False),
        (lambda canvas: canvas.circle(120, 704, 5), False),
        (lambda canvas: canvas.circle(141, 704, 90), False),
    ],
    ids=["ellipse", "small circle", "open loop", "frame", "bullet", "seal"],
)
def test_circled_option_has_a_warning(draw_shape, has_warning):
    document = convert_options(draw_shape)
    assert document["text"] == "Pets: Yes / No"
    assert ("circle" in str(document["warnings"])) == has_warning
