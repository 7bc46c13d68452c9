"""A scan of low quality keeps the words of its OCR layer, unless its pixels contradict them."""

import random
import re

import pytest
from document_support import draw_pdf, scan_first_page
from PIL import Image, ImageChops, ImageDraw, ImageFilter
from reportlab.lib.utils import ImageReader
from reportlab.pdfbase.pdfmetrics import registerFont, stringWidth
from reportlab.pdfbase.ttfonts import TTFont

from documents.test_documents_pdf_drawing import CLAUSE, read_words
from documents.test_documents_pdf_visibility import (
    blur_amount,
    draw_clauses_and_fee,
    draw_cover,
    draw_scan,
    obscure_amount,
)

LINES = [
    f"The tenant is to pay a fee of ${51_172.61 * number:,.2f} to the owner of unit {number + 50} "
    f"on 11/{number}/2026, or {number}.5% of it to the agent of the bank."
    for number in range(1, 9)
]


def register_unicode_font():
    registerFont(TTFont("DejaVu", "DejaVuSans.ttf"))


def draw_contract(canvas, mode=0, skew_degrees=0, is_underlined=False):
    canvas.translate(72, 700)
    canvas.rotate(skew_degrees)
    canvas.setFont("Times-Roman", 9)
    canvas.setLineWidth(0.6)
    for index, line in enumerate(LINES):
        canvas.drawString(0, -12 * index, line, mode=mode)
        if is_underlined:
            canvas.line(0, -12 * index - 1.2, canvas.stringWidth(line), -12 * index - 1.2)


