"""PDF text is read only if a rendering of its page shows it."""

import io

import pytest
from document_support import convert, draw_pdf, scan_first_page
from fontTools.ttLib import TTFont as FontFile
from fontTools.ttLib.tables._g_l_y_f import Glyph
from PIL import Image, ImageDraw, ImageFilter
from reportlab.lib.colors import toColor
from reportlab.lib.utils import ImageReader
from reportlab.pdfbase.pdfdoc import PDFArray, PDFDictionary, PDFName, PDFStream
from reportlab.pdfbase.pdfmetrics import registerFont
from reportlab.pdfbase.ttfonts import TTFont

from documents.test_documents_cascade import measure_peak_memory
from documents.test_documents_pdf_drawing import CLAUSE, read_words

COVER_BOX = (98, 596, 34, 15)  # x, y, width and height around the amount.


def draw_cover(canvas, color="black", alpha=1):
    canvas.setFillColor(color, alpha)
    canvas.rect(*COVER_BOX, stroke=0, fill=1)


def draw_tilted_cover(canvas):
    canvas.translate(115, 604)
    canvas.rotate(5)
    canvas.rect(-17, -9, 34, 18, stroke=0, fill=1)


def draw_marker_strokes(canvas):
    canvas.setLineWidth(2.5)
    canvas.lines([(98, y, 132, y) for y in range(597, 612, 2)])


def draw_picture(canvas, color=(0, 0, 0, 255)):
    canvas.drawImage(ImageReader(Image.new("RGBA", (4, 4), color)), *COVER_BOX, mask="auto")


def draw_gradient(canvas):
    path = canvas.beginPath()
    path.rect(*COVER_BOX)
    canvas.clipPath(path, stroke=0)
    canvas.linearGradient(98, 0, 132, 0, [toColor("red"), toColor("blue")])


def add_highlight(canvas, color=(0, 0, 0)):
    annotation = {
        "Subtype": PDFName("Highlight"),
        "Rect": PDFArray([98, 596, 132, 611]),
        "QuadPoints": PDFArray([98, 611, 132, 611, 98, 596, 132, 596]),
        "C": PDFArray(list(color)),
    }
    canvas._addAnnotation(PDFDictionary(annotation))


COVERS = {
    "rounded_box": lambda canvas: canvas.roundRect(*COVER_BOX, 3, stroke=0, fill=1),
    "white_box": lambda canvas: draw_cover(canvas, "white"),
    "tilted_box": draw_tilted_cover,
    "marker": draw_marker_strokes,
    "masked_picture": draw_picture,
    "black_highlight": add_highlight,
}


def draw_fee(canvas, mode=0):
    canvas.drawString(72, 600, "Fee", mode=mode)
    canvas.drawString(100, 600, "9,876", mode=mode)
    canvas.drawString(138, 600, "due", mode=mode)


@pytest.mark.parametrize("cover", [*COVERS.values(), draw_gradient], ids=[*COVERS, "gradient"])
@pytest.mark.parametrize("rotation_degrees", [0, 90])
def test_covered_text_is_omitted(cover, rotation_degrees):
    def paint(canvas):
        canvas.setPageSize((800, 800))
        canvas.setPageRotation(rotation_degrees)
        draw_fee(canvas)
        cover(canvas)

    document = convert(draw_pdf(paint))
    assert document["text"] == "Fee due"
    assert "covered or invisible" in str(document["warnings"])


@pytest.mark.parametrize(
    "overlay",
    [
        lambda canvas: add_highlight(canvas, (1, 1, 0)),
        lambda canvas: draw_cover(canvas, alpha=0.5),
        lambda canvas: draw_picture(canvas, (0, 0, 0, 0)),
        lambda canvas: canvas.rect(107.3, 500, 2, 200, stroke=0, fill=1),
        lambda canvas: canvas.setPageSize((14_400, 14_400)),
    ],
    ids=["highlight", "translucent_box", "transparent_picture", "rule_over_comma", "huge_page"],
)
def test_text_that_shows_through_is_read(overlay):
    assert read_words(lambda canvas: (draw_fee(canvas), overlay(canvas))) == "Fee 9,876 due"


