"""A court caption that shares its gutter with signature blocks precedes both blocks."""

import pytest
from document_support import convert, draw_pdf

from documents.test_documents_pdf_drawing import draw_lines


@pytest.mark.parametrize(
    ("versus", "divider"), [("v.", ""), ("-against-", ""), ("vs.", ")"), ("and", ")")]
)
@pytest.mark.parametrize("pitch", [14, 28])
def test_caption_precedes_both_signature_blocks(versus, divider, pitch):
    parties = ["ACME CORP.,", "Plaintiff,", versus, "BOLT LLC,", "Defendant."]
    left_block = ["SMITH LLP", "By: Ann Smith", "Title: Partner", "Date: May 1"]
    right_block = ["JONES LLP", "By: Bob Jones", "Title: Counsel", "Date: May 2"]

    def paint(canvas):
        draw_lines(canvas, parties, x=72, y=700, pitch=pitch)
        draw_lines(canvas, [divider] * 5, x=290, y=700, pitch=pitch)
        draw_lines(canvas, ["Case No.: 24-1234", "", "STIPULATION"], x=330, y=700, pitch=pitch)
        draw_lines(canvas, left_block, x=72, y=700 - 6 * pitch)
        draw_lines(canvas, right_block, x=330, y=700 - 6 * pitch)

    text = " ".join(convert(draw_pdf(paint))["text"].split())
    assert text.endswith(" ".join(left_block + right_block))
    assert all(phrase in text for phrase in [*parties, "Case No.: 24-1234", "STIPULATION"])


@pytest.mark.parametrize(
    ("party", "number"), [("In re ACME CORP.,", "24-1234"), ("ACME CORP.,", "Case No. 24-1234")]
)
def test_caption_without_versus_precedes_both_signature_blocks(party, number):
    def paint(canvas):
        draw_lines(canvas, [party, "Debtor.", "", "By: Ann", "Date: May 1"], x=72)
        draw_lines(canvas, [number, "STIPULATION", "", "By: Bob", "Date: May 2"], x=330)

    text = convert(draw_pdf(paint))["text"]
    assert (
        text.index("STIPULATION") < text.index("By: Ann") < text.index("May 1") < text.index("Bob")
    )


def test_case_number_in_an_address_is_no_caption():
    def paint(canvas):
        draw_lines(canvas, ["Jane Roe", "London", "", "Tel: 555 0100", "Fax: 555 0101"], x=72)
        draw_lines(canvas, ["John Doe", "Case No. 24-1", "", "Tel: 555 02", "Fax: 555 03"], x=330)

    text = convert(draw_pdf(paint))["text"]
    assert text.index("555 0101") < text.index("John Doe")
