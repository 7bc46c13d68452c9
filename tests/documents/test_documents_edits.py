"""Tracked changes inside words, cropped pictures and the pages of footnotes in Word files."""

import io
import os
import random
import re

import pytest
from document_support import build_docx, build_paragraph, build_run, convert
from PIL import Image, ImageDraw, ImageFont

FOOTNOTE_REFERENCE = '<w:r><w:footnoteReference w:id="2"/></w:r>'
PAGE_BREAK = "<w:r><w:lastRenderedPageBreak/></w:r>"


def build_tracked_edit(old_text, new_text):
    """Returns a paragraph whose change excludes the common prefix and suffix."""
    prefix = os.path.commonprefix([old_text, new_text])
    remainders = [text.removeprefix(prefix) for text in (old_text, new_text)]
    suffix = os.path.commonprefix([text[::-1] for text in remainders])[::-1]
    deleted, inserted = (build_run(text.removesuffix(suffix)) for text in remainders)
    change = f"<w:del>{deleted}</w:del><w:ins>{inserted}</w:ins>"
    return build_paragraph("Cap " + prefix, change, suffix + " net")


@pytest.mark.parametrize(
    ("old_text", "new_text"),
    [
        ("$1 million", "$150,000"),
        ("$2,000,000", "$2 million"),
        ("£5,000", "£6,000"),
        ("10'000", "20'000"),
        ("€10 000", "€20 000"),
        ("1 000 000€", "1 500 000€"),
        ("1/2", "1/3"),
        ("2027-01-09", "2027-02-09"),
        ("9:30", "9:45"),
        ("5%", "6%"),
        ("$150,000", "$10,000"),
        ("$1,000,000", "$1,000"),
        ("$1 to $2,500", "$1,500"),
        ("contract", "contact"),
        ("Muller", "Müller"),
    ],
)
def test_replacement_covers_whole_words(old_text, new_text):
    text = convert(build_docx(build_tracked_edit(old_text, new_text)))["text"]
    assert text == f"Cap [deleted: {old_text}] [inserted: {new_text}] net"


def test_deleted_space_gives_no_redline_warning():
    document = convert(build_docx(build_tracked_edit("a  b", "a b")))
    assert document["text"].split() == ["Cap", "a", "b", "net"]
    assert document["warnings"] == []


def test_random_replacements_keep_the_accepted_and_rejected_words():
    generator = random.Random(1)

    def generate_edit():
        prefix = generator.choice(["$1", "€2", "£1,0", "Mü", "3.5", "about 4"])
        suffix = generator.choice(["", "7", "é", " days", ",700"])
        middles = generator.sample([" million", "50,000", " or 6", "ß", "2 to 3", "9.1"], 2)
        return [prefix + middle + suffix for middle in middles]

    edits = [generate_edit() for _ in range(300)]
    text = convert(build_docx("".join(build_tracked_edit(*edit) for edit in edits)))["text"]
    for line, edit in zip(text.splitlines(), edits, strict=True):
        for omitted_label, expected in zip(["inserted", "deleted"], edit, strict=True):
            version = re.sub(rf"\[{omitted_label}: .*?\]", "", line)
            words = re.sub(r"\[\w+: (.*?)\]", r"\1", version).split()
            assert words == ["Cap", *expected.split(), "net"], line


@pytest.mark.parametrize(
    ("picture", "expected"),
    [
        ('<blip embed="image"/><srcRect b="50000"/>', ["$40,000"]),
        ('<blip embed="image"/><srcRect t="50%" l="-9000"/>', ["$95,000"]),
        ('<imagedata id="image" cropbottom="32768f"/>', ["$40,000"]),
        ('<imagedata id="image" croptop=".5"/>', ["$95,000"]),
        ('<blip embed="image"/><srcRect/>', ["$40,000", "$95,000"]),
    ],
)
def test_ocr_reads_only_the_displayed_part_of_a_picture(picture, expected):
    image, png = Image.new("RGB", (1600, 600), "white"), io.BytesIO()
    for y, amount in [(100, "$40,000"), (420, "$95,000")]:
        line = f"The agreed price is {amount} in total."
        ImageDraw.Draw(image).text((50, y), line, fill="black", font=ImageFont.load_default(48))
    image.save(png, "PNG")
    body = build_paragraph(f"<w:r><w:drawing>{picture}</w:drawing></w:r>")
    text = convert(build_docx(body, image=png.getvalue()))["text"]
    assert re.findall(r"\$[\d,]+", text) == expected