@pytest.mark.parametrize(("gray", "expected_text"), [(255, "Fee"), (0, "Fee 9,876")])
def test_white_text_on_a_picture_is_read_only_with_contrast(gray, expected_text):
    def paint(canvas):
        canvas.drawString(72, 600, "Fee")
        draw_picture(canvas, (gray, gray, gray, 255))
        canvas.setFillGray(1)
        canvas.drawString(100, 600, "9,876")

    assert read_words(paint) == expected_text


def test_label_on_a_cover_does_not_expose_the_text_below():
    def paint(canvas):
        draw_fee(canvas)
        COVERS["rounded_box"](canvas)
        canvas.setFillGray(1)
        canvas.drawString(100, 600, "(b)(4)")

    assert read_words(paint) == "Fee (b)(4) due"


@pytest.mark.parametrize(
    ("cover_name", "is_in_scan"), [*((name, False) for name in COVERS), ("rounded_box", True)]
)
def test_cover_on_a_scan_hides_the_words_of_its_ocr_layer(cover_name, is_in_scan):
    def draw_page(canvas, mode, has_cover):
        draw_clauses_and_fee(canvas, mode)
        if has_cover:
            COVERS[cover_name](canvas)

    def paint(canvas):
        draw_scan(canvas, lambda paper: draw_page(paper, 0, is_in_scan))
        draw_page(canvas, 3, not is_in_scan)

    assert read_words(paint) == " ".join([*CLAUSE * 5, "Fee due"])


def draw_clauses_and_fee(canvas, mode=0):
    for index, line in enumerate(CLAUSE * 5):
        canvas.drawString(72, 760 - 14 * index, line, mode=mode)
    draw_fee(canvas, mode)


def draw_scan(canvas, paint_paper):
    canvas.drawImage(ImageReader(scan_first_page(draw_pdf(paint_paper))), 0, 0, 595, 842)


def test_word_that_is_erased_in_a_scan_is_omitted_from_its_ocr_layer():
    def paint(canvas):
        draw_scan(canvas, lambda paper: (draw_clauses_and_fee(paper), draw_cover(paper, "white")))
        draw_clauses_and_fee(canvas, mode=3)

    assert read_words(paint) == " ".join([*CLAUSE * 5, "Fee due"])


def test_hatched_cover_hides_the_words_of_an_ocr_layer():
    def paint(canvas):
        draw_scan(canvas, draw_clauses_and_fee)
        draw_clauses_and_fee(canvas, mode=3)
        draw_cover(canvas, "white")
        canvas.lines([(x, 596, x + 4, 611) for x in range(98, 128, 3)])

    assert "876" not in read_words(paint)


def test_scan_with_a_misaligned_ocr_layer_and_a_stamp_loses_no_word():
    def paint(canvas):
        draw_scan(canvas, draw_clauses_and_fee)
        canvas.rect(400, 20, 100, 30)
        canvas.translate(30, 0)
        draw_clauses_and_fee(canvas, mode=3)

    assert read_words(paint) == " ".join([*CLAUSE * 5, "Fee 9,876 due"])


def test_bold_text_over_an_image_of_itself_is_read_once():
    sentence = "The Seller will pay William Hill in full."

    def draw_sentence(canvas):
        canvas.setFont("Helvetica-Bold", 14)
        canvas.drawString(72, 600, sentence)

    text = read_words(lambda canvas: (draw_scan(canvas, draw_sentence), draw_sentence(canvas)))
    assert text == sentence


@pytest.mark.parametrize("secret", ["7", "I", "William"])
@pytest.mark.parametrize("corner_radius", [0, 2])
def test_black_text_on_a_tight_black_box_is_omitted(secret, corner_radius):
    def paint(canvas):
        canvas.drawString(72, 700, "Fee")
        for index in range(8):  # Each has another offset from the pixel grid.
            x, y = 100 + index / 10, 600 - 30.1 * index
            canvas.roundRect(x, y - 1, canvas.stringWidth(secret), 11, corner_radius, 0, 1)
            canvas.drawString(x, y, secret)

    assert read_words(paint) == "Fee"


