"""Right-to-left text keeps its order, brackets and comparison signs, whichever a PDF stores."""

import html
from pathlib import Path

import pytest
from document_support import build_docx, build_paragraph, convert, draw_pdf, export_with_libreoffice
from reportlab.pdfgen.canvas import Canvas

from documents.test_documents_pdf_scans import register_unicode_font

LINES = ["הפיקדון (בשקלים) הוא 500", "המחיר < 500 שקלים", "قيمة الإيجار [بالدرهم] هي 500"]
MIXED_LINE = "חברת Acme (Israel) Ltd תשלם"
MIXED_VISUAL_LINE = " ".join(["תשלם"[::-1], "Acme (Israel) Ltd", "חברת"[::-1]])
HEBREW_LINE = "השוכר ישלם את דמי השכירות בכל חודש מראש."


def test_libreoffice_export_keeps_its_brackets(tmp_path):
    path = tmp_path / "lease.docx"
    runs = [f"<w:r><w:t>{html.escape(line)}</w:t></w:r>" for line in LINES]
    path.write_bytes(
        build_docx("".join(build_paragraph(run, properties="<w:bidi/>") for run in runs))
    )
    assert convert(export_with_libreoffice([path], "pdf")[0])["text"].split() == (
        " ".join(LINES).split()
    )


@pytest.mark.parametrize("has_actual_text", [False, True])
def test_mirrored_glyph_is_read_as_the_typed_character(has_actual_text):
    """A browser states the typed character as the ActualText of its mirrored glyph."""
    line = "הפיקדון (בשקלים) < המחיר"
    shapes = {"(": ")", ")": "(", "<": ">"}

    def paint(canvas):
        register_unicode_font()
        canvas.setFont("DejaVu", 12)
        x = 72
        for character in reversed(line):
            is_marked = has_actual_text and character in shapes
            if is_marked:
                canvas.addLiteral(f"/Span <</ActualText <FEFF{ord(character):04X}>>> BDC")
            canvas.drawString(x, 700, shapes.get(character, character))
            if is_marked:
                canvas.addLiteral("EMC")
            x += canvas.stringWidth(character)

    assert convert(draw_pdf(paint))["text"] == line


def test_line_with_mostly_latin_letters_has_the_direction_of_its_paragraph(tmp_path: Path) -> None:
    right_to_left_lines = [MIXED_LINE, "Acme Holdings Ltd תשלם", "البريد: john.smith@example.com"]
    left_to_right_lines = ["Company name: דוד לוי", "שלום means peace, as does سلام"]
    path = tmp_path / "lease.docx"
    body = "".join(build_paragraph(line, properties="<w:bidi/>") for line in right_to_left_lines)
    path.write_bytes(build_docx(body + "".join(map(build_paragraph, left_to_right_lines))))
    text = convert(export_with_libreoffice([path], "pdf")[0])["text"]
    assert text.split() == " ".join(right_to_left_lines + left_to_right_lines).split()


def draw_visual_lines(lines: list[str]) -> bytes:
    """Draws the characters of each right-aligned line from left to right, as a browser does."""

    def paint(canvas: Canvas) -> None:
        register_unicode_font()
        canvas.setFont("DejaVu", 12)
        for index, line in enumerate(lines):
            canvas.drawRightString(523, 700 - 30 * index, line)

    return draw_pdf(paint)


def test_right_aligned_english_line_on_a_hebrew_page_keeps_its_order() -> None:
    pdf = draw_visual_lines([HEBREW_LINE[::-1], "Signed by " + "דוד לוי"[::-1]])
    assert convert(pdf)["text"].splitlines() == [HEBREW_LINE, "Signed by דוד לוי"]


def test_translation_that_is_drawn_after_its_hebrew_text_keeps_its_punctuation() -> None:
    def paint(canvas: Canvas) -> None:
        register_unicode_font()
        canvas.setFont("DejaVu", 12)
        canvas.drawRightString(523, 700, "שלום"[::-1])
        canvas.drawString(72, 700, "The rent is due.")

    assert "The rent is due." in convert(draw_pdf(paint))["text"]