def convert_to_fax(scan):
    """Returns `scan` with half of its vertical resolution, noise and 1 bit for each pixel."""
    scan = scan.convert("L").resize((scan.width, scan.height // 2), Image.Resampling.BOX)
    noise = Image.frombytes("L", scan.size, random.Random(1).randbytes(scan.width * scan.height))
    return ImageChops.blend(scan, noise, 0.2).point(lambda value: 255 * (value > 150))


def blur_area(scan, bounds_in_points, radius):
    bounds = [round(value * scan.width / 595) for value in bounds_in_points]
    scan.paste(scan.crop(bounds).filter(ImageFilter.GaussianBlur(radius)), bounds)


def read_searchable_scan(scan, draw_layer=draw_contract, **options):
    def paint(canvas):
        canvas.drawImage(ImageReader(scan), 0, 0, 595, 842)
        draw_layer(canvas, mode=3, **options)

    return read_words(paint)


def test_fax_keeps_the_words_of_its_ocr_layer():
    scan = convert_to_fax(scan_first_page(draw_pdf(draw_contract)))
    assert read_searchable_scan(scan) == " ".join(LINES)


def test_skewed_scan_keeps_underlined_words():
    pdf = draw_pdf(lambda canvas: draw_contract(canvas, skew_degrees=0.4, is_underlined=True))
    assert read_searchable_scan(scan_first_page(pdf), skew_degrees=0.4) == " ".join(LINES)


def test_amount_with_one_blurred_digit_is_omitted():
    scan = scan_first_page(draw_pdf(draw_clauses_and_fee))
    blur_area(scan, (116.5, 842 - 611, 123.5, 842 - 596), radius=7)
    expected_text = " ".join([*CLAUSE * 5, "Fee [illegible] due"])
    assert read_searchable_scan(scan, draw_clauses_and_fee) == expected_text


@pytest.mark.parametrize("printed_amount", ["4,876", "1,250", "XXXX"])
def test_amount_that_was_edited_in_the_scan_is_omitted(printed_amount):
    def draw_edited_page(canvas):
        draw_clauses_and_fee(canvas)
        draw_cover(canvas, "white")
        canvas.setFillColor("black")
        canvas.drawString(100, 600, printed_amount)

    def paint(canvas):
        draw_scan(canvas, draw_edited_page)
        draw_clauses_and_fee(canvas, mode=3)

    assert read_words(paint) == " ".join([*CLAUSE * 5, "Fee [illegible] due"])


@pytest.mark.parametrize("skew_degrees", [-1, 2, 4])
def test_skewed_ocr_layer_keeps_its_words_in_order(skew_degrees):
    pdf = draw_pdf(lambda canvas: draw_contract(canvas, skew_degrees=skew_degrees))
    assert read_searchable_scan(scan_first_page(pdf), skew_degrees=skew_degrees) == " ".join(LINES)


def blur_words(scan, words, radius):
    """Blurs each occurrence of `words` in `scan`, which shows `draw_contract`."""
    for index, line in enumerate(LINES):
        for match in re.finditer(rf"\b({'|'.join(words)})\b", line):
            left, right = (72 + stringWidth(line[:end], "Times-Roman", 9) for end in match.span())
            blur_area(scan, (left - 1, 134 + 12 * index, right + 1, 145 + 12 * index), radius)
    return scan


@pytest.mark.parametrize("radius", [3, 4, 8])
def test_fax_with_many_blurred_words_keeps_only_its_legible_words(radius):
    blurred_words = ["tenant", "owner", "agent"]
    scan = convert_to_fax(
        blur_words(scan_first_page(draw_pdf(draw_contract)), blurred_words, radius)
    )
    actual_words = re.sub(r"\[illegible]|\|", "", read_searchable_scan(scan)).split()
    assert actual_words == [word for word in " ".join(LINES).split() if word not in blurred_words]


@pytest.mark.parametrize("word", ["αβγδ", "Иван", "été"])
def test_only_the_blurred_occurrence_of_a_non_ascii_word_is_omitted(word):
    register_unicode_font()

    def draw_page(canvas, mode=0):
        canvas.setFont("DejaVu", 12)
        for y in (500, 486):
            canvas.drawString(72, y, word, mode=mode)
        draw_contract(canvas, mode)

    scan = scan_first_page(draw_pdf(draw_page))
    blur_area(scan, (70, 330, 110, 345), radius=7)
    assert read_searchable_scan(scan, draw_page) == " ".join([*LINES, "[illegible]", word])


def draw_clauses_and_word(canvas, mode=0, word=""):
    """Draws `word` inside COVER_BOX."""
    register_unicode_font()
    for index, line in enumerate(CLAUSE * 5):
        canvas.drawString(72, 760 - 14 * index, line, mode=mode)
    canvas.setFont("DejaVu", 10)
    canvas.drawString(99, 600, word, mode=mode)


def scan_clauses_and_word(word):
    return scan_first_page(draw_pdf(lambda canvas: draw_clauses_and_word(canvas, word=word)))


@pytest.mark.parametrize("method", ["pixelation", "checkerboard", "hatching", "half blur"])
@pytest.mark.parametrize("word", ["αβγδε", "Иван"])
def test_obscured_word_of_another_script_is_omitted(word, method):
    scan = scan_clauses_and_word(word)
    if method == "half blur":
        blur_area(scan, (112, 842 - 611, 132, 842 - 596), radius=6)
    else:
        scan.paste(*obscure_amount(scan, method))
    expected_text = " ".join([*CLAUSE * 5, "[illegible]"])
    assert read_searchable_scan(scan, draw_clauses_and_word, word=word) == expected_text


@pytest.mark.parametrize(
    ("printed_word", "layer_word", "expected_word"),
    [
        ("Seller", "Buyer", "[illegible]"),
        ("Lessee", "Lessor", "[illegible]"),
        ("Jones", "Smith", "[illegible]"),
        ("Lessee", "Lessce", "Lessce"),
        ("Müller", "Müller", "Müller"),
    ],
)
def test_word_that_was_retyped_in_the_scan_is_omitted(printed_word, layer_word, expected_word):
    text = read_searchable_scan(
        scan_clauses_and_word(printed_word), draw_clauses_and_word, word=layer_word
    )
    assert text == " ".join([*CLAUSE * 5, expected_word])


@pytest.mark.parametrize(("layer_offset", "keeps_layer"), [(0, True), (9, False), (30, False)])
def test_greek_fax_with_many_erased_words_keeps_only_an_aligned_layer(layer_offset, keeps_layer):
    line = "ο μισθωτής πληρώνει το ενοίκιο"

    def draw_page(canvas, mode=0):
        register_unicode_font()
        canvas.setFont("DejaVu", 10)
        canvas.drawString(72, 760, "No.", mode=0)
        for index in range(12):
            canvas.drawString(72 + layer_offset * bool(mode), 700 - 14 * index, line, mode=mode)
            if mode:
                canvas.drawString(300, 700 - 14 * index, "Νίκος", mode=mode)

    text = read_searchable_scan(convert_to_fax(scan_first_page(draw_pdf(draw_page))), draw_page)
    assert "Νίκος" not in text
    assert text.count(line) == 12 * keeps_layer


def draw_clauses_and_heading(canvas, mode=0, heading="", band_gray=0, heading_gray=1):
    draw_clauses_and_word(canvas, mode)
    if mode == 0:
        canvas.setFillGray(band_gray)
        canvas.rect(66, 494, 400, 20, fill=1, stroke=0)
    canvas.setFillGray(heading_gray)
    canvas.setFont("DejaVu", 12)
    canvas.drawString(72, 500, heading, mode=mode)


@pytest.mark.parametrize(("band_gray", "heading_gray"), [(0, 1), (0.25, 1), (0.5, 1), (0.85, 0)])
@pytest.mark.parametrize(
    "heading", ["Amounts overdue and payable immediately", "Суммы к немедленной оплате"]
)
def test_heading_on_a_band_is_kept(heading, band_gray, heading_gray):
    pdf = draw_pdf(
        lambda canvas: draw_clauses_and_heading(canvas, 0, heading, band_gray, heading_gray)
    )
    text = read_searchable_scan(scan_first_page(pdf), draw_clauses_and_heading, heading=heading)
    assert text == " ".join([*CLAUSE * 5, heading])


@pytest.mark.parametrize("heading", ["Smith", "Иван"])
def test_blurred_heading_on_a_dark_band_is_omitted(heading):
    scan = scan_first_page(draw_pdf(lambda canvas: draw_clauses_and_heading(canvas, 0, heading)))
    blur_area(scan, (68, 842 - 512, 120, 842 - 496), radius=7)
    assert heading not in read_searchable_scan(scan, draw_clauses_and_heading, heading=heading)


def draw_scribble(scan, right):
    """Draws a zigzag over the word of `draw_clauses_and_word`, up to the x of `right` in points."""
    scale = scan.width / 595
    points = [(x, 842 - 607 + 8 * (x % 4 // 2)) for x in range(98, right + 2, 2)]
    ImageDraw.Draw(scan).line([(x * scale, y * scale) for x, y in points], fill=0, width=2)


@pytest.mark.parametrize("method", ["mosaic", "scribble"])
@pytest.mark.parametrize("word", ["αβγδε", "Иванъ"])
def test_word_under_a_fine_mosaic_or_a_scribble_is_omitted(word, method):
    scan = scan_clauses_and_word(word).convert("L")
    if method == "mosaic":
        _, bounds = blur_amount(scan)
        patch = scan.crop(bounds)
        mosaic = patch.reduce(5).point(lambda value: 255 * (value > 165))
        scan.paste(mosaic.resize(patch.size, Image.Resampling.NEAREST), bounds)
    else:
        draw_scribble(scan, 132)
    expected_text = " ".join([*CLAUSE * 5, "[illegible]"])
    assert read_searchable_scan(scan, draw_clauses_and_word, word=word) == expected_text


def test_underlined_word_of_another_script_is_no_scribble():
    scan = scan_clauses_and_word("Иванъ").convert("L")
    scale = scan.width / 595
    underline = [value * scale for value in (98, 842 - 599, 134, 842 - 599)]
    ImageDraw.Draw(scan).line(underline, fill=0, width=3)
    expected_text = " ".join([*CLAUSE * 5, "Иванъ"])
    assert read_searchable_scan(scan, draw_clauses_and_word, word="Иванъ") == expected_text


def test_greek_word_under_random_noise_is_omitted():
    scan = scan_first_page(draw_pdf(draw_clauses_and_fee))
    patch, position = blur_amount(scan)
    noise = random.Random(1).randbytes(patch.width * patch.height)
    scan.paste(Image.frombytes("L", patch.size, noise), position)

    def draw_layer(canvas, mode):
        for index, line in enumerate(CLAUSE * 5):
            canvas.drawString(72, 760 - 14 * index, line, mode=mode)
        canvas.drawString(100, 600, "αβγδ", mode=mode)

    assert "αβγδ" not in read_searchable_scan(scan, draw_layer)


def read_scribbled_word(word):
    scan = scan_clauses_and_word(word).convert("L")
    draw_scribble(scan, int(99 + stringWidth(word, "DejaVu", 10)))
    text = read_searchable_scan(scan, draw_clauses_and_word, word=word)
    assert text.startswith(" ".join(CLAUSE * 5))
    return text.split()[-1]


@pytest.mark.parametrize("word", ["Ann", "Wilson"])
def test_scribbled_word_that_ocr_reads_only_in_part_is_omitted(word):
    assert read_scribbled_word(word) == "[illegible]"