def test_pale_watermark_is_read():
    def paint(canvas):
        draw_fee(canvas)
        canvas.setFillGray(0, alpha=0.05)
        canvas.setFontSize(90)
        canvas.drawString(100, 300, "VOID")

    assert read_words(paint) == "Fee 9,876 due VOID"


def test_path_with_many_subpaths_needs_under_twice_the_memory_of_separate_paths():
    def measure_strokes(operators):
        pdf_bytes = draw_pdf(lambda canvas: (draw_fee(canvas), canvas.addLiteral(operators)))
        return measure_peak_memory(pdf_bytes)

    baseline_memory = measure_strokes("50 50 m 70 60 l S\n" * 30_000)
    assert measure_strokes("50 50 m 70 60 l\n" * 30_000 + "S") < 2 * baseline_memory


def test_ocr_layer_with_letters_on_dot_leaders_is_kept():
    def draw_contents(canvas, leader, mode):
        for index, line in enumerate(CLAUSE * 5):
            canvas.drawString(30, 760 - 24 * index, f"{line} {leader}", mode=mode)

    def paint(canvas):
        draw_scan(canvas, lambda paper: draw_contents(paper, "." * 12, mode=0))
        canvas.translate(0, 1.5)
        draw_contents(canvas, "cece", mode=3)

    assert "earlier OCR" in str(convert(draw_pdf(paint))["warnings"])


def blur_amount(scan):
    """Returns the blurred pixels of `scan` in COVER_BOX, and their bounds."""
    bounds = [round(value * scan.width / 595) for value in (98, 842 - 611, 132, 842 - 596)]
    return scan.convert("L").crop(bounds).filter(ImageFilter.GaussianBlur(scan.width / 250)), bounds


@pytest.mark.parametrize("overlay_name", ["pattern", "label", "blur"])
def test_image_overlay_hides_the_words_of_an_ocr_layer(overlay_name):
    overlay = Image.new("L", (34, 15), 255)
    if overlay_name == "pattern":
        overlay.putdata([255 * (index % 4 < 2) for index in range(34 * 15)])
    elif overlay_name == "label":
        ImageDraw.Draw(overlay).text((0, 2), "HIDDEN")
    else:
        overlay, _ = blur_amount(scan_first_page(draw_pdf(draw_clauses_and_fee)))

    def paint(canvas):
        draw_scan(canvas, draw_clauses_and_fee)
        draw_clauses_and_fee(canvas, mode=3)
        canvas.drawImage(ImageReader(overlay), *COVER_BOX)

    text = read_words(paint)
    assert "876" not in text
    assert text.startswith(" ".join(CLAUSE * 5))


def test_scan_over_a_background_image_loses_no_word():
    def paint(canvas):
        canvas.drawImage(ImageReader(Image.new("L", (8, 8), 240)), 0, 0, 595, 842)
        draw_scan(canvas, draw_clauses_and_fee)
        draw_clauses_and_fee(canvas, mode=3)

    assert read_words(paint) == " ".join([*CLAUSE * 5, "Fee 9,876 due"])


def test_scan_with_a_stencil_foreground_keeps_its_ocr_layer():
    stencil = scan_first_page(draw_pdf(draw_clauses_and_fee)).convert("1")

    def paint(canvas):
        canvas.drawImage(ImageReader(Image.new("L", (8, 8), 240)), 0, 0, 595, 842)
        canvas.addLiteral(
            f"q 595 0 0 842 0 0 cm BI /W {stencil.width} /H {stencil.height} /IM true /F /AHx "
            f"ID {stencil.tobytes().hex()}> EI Q"
        )
        draw_clauses_and_fee(canvas, mode=3)

    document = convert(draw_pdf(paint))
    assert "9,876" in document["text"]
    assert "earlier OCR" in str(document["warnings"])


@pytest.mark.parametrize("opacity", [0.005, 0.02, 0.05])
def test_faint_text_has_a_warning_that_names_the_cause(opacity):
    def paint(canvas):
        draw_fee(canvas)
        canvas.setFillGray(0, alpha=opacity)
        canvas.drawString(100, 300, "VOID")

    document = convert(draw_pdf(paint))
    assert document["text"] == "Fee 9,876 due"
    assert "too faint" in str(document["warnings"])


