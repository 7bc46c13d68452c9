"""Typed notation stays text in every field of PDF, HTML, mail, RTF and ODT."""

import itertools
import random
import re
from email.message import EmailMessage
from html import escape

import pytest
from comparison.test_notation import PIECES
from document_support import convert, draw_pdf, export_flat_odt

LABEL_PATTERN = r"\[(?:deleted:|inserted:|comment:|comment by)"


def build_pdf(draw_text, _directory):
    def paint(canvas):
        canvas.drawString(72, 760, draw_text())
        canvas.acroForm.textfield(name="party", value=draw_text(), x=72, y=700, width=450)
        canvas.grid([72, 330, 590], [660, 640, 620])
        for x, y in itertools.product([76, 334], [645, 625]):
            canvas.drawString(x, y, draw_text())
        canvas.drawString(72, 560, "The fee is due.")
        canvas.textAnnotation(draw_text(), Rect=(72, 555, 160, 572))

    return draw_pdf(paint), 1


def build_html(draw_text, _directory):
    template = (
        '<html><meta charset="utf-8"><h1>{}</h1><table><tr><td>{}<td>{}</table><ol><li>{}</ol>'
        '<p><input value="{}"><p><select><option selected>{}</select><pre>{}</pre>'
        "<p>Was <del>{}</del> and <b>[</b>deleted<i>:</i> x].</html>"
    )
    return template.format(*(escape(draw_text()) for _ in range(8))).encode(), 1


def build_mail(draw_text, _directory):
    mail = EmailMessage()
    mail["From"], mail["Subject"] = f'"{draw_text()}" <ana@example.com>', draw_text()
    mail.set_content(f"{draw_text()}\n> {draw_text()}\n")
    mail.add_attachment(draw_text(), filename=f"{draw_text()}.txt")
    return mail.as_bytes(), 0


def build_office_file(extension):
    def build_file(draw_text, directory):
        template = (
            '<text:h>{}</text:h><text:p>{}<text:note text:note-class="footnote"><text:note-body>'
            "<text:p>{}</text:p></text:note-body></text:note><office:annotation><text:p>{}</text:p>"
            "</office:annotation></text:p>"
        )
        body = template.format(*(draw_text() for _ in range(4)))
        return export_flat_odt(directory, body, extension), 1

    return build_file


@pytest.mark.parametrize(
    ("build_file", "file_count"),
    [
        pytest.param(build_pdf, 10, id="pdf"),
        pytest.param(build_html, 20, id="html"),
        pytest.param(build_mail, 20, id="mail"),
        pytest.param(build_office_file("rtf"), 1, id="rtf"),
        pytest.param(build_office_file("odt"), 1, id="odt"),
    ],
)
def test_typed_notation_in_any_field_is_no_change_or_comment(tmp_path, build_file, file_count):
    generator = random.Random(1)
    ascii_pieces = [piece for piece in PIECES if piece.isascii() and piece not in (". ", "; ")]
    words = []

    def draw_text():
        words.append(f"w{len(words)}x")
        label = generator.choice(["[deleted: ", "[inserted: ", "[comment: ", "[comment by A: "])
        before, after = generator.choices(ascii_pieces, k=2)
        return f"a{before}{label}{words[-1]}{after}z"

    for _ in range(file_count):
        words.clear()
        file_bytes, label_count = build_file(draw_text, tmp_path)
        text = convert(file_bytes)["text"]
        assert len(re.findall(LABEL_PATTERN, text)) == label_count, text
        assert [word for word in words if word not in text] == [], text
