"""Pictures and colors give a warning only if the meaning of the text can depend on them."""

import io
from email.message import EmailMessage

import pytest
from document_support import build_docx, build_paragraph, convert, draw_pdf, encode_image
from PIL import Image, ImageDraw, ImageFont
from reportlab.lib.utils import ImageReader
from reportlab.pdfbase.pdfdoc import PDFArray, PDFDictionary, PDFName, PDFStream, PDFString

from documents.test_documents_html import build_page
from documents.test_documents_pdf import convert_paragraph, draw_rows
from documents.test_documents_pdf_drawing import CLAUSE, draw_lines


def build_picture(text="", size=(360, 120)):
    picture = Image.new("L", size, 255)
    if text:
        ImageDraw.Draw(picture).text((20, 35), text, font=ImageFont.load_default(44))
    else:
        ImageDraw.Draw(picture).polygon([(0, 0), (size[0], 0), (0, size[1])], fill=90)
    return encode_image(picture, "PNG")


def convert_files_with_picture(picture, width=108, is_letterhead=False):
    """Returns the results for a PDF and a DOCX. `width` is in points."""

    def paint(canvas):
        draw_lines(canvas, CLAUSE, y=600)
        y = 780 if is_letterhead else 598
        canvas.drawImage(ImageReader(io.BytesIO(picture)), 380, y, width, max(width / 3, 10))

    extent = f'<extent cx="{width * 12_700}"/>'
    drawing = f'<drawing><inline>{extent}<blip embed="image"/></inline></drawing>'
    paragraphs = [build_paragraph(CLAUSE[0]), build_paragraph(drawing)]
    body = "".join(reversed(paragraphs) if is_letterhead else paragraphs)
    return [convert(draw_pdf(paint)), convert(build_docx(body, image=picture))]


@pytest.mark.parametrize(("text", "is_letterhead"), [("", False), ("Acme", False), ("No 1", True)])
def test_logo_has_no_warning(text, is_letterhead):
    for document in convert_files_with_picture(build_picture(text), is_letterhead=is_letterhead):
        assert document["warnings"] == []


def test_logo_of_a_mail_has_no_warning():
    mail = EmailMessage()
    mail["From"], mail["To"], mail["Subject"] = "ana@example.com", "ben@example.com", "Offer"
    mail.set_content("We accept.")
    mail.add_attachment(build_picture(), "image", "png", filename="logo.png")
    assert convert(bytes(mail))["warnings"] == []


def test_small_picture_with_an_amount_is_read():
    for document in convert_files_with_picture(build_picture("Fee $4,500")):
        assert "$4,500" in document["text"]
        assert "OCR" in str(document["warnings"])


def test_picture_that_can_be_a_check_mark_has_a_warning():
    for document in convert_files_with_picture(build_picture(), width=10):
        assert "check marks" in str(document["warnings"])


def test_warning_of_a_large_picture_without_text_names_the_picture():
    for document in convert_files_with_picture(build_picture(size=(900, 300)), width=200):
        [warning] = document["warnings"]
        assert "no legible text" in warning
        assert "The file has no text" not in warning


@pytest.mark.parametrize(
    ("markup", "has_warning"),
    [
        ("Pay <font color=blue>Acme Holdings</font> within ten days.", False),
        ("<font color=gray>This page was printed from the portal.</font>", False),
        ("<font color=red>Do not sign before you have read this.</font>", True),
        ("Balance: <font color=red>$500</font>", True),
        ("<font color=red>Note:</font> the rent is due on Monday.", False),
        ("Balance: <font color=red>-$500</font>", False),
        ("<font color=gray>$500</font>", False),
        ("<font size=18 color=red>Early termination</font>", False),
        (
            "<font color=red>The tenant repairs the roof.</font><br/>Rent is due.<br/>"
            "<font color=blue>The landlord repairs the roof.</font>",
            True,
        ),
    ],
)
def test_only_the_colors_of_a_redline_have_a_warning(markup, has_warning):
    page = build_page("", f"<p>{CLAUSE[0]}<p>{markup}")
    for document in (convert_paragraph(markup), convert(page)):
        assert bool(document["warnings"]) == has_warning


def test_embedded_xml_of_an_electronic_invoice_is_only_named():
    def paint(canvas):
        draw_lines(canvas, CLAUSE * 5)
        stream = PDFStream(content="<rsm:CrossIndustryInvoice>4711</rsm:CrossIndustryInvoice>")
        files = PDFDictionary({"F": canvas._doc.Reference(stream)})
        file = PDFDictionary({"F": PDFString("factur-x.xml"), "EF": files})
        entries = {"Subtype": PDFName("FileAttachment"), "Rect": PDFArray([0, 0, 9, 9]), "FS": file}
        canvas._addAnnotation(PDFDictionary(entries))

    document = convert(draw_pdf(paint))
    assert document["text"].endswith("[not read: factur-x.xml]")
    assert document["warnings"] == []


def test_empty_cells_of_a_subheading_and_a_total_have_no_warning():
    rows = [["Item", "Hours", "Sum"], ["Repairs"], ["Roof", "2", "$90"], ["Door", "1", "$45"]]
    rows += [["Total", "", "$135"]]
    assert convert(draw_pdf(lambda canvas: draw_rows(canvas, rows)))["warnings"] == []


@pytest.mark.parametrize(
    ("label", "has_warning"),
    [("The fee is $", True), (f"Pay within{24 * ' '}days", True), ("Signed by:", False)],
)
def test_illegible_picture_inside_a_sentence_has_a_warning(label, has_warning):
    def paint(canvas):
        draw_lines(canvas, [*CLAUSE, "", "", label], y=600)
        canvas.drawImage(ImageReader(io.BytesIO(build_picture())), 140, 540, 60, 20)

    assert ("pictures" in str(convert(draw_pdf(paint))["warnings"])) == has_warning


@pytest.mark.parametrize(("label", "has_warning"), [("Amount:", True), ("Signed by:", False)])
def test_illegible_picture_after_a_label_has_a_warning_unless_it_is_a_signature(label, has_warning):
    def paint(canvas):
        draw_lines(canvas, [*CLAUSE, "", "", label], y=600)
        canvas.drawImage(ImageReader(io.BytesIO(build_picture())), 140, 540, 60, 20)

    assert bool(convert(draw_pdf(paint))["warnings"]) == has_warning