def obscure_amount(scan, method):
    """Returns illegible pixels for COVER_BOX in `scan`, and their bounds."""
    patch, bounds = blur_amount(scan)
    width, height = patch.size
    if method == "pixelation":
        patch = patch.resize((7, 3)).resize(patch.size, Image.Resampling.NEAREST)
    elif method != "blur":
        get_parity = {
            "checkerboard": lambda x, y: (x // 5 + y // 5) % 2,
            "hatching": lambda x, y: (x + y) // 5 % 2,
        }[method]
        patch.putdata([255 * get_parity(x, y) for y in range(height) for x in range(width)])
    return patch, bounds


@pytest.mark.parametrize(
    ("method", "rotation_degrees"),
    [("blur", 0), ("pixelation", 90), ("checkerboard", 180), ("hatching", 270)],
)
def test_illegible_word_of_a_scan_is_omitted_from_its_ocr_layer(method, rotation_degrees):
    scan = scan_first_page(draw_pdf(draw_clauses_and_fee))
    scan.paste(*obscure_amount(scan, method))

    def paint(canvas):
        canvas.setPageSize((842, 842))
        canvas.setPageRotation(rotation_degrees)
        canvas.drawImage(ImageReader(scan), 0, 0, 595, 842)
        draw_clauses_and_fee(canvas, mode=3)

    assert read_words(paint) == " ".join([*CLAUSE * 5, "Fee [illegible] due"])


def test_patterned_stencil_mask_hides_the_words_of_an_ocr_layer():
    def paint(canvas):
        draw_scan(canvas, draw_clauses_and_fee)
        pattern = "0101010101010101" * 30
        canvas.addLiteral(
            f"q 34 0 0 15 98 596 cm BI /W 64 /H 30 /IM true /F /AHx ID {pattern}> EI Q"
        )
        draw_clauses_and_fee(canvas, mode=3)

    assert read_words(paint) == " ".join([*CLAUSE * 5, "Fee [illegible] due"])


def test_letters_whose_embedded_glyphs_are_blank_are_omitted():
    font_file = FontFile(TTFont("DejaVu", "DejaVuSans.ttf").face.filename)
    for letter in "VOID":
        font_file["glyf"][letter] = Glyph()
    font_bytes = io.BytesIO()
    font_file.save(font_bytes)
    font_bytes.seek(0)
    font = TTFont("Blank", font_bytes)
    font.face.name = b"Blank"  # reportlab registers one font for each face name.
    registerFont(font)

    def paint(canvas):
        canvas.setFont("Blank", 12)
        canvas.drawString(72, 700, "Fee 9,876 due")
        canvas.drawString(72, 680, "VOID")

    document = convert(draw_pdf(paint))
    assert document["text"] == "Fee 9,876 due"
    assert "invisible" in str(document["warnings"])


@pytest.mark.parametrize(("operators", "expected_text"), [("", ""), ("0 0 400 700 re f", " aaa")])
def test_type3_letters_are_read_only_if_they_paint(operators, expected_text):
    def paint(canvas):
        draw_fee(canvas)
        procedure = canvas._doc.Reference(PDFStream(content=f"500 0 d0 {operators}"))
        font = {"Type": "/Font", "Subtype": "/Type3", "FirstChar": 97, "LastChar": 97}
        font |= {"FontBBox": "[0 0 500 700]", "FontMatrix": "[.001 0 0 .001 0 0]"}
        font |= {"Widths": "[500]", "Encoding": "<< /Differences [97 /a] >>"}
        font["CharProcs"] = PDFDictionary({"a": procedure})
        canvas._doc.idToObject["BasicFonts"].dict["T3"] = canvas._doc.Reference(PDFDictionary(font))
        canvas.addLiteral("BT /T3 12 Tf 72 300 Td (aaa) Tj ET")

    assert read_words(paint) == "Fee 9,876 due" + expected_text