def convert_with_footnote(body):
    """Returns the pages' texts. `body` can contain FOOTNOTE_REFERENCE."""
    footnotes = f'<w:footnote w:id="2">{build_paragraph("Net.")}</w:footnote>'
    return [
        page.strip() for page in convert(build_docx(body, footnotes=footnotes))["text"].split("\f")
    ]


def test_footnote_is_on_the_page_of_its_reference_and_splits_no_sentence():
    body = build_paragraph("Rent", FOOTNOTE_REFERENCE) + build_paragraph("Pay ", PAGE_BREAK, "now")
    assert convert_with_footnote(body) == ["Rent[1]\n[1] Net.\nPay", "now"]
    body = build_paragraph("The ", PAGE_BREAK, "rent", FOOTNOTE_REFERENCE)
    body += build_paragraph(PAGE_BREAK, "End")
    assert convert_with_footnote(body) == ["The", "rent[1]\n[1] Net.", "End"]


def test_footnote_is_on_a_page_that_one_paragraph_fills():
    runs = ["The ", PAGE_BREAK, "rent", FOOTNOTE_REFERENCE]
    body = build_paragraph(*runs, PAGE_BREAK, " is due")
    assert convert_with_footnote(body) == ["The", "rent[1]\n[1] Net.", "is due"]
    body = build_paragraph(*runs, " is due. Pay ", PAGE_BREAK, "now")
    assert convert_with_footnote(body) == ["The", "rent[1] is due.\n[1] Net.\nPay", "now"]


def test_footnote_inside_a_deleted_range_is_current():
    deletion = f"<w:del>{build_run(' Old. Pay ')}{PAGE_BREAK}{build_run('now')}</w:del>"
    pages = convert_with_footnote(build_paragraph("Rent", FOOTNOTE_REFERENCE, deletion))
    assert "[deleted: Old.]\n[1] Net.\n[deleted: Pay" in pages[0]


def build_table(*rows):
    """Each row is a list of its cells' paragraphs."""
    row_contents = ["".join(f"<w:tc>{cell}</w:tc>" for cell in cells) for cells in rows]
    return f"<w:tbl><w:tr>{'</w:tr><w:tr>'.join(row_contents)}</w:tr></w:tbl>"


def test_footnote_is_on_a_page_that_one_table_fills():
    rows = [["A"], [PAGE_BREAK, "B", FOOTNOTE_REFERENCE], ["C"], [PAGE_BREAK, "D"]]
    body = build_table(*([build_paragraph(*runs)] for runs in rows))
    assert convert_with_footnote(body) == ["| A |", "| B[1] |\n| C |\n[1] Net.", "| D |"]


def test_cell_that_spans_pages_keeps_its_page_breaks():
    cell = build_paragraph("Rent", FOOTNOTE_REFERENCE, " is due. ", PAGE_BREAK, "Pay now")
    body = build_paragraph("Terms") + build_table([build_paragraph("4."), cell])
    assert convert_with_footnote(body) == ["Terms\n[1] Net.\n| 4. | Rent[1] is due.", "Pay now |"]


@pytest.mark.parametrize("restart", ["eachSect", "eachPage"])
def test_footnote_is_on_its_page_if_numbers_restart(restart):
    section = f'<w:sectPr><w:footnotePr><w:numRestart w:val="{restart}"/></w:footnotePr></w:sectPr>'
    body = build_paragraph("Rent", FOOTNOTE_REFERENCE, PAGE_BREAK, "Fees", properties=section)
    body += build_paragraph("Tax", FOOTNOTE_REFERENCE) + section
    assert convert_with_footnote(body) == ["Rent[1]\n[1] Net.", "Fees", "Tax[1]\n[1] Net."]
